//! Letting a slower path's echo confirm deliveries.
//!
//! It cannot come up to the bound, but a pause would show against that path's own best echo. So it counts as higher by
//! the path's *handicap*, which is how much longer its way back is than the quickest. A handicap that is too great would
//! hide a pause for good. So it is not the difference of two paths' best echoes, which may have a pause between them. It
//! grows only by an echo with higher samples both before and after it.

use hawser_wire::format::control::Echo;
use hawser_wire::{Time, TimeDelta};

use super::ClockBound;
use super::offset::{Offset, TOLERANCE};
use super::recheck::PATIENCE;

/// A path whose echoes are further behind another's than this may be cut.
const LATELY: TimeDelta = TimeDelta::from_millis(100);

impl ClockBound {
    /// What may be added to a new echo, whose own lower bound is `direct`.
    pub(super) fn handicap(&mut self, now: Time, echo: Echo, direct: Offset) -> Offset {
        let (samples, claim) = (&self.paths[echo.path], self.claim_in_use(echo.path));
        let trusted = samples.trusted(now, 0);
        // The echo has the claim in it, so a sample that was set aside must have it too.
        let own = trusted.map_or(direct, |it| direct.max(it + claim));
        let below = |bound: Option<Offset>| bound.map_or(0, |it| (it - own).max(0));
        let most = below(self.highest_trusted(now));
        let mut handicap = samples.handicap.min(most);
        if handicap < most && own - direct <= samples.jitter.range().max(TOLERANCE) {
            handicap = below(self.shown_around(now, echo)).clamp(handicap, most);
        }

        let samples = &mut self.paths[echo.path];
        if echo.left >= self.stepped_at {
            samples.handicap = handicap;
        }
        let may_restore = now - self.stepped_at <= PATIENCE;
        let usual = if may_restore { samples.sampled(now, 0) } else { trusted };
        if Some(direct - claim - TOLERANCE) > usual {
            samples.quickened = echo.left.max(samples.quickened);
        }
        // A way back that has just become quicker could cover a pause.
        if samples.quickened <= self.recheck.checked_until() { handicap } else { 0 }
    }

    /// This path's heartbeats have fallen, so its way back may have become quicker too. If a path with no handicap is heard,
    /// the check is left to that.
    pub(super) fn doubt_handicap(&mut self, now: Time, path: usize) {
        let since = self.paths[path].echoed.map(|it| it.at - LATELY);
        if self.paths.iter().any(|it| it.handicap == 0 && it.echoed.map(|it| it.at) >= since) {
            self.paths[path].quickened = now;
        }
    }

    /// The lower bound that samples have shown both before this echo's and after it.
    fn shown_around(&self, now: Time, echo: Echo) -> Option<Offset> {
        let before = self.history.bound_for(echo.arrived).or(self.lower)?.as_lower(now);
        let after = self.paths.iter().enumerate().filter_map(|(path, it)| {
            Some(it.echoed.filter(|it| it.at >= echo.left)?.as_lower(now) + self.claim_in_use(path))
        });
        Some(before.min(after.max()?))
    }
}
