//! The malicious peer as a sender: any stream frames, symbols and equations.

use hawser_codec::{Encoder, MAX_NAMED};
use hawser_proto::testing::name_hash;

use super::HostilePeer;
use crate::application::{NAMES, pick_stream};
use crate::forge::{self, FIRST, RECODED, REPAIR, SOURCE, VARINT, frame};
use crate::tape::Tape;

/// Longer than any MTU allows.
const LONGEST: usize = 9_100;

/// One epoch of a stream that the peer sends.
pub struct Stream {
    number: u64,
    window: Encoder,
    seq: u64,
}

impl Stream {
    pub fn new(number: u64) -> Self {
        Self { number, window: Encoder::new(FIRST, LONGEST), seq: 0 }
    }
}

impl HostilePeer {
    pub fn attack_receivers(&mut self, tape: &mut Tape<'_>, path: usize) {
        let index = pick_stream(tape);
        let stream = &mut self.streams[index];
        self.keys.select_stream(stream.number);
        match tape.below(24) {
            0..8 => self.messages(tape, path, index),
            8..14 => self.repairs(tape, path, index),
            14..19 => self.marks(tape, path, index),
            20 if tape.flag() => (0..=tape.len(300)).for_each(|_| self.filler(path)),
            19 | 20 => {
                let equation = forge::equation(tape, stream.window.window().end);
                self.equation(tape.pick(&[RECODED, REPAIR]), path, &equation);
            }
            21 => {
                let first = tape.number(stream.window.window().end) % (1 << 63);
                stream.window = Encoder::new(first, LONGEST);
                stream.seq = tape.number(stream.seq) % (1 << 63);
            }
            _ => self.open(tape, path, index),
        }
    }

    /// Starts a new epoch of one stream.
    pub fn open(&mut self, tape: &mut Tape<'_>, path: usize, index: usize) {
        let number = tape.number(self.next_number) % (1 << 62);
        (self.streams[index], self.next_number) = (Stream::new(number), number + 1);
        let name = u64::from_be_bytes(name_hash(NAMES[index]));
        let deadline = self.application.configs[index].deadline.as_micros();
        let open = forge::frame(
            tape,
            frame::OPEN,
            &[(VARINT, number), (8, name), (VARINT, deadline), (1, index as u64 % 3)],
        );
        self.send_control(tape, path, &open);
    }

    /// Sends a true mark, with earlier ones. Further marks in the same packet may run far ahead.
    fn marks(&mut self, tape: &mut Tape<'_>, path: usize, index: usize) {
        let Stream { number, ref window, seq } = self.streams[index];
        let (symbols, closing) =
            (window.window().end.wrapping_sub(FIRST), u64::from(tape.rarely()));
        let (count, stride) = if tape.rarely() { (tape.byte(), tape.number(1)) } else { (0, 0) };
        let (earlier, mut frames) = (tape.below(6) as u64, Vec::new());
        for ahead in (0..=count.into()).map(|step| stride.wrapping_mul(step)) {
            let (symbols, seq) = (symbols.wrapping_add(ahead), seq.wrapping_add(ahead));
            let mut mark = vec![
                (VARINT, number),
                (1, earlier << 5 | closing),
                (VARINT, symbols),
                (VARINT, seq),
            ];
            for back in 1..=earlier {
                mark.extend([20 * back, back.min(symbols), back.min(seq)].map(|it| (VARINT, it)));
            }
            frames.extend(match ahead {
                0 => forge::frame(tape, frame::MARK, &mark),
                _ => forge::frame(&mut Tape(&[]), frame::MARK, &mark),
            });
        }
        self.send_control(tape, path, &frames);
    }

    /// Sends a run of symbols, of which the script drops some: whole messages, or the fragments of
    /// a long one.
    fn messages(&mut self, tape: &mut Tape<'_>, path: usize, stream: usize) {
        let (count, lost, long) = (1 + tape.len(100), tape.byte(), tape.rarely());
        let (size, pieces) = (tape.len(1_300), if long { 1 } else { 1 + tape.below(3) });
        let (stamp, corrupted) = (tape.number(self.fixture.now.as_nanos() / 1_000), tape.rarely());
        for index in 0..count {
            let Stream { window, seq, .. } = &mut self.streams[stream];
            let (begins, ends) = (!long || index == 0, !long || index + 1 == count);
            let head = u16::from(begins) << 15 | u16::from(ends) << 14 | size as u16;
            let piece = [&head.to_be_bytes()[..], &vec![index as u8; size]].concat();
            let text = [&(*seq as u32).to_be_bytes()[..], &piece.repeat(pieces)].concat();
            *seq += u64::from(ends) * pieces as u64;

            let number = window.window().end;
            let mut corrupt = |bytes| if corrupted { tape.corrupt(bytes) } else { bytes };
            let mut symbol = self.keys.symbol(number, stamp, &corrupt(text));
            symbol = corrupt(symbol);
            symbol.resize(symbol.len().clamp(1, LONGEST), 0);
            window.retire_before(number.saturating_sub(MAX_NAMED as u64 - 1));
            window.push(symbol.len(), |room| room.copy_from_slice(&symbol));
            if lost >> (index % 8) & 1 == 0 {
                self.say(SOURCE, path, &[&(number as u32).to_be_bytes()[..], &symbol].concat());
            }
        }
    }

    /// Sends true equations, unless the script corrupts them.
    fn repairs(&mut self, tape: &mut Tape<'_>, path: usize, stream: usize) {
        let held = self.streams[stream].window.window();
        let end = held.end.saturating_sub(tape.len(300) as u64);
        let run = end.saturating_sub(1 + tape.len(300) as u64).max(held.start)..end;
        let (kind, seed, corrupted) = (tape.pick(&[REPAIR, RECODED]), tape.u16(), tape.rarely());
        for index in (0..=tape.below(20) as u16).filter(|_| !run.is_empty()) {
            let mut equation = Vec::new();
            self.streams[stream].window.write_repair(
                seed ^ index,
                std::slice::from_ref(&run),
                &mut equation,
            );
            self.equation(kind, path, &if corrupted { tape.corrupt(equation) } else { equation });
        }
    }

    fn filler(&mut self, path: usize) {
        self.say(REPAIR, path, &[]);
    }

    fn equation(&mut self, kind: u8, path: usize, equation: &[u8]) {
        if kind == RECODED {
            self.fixture.send(kind, path, self.keys.recoded(equation));
        } else {
            self.say(kind, path, equation);
        }
    }
}
