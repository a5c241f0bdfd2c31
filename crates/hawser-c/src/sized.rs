//! Structures that start with their own size, so that they can grow.
//!
//! New fields go at the end, and zero is their default. A program that was compiled against an older
//! header gives a shorter structure. One that was compiled against a newer header gives a longer one,
//! which is accepted as long as it uses nothing new. Linux's `clone3` and `openat2` have the same rule.

use std::mem::MaybeUninit;
use std::{ptr, slice};

use crate::boundary::{Result, given, invalid};

/// No version will be longer. A greater size is a field that was not set.
const MAX_SIZE: usize = 4096;

/// # Safety
/// The type is `repr(C)`, its first field is a `usize`, and zero is valid for each of its fields.
/// It has no padding at its end, where a later version could put a field.
pub(crate) unsafe trait Extensible: Sized {
    /// The size in the first version that had this structure. It must never change.
    const FIRST_SIZE: usize;
}

/// # Safety
/// `pointer` is null, or its first field can be read.
unsafe fn size<T: Extensible>(pointer: *const T, name: &str) -> Result<usize> {
    // SAFETY: it is not null, so its first field can be read.
    let size = *given(unsafe { pointer.cast::<usize>().as_ref() }, name)?;
    if !(T::FIRST_SIZE..=MAX_SIZE).contains(&size) {
        return Err(invalid(format!("`{name}` has the size {size}; set `size` to its `sizeof`")));
    }
    Ok(size)
}

/// Copies a caller's structure.
///
/// # Safety
/// `pointer` is null, or has as many bytes as its first field says.
pub(crate) unsafe fn read<T: Extensible>(pointer: *const T, name: &str) -> Result<T> {
    // SAFETY: as the caller says. Zero is valid for each field that is not copied.
    unsafe {
        let (size, bytes) = (size(pointer, name)?, pointer.cast::<u8>());
        let known = size.min(size_of::<T>());
        if slice::from_raw_parts(bytes.add(known), size - known).iter().any(|&byte| byte != 0) {
            return Err(invalid(format!(
                "`{name}` sets a field that this libhawser lacks; update it"
            )));
        }
        let mut copy = MaybeUninit::<T>::zeroed();
        ptr::copy_nonoverlapping(bytes, copy.as_mut_ptr().cast(), known);
        Ok(copy.assume_init())
    }
}

/// Copies a caller's array, whose elements may be of another version's size.
///
/// # Safety
/// `pointer` is null, or has `count` structures, each as long as its first field says.
pub(crate) unsafe fn read_all<T: Extensible>(
    mut pointer: *const T,
    count: usize,
    name: &str,
) -> Result<Vec<T>> {
    // SAFETY: as the caller says, so each step ends at the next structure or at the array's end.
    let next = |_| unsafe {
        let element = read(pointer, name)?;
        pointer = pointer.byte_add(size(pointer, name)?);
        Ok(element)
    };
    (0..count).map(next).collect()
}

/// Fills in a caller's structure, but for its first field. What this version lacks is set to zero.
///
/// # Safety
/// `pointer` is null, or as many bytes as its first field says may be written.
pub(crate) unsafe fn write<T: Extensible>(value: T, pointer: *mut T, name: &str) -> Result<()> {
    const START: usize = size_of::<usize>();
    // SAFETY: as the caller says. Each size is at least that of the first field.
    unsafe {
        let (size, to) = (size(pointer, name)?, pointer.cast::<u8>().add(START));
        to.write_bytes(0, size - START);
        let from = ptr::from_ref(&value).cast::<u8>().add(START);
        ptr::copy_nonoverlapping(from, to, size.min(size_of::<T>()) - START);
    }
    Ok(())
}

#[cfg(test)]
mod tests {
    use super::*;

    /// The second version of a structure whose first had one word after its size.
    #[repr(C)]
    #[derive(Debug, PartialEq)]
    struct Second(usize, [usize; 2]);

    // SAFETY: it is three integers.
    unsafe impl Extensible for Second {
        const FIRST_SIZE: usize = 2 * WORD;
    }

    const WORD: usize = size_of::<usize>();

    fn fields(words: &[usize], count: usize) -> Option<Vec<[usize; 2]>> {
        // SAFETY: each caller gives `count` structures.
        let all = unsafe { read_all::<Second>(words.as_ptr().cast(), count, "it") };
        Some(all.ok()?.iter().map(|it| it.1).collect())
    }

    #[test]
    fn an_older_program_gets_defaults_and_a_newer_one_is_refused_only_for_what_it_uses() {
        assert_eq!(fields(&[2 * WORD, 7, 2 * WORD, 8], 2), Some(vec![[7, 0], [8, 0]]));
        assert_eq!(fields(&[4 * WORD, 1, 2, 0, 4 * WORD, 3, 4, 0], 2), Some(vec![[1, 2], [3, 4]]));
        assert_eq!(fields(&[4 * WORD, 1, 2, 3], 1), None);
        assert_eq!(fields(&[0, 1, 2], 1), None);
    }

    #[test]
    fn nothing_is_written_past_a_programs_own_size() {
        for (size, expected) in [(2, [1, 9, 9]), (3, [1, 2, 9]), (4, [1, 2, 0])] {
            let mut words = [size * WORD, 9, 9, 9];
            // SAFETY: it has at least `size` words.
            assert!(unsafe { write(Second(0, [1, 2]), words.as_mut_ptr().cast(), "it") }.is_ok());
            assert_eq!((words[0], &words[1..]), (size * WORD, &expected[..]));
        }
    }
}
