//! The mistakes that no one file shows. The process that meets one must say so, and what to do.

use std::net::UdpSocket;
use std::sync::mpsc;
use std::thread;
use std::time::{Duration, Instant};

use hawser_daemon::diagnosis::Fault;
use hawser_daemon::log::Event;
use hawser_testkit::{TIMEOUT, eventually, reserve_address};

use crate::direct;
use crate::fixture::{Fixture, Program, Service};
use crate::proxy::{Direction, Proxy};
use crate::quickstart::{PATHS, Quickstart, RECEIVER, SENDER};
use crate::test_network::CONSOLE;

/// Replaces a file with the one that another run of `hawser init` writes.
fn swap_for_a_strangers(fixture: &Fixture, file: &str) {
    fixture.run("init other");
    fixture.write(file, &fixture.read(&format!("other/{file}")));
}

/// Waits until it reports this obstacle on just these paths, in a message that has these words.
#[track_caller]
fn expect_obstacle(service: &Service, obstacle: &str, paths: &[&str], words: &str) {
    let wanted = |event: &Event| matches!(event, Event::Obstacle(it) if it.fault.name() == obstacle && it.paths == paths);
    let Event::Obstacle(advice) = service.wait_for(wanted) else { unreachable!() };
    assert!(advice.message.contains(words), "{}", advice.message);
}

#[test]
fn a_sender_that_is_started_first_says_what_it_waits_for_at_each_step() {
    let quickstart = Quickstart::new();
    let sender = quickstart.start_end("sender");
    expect_obstacle(&sender, "no_relay", &PATHS, "peer console, on fibre, 5g, microwave: no relay");
    assert!(quickstart.status(SENDER).contains("no relay answers"));

    let _relays = ["5g", "microwave"].map(|path| quickstart.start_relay(path));
    expect_obstacle(&sender, "no_peer", &PATHS[1..], "the peer is not there");

    let receiver = quickstart.start_end("receiver");
    expect_obstacle(&receiver, "no_relay", &["fibre"], "peer crane, on fibre: ");

    let _fibre = quickstart.start_relay("fibre");
    receiver.wait_for(|it| matches!(it, Event::ObstacleGone { paths, .. } if *paths == ["fibre"]));
    eventually("nothing is in the way", || !quickstart.status(SENDER).contains("peer console"));
}

#[test]
fn a_wrong_key_is_named_at_both_ends() {
    let quickstart = Quickstart::new();
    swap_for_a_strangers(&quickstart.fixture, "keys/sender.key");
    let (_relays, [sender, receiver]) = (quickstart.start_relays(), quickstart.start_ends());
    expect_obstacle(&sender, "no_handshake", &PATHS, "`public_key`");
    expect_obstacle(&receiver, "bad_handshake", &PATHS, "fail to verify");
}

#[test]
fn a_wrong_key_on_a_path_with_no_relay_is_among_what_both_ends_suggest() {
    let quickstart = Quickstart::new();
    swap_for_a_strangers(&quickstart.fixture, "keys/sender.key");
    let address = format!("\"127.0.0.1:{}\"", quickstart.port + 2);
    for (role, way) in [("sender", "connect"), ("receiver", "listen")] {
        let relayed = format!("relays = [{address}]\ntoken =");
        quickstart.fixture.edit(
            &format!("{role}.toml"),
            &relayed,
            &format!("{way} = {address}\n#"),
        );
    }
    quickstart
        .start_ends()
        .iter()
        .for_each(|end| expect_obstacle(end, "no_contact", &["fibre"], "`public_key`"));
}

#[test]
fn a_wrong_token_is_named_by_the_relay_that_refuses_it() {
    let quickstart = Quickstart::new();
    swap_for_a_strangers(&quickstart.fixture, "keys/sender-5g.pass");
    let (relays, [sender, receiver]) = (quickstart.start_relays(), quickstart.start_ends());
    expect_obstacle(&relays[1], "wrong_token", &[], "`hawser token`");
    expect_obstacle(&sender, "no_relay", &["5g"], "`token`");
    expect_obstacle(&receiver, "no_peer", &["5g"], "the peer is not there");
}

#[test]
fn paths_in_a_different_order_are_named_at_both_ends() {
    let quickstart = Quickstart::new();
    let file = quickstart.fixture.read("receiver.toml");
    let mut tables: Vec<_> = file.split("[[peer.path]]").collect();
    tables.swap(1, 2);
    quickstart.fixture.write("receiver.toml", &tables.join("[[peer.path]]"));
    let (_relays, [sender, receiver]) = (quickstart.start_relays(), quickstart.start_ends());
    expect_obstacle(&sender, "no_peer", &["fibre", "5g"], "in the same order");
    expect_obstacle(&receiver, "no_peer", &["5g", "fibre"], "in the same order");
}

#[test]
fn a_stream_that_the_peer_does_not_receive_is_named_until_the_peer_is_given_it() {
    let quickstart = Quickstart::new();
    quickstart.fixture.edit("receiver.toml", "\"video\"", "\"vidoe\"");
    let (_relays, [sender, receiver]) = (quickstart.start_relays(), quickstart.start_ends());
    expect_obstacle(
        &sender,
        "unmatched",
        &[],
        "stream video of peer console: the peer has no receive",
    );
    assert!(quickstart.status(SENDER).contains("1 unmatched, 1 down"));

    quickstart.fixture.edit("receiver.toml", "\"vidoe\"", "\"video\"");
    receiver.reload().unwrap();
    sender.wait_for(|it| matches!(it, Event::ObstacleGone { fault: Fault::Unmatched, .. }));
    assert!(quickstart.target(SENDER).get("/ready").is_ok());
}

#[test]
fn a_draining_relay_is_not_taken_for_a_missing_one() {
    let quickstart = Quickstart::new();
    let _relay = quickstart.start_relay("fibre");
    quickstart.fixture.run(&format!("drain 127.0.0.1:{}", quickstart.port + 2));
    expect_obstacle(
        &quickstart.start_end("sender"),
        "no_room",
        &["fibre"],
        "`hawser drain --undo`",
    );
}

#[test]
fn a_deadline_that_is_shorter_than_the_path_is_named_at_both_ends() {
    let quickstart = Quickstart::new();
    let proxy = Proxy::insert(&quickstart, "sender", "fibre");
    delay_to_relay(&proxy, Duration::from_millis(70));
    let _relay = quickstart.start_relay("fibre");
    quickstart
        .start_ends()
        .iter()
        .for_each(|end| expect_obstacle(end, "too_slow", &["fibre"], "Raise `deadline`"));
}

fn delay_to_relay(proxy: &Proxy, delay: Duration) {
    let ((hold, held), release) = (mpsc::channel(), proxy.injector(Direction::ToRelay));
    proxy.filter(move |direction, datagram| {
        if direction == Direction::ToRelay {
            hold.send((Instant::now() + delay, datagram.to_vec())).unwrap();
        }
        direction == Direction::ToEnd
    });
    thread::spawn(move || {
        while let Ok((due, datagram)) = held.recv_timeout(TIMEOUT) {
            thread::sleep(due.saturating_duration_since(Instant::now()));
            release(&datagram);
        }
    });
}

#[test]
fn a_gateway_at_which_nothing_listens_is_counted_and_named_until_the_application_starts() {
    let quickstart = Quickstart::new();
    let (_relays, [_sender, receiver]) = (quickstart.start_relays(), quickstart.start_ends());
    let console = UdpSocket::bind("127.0.0.1:0").unwrap();
    let send = || console.send_to(b"stop", quickstart.address(SENDER)).unwrap();
    eventually("the status says so", || {
        send();
        quickstart.status(RECEIVER).contains("no listener")
    });
    expect_obstacle(&receiver, "no_listener", &[], "nothing listens at its `gateway`");
    eventually("all count as missed", || quickstart.status(RECEIVER).contains(" 100.00%"));
    let metrics = quickstart.target(RECEIVER).get("/metrics").unwrap();
    let count = metrics.split_once("hawser_delivery_failures_total{reason=\"unreachable\"} ");
    assert!(!count.unwrap().1.starts_with('0'));

    let application = UdpSocket::bind(quickstart.address(RECEIVER)).unwrap();
    eventually("the status recovers", || {
        send();
        !quickstart.status(RECEIVER).contains("listen")
    });
    receiver.wait_for(|it| matches!(it, Event::ObstacleGone { paths, .. } if paths.is_empty()));
    assert_eq!(application.recv(&mut [0; 9]).unwrap(), 4);
}

#[test]
fn a_very_slow_path_is_checked_with_no_costs() {
    let fixture = Fixture::new();
    let text = direct::peer(
        CONSOLE,
        "crane",
        1,
        reserve_address(),
        &[direct::sends("log", reserve_address(), "")],
    );
    for rate in ["45bit/s", "9.6kbit/s"] {
        direct::write_end(&fixture, "slow.toml", CONSOLE, &format!("{text}rate = '{rate}'\n"));
        let output = std::fs::File::create(fixture.path("output")).unwrap();
        let check = fixture.command("check slow.toml").stdout(output).spawn();
        Program(check.unwrap()).finish();
        assert!(fixture.read("output").contains("too slow"));
    }
}

#[test]
fn two_bare_streams_may_not_reach_one_socket_by_two_of_its_names() {
    use crate::direct::{peer, receives, write_end};
    let (fixture, role) = (crate::fixture::Fixture::new(), crate::test_network::CONSOLE);
    let streams = [("a", "0.0.0.0:6000"), ("b", "127.0.0.1:6000")]
        .map(|(name, to)| receives(name, to.parse().unwrap(), "").replace("framed = true", ""));
    write_end(
        &fixture,
        "end.toml",
        role,
        &peer(role, "crane", 1, hawser_testkit::reserve_address(), &streams),
    );
    fixture.refuses("check end.toml", &["also sends to 127.0.0.1:6000"]);
}

#[test]
fn a_linked_reload_reads_the_same_file_after_a_change_of_directory() {
    use crate::direct::{peer, write_end};
    let Some(()) = crate::namespace::on_own_host() else { return };
    let (fixture, role) = (crate::fixture::Fixture::new(), crate::test_network::CONSOLE);
    std::fs::create_dir(fixture.path("other")).unwrap();
    for (file, name) in [("end.toml", "meant"), ("other/end.toml", "other")] {
        let stream = "[[peer.send]]\nname = 'stop'\n".into();
        write_end(
            &fixture,
            file,
            role,
            &peer(role, name, 1, hawser_testkit::reserve_address(), &[stream]),
        );
    }
    std::env::set_current_dir(fixture.path("")).unwrap();
    let endpoint = hawser::Endpoint::open("end.toml").unwrap();
    std::env::set_current_dir("other").unwrap();
    endpoint.reload().unwrap();
    assert_eq!(endpoint.peers()[0].name(), "meant");
}

#[test]
fn a_relays_file_that_lacks_its_keys_is_not_taken_for_an_endpoints() {
    let fixture = crate::fixture::Fixture::new();
    for text in ["", "# To be filled in.\n", "threads = 2\n"] {
        fixture.write("relay.toml", text);
        fixture.refuses("relay relay.toml", &["relay.toml", "`listen`"]);
        fixture.refuses("check relay.toml", &["relay.toml", "`listen`", "[[peer]]"]);
    }
    fixture.write("relay.toml", "max_connections = 9\n");
    fixture.refuses("check relay.toml", &["missing", "`listen`"]);
}
