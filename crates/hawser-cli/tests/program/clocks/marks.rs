//! Each adapter says up to which number its messages are checked for hidden pauses, and never says too much.

use std::net::{SocketAddr, UdpSocket};
use std::sync::Arc;
use std::sync::atomic::{AtomicBool, Ordering::SeqCst};
use std::thread;
use std::time::Duration;

use hawser::{Endpoint, Epoch, Event, Events};
use hawser_daemon::adapters::udp::frame::{Body, Frame};
use hawser_daemon::log::{Event as Logged, Line};
use hawser_proto::Role;
use hawser_testkit::{eventually, reserve_address};
use rustix::process::Signal;

use crate::background::Background;
use crate::direct::{LONG, peer, sends, start_end, write_end};
use crate::fixture::{Fixture, Service};
use crate::test_network::CONSOLE;

#[derive(Clone, Copy, PartialEq)]
enum Adapter {
    Bare,
    Framed,
    Ring,
    Linked,
}

/// A console and a crane that claim nothing about their clocks, and all that the crane's application is told.
struct Pair {
    told: Told,
    events: Option<(Events, Endpoint)>,
    socket: UdpSocket,
    gateway: SocketAddr,
    is_way_back_cut: Arc<AtomicBool>,
    console: Service,
    crane: Option<Service>,
    _link: Background,
    fixture: Fixture,
}

#[derive(Default)]
struct Told {
    epoch: Option<Epoch>,
    taken: u64,
    checked: u64,
    late: Vec<u64>,
}

/// Returns where the console connects.
fn link(crane: SocketAddr, is_way_back_cut: Arc<AtomicBool>) -> (SocketAddr, Background) {
    let (address, mut console) = (reserve_address(), crane);
    let socket = UdpSocket::bind(address).unwrap();
    socket.set_read_timeout(Some(Duration::from_millis(20))).unwrap();
    let forward = move || {
        let mut bytes = [0; 2_048];
        match socket.recv_from(&mut bytes) {
            Ok((len, from)) if from != crane => {
                console = from;
                socket.send_to(&bytes[..len], crane).ok();
            }
            Ok((len, _)) if !is_way_back_cut.load(SeqCst) => {
                _ = socket.send_to(&bytes[..len], console)
            }
            _ => {}
        }
    };
    (address, Background::repeat(forward))
}

impl Pair {
    fn new(adapter: Adapter, keys: &str) -> Self {
        let (fixture, is_way_back_cut) = (Fixture::in_memory(), Arc::<AtomicBool>::default());
        let [path, gateway, reader] = [(); 3].map(|()| reserve_address());
        let (front, _link) = link(path, is_way_back_cut.clone());
        let socket = UdpSocket::bind(reader).unwrap();
        socket.set_nonblocking(true).unwrap();
        let output = match adapter {
            Adapter::Ring | Adapter::Linked => "ring = true".into(),
            _ => format!("gateway = '{reader}'\nframed = {}", adapter == Adapter::Framed),
        };
        let table = |role, address, stream| {
            peer(role, "peer", 1, address, &[stream]).replace("same_host = true", "")
        };
        let stream = format!("[[peer.receive]]\nname = 'stop'\n{output}\n{LONG}\n{keys}\n");
        let top = format!("socket = {:?}\n", fixture.path("crane.sock"));
        write_end(
            &fixture,
            "crane.toml",
            Role::Responder,
            &(top + &table(Role::Responder, path, stream)),
        );
        let crane = (adapter != Adapter::Linked).then(|| start_crane(&fixture));
        let endpoint = match adapter {
            Adapter::Linked => Some(Endpoint::open(fixture.path("crane.toml")).unwrap()),
            Adapter::Ring => Some(Endpoint::attach(fixture.path("crane.sock")).unwrap()),
            _ => None,
        };
        let events = endpoint.map(|it| (it.events().unwrap(), it));
        let table = table(CONSOLE, front, sends("stop", gateway, LONG));
        let console = start_end(&fixture, "console.toml", CONSOLE, &table);
        console.wait_for(|it| matches!(it, Logged::NewEpoch { .. }));
        let told = Told::default();
        Self { told, events, socket, gateway, is_way_back_cut, console, crane, _link, fixture }
    }

    fn deliver(&mut self, count: u64) {
        let all = self.told.taken + count;
        (0..count).for_each(|_| _ = self.socket.send_to(b"stop", self.gateway).unwrap());
        eventually("they are delivered", || self.read().taken == all);
    }

    fn read(&mut self) -> &Told {
        let (log, told, mut bytes) = (self.log(), &mut self.told, [0; 100]);
        if let Some((events, _)) = &mut self.events {
            while let Ok((_, event)) = events.try_recv() {
                match event {
                    Event::Message(message) => {
                        told.epoch.get_or_insert(message.epoch());
                        told.taken += 1;
                    }
                    Event::Late { numbers, .. } => told.late.extend(numbers),
                    _ => {}
                }
            }
            told.checked = told.epoch.map_or(0, |it| events.checked(it));
        }
        while let Ok(len) = self.socket.recv(&mut bytes) {
            match Frame::parse(&bytes[..len]).map(|it| it.body) {
                Ok(Body::Message { .. }) | Err(_) => told.taken += 1,
                Ok(Body::Checked { next, .. }) => told.checked = next.0,
                _ => {}
            }
        }
        for event in log {
            if let Logged::Checked { next, .. } = event {
                told.checked = told.checked.max(next);
            }
        }
        told
    }

    fn log(&self) -> Vec<Logged> {
        let text = std::fs::read_to_string(self.fixture.path("crane.log")).unwrap_or_default();
        text.lines().filter_map(|it| Some(it.parse::<Line>().ok()?.event)).collect()
    }

    /// Ten messages are checked. Ten more are delivered while no report gets back.
    fn leave_ten_unchecked(&mut self) {
        self.deliver(10);
        eventually("they are checked", || self.read().checked == 10);
        self.is_way_back_cut.store(true, SeqCst);
        self.deliver(10);
    }
}

fn start_crane(fixture: &Fixture) -> Service {
    let service = fixture.start_logging("endpoint crane.toml", "crane.log");
    eventually("it is ready", || fixture.read("crane.log").contains("ready\""));
    service
}

fn the_mark_waits_for_the_way_back(adapter: Adapter) {
    let mut pair = Pair::new(adapter, "checked = true");
    pair.leave_ten_unchecked();
    thread::sleep(Duration::from_millis(500));
    assert_eq!(pair.read().checked, 10);
    pair.is_way_back_cut.store(false, SeqCst);
    eventually("the rest is checked", || pair.read().checked == 20);
}

#[test]
fn the_log_of_a_bare_gateway_says_how_far_is_checked() {
    the_mark_waits_for_the_way_back(Adapter::Bare);
}

#[test]
fn frames_say_how_far_is_checked() {
    the_mark_waits_for_the_way_back(Adapter::Framed);
}

#[test]
fn an_attached_program_can_ask_how_far_is_checked() {
    the_mark_waits_for_the_way_back(Adapter::Ring);
}

#[test]
fn a_linked_program_can_ask_how_far_is_checked() {
    the_mark_waits_for_the_way_back(Adapter::Linked);
}

/// Nothing could then show a pause of the crane's host before the read.
#[test]
fn a_message_that_is_read_when_no_check_can_follow_is_delivered_and_named_as_late() {
    let ends =
        [(false, Signal::TERM), (false, Signal::KILL), (true, Signal::TERM), (true, Signal::KILL)];
    let cases = ends.map(|it| (Adapter::Ring, it)).into_iter();
    for (adapter, (at_crane, signal)) in
        cases.chain(ends[..2].iter().map(|&it| (Adapter::Linked, it)))
    {
        let mut pair = Pair::new(adapter, "");
        pair.deliver(10);
        eventually("they are checked", || pair.read().checked == 10);
        (0..4).for_each(|_| _ = pair.socket.send_to(b"stop", pair.gateway).unwrap());
        thread::sleep(Duration::from_millis(300));
        let ending = pair.crane.as_mut().filter(|_| at_crane).unwrap_or(&mut pair.console);
        if signal == Signal::TERM {
            ending.stop(signal);
        } else {
            ending.signal(signal);
            // Longer than the silence after which no check is expected.
            thread::sleep(Duration::from_millis(1_500));
        }
        eventually("they are read and named", || {
            let told = pair.read();
            told.taken == 14 && (10..14).all(|it| told.late.contains(&it))
        });
        assert!(pair.told.late.iter().all(|&it| it >= 10), "{:?}", pair.told.late);
    }
}

#[test]
fn by_default_a_stalled_check_is_in_the_log_and_no_frame_is_of_a_new_kind() {
    let mut pair = Pair::new(Adapter::Framed, "");
    pair.deliver(1);
    pair.is_way_back_cut.store(true, SeqCst);
    eventually("the log has the doubt", || {
        pair.deliver(1);
        pair.log().iter().any(|it| matches!(it, Logged::Unchecked { first: 0 | 1, .. }))
    });
    pair.is_way_back_cut.store(false, SeqCst);
    eventually("and its end", || pair.log().iter().any(|it| matches!(it, Logged::Checked { .. })));
    let mut bytes = [0; 100];
    while pair.socket.recv(&mut bytes).is_ok() {
        assert!(bytes[1] <= 9);
    }
}

#[test]
fn the_last_messages_of_a_clean_epoch_are_checked_although_the_next_has_begun() {
    for adapter in [Adapter::Bare, Adapter::Framed, Adapter::Ring, Adapter::Linked] {
        let mut pair = Pair::new(adapter, "checked = true");
        pair.deliver(10);
        pair.fixture.edit("console.toml", "5s", "6s");
        pair.console.reload_until(|it| matches!(it, Logged::NewEpoch { .. }));
        eventually("they are checked", || pair.read().checked == 10);
    }
}

#[test]
fn the_successor_of_a_killed_gateway_names_what_that_had_not_checked() {
    let mut pair = Pair::new(Adapter::Framed, "checked = true");
    pair.leave_ten_unchecked();
    pair.crane = None;
    let (_crane, mut bytes) = (start_crane(&pair.fixture), [0; 100]);
    eventually("a frame names them", || {
        pair.socket.recv(&mut bytes).is_ok_and(|len| {
            matches!(Frame::parse(&bytes[..len]).unwrap().body, Body::Late(it) if it.start.0 <= 10 && it.end.0 == 20)
        })
    });
}

#[test]
fn after_a_crash_no_frame_calls_a_number_late_that_its_socket_never_had() {
    let mut pair = Pair::new(Adapter::Framed, "checked = true");
    pair.leave_ten_unchecked();
    let reader = pair.socket.local_addr().unwrap();
    pair.socket = UdpSocket::bind(reserve_address()).unwrap();
    // Another test's child has a copy of the old socket until it has started.
    eventually("the port is free", || UdpSocket::bind(reader).map(|it| pair.socket = it).is_ok());
    pair.socket.set_nonblocking(true).unwrap();
    pair.deliver(5);
    pair.crane = None;
    let (_crane, mut bytes, mut late) = (start_crane(&pair.fixture), [0; 100], None);
    eventually("a frame names some", || {
        if let Ok(len) = pair.socket.recv(&mut bytes)
            && let Body::Late(it) = Frame::parse(&bytes[..len]).unwrap().body
        {
            late = Some(it.start.0..it.end.0);
        }
        late.is_some()
    });
    assert_eq!(late, Some(20..25));
}
