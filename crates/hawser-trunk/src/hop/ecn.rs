//! Validates ECN on one hop, as QUIC does (RFC 9000, section 13.4.2).
//!
//! Some networks drop what is ECN-capable, some clear the field, and some mark everything as congested. On all of
//! them, no datagram arrives ECN-capable and unmarked. So each side asks for just that, for as long as the trunk lasts.
//!
//! Others drop only a part, as when one link of a bundle does. So under heavy loss with no marks, the receiver stops
//! confirming ECN. If the loss then ends, it stays so.

use std::ops::RangeInclusive;

use hawser_wire::replay::LossCounters;
use hawser_wire::{Envelope, Time, TimeDelta};

/// A mark is believed for this long after an unmarked datagram. A queue that marks for longer shows in the delay.
const TRUST_FOR: TimeDelta = TimeDelta::from_secs(1);
/// ECN is given up after this many Acks in a row that cover ECN-capable datagrams, and have seen none.
const MAX_FAILURES: u32 = 3;
/// The time between the first two tests. It is longer than [`TRUST_FOR`], so that each one that passes gets an Ack.
const TEST_INTERVAL: TimeDelta = TimeDelta::from_millis(1_200);
const MAX_DOUBLINGS: u32 = 5;
/// Loss is measured over at least so long, and so many datagrams.
const WINDOW: (TimeDelta, u64) = (TimeDelta::from_millis(500), 200);
/// Loss is heavy from this share on, in so many bursts. A fade is one burst.
const HEAVY_LOSS: (f64, u64) = (0.1, 20);
/// ECN was to blame if the loss falls to this part without it. It is then not confirmed for so long.
const CURED_AT: f64 = 0.33;
const REFUSE_FOR: TimeDelta = TimeDelta::from_secs(3_600);

/// Decides which datagrams leave ECN-capable.
#[derive(Debug, Default)]
pub struct EcnSender {
    is_valid: bool,
    /// The packet numbers from the first to the last ECN-capable datagram that no Ack has covered.
    unacked: Option<RangeInclusive<u64>>,
    failures: u32,
    tests: u32,
    test_at: Time,
}

impl EcnSender {
    pub fn is_valid(&self) -> bool {
        self.is_valid
    }

    /// A test has no symbols, so its loss costs no message. Afterwards only datagrams with symbols are ECN-capable,
    /// so the others still bring Acks if the network begins to drop those.
    #[inline]
    pub fn marks(&mut self, now: Time, number: u64, has_symbols: bool) -> bool {
        let is_test = !self.is_valid && !has_symbols && now >= self.test_at;
        if is_test {
            self.test_at = now + TEST_INTERVAL * (1 << self.tests);
            self.tests = MAX_DOUBLINGS.min(self.tests + 1);
        }
        let marks = is_test || (self.is_valid && has_symbols);
        if marks {
            self.unacked = Some(self.unacked.as_ref().map_or(number, |it| *it.start())..=number);
        }
        marks
    }

    pub fn handle_ack(&mut self, newest: u64, has_seen_ecn: bool) {
        let covered = self.unacked.take_if(|it| *it.start() <= newest);
        if let Some(covered) = &covered {
            self.unacked = Some(newest + 1..=*covered.end()).filter(|rest| !rest.is_empty());
        }
        if has_seen_ecn {
            (self.is_valid, self.failures, self.tests) = (true, 0, 0);
        } else if covered.is_some() && self.is_valid {
            self.failures += 1;
            self.is_valid = self.failures < MAX_FAILURES;
        }
    }
}

/// Decides which marks to believe, and whether to confirm ECN.
#[derive(Debug, Default)]
pub struct EcnReceiver {
    trusted_until: Time,
    window: Window,
    /// While ECN is off on trial: the loss with it, and whether the first window has passed, in which the sender stops.
    trial: Option<(f64, bool)>,
    /// How many trials have cleared ECN, and when the next may begin.
    trials: u32,
    trial_at: Time,
    refused_until: Time,
}

#[derive(Debug, Default)]
struct Window {
    from: Time,
    counters: LossCounters,
    gaps: u64,
    has_marks: bool,
}

impl EcnReceiver {
    /// Whether an Ack may say that ECN has arrived. Call it for each, with the counters of what the trunk has received.
    pub fn confirms(&mut self, now: Time, counters: LossCounters) -> bool {
        let Window { from, counters: first, gaps, has_marks } = self.window;
        let missing = counters.missing.saturating_sub(first.missing);
        let all = missing + counters.arrived.saturating_sub(first.arrived);
        if now - from >= WINDOW.0 && all >= WINDOW.1 {
            self.window = Window { from: now, counters, ..Window::default() };
            let loss = missing as f64 / all as f64;
            let is_heavy = loss >= HEAVY_LOSS.0 && gaps >= HEAVY_LOSS.1;
            match self.trial.take() {
                Some((before, false)) => self.trial = Some((before, true)),
                Some((before, true)) if loss <= before * CURED_AT => {
                    self.refused_until = now + REFUSE_FOR
                }
                Some(_) => {
                    self.trials = MAX_DOUBLINGS.min(self.trials + 1);
                    self.trial_at = now + TEST_INTERVAL * (8 << self.trials);
                }
                None => {
                    let is_due =
                        self.is_trusted(now) && now >= self.trial_at.max(self.refused_until);
                    self.trial = (is_heavy && !has_marks && is_due).then_some((loss, false));
                }
            }
        }
        self.trial.is_none() && now >= self.refused_until
    }

    pub fn is_trusted(&self, now: Time) -> bool {
        now < self.trusted_until
    }

    /// Returns whether the datagram is ECN-capable, or has a mark that is believed.
    #[inline]
    pub fn handle_datagram(&mut self, now: Time, envelope: &Envelope, ends_gap: bool) -> bool {
        self.window.gaps += u64::from(ends_gap);
        if envelope.ecn_capable {
            self.trusted_until = now + TRUST_FOR;
        }
        self.window.has_marks |= envelope.congested;
        (envelope.ecn_capable || envelope.congested) && self.is_trusted(now)
    }
}

#[cfg(test)]
mod tests {
    use hawser_wire::Received;

    use super::*;

    /// Sends a datagram each millisecond, of which every twentieth has no symbols and brings an Ack. Returns how many of
    /// those from 5 to 15 s were ECN-capable.
    fn capable(is_lost: impl Fn(u64, bool) -> bool) -> usize {
        let (mut sender, mut receiver) = (EcnSender::default(), EcnReceiver::default());
        let (mut counters, mut has_seen, mut capable) = (LossCounters::default(), false, 0);
        for number in 0..15_000 {
            let (now, has_symbols) =
                (Time::default() + TimeDelta::from_millis(number), number % 20 > 0);
            let ecn_capable = sender.marks(now, number, has_symbols);
            capable += usize::from(ecn_capable && number >= 5_000);
            if is_lost(number, ecn_capable) {
                counters.missing += 1;
                continue;
            }
            counters.arrived += 1;
            let ends_gap = std::mem::replace(&mut counters.next, number + 1) < number;
            let plain = Received::new(([192, 0, 2, 1], 1).into(), now, &[]).envelope;
            has_seen |= receiver.handle_datagram(now, &Envelope { ecn_capable, ..plain }, ends_gap);
            if !has_symbols {
                sender.handle_ack(
                    number,
                    receiver.confirms(now, counters) & std::mem::take(&mut has_seen),
                );
            }
        }
        capable
    }

    #[test]
    fn ecn_is_given_up_for_a_loss_that_ends_without_it_and_for_no_other() {
        for links in [2, 4, 8] {
            assert!(capable(|number, is_capable| is_capable && number % links == 1) < 5);
            assert_eq!(capable(|number, _| number % links == 1), 9_500);
        }
    }
}
