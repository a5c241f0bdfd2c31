//! The packets that one path has sent lately, for matching against the receiver's reports.

use std::collections::VecDeque;

use hawser_wire::format::FIRST_NUMBER;
use hawser_wire::{Time, TimeDelta};

/// The most packets that are remembered, at 24 bytes each. Beyond it the oldest are forgotten.
const CAPACITY: usize = 1 << 16;
/// How many covered packets are kept, because a later report may name one that was reordered.
const KEEP_COVERED: usize = 32;

#[derive(Clone, Copy, Debug)]
pub struct SentPacket {
    /// When its last byte leaves the first hop's queue, at the configured rate.
    pub departure: Time,
    /// Its size in bytes, with IP and UDP headers.
    pub size: usize,
    /// Its stream's byte, if it is a source or a repair.
    pub stream: Option<u8>,
    queued_nanos: u32,
}

impl SentPacket {
    #[inline]
    pub fn new(now: Time, departure: Time, size: usize, stream: Option<u8>) -> Self {
        let queued_nanos = (departure - now).as_nanos().try_into().unwrap_or(u32::MAX);
        Self { departure, size, stream, queued_nanos }
    }

    #[inline]
    pub fn sent_at(&self) -> Time {
        self.departure - self.queued()
    }

    /// The time from its sending to its departure. The first hop is busy all that time.
    #[inline]
    pub fn queued(&self) -> TimeDelta {
        TimeDelta::from_nanos(self.queued_nanos.into())
    }
}

/// A packet is *covered* once the receiver has reported it or any later packet. It has then
/// arrived or been lost. Until then it is *in flight*.
#[derive(Debug)]
pub struct SentPackets {
    /// The packet number of `packets[0]`.
    first: u64,
    packets: VecDeque<SentPacket>,
    /// How many of `packets` are covered.
    covered: usize,
    bytes_in_flight: usize,
    /// The bytes of all packets that it has ever had.
    bytes: u64,
    /// The number and departure of the oldest packet that was forgotten in flight. Without it, a cut
    /// path would never be overdue if the peer's reports are further apart than `memory`.
    oldest_forgotten: Option<(u64, Time)>,
    /// How long a packet is remembered while no report covers it.
    pub memory: TimeDelta,
}

impl SentPackets {
    pub fn new(memory: TimeDelta) -> Self {
        Self {
            first: FIRST_NUMBER,
            packets: VecDeque::new(),
            covered: 0,
            bytes_in_flight: 0,
            bytes: 0,
            oldest_forgotten: None,
            memory,
        }
    }

    /// Adds the packet with the next packet number.
    #[inline]
    pub fn push(&mut self, packet: SentPacket) {
        // The oldest is seldom in the cache, so only a control packet looks at its age.
        let oldest_kept = packet.stream.is_none().then(|| packet.departure - self.memory);
        while self.packets.len() == CAPACITY
            || oldest_kept
                .is_some_and(|kept| self.packets.front().is_some_and(|it| it.departure < kept))
        {
            self.forget_oldest();
        }
        self.packets.push_back(packet);
        self.bytes_in_flight += packet.size;
        self.bytes += packet.size as u64;
    }

    pub fn get(&self, number: u64) -> Option<SentPacket> {
        self.packets.get(number.checked_sub(self.first)?.try_into().ok()?).copied()
    }

    /// Marks the packets numbered below `next` as covered, and visits those that were in flight.
    pub fn cover(&mut self, next: u64, mut visit: impl FnMut(SentPacket)) {
        self.oldest_forgotten.take_if(|(number, _)| *number < next);
        while self.first + (self.covered as u64) < next
            && let Some(packet) = self.oldest_in_flight()
        {
            self.covered += 1;
            self.bytes_in_flight -= packet.size;
            visit(packet);
        }
        while self.covered > KEEP_COVERED {
            self.forget_oldest();
        }
    }

    pub fn oldest_in_flight(&self) -> Option<SentPacket> {
        self.packets.get(self.covered).copied()
    }

    /// The departure time of the oldest packet that no report has covered.
    pub fn unreported_since(&self) -> Option<Time> {
        let forgotten = self.oldest_forgotten.map(|(_, departure)| departure);
        forgotten.or_else(|| Some(self.oldest_in_flight()?.departure))
    }

    /// The packets that were sent after this one.
    pub fn after(&self, number: u64) -> impl Iterator<Item = SentPacket> {
        self.packets.iter().skip((number + 1).saturating_sub(self.first) as usize).copied()
    }

    /// The bytes of this packet and of all before it.
    pub fn bytes_until(&self, number: u64) -> u64 {
        self.bytes - self.after(number).map(|packet| packet.size as u64).sum::<u64>()
    }

    pub fn bytes_in_flight(&self) -> usize {
        self.bytes_in_flight
    }

    fn forget_oldest(&mut self) {
        let Some(packet) = self.packets.pop_front() else { return };
        if let Some(covered) = self.covered.checked_sub(1) {
            self.covered = covered;
        } else {
            self.bytes_in_flight -= packet.size;
            self.oldest_forgotten.get_or_insert((self.first, packet.departure));
        }
        self.first += 1;
    }
}
