//! Validates ECN on one hop, as QUIC does (RFC 9000, section 13.4.2).
//!
//! Some networks drop what is ECN-capable, some clear the field, and some mark everything as congested. On all of
//! them, no datagram arrives ECN-capable and unmarked. So each side asks for just that, for as long as the trunk lasts.

use std::ops::RangeInclusive;

use hawser_wire::{Envelope, Time, TimeDelta};

/// A mark is believed for this long after an unmarked datagram. A queue that marks for longer shows in the delay.
const TRUST_FOR: TimeDelta = TimeDelta::from_secs(1);
/// ECN is given up after this many Acks in a row that cover ECN-capable datagrams, and have seen none.
const MAX_FAILURES: u32 = 3;
/// The time between the first two tests. It is longer than [`TRUST_FOR`], so that each one that passes gets an Ack.
const TEST_INTERVAL: TimeDelta = TimeDelta::from_millis(1_200);
const MAX_DOUBLINGS: u32 = 5;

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

/// Decides which marks to believe.
#[derive(Debug, Default)]
pub struct EcnReceiver {
    trusted_until: Time,
}

impl EcnReceiver {
    pub fn is_trusted(&self, now: Time) -> bool {
        now < self.trusted_until
    }

    /// Returns whether the datagram is ECN-capable, or has a mark that is believed.
    pub fn handle_datagram(&mut self, now: Time, envelope: &Envelope) -> bool {
        if envelope.ecn_capable {
            self.trusted_until = now + TRUST_FOR;
        }
        (envelope.ecn_capable || envelope.congested) && self.is_trusted(now)
    }
}
