//! A stream cannot hurt a more urgent one, and a silent stream changes nothing for the others.

use std::fs;

use hawser_sim::adversary::HopPacket;
use hawser_sim::scenario::Scenario;

use crate::rig::{Direction::Forward, Priority::*, *};

fn with_liars(setup: Setup) -> Rig {
    let mut rig = setup.build();
    rig.relays.iter_mut().for_each(|relay| relay.compromise());
    rig
}

fn lie(rig: &mut Rig, relay: usize, lie: impl FnMut(HopPacket) -> Vec<HopPacket> + 'static) {
    rig.relays[relay].liar().set_lie(Some(Box::new(lie)));
}

/// The active relay of a pool of two adds 100 ms. A second stream sends one message a second.
#[test]
fn a_slow_relay_is_left_whatever_the_other_deadlines() {
    let [short, long] = [60.0, 1_000.0].map(|deadline_ms| {
        let setup = Setup::one_clean_path(7).all_via(Via::Relays(2));
        let mut setup = setup.streams(1, 100).also(Forward, Low);
        setup.scenario.streams[0].also[0].deadline_ms = Some(deadline_ms);
        let mut rig = with_liars(setup);
        rig.traffic[1].per_second = 1;
        let mut rig = rig.open();
        let active = (0..2).find(|&it| !rig.streams_since(it, rig.now() - 100 * MS).is_empty());
        lie(&mut rig, active.unwrap(), |it| {
            let by = if it.to_receiver && it.kind != kind::STATUS { 100 * MS } else { 0 };
            vec![HopPacket { at: it.at + by, ..it }]
        });
        let since = rig.now() + 2 * SECOND;
        rig.run(60 * SECOND);
        rig.missed_of(MAIN, since..rig.now() - 200 * MS).0
    });
    assert!(long <= short * 2, "{long} missed beside a long deadline, and {short} beside a short");
}

/// The fibre's relay drops the commands, by their stream's tag, and forwards the video.
#[test]
fn the_commands_keep_their_promise_on_a_path_that_drops_only_them() {
    let mut rig = with_liars(Setup::kestrel(1).losing(0.05).also(Forward, High));
    rig.traffic[1] = Traffic { per_second: 100, lengths: 64..=64 };
    let mut rig = rig.open();
    // Streams are numbered in order of priority.
    let is_command =
        |it: &HopPacket| it.to_receiver && kind::DATA.contains(&it.kind) && it.body[2] == 0;
    lie(&mut rig, FIBRE, move |it| if is_command(&it) { vec![] } else { vec![it] });
    let since = rig.now() + SECOND;
    rig.run(200 * SECOND);
    rig.settle();
    let (missed, sent) = rig.missed_of(1, since..rig.now());
    assert!(missed * 1_000 <= sent, "{missed} of {sent} missed");
}

/// Four streams that opened earlier send one message a second.
#[test]
fn the_relays_recode_the_busiest_stream() {
    let [alone, beside_others] = [0, 4].map(|others| {
        let mut setup = (0..others).fold(Setup::kestrel(4), |setup, _| setup.also(Forward, Normal));
        setup.scenario.paths.remove(FIBRE);
        let mut rig = setup.build();
        rig.traffic[..others].iter_mut().for_each(|traffic| traffic.per_second = 1);
        let mut rig = rig.open();
        rig.run(5 * SECOND);
        rig.overhear(5 * SECOND).iter().filter(|it| it.kind() == kind::RECODED).count()
    });
    assert!(alone > 100 && beside_others * 2 > alone, "{beside_others} recoded, and {alone} alone");
}

/// The fibre is cut, and 5G has no loss. Its delay takes a new level of 19 to 47 ms every 60 ms.
fn video_on_a_restless_radio(also: &str) -> f64 {
    let (folder, mut rng) = (tempfile::tempdir().unwrap(), fastrand::Rng::with_seed(1));
    let delays = (0..6_000).step_by(60).map(|at| format!("{at} {}\n", rng.u32(..=28)));
    fs::write(folder.path().join("5g.delay"), String::from_iter(delays)).unwrap();
    let text = format!(
        "about = 'A test.'\nseed = 1\nseconds = 12\ndeadline_ms = 60
        [[streams]]\ncount = 6\ntraffic = 'console'\npps = 2000\nbytes = 1200\n{also}
        [[paths]]\nname = 'fibre'\nrate_mbit = 45
        near = {{ delay_ms = 2 }}\nfar = {{ delay_ms = 6, loss = 0.0001 }}
        [[paths]]\nname = '5g'\nrate_mbit = 40
        near = {{ delay_ms = 5 }}\nfar = {{ delay_ms = 14 }}\nradio = {{ delays = '5g.delay' }}
        [[paths]]\nname = 'microwave'\nrate_mbit = 30
        near = {{ delay_ms = 10 }}\nfar = {{ delay_ms = 30, jitter_ms = 1, loss = 0.05, burst_ms = 10 }}
        [[faults]]\ndo = 'cut'\npath = 'fibre'\nat_s = 1
        [expect]\nfrom_s = 2"
    );
    let file = folder.path().join("scenario.toml");
    fs::write(&file, text).unwrap();
    let report = hawser_sim::run(&Scenario::load(&file).unwrap()).report;
    assert!(report.pass, "{report}");
    report.on_time
}

#[test]
fn a_silent_stream_with_a_short_deadline_costs_the_video_nothing() {
    let stop = "[[streams.also]]\nname = 'stop'\ndeadline_ms = 34\ntraffic = 'steady'\npps = 1\nbytes = 64";
    let [alone, beside] = ["", stop].map(video_on_a_restless_radio);
    assert!(alone >= 0.999, "{alone} on time alone");
    assert!(beside >= 0.999, "{beside} on time");
}

/// The receiver takes so long to read that video waits in its socket for longer than the path leaves.
#[test]
fn commands_do_not_wait_behind_the_video_in_a_socket() {
    let scenario: Scenario = "about = 'A test.'\nseed = 1\nseconds = 1.5\ndeadline_ms = 60
        [[streams]]\ncount = 16\ntraffic = 'console'\npps = 2000\nbytes = 1200
        also = [{ name = 'commands', priority = 'high', traffic = 'steady', pps = 100, bytes = 64 }]
        [[paths]]\nname = 'radio'\nrate_mbit = 45\nnear = { delay_ms = 5 }\nfar = { delay_ms = 20 }
        [receiver_thread]\nconnections = 16\nread_us = 15\npacket_us = 15\nsend_us = 8\nmessage_us = 8"
        .parse()
        .unwrap();
    hawser_testkit::seeds::on_seeds([1], |run| {
        let outcome = hawser_sim::run(&Scenario { seed: run.seed, ..scenario.clone() });
        assert!(outcome.report.breaches == 0 && outcome.report.on_time < 0.8, "{outcome}");
        run.share("commands", outcome.report.also["commands"].on_time, 0.999);
    });
}

/// One connection with these paths and threads. `streams` follows the count in their table.
fn small_scenario(streams: &str, rest: &str) -> Scenario {
    let text = format!(
        "about = 'A test.'\nseed = 1\nseconds = 6\ndeadline_ms = 60
        [[streams]]\ncount = 1\n{streams}\n{rest}"
    );
    text.parse().unwrap_or_else(|error| panic!("{error}"))
}

const COMMANDS: &str = "{ name = 'commands', direction = 'back', priority = 'high', traffic = 'steady', pps = 100, bytes = 64 }";

#[test]
fn a_steady_streams_repeats_and_filler_need_no_wake_ups() {
    let path = |name, delay| {
        format!(
            "[[paths]]\nname = '{name}'\nrate_mbit = 40\nfar = {{ delay_ms = 2 }}
            near = {{ delay_ms = {delay}, loss = 0.05, burst_packets = 20, burst_shape = 'fixed' }}\n"
        )
    };
    let paths = [path("fibre", 4), path("5g", 22), path("microwave", 40)].concat();
    let scenario = small_scenario(
        &format!("traffic = 'steady'\npps = 1\nbytes = 64\nalso = [{COMMANDS}]"),
        &format!(
            "{paths}[[faults]]\ndo = 'cut'\npath = 'fibre'\nat_s = 0.5\n[expect]\non_time = 0.0"
        ),
    );
    hawser_testkit::seeds::on_seeds([1], |run| {
        let outcome = hawser_sim::run(&Scenario { seed: run.seed, ..scenario.clone() });
        let (sent, diagnostics) =
            (outcome.report.also["commands"].sent as f64, &outcome.diagnostics);
        let packets: u64 = diagnostics.paths.iter().map(|it| it.sources + it.repairs).sum();
        run.at_least("packets for each command", packets as f64 / sent, 10.0);
        run.at_most("wake-ups for each command", diagnostics.receiver_wakeups as f64 / sent, 1.0);
    });
}

/// With this deadline the relay's turns are under 1 ms apart.
#[test]
fn commands_do_not_wake_a_relay_between_short_turns() {
    let scenario = small_scenario(
        &format!("traffic = 'steady'\npps = 2000\nbytes = 1200\nalso = [{COMMANDS}]"),
        "[[paths]]\nname = 'fibre'\nrate_mbit = 45\nnear = { delay_ms = 6 }\nfar = { delay_ms = 2 }\n[relay_thread]",
    );
    hawser_testkit::seeds::on_seeds([1], |run| {
        let scenario = Scenario { seed: run.seed, deadline_ms: 28.0, ..scenario.clone() };
        let report = hawser_sim::run(&scenario).report;
        let commands = &report.also["commands"];
        run.at_least("most commands wait", commands.p50_ms, 8.2);
        run.at_most("but for one turn at most", commands.p99_ms, 9.3);
    });
}

/// The relay's turns are 2 ms apart.
#[test]
fn commands_do_not_gather_with_the_video_at_a_relay() {
    let scenario = small_scenario(
        &format!("traffic = 'steady'\npps = 2000\nbytes = 1200\nalso = [{COMMANDS}]"),
        "[[paths]]\nname = 'fibre'\nrate_mbit = 45\nnear = { delay_ms = 6 }\nfar = { delay_ms = 2 }\n[relay_thread]",
    );
    hawser_testkit::seeds::on_seeds([1], |run| {
        let report = hawser_sim::run(&Scenario { seed: run.seed, ..scenario.clone() }).report;
        run.at_least("video", report.p99_ms, 10.0);
        run.at_most("commands", report.also["commands"].p99_ms, 8.5);
    });
}
