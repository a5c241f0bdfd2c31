//! The secrets and generations that a fleet has left behind, and may not go back to.
//!
//! A key may have been replaced because its holder is not trusted. Neither the inventory nor the last run's files
//! show that, so the output remembers it.

use std::collections::{BTreeMap, BTreeSet};
use std::path::{Path, PathBuf};

use hawser::config::ConfigError;
use serde::{Deserialize, Serialize};

use super::host_keys::KeyVersions;
use super::inventory::Inventory;
use super::machines::Machine;
use super::succession::Succession;

/// Each key goes by the name that its file has or would have.
pub type KeyNames = BTreeSet<PathBuf>;

#[derive(Default, PartialEq, Serialize, Deserialize)]
#[serde(default)]
pub struct RetiredKeys {
    /// Those that a machine has given up, unless a version stands for them.
    replaced: KeyNames,
    /// The own keys of each machine that has left the fleet, by the name of its file. It may return with them.
    absent: BTreeMap<PathBuf, KeyNames>,
    /// The least that each version and generation may be, by its owner and its key.
    least: BTreeMap<String, Least>,
}

/// A revocation gives new keys at every version, so the versions may then start again.
#[derive(Clone, Copy, Default, PartialEq, PartialOrd, Serialize, Deserialize)]
struct Least {
    revocations: u32,
    value: u32,
}

impl RetiredKeys {
    /// The own keys that a machine had when it left the fleet.
    pub(super) fn of_absent(&self, file: &Path) -> impl Iterator<Item = PathBuf> {
        self.absent.get(file).into_iter().flatten().cloned()
    }

    /// Adds what this run leaves behind, and refuses it if it brings anything back.
    pub fn update(
        &mut self,
        inventory: &Inventory,
        changes: &Succession,
    ) -> Result<(), ConfigError> {
        self.update_versions(inventory)?;
        self.update_keys(changes)
    }

    fn update_versions(&mut self, inventory: &Inventory) -> Result<(), ConfigError> {
        for pool in &inventory.pools {
            let (first, second) = (pool.secret_version, pool.also_accept_version);
            let versions = KeyVersions { first, second, revocations: 0 };
            self.raise(&format!("pool {}", pool.name), "secret_version", versions.into())?;
        }
        for machine in inventory.machines() {
            let versions = match machine {
                Machine::Crane(crane) => {
                    let value = inventory.exception(crane, |it| it.generation).unwrap_or_default();
                    self.raise(&machine.name(), "generation", Least { revocations: 0, value })?;
                    inventory.key_versions(crane)
                }
                Machine::Desk(desk) => desk.key_versions(),
                Machine::Centre(_) | Machine::Relay(_) => continue,
            };
            self.raise(&machine.name(), "key_version", versions.into())?;
        }
        Ok(())
    }

    fn raise(&mut self, owner: &str, key: &str, new: Least) -> Result<(), ConfigError> {
        let name = format!("{owner} {key}");
        let old = self.least.get(&name).copied().unwrap_or_default();
        if new < old {
            let message = format!(
                "{owner} would use or accept {}, which an earlier run has left behind; give at least {}, also in \
                 any later table that overrides this",
                new.value, old.value
            );
            return Err(ConfigError::new(key, message));
        }
        self.least.extend((new > old).then_some((name, new)));
        Ok(())
    }

    fn update_keys(&mut self, changes: &Succession) -> Result<(), ConfigError> {
        if let Some((file, _)) = changes.new_keys().find(|it| self.replaced.contains(it.1)) {
            let message = format!(
                "{} would get a key again that has been replaced; list a new one, or for a derived key raise its \
                 `key_version`",
                file.display()
            );
            return Err(ConfigError::new("keys", message));
        }
        self.absent.extend(changes.old_own_keys().filter(|it| !it.1.is_empty()));
        let present = self.absent.extract_if(.., |file, _| changes.makes(file));
        let mut left = KeyNames::from_iter(present.flat_map(|it| it.1));
        left.extend(changes.derived_keys_given_up().cloned());
        // A key may stay with its machine, or go with it to another name.
        changes.new_keys().for_each(|(_, key)| _ = left.remove(key));
        self.replaced.append(&mut left);
        Ok(())
    }
}

impl From<KeyVersions> for Least {
    fn from(KeyVersions { first, second, revocations }: KeyVersions) -> Self {
        Self { revocations, value: second.map_or(first, |it| it.min(first)) }
    }
}
