//! What a link does at its worst reaches the verdict, and nothing else is taken for that.

use super::*;

/// Each of `paths` has the fault in `keys`.
fn strike(site: &mut Scenario, paths: &[&str], keys: &str) {
    let fault = |path| toml::from_str(&format!("path = '{path}'\n{}", keys.replace("; ", "\n")));
    site.faults
        .extend(paths.iter().map(|it| -> hawser_sim::scenario::Fault { fault(it).unwrap() }));
}

#[test]
fn shared_fades_are_found_among_runs_of_any_length() {
    for (runs, ms, every_ms) in [
        ("far.burst_packets = 20, far.burst_shape = 'fixed'", 80, 5_300),
        ("far.burst_packets = 60, far.burst_shape = 'fixed'", 60, 2_700),
        ("far.burst_packets = 25", 70, 3_100),
    ] {
        let mut site = radios(runs);
        for at_ms in (10_700..30_000).step_by(every_ms) {
            let cut = format!("do = 'cut'; at_s = {at_ms}e-3; for_s = {ms}e-3");
            strike(&mut site, &["p1", "p2"], &cut);
        }
        let recording = survey(&site, Hosts::default()).unwrap();
        let verdict = judge(&recording, TRAFFIC);
        let is_named = recording.shared_fades.iter().any(|it| it.paths == ["p1", "p2"]);
        assert!(is_named && verdict.trials[1].video > 0.003, "{runs}\n{recording}\n{verdict}");
    }
}

#[test]
fn runs_that_meet_by_chance_are_no_shared_fades() {
    for runs in ["far.burst_packets = 20, far.burst_shape = 'fixed'", "far.burst_packets = 8"] {
        let radio = format!("rate_mbit = 10, far.delay_ms = 20, far.loss = 0.05, {runs}");
        let recording = survey(&site(1, 400, &[&radio, &radio]), Hosts::default()).unwrap();
        assert!(recording.shared_fades.is_empty(), "{recording}");
    }
}

#[test]
fn one_links_only_fade_is_kept_among_its_runs() {
    let mut site = radios("far.burst_packets = 20, far.burst_shape = 'fixed'");
    strike(&mut site, &["p1"], "do = 'cut'; at_s = 18; for_s = 0.12");
    let recording = survey(&site, Hosts::default()).unwrap();
    assert!(recording.paths[1].up.longest_fade_ms >= 118, "{recording}");
}

#[test]
fn a_fall_of_the_rate_that_one_burst_meets_is_printed_and_played() {
    for (mbit, queue_ms, fits) in [(1.5, 10, false), (0.9, 4, false), (15.0, 50, true)] {
        let radio = format!("rate_mbit = 40, queue_ms = {queue_ms}, far.delay_ms = 15");
        let mut site = site(1, 70, &[FIBRE, &radio]);
        let rain = "do = 'degrade'; hop = 'far'; at_s = 35; for_s = 13";
        strike(&mut site, &["p1"], &format!("{rain}; set.rate_mbit = {mbit:?}"));
        let recording = survey(&site, Hosts::default()).unwrap();
        let verdict = judge(&recording, TRAFFIC);
        let is_printed = recording.paths[1].up.to_string().contains("falls to");
        assert!(is_printed && verdict.fits == fits, "{mbit}\n{recording}\n{verdict}");
    }
}

#[test]
fn a_fade_in_a_burst_is_no_fall_of_the_rate() {
    for (mbit, queue_ms) in [(5, 4), (30, 10), (30, 400)] {
        let radio = format!(
            "rate_mbit = {mbit}, queue_ms = {queue_ms}, far.delay_ms = 20, far.loss = 0.1, far.burst_ms = 30"
        );
        let recording = survey(&site(1, 300, &[radio]), Hosts::default()).unwrap();
        assert!(!recording.to_string().contains("falls to"), "{recording}");
    }
}

#[test]
fn the_surveys_own_queue_on_a_thin_link_changes_no_rate() {
    for (mbit, queue_ms) in [(1.5, 1_500), (1.2, 600), (2.0, 3_000)] {
        let radio = format!("rate_mbit = {mbit:?}, queue_ms = {queue_ms}, far.delay_ms = 20");
        let recording = survey(&site(1, 25, &[FIBRE, &radio]), Hosts::default()).unwrap();
        for way in [&recording.paths[1].up, &recording.paths[1].down] {
            assert!((way.rate_mbit / mbit - 1.0).abs() <= 0.1, "{mbit}\n{recording}");
        }
        assert!(!recording.to_string().contains("falls to"), "{recording}");
    }
}

/// One link drops whatever meets its full queue. The other's queue counts bytes, so short probes still fit.
fn thin_links(mbit: f64, queue_ms: u32) -> [String; 2] {
    let of_bytes =
        format!("radio = {{ mean_mbit = {mbit:?}, fifo = true, buffer_ms = {queue_ms} }}");
    [format!("queue_ms = {queue_ms}"), of_bytes]
        .map(|it| format!("rate_mbit = {mbit:?}, far.delay_ms = 20, {it}"))
}

#[test]
fn no_steady_thin_link_is_said_to_dip() {
    let links =
        [(1.5, 1_500), (5.0, 1_500), (1.2, 3_000), (1.0, 3_000), (0.9, 1_000), (0.8, 3_000)];
    let dips = |link: &String| {
        let recording = survey(&site(1, 25, &[FIBRE, link]), Hosts::default()).unwrap();
        recording.to_string().contains("falls to")
    };
    let links = links.into_iter().flat_map(|(mbit, queue_ms)| thin_links(mbit, queue_ms));
    let dipping = Vec::from_iter(links.filter(dips));
    assert!(dipping.is_empty(), "{dipping:#?}");
}

#[test]
fn a_thin_link_that_loses_a_quarter_of_its_rate_is_said_to_dip() {
    for link in [100, 1_500].into_iter().flat_map(|queue_ms| thin_links(1.5, queue_ms)) {
        let mut site = site(1, 70, &[FIBRE, &link]);
        strike(
            &mut site,
            &["p1"],
            "do = 'degrade'; hop = 'far'; at_s = 35; for_s = 13; set.rate_mbit = 1.1",
        );
        let recording = survey(&site, Hosts::default()).unwrap();
        assert!(recording.to_string().contains("falls to"), "{link}\n{recording}");
    }
}
