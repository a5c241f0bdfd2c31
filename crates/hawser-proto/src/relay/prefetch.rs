//! Fetches the state of a batch's connections into the cache, before the batch is handled.
//!
//! With thousands of slow streams, each packet finds its connection's state in main memory, behind four levels of
//! pointers. One packet at a time, each level waits for the one before. Here a level is fetched for the whole batch at once.

use arrayvec::ArrayVec;

use super::Relay;
use crate::wire::Header;
use crate::wire::trunk::first_member;

/// The most connections whose state is fetched. The cache would not hold many more beside their packets.
const MOST_ENTRIES: usize = 96;

impl Relay {
    /// Makes it cheaper to handle these datagrams next. It changes nothing, so they need not be authentic.
    pub fn prefetch<'a>(&self, datagrams: impl Iterator<Item = &'a [u8]>) {
        let mut last = None;
        let keys = datagrams.filter_map(|datagram| {
            let header = Header::parse(datagram).ok()?;
            let key =
                (header.connection.group().connection(first_member(datagram)?), header.path as u8);
            (last.replace(key) != Some(key)).then_some(key)
        });
        let keys = ArrayVec::<_, MOST_ENTRIES>::from_iter(keys.take(MOST_ENTRIES));
        let entries = ArrayVec::<_, MOST_ENTRIES>::from_iter(
            keys.iter().filter_map(|key| self.entries.get(key)),
        );
        entries.iter().for_each(|entry| entry.prefetch_ends());
        entries.iter().for_each(|entry| entry.prefetch_buffers_and_trunks(&self.server));
        entries.iter().for_each(|entry| entry.prefetch_packets(&self.server));
    }
}
