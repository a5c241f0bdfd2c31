//! The secrets and generations that a fleet has left behind, and may not go back to.
//!
//! A key may have been replaced because its holder is not trusted. So every key that a machine gives up is retired for
//! good. A machine or a connection that only leaves the fleet gives up nothing, and may return as it was.

use std::collections::{BTreeMap, BTreeSet};

use hawser::config::ConfigError;
use serde::{Deserialize, Serialize};

use super::deployment::{
    Deployment, HeldKeys, KeyName, centre_and_host, is_of_a_key, machine_name,
};
use super::host_keys::KeyVersions;
use super::inventory::Inventory;
use super::machines::Machine;
use super::numbers::Numbers;
use super::revoked::{self, Counts, Owner, count};

/// What the ledger remembers of all runs, finished or not. Nothing in it is ever taken back.
#[derive(Default, Serialize, Deserialize)]
pub struct Retired {
    /// By its file, the keys that each machine last had, for every connection that it has ever had.
    pub holders: BTreeMap<String, HeldKeys>,
    /// The secrets that each pool last had.
    pools: BTreeMap<String, BTreeSet<KeyName>>,
    pub replaced: BTreeSet<KeyName>,
    pub stolen: BTreeSet<KeyName>,
    pub thefts: Counts,
    /// The thefts that this run adopts, though no file shows whether its keys are from before or after them.
    #[serde(skip)]
    pub unchecked: BTreeSet<String>,
    /// By a file that has gone, the one that its machine's own key went to.
    #[serde(default)]
    renamed: BTreeMap<String, String>,
    /// The least that the revocations of each crane's and desk's connections may be.
    revocations: Counts,
    /// The least that each version and generation may be, by its owner and its key.
    pub least: BTreeMap<String, Least>,
}

/// A revocation gives new keys at every version, so the versions may then start again.
#[derive(Clone, Copy, Default, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
pub struct Least {
    pub revocations: u32,
    pub value: u32,
}

impl Retired {
    /// The id of every connection that the fleet has had.
    pub fn connections(&self) -> BTreeSet<u32> {
        self.holders.values().flat_map(|it| it.ends.keys()).copied().collect()
    }

    pub fn is_renamed(&self, file: &str) -> bool {
        self.renamed.contains_key(file)
    }

    /// The machines' keys that it refuses.
    pub fn keys(&self) -> impl Iterator<Item = &KeyName> {
        self.stolen.union(&self.replaced).filter(|it| is_of_a_key(it))
    }

    /// The own keys that the centres' hosts last had, and that it does not refuse.
    pub fn live_keys_of_hosts(&self) -> BTreeSet<KeyName> {
        let hosts = self.holders.iter().filter(|it| centre_and_host(it.0).is_some());
        let is_live = |it: &&KeyName| !self.stolen.contains(*it) && !self.replaced.contains(*it);
        hosts.flat_map(|it| &it.1.own).filter(is_live).cloned().collect()
    }

    /// A hash of all that one of the [kinds](Machine::KINDS) of machine must refuse.
    pub fn hash_for(&self, kind: &str) -> blake3::Hash {
        let refused = match kind {
            "relays" => {
                let secrets = self.replaced.iter().filter(|it| !is_of_a_key(it)).cloned();
                let tokens = self.revocations.iter().filter(|it| *it.1 > 0);
                Vec::from_iter(secrets.chain(tokens.map(|(name, count)| format!("{name} {count}"))))
            }
            _ => self.keys().cloned().collect(),
        };
        blake3::hash(format!("{kind} {}", refused.join(" ")).as_bytes())
    }

    /// Adds what this run leaves behind, and refuses it if it brings anything back. Returns the thefts that it could
    /// not check, since it does not know their machines.
    pub fn update(
        &mut self,
        inventory: &Inventory,
        new: &Deployment,
    ) -> Result<Vec<ConfigError>, ConfigError> {
        let unknown = self.update_thefts(inventory, new)?;
        self.update_revocations(new)?;
        self.update_versions(inventory)?;
        self.check_keys(new)?;
        self.note_keys(new);
        Ok(unknown)
    }

    /// A crane or a desk has been stolen at least so often.
    pub fn note_thefts(&mut self, name: &str, times: u32) {
        revoked::raise(&mut self.thefts, name, times);
        revoked::raise(&mut self.revocations, name, times);
    }

    fn update_thefts(
        &mut self,
        inventory: &Inventory,
        new: &Deployment,
    ) -> Result<Vec<ConfigError>, ConfigError> {
        let (thefts, mut unknown) = (inventory.thefts(), Vec::new());
        if let Some((name, _)) = self.thefts.iter().find(|(name, it)| count(&thefts, name) < **it) {
            let (key, whose) = key_of_theft(name);
            let message = format!(
                "the fleet would take the keys and tokens of {whose} again that have been revoked; remove no entry"
            );
            return Err(ConfigError::new(key, message));
        }
        let mut holders = BTreeMap::<String, Vec<&HeldKeys>>::new();
        for (file, held) in &self.holders {
            let full = centre_and_host(file).map(|(centre, host)| format!("{centre}.{host}"));
            for name in full.into_iter().chain([machine_name(file).to_owned()]) {
                let later = self.renamed.get(file).and_then(|it| self.holders.get(it));
                holders.entry(name).or_default().extend([held].into_iter().chain(later));
            }
        }
        let present = BTreeSet::from_iter(new.keys.keys().map(|it| machine_name(it)));
        let mut exposed = BTreeSet::new();
        for (name, &times) in &thefts {
            let is_new = count(&self.thefts, name) < times;
            if let Some(held) = holders.get(name).filter(|_| !self.unchecked.contains(name)) {
                let held = held.iter().filter(|_| is_new);
                self.stolen.extend(held.clone().flat_map(|it| it.all()).cloned());
                exposed.extend(held.flat_map(|it| it.ends.keys()).map(|&it| Owner::of(it)));
            } else if (is_new && inventory.is_stolen_host(name))
                || (present.contains(&**name) && inventory.has_own_key(name))
            {
                let message = format!(
                    "no run that this output knows had {name}, so the keys that were stolen with it cannot be \
                     refused; check its name, and take its line out of `[keys]` until it has made a new key"
                );
                unknown.push(ConfigError::new(key_of_theft(name).0, message));
            }
        }
        exposed.into_iter().for_each(|it| *self.revocations.entry(it.name()).or_default() += 1);
        self.thefts = thefts;
        Ok(unknown)
    }

    /// A host may have kept the secrets of a crane that it had long ago.
    fn update_revocations(&mut self, new: &Deployment) -> Result<(), ConfigError> {
        let (mut cranes, mut desks) = (BTreeSet::new(), BTreeSet::new());
        for owner in new.keys.values().flat_map(|it| it.ends.keys()).map(|&it| Owner::of(it)) {
            if count(&new.revocations, &owner.name()) < count(&self.revocations, &owner.name()) {
                match owner {
                    Owner::Crane(it) => cranes.insert(it),
                    Owner::Desk(it) => desks.insert(it),
                };
            }
        }
        let missing = [("cranes", cranes), ("desks", desks)].into_iter();
        let missing = Vec::from_iter(
            missing
                .filter(|it| !it.1.is_empty())
                .map(|(key, numbers)| format!("`{key} = \"{}\"`", Numbers::from_iter(numbers))),
        );
        if !missing.is_empty() {
            let message = format!(
                "a stolen host has had secrets that would still work; its entry must also have {}",
                missing.join(" and ")
            );
            return Err(ConfigError::new("revoked_hosts", message));
        }
        for (name, &count) in &new.revocations {
            revoked::raise(&mut self.revocations, name, count);
        }
        Ok(())
    }

    fn update_versions(&mut self, inventory: &Inventory) -> Result<(), ConfigError> {
        let mut check = |owner: &str, key, new: Least| {
            let least = self.raise(format!("{owner} {key}"), new);
            if new == least {
                return Ok(());
            }
            let message = format!(
                "{owner} would use or accept {}, which an earlier run has left behind; give at least {}, also in \
                 any later table that overrides this",
                new.value, least.value
            );
            Err(ConfigError::new(key, message))
        };
        for pool in &inventory.pools {
            check(&format!("pool {}", pool.name), "secret_version", pool.versions().into())?;
        }
        for machine in inventory.machines() {
            let versions = match machine {
                Machine::Crane(crane) => {
                    let value = inventory.exception(crane, |it| it.generation).unwrap_or_default();
                    check(&machine.name(), "generation", Least { revocations: 0, value })?;
                    inventory.key_versions(crane)
                }
                Machine::Desk(desk) => desk.key_versions(),
                Machine::Centre(_) | Machine::Relay(_) => continue,
            };
            check(&machine.name(), "key_version", versions.into())?;
        }
        Ok(())
    }

    /// Returns the least that it may now be.
    pub fn raise(&mut self, owner_and_key: String, new: Least) -> Least {
        let old = self.least.get(&owner_and_key).copied().unwrap_or_default();
        self.least.extend((new > old).then_some((owner_and_key, new)));
        old.max(new)
    }

    fn check_keys(&self, new: &Deployment) -> Result<(), ConfigError> {
        for (file, held) in &new.keys {
            let message = if held.all().any(|it| self.stolen.contains(it)) {
                "this key has been revoked with its machine; list only a new one, or `derived`. If a centre's host was \
                 stolen, and not this machine, use `revoked_hosts`"
            } else if held.all().any(|it| self.replaced.contains(it)) {
                "it would get a key again that has been replaced; list a new one, or for a derived key choose a \
                 `key_version` above all that have been used"
            } else {
                continue;
            };
            return Err(ConfigError::new(format!("keys.{}", machine_name(file)), message));
        }
        let Some((name, _)) = new.pools.iter().find(|it| !it.1.secrets.is_disjoint(&self.replaced))
        else {
            return Ok(());
        };
        let message = "it would get a secret again that has been replaced; choose a version above all that have been used";
        Err(ConfigError::new(format!("pool[{name}].secret_version"), message))
    }

    /// A host that takes its own key to another name still has the secrets of all its earlier connections.
    fn follow_renames(&mut self, new: &Deployment) {
        let own = new.keys.iter().flat_map(|(file, it)| it.own.iter().map(move |key| (key, file)));
        let (files, mut moves) = (BTreeMap::from_iter(own), Vec::new());
        for (from, held) in self.holders.iter().filter(|it| centre_and_host(it.0).is_some()) {
            for &to in held.own.iter().filter_map(|it| files.get(it)).filter(|&&to| to != from) {
                moves.push((from.clone(), to, held.clone()));
            }
        }
        for (from, to, HeldKeys { own, ends }) in moves {
            let holder = self.holders.entry(to.clone()).or_default();
            for (id, mut keys) in
                ends.into_iter().filter(|it| !new.keys[to].ends.contains_key(&it.0))
            {
                keys.retain(|it| !own.contains(it));
                holder.ends.entry(id).or_insert(keys);
            }
            self.renamed.values_mut().filter(|it| **it == from).for_each(|it| it.clone_from(to));
            self.renamed.insert(from, to.clone());
        }
        self.renamed.retain(|from, _| !new.keys.contains_key(from));
    }

    /// Retires each key that a machine or a pool of `new` has given up.
    pub fn note_keys(&mut self, new: &Deployment) {
        self.follow_renames(new);
        let live = BTreeSet::from_iter(new.keys.values().flat_map(HeldKeys::all));
        // A key may have gone with its machine to another name.
        for (_, absent) in self.holders.iter_mut().filter(|it| !new.keys.contains_key(it.0)) {
            for moved in absent.own.extract_if(.., |it| live.contains(it)) {
                absent.ends.values_mut().for_each(|keys| keys.retain(|it| *it != moved));
            }
        }
        for (file, held) in &new.keys {
            let holder = self.holders.entry(file.clone()).or_default();
            let mut left = Vec::from_iter(std::mem::replace(&mut holder.own, held.own.clone()));
            holder.ends.values_mut().for_each(|keys| keys.retain(|it| !left.contains(it)));
            for (&id, keys) in &held.ends {
                left.extend(holder.ends.insert(id, keys.clone()).unwrap_or_default());
            }
            self.replaced.extend(left.into_iter().filter(|it| !live.contains(it)));
        }
        for (name, pool) in &new.pools {
            let old = self.pools.insert(name.clone(), pool.secrets.clone()).unwrap_or_default();
            self.replaced.extend(old.difference(&pool.secrets).cloned());
        }
    }
}

/// The inventory's key for the thefts of this machine, and what a message calls the machine.
fn key_of_theft(name: &str) -> (&'static str, String) {
    match name.split_once('-').and_then(|(kind, it)| Some((kind, it.parse::<u16>().ok()?))) {
        Some(("crane", number)) => ("revoked_cranes", format!("crane {number}")),
        Some(("desk", number)) => ("revoked_desks", format!("desk {number}")),
        _ => ("revoked_hosts", name.to_owned()),
    }
}

impl From<KeyVersions> for Least {
    fn from(KeyVersions { first, second, revocations }: KeyVersions) -> Self {
        Self { revocations, value: second.map_or(first, |it| it.min(first)) }
    }
}
