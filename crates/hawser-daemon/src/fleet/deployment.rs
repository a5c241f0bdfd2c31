//! What one run's files say of who can connect to whom. It has no secret.

use std::collections::{BTreeMap, BTreeSet};
use std::net::SocketAddr;

use hawser::config::{ConsoleEntry, EndpointFile, PeerEntry, RelayFile, Secret};
use hawser_proto::{PoolSecret, PublicKey};
use serde::{Deserialize, Serialize};

use super::revoked::Counts;
use crate::secrets;

/// The name that a key's file has or would have. A pool's secret has a hash in its place.
pub type KeyName = String;

pub fn key_name(key: PublicKey) -> KeyName {
    secrets::key_file(key).display().to_string()
}

/// Whether it names a machine's key, and not a pool's secret.
pub fn is_of_a_key(name: &KeyName) -> bool {
    name.ends_with(".key")
}

pub fn secret_name(secret: &PoolSecret) -> KeyName {
    let hash = blake3::derive_key("hawser fleet: a pool's secret", secret.reveal().as_bytes());
    blake3::Hash::from(hash).to_hex()[..16].to_owned()
}

#[derive(Default, Serialize, Deserialize)]
pub struct Deployment {
    /// Of each endpoint, by its file.
    pub keys: BTreeMap<String, HeldKeys>,
    pub cranes: BTreeMap<u32, Crane>,
    /// Those that have relays.
    pub pools: BTreeMap<String, Pool>,
    /// How often the connections of each crane and desk have been revoked.
    pub revocations: Counts,
    /// How often each machine has been stolen.
    #[serde(default)]
    pub thefts: Counts,
}

/// The keys of one machine.
#[derive(Clone, Default, Serialize, Deserialize)]
pub struct HeldKeys {
    /// Those that do not follow from the fleet's key.
    #[serde(default, skip_serializing_if = "BTreeSet::is_empty")]
    pub own: BTreeSet<KeyName>,
    /// By the id of each connection: the key that it uses, and any other that it accepts.
    pub ends: BTreeMap<u32, Vec<KeyName>>,
}

/// What a crane's own file says.
#[derive(PartialEq, Serialize, Deserialize)]
pub struct Crane {
    /// Its own host is first. Each has its number, and its name even if the file has no list.
    pub consoles: Vec<ConsoleEntry>,
    pub has_list: bool,
    pub may_be_taken_over: bool,
    pub paths: Vec<Route>,
}

#[derive(PartialEq, Serialize, Deserialize)]
#[serde(untagged)]
pub enum Route {
    Direct(SocketAddr),
    Pool(String),
}

#[derive(Default, Serialize, Deserialize)]
pub struct Pool {
    /// The secret of the ends' tokens.
    pub issuer: KeyName,
    /// Those that the relays accept.
    pub secrets: BTreeSet<KeyName>,
    /// Where each listens, by its file.
    pub relays: BTreeMap<String, SocketAddr>,
}

/// One endpoint's part of a deployment.
pub struct Endpoint(pub HeldKeys, Option<(u32, Crane)>);

impl Endpoint {
    pub fn of(name: &str, file: &EndpointFile) -> Self {
        let mut held = HeldKeys::default();
        for peer in &file.peers {
            for key in peer.key.iter().chain(&peer.second_key) {
                let name = match key {
                    Secret::Inline(key) => key_name(key.public()),
                    Secret::File(name) => name.display().to_string(),
                    _ => continue,
                };
                held.own.extend(matches!(key, Secret::File(_)).then(|| name.clone()));
                held.ends.entry(peer.id).or_default().push(name);
            }
        }
        let peer = file.peers.first().filter(|_| name.starts_with("cranes/"));
        Self(held, peer.map(|it| (it.id, Crane::of(it))))
    }
}

impl Crane {
    fn of(peer: &PeerEntry) -> Self {
        let only = peer.public_key.map(|public_key| ConsoleEntry {
            name: String::new(),
            public_key,
            second_public_key: peer.second_public_key,
            number: None,
        });
        let consoles = peer.consoles.iter().cloned().chain(only).zip(0..);
        let numbered = |(it, place): (ConsoleEntry, u8)| ConsoleEntry {
            number: it.number.or(Some(place)),
            ..it
        };
        let paths = peer
            .paths
            .iter()
            .filter_map(|it| it.pool.clone().map(Route::Pool).or(it.listen.map(Route::Direct)));
        Self {
            consoles: consoles.map(numbered).collect(),
            has_list: !peer.consoles.is_empty(),
            may_be_taken_over: peer.takeover_after.is_some(),
            paths: paths.collect(),
        }
    }

    pub fn console(&self, name: &str) -> Option<&ConsoleEntry> {
        self.consoles.iter().find(|it| it.name == name)
    }
}

impl HeldKeys {
    pub fn all(&self) -> impl Iterator<Item = &KeyName> {
        self.own.iter().chain(self.ends.values().flatten())
    }
}

impl Deployment {
    /// Those of all its machines.
    pub fn files(&self) -> impl Iterator<Item = &String> {
        self.keys.keys().chain(self.pools.values().flat_map(|it| it.relays.keys()))
    }

    pub fn add_endpoint(&mut self, name: String, Endpoint(keys, crane): Endpoint) {
        self.keys.insert(name, keys);
        self.cranes.extend(crane);
    }

    pub fn add_relay(&mut self, name: String, pool: &str, file: &RelayFile) -> &mut Pool {
        let pool = self.pools.entry(pool.to_owned()).or_default();
        pool.relays.insert(name, file.listen);
        pool.secrets.extend(file.secrets.iter().filter_map(inline).map(secret_name));
        pool
    }

    /// Names the console of each crane that has no list. Call it when all files have been added.
    pub fn name_consoles(&mut self) {
        for (file, held) in &self.keys {
            let Some((centre, host)) = centre_and_host(file) else { continue };
            for id in held.ends.keys() {
                let crane = self.cranes.get_mut(id).filter(|it| !it.has_list);
                if let Some(only) = crane.and_then(|it| it.consoles.first_mut()) {
                    only.name = format!("{centre}.{host}");
                }
            }
        }
    }
}

/// The parts of `centres/CENTRE/HOST.toml`.
pub fn centre_and_host(file: &str) -> Option<(&str, &str)> {
    file.strip_prefix("centres/")?.strip_suffix(".toml")?.split_once('/')
}

/// The name of a file's machine.
pub fn machine_name(file: &str) -> &str {
    let name = file.rsplit('/').next().unwrap_or(file);
    name.strip_suffix(".toml").unwrap_or(name)
}

pub fn inline<T>(secret: &Secret<T>) -> Option<&T> {
    if let Secret::Inline(it) = secret { Some(it) } else { None }
}
