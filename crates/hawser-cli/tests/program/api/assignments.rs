//! An assignment lasts as long as the connections that it names, and a host says only what it knows of it.

use std::io::{Read, Write};
use std::net::UdpSocket;
use std::os::linux::net::SocketAddrExt;
use std::os::unix::net::{SocketAddr, UnixStream};
use std::thread;
use std::time::Duration;

use hawser_daemon::log::Event;
use hawser_testkit::{TIMEOUT, eventually};
use rustix::process::Signal;

use super::desks::{HOST, Terminal, write_files};
use super::socket_name;
use crate::applications::Applications;
use crate::background::Background;
use crate::fixture::Fixture;
use crate::namespace::in_own_network;

const HORN: &str =
    "name = 'horn'\nfrom = 'centre'\ndeadline = '5s'\ncrane_gateway = '127.0.0.1:7304'
    desk_gateway = '127.0.0.1:7404'\n[[stream]]\n";

#[test]
fn a_desk_keeps_its_crane_when_another_host_comes_or_goes_and_loses_it_when_a_port_moves() {
    let Some(terminal) =
        Terminal::start_with_first_stream(&format!("{HORN}name = 'video'\nrtp = true"))
    else {
        return;
    };
    terminal.assign(1, "control");
    let east = "centre.east.hosts = { east-1 = '8' }\ncentre.north";
    let change = |from, to| {
        terminal.port.0.edit("inventory.toml", from, to);
        terminal.port.0.command("fleet inventory.toml --out fleet").output().unwrap();
        let changes = terminal.desks[0].reload().unwrap();
        assert!(changes.started + changes.stopped > 0);
    };
    for (from, to) in [("centre.north", east), (east, "centre.north"), ("centre.north", east)] {
        change(from, to);
        Applications::new(7414, 7304).assert_messages_come_through();
        assert_eq!(terminal.modes(), "control - -");
    }
    change(":7404", ":7406");
    eventually("it has no crane", || terminal.modes() == "- - -");
    terminal.assign(1, "control");
    Applications::new(7416, 7304).assert_messages_come_through();
}

/// The crane stands still, so the stream that is removed ends only after the assignment has begun.
#[test]
fn the_end_of_a_stream_that_a_reload_has_removed_ends_no_assignment() {
    let Some(terminal) = Terminal::start_with_first_stream(&format!("{HORN}name = 'video'")) else {
        return;
    };
    terminal.assign(1, "control");
    terminal.port.0.edit("inventory.toml", HORN, "");
    write_files(&terminal.port);
    terminal.crane.signal(Signal::STOP);
    terminal.host.reload().unwrap();
    let mut command = terminal.port.0.command("desk control desk-0001 crane-0007");
    let command = thread::spawn(move || command.output().unwrap());
    eventually("it has begun", || command.is_finished() || terminal.modes() == "control - -");
    terminal.crane.signal(Signal::CONT);
    // On a machine that stalls it may fail because the crane is not heard.
    let said = command.join().unwrap();
    assert!(!String::from_utf8_lossy(&said.stderr).contains("has restarted"), "{said:?}");
    thread::sleep(Duration::from_millis(500));
    assert!(!said.status.success() || terminal.modes() == "control - -");
}

#[test]
fn control_outlasts_a_new_epoch_of_the_cranes_commands_in_the_same_session() {
    let Some(terminal) = Terminal::start_with_first_stream(&format!("{HORN}name = 'video'")) else {
        return;
    };
    terminal.assign(1, "control");
    terminal.port.0.edit("fleet/cranes/crane-0007.toml", ":7304", ":7306");
    assert_eq!(terminal.crane.reload().map(|it| it.stopped), Ok(1));
    Applications::new(7414, 7306).assert_messages_come_through();
    assert_eq!(terminal.modes(), "control - -");
}

#[test]
fn a_desk_that_is_out_of_reach_is_listed_as_unconfirmed_until_it_answers() {
    let Some(terminal) = Terminal::start() else { return };
    terminal.assign(1, "control");
    for (signal, words) in
        [(Signal::STOP, "0001 may be controlling"), (Signal::CONT, "0001 controls")]
    {
        terminal.desks[0].signal(signal);
        eventually(words, || {
            terminal
                .port
                .0
                .run(&format!("desk list {}", super::as_client("tos", HOST)))
                .contains(words)
        });
    }
}

/// The release renews the crane's streams, so they have no epoch when its session ends.
#[test]
fn a_host_confirms_no_watch_of_a_crane_that_it_has_lost() {
    let Some(terminal) = Terminal::start() else { return };
    terminal.assign(1, "control");
    terminal.crane.signal(Signal::KILL);
    assert_eq!(
        terminal.port.outcome("tos", HOST, "DELETE /v1/desks/desk-0001", "{}"),
        "unconfirmed"
    );
    eventually("it refuses", || terminal.put("tos", 3, "watch", false) == "not_in_control");
}

#[test]
fn a_restart_ends_control_although_the_crane_gets_no_stream() {
    let Some(mut terminal) = Terminal::start() else { return };
    terminal.port.0.edit("inventory.toml", "from = \"centre\"", "from = 'crane'");
    write_files(&terminal.port);
    [&terminal.crane, &terminal.host, &terminal.desks[0]]
        .into_iter()
        .for_each(|it| _ = it.reload().unwrap());
    terminal.assign(1, "control");
    terminal.crane.stop(Signal::TERM);
    terminal.crane = terminal.port.0.start("endpoint fleet/cranes/crane-0007.toml");
    eventually("it only watches", || terminal.modes() == "watch - -");
}

/// The crane accepts its new epochs later than the request's deadline.
#[test]
fn a_controller_that_becomes_a_watcher_gets_a_keyframe_from_a_slow_crane() {
    let keys = "rtp = true\ndeadline = '1s'\ncrane_rtcp_gateway = '127.0.0.1:7305'";
    let Some(terminal) = Terminal::start_with(keys) else { return };
    let [camera, _screen, out] =
        [7305, 7410, 0].map(|port| UdpSocket::bind(("127.0.0.1", port)).unwrap());
    let mut number = 0_u16;
    let _pictures = Background::repeat(move || {
        number = number.wrapping_add(1);
        let packet = [&b"\x80\x60"[..], &number.to_be_bytes(), b"\0\0\0\0SSRC"].concat();
        out.send_to(&packet, "127.0.0.1:7300").unwrap();
        thread::sleep(Duration::from_millis(10));
    });
    let host = SocketAddr::from_abstract_name(socket_name(&terminal.host)).unwrap();
    let body = r#"{"crane": "crane-0007", "mode": "watch"}"#;
    // The command must come before the host misses the crane, which leaves no time to start a program.
    eventually("it watches", || {
        terminal.assign(1, "control");
        camera.set_read_timeout(Some(Duration::from_secs(1))).unwrap();
        while super::receive(&camera, &mut []).is_ok() {}
        let request = super::raw("PUT /v1/desks/desk-0001", &terminal.port.dated(HOST, body));
        let (mut client, mut answer) = (UnixStream::connect_addr(&host).unwrap(), [0; 12]);
        terminal.crane.signal(Signal::STOP);
        client.write_all(&request).unwrap();
        thread::sleep(Duration::from_millis(1_200));
        terminal.crane.signal(Signal::CONT);
        client.read_exact(&mut answer).unwrap();
        answer == *b"HTTP/1.1 200"
    });
    camera.set_read_timeout(Some(TIMEOUT)).unwrap();
    super::receive(&camera, &mut []).unwrap();
}

#[test]
fn the_command_finds_the_host_of_a_crane_that_is_the_initiator() {
    let Some(()) = in_own_network() else { return };
    let fixture = Fixture::new();
    let [host, crane, desk] =
        ["host", "crane", "desk"].map(|it| fixture.run(&format!("keygen {it}.key")));
    let peer = |name: &str, key: &str, id: u16, calls: bool, more: &str| {
        let (role, route) = if calls { ("initiator", "connect") } else { ("responder", "listen") };
        format!(
            "[[peer]]\nname = '{name}'\nrole = '{role}'\nid = {id}\npublic_key = '{}'\n{more}
            path = [{{ name = 'direct', rate = '20Mbit/s', {route} = '127.0.0.1:750{id}' }}]\n",
            key.trim()
        )
    };
    let video = |port| format!("[{{ name = 'video', gateway = '127.0.0.1:{port}' }}]");
    let files = [
        (
            "host",
            peer("crane", &crane, 7, false, "switched = 'crane'\nreceive = [{ name = 'video' }]")
                + &peer("desk", &desk, 1, true, "switched = 'desk'\nsend = [{ name = 'video' }]"),
        ),
        ("crane", peer("host", &host, 7, true, &format!("send = {}", video(7300)))),
        (
            "desk",
            peer("host", &host, 1, false, &format!("switched = 'host'\nreceive = {}", video(7400))),
        ),
    ];
    let _services = files.map(|(name, peers)| {
        fixture
            .write(&format!("{name}.toml"), &format!("key = {{ file = '{name}.key' }}\n{peers}"));
        fixture.start(&format!("endpoint {name}.toml"))
    });
    eventually("it is assigned", || {
        fixture.command("desk watch desk crane").output().unwrap().status.success()
    });
    Applications::new(7300, 7400).assert_messages_come_through();
}

#[test]
fn a_desk_gets_all_that_its_host_has_when_that_reloads_or_stops() {
    for stops in [false, true] {
        let Some(mut terminal) = Terminal::start_with("deadline = '5s'") else { return };
        terminal.assign(1, "watch");
        let mut video = Applications::new(7300, 7410);
        video.assert_messages_come_through();
        let _pictures = Background::repeat(move || {
            video.input.send(b"picture").ok();
            thread::sleep(Duration::from_micros(200));
        });
        terminal.port.0.edit("inventory.toml", "'5s'", "'6s'");
        write_files(&terminal.port);
        if stops {
            terminal.host.stop(Signal::TERM)
        } else {
            terminal.host.signal(Signal::HUP)
        }
        // The host has two epochs that end: the crane's and the desk's.
        let ends =
            [&terminal.host, &terminal.host, &terminal.desks[0]].map(|service| {
                match service.wait_for(|it| matches!(it, Event::EpochEnded { next: 100.., .. })) {
                    Event::EpochEnded { next, .. } => next,
                    _ => unreachable!(),
                }
            });
        assert_eq!(ends, [ends[0]; 3], "{stops}");
    }
}
