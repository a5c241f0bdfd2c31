//! One peer's flows through the tunnel, followed in both directions, and whether each may still write to the crane.
//!
//! A TCP connection shows its start, so one that is not known may not write. A flow of any other protocol starts with
//! the first packet that is seen. It can be ended once the crane's side has answered it, since only then does its
//! sender have a session, in which it may repeat what was not acknowledged.

use std::cmp::Reverse;
use std::collections::HashMap;
use std::net::SocketAddr;

use etherparse::{IpNumber, TcpHeaderSlice};
use hawser_proto::{Time, TimeDelta};

use super::memory::Memory;

/// The most flows that are remembered for one peer. A TCP connection that is forgotten is reset.
pub(super) const MOST: usize = 16_384;
/// A flow that is over is forgotten after this much silence. TCP waits for up to two minutes between repeats.
pub(super) const LINGER: TimeDelta = TimeDelta::from_secs(150);
/// So that the memory of a few flows is not written anew for each.
const SPARE_LINES: usize = 64;

pub(super) struct Flows {
    all: HashMap<FlowKey, Flow>,
    /// It has the TCP connections that may write, and the other flows that have been answered.
    pub memory: Memory,
    /// This end has no control, so the next process must take all flows for ended.
    is_ending: bool,
    /// The table is thinned out when it has so many.
    thin_at: usize,
    clocks: Clocks,
}

/// Measures silence. A flow that is not TCP is silent only while this end could hear its console.
struct Clocks {
    now: Time,
    /// A clock for each console, which stands still while that console cannot be heard.
    of_consoles: HashMap<u8, Time>,
}

#[derive(Clone, Copy, PartialEq, Eq, Hash)]
pub(super) struct FlowKey {
    pub protocol: IpNumber,
    /// The end at the console's side, and the end at the crane's.
    pub ends: [SocketAddr; 2],
    /// Consoles may have the same address and ports. It is zero for TCP, whose SYN tells them apart.
    pub console: u8,
}

struct Flow {
    /// TCP's first sequence number, by which a repeated SYN is known.
    first: u32,
    stage: Stage,
    /// Control has changed since it began.
    has_ended: bool,
    /// A packet has been refused, and the crane's side has not been told.
    owes_error: bool,
    /// By its own one of the [`Clocks`].
    used_at: Time,
}

#[derive(Clone, Copy, PartialEq, Eq, PartialOrd, Ord)]
enum Stage {
    Opening,
    /// It is not TCP, and has had one request and its answer.
    Answered,
    Open,
    Closing,
}

/// In the order of their numbers in a [`Memory`].
const STAGES: [Stage; 4] = [Stage::Opening, Stage::Open, Stage::Closing, Stage::Answered];

impl Flows {
    pub fn new(now: Time, mut memory: Memory) -> Self {
        let clocks = Clocks { now, of_consoles: HashMap::new() };
        let all = memory.read().lines().filter_map(|it| Flow::parse(it, &clocks)).collect();
        Self { all, memory, is_ending: false, thin_at: 0, clocks }
    }

    /// Call it before a packet of this console is followed.
    pub fn hear(&mut self, now: Time, console: u8) {
        self.clocks.hear(now, console);
    }

    /// Takes note that the console may have been out of reach since its last packet.
    pub fn note_gap(&mut self, now: Time) {
        self.clocks.now = self.clocks.now.max(now);
    }

    /// Call it at each change of control.
    pub fn end_all(&mut self, has_control: bool) {
        self.all.values_mut().for_each(|it| it.has_ended = true);
        self.is_ending = !has_control;
        self.write_memory();
    }

    /// Follows a segment towards the crane. Returns whether its connection may write.
    pub fn follow_segment(&mut self, key: FlowKey, header: &TcpHeaderSlice<'_>) -> bool {
        if header.rst() {
            self.all.remove(&key);
            return false;
        }
        let first = header.sequence_number();
        if header.syn() && self.all.get(&key).is_none_or(|it| it.first != first) {
            self.begin(key, first);
        }
        let stage = match (header.syn(), header.fin()) {
            (true, _) => Stage::Opening,
            (_, false) => Stage::Open,
            (_, true) => Stage::Closing,
        };
        self.advance(key, Some(self.clocks.read(&key)), |_| stage)
    }

    /// The same for a packet of any other protocol.
    pub fn follow_datagram(&mut self, key: FlowKey) -> bool {
        // What is written with no control may be repeated, however long its flow was idle before.
        let is_given_up = |it: &Flow| !self.is_ending && self.clocks.silence(&key, it) >= LINGER;
        let is_past = |it: &Flow| it.has_ended && (it.stage == Stage::Opening || is_given_up(it));
        if self.all.get(&key).is_none_or(is_past) {
            self.begin(key, 0);
        }
        self.advance(key, Some(self.clocks.read(&key)), |it| {
            if it == Stage::Answered { Stage::Open } else { it }
        })
    }

    /// Takes note that a packet of this flow has been refused.
    pub fn note_refusal(&mut self, key: FlowKey) {
        self.all.entry(key).and_modify(|it| it.owes_error = true);
    }

    /// Whether one has been since the last call. TCP has had its reset at once.
    pub fn take_refusal(&mut self, key: FlowKey) -> bool {
        !key.is_tcp() && self.all.get_mut(&key).is_some_and(|it| std::mem::take(&mut it.owes_error))
    }

    /// Follows a packet from the crane's side, with its TCP header if it has one.
    pub fn follow_answer(&mut self, now: Time, key: FlowKey, tcp: Option<&TcpHeaderSlice<'_>>) {
        let stage = match tcp {
            None => Stage::Answered,
            // The other end may ignore the reset, so the connection is not forgotten at once.
            Some(it) if it.rst() => Stage::Closing,
            Some(it) if it.syn() => Stage::Opening,
            // After a FIN, the other direction stays open.
            Some(_) => Stage::Open,
        };
        self.advance(key, tcp.map(|_| now), |_| stage);
    }

    fn begin(&mut self, key: FlowKey, first: u32) {
        self.thin_out();
        let (stage, used_at) = (Stage::Opening, self.clocks.read(&key));
        let flow = Flow { first, stage, has_ended: false, owes_error: false, used_at };
        if self.all.insert(key, flow).is_some() || key.is_tcp() {
            self.remember(key);
        }
    }

    /// Returns whether the flow is known, and has not ended.
    fn advance(
        &mut self,
        key: FlowKey,
        used_at: Option<Time>,
        to: impl Fn(Stage) -> Stage,
    ) -> bool {
        let Some(flow) = self.all.get_mut(&key) else { return false };
        let (before, goes_on) = (flow.stage, !flow.has_ended);
        (flow.stage, flow.used_at) = (before.max(to(before)), used_at.unwrap_or(flow.used_at));
        if flow.stage != before {
            self.remember(key);
        }
        goes_on
    }

    /// A later line replaces an earlier one. The file is written anew when most of its lines are of no use.
    fn remember(&mut self, key: FlowKey) {
        if self.memory.lines < SPARE_LINES + 4 * self.all.len() {
            self.memory.append(self.all[&key].line(&key, self.is_ending));
        } else {
            self.write_memory();
        }
    }

    fn write_memory(&mut self) {
        self.memory.clear();
        self.memory.append(self.all.iter().filter_map(|(key, it)| it.line(key, self.is_ending)));
    }

    fn thin_out(&mut self) {
        if self.all.len() < self.thin_at {
            return;
        }
        let is_over = |it: &Flow| it.stage != Stage::Open || it.has_ended;
        let may_wake = |it: &Flow| it.stage == Stage::Open && (self.is_ending || !it.has_ended);
        self.all.retain(|key, it| may_wake(it) || self.clocks.silence(key, it) < LINGER);
        if self.all.len() > MOST / 2 {
            // Only TCP shows whether a flow that is idle is still open.
            let worth = |key: &FlowKey, it: &Flow| {
                (key.is_tcp() && !is_over(it), Reverse(self.clocks.silence(key, it)))
            };
            let mut all = Vec::from_iter(self.all.iter().map(|(key, it)| worth(key, it)));
            let surplus = all.len() - MOST / 2;
            let least = *all.select_nth_unstable(surplus - 1).1;
            self.all.retain(|key, it| worth(key, it) > least);
        }
        self.thin_at = 2 * self.all.len();
    }

    #[cfg(test)]
    pub fn count(&self) -> usize {
        self.all.len()
    }
}

impl Clocks {
    /// A packet has come from this console.
    fn hear(&mut self, now: Time, console: u8) {
        let now = self.now.max(now);
        *self.of_consoles.entry(console).or_default() += now - self.now;
        self.now = now;
    }

    fn read(&self, key: &FlowKey) -> Time {
        if key.is_tcp() {
            self.now
        } else {
            self.of_consoles.get(&key.console).copied().unwrap_or_default()
        }
    }

    fn silence(&self, key: &FlowKey, flow: &Flow) -> TimeDelta {
        self.read(key) - flow.used_at
    }
}

impl FlowKey {
    fn is_tcp(&self) -> bool {
        self.protocol == IpNumber::TCP
    }
}

impl Flow {
    /// A TCP connection that has ended needs none.
    fn line(&self, key: &FlowKey, is_ending: bool) -> Option<String> {
        let FlowKey { protocol, ends: [source, destination], console } = key;
        let stage = STAGES.iter().position(|&it| it == self.stage)?;
        let (start, has_ended) =
            (format!("{source} {destination} {} {stage}", self.first), self.has_ended || is_ending);
        if key.is_tcp() {
            return (!has_ended).then(|| start + "\n");
        }
        Some(format!("{start} {} {console} {has_ended}\n", protocol.0))
    }

    fn parse(line: &str, clocks: &Clocks) -> Option<(FlowKey, Self)> {
        let words = Vec::from_iter(line.split(' '));
        let ([source, destination, first, stage], rest) = words.split_first_chunk()?;
        let (protocol, console, has_ended) = match rest {
            [] => (IpNumber::TCP, 0, false),
            [protocol, console, has_ended] => {
                (IpNumber(protocol.parse().ok()?), console.parse().ok()?, has_ended.parse().ok()?)
            }
            _ => return None,
        };
        let (first, stage) = (first.parse().ok()?, *STAGES.get(stage.parse::<usize>().ok()?)?);
        let ends = [source.parse().ok()?, destination.parse().ok()?];
        let key = FlowKey { protocol, ends, console };
        Some((key, Self { first, stage, has_ended, owes_error: false, used_at: clocks.read(&key) }))
    }
}
