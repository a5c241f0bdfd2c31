//! The configuration files of an endpoint and of a relay; `docs/configuration.md` is the reference.
//!
//! A file is read in two steps. [`from_toml`] gives an [`EndpointFile`] or a [`RelayFile`], which
//! say what the text says and can be written out again with [`to_toml`]. Their `resolve` then reads
//! secrets, looks up names, checks that the parts agree, and gives [`EndpointSettings`] or
//! [`RelaySettings`]. Only the second step sees the machine, and only through a [`Host`].
//!
//! A program that has no file uses a [`PeerBuilder`], which makes the same checks.

mod address;
mod api;
mod builder;
mod clock_claims;
mod consoles;
mod desk_tunnel;
mod drive;
mod endpoint;
mod error;
mod file;
mod file_hash;
mod groups;
mod host;
mod last_routes;
mod lineage;
mod path;
mod prefix;
mod redact;
mod relay;
mod resolver;
mod rtp;
mod settings;
mod source;
mod switched;
#[cfg(test)]
mod tests;
pub mod text;
mod tunnel;
mod two_way;
mod units;
mod validate;
mod write;

use std::path::Path;

use hawser_input::Document;
use serde::Serialize;
use serde::de::DeserializeOwned;
use zeroize::Zeroizing;

#[cfg(feature = "internals")]
pub use address::{look_up, port_of};
pub use api::{ApiClient, ApiEntry, Right};
pub use builder::{PathBuilder, PeerBuilder, StreamBuilder};
pub use consoles::ConsoleNames;
pub use desk_tunnel::{DeskTunnelEntry, DeskTunnelSettings, ForwardEntry};
pub use drive::{DriveEntry, DrivePathEntry, DriveSettings};
#[cfg(feature = "internals")]
pub use endpoint::overlap;
pub use error::ConfigError;
pub use file::{
    ConsoleEntry, DEFAULT_DEADLINE, DEFAULT_DRAIN, DEFAULT_LOOK_UP_EVERY, DEFAULT_MAX_CONNECTIONS,
    DEFAULT_MTU, EndpointFile, PathEntry, PeerEntry, PoolEntry, ReceiveEntry, RecodeEntry,
    RelayEntry, RelayFile, RevokedEntry, Secret, SendEntry, TwoWayEntry,
};
pub use file_hash::FileHash;
pub use hawser_proto::{
    ConnectionConfig, ConnectionId, DEFAULT_KEEP_ALIVE, DIRECT_KEEP_ALIVE, Delivery, DeskClaim,
    DriveClaims, KEEP_ALIVE_RANGE, MAX_PATHS, MAX_STREAMS, MTU_RANGE, PathConfig, Policy,
    PoolSecret, Priority, PrivateKey, PublicKey, Rate, Recode, Redundancy, RelayAddress,
    RelayConfig, Revocation, Role, Route, SecondKeys, Token, TokenClaims,
};
pub use host::{Host, Isolated, System};
pub use lineage::Lineage;
pub use prefix::{Prefix, PrefixMap};
pub use rtp::Rtp;
pub use settings::{
    Direction, EndpointSettings, GatewaySettings, PathSocket, PeerSettings, RelaySettings,
    RingSettings, StreamSettings, TwoWayEnd,
};
#[cfg(feature = "internals")]
pub use settings::{destination, source_for};
pub use source::{Answers, EndpointSource};
#[cfg(feature = "internals")]
pub use switched::Switched;
#[cfg(not(feature = "internals"))]
pub(crate) use switched::Switched;
pub use tunnel::{Allowed, ClassEntry, TunnelEntry, TunnelPeer, TunnelSettings};
pub use validate::validate_relay;
pub(crate) use validate::{check_peers, check_threads};

/// What a configuration file of either kind resolves to.
#[derive(Clone, Debug)]
pub enum Settings {
    /// The file is an endpoint's.
    Endpoint(EndpointSettings),
    /// The file is a relay's.
    Relay(RelaySettings),
}

impl Settings {
    /// Reads and resolves a file of either kind.
    pub fn load(file: impl AsRef<Path>) -> Result<Self, ConfigError> {
        Self::load_as(file.as_ref(), is_a_relays)
    }

    fn load_as(file: &Path, is_a_relays: fn(&Document<'_>) -> bool) -> Result<Self, ConfigError> {
        let parsed = Self::parse_as(&read(file)?, &System::beside(file), is_a_relays);
        let mut settings = parsed.map_err(|e| e.in_file(file))?;
        let (Self::Endpoint(EndpointSettings { warnings, .. })
        | Self::Relay(RelaySettings { warnings, .. })) = &mut settings;
        *warnings = warnings.drain(..).map(|warning| warning.in_file(file)).collect();
        Ok(settings)
    }

    /// Resolves text of either kind. With [`Isolated`] it touches neither disk nor network.
    pub fn parse(text: &str, host: &impl Host) -> Result<Self, ConfigError> {
        Self::parse_as(text, host, is_a_relays)
    }

    fn parse_as(
        text: &str,
        host: &impl Host,
        is_a_relays: fn(&Document<'_>) -> bool,
    ) -> Result<Self, ConfigError> {
        let document = parse_document(text)?;
        let (file_hash, lineage) = (Some(FileHash::of(text)), Lineage::of(text));
        if is_a_relays(&document) {
            let settings = deserialize::<RelayFile>(&document)?.resolve(host)?;
            Ok(Self::Relay(RelaySettings { file_hash, lineage, ..settings }))
        } else {
            let file = endpoint_file(&document)?;
            if !is_an_endpoints(&document) {
                let message = "it has neither `listen`, as a relay's file has, nor a [[peer]] table, as an \
                               endpoint's has; `hawser init` writes both kinds";
                return Err(ConfigError::new("", message));
            }
            let settings = file.resolve(host)?;
            Ok(Self::Endpoint(EndpointSettings { file_hash, lineage, ..settings }))
        }
    }
}

impl EndpointSettings {
    /// Reads and resolves an endpoint's file.
    pub fn load(file: impl AsRef<Path>) -> Result<Self, ConfigError> {
        EndpointSource::read(file)?.resolve()
    }
}

impl RelaySettings {
    /// Reads and resolves a relay's file.
    pub fn load(file: impl AsRef<Path>) -> Result<Self, ConfigError> {
        match Settings::load_as(file.as_ref(), |it| !is_an_endpoints(it) && !it.has("centre"))? {
            Settings::Relay(settings) => Ok(settings),
            Settings::Endpoint(_) => Err(ConfigError::new(
                "",
                "this is an endpoint's file; run it with `hawser endpoint`",
            )
            .in_file(file)),
        }
    }
}

/// Reads a file that may hold secrets.
pub fn read(file: &Path) -> Result<Zeroizing<String>, ConfigError> {
    hawser_input::read(file).map_err(|error| {
        let message = match hawser_input::is_about_contents(&error) {
            true => error.to_string(),
            false => format!("cannot be read: {error}; check its name and permissions"),
        };
        // A secret may have been given in place of its file.
        let name = redact::redact(&file.to_string_lossy());
        ConfigError::new("", message).of_reading(&error).in_file(name)
    })
}

/// Parses TOML. An error gives the line and the key.
pub fn from_toml<T: DeserializeOwned>(text: &str) -> Result<T, ConfigError> {
    deserialize(&parse_document(text)?)
}

/// Writes TOML, inline secrets included.
pub fn to_toml(file: &impl Serialize) -> Result<String, ConfigError> {
    toml::to_string(file).map_err(|error| ConfigError::new("", error.to_string()))
}

fn is_a_relays(document: &Document<'_>) -> bool {
    let keys = ["listen", "secrets", "revoked", "max_connections", "max_rate", "recode"];
    !document.has("peer") && keys.iter().any(|key| document.has(key))
}

/// A file that has only the keys of both kinds, or none, is neither a relay's nor an endpoint's.
fn is_an_endpoints(document: &Document<'_>) -> bool {
    !is_a_relays(document) && ["peer", "key", "pool", "tunnel"].iter().any(|key| document.has(key))
}

fn endpoint_file(document: &Document<'_>) -> Result<EndpointFile, ConfigError> {
    if document.has("centre") {
        let message =
            "this is a fleet's inventory; `hawser fleet` checks it, and writes each host's file";
        return Err(ConfigError::new("", message));
    }
    deserialize(document)
}

fn parse_document(text: &str) -> Result<Document<'_>, ConfigError> {
    Document::parse(text).map_err(ConfigError::of_mistake)
}

fn deserialize<T: DeserializeOwned>(document: &Document<'_>) -> Result<T, ConfigError> {
    document.read().map_err(ConfigError::of_mistake)
}
