//! A real sender, and a receiver with the right keys and no scruples.

use hawser_proto::testing::TestPeer;
use hawser_proto::{
    ConnectionEvent, MAX_MESSAGE, Role, SendError, Sender, Seq, TimeDelta, WallOffset,
};

use crate::forge::{self, FIRST, HELLO, NOTE, REPAIR, SOURCE, WELCOME};
use crate::scene::{START, Scene, mirror, redundancy, stream};
use crate::tape::{Tape, assert_in_step};

/// The most bytes of messages for one input, which keeps it quick.
const ALLOWANCE: usize = 400_000;

/// Whatever the receiver says, the sender keeps to its MTUs, numbers its messages without a gap,
/// and can always go to sleep.
pub fn sender(input: &[u8]) {
    let tape = &mut Tape(input);
    let (ours, redundancy) = (stream(tape), redundancy(tape));
    let theirs = mirror(&ours);
    let mut scene = Scene::new(tape, START, [&ours, &theirs], |config| {
        Sender::new(config, redundancy, [0xee; 32], START)
    });
    scene.end.set_wall_offset(WallOffset(0));
    let mut receiver = HostileReceiver {
        seen: vec![Seen::default(); ours.paths.len()],
        scene,
        voice: TestPeer::new(&theirs, Role::Receiver),
        hello: Vec::new(),
        next: None,
        allowance: ALLOWANCE,
    };
    receiver.wait(TimeDelta::from_millis(20));
    receiver.welcome(tape);
    receiver.report(tape, 0);
    while !tape.is_over() {
        receiver.play(tape);
    }
    assert_in_step(input, receiver.scene.end.stats().epoch.is_some());
}

struct HostileReceiver {
    scene: Scene<Sender>,
    voice: TestPeer,
    /// The sender's last.
    hello: Vec<u8>,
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
    /// Of each eight datagrams, those that are lost.
    losing: u8,
}

impl HostileReceiver {
    fn play(&mut self, tape: &mut Tape<'_>) {
        let path = self.scene.path(tape);
        match tape.below(32) {
            0..6 => (0..=tape.len(100))
                .for_each(|_| self.send(tape.len(MAX_MESSAGE + 1), TimeDelta::ZERO)),
            6..11 => self.report(tape, path),
            11..16 => self.wait(tape.pause()),
            16..22 => {
                // A stretch of ordinary life, which the slower rules need.
                let (step, size, burst) = (tape.pause(), tape.len(1_200), tape.below(16));
                for _ in 0..tape.len(60) {
                    (0..burst).for_each(|_| self.send(size, TimeDelta::ZERO));
                    self.wait(step);
                    self.report(&mut Tape(&[]), path);
                }
            }
            22..25 => (self.seen[path].delay, self.seen[path].losing) = (tape.pause(), tape.byte()),
            25 => self.send(tape.len(1_200), tape.pause()),
            26 => self.scene.send(NOTE, path, self.voice.body(NOTE, path, tape.bytes())),
            27 | 28 => match tape.below(8) {
                0..3 => self.welcome(tape),
                3 => {
                    let reply = [self.hello.get(12..20).unwrap_or_default(), tape.bytes()].concat();
                    self.scene.send(WELCOME, path, self.voice.sign("welcome", &reply));
                }
                4 if tape.rarely() => self.scene.end.close(self.scene.now),
                5 => self.scene.end.set_wall_offset(WallOffset(tape.number(0) as i64)),
                _ => {
                    let count = tape.u16().into();
                    self.take_notices();
                    if let (Ok(()), Some(next)) = (self.scene.end.skip(count), &mut self.next) {
                        next.0 += count;
                    }
                }
            },
            _ => self.scene.meddle(tape),
        }
    }

    fn send(&mut self, size: usize, age: TimeDelta) {
        let Some(left) = self.allowance.checked_sub(size + 100) else { return };
        self.allowance = left;
        self.take_notices();
        match self.scene.end.send(self.scene.now, self.scene.now - age, &vec![7; size]) {
            Ok(seq) => assert_eq!(self.next.replace(Seq(seq.0 + 1)), Some(seq)),
            Err(error) => assert_eq!(error == SendError::TooLong, size > MAX_MESSAGE),
        }
    }

    fn take_notices(&mut self) {
        while let Some(notice) = self.scene.end.poll_event() {
            match notice {
                ConnectionEvent::NewEpoch(_) => assert_eq!(self.next.replace(Seq(0)), None),
                ConnectionEvent::EpochEnded { next, .. } => {
                    assert_eq!(self.next.take(), Some(next))
                }
                _ => {}
            }
        }
    }

    fn wait(&mut self, pause: TimeDelta) {
        self.scene.wait(pause);
        self.take_notices();
        if !self.scene.end.is_closed() {
            // With nothing new in between, a second poll must leave nothing due, or a driver spins.
            self.scene.wait(TimeDelta::ZERO);
            assert!(self.scene.end.next_wakeup() > self.scene.now || self.scene.end.is_closed());
        }
        for carried in self.scene.heard.drain(..) {
            let seen = &mut self.seen[carried.path];
            match carried.kind {
                HELLO => self.hello = carried.body,
                NOTE | SOURCE | REPAIR => {
                    seen.arrived += u64::from(seen.losing >> (seen.next % 8) & 1 == 0);
                    seen.next += 1;
                }
                _ => {}
            }
        }
    }

    fn welcome(&mut self, tape: &mut Tape<'_>) {
        let offer = forge::offer(tape, &self.scene.config);
        if let Some(welcome) = self.voice.response(&std::mem::take(&mut self.hello), &offer) {
            self.seen.iter_mut().for_each(|seen| (seen.next, seen.arrived) = (0, 0));
            self.scene.send(WELCOME, 0, welcome);
        }
    }

    fn report(&mut self, tape: &mut Tape<'_>, path: usize) {
        let mut report = vec![(8, self.scene.now.as_nanos())];
        for &Seen { next, arrived, delay, losing } in &self.seen {
            let (next, missing) =
                if losing == u8::MAX { (arrived, 0) } else { (next, next - arrived) };
            report.extend([(8, FIRST + next), (8, arrived), (8, missing), (8, missing / 2)]);
            report.extend([(8, missing * 2), (8, 0), (4, delay.as_micros()), (1, 0)]);
        }
        let report = forge::fields(tape, &report);
        self.scene.send(NOTE, path, self.voice.body(NOTE, path, &report));
    }
}
