//! What a case is. Times are milliseconds from the start of the traffic, and cranes count from 1.

#[derive(Clone, Copy, PartialEq, Debug)]
pub enum Way {
    ToCrane,
    ToCentre,
}

#[derive(Clone, Copy, PartialEq, Debug)]
pub enum Node {
    /// Host 0 is the cranes' console, and host 1 their standby. With groups, each has such a pair.
    Centre(usize),
    Crane(usize),
    /// A path, and a relay of its pool.
    Relay(usize, usize),
}

#[derive(Clone, Copy, Debug)]
pub enum Burst {
    /// Runs of exactly so many datagrams.
    Fixed(u32),
    /// Runs of geometric length, with this mean.
    Random(u32),
    /// Outages of exponential length, with this mean in milliseconds.
    Fade(u32),
}

#[derive(Clone)]
pub struct Path {
    pub name: &'static str,
    pub mbit: u64,
    /// Between the centre and the relay: a delay and nothing else.
    pub near_ms: u64,
    /// Between the relay and one crane: a rate, a queue, loss, jitter and delay, each way.
    pub far_ms: u64,
    pub jitter_ms: u64,
    pub loss: f64,
    pub burst: Burst,
}

#[derive(Clone, Copy)]
pub enum Shape {
    /// So many messages a second, evenly spaced, of so many bytes.
    Steady(u64, u64),
    /// The same, with sizes from 16 bytes up to this.
    Mixed(u64, u64),
    /// So many a second: a tenth are 96 bytes, and the rest are the frames of four cameras at 60 Hz.
    Console(u64),
    /// So many frames a second, each of 4 to 12 full messages and one of any size.
    Video(u64),
    /// So many times a second, 1 to 3 messages of any size.
    Status(u64),
    Silent,
}

#[derive(Clone)]
pub struct Stream {
    pub name: &'static str,
    pub way: Way,
    pub cranes: Vec<usize>,
    pub priority: &'static str,
    pub deadline_ms: u64,
    pub delivery: &'static str,
    /// Each shape holds from its time until the next one's.
    pub traffic: Vec<(u64, Shape)>,
}

/// A cut, or a link that drops a share of the datagrams of over 300 bytes.
#[derive(Clone)]
pub struct Cut {
    pub path: usize,
    pub near: bool,
    pub cranes: Vec<usize>,
    pub ways: Vec<Way>,
    pub from: u64,
    pub until: u64,
    pub data_share: Option<f64>,
}

#[derive(Clone, Copy, PartialEq, Debug)]
pub enum Act {
    /// SIGKILL, and a new process after so many milliseconds.
    Kill(u64),
    /// SIGTERM, and a new process so long after it has exited.
    Term(u64),
    /// SIGSTOP, and SIGCONT after so long.
    Stop(u64),
    Reload,
    /// `hawser take --all` on this host.
    Take,
    SaveState,
    RestoreState,
    EmptyState,
    DamageState,
    /// Three busy threads share the centre's core for so long.
    Crowd(u64),
}

#[derive(Clone, Copy)]
pub struct Fault {
    pub at: u64,
    pub node: Node,
    pub act: Act,
}

/// What a case demands beyond the checks that every case gets. The number is the promise's.
#[derive(Clone)]
pub enum Demand {
    /// 99.9% of what these streams send in these windows. Left out is what a crane sends from one deadline before
    /// a blackout or a fault of its own ends until `settle_ms` after it.
    OnTime {
        promise: u32,
        streams: Vec<&'static str>,
        windows: Vec<(u64, u64)>,
        settle_ms: u64,
    },
    /// The first stream misses no more than the second, in this window.
    NoWorse {
        promise: u32,
        stream: &'static str,
        than: &'static str,
        window: (u64, u64),
    },
    /// The centre is offered too much in this window: P31 and P32, for the stream `video`.
    Overload {
        window: (u64, u64),
    },
    NoOverloadAlarm {
        promise: u32,
    },
    EpochsGoOn {
        promise: u32,
    },
}

#[derive(Clone)]
pub struct Case {
    pub name: &'static str,
    pub about: &'static str,
    pub seed: u64,
    pub ms: u64,
    pub cranes: usize,
    pub paths: Vec<Path>,
    pub relays: usize,
    pub streams: Vec<Stream>,
    pub cuts: Vec<Cut>,
    pub faults: Vec<Fault>,
    pub demands: Vec<Demand>,
    /// The files are those of `hawser init`, with no frames, and not those of `hawser fleet`.
    pub from_init: bool,
    /// These cranes' files, and their peers at the centre, lose their `min_delay`.
    pub no_claim: Vec<usize>,
    /// The cranes above this number only add load. They reach the relays with no proxy, and have no `min_delay`.
    pub proxied: usize,
    pub standby: bool,
    /// Its faults are those of `phases/`, and it lasts for at least `ms`.
    pub phased: bool,
    /// One datagram in 500 is replayed up to 3 s later, and half of those with a bit flipped.
    pub replays: bool,
    /// It needs all the cores. The centre has one to itself, and reaches the relays with no proxy.
    pub large: bool,
}

pub const GROUPS: usize = 2;

pub fn group_of(crane: usize) -> usize {
    (crane - 1) % GROUPS
}

impl Case {
    pub fn hosts(&self) -> usize {
        1 + usize::from(self.standby)
    }

    /// A crane's consoles, and then its own process.
    pub fn ends(&self, crane: usize) -> Vec<Node> {
        if self.phased {
            let group = group_of(crane);
            return vec![Node::Centre(group), Node::Centre(group + GROUPS), Node::Crane(group + 1)];
        }
        (0..self.hosts()).map(Node::Centre).chain([Node::Crane(crane)]).collect()
    }

    /// Whether a stream's gateway sends no frames.
    pub fn is_bare(&self, stream: usize, crane: usize) -> bool {
        self.from_init || self.phased && (stream, crane) == (0, 1)
    }

    /// Whether a stream's application is the one that stops reading.
    pub fn stops_reading(&self, stream: usize, crane: usize) -> bool {
        self.phased && crane == self.cranes && self.streams[stream].name.ends_with("video")
    }
}
