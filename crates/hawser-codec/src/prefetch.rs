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
    while line < end {
        #[cfg(target_arch = "x86_64")]
        // SAFETY: every x86-64 processor has SSE, and a prefetch reads nothing.
        unsafe {
            use std::arch::x86_64::{_MM_HINT_T1, _mm_prefetch};
            _mm_prefetch::<_MM_HINT_T1>(line);
        }
        line = line.wrapping_add(LINE);
    }
}
