//! A client's own address, as its server sees it.
//!
//! An attacker whose copy of an Initial arrives first gets a cookie for an address of its own, and can pass for the
//! client's NAT (RFC 9000, section 9.3.3). A client that has an address keeps to it. One that has none, or has
//! lost it, cannot tell the true cookie from the attacker's. It takes the first and remembers the *rivals*, and
//! goes on to the next if datagrams to its address are dropped or delayed.
//!
//! A client also *checks* its address, with Initials that ask to keep the trunk. Only one that reaches the server from
//! another address gets a cookie. It does so after it has left an address that may only have been in a fade, and while
//! most datagrams are missing, since an attacker can pass the others on to an address that has changed.

use arrayvec::ArrayVec;
use hawser_wire::format::hop::ObservedAddress;
use hawser_wire::replay::LossCounters;
use hawser_wire::{TICK, Time, TimeDelta};

use super::link::Link;

/// The most addresses that are remembered.
const MAX_ADDRESSES: usize = 8;
/// An answer is a rival of a new address if it came within this time of the opening.
const RIVAL_WITHIN: TimeDelta = TimeDelta::from_millis(400);
/// For this long after a change, the rivals come before an address that is not known. An attacker could otherwise go on
/// to a new address before each verdict. Later the first answer wins, because a NAT may have changed its port.
const RIVALS_FIRST_FOR: TimeDelta = TimeDelta::from_secs(5);
/// An address that has rivals is judged for each such period.
const PERIOD: TimeDelta = TimeDelta::from_millis(100);
/// Each period adds its share of missing datagrams to the doubt, less this much (a CUSUM test). So the bursts of a path
/// that loses a tenth give no rival its turn. Nor does a cut of any length, which is a single period.
const TOLERATED_LOSS: f64 = 0.2;
const MAX_DOUBT: f64 = 3.0;
/// The same for an address with no rival. Any attacker may get its turn then, so the path must be as good as cut.
const TOLERATED_LOSS_ALONE: f64 = 0.5;

#[derive(Default)]
pub struct OwnAddress {
    /// The preferred address, and then its rivals in their turn.
    known: ArrayVec<ObservedAddress, MAX_ADDRESSES>,
    /// The addresses in the latest answers, and when each came.
    answers: ArrayVec<(ObservedAddress, Time), MAX_ADDRESSES>,
    /// Until then, an answer with another address is a rival.
    contested_until: Time,
    /// When [`RIVALS_FIRST_FOR`] ends.
    rivals_first_until: Time,
    /// The address that was left because it did not answer, and until when it is preferred if it does.
    former: Option<(ObservedAddress, Time)>,
    /// Until then no other is preferred so, or an attacker could come back again and again.
    returned_until: Time,
    next_check: Time,
    trial: Trial,
}

/// How the address in use is doing.
#[derive(Default)]
struct Trial {
    /// The trunk's counters at the start of this period, and when it may end.
    counters: LossCounters,
    until: Time,
    settle_at: Time,
    is_late: bool,
    doubt: f64,
    /// Until then it counts as failed, though it has no rival.
    failed_until: Time,
}

impl OwnAddress {
    /// Zero for an address whose cookie may be used at once. Of the others, the lowest is the best.
    pub fn rank(&self, now: Time, address: ObservedAddress) -> usize {
        if self.former(now) == Some(address) {
            return 0;
        }
        let place = self.place(address);
        if now < self.rivals_first_until { place } else { place.min(1) }
    }

    fn former(&self, now: Time) -> Option<ObservedAddress> {
        self.former.filter(|&(_, until)| now < until).map(|(address, _)| address)
    }

    /// Whether any other address is better, although the server is heard at this one.
    pub fn has_failed(&self, now: Time) -> bool {
        now < self.trial.failed_until
    }

    /// Whether an Initial is due that checks the address.
    pub fn poll_check(&mut self, now: Time) -> bool {
        let is_due = (self.former(now).is_some() || self.has_failed(now)) && now >= self.next_check;
        if is_due {
            self.next_check = now + PERIOD;
        }
        is_due
    }

    fn place(&self, address: ObservedAddress) -> usize {
        self.known.iter().position(|&it| it == address).unwrap_or(self.known.len())
    }

    /// Notes the address in an authentic CookieReply.
    pub fn note_answer(&mut self, now: Time, address: ObservedAddress) {
        self.answers.retain(|&mut (it, at)| it != address && now - at <= RIVAL_WITHIN);
        _ = self.answers.try_push((address, now));
        if now < self.contested_until {
            self.add(address);
        }
    }

    /// A trunk has opened at this address. `old_works` if the trunk before was heard to the end.
    pub fn note_opening(&mut self, now: Time, address: ObservedAddress, old_works: bool) {
        let has_failed = self.has_failed(now);
        self.trial = Trial::default();
        if self.known.first() == Some(&address) {
            return;
        }
        if self.former(now) == Some(address) {
            self.returned_until = now + RIVALS_FIRST_FOR;
        }
        let former = self.known.first().filter(|_| !has_failed && now >= self.returned_until);
        self.former = former.map(|&former| (former, now + RIVALS_FIRST_FOR));
        let old = self.known.first().copied().filter(|_| old_works);
        let mut passed_over: ArrayVec<_, MAX_ADDRESSES> =
            self.known.drain(..self.place(address)).collect();
        if self.known.is_empty() {
            passed_over.clear();
            self.known.push(address);
        }
        old.into_iter().for_each(|old| self.add(old));
        let answers = std::mem::take(&mut self.answers).into_iter();
        answers.filter(|&(_, at)| now - at <= RIVAL_WITHIN).for_each(|(it, _)| self.add(it));
        // Their answers may only have been lost, but they must not keep out an address that has answered.
        passed_over.into_iter().for_each(|it| self.add(it));
        (self.contested_until, self.rivals_first_until) =
            (now + RIVAL_WITHIN, now + RIVALS_FIRST_FOR);
    }

    fn add(&mut self, address: ObservedAddress) {
        if !self.known.contains(&address) {
            _ = self.known.try_push(address);
        }
    }

    /// Notes that the packets of a connection in the trunk come too late for its streams.
    pub fn note_late(&mut self) {
        self.trial.is_late = true;
    }

    /// Judges the address that `link` was opened at. Returns whether a rival is preferred from now on.
    pub fn tick(&mut self, now: Time, link: &mut Link) -> bool {
        let trial = &mut self.trial;
        if now < trial.settle_at {
            return false;
        }
        trial.settle_at = now + TICK / 2;
        let has_rival = self.known.len() > 1;
        if has_rival {
            link.settle();
        }
        let counters = link.counters();
        let sent = counters.next - trial.counters.next;
        if now < trial.until || sent == 0 {
            return false;
        }
        let missing = sent.saturating_sub(counters.arrived - trial.counters.arrived);
        let is_late = std::mem::take(&mut trial.is_late) && has_rival;
        let loss = if is_late { 1.0 } else { missing as f64 / sent as f64 };
        (trial.counters, trial.until) = (counters, now + PERIOD);
        let tolerated = if has_rival { TOLERATED_LOSS } else { TOLERATED_LOSS_ALONE };
        trial.doubt = (trial.doubt + loss - tolerated).max(0.0);
        if trial.doubt < MAX_DOUBT {
            return false;
        }
        trial.doubt = 0.0;
        if has_rival {
            (self.rivals_first_until, self.former) = (now + RIVALS_FIRST_FOR, None);
            self.known.rotate_left(1);
        } else {
            trial.failed_until = now + RIVAL_WITHIN;
        }
        has_rival
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    /// The true answers to a renewal may be lost, while an attacker's come.
    #[test]
    fn an_address_that_still_worked_is_the_first_rival_of_a_new_one() {
        let (old, new, other) = ([1; 18], [2; 18], [3; 18]);
        let ranks = [true, false].map(|old_works| {
            let (mut own, now) = (OwnAddress::default(), Time::default());
            own.note_opening(now, old, false);
            own.note_opening(now, new, old_works);
            own.note_answer(now, other);
            own.note_answer(now + RIVAL_WITHIN, [4; 18]);
            own.known.to_vec()
        });
        assert_eq!(ranks, [vec![new, old, other], vec![new, other]]);
    }

    #[test]
    fn an_address_that_was_left_is_preferred_once_and_not_for_long() {
        let (old, new, at) = ([1; 18], [2; 18], Time::default() + RIVALS_FIRST_FOR);
        let mut own = OwnAddress::default();
        own.note_opening(at, old, false);
        own.note_opening(at, new, false);
        assert_eq!([at, at + RIVALS_FIRST_FOR].map(|at| own.rank(at, old)), [0, 1]);
        own.note_opening(at, old, true);
        own.note_opening(at, new, false);
        assert!(own.rank(at, old) > 0 && !own.poll_check(at));
    }

    #[test]
    fn an_address_that_was_passed_over_comes_after_those_that_have_answered() {
        let (old, rival, new) = ([1; 18], [2; 18], [3; 18]);
        let (mut own, now) = (OwnAddress::default(), Time::default());
        own.note_opening(now, old, false);
        own.note_answer(now, rival);
        own.note_answer(now + RIVAL_WITHIN * 2, new);
        own.note_opening(now + RIVAL_WITHIN * 2, rival, false);
        assert_eq!(own.known[..], [rival, new, old]);
    }
}
