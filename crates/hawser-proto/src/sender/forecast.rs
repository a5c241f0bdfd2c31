//! How many messages would miss, from how the paths have been losing.
//!
//! The curve is fitted to measurements (`journal/redundancy-that-sets-itself.md`). It needs to be
//! right only to within a small factor, and mostly errs towards sending more.

use super::plan::Outlook;

/// The repairs for each symbol, beyond one chance on each of `paths`, that should bring the share
/// of misses down to `target`. The first 1.0 goes on the first path, and any more on the second.
pub fn repairs_for(paths: &[&Outlook], target: f64) -> f64 {
    let (first, others) = paths.split_first().expect("there is a path to forecast for");
    let all_lost: f64 = paths.iter().map(|path| path.loss).product();
    // Staggering mends most short coincidences by itself, and few long ones.
    let staggered =
        if others.is_empty() { 1.0 } else { (0.2 + 1.8 * persistence(first).sqrt()).min(1.0) };
    // Dense repairs do better the more bursts a window could hold. Alone, a path has whole bursts
    // to mend, where two have only their overlaps.
    let dense = ((3.0 - first.bursts_in_reach()) * paths.len() as f64 / 2.0).exp();
    let dealt = lost_again(first) / staggered;

    // Within each of the two steps, every tenth of a repair cuts the misses by the same factor.
    let (mut miss, mut repairs) = (all_lost * staggered, 2.0 * all_lost);
    for factor in [dealt.min(dense), lost_again(others.first().unwrap_or(first)).sqrt()] {
        if miss > target {
            let factor = factor.clamp(1e-9, 0.9);
            repairs += ((target / miss).ln() / factor.ln()).min(1.0);
            miss *= factor;
        }
    }
    repairs.min(2.0)
}

/// The chance that a burst which takes a source still lasts at that symbol's last chance.
fn persistence(path: &Outlook) -> f64 {
    (-path.bursts_in_reach()).exp()
}

fn lost_again(path: &Outlook) -> f64 {
    path.loss + (1.0 - path.loss) * persistence(path)
}

#[cfg(test)]
mod tests {
    use super::super::plan::tests::path;
    use super::*;
    use crate::TimeDelta;

    #[test]
    fn more_loss_longer_fades_fewer_paths_and_a_harder_target_each_cost_more() {
        let (radio, microwave) = (path(0, 25, 0.03), path(1, 40, 0.03));
        let usual = repairs_for(&[&radio, &microwave], 2e-4);
        let fading = Outlook { burst_left: TimeDelta::from_millis(15), ..radio };
        assert!(repairs_for(&[&path(0, 25, 0.05), &microwave], 2e-4) > usual);
        assert!(repairs_for(&[&fading, &microwave], 2e-4) > usual);
        assert!(repairs_for(&[&radio], 2e-4) > usual);
        assert!(repairs_for(&[&radio, &microwave], 2e-5) > usual);
    }

    #[test]
    fn a_clean_path_needs_none_and_a_hopeless_one_gets_no_more_than_two() {
        assert_eq!(repairs_for(&[&path(0, 8, 0.0)], 1e-4), 0.0);
        assert_eq!(repairs_for(&[&path(0, 50, 0.4)], 1e-4), 2.0);
    }
}
