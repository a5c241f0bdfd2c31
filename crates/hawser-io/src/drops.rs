//! Counts the datagrams that the kernel has dropped at a full socket.

/// How much of a socket's kernel drop counter has been reported.
#[derive(Debug, Default)]
pub(crate) struct Drops {
    reported: u32,
    /// The counter's value before a read. When the socket has been emptied, every datagram that
    /// arrived before those drops has been read.
    pub sampled: Option<u32>,
    /// The last read left datagrams waiting, so the socket may have been full.
    pub backlog: bool,
    /// Some have been reported although they came after datagrams that still wait.
    pub are_ahead: bool,
}

impl Drops {
    pub fn unreported(&self, counter: u32) -> u32 {
        // The counter wraps, and a datagram may carry an older value than a sample did.
        counter.wrapping_sub(self.reported).cast_signed().max(0).cast_unsigned()
    }

    pub fn report(&mut self, counter: u32) -> u32 {
        let new = self.unreported(counter);
        self.reported = self.reported.wrapping_add(new);
        new
    }
}
