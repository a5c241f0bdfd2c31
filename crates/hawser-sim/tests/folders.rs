//! Plays whole folders of scenario files, so that a new file is tested from the start.
//!
//! Each file is judged by the rule of [`hawser_testkit::seeds`], with the ceilings in
//! `known-failures.txt`. `HAWSER_FILES=a,b` plays only the files whose names contain `a` or `b`.

mod demands;

use std::collections::BTreeMap;
use std::env;
use std::path::Path;
use std::str::SplitWhitespace;

use hawser_sim::scenario::Scenario;
use hawser_testkit::seeds::{Run, judge, runs};
use rayon::prelude::*;

/// The folders that are played, from this crate's directory.
const FOLDERS: [&str; 6] = [
    "../../scenarios/congestion",
    "../../scenarios/crane",
    "tests/found",
    "tests/open",
    "tests/reported",
    "tests/reported/swarm",
];

#[test]
fn every_file_keeps_its_limits_or_its_ceilings() {
    let wanted = env::var("HAWSER_FILES").unwrap_or_default();
    let mut files = Vec::from_iter(files());
    files.retain(|(name, _)| wanted.split(',').any(|part| name.contains(part)));
    assert!(!files.is_empty(), "HAWSER_FILES matches no file");
    // With the longest first, no core is idle until the end.
    files.sort_by_cached_key(|(name, _)| std::cmp::Reverse(cpu_ms(name).unwrap_or(u64::MAX)));

    let jobs = files.iter().flat_map(|(name, scenario)| {
        runs([scenario.seed]).into_iter().map(move |run| (name, scenario, run))
    });
    let played = jobs
        .par_bridge()
        .map(|(name, scenario, run)| (name, run.play(|run| play(name, scenario, run))));
    let mut runs = BTreeMap::<_, Vec<_>>::new();
    for (name, run) in played.collect::<Vec<_>>() {
        runs.entry(name).or_default().push(run);
    }
    let complaints = Vec::from_iter(runs.iter().flat_map(|(name, runs)| judge(name, runs)));
    assert!(complaints.is_empty(), "{}", complaints.join("\n"));
}

/// The mean of eight seeds of this network moves by more than its ceiling's margin whenever the random numbers shift.
/// So that ceiling is loose, and this holds the mean of 64 to that of 944c5091, with no margin.
#[test]
fn network_900810_misses_no_more_than_it_did() {
    let scenario = &files()["open/k9-network-900810.toml"];
    let seeds = Vec::from_iter([scenario.seed].into_iter().chain(8801..8864));
    let play = |&seed: &u64| {
        let report = hawser_sim::run(&Scenario { seed, ..scenario.clone() }).report;
        assert_eq!(report.breaches, 0, "{report}");
        report.on_time
    };
    let shares: Vec<f64> = seeds.par_iter().map(play).collect();
    assert!(shares.iter().sum::<f64>() / shares.len() as f64 >= 0.997_804, "{shares:?}");
    assert!(shares[..8].iter().all(|&share| share >= 0.994_918), "{shares:?}");
}

/// The other seeds of this day have no late report, so the rule for eight lets it pass.
#[test]
fn a_first_spell_of_jitter_is_not_taken_for_a_pause_of_the_sender() {
    let report =
        hawser_sim::run(&files()["open/LH1-first-spell-of-jitter-seed-975486.toml"]).report;
    assert!(report.breaches == 0 && report.on_time > 0.997, "{report}");
    hawser_testkit::known_bug("LH1", "on_time is", || assert!(report.on_time >= 0.999, "{report}"));
}

#[test]
fn every_known_failure_is_played() {
    let files = files();
    for KnownFailure { file, .. } in known_failures() {
        assert!(files.contains_key(file), "{file} is not played");
    }
}

fn play(name: &str, scenario: &Scenario, run: &mut Run) {
    let report = hawser_sim::run(&Scenario { seed: run.seed, ..scenario.clone() }).report;
    let mut known = Vec::from_iter(known_failures().filter(|known| known.file == name));
    demands::state(run, &report, |key, figure| {
        for KnownFailure { bug, ceiling, options, .. } in known.extract_if(.., |it| it.key == key) {
            let bug = figure.known_bug(bug, ceiling);
            for option in options {
                match option.split_once('=') {
                    Some(("worst", worst)) => bug.at_worst(worst.parse().expect(option)),
                    _ if option == "not-own" => bug.not_on_own_seeds(),
                    _ => bug.on_at_most(option.parse().expect(option)),
                };
            }
        }
    });
    assert!(known.is_empty(), "it has no figure named {}", known[0].key);
    if name == "crane/three-streams.toml" {
        assert!(report.also.values().map(|also| also.sent).eq([144_000; 2]), "{report}");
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

/// How long one run of a file took when the baseline was recorded.
fn cpu_ms(name: &str) -> Option<u64> {
    let (_, name) = name.split_once('/')?;
    let (_, rest) = include_str!("baseline.tsv").split_once(&format!("\n{name}\tcpu_ms\t"))?;
    rest.split_whitespace().next()?.parse().ok()
}

/// A line of `known-failures.txt`, which describes its columns.
struct KnownFailure {
    bug: &'static str,
    file: &'static str,
    key: &'static str,
    ceiling: f64,
    options: SplitWhitespace<'static>,
}

fn known_failures() -> impl Iterator<Item = KnownFailure> {
    let lines = include_str!("known-failures.txt").lines();
    lines.filter(|line| !line.is_empty() && !line.starts_with('#')).map(|line| {
        let mut words = line.split_whitespace();
        let [bug, file, key, ceiling] = [(); 4].map(|()| words.next().expect(line));
        KnownFailure { bug, file, key, ceiling: ceiling.parse().expect(line), options: words }
    })
}
