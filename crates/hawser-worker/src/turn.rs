//! The order of one turn, for ends and relays, on real sockets and in virtual time.

use hawser_wire::{Outbox, Received, Time, TimeDelta};

/// The clock and the sockets of a thread's host.
pub trait Io {
    /// Reads the monotonic clock. It must never decrease, since the clock bound depends on that. It may lack a suspension
    /// of the host since the turn began or a socket was last read, so a delivery takes its own reading.
    fn now(&mut self) -> Time;

    /// The processor time that the thread has had. By default it has a whole core.
    fn run_time(&mut self) -> TimeDelta {
        self.now() - Time::default()
    }

    /// Names each socket that has datagrams at the start of a turn. See [`URGENT`](crate::URGENT).
    fn readable(&mut self, _note: impl FnMut(usize)) {}

    /// Reads one batch from a socket, and gives it to `take`. It may do nothing if the socket is empty or gone.
    fn read(&mut self, _socket: usize, _take: impl FnOnce(&mut Self, Batch<'_, '_>)) {}

    /// Sends the datagrams.
    fn send(&mut self, outbox: &Outbox);
}

/// What one read has taken from a socket.
pub struct Batch<'a, 'bytes> {
    /// The oldest first.
    pub datagrams: &'a mut dyn Iterator<Item = Received<'bytes>>,
    /// When the oldest and the newest arrived, unless there are none.
    pub arrived: Option<[Time; 2]>,
    /// The socket may hold more.
    pub has_more: bool,
    /// The datagrams that the socket has dropped since its last batch.
    pub dropped: u64,
}

/// When the next turn should begin.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq)]
pub struct Next {
    /// It begins no sooner than this, whatever comes and whatever is due.
    pub earliest: Time,
    /// After that it begins when input comes, or else at this time. A late turn is safe, but may cause losses.
    pub latest: Option<Time>,
}

impl Next {
    /// Work is left.
    pub const AT_ONCE: Self = Self::at(Time::from_nanos(0));

    pub(crate) const fn at(time: Time) -> Self {
        Self { earliest: time, latest: Some(time) }
    }

    /// The same with one more timer.
    pub fn or_at(self, timer: Time) -> Self {
        Self { latest: Some(self.latest.map_or(timer, |it| it.min(timer))), ..self }
    }
}

/// What a thread runs: an [`Endpoint`](crate::Endpoint) or a [`RelayNode`](crate::RelayNode). A [`Turn`] calls these
/// methods, in this order.
pub trait Node<Host> {
    /// Starts a turn.
    fn begin(&mut self, host: &mut Host);
    /// Takes in one batch of datagrams. Returns false when this turn reads no more.
    fn read_next(&mut self, host: &mut Host) -> bool;
    /// Takes in one connection's messages. Returns false when this turn takes no more.
    fn feed_next(&mut self, _host: &mut Host) -> bool {
        false
    }
    /// Does what is due, and sends all that has been written.
    fn end(&mut self, host: &mut Host) -> Next;
}

/// How far a turn has come. A simulated host plays it step by step, so that datagrams can arrive during it.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq)]
#[expect(missing_docs, reason = "each is a method of `Node`")]
pub enum Turn {
    #[default]
    Begin,
    Read,
    Feed,
    End,
}

impl Turn {
    /// Runs a whole turn.
    pub fn run<Host>(node: &mut impl Node<Host>, host: &mut Host) -> Next {
        let mut turn = Self::Begin;
        loop {
            if let Some(next) = turn.step(node, host) {
                return next;
            }
        }
    }

    /// Runs one step, and returns something if that has ended the turn. Datagrams come before messages, so that after a
    /// pause a sender knows how its paths are before it uses them.
    pub fn step<Host>(&mut self, node: &mut impl Node<Host>, host: &mut Host) -> Option<Next> {
        *self = match self {
            Self::Begin => {
                node.begin(host);
                Self::Read
            }
            Self::Read if node.read_next(host) => Self::Read,
            Self::Read => Self::Feed,
            Self::Feed if node.feed_next(host) => Self::Feed,
            Self::Feed => Self::End,
            Self::End => Self::Begin,
        };
        (*self == Self::Begin).then(|| node.end(host))
    }
}
