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

use super::cluster::probe::Probes;
use super::console::Load;
use super::plan::{Placement, Plan, Role};
use super::proxy::ProxyStats;
use super::usage::{Machine, Usage};
use hawser_sim::checker::Verdict;
use hawser_sim::scenario::Scenario;

const SUFFIX: &str = ".record.json.gz";

/// One host's results. Each stream is checked at its receiving host, so this holds only totals. Its
/// size does not depend on the traffic or on the length of the run.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct Record {
    pub(super) plan: Plan,
    pub(super) placement: Option<Placement>,
    /// On the streams whose cranes were here.
    pub(super) verdict: Verdict,
    /// The share that each of them missed.
    pub(super) stream_missed: BTreeMap<usize, f64>,
    pub(super) load: Load,
    pub(super) proxy_stats: ProxyStats,
    pub(super) usage: Vec<Usage>,
    pub(super) machine: Machine,
    /// By the role and index of the peer.
    pub(super) probes: Vec<(Role, usize, Probes)>,
    pub(super) alarms: BTreeMap<String, u64>,
    pub(super) ends_down_at_start: usize,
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
            stream_missed: BTreeMap::new(),
            load: Load::default(),
            proxy_stats: ProxyStats::default(),
            usage: Vec::new(),
            machine: Machine::default(),
            probes: Vec::new(),
            alarms: BTreeMap::new(),
            ends_down_at_start: 0,
        }
    }

    /// Its host's name, such as `crane-3`.
    pub(super) fn host(&self) -> String {
        self.placement
            .as_ref()
            .map_or("lab".into(), |placement| format!("{}-{}", placement.role, placement.index))
    }

    /// Writes it into `folder`, under its host's name, and returns the file.
    pub fn save(&self, folder: &Path) -> Result<PathBuf> {
        let file = folder.join(self.host() + SUFFIX);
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
