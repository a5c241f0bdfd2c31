//! An outage of all paths costs a stream with a long deadline no message, and little time.
//!
//! The messages of the last round trip before it may be named as late, so these count only the losses.

use hawser_sim::report::Report;
use hawser_sim::scenario::Scenario;
use hawser_testkit::seeds::on_seeds;

/// `near` describes each path's first hop, and each path gets the `fault`.
fn scenario(streams: &str, path: &str, near: &[&str], fault: &str) -> Scenario {
    let mut text = format!("about = 'A test.'\nseed = 1\n{streams}\n");
    for (name, near) in near.iter().enumerate() {
        text += &format!(
            "[[paths]]\nname = 'p{name}'\n{path}\nnear = {{ {near} }}\nfar = {{ delay_ms = 2 }}
            [[faults]]\npath = 'p{name}'\n{fault}\n"
        );
    }
    text.parse().unwrap()
}

fn stream(seconds: u32, deadline_ms: u32, traffic: &str, pps: u32) -> String {
    format!(
        "seconds = {seconds}\ndeadline_ms = {deadline_ms}
        [[streams]]\ncount = 1\ntraffic = '{traffic}'\npps = {pps}\nbytes = 1200"
    )
}

fn holds(scenario: &Scenario, is_good: impl Fn(&Report) -> bool + Sync) {
    on_seeds([1], |run| {
        let report = hawser_sim::run(&Scenario { seed: run.seed, ..scenario.clone() }).report;
        assert!(report.breaches == 0 && is_good(&report), "{report}");
    });
}

#[test]
fn a_fast_stream_on_clean_paths_has_caught_up_within_a_second() {
    let near = ["delay_ms = 6", "delay_ms = 23", "delay_ms = 38"];
    let cut = "do = 'cut'\nat_s = 3\nfor_s = 1";
    holds(&scenario(&stream(6, 10_000, "steady", 2_000), "rate_mbit = 45", &near, cut), |it| {
        it.lost == 0 && it.longest_gap_ms < 1_500.0 && it.p999_ms < 2_000.0
    });
}

#[test]
fn what_the_only_relay_drops_after_a_stall_is_sent_again() {
    let (path, stall) =
        ("rate_mbit = 20\nrelays = 1", "do = 'pause_relay'\nat_s = 2\nfor_s = 0.6\nevery_s = 1.5");
    holds(&scenario(&stream(9, 5_000, "console", 350), path, &["delay_ms = 2"], stall), |it| {
        it.missed == 0
    });
}

#[test]
fn three_lossy_links_recover_what_one_does() {
    let near = [25, 35, 45]
        .map(|it| format!("delay_ms = {it}, jitter_ms = 5, loss = 0.01, burst_ms = 10"));
    let cut = "do = 'cut'\nhop = 'near'\nat_s = 10\nfor_s = 0.5\nevery_s = 10";
    let (near, path) = (near.each_ref().map(String::as_str), "rate_mbit = 20\nqueue_ms = 200");
    holds(&scenario(&stream(25, 2_000, "steady", 400), path, &near, cut), |it| it.missed == 0);
}

#[test]
fn an_urgent_stream_that_catches_up_leaves_the_video_its_room() {
    let streams = stream(6, 60, "steady", 1_200)
        + "\n[[streams.also]]\nname = 'log'\npriority = 'high'\ndeadline_ms = 2000
        traffic = 'steady'\npps = 300\nbytes = 1200";
    let cut = "do = 'cut'\nat_s = 1.5\nfor_s = 1";
    // The cut itself takes 1,200 messages of the video.
    holds(&scenario(&streams, "rate_mbit = 20", &["delay_ms = 6"], cut), |it| {
        it.also["log"].lost == 0 && it.lost <= 1_200
    });
}
