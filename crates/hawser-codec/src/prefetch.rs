//! Fetching memory into the cache ahead of its use.
//!
//! A thread with many connections finds each one cold, and a miss takes as long as 500 instructions. Misses that are
//! started together take little longer than one.

// A prefetch is an intrinsic.
#![allow(unsafe_code)]

use crate::buffer::LINE;

/// Starts to fetch the cache lines of `value`, but not what it points to. It does so only on the processors for which
/// that has been measured.
#[inline(always)]
pub fn prefetch<T: ?Sized>(value: &T) {
    let start = std::ptr::from_ref(value).cast::<i8>();
    let (mut line, end) =
        (start.map_addr(|it| it & !(LINE - 1)), start.wrapping_add(size_of_val(value)));
    let nta = knob(4);
    while line < end {
        #[cfg(target_arch = "x86_64")]
        // SAFETY: every x86-64 processor has SSE, and a prefetch reads nothing.
        unsafe {
            use std::arch::x86_64::{_MM_HINT_T1, _mm_prefetch};
if nta { _mm_prefetch::<{std::arch::x86_64::_MM_HINT_NTA}>(line) } else { _mm_prefetch::<_MM_HINT_T1>(line) }
        }
        line = line.wrapping_add(LINE);
    }
}

/// Trial.
pub fn knob(bit: u32) -> bool {
    static K: std::sync::LazyLock<u32> = std::sync::LazyLock::new(|| std::env::var("K").map_or(0, |it| it.parse().unwrap()));
    *K & bit != 0
}
/// Trial.
pub fn stream(to: &mut [u8], from: &[u8]) {
    use std::arch::x86_64::*;
    let (lines, tail) = from.as_chunks::<64>();
    let mut last = [0; 64];
    last[..tail.len()].copy_from_slice(tail);
    for (to, from) in to.as_chunks_mut::<64>().0.iter_mut().zip(lines.iter().chain([&last])) {
        for i in 0..4 {
            unsafe { _mm_stream_si128(to.as_mut_ptr().cast::<__m128i>().add(i), _mm_loadu_si128(from.as_ptr().cast::<__m128i>().add(i))) }
        }
    }
}
