//! Arithmetic in GF(256), on single bytes and on whole symbols.
//!
//! The polynomial is x⁸ + x⁴ + x³ + x + 1 (`0x11B`), because that is the one that x86 multiplies
//! by in a single instruction. Addition and subtraction are both XOR.

// Vector loads and calls to functions with target features need `unsafe`.
#![allow(unsafe_code)]

#[cfg(target_arch = "aarch64")]
mod neon;
#[cfg(any(target_arch = "x86_64", target_arch = "aarch64"))]
mod vector;
#[cfg(target_arch = "x86_64")]
mod x86;

use std::sync::LazyLock;

use crate::coefficient;

/// A factor, and the bytes that it multiplies.
pub type Term<'a> = (u8, &'a [u8]);

/// Terms passed to a kernel in one call. A kernel may read them more than once, so a batch of
/// full-sized symbols should about fit the L1 cache.
const BATCH: usize = 32;

/// Adds the sum of `terms` to `sum`. Shorter terms count as padded with zeros; longer ones are cut.
pub fn add_terms<'a>(sum: &mut [u8], terms: impl IntoIterator<Item = Term<'a>>) {
    let kernel = Kernel::best();
    let mut batch: [Term<'a>; BATCH] = [(0, &[]); BATCH];
    let mut len = 0;
    terms.into_iter().for_each(|term| {
        batch[len] = term;
        if crate::trial(14) { crate::prefetch::far(term.1); }
        len += 1;
        if len == BATCH {
            kernel.add_terms(sum, &batch);
            len = 0;
        }
    });
    kernel.add_terms(sum, &batch[..len]);
}

/// Adds `factor` times `bytes` to `sum`, as far as the shorter of the two reaches.
pub fn add_multiple(sum: &mut [u8], factor: u8, bytes: &[u8]) {
    Kernel::best().add_terms(sum, &[(factor, bytes)]);
}

/// The product of two elements.
#[inline]
pub fn mul(a: u8, b: u8) -> u8 {
    let [low, high] = &NIBBLE_PRODUCTS[usize::from(a)];
    low[usize::from(b & 15)] ^ high[usize::from(b >> 4)]
}

/// The element whose product with `a` is one.
///
/// # Panics
/// If `a` is zero.
#[inline]
pub fn inverse(a: u8) -> u8 {
    assert_ne!(a, 0, "zero has no inverse");
    INVERSES[usize::from(a)]
}

type AddToSums = unsafe fn(&mut [&mut [u8]], &[&[u8]], &[u8]);

/// One implementation of the dot product. Only kernels that this processor supports can be
/// obtained.
#[derive(Clone, Copy, Debug)]
pub struct Kernel {
    name: &'static str,
    run: unsafe fn(&mut [u8], &[Term<'_>]),
    run_many: AddToSums,
    coefficients: unsafe fn(u16, &[u64], &mut [u8]),
}

impl Kernel {
    /// The portable kernel. Tests compare the vector kernels with it.
    pub const SCALAR: Self =
        Self { name: "scalar", run: scalar, run_many: scalar_many, coefficients };

    /// The kernels that this processor supports, fastest first.
    pub fn available() -> impl Iterator<Item = Self> {
        let kernels = std::iter::empty();
        #[cfg(target_arch = "x86_64")]
        let kernels = kernels.chain(x86::kernels());
        #[cfg(target_arch = "aarch64")]
        let kernels = kernels.chain(neon::kernel());
        kernels.chain([Self::SCALAR])
    }

    /// The kernel that the codec uses.
    #[inline]
    pub fn best() -> Self {
        static BEST: LazyLock<Kernel> =
            LazyLock::new(|| Kernel::available().next().unwrap_or(Kernel::SCALAR));
        *BEST
    }

    /// A short name, such as `gfni-avx512`.
    pub fn name(self) -> &'static str {
        self.name
    }

    /// As [`add_terms`], with this kernel.
    #[inline]
    pub fn add_terms(self, sum: &mut [u8], terms: &[Term<'_>]) {
        // SAFETY: `run` needs only its processor features, and a `Kernel` is handed out only
        // after they have been detected.
        unsafe { (self.run)(sum, terms) }
    }

    /// Writes the [`coefficient`] of each of `numbers` for `seed`.
    pub(crate) fn write_coefficients(self, seed: u16, numbers: &[u64], factors: &mut [u8]) {
        // SAFETY: as for `add_terms`.
        unsafe { (self.coefficients)(seed, numbers, factors) }
    }

    /// Adds multiples of the same `terms` to many sums, and fetches each term only once. `factors` has the
    /// first sum's factor for each term, then the second's, and so on. Each sum is a whole number of cache
    /// lines, and no shorter than any term.
    pub(crate) fn add_to_sums(self, sums: &mut [&mut [u8]], terms: &[&[u8]], factors: &[u8]) {
        if !sums.is_empty() && !factors.is_empty() {
            // SAFETY: as for `add_terms`.
            unsafe { (self.run_many)(sums, terms, factors) }
        }
    }
}

/// The compiler makes vector code of this, with the instructions of the function that it is inlined in.
#[inline(always)]
fn coefficients(seed: u16, numbers: &[u64], factors: &mut [u8]) {
    for (factor, &number) in factors.iter_mut().zip(numbers) {
        *factor = coefficient(seed, number);
    }
}

fn scalar_many(sums: &mut [&mut [u8]], terms: &[&[u8]], factors: &[u8]) {
    for (sum, factors) in sums.iter_mut().zip(factors.chunks(terms.len())) {
        factors.iter().zip(terms).for_each(|(&factor, term)| scalar(sum, &[(factor, term)]));
    }
}

fn scalar(sum: &mut [u8], terms: &[Term<'_>]) {
    for &(factor, bytes) in terms {
        for (sum, &byte) in sum.iter_mut().zip(bytes) {
            *sum ^= mul(factor, byte);
        }
    }
}

/// For each factor, its products with the sixteen low nibbles and the sixteen high ones.
static NIBBLE_PRODUCTS: [[[u8; 16]; 2]; 256] = {
    let mut table = [[[0; 16]; 2]; 256];
    let mut entry = 0;
    while entry < 256 * 16 {
        let (factor, nibble) = (entry / 16, entry % 16);
        table[factor][0][nibble] = long_multiply(factor as u8, nibble as u8);
        table[factor][1][nibble] = long_multiply(factor as u8, (nibble as u8) << 4);
        entry += 1;
    }
    table
};

/// 3 generates the field and `0xF6` is its inverse, so 3^n and 0xF6^n are inverses for every n.
static INVERSES: [u8; 256] = {
    let mut table = [0; 256];
    let (mut power, mut inverse) = (1, 1);
    while table[power as usize] == 0 {
        table[power as usize] = inverse;
        (power, inverse) = (long_multiply(power, 3), long_multiply(inverse, 0xF6));
    }
    table
};

/// Multiplication as the field defines it.
const fn long_multiply(mut a: u8, mut b: u8) -> u8 {
    let mut product = 0;
    while b != 0 {
        product ^= a * (b & 1);
        a = (a << 1) ^ (0x1B * (a >> 7));
        b >>= 1;
    }
    product
}

#[cfg(test)]
mod tests {
    use super::*;
    use crate::buffer::BufferPool;

    #[test]
    fn the_tables_agree_with_the_definition() {
        for a in 0..=255 {
            assert!((0..=255).all(|b| mul(a, b) == long_multiply(a, b)), "{a}");
            assert!(a == 0 || mul(a, inverse(a)) == 1, "{a}");
        }
    }

    #[test]
    fn every_kernel_knows_every_product() {
        let bytes: Vec<u8> = (0..=255).collect();
        for kernel in Kernel::available() {
            println!("testing {}", kernel.name());
            for factor in 0..=255 {
                let mut sum = [0; 256];
                kernel.add_terms(&mut sum, &[(factor, &bytes)]);
                let expected = std::array::from_fn(|byte| long_multiply(factor, byte as u8));
                assert_eq!(sum, expected, "{} times {factor}", kernel.name());
            }
        }
    }

    #[test]
    fn every_kernel_writes_the_same_coefficients() {
        let numbers = Vec::from_iter((0..77).map(|step| (1 << 32) - 40 + step));
        let row = |seed| numbers.iter().map(move |&number| coefficient(seed, number));
        for kernel in Kernel::available() {
            let mut factors = vec![0; numbers.len()];
            kernel.write_coefficients(u16::MAX, &numbers, &mut factors);
            assert!(row(u16::MAX).eq(factors), "{}", kernel.name());
        }
    }

    #[test]
    fn every_kernel_adds_to_many_sums_as_its_scalar_twin_does() {
        let mut rng = fastrand::Rng::with_seed(1);
        let noise: Vec<u8> = (0..60_000).map(|_| rng.u8(..)).collect();
        for len in (0..50).chain([141]).map(|lines| 64 * lines) {
            let (sums, terms) = (rng.usize(1..6), rng.usize(..100));
            let term = |_| &noise[rng.usize(..500)..][..[len, rng.usize(..=len)][rng.usize(..2)]];
            let terms = Vec::from_iter((0..terms).map(term));
            let run = |kernel: Kernel| {
                let sum = |at| BufferPool::default().copy_of(&noise[at * len..][..len + at * 64]);
                let mut bytes = Vec::from_iter((0..sums).map(sum));
                let mut slices = Vec::from_iter(bytes.iter_mut().map(|it| &mut it[..]));
                kernel.add_to_sums(&mut slices, &terms, &noise[len..][..sums * terms.len()]);
                Vec::from_iter(bytes.iter().map(|it| it.to_vec()))
            };
            let expected = run(Kernel::SCALAR);
            for kernel in Kernel::available() {
                assert!(run(kernel) == expected, "{} at length {len}", kernel.name());
            }
        }
    }

    #[test]
    fn every_kernel_matches_its_scalar_twin_at_any_length_and_alignment() {
        let mut rng = fastrand::Rng::with_seed(1);
        let noise: Vec<u8> = (0..10_000).map(|_| rng.u8(..)).collect();
        for len in (0..1700).chain([3071, 3072, 3073, 9000]) {
            let terms: Vec<Term<'_>> = (0..[0, 1, 1, 2, 5, 40][rng.usize(..6)])
                .map(|_| {
                    let len = if rng.bool() { len } else { rng.usize(..len + 100) };
                    (rng.u8(..), &noise[rng.usize(..500)..][..len])
                })
                .collect();
            // The margins show a write outside the sum.
            let start = rng.usize(64..128);
            let before = &noise[..start + len + 64];
            let mut expected = before.to_vec();
            Kernel::SCALAR.add_terms(&mut expected[start..][..len], &terms);
            for kernel in Kernel::available() {
                let mut sum = before.to_vec();
                kernel.add_terms(&mut sum[start..][..len], &terms);
                assert!(sum == expected, "{} at length {len}", kernel.name());
            }
        }
    }
}
