//! When a relay takes its Initials.
//!
//! Anyone who has recorded an Initial can send it again, until its token expires. So its time is never
//! its connection's: that would defer the connection's records, and make the thread look overloaded. In each turn
//! a connection's first few are handled as they are read, but for known replays. All the others share one short queue.
//! In a [rush](hawser_trunk::Rush) all of them do. That bounds the trunks that are being opened, and lets the others go first.

use std::collections::VecDeque;

use hawser_wire::format::Header;
use hawser_wire::{ConnectionId, Envelope, TimeDelta};
use rustc_hash::FxHashMap;

/// The time for which one connection's Initials are handled as they are read, in one turn. It is enough for
/// both ends, on two paths.
const AT_ONCE: TimeDelta = TimeDelta::from_micros(16);
/// The queue holds about 5 ms of work.
const QUEUE_BYTES: usize = 256 << 10;
/// The memory that a queued Initial takes beside its bytes.
const OVERHEAD: usize = size_of::<Waiting>();

#[derive(Default)]
pub struct Initials {
    /// The time that each connection's have taken in this turn.
    used: FxHashMap<ConnectionId, TimeDelta>,
    queue: VecDeque<Waiting>,
    bytes: usize,
}

pub struct Waiting {
    pub header: Header,
    pub envelope: Envelope,
    pub bytes: Box<[u8]>,
}

impl Initials {
    pub fn begin_turn(&mut self) {
        self.used.clear();
        if self.queue.is_empty() {
            self.queue.shrink_to_fit();
        }
    }

    pub fn must_wait(&self, connection: ConnectionId) -> bool {
        self.used.get(&connection).is_some_and(|&used| used >= AT_ONCE)
    }

    pub fn charge(&mut self, connection: ConnectionId, time: TimeDelta) {
        let used = self.used.entry(connection).or_default();
        *used = *used + time;
    }

    /// Returns how many old ones were dropped for it.
    pub fn push(&mut self, initial: Waiting) -> u64 {
        self.bytes += OVERHEAD + initial.bytes.len();
        self.queue.push_back(initial);
        let mut dropped = 0;
        while self.bytes > QUEUE_BYTES {
            self.pop();
            dropped += 1;
        }
        dropped
    }

    pub fn pop(&mut self) -> Option<Waiting> {
        self.queue.pop_front().inspect(|initial| self.bytes -= OVERHEAD + initial.bytes.len())
    }

    pub fn is_busy(&self) -> bool {
        !self.queue.is_empty()
    }
}
