//! The kernel, written once for AVX2 and for AVX-512.

use std::arch::x86_64::{_mm256_xor_si256 as xor, *};
use std::mem::transmute;

use super::{Aegis, Block, Keyed};

/// The bytes of one update.
const RATE: usize = 64;
const TAG_BITS: i64 = 128;
const LANES: i64 = 2;
const C0: Block = [0, 1, 1, 2, 3, 5, 8, 13, 21, 34, 55, 89, 144, 233, 121, 98];
const C1: Block = [219, 61, 24, 85, 109, 194, 47, 241, 32, 17, 49, 66, 115, 181, 40, 221];

pub(super) fn kernels() -> impl Iterator<Item = &'static Aegis> {
    let has_vaes = is_x86_feature_detected!("avx2") && is_x86_feature_detected!("vaes");
    let has_avx512 = is_x86_feature_detected!("avx512f") && is_x86_feature_detected!("avx512bw");
    [(has_vaes && has_avx512).then_some(&AVX512), has_vaes.then_some(&AVX2)].into_iter().flatten()
}

/// The kernel for one kind of [`Pair`], which needs these features.
macro_rules! kernel {
    ($pair:ty, $features:literal, $decrypt_and_mac:expr) => {{
        #[target_feature(enable = $features)]
        fn tag(key: &Block, nonce: &Block, bytes: &[u8]) -> Block {
            // SAFETY: this function enables what the pair needs.
            unsafe { State::<$pair>::new([key, nonce]).tag(bytes) }
        }

        #[target_feature(enable = $features)]
        fn mac(key: &Block, nonce: &Block, head: &[u8], rest: &[u8]) -> Block {
            // SAFETY: as above.
            unsafe { State::<$pair>::mac([key, nonce], head, rest) }
        }

        #[target_feature(enable = $features)]
        fn xor_key_stream(key: &Block, nonce: &Block, from: Option<&[u8]>, to: &mut [u8]) {
            // SAFETY: as above.
            unsafe { State::<$pair>::new([key, nonce]).xor_key_stream(from, to) }
        }

        Aegis { tag, mac, xor_key_stream, decrypt_and_mac: $decrypt_and_mac }
    }};
}

static AVX2: Aegis = kernel!([__m256i; 2], "avx2,vaes", in_two_passes);
static AVX512: Aegis = kernel!(__m512i, "avx2,vaes,avx512f,avx512bw", in_one_pass);

#[target_feature(enable = "avx2,vaes")]
fn in_two_passes(keys: [Keyed<'_>; 2], head: &[u8], from: &[u8], to: &mut [u8]) -> Block {
    AVX2.xor_key_stream(keys[0][0], keys[0][1], Some(from), to);
    AVX2.mac(keys[1][0], keys[1][1], head, to)
}

/// Each update waits for the last, so two states take little longer than one. Only AVX-512 has the registers for both.
#[target_feature(enable = "avx2,vaes,avx512f,avx512bw")]
fn in_one_pass(keys: [Keyed<'_>; 2], head: &[u8], from: &[u8], to: &mut [u8]) -> Block {
    if head.len() >= RATE || !head.len().is_multiple_of(8) {
        return in_two_passes(keys, head, from, to);
    }
    // Each of the MAC's inputs is the last `words` of one part of the text, and the start of the next.
    let (words, len) = (head.len() as i64 / 8, head.len() + from.len());
    let counting = _mm512_setr_epi64(0, 1, 2, 3, 4, 5, 6, 7);
    let places = _mm512_add_epi64(counting, _mm512_set1_epi64(8 - words));
    let ((blocks, tail), (from, last)) = (to.as_chunks_mut::<RATE>(), from.as_chunks::<RATE>());
    // SAFETY: this function enables what the pair needs.
    unsafe {
        let [mut stream, mut mac] = State::<__m512i>::new_all(keys);
        let to_end = _mm512_add_epi64(counting, _mm512_set1_epi64(words));
        let mut before = _mm512_permutexvar_epi64(to_end, __m512i::load_part(head));
        for (to, from) in blocks.iter_mut().zip(from) {
            let text = __m512i::load(from).xor(stream.next_key_stream());
            *to = text.bytes();
            mac.update(_mm512_permutex2var_epi64(before, places, text));
            before = text;
        }
        let text = __m512i::load_part(last).xor(stream.next_key_stream());
        let text = _mm512_maskz_mov_epi8(first_bytes(last.len()), text);
        text.store_part(tail);
        let left = head.len() + last.len();
        if left > 0 {
            mac.update(_mm512_permutex2var_epi64(before, places, text));
        }
        if left > RATE {
            mac.update(_mm512_permutex2var_epi64(text, places, _mm512_setzero_si512()));
        }
        mac.finish_mac(len)
    }
}

/// Two of the algorithm's blocks, each with both lanes.
///
/// # Safety
/// Every method, and every method of [`State`], needs the instruction set of its type.
trait Pair: Copy {
    unsafe fn join(halves: [__m256i; 2]) -> Self;
    unsafe fn halves(self) -> [__m256i; 2];
    unsafe fn swap(self) -> Self;
    unsafe fn xor(self, other: Self) -> Self;
    unsafe fn and(self, other: Self) -> Self;
    unsafe fn round(self, key: Self) -> Self;
    unsafe fn load(bytes: &[u8; RATE]) -> Self;
    unsafe fn bytes(self) -> [u8; RATE];
    /// Of fewer than [`RATE`] bytes, and then zeros.
    unsafe fn load_part(bytes: &[u8]) -> Self;
    unsafe fn store_part(self, bytes: &mut [u8]);
}

/// Pair `i` has the blocks `i` and `i + 4`.
#[derive(Clone, Copy)]
struct State<P>([P; 4]);

impl<P: Pair> State<P> {
    #[inline(always)]
    unsafe fn new(keyed: Keyed<'_>) -> Self {
        // SAFETY: the caller vouches for the instruction set.
        unsafe { Self::new_all([keyed])[0] }
    }

    #[inline(always)]
    unsafe fn new_all<const N: usize>(keys: [Keyed<'_>; N]) -> [Self; N] {
        // SAFETY: as above, and any bytes are valid for a register.
        unsafe {
            let both = |it: &Block| transmute::<[Block; 2], __m256i>([*it; 2]);
            let (c0, c1) = (both(&C0), both(&C1));
            let mut inputs = [P::join([c0; 2]); N];
            let mut states = [Self([inputs[0]; 4]); N];
            for index in 0..N {
                let [key, nonce] = [both(keys[index][0]), both(keys[index][1])];
                let last = P::join([c1, xor(key, c0)]);
                let third = P::join([c0, xor(key, c1)]);
                states[index] = Self([P::join([xor(key, nonce); 2]), last, third, last]);
                inputs[index] = P::join([nonce, key]);
            }
            // Each lane's number, and the last lane's.
            let context = P::join([_mm256_setr_epi64x(0x100, 0, 0x101, 0); 2]);
            for _ in 0..10 {
                for (state, &input) in states.iter_mut().zip(&inputs) {
                    state.0[3] = state.0[3].xor(context);
                    state.update(input);
                }
            }
            states
        }
    }

    #[inline(always)]
    unsafe fn tag(mut self, bytes: &[u8]) -> Block {
        // SAFETY: the caller vouches for the instruction set.
        unsafe {
            self.absorb(bytes);
            let bits = 8 * bytes.len() as i64;
            let lanes = self.finish(_mm256_setr_epi64x(bits, 0, bits, 0), _mm256_set1_epi8(-1));
            first_lane(xor(lanes, _mm256_permute2x128_si256::<1>(lanes, lanes)))
        }
    }

    #[inline(always)]
    unsafe fn mac(keyed: Keyed<'_>, head: &[u8], rest: &[u8]) -> Block {
        let len = head.len() + rest.len();
        let (head, end) = head.split_at(head.len() / RATE * RATE);
        let (start, rest) = rest.split_at(rest.len().min(RATE - end.len()));
        let mut joined = [0; RATE];
        joined[..end.len()].copy_from_slice(end);
        joined[end.len()..][..start.len()].copy_from_slice(start);
        // SAFETY: the caller vouches for the instruction set.
        unsafe {
            let mut state = Self::new(keyed);
            state.absorb(head);
            if end.len() + start.len() > 0 {
                state.update(P::load(&joined));
            }
            state.absorb(rest);
            state.finish_mac(len)
        }
    }

    #[inline(always)]
    unsafe fn xor_key_stream(mut self, from: Option<&[u8]>, to: &mut [u8]) {
        let (blocks, tail) = to.as_chunks_mut::<RATE>();
        // SAFETY: the caller vouches for the instruction set.
        unsafe {
            let last = match from.map(<[u8]>::as_chunks::<RATE>) {
                Some((from, last)) => {
                    for (to, from) in blocks.iter_mut().zip(from) {
                        *to = P::load(from).xor(self.next_key_stream()).bytes();
                    }
                    P::load_part(last)
                }
                None => {
                    for block in blocks {
                        *block = P::load(block).xor(self.next_key_stream()).bytes();
                    }
                    P::load_part(tail)
                }
            };
            last.xor(self.next_key_stream()).store_part(tail);
        }
    }

    /// A round only adds its key. So the input goes there, and no block waits for an XOR and then a round of itself.
    #[inline(always)]
    unsafe fn update(&mut self, input: P) {
        let [a, b, c, d] = self.0;
        // SAFETY: the caller vouches for the instruction set.
        self.0 = unsafe { [d.swap().round(input).xor(a), a.round(b), b.round(c), c.round(d)] };
    }

    #[inline(always)]
    unsafe fn absorb(&mut self, bytes: &[u8]) {
        let (blocks, tail) = bytes.as_chunks::<RATE>();
        // SAFETY: the caller vouches for the instruction set.
        unsafe {
            for block in blocks {
                self.update(P::load(block));
            }
            if !tail.is_empty() {
                self.update(P::load_part(tail));
            }
        }
    }

    /// It includes the update with zeros.
    #[inline(always)]
    unsafe fn next_key_stream(&mut self) -> P {
        let [a, b, c, d] = self.0;
        // SAFETY: the caller vouches for the instruction set.
        unsafe {
            self.0 = [d.swap().round(a), a.round(b), b.round(c), c.round(d)];
            c.swap().xor(b).xor(c.and(d))
        }
    }

    /// The MAC of the `len` bytes that it has absorbed.
    #[inline(always)]
    unsafe fn finish_mac(&mut self, len: usize) -> Block {
        let bits = 8 * len as i64;
        // SAFETY: the caller vouches for the instruction set.
        unsafe {
            let sizes = _mm256_setr_epi64x(bits, TAG_BITS, bits, TAG_BITS);
            let lanes = self.finish(sizes, _mm256_set1_epi8(-1));
            // The first lane absorbs the tags of both.
            let first = _mm256_setr_epi64x(-1, -1, 0, 0);
            let second = _mm256_permute2x128_si256::<0x81>(lanes, lanes);
            self.update(P::join([_mm256_and_si256(lanes, first), second]));
            first_lane(self.finish(_mm256_setr_epi64x(LANES, TAG_BITS, 0, 0), first))
        }
    }

    /// The tag of each lane. Only the lanes in `mask` take in the `sizes`.
    #[inline(always)]
    unsafe fn finish(&mut self, sizes: __m256i, mask: __m256i) -> __m256i {
        // SAFETY: the caller vouches for the instruction set.
        unsafe {
            let input = P::join([_mm256_and_si256(xor(self.0[2].halves()[0], sizes), mask); 2]);
            for _ in 0..7 {
                self.update(input);
            }
            let [a, b, c, d] = self.0;
            let [low, high] = a.xor(b).xor(c).halves();
            xor(xor(low, high), d.halves()[0])
        }
    }
}

/// Implements [`Pair`] from the methods' bodies, which are all inlined and unsafe.
macro_rules! pair {
    ($type:ty: $(fn $name:ident $parameters:tt $(-> $result:ty)? $body:block)*) => {
        impl Pair for $type {$(
            #[inline(always)]
            #[allow(unused_unsafe, reason = "some only move registers")]
            unsafe fn $name $parameters $(-> $result)? {
                // SAFETY: the caller vouches for the instruction set. Any bytes are valid for a register, and a mask keeps
                // each access within its slice.
                unsafe { $body }
            }
        )*}
    };
}

pair! { [__m256i; 2]:
    fn join(halves: [__m256i; 2]) -> Self { halves }
    fn halves(self) -> [__m256i; 2] { self }
    fn swap(self) -> Self { [self[1], self[0]] }
    fn xor(self, other: Self) -> Self { [xor(self[0], other[0]), xor(self[1], other[1])] }
    fn and(self, other: Self) -> Self {
        [_mm256_and_si256(self[0], other[0]), _mm256_and_si256(self[1], other[1])]
    }
    fn round(self, key: Self) -> Self {
        [_mm256_aesenc_epi128(self[0], key[0]), _mm256_aesenc_epi128(self[1], key[1])]
    }
    fn load(bytes: &[u8; RATE]) -> Self { transmute(*bytes) }
    fn bytes(self) -> [u8; RATE] { transmute(self) }
    fn load_part(bytes: &[u8]) -> Self { Self::load(&padded(bytes)) }
    fn store_part(self, bytes: &mut [u8]) { bytes.copy_from_slice(&self.bytes()[..bytes.len()]) }
}

pair! { __m512i:
    fn join(halves: [__m256i; 2]) -> Self {
        _mm512_inserti64x4::<1>(_mm512_castsi256_si512(halves[0]), halves[1])
    }
    fn halves(self) -> [__m256i; 2] {
        [_mm512_castsi512_si256(self), _mm512_extracti64x4_epi64::<1>(self)]
    }
    fn swap(self) -> Self { _mm512_shuffle_i64x2::<0b01_00_11_10>(self, self) }
    fn xor(self, other: Self) -> Self { _mm512_xor_si512(self, other) }
    fn and(self, other: Self) -> Self { _mm512_and_si512(self, other) }
    fn round(self, key: Self) -> Self { _mm512_aesenc_epi128(self, key) }
    fn load(bytes: &[u8; RATE]) -> Self { transmute(*bytes) }
    fn bytes(self) -> [u8; RATE] { transmute(self) }
    fn load_part(bytes: &[u8]) -> Self {
        _mm512_maskz_loadu_epi8(first_bytes(bytes.len()), bytes.as_ptr().cast())
    }
    fn store_part(self, bytes: &mut [u8]) {
        _mm512_mask_storeu_epi8(bytes.as_mut_ptr().cast(), first_bytes(bytes.len()), self)
    }
}

/// The mask of so many bytes, and never of more.
#[inline(always)]
fn first_bytes(count: usize) -> u64 {
    (1 << (count % RATE)) - 1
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
fn first_lane(lanes: __m256i) -> Block {
    // SAFETY: any bytes are valid for both types.
    unsafe { transmute::<__m256i, [Block; 2]>(lanes)[0] }
}
