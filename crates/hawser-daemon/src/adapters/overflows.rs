//! Names the messages that a socket of this host may have dropped, although it had room at their send.
//!
//! Another program may take that room, and with RPS a datagram reaches its socket only after the send has returned. The
//! socket's own count of drops shows that, but not which datagram it was. So the messages of that time are named as late.
//!
//! One look serves a round, which is all that was sent between two calls of [`Overflows::judge`]. A count that has not
//! grown does not show that a message has arrived. See `journal/decisions/gateway-evidence.md`.

use std::collections::VecDeque;
use std::net::{IpAddr, SocketAddr};
use std::ops::Range;

use hawser::runtime::backlog::only;
use hawser_io::{Outgoing, ReceiveQueue, Socket};
use hawser_proto::{Footprint, Seq, Time, TimeDelta};

use super::ledger::Ledger;
use super::reader::Reader;

/// Another core has by then put a datagram from loopback into its socket.
const ARRIVES_WITHIN: TimeDelta = TimeDelta::from_millis(10);
/// The longest wait for a queue on loopback. What the socket still has in the kernel may be for another host.
const LEAVES_WITHIN: TimeDelta = TimeDelta::from_secs(4);
const FORGET_AFTER: TimeDelta = TimeDelta::from_secs(10);

/// Watches the socket at one address.
pub(super) struct Overflows {
    used_at: Time,
    to: SocketAddr,
    from: Option<IpAddr>,
    rounds: VecDeque<Round>,
    /// At the last look, the kernel still had some of what was sent.
    was_queued: bool,
}

struct Round {
    /// The ledger holds the first of each run.
    numbers: Vec<Range<Seq>>,
    is_open: bool,
    /// The socket before the first send.
    queue: ReceiveQueue,
    /// The last send, and the last time at which the kernel may have had some of them still.
    sent_at: Time,
    queued_at: Time,
}

impl Overflows {
    pub fn new(Outgoing { to, from, .. }: Outgoing<'_>, now: Time) -> Self {
        Self { used_at: now, to, from, rounds: VecDeque::new(), was_queued: false }
    }

    /// This message has been handed over in time. `queue` is the socket as it was seen before.
    pub fn add(&mut self, seq: Seq, queue: ReceiveQueue, now: Time, ledger: &mut Ledger) {
        self.used_at = now;
        if !self.rounds.back().is_some_and(|it| it.is_open && it.queue.cookie == queue.cookie) {
            let (numbers, sent_at, queued_at) = (Vec::new(), now, now);
            self.rounds.push_back(Round { numbers, is_open: true, queue, sent_at, queued_at });
        }
        let round = self.rounds.back_mut().expect("it has just been opened");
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

    /// Settles the rounds that have had the time to arrive, or all if it `is_final`. Returns whether the socket has
    /// dropped a datagram.
    pub fn judge(
        &mut self,
        socket: &Socket,
        now: Time,
        is_final: bool,
        ledger: &mut Ledger,
    ) -> bool {
        let Some(last) = self.rounds.back_mut() else { return false };
        last.is_open = false;
        let is_queued = socket.buffers().has_unsent;
        if std::mem::replace(&mut self.was_queued, is_queued) || is_queued {
            let waiting = self.rounds.iter_mut().filter(|it| now - it.sent_at < LEAVES_WITHIN);
            waiting.for_each(|it| it.queued_at = now);
        }
        let has_arrived = |it: &mut Round| is_final || now >= it.queued_at + ARRIVES_WITHIN;
        // What a later send has seen does not serve: these may still have been in a queue then.
        let (mut seen, mut has_any_dropped) = (None, false);
        while let Some(round) = self.rounds.pop_front_if(has_arrived) {
            let queue = *seen.get_or_insert_with(|| self.look(socket));
            // A socket that has closed takes its count with it, as it does what it had not read.
            let has_dropped = queue
                .is_some_and(|it| it.cookie == round.queue.cookie && it.drops != round.queue.drops);
            has_any_dropped |= has_dropped;
            for run in round.numbers {
                ledger.confirm(run.start);
                if has_dropped {
                    ledger.name_in_doubt(run);
                }
            }
        }
        has_any_dropped
    }

    /// Whether a message may still be on its way.
    pub fn is_waiting(&self) -> bool {
        !self.rounds.is_empty()
    }

    /// Whether nothing has been sent for long.
    pub fn is_stale(&self, now: Time) -> bool {
        !self.is_waiting() && now - self.used_at > FORGET_AFTER
    }

    fn look(&self, socket: &Socket) -> Option<ReceiveQueue> {
        Reader::of(socket, Outgoing { from: self.from, ..(self.to, &[][..]).into() }).queue()
    }
}

#[cfg(test)]
mod tests {
    use hawser_io::Options;

    use super::*;

    /// The first datagram waits in a queue, and finds the socket full only after the second has been sent.
    #[test]
    fn a_drop_that_comes_after_a_later_send_names_the_earlier_message_too() {
        let bind = || Socket::bind(([127, 0, 0, 1], 0).into(), &Options::default()).unwrap();
        let (socket, application, mut ledger) = (bind(), bind(), Ledger::for_test());
        let datagram = Outgoing::from((application.local_addr(), &b"hoist"[..]));
        let Some(queue) = Reader::of(&socket, datagram).queue() else {
            return hawser_testkit::skip("this kernel has no `udp_diag`");
        };
        let at = |millis| Time::default() + TimeDelta::from_millis(millis);
        let mut overflows = Overflows::new(datagram, at(0));
        overflows.add(Seq(0), queue, at(0), &mut ledger);
        assert!(!overflows.judge(&socket, at(1), false, &mut ledger));
        overflows.add(Seq(1), queue, at(20), &mut ledger);
        application.set_discarding(true).unwrap();
        socket.send_run([datagram]).unwrap();
        hawser_testkit::eventually("it is dropped", || application.buffers().drops == 1);
        assert!(overflows.judge(&socket, at(50), false, &mut ledger));
        assert_eq!((ledger.failures.late, ledger.undelivered().held_from), (2, None));
    }
}
