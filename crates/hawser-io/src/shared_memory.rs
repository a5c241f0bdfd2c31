//! Memory that another process may change at any time.
//!
//! No reference to its bytes is ever given out. They are copied in and out, or used as atomic words, so that whatever
//! the other process does, this one sees only values. The file's size is sealed, so no access can fault.

use std::arch::asm;
use std::io::{self, ErrorKind};
use std::ops::Range;
use std::os::fd::{AsRawFd, BorrowedFd, OwnedFd};
use std::ptr::{self, NonNull};
use std::sync::atomic::{AtomicU32, AtomicU64, Ordering, compiler_fence};

use crate::sys;

const SEALS: libc::c_int = libc::F_SEAL_SHRINK | libc::F_SEAL_GROW | libc::F_SEAL_SEAL;

/// A mapping that starts as zeros. A page takes memory only once it has been used.
///
/// Each method panics if its place is out of bounds, or is not aligned for its word.
#[derive(Debug)]
pub struct SharedMemory {
    start: NonNull<u8>,
    len: usize,
}

// SAFETY: it is made for use by several threads and processes, and gives out only copies and atomics.
unsafe impl Send for SharedMemory {}
// SAFETY: as above.
unsafe impl Sync for SharedMemory {}

impl SharedMemory {
    /// New memory, and the descriptor with which another process can [`open`](Self::open) it.
    pub fn create(len: usize) -> io::Result<(Self, OwnedFd)> {
        check_size_limit(len)?;
        let flags = libc::MFD_CLOEXEC | libc::MFD_ALLOW_SEALING;
        // SAFETY: the name is a C string, and the call returns a new descriptor or an error.
        let file = unsafe { sys::own(libc::memfd_create(c"hawser".as_ptr(), flags)) }?;
        // SAFETY: both calls take only integers.
        unsafe {
            sys::check(libc::ftruncate(file.as_raw_fd(), len as libc::off_t))?;
            sys::check(libc::fcntl(file.as_raw_fd(), libc::F_ADD_SEALS, SEALS))?;
        }
        Ok((Self::map(len, libc::MAP_SHARED, file.as_raw_fd())?, file))
    }

    /// Maps what another process has created. It refuses any file that could make an access fault or wait.
    pub fn open(file: BorrowedFd<'_>, len: usize) -> io::Result<Self> {
        let fd = file.as_raw_fd();
        // SAFETY: zeros are valid for both structures, and each call writes only its own.
        let is_safe = unsafe {
            let (mut status, mut system) = std::mem::zeroed::<(libc::stat, libc::statfs)>();
            // The seals come first, since until then the size can change. A file of huge pages has seals too, but
            // faults when the host has no such page left.
            sys::check(libc::fcntl(fd, libc::F_GET_SEALS))
                .is_ok_and(|it| it as i32 & SEALS == SEALS)
                && libc::fstatfs(fd, &mut system) == 0
                && system.f_type == libc::TMPFS_MAGIC
                && libc::fstat(fd, &mut status) == 0
                && status.st_size == len as libc::off_t
        };
        if !is_safe {
            return Err(io::Error::new(
                ErrorKind::InvalidData,
                "not sealed memory of the right size",
            ));
        }
        Self::map(len, libc::MAP_SHARED, fd)
    }

    /// Maps a part of a file that only this user can change, and makes the file that long. `offset` is that of a page.
    pub fn of_own_file(file: BorrowedFd<'_>, offset: usize, len: usize) -> io::Result<Self> {
        check_size_limit(offset + len)?;
        // Or a full file system would make an access fault.
        // SAFETY: it takes only integers.
        sys::check(unsafe {
            libc::fallocate(file.as_raw_fd(), 0, offset as libc::off_t, len as libc::off_t)
        })?;
        Self::map_from(offset, len, libc::MAP_SHARED, file.as_raw_fd())
    }

    /// Memory for the threads of this process alone.
    pub fn private(len: usize) -> io::Result<Self> {
        let memory =
            Self::map(len, libc::MAP_PRIVATE | libc::MAP_ANONYMOUS | libc::MAP_NORESERVE, -1)?;
        // Neighbours merge into one mapping, whose huge pages would make all of each resident.
        memory.advise(libc::MADV_NOHUGEPAGE);
        Ok(memory)
    }

    fn map(len: usize, flags: libc::c_int, fd: libc::c_int) -> io::Result<Self> {
        Self::map_from(0, len, flags, fd)
    }

    fn map_from(
        offset: usize,
        len: usize,
        flags: libc::c_int,
        fd: libc::c_int,
    ) -> io::Result<Self> {
        let access = libc::PROT_READ | libc::PROT_WRITE;
        // SAFETY: the kernel chooses the address, so nothing that is in use is replaced.
        let start =
            unsafe { libc::mmap(ptr::null_mut(), len, access, flags, fd, offset as libc::off_t) };
        let start = NonNull::new(start.cast()).filter(|_| start != libc::MAP_FAILED);
        Ok(Self { start: start.ok_or_else(io::Error::last_os_error)?, len })
    }

    /// Makes shared memory zeros again, and frees its pages, even if another process keeps it.
    pub fn discard(&self) {
        self.advise(libc::MADV_REMOVE);
    }

    fn advise(&self, advice: libc::c_int) {
        // SAFETY: the mapping is this value's own, and any content is valid for it.
        unsafe { libc::madvise(self.start.as_ptr().cast(), self.len, advice) };
    }

    /// The eight bytes from `offset` on.
    #[inline]
    pub fn word(&self, offset: usize) -> &AtomicU64 {
        assert!(offset.is_multiple_of(8));
        // SAFETY: the place is aligned, and is mapped for as long as `self` is borrowed.
        unsafe { AtomicU64::from_ptr(self.place(offset, 8).cast()) }
    }

    /// The four bytes from `offset` on, as a futex needs them.
    #[inline]
    pub fn half_word(&self, offset: usize) -> &AtomicU32 {
        assert!(offset.is_multiple_of(4));
        // SAFETY: as in `word`.
        unsafe { AtomicU32::from_ptr(self.place(offset, 4).cast()) }
    }

    /// Copies `bytes` to `offset`.
    #[inline]
    pub fn write(&self, offset: usize, bytes: &[u8]) {
        let to = self.place(offset, bytes.len());
        // SAFETY: the place is mapped. No slice of it exists, so it cannot overlap `bytes`.
        unsafe { ptr::copy_nonoverlapping(bytes.as_ptr(), to, bytes.len()) };
    }

    /// Appends a copy of the `len` bytes from `offset` on.
    #[inline]
    pub fn read(&self, offset: usize, len: usize, out: &mut Vec<u8>) {
        let from = self.place(offset, len);
        out.reserve(len);
        // SAFETY: the place is mapped, `out` has the room, and any bytes are valid for it.
        unsafe {
            ptr::copy_nonoverlapping(from, out.as_mut_ptr().add(out.len()), len);
            out.set_len(out.len() + len);
        }
        // So that the compiler cannot read the original again in place of the copy.
        compiler_fence(Ordering::SeqCst);
    }

    /// Begins to fetch the cache lines of `len` bytes from `offset` on, which another core may have.
    #[inline]
    pub fn prefetch(&self, offset: usize, len: usize, is_for_writing: bool) {
        let start = self.place(offset, len);
        for line in (0..len).step_by(64).map(|it| start.wrapping_add(it)) {
            // SAFETY: each instruction is only a hint, which changes nothing and cannot fault.
            unsafe {
                #[cfg(target_arch = "x86_64")]
                match is_for_writing {
                    true => {
                        asm!("prefetchw [{}]", in(reg) line, options(nostack, readonly, preserves_flags))
                    }
                    false => {
                        asm!("prefetcht0 [{}]", in(reg) line, options(nostack, readonly, preserves_flags))
                    }
                }
                #[cfg(target_arch = "aarch64")]
                match is_for_writing {
                    true => {
                        asm!("prfm pstl1keep, [{}]", in(reg) line, options(nostack, readonly, preserves_flags))
                    }
                    false => {
                        asm!("prfm pldl1keep, [{}]", in(reg) line, options(nostack, readonly, preserves_flags))
                    }
                }
            }
        }
    }

    /// The addresses of `len` bytes from `offset` on.
    #[inline]
    pub fn addresses(&self, offset: usize, len: usize) -> Range<usize> {
        let start = self.place(offset, len).addr();
        start..start + len
    }

    #[inline]
    fn place(&self, offset: usize, len: usize) -> *mut u8 {
        assert!(offset <= self.len && len <= self.len - offset);
        self.start.as_ptr().wrapping_add(offset)
    }
}

fn check_size_limit(len: usize) -> io::Result<()> {
    let mut limit = libc::rlimit { rlim_cur: 0, rlim_max: 0 };
    // SAFETY: `limit` is valid for writing.
    sys::check(unsafe { libc::getrlimit(libc::RLIMIT_FSIZE, &mut limit) })?;
    // The kernel would answer with a signal that ends the process.
    if limit.rlim_cur < len as libc::rlim_t {
        let cause = format!(
            "shared memory of {len} bytes is over the limit on the size of files; raise `LimitFSIZE` or `ulimit -f`"
        );
        return Err(io::Error::new(ErrorKind::FileTooLarge, cause));
    }
    Ok(())
}

impl Drop for SharedMemory {
    fn drop(&mut self) {
        // SAFETY: the mapping is this value's own, and nothing that was borrowed from it is left.
        unsafe { libc::munmap(self.start.as_ptr().cast(), self.len) };
    }
}

#[cfg(test)]
mod tests {
    use std::fs::File;
    use std::os::fd::AsFd;

    use super::*;

    #[test]
    fn two_mappings_see_the_same_bytes_and_neither_can_change_the_size() {
        let (one, file) = SharedMemory::create(8192).unwrap();
        let (other, mut bytes) = (SharedMemory::open(file.as_fd(), 8192).unwrap(), Vec::new());
        one.write(8188, b"stop");
        other.read(8188, 4, &mut bytes);
        assert_eq!(bytes, b"stop");
        let file = File::from(file);
        assert!(file.set_len(0).is_err() && file.set_len(1 << 20).is_err());
    }

    #[test]
    fn a_file_that_could_shrink_or_is_too_short_is_refused() {
        // SAFETY: as in `create`.
        let unsealed = unsafe { sys::own(libc::memfd_create(c"test".as_ptr(), 0)) };
        let unsealed = File::from(unsealed.unwrap());
        unsealed.set_len(8192).unwrap();
        let (short, device) =
            (SharedMemory::create(4096).unwrap().1, File::open("/dev/zero").unwrap());
        for file in [unsealed.as_fd(), short.as_fd(), device.as_fd()] {
            assert_eq!(SharedMemory::open(file, 8192).unwrap_err().kind(), ErrorKind::InvalidData);
        }
    }
}
