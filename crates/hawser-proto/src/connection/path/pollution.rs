//! Defence against pollution attacks, in which a relay sends false recoded packets.
//!
//! A false equation never causes wrong data, because a symbol decoded from it fails authentication.
//! But it corrupts the true equations that the decoder combined it with. So the receiver keeps the
//! sender's repairs in a reserve to add them again, and each path's
//! [`PollutionCheck`] quarantines a relay whose packet is proved false.

use hawser_wire::{Time, TimeDelta};

/// Duration of the first quarantine. It doubles with each further false packet.
const FIRST_QUARANTINE: TimeDelta = TimeDelta::from_secs(4);
/// The longest quarantine. For the same time after a suspicion or a quarantine, every packet is sampled.
/// After that, the quarantine duration is reset.
const SUSPECT_FOR: TimeDelta = TimeDelta::from_secs(64);
/// At other times one packet in this many is sampled. That finds a relay that sends many false
/// packets before one of them is needed for decoding.
const SAMPLE_EVERY: u32 = 16;
/// The most samples of one stream that wait for verification. This bounds the work that a relay can
/// cause. Samples that name a silent stream's future symbols wait for ever, so streams share no places.
const MAX_SAMPLES: usize = 8;
/// After verifying this many symbols, the other samples wait for the next tick. Each one is
/// multiplied in full, so this is about 50 microseconds at an MTU of 1,400.
const SYMBOLS_PER_TICK: u64 = 512;

/// What a decoder can say about a sample.
pub enum Audit {
    /// It includes a symbol that is still missing.
    Pending,
    Checked {
        is_true: bool,
        symbols: u64,
    },
}

/// Decides whether to accept one path's recoded packets.
#[derive(Debug, Default)]
pub struct PollutionCheck {
    quarantined_until: Time,
    quarantine_for: TimeDelta,
    sample_all_until: Time,
    unchecked: u32,
    /// Equations that wait for verification, each with its stream's tag. A useful equation includes
    /// a missing symbol, so it can only be verified after that symbol is known.
    samples: Vec<(u8, Vec<u8>)>,
}

impl PollutionCheck {
    pub fn is_quarantined(&self, now: Time) -> bool {
        now < self.quarantined_until
    }

    /// Keeps an equation for verification, if it is selected as a sample.
    pub fn sample(&mut self, now: Time, stream: u8, equation: &[u8]) {
        self.unchecked = (self.unchecked + 1) % SAMPLE_EVERY;
        let waiting = || self.samples.iter().filter(|(tag, _)| *tag == stream).count();
        if (now < self.sample_all_until || self.unchecked == 0) && waiting() < MAX_SAMPLES {
            self.samples.push((stream, equation.to_vec()));
        }
    }

    /// Verifies the samples whose symbols are now all known. Returns whether all were true. `audit`
    /// gives `None` for a sample that can no longer be checked.
    pub fn verify_samples(&mut self, mut audit: impl FnMut(u8, &[u8]) -> Option<Audit>) -> bool {
        let (mut all_true, mut work) = (true, 0);
        self.samples.retain(|(stream, equation)| {
            work >= SYMBOLS_PER_TICK
                || match audit(*stream, equation) {
                    Some(Audit::Pending) => true,
                    Some(Audit::Checked { is_true, symbols }) => {
                        (all_true, work) = (all_true && is_true, work + symbols);
                        false
                    }
                    None => false,
                }
        });
        all_true
    }

    /// Records that this path and another both contributed to a false symbol. That only increases
    /// sampling. If it caused a quarantine, a malicious relay could get an honest one quarantined.
    pub fn suspect(&mut self, now: Time) {
        self.sample_all_until = self.sample_all_until.max(now + SUSPECT_FOR);
    }

    /// Quarantines the path after a proven false packet. Returns whether a new quarantine began.
    pub fn quarantine(&mut self, now: Time) -> bool {
        let is_new = !self.is_quarantined(now);
        let earlier =
            if now < self.sample_all_until { self.quarantine_for } else { TimeDelta::ZERO };
        self.quarantine_for = (earlier * 2).clamp(FIRST_QUARANTINE, SUSPECT_FOR);
        self.quarantined_until = now + self.quarantine_for;
        self.sample_all_until = self.quarantined_until + SUSPECT_FOR;
        is_new
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn samples_that_wait_for_a_silent_stream_do_not_shield_another_streams_false_equations() {
        let (now, mut check) = (Time::default(), PollutionCheck::default());
        let (silent, busy) = (0, 1);
        (0..1_000).for_each(|_| check.sample(now, silent, &[]));
        (0..SAMPLE_EVERY).for_each(|_| check.sample(now, busy, &[]));
        let falsehood = || Audit::Checked { is_true: false, symbols: 1 };
        let audit =
            |stream, _: &[u8]| Some(if stream == busy { falsehood() } else { Audit::Pending });
        assert!(!check.verify_samples(audit));
    }
}
