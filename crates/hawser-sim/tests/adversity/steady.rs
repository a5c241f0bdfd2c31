//! A steady latency hides which path brought each message.

use hawser_proto::{ConnectionEvent, Delivery, TimeDelta};
use hawser_sim::scenario::{Action, CutDirection, Fault, Hop};
use hawser_testkit::seeds::{Run, on_seeds};

use crate::rig::*;

const FRAME_EVERY: Nanos = 4 * MS;
const MESSAGES_IN_A_FRAME: usize = 8;

/// Plays frames for twelve seconds, of which the middle four have the fibre cut. Returns the 99th
/// percentile of how far a frame's latency is from the median, and from that of the frame before it.
fn jitter(run: &mut Run, delivery: Delivery, claims_delays: bool) -> [Nanos; 2] {
    let mut rig = play_frames(run.seed, delivery, claims_delays);
    rig.settle();
    let (missed, sent) = rig.missed(OPENED + 1..rig.now());
    let name = format!("on time, {delivery:?}, claims {claims_delays}");
    run.share(&name, 1.0 - missed as f64 / sent as f64, 0.999);
    run.at_most("missed", missed as f64, (sent / 1_000) as f64);
    jitter_of(&rig)
}

fn play_frames(seed: u64, delivery: Delivery, claims_delays: bool) -> Rig {
    let mut rig = Setup::kestrel(seed).build();
    rig.ends[CRANE].set_delivery(delivery);
    if !claims_delays {
        for path in rig.ends.iter_mut().flat_map(|end| &mut end.config.paths) {
            (path.min_delay, path.min_delay_back) = Default::default();
        }
    }
    let mut rig = rig.open();
    rig.quiet = true;
    for cut in [false, true, false] {
        rig.cut_at_cranes(FIBRE, cut);
        for _ in 0..4 * SECOND / FRAME_EVERY {
            rig.run(FRAME_EVERY);
            (0..MESSAGES_IN_A_FRAME).for_each(|_| rig.send(MAIN, 1_200));
        }
    }
    rig
}

fn jitter_of(rig: &Rig) -> [Nanos; 2] {
    let sent = Vec::from_iter(rig.history().messages.iter().filter(|it| it.at > OPENED));
    let frames = sent.chunks(MESSAGES_IN_A_FRAME).filter_map(|frame| frame.last());
    let latencies = Vec::from_iter(frames.filter_map(|last| Some(last.delivered_at? - last.at)));
    let median = percentile(latencies.clone(), 50);
    let spread = latencies.iter().map(|latency| latency.abs_diff(median));
    let steps = latencies.windows(2).map(|pair| pair[0].abs_diff(pair[1]));
    [spread.collect(), steps.collect()].map(|values| percentile(values, 99))
}

fn percentile(mut values: Vec<Nanos>, percent: usize) -> Nanos {
    values.sort_unstable();
    values[values.len() * percent / 100]
}

#[test]
fn frames_keep_their_spacing_through_a_fibre_cut() {
    let steady = Delivery::Steady(TimeDelta::from_millis(55));
    on_seeds(0..4, |run| {
        let seed = run.seed;
        for claims_delays in [true, false] {
            let [held, plain] =
                [steady, Delivery::Ordered].map(|it| jitter(run, it, claims_delays));
            println!("seed {seed}, claims {claims_delays}: {held:?} ns, against {plain:?} ns");
            assert!(held.iter().all(|&it| it < 2 * MS), "seed {seed}: {held:?}");
            assert!(
                plain.iter().all(|&it| it > 2 * MS),
                "seed {seed}: there was no jitter to hide"
            );
        }
    });
}

#[test]
fn a_radios_jitter_neither_moves_a_steady_latency_nor_makes_a_message_be_named_as_late() {
    let steady = Delivery::Steady(TimeDelta::from_millis(55));
    for seed in 4..16 {
        let rig = play_frames(seed, steady, seed % 2 == 0);
        let held = jitter_of(&rig);
        assert!(held.iter().all(|&it| it < 2 * MS), "seed {seed}: {held:?}");
        assert!(!rig.history().messages.iter().any(|it| it.is_named_late), "seed {seed}");
    }
}

/// The control packets that come first after a hold are all late by much the same time, as on a longer route.
#[test]
fn a_link_that_is_held_and_then_drains_releases_no_message_early() {
    let mut earliest = Vec::new();
    for (paths, hold_s) in [(1, 0.25), (1, 0.5), (1, 1.0), (3, 0.25), (3, 0.5), (3, 1.0)] {
        let mut setup = Setup::kestrel(1).losing(0.0).streams(1, 200);
        setup.scenario.deadline_ms = 2_000.0;
        setup.scenario.paths.truncate(paths);
        for path in setup.scenario.paths.iter().map(|path| path.name.clone()) {
            let (hop, direction) = (Hop::Far, CutDirection::Both);
            let action = Action::Hold { path, hop, direction, hold_s, release_ms: 0.02 };
            let for_s = Some(hold_s + 0.1);
            setup.scenario.faults.push(Fault { action, at_s: 6.0, for_s, every_s: None });
        }
        let mut rig = setup.build();
        rig.ends[CRANE].set_delivery(Delivery::Steady(TimeDelta::from_millis(1_900)));
        let mut rig = rig.open();
        rig.run(7 * SECOND);
        let messages = rig.history().messages.iter().filter(|it| it.at > OPENED);
        earliest.push(messages.filter_map(|it| Some(it.delivered_at? - it.at)).min().unwrap() / MS);
    }
    assert!(earliest.iter().all(|&ms| ms >= 1_890), "the least latencies are {earliest:?} ms");
}

/// The link drains 500 datagrams a second, under three times the stream's rate, and loses what comes meanwhile.
#[test]
fn a_held_link_that_drains_at_its_own_rate_releases_no_message_early() {
    let least_latency_ms = |hold_s, release_ms| {
        let mut setup = Setup::one_clean_path(1).streams(1, 200);
        setup.scenario.deadline_ms = 2_000.0;
        let path = setup.scenario.paths[FIBRE].name.clone();
        let (hop, direction) = (Hop::Far, CutDirection::Both);
        let action = Action::Hold { path, hop, direction, hold_s, release_ms };
        setup.scenario.faults.push(Fault {
            action,
            at_s: 6.0,
            for_s: Some(hold_s * 2.0),
            every_s: None,
        });
        let mut rig = setup.build();
        rig.ends[CRANE].set_delivery(Delivery::Steady(TimeDelta::from_millis(1_900)));
        let mut rig = rig.open();
        rig.run(10 * SECOND);
        let messages = rig.history().messages.iter().filter(|it| it.at > OPENED);
        messages.filter_map(|it| Some(it.delivered_at? - it.at)).min().unwrap() / MS
    };
    assert!(least_latency_ms(0.5, 0.02) >= 1_890, "if it drains at once");
    let earliest = [0.25, 0.5, 1.0].map(|hold_s| least_latency_ms(hold_s, 2.0));
    assert!(earliest.iter().all(|&ms| ms >= 1_890), "the least latencies are {earliest:?} ms");
}

/// One clean path, with a deadline of 10 s and a steady latency of 8 s.
fn long_latency(per_second: u64) -> Rig {
    let mut setup = Setup::one_clean_path(1).streams(1, per_second);
    setup.scenario.deadline_ms = 10_000.0;
    setup.scenario.paths[FIBRE].rate_mbit = 200.0;
    let mut rig = setup.build();
    rig.ends[CRANE].set_delivery(Delivery::Steady(TimeDelta::from_secs(8)));
    let mut rig = rig.open();
    rig.run(8 * SECOND);
    rig.quiet = true;
    rig.run(11 * SECOND);
    rig.settle();
    let latencies = rig.history().messages.iter().filter_map(|it| Some(it.delivered_at? - it.at));
    assert!(latencies.min() > Some(7_980 * MS), "a message came early");
    rig
}

#[test]
fn a_latency_that_outlasts_the_decoder_is_kept() {
    long_latency(2_000).expect_no_miss(0);
}

#[test]
fn what_the_receiver_has_no_room_to_hold_is_lost_and_not_early() {
    let rig = long_latency(10_000);
    let (missed, sent) = rig.missed(0..rig.now());
    assert!(missed > 0 && missed < sent / 3, "{missed} of {sent}");
}

#[test]
fn a_deadline_that_would_cut_the_latency_is_refused_and_both_ends_say_why() {
    for (latency_ms, is_refused) in [(58, false), (59, true)] {
        let mut rig = Setup::kestrel(1).streams(1, 100).build();
        rig.ends[CRANE].set_delivery(Delivery::Steady(TimeDelta::from_millis(latency_ms)));
        let rig = rig.open();
        for end in [CONSOLE, CRANE] {
            let alarms = Vec::from_iter(rig.alarms(end).iter().map(|alarm| alarm.name()));
            assert_eq!(alarms, ["deadline_too_short"][..is_refused.into()], "at end {end}");
            assert_eq!(rig.epochs(end).is_empty(), is_refused);
        }
        assert_eq!(rig.events(CONSOLE).any(|it| it == ConnectionEvent::Refused), is_refused);
    }
}

#[test]
fn a_receiver_forgets_its_refusal_when_the_sender_removes_the_stream() {
    let mut rig = Setup::kestrel(1).streams(1, 100).build();
    rig.ends[CRANE].set_delivery(Delivery::Steady(TimeDelta::from_millis(59)));
    let mut rig = rig.open();
    rig.fall_silent();
    let is_refusing = |rig: &mut Rig| rig.connection(CRANE).stats().receivers[0].deadline_too_short;
    assert!(is_refusing(&mut rig));
    let stream = rig.ends[CONSOLE].main_stream();
    rig.command(CONSOLE, |connection, now| connection.close_stream(now, stream));
    rig.run(SECOND);
    assert!(!is_refusing(&mut rig));
}

#[test]
fn what_a_blackout_has_taken_is_sent_again_before_its_steady_age() {
    for (latency_ms, blackout) in [(2_990, 500 * MS), (1_500, 700 * MS)] {
        let mut setup = Setup::one_clean_path(1).streams(1, 200);
        setup.scenario.deadline_ms = 3_000.0;
        let mut rig = setup.build();
        rig.ends[CRANE].set_delivery(Delivery::Steady(TimeDelta::from_millis(latency_ms)));
        let mut rig = rig.open();
        rig.run(4 * SECOND);
        for (is_cut, span) in [(true, blackout), (false, 6 * SECOND)] {
            rig.cut_at_cranes(0, is_cut);
            rig.run(span);
        }
        let until = rig.now() - 4 * SECOND;
        let messages =
            rig.history().messages.iter().filter(|it| (OPENED + 1..until).contains(&it.at));
        let latest = messages.map(|it| it.delivered_at.map_or(Nanos::MAX, |at| at - it.at)).max();
        assert!(latest.is_some_and(|it| it < (latency_ms + 10) * MS), "{latency_ms}: {latest:?}");
    }
}
