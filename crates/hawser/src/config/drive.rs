//! The keys of the direct drive, in which a desk is the end of its own connection to a crane. See `docs/desks.md`.

use std::net::IpAddr;

use hawser_proto::{DeskClaim, RelayAddress, Role, TimeDelta};
use serde::{Deserialize, Serialize};

use super::error::{ConfigError, Table};
use super::file::{PathEntry, PeerEntry, RelayEntry};
use super::host::Host;
use super::resolver::Resolver;
use super::settings::{PathSocket, PeerSettings, StreamSettings};
use super::switched::Switched;
use super::text;

/// A desk's `[drive]` table: how it reaches the cranes' relays.
#[derive(Clone, Debug, Default, Serialize, Deserialize)]
#[serde(deny_unknown_fields)]
pub struct DriveEntry {
    /// A claim that its delay to every relay is at least this much longer than its hosts'.
    #[serde(default, with = "text::optional")]
    pub distance: Option<TimeDelta>,
    /// In any order.
    #[serde(default, rename = "path", skip_serializing_if = "Vec::is_empty")]
    pub paths: Vec<DrivePathEntry>,
}

/// A `[[drive.path]]` table. Its keys are those of a [`PathEntry`], and the host supplies the others.
#[derive(Clone, Debug, Default, Serialize, Deserialize)]
#[serde(deny_unknown_fields)]
pub struct DrivePathEntry {
    /// What the hosts call this path of their cranes.
    pub name: String,
    /// See [`PathEntry::pool`].
    pub pool: Option<String>,
    /// See [`PathEntry::relays`].
    pub relays: Option<Vec<RelayEntry>>,
    /// See [`PathEntry::bind`].
    #[serde(default, with = "text::optional")]
    pub bind: Option<IpAddr>,
    /// See [`PathEntry::interface`].
    pub interface: Option<String>,
    /// See [`PathEntry::dscp`].
    #[serde(default, deserialize_with = "text::dscp")]
    pub dscp: Option<u8>,
    /// See [`PathEntry::ecn`].
    pub ecn: Option<bool>,
}

/// What a [`DriveEntry`] resolves to.
#[derive(Clone, Debug, PartialEq)]
pub struct DriveSettings {
    /// It is added to each `min_delay` that the host claims.
    pub distance: TimeDelta,
    /// Each socket has the name of a crane's path at its hosts.
    pub paths: Vec<(PathSocket, Vec<RelayAddress>)>,
}

impl PeerSettings {
    /// At a host: what the tokens say that it derives for this desk now. There is none unless that may drive directly.
    pub fn desk_claim(&self, unix_ms: u64) -> Option<DeskClaim> {
        let version = self.token_version;
        let claim = DeskClaim { connection: self.config.id, version, issued_ms: unix_ms };
        self.streams.iter().any(StreamSettings::carries_copy).then_some(claim)
    }
}

impl PeerEntry {
    /// The names of the streams that go by a direct drive, with those of their RTCP and of the desks' tunnel.
    pub(super) fn drive(&self, streams: &[StreamSettings]) -> Result<Vec<String>, ConfigError> {
        let table = Table::of_peer(&self.name);
        if self.direct && self.switched != Some(Switched::Desk) {
            return Err(
                table.error("direct", "this is for a peer with `switched = \"desk\"`; remove it")
            );
        }
        if self.token_version.is_some() && !self.direct {
            return Err(table.error("token_version", "this needs `direct = true`; remove it"));
        }
        let plain =
            self.send.iter().map(|it| &it.name).chain(self.receive.iter().map(|it| &it.name));
        let problem = match self.drive.iter().find(|&it| plain.clone().all(|name| name != it)) {
            _ if self.drive.is_empty() => return Ok(Vec::new()),
            Some(name) => format!("`{name}` is in neither `send` nor `receive`; correct the name"),
            None if self.role != Role::Responder || self.switched.is_some() => {
                "this is for a crane, which is the responder and is not `switched`; remove it"
                    .into()
            }
            None if u16::try_from(self.id).is_err() => "this needs an `id` under 65536".into(),
            None if self.paths.iter().all(|it| it.token.is_none()) => {
                "a desk comes through relays, and no path has any; add one, or remove this".into()
            }
            None => {
                let is_listed = |name: &str| self.drive.iter().any(|it| it == name);
                let listed = streams.iter().filter(|it| {
                    it.desk_tunnel.is_some() || is_listed(it.rtp_entry().unwrap_or(&it.name))
                });
                return Ok(listed.map(|it| it.name.clone()).collect());
            }
        };
        Err(table.error("drive", problem))
    }
}

impl<H: Host> Resolver<'_, H> {
    pub(super) fn drive(
        &mut self,
        entry: &DriveEntry,
        peers: &[PeerSettings],
    ) -> Result<DriveSettings, ConfigError> {
        if peers.iter().all(|it| it.switched() != Some(Switched::Host)) {
            return Err(ConfigError::new(
                "drive",
                "this is for a desk, whose peers have `switched = \"host\"`; remove it",
            ));
        }
        if entry.paths.is_empty() {
            return Err(ConfigError::new(
                "drive.path",
                "there is none; add one for each path of the cranes",
            ));
        }
        let mut paths = Vec::<(PathSocket, _)>::new();
        for DrivePathEntry { name, pool, relays, bind, interface, dscp, ecn } in entry.paths.clone()
        {
            let table = Table::default().entry("drive.path", &name);
            if paths.iter().any(|it| it.0.name == name) {
                return Err(table.error("name", "two paths have this name; rename one"));
            }
            // A desk's one link to its relays is no radio, and is not meant to survive a cut.
            let plain = PathEntry {
                shared_interface: Some(true),
                ..PathEntry::new(&name, Default::default())
            };
            let path = PathEntry { pool, relays, bind, interface, dscp, ecn, ..plain };
            paths.push(self.path_without_token(&table, &path)?);
        }
        Ok(DriveSettings { distance: entry.distance.unwrap_or_default(), paths })
    }
}
