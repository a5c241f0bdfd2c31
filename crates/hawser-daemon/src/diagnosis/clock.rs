//! Whether a receiver's clock uncertainty makes a path useless. See `docs/clocks.md`.
//!
//! This takes each path to be about as fast in both directions. That is good enough for a warning,
//! and nothing is delivered on the strength of it.

use hawser::stats::ClockSettings;
use hawser_proto::{ConnectionStats, TimeDelta};

/// A path needs this much of the deadline to be left, to carry a repair in time.
const MARGIN: TimeDelta = TimeDelta::from_millis(2);
/// A smaller error in the clock bound is not worth naming as the cause.
const NEGLIGIBLE: TimeDelta = TimeDelta::from_millis(5);

/// Whether path `index` meets the deadline, but its delay by the clock bound does not, either now or
/// once the fastest path has been cut for long.
pub(super) fn is_too_uncertain(
    settings: ClockSettings,
    stats: &ConnectionStats,
    index: usize,
) -> bool {
    let path = &stats.paths[index].recv;
    let Some(uncertainty) = stats.clock_uncertainty.filter(|_| path.heard) else { return false };
    // The uncertainty is a round trip, and the bound is too high by the return half of it.
    let error = uncertainty / 2;
    let growth = growth_after_a_cut(settings, stats, uncertainty);
    let is_useful = |delay| delay + MARGIN < settings.deadline;
    error + growth > NEGLIGIBLE && is_useful(path.delay - error) && !is_useful(path.delay + growth)
}

/// How much the clock bound would rise if the second fastest path became the fastest return path.
fn growth_after_a_cut(
    settings: ClockSettings,
    stats: &ConnectionStats,
    uncertainty: TimeDelta,
) -> TimeDelta {
    // While both ends' claims are in use, the uncertainty is at most twice their sum.
    let is_in_use = |error| uncertainty <= error * 4 + NEGLIGIBLE;
    if settings.has_min_delays || settings.clock_error.is_some_and(is_in_use) {
        return TimeDelta::ZERO;
    }
    let heard = stats.paths.iter().filter(|path| path.recv.heard);
    let mut delays = Vec::from_iter(heard.map(|path| path.recv.delay));
    delays.sort_unstable();
    delays.first_chunk().map_or(TimeDelta::ZERO, |&[fastest, second]| second - fastest)
}

#[cfg(test)]
mod tests {
    use hawser_proto::{PathStats, RecvPathStats};

    use super::*;

    /// The paths that are named, given their delays by the clock bound. Zero is a silent path.
    fn named(settings: ClockSettings, uncertainty_ms: u64, delays_ms: [u64; 3]) -> Vec<usize> {
        let path = |ms| {
            let delay = TimeDelta::from_millis(ms);
            let recv = RecvPathStats { heard: ms > 0, delay, ..Default::default() };
            PathStats { recv, ..Default::default() }
        };
        let stats = ConnectionStats {
            clock_uncertainty: Some(TimeDelta::from_millis(uncertainty_ms)),
            paths: delays_ms.map(path).into(),
            ..Default::default()
        };
        (0..3).filter(|&index| is_too_uncertain(settings, &stats, index)).collect()
    }

    #[test]
    fn a_path_is_named_only_if_the_clocks_are_to_blame() {
        let deadline = TimeDelta::from_millis(60);
        let none = ClockSettings { deadline, has_min_delays: false, clock_error: None };
        let delays = ClockSettings { has_min_delays: true, ..none };
        let ptp = ClockSettings { clock_error: Some(TimeDelta::from_micros(100)), ..none };

        assert_eq!(named(none, 16, [16, 33, 48]), [2], "paths of 8, 25 and 40 ms");
        assert_eq!(named(none, 50, [0, 50, 65]), [1, 2], "the same, long after a cut");
        assert_eq!(named(ptp, 16, [16, 33, 48]), [2], "only one end makes the claim");
        assert_eq!(named(delays, 46, [0, 48, 63]), [2], "the stated delays are far too low");

        assert_eq!(named(delays, 1, [8, 25, 40]), [0; 0]);
        assert_eq!(named(ptp, 1, [8, 25, 40]), [0; 0]);
        assert_eq!(named(none, 4, [4, 12, 22]), [0; 0], "all paths are fast");
        assert_eq!(named(none, 16, [16, 33, 98]), [0; 0], "the third is too slow with any clocks");
    }
}
