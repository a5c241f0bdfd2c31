//! What the ends say to each other within an epoch, sealed from end to end.

use super::{Reader, flags, span_bytes};
use crate::replay::LossCounters;
use crate::{DropReason, MAX_PATHS, Seq, Time, TimeDelta, WallOffset};

/// From the sender, on every path. It numbers the losses that no later symbol would reveal, probes
/// the path, and carries the clock samples.
#[derive(Clone, Copy, Debug)]
pub struct Heartbeat {
    pub mark: HighWaterMark,
    /// Nothing follows the mark, ever.
    pub closing: bool,
    /// How often the sender wants a report on this path.
    pub report_every: TimeDelta,
    pub echo: Option<Echo>,
    /// Present if the sender's operator claims a synchronised clock.
    pub wall: Option<WallOffset>,
    /// A mark from nearly a deadline ago, again. If the heartbeats of that time were lost, the
    /// losses of that time would otherwise wait for the deadline of whatever came next.
    pub earlier: Option<HighWaterMark>,
}

/// How far the sender had got. Each message before `seq` is in a symbol before `symbol`, or was
/// shed, and was sent by `at`.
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

/// One report's crossing, on both clocks.
#[derive(Clone, Copy, Debug)]
pub struct Echo {
    pub path: usize,
    /// By the receiver's clock; no later than it left.
    pub left: Time,
    /// By the sender's clock; no earlier than it arrived.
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

/// From the receiver, on every path: what every path is doing. It names no symbol or message.
#[derive(Clone, Debug)]
pub struct Report {
    pub at: Time,
    pub paths: [PathReport; MAX_PATHS],
}

/// One path's part of a [`Report`]. The totals run from the start of the epoch, so that a lost
/// report loses nothing.
#[derive(Clone, Copy, Debug, Default)]
pub struct PathReport {
    pub tally: LossCounters,
    /// Recoded datagrams taken in.
    pub recoded: u64,
    /// The bound on the last heartbeat's age when it came; zero if there is none yet.
    pub delay: TimeDelta,
    /// The relay's recoded datagrams are being ignored.
    pub shut_out: bool,
}

impl Report {
    pub fn write(&self, paths: usize, out: &mut Vec<u8>) {
        out.extend(self.at.as_nanos().to_be_bytes());
        for PathReport { tally, recoded, delay, shut_out } in &self.paths[..paths] {
            for number in
                [tally.next, tally.arrived, tally.missing, tally.bursts, tally.squares, *recoded]
            {
                out.extend(number.to_be_bytes());
            }
            out.extend(span_bytes(*delay));
            out.push((*shut_out).into());
        }
    }

    pub fn parse(text: &[u8], paths: usize) -> Result<Self, DropReason> {
        let mut reader = Reader::new(text);
        let mut report = Self { at: reader.time()?, paths: Default::default() };
        for path in &mut report.paths[..paths] {
            // The receiver may have fewer paths than the sender. The rest are simply silent.
            if reader.is_empty() {
                break;
            }
            let (next, arrived) = (reader.u62()?, reader.u62()?);
            let (missing, bursts, squares) = (reader.u62()?, reader.u62()?, reader.u62()?);
            let tally = LossCounters { next, arrived, missing, bursts, squares };
            *path = PathReport {
                tally,
                recoded: reader.u62()?,
                delay: reader.span()?,
                shut_out: reader.flag()?,
            };
        }
        Ok(report)
    }
}
