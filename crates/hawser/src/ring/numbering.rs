//! Where a program's numbers end.
//!
//! A program may be held up anywhere within a send, while its epoch ends and the next begins. So it takes each number
//! from one word, which the service swaps out at the end. Either the send fails, or the service knows of its number.

use std::sync::atomic::AtomicU64;
use std::sync::atomic::Ordering::Relaxed;

use hawser_proto::{Epoch, Seq};

/// The service does not keep the word.
const UNUSED: u64 = 0;
const ENDED: u64 = 1;

/// That word. Within an epoch it is the sum of the epoch, which is random, and its next number.
pub struct Numbering<'a>(pub(super) &'a AtomicU64);

impl Numbering<'_> {
    /// The service calls it before it tells the program of the epoch.
    pub fn begin(&self, epoch: Epoch, next: Seq) {
        self.0.store(sum(epoch, next.0), Relaxed);
    }

    /// Ends the epoch, and returns the number that was next. The program may have written anything there.
    pub fn end(&self, epoch: Epoch) -> Seq {
        Seq(self.0.swap(ENDED, Relaxed).wrapping_sub(epoch.0))
    }

    /// Changes the program's next number. Returns false if the epoch has ended at `from`.
    pub(crate) fn change(&self, epoch: Epoch, from: u64, to: u64) -> bool {
        let outcome = self.0.compare_exchange(sum(epoch, from), sum(epoch, to), Relaxed, Relaxed);
        matches!(outcome, Ok(_) | Err(UNUSED))
    }
}

fn sum(epoch: Epoch, seq: u64) -> u64 {
    epoch.0.wrapping_add(seq)
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn a_send_that_is_held_up_until_the_next_epoch_gets_no_number() {
        let (word, old, new) = (AtomicU64::default(), Epoch(7 << 40), Epoch(9 << 40));
        let numbering = Numbering(&word);
        assert!(numbering.change(old, 4, 5), "a service need not keep the word");
        numbering.begin(old, Seq(5));
        assert!(numbering.change(old, 5, 6));
        assert_eq!(numbering.end(old), Seq(6));
        assert!(!numbering.change(old, 6, 7));
        numbering.begin(new, Seq(0));
        assert!(!numbering.change(old, 6, 7) && numbering.change(new, 0, 1));
    }
}
