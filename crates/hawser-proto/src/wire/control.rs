//! Control frames: the sender's heartbeats and the receiver's reports. They are encrypted end to
//! end under the epoch's keys.

use super::{Reader, duration_bytes, flags};
use crate::replay::LossCounters;
use crate::{DropReason, MAX_PATHS, Seq, Time, TimeDelta, WallOffset};

/// The sender's control frame, sent on every path. It reveals losses at the tail of the stream,
/// probes the path, and carries the clock samples.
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

/// The receiver's control frame, sent on every path. It has statistics for all paths. It is not an
/// acknowledgement: it names no symbol or message.
#[derive(Clone, Debug)]
pub struct Report {
    pub at: Time,
    pub paths: [PathReport; MAX_PATHS],
}

/// One path's part of a [`Report`]. The counters are cumulative from the start of the epoch, so the
/// next report replaces a lost one.
#[derive(Clone, Copy, Debug, Default)]
pub struct PathReport {
    pub counters: LossCounters,
    /// Recoded packets accepted.
    pub recoded: u64,
    /// One-way delay: the upper bound on the last heartbeat's age on arrival. Zero if unknown.
    pub delay: TimeDelta,
    /// The receiver is ignoring this path's recoded packets.
    pub shut_out: bool,
}

impl Report {
    pub fn write(&self, paths: usize, out: &mut Vec<u8>) {
        out.extend(self.at.as_nanos().to_be_bytes());
        for PathReport { counters, recoded, delay, shut_out } in &self.paths[..paths] {
            for number in [
                counters.next,
                counters.arrived,
                counters.missing,
                counters.bursts,
                counters.squares,
                *recoded,
            ] {
                out.extend(number.to_be_bytes());
            }
            out.extend(duration_bytes(*delay));
            out.push((*shut_out).into());
        }
    }

    pub fn parse(text: &[u8], paths: usize) -> Result<Self, DropReason> {
        let mut reader = Reader::new(text);
        let mut report = Self { at: reader.time()?, paths: Default::default() };
        for path in &mut report.paths[..paths] {
            // The receiver may have fewer paths than the sender. The others stay silent.
            if reader.is_empty() {
                break;
            }
            let (next, arrived) = (reader.u62()?, reader.u62()?);
            let (missing, bursts, squares) = (reader.u62()?, reader.u62()?, reader.u62()?);
            let counters = LossCounters { next, arrived, missing, bursts, squares };
            *path = PathReport {
                counters,
                recoded: reader.u62()?,
                delay: reader.duration()?,
                shut_out: reader.flag()?,
            };
        }
        Ok(report)
    }
}
