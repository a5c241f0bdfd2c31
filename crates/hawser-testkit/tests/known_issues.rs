//! The expected failures, the README's known issues and the journal name the same open bugs.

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
        let name = file.to_str().unwrap();
        if name.ends_with(".rs") && !name.ends_with("known_bug.rs") && !name.ends_with(file!()) {
            let text = read(&file);
            let calls = text.split("known_bug(").skip(1);
            bugs.extend(calls.flat_map(|call| ids(call.split(',').next().unwrap())));
        }
    }
    let list = read("crates/hawser-sim/tests/known-failures.txt");
    for line in list.lines().filter(|line| !line.is_empty() && !line.starts_with('#')) {
        let name = line.split(':').next().unwrap().rsplit('/').next().unwrap().to_uppercase();
        bugs.insert(ids(&name).next().unwrap_or_else(|| panic!("{line} names no bug")));
    }
    bugs
}

fn in_the_readme() -> BTreeSet<String> {
    let readme = read("README.md");
    let section = readme.split("\n## ").find(|it| it.starts_with("Known issues")).unwrap();
    let leads = section.lines().filter_map(|line| line.strip_prefix("- **")?.split("**").next());
    leads.flat_map(ids).collect()
}

/// A fault of a fix, which has an A number, is in the file of the bug that the fix was for.
fn open_in_the_journal() -> BTreeSet<String> {
    let mut bugs = BTreeSet::new();
    for file in files(&Path::new(ROOT).join("journal")) {
        let Some(name) = file.file_name().unwrap().to_str().unwrap().strip_prefix("bug-") else {
            continue;
        };
        let text = read(&file);
        if text.contains("\nStatus: open") || text.contains("\nStatus: fixed in part") {
            bugs.extend(ids(name).chain(ids(&text).filter(|id| id.starts_with('A'))));
        }
    }
    bugs
}

#[test]
fn every_expected_failure_is_a_known_issue_and_is_open_in_the_journal() {
    let (tested, issues, open) = (expected_to_fail(), in_the_readme(), open_in_the_journal());
    assert!(!tested.is_empty());
    let [unlisted, unrecorded] = [&tested - &issues, &issues - &open];
    assert!(unlisted.is_empty(), "the README's known issues lack {unlisted:?}");
    assert!(unrecorded.is_empty(), "no open `journal/bug-ID-….md` is there for {unrecorded:?}");
}
