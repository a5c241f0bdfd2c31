//! A path's `radio`: a hop that follows recordings, or whose capacity is shared, or both.

use std::ops::Range;

use serde::{Deserialize, Serialize};

use super::trace::{Format, Samples, TraceFile};
use super::{Hop, Scenario, is_default};
use crate::seed::Seed;
use crate::time::{self, Nanos};

/// Bytes in one millisecond at 1 Mbit/s.
pub(crate) const BYTES_PER_MBIT_MS: f64 = 125.0;

/// The keys of a `radio`. It acts on one hop, in the forward direction, from the scenario's start.
#[derive(Clone, Debug, Default, PartialEq, Serialize, Deserialize)]
#[serde(deny_unknown_fields)]
pub struct Radio {
    /// Which hop.
    #[serde(default, skip_serializing_if = "is_default")]
    pub hop: Hop,
    /// Mean capacity of the bottleneck, for all who share it. Without it there is no bottleneck,
    /// and the hop keeps its own queue and rate limit.
    pub mean_mbit: Option<f64>,
    /// A Mahimahi trace, scaled to `mean_mbit`.
    pub capacity: Option<TraceFile>,
    /// A trace of extra delays and losses.
    pub delays: Option<TraceFile>,
    /// Random changes of capacity.
    pub swing: Option<Swing>,
    /// Random times without capacity.
    pub stalls: Option<Stalls>,
    /// Times in which the capacity is lower.
    #[serde(default, skip_serializing_if = "Vec::is_empty")]
    pub dips: Vec<Dip>,
    /// Size of each queue, as a time at the path's rate, or at `mean_mbit` with `fifo`.
    pub buffer_ms: Option<f64>,
    /// A datagram is dropped when it has queued for this long, as by the PDCP discard timer.
    pub discard_ms: Option<f64>,
    /// How many consecutive streams share one bottleneck.
    pub sharers: Option<usize>,
    /// All flows share one queue. Otherwise each has its own queue and equal service.
    #[serde(default, skip_serializing_if = "is_default")]
    pub fifo: bool,
    /// How many bulk TCP flows share each bottleneck too.
    #[serde(default, skip_serializing_if = "is_default")]
    pub tcp: usize,
}

/// Capacity that takes a new random level at regular times.
#[derive(Clone, Copy, Debug, PartialEq, Serialize, Deserialize)]
#[serde(deny_unknown_fields)]
pub struct Swing {
    /// Levels are uniform within this share above and below the mean.
    pub by: f64,
    /// How long each level lasts.
    pub every_ms: u64,
}

/// One stall in each period, at a random time. A bottleneck sends nothing during a stall.
#[derive(Clone, Copy, Debug, PartialEq, Serialize, Deserialize)]
#[serde(deny_unknown_fields)]
pub struct Stalls {
    /// Mean length of a stall. Lengths are uniform from zero to twice this.
    pub mean_ms: u64,
    /// Length of a period.
    pub every_ms: u64,
}

/// A time in which a bottleneck has no more than a given capacity.
#[derive(Clone, Copy, Debug, PartialEq, Serialize, Deserialize)]
#[serde(deny_unknown_fields)]
pub struct Dip {
    /// When it begins.
    pub from_ms: u64,
    /// When it is over.
    pub until_ms: u64,
    /// The capacity.
    pub mbit: f64,
}

impl Radio {
    /// How many consecutive streams share one bottleneck.
    pub fn sharers(&self) -> usize {
        self.sharers.unwrap_or(1)
    }

    /// Size of each queue, in milliseconds.
    pub fn buffer_ms(&self) -> f64 {
        self.buffer_ms.unwrap_or(500.0)
    }
}

impl Scenario {
    /// The streams that share `stream`'s bottleneck on `path`, itself included.
    pub fn sharers(&self, stream: usize, path: usize) -> Range<usize> {
        let size = self.paths[path].radio.as_ref().map_or(1, Radio::sharers);
        let first = stream - stream % size;
        first..self.stream_count().min(first + size)
    }

    /// The size of the smallest blocks of consecutive streams that share no bottleneck and no
    /// simulated relay with other blocks. A driver must play each block on one clock.
    pub fn coupled_streams(&self) -> usize {
        let radios = self.paths.iter().filter_map(|path| path.radio.as_ref());
        let sharers = radios.map(Radio::sharers).chain(self.relay_sharers);
        let threads = self.sender_thread.iter().chain(&self.receiver_thread);
        let sharers = sharers.chain(threads.map(|thread| thread.connections));
        let divides = |size: &usize| sharers.clone().all(|count| size.is_multiple_of(count));
        (1..self.stream_count()).find(divides).unwrap_or(self.stream_count())
    }
}

/// The capacity and the extra delay of one stream's radio, in each millisecond of the scenario.
#[derive(Clone, Debug)]
pub(crate) struct Playback {
    mean_bytes_per_ms: Option<f64>,
    capacity: Option<Samples>,
    delays: Option<Samples>,
    /// The millisecond of the recordings at the scenario's start.
    offset: u64,
    swing: Option<Swing>,
    stalls: Option<Stalls>,
    dips: Vec<Dip>,
    seed: Seed,
}

impl Playback {
    /// Returns `None` if the path has no radio. The scenario must have passed its check.
    pub(crate) fn new(scenario: &Scenario, stream: usize, path: usize) -> Option<Self> {
        let radio = scenario.paths[path].radio.as_ref()?;
        let read = |file: &Option<TraceFile>, format| {
            file.as_ref().map(|file| file.samples(format).expect("the scenario was checked"))
        };
        let capacity = read(&radio.capacity, Format::Capacity);
        let delays = read(&radio.delays, Format::Delays);
        let length = capacity.iter().chain(&delays).map(|samples| samples.len()).max().unwrap_or(1);
        // `scenarios/README.md` gives this formula, so that every emulator plays the same part.
        let bottleneck = stream / radio.sharers();
        let offset = (101 * u128::from(scenario.seed) + bottleneck as u128)
            * (7_919 + 15_013 * path as u128)
            % length as u128;
        Some(Self {
            mean_bytes_per_ms: radio.mean_mbit.map(|mbit| mbit * BYTES_PER_MBIT_MS),
            capacity,
            delays,
            offset: offset as u64,
            swing: radio.swing,
            stalls: radio.stalls,
            dips: radio.dips.clone(),
            seed: scenario.seed_for("radio", bottleneck).child(path as u64),
        })
    }

    /// The bytes that the bottleneck can send in millisecond `ms`, if there is a bottleneck.
    pub(crate) fn bytes(&self, ms: u64) -> Option<f64> {
        Some(self.mean_bytes_per_ms? * self.level(ms))
    }

    /// The capacity in millisecond `ms`, as a multiple of the mean.
    pub(crate) fn level(&self, ms: u64) -> f64 {
        let recorded = self.capacity.as_ref().map_or(1.0, |trace| self.sample(trace, ms));
        let swing = self.swing.map_or(1.0, |swing| swing.level(self.seed.child(0), ms));
        let stalls = self.stalls.map_or(1.0, |stalls| stalls.level(self.seed.child(1), ms));
        let dips = self.dips.iter().filter(|it| (it.from_ms..it.until_ms).contains(&ms));
        let dips =
            dips.filter_map(|it| Some(it.mbit * BYTES_PER_MBIT_MS / self.mean_bytes_per_ms?));
        dips.fold(recorded * swing * stalls, f64::min)
    }

    /// The extra delay of a datagram that leaves in millisecond `ms`, or `None` if it is lost.
    pub(crate) fn extra_delay(&self, ms: u64) -> Option<Nanos> {
        let delay_ms = self.delays.as_ref().map_or(0.0, |trace| self.sample(trace, ms));
        (delay_ms >= 0.0).then(|| time::millis(delay_ms))
    }

    fn sample(&self, trace: &Samples, ms: u64) -> f64 {
        trace[((self.offset + ms) % trace.len() as u64) as usize].into()
    }
}

impl Swing {
    fn level(self, seed: Seed, ms: u64) -> f64 {
        1.0 + self.by * (2.0 * seed.child(ms / self.every_ms).rng().f64() - 1.0)
    }
}

impl Stalls {
    /// Between stalls the level is above 1, so that its mean is 1.
    fn level(self, seed: Seed, ms: u64) -> f64 {
        let Self { mean_ms, every_ms } = self;
        let mut rng = seed.child(ms / every_ms).rng();
        let length = rng.u64(..=2 * mean_ms);
        let start = rng.u64(..=every_ms - length);
        let stalled = (start..start + length).contains(&(ms % every_ms));
        if stalled { 0.0 } else { every_ms as f64 / (every_ms - mean_ms) as f64 }
    }
}
