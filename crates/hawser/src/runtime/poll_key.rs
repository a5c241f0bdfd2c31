//! The keys under which a worker registers its descriptors with the poller.

/// What a readable descriptor belongs to, by slot.
pub(super) enum PollKey {
    Socket(usize),
    Source(usize),
}

impl From<PollKey> for u64 {
    fn from(token: PollKey) -> Self {
        match token {
            PollKey::Socket(slot) => 2 * slot as u64,
            PollKey::Source(slot) => 2 * slot as u64 + 1,
        }
    }
}

impl From<u64> for PollKey {
    fn from(number: u64) -> Self {
        let slot = (number / 2) as usize;
        if number.is_multiple_of(2) { Self::Socket(slot) } else { Self::Source(slot) }
    }
}
