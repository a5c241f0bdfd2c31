//! A *run*: the records of one stream that follow one another on one path at one instant.
//!
//! What they share is looked up once: the hop with its MTU, the keys, and the path's limits. They are counted as one too.

use arrayvec::ArrayVec;
use hawser_schedule::congestion::Pacing;
use hawser_schedule::interleaving::Symbols;
use hawser_schedule::lane::Room;
use hawser_trunk::hop::Appender;
use hawser_wire::format::Kind;
use hawser_wire::format::packet::{DataWriter, StreamNumber};
use hawser_wire::{Time, TimeDelta};

use super::Lanes;

/// While several streams have packets due, a run ends once it has taken this much of the path.
const FAIR_TURN: TimeDelta = TimeDelta::from_micros(200);
/// A longer run is counted in parts.
const PART: usize = 64;

/// The limits of one run. A record may follow while the run has fewer bytes than a limit.
pub struct Credit {
    /// That of the pacers, of the predicted queue, of the congestion window, and of the repairs.
    paced: usize,
    queue: usize,
    window: usize,
    repairs: usize,
    /// The bytes and the number of the run's records, and the size of the last.
    pub bytes: usize,
    pub records: u64,
    pub last: usize,
}

impl Credit {
    pub fn new(paced: usize, queue: usize, window: usize, repairs: usize) -> Self {
        Self { paced, queue, window, repairs, bytes: 0, records: 0, last: 0 }
    }

    /// What may be sent next, if anything.
    #[inline]
    pub fn room(&self) -> Option<Room> {
        // The predicted queue must have room for the next record too, which is taken to be like the last.
        (self.bytes < self.paced && self.bytes + self.last < self.queue).then_some(
            match self.bytes {
                bytes if bytes >= self.window => Room::Urgent,
                bytes if bytes >= self.repairs => Room::Copies,
                _ => Room::Repairs,
            },
        )
    }

    /// Takes off the bytes of a control packet that goes before the run.
    pub fn yield_to(&mut self, bytes: usize) {
        for limit in [&mut self.paced, &mut self.queue, &mut self.window, &mut self.repairs] {
            *limit = limit.saturating_sub(bytes);
        }
    }
}

/// A run that has begun.
pub struct Run {
    /// The index of its path.
    path: usize,
    /// Those of its next record, while it has one. Filler has none.
    next: Option<Symbols>,
    /// How many packets of filler it is to have.
    fillers: u64,
    /// Its repairs need not keep to the limit for repairs.
    leads: bool,
    pub credit: Credit,
    /// It must make way soon: for another stream, or for a control packet.
    pub is_contended: bool,
}

/// The records of a run that are counted together.
#[derive(Default)]
pub struct Records {
    /// Their counted sizes.
    pub sizes: ArrayVec<u16, PART>,
    /// For each, its symbol's number if it is a source.
    pub sources: ArrayVec<Option<u64>, PART>,
}

impl Run {
    /// Begins with a lane's next packet, if one is due and has room. `backlog` is its path's.
    #[inline]
    pub fn begin(
        lanes: &mut Lanes,
        (now, backlog): (Time, TimeDelta),
        (path, leads): (usize, bool),
        credit: Credit,
    ) -> Option<Self> {
        let mut run = Self { path, next: None, fillers: 0, leads, credit, is_contended: false };
        let mut symbols = Symbols::new();
        run.pop(lanes, now, backlog, &mut symbols).then(|| run.next = Some(symbols))?;
        Some(run)
    }

    /// So many packets of filler.
    pub fn of_filler(path: usize, fillers: u64, credit: Credit) -> Self {
        Self { path, next: Some(Symbols::new()), fillers, leads: false, credit, is_contended: true }
    }

    pub fn is_filler(&self) -> bool {
        self.fillers > 0
    }

    #[inline(always)]
    fn pop(&self, lanes: &mut Lanes, now: Time, backlog: TimeDelta, symbols: &mut Symbols) -> bool {
        self.credit.room().is_some_and(|room| {
            let room = if self.leads && room == Room::Copies { Room::Repairs } else { room };
            lanes.pop(now, self.path, (room, backlog), symbols)
        })
    }

    /// Appends its next records to `out`, charges its credit for them, and lists them in `records`. Returns false if it
    /// has ended before.
    pub fn write(
        &mut self,
        now: Time,
        (lanes, stream): (&mut Lanes, StreamNumber),
        (pacing, mut packets): (&Pacing, DataWriter<'_>),
        out: &mut Appender<'_>,
        records: &mut Records,
    ) -> bool {
        let Some(mut symbols) = self.next.take() else { return false };
        let backlog = pacing.backlog(now);
        records.sizes.clear();
        records.sources.clear();
        loop {
            let source = source_of(&symbols);
            let kind = if source.is_some() { Kind::Source } else { Kind::Repair };
            let content = |out: &mut _| lanes.write(&symbols, out);
            let len = out.append(kind, |out| packets.write(kind, stream, out, content));
            let (size, lane) = (out.counted_size(len), &lanes.all()[self.path]);
            records.sizes.push(size as u16);
            records.sources.push(source);
            let Credit { bytes, records: count, last, .. } = &mut self.credit;
            (*bytes, *count, *last) = (*bytes + size, *count + 1, size);
            let goes_on = if self.is_filler() {
                self.credit.records < self.fillers && self.credit.room() == Some(Room::Repairs)
            } else {
                let time = pacing.time_for(self.credit.bytes);
                // The other streams' sources go before this one's redundancy.
                let makes_way =
                    self.is_contended && (time >= FAIR_TURN || lane.source_bytes() == 0);
                !makes_way && self.pop(lanes, now, backlog + time, &mut symbols)
            };
            if !goes_on || records.sizes.is_full() {
                self.next = goes_on.then_some(symbols);
                return true;
            }
        }
    }
}

/// A packet of one symbol is a source.
#[inline]
pub(super) fn source_of(symbols: &Symbols) -> Option<u64> {
    match &symbols[..] {
        [run] if run.end - run.start == 1 => Some(run.start),
        _ => None,
    }
}
