//! Reads a fuzzer's input as a sequence of choices. Zero is always the valid choice, and an
//! exhausted input gives only zeros.

use hawser_proto::TimeDelta;

/// The empty input makes only valid choices, so it must complete the handshake. Without this check,
/// a change to the wire format could leave a target unable to connect, and finding nothing.
pub fn assert_connects(input: &[u8], connected: bool) {
    assert!(connected || !input.is_empty(), "this target no longer speaks the protocol");
}

pub struct Tape<'a>(pub &'a [u8]);

impl<'a> Tape<'a> {
    pub fn is_over(&self) -> bool {
        self.0.is_empty()
    }

    pub fn byte(&mut self) -> u8 {
        self.0.split_off_first().copied().unwrap_or(0)
    }

    pub fn u16(&mut self) -> u16 {
        u16::from_le_bytes([self.byte(), self.byte()])
    }

    pub fn below(&mut self, limit: usize) -> usize {
        usize::from(self.byte()) % limit
    }

    pub fn flag(&mut self) -> bool {
        self.below(2) == 1
    }

    /// True for one byte in sixteen, so that a random script is mostly honest.
    pub fn rarely(&mut self) -> bool {
        self.byte() >= 240
    }

    pub fn pick<T: Copy>(&mut self, options: &[T]) -> T {
        options[self.below(options.len())]
    }

    /// Up to 255 bytes of the input itself.
    pub fn bytes(&mut self) -> &'a [u8] {
        let len = usize::from(self.byte()).min(self.0.len());
        self.0.split_off(..len).unwrap_or_default()
    }

    /// A length: mostly small, and never above `most`.
    pub fn len(&mut self, most: usize) -> usize {
        match self.byte() {
            small @ ..224 => usize::from(small % 32).min(most),
            224..240 => most.saturating_sub(self.byte().into()),
            _ => usize::from(self.u16()).min(most),
        }
    }

    /// Mostly `honest`; otherwise near it, far from it, beside a power of two, or anything.
    pub fn number(&mut self, honest: u64) -> u64 {
        let offset = |tape: &mut Self| i64::from(tape.byte() as i8);
        match self.byte() {
            ..192 => honest,
            192..216 => honest.wrapping_add_signed(offset(self)),
            216..240 => honest.wrapping_add_signed(offset(self) << self.below(57)),
            240..252 => {
                1u64.unbounded_shl(self.below(65) as u32).wrapping_add_signed(offset(self) / 16)
            }
            _ => u64::from_be_bytes(std::array::from_fn(|_| self.byte())),
        }
    }

    /// Mostly under a tick or two, and at most four hours.
    pub fn pause(&mut self) -> TimeDelta {
        match self.byte() {
            quarters @ ..224 => TimeDelta::from_micros(250 * u64::from(quarters)),
            _ => TimeDelta::from_millis(14 << self.below(21)),
        }
    }

    /// Mostly leaves `bytes` unchanged; otherwise truncates, extends or overwrites them.
    pub fn corrupt(&mut self, mut bytes: Vec<u8>) -> Vec<u8> {
        for _ in 0..4 {
            if !self.rarely() {
                break;
            }
            let at = self.len(bytes.len());
            match self.below(4) {
                0 => bytes.truncate(at),
                1 => bytes.resize(bytes.len() + self.len(2_000), self.byte()),
                2 => bytes.iter_mut().skip(at).take(1).for_each(|byte| *byte ^= self.byte()),
                _ => bytes[at..].iter_mut().zip(self.bytes()).for_each(|(old, new)| *old = *new),
            }
        }
        bytes
    }
}
