//! The package as a Python programmer meets it: built by maturin, installed by pip, checked by mypy, and run.

use std::process::Command;

/// Runs a script in `directory`, where the package is installed.
fn run(script: &str, directory: &tempfile::TempDir, address: &str) {
    let runtime = tempfile::TempDir::new_in(hawser_testkit::in_memory()).unwrap();
    let output = Command::new("sh")
        .args(["-ec", script])
        .envs([("HERE", env!("CARGO_MANIFEST_DIR")), ("ADDRESS", address)])
        .env("PYTHONPATH", directory.path().join("installed"))
        .env("HAWSER", std::env::current_exe().unwrap().parent().unwrap().with_file_name("hawser"))
        .env("PYTHONDONTWRITEBYTECODE", "1")
        .env("RUNTIME_DIRECTORY", runtime.path())
        .env("TOOLS", hawser_testkit::python_tools())
        .current_dir(directory)
        .output()
        .unwrap();
    let [printed, errors] = [&output.stdout, &output.stderr].map(|it| String::from_utf8_lossy(it));
    assert!(output.status.success(), "{script}\n{printed}{errors}");
}

#[test]
fn the_wheel_installs_has_true_type_hints_and_passes_its_tests() {
    let directory = tempfile::TempDir::new().unwrap();
    // This comes before the test has a network of its own, since cargo may have to fetch.
    hawser_testkit::install_python_package(directory.path());

    let check = r#"
        "$TOOLS/mypy" --strict installed/hawser "$HERE"/examples/*.py
        "$TOOLS/python" -m mypy.stubtest hawser._native
        "$TOOLS/python" "$HERE/tests/test_package.py"
        "$TOOLS/python" "$HERE/tests/test_attached.py""#;
    run(check, &directory, &hawser_testkit::reserve_address().to_string());
}
