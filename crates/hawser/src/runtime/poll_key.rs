//! The keys under which a worker registers its descriptors with the poller.

/// What a readable descriptor belongs to.
pub(super) enum PollKey {
    /// A path's socket, by its slot.
    Socket(usize),
    /// A send stream's message source.
    Source(SourceSlot),
}

/// Where a send stream is: its peer's slot in the worker, and its own slot in the peer.
#[derive(Clone, Copy, PartialEq, Eq, PartialOrd, Ord)]
pub(super) struct SourceSlot {
    pub peer: usize,
    pub stream: usize,
}

/// A key's upper half is a socket's or a peer's slot. Its lower half is a stream's slot, or this.
const SOCKET: u32 = u32::MAX;

impl From<PollKey> for u64 {
    fn from(key: PollKey) -> Self {
        let (upper, lower) = match key {
            PollKey::Socket(slot) => (slot, SOCKET),
            PollKey::Source(SourceSlot { peer, stream }) => (peer, stream as u32),
        };
        (upper as u64) << 32 | u64::from(lower)
    }
}

impl From<u64> for PollKey {
    fn from(number: u64) -> Self {
        match ((number >> 32) as usize, number as u32) {
            (slot, SOCKET) => Self::Socket(slot),
            (peer, stream) => Self::Source(SourceSlot { peer, stream: stream as usize }),
        }
    }
}
