//! Random days with pauses of either end, hidden or not, among jitter, route changes and cuts.
//!
//! The claims are exact and the latency is steady, so any error of the bound shows as a late message. Nothing may be
//! silently late, except as far as `docs/clocks.md` says that the samples cannot show a pause.

use std::ops::Range;

use fastrand::Rng;
use hawser_proto::{Delivery, TimeDelta};
use hawser_sim::scenario::{Action, Fault, Hop, HopKeys};
use hawser_sim::time::as_seconds;

use crate::pauses::{late, open, stop};
use crate::rig::*;

const DAY: Range<Nanos> = OPENED + 20 * MS..OPENED + 6 * SECOND;
/// The wait for a heartbeat.
const WAITS: Nanos = 20 * MS;
/// That, and a round trip of 5G.
const NEAR: Nanos = WAITS + 50 * MS;
/// By then two heartbeats have shown a longer route.
const JUST: Nanos = 80 * MS;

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

    fn expect_every_silence_excused(&self) {
        assert_eq!(self.unexcused(&self.play()), None);
    }

    /// Describes the first message that was silently late by more than its excuse.
    fn unexcused(&self, rig: &Rig) -> Option<String> {
        late(rig).filter(|it| !it.is_named_late).find_map(|message| {
            let at = message.delivered_at.unwrap();
            let (sent, by) = (message.at, at - message.at - 60 * MS);
            (by > self.excuse(at)).then(|| format!("sent at {sent}, late by {by}: {self:?}"))
        })
    }

    fn fibre_delay(&self) -> Nanos {
        [8 * MS, 20 * MS][self.seed as usize % 2]
    }

    fn play(&self) -> Rig {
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
            rig.run(during.start - rig.now());
            let span = during.end - during.start;
            stop(&mut rig, *end, span, if *is_hidden { span } else { 0 });
        }
        let last = self.changes.iter().map(|it| it.during.end).fold(rig.now(), Nanos::max);
        rig.run(last + 4 * SECOND - rig.now());
        rig
    }

    /// By how much a message may be late, because no sample could show the pauses before its delivery.
    fn excuse(&self, delivered_at: Nanos) -> Nanos {
        let hidden = |end| self.pauses.iter().filter(move |it| it.is_hidden && it.end == end);
        let unseen = |pause: &Pause| {
            let around = |by| pause.during.start - by..pause.during.end + by;
            // While the fibre is well, it shows a pause whatever the other paths do.
            let is_troubled =
                |it: &Trouble| it.path == FIBRE && overlap(&it.during, &around(NEAR + JUST));
            let (changes, mut near) = if self.changes.iter().any(is_troubled) {
                (&self.changes[..], around(NEAR))
            } else {
                (&[][..], around(WAITS + 2 * (self.fibre_delay() + self.jitter)))
            };
            // No round trip ends while the only path is cut, and a longer route takes longer.
            for Trouble { during, longer, .. } in changes {
                match longer {
                    _ if !overlap(during, &near) => {}
                    Some([forward, back]) => {
                        near = near.start - forward - back..near.end + forward + back
                    }
                    None if self.paths == 1 => {
                        near = near.start.min(during.start - NEAR)..near.end.max(during.end + NEAR)
                    }
                    None => {}
                }
            }
            let of_sender = hidden(CONSOLE).filter(|it| overlap(&it.during, &near));
            let just_before = near.start.min(pause.during.start - JUST)..near.end;
            let grown = changes.iter().filter(|it| just_before.contains(&it.during.start));
            let cover = of_sender
                .map(|it| length(&it.during))
                .chain(grown.filter_map(|it| Some(it.longer?[0])));
            length(&pause.during).min(cover.sum::<Nanos>() + self.jitter)
        };
        hidden(CRANE).filter(|it| it.during.start < delivered_at).map(unseen).sum()
    }
}

fn overlap(one: &Range<Nanos>, other: &Range<Nanos>) -> bool {
    one.start < other.end && other.start < one.end
}

fn length(span: &Range<Nanos>) -> Nanos {
    span.end - span.start
}

#[test]
fn a_message_is_silently_late_only_by_a_pause_that_no_sample_could_show() {
    // The later seeds each once showed a fault.
    for seed in (0..40).chain([88, 108, 227, 317, 424, 521, 552, 685, 965, 967, 1_465, 2_747]) {
        Day::draw(seed).expect_every_silence_excused();
    }
}

#[test]
fn pauses_in_turn_do_not_cover_each_other() {
    // Each once showed a fault.
    for seed in [
        5_040, 5_081, 5_086, 5_170, 5_242, 5_322, 5_378, 5_581, 5_619, 5_648, 6_170, 41_800,
        41_864, 51_340, 51_656, 402_568, 601_903,
    ] {
        Day::draw(seed).with_pauses_in_turn().expect_every_silence_excused();
    }
}

#[test]
fn four_hidden_pauses_in_turn_make_nothing_silently_late() {
    let silent = late(&Day::draw(6_229).play()).filter(|it| !it.is_named_late).count();
    assert_eq!(silent, 0);
}

#[test]
fn pauses_in_turn_while_a_route_becomes_shorter_make_nothing_silently_late() {
    let rig = Day::draw(20_152).with_pauses_in_turn().play();
    let silent = late(&rig).filter(|it| !it.is_named_late).count();
    assert_eq!(silent, 0, "silently late");
}

#[test]
fn slower_paths_do_not_confirm_a_bound_that_pauses_in_turn_have_left_too_high() {
    let rig = Day::draw(61_592).with_pauses_in_turn().play();
    let silent = late(&rig).filter(|it| !it.is_named_late).count();
    assert_eq!(silent, 0, "silently late");
}

#[test]
fn no_day_with_pauses_in_turn_makes_a_message_silently_late() {
    let rigs = [20_129, 20_256, 70_013, 70_062, 70_171, 72_804]
        .map(|it| Day::draw(it).with_pauses_in_turn().play());
    let silent = rigs.iter().flat_map(late).filter(|it| !it.is_named_late).count();
    assert_eq!(silent, 0, "silently late");
}

#[test]
fn a_route_that_becomes_shorter_does_not_cover_pauses_in_turn() {
    // Each once showed a fault.
    for seed in
        [202_962, 206_805, 214_290, 216_782, 230_393, 231_322, 237_498, 315_631, 318_233, 333_843]
    {
        Day::draw(seed).with_pauses_in_turn().expect_every_silence_excused();
    }
}

#[test]
fn pauses_in_turn_of_twice_the_jitter_do_not_cover_each_other() {
    let day = Day::draw(506_666).with_pauses_in_turn();
    let rig = day.play();
    let silent = late(&rig).filter(|it| !it.is_named_late).count();
    assert!(silent <= 62, "{silent} messages, which is worse than the open bug");
    let fault = day.unexcused(&rig);
    hawser_testkit::known_bug("N18", "silently late", || assert_eq!(fault, None, "silently late"));
}

/// Sweeps for a change of the clock's check. `HAWSER_DAYS` gives the first seed and their number.
mod many_days {
    use rayon::prelude::*;

    use super::*;

    fn sweep(draw: impl Fn(u64) -> Option<Day> + Sync + Send) {
        let days = std::env::var("HAWSER_DAYS").unwrap_or("100000,1000".into());
        let (first, count) = days.split_once(',').expect("two numbers");
        let [first, count] = [first, count].map(|it| it.parse::<u64>().expect("a number"));
        let play = |day: Day| {
            let rig = day.play();
            let (all, late) = (&rig.history().messages, Vec::from_iter(late(&rig)));
            let silent = late.iter().filter(|it| !it.is_named_late).count();
            let needless = all.iter().filter(|it| it.is_named_late).count() + silent - late.len();
            (day.unexcused(&rig), [1, usize::from(silent > 0), all.len(), silent, needless])
        };
        let days = (first..first + count).into_par_iter().filter_map(draw);
        let (faults, counts): (Vec<_>, Vec<_>) = days.map(play).unzip();
        let names = ["days", "with a silence", "messages", "silently late", "named needlessly"];
        for (index, name) in names.iter().enumerate() {
            print!("{} {name}; ", counts.iter().map(|it| it[index]).sum::<usize>());
        }
        assert_eq!(Vec::from_iter(faults.into_iter().flatten()), [""; 0]);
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
