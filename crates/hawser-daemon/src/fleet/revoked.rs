//! The connections whose secrets have been stolen.
//!
//! Each revocation gives a connection new derived keys, and tokens of the next [version](hawser_proto::TokenClaims::version).
//! The relays refuse the earlier versions, but an old relay takes the new one, so the files can be deployed in any order.

use std::collections::{BTreeMap, BTreeSet};
use std::path::PathBuf;

use hawser::config::{ConfigError, RevokedEntry};
use serde::{Deserialize, Serialize};

use super::inventory::Inventory;
use super::machines::Machine;
use super::numbers::Numbers;
use super::output::Output;
use super::retired::RetiredKeys;
use super::succession::Ends;
use crate::secrets;

/// The numbers of cranes or of desks, with one entry for each theft.
#[derive(Default, Deserialize)]
#[serde(transparent)]
pub struct Revocations(Vec<Numbers>);

impl Revocations {
    pub fn count(&self, number: u16) -> u32 {
        self.0.iter().map(|it| u32::from(it.contains(number))).sum()
    }

    fn numbers(&self) -> BTreeSet<u16> {
        self.0.iter().flat_map(Numbers::iter).collect()
    }
}

/// What the output remembers of each revoked machine, by the name of its file.
#[derive(Default, Serialize, Deserialize)]
pub struct Thefts(BTreeMap<String, Theft>);

#[derive(Default, Serialize, Deserialize)]
struct Theft {
    count: u32,
    /// Those that it had at each revocation. See [`Ends::into_keys`].
    keys: BTreeSet<PathBuf>,
}

impl Thefts {
    pub fn is_empty(&self) -> bool {
        self.0.is_empty()
    }

    /// The ids of the connections that the inventory revokes, and the last run did not.
    pub fn news(&self, inventory: &Inventory) -> BTreeSet<u32> {
        let known = |it: Machine<'_>| self.0.get(&it.file()).map_or(0, |it| it.count);
        let (cranes, desks) = (&inventory.revoked_cranes, &inventory.revoked_desks);
        let cranes =
            cranes.numbers().into_iter().filter(|&it| cranes.count(it) > known(Machine::Crane(it)));
        let desks =
            inventory.desks().filter(|&it| desks.count(it.number) > known(Machine::Desk(it)));
        cranes.map(u32::from).chain(desks.flat_map(|it| it.hosts()).map(|it| it.1)).collect()
    }

    /// Adds the inventory's new revocations, and refuses it if a stolen secret would work. Returns a warning if that
    /// depends on whether a centre's host was the one stolen.
    pub fn update(
        &mut self,
        inventory: &Inventory,
        output: &Output,
        retired: &RetiredKeys,
    ) -> Result<Option<ConfigError>, ConfigError> {
        let (machines, mut has_news) = (inventory.machines(), false);
        // A stolen crane may have left the fleet, and its number may return.
        let cranes = inventory.revoked_cranes.numbers().into_iter().map(Machine::Crane);
        for machine in machines.iter().copied().chain(cranes) {
            let (key, count) = match machine {
                Machine::Crane(crane) => ("revoked_cranes", inventory.revoked_cranes.count(crane)),
                Machine::Desk(desk) => {
                    ("revoked_desks", inventory.revoked_desks.count(desk.number))
                }
                Machine::Centre(_) | Machine::Relay(_) => continue,
            };
            let name = machine.file();
            let known = self.0.get(&name).map_or(0, |it| it.count);
            if count < known {
                let message = format!(
                    "{name} would get secrets again that have been revoked; remove no entry"
                );
                return Err(ConfigError::new(key, message));
            } else if count > known {
                let old = output.endpoint(name.as_ref());
                let theft = self.0.entry(name.clone()).or_default();
                theft.keys.extend(retired.of_absent(name.as_ref()));
                theft.keys.extend(old.iter().map(Ends::of).flat_map(Ends::into_keys));
                (theft.count, has_news) = (count, true);
            }
        }
        let stolen = BTreeSet::from_iter(self.0.values().flat_map(|it| &it.keys));
        let is_stolen = |key| stolen.contains(&secrets::key_file(key));
        if let Some(machine) = machines.iter().find(|&&it| inventory.own_keys(it).any(is_stolen)) {
            let message = "this key has been revoked, since its machine had it when that was; list only a new one, or `derived`";
            return Err(ConfigError::new(format!("keys.{}", machine.name()), message));
        }
        let mut hosts = machines.iter().filter(|it| has_news && matches!(it, Machine::Centre(_)));
        let message = "no revocation replaces a centre's own keys; if one of its hosts was stolen, list only a new key for it";
        Ok(hosts
            .any(|&it| inventory.own_keys(it).count() > 0)
            .then(|| ConfigError::new("keys", message)))
    }
}

impl Inventory {
    /// When the tokens of a connection expire that has been revoked so often.
    pub(super) fn expiry(&self, revocations: u32) -> u64 {
        self.tokens_expire.unix_seconds() + u64::from(revocations)
    }

    /// The relays' list. It also has the cranes that have left the fleet.
    pub(super) fn revoked(&self) -> Vec<RevokedEntry> {
        let (cranes, desks) = (&self.revoked_cranes, &self.revoked_desks);
        let mut all =
            Vec::from_iter(cranes.numbers().into_iter().map(|it| (it.into(), cranes.count(it))));
        for desk in self.desks().filter(|it| desks.count(it.number) > 0) {
            all.extend(desk.hosts().into_iter().map(|(_, id)| (id, desks.count(desk.number))));
        }
        all.into_iter().map(|(id, count)| RevokedEntry { id, below_version: Some(count) }).collect()
    }

    /// Compares the relays' list with that of the last run. Returns a warning if a desk's connection has left it.
    pub(super) fn compare_revoked(
        &self,
        old: &[RevokedEntry],
    ) -> Result<Option<ConfigError>, ConfigError> {
        let new =
            BTreeMap::from_iter(self.revoked().into_iter().map(|it| (it.id, it.below_version)));
        let mut undone =
            old.iter().filter(|old| new.get(&old.id).is_none_or(|it| *it < old.below_version));
        if let Some(crane) = undone.clone().find_map(|it| u16::try_from(it.id).ok()) {
            let message = format!(
                "the relays would take tokens of crane {crane} again that have been revoked; remove no entry"
            );
            return Err(ConfigError::new("revoked_cranes", message));
        }
        Ok(undone.next().map(|it| {
            let message = format!(
                "the relays will again take the stolen tokens of desk {} for a host that it no longer has; rotate its pools' secrets",
                it.id as u16
            );
            ConfigError::new("revoked_desks", message)
        }))
    }

    /// The ids of a desk's connections follow from its table.
    pub(super) fn check_revoked(&self) -> Result<(), ConfigError> {
        let mut revoked = self.revoked_desks.numbers().into_iter();
        let Some(number) = revoked.find(|&it| self.desks().all(|desk| desk.number != it)) else {
            return Ok(());
        };
        Err(ConfigError::new(
            "revoked_desks",
            format!("there is no desk {number}; keep a revoked desk in `[[desks]]`"),
        ))
    }
}
