//! A run passes only if its page calls no promise broken, and that page tells only what happened.

mod common;

use hawser_sim::report::{Promise, PromiseStatus, Report};

use self::common::one_path;

const ONE_CUT: usize = 2;
const RESTART: usize = 4;

fn play(far: &str, rest: &str) -> (Report, [Promise; 5]) {
    let scenario = one_path(far, &rest.replace("; ", "\n"));
    let report = hawser_sim::run(&scenario).report;
    let promises = report.promises(&scenario);
    let is_broken = promises.iter().any(|it| it.status == PromiseStatus::Broken);
    assert!(!(is_broken && report.pass), "{report}\n{promises:#?}");
    (report, promises)
}

#[test]
fn misses_during_a_cut_fail_the_run_unless_the_scenario_asks_for_less() {
    let fibre = "[[paths]]; name = 'fibre'; rate_mbit = 50; near.delay_ms = 1; far.delay_ms = 1; \
                 [[faults]]; do = 'cut'; path = 'fibre'; at_s = 2";
    for (expect, passes) in [("", false), ("p50_ms = 60", false), ("on_time = 0.9", true)] {
        let (report, promises) =
            play("loss = 0.04, burst_ms = 100", &format!("{fibre}; [expect]; {expect}"));
        assert_ne!(promises[ONE_CUT].status, PromiseStatus::Kept);
        assert_eq!(report.pass, passes, "{report}");
    }
}

#[test]
fn a_stream_that_never_delivers_again_is_not_said_to_have_resumed() {
    let cut = "[[faults]]; do = 'cut'; path = 'only'; at_s = 2.5";
    for end in ["sender", "receiver"] {
        for (rest, status) in [
            ("for_s = 1", PromiseStatus::Kept),
            (&format!("for_s = 1; {cut}"), PromiseStatus::Broken),
            ("", PromiseStatus::Untested),
        ] {
            let (report, promises) =
                play("", &format!("[[faults]]; do = 'kill_{end}'; at_s = 2; {rest}"));
            let told = format!("{report}\n{}", promises[RESTART].evidence);
            assert_eq!(promises[RESTART].status, status, "{told}");
            assert_eq!(told.contains("resumed in"), status == PromiseStatus::Kept, "{told}");
        }
    }
}
