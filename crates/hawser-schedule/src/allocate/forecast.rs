//! How many repairs it takes to reach a miss rate, given how the paths lose packets.
//!
//! The curves are fitted to measurements (`journal/decisions/redundancy-that-sets-itself.md`). They need to
//! be right only to within a small factor, and they mostly err towards sending more.

use super::estimate::PathEstimate;
use super::ratios::MAX_RATIO;

/// Of the symbols that every path loses, staggered copies leave this share missing if bursts are
/// very short...
const STAGGERED_FLOOR: f64 = 0.2;
/// ...plus this much times the square root of the chance that a burst outlasts the window.
const STAGGERED_SLOPE: f64 = 1.8;
/// Dense repairs start to help once the window is this many times the remaining burst duration.
const DENSE_BREAK_EVEN: f64 = 3.0;

/// The repairs for each symbol that bring the miss rate down to `target`, beyond one copy on each
/// of `paths`. The first 1.0 is sent on the first path, and any more on the second.
pub fn repairs_for(paths: &[&PathEstimate], target: f64) -> f64 {
    let (first, others) = paths.split_first().expect("there is a path to forecast for");
    // Late counts as lost, except on the first path: its own repairs would be late too.
    let all_lost = first.loss * others.iter().map(|path| path.failure()).product::<f64>();
    let staggered = match others {
        [] => 1.0,
        _ => (STAGGERED_FLOOR + STAGGERED_SLOPE * persistence(first).sqrt()).min(1.0),
    };
    // One path has whole bursts to repair, where two have only the overlaps of their bursts.
    let dense = ((DENSE_BREAK_EVEN - first.window_to_burst()) * paths.len() as f64 / 2.0).exp();
    let sparse = lost_again(first) / staggered;

    // Within each of the two steps, every tenth of a repair cuts the misses by the same factor.
    let (mut miss, mut repairs) = (all_lost * staggered, 2.0 * all_lost);
    for factor in [sparse.min(dense), lost_again(others.first().unwrap_or(first)).sqrt()] {
        if miss > target {
            let factor = factor.clamp(f64::EPSILON, 1.0 - f64::EPSILON);
            repairs += ((target / miss).ln() / factor.ln()).min(1.0);
            miss *= factor;
        }
    }
    repairs.min(MAX_RATIO - 1.0)
}

/// The chance that the burst which took a source symbol still lasts at the symbol's last chance.
fn persistence(path: &PathEstimate) -> f64 {
    (-path.window_to_burst()).exp()
}

/// The chance that a symbol's last repair is lost, given that its source was.
fn lost_again(path: &PathEstimate) -> f64 {
    path.loss + (1.0 - path.loss) * persistence(path)
}

#[cfg(test)]
mod tests {
    use hawser_wire::TimeDelta;

    use super::*;

    const PATH: fn(usize, u64, f64) -> PathEstimate = PathEstimate::example;

    #[test]
    fn more_loss_longer_fades_fewer_paths_and_a_harder_target_each_cost_more() {
        let (radio, microwave) = (PATH(0, 25, 0.03), PATH(1, 40, 0.03));
        let usual = repairs_for(&[&radio, &microwave], 2e-4);
        let fading = PathEstimate { burst_left: TimeDelta::from_millis(15), ..radio };
        assert!(repairs_for(&[&PATH(0, 25, 0.05), &microwave], 2e-4) > usual);
        assert!(repairs_for(&[&fading, &microwave], 2e-4) > usual);
        assert!(repairs_for(&[&radio], 2e-4) > usual);
        assert!(repairs_for(&[&radio, &microwave], 2e-5) > usual);
    }

    #[test]
    fn a_clean_path_needs_none_and_a_hopeless_one_gets_no_more_than_two() {
        assert_eq!(repairs_for(&[&PATH(0, 8, 0.0)], 1e-4), 0.0);
        assert_eq!(repairs_for(&[&PATH(0, 50, 0.4)], 1e-4), 2.0);
    }
}
