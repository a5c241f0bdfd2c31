//! Plays whole folders of scenario files, so that a new file is tested from the start.
//!
//! Every file must pass, unless `known-failures.txt` lists it. Then it must fail as the list says.

use std::collections::BTreeMap;
use std::path::{Path, PathBuf};

use hawser_sim::report::Report;
use hawser_sim::scenario::Scenario;
use rayon::prelude::*;

/// The folders that are played, from this crate's directory.
const CONGESTION: &str = "../../scenarios/congestion";
const CRANE: &str = "../../scenarios/crane";
const FOUND: &str = "tests/found";
const OPEN: &str = "tests/open";
const REPORTED: &str = "tests/reported";
const REPORTED_SEEDS: &str = "tests/reported/swarm";

#[test]
fn links_that_carry_less_than_they_were_said_to() {
    play(CONGESTION);
}

#[test]
fn the_streams_of_a_crane_share_its_links() {
    let report = &play(CRANE)["crane/three-streams.toml"];
    assert!(report.also.values().map(|also| also.sent).eq([144_000; 2]), "{report}");
}

#[test]
fn the_reported_bugs_stay_fixed() {
    play(REPORTED);
}

#[test]
fn the_reported_seeds_stay_fixed() {
    play(REPORTED_SEEDS);
}

#[test]
fn what_the_swarm_once_found_stays_fixed() {
    play(FOUND);
}

#[test]
fn the_open_bugs_still_show() {
    play(OPEN);
}

#[test]
fn every_known_failure_is_played() {
    let played = [CONGESTION, CRANE, FOUND, OPEN, REPORTED, REPORTED_SEEDS].map(files);
    for name in known_failures().keys() {
        assert!(played.iter().any(|files| files.contains_key(*name)), "{name} is not played");
    }
}

#[test]
fn a_known_failure_must_fail_and_only_as_listed() {
    let [late, wrong] = ["on_time is 0.5", "wrong bytes"].map(String::from);
    assert!(complaint(&[], None).is_none());
    assert!(complaint(&[], Some("on_time")).is_some());
    let failures = [late, wrong];
    assert!(complaint(&failures[..1], None).is_some());
    assert!(complaint(&failures[..1], Some("on_time")).is_none());
    assert!(complaint(&failures, Some("on_time")).is_some());
    assert!(complaint(&failures, Some("on_time | bytes")).is_none());
}

/// Plays every file in `folder`, and panics with all that did not do as expected. Returns the
/// reports of the files that could be played.
fn play(folder: &str) -> BTreeMap<String, Report> {
    let run = |file: &Path| Scenario::load(file).map(|scenario| hawser_sim::run(&scenario).report);
    let results: Vec<_> =
        files(folder).into_par_iter().map(|(name, file)| (name, run(&file))).collect();
    let known = known_failures();
    let complaints = results.iter().filter_map(|(name, result)| {
        let failures = match result {
            Ok(report) => report.failures.clone(),
            Err(error) => vec![error.to_string()],
        };
        complaint(&failures, known.get(name.as_str()).copied()).map(|it| format!("{name} {it}"))
    });
    let complaints: Vec<_> = complaints.collect();
    assert!(complaints.is_empty(), "{}", complaints.join("\n"));
    results.into_iter().filter_map(|(name, result)| Some((name, result.ok()?))).collect()
}

/// What is wrong with a run that had these `failures`. `known` is its entry in the list.
fn complaint(failures: &[String], known: Option<&str>) -> Option<String> {
    if failures.is_empty() {
        return known.map(|_| "passes now; remove it from tests/known-failures.txt".into());
    }
    let is_known = |failure: &String| {
        known.is_some_and(|list| list.split(" | ").any(|words| failure.contains(words)))
    };
    (!failures.iter().all(is_known)).then(|| format!("fails: {failures:?}"))
}

/// The files in `folder`, by the name that the list would give them.
fn files(folder: &str) -> BTreeMap<String, PathBuf> {
    let folder = Path::new(env!("CARGO_MANIFEST_DIR")).join(folder);
    let files = folder.read_dir().unwrap().map(|file| file.unwrap().path());
    let name = |file: &Path| file.strip_prefix(folder.parent().unwrap()).unwrap().to_owned();
    let files = files.filter(|file| file.is_file());
    files.map(|file| (name(&file).display().to_string(), file)).collect()
}

/// Each listed file, and the words that its failures contain.
fn known_failures() -> BTreeMap<&'static str, &'static str> {
    let lines = include_str!("known-failures.txt").lines();
    let entries = lines.filter(|line| !line.is_empty() && !line.starts_with('#'));
    entries.map(|line| line.split_once(": ").expect("a file, a colon and words")).collect()
}
