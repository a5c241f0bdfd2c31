//! Open bugs that a scenario file cannot show. Each test is expected to fail.

use std::fs;

use hawser_proto::TimeDelta;
use hawser_sim::scenario::Scenario;
use hawser_testkit::known_bug;

use crate::rig::*;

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
    known_bug("K11", "on time", || assert!(beside >= 0.999, "{beside} on time"));
}

#[test]
fn an_idle_end_finds_a_peer_that_was_dead_for_long_within_500_ms() {
    let is_found_after = |dead: Nanos| {
        (0..5).all(|phase| {
            let direct = Via::Direct { listener: End::Receiver };
            let mut rig = Setup::one_clean_path(phase).all_via(direct).streams(1, 100).build();
            rig.ends.iter_mut().for_each(|it| it.config.keep_alive = TimeDelta::from_secs(1));
            let mut rig = rig.open();
            rig.fall_silent();
            rig.change_end(CRANE, Change::Kill);
            rig.run(dead + phase * SECOND / 5);
            rig.restart_crane(500 * MS).is_some()
        })
    };
    assert!(is_found_after(3 * SECOND));
    let is_found = is_found_after(15 * SECOND);
    known_bug("O10", "not found", || assert!(is_found, "not found"));
}

/// `stand_still` starts and ends a standstill of 300 ms.
fn assert_losses_are_reported_within_100_ms(stand_still: impl Fn(&mut Rig, bool)) {
    let mut rig = Setup::kestrel(1).losing(0.0).streams(1, 500).open();
    stand_still(&mut rig, true);
    rig.run(300 * MS);
    let reported = rig.losses()[MAIN];
    stand_still(&mut rig, false);
    rig.settle();
    assert!(rig.losses()[MAIN] > 0);
    known_bug("U4", "not reported", || assert!(reported > 0, "not reported"));
}

#[test]
fn losses_are_reported_in_time_while_every_path_stands_still() {
    assert_losses_are_reported_within_100_ms(|rig, is_still| {
        [FIBRE, FIVE_G, MICROWAVE].into_iter().for_each(|path| rig.cut_at_cranes(path, is_still));
    });
}

#[test]
fn losses_are_reported_in_time_while_the_receiver_stands_still() {
    assert_losses_are_reported_within_100_ms(|rig, is_still| {
        rig.change_end(CRANE, if is_still { Change::Pause } else { Change::Wake });
    });
}
