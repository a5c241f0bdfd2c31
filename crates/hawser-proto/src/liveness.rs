//! Whether the other end is alive now.
//!
//! An authentic packet is not enough. A hop needs no key to hold packets and release them slowly,
//! long after their writer has died. So each packet is dated by the timestamp inside it. Its
//! *staleness* is how much longer it took than the quickest packet that the other end has sent.

use crate::{LINK_DOWN_AFTER, MAX_DRIFT_PPM, Time, TimeDelta};

#[derive(Debug)]
pub struct Liveness {
    /// A staler packet is too old to be of use, and does not show that the link is up.
    max_staleness: TimeDelta,
    /// The least arrival time less timestamp, in nanoseconds, and when it was last updated. It is
    /// the quickest one-way delay plus the offset between the two clocks.
    quickest: Option<(i64, Time)>,
    alive_at: Time,
    heard_at: Time,
}

impl Liveness {
    pub fn new(now: Time, deadline: TimeDelta) -> Self {
        let max_staleness = deadline + LINK_DOWN_AFTER;
        Self { max_staleness, quickest: None, alive_at: now, heard_at: now }
    }

    /// Takes in a control frame with the other end's `timestamp`. If the frame answers something
    /// from this end, `not_before` is the local time of that, so that a jump of the other end's
    /// clock does not make it seem dead for ever.
    pub fn handle_control(&mut self, now: Time, timestamp: Time, not_before: Option<Time>) {
        let drifted = |(quickest, at): (i64, Time)| {
            quickest.saturating_add_unsigned((now - at).as_nanos() / (1_000_000 / MAX_DRIFT_PPM))
        };
        let known = self.quickest.map_or(i64::MAX, drifted);
        let proven = not_before.map_or(i64::MIN, |time| time.nanos_after(timestamp));
        self.quickest = Some((known.max(proven).min(now.nanos_after(timestamp)), now));
        self.handle_packet(now, timestamp);
    }

    /// Takes in any packet that the other end wrote at `timestamp` or later.
    pub fn handle_packet(&mut self, now: Time, timestamp: Time) {
        let Some((quickest, _)) = self.quickest else { return };
        let staleness = TimeDelta::between_nanos(quickest, now.nanos_after(timestamp));
        self.alive_at = self.alive_at.max(now - staleness);
        if staleness <= self.max_staleness {
            self.heard_at = now;
        }
    }

    /// When the newest packet would have arrived over the quickest path. No hop can move this past
    /// the other end's death, so it decides when that end may be replaced.
    pub fn alive_at(&self) -> Time {
        self.alive_at
    }

    /// When a packet last arrived that was new enough to be of use. This decides whether the link
    /// is reported as up, also when only a slow path is left.
    pub fn heard_at(&self) -> Time {
        self.heard_at
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    fn at(millis: u64) -> Time {
        Time::default() + TimeDelta::from_millis(millis)
    }

    #[test]
    fn a_held_packet_is_no_sign_of_life_unless_it_proves_that_the_clock_jumped() {
        let mut liveness = Liveness::new(at(0), TimeDelta::from_millis(60));
        liveness.handle_control(at(10_000), at(70_000), None);
        liveness.handle_control(at(13_000), at(70_020), None);
        assert!(liveness.alive_at() < at(10_025));
        assert_eq!(liveness.heard_at(), at(10_000));

        liveness.handle_control(at(14_000), at(70_040), Some(at(13_980)));
        assert_eq!((liveness.alive_at(), liveness.heard_at()), (at(13_980), at(14_000)));
    }
}
