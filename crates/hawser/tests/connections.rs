//! Two endpoints on loopback, built with no file: many streams on one connection, and changes to
//! them while the others run.

use std::net::{SocketAddr, UdpSocket};
use std::os::fd::{AsFd, BorrowedFd};
use std::sync::atomic::{AtomicBool, Ordering};
use std::sync::{Arc, mpsc};
use std::thread;
use std::time::Duration;

use hawser::config::{
    DEFAULT_DEADLINE, EndpointSettings, MAX_STREAMS, PathBuilder, PeerBuilder, PeerSettings,
    Priority, PrivateKey, Rate, Role, StreamBuilder, StreamSettings,
};
use hawser::runtime::pool::OnPanic;
use hawser::runtime::{Adapter, Engine, MessageSource, SendStream};
use hawser::stats::{Handover, ProtocolStats};
use hawser::{
    Changes, ConnectionEvent, Direction, Endpoint, Epoch, Error, Event, Receiver, SendError,
    Sender, Sent, Seq, Time, TimeDelta, now,
};
use hawser_io::{Inbox, Waker};
use hawser_testkit::{Author, TIMEOUT, eventually, poll_every, reserve_address};

/// Long, so that no message misses it on however busy a machine.
const DEADLINE: TimeDelta = TimeDelta::from_secs(10);
const LONG_KEEP_ALIVE: TimeDelta = TimeDelta::from_secs(5);
const RATE: Rate = Rate(50_000_000);

fn send(name: &str) -> StreamBuilder {
    StreamBuilder::send(name).deadline(DEADLINE)
}

fn receive(name: &str) -> StreamBuilder {
    StreamBuilder::receive(name).deadline(DEADLINE)
}

/// The two ends of connection `id`, with two direct paths and no streams.
fn ends(id: u32, crane_name: &str) -> (PeerBuilder, PeerBuilder) {
    let [crane_key, centre_key] = [1, 2].map(|byte| PrivateKey::from_bytes([byte; 32]));
    let (crane_public, centre_public) = (crane_key.public(), centre_key.public());
    let mut at_crane = PeerBuilder::new("centre", Role::Initiator, id, crane_key, centre_public);
    let mut at_centre = PeerBuilder::new(crane_name, Role::Responder, id, centre_key, crane_public);
    for name in ["fibre", "5g"] {
        let address = reserve_address();
        at_crane = at_crane.path(PathBuilder::connect(name, RATE, address));
        at_centre = at_centre.path(PathBuilder::listen(name, RATE, address));
    }
    (at_crane, at_centre)
}

fn open(peer: PeerBuilder) -> Endpoint {
    let peers = vec![peer.build().unwrap()];
    Endpoint::open(EndpointSettings { peers, ..EndpointSettings::default() }).unwrap()
}

/// A crane and its centre, which calls it "crane".
struct Pair {
    crane: Endpoint,
    centre: Endpoint,
}

impl Pair {
    /// With the streams "video" from the crane and "commands" from the centre.
    fn new() -> Self {
        Self::with(ends(7, "crane"))
    }

    fn with((at_crane, at_centre): (PeerBuilder, PeerBuilder)) -> Self {
        let centre = open(at_centre.stream(receive("video")).stream(send("commands")));
        Self { centre, crane: open(at_crane.stream(send("video")).stream(receive("commands"))) }
    }

    fn up(&mut self, name: &str) -> Stream {
        Stream::new(self.crane.sender("centre", name), self.centre.receiver("crane", name))
    }

    fn down(&mut self, name: &str) -> Stream {
        Stream::new(self.centre.sender("crane", name), self.crane.receiver("centre", name))
    }

    /// Runs `change` while "video" and "commands" carry messages. Each must keep its epoch and lose
    /// nothing.
    fn undisturbed_by(&mut self, change: impl FnOnce(&mut Self)) {
        let (streams, done) = ([self.up("video"), self.down("commands")], &AtomicBool::new(false));
        thread::scope(|scope| {
            for mut stream in streams {
                stream.carry(1);
                scope.spawn(move || {
                    while !done.load(Ordering::Relaxed) {
                        stream.carry(3);
                        thread::sleep(Duration::from_millis(1));
                    }
                    stream.carry(3);
                });
            }
            let _stop = SetOnDrop(done);
            change(self);
        });
    }
}

struct SetOnDrop<'a>(&'a AtomicBool);

impl Drop for SetOnDrop<'_> {
    fn drop(&mut self) {
        self.0.store(true, Ordering::Relaxed);
    }
}

/// Both ends of one stream, in one epoch.
struct Stream {
    sender: Sender,
    receiver: Receiver,
    author: Author,
    epoch: Epoch,
    sent: u64,
    received: u64,
}

fn length(index: u64) -> usize {
    Author::HEADER + index as usize * 331 % 3_000
}

impl Stream {
    fn new(sender: Result<Sender, Error>, receiver: Result<Receiver, Error>) -> Self {
        let (sender, mut receiver) = (sender.unwrap(), receiver.unwrap());
        let epoch = sender.wait_for_epoch(TIMEOUT).unwrap();
        assert_eq!(next_change(&mut receiver), ConnectionEvent::NewEpoch(epoch));
        Self { sender, receiver, author: Author::new(), epoch, sent: 0, received: 0 }
    }

    fn send(&mut self) {
        let outcome = self.sender.send(&self.author.message(self.sent, length(self.sent)));
        assert_eq!(outcome, Ok(Sent { epoch: self.epoch, seq: Seq(self.sent) }));
        self.sent += 1;
    }

    /// Takes all that has been sent, intact and in order.
    fn receive(&mut self) {
        while self.received < self.sent {
            match self.receiver.recv_timeout(TIMEOUT).unwrap() {
                Event::Message(message) => {
                    assert_eq!(message.seq(), Seq(self.received));
                    assert_eq!(self.author.verify(&message, length), Ok(self.received));
                    self.received += 1;
                }
                Event::Connection(ConnectionEvent::LinkDown | ConnectionEvent::LinkUp) => {}
                other => panic!("{other:?} in place of message {}", self.received),
            }
        }
    }

    fn carry(&mut self, count: u64) {
        (0..count).for_each(|_| self.send());
        self.receive();
    }

    /// Checks that the sender has closed, and that the receiver was told its last number.
    fn assert_ended_cleanly(&mut self) {
        assert_eq!(self.sender.send(b"more"), Err(SendError::Closed));
        self.receive();
        let end =
            ConnectionEvent::EpochEnded { epoch: self.epoch, next: Seq(self.sent), clean: true };
        assert_eq!(next_change(&mut self.receiver), end);
    }
}

/// The next event but for changes of the link, which a busy machine may cause at any time.
fn next_change(receiver: &mut Receiver) -> ConnectionEvent {
    loop {
        match receiver.recv_timeout(TIMEOUT).unwrap() {
            Event::Connection(ConnectionEvent::LinkDown | ConnectionEvent::LinkUp) => {}
            Event::Connection(event) => return event,
            other => panic!("unexpected {other:?}"),
        }
    }
}

#[test]
fn streams_of_every_priority_go_both_ways_on_one_connection() {
    let (mut at_crane, mut at_centre) = ends(7, "crane");
    for priority in Priority::ALL {
        let (up, down) = (format!("{priority}-up"), format!("{priority}-down"));
        at_crane = at_crane.stream(send(&up).priority(priority)).stream(receive(&down));
        at_centre = at_centre.stream(receive(&up)).stream(send(&down).priority(priority));
    }
    let mut pair = Pair { centre: open(at_centre), crane: open(at_crane) };
    let both =
        |priority| [pair.up(&format!("{priority}-up")), pair.down(&format!("{priority}-down"))];
    let mut streams: Vec<_> = Priority::ALL.into_iter().flat_map(both).collect();
    for _ in 0..20 {
        (0..5).for_each(|_| streams.iter_mut().for_each(Stream::send));
        streams.iter_mut().for_each(Stream::receive);
    }

    let snapshot = pair.crane.control().snapshot().unwrap();
    assert_eq!((snapshot.peers.len(), snapshot.peers[0].streams.len()), (1, 6));
    for priority in Priority::ALL {
        let up = snapshot.stream("centre", &format!("{priority}-up")).unwrap();
        assert_eq!(up.priority, priority);
        assert!(matches!(&up.protocol, ProtocolStats::Sender(it) if it.sent == 100), "{up:?}");
        let down = snapshot.stream("centre", &format!("{priority}-down")).unwrap();
        let has_all = matches!(&down.protocol, ProtocolStats::Receiver(it) if it.lost == 0);
        assert!(has_all, "{down:?}");
    }
}

#[test]
fn a_stream_is_added_and_removed_without_disturbing_the_others() {
    Pair::new().undisturbed_by(|pair| {
        let mut epochs = Vec::new();
        for _ in 0..3 {
            pair.crane.add_stream("centre", send("status").build().unwrap()).unwrap();
            pair.centre.add_stream("crane", receive("status").build().unwrap()).unwrap();
            let mut status = pair.up("status");
            assert!(!epochs.contains(&status.epoch));
            epochs.push(status.epoch);
            status.carry(10);

            status.send();
            pair.crane.control().remove_stream("centre", "status").unwrap();
            status.assert_ended_cleanly();
            pair.centre.control().remove_stream("crane", "status").unwrap();
            assert!(pair.centre.control().snapshot().unwrap().stream("crane", "status").is_none());
        }
    });
}

#[test]
fn a_sender_gets_a_new_epoch_when_its_receive_stream_is_replaced() {
    Pair::new().undisturbed_by(|pair| {
        pair.crane.add_stream("centre", send("status").build().unwrap()).unwrap();
        pair.centre.add_stream("crane", receive("status").build().unwrap()).unwrap();
        let mut old = pair.up("status");
        old.carry(10);

        pair.centre.control().remove_stream("crane", "status").unwrap();
        let has_no_epoch = || old.sender.wait_for_epoch(Duration::ZERO) == Err(SendError::NoEpoch);
        eventually("the sender's epoch ends", has_no_epoch);
        pair.centre.add_stream("crane", receive("status").build().unwrap()).unwrap();
        let mut new = Stream::new(Ok(old.sender), pair.centre.receiver("crane", "status"));
        assert_ne!(new.epoch, old.epoch);
        new.carry(10);
    });
}

#[test]
fn a_reload_touches_only_the_streams_that_differ() {
    let with = |endpoint: &Endpoint, stream: Option<StreamBuilder>| -> Vec<PeerSettings> {
        let mut peers = Vec::from_iter(endpoint.control().running().into_values());
        peers[0].streams.retain(|stream| stream.name != "status");
        peers[0].streams.extend(stream.map(|stream| stream.build().unwrap()));
        peers
    };
    let reload = |endpoint: &mut Endpoint, stream| {
        let Changes { started, stopped, rerouted } =
            endpoint.reload(&with(endpoint, stream)).unwrap();
        [started, stopped, rerouted]
    };
    Pair::new().undisturbed_by(|pair| {
        assert_eq!(reload(&mut pair.crane, None), [0, 0, 0]);
        assert_eq!(reload(&mut pair.crane, Some(send("status"))), [1, 0, 0]);
        assert_eq!(reload(&mut pair.centre, Some(receive("status"))), [1, 0, 0]);
        let mut status = pair.up("status");
        status.carry(10);

        let urgent = send("status").priority(Priority::High);
        assert_eq!(reload(&mut pair.crane, Some(urgent)), [1, 1, 0]);
        status.assert_ended_cleanly();
        let mut status = Stream::new(pair.crane.sender("centre", "status"), Ok(status.receiver));
        status.carry(10);

        assert_eq!(reload(&mut pair.crane, None), [0, 1, 0]);
        status.assert_ended_cleanly();
    });
}

#[test]
fn peers_come_and_go_with_streams_of_the_same_name() {
    Pair::new().undisturbed_by(|pair| {
        let (at_crane, at_centre) = ends(8, "second");
        pair.centre.add_peer(at_centre.stream(send("commands")).build().unwrap()).unwrap();
        let mut second = open(at_crane.stream(receive("commands")));
        let sender = pair.centre.sender("second", "commands");
        let mut commands = Stream::new(sender, second.receiver("centre", "commands"));
        commands.carry(10);

        pair.centre.control().remove_peer("second").unwrap();
        commands.assert_ended_cleanly();
        assert_eq!(Vec::from_iter(pair.centre.control().running().into_keys()), ["crane"]);
    });
}

#[test]
fn a_stream_that_the_peer_lacks_is_refused_until_the_peer_adds_it() {
    Pair::new().undisturbed_by(|pair| {
        pair.crane.add_stream("centre", send("status").build().unwrap()).unwrap();
        let sender = pair.crane.sender("centre", "status").unwrap();
        eventually("the refusal", || {
            let snapshot = pair.crane.control().snapshot().unwrap();
            let status = snapshot.stream("centre", "status").unwrap();
            matches!(&status.protocol, ProtocolStats::Sender(stats) if stats.refused)
        });
        assert_eq!(sender.send(b"early"), Err(SendError::NoEpoch));

        pair.centre.add_stream("crane", receive("status").build().unwrap()).unwrap();
        Stream::new(Ok(sender), pair.centre.receiver("crane", "status")).carry(10);
    });
}

#[test]
fn an_idle_connection_carries_the_next_message() {
    let (at_crane, at_centre) = ends(7, "crane");
    let mut pair =
        Pair::with((at_crane.keep_alive(LONG_KEEP_ALIVE), at_centre.keep_alive(LONG_KEEP_ALIVE)));
    for mut stream in [pair.up("video"), pair.down("commands")] {
        eventually("both ends are idle", || {
            let is_idle =
                |end: &Endpoint| end.control().snapshot().unwrap().peers[0].connection.idle;
            is_idle(&pair.crane) && is_idle(&pair.centre)
        });
        stream.carry(3);
    }
}

/// A source with no messages. When woken, it reports how old a message would seem after a step of
/// the wall clock.
struct Probe {
    waker: Arc<Waker>,
    ages: mpsc::Sender<TimeDelta>,
    empty_at: Time,
}

impl MessageSource for Probe {
    fn was_empty_at(&mut self, time: Time) {
        self.empty_at = time;
    }

    fn feed(&mut self, _: &mut SendStream<'_>, _: &mut Inbox) {
        self.waker.clear();
        self.ages.send(now() - self.empty_at).ok();
    }

    fn notify(&mut self, _: ConnectionEvent) {}

    fn counts(&self) -> Handover {
        Handover::default()
    }
}

impl AsFd for Probe {
    fn as_fd(&self) -> BorrowedFd<'_> {
        self.waker.as_fd()
    }
}

#[test]
fn an_idle_worker_can_date_a_message_well_within_the_default_deadline() {
    let (at_crane, at_centre) = ends(7, "crane");
    let _centre =
        open(at_centre.keep_alive(LONG_KEEP_ALIVE).stream(StreamBuilder::receive("video")));
    let peer = at_crane.keep_alive(LONG_KEEP_ALIVE).stream(StreamBuilder::send("video")).build();
    let (waker, (ages, reported)) = (Arc::new(Waker::new().unwrap()), mpsc::channel());
    let crane = Engine::start(None, vec![peer.unwrap()], OnPanic::Unwind, |_, _| {
        let probe = Probe { waker: waker.clone(), ages: ages.clone(), empty_at: Time::default() };
        Ok(Adapter::Source(Box::new(probe)))
    });
    let crane = crane.unwrap();
    eventually("it is idle", || crane.control.snapshot().unwrap().peers[0].connection.idle);

    // A busy machine may spoil any attempt. A lone one could succeed just after a keep-alive.
    let mut in_a_row = 0;
    poll_every(Duration::from_millis(200), "three young messages in a row", || {
        waker.wake();
        let age = reported.recv_timeout(TIMEOUT).unwrap();
        in_a_row = if age < DEFAULT_DEADLINE / 2 { in_a_row + 1 } else { 0 };
        in_a_row == 3
    });
}

#[test]
fn wrong_changes_are_refused_and_disturb_nothing() {
    let key_at_fault = |outcome: Result<(), Error>| match outcome {
        Err(Error::Invalid(error)) => error.key().to_owned(),
        other => panic!("{other:?}"),
    };
    Pair::new().undisturbed_by(|Pair { crane, centre }| {
        let mut add = |stream| key_at_fault(crane.add_stream("centre", stream));
        let plain = StreamSettings::new("extra", Direction::Receive);
        assert_eq!(add(receive("video").build().unwrap()), "peer[centre].receive[video].name");
        let urgent = StreamSettings { priority: Priority::High, ..plain.clone() };
        assert_eq!(add(urgent), "peer[centre].receive[extra].priority");
        let instant = StreamSettings { deadline: TimeDelta::ZERO, ..plain.clone() };
        assert_eq!(add(instant), "peer[centre].receive[extra].deadline");
        assert!(matches!(crane.add_stream("nobody", plain), Err(Error::NoPeer(_))));
        assert!(matches!(crane.sender("centre", "commands"), Err(Error::NoHandle { .. })));
        let removed = crane.control().remove_stream("centre", "extra");
        assert!(matches!(removed, Err(Error::NoStream { .. })));

        let mut add =
            |index| crane.add_stream("centre", send(&format!("s{index}")).build().unwrap());
        (1..MAX_STREAMS).for_each(|index| add(index).unwrap());
        assert_eq!(key_at_fault(add(MAX_STREAMS)), "peer[centre].send");

        let mut add = |id, name, edit: &dyn Fn(&mut PeerSettings)| {
            let mut peer = ends(id, name).1.stream(receive("audio")).build().unwrap();
            edit(&mut peer);
            centre.add_peer(peer)
        };
        assert!(matches!(add(7, "second", &|_| ()), Err(Error::DuplicatePeer(_))));
        assert!(matches!(add(8, "crane", &|_| ()), Err(Error::DuplicatePeer(_))));
        let hasty = add(8, "second", &|peer| peer.config.keep_alive = TimeDelta::ZERO);
        assert_eq!(key_at_fault(hasty), "peer[second].keep_alive");
        let taken: SocketAddr = reserve_address();
        let _holder = UdpSocket::bind(taken).unwrap();
        let blocked = add(8, "second", &|peer| peer.sockets[1].bind = taken);
        assert!(matches!(blocked, Err(Error::Bind { .. })));
        assert!(matches!(centre.receiver("second", "audio"), Err(Error::NoHandle { .. })));
        centre.add_peer(ends(8, "second").1.build().unwrap()).unwrap();
    });
}

#[test]
fn builders_name_the_setting_at_fault() {
    let fault = |peer: PeerBuilder| peer.build().unwrap_err().key().to_owned();
    let (good, _) = ends(7, "crane");
    let path = || PathBuilder::connect("third", RATE, "127.0.0.1:7400");
    assert_eq!(fault(good.clone().keep_alive(TimeDelta::from_secs(6))), "peer[centre].keep_alive");
    assert_eq!(fault(good.clone().path(path().mtu(100))), "peer[centre].path[third].mtu");
    assert_eq!(fault(good.clone().path(path().dscp(64))), "peer[centre].path[third].dscp");
    let portless = PathBuilder::connect("third", RATE, "127.0.0.1");
    assert_eq!(fault(good.clone().path(portless)), "peer[centre].path[third].connect");
    assert_eq!(fault(good.stream(send("video").budget(0.5))), "peer[centre].send[video].budget");
    assert_eq!(send("a b").build().unwrap_err().key(), "send[a b].name");
    assert_eq!(
        receive("video").target_miss(0.1).build().unwrap_err().key(),
        "receive[video].target_miss"
    );
}
