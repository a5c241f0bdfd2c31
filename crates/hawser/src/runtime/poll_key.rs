//! The keys under which a worker registers its descriptors with the poller.

use super::adapter::StreamKey;

/// What a readable descriptor belongs to.
pub(super) enum PollKey {
    /// A path's socket, by its slot.
    Socket(usize),
    /// One send stream.
    Stream(StreamKey),
    /// The adapter with this index, which has numbered its descriptors itself.
    Shared { adapter: usize, number: u32 },
}

/// A key is one byte for its kind, three for an index, and four for a number.
const SOCKET: u64 = 0;
const STREAM: u64 = 1;
const SHARED: u64 = 2;

impl From<PollKey> for u64 {
    fn from(key: PollKey) -> Self {
        let (kind, index, number) = match key {
            PollKey::Socket(slot) => (SOCKET, 0, slot as u32),
            PollKey::Stream(StreamKey { peer, stream }) => (STREAM, peer, stream),
            PollKey::Shared { adapter, number } => (SHARED, adapter as u32, number),
        };
        kind << 56 | u64::from(index) << 32 | u64::from(number)
    }
}

impl From<u64> for PollKey {
    fn from(key: u64) -> Self {
        let (index, number) = ((key << 8 >> 40) as u32, key as u32);
        match key >> 56 {
            SOCKET => Self::Socket(number as usize),
            STREAM => Self::Stream(StreamKey { peer: index, stream: number }),
            _ => Self::Shared { adapter: index as usize, number },
        }
    }
}
