//! A run: the sources and repairs of one stream that follow one another in a trunk, as those of a frame do.
//!
//! What the relay decides for the first holds for all: whose they are, whether they are carried, and where they go.
//! Only their age and their rate are checked one by one.

use arrayvec::ArrayVec;
use hawser_plane::fair_queue::TinyRecords;
use hawser_wire::format::packet::DataPacket;
use hawser_wire::format::trunk::Record;
use hawser_wire::{ConnectionId, Console, Time};

use super::Origin;

/// A connection is charged after each run, so this bounds by how much it can exceed its slice.
const LONGEST_RUN: usize = 24;

/// A record, and when it arrived.
pub type Arrived<'a> = (Time, Record<'a>);

#[derive(Default)]
pub struct Run<'a> {
    /// What its records have in common. The origin's time is the first one's.
    pub of: Option<(Origin, Sameness)>,
    pub records: ArrayVec<Arrived<'a>, LONGEST_RUN>,
}

#[derive(Clone, Copy, PartialEq, Eq)]
pub struct Sameness {
    /// The one that opened the trunk, and the record's number in that one's group.
    pub opener: ConnectionId,
    pub member: u8,
    console: Console,
    stream: u8,
}

impl Sameness {
    /// `None` if the record can be in no run.
    #[inline]
    pub fn of(opener: ConnectionId, Record { head, body }: Record<'_>) -> Option<Self> {
        let packet = DataPacket::parse(body).ok();
        let stream = packet.filter(|_| head.kind.is_data() && !TinyRecords::is_tiny(body))?.stream;
        Some(Self { opener, member: head.member, console: head.console, stream })
    }
}

impl Run<'_> {
    /// Whether it must be handled before this record.
    #[inline]
    pub fn ends_before(&self, origin: Origin, sameness: Option<Sameness>) -> bool {
        self.of.is_some_and(|(first, own)| {
            first.trunk != origin.trunk || Some(own) != sameness || self.records.is_full()
        })
    }
}
