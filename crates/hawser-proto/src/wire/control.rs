//! Control frames: the sender's heartbeats and the receiver's reports. They are encrypted end to
//! end under the epoch's keys.

use arrayvec::ArrayVec;

use super::{FIRST_NUMBER, Reader, flags, write_varint};
use crate::replay::LossCounters;
use crate::{DropReason, MAX_PATHS, Seq, Time, TimeDelta, WallOffset};

/// The sender's control frame, sent on every path. It reveals losses at the tail of the stream,
/// probes the path, and carries the clock samples. Padded with zeros, it is an MTU probe.
#[derive(Clone, Copy, Debug)]
pub struct Heartbeat {
    pub mark: HighWaterMark,
    /// No message will follow the mark in this epoch.
    pub closing: bool,
    /// How often the sender wants a report on this path.
    pub report_every: TimeDelta,
    pub echo: Option<Echo>,
    /// The sender's wall clock. Present if its operator claims that the clock is synchronised.
    pub wall: Option<WallOffset>,
    /// A repeat of the mark from almost one deadline ago. If the heartbeats of that time were lost,
    /// losses from that time would otherwise be reported only at the deadline of the next message.
    pub earlier: Option<HighWaterMark>,
}

/// How far the sender had got at time `at`. Every message before `seq` was sent by then, and is
/// either in a symbol before `symbol` or was shed.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct HighWaterMark {
    pub at: Time,
    pub symbol: u64,
    pub seq: Seq,
}

impl HighWaterMark {
    fn write(&self, out: &mut Vec<u8>) {
        for number in [self.at.as_nanos(), self.symbol, self.seq.0] {
            out.extend(number.to_be_bytes());
        }
    }

    fn read(reader: &mut Reader<'_>) -> Result<Self, DropReason> {
        Ok(Self { at: reader.time()?, symbol: reader.u62()?, seq: Seq(reader.u62()?) })
    }
}

/// The departure and arrival times of one report, which the sender returns as a clock sample.
#[derive(Clone, Copy, Debug)]
pub struct Echo {
    pub path: usize,
    /// Departure time on the receiver's clock. It is never later than the true departure.
    pub left: Time,
    /// Arrival time on the sender's clock. It is never earlier than the true arrival.
    pub arrived: Time,
}

impl Heartbeat {
    pub fn write(&self, out: &mut Vec<u8>) {
        out.push(flags([
            self.closing,
            self.echo.is_some(),
            self.wall.is_some(),
            self.earlier.is_some(),
        ]));
        out.push((self.report_every.as_micros() / 1_000) as u8);
        self.mark.write(out);
        if let Some(echo) = self.echo {
            out.push(echo.path as u8);
            out.extend(echo.left.as_nanos().to_be_bytes());
            out.extend(echo.arrived.as_nanos().to_be_bytes());
        }
        if let Some(wall) = self.wall {
            out.extend(wall.0.to_be_bytes());
        }
        if let Some(earlier) = self.earlier {
            earlier.write(out);
        }
    }

    pub fn parse(text: &[u8]) -> Result<Self, DropReason> {
        let mut reader = Reader::new(text);
        let [closing, has_echo, has_wall, has_earlier] = reader.flags()?;
        let report_every = TimeDelta::from_millis(reader.u8()?.max(1).into());
        let mark = HighWaterMark::read(&mut reader)?;
        let (mut echo, mut wall) = (None, None);
        if has_echo {
            let path = reader.u8()?.into();
            echo = Some(Echo { path, left: reader.time()?, arrived: reader.time()? });
        }
        if has_wall {
            wall = Some(WallOffset(reader.u64()? as i64));
        }
        let earlier = has_earlier.then(|| HighWaterMark::read(&mut reader)).transpose()?;
        Ok(Self { mark, closing, report_every, echo, wall, earlier })
    }
}

/// The most arrival times for one path in one report.
pub const MAX_ARRIVALS: usize = 8;
/// The unit of an arrival's age, in nanoseconds. Two bytes then hold a quarter of a second.
const AGE_UNIT: u64 = 16_000;

/// The receiver's control frame, sent on every path. It has statistics for all paths. It is not an
/// acknowledgement: it names no symbol or message.
#[derive(Clone, Debug)]
pub struct Report {
    pub at: Time,
    /// The least that the receiver's clock can be ahead of the sender's, in nanoseconds, if it has a
    /// clock sample. It judges deadlines by this.
    pub clock_offset: Option<i64>,
    pub paths: ArrayVec<PathReport, MAX_PATHS>,
}

/// One path's part of a [`Report`]. The counters are cumulative from the start of the epoch, so the
/// next report replaces a lost one.
#[derive(Clone, Debug, Default)]
pub struct PathReport {
    pub counters: LossCounters,
    /// Recoded packets accepted.
    pub recoded: u64,
    /// Bytes of the sender's packets and of recoded ones, with IP and UDP headers.
    pub bytes: u64,
    /// The receiver is ignoring this path's recoded packets.
    pub quarantined: bool,
    /// Some recent packets, oldest first.
    pub arrivals: ArrayVec<Arrival, MAX_ARRIVALS>,
}

/// A packet number, and when that packet arrived by the receiver's clock.
#[derive(Clone, Copy, Debug)]
pub struct Arrival {
    pub number: u64,
    pub at: Time,
}

impl Report {
    pub fn write(&self, out: &mut Vec<u8>) {
        out.push(flags([self.clock_offset.is_some()]));
        out.extend(self.at.as_nanos().to_be_bytes());
        if let Some(offset) = self.clock_offset {
            out.extend(offset.to_be_bytes());
        }
        for PathReport { counters, recoded, bytes, quarantined, arrivals } in &self.paths {
            out.push((arrivals.len() as u8) << 1 | u8::from(*quarantined));
            let LossCounters { next, arrived, missing, bursts, squares } = *counters;
            for total in [next - FIRST_NUMBER, arrived, missing, bursts, squares, *recoded, *bytes]
            {
                write_varint(total, out);
            }
            for Arrival { number, at } in arrivals {
                write_varint(next - 1 - number, out);
                write_varint((self.at - *at).as_nanos() / AGE_UNIT, out);
            }
        }
    }

    pub fn parse(text: &[u8]) -> Result<Self, DropReason> {
        let mut reader = Reader::new(text);
        let ([has_offset], at) = (reader.flags()?, reader.time()?);
        let clock_offset = has_offset.then(|| reader.u64().map(u64::cast_signed)).transpose()?;
        let mut paths = ArrayVec::new();
        while !reader.is_empty() {
            paths
                .try_push(PathReport::read(&mut reader, at)?)
                .map_err(|_| DropReason::Malformed)?;
        }
        Ok(Self { at, clock_offset, paths })
    }
}

impl PathReport {
    fn read(reader: &mut Reader<'_>, written: Time) -> Result<Self, DropReason> {
        let first = reader.u8()?;
        let counters = LossCounters {
            next: FIRST_NUMBER + reader.varint()?,
            arrived: reader.varint()?,
            missing: reader.varint()?,
            bursts: reader.varint()?,
            squares: reader.varint()?,
        };
        let (recoded, bytes, mut arrivals) = (reader.varint()?, reader.varint()?, ArrayVec::new());
        for _ in 0..first >> 1 {
            let number = (counters.next - 1).checked_sub(reader.varint()?);
            let at = written - TimeDelta::from_nanos(AGE_UNIT) * reader.varint()?;
            let arrival = Arrival { number: number.ok_or(DropReason::Malformed)?, at };
            arrivals.try_push(arrival).map_err(|_| DropReason::Malformed)?;
        }
        Ok(Self { counters, recoded, bytes, quarantined: first & 1 != 0, arrivals })
    }
}
