//! The 64-bit Arm kernel, which looks up each half of each byte in a table of sixteen products.

use std::arch::aarch64::*;

use super::vector::{self, Vector};
use super::{Kernel, NIBBLE_PRODUCTS, Term};

/// The kernel, if this processor can run it.
pub(super) fn kernel() -> Option<Kernel> {
    std::arch::is_aarch64_feature_detected!("neon").then_some(Kernel {
        name: "neon",
        run: neon,
        run_many: neon_many,
        coefficients: super::coefficients,
    })
}

#[target_feature(enable = "neon")]
fn neon(sum: &mut [u8], terms: &[Term<'_>]) {
    // SAFETY: this function enables what `Neon` needs.
    unsafe { vector::add_terms::<Neon, 16, 16>(sum, terms) }
}

#[target_feature(enable = "neon")]
fn neon_many(sums: &mut [&mut [u8]], terms: &[&[u8]], factors: &[u8]) {
    // SAFETY: as above.
    unsafe { vector::add_to_sums::<Neon, 16, 20>(sums, terms, factors) }
}

#[derive(Clone, Copy)]
struct Neon(uint8x16_t);

impl Vector<16> for Neon {
    type Factor = [Self; 2];
    /// The low and the high half of each byte.
    type Operand = [Self; 2];

    #[inline(always)]
    unsafe fn factor(element: u8) -> [Self; 2] {
        let [low, high] = &NIBBLE_PRODUCTS[usize::from(element)];
        // SAFETY: the caller vouches for NEON.
        unsafe { [Self::load(low), Self::load(high)] }
    }

    #[inline(always)]
    unsafe fn load(bytes: &[u8; 16]) -> Self {
        // SAFETY: as above, and the array is one vector long.
        Self(unsafe { vld1q_u8(bytes.as_ptr()) })
    }

    #[inline(always)]
    unsafe fn store(self, bytes: &mut [u8; 16]) {
        // SAFETY: as for `load`.
        unsafe { vst1q_u8(bytes.as_mut_ptr(), self.0) }
    }

    #[inline(always)]
    unsafe fn and(self, mask: Self) -> Self {
        // SAFETY: the caller vouches for NEON.
        Self(unsafe { vandq_u8(self.0, mask.0) })
    }

    #[inline(always)]
    unsafe fn add(self, other: Self) -> Self {
        // SAFETY: the caller vouches for NEON.
        Self(unsafe { veorq_u8(self.0, other.0) })
    }

    #[inline(always)]
    unsafe fn operand(self) -> [Self; 2] {
        // SAFETY: the caller vouches for NEON.
        unsafe { [Self(vandq_u8(self.0, vdupq_n_u8(15))), Self(vshrq_n_u8::<4>(self.0))] }
    }

    #[inline(always)]
    unsafe fn product(operand: [Self; 2], [low, high]: [Self; 2]) -> Self {
        // SAFETY: the caller vouches for NEON.
        unsafe { Self(veorq_u8(vqtbl1q_u8(low.0, operand[0].0), vqtbl1q_u8(high.0, operand[1].0))) }
    }
}
