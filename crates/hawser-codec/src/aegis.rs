//! AEGIS-128X2 (draft-irtf-cfrg-aegis-aead) with its state in registers, for processors with AVX2 and VAES.
//!
//! libaegis gives the same bytes, and serves all other processors. But each of its calls takes about 45 ns
//! longer: `journal/decisions/cipher.md` has the measurements. It is in this crate because it needs `unsafe`.

// Vector loads and calls to functions with target features need `unsafe`.
#![allow(unsafe_code)]

/// A key, a nonce or a tag.
type Block = [u8; 16];

/// The kernel. It can be obtained only on a processor that runs it.
#[derive(Clone, Copy, Debug)]
pub struct Aegis {
    tag: unsafe fn(&Block, &Block, &[u8]) -> Block,
    mac: unsafe fn(&Block, &Block, &[u8], &[u8]) -> Block,
    xor_key_stream: XorKeyStream,
}

type XorKeyStream = unsafe fn(&Block, &Block, Option<&[u8]>, &mut [u8]);

impl Aegis {
    /// `None` if this processor lacks the instructions.
    #[inline]
    pub fn detect() -> Option<Self> {
        #[cfg(target_arch = "x86_64")]
        if is_x86_feature_detected!("avx2") && is_x86_feature_detected!("vaes") {
            return Some(Self {
                tag: x86::tag,
                mac: x86::mac,
                xor_key_stream: x86::xor_key_stream,
            });
        }
        None
    }

    /// The tag of an empty message with this associated data.
    #[inline]
    pub fn tag(self, key: &Block, nonce: &Block, associated_data: &[u8]) -> Block {
        // SAFETY: it needs only the processor features that `detect` has found.
        unsafe { (self.tag)(key, nonce, associated_data) }
    }

    /// The AEGISMAC of `head` followed by `rest`.
    #[inline]
    pub fn mac(self, key: &Block, nonce: &Block, head: &[u8], rest: &[u8]) -> Block {
        // SAFETY: as for `tag`.
        unsafe { (self.mac)(key, nonce, head, rest) }
    }

    /// Writes the XOR of the key stream and `from` to `to`. With no `from`, it works in place.
    ///
    /// # Panics
    /// If their lengths differ.
    #[inline]
    pub fn xor_key_stream(self, key: &Block, nonce: &Block, from: Option<&[u8]>, to: &mut [u8]) {
        assert!(from.is_none_or(|it| it.len() == to.len()));
        // SAFETY: as for `tag`.
        unsafe { (self.xor_key_stream)(key, nonce, from, to) }
    }
}

#[cfg(target_arch = "x86_64")]
mod x86 {
    use std::arch::x86_64::{_mm256_xor_si256 as xor, *};
    use std::mem::transmute;

    use super::Block;

    /// The bytes of one update.
    const RATE: usize = 64;
    const TAG_BITS: i64 = 128;
    const LANES: i64 = 2;
    const C0: Block = [0, 1, 1, 2, 3, 5, 8, 13, 21, 34, 55, 89, 144, 233, 121, 98];
    const C1: Block = [219, 61, 24, 85, 109, 194, 47, 241, 32, 17, 49, 66, 115, 181, 40, 221];

    /// Each register has both lanes of one block.
    struct State([__m256i; 8]);

    #[target_feature(enable = "avx2,vaes")]
    pub fn tag(key: &Block, nonce: &Block, bytes: &[u8]) -> Block {
        let mut state = State::new(key, nonce);
        state.absorb(bytes);
        let bits = 8 * bytes.len() as i64;
        let lanes = state.finish(_mm256_setr_epi64x(bits, 0, bits, 0), _mm256_set1_epi8(-1));
        first_lane(xor(lanes, _mm256_permute2x128_si256::<1>(lanes, lanes)))
    }

    #[target_feature(enable = "avx2,vaes")]
    pub fn mac(key: &Block, nonce: &Block, head: &[u8], rest: &[u8]) -> Block {
        let bits = 8 * (head.len() + rest.len()) as i64;
        let (head, end) = head.split_at(head.len() / RATE * RATE);
        let (start, rest) = rest.split_at(rest.len().min(RATE - end.len()));
        let mut joined = [0; RATE];
        joined[..end.len()].copy_from_slice(end);
        joined[end.len()..][..start.len()].copy_from_slice(start);

        let mut state = State::new(key, nonce);
        state.absorb(head);
        if end.len() + start.len() > 0 {
            state.update(load(&joined));
        }
        state.absorb(rest);
        let sizes = _mm256_setr_epi64x(bits, TAG_BITS, bits, TAG_BITS);
        let lanes = state.finish(sizes, _mm256_set1_epi8(-1));
        // The first lane absorbs the tags of both.
        let first = _mm256_setr_epi64x(-1, -1, 0, 0);
        let second = _mm256_permute2x128_si256::<0x81>(lanes, lanes);
        state.update([_mm256_and_si256(lanes, first), second]);
        first_lane(state.finish(_mm256_setr_epi64x(LANES, TAG_BITS, 0, 0), first))
    }

    #[target_feature(enable = "avx2,vaes")]
    pub fn xor_key_stream(key: &Block, nonce: &Block, from: Option<&[u8]>, to: &mut [u8]) {
        let (mut state, (blocks, tail)) = (State::new(key, nonce), to.as_chunks_mut::<RATE>());
        let mut next = |bytes: &[u8; RATE]| {
            let ([a, b], [y, z]) = (load(bytes), state.key_stream());
            state.update([_mm256_setzero_si256(); 2]);
            // SAFETY: any bytes are valid for both types.
            unsafe { transmute::<[__m256i; 2], [u8; RATE]>([xor(a, y), xor(b, z)]) }
        };
        let last = match from.map(<[u8]>::as_chunks::<RATE>) {
            Some((from, last)) => {
                blocks.iter_mut().zip(from).for_each(|(to, from)| *to = next(from));
                padded(last)
            }
            None => {
                blocks.iter_mut().for_each(|it| *it = next(it));
                padded(tail)
            }
        };
        tail.copy_from_slice(&next(&last)[..tail.len()]);
    }

    impl State {
        #[inline]
        #[target_feature(enable = "avx2,vaes")]
        fn new(key: &Block, nonce: &Block) -> Self {
            // SAFETY: any bytes are valid for both types.
            let both = |it: &Block| unsafe { transmute::<[Block; 2], __m256i>([*it; 2]) };
            let (key, nonce, c0, c1) = (both(key), both(nonce), both(&C0), both(&C1));
            let (first, k0, k1) = (xor(key, nonce), xor(key, c0), xor(key, c1));
            let mut state = Self([first, c1, c0, c1, first, k0, k1, k0]);
            // Each lane's number, and the last lane's.
            let context = _mm256_setr_epi64x(0x100, 0, 0x101, 0);
            for _ in 0..10 {
                (state.0[3], state.0[7]) = (xor(state.0[3], context), xor(state.0[7], context));
                state.update([nonce, key]);
            }
            state
        }

        /// A round only adds its key. So the input goes there, and no block waits for an XOR and then a round of itself.
        #[inline]
        #[target_feature(enable = "avx2,vaes")]
        fn update(&mut self, [first, second]: [__m256i; 2]) {
            let (s, round) = (self.0, |block, key| _mm256_aesenc_epi128(block, key));
            self.0 = [
                xor(round(s[7], first), s[0]),
                round(s[0], s[1]),
                round(s[1], s[2]),
                round(s[2], s[3]),
                xor(round(s[3], second), s[4]),
                round(s[4], s[5]),
                round(s[5], s[6]),
                round(s[6], s[7]),
            ];
        }

        #[inline]
        #[target_feature(enable = "avx2,vaes")]
        fn absorb(&mut self, bytes: &[u8]) {
            let (blocks, tail) = bytes.as_chunks::<RATE>();
            for block in blocks {
                self.update(load(block));
            }
            if !tail.is_empty() {
                self.update(load(&padded(tail)));
            }
        }

        #[inline]
        #[target_feature(enable = "avx2,vaes")]
        fn key_stream(&self) -> [__m256i; 2] {
            let s = self.0;
            [
                xor(xor(s[6], s[1]), _mm256_and_si256(s[2], s[3])),
                xor(xor(s[2], s[5]), _mm256_and_si256(s[6], s[7])),
            ]
        }

        /// The tag of each lane. Only the lanes in `mask` take in the `sizes`.
        #[inline]
        #[target_feature(enable = "avx2,vaes")]
        fn finish(&mut self, sizes: __m256i, mask: __m256i) -> __m256i {
            let input = _mm256_and_si256(xor(self.0[2], sizes), mask);
            for _ in 0..7 {
                self.update([input; 2]);
            }
            let s = self.0;
            xor(xor(xor(s[0], s[1]), xor(s[2], s[3])), xor(xor(s[4], s[5]), s[6]))
        }
    }

    /// Fewer than [`RATE`] bytes, and then zeros. A call of `memcpy` would drive the state out of its registers.
    #[inline(always)]
    fn padded(bytes: &[u8]) -> [u8; RATE] {
        #[inline(always)]
        fn copy_ends<const N: usize>(from: &[u8], to: &mut [u8; RATE]) -> bool {
            let Some((first, last)) = from.first_chunk::<N>().zip(from.last_chunk::<N>()) else {
                return false;
            };
            to[..N].copy_from_slice(first);
            to[from.len() - N..from.len()].copy_from_slice(last);
            true
        }
        let mut block = [0; RATE];
        _ = copy_ends::<32>(bytes, &mut block)
            || copy_ends::<16>(bytes, &mut block)
            || copy_ends::<8>(bytes, &mut block)
            || copy_ends::<4>(bytes, &mut block)
            || copy_ends::<2>(bytes, &mut block)
            || copy_ends::<1>(bytes, &mut block);
        block
    }

    #[inline(always)]
    fn load(bytes: &[u8; RATE]) -> [__m256i; 2] {
        // SAFETY: any bytes are valid for both types.
        unsafe { transmute(*bytes) }
    }

    #[inline(always)]
    fn first_lane(lanes: __m256i) -> Block {
        // SAFETY: any bytes are valid for both types.
        unsafe { transmute::<__m256i, [Block; 2]>(lanes)[0] }
    }
}
