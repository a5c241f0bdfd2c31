//! When a reload or a stop ends a receive stream, every message has a number, and epochs never mix.

use std::time::Duration;

use hawser_daemon::log::Event;
use hawser_testkit::reserve_address;
use rustix::process::Signal;

use crate::direct::*;
use crate::fixture::{Fixture, Service};
use crate::namespace::{rerun_in_namespaces, run};
use crate::test_network::CRANE;

const NEAR: Duration = Duration::from_millis(25);

/// Starts a crane with the first text, and reloads it with the second. The application must get one whole
/// epoch, and then only another. Returns the number at which the first ended.
#[track_caller]
fn succeeds(fixture: &Fixture, application: &Reader, [before, after]: [String; 2]) -> u64 {
    let crane = start_end(fixture, "crane.toml", CRANE, &before);
    application.flows_in(1);
    write_end(fixture, "crane.toml", CRANE, &after);
    crane.reload().unwrap();
    let runs = application.flows_in(2);
    let [old, _] = &runs[..] else { panic!("the epochs are mixed: {:?}", runs.first_chunk::<3>()) };
    assert_eq!(old.end, Some((old.delivered + old.lost, true)), "{runs:?}");
    old.delivered + old.lost
}

/// The sender's next epoch to end must end cleanly at `last`, with no refusal before the epoch after it.
#[track_caller]
fn ended_at(sender: &Service, last: u64) {
    let ended = sender.wait_for(|it| matches!(it, Event::EpochEnded { .. }));
    assert!(matches!(ended, Event::EpochEnded { next, clean: true, .. } if next == last));
    let then = sender.wait_for(|it| matches!(it, Event::NewEpoch { .. } | Event::StreamRefused));
    assert_ne!(then, Event::StreamRefused);
}

#[test]
fn a_peer_that_takes_anothers_name_or_gateway_starts_when_that_one_has_ended() {
    for (names, delivery) in [(["console"; 2], "800ms"), (["north", "south"], "ordered")] {
        let (fixture, application) = (Fixture::new(), Reader::new());
        let [ports, inputs, screens] = [(); 3].map(|()| [(); 2].map(|()| reserve_address()));
        let (link, status) = (SlowLink::new(ports[0], NEAR), reserve_address());
        let keys = format!("{LONG}\ndelivery = '{delivery}'");
        let _consoles = [(0, link.address), (1, ports[1])].map(|(at, crane)| {
            let streams =
                [sends("commands", inputs[at], LONG), receives("status", screens[at], &keys)];
            (console(&fixture, 1 + at as u32, crane, &streams), keep_sending(inputs[at]))
        });
        let _status = keep_sending(status);
        let texts = [0, 1].map(|at| {
            let streams =
                [receives("commands", application.address, LONG), sends("status", status, LONG)];
            peer(CRANE, names[at], 1 + at as u32, ports[at], &streams)
        });
        succeeds(&fixture, &application, texts);
    }
}

#[test]
fn a_gateway_that_moves_to_another_peer_has_one_owner_at_a_time() {
    let (fixture, application) = (Fixture::new(), Reader::new());
    let [ports, inputs, unused] = [(); 3].map(|()| [(); 2].map(|()| reserve_address()));
    let link = SlowLink::new(ports[0], NEAR);
    let _consoles = [(0, link.address), (1, ports[1])].map(|(at, crane)| {
        let streams = [sends("commands", inputs[at], LONG)];
        (console(&fixture, 1 + at as u32, crane, &streams), keep_sending(inputs[at]))
    });
    let texts = [0, 1].map(|owner| {
        String::from_iter([0, 1].map(|at| {
            let mut streams = vec![sends("status", unused[at], "")];
            streams.extend((at == owner).then(|| receives("commands", application.address, LONG)));
            peer(CRANE, ["north", "south"][at], 1 + at as u32, ports[at], &streams)
        }))
    });
    succeeds(&fixture, &application, texts);
}

#[test]
fn a_gateway_that_moves_to_another_stream_has_one_owner_at_a_time() {
    let (fixture, application) = (Fixture::new(), Reader::new());
    let [port, one, two] = [(); 3].map(|()| reserve_address());
    let link = SlowLink::new(port, NEAR);
    let streams = [sends("one", one, LONG), sends("two", two, LONG)];
    let _console = (console(&fixture, 1, link.address, &streams), [one, two].map(keep_sending));
    let text = |name| peer(CRANE, "console", 1, port, &[receives(name, application.address, LONG)]);
    succeeds(&fixture, &application, ["one", "two"].map(text));
}

#[test]
fn two_addresses_of_this_host_are_one_gateway() {
    let Some(()) = rerun_in_namespaces() else { return };
    run("ip address add 10.9.0.1/32 dev lo");
    let (fixture, application) = (Fixture::new(), Reader::at(([0; 4], 7301).into()));
    let [port, one, two] = [(); 3].map(|()| reserve_address());
    let link = SlowLink::new(port, NEAR);
    let streams = [sends("one", one, LONG), sends("two", two, LONG)];
    let _console = (console(&fixture, 1, link.address, &streams), [one, two].map(keep_sending));
    let texts = [("one", [127, 0, 0, 1]), ("two", [10, 9, 0, 1])].map(|(name, host)| {
        peer(CRANE, "console", 1, port, &[receives(name, (host, 7301).into(), LONG)])
    });
    succeeds(&fixture, &application, texts);
}

#[test]
fn a_receive_stream_that_changes_ends_at_its_senders_last_number_however_far_that_is() {
    for delay in [0, 300].map(Duration::from_millis) {
        let (fixture, application) = (Fixture::new(), Reader::new());
        let [port, input] = [(); 2].map(|()| reserve_address());
        let (link, _load) = (SlowLink::new(port, delay), keep_sending(input));
        let sender = console(&fixture, 1, link.address, &[sends("video", input, LONG)]);
        let texts = ["50ms", "45ms"].map(|delivery| {
            let keys = format!("{LONG}\ndelivery = '{delivery}'");
            peer(CRANE, "console", 1, port, &[receives("video", application.address, &keys)])
        });
        ended_at(&sender, succeeds(&fixture, &application, texts));
    }
}

#[test]
fn an_end_that_stops_ends_its_peers_streams_and_refuses_none() {
    let (fixture, video, status) = (Fixture::new(), Reader::new(), Reader::new());
    let [port, camera, sensor] = [(); 3].map(|()| reserve_address());
    // The console holds the status, so the crane's send stream closes long after its receive stream.
    let held = format!("{LONG}\ndelivery = '500ms'");
    let streams = [sends("video", camera, LONG), receives("status", status.address, &held)];
    let (mut sender, _loads) =
        (console(&fixture, 1, port, &streams), [camera, sensor].map(keep_sending));
    let streams = [receives("video", video.address, LONG), sends("status", sensor, LONG)];
    let mut crane =
        start_end(&fixture, "crane.toml", CRANE, &peer(CRANE, "console", 1, port, &streams));
    _ = (video.flows_in(1), status.flows_in(1));
    crane.stop(Signal::TERM);
    sender.stop(Signal::TERM);
    assert!(!sender.last_events().contains(&Event::StreamRefused));
}
