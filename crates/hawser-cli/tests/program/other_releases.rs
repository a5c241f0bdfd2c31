//! A command that meets a process of another release works, or names that release.

use std::io::{BufRead, BufReader, Read, Write};
use std::os::linux::net::SocketAddrExt;
use std::os::unix::net::{SocketAddr, UnixListener};
use std::sync::mpsc;
use std::thread;

use hawser_daemon::monitor::EndpointStatus;
use serde_json::{Value, json};

use crate::fixture::Fixture;
use crate::namespace::in_own_network;

const RELEASE: &str = "0.3.0";

/// Plays a local process that has these answers, each for the requests that begin so. Returns the requests' first lines.
fn serve(answers: Vec<(&'static str, u16, Value)>) -> mpsc::Receiver<String> {
    let name = SocketAddr::from_abstract_name("hawser/1-00000000").unwrap();
    let (listener, (asked, requests)) = (UnixListener::bind_addr(&name).unwrap(), mpsc::channel());
    thread::spawn(move || {
        for mut client in listener.incoming().flatten() {
            let mut reader = BufReader::new(&client);
            let head = (&mut reader).lines().map_while(Result::ok).take_while(|it| !it.is_empty());
            let head = Vec::from_iter(head);
            let Some(first) = head.first() else { continue };
            let len = head.iter().find_map(|it| it.strip_prefix("content-length: ")?.parse().ok());
            reader.read_exact(&mut vec![0; len.unwrap_or(0)]).ok();
            asked.send(first.clone()).ok();
            let answer = answers.iter().find(|it| first.starts_with(it.0));
            let (code, body) = answer.map_or((404, String::new()), |it| (it.1, it.2.to_string()));
            write!(client, "HTTP/1.1 {code} \r\ncontent-length: {}\r\n\r\n{body}", body.len()).ok();
        }
    });
    requests
}

fn status(change: impl FnOnce(&mut Value)) -> (&'static str, u16, Value) {
    let mut endpoint = json!(EndpointStatus::default());
    change(&mut endpoint);
    let status = json!({
        "version": RELEASE, "pid": 1, "metrics": "127.0.0.1:1", "uptime_s": 0, "endpoint": endpoint,
        "datagrams_received": 0, "datagrams_sent": 0, "datagrams_dropped": {},
    });
    ("GET /status", 200, status)
}

fn expect_named(fixture: &Fixture, commands: &[&str]) {
    for command in commands {
        let done = fixture.command(command).output().unwrap();
        let said = String::from_utf8_lossy(&done.stderr);
        let is_named = said.contains(&format!("Hawser {RELEASE}")) && !said.contains("not answer");
        assert!(!done.status.success() && is_named, "{command}: {said}");
    }
}

#[test]
fn a_host_of_another_version_of_control_gets_no_command_for_a_desk() {
    let Some(()) = in_own_network() else { return };
    let fixture = Fixture::new();
    let desk = json!({"name": "d", "number": 1, "may": "control", "connected": true});
    let crane =
        |name, state| json!({"name": name, "id": 1, "lists_consoles": true, "state": state});
    let cranes = json!({"listed_at": 1, "cranes": [crane("c", "own"), crane("e", "taken")]});
    let refusal = json!({"error": "bad_request", "message": "unknown field `keep_driver`"});
    let requests = serve(vec![
        status(|_| ()),
        ("GET /v1/cranes", 200, cranes),
        ("GET /v1/desks", 200, json!({"desks": [desk]})),
        ("DELETE /v1/desks/d", 200, desk.clone()),
        ("PUT /v1/desks/d", 200, desk),
        ("POST /v1/take", 400, refusal),
    ]);
    expect_named(&fixture, &["desk release d", "desk control d c", "desk watch d c"]);
    assert!(requests.try_iter().all(|it| it.starts_with("GET")));
    expect_named(&fixture, &["take --taken"]);
}

#[test]
fn an_answer_that_cannot_be_read_is_explained_by_the_release() {
    let Some(()) = in_own_network() else { return };
    let fixture = Fixture::new();
    serve(vec![status(|it| it["peers"] = json!("many")), ("GET /v1/cranes", 200, json!([]))]);
    expect_named(
        &fixture,
        &["status", "drain", "drain --console", "take c", "release --all", "desk list"],
    );
}

#[test]
fn a_status_with_faults_and_states_of_a_later_release_is_shown() {
    let Some(()) = in_own_network() else { return };
    let fixture = Fixture::new();
    serve(vec![status(|it| {
        it["troubles"] = json!({"down": 2, "something_new": 3});
        it["advice"] = json!([{"obstacle": "something_new", "paths": [], "message": "mend it"}]);
        it["paths"] = json!([{
            "name": "fibre", "direction": "send", "states": {"active": 1, "resting": 1},
            "counts": hawser_daemon::monitor::PathCounts::default(), "bits_per_s": 0.0,
        }]);
    })]);
    let shown = fixture.run("status");
    assert!(["2 down, 3 unknown", "mend it", "1/2"].iter().all(|it| shown.contains(it)), "{shown}");
}
