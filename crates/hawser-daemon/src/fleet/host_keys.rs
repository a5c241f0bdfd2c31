//! Which keys each machine has: those that it has made itself, or those that follow from the fleet's key.

use std::collections::{BTreeSet, HashMap};

use hawser::config::text::{self, Text};
use hawser::config::{ConfigError, PeerEntry, Secret};
use hawser_proto::{PrivateKey, PublicKey, Role};
use serde::{Deserialize, Deserializer};

use super::inventory::{Inventory, Pool};
use super::machines::Machine;
use super::revoked::Owner;
use crate::secrets;

/// One machine's entry in `[keys]`: the key that it uses, and another that it accepts while they are rotated.
/// `None` is the derived one.
pub struct ListedKeys(Vec<Option<PublicKey>>);

impl Text for ListedKeys {
    const EXPECTED: &str = "the public key that `hawser keygen` prints, or two different ones with a space between; \
        `derived` stands for the key that follows from the fleet's";

    fn from_text(text: &str) -> Option<Self> {
        let key = |word| {
            if word == "derived" { Some(None) } else { PublicKey::from_text(word).map(Some) }
        };
        let words =
            text.split(|it: char| it == ',' || it.is_whitespace()).filter(|it| !it.is_empty());
        let keys = words.map(key).collect::<Option<Vec<_>>>()?;
        (keys.len() == 1 || (keys.len() == 2 && keys[0] != keys[1])).then_some(Self(keys))
    }

    fn to_text(&self) -> String {
        Vec::from_iter(self.0.iter().map(|it| it.map_or("derived".into(), |it| it.to_string())))
            .join(" ")
    }
}

impl<'de> Deserialize<'de> for ListedKeys {
    fn deserialize<D: Deserializer<'de>>(deserializer: D) -> Result<Self, D::Error> {
        text::deserialize(deserializer)
    }
}

/// What a connection's derived keys depend on.
#[derive(Clone, Copy, Default)]
pub struct KeyVersions {
    pub first: u32,
    pub second: Option<u32>,
    pub revocations: u32,
}

impl KeyVersions {
    /// The number from which such a key is derived.
    pub fn label(revocations: u32, version: u32) -> u64 {
        u64::from(revocations) << 32 | u64::from(version)
    }
}

impl Pool {
    pub(super) fn versions(&self) -> KeyVersions {
        KeyVersions { first: self.secret_version, second: self.also_accept_version, revocations: 0 }
    }
}

/// The keys of one end of a connection.
pub struct Keys(Key, Option<Key>);

enum Key {
    Derived(PrivateKey),
    Own(PublicKey),
}

impl Inventory {
    pub(super) fn key_versions(&self, crane: u16) -> KeyVersions {
        KeyVersions {
            first: self.exception(crane, |it| it.key_version).unwrap_or_default(),
            second: self.exception(crane, |it| it.also_accept_key_version),
            revocations: self.revocations(Owner::Crane(crane)),
        }
    }

    pub(super) fn keys_of(
        &self,
        machine: Machine<'_>,
        KeyVersions { first, second, revocations }: KeyVersions,
        derive: impl Fn(u64) -> PrivateKey,
    ) -> Keys {
        let derived = |version| Key::Derived(derive(KeyVersions::label(revocations, version)));
        let listed = |it: &Option<_>| it.map_or_else(|| derived(first), Key::Own);
        match machine.names().find_map(|it| self.keys.get(&it)) {
            Some(ListedKeys(keys)) if keys[..] != [None] => {
                Keys(listed(&keys[0]), keys.get(1).map(listed))
            }
            _ => Keys(derived(first), second.filter(|&it| it != first).map(derived)),
        }
    }

    /// Whether a crane or a desk has a key that does not follow from the fleet's.
    pub(super) fn has_own_key(&self, name: &str) -> bool {
        self.keys.get(name).is_some_and(|it| it.0.iter().any(Option::is_some))
    }

    pub(super) fn check_keys(&self) -> Result<(), ConfigError> {
        let (mut unused, mut owners) = (BTreeSet::from_iter(self.keys.keys()), HashMap::new());
        for machine in self.machines() {
            let Some(name) = machine.names().find(|it| self.keys.contains_key(it)) else {
                continue;
            };
            if matches!(machine, Machine::Relay(_)) {
                continue;
            }
            unused.remove(&name);
            let mut keys = self.keys[&name].0.iter().flatten();
            if let Some(other) = keys.find_map(|key| owners.insert(key, machine)) {
                let (one, other) = (machine.file(), other.file());
                let message = format!(
                    "{other} and {one} would have the same key; make one on each, and call a centre's host \"CENTRE.HOST\" if another has its name"
                );
                return Err(ConfigError::new(format!("keys.{name}"), message));
            }
        }
        let Some(name) = unused.first() else { return Ok(()) };
        let message = "no crane, desk or centre's host has this name; use that of its file, such as `crane-0017`";
        Err(ConfigError::new(format!("keys.{name}"), message))
    }
}

impl Keys {
    pub fn public(&self) -> (PublicKey, Option<PublicKey>) {
        let public = |key: &Key| match key {
            Key::Derived(key) => key.public(),
            Key::Own(key) => *key,
        };
        (public(&self.0), self.1.as_ref().map(public))
    }

    /// An end with these keys, and the default of all else. A crane that lists its consoles has no `other` end.
    pub fn peer(self, name: &str, role: Role, id: u32, other: Option<Self>) -> PeerEntry {
        let secret = |key| match key {
            Key::Derived(key) => Secret::Inline(key),
            Key::Own(key) => Secret::File(secrets::key_file(key)),
        };
        let (public_key, second_public_key) = other.map(|it| it.public()).unzip();
        PeerEntry {
            key: Some(secret(self.0)),
            second_key: self.1.map(secret),
            second_public_key: second_public_key.flatten(),
            ..PeerEntry::new(name, role, id, public_key)
        }
    }
}
