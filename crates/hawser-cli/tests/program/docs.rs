//! The examples in the README and the configuration reference are real, and so are the links.

use std::fs;
use std::path::{Path, PathBuf};
use std::process::Command;

use hawser_daemon::log::Line;

use crate::fixture::Fixture;
use crate::support::manual::Page;

pub const README: Page = Page("README.md");
pub const START: Page = Page("docs/start.md");
const REFERENCE: Page = Page("docs/configuration.md");
const LIBRARY: Page = Page("docs/library.md");

/// A page's fenced blocks in this language.
pub fn blocks(page: impl Into<&'static str>, language: &str) -> Vec<&'static str> {
    let fenced = page.into().split("```").skip(1).step_by(2);
    fenced.filter_map(|block| block.strip_prefix(language)?.strip_prefix('\n')).collect()
}

#[test]
fn the_references_commands_make_what_its_files_need() {
    let fixture = Fixture::new();
    let program = env!("CARGO_BIN_EXE_hawser");
    let script =
        format!("hawser() {{ '{program}' \"$@\"; }}\n{}", blocks(REFERENCE, "sh").concat());
    let output = Command::new("sh").args(["-ec", &script]).current_dir(fixture.path("")).output();
    assert!(output.as_ref().unwrap().status.success(), "{output:?}");

    let [endpoint, relay] = blocks(REFERENCE, "toml")[..] else {
        panic!("expected two example files")
    };
    fixture.write("endpoint.toml", endpoint);
    fixture.write("relay.toml", relay);
    fixture.run("check --other-host endpoint.toml relay.toml");
    expect_costs(&fixture.run("check --other-host endpoint.toml"));
}

/// The example has a fibre and radios. The figures are checked only for what must always hold.
fn expect_costs(printed: &str) {
    let rows = |label: &str| {
        let lines = printed.lines().filter(|line| line.trim_start().starts_with(label));
        let cells = |line: &str| {
            let after_label = line.trim_start().split("  ").skip(1);
            Vec::from_iter(after_label.filter_map(|cell| cell.trim().parse::<f64>().ok()))
        };
        Vec::from_iter(lines.map(cells))
    };
    let (_, offer) = printed.split_once("`policy = \"lean\"` for ").expect(printed);
    let (stream, _) = offer.split_once(',').unwrap();
    let [usual, lean] = &rows(stream)[..] else { panic!("{printed}") };
    assert!(usual[0] > 1.0 && usual[1..].iter().sum::<f64>() > 1.0, "{printed}");
    assert!(lean[0] > 1.0 && lean[1..].iter().sum::<f64>() < 0.2, "{printed}");
    assert!(rows("idle")[0].iter().all(|gigabytes| (1.0..10.0).contains(gigabytes)), "{printed}");
}

#[test]
fn the_references_json_lines_are_as_the_program_writes_them() {
    let [lines] = blocks(Page("docs/log.md"), "json")[..] else {
        panic!("expected one block of JSON lines")
    };
    for line in lines.lines() {
        assert_eq!(line.parse::<Line>().unwrap().to_string(), line);
    }
}

#[test]
fn the_first_programs_are_the_examples_that_are_compiled() {
    let examples = [
        include_str!("../../../hawser/examples/crane.rs"),
        include_str!("../../../hawser/examples/console.rs"),
    ];
    let without_headings = examples.map(|example| example.split_once("\n\n").unwrap().1);
    assert_eq!(blocks(START, "rust"), without_headings);
}

#[test]
fn the_library_pages_programs_are_the_examples_that_are_compiled() {
    let without_heading = |example: &'static str| example.split_once("\n\n").unwrap().1;
    let rust = [
        include_str!("../../../hawser/examples/two_way.rs"),
        include_str!("../../../hawser/examples/centre.rs"),
    ];
    assert_eq!(blocks(LIBRARY, "rust"), rust.map(without_heading));
    let python = [
        include_str!("../../../../bindings/python/examples/echo.py"),
        include_str!("../../../../bindings/python/examples/two_way.py"),
    ];
    assert_eq!(blocks(Page("docs/python.md"), "python"), python.map(without_heading));
}

#[test]
fn the_files_that_the_architecture_names_are_there() {
    let crates = Path::new(env!("CARGO_MANIFEST_DIR")).join("..");
    let quoted = Page("docs/architecture.md").split('`').skip(1).step_by(2);
    for file in quoted.filter(|text| text.ends_with(".rs")) {
        let folder = if file.starts_with("hawser") { "" } else { "hawser-proto/src/connection" };
        assert!(crates.join(folder).join(file).is_file(), "{file}");
    }
}

/// Every Markdown file in or below this folder, but for what a build leaves.
fn pages(folder: &Path) -> Vec<PathBuf> {
    let entries = fs::read_dir(folder).unwrap().map(|entry| entry.unwrap().path());
    let within = |entry: PathBuf| match entry.file_name().unwrap().to_str().unwrap() {
        "target" | ".git" => Vec::new(),
        name if name.ends_with(".md") => vec![entry],
        _ if entry.is_dir() && !entry.is_symlink() => pages(&entry),
        _ => Vec::new(),
    };
    entries.flat_map(within).collect()
}

/// A page without its fenced blocks.
fn prose(page: &Path) -> String {
    fs::read_to_string(page).unwrap().split("```").step_by(2).collect()
}

/// Whether a link on this page leads to a file, and to a heading of it if it names one.
fn leads_somewhere(page: &Path, link: &str) -> bool {
    let (file, anchor) = link.split_once('#').unwrap_or((link, ""));
    let target = if file.is_empty() { page.to_owned() } else { page.with_file_name(file) };
    let is_named = |heading: &str| {
        let words = heading.trim_start_matches('#').trim().to_lowercase().replace(' ', "-");
        words.replace(|it: char| !it.is_alphanumeric() && !"-_".contains(it), "") == anchor
    };
    let has_heading = || prose(&target).lines().filter(|it| it.starts_with('#')).any(is_named);
    target.exists() && (anchor.is_empty() || has_heading())
}

#[test]
fn every_relative_link_leads_to_its_file_and_its_heading() {
    let (mut checked, mut broken) = (0, Vec::new());
    for page in pages(&Path::new(env!("CARGO_MANIFEST_DIR")).join("../..")) {
        let text: String = prose(&page).split('`').step_by(2).collect();
        let links = [("](", ')'), ("src=\"", '"')].into_iter().flat_map(|(start, end)| {
            text.split(start).skip(1).map(move |rest| rest.split(end).next().unwrap())
        });
        for link in links.filter(|link| !link.contains("://")) {
            checked += 1;
            if !leads_somewhere(&page, link) {
                broken.push(format!("{}: {link}", page.display()));
            }
        }
    }
    assert_eq!(broken, [""; 0]);
    assert!(checked > 50, "only {checked} links were found");
}
