//! A real sender, and a malicious receiver with the right keys.

use hawser_proto::testing::TestPeer;
use hawser_proto::{
    ConnectionEvent, MAX_MESSAGE, Role, SendError, Sender, Seq, TimeDelta, WallOffset,
};

use crate::fixture::{Fixture, START, mirror, redundancy, stream};
use crate::forge::{self, CONTROL, INITIATION, REPAIR, RESPONSE, SOURCE};
use crate::tape::{Tape, assert_connects};

/// The most bytes of messages for one input, to keep each run short.
const ALLOWANCE: usize = 400_000;

/// Whatever the receiver says, the sender keeps to its MTUs, numbers its messages without a gap,
/// and can always go to sleep.
pub fn sender(input: &[u8]) {
    let tape = &mut Tape(input);
    let (ours, redundancy) = (stream(tape), redundancy(tape));
    let theirs = mirror(&ours);
    let mut fixture = Fixture::new(tape, START, [&ours, &theirs], |config| {
        Sender::new(config, redundancy, [0xee; 32], START)
    });
    fixture.end.set_wall_offset(WallOffset(0));
    let mut receiver = HostileReceiver {
        seen: vec![Seen::default(); ours.paths.len()],
        fixture,
        peer: TestPeer::new(&theirs, Role::Receiver),
        initiation: Vec::new(),
        next: None,
        allowance: ALLOWANCE,
    };
    receiver.wait(TimeDelta::from_millis(20));
    receiver.respond(tape);
    receiver.report(tape, 0);
    while !tape.is_over() {
        receiver.play(tape);
    }
    assert_connects(input, receiver.fixture.end.stats().epoch.is_some());
}

struct HostileReceiver {
    fixture: Fixture<Sender>,
    peer: TestPeer,
    /// The sender's last handshake initiation.
    initiation: Vec<u8>,
    seen: Vec<Seen>,
    /// The number that the next message should get, if there is an epoch.
    next: Option<Seq>,
    allowance: usize,
}

/// What an honest report would say of one path.
#[derive(Clone, Copy, Default)]
struct Seen {
    next: u64,
    arrived: u64,
    delay: TimeDelta,
    /// The loss pattern: one bit for each of eight datagrams.
    losing: u8,
}

impl HostileReceiver {
    fn play(&mut self, tape: &mut Tape<'_>) {
        let path = self.fixture.path(tape);
        match tape.below(32) {
            0..6 => (0..=tape.len(100))
                .for_each(|_| self.send(tape.len(MAX_MESSAGE + 1), TimeDelta::ZERO)),
            6..11 => self.report(tape, path),
            11..16 => self.wait(tape.pause()),
            16..22 => {
                // A period of normal traffic, to reach the rules that act slowly.
                let (step, size, burst) = (tape.pause(), tape.len(1_200), tape.below(16));
                for _ in 0..tape.len(60) {
                    (0..burst).for_each(|_| self.send(size, TimeDelta::ZERO));
                    self.wait(step);
                    self.report(&mut Tape(&[]), path);
                }
            }
            22..25 => (self.seen[path].delay, self.seen[path].losing) = (tape.pause(), tape.byte()),
            25 => self.send(tape.len(1_200), tape.pause()),
            26 => self.fixture.send(CONTROL, path, self.peer.body(CONTROL, path, tape.bytes())),
            27 | 28 => match tape.below(8) {
                0..3 => self.respond(tape),
                3 => {
                    let reply =
                        [self.initiation.get(12..20).unwrap_or_default(), tape.bytes()].concat();
                    self.fixture.send(RESPONSE, path, self.peer.sign("welcome", &reply));
                }
                4 if tape.rarely() => self.fixture.end.close(self.fixture.now),
                5 => self.fixture.end.set_wall_offset(WallOffset(tape.number(0) as i64)),
                _ => {
                    let count = tape.u16().into();
                    self.take_events();
                    if let (Ok(()), Some(next)) = (self.fixture.end.skip(count), &mut self.next) {
                        next.0 += count;
                    }
                }
            },
            _ => self.fixture.attack_hop(tape),
        }
    }

    fn send(&mut self, size: usize, age: TimeDelta) {
        let Some(left) = self.allowance.checked_sub(size + 100) else { return };
        self.allowance = left;
        self.take_events();
        match self.fixture.end.send(self.fixture.now, self.fixture.now - age, &vec![7; size]) {
            Ok(seq) => assert_eq!(self.next.replace(Seq(seq.0 + 1)), Some(seq)),
            Err(error) => assert_eq!(error == SendError::TooLong, size > MAX_MESSAGE),
        }
    }

    fn take_events(&mut self) {
        while let Some(event) = self.fixture.end.poll_event() {
            match event {
                ConnectionEvent::NewEpoch(_) => assert_eq!(self.next.replace(Seq(0)), None),
                ConnectionEvent::EpochEnded { next, .. } => {
                    assert_eq!(self.next.take(), Some(next))
                }
                _ => {}
            }
        }
    }

    fn wait(&mut self, pause: TimeDelta) {
        self.fixture.wait(pause);
        self.take_events();
        if !self.fixture.end.is_closed() {
            // With nothing new in between, a second poll must leave nothing due, or a driver spins.
            self.fixture.wait(TimeDelta::ZERO);
            assert!(
                self.fixture.end.next_wakeup() > self.fixture.now || self.fixture.end.is_closed()
            );
        }
        for payload in self.fixture.heard.drain(..) {
            let seen = &mut self.seen[payload.path];
            match payload.kind {
                INITIATION => self.initiation = payload.body,
                CONTROL | SOURCE | REPAIR => {
                    seen.arrived += u64::from(seen.losing >> (seen.next % 8) & 1 == 0);
                    seen.next += 1;
                }
                _ => {}
            }
        }
    }

    fn respond(&mut self, tape: &mut Tape<'_>) {
        let offer = forge::offer(tape, &self.fixture.config);
        if let Some(response) = self.peer.response(&std::mem::take(&mut self.initiation), &offer) {
            self.seen.iter_mut().for_each(|seen| (seen.next, seen.arrived) = (0, 0));
            self.fixture.send(RESPONSE, 0, response);
        }
    }

    fn report(&mut self, tape: &mut Tape<'_>, path: usize) {
        // Every variable-length integer is written in its four-byte form.
        let varint = |value: u64| (4, 0x8000_0000 | value);
        let mut report = vec![(1, 1), (8, self.fixture.now.as_nanos()), (8, 0)];
        for &Seen { next, arrived, delay, losing } in &self.seen {
            let (next, missing) =
                if losing == u8::MAX { (arrived, 0) } else { (next, next - arrived) };
            // One arrival: the newest packet, which came `delay` ago.
            let (counters, arrival) = (
                [next, arrived, missing, missing / 2, missing * 2, 0, arrived * 1_000],
                [0, delay.as_micros() / 16],
            );
            report.push((1, 2));
            report.extend(counters.into_iter().chain(arrival).map(varint));
        }
        let report = forge::fields(tape, &report);
        self.fixture.send(CONTROL, path, self.peer.body(CONTROL, path, &report));
    }
}
