//! Each lie, measured against really cutting the liar's path.

use super::{lies, storm, turn, with_liar};
use crate::rig::*;

/// The share missed from a second after the relay turns, or after its path is cut.
fn missed(path: usize, lie: Option<lies::Teller>, seeds: u64) -> f64 {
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
    (0..seeds).map(play).sum::<f64>() / seeds as f64
}

/// The losses fall differently in each run, so the liar is allowed `chance` on top of the cut.
fn no_lie_is_worse_than_a_cut(path: usize, seeds: u64, chance: f64) {
    let cut = missed(path, None, seeds);
    println!("path {path}: {:6.3}% missed with the path cut", cut * 100.0);
    let results = std::thread::scope(|scope| {
        let play = |&(name, lie)| (name, scope.spawn(move || missed(path, Some(lie), seeds)));
        let runs = Vec::from_iter(lies::ALL.iter().map(play));
        Vec::from_iter(runs.into_iter().map(|(name, run)| (name, run.join().unwrap())))
    });
    let mut worse = Vec::new();
    for (name, missed) in results {
        println!("path {path}: {:6.3}% missed with {name}", missed * 100.0);
        worse.extend((missed > cut * 1.1 + chance).then_some(name));
    }
    assert!(worse.is_empty(), "worse than a cut: {worse:?}");
}

#[test]
fn no_lie_on_the_fibre_is_worse_than_cutting_it() {
    no_lie_is_worse_than_a_cut(FIBRE, 4, 0.0003);
}

#[test]
fn no_lie_on_5g_is_worse_than_cutting_it() {
    no_lie_is_worse_than_a_cut(FIVE_G, 4, 0.0003);
}

#[test]
#[ignore = "takes minutes; it makes the journal's table"]
fn no_lie_on_any_path_is_worse_than_a_cut_over_more_seeds() {
    for path in [FIBRE, FIVE_G, MICROWAVE] {
        no_lie_is_worse_than_a_cut(path, 10, 0.0003);
    }
}
