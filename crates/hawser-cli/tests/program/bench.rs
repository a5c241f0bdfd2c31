//! The benchmarks do the work that they say, and check it. How fast is not for a test to judge.

use serde_json::Value;

use crate::fixture::Fixture;

fn bench(arguments: &str) -> Value {
    serde_json::from_str(&Fixture::new().run(&format!("bench {arguments} --json"))).unwrap()
}

fn figure(report: &Value, name: &str) -> f64 {
    report[name].as_f64().unwrap_or_else(|| panic!("no {name} in {report}"))
}

#[test]
fn a_loaded_relay_recodes_and_its_mixes_decode() {
    let report = bench("relay --streams 3 --pps 3000 --seconds 2");
    for name in [
        "in_pps",
        "out_pps",
        "recoded_pps",
        "decoded",
        "cores",
        "cpu_ns_per_packet",
        "added_delay_p99_ms",
        "rss_mib",
        "bare_forwarder_ns_per_packet",
    ] {
        assert!(figure(&report, name) > 0.0, "{name} in {report}");
    }
    assert!(figure(&report, "dropped") < 1.0, "{report}");
    assert_eq!(report["wrong"], 0, "{report}");
}

#[test]
fn a_relay_that_restarts_carries_its_streams_again() {
    let report = bench("relay --streams 3 --pps 3000 --seconds 1 --restart");
    assert!(figure(&report["surge"], "dropped") > 0.5, "{report}");
    assert!(figure(&report["recovery"], "out_pps") > 0.0, "{report}");
    assert_eq!(report["wrong"], 0, "{report}");
}

#[test]
fn recoding_all_sends_only_mixes_of_the_whole_window() {
    let report = bench("relay --streams 2 --pps 4000 --seconds 2 --recode-all --window 64");
    assert_eq!(report["out_pps"], report["recoded_pps"], "{report}");
    // The first mixes are of a window that is still filling.
    assert!(figure(&report, "mix_symbols") > 60.0, "{report}");
    assert!(figure(&report, "decoded") > 0.0, "{report}");
    assert_eq!(report["wrong"], 0, "{report}");
}

#[test]
fn the_codec_is_timed_against_naive_elimination() {
    let report = bench("codec --streams 1 --window 64");
    assert!(figure(&report["costs"][0]["decode"][1], "naive_ns") > 0.0);
}
