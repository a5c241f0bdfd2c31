//! Keeps tests that open real sockets apart from each other, and from other runs on the same machine.
//!
//! - [`isolate`] gives the test a network namespace of its own, where the system permits that.
//! - [`reserve_ports`] gives it ports that no other test gets. That needs no privilege.
//! - An [`Author`] writes messages that name their test, so that a stray one is not taken for corruption.
//!
//! `journal/decisions/test-isolation.md` has the failure that led to this.
//!
//! A test in virtual time is judged over several [`seeds`]. One that no seed changes is marked as an
//! expected failure with [`known_bug()`].

mod author;
mod known_bug;
mod namespace;
mod ports;
pub mod seeds;
mod standstills;
pub mod vectors;

use std::io::Write;
use std::path::{Path, PathBuf};
use std::process::Command;
use std::time::{Duration, Instant};
use std::{env, thread};

pub use author::Author;
pub use known_bug::known_bug;
pub use namespace::{ALREADY_ISOLATED, isolate};
pub use ports::{await_closed, reserve_address, reserve_address_on, reserve_ports};
pub use standstills::Standstills;

/// How long a test waits for what should take milliseconds, however busy the machine is.
pub const TIMEOUT: Duration = Duration::from_secs(30);

/// The directory of the programs that `scripts/prepare` installs with pip, and of their Python.
pub fn python_tools() -> PathBuf {
    let cache = env::var("XDG_CACHE_HOME").unwrap_or(env::var("HOME").unwrap() + "/.cache");
    let directory = PathBuf::from(cache).join("hawser/python-tools/bin");
    assert!(directory.exists(), "run scripts/test, which installs the Python tools");
    directory
}

/// Builds the Python package's wheel in `directory`, and installs it in `installed` there.
pub fn install_python_package(directory: &Path) {
    // Maturin moves what cargo has built, so two must not run at once. Its compilers must not starve the other tests.
    let script = r#"
        flock "$PACKAGE" nice "$TOOLS/maturin" build --locked --profile dev --compatibility linux -m "$PACKAGE/Cargo.toml" -o .
        "$TOOLS/pip" install --no-index --target installed hawser-*.whl"#;
    let output = Command::new("sh")
        .args(["-ec", script])
        .env("PACKAGE", concat!(env!("CARGO_MANIFEST_DIR"), "/../../bindings/python"))
        .env("TOOLS", python_tools())
        .current_dir(directory)
        .output()
        .unwrap();
    assert!(output.status.success(), "{}", String::from_utf8_lossy(&output.stderr));
}

/// Where to make a scratch directory that is in memory. A take fails if the crane's disk stalls for a second, and
/// the disk of a busy machine does.
pub fn in_memory() -> PathBuf {
    let shared = PathBuf::from("/dev/shm");
    if shared.is_dir() { shared } else { env::temp_dir() }
}

/// Says that the calling test is skipped. The test harness would hide what `eprintln!` prints in a test
/// that passes. `scripts/test` lists these lines again at its end.
pub fn skip(why: &str) {
    let line = format!("SKIPPED {}: {why}\n", thread::current().name().unwrap_or("a test"));
    // One write, so that another test's output cannot split the line.
    std::io::stderr().write_all(line.as_bytes()).ok();
}

/// Waits until the host has been up for over two minutes. Until then, a forwarding end of two-way UDP that starts with
/// an empty state directory takes no clients.
pub fn outlast_boot() {
    let uptime = std::fs::read_to_string("/proc/uptime").unwrap();
    let seconds: u64 = uptime.split('.').next().unwrap().parse().unwrap();
    thread::sleep(Duration::from_secs(125_u64.saturating_sub(seconds)));
}

/// Waits until `holds` returns true, and panics after [`TIMEOUT`].
#[track_caller]
pub fn eventually(what: &str, holds: impl FnMut() -> bool) {
    poll_every(Duration::from_millis(10), what, holds);
}

/// The same as [`eventually`], for a condition that also sends traffic: `interval` sets its rate.
#[track_caller]
pub fn poll_every(interval: Duration, what: &str, mut holds: impl FnMut() -> bool) {
    let give_up = Instant::now() + TIMEOUT;
    while !holds() {
        assert!(Instant::now() < give_up, "timed out waiting until {what}");
        thread::sleep(interval);
    }
}
