//! Checks the relay's output for one stream, byte for byte.

use std::sync::LazyLock;

use fastrand::Rng;
use hawser_codec::{Decoder, Equation, Origins, expand, field};
use hawser_proto::testing::{FIRST_NUMBER, RelayedPacket};

use super::plan::SYMBOL_LEN;
use super::report::Checks;

/// A symbol that is still missing this far behind the newest is supplied, as another path would
/// have by then. Otherwise a relay that adds nothing could not be decoded after the first loss.
const OTHER_PATH_LAG: u64 = 24;
/// More symbols than any recoded packet spans.
const MEMORY: u64 = 1024;

pub struct Sample {
    stream: u32,
    decoder: Decoder,
    /// One past the newest symbol named.
    newest: u64,
    /// Everything before this is known.
    supplied: u64,
}

impl Sample {
    pub fn new(stream: u32) -> Self {
        let decoder = Decoder::new(FIRST_NUMBER, SYMBOL_LEN);
        Self { stream, decoder, newest: FIRST_NUMBER, supplied: FIRST_NUMBER }
    }

    /// Checks a packet against what was sent, and decodes with it.
    pub fn check(&mut self, packet: &RelayedPacket<'_>, checks: &mut Checks) {
        match *packet {
            RelayedPacket::Source { number, symbol: bytes, .. } => {
                let number = expand(number.into(), 32, self.newest);
                checks.wrong += u64::from(bytes != symbol(self.stream, number));
                self.advance(number + 1);
                self.decoder.add_source(number, bytes);
            }
            RelayedPacket::Repair { equation, .. } | RelayedPacket::Recoded { equation } => {
                let Ok(equation) = Equation::parse(equation, self.newest) else {
                    return checks.wrong += 1;
                };
                checks.wrong += u64::from(!self.holds(&equation));
                if let RelayedPacket::Recoded { .. } = packet {
                    checks.recoded += 1;
                    checks.terms += equation.terms().filter(|term| term.1 != 0).count() as u64;
                }
                self.advance(equation.span().end);
                self.decoder.add_equation(&equation, Origins(1));
            }
        }
        let solved = self.decoder.solve(|number, bytes| {
            checks.decoded += 1;
            (bytes == symbol(self.stream, number)).then_some(SYMBOL_LEN)
        });
        checks.wrong += u64::from(solved.is_err());
    }

    fn holds(&self, equation: &Equation<'_>) -> bool {
        let mut sum = [0; SYMBOL_LEN];
        let terms = equation.terms().map(|(number, factor)| (factor, symbol(self.stream, number)));
        field::add_terms(&mut sum, terms);
        sum == equation.payload()
    }

    fn advance(&mut self, end: u64) {
        self.newest = self.newest.max(end);
        self.decoder.forget_before(self.newest - MEMORY);
        for number in self.supplied.max(self.newest - MEMORY)..self.newest - OTHER_PATH_LAG {
            self.decoder.add_source(number, symbol(self.stream, number));
            self.supplied = number + 1;
        }
    }
}

/// A stream's symbol: random bytes, from an offset that depends on the stream and the number.
pub fn symbol(stream: u32, number: u64) -> &'static [u8] {
    const PLACES: usize = 1 << 16;
    static NOISE: LazyLock<Vec<u8>> =
        LazyLock::new(|| (0..PLACES + SYMBOL_LEN).map(|_| fastrand::u8(..)).collect());
    let place = Rng::with_seed(u64::from(stream) << 40 ^ number).usize(..PLACES);
    &NOISE[place..][..SYMBOL_LEN]
}

#[cfg(test)]
mod tests {
    use hawser_codec::Recoder;

    use super::*;

    #[test]
    fn a_true_mix_is_decoded_and_one_changed_byte_shows() {
        let (mut recoder, mut recoded) = (Recoder::new(1), Vec::new());
        recoder.hold_source(FIRST_NUMBER, symbol(7, FIRST_NUMBER), 0);
        recoder.write_recoded(1, 1400, &mut recoded);
        let check = |equation: &[u8]| {
            let mut checks = Checks::default();
            Sample::new(7).check(&RelayedPacket::Recoded { equation }, &mut checks);
            (checks.decoded, checks.wrong)
        };
        assert_eq!(check(&recoded), (1, 0));
        recoded[600] ^= 1;
        assert_eq!(check(&recoded), (1, 2));
    }
}
