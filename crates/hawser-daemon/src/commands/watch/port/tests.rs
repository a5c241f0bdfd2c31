use std::io;

use serde_json::{Value, json};

use super::*;

/// What a machine says. It does not answer if that is null.
type Said = (&'static str, Value);

fn machine(name: &str) -> Machine {
    let (console, Ok(target)) = (Some(format!("c.{name}")), "a:1".parse());
    let file = format!("cranes/{name}.toml");
    Machine { name: name.into(), file, console, target, takes_commands: false }
}

/// A port with so many cranes, and the hosts and desks that have said this.
fn view(cranes: usize, said: &[Said]) -> View {
    let cranes = Vec::from_iter((1..=cranes).map(|it| machine(&format!("crane-{it:04}"))));
    let machines = Vec::from_iter(said.iter().map(|it| machine(it.0)));
    let answers = machines.iter().zip(said).map(|(machine, (_, value))| {
        let answer = match value {
            Value::Null => Err(io::Error::other("refused")),
            Value::String(release) => Err(io::Error::new(io::ErrorKind::Unsupported, &**release)),
            value => Ok(serde_json::from_value(value.clone()).unwrap()),
        };
        (machine, answer)
    });
    let (desks, hosts): (Vec<_>, Vec<_>) = answers.partition(|it| it.0.name.starts_with("desk"));
    View::new(&cranes, &hosts, &desks)
}

fn text(lines: Vec<ratatui::text::Line>) -> String {
    lines.iter().map(|it| it.to_string().trim_end().to_owned() + "\n").collect()
}

/// The lines of the causes, and the row of the only crane.
fn shown(said: &[Said]) -> String {
    let text = text(view(1, said).lines(9, 1, 200));
    let lines = text.lines().skip(1).filter(|it| !it.is_empty() && !it.starts_with("CRANE"));
    Vec::from_iter(lines.map(|it| Vec::from_iter(it.split_whitespace()).join(" "))).join(" | ")
}

fn troubles(faults: &[&str]) -> Value {
    let trouble = |fault| json!({"fault": fault, "stream": "video", "is_sent": false});
    json!({"troubles": Vec::from_iter(faults.iter().map(trouble))})
}

fn crane(number: usize, health: Value) -> Value {
    json!({"name": format!("crane-{number:04}"), "id": number, "connected": true, "health": health})
}

fn standby(controller: Option<&str>) -> Value {
    json!({"cranes": [{"name": "crane-0001", "id": 1, "standing_by": true, "controller": controller}]})
}

fn listed(desk: usize, crane: usize, operator: &str) -> Value {
    json!({
        "name": format!("desk-{desk:04}"), "number": desk, "may": "control", "connected": true,
        "crane": format!("crane-{crane:04}"), "mode": "control", "operator": operator,
    })
}

/// It has the first crane, which the first desk drives.
fn host(faults: &[&str]) -> Value {
    json!({"cranes": [crane(1, troubles(faults))], "desks": [listed(1, 1, "ann")]})
}

fn desk(crane: usize, mode: &str, black: Option<&str>, faults: &[&str]) -> Value {
    let own = json!({
        "crane": format!("crane-{crane:04}"), "id": crane, "mode": mode, "black": black, "sends": true, "is_idle": false,
    });
    json!({"own": [own, troubles(faults)]})
}

#[test]
fn a_machine_of_another_release_is_not_said_to_be_silent() {
    let old = |name| (name, json!("0.3.0"));
    for said in [[old("n1"), old("n2")], [("n1", host(&[])), old("desk-0001")]] {
        let shown = shown(&said);
        assert!(shown.contains("another release (") && !shown.contains("not answer"), "{shown}");
    }
}

#[test]
fn a_row_has_the_desks_own_word_and_the_root_of_its_trouble() {
    let well = || ("desk-0001", desk(1, "control", None, &[]));
    let black = |why| ("desk-0001", desk(1, "control", Some(why), &[why, "deadline_missed"]));
    let (dead, unserved) = (|name| (name, Value::Null), || ("n1", host(&["desk_gets_nothing"])));
    let mut watcher = desk(1, "watch", Some("down"), &["down"]);
    watcher["own"][1]["troubles"][0]["is_sent"] = true.into();
    let cases: [(&[Said], _); 13] = [
        (&[("n1", host(&[])), well()], "crane-0001 desk-0001 ann ok ok ok 0% n1"),
        (
            &[unserved(), black("silent")],
            "video silent, 1 crane | crane-0001 desk-0001 ann black ok video silent 0% n1",
        ),
        (
            &[("n1", json!({"cranes": [crane(1, troubles(&["silent"]))]}))],
            "video silent, 1 crane | crane-0001 - - down - video silent 0% n1",
        ),
        (
            &[("n1", host(&[])), well(), ("desk-0002", watcher)],
            "desk gets nothing (desk-0002), 1 crane | crane-0001 desk-0001+1 ann black ok desk gets nothing 0% n1",
        ),
        // A direct drive, and one through the host.
        (
            &[dead("n1"), ("n2", standby(Some("c.n1"))), well()],
            "host does not answer (n1), 1 crane | crane-0001 desk-0001 - ok ok host does not answer 0% -",
        ),
        (
            &[dead("n1"), black("down")],
            "host does not answer (n1), 1 crane | crane-0001 desk-0001 - black down host does not answer 0% -",
        ),
        (
            &[dead("n1")],
            "host does not answer (n1), 1 crane | crane-0001 - - unknown - host does not answer 0% -",
        ),
        (
            &[("n1", host(&[])), dead("desk-0001")],
            "desk does not answer (desk-0001), 1 crane | crane-0001 desk-0001 ann unknown unknown desk does not answer 0% n1",
        ),
        (
            &[unserved(), well()],
            "desk unheard at its host, 1 crane | crane-0001 desk-0001 ann ok ok desk unheard at its host 0% n1",
        ),
        // The desk has restarted out of its host's reach.
        (
            &[unserved(), ("desk-0001", json!({}))],
            "desk gets nothing, 1 crane | crane-0001 - - ok - desk gets nothing 0% n1",
        ),
        (
            &[("n2", standby(None))],
            "no host has taken it, 1 crane | crane-0001 - - down - no host has taken it 0% -",
        ),
        (
            &[("n1", json!({"cranes": [{"name": "crane-0001", "id": 1}]})), black("down")],
            "crane down, 1 crane | crane-0001 desk-0001 - black down crane down 0% -",
        ),
        (
            &[("n1", json!({}))],
            "no host lists it, 1 crane | crane-0001 - - down - no host lists it 0% -",
        ),
    ];
    let levels = cases.map(|(said, expected)| {
        assert_eq!(shown(said), expected);
        view(1, said).level()
    });
    let [ok, fault, unknown, warning] = [Level::Ok, Level::Fault, Level::Unknown, Level::Warning];
    let expected = [
        ok, fault, fault, fault, unknown, fault, unknown, unknown, warning, fault, warning, fault,
        fault,
    ];
    assert_eq!(levels, expected);
}

#[test]
fn a_row_goes_by_its_cranes_number_and_has_the_name_that_the_host_gives() {
    let (mut host, mut desk) = (host(&[]), desk(1, "control", None, &[]));
    let mut other = crane(2, troubles(&["silent"]));
    other["name"] = "crane-0001".into();
    host["cranes"].as_array_mut().unwrap().push(other);
    host["cranes"][0]["name"] = "QC-1".into();
    host["desks"][0]["crane"] = "QC-1".into();
    desk["own"][0]["crane"] = "QC-1".into();
    assert_eq!(shown(&[("n1", host), ("desk-0001", desk)]), "QC-1 desk-0001 ann ok ok ok 0% n1");
}

#[test]
fn a_crane_that_waits_for_a_take_is_not_down() {
    let host = json!({"cranes": [{"name": "crane-0001", "id": 1, "waits_for_take": true}]});
    assert_eq!(shown(&[("n1", host)]), shown(&[("n1", standby(None))]));
}

#[test]
fn a_large_port_fits_80_by_24_with_one_line_for_each_cause() {
    let health = |number| match number {
        17 => troubles(&["desk_gets_nothing"]),
        ..=600 => {
            json!({"paths_down": ["fibre"], "troubles": troubles(&["exposed", "degraded"])["troubles"]})
        }
        _ => json!({}),
    };
    let cranes = Vec::from_iter((1..=4_000).map(|it| crane(it, health(it))));
    let desks =
        [listed(1, 17, "ann"), listed(2, 204, "badge-4411\x07\x1b[2J"), listed(3, 901, "bo")];
    let view = view(
        4_000,
        &[
            ("north-1", json!({"cranes": cranes, "desks": desks})),
            ("desk-0001", desk(17, "control", Some("silent"), &["silent"])),
            ("desk-0002", desk(204, "control", None, &[])),
            ("desk-0003", Value::Null),
        ],
    );
    let screen = text(view.screen(80, 23));
    assert_eq!(screen.lines().count(), 23, "{screen}");
    assert!(screen.lines().all(|it| it.len() <= 80 && !it.contains(char::is_control)), "{screen}");
    let top = String::from_iter(screen.split_inclusive('\n').take(9));
    assert!(
        include_str!("../../../../../../docs/monitoring.md").contains(&top),
        "it is now:\n{screen}"
    );
}

/// An entry at this time, in ms.
fn entry(ms: i64, (peer, crane): (Option<&str>, Option<&str>), what: Value) -> Value {
    let time = jiff::Timestamp::from_millisecond(ms).unwrap().strftime("%FT%T%.6fZ").to_string();
    json!({"time": time, "peer": peer, "crane": crane, "what": what})
}

fn logged(ms: i64, peer: &str, crane: &str, event: Value) -> Value {
    entry(ms, (Some(peer), Some(crane)), json!({"logged": event}))
}

fn of_host(ms: i64, what: Value) -> Value {
    entry(ms, (None, None), what)
}

fn gap(ms: i64, peer: &str, gap_ms: u64, cause: &str) -> Value {
    let event = json!({
        "event": "incident", "began": "", "lasted_ms": gap_ms, "gap_ms": gap_ms, "cause": cause, "lost": 9, "sent_lost": 0,
    });
    logged(ms, peer, "crane-0001", event)
}

fn goes_to(ms: i64, crane: &str, host: &str) -> Value {
    logged(ms, crane, crane, json!({"event": "controller", "console": format!("c.{host}")}))
}

/// From the entries of the first crane, if that is to be explained, and of two hosts and a desk.
fn story(crane: Option<Vec<Value>>, others: [Option<Vec<Value>>; 3]) -> Vec<String> {
    let machines = |names: &[&str]| Vec::from_iter(names.iter().map(|it| machine(it)));
    let cranes = Vec::from_iter((1..=600).map(|it| machine(&format!("crane-{it:04}"))));
    let port = Port {
        hosts: machines(&["n1", "n2"]),
        desks: machines(&["desk-0001"]),
        cranes,
        ..Port::default()
    };
    let asked = crane.as_ref().map(|_| &port.cranes[0]);
    let answer = |entries: Option<_>| {
        let excerpt = entries.map(|it| json!({"now": "", "entries": it, "is_cut_short": false}));
        excerpt.map(|it| serde_json::from_value(it).unwrap()).ok_or(io::Error::other("refused"))
    };
    let machines = asked.into_iter().chain(&port.hosts).chain(&port.desks);
    let answers =
        Vec::from_iter(machines.zip(crane.map(Some).into_iter().chain(others).map(answer)));
    let times = jiff::Timestamp::from_second(10).unwrap()..jiff::Timestamp::MAX;
    let line = |it: &Happening| {
        let length =
            if let Length::Millis(ms) = it.length { format!(" {ms}") } else { String::new() };
        format!("{}{length} {} x{}", it.machine, it.text, it.cranes.len())
    };
    port.merge(asked, &answers, &times).happenings.iter().map(line).collect()
}

#[test]
fn a_change_of_hosts_has_the_reason_that_the_old_host_gives() {
    let crashed_after = |ms| json!({"started": of_host(ms, Value::Null)["time"]});
    let drain = json!({"logged": {"event": "command", "action": "drain"}});
    let cases = [
        (Some(vec![of_host(60_000, crashed_after(1_000))]), "which had crashed"),
        (
            Some(vec![of_host(20_000, drain), of_host(30_000, crashed_after(25_000))]),
            "which was drained",
        ),
        (Some(vec![of_host(20_000, json!("stopped"))]), "which was stopped"),
        (
            Some(vec![goes_to(23_000, "crane-0001", "n2"), of_host(60_000, crashed_after(23_000))]),
            "which had stalled or lost touch",
        ),
        (None, "which had fallen silent"),
    ];
    for (later, reason) in cases {
        let first = [of_host(0, json!({"started": null})), goes_to(1_000, "crane-0001", "n1")];
        let old = later.map(|it| [&first[..], &it].concat());
        let new = vec![goes_to(1_100, "crane-0001", "n1"), goes_to(20_900, "crane-0001", "n2")];
        let black = json!({"event": "black_ended", "crane": "crane-0001", "gap_ms": 950});
        let desk = vec![
            gap(20_000, "c.n1", 40_000, "peer_restarted"),
            logged(20_950, "", "crane-0001", black),
        ];
        let mut story =
            story(Some(vec![gap(20_000, "centre", 880, "handover")]), [old, Some(new), Some(desk)]);
        story.retain(|it| !it.ends_with("x0"));
        assert_eq!(
            story,
            [
                "desk-0001 950 no picture x1".into(),
                format!("n2 880 takes over from n1, {reason} x1")
            ]
        );
    }
}

#[test]
fn a_gap_that_three_machines_have_stored_is_one_line() {
    let others = [
        vec![gap(20_030, "crane-0001", 700, "peer_stalled")],
        vec![],
        vec![gap(20_100, "c.n1", 710, "upstream")],
    ];
    let story = story(Some(vec![gap(20_000, "centre", 720, "stalled")]), others.map(Some));
    assert_eq!(story, ["crane-0001 720 gap between crane and host: the crane stood still x1"]);
}

#[test]
fn a_cut_that_hits_600_cranes_is_one_line_and_so_is_the_next() {
    let host = |cranes: std::ops::RangeInclusive<i64>| {
        let changes = [(20_000, "path_down"), (30_000, "path_up"), (40_000, "path_down")];
        let of_crane = |number| {
            let name = format!("crane-{number:04}");
            changes.map(|(ms, event)| {
                logged(ms + number, &name, &name, json!({"event": event, "path": "fibre"}))
            })
        };
        Some(Vec::from_iter(cranes.flat_map(of_crane)))
    };
    let story = story(None, [host(1..=300), host(301..=600), Some(vec![])]);
    assert_eq!(
        story,
        ["several fibre down x600", "several fibre up x600", "several fibre down x600"]
    );
}

#[test]
fn a_host_that_has_had_the_crane_before_takes_over_from_one_that_does_not_answer() {
    let words = [(1_000, "n1"), (2_000, "n2"), (20_000, "n1"), (30_000, "n2")];
    let standby = words.map(|(ms, host)| goes_to(ms, "crane-0001", host)).into();
    assert_eq!(
        story(None, [None, Some(standby), Some(vec![])]),
        [
            "n1 takes over from n2, which does not say why x1",
            "n2 takes over from n1, which does not say why x1"
        ]
    );
}

#[test]
fn no_machines_path_hides_anothers_of_that_name() {
    let says =
        |ms, peer, event| logged(ms, peer, "crane-0001", json!({"event": event, "path": "a"}));
    let host = vec![
        says(20_010, "desk-0001", "path_down"),
        says(21_010, "crane-0001", "path_down"),
        says(40_010, "desk-0001", "path_up"),
    ];
    let standby = vec![says(15_000, "crane-0001", "path_down")];
    let desk = vec![says(20_000, "c.n1", "path_down"), says(40_000, "c.n1", "path_up")];
    assert_eq!(
        story(Some(vec![says(21_000, "centre", "path_down")]), [host, standby, desk].map(Some)),
        [
            "n2 a down x1",
            "desk-0001 a down between host and desk x1",
            "crane-0001 a down x1",
            "desk-0001 a up between host and desk x1"
        ]
    );
}
