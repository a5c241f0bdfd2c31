//! Counts of one path's data packets, by the byte that names their stream.

use hawser_wire::Time;

use super::sent::SentPacket;
use crate::congestion::MIN_QUEUE;

/// Each count is modulo 2¹⁶, and lasts for the session. So it needs no care when a byte passes to another stream.
#[derive(Debug)]
pub struct CountsByStream([u16; 256]);

impl Default for CountsByStream {
    fn default() -> Self {
        Self([0; 256])
    }
}

impl CountsByStream {
    pub fn add(&mut self, stream: u8) {
        self.0[usize::from(stream)] = self.get(stream).wrapping_add(1);
    }

    pub fn get(&self, stream: u8) -> u16 {
        self.0[usize::from(stream)]
    }
}

/// A packet follows its stream's burst if one of so many before it is of that stream, and it had to wait for that one.
const BURST_REACH: usize = 4;

/// The data packets that reports have covered.
#[derive(Debug, Default)]
pub struct CoveredByStream {
    pub all: CountsByStream,
    /// Those that left behind their own stream's packets, or took long to leave. A short queue may drop just these.
    pub queued: CountsByStream,
    /// The streams and departures of the last few.
    last: [(u8, Time); BURST_REACH],
    oldest: usize,
}

impl CoveredByStream {
    /// Call it for each packet, in the order of sending.
    pub fn add(&mut self, packet: SentPacket) {
        let Some(stream) = packet.stream else { return };
        let sent_at = packet.departure - packet.queued();
        self.all.add(stream);
        let is_in_burst = self.last.iter().any(|&(its, left)| its == stream && left > sent_at);
        if is_in_burst || packet.queued() > MIN_QUEUE {
            self.queued.add(stream);
        }
        self.last[self.oldest] = (stream, packet.departure);
        self.oldest = (self.oldest + 1) % BURST_REACH;
    }
}
