//! The codec alone: an encoder, a recoder and a decoder, with true equations and false ones.

use hawser_codec::{Decoder, Encoder, Equation, MAX_NAMED, MAX_ROWS, Origins, Recoder, expand};

use crate::forge::{self, FIRST};
use crate::tape::Tape;

const LONGEST: usize = 1_400;
/// The origin of every equation that may be false.
const SUSPECT: Origins = Origins(2);

/// Symbols decoded from true equations alone are correct. A wrong symbol is always traced to a
/// false equation, and no true equation fails verification.
pub fn decoder(input: &[u8]) {
    let tape = &mut Tape(input);
    let first = tape.pick(&[FIRST, 0, u64::MAX - (1 << 24)]);
    let mut codec = Codec {
        encoder: Encoder::new(first, LONGEST),
        recoder: Recoder::new(tape.pick(&[64, 4, 256, 0])),
        decoder: Decoder::new(first, LONGEST),
        first,
    };
    while !tape.is_over() {
        codec.play(tape);
        assert!(codec.decoder.rows() <= MAX_ROWS);
        if !tape.rarely() {
            codec.solve();
        }
    }
}

struct Codec {
    encoder: Encoder,
    recoder: Recoder,
    decoder: Decoder,
    first: u64,
}

impl Codec {
    fn play(&mut self, tape: &mut Tape<'_>) {
        let held = self.encoder.window();
        match tape.below(16) {
            0..4 => {
                let (len, lost, relayed) = (1 + tape.len(LONGEST - 4), tape.byte(), tape.byte());
                for index in 0..tape.len(600).min(4_000 - (held.end - self.first) as usize) {
                    let fill =
                        |(at, byte): (usize, &mut u8)| *byte = (index * 31 + at * 7 + len) as u8;
                    let number = self
                        .encoder
                        .push(len + index % 3, |it| it.iter_mut().enumerate().for_each(fill));
                    self.source(
                        number,
                        lost >> (index % 8) & 1 == 0,
                        relayed >> (index % 8) & 1 == 0,
                    );
                }
            }
            4 | 5 if !held.is_empty() => {
                let back = tape.len((held.end - held.start - 1) as usize) as u64;
                self.source(held.end - 1 - back, true, tape.flag());
            }
            6..10 => self.repairs(tape),
            10 | 11 => {
                let (mut mix, room) = (Vec::new(), tape.pick(&[1_500, 40, 80, 9_000]));
                if self.recoder.write_recoded(tape.u16(), room, &mut mix) {
                    assert!(mix.len() <= room);
                    self.add_true(&mix, tape.rarely());
                }
            }
            12 | 13 => {
                let bytes = forge::equation(tape, held.end);
                if let Ok(equation) = Equation::parse(&bytes, held.end) {
                    self.decoder.audit(&equation);
                    self.decoder.add_equation(&equation, SUSPECT);
                }
            }
            14 => self.decoder.forget_before(held.end.saturating_sub(tape.len(4_000) as u64)),
            _ if tape.rarely() => {
                self.decoder.forget_before(expand(tape.number(held.end), 24, held.end));
                self.recoder.clear();
            }
            _ => self.recoder.retire_stamped_before(held.end.saturating_sub(tape.len(300) as u64)),
        }
    }

    fn source(&mut self, number: u64, arrives: bool, relayed: bool) {
        let symbol = self.encoder.symbol(number);
        if arrives {
            self.decoder.add_source(number, symbol);
        }
        if relayed {
            self.recoder.hold_source(number, symbol, self.encoder.window().end);
        }
    }

    fn repairs(&mut self, tape: &mut Tape<'_>) {
        let (held, mut runs) = (self.encoder.window(), Vec::new());
        let (mut end, mut room) = (held.end, MAX_NAMED);
        for _ in 0..=tape.below(6) {
            end = end.saturating_sub(tape.len(600) as u64);
            let run = end.saturating_sub(tape.len(room) as u64).max(held.start)..end;
            if !run.is_empty() {
                (end, room) = (run.start, room - (run.end - run.start) as usize);
                runs.insert(0, run);
            }
        }
        let (seed, relayed) = (tape.u16(), tape.flag());
        for index in (0..=tape.below(32) as u16).filter(|_| !runs.is_empty()) {
            let mut repair = Vec::new();
            self.encoder.write_repair(seed ^ index, &runs, &mut repair);
            self.add_true(&repair, relayed);
        }
    }

    fn add_true(&mut self, bytes: &[u8], relayed: bool) {
        let newest = self.encoder.window().end;
        let equation = Equation::parse(bytes, newest).expect("the codec wrote it");
        assert_ne!(self.decoder.audit(&equation), Some(false));
        self.decoder.add_equation(&equation, Origins(1));
        if relayed {
            self.recoder.hold_equation(&equation, newest);
        }
    }

    fn solve(&mut self) {
        let encoder = &self.encoder;
        let check = |number, padded: &[u8]| {
            let symbol = encoder.window().contains(&number).then(|| encoder.symbol(number))?;
            padded.strip_prefix(symbol)?.iter().all(|&byte| byte == 0).then_some(symbol.len())
        };
        while let Err(origins) = self.decoder.solve(check) {
            assert_ne!(origins.0 & SUSPECT.0, 0, "true equations gave a false result");
        }
    }
}
