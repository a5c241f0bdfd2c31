//! The scenario file: what the consoles send, what the network does to it and what breaks when.
//!
//! `scenarios/README.md` defines the format.

mod check;
mod fault;
mod hop;
mod options;
mod path;
mod physics;
mod radio;
mod schedule;
mod stream;
mod thread;
mod trace;

use std::str::FromStr;
use std::{fmt, io};

use serde::{Deserialize, Serialize};

pub use self::fault::{Action, Change, CutDirection, Fault, Incident, OWN_GENERATION, Process};
pub use self::hop::{BurstShape, Direction, End, Hop, HopKeys};
pub use self::options::Options;
pub use self::path::Path;
pub(crate) use self::physics::{PORT_BURST, Room};
pub(crate) use self::radio::{BYTES_PER_MBIT_MS, Playback};
pub use self::radio::{Dip, Radio, Stalls, Swing};
pub use self::schedule::ActiveTimes;
pub use self::stream::{Also, AlsoExpect, Group, MAIN_NAME, Priority, Shape};
pub use self::stream::{StreamRef, StreamSpec, TrafficKeys};
pub use self::thread::{Preempted, ThreadKeys};
pub use self::trace::TraceFile;
use crate::time::{self, MILLI, Nanos, SECOND};

/// Promise 6: the time in which delivery must resume, unless the scenario gives another.
pub(crate) const RESUME_MS: f64 = 500.0;

/// The longest that a driver waits for every stream to come up, and again for the last losses to be
/// numbered.
pub const DRIVER_TIMEOUT: Nanos = 10 * SECOND;

/// One scenario. Its times count from the moment when every stream is up.
#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
#[serde(deny_unknown_fields)]
pub struct Scenario {
    /// One line on what it is for.
    pub about: String,
    /// Every random process is drawn from this.
    pub seed: u64,
    /// How long the traffic lasts.
    pub seconds: f64,
    /// From send to hand-over.
    pub deadline_ms: f64,
    /// In the simulator, so many consecutive streams use the same relay processes; 1 by default.
    pub relay_sharers: Option<usize>,
    /// The groups of like streams.
    pub streams: Vec<Group>,
    /// The paths, of which each stream has its own copy.
    pub paths: Vec<Path>,
    /// What breaks when.
    #[serde(default, skip_serializing_if = "Vec::is_empty")]
    pub faults: Vec<Fault>,
    /// The clocks of every sender's host.
    #[serde(default, skip_serializing_if = "is_default")]
    pub sender_clock: ClockKeys,
    /// The clocks of every receiver's host.
    #[serde(default, skip_serializing_if = "is_default")]
    pub receiver_clock: ClockKeys,
    /// The threads that the senders share. Without them, a sender takes no processor time.
    pub sender_thread: Option<ThreadKeys>,
    /// The same for the receivers.
    pub receiver_thread: Option<ThreadKeys>,
    /// The cost of work at each relay, which then has one thread.
    pub relay_thread: Option<ThreadKeys>,
    /// The operator's choices, so that a file can replay a run without a command line.
    #[serde(default, skip_serializing_if = "is_default")]
    pub transport: Options,
    /// What a run must achieve, beyond the safety promises.
    #[serde(default)]
    pub expect: Expect,
    /// Set for a rerun, and never by a file.
    #[serde(skip)]
    pub reseed: Option<Reseed>,
}

/// Gives the links other losses and jitter from some time on.
#[derive(Clone, Copy, Debug, PartialEq)]
pub struct Reseed {
    /// From when.
    pub at: Nanos,
    /// Each number gives other ones.
    pub number: u64,
}

/// One host's clocks. What is not given is drawn from the seed, within what real hosts do.
#[derive(Clone, Copy, Debug, Default, PartialEq, Serialize, Deserialize)]
#[serde(deny_unknown_fields)]
pub struct ClockKeys {
    /// The monotonic clock's reading when the host's process first starts.
    pub start_s: Option<f64>,
    /// How fast both clocks run, in millionths over true time.
    pub drift_ppm: Option<f64>,
    /// How far the wall clock starts ahead of true time.
    pub wall_ahead_ms: Option<f64>,
    /// The operator tells the transport that the wall clock is within this of true time.
    pub claimed_error_ms: Option<f64>,
}

/// What a run must achieve.
#[derive(Clone, Copy, Debug, Default, PartialEq, Serialize, Deserialize)]
#[serde(deny_unknown_fields)]
pub struct Expect {
    /// Shares, delays and gaps count only the messages that were sent from this time on.
    pub from_s: Option<f64>,
    /// The least share of messages delivered within the deadline.
    pub on_time: Option<f64>,
    /// The same for the worst stream.
    pub worst_stream_on_time: Option<f64>,
    /// The most bytes on the wire for each byte of messages.
    pub wire_ratio: Option<f64>,
    /// The same for the near hops alone.
    pub sender_ratio: Option<f64>,
    /// The same for the far hops alone.
    pub air_ratio: Option<f64>,
    /// The least share of a bottleneck's capacity that its TCP flows get.
    pub tcp_share: Option<f64>,
    /// The least bytes that the streams with `adapts` send, as a share of their full rate.
    pub rate_share: Option<f64>,
    /// The most time without a delivery, for a stream that is sending.
    pub longest_gap_ms: Option<f64>,
    /// The most median delay.
    pub p50_ms: Option<f64>,
    /// The most delay at the 99th percentile.
    pub p99_ms: Option<f64>,
    /// The most time from an end's restart or wake-up to the next delivery.
    pub resume_ms: Option<f64>,
    /// The most time from the first send after the last fault to a delivery of it or a later one.
    pub heal_ms: Option<f64>,
    /// The least share on time of the messages sent from `heal_ms` after the last fault.
    pub healed_on_time: Option<f64>,
    /// The most time in which nothing is delivered although both ends and some path work.
    pub stall_ms: Option<f64>,
    /// From `heal_ms` after the last fault, no more is missed than without the faults.
    #[serde(default, skip_serializing_if = "is_default")]
    pub recovers_fully: bool,
    /// The most alarms that blame a relay, a least delay or a clock's rate.
    pub blaming_alarms: Option<u64>,
}

/// What the command line may change in a scenario.
#[derive(Clone, Copy, Debug, Default)]
pub struct Overrides {
    /// Another seed.
    pub seed: Option<u64>,
    /// Another length.
    pub seconds: Option<f64>,
    /// Another number of streams, which the groups share in their old proportions.
    pub streams: Option<usize>,
    /// Other choices for the transport.
    pub transport: Options,
}

/// Why there is no scenario.
#[derive(Debug, thiserror::Error)]
pub enum ScenarioError {
    /// The file could not be read.
    #[error("cannot be read: {0}; check its name, which starts from the current directory")]
    Unreadable(io::Error),
    /// It is not text that can be decoded.
    #[error("{0}")]
    NotText(io::Error),
    /// It is not TOML, or has a key that is unknown, missing or of the wrong type.
    #[error("{0}")]
    Syntax(hawser_input::Mistake),
    /// A value makes no sense.
    #[error("`{key}` {remedy}")]
    Invalid {
        /// Which, as in `paths[1].far.loss`.
        key: String,
        /// What it must be.
        remedy: String,
    },
    /// One of the above, in a file.
    #[error("{file}: {error}")]
    InFile {
        /// The file's name.
        file: String,
        /// What is wrong with it.
        error: Box<Self>,
    },
}

impl Scenario {
    /// Reads and checks a file.
    pub fn load(file: &std::path::Path) -> Result<Self, ScenarioError> {
        let text =
            hawser_input::read(file).map_err(|error| {
                match hawser_input::is_about_contents(&error) {
                    true => ScenarioError::NotText(error),
                    false => ScenarioError::Unreadable(error),
                }
            });
        let folder = file.parent().unwrap_or(file);
        text.and_then(|text| Self::parse(&text, folder)).map_err(|error| ScenarioError::InFile {
            file: file.display().to_string(),
            error: Box::new(error),
        })
    }

    /// Parses and checks `text`. The names of trace files start from `folder`.
    fn parse(text: &str, folder: &std::path::Path) -> Result<Self, ScenarioError> {
        let read = hawser_input::Document::parse(text).and_then(|document| document.read());
        let mut scenario: Self = read.map_err(ScenarioError::Syntax)?;
        for radio in scenario.paths.iter_mut().filter_map(|path| path.radio.as_mut()) {
            radio.capacity.iter_mut().chain(&mut radio.delays).for_each(|f| f.resolve(folder));
        }
        scenario.check()?;
        Ok(scenario)
    }

    /// Applies `overrides`. A fault that names a stream beyond the new count wraps round.
    pub fn with(mut self, overrides: Overrides) -> Result<Self, ScenarioError> {
        self.seed = overrides.seed.unwrap_or(self.seed);
        self.seconds = overrides.seconds.unwrap_or(self.seconds);
        self.transport = overrides.transport.or(self.transport);
        if let Some(total) = overrides.streams {
            self.scale_streams(total);
        }
        self.check()?;
        Ok(self)
    }

    /// Each group keeps one stream if there are enough, and the others go, one at a time, to the
    /// group that is furthest below its share.
    fn scale_streams(&mut self, total: usize) {
        let scale = total as f64 / self.stream_count() as f64;
        let shares: Vec<f64> = self.streams.iter().map(|g| g.count as f64 * scale).collect();
        let mut counts = vec![usize::from(total >= shares.len()); shares.len()];
        for _ in counts.iter().sum()..total {
            let owed = |group: &usize| shares[*group] - counts[*group] as f64;
            let neediest = (0..counts.len()).max_by(|a, b| owed(a).total_cmp(&owed(b)));
            counts[neediest.expect("a checked scenario has a group")] += 1;
        }
        self.streams.iter_mut().zip(counts).for_each(|(group, count)| group.count = count);
        self.streams.retain(|group| group.count > 0);
        for stream in self.faults.iter_mut().filter_map(|fault| fault.action.stream_mut()) {
            *stream %= total.max(1);
        }
    }

    /// The clocks at one end.
    pub fn clock(&self, end: End) -> ClockKeys {
        match end {
            End::Sender => self.sender_clock,
            End::Receiver => self.receiver_clock,
        }
    }

    /// The main streams' time from send to hand-over.
    pub fn deadline(&self) -> Nanos {
        time::millis(self.deadline_ms)
    }

    /// When the measurement of shares, delays and gaps begins.
    pub fn measured_from(&self) -> Nanos {
        time::seconds(self.expect.from_s.unwrap_or(0.0))
    }

    /// When the traffic stops.
    pub fn traffic_end(&self) -> Nanos {
        time::seconds(self.seconds)
    }

    /// When the last message's deadline has passed. Every fault heals then, so that the last losses
    /// can be numbered, and the wire is counted no further.
    pub fn end(&self) -> Nanos {
        self.traffic_end() + time::millis(self.longest_deadline_ms())
    }

    /// The width of a slot of the report's timeline, of which there are about 600 at most.
    pub fn slot(&self) -> Nanos {
        self.traffic_end().div_ceil(60 * SECOND).max(1) * 100 * MILLI
    }

    /// A key in use that only the simulator can play, if there is one.
    pub fn sim_only_key(&self) -> Option<&'static str> {
        let faults = self.faults.iter().filter_map(|fault| match fault.action {
            Action::StepClock { .. } => Some("step_clock"),
            Action::Lie { .. } => Some("lie"),
            Action::Rival { .. } => Some("rival"),
            Action::ChangeAddress { .. } => Some("change_address"),
            _ => None,
        });
        let main = self.streams.iter().map(|group| &group.traffic);
        let mut traffic = main.chain(self.also_tables().map(|also| &also.traffic));
        let mut threads =
            self.sender_thread.iter().chain(&self.receiver_thread).chain(&self.relay_thread);
        let keys = [
            ("sender_clock", !is_default(&self.sender_clock)),
            ("receiver_clock", !is_default(&self.receiver_clock)),
            ("preempted", threads.any(|thread| thread.preempted.is_some())),
            ("min_bytes", traffic.any(|keys| keys.min_bytes.is_some())),
            ("blaming_alarms", self.expect.blaming_alarms.is_some()),
            ("recovers_fully", self.expect.recovers_fully),
            ("as_if_alone", self.also_tables().any(|also| also.expect.as_if_alone.is_some())),
            ("ipv6", self.paths.iter().any(|path| path.ipv6)),
            ("mark_ms", self.paths.iter().any(|path| path.mark_ms.is_some())),
        ];
        keys.into_iter().filter_map(|(key, used)| used.then_some(key)).chain(faults).next()
    }
}

impl FromStr for Scenario {
    type Err = ScenarioError;

    fn from_str(text: &str) -> Result<Self, ScenarioError> {
        Self::parse(text, "".as_ref())
    }
}

/// Writes the scenario as a file that parses back to it.
impl fmt::Display for Scenario {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        f.write_str(&toml::to_string(self).map_err(|_| fmt::Error)?)
    }
}

fn is_default<T: Default + PartialEq>(value: &T) -> bool {
    *value == T::default()
}
