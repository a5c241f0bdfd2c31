//! A ten-minute fibre cut in virtual time, with the settings of the files that the program writes.

use hawser::config::{EndpointFile, Isolated, PeerSettings, System, from_toml};
use hawser_proto::TimeDelta;
use hawser_sim::scenario::{ClockKeys, Direction, Scenario};

use crate::fixture::Fixture;

const FIBRE_CUT: &str = include_str!("../../../../../scenarios/promises/fibre-cut.toml");
const KESTREL: &str = include_str!("../../../../../examples/kestrel.toml");

/// Plays `promises/fibre-cut` for ten minutes after its cut, and returns the share on time. Each
/// `run` has another seed.
fn on_time(sender: &PeerSettings, receiver: &PeerSettings, run: u64) -> f64 {
    let mut scenario: Scenario = FIBRE_CUT.parse().unwrap();
    scenario.seed += run;
    (scenario.seconds, scenario.streams[0].count) = (602.0, 1);
    let [video, received] = [sender, receiver].map(|end| end.stream("video").unwrap());
    assert_eq!(video.deadline, received.deadline);
    scenario.deadline_ms = millis(video.deadline);
    scenario.transport.policy = video.redundancy.policy;
    scenario.transport.target_miss = video.redundancy.target_miss;
    scenario.transport.budget = video.redundancy.budget;

    for (index, path) in receiver.config.paths.iter().enumerate() {
        let other = &sender.config.paths[index];
        let claims = [path.min_delay, path.min_delay_back];
        assert_eq!(
            (path.rate, path.mtu, claims),
            (other.rate, other.mtu, [other.min_delay, other.min_delay_back])
        );
        assert_eq!(path.min_delay, path.min_delay_back);
        // A real path is at times quicker than its nominal delay, and a claim must hold then too.
        let nominal = TimeDelta::from_nanos(scenario.least_delay(index, Direction::Forward));
        assert!(path.min_delay <= nominal * 9 / 10, "{claims:?}");
        let keys = &mut scenario.paths[index];
        (keys.min_delay_ms, keys.mtu) = (Some(millis(path.min_delay)), path.mtu);
        keys.rate_mbit = path.rate.0 as f64 / 1e6;
    }
    let clock = |end: &PeerSettings| {
        let claimed_error_ms = end.config.clock_error.map(millis);
        let shared = |value| end.same_host.then_some(value);
        let (start_s, drift_ppm, wall_ahead_ms) = (shared(1e3), shared(0.0), shared(0.0));
        ClockKeys { start_s, drift_ppm, wall_ahead_ms, claimed_error_ms }
    };
    (scenario.sender_clock, scenario.receiver_clock) = (clock(sender), clock(receiver));

    scenario.check().unwrap();
    let outcome = hawser_sim::run(&scenario);
    println!("on time: {}", outcome.report.on_time);
    assert_eq!((outcome.report.breaches, outcome.diagnostics.blaming_alarms), (0, 0));
    outcome.report.on_time
}

fn millis(time: TimeDelta) -> f64 {
    time.as_micros() as f64 / 1e3
}

/// A file's text, without its lines that start with `key`.
fn read_without(fixture: &Fixture, file: &str, key: Option<&str>) -> EndpointFile {
    let text = fixture.read(file);
    let kept = text.lines().filter(|line| key.is_none_or(|key| !line.starts_with(key)));
    from_toml(&Vec::from_iter(kept).join("\n")).unwrap()
}

fn with_inits_files(without: Option<&str>) -> f64 {
    let fixture = Fixture::new();
    fixture.run("init");
    let [sender, receiver] = ["sender.toml", "receiver.toml"].map(|file| {
        let host = System::beside(&fixture.path(file));
        read_without(&fixture, file, without).resolve(&host).unwrap().peers.remove(0)
    });
    on_time(&sender, &receiver, 0)
}

fn with_a_fleets_files(without: Option<&str>, run: u64) -> f64 {
    let fixture = Fixture::new();
    let common = KESTREL.split_once("[centre.").unwrap().0.replace("2036-01-01", "2100-01-01");
    fixture.write("inventory.toml", &format!("{common}[centre.north.hosts]\na = \"1\""));
    fixture.run("fleet inventory.toml --out .");
    let [sender, receiver] = ["cranes/crane-0001.toml", "centres/north/a.toml"].map(|file| {
        let settings = read_without(&fixture, file, without).resolve(&Isolated { unix_seconds: 0 });
        settings.unwrap().peers.remove(0)
    });
    on_time(&sender, &receiver, run)
}

#[test]
fn inits_files_keep_the_promise() {
    assert!(with_inits_files(None) >= 0.999);
}

#[test]
fn inits_files_would_not_without_same_host() {
    assert!(with_inits_files(Some("same_host")) < 0.99);
}

#[test]
fn a_fleets_files_keep_the_promise() {
    for run in 0..3 {
        assert!(with_a_fleets_files(None, run) >= 0.999, "run {run}");
    }
}

#[test]
fn a_fleets_files_would_not_without_min_delay() {
    assert!(with_a_fleets_files(Some("min_delay"), 0) < 0.99);
}
