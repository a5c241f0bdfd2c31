//! All that a fleet's output remembers of its runs, in one file that has no secret.
//!
//! A run saves it twice. Before any host's file changes, it gets what the run retires and what the run must list. When
//! that list has been printed, it gets what the hosts will run. So a run is judged against the last one that could be
//! deployed, however many have failed since. `journal/decisions/fleet-ledger.md` has the reasons.

use std::collections::{BTreeMap, BTreeSet};
use std::io::{self, Write};
use std::time::SystemTime;

use anyhow::{Context, bail};
use hawser::config::{self, ConfigError, FileHash, Lineage};
use serde::{Deserialize, Serialize};

use super::deployment::Deployment;
use super::inventory::Inventory;
use super::keys::FleetKey;
use super::machines::Machine;
use super::output::{Change, Output};
use super::plan::Plan;
use super::ports::PortHistory;
use super::retired::Retired;
use super::succession::Succession;
use super::targets::{TARGETS, TargetGroup};
use super::thefts::{may_mean_a_host, newly_stolen, unknown_cranes, unknown_pasts};
use super::{effects, migration};
use crate::errln;
use crate::secrets::{self, Durability};

/// Its name in the output.
const LEDGER: &str = "ledger.json";
const VERSION: u32 = 1;
/// So many of a file's earlier texts are known.
const MOST_EARLIER: usize = 16;
/// What to do about an output that has forgotten some of its runs.
pub const REMEDY: &str = "restore the newest copy of the whole output into an empty directory. If there is none, make \
    the inventory say what the hosts run, with every revocation and version, and run once with --adopt";
/// The end of each refusal of a fleet's key.
pub const WRONG_KEY: &str = "and another would change every host's secrets; restore the right one or name it with \
    --key, or start afresh with an empty --out";

#[derive(Default, Serialize, Deserialize)]
pub struct Ledger {
    version: u32,
    /// The fingerprint of the fleet's key.
    key: String,
    /// With the hash of each run that has changed a file, these give each file's [`Lineage`].
    series: u64,
    runs: Vec<u32>,
    /// The fleet's first run has failed before it made any host's file.
    #[serde(default, skip_serializing_if = "std::ops::Not::not")]
    is_only_begun: bool,
    /// Whether it has seen every run since the fleet's first.
    #[serde(default)]
    is_complete: bool,
    /// Also those of the cranes and desks that have left.
    pub(super) files: BTreeMap<String, Written>,
    /// The changes that no run has printed yet. A later run finds those files as they should be.
    pub(super) unlisted: BTreeMap<String, Change>,
    /// Those of them in which only the run changes. They are listed last, so that no revocation waits for them.
    #[serde(default)]
    pub(super) unhurried: BTreeSet<String>,
    /// By its file, where each machine of the last run is asked for its status.
    #[serde(default)]
    targets: BTreeMap<String, String>,
    /// By its file, each machine that has left the fleet. Its removal may never have reached it.
    #[serde(default)]
    pub(super) departed: BTreeMap<String, Departed>,
    /// By its name, the [marks](mark_of) of the texts that a file has had before, oldest first.
    #[serde(default)]
    earlier: BTreeMap<String, Vec<String>>,
    pub(super) ports: PortHistory,
    pub(super) retired: Retired,
    /// That of the last run that printed its list.
    pub(super) deployed: Deployment,
    #[serde(skip)]
    origin: Origin,
}

/// What a file said when it last changed.
#[derive(Default, Serialize, Deserialize)]
pub struct Written {
    /// Of the text after its header.
    pub hash: String,
    pub run: usize,
    /// A hash of what had been [retired](Retired::hash_for) by then.
    pub retired: Option<u32>,
}

/// Where a machine was last asked for its status, and the hash of its last file.
#[derive(Serialize, Deserialize)]
pub struct Departed {
    pub target: String,
    pub hash: Option<String>,
}

#[derive(Clone, Copy, Default, PartialEq)]
enum Origin {
    #[default]
    Kept,
    NewFleet,
    /// From the files of a version that kept none.
    Migrated,
    /// The operator says that the hosts run this inventory.
    Adopted,
}

impl Ledger {
    /// The output's ledger, if it has one.
    pub(super) fn read(output: &Output) -> anyhow::Result<Option<Self>> {
        #[derive(Deserialize)]
        struct AnyVersion {
            version: u32,
        }
        let file = output.path(LEDGER);
        if !file.exists() {
            return Ok(None);
        }
        let (text, name) = (config::read(&file)?, file.display());
        let damaged = || format!("{name} is damaged; remove it, and {REMEDY}");
        let AnyVersion { version } = serde_json::from_str(&text).with_context(damaged)?;
        if version != VERSION {
            bail!("{name} is from a later version of Hawser; use that");
        }
        serde_json::from_str(&text).map(Some).with_context(damaged)
    }

    /// Reads or makes the ledger for a run. Unless that is to `adopt` its inventory, it must know every earlier run.
    pub fn open(
        output: &Output,
        inventory: &Inventory,
        key: &FleetKey,
        adopt: bool,
    ) -> anyhow::Result<Self> {
        let file = output.path(LEDGER);
        let fresh =
            |origin| Self { version: VERSION, key: key.fingerprint(), origin, ..Self::default() };
        let mut ledger = match Self::read(output)? {
            Some(kept) if kept.is_only_begun && output.is_empty() => fresh(Origin::NewFleet),
            Some(kept) if kept.key != key.fingerprint() => {
                bail!("this is not the key that {} was made with, {WRONG_KEY}", file.display())
            }
            Some(kept) => Self { is_only_begun: false, ..kept },
            None if key.is_new() => fresh(Origin::NewFleet),
            None if output.originals().next().is_none() && !adopt => bail!(
                "{} is missing, so this run could bring back keys that are revoked, or move a crane; {REMEDY}",
                file.display()
            ),
            None => fresh(Origin::Migrated),
        };
        let is_later = |it: &&String| output.lineage(it).is_some_and(|it| !ledger.knows(it));
        let later = output.names().find(is_later);
        migration::read_small_files(output, &mut ledger)?;
        let flaw = match ledger.origin {
            Origin::Migrated => {
                migration::read_hosts_files(output, inventory, key, adopt, &mut ledger)?
            }
            _ => None,
        };
        match (later, flaw) {
            _ if adopt => {}
            (Some(name), _) => {
                bail!("{} is missing, or older than {name}; {REMEDY}", file.display())
            }
            (_, Some(flaw)) => {
                bail!("this output has no ledger yet, and {flaw}; otherwise {REMEDY}")
            }
            _ => {}
        }
        if adopt || ledger.origin == Origin::NewFleet {
            ledger.begin_series();
        }
        ledger.is_complete = ledger.origin == Origin::NewFleet || (ledger.is_complete && !adopt);
        if adopt {
            ledger.origin = Origin::Adopted;
        }
        Ok(ledger)
    }

    /// Whether a fleet has had a run here.
    pub fn is_in(output: &Output) -> bool {
        !output.is_empty()
            || !Self::read(output).is_ok_and(|it| it.is_none_or(|it| it.is_only_begun))
    }

    /// Call it before a new key is saved. A key with no ledger would look like a restore that has lost that.
    pub fn begin(output: &Output, key: &FleetKey) -> anyhow::Result<()> {
        let begun = Self {
            version: VERSION,
            key: key.fingerprint(),
            is_only_begun: true,
            ..Self::default()
        };
        begun.save(output, Durability::Synced)
    }

    /// Every host takes the files of a new series, so each gets one.
    fn begin_series(&mut self) {
        let now = SystemTime::UNIX_EPOCH.elapsed().unwrap_or_default().as_millis() as u64;
        self.series = now.max(self.series + 1);
        self.runs.clear();
        self.files.values_mut().for_each(|it| *it = Written::default());
    }

    /// Whether a file of this lineage is from one of its runs, or from before them.
    pub(super) fn knows(&self, lineage: &Lineage) -> bool {
        let runs = &self.runs[..self.runs.len().min(lineage.run())];
        Lineage::new(self.series, runs).follows(lineage)
    }

    /// Whether this run goes by a ledger that earlier runs have saved. No other can tell every copy from a host's file.
    pub(super) fn is_kept(&self) -> bool {
        self.origin == Origin::Kept
    }

    /// Whether it is sure that a file which the last run lacks was no host's in any other.
    pub(super) fn never_had(&self, name: &str) -> bool {
        self.is_kept() && !self.departed.contains_key(name) && !self.unlisted.contains_key(name)
    }

    /// Whether this is one of its own runs.
    pub(super) fn has_run(&self, lineage: &Lineage) -> bool {
        let own = self.runs.get(..lineage.run()).map(|it| Lineage::new(self.series, it));
        own.is_some_and(|it| it.follows(lineage) && lineage.follows(&it))
    }

    /// Whether the last run uses none of the keys and tokens that this file's machine has had. Those of a relay are not known.
    pub(super) fn shuts_out(&self, name: &str) -> bool {
        self.retired.holders.get(name).is_some_and(|held| {
            let is_in_use = |id| self.deployed.keys.values().any(|it| it.ends.contains_key(id));
            let has_tokens = !self.deployed.pools.is_empty()
                && held.ends.keys().any(is_in_use)
                && !held.all().all(|it| self.retired.stolen.contains(it));
            let held = BTreeSet::from_iter(held.all());
            // A key that has gone to another name is no longer listed under this one.
            !has_tokens
                && !held.is_empty()
                && !self.retired.is_renamed(name)
                && !self.deployed.keys.values().flat_map(|it| it.all()).any(|it| held.contains(it))
        })
    }

    /// That of one of the files that it has [entered](Self::enter).
    pub(super) fn lineage(&self, name: &str) -> Lineage {
        let Written { run, retired, .. } = self.files[name];
        let lineage = Lineage::new(self.series, self.runs.get(..run).unwrap_or(&self.runs));
        match retired {
            Some(retired) => lineage.for_file(name, retired),
            None => lineage,
        }
    }

    /// Notes the ports that this run gives up. Returns the warnings, with those of the runs that failed before it.
    pub fn compare_ports(
        &mut self,
        inventory: &Inventory,
        output: &Output,
    ) -> Result<Vec<ConfigError>, ConfigError> {
        // A run that leaves out every crane writes only the relays' files.
        let had_centres = self.origin != Origin::Kept || !self.deployed.keys.is_empty();
        let deployed = output.ports(self.origin == Origin::NewFleet);
        inventory.compare_ports(deployed, had_centres, &mut self.ports)
    }

    /// Judges a run, and enters it unless that brings a secret back or could move a crane. Returns the warnings.
    pub fn enter(
        &mut self,
        inventory: &Inventory,
        plan: &Plan<'_>,
    ) -> Result<Vec<ConfigError>, ConfigError> {
        let (old, new) = (&self.deployed, &plan.deployment);
        let (retired_before, of_hosts) =
            (self.retired.keys().count(), self.retired.live_keys_of_hosts());
        let mut warnings = self.retired.update(inventory, new).map_err(|error| match self.origin {
            Origin::Migrated => {
                let advice = "This output has no ledger yet, so run first with the inventory that made it";
                ConfigError::new("", format!("{error}. {advice}"))
            }
            _ => error,
        })?;
        if matches!(self.origin, Origin::Kept | Origin::Migrated) {
            if let Some(unknown) = warnings.pop() {
                let message = format!("{unknown}. If all is right, run once with --adopt");
                return Err(ConfigError::new("", message));
            }
            warnings = Succession { old, new }.check()?;
            warnings.extend(may_mean_a_host(inventory, old, new));
        }
        match unknown_cranes(inventory, &self.retired.connections(), old, new) {
            Some(error) if self.is_complete && self.origin == Origin::Kept => return Err(error),
            warning => warnings.extend(warning),
        }
        if !self.is_complete {
            for error in unknown_pasts(inventory, old, new) {
                // An inventory that is adopted is in force already.
                if self.origin != Origin::Adopted {
                    return Err(error);
                }
                warnings.push(error);
            }
        }
        let is_known = |it: &str| self.origin == Origin::Adopted || self.files.contains_key(it);
        warnings.extend(inventory.check_namesakes(is_known)?);
        let changed = plan.hashes().filter(|(name, hash)| !self.has_text(name, hash));
        let changed = BTreeSet::from_iter(changed.map(|it| it.0));
        if self.retired.keys().count() > retired_before {
            let is_a_hosts = self.retired.keys().any(|it| of_hosts.contains(it));
            self.outdate_possible_peers(is_a_hosts);
        }
        self.unhurried.retain(|it| !changed.contains(it));
        self.enter_files(plan.hashes());
        Ok(warnings)
    }

    /// Gives this run to each machine that a restored output could tell to accept a key that the run retires.
    ///
    /// Any crane can move to any host. A host's derived keys are each for one peer, but its own key is for all.
    fn outdate_possible_peers(&mut self, is_a_hosts_own_key: bool) {
        for (name, written) in &mut self.files {
            if kind_of(name) == "centres" || (is_a_hosts_own_key && kind_of(name) != "relays") {
                written.hash.clear();
                self.unhurried.extend((!self.unlisted.contains_key(name)).then(|| name.clone()));
            }
        }
    }

    fn has_text(&self, name: &str, hash: &FileHash) -> bool {
        self.files.get(name).is_some_and(|it| it.hash == hash.to_string())
    }

    /// A run's hash follows from what it changes, so an edit that is made again after a restore gives the same files.
    fn enter_files<'a>(&mut self, hashes: impl Iterator<Item = (&'a String, FileHash)>) {
        let (mut hasher, run) = (blake3::Hasher::new(), self.runs.len() + 1);
        let retired =
            BTreeMap::from(Machine::KINDS.map(|it| (it, shorten(self.retired.hash_for(it)))));
        for (name, hash) in hashes {
            if !self.has_text(name, &hash) {
                let hash = hash.to_string();
                hasher.update(name.as_bytes()).update(hash.as_bytes());
                let retired = retired[kind_of(name)];
                // A theft of a crane that is away may change no text.
                hasher.update(&retired.to_be_bytes());
                self.files.insert(name.clone(), Written { hash, run, retired: Some(retired) });
            }
        }
        if hasher.count() > 0 {
            hasher.update(&self.runs.last().unwrap_or(&0).to_be_bytes());
            self.runs.push(shorten(hasher.finalize()));
        }
    }

    /// Writes the files of the run that it has entered, and prints the list of hosts to deploy to.
    pub fn commit(
        mut self,
        inventory: &Inventory,
        output: &Output,
        plan: Plan<'_>,
    ) -> anyhow::Result<()> {
        self.note_departures(inventory, output, &plan);
        let changes = output.changes(inventory, &plan, &self)?;
        self.unlisted = changes.iter().cloned().collect();
        changes.iter().for_each(|(name, _)| self.note_earlier(output, name));
        self.save(output, Durability::Synced)?;
        let last = matches!(self.origin, Origin::Kept | Origin::Migrated).then_some(&self.deployed);
        output.add_stolen(newly_stolen(last, &plan.deployment))?;
        output.remove_temporaries(&plan);
        migration::remove_small_files(output)?;
        output.list_targets(inventory)?;
        output
            .update(&plan, &self)
            .context("run this again, and it will also list the files that have changed so far")?;
        Output::list(&plan, &changes)?;
        self.unlisted.clear();
        self.unhurried.clear();
        self.ports.unlisted_warnings.clear();
        // A host may run under another centre meanwhile, and must not return to an older file.
        self.files.retain(|name, _| plan.has(name) || !name.starts_with("centres/"));
        self.deployed = plan.deployment;
        self.save(output, Durability::Whole).context("run this again before you deploy")?;
        // No later run prints the list again, so this one must not fail now.
        if let Err(error) = secrets::sync_name(&output.path(LEDGER)) {
            errln!("warning: cannot sync {LEDGER}: {error}; deploy, and then check this disk");
        }
        Ok(())
    }

    /// Prints what the run that it has entered would do, in place of a [`commit`](Self::commit).
    pub fn show_effects(
        mut self,
        inventory: &Inventory,
        output: &Output,
        plan: &Plan<'_>,
    ) -> anyhow::Result<()> {
        self.note_departures(inventory, output, plan);
        effects::print(inventory, output, plan, &output.changes(inventory, plan, &self)?)
    }

    /// Call it before the file is replaced.
    fn note_earlier(&mut self, output: &Output, name: &str) {
        let Some(hash) = output.hash(name).map(|it| it.to_string()) else { return };
        let marks = self.earlier.entry(name.to_owned()).or_default();
        marks.retain(|it| it != mark_of(&hash));
        marks.push(mark_of(&hash).to_owned());
        marks.drain(..marks.len().saturating_sub(MOST_EARLIER));
    }

    /// Whether the text with this hash is known to be older than its present files.
    pub(super) fn has_replaced(&self, name: &str, hash: &str) -> bool {
        self.earlier.get(name).is_some_and(|marks| marks.iter().any(|it| it == mark_of(hash)))
            || self.departed.values().any(|it| it.hash.as_deref() == Some(hash))
    }

    /// Call it while the output still has the last run's files.
    fn note_departures(&mut self, inventory: &Inventory, output: &Output, plan: &Plan<'_>) {
        let machines = inventory.machines().into_iter();
        let targets = machines.map(|it| (it.file(), inventory.target(it))).collect();
        // A ledger that is new, restored or of an earlier version lacks some.
        let listed = output.targets().unwrap_or_default().into_iter();
        let listed = listed.map(|TargetGroup { targets: [target], labels }| (labels.file, target));
        for (name, target) in
            std::mem::replace(&mut self.targets, targets).into_iter().chain(listed)
        {
            let hash = output.hash(&name).map(|it| it.to_string());
            self.departed.entry(name).or_insert(Departed { target, hash });
        }
        self.departed.retain(|name, _| !plan.has(name));
        let is_lost = |it: &&String| !plan.has(it) && !self.departed.contains_key(*it);
        for name in self.deployed.files().filter(|_| self.is_kept()).filter(is_lost) {
            errln!(
                "warning: {TARGETS} has lost the address of {name}, so `hawser fleet status` cannot tell whether that has stopped"
            );
        }
    }

    fn save(&self, output: &Output, durability: Durability) -> anyhow::Result<()> {
        secrets::replace(&output.path(LEDGER), durability, |file| {
            let mut out = io::BufWriter::new(file);
            serde_json::to_writer_pretty(&mut out, self)?;
            out.write_all(b"\n").and_then(|()| out.flush())
        })
    }
}

fn shorten(hash: blake3::Hash) -> u32 {
    let [a, b, c, d, ..] = *hash.as_bytes();
    u32::from_be_bytes([a, b, c, d])
}

/// Which of the [kinds](Machine::KINDS) of machine has this file.
fn kind_of(name: &str) -> &str {
    name.split('/').next().unwrap_or(name)
}

/// Enough of a hash to tell one file's texts apart.
fn mark_of(hash: &str) -> &str {
    hash.get(..12).unwrap_or(hash)
}
