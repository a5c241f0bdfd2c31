//! Random days with pauses of either end, hidden or not, among jitter, route changes and cuts.
//!
//! The claims are exact and the latency is steady, so any error of the bound shows as a late message. None may be
//! silently late.

use std::ops::Range;

use fastrand::Rng;
use hawser_proto::{Delivery, TimeDelta};
use hawser_sim::scenario::{Action, Fault, Hop, HopKeys};
use hawser_sim::time::as_seconds;

use crate::pauses::{late, open, stop};
use crate::rig::*;

const DAY: Range<Nanos> = OPENED + 20 * MS..OPENED + 6 * SECOND;

#[derive(Debug)]
struct Day {
    seed: u64,
    paths: usize,
    jitter: Nanos,
    claims_forward: bool,
    changes: Vec<Trouble>,
    pauses: Vec<Pause>,
}

/// One path is cut, or takes so much longer forward and back.
#[derive(Debug)]
struct Trouble {
    path: usize,
    during: Range<Nanos>,
    longer: Option<[Nanos; 2]>,
}

#[derive(Debug)]
struct Pause {
    end: usize,
    during: Range<Nanos>,
    is_hidden: bool,
}

/// Evenly spread over the orders of magnitude.
fn any_length(rng: &mut Rng, range: Range<Nanos>) -> Nanos {
    (range.start as f64 * (range.end as f64 / range.start as f64).powf(rng.f64())) as Nanos
}

impl Day {
    fn draw(seed: u64) -> Self {
        let rng = &mut Rng::with_seed(seed);
        let (paths, jitter) = (rng.usize(1..=3), [0, 0, MS / 2, 2 * MS][rng.usize(..4)]);
        let (mut changes, mut at) = (Vec::new(), DAY.start + rng.u64(..4 * SECOND));
        while at < DAY.end {
            let during = at..at + any_length(rng, 50 * MS..4 * SECOND);
            at = during.end + rng.u64(MS..3 * SECOND);
            let longer = [(); 2].map(|()| [0, any_length(rng, MS..100 * MS)][rng.usize(..2)]);
            let longer = (rng.u8(..3) > 0).then_some(longer);
            changes.push(Trouble { path: rng.usize(..paths), during, longer });
        }
        let (mut pauses, mut at) = (Vec::new(), DAY.start + rng.u64(..3 * SECOND));
        while at < DAY.end && pauses.len() < 4 {
            let longest = [50 * MS, 50 * MS, 2 * SECOND][rng.usize(..3)];
            let during = at..at + any_length(rng, MS / 2..longest);
            at = during.end + any_length(rng, 20 * MS..5 * SECOND);
            pauses.push(Pause { end: rng.usize(..2), during, is_hidden: rng.u8(..4) > 0 });
        }
        Self { seed, paths, jitter, claims_forward: rng.bool(), changes, pauses }
    }

    /// The same day, but with up to seven hidden pauses in quick succession, mostly of each end in turn.
    fn with_pauses_in_turn(mut self) -> Self {
        let rng = &mut Rng::with_seed(self.seed ^ 77);
        let mut at = DAY.start + rng.u64(..3 * SECOND);
        self.pauses.clear();
        for turn in 0..rng.usize(3..8) {
            let end = if rng.u8(..5) > 0 { [CRANE, CONSOLE][turn % 2] } else { rng.usize(..2) };
            let longest = if end == CRANE { 15 * MS } else { 120 * MS };
            let during = at..at + any_length(rng, MS..longest);
            at = during.end + any_length(rng, 40 * MS..400 * MS);
            self.pauses.push(Pause { end, during, is_hidden: true });
        }
        self
    }

    /// Describes the messages that were silently late, if any was.
    fn fault(&self, rig: &Rig) -> Option<String> {
        let silent = Vec::from_iter(late(rig).filter(|it| !it.is_named_late));
        let by = silent.iter().filter_map(|it| Some(it.delivered_at? - it.at - 60 * MS)).max()?;
        let (count, sent) = (silent.len(), silent[0].at);
        Some(format!("{count} silently late by up to {by}, the first sent at {sent}: {self:?}"))
    }

    fn fibre_delay(&self) -> Nanos {
        [8 * MS, 20 * MS][self.seed as usize % 2]
    }

    fn play(&self) -> Rig {
        self.play_by(|rig, span| rig.run(span))
    }

    fn play_by(&self, mut run: impl FnMut(&mut Rig, Nanos)) -> Rig {
        let millis = |nanos: Nanos| nanos as f64 / MS as f64;
        let mut setup = Setup::kestrel(self.seed).losing(0.0).streams(1, 300);
        setup.scenario.paths.truncate(self.paths);
        setup.scenario.paths[FIBRE].far.delay_ms = Some(millis(self.fibre_delay() - 2 * MS));
        setup = setup.each_path(|path| path.far.jitter_ms = Some(millis(self.jitter)));
        for Trouble { path, during, longer } in &self.changes {
            let path = &setup.scenario.paths[*path];
            let set =
                longer.map_or(HopKeys { loss: Some(0.999), ..HopKeys::default() }, |longer| {
                    let [delay_ms, back_delay_ms] =
                        longer.map(|it| Some(path.near.delay_ms? + millis(it)));
                    HopKeys { delay_ms, back_delay_ms, ..HopKeys::default() }
                });
            let action = Action::Degrade { path: path.name.clone(), hop: Hop::Near, set };
            let (at_s, for_s) = (as_seconds(during.start), as_seconds(during.end - during.start));
            setup.scenario.faults.push(Fault { action, at_s, for_s: Some(for_s), every_s: None });
        }
        let mut rig = setup.build();
        if !self.claims_forward {
            let paths = &mut rig.ends[CRANE].config.paths;
            paths.iter_mut().for_each(|path| path.min_delay = TimeDelta::ZERO);
        }
        rig.ends[CRANE].set_delivery(Delivery::Steady(TimeDelta::from_millis(58)));
        let mut rig = open(rig);
        for Pause { end, during, is_hidden } in &self.pauses {
            let awake = during.start - rig.now();
            run(&mut rig, awake);
            let span = during.end - during.start;
            stop(&mut rig, *end, span, if *is_hidden { span } else { 0 });
        }
        let last = self.changes.iter().map(|it| it.during.end).fold(rig.now(), Nanos::max);
        let rest = last + 4 * SECOND - rig.now();
        run(&mut rig, rest);
        rig
    }

    /// Looks every few ms at how far the receiver says that it has checked. Each late message must be named by then.
    fn expect_true_marks(&self) {
        let (mut readings, mut passed) = (Vec::new(), 0);
        let rig = self.play_by(|rig, span| {
            let end = rig.now() + span;
            while rig.now() < end {
                rig.run((end - rig.now()).min(5 * MS));
                let (at, crane) = (rig.now(), &mut rig.ends[CRANE]);
                let (local, stream) = (crane.host.clock.read(at), crane.main_stream());
                readings.push((local, at));
                let until = crane.connection().unwrap().unchecked_since(local, stream);
                let before = readings.iter().rfind(|it| it.0 < until.unwrap_or(local));
                passed = before.map_or(0, |it| it.1).max(passed);
                let wrong =
                    late(rig).find(|it| !it.is_named_late && it.delivered_at <= Some(passed));
                assert!(wrong.is_none(), "{wrong:?} counts as checked at {at}: {self:?}");
            }
        });
        assert!(passed > rig.now() - 2 * SECOND, "the check has stalled: {self:?}");
    }
}

fn expect_nothing_silently_late(days: impl IntoIterator<Item = Day>) {
    let faults = Vec::from_iter(days.into_iter().filter_map(|day| day.fault(&day.play())));
    assert!(faults.is_empty(), "{}", faults.join("\n"));
}

fn in_turn(seed: u64) -> Day {
    Day::draw(seed).with_pauses_in_turn()
}

/// The sender's clock shows its pauses.
fn hidden_only_at_the_receiver(seed: u64) -> Day {
    let mut day = in_turn(seed);
    day.pauses.iter_mut().for_each(|it| it.is_hidden = it.end == CRANE);
    day
}

// Each seed that is listed below once showed a fault.

#[test]
fn pauses_of_either_end_make_nothing_silently_late() {
    let seeds = [88, 108, 227, 317, 424, 521, 552, 685, 965, 967, 1_465, 2_747, 6_229];
    expect_nothing_silently_late((0..40).chain(seeds).map(Day::draw));
}

#[test]
fn pauses_of_the_receiver_alone_make_nothing_silently_late() {
    let days = (0..20).map(hidden_only_at_the_receiver);
    expect_nothing_silently_late(days.chain([in_turn(902_310)]));
}

#[test]
fn pauses_in_turn_do_not_cover_each_other() {
    let seeds = [
        5_040, 5_081, 5_086, 5_170, 5_242, 5_322, 5_378, 5_581, 5_619, 5_648, 6_170, 20_129,
        20_256, 41_800, 41_864, 51_340, 51_656, 70_013, 70_062, 70_171, 72_804, 402_568, 601_903,
    ];
    expect_nothing_silently_late(seeds.map(in_turn));
}

#[test]
fn slower_paths_do_not_confirm_a_bound_that_pauses_in_turn_have_left_too_high() {
    expect_nothing_silently_late([61_592, 1_002_445, 1_003_343, 1_005_714].map(in_turn));
}

#[test]
fn a_route_that_becomes_shorter_does_not_cover_pauses_in_turn() {
    let seeds = [
        20_152, 202_962, 206_805, 214_290, 216_782, 230_393, 231_322, 237_498, 315_631, 318_233,
        333_843, 802_800,
    ];
    expect_nothing_silently_late(seeds.map(in_turn));
}

#[test]
fn pauses_in_turn_of_twice_the_jitter_do_not_cover_each_other() {
    expect_nothing_silently_late([506_666, 802_750, 812_279].map(in_turn));
}

#[test]
fn pauses_in_turn_that_are_hardly_longer_than_the_jitter_do_not_cover_each_other() {
    let seeds = [
        3_000_072, 3_000_447, 3_000_712, 3_000_756, 3_001_293, 3_001_388, 3_001_430, 3_002_098,
        3_002_118, 3_002_909,
    ];
    expect_nothing_silently_late(seeds.map(in_turn));
}

#[test]
fn near_other_pauses_the_heartbeats_alone_show_a_pause_of_each_end() {
    expect_nothing_silently_late([6_002_533, 6_007_973].map(in_turn));
}

#[test]
fn a_way_back_that_drains_after_pauses_does_not_confirm_a_bound_that_is_too_high() {
    expect_nothing_silently_late([3_004_565, 6_000_800].map(in_turn));
}

#[test]
fn short_pauses_in_turn_on_a_route_that_has_just_grown_do_not_cover_each_other() {
    let days = [3_002_623, 3_017_237].map(in_turn);
    let rigs = days.each_ref().map(Day::play);
    let silent = rigs.iter().flat_map(late).filter(|it| !it.is_named_late).count();
    assert!(silent <= 70, "{silent} messages, which is worse than the open bug");
    let faults = Vec::from_iter(days.iter().zip(&rigs).filter_map(|(day, rig)| day.fault(rig)));
    hawser_testkit::known_bug("N18", "silently late", || assert_eq!(faults, [""; 0]));
}

#[test]
fn such_pauses_leave_no_more_silently_late_under_other_jitter() {
    for day in [3_002_623, 3_017_237] {
        hawser_testkit::seeds::on_seeds([0], |run| {
            // An even step keeps the fibre's delay.
            let rig = Day { seed: day + 2 * run.seed, ..in_turn(day) }.play();
            let silent = late(&rig).filter(|it| !it.is_named_late).count();
            run.at_most("silently late", silent as f64, 0.0).open_bug("N18");
        });
    }
}

#[test]
fn pauses_in_turn_that_are_as_long_as_a_route_has_just_grown_do_not_cover_each_other() {
    expect_nothing_silently_late([in_turn(8_003_953)]);
}

#[test]
fn no_late_message_counts_as_checked_before_it_is_named() {
    (0..30).flat_map(|seed| [Day::draw(seed), in_turn(seed)]).for_each(|it| it.expect_true_marks());
}

/// Sweeps for a change of the clock's check. `HAWSER_DAYS` gives the first seed and their number.
mod many_days {
    use rayon::prelude::*;

    use super::*;

    fn seeds() -> Range<u64> {
        let days = std::env::var("HAWSER_DAYS").unwrap_or("100000,1000".into());
        let (first, count) = days.split_once(',').expect("two numbers");
        let [first, count] = [first, count].map(|it| it.parse::<u64>().expect("a number"));
        first..first + count
    }

    fn sweep(draw: impl Fn(u64) -> Option<Day> + Sync + Send) {
        let play = |day: Day| {
            let rig = day.play();
            let (all, late) = (&rig.history().messages, Vec::from_iter(late(&rig)));
            let silent = late.iter().filter(|it| !it.is_named_late).count();
            let needless = all.iter().filter(|it| it.is_named_late).count() + silent - late.len();
            let lost = all.iter().filter(|it| it.delivered_at.is_none()).count();
            (day.fault(&rig), [1, usize::from(silent > 0), all.len(), lost, silent, needless])
        };
        let days = seeds().into_par_iter().filter_map(draw);
        let (faults, counts): (Vec<_>, Vec<_>) = days.map(play).unzip();
        let names =
            ["days", "with a silence", "messages", "lost", "silently late", "named needlessly"];
        for (index, name) in names.iter().enumerate() {
            print!("{} {name}; ", counts.iter().map(|it| it[index]).sum::<usize>());
        }
        let faults = Vec::from_iter(faults.into_iter().flatten());
        assert!(faults.is_empty(), "{}", faults.join("\n"));
    }

    #[test]
    #[ignore = "a thousand days take a minute of processor time"]
    fn with_any_pauses() {
        sweep(|seed| Some(Day::draw(seed)));
    }

    #[test]
    #[ignore = "a thousand days take a minute of processor time"]
    fn with_pauses_in_turn() {
        sweep(|seed| Some(Day::draw(seed).with_pauses_in_turn()));
    }

    #[test]
    #[ignore = "a thousand days take a minute of processor time"]
    fn with_pauses_of_the_receiver_alone() {
        sweep(|seed| Some(hidden_only_at_the_receiver(seed)));
    }

    #[test]
    #[ignore = "a thousand days take two minutes of processor time"]
    fn with_true_marks() {
        seeds().into_par_iter().for_each(|seed| in_turn(seed).expect_true_marks());
    }

    /// The hardest tenth of those days.
    #[test]
    #[ignore = "a thousand days take a minute of processor time"]
    fn with_a_route_that_becomes_shorter() {
        sweep(|seed| {
            let day = Day::draw(seed).with_pauses_in_turn();
            let checks = day.pauses[0].during.start..day.pauses.last()?.during.end + 800 * MS;
            let shrinks = |it: &Trouble| {
                let is_longer = it.longer.is_some_and(|[forward, _]| forward > 0);
                it.path == FIBRE && is_longer && checks.contains(&it.during.end)
            };
            day.changes.iter().any(shrinks).then_some(day)
        });
    }

    #[test]
    #[ignore = "a thousand days take a minute of processor time"]
    fn with_no_hidden_pause() {
        sweep(|seed| {
            let mut day = Day::draw(seed);
            day.pauses.iter_mut().for_each(|it| it.is_hidden = false);
            Some(day)
        });
    }
}
