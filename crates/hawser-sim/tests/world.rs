//! The protocol keeps its promises in virtual time, and the simulator can be trusted to say so.

mod common;
mod demands;

use std::path::{Path, PathBuf};

use hawser_proto::Policy;
use hawser_sim::report::Report;
use hawser_sim::scenario::{Overrides, Scenario};
use hawser_sim::swarm;
use hawser_testkit::seeds::on_seeds;
use rayon::prelude::*;

fn in_crate(path: &str) -> PathBuf {
    Path::new(env!("CARGO_MANIFEST_DIR")).join(path)
}

fn shipped(name: &str) -> Scenario {
    Scenario::load(&in_crate(&format!("../../scenarios/{name}.toml"))).unwrap()
}

fn lean(name: &str) -> Scenario {
    let mut scenario = shipped(name);
    scenario.transport.policy = Some(Policy::Lean);
    scenario
}

fn assert_passes(scenario: &Scenario) -> Report {
    let outcome = hawser_sim::run(scenario);
    assert!(outcome.report.pass, "{outcome}");
    outcome.report
}

/// Two tests for each scenario, at its own seed and full size: by default, and under `lean`.
macro_rules! scenarios {
    ($folder:ident: $($name:ident = $file:literal),* $(,)?) => {
        mod $folder {
            $(
                mod $name {
                    const FILE: &str = concat!(stringify!($folder), "/", $file);

                    #[test]
                    fn by_default() {
                        crate::assert_passes(&crate::shipped(FILE));
                    }

                    #[test]
                    fn lean() {
                        crate::assert_passes(&crate::lean(FILE));
                    }
                }
            )*
        }
    };
}

scenarios!(promises:
    five_g_cut = "5g-cut",
    everyday = "everyday",
    fibre_cut = "fibre-cut",
    flapping_fibre = "flapping-fibre",
    microwave_cut = "microwave-cut",
    no_feedback = "no-feedback",
    short_fades = "short-fades",
    thin_backhaul = "thin-backhaul",
    uneven = "uneven",
    uplink = "uplink",
);

#[test]
fn with_no_rates_given_the_promise_holds_from_two_seconds_on() {
    for name in ["promises/fibre-cut", "promises/short-fades"] {
        let mut scenario =
            shipped(name).with(Overrides { streams: Some(4), ..Overrides::default() }).unwrap();
        (scenario.transport.rates, scenario.expect.from_s) = (Some(false), Some(2.0));
        assert_passes(&scenario);
    }
}

scenarios!(faults:
    blackout = "blackout",
    hostile = "hostile",
    relay_crash = "relay-crash",
    relay_pool = "relay-pool",
    restarts = "restarts",
    sick_path = "sick-path",
);

#[test]
fn faults_on_an_end_strike_its_also_streams_and_only_forward_bytes_divide_the_wire() {
    let mut scenario = common::with_also("direction = 'back'");
    let back = assert_passes(&scenario).wire_ratio;
    let alone = assert_passes(&common::one_path("", "")).wire_ratio;
    let forward = assert_passes(&common::with_also("")).wire_ratio;
    assert!(
        [back, forward].iter().all(|it| (it / alone - 1.0).abs() < 0.15),
        "{back} {alone} {forward}"
    );
    for fault in ["kill_sender", "kill_receiver", "pause_sender", "pause_receiver"] {
        let keys = format!("[[faults]]\ndo = '{fault}'\nat_s = 1\nfor_s = 1");
        scenario.faults = common::one_path("", &keys).faults;
        let also = &assert_passes(&scenario).also["x"];
        assert!(also.missed == 0 && (500..780).contains(&also.left_out), "{fault}: {also:?}");
    }
}

#[test]
fn the_default_reaches_the_frontier() {
    for name in ["everyday", "fibre-cut", "long-fades", "relays-add-the-repairs"] {
        assert_passes(&shipped(&format!("frontier/{name}")));
    }
}

#[test]
fn lean_spares_the_radios() {
    assert_passes(&lean("frontier/everyday-lean"));
}

#[test]
fn a_budget_is_kept_through_cuts_and_fades() {
    for (name, budget) in [("promises/flapping-fibre", 1.5), ("frontier/long-fades", 2.6)] {
        let mut scenario =
            shipped(name).with(Overrides { streams: Some(4), ..Overrides::default() }).unwrap();
        scenario.transport.budget = Some(budget);
        let report = hawser_sim::run(&scenario).report;
        assert!((0.95..1.05).contains(&(report.wire_ratio / budget)), "{report}");
    }
}

/// Each stall changes the plan, and each new plan sends the live symbols again.
#[test]
fn a_budget_is_kept_while_hosts_stall_again_and_again() {
    let pause = |what: &str, at_s: f64| {
        format!("{{ {what}, at_s = {at_s}, for_s = 0.05, every_s = 0.2 }},")
    };
    let relays = |apart_s: f64| {
        let relay = |path| format!("do = 'pause_relay', path = 'p{path}'");
        String::from_iter((0..3).map(|path| pause(&relay(path), 0.3 + apart_s * f64::from(path))))
    };
    let path = |path| {
        let hop = "{ delay_ms = 2, loss = 0.05 }";
        format!("{{ name = 'p{path}', rate_mbit = 40, near = {hop}, far = {hop} }},")
    };
    let paths = String::from_iter((0..3).map(path));
    for faults in [pause("do = 'pause_receiver'", 0.3), relays(0.0), relays(0.07)] {
        for (seed, budget) in [(1, 1.5), (2, 2.3), (3, 2.8)] {
            let text = format!(
                "about = ''\nseed = {seed}\nseconds = 20\ndeadline_ms = 60\nexpect = {{}}
                streams = [{{ count = 1, traffic = 'steady', pps = 500, bytes = 900 }}]
                paths = [{paths}]\nfaults = [{faults}]\ntransport = {{ budget = {budget} }}"
            );
            let report = hawser_sim::run(&text.parse().unwrap()).report;
            assert_eq!(report.breaches, 0, "{report}");
            assert!(report.wire_ratio < 1.03 * budget, "{budget}, {faults}\n{report}");
        }
    }
}

#[test]
fn kinder_paths_are_sent_less() {
    let mut scenario = shipped("frontier/fibre-cut");
    scenario.paths[1..]
        .iter_mut()
        .for_each(|path| (path.far.burst_packets, path.far.burst_shape) = (None, None));
    let report = assert_passes(&scenario);
    assert!(report.wire_ratio < 2.6, "{report}");
}

#[test]
fn frames_too_big_for_the_slowest_path_are_still_covered() {
    let file =
        std::fs::read_to_string(in_crate("../../scenarios/promises/fibre-cut.toml")).unwrap();
    let one_camera = file.replace("bytes = 1200", "bytes = 1200\ncameras = 1\nfps = 30");
    let report = hawser_sim::run(&one_camera.parse().unwrap()).report;
    assert!(report.breaches == 0 && report.on_time >= 0.999, "{report}");
}

#[test]
fn each_path_carries_its_share_of_the_rates() {
    let few = Overrides { streams: Some(4), seconds: Some(10.0), ..Overrides::default() };
    for path in assert_passes(&shipped("promises/everyday").with(few).unwrap()).paths {
        assert!((path.byte_share / path.rate_share - 1.0).abs() <= 0.1, "{path:?}");
    }
}

#[test]
fn ecn_marks_from_either_hop_stop_the_repairs_before_a_short_queue_overflows() {
    for hop in ["near", "far"] {
        on_seeds([1], |run| {
            let seed = run.seed;
            let mut overflowed = |marks: &str| {
                let text = format!(
                "about = ''\nseed = {seed}\nseconds = 10\ndeadline_ms = 100\nexpect = {{}}
                streams = [{{ count = 4, traffic = 'steady', pps = 1000, bytes = 1200 }}]
                faults = [{{ do = 'degrade', path = 'a', hop = '{hop}', at_s = 0, set.rate_mbit = 16 }}]
                [[paths]]\nname = 'a'\nrate_mbit = 40\nqueue_ms = 8\n{marks}
                near = {{ delay_ms = 5 }}\nfar = {{ delay_ms = 5, loss = 0.05, burst_ms = 20 }}"
            );
                let report = hawser_sim::run(&text.parse().unwrap()).report;
                demands::state(run, &report, |key, figure| {
                    if key == "loss_overdue" {
                        figure.open_bug("S8");
                    }
                });
                report.paths[0].overflowed
            };
            let (with, without) = (overflowed("mark_ms = 4"), overflowed(""));
            assert!(
                with * 2 < without,
                "{hop}: {with} datagrams dropped, and {without} with no marks"
            );
        });
    }
}

#[test]
fn plain_copies_break_the_promise() {
    let mut scenario = shipped("promises/fibre-cut");
    scenario.transport.policy = Some(Policy::Copies);
    let report = hawser_sim::run(&scenario).report;
    assert!(!report.pass && report.breaches == 0, "{report}");
    assert!((0.996..0.999).contains(&report.on_time), "{report}");
}

#[test]
fn a_thin_backhaul_needs_the_relays_to_recode() {
    let mut scenario = shipped("promises/thin-backhaul");
    let with = hawser_sim::run(&scenario).report.missed;
    scenario.transport.recode = Some(false);
    let without = hawser_sim::run(&scenario).report.missed;
    assert!(without > 3 * with, "{with} missed with recoding, {without} without");
}

#[test]
fn a_seed_gives_one_run_whatever_the_threads() {
    let play = |threads, seed| {
        let (streams, seconds) = (Some(5), Some(3.0));
        let overrides = Overrides { seed: Some(seed), streams, seconds, ..Overrides::default() };
        let scenario = shipped("faults/restarts").with(overrides).unwrap();
        let pool = rayon::ThreadPoolBuilder::new().num_threads(threads).build().unwrap();
        let outcome = pool.install(|| hawser_sim::run(&scenario));
        (outcome.report, outcome.diagnostics)
    };
    assert_eq!(play(1, 1), play(4, 1));
    assert_ne!(play(1, 1).1, play(1, 2).1);
}

#[test]
fn streams_that_share_their_relays_keep_the_promises() {
    for name in ["faults/relay-pool", "faults/restarts"] {
        assert_passes(&Scenario { relay_sharers: Some(5), ..shipped(name) });
    }
}

/// The better path keeps its order, so it delivers nothing in time until a second after the fault.
#[test]
fn a_run_that_has_not_recovered_fails_and_bursty_losses_alone_do_not() {
    let failures = |seed, heal_ms: f64| {
        let rest = format!(
            "[[faults]]\ndo = 'degrade'\npath = 'only'\nat_s = 0.1\nfor_s = 0.1\n\
            set = {{ delay_ms = 1000 }}\n[expect]\nrecovers_fully = true\nheal_ms = {heal_ms}"
        );
        let mut scenario = common::one_path("loss = 0.05, burst_ms = 40", &rest);
        let mut poor = scenario.paths[0].clone();
        (poor.name, poor.far.loss) = ("poor".into(), Some(0.5));
        scenario.paths.push(poor);
        scenario.transport.policy = Some(Policy::Copies);
        hawser_sim::run(&Scenario { seed, seconds: heal_ms / 1e3 + 1.0, ..scenario })
            .report
            .failures
    };
    assert!(failures(1, 300.0).concat().starts_with("more was missed after healing"));
    (1..=20).for_each(|seed| assert_eq!(failures(seed, 2_500.0), [""; 0], "seed {seed}"));
}

/// Streams of one priority share a path evenly, so a flood of high priority does hurt the other.
#[test]
fn a_stream_that_the_others_hurt_fails_unless_it_would_miss_alone_or_a_fault_excuses_it() {
    let failures = |flood: &str, loss, faults: &str| {
        let mut scenario = common::with_also("priority = 'high', expect = { as_if_alone = 0.999 }");
        let mut other =
            common::with_also(&format!("priority = '{flood}'")).streams[0].also[0].clone();
        (other.name, other.traffic.pps) = ("flood".into(), 2_000.0);
        scenario.streams[0].also.push(other);
        scenario.streams[0].also[0].traffic.pps = 1_000.0;
        (scenario.paths[0].rate_mbit, scenario.paths[0].far.loss) = (2.5, Some(loss));
        scenario.faults = common::one_path("", faults).faults;
        hawser_sim::run(&Scenario { seconds: 1.0, ..scenario }).report.failures.concat()
    };
    assert!(failures("high", 0.0, "").starts_with("also.x: the other streams cost it its share"));
    assert_eq!(failures("low", 0.0, ""), "");
    assert!(!failures("high", 0.5, "").contains("the other streams"));
    let cut = "[[faults]]\ndo = 'cut'\npath = 'only'\nat_s = 0\nfor_s = 0.01";
    assert_eq!(failures("high", 0.0, cut), "");
}

#[test]
fn the_swarms_claims_of_synchronised_clocks_are_true_to_the_end() {
    for scenario in (0..3_000).chain([91_877_333]).map(swarm::draw) {
        let seconds = scenario.end() as f64 / 1e9 + 20.0;
        for clock in [scenario.sender_clock, scenario.receiver_clock] {
            let drift_ms = clock.drift_ppm.unwrap().abs() * 1e-3 * seconds;
            let error_ms = clock.wall_ahead_ms.unwrap().abs() + drift_ms;
            assert!(clock.claimed_error_ms.is_none_or(|claim| claim >= error_ms), "{scenario}");
        }
    }
}

#[test]
fn forgeries_on_a_direct_path_do_not_fill_its_second_hop() {
    let flood = "[[faults]]\ndo = 'garbage'\npath = 'only'\nhop = 'near'\nat_s = 0\npps = 2000";
    let mut scenario = common::one_path("rate_mbit = 5", flood);
    scenario.paths[0].relays = 0;
    assert_eq!(assert_passes(&scenario).missed, 0);
}

#[test]
fn a_thread_takes_the_time_that_its_work_costs() {
    let play = |keys: &str| {
        let scenario = common::one_path("", &format!("[receiver_thread]\n{keys}"));
        hawser_sim::run(&Scenario { seconds: 2.0, ..scenario })
    };
    let (quick, slow) = (play("message_us = 0"), play("message_us = 400"));
    let extra_ns = slow.diagnostics.thread_busy_ns.abs_diff(quick.diagnostics.thread_busy_ns);
    assert!((extra_ns as f64 / (2_000.0 * 400e3) - 1.0).abs() < 0.02, "{quick}{slow}");
    let preempted = play("preempted = { for_ms = 20, every_ms = 100 }").report;
    // Even a quick thread lets packets gather, so compare with an end that has no thread.
    let instant = hawser_sim::run(&Scenario { seconds: 2.0, ..common::one_path("", "") }).report;
    assert!((instant.p99_ms + 18.0..instant.p99_ms + 21.0).contains(&preempted.p99_ms));
    // Half of the messages would fill the thread.
    let full = play("message_us = 2000").report;
    assert!(full.breaches == 0 && full.on_time < 0.55, "{full}");
}

/// The main stream has 60 ms in both runs, and shows how long each thread's turns are.
#[test]
fn each_threads_turns_follow_its_most_urgent_stream() {
    for thread in ["sender_thread", "relay_thread", "receiver_thread"] {
        let [relaxed, urgent] = [60, 11].map(|deadline| {
            let text = common::with_also_text(&format!("deadline_ms = {deadline}"));
            let scenario = format!("{text}\n[{thread}]").parse().unwrap();
            hawser_sim::run(&Scenario { seconds: 2.0, ..scenario }).report
        });
        assert_eq!((urgent.missed, urgent.also["x"].missed), (0, 0), "{thread}: {urgent}");
        let (most, least) = (relaxed.p50_ms, urgent.p50_ms);
        assert!((0.3..=1.0).contains(&(most - least)), "{thread}: {most} ms, and {least} ms");
    }
}

/// With a status of high priority it reads in every turn, which shows what the delays would be.
#[test]
fn a_busy_centre_reads_video_less_often_and_sends_its_commands_as_soon() {
    let [patient, urgent] = ["normal", "high"].map(|priority| {
        let text = format!(
            "about = 'A busy centre.'\nseed = 1\nseconds = 2\ndeadline_ms = 60
            [[streams]]\ncount = 12\ntraffic = 'console'\npps = 2000\nbytes = 1200
            [[streams.also]]\nname = 'status'\npriority = '{priority}'\ntraffic = 'steady'\npps = 10\nbytes = 64
            [[streams.also]]\nname = 'commands'\ndirection = 'back'\npriority = 'high'\ndeadline_ms = 22
            traffic = 'steady'\npps = 100\nbytes = 64
            [[paths]]\nname = 'fibre'\nrate_mbit = 45\nnear = {{ delay_ms = 6 }}\nfar = {{ delay_ms = 2 }}
            [receiver_thread]\nconnections = 12"
        );
        hawser_sim::run(&text.parse().unwrap()).report
    });
    assert_eq!((patient.missed, patient.also["commands"].missed), (0, 0), "{patient}");
    let video = patient.p50_ms - urgent.p50_ms;
    let commands = patient.also["commands"].p50_ms - urgent.also["commands"].p50_ms;
    assert!((0.4..=1.5).contains(&video) && commands <= 0.1, "{video} ms, and {commands} ms");
}

#[test]
fn a_stream_that_cannot_come_up_fails() {
    let mut scenario = shipped("promises/everyday");
    scenario.paths.iter_mut().for_each(|path| path.far.loss = Some(1.0));
    let report = hawser_sim::run(&scenario).report;
    assert_eq!(report.failures, ["16 streams were not up after 10 s"]);
}

/// Unpaced heartbeats fail on about one seed in fourteen, and which ones changes with the scheduler.
#[test]
fn heartbeats_get_through_on_many_seeds() {
    let found = Scenario::load(&in_crate("tests/found/heartbeats-behind-repairs.toml")).unwrap();
    let mut thin_all_the_way = found.clone();
    thin_all_the_way.paths[1].far.rate_mbit = None;
    for seed in (1..=40).chain([4395]) {
        assert_passes(&Scenario { seed, ..found.clone() });
        assert_passes(&Scenario { seed, ..thin_all_the_way.clone() });
    }
}

#[test]
fn a_swarm_passes() {
    let swarm = swarm::run(0..600, || ());
    // `open/Z7-slow-relay-seed-221.toml` bounds that failure.
    let is_known = |(kind, seeds): (&String, &Vec<u64>)| {
        kind.contains("a loss was not reported within") && seeds == &[221]
    };
    assert!(swarm.failed_seeds.iter().all(is_known), "{swarm}");
    assert_passes(&swarm::draw(2681));
    assert!(swarm.on_time > swarm.sent / 2, "{swarm}");
}

#[test]
fn the_same_swarm_passes_before_its_paths_are_made_tight() {
    (0..600).into_par_iter().for_each(|seed| {
        let roomy = swarm::draw_with_room(seed);
        if roomy != swarm::draw(seed) {
            assert_passes(&roomy);
        }
    });
}

#[test]
fn the_swarm_draws_everything_and_its_files_replay() {
    let mut all = String::new();
    for scenario in (0..400).map(swarm::draw) {
        let file = scenario.to_string();
        assert_eq!(file.parse::<Scenario>().unwrap(), scenario);
        all += &file;
    }
    let drawn = "cut degrade replay garbage kill_relay pause_relay kill_sender pause_sender \
        kill_receiver pause_receiver step_clock change_address claimed_error_ms fade_group ipv6 \
        back_delay_ms reorder min_bytes 65536 copies lean streams.also \"back\" \"high\" \"low\" \
        \"bulk\" \"log\" \"commands\" as_if_alone hold real_mtu rival relay_sharers radio lie sender_listens";
    for word in drawn.split(' ').chain([
        "relays = 0",
        "start_s = 429",
        "rates = false",
        "burst_packets = 20.0\nburst_shape = \"fixed\"",
    ]) {
        assert!(all.contains(word), "{word}");
    }
}

/// The paused receiver reports the end of its epoch after the rival has had later messages.
#[test]
fn a_receiver_that_wakes_to_find_a_rival_is_not_charged_with_mixing_epochs() {
    let faults = "[[faults]]\ndo = 'pause_receiver'\nat_s = 0.4\nfor_s = 0.9\n\
        [[faults]]\ndo = 'kill_sender'\nat_s = 0.5\nfor_s = 0.4\n\
        [[faults]]\ndo = 'rival'\nend = 'receiver'\ngeneration = 0\nat_s = 0.8";
    let report = assert_passes(&Scenario { seconds: 3.0, ..common::one_path("", faults) });
    assert_eq!(report.epochs, 3);
}
