//! The sending applications: each plays its stream's traffic into a sender's gateway.

use std::cmp::Reverse;
use std::collections::BinaryHeap;
use std::iter::Peekable;
use std::net::{Ipv4Addr, SocketAddr};
use std::ops::Range;

use anyhow::Result;
use hawser_io::{Options, Poller, Socket, now};
use serde::{Deserialize, Serialize};

use super::cluster::stamp::Stamp;
use super::stage::Stage;
use super::witness::Witness;
use hawser_sim::histogram::Histogram;
use hawser_sim::payload::Payloads;
use hawser_sim::scenario::Scenario;
use hawser_sim::time::{MILLI, Nanos};
use hawser_sim::traffic::Traffic;

/// A thread wakes at most this often, so a send may be this much later than planned.
const SLOT: Nanos = 250_000;
/// A thread looks at least this often whether the run is over.
const LONGEST_SLEEP: Nanos = 100 * MILLI;

/// One stream's sending application.
pub struct Console<'a, 'peers> {
    gateway: SocketAddr,
    traffic: Peekable<Traffic>,
    payloads: Payloads,
    sent: u64,
    /// The stream's judge, if it is on this host. If not, the messages carry `stamp`.
    witness: Option<&'a Witness<'peers>>,
    stamp: Stamp,
}

/// How faithfully consoles sent.
#[derive(Clone, Debug, Default, Serialize, Deserialize)]
pub struct Load {
    /// Messages that the kernel would not take.
    pub drops: u64,
    /// How long after its planned time each send began.
    pub lateness: Histogram<4>,
}

impl Load {
    /// Adds another thread's or another host's.
    pub fn merge(&mut self, other: &Self) {
        self.drops += other.drops;
        self.lateness.merge(&other.lateness);
    }
}

/// The messages of one send: a frame, or a lone message.
#[derive(Default)]
struct Burst {
    bytes: Vec<u8>,
    places: Vec<Range<usize>>,
}

/// Plays these consoles' traffic from `origin` to its end, on this thread.
pub fn play(
    mut consoles: Vec<Console<'_, '_>>,
    home: Ipv4Addr,
    origin: Nanos,
    stage: &Stage,
) -> Result<Load> {
    let socket = Socket::bind((home, 0).into(), &Options::default())?;
    let (mut timer, mut burst, mut load) = (Poller::new()?, Burst::default(), Load::default());
    let turn = |place, console: &mut Console| Some(Reverse((console.traffic.peek()?.at, place)));
    let mut turns: BinaryHeap<_> =
        consoles.iter_mut().enumerate().filter_map(|(place, c)| turn(place, c)).collect();
    let mut woke = 0;
    while let Some(&Reverse((planned, place))) = turns.peek().filter(|_| !stage.is_over()) {
        let time = now();
        if time < origin + planned {
            timer.wait(Some((origin + planned).max(woke + SLOT).min(time + LONGEST_SLEEP)))?;
            woke = now();
            continue;
        }
        turns.pop();
        let console = &mut consoles[place];
        console.prepare(planned, &mut burst);
        console.send(&socket, origin, &mut burst, &mut load);
        load.lateness.record(console.stamp.at - planned);
        turns.extend(turn(place, console));
    }
    Ok(load)
}

impl<'a, 'peers> Console<'a, 'peers> {
    /// The console of `stream`.
    pub fn new(
        scenario: &Scenario,
        stream: usize,
        gateway: SocketAddr,
        witness: Option<&'a Witness<'peers>>,
    ) -> Self {
        let traffic = Traffic::new(scenario, stream).peekable();
        let payloads = Payloads::new(scenario, stream);
        Self { gateway, traffic, payloads, sent: 0, witness, stamp: Stamp::default() }
    }

    /// Writes the messages that are planned for this time.
    fn prepare(&mut self, planned: Nanos, burst: &mut Burst) {
        burst.places.clear();
        while let Some(message) = self.traffic.next_if(|message| message.at == planned) {
            let start = burst.places.last().map_or(0, |place| place.end);
            let place = start..start + message.len;
            burst.bytes.resize(burst.bytes.len().max(place.end), 0);
            let index = self.sent + burst.places.len() as u64;
            self.payloads.fill(index, &mut burst.bytes[place.clone()]);
            burst.places.push(place);
        }
    }

    /// Sends them back to back, in one call.
    fn send(&mut self, socket: &Socket, origin: Nanos, burst: &mut Burst, load: &mut Load) {
        let Burst { bytes, places } = burst;
        // Held until the call has returned, so that the checker hears of no delivery before its send.
        let evidence = self.witness.map(Witness::lock);
        let at = now();
        self.stamp.at = at - origin;
        if evidence.is_none() {
            for (index, place) in (self.sent..).zip(&*places) {
                self.stamp.lay(index, &mut bytes[place.clone()]);
            }
        }
        let dropped = socket.send(places.iter().map(|place| (self.gateway, &bytes[place.clone()])));
        let by = now();
        if let Some(mut evidence) = evidence {
            evidence.sent(at..by, places.iter().map(Range::len));
        }
        self.stamp.returned(by - origin);
        self.sent += places.len() as u64;
        load.drops += dropped as u64;
    }
}
