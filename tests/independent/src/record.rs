//! What happened in a run. Times are nanoseconds of `CLOCK_MONOTONIC`, which all the processes share.

/// A millisecond.
pub const MS: u64 = 1_000_000;
/// Every stream's deadline.
pub const DEADLINE: u64 = 60 * MS;

/// All that a verdict is drawn from.
#[derive(Clone, Default)]
pub struct Record {
    /// Each stream, by the id in its frames: every crane's video, then the commands, then the status.
    pub streams: Vec<StreamRecord>,
    /// Each process that was started, in that order.
    pub instances: Vec<Instance>,
    /// The faults, in order.
    pub phases: Vec<Phase>,
    /// What the proxies saw.
    pub wire: Wire,
}

/// The streams of a crane's one connection.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq)]
pub enum Content {
    /// From a console to the crane.
    #[default]
    Video,
    /// The same way, at a high priority.
    Commands,
    /// From the crane to a console.
    Status,
}

impl Content {
    /// All of them, in the order of their ids.
    pub const ALL: [Self; 3] = [Self::Video, Self::Commands, Self::Status];

    /// The stream's name in files and lines.
    pub fn name(self) -> &'static str {
        ["video", "commands", "status"][self as usize]
    }

    /// Whether the crane sends it. It then has one sending host and two receiving hosts.
    pub fn goes_back(self) -> bool {
        self == Self::Status
    }
}

/// One stream, as its clients saw it.
#[derive(Clone, Default)]
pub struct StreamRecord {
    /// The crane, whose number is also its connection's id and its peer's name.
    pub crane: u16,
    /// Which of the crane's streams it is.
    pub content: Content,
    /// The group of cranes with which it shares its processes.
    pub group: usize,
    /// Whether its gateway sends frames, or bare messages.
    pub framed: bool,
    /// Whether it sends at the full rate.
    pub busy: bool,
    /// What each sending host was given, by index.
    pub sent: [Vec<Sent>; 2],
    /// What came to the receiving application's socket.
    pub got: Vec<Got>,
    /// Whether that socket overflowed, so that `got` has holes that are not Hawser's.
    pub overflowed: bool,
}

impl StreamRecord {
    /// The process of a sending host.
    pub fn sender(&self, host: usize) -> Node {
        if self.content.goes_back() {
            Node::Crane(self.group)
        } else {
            Node::Console(self.group, host)
        }
    }

    /// The process of a receiving host.
    pub fn receiver(&self, host: usize) -> Node {
        if self.content.goes_back() {
            Node::Console(self.group, host)
        } else {
            Node::Crane(self.group)
        }
    }
}

/// One send, which took place at some moment from `before` to `after`.
#[derive(Clone, Copy)]
pub struct Sent {
    /// The clock before the call.
    pub before: u64,
    /// The clock after it.
    pub after: u64,
    /// The message's length.
    pub len: u32,
}

/// One datagram from a receiver's gateway.
#[derive(Clone, Copy, Debug)]
pub struct Got {
    /// The kernel's timestamp.
    pub at: u64,
    /// Which receiving host sent it.
    pub host: usize,
    /// The frame's epoch; zero if bare.
    pub epoch: u64,
    /// What it said.
    pub what: What,
}

/// The kinds of frame in `docs/configuration.md`. A bare message has number zero and no `valid_until`.
#[derive(Clone, Copy, Debug)]
#[expect(missing_docs, reason = "the names are those of the document")]
pub enum What {
    Message {
        number: u64,
        valid_until: Option<u64>,
        label: Label,
    },
    Lost {
        first: u64,
        count: u64,
    },
    Late {
        first: u64,
        count: u64,
    },
    NewEpoch,
    Ended {
        next: u64,
        clean: bool,
    },
    LinkDown,
    LinkUp,
    /// No frame of this stream, or bytes that its application would not send.
    Garbled,
    /// Not a frame: the crane had stopped reading, and its socket dropped what came next.
    Unread,
}

/// Which send a message's bytes are those of.
#[derive(Clone, Copy, Debug)]
pub struct Label {
    /// Which sending host it was given to.
    pub host: u8,
    /// Its place among that host's sends.
    pub index: u32,
    /// The length that arrived.
    pub len: u32,
}

/// A process's role in the run.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Hash)]
pub enum Node {
    /// The relay of a path.
    Relay(usize),
    /// The endpoint of one of a group's two consoles.
    Console(usize, usize),
    /// The endpoint of a group's cranes.
    Crane(usize),
}

/// One process, from its start to its end.
#[derive(Clone)]
pub struct Instance {
    /// Its place.
    pub node: Node,
    /// A console's generation.
    pub generation: u32,
    /// Just before it was started.
    pub started: u64,
    /// Just before it was sent SIGKILL, if it was.
    pub killed: Option<u64>,
    /// How it ended, if that was unasked for or a failure.
    pub crash: Option<String>,
    /// Its standard output.
    pub lines: Vec<Line>,
}

/// One JSON line, with zero for the keys that it lacks.
#[derive(Clone, Default, serde::Deserialize)]
#[serde(default)]
#[expect(missing_docs, reason = "the names are those of the document")]
pub struct Line {
    pub time_ns: u64,
    pub peer: String,
    pub stream: String,
    pub event: String,
    pub epoch: String,
    pub first: u64,
    pub count: u64,
    pub next: u64,
    pub clean: bool,
    pub alarm: String,
}

impl Line {
    /// The epoch, as a frame has it.
    pub fn epoch(&self) -> u64 {
        u64::from_str_radix(&self.epoch, 16).unwrap_or(0)
    }
}

/// A fault, or several that overlap.
#[derive(Clone)]
pub struct Phase {
    /// What was done.
    pub name: String,
    /// What is promised meanwhile.
    pub kind: Kind,
    /// The group that it struck, if it spared the others.
    pub group: Option<usize>,
    /// When it began.
    pub from: u64,
    /// When the last fault was undone.
    pub healed: u64,
    /// When every crane had got a message again, or the script gave up waiting.
    pub until: u64,
}

/// The classes of fault that the promises tell apart.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Kind {
    /// One path is cut.
    Cut,
    /// One relay is killed or paused.
    Relay,
    /// Two paths are cut, so misses are expected, but not slow reports of them.
    LastPath,
    /// One crane stops reading, which must not hurt those that share its gateway's process.
    NotReading,
    /// No path works for seconds.
    Blackout,
    /// An end is held up or out of reach, but keeps its epoch.
    Stall,
    /// An end restarts.
    Restart,
    /// Every console restarts.
    Centre,
    /// A second console of the same generation calls.
    Rival,
    /// A console of a higher generation calls.
    Handover,
    /// Anything, all at once.
    Storm,
}

impl Kind {
    /// Whether both ends, and a path between them, work throughout.
    pub fn spares_a_path(self) -> bool {
        matches!(self, Self::Cut | Self::Relay | Self::LastPath | Self::NotReading)
    }
}

/// Counts from the proxies.
#[derive(Clone, Copy, Default)]
pub struct Wire {
    /// Datagrams that came to a proxy.
    pub datagrams: u64,
    /// Those over the MTU.
    pub oversize: u64,
    /// Those, of a sample, in which a message could be read.
    pub readable: u64,
    /// The most that a sender or a relay sent forward on one hop in one second, in thousandths of its rate.
    pub fullest_second: u64,
    /// Those that a proxy passed on over 2 ms late, for want of a processor.
    pub held_up: u64,
    /// The latest that any was passed on.
    pub longest_hold: u64,
}

impl Wire {
    /// Whether the proxies, which need little time, were often kept from a processor. The ends then were too.
    pub fn was_starved(&self) -> bool {
        self.held_up * 10 > self.datagrams
    }
}
