//! What an application on the gateway's host sees of a service that restarts or reloads.

use std::collections::BTreeSet;
use std::net::UdpSocket;

use hawser_daemon::adapters::udp::frame::{Body, Frame};
use hawser_daemon::log::Event;
use hawser_testkit::{TIMEOUT, eventually, reserve_address};
use rustix::process::Signal;

use super::outcomes::{PUBLISHED, network_with_rules};
use super::{CHECKED, Ends, FRAMED, ONE_WAY, network, socket_at_plc};
use crate::accounts::status;
use crate::namespace::run;

fn application() -> (UdpSocket, String) {
    let socket = UdpSocket::bind(reserve_address()).unwrap();
    socket.set_read_timeout(Some(TIMEOUT)).unwrap();
    let address = socket.local_addr().unwrap().to_string();
    (socket, address)
}

impl Ends {
    fn restart_crane(mut self, signal: Signal) -> Self {
        if signal != Signal::KILL {
            self.crane.stop(signal);
        }
        drop(self.crane);
        let epochs = || self.fixture.read("log").matches("new_epoch").count();
        let before = epochs();
        self.crane = self.fixture.start_logging("endpoint crane.toml", "log");
        eventually("it has an epoch", || epochs() > before);
        self
    }
}

#[test]
fn the_frames_that_wait_for_a_stalled_reader_outlast_crashes_and_stops() {
    const COUNT: u64 = 100;
    for (kind, signal) in [(FRAMED, Signal::KILL), (CHECKED, Signal::KILL), (CHECKED, Signal::TERM)]
    {
        let (reader, address) = application();
        socket2::SockRef::from(&reader).set_recv_buffer_size(8_000).unwrap();
        let ends = Ends::towards(kind, &address, "5s");
        (0..COUNT).for_each(|number| ends.send(number, 100));
        ends.outcomes_of(COUNT);
        let _ends = ends.restart_crane(signal).restart_crane(signal);
        let (mut bytes, mut numbers) = ([0; 200], Vec::new());
        while numbers.len() < COUNT as usize {
            let len = reader.recv(&mut bytes).expect("each number has a frame");
            match Frame::parse(&bytes[..len]).unwrap().body {
                Body::Message { seq, .. } => numbers.push(seq.0),
                Body::Lost(run) => numbers.extend(run.start.0..run.end.0),
                _ => {}
            }
        }
        assert_eq!(numbers, Vec::from_iter(0..COUNT));
    }
}

#[test]
fn a_reader_of_checked_frames_hears_of_the_numbers_beyond_an_epochs_end() {
    let (reader, address) = application();
    let ends = Ends::towards(CHECKED, &address, "5s");
    let counts = |ends: &Ends| status(ends.console.pid()).messages;
    (0..3).for_each(|number| ends.send(number, 8));
    eventually("they are confirmed", || counts(&ends).passed_on == 3);
    ends.crane.signal(Signal::STOP);
    (3..10).for_each(|number| ends.send(number, 8));
    eventually("they are sent", || counts(&ends).sent == 10);
    let _ends = ends.restart_crane(Signal::KILL);
    let (mut bytes, mut first_epoch) = ([0; 200], None);
    loop {
        reader.recv(&mut bytes).expect("a frame of kind 11 comes");
        let [epoch, first, count] =
            [8, 16, 24].map(|at| u64::from_be_bytes(*bytes[at..].first_chunk().unwrap()));
        match bytes[1] {
            1 => first_epoch = Some(epoch),
            11 => break assert_eq!((Some(epoch), first, count), (first_epoch, 3, 7)),
            _ => {}
        }
    }
}

/// A player takes a known RTP source from another port for a collision (RFC 3550, section 8.2).
#[test]
fn a_gateway_sends_from_the_same_port_after_a_reload_a_crash_and_a_boot() {
    let Some(()) = network() else { return };
    for kind in [ONE_WAY, FRAMED] {
        let (reader, address) = application();
        reader.set_nonblocking(true).unwrap();
        let mut ends = Ends::towards(kind, &address, "5s");
        let mut number = 0;
        let mut source = |ends: &Ends| {
            let (mut bytes, mut from) = ([0; 200], None);
            number += 1;
            eventually("a new message comes", || {
                ends.send(number, 8);
                let mut all = std::iter::from_fn(|| {
                    let (len, from) = reader.recv_from(&mut bytes).ok()?;
                    Some((bytes[..len].ends_with(&number.to_be_bytes()) && len != 32, from))
                });
                from = all.find(|it| it.0).map(|it| it.1);
                from.is_some()
            });
            from.unwrap()
        };
        let mut sources = BTreeSet::from([source(&ends)]);
        ends.fixture.edit("crane.toml", "5s", "4s");
        ends.fixture.run(&format!("reload {}", ends.crane.pid()));
        sources.insert(source(&ends));
        ends = ends.restart_crane(Signal::KILL);
        sources.insert(source(&ends));
        ends.crane.stop(Signal::TERM);
        ends.fixture.boot();
        ends.crane = ends.fixture.start_logging("endpoint crane.toml", "log");
        sources.insert(source(&ends));
        if kind == ONE_WAY {
            // As the successor of a stolen crane has.
            for (file, end) in [("crane.toml", &ends.crane), ("console.toml", &ends.console)] {
                ends.fixture.edit(file, "id = 1\n", "id = 2\n");
                ends.fixture.run(&format!("reload {}", end.pid()));
            }
            sources.insert(source(&ends));
        }
        assert_eq!(sources.len(), 1, "{sources:?}");

        // It keeps the port that it has had to take instead, also once its first choice is free again.
        ends.crane.stop(Signal::TERM);
        let squatter = UdpSocket::bind(sources.first().unwrap()).unwrap();
        ends.crane = ends.fixture.start_logging("endpoint crane.toml", "log");
        let other = source(&ends);
        drop(squatter);
        ends = ends.restart_crane(Signal::KILL);
        assert_eq!(source(&ends), other);
    }
}

#[test]
fn a_gateway_sends_from_no_port_of_a_long_list_of_reserved_ones() {
    let Some(()) = network() else { return };
    let others = String::from_iter((0..200).map(|it| format!("{},", 1_000 + 2 * it)));
    run(&format!("echo {others}32768-60800 >/proc/sys/net/ipv4/ip_local_reserved_ports"));
    let reader = UdpSocket::bind("127.0.0.1:502").unwrap();
    reader.set_read_timeout(Some(TIMEOUT)).unwrap();
    let ends = Ends::towards(ONE_WAY, "127.0.0.1:502", "30s");
    ends.send(0, 8);
    let source = reader.recv_from(&mut []).unwrap().1;
    assert!(source.port() > 60_800, "{source}");
}

#[test]
fn a_reader_behind_a_published_port_gets_the_frames_for_what_a_crash_has_left_unchecked() {
    let Some(()) = network_with_rules() else { return };
    let (_proxy, reader) = (UdpSocket::bind(PUBLISHED).unwrap(), socket_at_plc("10.9.0.2:502"));
    let (mut ends, mut bytes) = (Ends::towards(FRAMED, PUBLISHED, "30s"), [0; 100]);
    let mut next = |kind| loop {
        reader.recv(&mut bytes).expect("a frame comes");
        if bytes[1] == kind {
            break [16, 24].map(|at| u64::from_be_bytes(*bytes[at..].first_chunk().unwrap()));
        }
    };
    // The check may have been quicker than the kill.
    let mut unchecked = loop {
        (0..5).for_each(|number| ends.send(number, 8));
        while next(1)[0] < 4 {}
        ends = ends.restart_crane(Signal::KILL);
        let numbers =
            BTreeSet::from_iter(ends.events_at_crane().into_iter().flat_map(|it| match it {
                Event::LateEarlier { among, .. } => among.first..among.first + among.count,
                _ => 0..0,
            }));
        if !numbers.is_empty() {
            break numbers;
        }
        ends.console.wait_for(|it| matches!(it, Event::NewEpoch { .. }));
    };
    while !unchecked.is_empty() {
        let [first, count] = next(3);
        unchecked.retain(|it| !(first..first + count).contains(it));
    }
}
