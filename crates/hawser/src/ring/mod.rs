//! Rings in shared memory, between an application and the worker that carries its stream.
//!
//! | file | holds |
//! | --- | --- |
//! | `queue` | one ring of records, with one writer and one reader |
//! | `label` | what a record says |
//! | `bell` | which streams have new records, and who must be woken |
//! | `inlet` | from a ring of messages to a send stream |
//! | `numbering` | where a program's numbers end |
//! | `spells` | how a reader learns that control has changed |
//! | `tally` | which numbers the programs have had |
//! | [`socket`] | how an application asks `hawser endpoint` for a stream |
//!
//! Either side may find anything in the memory. Each word is read once, and is checked before it is used.
//!
//! # The memory
//!
//! This is version 3. `socket` has the requests, with which a program gets one sealed `memfd` for each stream.
//! Words are 64 bits, in the host's order. Times are nanoseconds of the service's clock.
//!
//! | offset | written by | holds |
//! | --- | --- | --- |
//! | 0, 8 | service | its ring's head and base |
//! | 16, 24 | service | the position before which messages are void; that up to which the program must read ahead, for a correction of the clock |
//! | 32, 40, 48 | service | not zero once it writes no more; once it takes no more; while the program must ask for another worker's bell |
//! | 56, 64, 72 | service | the present epoch; one that it has asked the sender to end; the agreed deadline. Zero is none |
//! | 80, 88 | service | the time up to which the clock's check has got; its epoch |
//! | 96 | service | not zero once a send stream's successor has an epoch |
//! | 128 | program | that ring's tail |
//! | 136, 152 | program | the position before which it has borrowed the messages; its count of refused sends |
//! | 160, 168 | program | an epoch and its next number, where its last ring ended with its service. The service zeroes the first when it has both |
//! | 256, 264; 384 | program; service | the program's ring: head and base; tail |
//! | 512 | both | a send stream's epoch plus its next number, or 1 after its end |
//! | 4,096 | service | its ring: the capacity and 72 KiB more. A send stream's has only events, and a capacity of 64 KiB. The file's size gives the capacity |
//! | after that | program | its ring: a send stream's messages, or the numbers that a receive stream has missed |
//!
//! A position counts bytes, and lies at `(position - base) % size`. A record takes a multiple of 64 bytes: its kind
//! and its length in 32 bits each, the epoch, three values, and a message's bytes. A message's values are its
//! number, the start of its deadline, and its `valid_until` or the time of its send. `label` has the other kinds. A
//! writer whose ring is empty moves the base, so only as many pages take memory as a backlog has needed.
//!
//! A *bell* is 8 KiB more, with one bit for each stream that has new records, and a word for each sleeper. A
//! program has one of its own, and one at each worker that it sends through.

mod bell;
mod inlet;
mod label;
mod numbering;
mod queue;
pub mod socket;
mod spells;
mod tally;

use std::io;
use std::os::fd::{BorrowedFd, OwnedFd};
use std::sync::Arc;
use std::sync::atomic::AtomicU64;
use std::sync::atomic::Ordering::SeqCst;

use hawser_io::SharedMemory;
use hawser_proto::{Epoch, Rate, Seq, TimeDelta};

pub use self::bell::{Bell, MOST_SLOTS, Sleeper};
pub use self::inlet::{Inlet, Intook};
pub use self::label::{Label, Miss};
pub use self::numbering::Numbering;
use self::queue::OVERHANG;
pub use self::queue::{Corrupt, Reader, Ring, Writer};
pub use self::spells::{PeerReaders, SpellReaders, SpellTable, SpellWord, Stamp};
pub use self::tally::Tally;
use crate::config::{DEFAULT_DEADLINE, Direction};

/// A receive stream's misses still count for so long after its end and its deadline, since a reader may keep a message.
pub const ENDED_RING_LASTS: TimeDelta = TimeDelta::from_secs(10);
/// That holds for so many streams of one name at once.
pub const MOST_ENDED_RINGS: usize = 4;

/// A send stream's ring of messages is full with so many bytes: over 150 ms at 50 Mbit/s.
pub const SEND_RING: usize = 1 << 20;
/// The same for its ring of events.
const EVENT_RING: usize = 1 << 16;
/// The same for the ring in which an application names the messages that it has missed.
const MISS_RING: usize = 1 << 18;
/// The largest capacity of a receive stream's ring, in MiB.
const MOST_MIB: usize = 16;
/// One record of an application sheds at most so many messages.
pub(crate) const MOST_SHED: u64 = 1 << 16;
/// An application is not believed that it has had so many numbers in one epoch.
const MOST_NUMBERS: u64 = 1 << 48;
/// The page at the start, with the positions and the [`Word`]s.
const HEADER: usize = 4096;
/// The offset of the [`Numbering`], which has a cache line of its own.
const NUMBERING: usize = 512;

/// The memory of one stream, for as long as one application has it.
#[derive(Clone, Debug)]
pub struct StreamMemory {
    memory: Arc<SharedMemory>,
    direction: Direction,
    /// The capacity of the ring that leads to the application.
    outbound: usize,
}

/// A word of the header, by its offset. Each is in the cache line of a position that the same side writes.
#[derive(Clone, Copy)]
pub enum Word {
    /// From the service: a correction has found no room, so no message before this position may be handed over.
    VoidBefore = 16,
    /// From the service: the records before this position must all be read before any more is handed over.
    ReadAheadTo = 24,
    /// From the service: not zero once it has written its last record.
    Closed = 32,
    /// From the service: not zero once it takes no more messages.
    Closing = 40,
    /// From the service: not zero while the application must ask for the bell of another worker.
    Unbound = 48,
    /// From the service: the stream's present epoch, or zero. The records may still be of an earlier one.
    Epoch = 56,
    /// From the service: the epoch that it has asked the sender to end, or zero.
    EndedHere = 64,
    /// From the service: the deadline of a receive stream's latest epoch in nanoseconds, or zero.
    Deadline = 72,
    /// From the service: what was taken of [`CheckedEpoch`](Self::CheckedEpoch) before this time has had its corrections
    /// written. Read it before that epoch, and that before the ring.
    CheckedUntil = 80,
    /// From the service: the epoch of that time, or a later one.
    CheckedEpoch = 88,
    /// From the service: not zero once the successor of a closing send stream has an epoch.
    Replaced = 96,
    /// From the service: the [`abandoned_until`](hawser_proto::Checked::abandoned_until) of [`CheckedEpoch`](Self::CheckedEpoch).
    /// Read it before [`CheckedUntil`](Self::CheckedUntil).
    AbandonedUntil = 104,
    /// From the application: it has read the messages before this position in time, and will settle them itself.
    LentTo = 136,
    /// From the application: those are lost so many nanoseconds after their deadline.
    LentFor = 144,
    /// From the application: its sends that have failed.
    Refused = 152,
    /// From the application: the first word of its [place](StreamMemory::set_last_place).
    LastEpoch = 160,
    /// From the application: the second.
    LastNext = 168,
}

impl StreamMemory {
    /// New memory, and its descriptor for the application. `rate` is that of the stream's fastest path.
    pub fn create(
        direction: Direction,
        deadline: TimeDelta,
        rate: Rate,
    ) -> io::Result<(Self, OwnedFd)> {
        let outbound = match direction {
            Direction::Send => EVENT_RING,
            Direction::Receive => receive_capacity(deadline, rate),
        };
        let (memory, file) = SharedMemory::create(outbound + other_parts(direction))?;
        Ok((Self { memory: memory.into(), direction, outbound }, file))
    }

    /// Maps what the service has created for this `direction`.
    pub fn open(file: BorrowedFd<'_>, direction: Direction) -> io::Result<Self> {
        let len = usize::try_from(rustix::fs::fstat(file)?.st_size).unwrap_or_default();
        let is_capacity =
            |it: &usize| (1..=MOST_MIB << 20).contains(it) && it.is_multiple_of(EVENT_RING);
        let outbound = len.checked_sub(other_parts(direction)).filter(is_capacity);
        let outbound = outbound.ok_or(io::ErrorKind::InvalidData)?;
        Ok(Self { memory: SharedMemory::open(file, len)?.into(), direction, outbound })
    }

    /// The ring from the service to the application.
    pub fn outbound(&self) -> Ring {
        Ring::new(self.memory.clone(), 0, HEADER, self.outbound)
    }

    /// The ring from the application to the service.
    pub fn inbound(&self) -> Ring {
        let start = HEADER + self.outbound + OVERHANG;
        Ring::new(self.memory.clone(), 256, start, inbound_capacity(self.direction))
    }

    /// The most bytes that the service can have written and the application not taken.
    pub fn most_unread(&self) -> usize {
        self.outbound + OVERHANG
    }

    /// One word of the header.
    pub fn word(&self, word: Word) -> &AtomicU64 {
        self.memory.word(word as usize)
    }

    /// That of a send stream.
    pub fn numbering(&self) -> Numbering<'_> {
        Numbering(self.memory.word(NUMBERING))
    }

    /// Tells the service how far the application had sent or read when its last ring ended. Call it before a send.
    pub fn set_last_place(&self, (epoch, next): (Epoch, Seq)) {
        self.word(Word::LastNext).store(next.0, SeqCst);
        self.word(Word::LastEpoch).store(epoch.0, SeqCst);
    }

    /// What the application has told in that way. It is given once.
    pub fn take_last_place(&self) -> Option<(Epoch, Seq)> {
        let epoch = Some(self.word(Word::LastEpoch).load(SeqCst)).filter(|&it| it != 0)?;
        self.word(Word::LastEpoch).store(0, SeqCst);
        let next = Some(self.word(Word::LastNext).load(SeqCst)).filter(|&it| it < MOST_NUMBERS)?;
        Some((Epoch(epoch), Seq(next)))
    }

    /// Frees the pages, although the application may still have them mapped.
    pub fn discard(&self) {
        self.memory.discard();
    }
}

/// The ring of a send stream whose worker is in this process.
pub(crate) fn private_ring() -> io::Result<Ring> {
    Ok(Ring::new(
        SharedMemory::private(HEADER + SEND_RING + OVERHANG)?.into(),
        0,
        HEADER,
        SEND_RING,
    ))
}

/// All that has waited behind a loss comes at once, so the ring of a receive stream holds what one deadline can bring.
fn receive_capacity(deadline: TimeDelta, rate: Rate) -> usize {
    let bytes = (rate.0 as f64 / 8.0 * deadline.as_secs_f64()) as u64;
    let mib = bytes.div_ceil(1 << 20).max(deadline.as_nanos() / DEFAULT_DEADLINE.as_nanos());
    (mib.clamp(1, MOST_MIB as u64) as usize) << 20
}

fn inbound_capacity(direction: Direction) -> usize {
    if direction == Direction::Send { SEND_RING } else { MISS_RING }
}

/// The size of a stream's memory, less the capacity of its outbound ring.
fn other_parts(direction: Direction) -> usize {
    HEADER + inbound_capacity(direction) + 2 * OVERHANG
}

#[cfg(test)]
mod tests {
    use std::os::fd::AsFd;

    use super::*;

    #[test]
    fn both_sides_of_a_receive_stream_have_room_for_a_deadline_at_its_rate() {
        for (millis, mbit, mib) in [(60, 100, 1), (60, 700, 6), (180, 1, 3), (5_000, 10_000, 16)] {
            let (deadline, rate) = (TimeDelta::from_millis(millis), Rate(mbit * 1_000_000));
            let (own, file) = StreamMemory::create(Direction::Receive, deadline, rate).unwrap();
            let other = StreamMemory::open(file.as_fd(), Direction::Receive).unwrap();
            assert_eq!([own.outbound, other.outbound], [mib << 20; 2]);
        }
        let bell = Bell::create().unwrap().1;
        assert!(StreamMemory::open(bell.as_fd(), Direction::Receive).is_err());
    }
}
