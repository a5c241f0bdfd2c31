//! Which of a path's packets count as arrived when they are shed.
//!
//! The header of such a packet is not authenticated. A relay that could have them all believed would drop the data,
//! send junk in its place, and keep its path trusted. So a packet counts only under a new number, a few are
//! authenticated at random, and one forgery ends the trust.

use hawser_wire::crypto::Entropy;
use hawser_wire::replay::ReplayWindow;
use hawser_wire::{LINK_DOWN_AFTER, Time, TimeDelta};

/// The most packets that are believed in a row. The mean is half of it.
const MOST_BELIEVED: u64 = 63;
/// How long none is believed after a forgery.
const DISTRUST_FOR: TimeDelta = TimeDelta::from_secs(64);

#[derive(Debug, Default)]
pub struct ShedPackets {
    /// The numbers of those that were believed, and that no gap has shown yet. Ascending.
    believed: Vec<u64>,
    /// When the last of them arrived.
    last_arrived: Time,
    /// How many more are believed before one is authenticated.
    to_believe: u64,
    distrusted_until: Time,
}

/// What becomes of a packet that is shed.
#[derive(Clone, Copy, PartialEq, Eq)]
pub enum Claim {
    Believed,
    /// It counts if it is authentic.
    ToCheck,
    /// It is a copy, or too late to count, or its path is not trusted.
    Ignored,
}

impl ShedPackets {
    /// Takes in a packet that `arrived` then, and claims this `number`.
    pub fn claim(
        &mut self,
        (number, arrived): (u64, Time),
        window: &ReplayWindow,
        entropy: &mut Entropy,
    ) -> Claim {
        self.expire(arrived);
        if !self.is_trusted(arrived) || !window.would_count(number) {
            Claim::Ignored
        } else if number < self.believed.last().map_or(window.counters().next, |last| last + 1) {
            Claim::ToCheck
        } else if self.to_believe == 0 {
            self.to_believe = entropy.u64() % (MOST_BELIEVED + 1);
            Claim::ToCheck
        } else {
            self.believed.push(number);
            (self.to_believe, self.last_arrived) = (self.to_believe - 1, arrived);
            Claim::Believed
        }
    }

    /// Counts those as arrived that the window's last packet has skipped. If a socket `has_overflowed` there by
    /// this end's fault, so does the rest of the gap, but for one. The path may have lost some of it.
    #[inline]
    pub fn excuse_gap(&mut self, arrived: Time, window: &mut ReplayWindow, has_overflowed: bool) {
        if self.believed.is_empty() && !has_overflowed {
            return;
        }
        self.expire(arrived);
        let dropped = if has_overflowed && self.is_trusted(arrived) {
            window.gap().saturating_sub(1)
        } else {
            0
        };
        let next = window.counters().next;
        let passed = self.believed.partition_point(|&number| number < next);
        let skipped = self.believed.drain(..passed).filter(|&number| number + 1 < next);
        match dropped {
            0 => window.excuse(skipped),
            _ => _ = window.excuse_gap(dropped.max(skipped.count() as u64)),
        }
    }

    /// Whether a packet with this number has been believed, and no gap has shown it yet.
    pub fn has_believed(&self, number: u64) -> bool {
        self.believed.binary_search(&number).is_ok()
    }

    /// Call it when a source or a repair of this path is not authentic.
    pub fn distrust(&mut self, now: Time) {
        self.believed.clear();
        self.distrusted_until = now + DISTRUST_FOR;
    }

    pub fn is_trusted(&self, now: Time) -> bool {
        now >= self.distrusted_until
    }

    /// A relay must not save them up to hide later losses.
    fn expire(&mut self, now: Time) {
        if now - self.last_arrived > LINK_DOWN_AFTER {
            self.believed.clear();
        }
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    /// How many of ten skipped numbers are missing, if four packets were shed so long before.
    fn missing_after(millis: u64) -> u64 {
        let (mut window, mut entropy) = (ReplayWindow::new(0), Entropy::new([0; 32]));
        let (mut shed, at) = (ShedPackets { to_believe: 4, ..Default::default() }, Time::default());
        window.record(0);
        (1..=4).for_each(|number| _ = shed.claim((number, at), &window, &mut entropy));
        window.record(11);
        shed.excuse_gap(at + TimeDelta::from_millis(millis), &mut window, false);
        window.counters().missing
    }

    #[test]
    fn shed_packets_excuse_only_as_many_losses_and_only_for_a_short_time() {
        assert_eq!([20, 200].map(missing_after), [6, 10]);
    }

    #[test]
    fn a_packet_that_is_believed_and_then_read_counts_once() {
        let (mut window, mut entropy) = (ReplayWindow::new(0), Entropy::new([0; 32]));
        let (mut shed, at) = (ShedPackets { to_believe: 2, ..Default::default() }, Time::default());
        window.record(0);
        [2, 4].into_iter().for_each(|number| _ = shed.claim((number, at), &window, &mut entropy));
        for number in [2, 4] {
            window.record(number);
            shed.excuse_gap(at, &mut window, false);
        }
        assert_eq!(window.counters().missing, 2);
    }

    #[test]
    fn a_reordered_packet_beside_one_that_is_shed_is_no_loss_and_a_copy_of_that_hides_none() {
        let (mut window, mut entropy) = (ReplayWindow::new(0), Entropy::new([0; 32]));
        let (mut shed, at) = (ShedPackets { to_believe: 1, ..Default::default() }, Time::default());
        window.record(0);
        shed.claim((2, at), &window, &mut entropy);
        let missing = [4, 2, 1, 3].map(|number| {
            window.record(number);
            shed.excuse_gap(at, &mut window, false);
            window.counters().missing
        });
        assert_eq!((missing, window.counters().arrived), ([2, 2, 1, 0], 5));
    }

    #[test]
    fn an_overflow_excuses_nothing_after_a_forgery() {
        let (mut window, mut shed) = (ReplayWindow::new(0), ShedPackets::default());
        shed.distrust(Time::default());
        [0, 11].into_iter().for_each(|number| window.record(number));
        shed.excuse_gap(Time::default(), &mut window, true);
        assert_eq!(window.counters().missing, 10);
    }
}
