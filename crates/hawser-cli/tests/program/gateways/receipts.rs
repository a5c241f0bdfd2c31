//! The application's host does not answer ARP or neighbour discovery for a while.

use std::collections::BTreeSet;
use std::net::UdpSocket;
use std::sync::Arc;
use std::thread::sleep;
use std::time::Duration;

use hawser_daemon::adapters::udp::frame::{Body, Frame};
use hawser_daemon::log::Event;
use hawser_testkit::{TIMEOUT, eventually};
use parking_lot::Mutex;
use rustix::process::Signal;

use super::{Ends, FRAMED, ONE_WAY, TWO_WAY, network, socket_at_plc, switch_plc_on};
use crate::background::Background;
use crate::namespace::{run, within};

/// The kernel asks often, and never gives up.
const PATIENT: &str = "for table in arp_cache ndisc_cache; do
    ip ntable change name $table dev near retrans 50 mcast_probes 10000; done";

/// An application that keeps all that it gets.
struct Plc {
    datagrams: Arc<Mutex<Vec<Vec<u8>>>>,
    _thread: Background,
}

impl Plc {
    fn new() -> Self {
        let (socket, datagrams) = (socket_at_plc("[::]:7301"), Arc::<Mutex<Vec<_>>>::default());
        socket.set_read_timeout(Some(Duration::from_millis(20))).unwrap();
        socket2::SockRef::from(&socket).set_recv_buffer_size(4 << 20).unwrap();
        let (shared, mut buffer) = (datagrams.clone(), [0; 64]);
        let thread = Background::repeat(move || {
            if let Ok(len) = socket.recv(&mut buffer) {
                shared.lock().push(buffer[..len].to_vec());
            }
        });
        Self { datagrams, _thread: thread }
    }

    /// The numbers in its frames of messages and losses.
    fn framed(&self) -> Vec<u64> {
        let numbers = |datagram: &Vec<u8>| match Frame::parse(datagram).unwrap().body {
            Body::Message { seq, .. } => seq.0..seq.0 + 1,
            Body::Lost(range) => range.start.0..range.end.0,
            _ => 0..0,
        };
        self.datagrams.lock().iter().flat_map(numbers).collect()
    }

    fn numbers(&self) -> Vec<u64> {
        self.datagrams
            .lock()
            .iter()
            .map(|it| u64::from_be_bytes(*it.first_chunk().unwrap()))
            .collect()
    }
}

fn wait_until_the_kernel_asks() {
    eventually("the kernel asks", || run("ip neighbour show dev near").contains("INCOMPLETE"));
}

#[test]
fn only_one_message_of_an_outage_arrives_late_whatever_the_route() {
    let Some(()) = network() else { return };
    run(PATIENT);
    run("ip route add 10.5.0.0/24 via inet6 fd09::2 dev near
         ip -n plc link set lo up && ip -n plc address add 10.5.0.1 dev lo");
    for back in ["10.9.0.2:7301", "[fd09::2]:7301", "10.5.0.1:7301"] {
        for kind in [ONE_WAY, TWO_WAY] {
            run("ip -n plc address flush dev far scope global && ip neighbour flush dev near");
            let (plc, ends) = (Plc::new(), Ends::towards(kind, back, "500ms"));
            (0..20).for_each(|number| ends.send(number, 8));
            let expected = [0..1, 1..20].map(BTreeSet::from_iter);
            eventually("each has its line before the host is back", || {
                ends.late_and_lost() == expected
            });
            switch_plc_on();
            eventually("the first arrives", || !plc.numbers().is_empty());
            ends.send(20, 8);
            eventually("only a new one follows it", || plc.numbers() == [0, 20]);
        }
    }
}

/// The kernel's own queue for the host has no room for the burst.
#[test]
fn a_burst_loses_nothing_if_a_slow_host_answers_before_the_deadline() {
    let Some(()) = network() else { return };
    run(&format!("{PATIENT}; ip ntable change name arp_cache dev near queue 3"));
    let (plc, ends) = (Plc::new(), Ends::towards(ONE_WAY, "10.9.0.2:7301", "30s"));
    (0..100).for_each(|number| ends.send(number, 1_200));
    wait_until_the_kernel_asks();
    for number in 100..150 {
        ends.send(number, 8);
        sleep(Duration::from_millis(4));
    }
    switch_plc_on();
    eventually("all arrive in order", || plc.numbers() == Vec::from_iter(0..150));
    assert_eq!(ends.late_and_lost(), [const { BTreeSet::new() }; 2]);
}

/// The receipt comes with the first fragment. Only a few outages show the race.
#[test]
fn no_message_overtakes_the_fragments_of_one_that_has_waited() {
    let Some(()) = network() else { return };
    switch_plc_on();
    run("ip ntable change name arp_cache dev near retrans 10 mcast_probes 10000");
    let (plc, ends) =
        (socket_at_plc("10.9.0.2:7301"), Ends::towards(ONE_WAY, "10.9.0.2:7301", "30s"));
    let ignore_arp =
        |how| within("plc", || std::fs::write("/proc/sys/net/ipv4/conf/far/arp_ignore", how));
    for _ in 0..300 {
        ignore_arp("8").unwrap();
        run("ip neighbour flush dev near");
        [(0, 65_000), (1, 8)].into_iter().for_each(|(number, len)| ends.send(number, len));
        sleep(Duration::from_millis(10));
        ignore_arp("0").unwrap();
        assert_eq!([(); 2].map(|()| plc.recv(&mut [0; 9]).unwrap()), [9, 8]);
    }
}

/// The crane stands still while the kernel gives up, the host comes back, and another program finds it.
#[test]
fn a_message_that_the_kernel_has_dropped_is_lost_although_its_host_is_back() {
    let Some(()) = network() else { return };
    for len in [8, 4_000] {
        run(&format!(
            "{PATIENT}; ip -n plc address flush dev far scope global; ip neighbour flush dev near"
        ));
        let (plc, ends) = (Plc::new(), Ends::towards(ONE_WAY, "10.9.0.2:7301", "30s"));
        ends.send(0, len);
        wait_until_the_kernel_asks();
        ends.crane.signal(Signal::STOP);
        run("ip ntable change name arp_cache dev near mcast_probes 1");
        eventually("it gives up", || run("ip neighbour show dev near").contains("FAILED"));
        run(PATIENT);
        switch_plc_on();
        UdpSocket::bind("0.0.0.0:0")
            .unwrap()
            .send_to(&99_u64.to_be_bytes(), "10.9.0.2:7301")
            .unwrap();
        eventually("the other program gets through", || plc.numbers() == [99]);
        ends.crane.signal(Signal::CONT);
        eventually("it is lost", || ends.late_and_lost() == [0..0, 0..1].map(BTreeSet::from_iter));
    }
}

#[test]
fn a_message_that_begins_to_wait_as_its_epoch_ends_is_named_before_that_end() {
    let Some(()) = network() else { return };
    run(PATIENT);
    let ends = Ends::towards(ONE_WAY, "10.9.0.2:7301", "30s");
    ends.fixture.edit("console.toml", "'plc'", "'other'");
    (0..2).for_each(|number| ends.send(number, 8));
    ends.console.signal(Signal::HUP);
    eventually("the epoch ends", || ends.fixture.read("log").contains("epoch_ended"));
    assert_eq!(ends.late_and_lost(), [0..1, 1..2].map(BTreeSet::from_iter));
}

#[test]
fn a_message_that_waits_in_a_gateway_which_is_killed_is_not_confirmed() {
    let Some(()) = network() else { return };
    run(PATIENT);
    let mut ends = Ends::towards(ONE_WAY, "10.9.0.2:7301", "30s");
    for number in 0..30 {
        ends.send(number, 8);
        sleep(Duration::from_millis(100));
    }
    wait_until_the_kernel_asks();
    ends.crane.signal(Signal::KILL);
    ends.console.stop(Signal::TERM);
    assert_eq!(ends.late_and_lost(), [const { BTreeSet::new() }; 2]);
    let end = ends.console.wait_for(|it| matches!(it, Event::EpochEnded { .. }));
    assert!(matches!(end, Event::EpochEnded { confirmed: 0, .. }), "some are confirmed");
}

#[test]
fn messages_that_have_waited_are_confirmed_once_they_have_left_or_are_lost() {
    let Some(()) = network() else { return };
    run(PATIENT);
    for comes_back in [false, true] {
        let (plc, mut ends) = (Plc::new(), Ends::towards(ONE_WAY, "10.9.0.2:7301", "2s"));
        (0..5).for_each(|number| ends.send(number, 8));
        wait_until_the_kernel_asks();
        sleep(Duration::from_millis(300));
        if comes_back {
            switch_plc_on();
            eventually("the last arrives", || plc.numbers().contains(&4));
        }
        ends.console.stop(Signal::TERM);
        let end = ends.console.wait_for(|it| matches!(it, Event::EpochEnded { .. }));
        assert!(matches!(end, Event::EpochEnded { confirmed: 5, .. }), "{end:?}");
    }
}

#[test]
fn what_only_left_for_another_host_is_not_counted_as_received() {
    let Some(()) = network() else { return };
    switch_plc_on();
    for kind in [ONE_WAY, TWO_WAY] {
        let ends = Ends::towards(kind, "10.9.0.2:7301", "30s");
        (0..20).for_each(|number| ends.send(number, 8));
        let counts = || crate::accounts::status(ends.console.pid()).messages;
        eventually("all are confirmed", || counts().passed_on + counts().peer_received == 20);
        assert_eq!(counts().peer_received, 0);
    }
}

/// With no questions allowed, the kernel drops a datagram within its send, and says nothing.
#[test]
fn a_datagram_that_is_dropped_straight_after_its_send_has_the_frame_of_a_loss() {
    let Some(()) = network() else { return };
    switch_plc_on();
    let (plc, ends) = (Plc::new(), Ends::towards(FRAMED, "10.9.0.2:7301", "30s"));
    ends.send(0, 8);
    eventually("the first has come", || plc.framed() == [0]);
    run("ip ntable change name arp_cache dev near mcast_probes 0; ip neighbour flush dev near");
    ends.send(1, 8);
    eventually("it is lost", || ends.late_and_lost() == [0..0, 1..2].map(BTreeSet::from_iter));
    run(PATIENT);
    ends.send(2, 8);
    eventually("each number has its frame", || plc.framed() == [0, 1, 2]);
}

#[test]
fn each_fragmented_message_that_is_dropped_straight_after_its_send_is_named() {
    let Some(()) = network() else { return };
    switch_plc_on();
    let (plc, ends) = (Plc::new(), Ends::towards(ONE_WAY, "10.9.0.2:7301", "30s"));
    ends.send(0, 8);
    eventually("the first has come", || plc.numbers() == [0]);
    run("ip ntable change name arp_cache dev near mcast_probes 0; ip neighbour flush dev near");
    (1..6).for_each(|number| ends.send(number, 4_000));
    eventually("all are named", || {
        let [late, lost] = ends.late_and_lost();
        late.union(&lost).copied().eq(1..6)
    });
}

/// The kernel drops what waits for a neighbour if the interface changes, and sends no error.
#[test]
fn a_fragmented_message_that_is_dropped_in_silence_has_the_frame_of_a_loss() {
    let Some(()) = network() else { return };
    run(PATIENT);
    switch_plc_on();
    let (plc, ends) = (Plc::new(), Ends::towards(FRAMED, "[fd09::2]:7301", "1s"));
    ends.send(0, 8);
    eventually("the way is clear", || plc.framed() == [0]);
    let changes = || {
        let events = ends.events_at_crane();
        events.iter().filter(|it| matches!(it, Event::LinkDown | Event::LinkUp)).count()
    };
    let mut before = changes();
    for number in (2..).step_by(2) {
        ends.send(number - 1, 4_000);
        eventually("a long one has come", || plc.framed().into_iter().eq(0..number));
        run("ip -n plc address flush dev far scope global && ip neighbour flush dev near");
        ends.send(number, 4_000);
        let named = || ends.late_and_lost().map(|it| it.contains(&number));
        eventually("it is named", || named() != [false; 2]);
        let [is_late, _] = named();
        // After a stall of the console, a frame of the link may be what waits in the kernel. The message is then lost.
        assert!(is_late || std::mem::replace(&mut before, changes()) < before);
        run(&format!("ip link set near address 02:00:00:00:00:{number:02x}"));
        switch_plc_on();
        eventually("each number has its frame", || plc.framed().into_iter().eq(0..=number));
        if is_late {
            break;
        }
        println!("a frame came before {number}");
    }
}

/// The kernel drops a frame in the first outage, and a message in the second.
#[test]
fn frames_cover_every_number_once_and_in_order_through_outages() {
    let Some(()) = network() else { return };
    run("ip ntable change name arp_cache dev near retrans 50");
    let (plc, ends) = (Plc::new(), Ends::towards(FRAMED, "10.9.0.2:7301", "500ms"));
    for first in [0, 11] {
        run("ip -n plc address flush dev far scope global && ip neighbour flush dev near");
        (first..first + 10).for_each(|number| ends.send(number, 8));
        eventually("all are lost", || ends.late_and_lost()[1].range(first..).count() == 10);
        switch_plc_on();
        ends.send(first + 10, 8);
        eventually("the frames have come", || plc.framed().into_iter().eq(0..first + 11));
    }
    assert_eq!(Frame::parse(&plc.datagrams.lock()[0]).unwrap().body, Body::NewEpoch);
}

/// The console's socket overflows, so those losses are known long before the deadline of the messages before them.
#[test]
fn losses_stay_behind_messages_that_wait_while_the_kernel_asks_again() {
    let Some(()) = network() else { return };
    run("ip ntable change name arp_cache dev near retrans 50");
    let (plc, ends) = (Plc::new(), Ends::towards(FRAMED, "10.9.0.2:7301", "30s"));
    ends.console.signal(Signal::STOP);
    (0..400).for_each(|number| ends.send(number, 60_000));
    ends.console.signal(Signal::CONT);
    // By then the gateway has the last message that fitted, since it keeps about 70.
    eventually("the oldest give way", || ends.late_and_lost()[1].len() > 60);
    sleep(Duration::from_secs(1));
    switch_plc_on();
    eventually("the frames have come", || plc.framed().len() == 400);
    assert_eq!(plc.framed(), Vec::from_iter(0..400));
}

/// All clients of an entry share one socket.
#[test]
fn a_two_way_client_that_is_away_holds_up_no_other() {
    let Some(()) = network() else { return };
    switch_plc_on();
    run(&format!("{PATIENT}; ip -n plc address add 10.9.0.3/24 dev far"));
    let server = UdpSocket::bind("127.0.0.1:7301").unwrap();
    server.set_read_timeout(Some(TIMEOUT)).unwrap();
    let ends = Ends::start(TWO_WAY, "10.9.0.1:7300", "127.0.0.1:7301", "1s");
    let [(stays, its_flow), (leaves, flow)] = ["10.9.0.2:0", "10.9.0.3:0"].map(|address| {
        let client = socket_at_plc(address);
        client.send_to(b"request", ends.front).unwrap();
        (client, server.recv_from(&mut []).unwrap().1)
    });
    let next_reply = |client: &UdpSocket| {
        let mut byte = [0];
        client.recv(&mut byte).map(|_| byte[0]).unwrap()
    };
    run("ip -n plc address delete 10.9.0.3/24 dev far && ip neighbour flush dev near");
    for (number, flow) in (0..).zip([flow, flow, its_flow]) {
        server.send_to(&[number], flow).unwrap();
    }
    assert_eq!(next_reply(&stays), 2);
    let named =
        [(); 2].map(|()| ends.console.wait_for(|it| matches!(it, Event::Late(_) | Event::Lost(_))));
    assert!(named.iter().any(|it| matches!(it, Event::Late(it) if (it.first, it.count) == (0, 1))));
    assert!(named.iter().any(|it| matches!(it, Event::Lost(it) if (it.first, it.count) == (1, 1))));
    run("ip -n plc address add 10.9.0.3/24 dev far");
    assert_eq!(next_reply(&leaves), 0);
    server.send_to(&[3], flow).unwrap();
    assert_eq!(next_reply(&leaves), 3);
}

#[test]
fn the_frames_that_wait_for_a_host_outlast_a_reload_and_a_stop() {
    let Some(()) = network() else { return };
    run(PATIENT);
    for stops in [false, true] {
        run("ip -n plc address flush dev far scope global && ip neighbour flush dev near");
        let (plc, mut ends) = (Plc::new(), Ends::towards(FRAMED, "10.9.0.2:7301", "300ms"));
        (0..20).for_each(|number| ends.send(number, 8));
        eventually("each has its line", || ends.late_and_lost()[1].len() == 20);
        if stops {
            ends.crane.stop(Signal::TERM);
        } else {
            ends.fixture.edit("crane.toml", "framed", "silent_after = '99s'\nframed");
            ends.fixture.run(&format!("reload {}", ends.crane.pid()));
            // The kernel gives up what it holds.
            run("ip neighbour flush dev near");
        }
        switch_plc_on();
        let is_end =
            |it: &Vec<u8>| matches!(Frame::parse(it).unwrap().body, Body::EpochEnded { .. });
        eventually("the end is told", || plc.datagrams.lock().iter().any(is_end));
        assert_eq!(plc.framed(), Vec::from_iter(0..20));
    }
}
