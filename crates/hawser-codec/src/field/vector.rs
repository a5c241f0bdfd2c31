//! The dot product, written once for every width of vector.
//!
//! A block of the sum stays in registers while all the terms are added to it, so each byte of a
//! term is loaded once, and nothing is stored until the end. Every load and store goes through a
//! bounds-checked slice; the compiler removes nearly all of those checks.

use arrayvec::ArrayVec;

use super::{Term, scalar};
use crate::prefetch;

/// The terms that [`add_to_sums`] prepares at a time. Their blocks must fit the L1 cache.
const PASS: usize = 24;
/// It fetches so many sums ahead.
const AHEAD: usize = 2;

/// The operations of one instruction set on vectors of `W` bytes.
///
/// # Safety
/// Every method, and every function here that takes `V`, needs that instruction set.
pub(super) trait Vector<const W: usize>: Copy {
    /// An element of the field, made ready to multiply by.
    type Factor: Copy;
    /// A vector, made ready to be multiplied.
    type Operand: Copy;

    unsafe fn factor(element: u8) -> Self::Factor;
    unsafe fn load(bytes: &[u8; W]) -> Self;
    unsafe fn store(self, bytes: &mut [u8; W]);
    unsafe fn and(self, mask: Self) -> Self;
    unsafe fn add(self, other: Self) -> Self;
    unsafe fn operand(self) -> Self::Operand;
    unsafe fn product(operand: Self::Operand, factor: Self::Factor) -> Self;

    #[inline(always)]
    unsafe fn mul(self, factor: Self::Factor) -> Self {
        // SAFETY: the caller vouches for the instruction set.
        unsafe { Self::product(self.operand(), factor) }
    }
}

/// Adds `terms` to `sum`, keeping `N` vectors of it in registers at a time.
#[inline(always)]
pub(super) unsafe fn add_terms<V: Vector<W>, const W: usize, const N: usize>(
    sum: &mut [u8],
    terms: &[Term<'_>],
) {
    // SAFETY: the caller vouches for the instruction set.
    unsafe {
        // These go first because they touch every term, which starts all the fetches at once.
        add_tails::<V, W>(sum, terms);
        let (vectors, _) = sum.as_chunks_mut::<W>();
        if let &[(factor, bytes)] = terms {
            let factor = V::factor(factor);
            for (sum, bytes) in vectors.iter_mut().zip(bytes.as_chunks().0) {
                V::load(sum).add(V::load(bytes).mul(factor)).store(sum);
            }
        } else {
            for (index, block) in vectors.chunks_mut(N).enumerate() {
                add_block::<V, W, N>(block, index * N, terms);
            }
        }
    }
}

/// Adds the whole vectors of each term, from its `skip`th on, to at most `N` vectors of the sum.
#[inline(always)]
unsafe fn add_block<V: Vector<W>, const W: usize, const N: usize>(
    sum: &mut [[u8; W]],
    skip: usize,
    terms: &[Term<'_>],
) {
    // SAFETY: the caller vouches for the instruction set.
    unsafe {
        // Both loops over `totals` run its full, constant length. That is what lets the compiler
        // unroll them and give each total a register.
        let mut totals = [V::load(&[0; W]); N];
        for &(factor, bytes) in terms {
            let factor = V::factor(factor);
            let vectors = bytes.as_chunks::<W>().0.get(skip..).unwrap_or_default();
            for (index, total) in totals.iter_mut().enumerate() {
                if let Some(bytes) = vectors.get(index) {
                    *total = total.add(V::load(bytes).mul(factor));
                }
            }
        }
        for (index, total) in totals.iter().enumerate() {
            if let Some(sum) = sum.get_mut(index) {
                V::load(sum).add(*total).store(sum);
            }
        }
    }
}

/// See [`Kernel::add_to_sums`](super::Kernel::add_to_sums). It takes a block of `N` vectors from a few terms,
/// prepares those once, and then adds them to every sum.
#[inline(always)]
pub(super) unsafe fn add_to_sums<V: Vector<W>, const W: usize, const N: usize>(
    sums: &mut [&mut [u8]],
    terms: &[&[u8]],
    factors: &[u8],
) {
    let len = terms.iter().fold(0, |most, term| term.len().max(most));
    let (count, block_len) = (sums.len(), N * W);
    // SAFETY: the caller vouches for the instruction set.
    unsafe {
        sums.iter().take(AHEAD).for_each(|sum| prefetch(&sum[..len]));
        let mut blocks = ArrayVec::<[V::Operand; N], PASS>::new();
        for _ in 0..terms.len().min(PASS) {
            blocks.push([V::load(&[0; W]).operand(); N]);
        }
        for start in (0..len).step_by(block_len) {
            for first in (0..terms.len()).step_by(PASS) {
                for (block, term) in blocks.iter_mut().zip(&terms[first..]) {
                    prepare::<V, W, N>(block, term.get(start..).unwrap_or_default());
                }
                for (index, factors) in (0..count).zip(factors.chunks(terms.len())) {
                    if let Some(later) = sums.get(index + AHEAD).filter(|_| start + first == 0) {
                        prefetch(&later[..len]);
                    }
                    let sum = &mut sums[index];
                    let mut totals = [V::load(&[0; W]); N];
                    for (block, &factor) in blocks.iter().zip(&factors[first..]) {
                        let factor = V::factor(factor);
                        for (total, &operand) in totals.iter_mut().zip(block) {
                            *total = total.add(V::product(operand, factor));
                        }
                    }
                    let (sum, _) = sum[start..].as_chunks_mut::<W>();
                    for (index, total) in totals.iter().enumerate() {
                        if let Some(sum) = sum.get_mut(index) {
                            V::load(sum).add(*total).store(sum);
                        }
                    }
                }
            }
        }
    }
}

/// Fills `block` from the start of `bytes`, which count as padded with zeros.
#[inline(always)]
unsafe fn prepare<V: Vector<W>, const W: usize, const N: usize>(
    block: &mut [V::Operand; N],
    bytes: &[u8],
) {
    let (vectors, tail) = bytes.as_chunks::<W>();
    // SAFETY: the caller vouches for the instruction set.
    unsafe {
        for (index, operand) in block.iter_mut().enumerate() {
            *operand = V::load(vectors.get(index).unwrap_or(&[0; W])).operand();
        }
        if let Some(operand) = block.get_mut(vectors.len()) {
            let mut padded = [0; W];
            padded[..tail.len()].copy_from_slice(tail);
            *operand = V::load(&padded).operand();
        }
    }
}

/// Adds what follows each term's last whole vector, by loading its last `W` bytes and masking off
/// those already added.
#[inline(always)]
unsafe fn add_tails<V: Vector<W>, const W: usize>(sum: &mut [u8], terms: &[Term<'_>]) {
    // SAFETY: the caller vouches for the instruction set.
    unsafe {
        // Most terms end where the sum does. Their tails are added in a register, because adding
        // each to the sum in memory would wait for the previous store.
        let mut shared = V::load(&[0; W]);
        for &(factor, bytes) in terms {
            let len = bytes.len().min(sum.len());
            let Some(end) = bytes[..len].last_chunk() else {
                scalar(sum, &[(factor, bytes)]);
                continue;
            };
            let product = V::load(end).mul(V::factor(factor));
            if len == sum.len() {
                shared = shared.add(product);
            } else {
                add_tail(&mut sum[..len], product);
            }
        }
        add_tail(sum, shared);
    }
}

/// Adds `end`, which lines up with the last `W` bytes of `sum`, past its last whole vector.
#[inline(always)]
unsafe fn add_tail<V: Vector<W>, const W: usize>(sum: &mut [u8], end: V) {
    static MASKS: [[u8; 64]; 2] = [[0; 64], [0xFF; 64]];
    let tail_len = sum.len() % W;
    let mask = MASKS.as_flattened()[..64 + tail_len].last_chunk();
    if let (Some(sum), Some(mask), 1..) = (sum.last_chunk_mut(), mask, tail_len) {
        // SAFETY: the caller vouches for the instruction set.
        unsafe { V::load(sum).add(end.and(V::load(mask))).store(sum) }
    }
}
