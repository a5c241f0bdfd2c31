//! A scenario's faults: what each does, and to what.

use std::fmt;

use serde::{Deserialize, Serialize};

use super::{Direction, End, Hop, HopKeys};
use crate::time::Nanos;

/// One fault, which may repeat.
#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub struct Fault {
    /// What it does. This takes, and checks, every key but the three below.
    #[serde(flatten)]
    pub action: Action,
    /// When it first fires.
    pub at_s: f64,
    /// How long it lasts; by default, to the end.
    pub for_s: Option<f64>,
    /// How often it repeats.
    pub every_s: Option<f64>,
}

/// What a fault does.
#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
#[serde(tag = "do", rename_all = "snake_case", deny_unknown_fields)]
#[expect(missing_docs, reason = "the fields are the keys of scenarios/README.md")]
pub enum Action {
    /// The hop silently drops all that enters it.
    Cut {
        path: String,
        #[serde(default)]
        hop: Hop,
        #[serde(default)]
        direction: CutDirection,
    },
    /// The hop takes other values.
    Degrade {
        path: String,
        #[serde(default)]
        hop: Hop,
        set: HopKeys,
    },
    /// The hop also delivers again what it carried earlier.
    Replay {
        path: String,
        #[serde(default)]
        hop: Hop,
        ago_s: f64,
    },
    /// The hop also delivers forged datagrams.
    Garbage {
        path: String,
        #[serde(default)]
        hop: Hop,
        pps: f64,
    },
    /// The hop keeps what it would deliver for `hold_s`, and then releases one datagram every
    /// `release_ms`. It delivers nothing else.
    Hold {
        path: String,
        #[serde(default)]
        hop: Hop,
        #[serde(default)]
        direction: CutDirection,
        hold_s: f64,
        release_ms: f64,
    },
    /// A relay dies, and starts afresh.
    KillRelay {
        path: String,
        #[serde(default)]
        relay: usize,
    },
    /// A relay is stopped, and woken.
    PauseRelay {
        path: String,
        #[serde(default)]
        relay: usize,
    },
    /// An attacker with the relay's keys changes what it sends.
    Lie {
        path: String,
        #[serde(default)]
        relay: usize,
        lie: String,
    },
    /// A sender dies, and starts afresh.
    KillSender {
        #[serde(default)]
        stream: usize,
    },
    /// A sender is stopped, and woken.
    PauseSender {
        #[serde(default)]
        stream: usize,
    },
    /// A receiver dies, and starts afresh.
    KillReceiver {
        #[serde(default)]
        stream: usize,
    },
    /// A receiver is stopped, and woken.
    PauseReceiver {
        #[serde(default)]
        stream: usize,
    },
    /// An end's wall clock jumps, and jumps back when the fault ends.
    StepClock {
        end: End,
        #[serde(default)]
        stream: usize,
        by_ms: f64,
    },
    /// An end that connects has a new address on a path from now on, as when a NAT forgets it.
    ChangeAddress {
        end: End,
        #[serde(default)]
        stream: usize,
        path: String,
    },
    /// Another host runs an end with the same keys. Its hops on the paths in `cut` do not work.
    Rival {
        end: End,
        #[serde(default)]
        stream: usize,
        generation: u32,
        #[serde(default, skip_serializing_if = "Vec::is_empty")]
        cut: Vec<String>,
        /// It is a second console, with a key of its own. Its operator commands it to take the crane.
        #[serde(default, skip_serializing_if = "std::ops::Not::not")]
        takes: bool,
    },
}

/// The generation of a stream's own ends, so that a rival's can be lower, equal or higher.
pub const OWN_GENERATION: u32 = 1;

/// Which directions a cut or a hold stops.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
#[serde(rename_all = "snake_case")]
pub enum CutDirection {
    /// Both.
    #[default]
    Both,
    /// Towards the receiver.
    Forward,
    /// Towards the sender.
    Back,
}

impl CutDirection {
    /// Whether `direction` is cut.
    pub fn stops(self, direction: Direction) -> bool {
        match self {
            Self::Both => true,
            Self::Forward => direction == Direction::Forward,
            Self::Back => direction == Direction::Back,
        }
    }
}

/// A process that a fault may kill or pause.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Hash, Serialize, Deserialize)]
pub enum Process {
    /// The one that holds an end of a stream.
    End {
        /// Which stream.
        stream: usize,
        /// Which end.
        end: End,
    },
    /// A relay.
    Relay {
        /// Its path's place in the scenario.
        path: usize,
        /// Its place in the pool.
        relay: usize,
    },
}

/// What happens to a process.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub enum Change {
    /// It dies, whether it was running or paused.
    Kill,
    /// It was dead, and starts afresh.
    Restart,
    /// It was running, and is stopped.
    Pause,
    /// It was paused, and runs on.
    Wake,
}

/// Something that a driver must do to a process.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Incident {
    /// When.
    pub at: Nanos,
    /// To which.
    pub process: Process,
    /// What.
    pub change: Change,
}

impl Action {
    /// Whether it is a second console that is commanded to take the crane.
    pub(crate) fn is_take(&self) -> bool {
        matches!(self, Self::Rival { takes: true, .. })
    }

    /// The name of the path that it acts on.
    pub fn path(&self) -> Option<&str> {
        match self {
            Self::Cut { path, .. }
            | Self::Degrade { path, .. }
            | Self::Replay { path, .. }
            | Self::Garbage { path, .. }
            | Self::Hold { path, .. }
            | Self::KillRelay { path, .. }
            | Self::PauseRelay { path, .. }
            | Self::Lie { path, .. }
            | Self::ChangeAddress { path, .. } => Some(path),
            _ => None,
        }
    }

    pub(super) fn hop(&self) -> Option<Hop> {
        match self {
            Self::Cut { hop, .. }
            | Self::Degrade { hop, .. }
            | Self::Replay { hop, .. }
            | Self::Hold { hop, .. }
            | Self::Garbage { hop, .. } => Some(*hop),
            _ => None,
        }
    }

    /// The stream that it acts on, if it acts on only one.
    pub fn stream(&self) -> Option<usize> {
        self.clone().stream_mut().copied()
    }

    pub(super) fn stream_mut(&mut self) -> Option<&mut usize> {
        match self {
            Self::KillSender { stream }
            | Self::PauseSender { stream }
            | Self::KillReceiver { stream }
            | Self::PauseReceiver { stream }
            | Self::StepClock { stream, .. }
            | Self::Rival { stream, .. }
            | Self::ChangeAddress { stream, .. } => Some(stream),
            _ => None,
        }
    }
}

/// A few words, for a chart or a commentary.
impl fmt::Display for Action {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        match self {
            Self::Cut { path, direction, .. } => {
                write!(f, "{path} cut{}", ["", " forwards", " backwards"][*direction as usize])
            }
            Self::Degrade { path, .. } => write!(f, "{path} degraded"),
            Self::Replay { path, .. } => write!(f, "replays on {path}"),
            Self::Garbage { path, .. } => write!(f, "forgeries on {path}"),
            Self::Hold { path, .. } => write!(f, "{path} holds datagrams back"),
            Self::Rival { stream, takes: true, .. } => write!(f, "a console takes crane {stream}"),
            Self::Rival { end, stream, generation, .. } => {
                write!(f, "rival of {end} {stream}, generation {generation}")
            }
            Self::KillRelay { path, relay } => write!(f, "{path} relay {relay} killed"),
            Self::PauseRelay { path, relay } => write!(f, "{path} relay {relay} paused"),
            Self::Lie { path, relay, lie } => write!(f, "{path} relay {relay} lies: {lie}"),
            Self::KillSender { stream } => write!(f, "sender {stream} killed"),
            Self::PauseSender { stream } => write!(f, "sender {stream} paused"),
            Self::KillReceiver { stream } => write!(f, "receiver {stream} killed"),
            Self::PauseReceiver { stream } => write!(f, "receiver {stream} paused"),
            Self::StepClock { end, stream, by_ms } => {
                write!(f, "clock of {end} {stream} stepped by {by_ms} ms")
            }
            Self::ChangeAddress { end, stream, path } => {
                write!(f, "{end} {stream} changes address on {path}")
            }
        }
    }
}
