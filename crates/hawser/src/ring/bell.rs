//! Which streams have new records, and who must be woken for them.
//!
//! Any number of streams share a bell, each with one bit. So a reader finds the busy ones without looking at the
//! quiet ones, and a writer makes a system call only if the reader has said that it sleeps, and then only one.
//!
//! A sleeper first says that it sleeps, and then takes the bits. A writer first sets its bit, and then looks for a
//! sleeper. All of this is sequentially consistent, so at least one of them sees the other.

use std::io;
use std::os::fd::{BorrowedFd, OwnedFd};
use std::sync::atomic::Ordering::SeqCst;
use std::sync::atomic::{AtomicU32, AtomicU64, fence};
use std::time::Duration;

use hawser_io::SharedMemory;
use rustix::thread::futex;

/// The streams that can share a bell.
pub const MOST_SLOTS: u32 = 64 * 64 * WORDS_IN_LINE as u32;

/// A word with one bit for each cache line of the streams' bits.
const SUMMARY: usize = 0;
/// How many of the application's readers depend on its watcher.
const DEPENDANTS: usize = 16;
const BITS: usize = 64;
const WORDS_IN_LINE: usize = 8;
const LEN: usize = 8192;

/// A bell in shared memory.
#[derive(Debug)]
pub struct Bell(SharedMemory);

/// Who may sleep on a bell, by the offset of the word that says so.
#[derive(Clone, Copy)]
pub enum Sleeper {
    /// A worker of the service, or the application's own thread in a call that waits.
    Reader = 8,
    /// The library's thread in the application. It wakes the readers that cannot sleep here.
    Watcher = 12,
}

impl Bell {
    /// A new bell, and its descriptor for the other side.
    pub fn create() -> io::Result<(Self, OwnedFd)> {
        SharedMemory::create(LEN).map(|(memory, file)| (Self(memory), file))
    }

    /// Maps what the other side has created.
    pub fn open(file: BorrowedFd<'_>) -> io::Result<Self> {
        SharedMemory::open(file, LEN).map(Self)
    }

    /// Says that the stream in `slot` has published something. Returns false if an earlier call has not been
    /// heard yet, so that nobody needs waking. One thread at a time may call it for a slot.
    pub fn mark(&self, slot: u32) -> bool {
        let (index, bit) = (slot as usize / 64, 1 << (slot % 64));
        fence(SeqCst);
        let is_new = self.bits(index).load(SeqCst) & bit == 0;
        if is_new {
            self.bits(index).fetch_or(bit, SeqCst);
            self.0.word(SUMMARY).fetch_or(1 << (index / WORDS_IN_LINE), SeqCst);
        }
        is_new
    }

    /// Marks a slot of an application's bell, and wakes whom that needs. `is_urgent` is for what its library must
    /// learn of even while nobody reads.
    pub fn ring(&self, slot: u32, is_urgent: bool) {
        let is_new = self.mark(slot);
        let has_dependants = || self.0.half_word(DEPENDANTS).load(SeqCst) > 0;
        if (is_new || is_urgent) && !self.wake(Sleeper::Reader) && (is_urgent || has_dependants()) {
            self.wake(Sleeper::Watcher);
        }
    }

    /// Gives `visit` each of the first `slots` that has been marked, and clears it.
    pub fn take(&self, slots: usize, mut visit: impl FnMut(u32)) {
        let take = |word: &AtomicU64| if word.load(SeqCst) == 0 { 0 } else { word.swap(0, SeqCst) };
        let lines = ones(take(self.0.word(SUMMARY)));
        let words =
            lines.flat_map(|line| (0..WORDS_IN_LINE).map(move |it| line * WORDS_IN_LINE + it));
        for index in words.take_while(|index| index * 64 < slots) {
            let marked = ones(take(self.bits(index))).map(|bit| index * 64 + bit);
            marked.filter(|&slot| slot < slots).for_each(|slot| visit(slot as u32));
        }
    }

    /// Whether [`take`](Self::take) may find anything.
    pub fn is_marked(&self) -> bool {
        self.0.word(SUMMARY).load(SeqCst) != 0
    }

    /// Says that `sleeper` wants to be woken. It must take the bits after this, before it sleeps.
    pub fn arm(&self, sleeper: Sleeper) {
        self.flag(sleeper).store(1, SeqCst);
    }

    /// Takes that back. Returns whether it was said, so whether the caller must wake `sleeper`.
    pub fn disarm(&self, sleeper: Sleeper) -> bool {
        self.flag(sleeper).load(SeqCst) != 0 && self.flag(sleeper).swap(0, SeqCst) != 0
    }

    /// Sleeps while `sleeper` is armed, for at most `timeout`. It may return sooner.
    pub fn sleep(&self, sleeper: Sleeper, timeout: Option<Duration>) {
        let timeout = timeout.and_then(|it| futex::Timespec::try_from(it).ok());
        futex::wait(self.flag(sleeper), futex::Flags::empty(), 1, timeout.as_ref()).ok();
    }

    /// Ends that sleep. Returns whether `sleeper` was armed.
    pub fn wake(&self, sleeper: Sleeper) -> bool {
        let was_armed = self.disarm(sleeper);
        if was_armed {
            futex::wake(self.flag(sleeper), futex::Flags::empty(), 1).ok();
        }
        was_armed
    }

    /// Completes what a writer may have left half done when it was killed.
    pub(crate) fn recover(&self) {
        self.0.word(SUMMARY).store(u64::MAX, SeqCst);
        for sleeper in [Sleeper::Reader, Sleeper::Watcher] {
            self.arm(sleeper);
            self.wake(sleeper);
        }
    }

    /// Counts a reader that begins or ceases to depend on the watcher.
    pub(crate) fn add_dependants(&self, change: i32) {
        self.0.half_word(DEPENDANTS).fetch_add(change.cast_unsigned(), SeqCst);
    }

    fn flag(&self, sleeper: Sleeper) -> &AtomicU32 {
        self.0.half_word(sleeper as usize)
    }

    fn bits(&self, index: usize) -> &AtomicU64 {
        self.0.word(BITS + 8 * index)
    }
}

/// The places of the bits that are set.
fn ones(mut word: u64) -> impl Iterator<Item = usize> {
    std::iter::from_fn(move || {
        let place = (word != 0).then(|| word.trailing_zeros() as usize);
        word &= word.wrapping_sub(1);
        place
    })
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn each_marked_slot_is_taken_once_and_a_sleeper_is_woken_once() {
        let (bell, mut taken) = (Bell::create().unwrap().0, Vec::new());
        let slots = [0, 63, 64, 511, 512, MOST_SLOTS - 1];
        assert!(slots.iter().all(|&slot| bell.mark(slot) && !bell.mark(slot)));
        (0..2).for_each(|_| bell.take(MOST_SLOTS as usize, |slot| taken.push(slot)));
        assert!(taken == slots && !bell.is_marked());
        bell.arm(Sleeper::Reader);
        assert_eq!([(); 2].map(|()| bell.wake(Sleeper::Reader)), [true, false]);
    }
}
