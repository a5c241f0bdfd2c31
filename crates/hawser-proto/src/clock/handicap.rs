//! Letting a slower path's echo confirm deliveries.
//!
//! It cannot come up to the bound, but a pause would show against that path's own best echo. So it counts as higher by
//! the path's *handicap*, which is how much longer its way back is than the quickest. A handicap that is too great would
//! hide a pause for good. So it is not the difference of two paths' best echoes, which may have a pause between them. It
//! grows only while the path is as quick as ever, by an echo with higher samples both before and after it.

use hawser_wire::Time;
use hawser_wire::format::control::Echo;

use super::ClockBound;
use super::offset::{Offset, TOLERANCE};
use super::queues::PATIENCE;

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
        let [forward, back] = samples.jitter.map(|it| it.range().max(TOLERANCE));
        let has_risen = trusted.is_some_and(|it| own - claim - it > back);
        if (has_risen || self.check.is_near_a_pause(now))
            && let Some(shown) = self.shown_by_others(now, echo.path)
        {
            // Its route may have become shorter by as much as a pause, which only the other paths can show.
            handicap = handicap.min(below(Some(shown)));
        }
        if handicap < most && own - direct <= back && samples.min_rtt.excess(own - claim) <= forward
        {
            handicap = below(self.shown_around(now, echo)).clamp(handicap, most);
        }
        if echo.left >= self.stepped_at {
            self.paths[echo.path].handicap = handicap;
        }
        handicap
    }

    /// The most that the last echoes of the other paths count as. One that needs a handicap itself gets its jitter too.
    fn shown_by_others(&self, now: Time, path: usize) -> Option<Offset> {
        let others = self.paths.iter().enumerate().filter(|it| it.0 != path);
        let shown = others.filter_map(|(path, it)| {
            let echoed = it.echoed.filter(|it| now - it.at <= PATIENCE)?.as_lower(now);
            let jitter = it.jitter[1].range().min(it.handicap);
            Some(echoed + self.claim_in_use(path) + it.handicap + jitter)
        });
        shown.max()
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
