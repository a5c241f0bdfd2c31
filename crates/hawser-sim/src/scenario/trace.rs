//! Trace files: recordings of the capacity or the delay of a real link.

use std::fmt;
use std::path::{Path, PathBuf};
use std::sync::{Arc, OnceLock};

use serde::{Deserialize, Serialize};

/// The latest time in a trace, in milliseconds: nearly three hours, which take 40 MB of memory.
const MAX_TIME_MS: usize = 10_000_000;
/// The largest extra delay in a trace, in milliseconds.
const MAX_DELAY_MS: f32 = 60_000.0;

/// One value for each millisecond of a recording. It is never empty.
pub(super) type Samples = Arc<[f32]>;

/// The name of a trace file. The file is read once, when the scenario is checked.
#[derive(Clone, Serialize, Deserialize)]
#[serde(transparent)]
pub struct TraceFile {
    name: PathBuf,
    #[serde(skip)]
    samples: OnceLock<Result<Samples, TraceError>>,
}

/// What the lines of a trace file mean.
#[derive(Clone, Copy, Debug)]
pub(super) enum Format {
    /// Mahimahi: each line is a time at which one packet could be sent. Samples are multiples of
    /// the mean capacity.
    Capacity,
    /// Lines of `time_ms extra_delay_ms`. Samples are milliseconds, and negative for a loss.
    Delays,
}

/// Why a trace file cannot be used. The text follows the file's name.
#[derive(Clone, Debug, thiserror::Error)]
pub(super) enum TraceError {
    #[error("cannot be read: {0}; its name starts from the scenario's folder")]
    Unreadable(String),
    #[error("cannot be used: {0}")]
    NotText(String),
    #[error("is empty; {}", .0.describe())]
    Empty(Format),
    #[error("has `{text}` on line {line}; {remedy}")]
    BadLine { line: usize, text: String, remedy: String },
}

impl TraceFile {
    /// Makes a relative name start from `folder`.
    pub(super) fn resolve(&mut self, folder: &Path) {
        *self = Self { name: folder.join(&self.name), samples: OnceLock::new() };
    }

    /// The file's contents.
    pub(super) fn samples(&self, format: Format) -> Result<Samples, TraceError> {
        let read = || match hawser_input::read(&self.name) {
            Ok(text) => format.parse(&text),
            Err(error) if hawser_input::is_about_contents(&error) => {
                Err(TraceError::NotText(error.to_string()))
            }
            Err(error) => Err(TraceError::Unreadable(error.to_string())),
        };
        self.samples.get_or_init(read).clone()
    }
}

impl Format {
    fn describe(self) -> &'static str {
        match self {
            Self::Capacity => "each line of a Mahimahi trace is one time, in whole milliseconds",
            Self::Delays => "each line must be `time_ms extra_delay_ms`, with a whole `time_ms`",
        }
    }

    /// A recording lasts from time 0 to the end of the millisecond on its last line.
    fn parse(self, text: &str) -> Result<Samples, TraceError> {
        let mut samples = Vec::new();
        for (line, text) in (1..).zip(text.lines()).filter(|(_, text)| !text.trim().is_empty()) {
            self.add_line(text, &mut samples).map_err(|remedy| TraceError::BadLine {
                line,
                text: text.chars().take(40).collect(),
                remedy,
            })?;
        }
        if samples.is_empty() {
            return Err(TraceError::Empty(self));
        }
        if let Self::Capacity = self {
            let mean = samples.iter().copied().map(f64::from).sum::<f64>() / samples.len() as f64;
            samples.iter_mut().for_each(|packets| *packets /= mean as f32);
        }
        Ok(samples.into())
    }

    /// Extends `samples` to the time on this line. The error says how to correct the line.
    fn add_line(self, text: &str, samples: &mut Vec<f32>) -> Result<(), String> {
        let mut words = text.split_whitespace();
        let time: usize = words.next().and_then(|word| word.parse().ok()).ok_or(self.describe())?;
        if time > MAX_TIME_MS {
            return Err(format!("times count from the start, and end by {MAX_TIME_MS} ms"));
        }
        if time + 1 < samples.len() {
            return Err("that time is before the previous line's, so sort the file".into());
        }
        match (self, words.next().map(str::parse::<f32>), words.next()) {
            (Self::Capacity, None, _) => {
                samples.resize(time + 1, 0.0);
                samples[time] += 1.0;
            }
            (Self::Delays, Some(Ok(delay)), None) if delay <= MAX_DELAY_MS => {
                samples.resize(time + 1, samples.last().copied().unwrap_or(0.0));
                samples[time] = delay;
            }
            (Self::Delays, Some(Ok(_)), None) => {
                return Err(format!("a delay must be at most {MAX_DELAY_MS} ms"));
            }
            _ => return Err(self.describe().into()),
        }
        Ok(())
    }
}

impl PartialEq for TraceFile {
    fn eq(&self, other: &Self) -> bool {
        self.name == other.name
    }
}

impl fmt::Debug for TraceFile {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        self.name.fmt(f)
    }
}
