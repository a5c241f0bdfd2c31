//! A scenario's streams. Each main stream has a connection of its own, which its `also` streams share.

use serde::{Deserialize, Serialize};

use super::{Direction, End, Scenario, is_default};
use crate::seed::Seed;
use crate::time::{self, Nanos};

/// The name by which the transport knows each main stream.
pub const MAIN_NAME: &str = "main";

/// A group of like streams.
#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
#[serde(deny_unknown_fields)]
pub struct Group {
    /// How many.
    pub count: usize,
    /// What each sends.
    #[serde(flatten)]
    pub traffic: TrafficKeys,
    /// Multiplies every rate for these streams.
    pub rate_times: Option<f64>,
    /// These streams send only until this time.
    pub until_s: Option<f64>,
    /// The further streams between the ends of each.
    #[serde(default, skip_serializing_if = "Vec::is_empty")]
    pub also: Vec<Also>,
}

/// A further stream between the two ends of a main stream, over the same links.
#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
#[serde(deny_unknown_fields)]
pub struct Also {
    /// Its key in the report.
    pub name: String,
    /// `Forward` is the direction of the main stream.
    #[serde(default)]
    pub direction: Direction,
    /// The main stream's is `Normal`.
    #[serde(default)]
    pub priority: Priority,
    /// By default the scenario's.
    pub deadline_ms: Option<f64>,
    /// What it sends.
    #[serde(flatten)]
    pub traffic: TrafficKeys,
    /// What it must achieve, beyond the safety promises.
    #[serde(default, skip_serializing_if = "is_default")]
    pub expect: AlsoExpect,
}

/// What a stream's application sends.
#[derive(Clone, Copy, Debug, PartialEq, Serialize, Deserialize)]
pub struct TrafficKeys {
    /// The shape of the traffic.
    #[serde(rename = "traffic")]
    pub shape: Shape,
    /// Mean messages a second.
    pub pps: f64,
    /// The size of a full message.
    pub bytes: usize,
    /// Steady traffic's sizes range from this to `bytes`, each doubling about as likely as the next.
    pub min_bytes: Option<usize>,
    /// A console's cameras; 4 by default.
    pub cameras: Option<usize>,
    /// Each camera's frames a second; 60 by default.
    pub fps: Option<f64>,
    /// How often each camera sends a keyframe.
    pub keyframe_every_s: Option<f64>,
    /// How many usual frames a keyframe weighs; 3 by default.
    pub keyframe_times: Option<f64>,
    /// How long the stream sends before each silence.
    pub on_s: Option<f64>,
    /// How long each silence lasts.
    pub off_s: Option<f64>,
    /// A console's frames follow the transport's target rate.
    #[serde(default, skip_serializing_if = "is_default")]
    pub adapts: bool,
}

impl TrafficKeys {
    /// As little as a scenario can ask for: one short message in a thousand seconds.
    pub(crate) const SILENT: Self = Self::steady(1e-3, 32);

    /// Evenly spaced messages of one size, with no silences.
    pub(crate) const fn steady(pps: f64, bytes: usize) -> Self {
        Self {
            shape: Shape::Steady,
            pps,
            bytes,
            min_bytes: None,
            cameras: None,
            fps: None,
            keyframe_every_s: None,
            keyframe_times: None,
            on_s: None,
            off_s: None,
            adapts: false,
        }
    }
}

/// The shape of a stream's traffic.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
#[serde(rename_all = "snake_case")]
pub enum Shape {
    /// Evenly spaced messages.
    Steady,
    /// Control messages and video frames.
    Console,
}

/// Which streams of a connection go first. They sort in that order.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
#[serde(rename_all = "snake_case")]
#[expect(missing_docs, reason = "the variants say what they are")]
pub enum Priority {
    High,
    #[default]
    Normal,
    Low,
}

/// What an `also` stream must achieve. Each key means what it does in [`Expect`](super::Expect).
#[derive(Clone, Copy, Debug, Default, PartialEq, Serialize, Deserialize)]
#[serde(deny_unknown_fields)]
#[expect(missing_docs, reason = "`Expect` describes the keys")]
pub struct AlsoExpect {
    pub on_time: Option<f64>,
    pub worst_stream_on_time: Option<f64>,
    pub p99_ms: Option<f64>,
    pub longest_gap_ms: Option<f64>,
    pub heal_ms: Option<f64>,
    pub healed_on_time: Option<f64>,
    pub stall_ms: Option<f64>,
    /// The least share on time outside faults, if the stream reaches it with no other stream on its
    /// connection.
    pub as_if_alone: Option<f64>,
}

/// Names one stream of a scenario. A plain number converts to the main stream of that number.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Hash, Serialize, Deserialize)]
pub struct StreamRef {
    /// The number of the main stream, and so of the connection.
    pub main: usize,
    /// A place in the group's `also` list, or `None` for the main stream itself.
    pub also: Option<usize>,
}

impl From<usize> for StreamRef {
    fn from(main: usize) -> Self {
        Self { main, also: None }
    }
}

/// What a scenario says of one stream, main or not, with the defaults filled in.
#[derive(Clone, Copy, Debug)]
#[expect(missing_docs, reason = "`Also` describes the fields")]
pub struct StreamSpec<'a> {
    pub name: &'a str,
    pub direction: Direction,
    pub priority: Priority,
    pub deadline_ms: f64,
    pub traffic: &'a TrafficKeys,
}

impl StreamSpec<'_> {
    /// From send to hand-over.
    pub fn deadline(&self) -> Nanos {
        time::millis(self.deadline_ms)
    }

    /// The end whose application sends this stream.
    pub fn source(&self) -> End {
        match self.direction {
            Direction::Forward => End::Sender,
            Direction::Back => End::Receiver,
        }
    }

    /// The end whose application receives it.
    pub fn sink(&self) -> End {
        self.source().other()
    }
}

impl Group {
    /// Describes the main stream, and then each `also` stream. `deadline_ms` is the scenario's.
    pub(crate) fn specs(&self, deadline_ms: f64) -> impl Iterator<Item = StreamSpec<'_>> + Clone {
        let also = [None].into_iter().chain(self.also.iter().map(Some));
        also.map(move |also| self.spec(also, deadline_ms))
    }

    fn spec<'a>(&'a self, also: Option<&'a Also>, deadline_ms: f64) -> StreamSpec<'a> {
        StreamSpec {
            name: also.map_or(MAIN_NAME, |also| &also.name),
            direction: also.map(|also| also.direction).unwrap_or_default(),
            priority: also.map(|also| also.priority).unwrap_or_default(),
            deadline_ms: also.and_then(|also| also.deadline_ms).unwrap_or(deadline_ms),
            traffic: also.map_or(&self.traffic, |also| &also.traffic),
        }
    }
}

impl Scenario {
    /// How many main streams there are in all.
    pub fn stream_count(&self) -> usize {
        self.streams.iter().map(|group| group.count).sum()
    }

    /// The group that the main stream `main` belongs to. Panics if there is no such stream.
    pub fn group(&self, main: usize) -> &Group {
        &self.streams[self.group_index(main)]
    }

    fn group_index(&self, main: usize) -> usize {
        let mut end = 0;
        let index = self.streams.iter().position(|group| {
            end += group.count;
            main < end
        });
        index.expect("the stream is one of the scenario's")
    }

    /// The streams of one connection: the main stream `main`, and then its `also` streams.
    pub fn streams_of(&self, main: usize) -> impl Iterator<Item = StreamRef> + use<> {
        let places = (0..self.group(main).also.len()).map(Some);
        [None].into_iter().chain(places).map(move |also| StreamRef { main, also })
    }

    /// Describes one stream.
    pub fn stream(&self, stream: impl Into<StreamRef>) -> StreamSpec<'_> {
        let StreamRef { main, also } = stream.into();
        let group = self.group(main);
        group.spec(also.map(|place| &group.also[place]), self.deadline_ms)
    }

    /// Whether any stream follows its target rate.
    pub fn adapts(&self) -> bool {
        let mut specs = self.streams.iter().flat_map(|group| group.specs(self.deadline_ms));
        specs.any(|spec| spec.traffic.adapts)
    }

    /// Every `[[streams.also]]` table, in the order of the file.
    pub fn also_tables(&self) -> impl Iterator<Item = &Also> {
        self.streams.iter().flat_map(|group| &group.also)
    }

    /// The place in [`also_tables`](Self::also_tables) of the table that describes `stream`.
    pub(crate) fn also_table_of(&self, stream: StreamRef) -> Option<usize> {
        let earlier = self.streams[..self.group_index(stream.main)].iter();
        Some(stream.also? + earlier.map(|group| group.also.len()).sum::<usize>())
    }

    /// The longest deadline of any stream.
    pub(crate) fn longest_deadline_ms(&self) -> f64 {
        self.also_tables().filter_map(|also| also.deadline_ms).fold(self.deadline_ms, f64::max)
    }

    /// The seed of one of a stream's random processes.
    pub fn seed_for(&self, process: &str, stream: impl Into<StreamRef>) -> Seed {
        let StreamRef { main, also } = stream.into();
        let seed = Seed(self.seed).named(process).child(main as u64);
        also.map_or(seed, |place| seed.named("also").child(place as u64))
    }
}
