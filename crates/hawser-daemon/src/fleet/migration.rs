//! Makes the first ledger of an output that Hawser 0.3 or earlier has written.
//!
//! Those kept a few small files, and otherwise only the hosts' files. A key's version is in neither, so it is found by
//! deriving keys until one matches. That also shows that the fleet's key is the right one.

use std::collections::{BTreeMap, BTreeSet};
use std::fs;

use anyhow::{Context, bail};
use hawser::config::{self, EndpointFile, PeerEntry, RelayFile};
use hawser_proto::{PoolSecret, PrivateKey, Role};
use serde::Deserialize;
use serde::de::DeserializeOwned;

use super::deployment::{Deployment, Endpoint, KeyName, Route};
use super::deployment::{centre_and_host, inline, key_name, machine_name, secret_name};
use super::files::Fleet;
use super::host_keys::KeyVersions;
use super::inventory::{CentreHost, Inventory, Side};
use super::keys::FleetKey;
use super::ledger::{Ledger, WRONG_KEY, Written};
use super::output::{Change, Output};
use super::ports::Port;
use super::retired::{Least, Retired};
use super::revoked::{self, Counts, Owner, count};
use crate::errln;

const UNLISTED: &str = "unlisted-changes";
const PORTS: &str = "retired-ports";
const THEFTS: &str = "revoked-keys";
const KEYS: &str = "retired-keys";
/// A version that the inventory no longer has is looked for up to this.
const MOST_VERSION: u32 = 4096;

#[derive(Default, Deserialize)]
#[serde(default)]
struct OldPorts {
    port: Vec<Port>,
}

#[derive(Deserialize)]
struct OldTheft {
    count: u32,
    keys: BTreeSet<KeyName>,
}

#[derive(Default, Deserialize)]
#[serde(default)]
struct OldKeys {
    replaced: BTreeSet<KeyName>,
    absent: BTreeMap<String, BTreeSet<KeyName>>,
    least: BTreeMap<String, Least>,
}

/// Adds what they say. To do that twice does no harm.
pub fn read_small_files(output: &Output, ledger: &mut Ledger) -> anyhow::Result<()> {
    ledger.ports.retired.extend(small_file::<OldPorts>(output, PORTS)?.port);
    let retired = &mut ledger.retired;
    for (file, theft) in small_file::<BTreeMap<String, OldTheft>>(output, THEFTS)? {
        retired.note_thefts(machine_name(&file), theft.count);
        if !theft.keys.is_empty() {
            retired.holders.entry(file).or_default();
        }
        retired.stolen.extend(theft.keys);
    }
    let OldKeys { replaced, absent, least } = small_file(output, KEYS)?;
    retired.replaced.extend(replaced);
    least.into_iter().for_each(|(name, it)| _ = retired.raise(name, it));
    for (file, own) in absent {
        retired.holders.entry(file).or_default().own.extend(own);
    }
    if output.path(UNLISTED).exists() {
        for line in config::read(&output.path(UNLISTED))?.lines() {
            let (word, name) = line.split_once(' ').unwrap_or_default();
            let change = Change::ALL.into_iter().find(|it| it.word() == word);
            ledger.unlisted.extend(change.map(|it| (name.to_owned(), it)));
        }
    }
    Ok(())
}

/// Call it when the ledger is on the disk.
pub fn remove_small_files(output: &Output) -> anyhow::Result<()> {
    let files = [UNLISTED, PORTS, THEFTS, KEYS].map(|it| output.path(it));
    files.iter().filter(|it| it.exists()).try_for_each(|file| {
        fs::remove_file(file).with_context(|| format!("cannot remove {}", file.display()))
    })
}

fn small_file<T: Default + DeserializeOwned>(output: &Output, name: &str) -> anyhow::Result<T> {
    let file = output.path(name);
    if !file.exists() {
        return Ok(T::default());
    }
    Ok(config::from_toml(&config::read(&file)?).map_err(|it| it.in_file(&file))?)
}

/// Enters them as the last run. Returns the first reason not to trust them, but fails if the key is not theirs.
pub fn read_hosts_files(
    output: &Output,
    inventory: &Inventory,
    key: &FleetKey,
    adopt: bool,
    ledger: &mut Ledger,
) -> anyhow::Result<Option<String>> {
    let Ledger { retired, deployed, .. } = ledger;
    let (secrets, versions, revocations, own_keys_only, adopted, flaw, is_right_key) =
        Default::default();
    let mut reader = Reader {
        inventory,
        key,
        retired,
        deployed,
        secrets,
        versions,
        revocations,
        own_keys_only,
        adopted,
        flaw,
        is_right_key,
        has_missed: false,
    };
    let (relays, endpoints): (Vec<_>, Vec<_>) =
        output.originals().partition(|it| it.starts_with("relays/"));
    for name in relays.into_iter().chain(endpoints) {
        let is_early = output.lineage(name) == Some(&config::Lineage::default());
        let read = match name.starts_with("relays/") {
            true => output.relay(name).map(|it| reader.add_relay(name, &it, is_early)),
            false => output.endpoint(name).map(|it| reader.add_endpoint(name, &it)),
        };
        reader.require(read.is_some(), || format!("{name} is damaged"));
    }
    if reader.is_right_key == Some(false) {
        bail!("this output does not follow from this key, {WRONG_KEY}");
    }
    if adopt && reader.is_right_key.is_none() {
        errln!(
            "warning: no file in this output shows whether this is the fleet's key; \
             compare a new file's secrets with those that its host runs before you deploy any"
        );
    }
    // A run that was cut short may have written only one end of a new connection.
    if ledger.unlisted.is_empty() {
        reader.check_whole();
    }
    if adopt {
        reader.add_keys_of_inventory()?;
        reader.add_thefts_of_inventory();
    }
    let flaw = reader.finish(adopt);
    let written = |(name, hash): (&String, config::FileHash)| {
        (name.clone(), Written { hash: hash.to_string(), ..Written::default() })
    };
    ledger.files.extend(output.bodies().map(written));
    Ok(flaw)
}

struct Reader<'a> {
    inventory: &'a Inventory,
    key: &'a FleetKey,
    retired: &'a mut Retired,
    deployed: &'a mut Deployment,
    /// Those of the relays.
    secrets: BTreeMap<KeyName, PoolSecret>,
    /// Those of the derived keys that have been found.
    versions: BTreeMap<Owner, BTreeSet<Least>>,
    /// The most that any relay has.
    revocations: Counts,
    /// The ends that have no derived key.
    own_keys_only: Vec<End>,
    /// The file of each derived key of an inventory that is adopted.
    adopted: BTreeMap<KeyName, String>,
    /// The first reason not to trust these files.
    flaw: Option<String>,
    /// Whether any secret follows from the fleet's key, if there has been one that should.
    is_right_key: Option<bool>,
    /// One has not.
    has_missed: bool,
}

/// One end of a connection.
struct End {
    file: String,
    id: u32,
    peer: String,
}

impl Reader<'_> {
    fn require(&mut self, is_so: bool, flaw: impl FnOnce() -> String) {
        if !is_so {
            self.flaw.get_or_insert_with(flaw);
        }
    }

    fn add_relay(&mut self, name: &str, file: &RelayFile, is_early: bool) {
        let pool = machine_name(name).rsplit_once('-').unwrap_or_default().0;
        self.deployed.add_relay(name.to_owned(), pool, file);
        for entry in &file.revoked {
            let (owner, count) = (Owner::of(entry.id), entry.below_version.unwrap_or_default());
            revoked::raise(&mut self.revocations, &owner.name(), count);
            // A later file also counts the thefts of hosts.
            if is_early {
                self.retired.note_thefts(&owner.name(), count);
            }
        }
        let stated = self.inventory.pools.iter().find(|it| it.name == pool).map(|it| it.versions());
        let secrets = Vec::from_iter(file.secrets.iter().filter_map(inline));
        self.secrets.extend(secrets.iter().map(|&it| (secret_name(it), it.clone())));
        let key = self.key;
        let is_it = |secret: &&PoolSecret, it: Least| {
            secret_name(&key.pool(pool, it.value)) == secret_name(secret)
        };
        let found = self.find_versions(name, &secrets, stated.unwrap_or_default(), is_it);
        let least = found.into_iter().min().unwrap_or_default();
        self.retired.raise(format!("pool {pool} secret_version"), least);
    }

    fn add_endpoint(&mut self, name: &str, file: &EndpointFile) {
        self.deployed.add_endpoint(name.to_owned(), Endpoint::of(name, file));
        for peer in &file.peers {
            let (end, owner) = (End::of(name, peer), Owner::of(peer.id).name());
            let value = peer.generation.unwrap_or_default();
            self.retired.raise(format!("{owner} generation"), Least { revocations: 0, value });
            self.find_issuers(peer);
            self.try_key_on_tokens(peer);
            let (keys, key) = (derived_keys(peer), self.key);
            let is_it = |own: &&PrivateKey, it| end.keys_at(key, it).contains(own);
            let stated = self.stated_versions(peer.id);
            let found = self.find_versions(name, &keys, stated, is_it);
            let mut least = found.iter().copied().min().unwrap_or_default();
            // An own key takes the place of the second version, so this end does not show whether that is left behind.
            if keys.len() == 1 && peer.second_key.is_some() && least.value == stated.first {
                least.value = Least::from(stated).value;
            }
            self.versions.entry(Owner::of(peer.id)).or_default().extend(found);
            self.retired.raise(format!("{owner} key_version"), least);
            self.own_keys_only.extend(keys.is_empty().then_some(end));
        }
    }

    /// An end that has its own key has nothing else that follows from the fleet's.
    fn try_key_on_tokens(&mut self, peer: &PeerEntry) {
        for path in &peer.paths {
            let token = path.token.as_ref().and_then(inline);
            let Some((pool, token)) = path.pool.as_ref().zip(token) else { continue };
            let most = match self.is_right_key {
                Some(true) => return,
                Some(false) => 0,
                None => MOST_VERSION,
            };
            let stated = self.inventory.pools.iter().find(|it| it.name == *pool);
            let stated = stated.map(|it| it.versions()).unwrap_or_default();
            let mut versions = [stated.first].into_iter().chain(stated.second).chain(0..=most);
            let follows =
                versions.any(|it| self.key.pool(pool, it).issue(token.claims()) == *token);
            self.is_right_key = Some(follows);
        }
    }

    fn find_issuers(&mut self, peer: &PeerEntry) {
        for path in &peer.paths {
            let pool = path.pool.as_ref().and_then(|it| self.deployed.pools.get_mut(it));
            let pool = pool.filter(|it| it.issuer.is_empty());
            let Some((pool, token)) = pool.zip(path.token.as_ref().and_then(inline)) else {
                continue;
            };
            let issuer = self.secrets.iter().find(|it| it.1.issue(token.claims()) == *token);
            pool.issuer = issuer.map(|it| it.0.clone()).unwrap_or_default();
        }
    }

    /// Those of the inventory, with at least the revocations that the output has had.
    fn stated_versions(&self, id: u32) -> KeyVersions {
        let stated = match Owner::of(id) {
            Owner::Crane(crane) => self.inventory.key_versions(crane),
            Owner::Desk(number) => (self.inventory.desks().find(|it| it.number == number))
                .map(|it| it.key_versions())
                .unwrap_or_default(),
        };
        let thefts = count(&self.retired.thefts, &Owner::of(id).name());
        KeyVersions { revocations: stated.revocations.max(thefts), ..stated }
    }

    /// The versions of these secrets of one file.
    fn find_versions<T>(
        &mut self,
        file: &str,
        secrets: &[T],
        stated: KeyVersions,
        is_it: impl Fn(&T, Least) -> bool,
    ) -> Vec<Least> {
        // With the wrong key, every search would go to its end.
        let most = if self.has_missed { 0 } else { MOST_VERSION };
        let find = |secret| {
            let values = [stated.first].into_iter().chain(stated.second).chain(0..=most);
            let at =
                |value| (0..=stated.revocations).map(move |it| Least { revocations: it, value });
            values.flat_map(at).find(|&it| is_it(secret, it))
        };
        let found = Vec::from_iter(secrets.iter().map(find));
        self.is_right_key = self.is_right_key.max(found.iter().map(Option::is_some).max());
        let found = found.into_iter().collect::<Option<Vec<_>>>();
        self.has_missed |= found.is_none();
        self.require(found.is_some(), || {
            format!("{file} does not follow from this key and inventory. Run first with those that made it")
        });
        found.unwrap_or_default()
    }

    /// Each file names the machines that it connects to.
    fn check_whole(&mut self) {
        let Deployment { keys, cranes, pools, .. } = &*self.deployed;
        let mut ends = BTreeMap::<u32, usize>::new();
        keys.values()
            .flat_map(|it| it.ends.keys())
            .for_each(|&it| *ends.entry(it).or_default() += 1);
        let lacks_a_file = |&(id, &count): &(&u32, &usize)| match cranes.get(id) {
            None => count < 2 || matches!(Owner::of(*id), Owner::Crane(_)),
            Some(crane) => {
                let is_gone = |it: &Route| matches!(it, Route::Pool(it) if !pools.contains_key(it));
                count != crane.consoles.len() + 1 || crane.paths.iter().any(is_gone)
            }
        };
        let owner = ends.iter().find(lacks_a_file).map(|it| Owner::of(*it.0).name());
        let wanted = BTreeSet::from_iter(self.inventory.machines().into_iter().map(|it| it.file()));
        let unwanted = keys.keys().find(|it| !wanted.contains(*it));
        let or =
            unwanted.map(|it| format!(", or move {it} away if it is a copy")).unwrap_or_default();
        self.require(owner.is_none(), || {
            let owner = owner.unwrap_or_default();
            format!("the files of {owner}, its hosts and its relays are not those of one run. Put those back{or}")
        });
    }

    fn add_keys_of_inventory(&mut self) -> anyhow::Result<()> {
        let fleet = Fleet::new(self.inventory, self.key, BTreeSet::new())?;
        for machine in self.inventory.machines() {
            let Some((_, file)) = fleet.endpoint_of(machine)? else { continue };
            let ends = file.peers.iter().filter(|it| derived_keys(it).is_empty());
            self.own_keys_only.extend(ends.map(|it| End::of(&machine.file(), it)));
            let derived = file.peers.iter().flat_map(derived_keys);
            self.adopted.extend(derived.map(|it| (key_name(it.public()), machine.file())));
        }
        Ok(())
    }

    /// A theft is not new if the files have its revocations. Their keys are then those from after it.
    fn add_thefts_of_inventory(&mut self) {
        for (name, times) in self.inventory.thefts() {
            let is_in_files = |owner: Owner| {
                let of_keys = self.versions.get(&owner).and_then(BTreeSet::last);
                let of_relays = (!self.deployed.pools.is_empty())
                    .then(|| count(&self.revocations, &owner.name()));
                let most = of_keys.map(|it| it.revocations).max(of_relays)?;
                Some(most >= self.inventory.revocations(owner))
            };
            let signs = Vec::from_iter(self.inventory.revoked_with(&name).filter_map(is_in_files));
            if !signs.contains(&false) {
                revoked::raise(&mut self.retired.thefts, &name, times);
                self.retired.unchecked.extend(signs.is_empty().then_some(name));
            }
        }
    }

    /// Returns the flaw.
    fn finish(self, adopt: bool) -> Option<String> {
        // Nothing shows whether such an end had a derived key before, so it is taken to have replaced one.
        for end in &self.own_keys_only {
            let owner = Owner::of(end.id);
            let revocations = count(&self.retired.thefts, &owner.name());
            let stated = Least::from(self.stated_versions(end.id));
            let stated = if adopt { stated } else { Least { revocations, ..stated } };
            let found = self.versions.get(&owner).filter(|it| !it.is_empty() && !adopt);
            for it in found.cloned().unwrap_or([stated].into()) {
                let keys = end.keys_at(self.key, it);
                let names = keys.iter().map(|it| key_name(it.public()));
                let is_its = |it: &KeyName| self.adopted.get(it).is_none_or(|it| *it == end.file);
                self.retired.replaced.extend(names.filter(is_its));
            }
        }
        for (file, held) in &self.deployed.keys {
            // Another console of that crane has this one.
            held.all().for_each(|it| _ = self.retired.replaced.remove(it));
            // A run that was cut short has noted a theft that this file does not have yet.
            let is_pending = held.all().any(|it| self.retired.stolen.contains(it));
            let name = machine_name(file);
            let thefts = count(&self.retired.thefts, name).saturating_sub(is_pending.into());
            revoked::raise(&mut self.deployed.revocations, name, thefts);
        }
        self.deployed.name_consoles();
        self.retired.note_keys(self.deployed);
        self.flaw
    }
}

fn derived_keys(peer: &PeerEntry) -> Vec<&PrivateKey> {
    peer.key.iter().chain(&peer.second_key).filter_map(inline).collect()
}

impl End {
    fn of(file: &str, peer: &PeerEntry) -> Self {
        Self { file: file.to_owned(), id: peer.id, peer: peer.name.clone() }
    }

    /// The derived keys that it may have at this version.
    fn keys_at(&self, key: &FleetKey, Least { revocations, value }: Least) -> Vec<PrivateKey> {
        let version = KeyVersions::label(revocations, value);
        let host = centre_and_host(&self.file).map(|(centre, host)| CentreHost { centre, host });
        match (Owner::of(self.id), host) {
            (Owner::Crane(crane), None) => vec![key.end(crane, Side::Crane, version)],
            (Owner::Crane(crane), Some(host)) => {
                vec![key.end(crane, Side::Centre, version), key.standby(crane, host, version)]
            }
            (Owner::Desk(desk), Some(host)) => vec![key.desk(desk, host, Role::Initiator, version)],
            // Either part of `CENTRE.HOST` may have a dot of its own.
            (Owner::Desk(desk), None) => {
                Vec::from_iter(self.peer.match_indices('.').map(|(at, _)| {
                    let host = CentreHost { centre: &self.peer[..at], host: &self.peer[at + 1..] };
                    key.desk(desk, host, Role::Responder, version)
                }))
            }
        }
    }
}
