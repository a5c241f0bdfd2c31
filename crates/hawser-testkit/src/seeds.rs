//! The one rule by which a test in virtual time is judged, so that none depends on a lucky seed.
//!
//! A test is played on eight seeds, and each run states its [`Figure`]s.
//!
//! - What the test asserts, which includes safety, must hold in every run.
//! - A [share](Run::share) must reach its limit over all runs together. The worst run may miss
//!   three times as much.
//! - Any [other limit](Run::at_most) must hold on the test's own seeds, and on all but one of the
//!   common seeds. That one is printed, and may be three times worse. So no seed may break a limit of zero.
//! - A figure with [no limit](Run::no_worse), or one that an [open bug](Figure::open_bug) spoils, may
//!   not be really worse than in the record, which an earlier build made on many seeds.
//!
//! `crates/hawser-sim/README.md` has the variables that choose other seeds or write the record.
//! `journal/decisions/seeds.md` and `comparison.md` have the measurements.

mod breaks;
mod compare;
mod record;
mod statistics;

use std::cell::Cell;
use std::collections::BTreeMap;
use std::io::Write;
use std::panic::{AssertUnwindSafe, catch_unwind};
use std::{env, thread};

use rayon::prelude::*;

use self::breaks::Breaks;
use self::compare::Comparison;
use self::record::RECORD;
use self::statistics::Shift;
use crate::known_bug::message;

const SEEDS: usize = 8;
/// So many are played to settle a doubt, unless the record has fewer: such a test is costly.
const SEEDS_IN_DOUBT: usize = 32;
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
    thread_local!(static CALLS: Cell<usize> = const { Cell::new(0) });
    CALLS.set(CALLS.get() + 1);
    let name = numbered(thread::current().name().unwrap_or("a test"), CALLS.get());
    let complaints = play(&name, own, test).complaints;
    assert!(complaints.is_empty(), "{}", complaints.join("\n"));
}

/// What came of one test on its seeds.
#[derive(Default)]
pub struct Verdict {
    /// Every way in which the runs break the rule.
    pub complaints: Vec<String>,
    /// Each figure with no limit, against the record.
    shifts: Vec<(String, Shift)>,
    /// How often a limit broke that luck can break, and how often the record leads one to expect that.
    breaks: [f64; 2],
}

/// The same as [`on_seeds`], for one of many tests that are judged [together](worse_together).
pub fn play(
    name: &str,
    own: impl IntoIterator<Item = u64>,
    test: impl Fn(&mut Run) + Sync,
) -> Verdict {
    let own = Vec::from_iter(own);
    let recorded = RECORD.get(name).cloned().unwrap_or_default();
    let count = variable("HAWSER_SEEDS").map(|count| count as usize);
    if env::var_os("HAWSER_RECORD").is_none() {
        return play_against(&recorded, name, &own, count.unwrap_or(SEEDS.max(own.len())), &test);
    }
    let count = count.or(recorded_runs(name)).unwrap_or(SEEDS_IN_DOUBT);
    let runs = play_all(runs(&own).take(count), &test);
    let kept = by_figure(&runs).into_iter().filter(|(_, stated)| {
        stated.iter().any(|(_, it)| it.is_compared() || it.kind.breaks(it.value, it.limit))
    });
    let values = |stated: Stated| stated.iter().map(|(_, figure)| figure.value).collect();
    record::write(name, kept.map(|(name, stated)| (name.to_owned(), values(stated))).collect());
    Verdict { complaints: panics(name, &runs), ..Verdict::default() }
}

fn play_against(
    recorded: &record::Figures,
    name: &str,
    own: &[u64],
    count: usize,
    test: &(impl Fn(&mut Run) + Sync),
) -> Verdict {
    let mut runs = play_all(runs(own).take(count), test);
    let mut verdict =
        Verdict { complaints: judge_limits(name, &runs, recorded), ..Verdict::default() };
    let mut wanted = count;
    for (figure, stated) in by_figure(&runs) {
        if let Some(breaks) = Breaks::of(&stated, recorded) {
            verdict.breaks[0] += breaks.count();
            verdict.breaks[1] += breaks.expected();
            if breaks.count() > 0.0 {
                wanted = wanted.max(SEEDS_IN_DOUBT);
            }
        }
        let Some(old) = recorded.get(figure).filter(|_| stated[0].1.is_compared()) else {
            continue;
        };
        if count >= SEEDS && comparison(&stated, old).is_in_doubt() {
            wanted = wanted.max(SEEDS_IN_DOUBT.min(old.len()));
        }
        if let Kind::NoWorse { .. } = stated[0].1.kind {
            let new = Vec::from_iter(stated.iter().map(|(_, figure)| figure.value));
            verdict.shifts.push((figure.to_owned(), Shift::between(&new, old)));
        }
    }
    runs.extend(play_all(self::runs(own).take(wanted).skip(count), test));
    verdict.complaints.extend(panics(name, &runs));
    verdict.complaints.extend(judge_by_record(name, &runs, recorded));
    verdict
}

/// Says so, if the figures whose names end in `suffix` have together grown by more than the share `slack`,
/// and by more than luck.
pub fn worse_together(verdicts: &[Verdict], suffix: &str, slack: f64) -> Option<String> {
    let shifts = verdicts.iter().flat_map(|verdict| &verdict.shifts);
    let shifts = shifts.filter(|(name, _)| name.ends_with(suffix)).map(|(_, shift)| *shift);
    let Shift { mean, variance } = Shift::mean_of(&Vec::from_iter(shifts));
    let most = slack + 4.0 * variance.sqrt();
    let [grown, allowed] = [mean, most].map(|log| 100.0 * log.exp_m1());
    let text = format!("all together: {suffix} is {grown:+.2}%, where {allowed:+.2}% is allowed");
    println!("{text}");
    (mean > most).then_some(text)
}

/// Says so, if the limits that [luck can break](Figure::may_break_by_luck) together broke really more often
/// than in the record.
pub fn more_breaks_together(verdicts: &[Verdict]) -> Option<String> {
    let [count, expected] = [0, 1].map(|at| verdicts.iter().map(|it| it.breaks[at]).sum::<f64>());
    let most = expected + 4.0 * expected.sqrt() + 2.0;
    let text = format!("all together: {count} limits broke, where luck explains {most:.1}");
    println!("{text}");
    (count > most).then_some(text)
}

/// How many runs of a test the record has. A costly test has few.
pub fn recorded_runs(name: &str) -> Option<usize> {
    RECORD.get(name).map(record::runs)
}

/// The tests that the record has.
pub fn recorded_tests() -> impl Iterator<Item = &'static String> {
    RECORD.keys()
}

/// Tells the cases of a loop apart.
fn numbered(name: &str, number: usize) -> String {
    if number == 1 { name.to_owned() } else { format!("{name} #{number}") }
}

fn variable(name: &str) -> Option<u64> {
    let number = env::var(name).ok()?.parse().ok().filter(|&number| number > 0);
    Some(number.unwrap_or_else(|| panic!("{name} must be 1 or more")))
}

/// The runs of a test's `own` seeds, and then those of the common ones.
fn runs(own: &[u64]) -> impl Iterator<Item = Run> {
    let shift = variable("HAWSER_SHIFT").unwrap_or(0);
    let common = (FIRST_COMMON_SEED..).filter(|seed| !own.contains(seed));
    let seeds = own.iter().copied().chain(common);
    seeds.map(move |seed| Run::new(seed.wrapping_add(shift), own.contains(&seed)))
}

fn play_all(runs: impl Iterator<Item = Run>, test: &(impl Fn(&mut Run) + Sync)) -> Vec<Run> {
    Vec::from_iter(runs).into_par_iter().with_max_len(1).map(|run| run.play(test)).collect()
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

    /// Plays `test`. A panic is kept.
    fn play(mut self, test: impl FnOnce(&mut Self)) -> Self {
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

    /// States a figure that has no limit, and of which less is better, down to zero. Once `slack` is
    /// taken off, it may not be really worse than in the record.
    pub fn no_worse(&mut self, name: &str, value: f64, slack: f64) {
        self.state(name, Kind::NoWorse { slack }, value, f64::INFINITY);
    }

    fn state(&mut self, name: &str, kind: Kind, value: f64, limit: f64) -> &mut Figure {
        assert!(!value.is_nan(), "{name} is not a number");
        let names = (1..).map(|number| numbered(name, number));
        let mut free = names.filter(|name| self.figures.iter().all(|it| it.name != *name));
        let name = free.next().unwrap();
        self.figures.push_mut(Figure {
            name,
            kind,
            value,
            limit,
            open_bug: None,
            may_break_by_luck: false,
        })
    }
}

/// What one run measured, and its limit.
pub struct Figure {
    /// With a number, unless it is the run's first of that name.
    name: String,
    kind: Kind,
    value: f64,
    limit: f64,
    open_bug: Option<String>,
    may_break_by_luck: bool,
}

impl Figure {
    /// Expects the figure to break its limit, because the bug `id` is open. The record takes the limit's
    /// place, and must show the bug.
    ///
    /// Once the figure keeps its limit by more than luck, the test fails until this call is removed.
    pub fn open_bug(&mut self, id: &str) {
        self.open_bug = Some(id.to_owned());
    }

    /// Lets a run break the limit, unless that happens really more often than in the record. This is for a
    /// limit that a test has set itself, and never for a promise.
    pub fn may_break_by_luck(&mut self) {
        self.may_break_by_luck = true;
    }

    fn is_compared(&self) -> bool {
        self.open_bug.is_some() || matches!(self.kind, Kind::NoWorse { .. })
    }
}

/// One figure in each run.
type Values<'a> = Vec<(&'a Run, f64)>;
/// One figure as each run stated it.
type Stated<'a> = Vec<(&'a Run, &'a Figure)>;

#[derive(Clone, Copy, PartialEq)]
enum Kind {
    Share,
    ShareOfEachRun,
    AtLeast,
    AtMost,
    NoWorse { slack: f64 },
}

impl Kind {
    /// Turns a value so that higher is worse, or back again.
    fn turned(self, value: f64) -> f64 {
        if matches!(self, Self::AtMost | Self::NoWorse { .. }) { value } else { -value }
    }

    fn breaks(self, value: f64, limit: f64) -> bool {
        self.turned(value) > self.turned(limit)
    }

    fn failing<'a>(self, values: &Values<'a>, limit: f64) -> Vec<&'a Run> {
        values.iter().filter(|(_, value)| self.breaks(*value, limit)).map(|(run, _)| *run).collect()
    }

    /// What is [`WORST_FACTOR`] times worse than `value`.
    fn much_worse_than(self, value: f64) -> f64 {
        match self {
            Self::Share | Self::ShareOfEachRun => value / (value + WORST_FACTOR * (1.0 - value)),
            Self::AtLeast => value / WORST_FACTOR,
            Self::AtMost | Self::NoWorse { .. } => value * WORST_FACTOR,
        }
    }

    /// How the `values` break the rule for this `limit`, if they do.
    fn fault(self, values: &Values, limit: f64) -> Option<String> {
        let worst = self.much_worse_than(limit);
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

fn panics(test: &str, runs: &[Run]) -> Vec<String> {
    let panics = runs.iter().filter_map(|run| Some((run.seed, run.panic.as_ref()?)));
    panics.map(|(seed, panic)| format!("{test}, on seed {seed}: {panic}")).collect()
}

fn by_figure(runs: &[Run]) -> BTreeMap<&str, Stated<'_>> {
    let mut figures = BTreeMap::<_, Stated>::new();
    for run in runs {
        for figure in &run.figures {
            figures.entry(&*figure.name).or_default().push((run, figure));
        }
    }
    figures
}

fn by_seed(stated: &Stated) -> String {
    let rounded = stated.iter().map(|(run, it)| (run.seed, (it.value * 1e6).round() / 1e6));
    format!("By seed: {:?}", BTreeMap::from_iter(rounded))
}

fn comparison<'a>(stated: &Stated<'a>, recorded: &[f64]) -> Comparison<'a> {
    Comparison::new(&Vec::from_iter(stated.iter().map(|(_, figure)| *figure)), recorded)
}

/// Fewer than eight runs say too little about a share over all seeds.
fn judge_limits(test: &str, runs: &[Run], recorded: &record::Figures) -> Vec<String> {
    let mut complaints = Vec::new();
    for (name, stated) in by_figure(runs) {
        let figure @ &Figure { kind, limit, .. } = stated[0].1;
        let values = Values::from_iter(stated.iter().map(|(run, figure)| (*run, figure.value)));
        let (title, by_seed) = (format!("{test}: {name}"), by_seed(&stated));
        let failing = kind.failing(&values, limit).len();
        if failing > 0 {
            println!("{title}, with a limit of {limit}. {by_seed}");
        }
        if figure.is_compared() || Breaks::of(&stated, recorded).is_some() {
            continue;
        }
        let before = recorded.get(name).map_or(String::new(), |old| {
            let broken = old.iter().filter(|&&value| kind.breaks(value, limit)).count();
            format!(" The record breaks that limit on {broken} of {} seeds.", old.len())
        });
        if failing > 0 && kind != Kind::Share {
            note(&format!("{title} breaks {limit} on {failing} of {} seeds", values.len()));
        }
        let fault = kind.fault(&values, limit);
        complaints.extend(fault.map(|fault| format!("{title} {fault}.{before} {by_seed}")));
    }
    complaints
}

fn judge_by_record(test: &str, runs: &[Run], recorded: &record::Figures) -> Vec<String> {
    let complaints = by_figure(runs).into_iter().filter_map(|(name, stated)| {
        let complaint = |fault| format!("{test}: {name} {fault}. {}", by_seed(&stated));
        if !stated[0].1.is_compared() {
            let breaks = Breaks::of(&stated, recorded).filter(|it| it.count() > 0.0)?;
            note(&format!(
                "{test}: {name} breaks its limit on {} of {} seeds",
                breaks.count(),
                runs.len()
            ));
            return breaks.fault(&stated).map(complaint);
        }
        let bug = stated[0].1.open_bug.as_deref();
        let Some(old) = recorded.get(name) else {
            let text = format!("{test}: {name} is not in the record; HAWSER_RECORD=1 adds it");
            if bug.is_none() {
                note(&text);
            }
            return bug.map(|_| text);
        };
        let comparison = comparison(&stated, old);
        comparison.worsening().or_else(|| comparison.fault_as_open_bug(bug?)).map(complaint)
    });
    complaints.collect()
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
    fn passes(values: &[f64], rest: f64, test: impl Fn(&mut Run, f64) + Sync) -> bool {
        against(&[], values, rest, test).complaints.is_empty()
    }

    /// The same, where the record has the values `old` for the figure `x`.
    fn against(
        old: &[f64],
        values: &[f64],
        rest: f64,
        test: impl Fn(&mut Run, f64) + Sync,
    ) -> Verdict {
        const OWN: u64 = FIRST_COMMON_SEED - 1;
        let recorded = (!old.is_empty()).then(|| ("x".to_owned(), old.to_vec()));
        play_against(&recorded.into_iter().collect(), "the rule", &[OWN], SEEDS, &|run| {
            test(run, values.get((run.seed - OWN) as usize).copied().unwrap_or(rest));
        })
    }

    /// From 100 to 199.
    fn spread() -> Vec<f64> {
        (100..200).map(f64::from).collect()
    }

    fn open_bug(run: &mut Run, value: f64) {
        run.at_most("x", value, 10.0).open_bug("Z1");
    }

    #[test]
    fn a_figure_with_no_limit_may_not_get_worse_than_its_slack() {
        let passes = |value| {
            let test = |run: &mut Run, value| run.no_worse("x", value, 2.0);
            against(&[5.0; 8], &[], value, test).complaints.is_empty()
        };
        assert!(passes(0.0) && passes(7.0) && !passes(7.1));
    }

    #[test]
    fn more_seeds_settle_a_doubt_either_way() {
        let passes = |rest| against(&spread(), &[196.0; 8], rest, open_bug).complaints.is_empty();
        assert!(passes(150.0) && !passes(196.0));
    }

    #[test]
    fn the_further_seeds_must_be_safe_too() {
        let verdict = against(&spread(), &[190.0; 8], 150.0, |run, value| {
            open_bug(run, value);
            assert!(value > 150.0, "wrong bytes");
        });
        assert!(verdict.complaints[0].contains("wrong bytes"));
    }

    #[test]
    fn an_open_bug_bounds_its_worst_run() {
        let passes = |worst| against(&spread(), &[worst], 150.0, open_bug).complaints.is_empty();
        assert!(passes(327.0) && !passes(328.0));
    }

    #[test]
    fn a_share_of_an_open_bug_may_not_fall() {
        let test = |run: &mut Run, value| run.share("x", value, 0.999).open_bug("Z1");
        let passes = |value| against(&[0.99; 8], &[], value, test).complaints.is_empty();
        assert!(passes(0.995) && passes(0.9899) && !passes(0.9897));
    }

    #[test]
    fn only_a_bug_that_the_record_shows_excuses_a_figure() {
        assert!(!passes(&[], 150.0, open_bug));
        assert!(against(&[10.0; 8], &[], 5.0, open_bug).complaints[0].contains("does not excuse"));
    }

    #[test]
    fn an_open_bug_excuses_nothing_else() {
        let verdict = against(&spread(), &[], 150.0, |run, value| {
            open_bug(run, value);
            run.at_most("y", value, 10.0);
        });
        assert!(verdict.complaints[0].contains("y breaks 10"));
    }

    #[test]
    fn the_record_must_follow_a_bug_that_is_fixed_or_much_smaller() {
        assert!(against(&spread(), &[], 10.0, open_bug).complaints[0].contains("is fixed"));
        assert!(against(&spread(), &[], 49.0, open_bug).complaints[0].contains("far better"));
        assert!(against(&spread(), &[], 51.0, open_bug).complaints.is_empty());
    }

    #[test]
    fn a_rare_bug_may_hide_but_not_spread() {
        let old = [vec![0.0; 90], vec![20.0; 10]].concat();
        let passes = |values, rest| against(&old, values, rest, open_bug).complaints.is_empty();
        assert!(passes(&[], 0.0) && passes(&[20.0; 3], 0.0) && !passes(&[], 20.0));
    }

    fn lucky(run: &mut Run, value: f64) {
        run.at_most("x", value, 10.0).may_break_by_luck();
    }

    #[test]
    fn luck_explains_a_few_breaks_of_a_tests_own_limit() {
        let passes =
            |old: &[f64], values: &[f64]| against(old, values, 0.0, lucky).complaints.is_empty();
        let (never, once) = ([0.0; 128], [vec![0.0; 127], vec![11.0]].concat());
        assert!(passes(&never, &[0.0, 11.0, 11.0, 30.0]) && passes(&once, &[11.0]));
        for values in [&[11.0][..], &[0.0, 31.0], &[0.0, 11.0, 11.0, 11.0, 11.0]] {
            assert!(!passes(&never, values), "{values:?}");
        }
        assert!(passes(&once, &[0.0, 33.0]) && !passes(&once, &[0.0, 33.1]));
        assert!(!passes(&never[..63], &[0.0, 11.0, 11.0]));
    }

    #[test]
    fn luck_does_not_explain_one_break_in_each_of_many_tests() {
        let verdicts = [(); 3].map(|()| against(&[0.0; 128], &[0.0, 11.0], 0.0, lucky));
        assert!(more_breaks_together(&verdicts[..2]).is_none());
        assert!(more_breaks_together(&verdicts).is_some());
    }

    #[test]
    fn many_tests_together_show_what_none_does_alone() {
        let is_worse = |value| {
            let test = |run: &mut Run, value| run.no_worse("x", value, 0.0);
            let verdicts = Vec::from_iter((0..100).map(|_| against(&spread(), &[], value, test)));
            assert!(verdicts.iter().all(|verdict| verdict.complaints.is_empty()));
            worse_together(&verdicts, "x", 0.02).is_some()
        };
        assert!(!is_worse(150.0) && is_worse(160.0));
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
}
