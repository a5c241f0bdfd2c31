//! Takes, releases, rights, events and the log of commands.

use std::io::Write;
use std::os::linux::net::SocketAddrExt;
use std::os::unix::net::{SocketAddr, UnixStream};
use std::thread;
use std::time::Duration;

use hawser_daemon::log::{Action, Command, Event};
use hawser_testkit::eventually;
use rustix::process::Signal;

use super::{CRANE, NORTH, Port, RELAY, SOUTH, as_client, pause, raw};
use crate::fixture::Service;
use crate::handover::next_named;

const IF_FREE: &str = r#"{"if_free": true}"#;

fn next_command(service: &Service) -> Command {
    match service.wait_for(|it| matches!(it, Event::Command(_))) {
        Event::Command(command) => *command,
        _ => unreachable!(),
    }
}

#[test]
fn a_client_moves_a_crane_between_centres_and_each_step_is_listed_streamed_and_logged() {
    let Some(port) = Port::new() else { return };
    let [crane, north, _south] = port.start();
    let [take, release] = ["take", "release"].map(|it| format!("POST {CRANE}/{it}"));
    let events = port.events("prometheus", SOUTH, "?event=controller");
    assert_eq!(port.state(NORTH), "waiting null");

    let person = "badge \"4411\"\n<b>é";
    let body = serde_json::json!({ "if_free": true, "operator": person }).to_string();
    assert_eq!(port.outcome("tos", NORTH, &take, &body), "ok");
    assert_eq!(port.state(NORTH), "own north");
    let Command { action, crane: name, client, from, operator, error, .. } = next_command(&north);
    assert_eq!((action, error, from.unwrap().ip().is_loopback()), (Action::TakeIfFree, None, true));
    assert_eq!([name, client, operator].map(Option::unwrap), ["crane-17", "tos", person]);

    eventually("the other hears of it", || port.state(SOUTH) == "taken north");
    assert_eq!(port.outcome("tos", SOUTH, &take, IF_FREE), "not_free");
    assert_eq!(port.outcome("tos", SOUTH, &take, r#"{"if_waiting": true}"#), "not_waiting");
    assert_eq!(port.outcome("tos", SOUTH, &release, ""), "not_in_control");
    assert_eq!(port.outcome("tos", NORTH, &take, IF_FREE), "ok", "it has it already");
    assert_eq!(port.outcome("tos", SOUTH, &take, ""), "ok");
    assert_eq!(port.outcome("tos", SOUTH, &release, ""), "ok");
    assert_eq!(port.state(SOUTH), "released null");
    let told = [Some("north"), Some("south"), None].map(|it| it.map(str::to_owned));
    assert!(events.take(3).eq(told.map(|console| Event::Controller { console })));

    assert_eq!(port.outcome("tos", SOUTH, "POST /v1/cranes/crane-18/take", ""), "not_found");
    drop(crane);
    eventually("it is missed", || port.state(SOUTH) == "unknown null");
    assert_eq!(port.outcome("tos", SOUTH, &take, IF_FREE), "unconfirmed");
}

#[test]
fn a_release_acts_once_for_each_crane_and_its_other_names_do_not_fill_the_log() {
    let Some(port) = Port::new() else { return };
    let [_crane, north, _south] = port.start();
    let take = format!("POST {CRANE}/take");
    eventually("it has the crane", || port.outcome("tos", NORTH, &take, "") == "ok");
    let unknown = (0..100).map(|it| format!("other-{it}"));
    let names = Vec::from_iter(unknown.chain(vec!["crane-17".to_owned(); 100]));
    let body = serde_json::json!({ "cranes": names }).to_string();
    assert_eq!(port.outcome("prometheus", NORTH, "POST /v1/release", &body), "forbidden");
    let answer = port.ask("tos", NORTH, "POST /v1/release", &body).1;
    let outcomes = answer["cranes"].as_array().unwrap();
    assert!(outcomes.iter().map(|it| &it["name"]).eq(&names));
    assert!(outcomes[..100].iter().all(|it| it["error"] == "not_found"));
    outcomes[100..].iter().for_each(|it| assert_eq!(*it, outcomes[100]));

    port.outcome("prometheus", NORTH, "POST /v1/reload", "");
    let lines = std::iter::repeat_with(|| next_command(&north));
    let lines = lines.take_while(|it| it.action != Action::Reload);
    let logged = lines.filter(|it| it.action == Action::Release).map(|it| it.crane.unwrap());
    assert_eq!(Vec::from_iter(logged), [&names[..16], &names[..16], &names[199..]].concat());
}

/// Each round begins before the loser of the last has heard of the release.
#[test]
fn of_two_takes_if_free_just_one_succeeds_and_nobody_is_displaced() {
    let Some(port) = Port::new() else { return };
    let [crane, _north, _south] = port.start();
    assert_eq!(next_named(&crane), None);
    let take = |console| port.outcome("tos", console, &format!("POST {CRANE}/take"), IF_FREE);
    for round in 0..20 {
        let outcomes = match round % 4 {
            1 => [take(NORTH), take(SOUTH)],
            3 => {
                let south = take(SOUTH);
                [take(NORTH), south]
            }
            _ => thread::scope(|scope| {
                [NORTH, SOUTH].map(|it| scope.spawn(move || take(it))).map(|it| it.join().unwrap())
            }),
        };
        let (winner, name) = match outcomes.each_ref().map(String::as_str) {
            ["ok", "not_free"] if round % 4 != 3 => (NORTH, "north"),
            ["not_free", "ok"] if round % 4 != 1 => (SOUTH, "south"),
            other => panic!("round {round}: {other:?}"),
        };
        // With no date, it would be refused for 5 s after a stall.
        let date = port.dated(winner, "");
        assert_eq!(port.outcome("tos", winner, &format!("POST {CRANE}/release"), &date), "ok");
        assert_eq!([next_named(&crane), next_named(&crane)], [Some(name.into()), None]);
    }
}

#[test]
fn a_client_has_only_its_rights_and_a_reload_changes_them_at_once() {
    let Some(port) = Port::new() else { return };
    let [_crane, north, _south] = port.start();
    let take = format!("POST {CRANE}/take");
    for client in ["prometheus", "quay-2"] {
        for request in [&take, &format!("POST {CRANE}/release"), "POST /v1/reload", "PUT /v1/drain"]
        {
            assert_eq!(port.outcome(client, NORTH, request, ""), "forbidden", "{client} {request}");
            assert!(next_command(&north).error.unwrap().contains(client));
        }
    }
    assert_eq!(port.outcome("stranger", NORTH, "GET /status", ""), "forbidden");
    assert_eq!(port.outcome("quay-2", NORTH, &take, IF_FREE), "forbidden", "not its crane");

    let mut events = port.events("prometheus", NORTH, "?event=drained");
    port.0.edit("north.toml", "crane-02*", "crane-1*");
    port.0.edit("north.toml", r#""prometheus""#, r#""Stranger""#);
    assert_eq!(port.outcome("tos", NORTH, "POST /v1/reload", ""), "ok");
    assert_eq!(events.next(), None);
    assert_eq!(port.outcome("prometheus", NORTH, "GET /status", ""), "forbidden");
    assert_eq!(port.outcome("stranger", NORTH, "GET /status", ""), "ok");
    let both = r#"{"cranes": ["crane-17", "crane-20"], "if_free": true}"#;
    assert_eq!(port.outcome("quay-2", NORTH, "POST /v1/take", both), "forbidden");
    assert_eq!(port.outcome("quay-2", NORTH, &take, ""), "forbidden");
    assert_eq!(port.state(SOUTH), "waiting null");
    assert_eq!(port.outcome("quay-2", NORTH, &take, IF_FREE), "ok");

    let file = port.0.read("north.toml");
    port.0.edit("north.toml", "host.key", "tos.key");
    assert_eq!(port.outcome("tos", NORTH, "POST /v1/reload", ""), "not_reloaded");
    port.0.write("north.toml", file.split_once("[api]").unwrap().0);
    assert_eq!(port.outcome("tos", NORTH, "POST /v1/reload", ""), "ok");
    eventually("the port closes", || std::net::TcpStream::connect(("127.0.0.1", NORTH)).is_err());
    port.0.write("north.toml", &file);
    north.wait_for(|it| matches!(it, Event::ReloadFailed { .. }));
    port.0.run(&format!("reload {}", north.pid()));
    assert_eq!(port.outcome("stranger", NORTH, "GET /status", ""), "ok");
}

#[test]
fn the_commands_reach_another_host_and_print_what_they_print_on_this_one() {
    let Some(port) = Port::new() else { return };
    let ([_crane, north, south], _relay) = (port.start(), port.0.start("relay relay.toml"));
    let run = |command: &str, at| port.0.run(&format!("{command} {}", as_client("tos", at)));
    assert_eq!(run("take --waiting", NORTH), "this console is in control of crane-17\n");
    port.0.refuses(
        &format!("take crane-17 --if-free {}", as_client("tos", SOUTH)),
        &["another console"],
    );
    assert_eq!(run("take --all", SOUTH), "this console is in control of crane-17\n");
    assert_eq!(run("release crane-17", SOUTH), "this console has released crane-17\n");
    assert!(run("status", SOUTH).contains(&south.pid().to_string()));
    assert_eq!(
        run("drain", RELAY),
        "the relay on 127.0.0.1:7400 carries no connection, and can be stopped\n"
    );
    assert_eq!(run("drain --undo", RELAY), "the relay on 127.0.0.1:7400 takes connections again\n");
    assert_eq!(run("reload", RELAY), "");
    for (client, at, why) in [
        ("prometheus", NORTH, "lacks the right"),
        ("stranger", NORTH, "api.clients"),
        ("tos", 9740, "TLS"),
        ("tos", 1, "refused"),
    ] {
        port.0.refuses(&format!("take crane-17 {}", as_client(client, at)), &[why]);
    }
    port.0.refuses("status 127.0.0.1:9743", &["only TLS"]);
    port.0.refuses("status --host 127.0.0.1:9743", &["--cert"]);

    port.0.run(&format!("take crane-17 --if-free --pid {}", north.pid()));
    let is_local =
        |it: &Command| it.user == Some(rustix::process::geteuid().as_raw()) && it.client.is_none();
    north.wait_for(|it| matches!(it, Event::Command(command) if is_local(command)));
}

#[test]
fn a_take_whose_client_gave_up_on_a_paused_console_does_nothing() {
    let Some(port) = Port::new() else { return };
    let [_crane, north, _south] = port.start();
    let body = port.dated(NORTH, "");
    let name = pause(&north);
    let mut socket =
        UnixStream::connect_addr(&SocketAddr::from_abstract_name(name).unwrap()).unwrap();
    socket.write_all(&raw(&format!("POST {CRANE}/take"), &body)).unwrap();
    drop(socket);
    north.signal(Signal::CONT);
    assert!(next_command(&north).error.unwrap().contains("too old"));
    assert_eq!(port.state(SOUTH), "waiting null");
}

#[test]
fn a_take_that_has_waited_at_a_paused_console_leaves_a_later_one_alone() {
    let Some(port) = Port::new() else { return };
    let [_crane, north, _south] = port.start();
    let body = port.dated(NORTH, "");
    let address = SocketAddr::from_abstract_name(pause(&north)).unwrap();
    let mut socket = UnixStream::connect_addr(&address).unwrap();
    socket.write_all(&raw(&format!("POST {CRANE}/take"), &body)).unwrap();
    thread::sleep(Duration::from_millis(400));
    for command in ["take", "release"] {
        assert_eq!(port.outcome("tos", SOUTH, &format!("POST {CRANE}/{command}"), ""), "ok");
    }
    north.signal(Signal::CONT);
    assert!(next_command(&north).error.is_some());
}

#[test]
fn commands_for_a_paused_console_say_so_and_do_nothing_later() {
    let Some(port) = Port::new() else { return };
    let north = port.0.start("endpoint north.toml");
    let address = SocketAddr::from_abstract_name(pause(&north)).unwrap();
    let mut socket = UnixStream::connect_addr(&address).unwrap();
    socket.write_all(b"PUT /v1/drain HTTP/1.1\r\n\r\n").unwrap();
    port.0.refuses("release crane-17", &["does not answer"]);
    north.signal(Signal::CONT);
    assert!(next_command(&north).error.unwrap().contains("too old"));
}

#[test]
fn a_release_that_was_held_up_leaves_a_later_take_alone() {
    let Some(port) = Port::new() else { return };
    let _services = port.start();
    let listed_at = &port.ask("tos", NORTH, "GET /v1/cranes", "").1["listed_at"];
    assert_eq!(port.outcome("tos", NORTH, &format!("POST {CRANE}/take"), ""), "ok");
    let body = serde_json::json!({ "cranes": ["crane-17"], "listed_at": listed_at }).to_string();
    assert_eq!(
        port.ask("tos", NORTH, "POST /v1/release", &body).1["cranes"][0]["error"],
        "too_old"
    );
}

#[test]
fn a_crane_that_is_not_heard_is_not_said_to_be_not_waiting() {
    let Some(port) = Port::new() else { return };
    let _north = port.0.start("endpoint north.toml");
    let (take, body) = (format!("POST {CRANE}/take"), r#"{"if_waiting": true}"#);
    assert_eq!(port.outcome("tos", NORTH, &take, body), "not_heard");
    assert_eq!(port.0.command("take --waiting").output().unwrap().status.code(), Some(3));
}

#[test]
fn a_command_that_is_refused_has_a_line_for_each_of_its_cranes() {
    let Some(port) = Port::new() else { return };
    let [_crane, _north, south] = port.start();
    for (client, request, body, cranes) in [
        ("tos", "PUT /v1/desks/none", r#"{"crane": "a", "mode": "watch"}"#, &["a"][..]),
        ("tos", "POST /v1/cranes/crane-17/take", r#"{"if_waiting": true}"#, &["crane-17"]),
        ("prometheus", "POST /v1/release", r#"{"cranes": ["b", "c"]}"#, &["b", "c"]),
    ] {
        assert_ne!(port.outcome(client, SOUTH, request, body), "ok");
        for &name in cranes {
            let Command { crane, error, .. } = next_command(&south);
            assert_eq!((crane.as_deref(), error.is_some()), (Some(name), true));
        }
    }
}

#[test]
fn a_release_ends_a_take_that_is_under_way() {
    let Some(port) = Port::new() else { return };
    let [crane, _north, _south] = port.start();
    let [take, release] = ["take", "release"].map(|it| format!("POST {CRANE}/{it}"));
    assert_eq!(port.outcome("tos", NORTH, &take, ""), "ok");
    pause(&crane);
    thread::scope(|scope| {
        scope.spawn(|| assert_ne!(port.outcome("tos", NORTH, &take, ""), "ok"));
        thread::sleep(Duration::from_millis(400));
        assert_eq!(port.outcome("tos", NORTH, &release, ""), "unconfirmed");
    });
    crane.signal(Signal::CONT);
    eventually("it is released", || port.state(SOUTH) == "released null");
}

#[test]
fn a_release_that_was_held_up_leaves_a_later_take_alone_across_a_reload_and_a_restart() {
    let Some(port) = Port::new() else { return };
    let [_crane, north, _south] = port.start();
    let listed_at = &port.ask("tos", NORTH, "GET /v1/cranes", "").1["listed_at"];
    let body = serde_json::json!({ "listed_at": listed_at }).to_string();
    let release = || port.outcome("tos", NORTH, &format!("POST {CRANE}/release"), &body);
    assert_eq!(port.outcome("tos", NORTH, &format!("POST {CRANE}/take"), ""), "ok");
    port.0.edit("north.toml", "20Mbit/s", "25Mbit/s");
    north.reload().unwrap();
    assert_eq!(release(), "too_old");
    drop(north);
    let _north = port.0.start("endpoint north.toml");
    assert_eq!(release(), "too_old");
}

/// A console that stops drops its cranes from its list in the same way.
#[test]
fn a_drain_fails_if_its_console_drops_a_crane_that_has_not_moved() {
    let Some(port) = Port::new() else { return };
    let [_crane, north, south] = port.start();
    drop(south);
    assert_eq!(port.outcome("tos", NORTH, &format!("POST {CRANE}/take"), ""), "ok");
    next_command(&north);
    thread::scope(|scope| {
        scope.spawn(|| port.0.refuses("drain --console --wait 20s", &["dropped `crane-17`"]));
        next_command(&north);
        port.0.edit("north.toml", "crane-17", "crane-18");
        north.reload().unwrap();
    });
}
