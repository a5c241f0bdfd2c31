//! SIGHUP and SIGTERM, with traffic flowing.

use std::net::UdpSocket;

use hawser_daemon::log::Event;
use rustix::process::Signal;

use crate::quay::{Quay, changes};
use crate::site::eventually;

#[test]
fn streams_are_added_changed_and_removed_and_the_others_keep_their_epoch() {
    let mut quay = Quay::new();
    let _relay = quay.add_relay("a");
    (1..=3).for_each(|id| _ = quay.add_stream(id));
    let ends = quay.start_ends();
    quay.all_flow();
    quay.deploy(&ends, changes(0, 0, 0));

    quay.add_stream(4);
    quay.deploy(&ends, changes(1, 0, 0));
    quay.all_flow();

    // A new pass, and then a new socket, each within the epoch.
    quay.stream(1).expires -= 1;
    quay.stream(2).more = "dscp = 46\nbind = '127.0.0.2'".into();
    quay.deploy(&ends, changes(0, 0, 2));
    quay.all_flow();

    // A deadline is agreed in the handshake, so this one has to start again, on the same port.
    quay.stream(3).keys = "deadline = '200ms'".into();
    let removed = quay.streams.remove(&4).unwrap().load;
    quay.write_ends();
    assert_eq!(ends.console.reload(), Ok(changes(1, 2, 0)));
    eventually("the removed stream ends cleanly", || removed.account().clean_ends.len() == 1);
    let restarted = quay.streams.remove(&3).unwrap().load;
    restarted.flows_in(2);
    assert_eq!(restarted.account().clean_ends.len(), 1);
    quay.all_flow();
}

#[test]
fn a_bad_file_is_named_and_changes_nothing() {
    let mut quay = Quay::new();
    let relay = quay.add_relay("a");
    (1..=2).for_each(|id| _ = quay.add_stream(id));
    let ends = quay.start_ends();
    quay.all_flow();

    let taken = UdpSocket::bind("127.0.0.1:0").unwrap();
    let listening = format!(
        "[[stream.path]]\nname = 'x'\nrate = '1Mbit/s'\nlisten = '{}'",
        taken.local_addr().unwrap()
    );
    for (preamble, more, words) in [
        ("threads = ", "", "console.toml:1"),
        ("threads = 3", "", "`threads` cannot change"),
        ("", "dscp = 99", "stream[stream-2].path[fibre].dscp"),
        ("", "interface = 'absent0'", "ip link"),
        ("", "bind = '192.0.2.1'", "ip address"),
        ("", &listening, "choose another port"),
    ] {
        // Were any of the file to take effect, the first stream would get a new epoch.
        quay.stream(1).keys = "deadline = '200ms'".into();
        (quay.preamble, quay.stream(2).more) = (preamble.into(), more.into());
        quay.write_ends();
        let why = ends.console.reload().unwrap_err();
        assert!(why.contains("console.toml") && why.contains(words), "{why}");
        ends.console.complains(&["error", "the old configuration runs on", words]);
    }
    std::fs::remove_file(quay.site.path("console.toml")).unwrap();
    assert!(ends.console.reload().unwrap_err().contains("cannot be read"));

    quay.write_relay("a", &quay.pool["a"], &[]);
    assert!(relay.reload().unwrap_err().contains("a.toml: secrets"));
    quay.write_relay("a", "127.0.0.1:9", &[1]);
    assert!(relay.reload().unwrap_err().contains("`listen` cannot change"));
    quay.all_flow();

    // The relay still has its old secret, or it would not admit a new stream.
    (quay.stream(1).keys, quay.stream(2).more) = Default::default();
    quay.add_stream(3);
    quay.deploy(&ends, changes(1, 0, 0));
    quay.all_flow();
}

#[test]
fn a_stop_under_load_ends_every_epoch_with_its_last_number() {
    let mut quay = Quay::new();
    let _relay = quay.add_relay("a");
    quay.preamble = "threads = 2".into();
    (1..=4).for_each(|id| _ = quay.add_stream(id));
    let mut ends = quay.start_ends();
    quay.all_flow();

    ends.console.stop(Signal::TERM);
    for _ in 1..=4 {
        let ended = ends.console.wait_for(|event| matches!(event, Event::EpochEnded { .. }));
        let Event::EpochEnded { epoch, next, clean: true } = ended else { panic!("{ended:?}") };
        let mut loads = quay.streams.values().map(|stream| &stream.load);
        let load = loads.find(|load| load.account().epochs == [epoch]).unwrap();
        eventually("the crane hears the same number", || load.account().clean_ends == [next]);
    }
}

#[test]
fn a_relay_that_has_nowhere_to_send_its_streams_waits_only_so_long() {
    for (drain, again) in [("'200ms'", None), ("'60s'", Some(Signal::TERM))] {
        let mut quay = Quay::new();
        let mut relay = quay.add_relay("a");
        quay.site.edit("a.toml", "'25s'", drain);
        relay.reload().unwrap();
        quay.add_stream(1);
        let _ends = quay.start_ends();
        quay.all_flow();

        if let Some(signal) = again {
            relay.signal(signal);
            relay.wait_for(|event| matches!(event, Event::Draining { .. }));
            quay.all_flow();
        }
        relay.stop(Signal::TERM);
        relay.wait_for(|event| matches!(event, Event::Drained { .. }));
    }
}
