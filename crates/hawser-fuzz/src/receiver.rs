//! A real receiver, and a sender with the right keys and no scruples.

use hawser_codec::{Encoder, MAX_NAMED};
use hawser_proto::testing::TestPeer;
use hawser_proto::{Receiver, Role, TimeDelta, WallOffset};

use crate::forge::{self, FIRST, HELLO, NOTE, RECODED, REPAIR, SOURCE, WELCOME};
use crate::scene::{Application, START, Scene, mirror, stream};
use crate::tape::{Tape, assert_in_step};

/// Longer than any MTU allows.
const LONGEST: usize = 9_100;

/// Whatever the sender says, the receiver covers every number once, ascending, and in time.
pub fn receiver(input: &[u8]) {
    let tape = &mut Tape(input);
    let theirs = stream(tape);
    let mut scene = Scene::new(tape, START, [&mirror(&theirs), &theirs], |config| {
        Receiver::new(config, [0xee; 32], START)
    });
    scene.end.set_wall_offset(WallOffset(0));
    let (voice, window) = (TestPeer::new(&theirs, Role::Sender), Encoder::new(FIRST, LONGEST));
    let mut sender = HostileSender { scene, voice, window, seq: 0 };
    let mut application = Application::default();
    sender.shake_hands(tape);
    while !tape.is_over() {
        sender.play(tape);
        let Scene { end, now, heard, .. } = &mut sender.scene;
        heard.clear();
        // Notices are only kept for an application that polls them, so it is never long away.
        application.drain(end, *now, |_, _, _, _| {});
        end.next_wakeup();
    }
    assert_in_step(input, sender.scene.end.stats().clock_uncertainty.is_some());
}

/// Its clock is the receiver's, unless the script says otherwise.
struct HostileSender {
    scene: Scene<Receiver>,
    voice: TestPeer,
    window: Encoder,
    seq: u64,
}

impl HostileSender {
    fn play(&mut self, tape: &mut Tape<'_>) {
        let path = self.scene.path(tape);
        match tape.below(32) {
            0..8 => self.messages(tape, path),
            8..14 => self.repairs(tape, path),
            14..18 => self.heartbeat(tape, path),
            18..24 => self.scene.wait(tape.pause()),
            24 | 25 => {
                let equation = forge::equation(tape, self.window.window().end);
                self.equation(tape.pick(&[RECODED, REPAIR]), path, &equation);
            }
            26 => self.say(tape.pick(&[NOTE, SOURCE, REPAIR]), path, tape.bytes()),
            27 => {
                let counter = self.voice.packet_number(path);
                counter
                    .into_iter()
                    .for_each(|counter| *counter = tape.number(*counter) % (1 << 63));
            }
            28 => {
                self.window =
                    Encoder::new(tape.number(self.window.window().end) % (1 << 63), LONGEST);
                self.seq = tape.number(self.seq) % (1 << 63);
            }
            29 => match tape.below(4) {
                0 => self.shake_hands(tape),
                1 => self.scene.send(HELLO, path, self.voice.sign("hello", tape.bytes())),
                _ => self.scene.end.set_wall_offset(WallOffset(tape.number(0) as i64)),
            },
            _ => self.scene.meddle(tape),
        }
    }

    fn shake_hands(&mut self, tape: &mut Tape<'_>) {
        let current = if tape.rarely() { self.voice.epoch() } else { 0 };
        let offer = forge::offer(tape, &self.scene.config);
        let hello = self.voice.initiation(tape.pick(&[0, 1, 2, u32::MAX]), current, &offer);
        (0..self.scene.config.paths.len())
            .for_each(|path| self.scene.send(HELLO, path, hello.clone()));
        self.scene.wait(TimeDelta::ZERO);
        let mut replies = self.scene.heard.iter().filter(|reply| reply.kind == WELCOME);
        if replies.any(|reply| self.voice.accept(&reply.body).is_some()) {
            (self.window, self.seq) = (Encoder::new(FIRST, LONGEST), 0);
            self.heartbeat(tape, 0);
        }
    }

    fn heartbeat(&mut self, tape: &mut Tape<'_>, path: usize) {
        let now = self.scene.now.as_nanos();
        let [forth, back] = [(); 2].map(|()| 200_000 * u64::from(tape.byte()));
        let flags = 6 | u64::from(tape.rarely());
        let mark = [(8, now - forth), (8, self.window.window().end), (8, self.seq)];
        let echo = [(1, self.scene.path(tape) as u64), (8, now - back), (8, now)];
        let heartbeat = [&[(1, flags), (1, 20)][..], &mark, &echo, &[(8, 0)]].concat();
        self.say(NOTE, path, &forge::fields(tape, &heartbeat));
    }

    /// A run of symbols, of which the script loses some: whole messages, or the parts of a long one.
    fn messages(&mut self, tape: &mut Tape<'_>, path: usize) {
        let (count, lost, long) = (1 + tape.len(100), tape.byte(), tape.rarely());
        let (size, pieces) = (tape.len(1_300), if long { 1 } else { 1 + tape.below(3) });
        let (stamp, crooked) = (tape.number(self.scene.now.as_nanos() / 1_000), tape.rarely());
        for index in 0..count {
            let (begins, ends) = (!long || index == 0, !long || index + 1 == count);
            let head = u16::from(begins) << 15 | u16::from(ends) << 14 | size as u16;
            let piece = [&head.to_be_bytes()[..], &vec![index as u8; size]].concat();
            let text = [&(self.seq as u32).to_be_bytes()[..], &piece.repeat(pieces)].concat();
            self.seq += u64::from(ends) * pieces as u64;

            let number = self.window.window().end;
            let mut spoil = |bytes| if crooked { tape.spoil(bytes) } else { bytes };
            let mut symbol = self.voice.symbol(number, stamp, &spoil(text));
            symbol = spoil(symbol);
            symbol.resize(symbol.len().clamp(1, LONGEST), 0);
            self.window.retire_before(number.saturating_sub(MAX_NAMED as u64 - 1));
            self.window.push(symbol.len(), |room| room.copy_from_slice(&symbol));
            if lost >> (index % 8) & 1 == 0 {
                self.say(SOURCE, path, &[&(number as u32).to_be_bytes()[..], &symbol].concat());
            }
        }
    }

    /// True equations, unless the script spoils them.
    fn repairs(&mut self, tape: &mut Tape<'_>, path: usize) {
        let held = self.window.window();
        let end = held.end.saturating_sub(tape.len(300) as u64);
        let run = end.saturating_sub(1 + tape.len(300) as u64).max(held.start)..end;
        let (kind, seed, crooked) = (tape.pick(&[REPAIR, RECODED]), tape.u16(), tape.rarely());
        for index in (0..=tape.below(20) as u16).filter(|_| !run.is_empty()) {
            let mut equation = Vec::new();
            self.window.write_repair(seed ^ index, std::slice::from_ref(&run), &mut equation);
            self.equation(kind, path, &if crooked { tape.spoil(equation) } else { equation });
        }
    }

    fn equation(&mut self, kind: u8, path: usize, equation: &[u8]) {
        if kind == RECODED {
            let tag = (self.voice.epoch() as u16).to_be_bytes();
            self.scene.send(kind, path, [&tag, equation].concat());
        } else {
            self.say(kind, path, equation);
        }
    }

    fn say(&mut self, kind: u8, path: usize, content: &[u8]) {
        self.scene.send(kind, path, self.voice.body(kind, path, content));
    }
}
