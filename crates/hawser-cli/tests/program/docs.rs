//! The examples in the README and the configuration reference are real.

use std::process::Command;

use hawser::notice::Line;

use crate::site::Site;

pub const README: &str = include_str!("../../../../README.md");
const REFERENCE: &str = include_str!("../../../../docs/configuration.md");
const LIBRARY: &str = include_str!("../../../../docs/library.md");

/// A page's fenced blocks in this language.
pub fn blocks(page: &'static str, language: &str) -> Vec<&'static str> {
    let fenced = page.split("```").skip(1).step_by(2);
    fenced.filter_map(|block| block.strip_prefix(language)?.strip_prefix('\n')).collect()
}

#[test]
fn the_references_commands_make_what_its_files_need() {
    let site = Site::new();
    let program = env!("CARGO_BIN_EXE_hawser");
    let script =
        format!("hawser() {{ '{program}' \"$@\"; }}\n{}", blocks(REFERENCE, "sh").concat());
    let output = Command::new("sh").args(["-ec", &script]).current_dir(site.path("")).output();
    assert!(output.as_ref().unwrap().status.success(), "{output:?}");

    let [endpoint, relay] = blocks(REFERENCE, "toml")[..] else {
        panic!("expected two example files")
    };
    site.write("endpoint.toml", endpoint);
    site.write("relay.toml", relay);
    site.run("check endpoint.toml relay.toml");
}

#[test]
fn the_references_json_lines_are_as_the_program_writes_them() {
    let [lines] = blocks(REFERENCE, "json")[..] else { panic!("expected one block of JSON lines") };
    for line in lines.lines() {
        assert_eq!(line.parse::<Line>().unwrap().to_string(), line);
    }
}

#[test]
fn the_readmes_programs_are_the_examples_that_are_compiled() {
    let examples = [
        include_str!("../../../hawser/examples/console.rs"),
        include_str!("../../../hawser/examples/crane.rs"),
    ];
    let without_headings = examples.map(|example| example.split_once("\n\n").unwrap().1);
    assert_eq!(blocks(README, "rust"), without_headings);
}

#[test]
fn the_library_pages_programs_are_the_examples_that_are_compiled() {
    for (language, example) in [
        ("rust", include_str!("../../../hawser/examples/echo.rs")),
        ("c", include_str!("../../../hawser-c/examples/crane.c")),
    ] {
        assert_eq!(blocks(LIBRARY, language), [example.split_once("\n\n").unwrap().1]);
    }
}

#[test]
fn the_files_that_the_architecture_names_are_there() {
    let crates = std::path::Path::new(env!("CARGO_MANIFEST_DIR")).join("..");
    let quoted = include_str!("../../../../docs/architecture.md").split('`').skip(1).step_by(2);
    for file in quoted.filter(|text| text.ends_with(".rs")) {
        let folder = if file.contains('/') { "" } else { "hawser-proto/src/sender" };
        assert!(crates.join(folder).join(file).is_file(), "{file}");
    }
}
