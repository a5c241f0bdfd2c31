//! Pauses that a hypervisor hides: the host stands still, and none of its clocks shows it afterwards.
//!
//! These tests judge the true ages themselves, because the checker takes no `late` report as an excuse.

use hawser_proto::{Alarm, Delivery, TimeDelta};
use hawser_sim::scenario::{Action, CutDirection, Fault, Hop};
use hawser_sim::time::as_seconds;
use hawser_sim::world::SentMessage;

use crate::clocks::{synchronised, unclaimed};
use crate::rig::*;

const DEADLINE: Nanos = 60 * MS;

pub fn open(mut rig: Rig) -> Rig {
    rig.hostile = Some(MAIN);
    let mut rig = rig.open();
    let phase = rig.rng.u64(..20 * MS);
    rig.run(phase);
    rig
}

/// One clean path of 25 ms each way, with a steady latency of 58 ms. So many ms are claimed as the least
/// delays towards the crane and back.
fn steady(setup: Setup, claims: [u64; 2]) -> Rig {
    steady_at(58, setup, claims)
}

fn steady_at(latency_ms: u64, mut setup: Setup, claims: [u64; 2]) -> Rig {
    setup.scenario.paths[FIBRE].far.delay_ms = Some(23.0);
    let mut rig = unclaimed(setup.streams(1, 500));
    let path = &mut rig.ends[CRANE].config.paths[FIBRE];
    [path.min_delay, path.min_delay_back] = claims.map(TimeDelta::from_millis);
    rig.ends[CRANE].set_delivery(Delivery::Steady(TimeDelta::from_millis(latency_ms)));
    open(rig)
}

pub fn pause(rig: &mut Rig, end: usize, span: Nanos) {
    stop(rig, end, span, span);
}

/// The end stands still for `span`, and its clocks miss `hidden` of that.
pub fn stop(rig: &mut Rig, end: usize, span: Nanos, hidden: Nanos) {
    rig.change_end(end, Change::Pause);
    rig.quiet = end == CONSOLE;
    rig.run(span);
    rig.ends[end].host.clock.start -= hidden;
    rig.change_end(end, Change::Wake);
    rig.quiet = false;
}

/// The messages that were delivered after their deadline.
pub fn late(rig: &Rig) -> impl Iterator<Item = &SentMessage> {
    let is_late = |it: &&SentMessage| it.delivered_at.is_some_and(|at| at - it.at > DEADLINE);
    rig.history().messages.iter().filter(is_late)
}

pub fn silently_late(rig: &Rig) -> usize {
    late(rig).filter(|it| !it.is_named_late).inspect(|it| println!("silently late: {it:?}")).count()
}

pub fn named(rig: &Rig) -> impl Iterator<Item = &SentMessage> {
    rig.history().messages.iter().filter(|it| it.is_named_late)
}

fn send_keyframe(rig: &mut Rig) {
    (0..100).for_each(|_| rig.send(MAIN, 1_200));
}

#[test]
fn what_was_sent_before_the_senders_clock_stood_still_is_not_delivered_late() {
    for seed in 0..20 {
        let mut rig = open(Setup::kestrel(seed).losing(0.05).streams(1, 500).build());
        send_keyframe(&mut rig);
        pause(&mut rig, CONSOLE, 2 * SECOND);
        rig.run(3 * SECOND);
        rig.expect_no_miss(rig.now() - SECOND);
        assert_eq!(late(&rig).count(), 0, "seed {seed}");
    }
}

#[test]
fn a_second_suspension_soon_after_the_first_makes_nothing_late() {
    for seed in 0..100 {
        let mut rig = Setup::kestrel(seed).losing(0.05).streams(1, 500).open();
        rig.hostile = Some(MAIN);
        rig.cut_at_cranes(FIBRE, seed % 2 == 0);
        let phase = rig.rng.u64(..20 * MS);
        rig.run(SECOND + phase);
        for awake in [15 * MS, 3 * SECOND] {
            send_keyframe(&mut rig);
            pause(&mut rig, CONSOLE, 2 * SECOND);
            rig.run(awake);
        }
        assert_eq!(late(&rig).count(), 0, "seed {seed}");
    }
}

#[test]
fn a_pause_of_the_sender_that_is_shorter_than_the_rtt_makes_nothing_late() {
    for seed in 0..20 {
        // The bound is tight, and the keyframe needs longer than the deadline.
        let mut setup = Setup::one_clean_path(seed).streams(1, 500);
        setup.scenario.paths[FIBRE].rate_mbit = 16.0;
        let mut rig = open(setup.build());
        send_keyframe(&mut rig);
        pause(&mut rig, CONSOLE, (4 + seed / 2) * MS);
        rig.run(SECOND);
        assert_eq!(late(&rig).count(), 0, "seed {seed}");
    }
}

#[test]
fn what_a_paused_receiver_delivered_late_is_named_and_the_stream_is_soon_back() {
    for (seed, pauses) in (0..20).zip([1, 2].into_iter().cycle()) {
        let mut rig = open(Setup::kestrel(seed).losing(0.05).streams(1, 500).build());
        for _ in 0..pauses {
            rig.run(15 * MS);
            pause(&mut rig, CRANE, 2 * SECOND);
        }
        let woke = rig.now();
        rig.run(2 * SECOND);
        rig.expect_no_miss(woke + 500 * MS);
        assert_eq!(silently_late(&rig), 0, "seed {seed}");
        assert!(rig.alarms(CRANE).contains(&Alarm::DriftExceeded), "seed {seed}");
    }
}

#[test]
fn after_a_pause_of_the_receiver_that_is_shorter_than_the_rtt_nothing_is_silently_late() {
    for (seed, millis) in (0..).zip([3, 10, 20, 30, 45]) {
        for (pauses, claims) in
            [(1, [0, 0]), (1, [0, 25]), (2, [0, 25]), (1, [25; 2]), (2, [25; 2])]
        {
            let mut rig = steady(Setup::one_clean_path(seed), claims);
            for _ in 0..pauses {
                rig.run(15 * MS);
                pause(&mut rig, CRANE, millis * MS / pauses);
            }
            let woke = rig.now();
            rig.run(2 * SECOND);
            rig.expect_no_miss(woke + 300 * MS);
            let case = format!("{pauses} pauses of {millis} ms in all, claims {claims:?}");
            assert_eq!(silently_late(&rig), 0, "{case}");
            assert!(late(&rig).all(|it| it.at < woke), "{case}");
        }
    }
}

#[test]
fn a_route_that_has_become_longer_does_not_hide_a_short_pause() {
    let mut setup = Setup::one_clean_path(1);
    setup = setup.slowing(Hop::Near, OPENED, 20.0);
    let mut rig = steady(setup, [0, 25]);
    rig.run(3 * SECOND);
    pause(&mut rig, CRANE, 15 * MS);
    rig.run(2 * SECOND);
    assert_eq!(silently_late(&rig), 0);
}

#[test]
fn a_short_pause_in_which_the_route_grows_as_much_makes_nothing_silently_late() {
    let setup = Setup::one_clean_path(1).slowing(Hop::Near, OPENED + SECOND, 15.0);
    let mut rig = steady(setup, [0, 25]);
    rig.run(OPENED + SECOND + 100 * MS - rig.now());
    pause(&mut rig, CRANE, 15 * MS);
    rig.run(2 * SECOND);
    assert_eq!(silently_late(&rig), 0);
}

#[test]
fn a_route_that_grows_in_the_instant_of_a_pause_makes_nothing_silently_late() {
    let setup = Setup::one_clean_path(1).slowing(Hop::Near, OPENED + SECOND, 15.0);
    let mut rig = steady(setup, [0, 25]);
    // The first slow packets would arrive at the end of the pause.
    rig.run(OPENED + SECOND + 25 * MS - rig.now());
    pause(&mut rig, CRANE, 15 * MS);
    rig.run(3 * SECOND);
    assert_eq!(silently_late(&rig), 0);
}

#[test]
fn a_pause_of_either_end_costs_no_true_min_delay() {
    for (seed, millis) in (0..).zip([1, 3, 7, 12, 20, 45, 100, 2_000]) {
        for (end, is_cut) in [CONSOLE, CRANE].into_iter().flat_map(|it| [(it, false), (it, true)]) {
            let mut rig = open(Setup::kestrel(seed).losing(0.05).streams(1, 200).build());
            rig.cut_at_cranes(FIBRE, is_cut);
            for awake in [300 * MS, 2 * SECOND] {
                pause(&mut rig, end, millis * MS);
                rig.run(awake);
            }
            let alarms = [rig.alarms(CONSOLE), rig.alarms(CRANE)].concat();
            let case = format!("end {end}, {millis} ms, cut {is_cut}");
            assert!(alarms.iter().all(|&it| it == Alarm::DriftExceeded), "{case}: {alarms:?}");
            assert_eq!(silently_late(&rig), 0, "{case}");
        }
    }
}

#[test]
fn jitter_and_cuts_make_no_message_be_named_as_late() {
    for seed in 0..6 {
        let setup = Setup::kestrel(seed).losing(0.05);
        let rig =
            cut_and_quiet(if seed % 2 == 0 { setup.build() } else { unclaimed(setup) }.open());
        assert!(!rig.history().messages.iter().any(|it| it.is_named_late), "seed {seed}");
    }
}

#[test]
fn jitter_and_cuts_make_no_message_be_named_as_late_that_has_only_2_ms_left() {
    // The later seeds each once showed a fault.
    for seed in (0..4).chain([1_001, 1_005, 1_065, 1_075, 1_081, 1_115]) {
        let setup = Setup::kestrel(seed).losing(0.05);
        let mut rig = if seed % 2 == 0 { setup.build() } else { unclaimed(setup) };
        rig.ends[CRANE].set_delivery(Delivery::Steady(TimeDelta::from_millis(58)));
        assert_eq!(named(&cut_and_quiet(rig.open())).count(), 0, "seed {seed}");
    }
}

/// The fibre is cut for twelve seconds, of which the middle four are quiet.
fn cut_and_quiet(mut rig: Rig) -> Rig {
    for (is_cut, is_quiet) in [(true, false), (true, true), (true, false), (false, false)] {
        rig.cut_at_cranes(FIBRE, is_cut);
        rig.quiet = is_quiet;
        rig.run(4 * SECOND);
    }
    rig
}

#[test]
fn a_hidden_pause_and_then_a_blackout_make_nothing_silently_late() {
    let mut rig = steady(Setup::one_clean_path(1), [25; 2]);
    rig.cut_at_cranes(FIBRE, true);
    rig.run(26 * MS);
    pause(&mut rig, CRANE, 2 * SECOND);
    rig.run(2 * SECOND);
    assert_eq!(silently_late(&rig), 0);
}

/// 8 ms each way, and later 61 ms forward. Its samples are those of 55 ms forward and 14 ms back.
fn too_slow() -> Setup {
    Setup::one_clean_path(1).streams(1, 20).slowing(Hop::Far, OPENED + SECOND, 53.0)
}

fn worst_lateness(rig: Rig) -> Option<Nanos> {
    let mut rig = open(rig);
    rig.run(2 * SECOND);
    assert_eq!(rig.alarms(CRANE), []);
    late(&rig).filter_map(|it| Some(it.delivered_at? - it.at - DEADLINE)).max()
}

#[test]
fn with_no_claim_a_path_that_is_too_slow_makes_nothing_late() {
    assert_eq!(worst_lateness(unclaimed(too_slow())), None);
}

#[test]
fn a_false_claim_that_no_round_trip_exposes_makes_messages_late_by_no_more_than_its_error() {
    for (longer, is_trusted) in [(53.0, true), (58.5, false)] {
        let setup = || too_slow().slowing(Hop::Far, OPENED + SECOND, longer);
        let (mut by_delay, mut by_wall) = (unclaimed(setup()), synchronised(setup()));
        by_delay.ends[CRANE].config.paths[FIBRE].min_delay_back = TimeDelta::from_millis(14);
        by_wall.step_wall_clock(CRANE, -7 * MS as i64);
        for late_by in [by_delay, by_wall].map(worst_lateness) {
            assert!(late_by <= Some(6 * MS) && late_by.is_some() == is_trusted, "{late_by:?}");
        }
    }
}

#[test]
fn a_pause_of_one_end_does_not_hide_an_equal_pause_of_the_other() {
    let orders = [&[CONSOLE, CRANE][..], &[CRANE, CONSOLE], &[CRANE, CONSOLE, CRANE]];
    let mut silent = Vec::new();
    for (seed, millis) in (0..).zip([12, 30, 45]) {
        for (ends, awake) in orders.into_iter().flat_map(|it| [(it, 300), (it, 860)]) {
            for claims in [[0, 0], [0, 25], [25; 2]] {
                let mut rig = steady(Setup::one_clean_path(seed), claims);
                for &end in ends {
                    pause(&mut rig, end, millis * MS);
                    rig.run(awake * MS);
                }
                rig.run(3 * SECOND);
                let case = format!("{ends:?} for {millis} ms, {awake} ms apart, claims {claims:?}");
                silent.extend(Some((case, silently_late(&rig))).filter(|it| it.1 > 0));
            }
        }
    }
    assert_eq!(silent, []);
}

#[test]
fn many_short_pauses_of_both_ends_make_nothing_silently_late() {
    let mut silent = Vec::new();
    for seed in 0..18 {
        let claims = [[0, 0], [0, 25], [25; 2]][seed as usize % 3];
        let mut rig = steady(Setup::one_clean_path(seed), claims);
        for _ in 0..8 {
            let (end, millis) = (rig.rng.usize(..2), [12, 30, 45][rig.rng.usize(..3)]);
            pause(&mut rig, end, millis * MS);
            let awake = rig.rng.u64(300..1_300);
            rig.run(awake * MS);
        }
        rig.run(3 * SECOND);
        silent.extend(Some((seed, silently_late(&rig))).filter(|it| it.1 > 0));
    }
    assert_eq!(silent, []);
}

#[test]
fn a_pause_of_the_sender_just_after_one_of_the_receiver_makes_nothing_silently_late() {
    let mut rig = steady(Setup::one_clean_path(1), [0, 25]);
    for end in [CRANE, CONSOLE] {
        pause(&mut rig, end, 20 * MS);
        rig.run(60 * MS);
    }
    rig.run(3 * SECOND);
    assert_eq!(silently_late(&rig), 0);
}

#[test]
fn a_pause_of_the_sender_once_a_report_has_reached_it_makes_nothing_silently_late() {
    let mut silent = Vec::new();
    for (seed, awake) in (0..).zip((26..60).step_by(3)) {
        let mut rig = steady(Setup::one_clean_path(seed), [0, 25]);
        pause(&mut rig, CRANE, 22 * MS);
        rig.run(awake * MS);
        pause(&mut rig, CONSOLE, 22 * MS);
        rig.run(3 * SECOND);
        silent.extend(Some((awake, silently_late(&rig))).filter(|it| it.1 > 0));
    }
    assert_eq!(silent, []);
}

#[test]
fn a_pause_of_the_receiver_just_after_one_of_the_sender_makes_nothing_silently_late() {
    let mut silent = Vec::new();
    for (seed, awake) in (0..).zip((0..60).step_by(5)) {
        let mut rig = steady(Setup::one_clean_path(seed), [0, 25]);
        pause(&mut rig, CONSOLE, 15 * MS);
        rig.run(awake * MS);
        pause(&mut rig, CRANE, 15 * MS);
        rig.run(3 * SECOND);
        silent.extend(Some((awake, silently_late(&rig))).filter(|it| it.1 > 0));
    }
    assert_eq!(silent, []);
}

#[test]
fn a_delay_that_has_just_grown_does_not_hide_a_short_pause() {
    let route = [(4_000, 15.0, 0.0)];
    let queue =
        Vec::from_iter((0..30).map(|it| (3_700 + 20 * it, [12.0, 18.0][it as usize % 2], 0.0)));
    let mut silent = Vec::new();
    for (seed, at) in (0..).zip((4_080..4_200).step_by(15)) {
        for (grown, millis) in [(&route[..], 8), (&route, 15), (&queue, 12)] {
            let mut rig = steady(queueing(Setup::one_clean_path(seed), grown), [0, 25]);
            rig.run(at * MS - rig.now());
            pause(&mut rig, CRANE, millis * MS);
            rig.run(4 * SECOND);
            silent.extend(Some((at, millis, silently_late(&rig))).filter(|it| it.2 > 0));
        }
    }
    assert_eq!(silent, []);
}

#[test]
fn a_pause_of_the_sender_before_any_report_has_reached_it_makes_nothing_silently_late() {
    let mut rig = steady(Setup::one_clean_path(1), [0, 25]);
    for end in [CRANE, CONSOLE] {
        pause(&mut rig, end, 20 * MS);
        rig.run(5 * MS);
    }
    rig.run(3 * SECOND);
    assert_eq!(silently_late(&rig), 0);
}

#[test]
fn a_route_that_grew_a_moment_ago_does_not_hide_a_short_pause() {
    let setup = Setup::one_clean_path(1).slowing(Hop::Near, OPENED + SECOND, 15.0);
    let mut rig = steady(setup, [0, 25]);
    rig.run(OPENED + SECOND + 300 * MS - rig.now());
    pause(&mut rig, CRANE, 10 * MS);
    rig.run(2 * SECOND);
    assert_eq!(silently_late(&rig), 0);
}

/// The customer's paths with no loss, and a steady latency of 58 ms.
fn three_steady_paths(setup: Setup) -> Rig {
    let mut rig = setup.losing(0.0).streams(1, 500).build();
    rig.ends[CRANE].config.paths.iter_mut().for_each(|path| path.min_delay = TimeDelta::ZERO);
    rig.ends[CRANE].set_delivery(Delivery::Steady(TimeDelta::from_millis(58)));
    open(rig)
}

#[test]
fn another_path_shows_a_pause_in_which_the_quickest_route_grows() {
    let mut rig = three_steady_paths(Setup::kestrel(1).slowing(Hop::Near, OPENED + SECOND, 14.0));
    rig.run(OPENED + SECOND + 30 * MS - rig.now());
    pause(&mut rig, CRANE, 6 * MS);
    rig.run(2 * SECOND);
    assert_eq!(silently_late(&rig), 0);
}

/// True claims then conflict with the earlier samples, so the samples are taken again.
#[test]
fn a_pause_in_which_every_route_grows_makes_nothing_silently_late() {
    let silent = [(5, 5), (12, 12), (20, 20), (30, 30), (12, 6), (20, 10), (20, 15), (30, 20)].map(
        |(paused_ms, longer_ms)| {
            let mut setup = Setup::kestrel(1).losing(0.0).streams(1, 500);
            for _ in 0..3 {
                // The last quick packet of each path arrives as the pause begins.
                let path = &setup.scenario.paths[0];
                let delay_ms = path.near.delay_ms.unwrap() + path.far.delay_ms.unwrap();
                let at = OPENED + SECOND - delay_ms as u64 * MS;
                setup = setup.slowing(Hop::Near, at, longer_ms.into());
                setup.scenario.paths.rotate_left(1);
            }
            let mut rig = setup.build();
            rig.ends[CRANE].set_delivery(Delivery::Steady(TimeDelta::from_millis(58)));
            let mut rig = open(rig);
            rig.run(OPENED + SECOND - rig.now());
            pause(&mut rig, CRANE, paused_ms * MS);
            rig.run(4 * SECOND);
            silently_late(&rig)
        },
    );
    assert_eq!(silent, [0; 8]);
}

#[test]
fn a_route_that_is_short_again_costs_no_margin_while_another_path_is_heard() {
    let setup = Setup::kestrel(1).slowing(Hop::Near, OPENED, 95.0);
    let mut rig = three_steady_paths(setup.slowing(Hop::Near, OPENED + 3 * SECOND, 0.0));
    rig.run(5 * SECOND);
    // A lowered bound makes messages look older, so they are delivered sooner.
    let ages = rig.history().messages.iter().filter_map(|it| Some(it.delivered_at? - it.at));
    assert!(ages.min().unwrap() > 54 * MS);
}

#[test]
fn what_was_delivered_well_before_a_pause_is_not_named() {
    let mut rig = steady(Setup::one_clean_path(1), [0, 25]);
    let paused = rig.now();
    pause(&mut rig, CRANE, 20 * MS);
    rig.run(2 * SECOND);
    assert!(named(&rig).count() > 0 && named(&rig).all(|it| it.at > paused - 600 * MS));
}

#[test]
fn what_was_delivered_well_after_a_pause_is_not_named() {
    let mut rig = steady(Setup::one_clean_path(1), [0, 25]);
    pause(&mut rig, CRANE, 20 * MS);
    let woke = rig.now();
    rig.run(2 * SECOND);
    assert!(named(&rig).count() > 0 && named(&rig).all(|it| it.at < woke + 200 * MS));
}

#[test]
fn a_new_epoch_soon_after_a_pause_makes_nothing_silently_late() {
    let mut rig = steady(Setup::one_clean_path(1), [0, 25]);
    pause(&mut rig, CRANE, 20 * MS);
    rig.run(200 * MS);
    rig.close_stream(CONSOLE, MAIN);
    rig.run(200 * MS);
    rig.add_stream(CONSOLE, MAIN);
    rig.run(2 * SECOND);
    assert_eq!((rig.epochs(CRANE).len(), silently_late(&rig)), (2, 0));
}

#[test]
fn a_pause_that_shows_only_after_the_epoch_has_ended_makes_nothing_silently_late() {
    let silent = [false, true].map(|opens_again| {
        let mut rig = steady(Setup::one_clean_path(1), [0, 25]);
        rig.close_stream(CONSOLE, MAIN);
        rig.run(25 * MS);
        rig.cut_at_cranes(FIBRE, true);
        rig.run(26 * MS);
        pause(&mut rig, CRANE, 20 * MS);
        rig.run(50 * MS);
        rig.cut_at_cranes(FIBRE, false);
        rig.run(300 * MS);
        if opens_again {
            rig.add_stream(CONSOLE, MAIN);
        }
        rig.run(4 * SECOND);
        assert!(late(&rig).count() > 0);
        silently_late(&rig)
    });
    assert_eq!(silent, [0, 0]);
}

/// The crane has just paused for 15 ms, in the instant at which its route grew by as much. Only an echo can show that.
fn after_a_masked_pause(setup: Setup) -> Rig {
    let mut rig = steady(setup.slowing(Hop::Near, OPENED + SECOND, 15.0), [0, 25]);
    rig.run(OPENED + SECOND + 25 * MS - rig.now());
    pause(&mut rig, CRANE, 15 * MS);
    rig
}

type Ending = fn(&mut Rig);

/// Each way for an epoch to end, and whether it leaves time for the check.
const ENDINGS: [(Ending, bool); 5] = [
    (|rig| rig.close_stream(CRANE, MAIN), true),
    (|rig| rig.close_stream(CONSOLE, MAIN), true),
    (|rig| reopen(rig, CRANE, 400 * MS), true),
    (|rig| reopen(rig, CONSOLE, 0), true),
    (
        |rig| {
            [Change::Kill, Change::Restart].into_iter().for_each(|it| rig.change_end(CONSOLE, it))
        },
        false,
    ),
];

/// A simulated application gets no more events of a stream once it has added the next.
fn reopen(rig: &mut Rig, end: usize, after: Nanos) {
    rig.close_stream(end, MAIN);
    rig.run(after);
    rig.add_stream(end, MAIN);
}

#[test]
fn no_end_of_an_epoch_leaves_a_message_unchecked() {
    for (way, (end_epoch, _)) in ENDINGS.iter().enumerate() {
        for after in [0, 30, 300] {
            let mut rig = after_a_masked_pause(Setup::one_clean_path(1));
            rig.run(after * MS + MS);
            end_epoch(&mut rig);
            rig.run(3 * SECOND);
            assert!(late(&rig).count() > 0);
            assert_eq!(silently_late(&rig), 0, "way {way}, after {after} ms");
        }
    }
}

#[test]
fn a_clean_end_names_no_message_and_a_crash_only_the_last() {
    for seed in 0..4 {
        for (way, &(end_epoch, is_clean)) in ENDINGS.iter().enumerate() {
            let mut rig = Setup::kestrel(seed).losing(0.05).streams(1, 500).open();
            rig.cut_at_cranes(FIBRE, seed % 2 == 0);
            rig.run(SECOND);
            let ended = rig.now();
            end_epoch(&mut rig);
            rig.run(2 * SECOND);
            assert!(named(&rig).all(|it| !is_clean && it.at > ended - 200 * MS), "{seed}, {way}");
        }
    }
}

#[test]
fn a_pause_while_no_report_gets_back_is_named_when_one_does() {
    let mut setup = Setup::one_clean_path(1);
    let path = setup.scenario.paths[FIBRE].name.clone();
    let action = Action::Cut { path, hop: Hop::Far, direction: CutDirection::Back };
    let at_s = as_seconds(OPENED + 500 * MS);
    setup.scenario.faults.push(Fault { action, at_s, for_s: Some(8.0), every_s: None });
    let mut rig = after_a_masked_pause(setup);
    rig.run(11 * SECOND);
    assert!(late(&rig).count() > 0);
    assert_eq!(silently_late(&rig), 0);
}

#[test]
fn a_long_stall_that_the_receivers_clock_shows_names_nothing() {
    let mut rig = open(Setup::kestrel(1).streams(1, 500).build());
    stop(&mut rig, CRANE, 2 * SECOND, 0);
    rig.run(3 * SECOND);
    assert_eq!((late(&rig).count(), named(&rig).count()), (0, 0));
}

#[test]
fn a_short_pause_in_a_sessions_first_packets_makes_nothing_silently_late() {
    let mut rig = steady(Setup::one_clean_path(1), [0, 25]);
    rig.restart_crane(400 * MS).expect("a new session");
    pause(&mut rig, CRANE, 20 * MS);
    rig.run(3 * SECOND);
    assert_eq!(silently_late(&rig), 0);
}

#[test]
fn a_pause_of_under_2_ms_makes_nothing_silently_late() {
    // The path takes 59 ms forward.
    let mut rig = open(Setup::one_clean_path(1).streams(1, 500).slowing(Hop::Far, 0, 50.5).build());
    rig.run(2 * SECOND);
    rig.send(MAIN, 1_200);
    rig.run(588 * MS / 10);
    pause(&mut rig, CRANE, 19 * MS / 10);
    rig.run(3 * SECOND);
    assert_eq!(silently_late(&rig), 0);
}

/// The near hop takes so many ms longer towards the crane and back, from each of these times in ms.
pub fn queueing(mut setup: Setup, queues: &[(u64, f64, f64)]) -> Setup {
    for &(at, forward, back) in queues {
        setup = setup.slowing(Hop::Near, at * MS, forward);
        let Action::Degrade { set, .. } = &mut setup.scenario.faults.last_mut().unwrap().action
        else {
            unreachable!()
        };
        set.back_delay_ms = set.back_delay_ms.map(|ms| ms + back);
    }
    setup
}

/// The fibre is cut, and the crane pauses. So many ms later a queue on this path's way back drains.
fn silently_late_if_a_way_back_drains(path: usize, after: u64) -> usize {
    let mut setup = Setup::kestrel(1).losing(0.0).streams(1, 500);
    setup.scenario.paths.swap(FIBRE, path);
    let mut setup = queueing(setup, &[(0, 0.0, 12.0), (4_000 + after, 0.0, 0.0)]);
    setup.scenario.paths.swap(FIBRE, path);
    let mut rig = unclaimed(setup);
    rig.ends[CRANE].config.paths[FIBRE].min_delay_back = TimeDelta::from_millis(8);
    rig.ends[CRANE].set_delivery(Delivery::Steady(TimeDelta::from_millis(58)));
    let mut rig = open(rig);
    rig.cut_at_cranes(FIBRE, true);
    rig.run(4 * SECOND - rig.now());
    pause(&mut rig, CRANE, 10 * MS);
    rig.run(5 * SECOND);
    silently_late(&rig)
}

#[test]
fn a_slow_path_whose_way_back_drains_rules_out_no_pause_for_a_cut_one() {
    assert_eq!([0, 300].map(|after| silently_late_if_a_way_back_drains(2, after)), [0; 2]);
}

#[test]
fn a_pause_that_was_reported_stays_in_a_cut_paths_bound_when_a_way_back_drains() {
    assert_eq!([1, 2].map(|path| silently_late_if_a_way_back_drains(path, 2_000)), [0; 2]);
}

#[test]
fn a_next_quickest_path_whose_way_back_drains_just_after_a_pause_makes_nothing_silently_late() {
    let silent = silently_late_if_a_way_back_drains(1, 300);
    assert_eq!(silent, 0);
}

/// How many messages are named that had so many ms left, on a path with these queues.
fn named_after(left_ms: u64, queues: &[(u64, f64, f64)]) -> usize {
    let mut rig = steady_at(60 - left_ms, queueing(Setup::one_clean_path(1), queues), [0, 25]);
    rig.run(8 * SECOND);
    assert_eq!((late(&rig).count(), rig.alarms(CRANE)), (0, vec![]));
    named(&rig).count()
}

#[test]
fn a_forward_queue_makes_no_message_be_named_as_late() {
    let queue = [(3_000, 20.0, 0.0), (6_000, 0.0, 0.0), (6_050, 20.0, 0.0)];
    assert_eq!([named_after(2, &queue[..2]), named_after(2, &queue)], [0, 0]);
    for drains in (6_900..7_150).step_by(25).chain((7_900..8_100).step_by(25)) {
        let queues = [(3_000, 21.5, 0.0), (6_000, 20.0, 0.0), (drains, 0.0, 0.0)];
        assert_eq!(named_after(2, &queues), 0, "at {drains} ms");
    }
}

#[test]
fn a_route_with_jitter_that_becomes_shorter_than_ever_makes_no_message_be_named_as_late() {
    let routes = [(12.0, 0.0), (0.0, 12.0), (12.0, 12.0)].into_iter().cycle();
    let named = Vec::from_iter((0..12).zip(routes).map(|(seed, (forward, back))| {
        let setup = Setup::one_clean_path(seed).each_path(|path| path.far.jitter_ms = Some(2.0));
        let mut rig = steady(queueing(setup, &[(0, forward, back), (4_000, 0.0, 0.0)]), [0, 25]);
        rig.run(4 * SECOND);
        named(&rig).count()
    }));
    assert_eq!(named, [0; 12]);
}

/// Queues of 20 ms that stand on the way back.
const STANDING: [&[(u64, f64, f64)]; 4] = [
    &[(3_000, 0.0, 20.0), (6_000, 0.0, 0.0)],
    &[(3_000, 20.0, 20.0), (6_000, 0.0, 0.0)],
    &[(3_000, 20.0, 20.0), (6_000, 0.0, 20.0), (6_600, 0.0, 0.0)],
    &[(3_000, 20.0, 0.0), (6_000, 0.0, 20.0)],
];

#[test]
fn a_queue_on_the_only_way_back_names_only_messages_with_less_time_left_than_it() {
    assert_eq!(named_after(21, STANDING[0]), 0);
    for queues in STANDING {
        // Halved, since a message that has crossed the whole forward queue has only 15 ms left.
        let halved = Vec::from_iter(queues.iter().map(|it| (it.0, it.1 / 2.0, it.2 / 2.0)));
        assert_eq!(named_after(11, &halved), 0, "{queues:?}");
        assert!(named_after(2, queues) <= 500, "only one second's messages: {queues:?}");
    }
    for drains in (6_900..7_150).step_by(25).chain((7_900..8_100).step_by(25)) {
        let queues =
            [(3_000, 21.5, 3.0), (6_000, 20.0, 3.0), (drains, 0.0, 3.0), (drains + 200, 0.0, 0.0)];
        assert_eq!(named_after(4, &queues), 0, "at {drains} ms");
    }
}

#[test]
fn a_short_queue_on_the_way_back_makes_no_message_be_named_as_late() {
    assert_eq!(named_after(2, &[(3_000, 0.0, 20.0), (3_600, 0.0, 0.0)]), 0);
}

#[test]
fn no_queue_makes_a_message_be_named_as_late_while_one_way_back_is_clear() {
    for (queues, claims) in STANDING.into_iter().flat_map(|it| [(it, true), (it, false)]) {
        let setup = queueing(Setup::kestrel(1), queues).losing(0.0).streams(1, 500);
        let mut rig = if claims { setup.build() } else { unclaimed(setup) };
        rig.ends[CRANE].set_delivery(Delivery::Steady(TimeDelta::from_millis(58)));
        let mut rig = open(rig);
        rig.run(8 * SECOND);
        assert_eq!((late(&rig).count(), named(&rig).count()), (0, 0), "{queues:?}, {claims}");
    }
}

#[test]
fn stalls_that_the_clocks_show_make_no_message_be_named_as_late() {
    for seed in 0..4 {
        let mut rig = steady(Setup::one_clean_path(seed), [0, 25]);
        for _ in 0..60 {
            let (end, stalled, awake) = (rig.rng.usize(..2), rig.rng.u64(..80), rig.rng.u64(1..40));
            rig.change_end(end, Change::Pause);
            rig.quiet = end == CONSOLE;
            rig.run(stalled * MS);
            rig.change_end(end, Change::Wake);
            rig.quiet = false;
            rig.run(awake * MS);
        }
        rig.run(3 * SECOND);
        assert_eq!((named(&rig).count(), rig.alarms(CRANE)), (0, vec![]), "seed {seed}");
    }
}

/// A path of 8 ms has queues of 20 ms forward and 10 ms back, but for a moment these. The claim is of 40 ms back.
fn alarms_after_a_quick_moment(forward: f64, back: f64) -> Vec<Alarm> {
    let mut setup = Setup::one_clean_path(1).streams(1, 200);
    setup = queueing(setup, &[(0, 20.0, 10.0), (4_000, forward, back), (4_040, 20.0, 10.0)]);
    let mut rig = unclaimed(setup);
    rig.ends[CRANE].config.paths[FIBRE].min_delay_back = TimeDelta::from_millis(40);
    let mut rig = open(rig);
    rig.run(3 * SECOND);
    rig.alarms(CRANE)
}

#[test]
fn a_false_min_delay_that_one_quick_heartbeat_exposes_is_dropped() {
    let alarms = alarms_after_a_quick_moment(0.0, 10.0);
    assert_eq!(alarms, [Alarm::MinDelayContradicted { path: FIBRE }]);
}

#[test]
fn a_false_min_delay_that_one_quick_report_exposes_is_dropped() {
    let alarms = alarms_after_a_quick_moment(20.0, 0.0);
    assert_eq!(alarms, [Alarm::MinDelayContradicted { path: FIBRE }]);
}

#[test]
fn pauses_in_turn_inside_a_forward_queue_make_nothing_silently_late() {
    let mut silent = Vec::new();
    for (seed, after) in (0..).zip((50..230).step_by(20)) {
        for (queue, millis) in [(44.0, 15), (30.0, 8)] {
            let queues = [(4_000, queue, 0.0), (4_750 + after, 0.0, 0.0)];
            let mut rig = steady(queueing(Setup::one_clean_path(seed), &queues), [25; 2]);
            rig.run((4_000 + after) * MS - rig.now());
            for (end, awake) in [(CRANE, 400 * MS), (CONSOLE, 3 * SECOND)] {
                pause(&mut rig, end, millis * MS);
                rig.run(awake);
            }
            silent.extend(Some((after, millis, silently_late(&rig))).filter(|it| it.2 > 0));
        }
    }
    assert_eq!(silent, []);
}

/// Messages are held for 990 ms of 1 s. The receiver hides 45 ms as the route grows, and the sender so much later.
fn silently_late_of_those_held(seed: u64, apart: Nanos, cuts_way_back: bool) -> usize {
    let mut setup = queueing(Setup::one_clean_path(seed), &[(4_000, 50.0, 0.0)]).streams(1, 100);
    setup.scenario.paths[FIBRE].far.delay_ms = Some(23.0);
    setup.scenario.deadline_ms = 1_000.0;
    if cuts_way_back {
        let path = setup.scenario.paths[FIBRE].name.clone();
        let action = Action::Cut { path, hop: Hop::Far, direction: CutDirection::Back };
        setup.scenario.faults.push(Fault { action, at_s: 4.2, for_s: Some(2.0), every_s: None });
    }
    let mut rig = setup.build();
    rig.ends[CRANE].config.paths[FIBRE].min_delay_back = TimeDelta::from_millis(25);
    rig.ends[CRANE].set_delivery(Delivery::Steady(TimeDelta::from_millis(990)));
    let mut rig = open(rig);
    rig.run(4_025 * MS - rig.now());
    for (end, awake) in [(CRANE, apart), (CONSOLE, 5 * SECOND)] {
        pause(&mut rig, end, 45 * MS);
        rig.run(awake);
    }
    let is_late = |it: &&SentMessage| it.delivered_at.is_some_and(|at| at - it.at > SECOND);
    let late = Vec::from_iter(rig.history().messages.iter().filter(is_late));
    assert!(!late.is_empty(), "the pause had no effect");
    late.iter().filter(|it| !it.is_named_late).count()
}

#[test]
fn messages_that_are_still_held_when_a_pause_is_corrected_are_not_silently_late() {
    let silent = [300, 500, 700].map(|apart| silently_late_of_those_held(apart, apart * MS, false));
    assert_eq!(silent, [0; 3]);
}

#[test]
fn the_last_echo_before_a_cut_of_the_way_back_counts_until_the_next() {
    let silent = [1_000, 1_600].map(|apart| silently_late_of_those_held(apart, apart * MS, true));
    assert_eq!(silent, [0; 2]);
}
