//! The sending applications: each plays its stream's traffic into a sender's gateway or ring.

use std::cmp::Reverse;
use std::collections::BinaryHeap;
use std::net::{Ipv4Addr, SocketAddr};
use std::ops::Range;
use std::sync::OnceLock;
use std::thread;
use std::time::Duration;

use anyhow::Result;
use hawser::{SendError, Sender};
use hawser_daemon::adapters::udp::frame::{Body, Frame};
use hawser_io::{Inbox, Options, Poller, Socket, now};
use serde::{Deserialize, Serialize};

use super::cluster::stamp::Stamp;
use super::run_state::RunState;
use super::shared_checker::SharedChecker;
use hawser_sim::histogram::Histogram;
use hawser_sim::payload::Payloads;
use hawser_sim::scenario::{Scenario, StreamRef};
use hawser_sim::time::{MILLI, Nanos};
use hawser_sim::traffic::Traffic;

/// A thread wakes at most this often, so a send may be this much later than planned.
const SLOT: Nanos = 250_000;
/// The longest sleep before a thread checks whether the run is over.
const LONGEST_SLEEP: Nanos = 100 * MILLI;

/// One stream's sending application.
pub struct Console<'a, 'peers> {
    entry: Entry<'a>,
    /// The time of a hand-over, and the entry from then on.
    successor: Option<(Nanos, Entry<'a>)>,
    traffic: Traffic,
    /// The last target rate that a ring has given.
    target: u64,
    payloads: Payloads,
    sent: u64,
    /// A full ring has held it up. Until it has caught up, its messages' delays count from their planned times.
    is_behind: bool,
    /// The stream's checker, if it is on this host. If not, each message carries `stamp`.
    checker: Option<&'a SharedChecker<'peers>>,
    stamp: Stamp,
}

/// Where a stream takes its messages in.
#[derive(Clone, Copy)]
pub enum Entry<'a> {
    Gateway(SocketAddr),
    /// It is set once the endpoint has started.
    Ring(&'a OnceLock<Sender>),
}

/// How closely the consoles kept to the planned traffic.
#[derive(Clone, Debug, Default, Serialize, Deserialize)]
pub struct Load {
    /// Messages that the kernel did not accept.
    pub drops: u64,
    /// How long after its planned time each send began.
    pub lateness: Histogram<4>,
}

impl Load {
    /// Adds the counts of another thread or host.
    pub fn merge(&mut self, other: &Self) {
        self.drops += other.drops;
        self.lateness.merge(&other.lateness);
    }
}

/// The messages of one send: a video frame, or a single message.
#[derive(Default)]
struct Burst {
    bytes: Vec<u8>,
    positions: Vec<Range<usize>>,
}

/// Plays these consoles' traffic from `origin` to its end, on this thread.
pub fn play(
    mut consoles: Vec<Console<'_, '_>>,
    home: Ipv4Addr,
    origin: Nanos,
    run_state: &RunState,
) -> Result<Load> {
    let mut socket = Socket::bind((home, 0).into(), &Options::default())?;
    let adapts = consoles.iter().any(|console| console.traffic.adapts());
    let mut inbox = adapts.then(Inbox::new).transpose()?;
    let (mut timer, mut burst, mut load) = (Poller::new()?, Burst::default(), Load::default());
    let turn =
        |position, console: &mut Console| Some(Reverse((console.traffic.peek()?.at, position)));
    let mut turns: BinaryHeap<_> =
        consoles.iter_mut().enumerate().filter_map(|(position, c)| turn(position, c)).collect();
    let mut woke = 0;
    while let Some(&Reverse((planned, position))) = turns.peek().filter(|_| !run_state.is_over()) {
        let time = now();
        if time < origin + planned {
            timer.wait(Some((origin + planned).max(woke + SLOT).min(time + LONGEST_SLEEP)))?;
            woke = now();
            if let Some(inbox) = &mut inbox {
                socket.recv(inbox)?;
                follow_targets(&mut consoles, inbox, origin);
            }
            continue;
        }
        turns.pop();
        let console = &mut consoles[position];
        console.prepare(planned, &mut burst);
        console.send(&socket, origin, planned, &mut burst, &mut load);
        load.lateness.record(console.stamp.at - planned);
        turns.extend(turn(position, console));
    }
    Ok(load)
}

/// Gives each console the target rates that its gateway has sent.
fn follow_targets(consoles: &mut [Console<'_, '_>], inbox: &Inbox, origin: Nanos) {
    for datagram in inbox.iter() {
        if let Ok(Frame { body: Body::TargetRate(target), .. }) = Frame::parse(datagram.bytes)
            && let Some(console) = consoles
                .iter_mut()
                .find(|it| matches!(it.entry, Entry::Gateway(at) if at == datagram.from))
        {
            console.traffic.set_target(datagram.arrived.saturating_sub(origin), target.rate.0);
        }
    }
}

impl<'a, 'peers> Console<'a, 'peers> {
    /// The console of `stream`.
    pub fn new(
        scenario: &Scenario,
        stream: StreamRef,
        entry: Entry<'a>,
        successor: Option<(Nanos, Entry<'a>)>,
        checker: Option<&'a SharedChecker<'peers>>,
    ) -> Self {
        let traffic = Traffic::new(scenario, stream);
        let payloads = Payloads::new(scenario, stream);
        Self {
            entry,
            successor,
            traffic,
            target: 0,
            payloads,
            sent: 0,
            is_behind: false,
            checker,
            stamp: Stamp::default(),
        }
    }

    /// Writes the messages that are planned for this time.
    fn prepare(&mut self, planned: Nanos, burst: &mut Burst) {
        if let Entry::Ring(sender) = self.entry
            && let Some(target) =
                sender.get().filter(|_| self.traffic.adapts()).and_then(Sender::target_rate)
            && std::mem::replace(&mut self.target, target.bits_per_second) != self.target
        {
            self.traffic.set_target(planned, self.target);
        }
        burst.positions.clear();
        while let Some(message) = self.traffic.next_by(planned) {
            let start = burst.positions.last().map_or(0, |position| position.end);
            let position = start..start + message.len;
            burst.bytes.resize(burst.bytes.len().max(position.end), 0);
            let index = self.sent + burst.positions.len() as u64;
            self.payloads.fill(index, &mut burst.bytes[position.clone()]);
            burst.positions.push(position);
        }
    }

    /// Sends them back to back. It waits for room in a ring, because the checker expects each message
    /// of an epoch to take a number.
    fn send(
        &mut self,
        socket: &Socket,
        origin: Nanos,
        planned: Nanos,
        burst: &mut Burst,
        load: &mut Load,
    ) {
        let Burst { bytes, positions } = burst;
        // Hold the lock until the call returns, so that the checker sees no delivery before its
        // send.
        let mut locked = self.checker.map(SharedChecker::lock);
        let mut at = now();
        self.is_behind &= at > origin + planned + MILLI;
        if self.is_behind {
            at = origin + planned.max(self.stamp.at);
        }
        self.stamp.at = at - origin;
        if let Some((_, entry)) = self.successor.take_if(|&mut (from, _)| at - origin >= from) {
            self.entry = entry;
        }
        if locked.is_none() {
            for (index, position) in (self.sent..).zip(&*positions) {
                self.stamp.apply(index, &mut bytes[position.clone()]);
            }
        }
        let mut rest = &positions[..];
        let by = loop {
            let messages = rest.iter().map(|position| &bytes[position.clone()]);
            let (done, refused) = self.entry.offer(socket, messages, load);
            let by = now();
            if let Some(mut locked) = locked.take().filter(|_| done > 0) {
                locked.sent(at..by, rest[..done].iter().map(Range::len));
                if refused > 0 {
                    locked.refused(by, refused);
                }
            }
            rest = &rest[done..];
            if rest.is_empty() {
                break by;
            }
            self.is_behind = true;
            thread::sleep(Duration::from_nanos(SLOT));
            locked = self.checker.map(SharedChecker::lock);
        };
        self.stamp.returned(by - origin);
        self.sent += positions.len() as u64;
    }
}

impl Entry<'_> {
    /// Sends until a ring is full. Returns how many messages are done with, and how many of those were refused.
    fn offer<'m>(
        self,
        socket: &Socket,
        messages: impl ExactSizeIterator<Item = &'m [u8]>,
        load: &mut Load,
    ) -> (usize, u64) {
        let count = messages.len();
        match self {
            Self::Gateway(gateway) => {
                load.drops += socket.send(messages.map(|it| (gateway, it))) as u64;
                (count, 0)
            }
            Self::Ring(sender) => messages
                .map(|it| sender.get().ok_or(SendError::NoEpoch)?.send(it))
                .take_while(|outcome| *outcome != Err(SendError::TooFast))
                .fold((0, 0), |(done, refused), it| (done + 1, refused + u64::from(it.is_err()))),
        }
    }
}
