//! One host's results, and the file that carries them to `hawser lab merge`.

use std::collections::BTreeMap;
use std::fs::{self, File};
use std::io::{BufReader, BufWriter};
use std::path::{Path, PathBuf};

use anyhow::{Context, Result};
use flate2::Compression;
use flate2::read::GzDecoder;
use flate2::write::GzEncoder;
use serde::{Deserialize, Serialize};

use super::cluster::placement::Placement;
use super::cluster::probe::Probes;
use super::console::Load;
use super::plan::Plan;
use super::proxy::ProxyStats;
use super::stalls::Stalls;
use super::usage::{Machine, Usage};
use hawser_sim::checker::Verdict;
use hawser_sim::histogram::slot;
use hawser_sim::scenario::Scenario;
use hawser_sim::time::{Nanos, SECOND};

const SUFFIX: &str = ".record.json.gz";

/// One host's results. Each stream is checked at its receiving host, so this holds only totals, for
/// each second at most. Its size does not depend on the traffic.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct Record {
    pub(super) plan: Plan,
    pub(super) placement: Option<Placement>,
    /// On the streams whose cranes were here.
    pub(super) verdict: Verdict,
    /// What became of each of those main streams.
    pub(super) streams: BTreeMap<usize, StreamRecord>,
    pub(super) load: Load,
    pub(super) proxy_stats: ProxyStats,
    pub(super) usage: Vec<Usage>,
    pub(super) machine: Machine,
    pub(super) machine_by_second: Vec<Machine>,
    /// When this host did not run its threads.
    pub(super) stalls: Stalls,
    /// Each run that reached a proxy was one send of the transport's.
    pub(super) runs_are_sends: bool,
    /// By the number of the peer.
    pub(super) probes: BTreeMap<usize, Probes>,
    pub(super) alarms: BTreeMap<String, u64>,
    pub(super) ends_down_at_start: usize,
}

/// What became of one main stream.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub(super) struct StreamRecord {
    /// Its messages, by the second of their send.
    pub(super) seconds: Vec<Tally>,
    /// The longest from an end's restart or wake-up to the next delivery.
    pub(super) resume: Nanos,
}

/// Some of a stream's messages, apart from those that the shares leave out.
#[derive(Clone, Copy, Debug, Default, Serialize, Deserialize)]
pub(super) struct Tally {
    pub(super) sent: u64,
    pub(super) missed: u64,
}

impl StreamRecord {
    pub(super) fn new(scenario: &Scenario, verdict: &Verdict) -> Self {
        let mut seconds = Vec::<Tally>::new();
        for (index, moment) in (0..).zip(&verdict.timeline) {
            let tally = slot(&mut seconds, (index * scenario.slot() / SECOND) as usize);
            tally.sent += moment.sent - moment.left_out;
            tally.missed += moment.missed - moment.missed_left_out;
        }
        Self { seconds, resume: verdict.resume }
    }
}

impl Tally {
    pub(super) fn sum(tallies: &[Self]) -> Self {
        let sum = |field: fn(&Self) -> u64| tallies.iter().map(field).sum();
        Self { sent: sum(|it| it.sent), missed: sum(|it| it.missed) }
    }

    pub(super) fn missed_share(self) -> f64 {
        self.missed as f64 / self.sent.max(1) as f64
    }
}

impl Record {
    /// What was played.
    pub fn scenario(&self) -> &Scenario {
        &self.plan.scenario
    }

    pub(super) fn new(plan: Plan, placement: Option<Placement>) -> Self {
        Self {
            plan,
            placement,
            verdict: Verdict::default(),
            streams: BTreeMap::new(),
            load: Load::default(),
            proxy_stats: ProxyStats::default(),
            usage: Vec::new(),
            machine: Machine::default(),
            machine_by_second: Vec::new(),
            stalls: Stalls::default(),
            runs_are_sends: true,
            probes: BTreeMap::new(),
            alarms: BTreeMap::new(),
            ends_down_at_start: 0,
        }
    }

    /// Its host's number.
    pub(super) fn host(&self) -> usize {
        self.placement.as_ref().map_or(0, |placement| placement.host)
    }

    /// Its host's name.
    pub(super) fn name(&self) -> &str {
        self.placement.as_ref().map_or("lab", |placement| &placement.host().name)
    }

    /// Writes it into `folder`, under its host's name, and returns the file.
    pub fn save(&self, folder: &Path) -> Result<PathBuf> {
        let file = folder.join(self.name().replace(':', "-") + SUFFIX);
        let write = || -> Result<()> {
            let mut packer = BufWriter::new(GzEncoder::new(Vec::new(), Compression::default()));
            serde_json::to_writer(&mut packer, self)?;
            Ok(fs::write(&file, packer.into_inner()?.finish()?)?)
        };
        write().with_context(|| format!("cannot write {}", file.display()))?;
        Ok(file)
    }

    /// Reads every record at or below `path`.
    pub fn load_all(path: &Path) -> Result<Vec<Self>> {
        let read = || -> Result<Vec<Self>> {
            let mut records = Vec::new();
            if fs::metadata(path)?.is_dir() {
                for entry in fs::read_dir(path)? {
                    records.extend(Self::load_all(&entry?.path())?);
                }
            } else if path.to_string_lossy().ends_with(SUFFIX) {
                let text = BufReader::new(GzDecoder::new(File::open(path)?));
                records.push(serde_json::from_reader(text)?);
            }
            Ok(records)
        };
        read().with_context(|| path.display().to_string())
    }
}
