//! Surveys of emulated sites, held against what those sites really are.

mod drawn;
mod line;
mod long_run;
mod network;
mod worst_samples;

use fastrand::Rng;
use hawser_sim::scenario::{Direction, Scenario};
use hawser_sim::time::{MILLI, SECOND, as_millis};
use hawser_survey::verdict::{Site, Traffic, Verdict};
use hawser_survey::{Key, Listener, Prober, Recording};

use self::line::Line;
use self::network::{Hosts, Upload, address, key, plan, site, survey};

const FIBRE: &str = "rate_mbit = 45, far.delay_ms = 8";
const TRAFFIC: Traffic = Traffic {
    video_mbit: 2.0,
    cameras: 1,
    fps: 30,
    keyframe_kb: None,
    keyframe_every_s: 1.0,
    commands: 100,
    deadline_ms: 60.0,
    policy: None,
};

fn draw_path(rng: &mut Rng) -> String {
    let bursts = match rng.u8(..3) {
        0 => String::new(),
        1 => format!(", far.burst_ms = {}", rng.u32(3..40)),
        _ => format!(", far.burst_packets = {}", rng.u32(2..25)),
    };
    format!(
        "rate_mbit = {}, queue_ms = {}, mtu = {}, far.delay_ms = {}, far.back_delay_ms = {}, \
         far.jitter_ms = {}, far.loss = {:?}{bursts}",
        (4.0 * 18f64.powf(rng.f64())).round(),
        rng.choice([4, 10, 50, 400]).unwrap(),
        rng.choice([1500, 1492, 1428, 1280, 1003]).unwrap(),
        rng.u32(1..60),
        rng.u32(1..60),
        rng.choice([0, 1, 3, 8]).unwrap(),
        rng.choice([0.0, 0.001, 0.02, 0.05, 0.1]).unwrap(),
    )
}

fn judge(recording: &Recording, traffic: Traffic) -> Verdict {
    let folder = tempfile::tempdir().unwrap();
    recording.save(folder.path()).unwrap();
    Site(&Recording::load(folder.path()).unwrap(), folder.path()).judge(traffic, || {}).unwrap()
}

fn radios(keys: &str) -> Scenario {
    let radio = |ms| format!("rate_mbit = 30, far.delay_ms = {ms}, far.loss = 0.02, {keys}");
    site(1, 30, &[FIBRE.into(), radio(25), radio(30)])
}

#[test]
fn random_sites_give_their_rates_and_mtus_and_no_false_least_delay() {
    let seeds = std::env::var("HAWSER_SEEDS").map_or(8, |it| it.parse().unwrap());
    let mut wrong = Vec::new();
    for seed in 0..seeds {
        let mut rng = Rng::with_seed(seed);
        let site = site(seed, 30, &Vec::from_iter((0..rng.u8(2..5)).map(|_| draw_path(&mut rng))));
        let (drift_ppm, wall_ahead_ms) = (rng.i64(-190..190), rng.i64(-2..=2));
        let clock_error_ms = rng.bool().then_some(1.0);
        let hosts = Hosts { drift_ppm, wall_ahead_ms, clock_error_ms, ..Hosts::default() };
        let recording = survey(&site, hosts).unwrap();
        assert!(
            !recording.is_clock_claim_false && recording.crane_stalls_ms.is_empty(),
            "seed {seed}"
        );
        for (found, real) in recording.paths.iter().zip(&site.paths) {
            for ((_, it), direction) in found.directions().into_iter().zip(Direction::BOTH) {
                if (it.rate_mbit / real.rate_mbit - 1.0).abs() > 0.1
                    || it.mtu != real.mtu / 4 * 4
                    || it.min_delay_ms > as_millis(real.far.delay(direction))
                {
                    wrong.push(format!(
                        "seed {seed}: {it}, claim {}, for {real:?}",
                        it.min_delay_ms
                    ));
                }
            }
        }
    }
    assert!(wrong.is_empty(), "{}", wrong.join("\n"));
}

#[test]
fn a_least_delay_is_what_the_quickest_path_or_a_true_claim_about_the_clocks_proves() {
    let site = site(1, 12, &[FIBRE, "rate_mbit = 40, far.delay_ms = 40, far.back_delay_ms = 12"]);
    let claims = |wall_ahead_ms, clock_error_ms| {
        let it =
            survey(&site, Hosts { wall_ahead_ms, clock_error_ms, ..Hosts::default() }).unwrap();
        let claims = it.paths.iter().flat_map(|it| [it.up.min_delay_ms, it.down.min_delay_ms]);
        (Vec::from_iter(claims.map(|it| it as u32)), it.is_clock_claim_false)
    };
    assert_eq!(claims(5_000, None), (vec![0, 0, 28, 3], false));
    assert_eq!(claims(0, Some(0.1)), (vec![6, 6, 35, 10], false));
    assert_eq!(claims(5_000, Some(0.1)), (vec![0, 0, 28, 3], true));
}

#[test]
fn a_queue_that_other_traffic_keeps_is_not_claimed_as_a_least_delay() {
    for (mbit, jitter_ms, upload) in [
        (10, 0, Upload::Window(70)),
        (10, 3, Upload::Window(45)),
        (40, 0, Upload::Window(250)),
        (10, 0, Upload::Window(160)),
        (300, 0, Upload::Window(1_500)),
        (1_000, 0, Upload::Window(4_500)),
        (10, 0, Upload::Rate(1)),
        (10, 1, Upload::Rate(2)),
    ] {
        let keys = format!("rate_mbit = {mbit}, far.jitter_ms = {jitter_ms}");
        let site = site(1, 14, &[FIBRE, &format!("{keys}, queue_ms = 150, far.delay_ms = 30")]);
        let [idle, busy] =
            [None, Some(upload)].map(|upload| survey(&site, Hosts { upload, ..Hosts::default() }));
        let idle = idle.unwrap();
        assert!(idle.paths[1].up.min_delay_ms > 18.0, "{idle}");
        let busy = busy.unwrap();
        match &busy.failure {
            None => assert!(busy.paths[1].up.min_delay_ms <= 30.0, "{upload:?}\n{busy}"),
            // A flood may leave no room for any long probe. Nothing is claimed then.
            Some(failure) => assert!(
                matches!(upload, Upload::Rate(_))
                    && failure.contains("carried too little")
                    && busy.paths.len() == 1
            ),
        }
    }
}

#[test]
fn the_printed_claims_are_true_whichever_end_is_the_initiator() {
    for (up, down) in [(45, 18), (18, 45)] {
        let radio = format!("rate_mbit = 40, far.delay_ms = {up}, far.back_delay_ms = {down}");
        let printed = survey(&site(1, 12, &[FIBRE, &radio]), Hosts::default()).unwrap().to_string();
        let claims = printed.split('"').filter_map(|it| it.strip_suffix("ms")?.parse().ok());
        assert!((8.0..=18.0).contains(&claims.fold(0.0, f64::max)), "{printed}");
    }
}

#[test]
fn radios_that_fade_together_are_named_and_do_not_fit_although_each_alone_is_as_good() {
    let apart = survey(&radios("far.burst_ms = 15"), Hosts::default()).unwrap();
    assert!(apart.shared_fades.is_empty());
    let verdict = judge(&apart, TRAFFIC);
    assert!(verdict.fits, "{verdict}");

    let together =
        survey(&radios("far.burst_ms = 15, far.fade_group = 1"), Hosts::default()).unwrap();
    assert_eq!(together.shared_fades[0].paths, ["p1", "p2"]);
    let verdict = judge(&together, TRAFFIC);
    let failed = verdict.trials.iter().filter(|it| it.video > 0.001).map(|it| it.cut.as_deref());
    assert_eq!((verdict.fits, Vec::from_iter(failed)), (false, vec![Some("p0")]), "{verdict}");
}

#[test]
fn losses_that_go_by_datagrams_are_not_taken_for_fades() {
    let site = radios("far.burst_packets = 20, far.burst_shape = 'fixed'");
    let up = survey(&site, Hosts::default()).unwrap().paths.remove(1).up;
    let runs = up.runs.unwrap();
    assert!(runs.are_alike && (19.0..22.0).contains(&runs.datagrams) && up.fades == 0, "{up}");
}

#[test]
fn the_largest_keyframe_and_the_monthly_bytes_are_what_a_clean_link_allows() {
    let path = "rate_mbit = 20, queue_ms = 100, far.delay_ms = 10";
    let recording = survey(&site(1, 20, &[path]), Hosts::default()).unwrap();
    let verdict = judge(&recording, TRAFFIC);
    // The round trip leaves 40 ms of the deadline, in which the link carries 100 kB. The messages are 674 GB.
    let kb = verdict.largest_keyframe_kb.unwrap();
    assert!((60.0..115.0).contains(&kb), "{verdict}");
    assert!((674.0..1_200.0).contains(&verdict.gb_a_month[0].1), "{verdict}");
    assert!(!judge(&recording, Traffic { keyframe_kb: Some(1.5 * kb), ..TRAFFIC }).fits);
}

#[test]
fn a_stall_is_the_hosts_fault_and_not_the_links() {
    let hosts = Hosts { stall_ms: 200, ..Hosts::default() };
    let recording = survey(&site(1, 17, &[FIBRE]), hosts).unwrap();
    assert!(matches!(recording.crane_stalls_ms[..], [198..=200]), "{recording}");
    assert!(recording.centre_stalls_ms.is_empty());
    assert_eq!(recording.paths[0].up.loss, 0.0);
    let verdict = judge(&recording, TRAFFIC);
    assert!(verdict.links_fit && !verdict.fits, "{verdict}");
}

#[test]
fn a_link_that_the_probes_cannot_fill_is_marked() {
    let site = site(1, 12, &[FIBRE, "rate_mbit = 1000, far.delay_ms = 1"]);
    let paths = survey(&site, Hosts::default()).unwrap().paths;
    assert!(!paths[0].up.is_rate_least && paths[1].up.is_rate_least);
    assert!((95.0..102.0).contains(&paths[1].up.rate_mbit));
}

#[test]
fn a_cell_whose_rate_swings_and_a_fibre_that_fails_for_good_are_both_recorded() {
    let cell = "rate_mbit = 60, far.delay_ms = 20, radio = { mean_mbit = 20, swing = { by = 0.7, every_ms = 900 } }";
    let mut site = site(1, 120, &[FIBRE, cell]);
    site.faults.push(toml::from_str("do = 'cut'\npath = 'p0'\nat_s = 64").unwrap());
    let recording = survey(&site, Hosts { drift_ppm: 150, ..Hosts::default() }).unwrap();
    let [fibre, cell] = [0, 1].map(|it| &recording.paths[it].up);
    assert!((0.49..0.52).contains(&fibre.loss) && fibre.fades == 1, "{recording}");
    assert!((43.0..47.0).contains(&fibre.rate_mbit), "{recording}");
    assert!(cell.swing > 0.3 && (14.0..26.0).contains(&cell.rate_mbit), "{recording}");
    assert_eq!(recording.paths[1].down.swing, 0.0);
    assert!(
        !judge(&Recording { seconds: 20.0, ..recording }, Traffic { video_mbit: 12.0, ..TRAFFIC })
            .fits
    );
}

#[test]
fn a_survey_outlasts_new_ports_and_keeps_what_it_has_when_its_listener_restarts() {
    let site = site(1, 14, &[FIBRE]);
    let recording = survey(&site, Hosts { ports_change: true, ..Hosts::default() }).unwrap();
    assert!((1..200).contains(&recording.paths[0].up.longest_fade_ms));
    let restart =
        |at_s| survey(&site, Hosts { listener_restarts_at_s: Some(at_s), ..Hosts::default() });
    let error = restart(11).unwrap_err();
    assert!(error.to_string().contains("restarted"), "{error}");
    let kept = restart(13).unwrap();
    let is_clean = kept.paths[0].directions().iter().all(|it| it.1.loss == 0.0);
    assert!((1.0..3.0).contains(&kept.seconds) && is_clean, "{kept}");
}

#[test]
fn a_listener_answers_no_stranger_and_a_replay_starts_no_probes() {
    let (plan, mut listener) = (plan(&site(1, 10, &[FIBRE])), Listener::new(key(), [2; 32]));
    // Returns what the prober sent in a second, its farewell last, and the bytes that it got.
    let mut call = |key| {
        let (mut prober, mut sent, mut got) =
            (Prober::new(key, plan.clone(), [1; 4], 0), Vec::new(), 0);
        for now in (0..=1_000).map(|it| it * MILLI) {
            let datagrams =
                if now < SECOND { prober.poll(now, 0).unwrap() } else { prober.farewells() };
            datagrams.iter().for_each(|(_, it)| listener.handle(now, (), address(1), it));
            sent.extend(datagrams);
            for ((), _, bytes) in listener.poll(now, 0) {
                got += bytes.len();
                prober.handle(now, &bytes);
            }
        }
        (sent, got)
    };
    assert_eq!(call(Key::new("another")).1, 0);
    let (sent, got) = call(key());
    assert!(got > 100_000);
    for from in [address(1), address(2)] {
        for (_, bytes) in &sent {
            listener.handle(2 * SECOND, (), from, bytes);
            let answers = listener.poll(2 * SECOND, 0);
            assert!(answers.iter().map(|it| it.2.len()).sum::<usize>() <= bytes.len());
            assert_eq!(listener.prober(), None);
        }
    }
}

/// A burst goes up at 14.5 s, and one comes down at 20.5 s.
#[test]
fn a_fade_is_recorded_whole_also_in_a_burst_whose_own_queue_and_drops_are_not() {
    for queue_ms in [4, 400] {
        for (at_s, ms) in [(13.5, 3_000), (14.55, 40), (14.72, 40), (15.3, 10), (20.55, 100)] {
            let path = format!("rate_mbit = 10, queue_ms = {queue_ms}, far.delay_ms = 8");
            let mut site = site(1, 23, &[path]);
            let fault = format!("do = 'cut'\npath = 'p0'\nat_s = {at_s}\nfor_s = {}e-3", ms);
            site.faults.push(toml::from_str(&fault).unwrap());
            let recording = survey(&site, Hosts::default()).unwrap();
            for (_, it) in recording.paths[0].directions() {
                let is_whole = (ms * 6 / 10..=ms + 130).contains(&it.longest_fade_ms);
                assert!(it.fades == 1 && is_whole && it.p99_ms < 12.0, "{fault}\n{recording}");
            }
        }
    }
}

#[test]
fn a_link_that_holds_everything_back_in_a_burst_is_recorded_as_late() {
    let mut site = site(1, 17, &["rate_mbit = 10, queue_ms = 400, far.delay_ms = 8"]);
    let fault =
        "do = 'hold'\npath = 'p0'\nat_s = 14.6\nfor_s = 0.155\nhold_s = 0.15\nrelease_ms = 0.01";
    site.faults.push(toml::from_str(fault).unwrap());
    let recording = survey(&site, Hosts::default()).unwrap();
    assert!(recording.paths[0].directions().iter().all(|it| it.1.p99_ms > 60.0), "{recording}");
}

#[test]
fn a_survey_that_a_blackout_has_ended_does_not_fit() {
    let mut site = site(1, 100, &[FIBRE, FIBRE]);
    for path in ["p0", "p1"] {
        let fault = format!("do = 'cut'\npath = '{path}'\nat_s = 18\nfor_s = 65");
        site.faults.push(toml::from_str(&fault).unwrap());
    }
    let verdict = judge(&survey(&site, Hosts::default()).unwrap(), TRAFFIC);
    assert!(!verdict.fits && !verdict.links_fit, "{verdict}");
    assert!(verdict.to_string().contains("silent for a minute"), "{verdict}");
}

#[test]
fn a_recording_with_any_file_cut_short_is_refused() {
    let lossy = "rate_mbit = 30, far.delay_ms = 9, far.loss = 0.05, far.burst_packets = 5";
    let mut site = site(1, 13, &[FIBRE, lossy]);
    site.faults.push(toml::from_str("do = 'cut'\npath = 'p0'\nat_s = 11\nfor_s = 1").unwrap());
    let folder = tempfile::tempdir().unwrap();
    survey(&site, Hosts::default()).unwrap().save(folder.path()).unwrap();
    for name in ["p0.up", "p1.down", "survey.toml"] {
        let file = folder.path().join(name);
        let whole = std::fs::read(&file).unwrap();
        for len in 0..whole.len() - 1 {
            std::fs::write(&file, &whole[..len]).unwrap();
            let loaded = Recording::load(folder.path());
            assert!(loaded.is_err_and(|it| it.to_string().contains(name)), "{len} bytes of {name}");
        }
        std::fs::write(&file, whole).unwrap();
        Recording::load(folder.path()).unwrap();
    }
}

#[test]
fn the_largest_keyframe_fits_a_link_that_slows_down_late_in_the_survey() {
    let path = "rate_mbit = 20, queue_ms = 100, far.delay_ms = 10";
    let recording = survey(&site(1, 90, &[path]), Hosts::default()).unwrap();
    let folder = tempfile::tempdir().unwrap();
    recording.save(folder.path()).unwrap();
    let judge = |extra_ms, keyframe_kb| {
        let trace = format!("0 0\n65000 {extra_ms}\n79999 {extra_ms}\n");
        std::fs::write(folder.path().join("p0.up"), trace).unwrap();
        Site(&recording, folder.path()).judge(Traffic { keyframe_kb, ..TRAFFIC }, || {}).unwrap()
    };
    let largest = judge(20, None).largest_keyframe_kb.unwrap();
    let verdict = judge(20, Some(largest));
    assert!(verdict.fits, "{largest} kB\n{verdict}");
    assert_eq!(judge(70, Some(largest)).largest_keyframe_kb, None);
}

#[test]
fn replays_keep_no_dead_survey_going_and_end_no_silent_one() {
    let (plan, mut listener) = (plan(&site(1, 10, &[FIBRE])), Listener::new(key(), [2; 32]));
    // A prober works for a second from then, and dies. Returns what it has sent.
    let call = |listener: &mut Listener<()>, number, from: u64| {
        let (mut prober, mut sent) =
            (Prober::new(key(), plan.clone(), [number; 4], from), Vec::new());
        for now in (0..1_000).map(|it| from + it * MILLI) {
            for (_, bytes) in prober.poll(now, 0).unwrap() {
                listener.handle(now, (), address(number.into()), &bytes);
                sent.push(bytes);
            }
            listener.poll(now, 0).iter().for_each(|it| prober.handle(now, &it.2));
        }
        sent
    };
    let sent = call(&mut listener, 1, 0);
    let replay = |listener: &mut Listener<()>, second: u64| {
        sent.iter().for_each(|it| listener.handle(second * SECOND, (), address(1), it));
    };
    (1..=5).for_each(|second| replay(&mut listener, second));
    call(&mut listener, 2, 5 * SECOND);
    assert_eq!(listener.prober(), Some(address(2)));
    replay(&mut listener, 10);
    assert_eq!(listener.prober(), Some(address(2)));
}

#[test]
fn clean_paths_behind_one_queue_lose_nothing_and_show_like_shares() {
    let mut wrong = Vec::new();
    for (paths, mbit, datagrams) in [
        (2, 6, 20),
        (2, 40, 100),
        (3, 8, 50),
        (3, 20, 50),
        (3, 20, 15),
        (4, 12, 30),
        (4, 60, 200),
        (8, 30, 50),
    ] {
        let line = Line { mbit, datagrams };
        let site = site(1, 35, &vec!["rate_mbit = 1000, far.delay_ms = 5"; paths]);
        let recording =
            survey(&site, Hosts { shared_line: Some(line), ..Hosts::default() }).unwrap();
        for (way, it) in recording.paths.iter().flat_map(|it| it.directions()) {
            let of_share = it.rate_mbit * paths as f64 / mbit as f64;
            if it.loss > 0.0 || !(0.6..1.4).contains(&of_share) {
                wrong.push(format!("{paths} paths on {line:?}, {way}: {it}"));
            }
        }
    }
    assert!(wrong.is_empty(), "{}", wrong.join("\n"));
}

#[test]
fn a_link_that_cannot_be_measured_costs_only_its_own_recording() {
    let mut site = site(1, 14, &[FIBRE, FIBRE, FIBRE]);
    site.faults.push(toml::from_str("do = 'cut'\npath = 'p1'\nat_s = 1").unwrap());
    let recording = survey(&site, Hosts::default()).unwrap();
    assert_eq!(Vec::from_iter(recording.paths.iter().map(|it| &*it.name)), ["p0", "p2"]);
    let verdict = judge(&recording, TRAFFIC);
    assert!(!verdict.fits && verdict.to_string().contains("p1 carried too little"), "{verdict}");
}

#[test]
fn a_clock_that_jumps_costs_only_the_time_after_that() {
    let hosts = Hosts { clock_jumps_at_s: Some(25), ..Hosts::default() };
    let recording = survey(&site(1, 40, &[FIBRE]), hosts).unwrap();
    assert!((13.0..=15.0).contains(&recording.seconds), "{}", recording.seconds);
    assert!(recording.failure.is_some_and(|it| it.contains("clocks")));
}
