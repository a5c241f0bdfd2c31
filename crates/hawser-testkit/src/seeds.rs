//! The one rule by which a test in virtual time is judged, so that none depends on a lucky seed.
//!
//! A test is played on eight seeds, and each run states its [`Figure`]s.
//!
//! - What the test asserts, which includes safety, must hold in every run.
//! - A [share](Run::share) must reach its limit over all runs together. The worst run may miss
//!   three times as much.
//! - Any [other limit](Run::at_most) must hold on the test's own seeds, and on all but one of the
//!   common seeds. That one is printed, and may be three times worse. So no seed may break a limit of zero.
//! - For a figure that an open bug spoils, a [ceiling](Figure::known_bug) takes the limit's place.
//!   It has no such factor.
//!
//! `HAWSER_SEEDS=N` plays N seeds. `journal/decisions/seeds.md` has the measurements.

use std::collections::BTreeMap;
use std::io::Write;
use std::panic::{AssertUnwindSafe, catch_unwind};
use std::{env, thread};

use rayon::prelude::*;

use crate::known_bug::message;

const SEEDS: usize = 8;
/// The seeds that follow a test's own. Never change this to make a test pass.
const FIRST_COMMON_SEED: u64 = 8_801;
/// How much worse than its limit the worst run may be. For a share, this multiplies the odds of a miss.
const WORST_FACTOR: f64 = 3.0;

/// Plays `test` on its `own` seeds and the common ones, and judges the runs.
///
/// # Panics
///
/// With every way in which the runs break the rule.
#[track_caller]
pub fn on_seeds(own: impl IntoIterator<Item = u64>, test: impl Fn(&mut Run) + Sync) {
    let runs = runs(own).into_par_iter().with_max_len(1);
    let runs: Vec<_> = runs.map(|run| run.play(&test)).collect();
    let complaints = judge(thread::current().name().unwrap_or("a test"), &runs);
    assert!(complaints.is_empty(), "{}", complaints.join("\n"));
}

/// The runs to play: those of a test's `own` seeds, and then those of the common ones.
pub fn runs(own: impl IntoIterator<Item = u64>) -> Vec<Run> {
    let own = Vec::from_iter(own);
    let count = env::var("HAWSER_SEEDS").map_or(SEEDS.max(own.len()), |count| {
        count.parse().ok().filter(|&count| count > 0).expect("HAWSER_SEEDS must be 1 or more")
    });
    let common = (FIRST_COMMON_SEED..).filter(|seed| !own.contains(seed));
    let seeds = own.iter().copied().chain(common).take(count);
    seeds.map(|seed| Run::new(seed, own.contains(&seed))).collect()
}

/// One test on one seed.
pub struct Run {
    /// The test draws all its random numbers from this.
    pub seed: u64,
    is_own: bool,
    figures: Vec<Figure>,
    panic: Option<String>,
}

impl Run {
    fn new(seed: u64, is_own: bool) -> Self {
        Self { seed, is_own, figures: Vec::new(), panic: None }
    }

    /// Plays `test`. A panic is kept for [`judge`].
    pub fn play(mut self, test: impl FnOnce(&mut Self)) -> Self {
        let panic = catch_unwind(AssertUnwindSafe(|| test(&mut self))).err();
        Self { panic: panic.map(|panic| message(&*panic).to_owned()), ..self }
    }

    /// States a share of messages that were on time, of which the runs together need `least`.
    pub fn share(&mut self, name: &str, value: f64, least: f64) -> &mut Figure {
        self.state(name, Kind::Share, value, least)
    }

    /// States a share that each run must bring to `least`, and not only the runs together.
    pub fn share_of_each_run(&mut self, name: &str, value: f64, least: f64) -> &mut Figure {
        self.state(name, Kind::ShareOfEachRun, value, least)
    }

    /// States a figure that is no share, and that each run must bring to `least`.
    pub fn at_least(&mut self, name: &str, value: f64, least: f64) -> &mut Figure {
        self.state(name, Kind::AtLeast, value, least)
    }

    /// States a figure that each run must keep within `most`.
    pub fn at_most(&mut self, name: &str, value: f64, most: f64) -> &mut Figure {
        self.state(name, Kind::AtMost, value, most)
    }

    fn state(&mut self, name: &str, kind: Kind, value: f64, limit: f64) -> &mut Figure {
        assert!(!value.is_nan(), "{name} is not a number");
        let earlier = self.figures.iter().filter(|figure| figure.name.0 == name).count();
        let name = (name.to_owned(), earlier);
        self.figures.push_mut(Figure { name, kind, value, limit, bug: None })
    }
}

/// What one run measured, and its limit.
pub struct Figure {
    /// With the number of earlier figures of that name, so that a loop's cases are judged apart.
    name: (String, usize),
    kind: Kind,
    value: f64,
    limit: f64,
    bug: Option<KnownBug>,
}

impl Figure {
    /// Expects the figure to break its limit, because the bug `id` is open. It must keep `ceiling`.
    ///
    /// Once every seed keeps the limit, the test fails until this call is removed.
    pub fn known_bug(&mut self, id: &str, ceiling: f64) -> &mut KnownBug {
        self.bug.insert(KnownBug {
            id: id.to_owned(),
            ceiling,
            worst: ceiling,
            most_seeds: None,
            spares_own_seeds: false,
        })
    }
}

/// An open bug that spoils a [`Figure`].
pub struct KnownBug {
    id: String,
    ceiling: f64,
    worst: f64,
    most_seeds: Option<usize>,
    spares_own_seeds: bool,
}

impl KnownBug {
    /// The bug breaks the limit on some seeds only: at most so many of eight.
    ///
    /// All eight may then pass by luck, so that prints a note and does not fail.
    pub fn on_at_most(&mut self, seeds: usize) -> &mut Self {
        self.most_seeds = Some(seeds);
        self
    }

    /// Where the rule lets a run break a limit, it may break the ceiling, as far as `worst`.
    pub fn at_worst(&mut self, worst: f64) -> &mut Self {
        self.worst = worst;
        self
    }

    /// The test's own seeds must keep the limit itself.
    pub fn not_on_own_seeds(&mut self) -> &mut Self {
        self.spares_own_seeds = true;
        self
    }
}

/// One figure in each run.
type Values<'a> = Vec<(&'a Run, f64)>;

#[derive(Clone, Copy, PartialEq)]
enum Kind {
    Share,
    ShareOfEachRun,
    AtLeast,
    AtMost,
}

impl Kind {
    fn failing<'a>(self, values: &Values<'a>, limit: f64) -> Vec<&'a Run> {
        let breaks = |value| if self == Self::AtMost { value > limit } else { value < limit };
        values.iter().filter(|(_, value)| breaks(*value)).map(|(run, _)| *run).collect()
    }

    /// What is [`WORST_FACTOR`] times worse than `value`.
    fn much_worse_than(self, value: f64) -> f64 {
        match self {
            Self::Share | Self::ShareOfEachRun => value / (value + WORST_FACTOR * (1.0 - value)),
            Self::AtLeast => value / WORST_FACTOR,
            Self::AtMost => value * WORST_FACTOR,
        }
    }

    /// How the `values` break the rule for this `limit`, if they do. No run may break `worst`.
    fn fault(self, values: &Values, limit: f64, worst: f64) -> Option<String> {
        let (runs, failing) = (values.len(), self.failing(values, limit));
        if self == Self::Share {
            // Differences are exact near the limit, so runs that just reach it also do so together.
            let margin = values.iter().map(|(_, value)| value - limit).sum::<f64>() / runs as f64;
            if runs >= SEEDS && margin < 0.0 {
                return Some(format!("is {:.6} over all seeds, below {limit}", limit + margin));
            }
        } else if failing.iter().any(|run| run.is_own) || failing.len() > runs.div_ceil(SEEDS) {
            return Some(format!("breaks {limit} on its own seed, or on several"));
        }
        self.failing(values, worst).first().map(|_| format!("breaks {worst:.6} on the worst seed"))
    }
}

/// Every way in which the `runs` of one `test` break the rule.
///
/// Fewer than eight runs say too little about a share over all seeds, or about a fix.
pub fn judge(test: &str, runs: &[Run]) -> Vec<String> {
    let mut complaints = Vec::new();
    let mut figures = BTreeMap::<_, (&Figure, Values)>::new();
    for run in runs {
        let seed = run.seed;
        complaints.extend(run.panic.iter().map(|it| format!("{test}, on seed {seed}: {it}")));
        for figure in &run.figures {
            figures.entry(&figure.name).or_insert((figure, Vec::new())).1.push((run, figure.value));
        }
    }
    for ((name, _), (figure, values)) in figures {
        let name = format!("{test}: {name}");
        let rounded = values.iter().map(|(run, value)| (run.seed, (value * 1e6).round() / 1e6));
        let by_seed = BTreeMap::from_iter(rounded);
        if !figure.kind.failing(&values, figure.limit).is_empty() {
            println!("{name}, with a limit of {}: {by_seed:?}", figure.limit);
        }
        let fault = fault(&name, figure, &values);
        complaints.extend(fault.map(|fault| format!("{name} {fault}. By seed: {by_seed:?}")));
    }
    complaints
}

fn fault(name: &str, Figure { kind, limit, bug, .. }: &Figure, values: &Values) -> Option<String> {
    let (runs, failing) = (values.len(), kind.failing(values, *limit).len());
    let broken = format!("breaks {limit} on {failing} of {runs} seeds");
    let Some(KnownBug { id, ceiling, worst, most_seeds, spares_own_seeds }) = bug else {
        if failing > 0 && *kind != Kind::Share {
            note(&format!("{name} {broken}"));
        }
        return kind.fault(values, *limit, kind.much_worse_than(*limit));
    };
    let has_spread = most_seeds.is_some_and(|most| failing > most * runs.div_ceil(SEEDS));
    let on_own = *spares_own_seeds && kind.failing(values, *limit).iter().any(|run| run.is_own);
    let on_own = on_own.then(|| format!("breaks {limit} on its own seed"));
    if let Some(fault) =
        kind.fault(values, *ceiling, *worst).or(has_spread.then_some(broken)).or(on_own)
    {
        return Some(format!("{fault}, which is worse than the open bug {id}"));
    }
    if failing == 0 && runs >= SEEDS {
        match most_seeds {
            None => return Some(format!("passes on every seed, so remove its ceiling for {id}")),
            Some(_) => note(&format!("{name} passes on all {runs} seeds. Is {id} fixed?")),
        }
    }
    let worse =
        Vec::from_iter(values.iter().map(|&(run, value)| (run, kind.much_worse_than(value))));
    let is_far = *ceiling > 0.0 && kind.failing(&worse, *ceiling).is_empty();
    (is_far && failing > 0 && runs >= SEEDS)
        .then(|| format!("is far better than {ceiling}, so tighten the ceiling for {id}"))
}

/// The test harness would hide what `eprintln!` prints in a test that passes.
fn note(text: &str) {
    if !cfg!(test) {
        std::io::stderr().write_all(format!("NOTE {text}\n").as_bytes()).ok();
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    /// Whether eight runs pass. From the test's own seed on they have these `values`, and then the `rest`.
    fn passes(values: &[f64], rest: f64, test: impl Fn(&mut Run, f64)) -> bool {
        let value = |seed| values.get(seed as usize).copied().unwrap_or(rest);
        let runs = (0..8).map(|seed| Run::new(seed, seed == 0).play(|run| test(run, value(seed))));
        judge("a test of the rule", &Vec::from_iter(runs)).is_empty()
    }

    #[test]
    fn a_share_is_judged_over_all_seeds_and_on_the_worst() {
        let test = |run: &mut Run, value| _ = run.share("x", value, 0.999);
        assert!(passes(&[], 0.999, test) && passes(&[0.9971, 0.9971], 1.0, test));
        assert!(!passes(&[0.9989], 0.999, test) && !passes(&[0.997], 1.0, test));
    }

    #[test]
    fn a_share_of_one_allows_no_miss_and_a_low_one_still_limits_the_worst_seed() {
        assert!(!passes(&[0.999_999], 1.0, |run, value| _ = run.share("x", value, 1.0)));
        assert!(!passes(&[0.2], 1.0, |run, value| _ = run.share("x", value, 0.5)));
    }

    #[test]
    fn an_assertion_must_hold_in_every_run() {
        assert!(!passes(&[0.0, 1.0], 0.0, |_, breaches| assert!(breaches == 0.0)));
        assert!(!passes(&[0.0, f64::NAN], 0.0, |run, value| _ = run.at_most("x", value, 1.0)));
    }

    #[test]
    fn only_one_common_seed_may_break_another_limit() {
        let tests: [fn(&mut Run, f64); 2] = [
            |run, value| _ = run.at_most("x", value, 4.0),
            |run, value| _ = run.at_least("x", 1.0 / value, 0.25),
        ];
        for test in tests {
            assert!(passes(&[], 4.0, test) && passes(&[1.0, 11.9], 1.0, test));
            for values in [&[4.1][..], &[1.0, 4.1, 4.1], &[1.0, 12.1]] {
                assert!(!passes(values, 1.0, test), "{values:?}");
            }
        }
    }

    #[test]
    fn a_good_case_does_not_make_up_for_a_bad_one_of_the_same_name() {
        assert!(!passes(&[], 0.9985, |run, value| {
            run.share("x", 1.0, 0.999);
            run.share("x", value, 0.999);
        }));
    }

    #[test]
    fn a_known_bug_may_not_get_worse_and_is_fixed_when_every_seed_passes() {
        let test = |run: &mut Run, value| _ = run.share("x", value, 0.999).known_bug("Z1", 0.99);
        assert!(passes(&[], 0.99, test) && passes(&[0.995], 1.0, test));
        assert!(!passes(&[], 0.989, test) && !passes(&[0.989], 1.0, test));
        assert!(!passes(&[], 0.999, test));
    }

    #[test]
    fn no_seed_may_break_a_limit_of_zero() {
        assert!(!passes(&[0.0, 1.0], 0.0, |run, value| _ = run.at_most("x", value, 0.0)));
    }

    #[test]
    fn a_share_of_each_run_may_miss_three_times_as_much_on_one_common_seed() {
        let test = |run: &mut Run, value| _ = run.share_of_each_run("x", value, 0.999);
        assert!(passes(&[1.0, 0.9971], 1.0, test));
        for values in [&[0.9989][..], &[1.0, 0.997], &[1.0, 0.9989, 0.9989]] {
            assert!(!passes(values, 1.0, test), "{values:?}");
        }
    }

    #[test]
    fn a_run_may_break_a_ceiling_only_as_far_as_is_stated() {
        let test = |run: &mut Run, value| _ = run.at_most("x", value, 5.0).known_bug("Z1", 9.0);
        assert!(!passes(&[9.0, 9.1], 9.0, test));
        let test = |run: &mut Run, value| {
            run.at_most("x", value, 5.0).known_bug("Z1", 9.0).at_worst(10.0);
        };
        assert!(passes(&[9.0, 10.0], 9.0, test));
        assert!(!passes(&[9.0, 10.1], 9.0, test) && !passes(&[9.0, 10.0, 10.0], 9.0, test));
    }

    #[test]
    fn a_bug_of_common_seeds_leaves_the_own_seed_its_limit() {
        let test = |run: &mut Run, value| {
            run.share("x", value, 0.999).known_bug("Z1", 0.99).not_on_own_seeds();
        };
        assert!(passes(&[1.0], 0.99, test) && !passes(&[0.998], 0.99, test));
    }

    #[test]
    fn a_ceiling_must_follow_a_bug_that_has_become_much_smaller() {
        let test = |run: &mut Run, value| _ = run.at_most("x", value, 0.0).known_bug("Z1", 10.0);
        assert!(passes(&[4.0], 0.0, test) && !passes(&[], 3.0, test));
    }

    #[test]
    fn a_bug_of_some_seeds_may_hide_but_not_spread() {
        let test = |run: &mut Run, value| {
            run.at_most("x", value, 5.0).known_bug("Z1", 9.0).on_at_most(2);
        };
        assert!(passes(&[], 0.0, test) && passes(&[9.0; 2], 0.0, test));
        assert!(!passes(&[6.0; 3], 0.0, test) && !passes(&[9.1], 0.0, test));
    }

    #[test]
    fn a_known_bug_excuses_nothing_else() {
        assert!(!passes(&[7.0], 6.0, |run, value| {
            run.at_most("x", value, 5.0).known_bug("Z1", 9.0);
            assert!(value < 7.0, "wrong bytes");
        }));
    }
}
