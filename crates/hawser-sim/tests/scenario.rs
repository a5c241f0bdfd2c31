//! Scenario files, their faults and their traffic.

mod common;

use std::path::Path;

use common::{one_path, one_path_text, with_also_text};
use hawser_sim::scenario::{Change, Direction, Overrides, Scenario};
use hawser_sim::time::{MILLI, SECOND};
use hawser_sim::traffic::{Message, Traffic};

fn shipped(name: &str) -> Scenario {
    let folder = Path::new(env!("CARGO_MANIFEST_DIR")).join("../../scenarios");
    Scenario::load(&folder.join(name)).unwrap()
}

#[test]
fn every_shipped_scenario_is_written_as_it_was_read() {
    let mut count = 0;
    for folder in ["promises", "faults", "frontier", "edge", "scale", "congestion", "crane"] {
        let folder = Path::new(env!("CARGO_MANIFEST_DIR")).join("../../scenarios").join(folder);
        for file in folder.read_dir().unwrap() {
            let scenario = Scenario::load(&file.unwrap().path()).unwrap();
            assert_eq!(scenario.to_string().parse::<Scenario>().unwrap(), scenario);
            count += 1;
        }
    }
    assert!(count >= 39);
}

#[test]
fn an_error_names_the_key_and_the_remedy() {
    for (far, rest, expected) in [
        ("los = 0.1", "", "unknown field `los`"),
        ("loss = 5", "", "`paths[0].far.loss` is 5; make it from 0 to 1"),
        ("loss = nan", "", "`paths[0].far.loss` is NaN"),
        ("burst_ms = 1, burst_packets = 2", "", "keep one"),
        ("", "[[faults]]\ndo = 'cut'\npath = 'x'\nat_s = 1", "use one of: only"),
        ("", "[[faults]]\ndo = 'cut'\npath = 'only'\nat_s = 1\npps = 1", "unknown field `pps`"),
        ("", "[[faults]]\ndo = 'chop'\nat_s = 1", ", not `chop`"),
        ("", "[[faults]]\ndo = 'kill_sender'\nstream = 1\nat_s = 1", "`faults[0].stream` is 1"),
        ("", "[expect]\nontime = 1", "unknown field `ontime`"),
        ("", "[expect]\nfrom_s = 10", "`expect.from_s` must be less than `seconds`"),
        ("", "[expect]\ntcp_share = 0.5", "needs a `radio` with `tcp`"),
        ("", "[expect]\nrate_share = 0.5", "`expect.rate_share` needs a stream with `adapts`"),
        (
            "",
            "[[faults]]\ndo = 'degrade'\npath = 'only'\nat_s = 1\nset = { shared = true }",
            "`faults[0].set.shared` cannot change",
        ),
    ] {
        let error = one_path_text(far, rest).parse::<Scenario>().unwrap_err().to_string();
        assert!(error.contains(expected), "{error}");
    }
    for (file, expected) in [
        (with_also_text("count = 2"), "unknown field `count`"),
        (with_also_text("adapts = true"), "`streams[0].also[0].adapts` is for console"),
        (with_also_text("expect = { resume_ms = 1 }"), "unknown field `resume_ms`"),
        (with_also_text("on_s = 1"), "`streams[0].also[0].on_s` and `off_s` go together"),
        (with_also_text("").replace("'x'", "'main'"), "`streams[0].also[0].name` is the main"),
        (with_also_text("").replace("count = 1", "count = 1, ppm = 1"), "unknown field `ppm`"),
    ] {
        let error = file.parse::<Scenario>().unwrap_err().to_string();
        assert!(error.contains(expected), "{error}");
    }
    assert!(Scenario::load(Path::new("none.toml")).unwrap_err().to_string().contains("none.toml"));
}

#[test]
fn streams_scale_in_proportion() {
    let counts = |streams| {
        let overrides = Overrides { streams: Some(streams), ..Overrides::default() };
        let scenario = shipped("promises/uneven.toml").with(overrides).unwrap();
        scenario.streams.iter().map(|group| group.count).collect::<Vec<_>>()
    };
    assert_eq!(counts(40), [4, 12, 16, 8]);
    assert_eq!(counts(4), [1, 1, 1, 1]);
    assert_eq!(counts(1), [1]);
    let few = Overrides { streams: Some(2), ..Overrides::default() };
    assert_eq!(shipped("faults/restarts.toml").with(few).unwrap().incidents().len(), 16);
}

#[test]
fn overlapping_faults_keep_a_process_down_until_the_last_ends() {
    let fault = |what, at, length| format!("[[faults]]\ndo = '{what}'\nat_s = {at}\n{length}\n");
    let faults = fault("pause_sender", 1, "for_s = 2")
        + &fault("kill_sender", 2, "for_s = 3")
        + &fault("kill_sender", 3, "for_s = 1")
        + &fault("pause_sender", 8, "")
        + &fault("kill_sender", 10, "");
    let incidents = one_path("", &faults).incidents();
    let incidents: Vec<_> = incidents.iter().map(|i| (i.at / MILLI, i.change)).collect();
    use Change::*;
    assert_eq!(
        incidents,
        [(1000, Pause), (2000, Kill), (5000, Restart), (8000, Pause), (10060, Wake)]
    );
}

#[test]
fn the_least_delay_includes_degrades() {
    let degrade = "[[faults]]\ndo = 'degrade'\npath = 'only'\nat_s = 1\nset = { delay_ms = 2 }";
    let scenario = one_path("back_delay_ms = 9", degrade);
    assert_eq!(Direction::BOTH.map(|way| scenario.least_delay(0, way)), [3 * MILLI, 10 * MILLI]);
}

#[test]
fn a_console_sends_control_messages_and_frames() {
    let scenario = shipped("promises/everyday.toml");
    let messages: Vec<Message> = Traffic::new(&scenario, 0).collect();
    assert!(messages.is_sorted_by_key(|message| message.at));
    assert!((59_400..60_600).contains(&messages.len()), "{}", messages.len());
    let bunches = messages.chunk_by(|a, b| a.at == b.at);
    let (control, frames): (Vec<_>, Vec<_>) = bunches.partition(|bunch| bunch.len() == 1);
    assert_eq!((control.len(), frames.len()), (200 * 30, 4 * 60 * 30));
    assert!(control.iter().all(|bunch| bunch[0].len == 96));
    for frame in frames {
        let (last, full) = frame.split_last().unwrap();
        assert!((4..=11).contains(&frame.len()) && (32..=1200).contains(&last.len));
        assert!(full.iter().all(|message| message.len == 1200));
    }
    assert!(Traffic::new(&scenario, 0).eq(messages.iter().copied()));
    assert_ne!(Traffic::new(&scenario, 1).next(), messages.first().copied());
}

#[test]
fn keyframes_come_on_top_and_silences_come_off() {
    let mut scenario = shipped("promises/uneven.toml");
    scenario.seconds = 600.0;
    let pps = |stream| Traffic::new(&scenario, stream).count() as f64 / 600.0;
    // Two keyframes a second, each with two more frames' worth of 7.5 messages.
    assert!((pps(2) - 2030.0).abs() < 6.0, "{}", pps(2));
    assert_eq!(pps(8), 100.0);
    assert!((pps(16) - 800.0).abs() < 4.0, "{}", pps(16));
    let times: Vec<_> = Traffic::new(&scenario, 16).map(|message| message.at).collect();
    assert!((119..=120).contains(&times.windows(2).filter(|t| t[1] - t[0] >= 3 * SECOND).count()));
}

#[test]
fn a_range_of_sizes_reaches_both_ends() {
    let mut scenario = one_path("", "");
    (scenario.streams[0].traffic.min_bytes, scenario.streams[0].traffic.bytes) = (Some(0), 65536);
    let sizes = Traffic::new(&scenario, 0).map(|message| message.len);
    assert_eq!((sizes.clone().min(), sizes.max()), (Some(0), Some(65536)));
}
