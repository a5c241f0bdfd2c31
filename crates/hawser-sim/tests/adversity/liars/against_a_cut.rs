//! Each lie, measured against really cutting the liar's path.

use std::ops::Range;

use rayon::prelude::*;

use super::{lies, storm, turn, with_liar};
use crate::rig::*;

/// Several lies cost just as much as a cut. Over fewer seeds, chance often makes one of them seem worse.
const SEEDS: u64 = 20;
/// These are enough for a lie that costs under half as much.
const FEW_SEEDS: u64 = 4;

/// The sum of the shares missed from a second after the relay turns, or after its path is cut.
fn missed(path: usize, lie: Option<lies::Teller>, seeds: Range<u64>) -> f64 {
    let play = |seed| {
        let mut rig = with_liar(storm(seed), path);
        match lie {
            Some(lie) => turn(&mut rig, path, lie()),
            None => rig.cut_at_cranes(path, true),
        }
        let since = rig.now() + SECOND;
        rig.run(11 * SECOND);
        rig.settle();
        rig.expect_one_epoch();
        let (missed, sent) = rig.missed(since..rig.now());
        missed as f64 / sent as f64
    };
    seeds.into_par_iter().map(play).sum()
}

fn no_lie_is_worse_than_a_cut(path: usize) {
    let few_cuts = missed(path, None, 0..FEW_SEEDS);
    let cut = (few_cuts + missed(path, None, FEW_SEEDS..SEEDS)) / SEEDS as f64;
    println!("path {path}: {:6.3}% missed with the path cut", cut * 100.0);
    let mean = |lie| {
        let few = missed(path, Some(lie), 0..FEW_SEEDS);
        if few < few_cuts / 2.0 {
            return few / FEW_SEEDS as f64;
        }
        (few + missed(path, Some(lie), FEW_SEEDS..SEEDS)) / SEEDS as f64
    };
    let results: Vec<_> = lies::ALL.par_iter().map(|&(name, lie)| (name, mean(lie))).collect();
    let mut worse = Vec::new();
    for (name, missed) in results {
        println!("path {path}: {:6.3}% missed with {name}", missed * 100.0);
        // The losses fall differently in each run, so the liar is allowed a little on top of the cut.
        worse.extend((missed > cut * 1.1 + 0.0003).then_some(name));
    }
    assert!(worse.is_empty(), "worse than a cut: {worse:?}");
}

#[test]
fn no_lie_on_the_fibre_is_worse_than_cutting_it() {
    no_lie_is_worse_than_a_cut(FIBRE);
}

#[test]
fn no_lie_on_5g_is_worse_than_cutting_it() {
    no_lie_is_worse_than_a_cut(FIVE_G);
}

#[test]
#[ignore = "takes minutes; it completes the journal's table"]
fn no_lie_on_the_microwave_is_worse_than_cutting_it() {
    no_lie_is_worse_than_a_cut(MICROWAVE);
}
