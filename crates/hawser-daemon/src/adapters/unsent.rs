//! Messages for an application on another host, which may still be in this host's kernel.
//!
//! While that host or its router does not answer ARP or neighbour discovery, a send succeeds all the same. The
//! kernel holds the datagram for up to three seconds, and then sends it or drops it. Nothing can take it back. So
//! such a message is named as late or as lost when the wait ends, and no more are sent behind it. It is lost only if
//! the kernel is seen to have given up. In doubt it is late.

use std::net::IpAddr;

use hawser::now;
use hawser::runtime::backlog::{StreamEvent, only};
use hawser::stats::Failures;
use hawser_io::{Neighbour, NextHop};
use hawser_proto::{Seq, Time, TimeDelta};

/// How long a socket has unsent datagrams before the kernel is asked why, and between two such questions. A
/// neighbour on a cable answers sooner. Whatever is sent in this time may arrive seconds late.
const ASK_AFTER: TimeDelta = TimeDelta::from_millis(10);
/// Where many are held, each asks less often, so that together they ask once in this time.
const ASK_SPACING: TimeDelta = TimeDelta::from_millis(1);

/// One look at each of several [`Unsent`] that share a socket or a destination.
pub(super) struct Round {
    ask_after: TimeDelta,
    /// When a held one was found to have unsent datagrams still. The others' wait has then not ended either.
    waited_at: Option<Time>,
}

impl Round {
    /// `held` is how many of them are held.
    pub fn new(held: usize) -> Self {
        Self { ask_after: ASK_AFTER.max(ASK_SPACING * held as u64), waited_at: None }
    }
}

/// What one socket has sent to one address, since it last had nothing waiting.
#[derive(Default)]
pub(super) struct Unsent {
    /// Each with its `valid_until`.
    messages: Vec<(Seq, Time)>,
    ask_at: Time,
    looked_at: Time,
    held_for: Option<Neighbour>,
}

impl Unsent {
    /// Whether the kernel was waiting for the next hop at the last [`look`](Self::look). Send nothing then.
    pub fn is_held(&self) -> bool {
        self.held_for.is_some()
    }

    /// Takes note of a message that the kernel has taken, and that has not been reported.
    pub fn note(&mut self, to: IpAddr, seq: Seq, valid_until: Time) {
        if to.is_loopback() {
            return;
        }
        if self.messages.is_empty() {
            self.ask_at = now() + ASK_AFTER;
        }
        self.messages.push((seq, valid_until));
    }

    /// Call it before each send, and periodically. If a wait has ended, it returns the messages that the kernel has
    /// dropped, or may have sent late.
    ///
    /// The two functions ask the kernel about the socket, and about the way to the destination.
    pub fn look(
        &mut self,
        round: &mut Round,
        has_unsent: impl FnOnce() -> bool,
        next_hop: impl FnOnce() -> NextHop,
    ) -> Vec<StreamEvent> {
        let is_recent = round.waited_at.is_some_and(|at| at - self.looked_at < ASK_AFTER);
        let can_skip = if self.is_held() { is_recent } else { self.messages.is_empty() };
        if can_skip {
            return Vec::new();
        }
        let has_unsent = has_unsent();
        self.looked_at = now();
        if has_unsent && self.is_held() {
            round.waited_at = Some(self.looked_at);
        }
        if has_unsent && self.looked_at < self.ask_at {
            return Vec::new();
        }
        let hop = if has_unsent || self.is_held() { next_hop() } else { NextHop::Known };
        if has_unsent && let NextHop::Resolving(neighbour) = hop {
            self.held_for.get_or_insert(neighbour);
            self.ask_at = now() + round.ask_after;
            return Vec::new();
        }
        let (held_for, now) = (self.held_for.take(), now());
        let event = |(seq, valid_until)| match hop {
            NextHop::Known => (now > valid_until).then(|| StreamEvent::Late(only(seq))),
            NextHop::Failed(it) if Some(it) == held_for => Some(StreamEvent::lost(only(seq))),
            _ => Some(StreamEvent::Late(only(seq))),
        };
        self.messages.drain(..).filter(|_| held_for.is_some()).filter_map(event).collect()
    }

    /// Nothing can be named once its epoch has ended. So this names all that is held as late, which it may be.
    pub fn end_epoch(&mut self) -> Vec<StreamEvent> {
        let held = self.messages.drain(..).filter(|_| self.held_for.is_some());
        held.map(|(seq, _)| StreamEvent::Late(only(seq))).collect()
    }
}

/// Counts one of the events that [`Unsent`] gives.
pub(super) fn count(event: &StreamEvent, failures: &mut Failures) {
    match event {
        StreamEvent::Late(_) => failures.late += 1,
        _ => failures.lost += 1,
    }
}

#[cfg(test)]
mod tests {
    use std::net::Ipv4Addr;

    use super::*;

    const ROUTER: Neighbour =
        Neighbour { interface: 2, address: IpAddr::V4(Ipv4Addr::new(10, 9, 0, 2)) };

    /// It holds one message, whose deadline is far off.
    fn held() -> Unsent {
        let mut unsent = Unsent::default();
        unsent.note(ROUTER.address, Seq(0), now() + TimeDelta::from_secs(100));
        unsent.ask_at = now();
        unsent.look(&mut Round::new(0), || true, || NextHop::Resolving(ROUTER));
        assert!(unsent.is_held());
        unsent
    }

    fn verdict(hop: NextHop) -> Vec<StreamEvent> {
        held().look(&mut Round::new(1), || false, || hop)
    }

    #[test]
    fn a_held_message_is_lost_only_if_its_own_neighbour_has_failed() {
        assert_eq!(verdict(NextHop::Failed(ROUTER)), [StreamEvent::lost(only(Seq(0)))]);
        let twin = Neighbour { interface: 3, ..ROUTER };
        for doubt in [NextHop::Unknown, NextHop::Resolving(ROUTER), NextHop::Failed(twin)] {
            assert_eq!(verdict(doubt), [StreamEvent::Late(only(Seq(0)))], "{doubt:?}");
        }
    }

    /// The bounds grow with the time that has passed, so a slow machine cannot exceed them.
    #[test]
    fn many_held_flows_ask_the_kernel_little_and_are_all_named_at_once() {
        const FLOWS: usize = 256;
        let mut flows = Vec::from_iter((0..FLOWS).map(|_| held()));
        let (start, mut rounds, mut looks, mut questions) = (now(), 0, 0, 0);
        while now() - start < TimeDelta::from_millis(300) {
            let mut round = Round::new(FLOWS);
            for flow in &mut flows {
                let has_unsent = || {
                    looks += 1;
                    true
                };
                let next_hop = || {
                    questions += 1;
                    NextHop::Resolving(ROUTER)
                };
                assert!(flow.look(&mut round, has_unsent, next_hop).is_empty());
            }
            rounds += 1;
        }
        let millis = (now() - start).as_nanos() as usize / 1_000_000 + 1;
        assert!(questions <= FLOWS + millis, "{questions} questions in {millis} ms");
        assert!(looks <= rounds + FLOWS * (millis / 10 + 2), "{looks} looks in {rounds} rounds");

        let mut round = Round::new(FLOWS);
        for flow in &mut flows {
            assert_eq!(flow.look(&mut round, || false, || NextHop::Failed(ROUTER)).len(), 1);
        }
    }

    #[test]
    fn a_host_that_is_slow_to_answer_costs_no_message_that_has_time_left() {
        let is_held = held().is_held();
        hawser_testkit::known_bug("T21", "refused", || assert!(!is_held, "the next is refused"));
    }

    /// The kernel has given up, and another socket has made it ask again, with success, before the next look.
    #[test]
    fn a_message_that_was_dropped_just_before_its_host_came_back_is_named() {
        let events = verdict(NextHop::Known);
        hawser_testkit::known_bug("T21", "no line", || assert!(!events.is_empty(), "no line"));
    }

    /// The host is absent, and the epoch ends before the first question to the kernel is due.
    #[test]
    fn a_message_that_begins_to_wait_just_before_its_epoch_ends_is_named() {
        let mut unsent = Unsent::default();
        unsent.note(ROUTER.address, Seq(0), now() + TimeDelta::from_millis(60));
        // However slow this machine is, it is not due yet.
        unsent.ask_at = now() + TimeDelta::from_secs(100);
        let mut events = unsent.look(&mut Round::new(0), || true, || NextHop::Resolving(ROUTER));
        events.extend(unsent.end_epoch());
        hawser_testkit::known_bug("T21", "no line", || assert!(!events.is_empty(), "no line"));
    }

    /// The kernel's queue for a neighbour has 212,992 bytes by default, and drops its oldest.
    #[test]
    fn what_overflows_the_kernels_queue_is_named_though_the_host_answers_in_time() {
        // A key frame of 200 messages of 1,200 bytes, which is more than that.
        let mut unsent = Unsent::default();
        for seq in 0..200 {
            unsent.note(ROUTER.address, Seq(seq), now() + TimeDelta::from_secs(100));
        }
        unsent.ask_at = now();
        let mut events = unsent.look(&mut Round::new(0), || true, || NextHop::Resolving(ROUTER));
        assert!(unsent.is_held());
        events.extend(unsent.look(&mut Round::new(1), || false, || NextHop::Known));
        hawser_testkit::known_bug("T21", "no line", || assert!(!events.is_empty(), "no line"));
    }
}
