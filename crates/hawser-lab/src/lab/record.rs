//! What one host found, and the file that takes it to the merge.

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
use super::plan::{Plan, Role, Seat};
use super::proxy::Tally;
use super::usage::{Machine, Usage};
use hawser_sim::checker::Verdict;
use hawser_sim::scenario::Scenario;

const SUFFIX: &str = ".record.json.gz";

/// One host's findings. Streams are judged where they end, so this holds sums and no messages, and
/// its size depends neither on the traffic nor on the length of the run.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct Record {
    pub(super) plan: Plan,
    pub(super) seat: Option<Seat>,
    /// On the streams whose cranes were here.
    pub(super) verdict: Verdict,
    /// The share that each of them missed.
    pub(super) stream_missed: BTreeMap<usize, f64>,
    pub(super) load: Load,
    pub(super) tally: Tally,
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

    pub(super) fn new(plan: Plan, seat: Option<Seat>) -> Self {
        Self {
            plan,
            seat,
            verdict: Verdict::default(),
            stream_missed: BTreeMap::new(),
            load: Load::default(),
            tally: Tally::default(),
            usage: Vec::new(),
            machine: Machine::default(),
            probes: Vec::new(),
            alarms: BTreeMap::new(),
            ends_down_at_start: 0,
        }
    }

    /// Its host's name, such as `crane-3`.
    pub(super) fn host(&self) -> String {
        self.seat.as_ref().map_or("lab".into(), |seat| format!("{}-{}", seat.role, seat.index))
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
