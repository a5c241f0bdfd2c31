//! Which of a path's packets are checked in full, although they add nothing.
//!
//! The tag of a packet's head shows that the sender wrote such a packet, and that its relay has had it. It does not show
//! that the payload is intact. A relay that spoiled the payloads would keep its path trusted until that is needed. So a few
//! are checked at random, and after one forgery all are.

use hawser_wire::crypto::Tagger;
use hawser_wire::{Time, TimeDelta};

/// The most packets in a row that are not checked. The mean is half of it.
const MOST_UNCHECKED: u8 = 63;
/// How long all are checked after a forgery.
const DISTRUST_FOR: TimeDelta = TimeDelta::from_secs(64);

/// The choice for one path.
#[derive(Debug, Default)]
pub struct SpotChecks {
    /// So many more pass before one is checked.
    unchecked: u8,
    distrusted_until: Time,
}

impl SpotChecks {
    /// Whether to check the packet with this `number`. No relay can foresee that without the path's `tagger`.
    #[inline(always)]
    pub fn pick(&mut self, now: Time, tagger: &Tagger, number: u64) -> bool {
        if self.unchecked == 0 {
            self.draw(tagger, number);
            return true;
        }
        self.unchecked -= 1;
        !self.is_trusted(now)
    }

    /// No packet's tag has a counter that ends in these eight bits.
    #[cold]
    fn draw(&mut self, tagger: &Tagger, number: u64) {
        self.unchecked = tagger.short_tag(number << 8 | 0xff, &[])[0] % (MOST_UNCHECKED + 1);
    }

    /// Call it when a source or a repair of this path is not authentic.
    pub fn distrust(&mut self, now: Time) {
        self.distrusted_until = now + DISTRUST_FOR;
    }

    /// Whether there has been no forgery lately.
    #[inline]
    pub fn is_trusted(&self, now: Time) -> bool {
        now >= self.distrusted_until
    }
}

#[cfg(test)]
mod tests {
    use hawser_wire::crypto::Secret;

    use super::*;

    #[test]
    fn one_in_32_is_checked_by_the_keys_choice_and_all_after_a_forgery() {
        let picked = |key, checks: &mut SpotChecks| {
            let tagger = Tagger::new(&Secret::new([key; 32]));
            Vec::from_iter((0..32_000).filter(|&it| checks.pick(Time::default(), &tagger, it)))
        };
        let mut checks = SpotChecks::default();
        let own = picked(1, &mut checks);
        assert!((900..1_100).contains(&own.len()) && own.windows(2).all(|it| it[1] - it[0] <= 64));
        assert!(own != picked(2, &mut SpotChecks::default()));
        checks.distrust(Time::default());
        assert_eq!(picked(1, &mut checks).len(), 32_000);
    }
}
