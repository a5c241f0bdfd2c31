//! Plays whole folders of scenario files, so that a new file is tested from the start.
//!
//! Each file is judged by the rule of [`hawser_testkit::seeds`]. Its misses and bytes are also held
//! against the record, as are the figures in `known-failures.txt`.

mod demands;

use std::collections::BTreeMap;
use std::env;
use std::path::Path;

use hawser_sim::report::Report;
use hawser_sim::scenario::Scenario;
use hawser_testkit::seeds::{self, Figure, Run, recorded_runs, recorded_tests, worse_together};
use rayon::prelude::*;

/// A file is quick if the record could afford so many runs of it.
const RUNS_OF_A_QUICK_FILE: usize = 128;

/// The folders that are played, from this crate's directory.
const FOLDERS: [&str; 7] = [
    "../../scenarios/congestion",
    "../../scenarios/crane",
    "../../scenarios/edge",
    "tests/found",
    "tests/open",
    "tests/reported",
    "tests/reported/swarm",
];

/// The limits that the files in this crate's folders set themselves, which are no promises of the product.
const OWN_LIMITS: [&str; 5] =
    ["as_if_alone", "heal_ms", "healed_on_time", "recovers_fully", "stall_ms"];

#[test]
fn every_file_keeps_its_limits_and_is_no_worse_than_the_record() {
    let wanted = env::var("HAWSER_FILES").unwrap_or_default();
    let is_quick = |name| recorded_runs(name) >= Some(RUNS_OF_A_QUICK_FILE);
    let is_wanted = |name, part| if part == "quick" { is_quick(name) } else { name.contains(part) };
    let all = files();
    let mut files = Vec::from_iter(&all);
    files.retain(|(name, _)| wanted.split(',').any(|part| is_wanted(name, part)));
    assert!(!files.is_empty(), "HAWSER_FILES matches no file");
    // With the costly ones first, no core is idle until the end.
    files.sort_by_key(|(name, _)| recorded_runs(name));

    let files = files.into_iter().par_bridge();
    let verdicts: Vec<_> =
        files.map(|(name, it)| seeds::play(name, [it.seed], |run| play(name, it, run))).collect();
    let together = [("missed", 0.02), ("wire_bytes", 0.005), ("sender_bytes", 0.005)]
        .map(|(suffix, slack)| worse_together(&verdicts, suffix, slack));
    let together = together.into_iter().chain([seeds::more_breaks_together(&verdicts)]);
    let alone = verdicts.into_iter().flat_map(|verdict| verdict.complaints);
    let complaints = Vec::from_iter(alone.chain(together.flatten()));
    assert!(complaints.is_empty(), "{}", complaints.join("\n"));
}

/// The other seeds of this day have no late report, so the rule for eight lets it pass.
#[test]
fn a_first_spell_of_jitter_is_not_taken_for_a_pause_of_the_sender() {
    let report =
        hawser_sim::run(&files()["open/LH1-first-spell-of-jitter-seed-975486.toml"]).report;
    assert!(report.breaches == 0 && report.on_time > 0.997, "{report}");
    hawser_testkit::known_bug("LH1", "on_time is", || assert!(report.on_time >= 0.999, "{report}"));
}

/// Two senders race at the end of a long queue. Their misses depend on that instant and hardly on the seed, so the record,
/// which has one instant, leaves them out. The limits are the means of 0.3.0 over the same instants, with the record's slack.
#[test]
fn a_race_of_two_senders_costs_no_more_than_it_did_whenever_it_begins() {
    let scenario = &files()["found/S1-seed-770120997.toml"];
    let play = |step: u64| {
        let mut scenario = Scenario { seed: 8_801 + step, ..scenario.clone() };
        let queue = scenario.faults.iter_mut().find(|it| it.for_s == Some(2.1)).unwrap();
        queue.for_s = Some((2_070 + step) as f64 / 1e3);
        hawser_sim::run(&scenario).report
    };
    let reports: Vec<_> = (0..60).into_par_iter().map(play).collect();
    for (stream, recorded) in [("s2", 130.05), ("bulk", 4_120.85)] {
        let mean = reports.iter().map(|it| it.also[stream].missed as f64).sum::<f64>() / 60.0;
        assert!(mean <= recorded * 1.05, "{stream} has missed {mean}");
    }
}

#[test]
fn every_file_that_is_recorded_or_listed_is_played() {
    let files = files();
    for file in known_failures().map(|[_, file, _]| file).chain(recorded_tests().map(|it| &**it)) {
        assert!(files.contains_key(file), "{file} is not played");
    }
}

fn play(name: &str, scenario: &Scenario, run: &mut Run) {
    let report = hawser_sim::run(&Scenario { seed: run.seed, ..scenario.clone() }).report;
    let mut known = Vec::from_iter(known_failures().filter(|[_, file, _]| *file == name));
    let is_shipped = ["congestion/", "crane/", "edge/"].iter().any(|it| name.starts_with(it));
    let mut mark = |key: &str, figure: &mut Figure| {
        if !is_shipped && key.rsplit('.').next().is_some_and(|key| OWN_LIMITS.contains(&key)) {
            figure.may_break_by_luck();
        }
        known.extract_if(.., |[.., it]| *it == key).for_each(|[bug, ..]| figure.open_bug(bug));
    };
    demands::state(run, &report, &mut mark);
    if name == "edge/jitter-spells.toml" {
        let key = "each_run.on_time";
        mark(key, run.share_of_each_run(key, report.on_time, 0.9997));
    }
    assert!(known.is_empty(), "it has no figure for {known:?}");
    if name == "crane/three-streams.toml" {
        assert!(report.also.values().map(|also| also.sent).eq([144_000; 2]), "{report}");
    }
    state_misses_and_bytes(run, &report);
}

/// Any change moves a file's figures a little, even those that no seed changes. So each has some slack.
fn state_misses_and_bytes(run: &mut Run, report: &Report) {
    let also = report.also.iter().map(|(name, it)| (format!("also.{name}.missed"), it.missed));
    for (key, missed) in also.chain([("missed".to_owned(), report.missed)]) {
        run.no_worse(&key, missed as f64, 2.0 + 0.05 * missed as f64);
    }
    for (key, ratio) in [("wire_bytes", report.wire_ratio), ("sender_bytes", report.sender_ratio)] {
        let for_each_kilobyte = (1_000.0 * ratio).round();
        run.no_worse(key, for_each_kilobyte, 0.02 * for_each_kilobyte);
    }
}

/// Each file's scenario, by its folder and name.
fn files() -> BTreeMap<String, Scenario> {
    let mut files = BTreeMap::new();
    for folder in FOLDERS.map(|folder| Path::new(env!("CARGO_MANIFEST_DIR")).join(folder)) {
        let entries = folder.read_dir().unwrap().map(|entry| entry.unwrap().path());
        for file in entries.filter(|entry| entry.is_file()) {
            let name = file.strip_prefix(folder.parent().unwrap()).unwrap().display().to_string();
            files.insert(name, Scenario::load(&file).unwrap_or_else(|error| panic!("{error}")));
        }
    }
    files
}

/// The bug, the file and the key of each line of `known-failures.txt`.
fn known_failures() -> impl Iterator<Item = [&'static str; 3]> {
    let lines = include_str!("known-failures.txt").lines();
    let lines = lines.filter(|line| !line.is_empty() && !line.starts_with('#'));
    lines.map(|line| Vec::from_iter(line.split_whitespace()).try_into().expect(line))
}
