//! The best simple family that the search found, with one knob for its cost.

use crate::{Lane, PathRule, Rule, Shape, Sizes, Tap, World};

/// The lag of a last chance: later still, and a queue or jitter would often waste it.
const LATE: f64 = 0.86;
/// The same for plain repeats, which come in whole frames and so queue for longer.
const LATE_PLAIN: f64 = 0.8;

/// Sources on the quickest path, with `extra` (0 to 1) late repairs for each large symbol; and on
/// each other path one repair for each symbol, mixing the newest with one about to expire there.
///
/// On two paths a console's wire ratio is about `2.23 + 1.1 * extra`.
pub fn ladder(world: &World, extra: f64) -> Rule {
    let small = |lag| Lane { sizes: Sizes::Small, ..Lane::plain(1.0, lag) };
    let mut quickest = vec![Lane::plain(1.0, 0.0), small(LATE_PLAIN)];
    // Between two rungs, a share of the symbols is on each.
    let (upper, lower) = match extra {
        ..=0.333 => (3, None),
        ..=0.5 => (2, Some(3)),
        _ => (1, Some(2)),
    };
    let lower_rate = lower.map_or(0.0, |hands| 1.0 / hands as f64);
    let share = ((extra - lower_rate) / (1.0 / upper as f64 - lower_rate)).clamp(0.0, 1.0);
    quickest.push(interleaved(upper, (0.0, share)));
    quickest.extend(lower.map(|hands| interleaved(hands, (share, 1.0))));

    // The old tap's greatest lag lies beyond the horizon: it rides along and never forces a repair.
    let taps = vec![tap(0.0, 0.05), tap(0.7, 0.5)];
    let staggered = Lane { sizes: Sizes::Large, stripe: None, rate: 1.0, shape: Shape::Taps(taps) };
    let path = |lanes| PathRule { lanes, ..PathRule::default() };
    let mut paths = vec![path(vec![small(0.0), staggered]); world.paths.len()];
    paths[0] = path(quickest);
    Rule { paths, hold_ms: 0.0 }
}

/// Sends each large symbol once more, `hands` at a time, their ages evenly spaced up to [`LATE`].
fn interleaved(hands: usize, stripe: (f64, f64)) -> Lane {
    let hand = |index: usize| {
        let lags = match hands - index {
            1 if hands == 1 => tap(LATE_PLAIN, 0.02),
            1 => tap(LATE, 0.02),
            _ => tap(LATE * (index + 1) as f64 / hands as f64 - 0.18, 0.37),
        };
        Tap { hand: Some((index, hands)), ..lags }
    };
    let shape = Shape::Taps((0..hands).map(hand).collect());
    Lane { sizes: Sizes::Large, stripe: Some(stripe), rate: 1.0 / hands as f64, shape }
}

fn tap(least: f64, slack: f64) -> Tap {
    Tap { least, slack, ..Tap::default() }
}
