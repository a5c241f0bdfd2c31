//! A real receiver, and a malicious sender with the right keys.

use hawser_codec::{Encoder, MAX_NAMED};
use hawser_proto::testing::TestPeer;
use hawser_proto::{Receiver, Role, TimeDelta, WallOffset};

use crate::fixture::{Application, Fixture, START, mirror, stream};
use crate::forge::{self, CONTROL, FIRST, INITIATION, RECODED, REPAIR, RESPONSE, SOURCE};
use crate::tape::{Tape, assert_connects};

/// Longer than any MTU allows.
const LONGEST: usize = 9_100;

/// Whatever the sender says, the receiver covers every number once, ascending, and in time.
pub fn receiver(input: &[u8]) {
    let tape = &mut Tape(input);
    let theirs = stream(tape);
    let mut fixture = Fixture::new(tape, START, [&mirror(&theirs), &theirs], |config| {
        Receiver::new(config, [0xee; 32], START)
    });
    fixture.end.set_wall_offset(WallOffset(0));
    let (peer, window) = (TestPeer::new(&theirs, Role::Sender), Encoder::new(FIRST, LONGEST));
    let mut sender = HostileSender { fixture, peer, window, seq: 0 };
    let mut application = Application::default();
    sender.handshake(tape);
    while !tape.is_over() {
        sender.play(tape);
        let Fixture { end, now, heard, .. } = &mut sender.fixture;
        heard.clear();
        // The event queue is bounded, so poll it after every action.
        application.drain(end, *now, |_, _, _, _| {});
        end.next_wakeup();
    }
    assert_connects(input, sender.fixture.end.stats().clock_uncertainty.is_some());
}

/// Its clock is the receiver's, unless the script says otherwise.
struct HostileSender {
    fixture: Fixture<Receiver>,
    peer: TestPeer,
    window: Encoder,
    seq: u64,
}

impl HostileSender {
    fn play(&mut self, tape: &mut Tape<'_>) {
        let path = self.fixture.path(tape);
        match tape.below(32) {
            0..8 => self.messages(tape, path),
            8..14 => self.repairs(tape, path),
            14..18 => self.heartbeat(tape, path),
            18..24 => self.fixture.wait(tape.pause()),
            24 | 25 => {
                let equation = forge::equation(tape, self.window.window().end);
                self.equation(tape.pick(&[RECODED, REPAIR]), path, &equation);
            }
            26 => self.say(tape.pick(&[CONTROL, SOURCE, REPAIR]), path, tape.bytes()),
            27 => {
                let packet_number = self.peer.packet_number(path);
                packet_number.into_iter().for_each(|packet_number| {
                    *packet_number = tape.number(*packet_number) % (1 << 63)
                });
            }
            28 => {
                self.window =
                    Encoder::new(tape.number(self.window.window().end) % (1 << 63), LONGEST);
                self.seq = tape.number(self.seq) % (1 << 63);
            }
            29 => match tape.below(4) {
                0 => self.handshake(tape),
                1 => self.fixture.send(INITIATION, path, self.peer.sign("hello", tape.bytes())),
                _ => self.fixture.end.set_wall_offset(WallOffset(tape.number(0) as i64)),
            },
            _ => self.fixture.attack_hop(tape),
        }
    }

    fn handshake(&mut self, tape: &mut Tape<'_>) {
        let current = if tape.rarely() { self.peer.epoch() } else { 0 };
        let offer = forge::offer(tape, &self.fixture.config);
        let initiation = self.peer.initiation(tape.pick(&[0, 1, 2, u32::MAX]), current, &offer);
        (0..self.fixture.config.paths.len())
            .for_each(|path| self.fixture.send(INITIATION, path, initiation.clone()));
        self.fixture.wait(TimeDelta::ZERO);
        let mut replies = self.fixture.heard.iter().filter(|reply| reply.kind == RESPONSE);
        if replies.any(|reply| self.peer.accept(&reply.body).is_some()) {
            (self.window, self.seq) = (Encoder::new(FIRST, LONGEST), 0);
            self.heartbeat(tape, 0);
        }
    }

    fn heartbeat(&mut self, tape: &mut Tape<'_>, path: usize) {
        let now = self.fixture.now.as_nanos();
        let [forth, back] = [(); 2].map(|()| 200_000 * u64::from(tape.byte()));
        let flags = 6 | u64::from(tape.rarely());
        let mark = [(8, now - forth), (8, self.window.window().end), (8, self.seq)];
        let echo = [(1, self.fixture.path(tape) as u64), (8, now - back), (8, now)];
        let heartbeat = [&[(1, flags), (1, 20)][..], &mark, &echo, &[(8, 0)]].concat();
        self.say(CONTROL, path, &forge::fields(tape, &heartbeat));
    }

    /// Sends a run of symbols, of which the script drops some: whole messages, or the fragments of
    /// a long one.
    fn messages(&mut self, tape: &mut Tape<'_>, path: usize) {
        let (count, lost, long) = (1 + tape.len(100), tape.byte(), tape.rarely());
        let (size, pieces) = (tape.len(1_300), if long { 1 } else { 1 + tape.below(3) });
        let (stamp, corrupted) = (tape.number(self.fixture.now.as_nanos() / 1_000), tape.rarely());
        for index in 0..count {
            let (begins, ends) = (!long || index == 0, !long || index + 1 == count);
            let head = u16::from(begins) << 15 | u16::from(ends) << 14 | size as u16;
            let piece = [&head.to_be_bytes()[..], &vec![index as u8; size]].concat();
            let text = [&(self.seq as u32).to_be_bytes()[..], &piece.repeat(pieces)].concat();
            self.seq += u64::from(ends) * pieces as u64;

            let number = self.window.window().end;
            let mut corrupt = |bytes| if corrupted { tape.corrupt(bytes) } else { bytes };
            let mut symbol = self.peer.symbol(number, stamp, &corrupt(text));
            symbol = corrupt(symbol);
            symbol.resize(symbol.len().clamp(1, LONGEST), 0);
            self.window.retire_before(number.saturating_sub(MAX_NAMED as u64 - 1));
            self.window.push(symbol.len(), |room| room.copy_from_slice(&symbol));
            if lost >> (index % 8) & 1 == 0 {
                self.say(SOURCE, path, &[&(number as u32).to_be_bytes()[..], &symbol].concat());
            }
        }
    }

    /// Sends true equations, unless the script corrupts them.
    fn repairs(&mut self, tape: &mut Tape<'_>, path: usize) {
        let held = self.window.window();
        let end = held.end.saturating_sub(tape.len(300) as u64);
        let run = end.saturating_sub(1 + tape.len(300) as u64).max(held.start)..end;
        let (kind, seed, corrupted) = (tape.pick(&[REPAIR, RECODED]), tape.u16(), tape.rarely());
        for index in (0..=tape.below(20) as u16).filter(|_| !run.is_empty()) {
            let mut equation = Vec::new();
            self.window.write_repair(seed ^ index, std::slice::from_ref(&run), &mut equation);
            self.equation(kind, path, &if corrupted { tape.corrupt(equation) } else { equation });
        }
    }

    fn equation(&mut self, kind: u8, path: usize, equation: &[u8]) {
        if kind == RECODED {
            let tag = (self.peer.epoch() as u16).to_be_bytes();
            self.fixture.send(kind, path, [&tag, equation].concat());
        } else {
            self.say(kind, path, equation);
        }
    }

    fn say(&mut self, kind: u8, path: usize, content: &[u8]) {
        self.fixture.send(kind, path, self.peer.body(kind, path, content));
    }
}
