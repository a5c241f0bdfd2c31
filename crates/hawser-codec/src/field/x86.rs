//! The x86-64 kernels: GFNI at two widths, and AVX2 table look-ups for older processors.

use std::arch::x86_64::*;

use super::vector::{self, Vector};
use super::{Kernel, NIBBLE_PRODUCTS, Term, coefficients};

/// The kernels that this processor supports, fastest first.
pub(super) fn kernels() -> impl Iterator<Item = Kernel> {
    let has_gfni = is_x86_feature_detected!("gfni");
    let has_avx2 = is_x86_feature_detected!("avx2");
    let has_avx512 = is_x86_feature_detected!("avx512f")
        && is_x86_feature_detected!("avx512bw")
        && is_x86_feature_detected!("avx512dq");
    [
        (has_gfni && has_avx512).then_some(Kernel {
            name: "gfni-avx512",
            run: gfni_avx512,
            run_many: gfni_avx512_many,
            coefficients: avx512_coefficients,
        }),
        (has_gfni && has_avx2).then_some(Kernel {
            name: "gfni-avx2",
            run: gfni_avx2,
            run_many: gfni_avx2_many,
            coefficients: avx2_coefficients,
        }),
        has_avx2.then_some(Kernel {
            name: "avx2",
            run: avx2,
            run_many: avx2_many,
            coefficients: avx2_coefficients,
        }),
    ]
    .into_iter()
    .flatten()
}

/// 24 of the 32 registers hold 1,536 bytes: any symbol that fits an Ethernet frame, in one pass.
#[target_feature(enable = "gfni,avx512f,avx512bw")]
fn gfni_avx512(sum: &mut [u8], terms: &[Term<'_>]) {
    // SAFETY: this function enables what `Gfni512` needs.
    unsafe { vector::add_terms::<Gfni512, 64, 24>(sum, terms) }
}

#[target_feature(enable = "gfni,avx512f,avx512bw")]
fn gfni_avx512_many(sums: &mut [&mut [u8]], terms: &[&[u8]], factors: &[u8]) {
    // SAFETY: as above.
    unsafe { vector::add_to_sums::<Gfni512, 64, 10>(sums, terms, factors) }
}

#[target_feature(enable = "gfni,avx2")]
fn gfni_avx2(sum: &mut [u8], terms: &[Term<'_>]) {
    // SAFETY: this function enables what `Avx2<Multiply>` needs.
    unsafe { vector::add_terms::<Avx2<Multiply>, 32, 14>(sum, terms) }
}

#[target_feature(enable = "gfni,avx2")]
fn gfni_avx2_many(sums: &mut [&mut [u8]], terms: &[&[u8]], factors: &[u8]) {
    // SAFETY: as above.
    unsafe { vector::add_to_sums::<Avx2<Multiply>, 32, 10>(sums, terms, factors) }
}

#[target_feature(enable = "avx2")]
fn avx2(sum: &mut [u8], terms: &[Term<'_>]) {
    // SAFETY: this function enables what `Avx2<Shuffle>` needs.
    unsafe { vector::add_terms::<Avx2<Shuffle>, 32, 10>(sum, terms) }
}

#[target_feature(enable = "avx2")]
fn avx2_many(sums: &mut [&mut [u8]], terms: &[&[u8]], factors: &[u8]) {
    // SAFETY: as above.
    unsafe { vector::add_to_sums::<Avx2<Shuffle>, 32, 10>(sums, terms, factors) }
}

#[target_feature(enable = "avx512f,avx512bw,avx512dq")]
fn avx512_coefficients(seed: u16, numbers: &[u64], factors: &mut [u8]) {
    coefficients(seed, numbers, factors);
}

#[target_feature(enable = "avx2")]
fn avx2_coefficients(seed: u16, numbers: &[u64], factors: &mut [u8]) {
    coefficients(seed, numbers, factors);
}

#[derive(Clone, Copy)]
struct Gfni512(__m512i);

impl Vector<64> for Gfni512 {
    type Factor = __m512i;
    type Operand = Self;

    #[inline(always)]
    unsafe fn factor(element: u8) -> __m512i {
        // SAFETY: the caller vouches for AVX-512.
        unsafe { _mm512_set1_epi8(element as i8) }
    }

    #[inline(always)]
    unsafe fn load(bytes: &[u8; 64]) -> Self {
        // SAFETY: as above, and the array is one vector long.
        Self(unsafe { _mm512_loadu_si512(bytes.as_ptr().cast()) })
    }

    #[inline(always)]
    unsafe fn store(self, bytes: &mut [u8; 64]) {
        // SAFETY: as for `load`.
        unsafe { _mm512_storeu_si512(bytes.as_mut_ptr().cast(), self.0) }
    }

    #[inline(always)]
    unsafe fn and(self, mask: Self) -> Self {
        // SAFETY: the caller vouches for AVX-512.
        Self(unsafe { _mm512_and_si512(self.0, mask.0) })
    }

    #[inline(always)]
    unsafe fn add(self, other: Self) -> Self {
        // SAFETY: the caller vouches for AVX-512.
        Self(unsafe { _mm512_xor_si512(self.0, other.0) })
    }

    #[inline(always)]
    unsafe fn operand(self) -> Self {
        self
    }

    #[inline(always)]
    unsafe fn product(operand: Self, factor: __m512i) -> Self {
        // SAFETY: the caller vouches for AVX-512 and GFNI.
        Self(unsafe { _mm512_gf2p8mul_epi8(operand.0, factor) })
    }
}

/// 32 bytes, multiplied in the manner of `M`.
#[derive(Clone, Copy)]
struct Avx2<M>(__m256i, std::marker::PhantomData<M>);

impl<M> Avx2<M> {
    #[inline(always)]
    fn new(vector: __m256i) -> Self {
        Self(vector, std::marker::PhantomData)
    }
}

impl<M: Multiplier> Vector<32> for Avx2<M> {
    type Factor = M;
    type Operand = M::Operand;

    #[inline(always)]
    unsafe fn factor(element: u8) -> M {
        // SAFETY: the caller vouches for what `M` needs.
        unsafe { M::new(element) }
    }

    #[inline(always)]
    unsafe fn load(bytes: &[u8; 32]) -> Self {
        // SAFETY: the caller vouches for AVX2, and the array is one vector long.
        Self::new(unsafe { _mm256_loadu_si256(bytes.as_ptr().cast()) })
    }

    #[inline(always)]
    unsafe fn store(self, bytes: &mut [u8; 32]) {
        // SAFETY: as for `load`.
        unsafe { _mm256_storeu_si256(bytes.as_mut_ptr().cast(), self.0) }
    }

    #[inline(always)]
    unsafe fn and(self, mask: Self) -> Self {
        // SAFETY: the caller vouches for AVX2.
        Self::new(unsafe { _mm256_and_si256(self.0, mask.0) })
    }

    #[inline(always)]
    unsafe fn add(self, other: Self) -> Self {
        // SAFETY: the caller vouches for AVX2.
        Self::new(unsafe { _mm256_xor_si256(self.0, other.0) })
    }

    #[inline(always)]
    unsafe fn operand(self) -> M::Operand {
        // SAFETY: the caller vouches for what `M` needs.
        unsafe { M::operand(self.0) }
    }

    #[inline(always)]
    unsafe fn product(operand: M::Operand, factor: M) -> Self {
        // SAFETY: the caller vouches for what `M` needs.
        Self::new(unsafe { factor.times(operand) })
    }
}

/// A factor for 32 bytes. The methods need AVX2, and whatever else the implementation names.
trait Multiplier: Copy {
    type Operand: Copy;

    unsafe fn new(element: u8) -> Self;
    unsafe fn operand(vector: __m256i) -> Self::Operand;
    unsafe fn times(self, operand: Self::Operand) -> __m256i;
}

/// Multiplies with GFNI's instruction.
#[derive(Clone, Copy)]
struct Multiply(__m256i);

impl Multiplier for Multiply {
    type Operand = __m256i;

    #[inline(always)]
    unsafe fn operand(vector: __m256i) -> __m256i {
        vector
    }

    #[inline(always)]
    unsafe fn new(element: u8) -> Self {
        // SAFETY: the caller vouches for AVX2.
        Self(unsafe { _mm256_set1_epi8(element as i8) })
    }

    #[inline(always)]
    unsafe fn times(self, vector: __m256i) -> __m256i {
        // SAFETY: the caller vouches for AVX2 and GFNI.
        unsafe { _mm256_gf2p8mul_epi8(vector, self.0) }
    }
}

/// Multiplies by looking up each half of each byte in a table of sixteen products.
#[derive(Clone, Copy)]
struct Shuffle {
    low: __m256i,
    high: __m256i,
}

impl Multiplier for Shuffle {
    /// The low and the high half of each byte.
    type Operand = [__m256i; 2];

    #[inline(always)]
    unsafe fn operand(vector: __m256i) -> [__m256i; 2] {
        // SAFETY: the caller vouches for AVX2.
        unsafe {
            let nibble = _mm256_set1_epi8(15);
            [
                _mm256_and_si256(vector, nibble),
                _mm256_and_si256(_mm256_srli_epi16::<4>(vector), nibble),
            ]
        }
    }

    #[inline(always)]
    unsafe fn new(element: u8) -> Self {
        let [low, high] = &NIBBLE_PRODUCTS[usize::from(element)];
        // SAFETY: the caller vouches for AVX2, and each table is sixteen bytes long.
        unsafe {
            Self {
                low: _mm256_broadcastsi128_si256(_mm_loadu_si128(low.as_ptr().cast())),
                high: _mm256_broadcastsi128_si256(_mm_loadu_si128(high.as_ptr().cast())),
            }
        }
    }

    #[inline(always)]
    unsafe fn times(self, [low, high]: [__m256i; 2]) -> __m256i {
        // SAFETY: the caller vouches for AVX2.
        unsafe {
            _mm256_xor_si256(
                _mm256_shuffle_epi8(self.low, low),
                _mm256_shuffle_epi8(self.high, high),
            )
        }
    }
}
