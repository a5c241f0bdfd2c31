//! A take or an assignment must say which list it follows. A release need not.

use hawser_daemon::log::Event;
use hawser_testkit::eventually;
use serde_json::json;

use super::desks::{HOST, Terminal};
use super::{CRANE, NORTH, Port, SOUTH};

#[track_caller]
fn assert_is_refused(port: &Port, at: u16, request: &str, mut body: serde_json::Value) {
    for _ in 0..2 {
        let (status, answer) = port.ask_as_is("tos", at, request, &body.to_string());
        assert_eq!((status, &answer["error"]), (428, &json!("precondition_required")), "{body}");
        assert!(answer["message"].as_str().unwrap().contains("GET /v1/cranes"), "{answer}");
        // As from a machine that has run for longer.
        body["listed_at"] = i64::MAX.into();
    }
}

#[test]
fn a_take_with_no_date_of_its_host_is_refused_with_the_remedy() {
    let Some(port) = Port::new() else { return };
    let [_crane, north, _south] = port.start();
    let take = format!("POST {CRANE}/take");
    for body in [json!({}), json!({ "if_free": true }), json!({ "if_waiting": true })] {
        assert_is_refused(&port, NORTH, &take, body);
    }
    assert_is_refused(&port, NORTH, "POST /v1/take", json!({ "cranes": ["crane-17"] }));
    assert_eq!(port.ask_as_is("tos", NORTH, &take, "").0, 428);
    assert_eq!(port.ask_as_is("prometheus", NORTH, &take, "").0, 403);
    let Event::Command(first) = north.wait_for(|it| matches!(it, Event::Command(_))) else {
        panic!()
    };
    assert!(first.error.unwrap().contains("listed_at"));
    eventually("it still waits", || port.state(SOUTH) == "waiting null");
}

#[test]
fn an_assignment_with_no_date_of_its_host_changes_nothing_and_a_release_needs_none() {
    let Some(terminal) = Terminal::start() else { return };
    terminal.assign(1, "control");
    for (desk, mode, if_free) in [(1, "watch", false), (2, "control", false), (2, "control", true)]
    {
        let body = json!({ "crane": "crane-0007", "mode": mode, "if_free": if_free });
        assert_is_refused(&terminal.port, HOST, &format!("PUT /v1/desks/desk-000{desk}"), body);
    }
    assert_eq!(terminal.modes(), "control - -");
    eventually("it is released", || {
        terminal.port.ask_as_is("tos", HOST, "DELETE /v1/desks/desk-0001", "").0 == 200
    });
    assert_eq!(terminal.modes(), "- - -");
}

/// A client retries with the same date, and the host's machine has booted meanwhile.
#[test]
fn a_release_with_a_date_from_before_its_hosts_boot_changes_nothing() {
    let Some(terminal) = super::delays::terminal_with_crane() else { return };
    terminal.assign(1, "control");
    let body = json!({ "listed_at": i64::MAX }).to_string();
    for (client, request) in
        [("tos", "DELETE /v1/desks/desk-0001"), ("stranger", "POST /v1/cranes/crane-0007/release")]
    {
        assert_eq!(terminal.port.outcome(client, HOST, request, &body), "precondition_required");
    }
    assert_eq!(terminal.modes(), "control - -");
}
