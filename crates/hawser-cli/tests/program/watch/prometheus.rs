//! The alert rules and the dashboard, against a real Prometheus.

use std::collections::BTreeSet;
use std::fs;
use std::process::{Command, Stdio};

use serde_json::Value;

use super::{GUIDE, MONITORING, eventually, metric_names, output, traffic};
use crate::fixture::Program;
use crate::quickstart::{Quickstart, RECEIVER};

fn shipped(name: &str) -> String {
    fs::read_to_string(format!("{MONITORING}/{name}")).unwrap()
}

#[test]
fn every_alert_passes_its_test_and_has_a_runbook() {
    output(
        Command::new("promtool")
            .args(["test", "rules", "alerts.test.yml", "service-level.test.yml"])
            .current_dir(MONITORING),
    );
    let after = |text: &str, mark| -> BTreeSet<String> {
        let name = |rest: &str| rest.split(|c: char| !c.is_alphabetic()).next().map(str::to_owned);
        text.split(mark).skip(1).filter_map(name).collect()
    };
    let alerts = after(&shipped("alerts.yml"), "- alert: Hawser");
    assert!(alerts.contains("DeadlineMissed"));
    assert_eq!(after(&shipped("alerts.test.yml"), "alertname: Hawser"), alerts);
    assert_eq!(after(&GUIDE, "### Hawser"), alerts);
}

/// A rate needs two samples, and by default Prometheus takes one a minute.
#[test]
fn every_range_in_an_alert_spans_four_default_scrapes() {
    let rules = shipped("alerts.yml");
    let ranges = rules.split('[').skip(1).filter_map(|rest| rest.split(']').next());
    let shortest = ranges.flat_map(humantime::parse_duration).min();
    assert!(shortest.unwrap().as_secs() >= 4 * 60);
}

/// A Prometheus that is set up as the guide says, but in a hurry.
struct Prometheus {
    address: String,
    _process: Program,
}

impl Prometheus {
    fn watching(quickstart: &Quickstart) -> Self {
        let example = GUIDE.split("```yaml\n").nth(1).unwrap().split("```").next().unwrap();
        let config = (0..5).fold(example.replace("15s", "500ms"), |config, offset| {
            config.replace(
                &format!("127.0.0.1:{}", 7350 + offset),
                &quickstart.address(offset).to_string(),
            )
        });
        quickstart.fixture.write("prometheus.yml", &config);
        quickstart
            .fixture
            .write("alerts.yml", &shipped("alerts.yml").replace("for: 30s", "for: 1s"));
        let rules = shipped("service-level.yml").replace("interval: ", "# ");
        quickstart.fixture.write("service-level.yml", &rules);
        let address = quickstart.address(9).to_string();
        let process = Command::new("prometheus")
            .args(["--config.file=prometheus.yml", "--storage.tsdb.path=data"])
            .arg(format!("--web.listen-address={address}"))
            .current_dir(quickstart.fixture.path(""))
            .stderr(Stdio::null())
            .spawn();
        Self { address, _process: Program(process.expect("scripts/prepare installs Prometheus")) }
    }

    /// The result of a query, if it has one.
    fn ask(&self, query: &str) -> Option<Vec<Value>> {
        let url = format!("http://{}", self.address);
        let arguments = ["query", "--format=json", "instant", &url, query];
        let answer = Command::new("promtool").args(arguments).output().unwrap();
        serde_json::from_slice(&answer.stdout).ok().filter(|series: &Vec<_>| !series.is_empty())
    }
}

/// Every query of the dashboard, with its variables filled in as Grafana would for "All".
fn dashboard_queries() -> Vec<String> {
    let dashboard: Value = serde_json::from_str(&shipped("dashboard.json")).unwrap();
    let list = |value: &Value| value.as_array().cloned().unwrap_or_default();
    let panels = list(&dashboard["panels"]).into_iter().flat_map(|panel| list(&panel["targets"]));
    let panels = panels.map(|target| {
        let query = target["expr"].as_str().unwrap().replace("$__rate_interval", "1m");
        query.replace("$instance", ".+").replace("$peer", ".+").replace("$__range", "30d")
    });
    let menus = list(&dashboard["templating"]["list"]).into_iter().filter_map(|menu| {
        let inner = menu["query"].as_str()?.strip_prefix("label_values(")?.strip_suffix(')')?;
        inner.split_once(", ").map(|(metric, label)| format!("{metric}{{{label}!=\"\"}}"))
    });
    panels.chain(menus).collect()
}

#[test]
fn prometheus_answers_every_query_of_the_dashboard_and_alerts_on_real_faults() {
    // Nothing on one machine takes 20 ms every time.
    let quickstart = Quickstart::new();
    quickstart.fixture.edit("receiver.toml", "#min_delay = \"22ms\"", "min_delay = \"20ms\"");
    let traffic = traffic(&quickstart);
    let _application = quickstart.sink("receiver", RECEIVER, &traffic);
    let mut services = quickstart.start();
    let prometheus = Prometheus::watching(&quickstart);
    let has_answer = |query: &str| eventually(query, || prometheus.ask(query));
    has_answer("count(up == 1) == 5");
    let queries = dashboard_queries();
    assert!(queries.len() > 30);
    queries.iter().for_each(|query| drop(has_answer(query)));

    let fires =
        |alert| has_answer(&format!("ALERTS{{alertname='Hawser{alert}',alertstate='firing'}}"));
    fires("ClockClaimContradicted");
    services.relays.truncate(1);
    fires("OneCutFromFailure");
    fires("NotAnswering");
    services.relays.clear();
    fires("StreamDown");
    services.relays.push(quickstart.start_relay("fibre"));
    fires("DeadlineMissed");
    has_answer("peer:hawser_crane_available:ratio30d{peer='console'} > 0 < 1");
    has_answer("hawser_crane_seconds_total{role='initiator',quality='unavailable'} >= 1");
    has_answer("hawser_crane_lost_messages_total{role='initiator',direction='send'} > 0");

    // The rules that have not fired at least speak of series that exist.
    let rules = shipped("alerts.yml");
    for name in metric_names(&rules).collect::<BTreeSet<_>>() {
        has_answer(name);
    }
}
