//! One peer's flows through the tunnel, followed in both directions, and whether each may still write to the crane.
//!
//! A TCP connection shows its start, so one that is not known may not write. A flow of any other protocol starts with
//! the first packet that is seen. It can be ended once either side has answered the other, since only then does its
//! sender have a session, in which it may repeat what was not acknowledged. Another [`Sender`] at the ports of
//! an ended flow begins a new one.

use std::cell::LazyCell;
use std::cmp::Reverse;
use std::collections::HashMap;
use std::net::SocketAddr;
use std::num::NonZeroU32;

use etherparse::{IpNumber, TcpHeaderSlice};
use hawser_proto::{Time, TimeDelta};

use super::memory::Memory;
use super::segment::is_negotiated;
use super::sender::Sender;

/// The most flows that are remembered for one peer. A TCP connection that is forgotten is reset.
pub(super) const MOST: usize = 16_384;
/// A flow that is over is forgotten after this much silence. TCP waits for up to two minutes between repeats.
pub(super) const LINGER: TimeDelta = TimeDelta::from_secs(150);
/// A longer time between two looks at the clock is a pause of this end, in which it has heard nothing.
const LONGEST_STEP: TimeDelta = TimeDelta::from_secs(1);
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
    looked_at: Time,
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
    /// The sender of an ended flow whose ports another has taken. It may be on another host, and come back.
    pub displaced: Option<Sender>,
}

#[derive(Clone)]
struct Flow {
    /// TCP's first sequence number, by which a repeated SYN is known. For UDP it is the last [`Sender`], or zero.
    first: u32,
    stage: Stage,
    /// Control has changed since it began.
    has_ended: bool,
    /// It has taken the ports of an ended flow.
    is_successor: bool,
    /// A packet has been refused, and the crane's side has not been told.
    owes_error: bool,
    /// When its socket was first seen to be closed. Only a console looks, once the flow has ended.
    closed_at: Option<Time>,
    /// By its own one of the [`Clocks`].
    used_at: Time,
}

#[derive(Clone, Copy, PartialEq, Eq, PartialOrd, Ord)]
enum Stage {
    /// It is not TCP, and only the crane's side has sent. The next process need not know of it.
    Called,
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
        let clocks = Clocks { now, looked_at: now, of_consoles: HashMap::new() };
        let all = memory.read().lines().filter_map(|it| Flow::parse(it, &clocks)).collect();
        Self { all, memory, is_ending: false, thin_at: 0, clocks }
    }

    /// Call it before a packet is followed.
    pub fn set_time(&mut self, now: Time) {
        self.clocks.now = self.clocks.now.max(now);
    }

    /// Call it often, with the console that this end can hear, if any.
    pub fn listen(&mut self, now: Time, console: Option<u8>) {
        let step = now - std::mem::replace(&mut self.clocks.looked_at, now);
        if let Some(console) = console.filter(|_| step <= LONGEST_STEP) {
            *self.clocks.of_consoles.entry(console).or_default() += step;
        }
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

    /// The same for a packet of any other protocol, with its sender if that is known.
    pub fn follow_datagram(&mut self, mut key: FlowKey, sender: Option<Sender>) -> bool {
        // Each datagram of a closed socket has its mark, so this one may be from behind a NAT.
        if sender.is_none() && self.sender(key) == Some(Sender::CLOSED) {
            self.all.entry(key).and_modify(|it| it.first = 0);
            self.remember(key);
        }
        let of =
            |sender: Option<Sender>| FlowKey { displaced: sender.map(Sender::identity), ..key };
        let (own, last) = (of(sender), of(self.sender(key)));
        let first = sender.map_or(0, |it| it.0.get());
        if self.is_shut(own) {
            key = own;
        } else if self.is_shut(key) {
            if last != key && last != own {
                self.all.insert(last, self.all[&key].clone());
                self.remember(last);
                self.begin(key, first);
                self.all.entry(key).and_modify(|it| it.is_successor = true);
            }
        } else if let Some(flow) = self.all.get_mut(&key).filter(|it| it.stage == Stage::Called) {
            flow.has_ended = false;
        } else if self.all.get(&key).is_none_or(|it| it.has_ended) {
            self.begin(key, first);
        }
        if let Some(flow) = self.all.get_mut(&key).filter(|it| first != 0 && it.first != first) {
            flow.first = first;
            self.remember(key);
        }
        self.advance(key, Some(self.clocks.read(&key)), |it| match it {
            Stage::Called => Stage::Answered,
            Stage::Answered => Stage::Open,
            other => other,
        })
    }

    /// Whether it is a session that has ended, and may still repeat what it has written.
    fn is_shut(&self, key: FlowKey) -> bool {
        self.all.get(&key).is_some_and(|it| {
            // What is written with no control may be repeated, however long its flow was idle before.
            let is_given_up =
                !self.is_ending && !it.lasts(&key) && self.clocks.silence(&key, it) >= LINGER;
            let is_closed = it.sender(&key) == Some(Sender::CLOSED);
            it.has_ended && it.stage > Stage::Opening && !is_given_up && !is_closed
        })
    }

    /// Takes note that the console's host had no socket for an answer.
    pub fn note_bounce(&mut self, key: FlowKey) {
        if let Some(flow) = self.all.get_mut(&key).filter(|it| it.first == 0 && !it.has_ended) {
            flow.first = Sender::CLOSED.0.get();
            self.remember(key);
        }
    }

    /// Takes note that a packet of this flow has been refused.
    pub fn note_refusal(&mut self, key: FlowKey) {
        self.all.entry(key).and_modify(|it| it.owes_error = true);
    }

    /// Asks this host's kernel which sockets have been closed, so that their successors lose no datagram.
    pub fn look_for_closed(&mut self) {
        let open = LazyCell::new(|| (Sender::all(), hawser::now()));
        for (key, flow) in self.all.iter_mut().filter(|(_, it)| it.closed_at.is_none()) {
            if let Some(sender) = flow.sender(key).filter(|_| flow.stage > Stage::Opening)
                && let (Some(open), now) = &*open
                && !open.contains(&sender.identity())
            {
                flow.closed_at = Some(*now);
            }
        }
    }

    /// Takes note that another socket has these ports. If they are shut, returns until when the old one may have sent.
    pub fn note_closed(&mut self, now: Time, key: FlowKey) -> Option<Time> {
        self.sender(key).filter(|_| self.is_shut(key))?;
        Some(*self.all.get_mut(&key)?.closed_at.get_or_insert(now))
    }

    pub fn sender(&self, key: FlowKey) -> Option<Sender> {
        self.all.get(&key)?.sender(&key)
    }

    /// Whether the crane may still take its packets for those of an ended flow, unless they have their mark.
    pub fn is_unanswered_successor(&self, key: FlowKey) -> bool {
        self.all.get(&key).is_some_and(|it| it.is_successor && it.stage == Stage::Opening)
    }

    pub fn has_ended(&self, key: FlowKey) -> bool {
        self.all.get(&key).is_some_and(|it| it.has_ended)
    }

    /// Whether a packet has been refused since the last call. TCP has had its reset at once.
    pub fn take_refusal(&mut self, key: FlowKey) -> bool {
        !key.is_tcp() && self.all.get_mut(&key).is_some_and(|it| std::mem::take(&mut it.owes_error))
    }

    /// Follows a packet from the crane's side, with its TCP header if it has one.
    pub fn follow_answer(&mut self, now: Time, key: FlowKey, tcp: Option<&TcpHeaderSlice<'_>>) {
        let stage = match tcp {
            None if self.all.get(&key).is_some_and(|it| it.stage > Stage::Called) => {
                Stage::Answered
            }
            None => {
                self.thin_out();
                self.all.insert(key, Flow::new(0, Stage::Called, self.clocks.read(&key)));
                return;
            }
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
        let stage = if is_negotiated(key.protocol) { Stage::Open } else { Stage::Opening };
        let flow = Flow::new(first, stage, self.clocks.read(&key));
        if self.all.insert(key, flow).is_some() || key.is_tcp() || stage == Stage::Open {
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
        let may_wake = |key: &FlowKey, it: &Flow| {
            (it.stage == Stage::Open && (self.is_ending || !it.has_ended)) || it.lasts(key)
        };
        self.all.retain(|key, it| may_wake(key, it) || self.clocks.silence(key, it) < LINGER);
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
    fn new(first: u32, stage: Stage, used_at: Time) -> Self {
        Self {
            first,
            stage,
            has_ended: false,
            is_successor: false,
            owes_error: false,
            closed_at: None,
            used_at,
        }
    }

    fn sender(&self, key: &FlowKey) -> Option<Sender> {
        NonZeroU32::new(self.first).filter(|_| !key.is_tcp()).map(Sender)
    }

    /// Whether it is a session that no silence ends, since its socket serves no other.
    fn lasts(&self, key: &FlowKey) -> bool {
        self.stage > Stage::Opening && self.sender(key).is_some_and(Sender::is_connected)
    }

    /// A TCP connection that has ended needs none.
    fn line(&self, key: &FlowKey, is_ending: bool) -> Option<String> {
        let FlowKey { protocol, ends: [source, destination], console, displaced } = key;
        let stage = STAGES.iter().position(|&it| it == self.stage)?;
        let (start, has_ended) =
            (format!("{source} {destination} {} {stage}", self.first), self.has_ended || is_ending);
        if key.is_tcp() {
            return (!has_ended).then(|| start + "\n");
        }
        Some(format!("{start} {} {console} {has_ended} {}\n", protocol.0, displaced.is_some()))
    }

    fn parse(line: &str, clocks: &Clocks) -> Option<(FlowKey, Self)> {
        let words = Vec::from_iter(line.split(' '));
        let ([source, destination, first, stage], rest) = words.split_first_chunk()?;
        let [protocol, console, has_ended, is_displaced] = match rest {
            [] => ["6", "0", "false", "false"],
            _ => rest.try_into().ok()?,
        };
        let (first, stage) = (first.parse().ok()?, *STAGES.get(stage.parse::<usize>().ok()?)?);
        let sender = NonZeroU32::new(first).map(|it| Sender(it).identity());
        let key = FlowKey {
            protocol: IpNumber(protocol.parse().ok()?),
            ends: [source.parse().ok()?, destination.parse().ok()?],
            console: console.parse().ok()?,
            displaced: if is_displaced.parse().ok()? { sender } else { None },
        };
        let flow = Self::new(first, stage, clocks.read(&key));
        Some((key, Self { has_ended: has_ended.parse().ok()?, ..flow }))
    }
}
