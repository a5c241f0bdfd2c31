//! Whether the messages for a socket of this host have reached it.
//!
//! A send that succeeds does not show that. A NAT rule may take the datagram elsewhere, a firewall may drop it, and with
//! RPS it may find the socket full after the send has returned. So the sender hears nothing of a message until there is
//! evidence for each step of its way:
//!
//! 1. A recent [trace](hawser_io::Notice::Traced) has shown a datagram on loopback, with its destination unchanged.
//! 2. The host has dropped no input since the send. If it has, a later datagram is seen to get through.
//! 3. The socket has dropped nothing since the send.
//!
//! One judgement serves a round, which is all that was sent between two calls of [`Evidence::judge`]. So a send costs no
//! further system call while all is well. See `journal/decisions/gateway-evidence.md`.

use std::collections::VecDeque;
use std::net::{IpAddr, SocketAddr};
use std::ops::Range;

use hawser::runtime::backlog::only;
use hawser_io::{IcmpError, Outgoing, ReceiveQueue, Socket};
use hawser_proto::{Footprint, Seq, Time, TimeDelta};

use super::doubt::Doubt;
use super::host_drops::{HostDrops, Reading};
use super::ledger::Ledger;
use super::reader::Reader;

/// Another core has by then put a datagram from loopback into its socket.
const ARRIVES_WITHIN: TimeDelta = TimeDelta::from_millis(10);
/// The longest wait for a queue on loopback. What the socket still has in the kernel may be for another host.
const LEAVES_WITHIN: TimeDelta = TimeDelta::from_secs(4);
/// So long a round waits for evidence. Then it counts as passed on.
const PATIENCE: TimeDelta = TimeDelta::from_millis(500);
/// NAT decides once for a flow, so the way changes only with the rules or the table of connections.
const TRACE_EVERY: TimeDelta = TimeDelta::from_secs(1);
const FORGET_AFTER: TimeDelta = TimeDelta::from_secs(10);

/// What is known of the way to one address.
pub(super) struct Evidence {
    /// The latest send, and the socket that was seen just before it.
    latest: Sample,
    to: SocketAddr,
    from: Option<IpAddr>,
    /// The socket that was seen at the last trace, and when that was.
    traced: Option<(u32, Time)>,
    /// That trace has led past the socket.
    pub is_diverted: bool,
    rounds: VecDeque<Round>,
    /// It has one while the host drops input that may be this way's. Each send is then examined.
    doubt: Option<Doubt>,
}

/// What was seen just before a send.
#[derive(Clone, Copy)]
struct Sample {
    at: Time,
    queue: ReceiveQueue,
    /// The host's count, if it is read around this send.
    bracket: Option<Reading>,
}

struct Round {
    /// The ledger holds the first of each run.
    numbers: Vec<Range<Seq>>,
    is_open: bool,
    /// The socket and the host's count, before the first send.
    queue: ReceiveQueue,
    host_drops: Option<i64>,
    /// The last send, and the last time at which the kernel was seen to have some of them still.
    sent_at: Time,
    queued_at: Time,
    /// What the examination of later sends has shown.
    finding: Option<Verdict>,
}

#[derive(Clone, Copy, PartialEq)]
enum Verdict {
    Arrived,
    /// The socket has dropped something, so any of them may be missing.
    Overflowed,
    /// The host drops what goes this way.
    Blocked,
    Unknown,
}

impl Evidence {
    pub fn new(datagram: Outgoing<'_>, queue: ReceiveQueue, now: Time) -> Self {
        Self {
            latest: Sample { at: now, queue, bracket: None },
            to: datagram.to,
            from: datagram.from,
            traced: None,
            is_diverted: false,
            rounds: VecDeque::new(),
            doubt: None,
        }
    }

    /// Whether the next send to this socket is to be traced.
    pub fn wants_trace(&self, queue: ReceiveQueue, now: Time) -> bool {
        self.traced.is_none_or(|(cookie, at)| cookie != queue.cookie || now - at >= TRACE_EVERY)
    }

    /// Call it just before each send, with the socket as it has just been seen.
    pub fn prepare(&mut self, queue: ReceiveQueue, has_messages: bool, now: Time) {
        let host = HostDrops::towards(self.to);
        let goes_on = |it: &Round| it.is_open && it.queue.cookie == queue.cookie;
        if has_messages && !self.rounds.back().is_some_and(goes_on) {
            self.rounds.push_back(Round {
                numbers: Vec::new(),
                is_open: true,
                queue,
                host_drops: host.baseline(now),
                sent_at: now,
                queued_at: now,
                finding: None,
            });
        }
        let bracket = self.doubt.as_ref().and_then(|_| host.open_bracket(now));
        self.latest = Sample { at: now, queue, bracket };
    }

    /// That send has been traced.
    pub fn note_trace(&mut self, is_diverted: bool) {
        self.traced = Some((self.latest.queue.cookie, self.latest.at));
        self.is_diverted = is_diverted;
    }

    /// Call it straight after the send, before a quick reader has taken the datagram.
    pub fn examine(&mut self, socket: &Socket) {
        if self.doubt.is_none() {
            return;
        }
        let is_seen = self.look(socket).is_some_and(|it| it.has_grown_since(&self.latest.queue));
        let Some(doubt) = &mut self.doubt else { return };
        if let Some(before) = self.latest.bracket
            && let Some(after) = HostDrops::towards(self.to).close_bracket()
        {
            doubt.note(before, after, is_seen);
        }
        if is_seen || doubt.is_open() {
            // The way is open now. That speaks for the earlier sends unless some have vanished.
            let finding = match doubt.may_have_lost() {
                false => Verdict::Arrived,
                true if doubt.is_blocked() => Verdict::Blocked,
                true => Verdict::Unknown,
            };
            for round in &mut self.rounds {
                round.finding.get_or_insert(if round.numbers.is_empty() {
                    Verdict::Arrived
                } else {
                    finding
                });
                round.is_open = false;
            }
            self.doubt = None;
        }
    }

    /// The send had this message, which has been handed over in time.
    pub fn add(&mut self, seq: Seq, now: Time, ledger: &mut Ledger) {
        let round = self.rounds.back_mut().expect("it has been prepared");
        (round.sent_at, round.queued_at) = (now, now);
        match round.numbers.last_mut().filter(|it| it.end == seq) {
            Some(run) => run.end = only(seq).end,
            None => {
                ledger.hold(seq);
                round.numbers.push(only(seq));
            }
        }
    }

    /// Notes what a send touches.
    pub fn note_footprint(&self, footprint: &mut Footprint) {
        footprint.add(self);
        self.rounds.iter().for_each(|it| footprint.add(it));
        self.rounds
            .back()
            .and_then(|it| it.numbers.last())
            .into_iter()
            .for_each(|it| footprint.add(it));
    }

    /// Settles the rounds that have their evidence, or all if it `is_final`. Returns whether the socket may have missed
    /// a datagram.
    pub fn judge(
        &mut self,
        socket: &Socket,
        now: Time,
        is_final: bool,
        ledger: &mut Ledger,
    ) -> bool {
        let host = HostDrops::towards(self.to);
        // This keeps the next round's baseline fresh.
        let host_drops = host.since(now - ARRIVES_WITHIN);
        let Some(last) = self.rounds.back_mut() else { return false };
        last.is_open = false;
        if host_drops.is_none() || host_drops > last.host_drops {
            self.doubt.get_or_insert_default();
        }
        let (is_queued, mut has_missed) = (socket.buffers().has_unsent, false);
        while let Some(verdict) = self.verdict_of_first(socket, now, is_queued, is_final) {
            has_missed |= verdict != Verdict::Arrived;
            for run in self.rounds.pop_front().into_iter().flat_map(|it| it.numbers) {
                ledger.confirm(run.start);
                match verdict {
                    Verdict::Arrived => {}
                    Verdict::Unknown => ledger.outcomes.pass_on(run.end.0 - run.start.0),
                    Verdict::Overflowed => ledger.give_up_all(run),
                    Verdict::Blocked => {
                        ledger.give_up_all(run);
                        ledger.note_error(IcmpError::RefusedHere);
                    }
                }
            }
        }
        has_missed
    }

    /// Whether the way leads to the socket, and no send is being examined.
    pub fn is_calm(&self) -> bool {
        !self.is_diverted && self.doubt.is_none()
    }

    /// Whether nothing has been sent for long.
    pub fn is_stale(&self, now: Time) -> bool {
        self.rounds.is_empty() && now - self.latest.at > FORGET_AFTER
    }

    fn verdict_of_first(
        &mut self,
        socket: &Socket,
        now: Time,
        is_queued: bool,
        is_final: bool,
    ) -> Option<Verdict> {
        if is_queued {
            let waiting = self.rounds.iter_mut().filter(|it| now - it.sent_at < LEAVES_WITHIN);
            waiting.for_each(|it| it.queued_at = now);
        }
        let round = self.rounds.front()?;
        let arrived_by = round.queued_at + ARRIVES_WITHIN;
        if now < arrived_by && !is_final {
            return None;
        }
        let is_over = is_final || now - round.queued_at >= PATIENCE;
        let is_recent = self.latest.at >= arrived_by && !is_over;
        let queue = if is_recent { Some(self.latest.queue) } else { self.look(socket) };
        // A socket that has closed takes its count with it, as it does what it had not read.
        if queue.is_some_and(|it| it.cookie == round.queue.cookie && it.drops != round.queue.drops)
        {
            return Some(Verdict::Overflowed);
        }
        if self.is_diverted || (is_queued && is_final) {
            return Some(Verdict::Unknown);
        }
        let host_drops =
            HostDrops::towards(self.to).since(if is_final { round.queued_at } else { arrived_by });
        if host_drops.is_some() && host_drops <= round.host_drops {
            self.doubt = None;
            return Some(Verdict::Arrived);
        }
        let doubt = self.doubt.get_or_insert_default();
        // No later send may come, but a slow reader still has the last one.
        let is_seen = !doubt.may_have_lost()
            && queue.is_some_and(|it| it.has_grown_since(&self.latest.queue));
        round
            .finding
            .or(doubt.is_blocked().then_some(Verdict::Blocked))
            .or(is_over.then_some(if is_seen { Verdict::Arrived } else { Verdict::Unknown }))
    }

    fn look(&self, socket: &Socket) -> Option<ReceiveQueue> {
        Reader::of(socket, Outgoing { from: self.from, ..(self.to, &[][..]).into() }).queue()
    }
}
