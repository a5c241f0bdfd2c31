//! Each expected failure has its file in the journal, and each limit its place in the manual.

use std::collections::BTreeSet;
use std::fs;
use std::path::{Path, PathBuf};

const ROOT: &str = concat!(env!("CARGO_MANIFEST_DIR"), "/../..");

fn read(file: impl AsRef<Path>) -> String {
    fs::read_to_string(Path::new(ROOT).join(file)).unwrap()
}

/// Every file in or below this folder, but for what a build leaves.
fn files(folder: &Path) -> Vec<PathBuf> {
    let entries = fs::read_dir(folder).unwrap().map(|entry| entry.unwrap().path());
    let entries = entries.filter(|entry| !entry.ends_with("target") && !entry.is_symlink());
    entries.flat_map(|entry| if entry.is_dir() { files(&entry) } else { vec![entry] }).collect()
}

fn words(text: &str) -> impl Iterator<Item = String> {
    text.split(|it: char| !it.is_ascii_alphanumeric()).map(str::to_owned)
}

/// The words that are a capital letter and a number.
fn ids(text: &str) -> impl Iterator<Item = String> {
    words(text).filter(|word| {
        word.strip_prefix(char::is_uppercase).is_some_and(|number| number.parse::<u8>().is_ok())
    })
}

fn expected_to_fail() -> BTreeSet<String> {
    let mut bugs = BTreeSet::new();
    let sources = ["bindings", "crates", "tests"].map(|it| files(&Path::new(ROOT).join(it)));
    for file in sources.as_slice().concat() {
        let name = file.strip_prefix(ROOT).unwrap().to_str().unwrap();
        if name.ends_with(".rs") && !name.contains("crates/hawser-testkit/") {
            let text = read(&file);
            let calls =
                ["known_bug(", "open_bug("].into_iter().flat_map(|it| text.split(it).skip(1));
            bugs.extend(calls.flat_map(|call| ids(call.split([',', ')']).next().unwrap())));
        }
    }
    let list = read("crates/hawser-sim/tests/known-failures.txt");
    for line in list.lines().filter(|line| !line.is_empty() && !line.starts_with('#')) {
        bugs.extend(words(line).next());
    }
    bugs
}

/// The journal's files about the bugs that are open, and about those that no fix can mend.
fn unfixed() -> Vec<PathBuf> {
    ["open", "limits"].map(|it| files(&Path::new(ROOT).join("journal/bugs").join(it))).concat()
}

/// A fault of a fix, which has an A number, is in the file of the bug that the fix was for.
fn ids_in(file: &Path) -> Vec<String> {
    let (name, text) = (file.file_name().unwrap().to_str().unwrap(), read(file));
    ids(name).chain(ids(&text).filter(|id| id.starts_with('A'))).collect()
}

#[test]
fn every_expected_failure_is_open_in_the_journal() {
    let tested = expected_to_fail();
    assert!(!tested.is_empty());
    let unrecorded = &tested - &unfixed().iter().flat_map(|file| ids_in(file)).collect();
    assert!(unrecorded.is_empty(), "`journal/bugs/open` has no file for {unrecorded:?}");
}

/// Another test checks that each link leads to a heading.
#[test]
fn every_limit_points_to_its_place_in_the_manual() {
    for file in files(&Path::new(ROOT).join("journal/bugs/limits")) {
        assert!(read(&file).contains("docs/limits.md#"), "{} has no link", file.display());
    }
}
