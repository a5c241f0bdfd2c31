//! The report frame: what has arrived on each path. It is not an acknowledgement, since it names no
//! symbol or message.

use arrayvec::ArrayVec;

use super::{FIRST_NUMBER, Reader, flags, write_varint, write_with_length};
use crate::replay::LossCounters;
use crate::{DropReason, MAX_PATHS, Time, TimeDelta};

/// The most arrival times for one path in one report.
pub const MAX_ARRIVALS: usize = 8;
/// The unit of an arrival's age. Two bytes then hold a quarter of a second. The times that two reports give
/// for one arrival differ by less than this.
pub const AGE_UNIT: TimeDelta = TimeDelta::from_nanos(16_000);

/// The flags' bits from this one on are [`Report::first_path`].
const FIRST_PATH_SHIFT: u8 = 5;

/// A report covers every path, because any path may be cut in one direction. One that is too long for a
/// packet is sent in parts.
#[derive(Clone, Debug, Default)]
pub struct Report {
    /// The least that the writer's clock can be ahead of the reader's, in nanoseconds, if it has a
    /// clock sample. It judges deadlines by this, unless it suspects a pause.
    pub clock_offset: Option<i64>,
    /// The index of the path that the first of `paths` is about.
    pub first_path: usize,
    pub paths: ArrayVec<PathReport, MAX_PATHS>,
}

/// One path's part of a [`Report`]. The counters are cumulative from the start of the session, so
/// the next report replaces a lost one.
#[derive(Clone, Debug, Default)]
pub struct PathReport {
    pub counters: LossCounters,
    /// Recoded packets accepted.
    pub recoded: u64,
    /// Bytes of the reader's packets and of recoded ones, with IP and UDP headers.
    pub bytes: u64,
    /// Those packets that had the ECN mark CE on either hop.
    pub congested: u64,
    /// The writer is ignoring this path's recoded packets.
    pub quarantined: bool,
    /// Some recent packets, oldest first.
    pub arrivals: ArrayVec<Arrival, MAX_ARRIVALS>,
}

/// A packet number, and when that packet arrived by the writer's clock.
#[derive(Clone, Copy, Debug)]
pub struct Arrival {
    pub number: u64,
    pub at: Time,
}

impl Report {
    /// What it says about the path with this index, if anything.
    pub fn entry(&self, path: usize) -> Option<&PathReport> {
        self.paths.get(path.checked_sub(self.first_path)?)
    }

    /// `now` is the timestamp of the control packet.
    pub fn write(&self, now: Time, out: &mut Vec<u8>) {
        out.push(
            (self.first_path as u8) << FIRST_PATH_SHIFT | flags([self.clock_offset.is_some()]),
        );
        if let Some(offset) = self.clock_offset {
            out.extend(offset.to_be_bytes());
        }
        self.paths.iter().for_each(|path| write_with_length(out, |out| path.write(now, out)));
    }

    /// Reads into an empty one, since it is too large to be moved about.
    pub(super) fn read(&mut self, written: Time, mut reader: Reader<'_>) -> Result<(), DropReason> {
        let head = reader.u8()?;
        self.first_path = usize::from(head >> FIRST_PATH_SHIFT);
        self.clock_offset =
            (head & 1 != 0).then(|| reader.u64().map(u64::cast_signed)).transpose()?;
        while !reader.is_empty() {
            let path = PathReport::read(&mut reader.with_length()?, written)?;
            self.paths.try_push(path).map_err(|_| DropReason::Malformed)?;
        }
        Ok(())
    }
}

impl PathReport {
    fn write(&self, now: Time, out: &mut Vec<u8>) {
        let Self { counters, recoded, bytes, congested, quarantined, ref arrivals } = *self;
        out.push((arrivals.len() as u8) << 1 | u8::from(quarantined));
        let LossCounters { next, arrived, missing, bursts, squares } = counters;
        let totals =
            [next - FIRST_NUMBER, arrived, missing, bursts, squares, recoded, bytes, congested];
        totals.iter().for_each(|&total| write_varint(total, out));
        for Arrival { number, at } in arrivals {
            write_varint(next - 1 - number, out);
            write_varint((now - *at).as_nanos() / AGE_UNIT.as_nanos(), out);
        }
    }

    fn read(reader: &mut Reader<'_>, written: Time) -> Result<Self, DropReason> {
        let first = reader.u8()?;
        let counters = LossCounters {
            next: FIRST_NUMBER + reader.varint()?,
            arrived: reader.varint()?,
            missing: reader.varint()?,
            bursts: reader.varint()?,
            squares: reader.varint()?,
        };
        let (recoded, bytes, congested) = (reader.varint()?, reader.varint()?, reader.varint()?);
        let mut arrivals = ArrayVec::new();
        for _ in 0..first >> 1 {
            let number = (counters.next - 1).checked_sub(reader.varint()?);
            let at = written - AGE_UNIT * reader.varint()?;
            let arrival = Arrival { number: number.ok_or(DropReason::Malformed)?, at };
            arrivals.try_push(arrival).map_err(|_| DropReason::Malformed)?;
        }
        Ok(Self { counters, recoded, bytes, congested, quarantined: first & 1 != 0, arrivals })
    }
}
