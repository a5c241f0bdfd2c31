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

use super::cluster::placement::{Cluster, Placement};
use super::cluster::probe::Probes;
use super::console::Load;
use super::plan::Plan;
use super::proxy::ProxyStats;
use super::stalls::Stalls;
use super::usage::{Machine, Usage};
use hawser_sim::checker::{Listing, Verdict};
use hawser_sim::scenario::{Scenario, StreamRef};
use hawser_sim::time::Nanos;

const SUFFIX: &str = ".record.json.gz";

/// One host's results. Each stream is checked at its receiving host, so this holds only totals, and
/// at most the runs of misses. It has nothing for a message that was on time.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct Record {
    pub(super) plan: Plan,
    pub(super) placement: Option<Placement>,
    /// On the streams whose cranes were here.
    pub(super) verdict: Verdict,
    /// What became of each of them.
    pub(super) streams: Vec<StreamRecord>,
    pub(super) load: Load,
    pub(super) proxy_stats: ProxyStats,
    pub(super) usage: Vec<Usage>,
    pub(super) machine: Machine,
    pub(super) machine_by_second: Vec<Machine>,
    /// When this machine did not run.
    pub(super) stalls: Stalls,
    /// Each run that reached a proxy was one send of the transport's.
    pub(super) runs_are_sends: bool,
    /// By the number of the peer.
    pub(super) probes: BTreeMap<usize, Probes>,
    pub(super) alarms: BTreeMap<String, u64>,
    pub(super) ends_down_at_start: usize,
}

/// What became of one stream.
#[derive(Clone, Debug, Default, Serialize, Deserialize)]
pub(super) struct StreamRecord {
    pub(super) main: usize,
    pub(super) also: Option<usize>,
    pub(super) sent: u64,
    /// The share that missed, apart from what the scenario's shares leave out.
    pub(super) missed_share: f64,
    /// The longest from an end's restart or wake-up to the next delivery.
    pub(super) resume: Nanos,
    /// It is empty unless the plan has a threshold for stalls.
    pub(super) listing: Listing,
}

impl StreamRecord {
    /// `verdict` is on that stream alone.
    pub(super) fn new(stream: StreamRef, verdict: &Verdict, listing: Listing) -> Self {
        let (StreamRef { main, also }, own) = (stream, verdict.also.last().unwrap_or(verdict));
        let (sent, missed_share, resume) = (own.sent, own.missed_share(), own.resume);
        Self { main, also, sent, missed_share, resume, listing }
    }

    pub(super) fn stream(&self) -> StreamRef {
        StreamRef { main: self.main, also: self.also }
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
            streams: Vec::new(),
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

    /// The hosts of its run, if it had several.
    pub(super) fn cluster(&self) -> Option<&Cluster> {
        self.placement.as_ref().map(|placement| &placement.cluster)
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
