//! `hawser lab --stall-ms`: only a stall of the machine excuses a miss.

use std::os::unix::fs::PermissionsExt;
use std::process::{Command, Stdio};
use std::sync::atomic::{AtomicBool, Ordering::Relaxed};
use std::time::Duration;
use std::{fs, thread};

use hawser_testkit::{Standstills, eventually};
use rustix::process::Signal;
use rustix::thread::{CpuSet, sched_getcpu, sched_setaffinity};
use serde_json::Value;

use super::{children, fixture, number, report_of, safe_report, signal, state};
use crate::fixture::Fixture;

/// The threshold is high enough that a busy machine leaves most messages clean, and well below each hang here.
const LAB: &str = "lab lab.toml --json --stall-ms 50";
/// A test learns from it that the traffic has started. No message needs that path while the fibre works.
const MARK: &str = r#"do = "pause_relay", path = "5g", at_s = 0.2"#;
/// A stall strikes what is sent in so much more than its own time.
const ALSO_STRUCK: Duration = Duration::from_millis(360);
/// The scenario's.
const SECONDS: f64 = 4.0;

/// Whether this machine permits real-time threads. If not, the test is skipped.
pub fn may_watch() -> bool {
    let may = thread::spawn(hawser_io::run_in_real_time).join().unwrap().is_ok();
    if !may {
        hawser_testkit::skip("this machine does not permit real-time threads");
    }
    may
}

/// Most misses must be clean, but for those that the test's own `standstills` can have struck.
#[track_caller]
fn assert_fails_for_clean_misses(report: &Value, standstills: &Standstills) {
    let main = &report["verdict"]["streams"]["main"];
    let [all, clean] = ["all", "clean"].map(|part| number(&main[part]["missed"]));
    assert_eq!(main["all"]["sent"], report["sent"]);
    assert_eq!(main["all"]["missed"], report["missed"]);
    let struck_share = standstills.total(ALSO_STRUCK).as_secs_f64() / SECONDS;
    let excused = (number(&report["sent"]) * struck_share).min(all - clean);
    assert!(all > 100.0 && clean > (all - excused) / 2.0, "{excused} are excused: {report:#}");
    assert_eq!(report["pass"], false);
    assert!(report["failures"].to_string().contains("main: of the clean messages"), "{report:#}");
}

/// Runs the lab, and calls `meanwhile` with its process once the traffic has started.
fn report_with(
    fixture: &Fixture,
    options: &str,
    meanwhile: impl FnOnce(&std::process::Child),
) -> Value {
    let lab = fixture.command(&format!("{LAB} {options}")).stdout(Stdio::piped()).spawn().unwrap();
    eventually("a relay is paused", || children(&lab).iter().any(|&pid| state(pid) == 'T'));
    meanwhile(&lab);
    report_of(&lab.wait_with_output().unwrap())
}

#[test]
fn the_misses_of_a_stall_of_the_machine_are_struck() {
    if !may_watch() {
        return;
    }
    let report = report_with(&fixture(&[MARK]), "--pps 800", |lab| {
        let running = children(lab).into_iter().filter(|&pid| state(pid) != 'T');
        let mut all = Vec::from_iter([lab.id()].into_iter().chain(running));
        signal(&all, Signal::STOP);
        thread::sleep(Duration::from_millis(300));
        all.reverse();
        signal(&all, Signal::CONT);
    });
    let verdict = &report["verdict"];
    assert_eq!(verdict["stall_ms"], 50.0);
    let stalls = verdict["struck_misses"].as_array().unwrap();
    let is_it = |it: &Value| number(&it["ms"]) >= 295.0 && number(&it["missed"]) > 100.0;
    assert!(stalls.iter().any(is_it), "{report:#}");
    // It strikes 660 ms of 2,400 messages a second. What a busy machine misses later is rightly clean.
    assert!(number(&verdict["streams"]["main"]["struck"]["sent"]) > 1_450.0, "{report:#}");
}

#[test]
fn the_misses_of_a_planted_hang_stay_clean() {
    if !may_watch() {
        return;
    }
    let (fixture, hawser) = (fixture(&[]), env!("CARGO_BIN_EXE_hawser"));
    let hangs = "while sleep 0.5 && kill -STOP $$; do sleep 0.2; kill -CONT $$; done";
    let relay = format!("[ $1 = endpoint ] || ({hangs}) >/dev/null 2>&1 &");
    fixture.write("hangs", &format!("#!/bin/sh\n{relay}\nexec {hawser} \"$@\"\n"));
    fs::set_permissions(fixture.path("hangs"), fs::Permissions::from_mode(0o755)).unwrap();
    let standstills = Standstills::from_now();
    let report = safe_report(&fixture, &format!("{LAB} --program ./hangs"));
    assert_fails_for_clean_misses(&report, &standstills);
}

#[test]
fn the_misses_of_a_scenarios_own_pause_stay_clean() {
    if !may_watch() {
        return;
    }
    let pause = r#"do = "pause_relay", path = "fibre", at_s = 0.5, for_s = 0.3, every_s = 1"#;
    let fixture = fixture(&[pause, r#"do = "cut", path = "5g", at_s = 0"#]);
    let standstills = Standstills::from_now();
    assert_fails_for_clean_misses(&safe_report(&fixture, LAB), &standstills);
}

#[test]
fn the_misses_of_an_overloaded_thread_stay_clean() {
    if !may_watch() {
        return;
    }
    let standstills = Standstills::from_now();
    let report = report_with(&fixture(&[MARK]), "--pps 800", |lab| {
        // No load can delay the threads that look for stalls.
        let threads = |pid| fs::read_dir(format!("/proc/{pid}/task")).unwrap().flatten();
        let in_real_time = threads(lab.id()).filter(|thread| {
            let stat = fs::read_to_string(thread.path().join("stat")).unwrap_or_default();
            stat.split(' ').nth(40) == Some("1")
        });
        let processors = rustix::thread::sched_getaffinity(None).unwrap().count();
        assert_eq!(in_real_time.count(), processors as usize);

        // The fibre's relay and the ends get a hundredth of one processor.
        let (processor, is_over) = (sched_getcpu(), AtomicBool::new(false));
        let is_service = |pid: &u32| {
            fs::read_to_string(format!("/proc/{pid}/cmdline")).unwrap().contains("stdin")
        };
        for thread in children(lab).into_iter().filter(is_service).flat_map(threads) {
            let id = thread.file_name().into_string().unwrap();
            let starve = format!("taskset -cp {processor} {id}; renice -n 19 -p {id}");
            Command::new("sh").args(["-c", &starve]).output().unwrap();
        }
        thread::scope(|scope| {
            scope.spawn(|| {
                let mut only = CpuSet::new();
                only.set(processor);
                sched_setaffinity(None, &only).unwrap();
                while !is_over.load(Relaxed) {
                    std::hint::spin_loop();
                }
            });
            thread::sleep(Duration::from_secs(2));
            is_over.store(true, Relaxed);
        });
    });
    assert_fails_for_clean_misses(&report, &standstills);
}
