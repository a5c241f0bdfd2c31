//! Hints for the processor's cache.

use crate::buffer::LINE;

/// Starts to fetch the cache lines of `value`, on the processors for which that has been measured.
#[inline(always)]
pub fn prefetch<T: ?Sized>(value: &T) {
    let start = std::ptr::from_ref(value).cast::<u8>();
    let offset = start.addr() % LINE;
    for line in (0..offset + size_of_val(value)).step_by(LINE) {
        let _line = start.wrapping_sub(offset).wrapping_add(line);
        #[cfg(target_arch = "x86_64")]
        // SAFETY: every x86-64 processor has SSE, and a prefetch reads nothing.
        unsafe {
            use std::arch::x86_64::{_MM_HINT_T1, _mm_prefetch};
            _mm_prefetch::<_MM_HINT_T1>(_line.cast());
        }
    }
}
