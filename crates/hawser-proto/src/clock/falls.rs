//! The sign of a pause of this end that needs no record: a path's heartbeats fall, and then its echoes.

use hawser_wire::Time;
use hawser_wire::format::control::Echo;

use super::offset::{Bound, Offset, TOLERANCE};
use super::recheck::NOISE;

/// A change of up to this many times the mean change is jitter.
const JITTER_RANGE: Offset = 4;
/// That mean is of about so many echoes.
const JITTER_ECHOES: Offset = 16;
/// So many heartbeats reach back over a round trip.
const HEARTBEATS: usize = 8;

/// How one path's samples change from one to the next.
#[derive(Clone, Copy, Debug, Default)]
pub struct Falls {
    /// The last upper bounds, newest first.
    uppers: [Option<Bound>; HEARTBEATS],
    last_echo: Option<Bound>,
    /// The mean change of the echoes (RFC 3550, section 6.4.1).
    mean: Offset,
}

impl Falls {
    /// A change of up to this much is jitter.
    pub fn jitter(&self) -> Offset {
        JITTER_RANGE * self.mean + NOISE
    }

    pub fn handle_heartbeat(&mut self, upper: Bound) {
        self.uppers.rotate_right(1);
        self.uppers[0] = Some(upper);
    }

    /// Returns by how much this echo and the heartbeats have both fallen, if that is well beyond jitter, and when the last
    /// echo's report left. A busy host makes smaller falls several times a second.
    pub fn handle_echo(&mut self, echo: Echo) -> Option<(Offset, Time)> {
        let (last, jitter) = (self.last_echo.replace(Bound::of_echo(echo))?, self.jitter());
        let fall = last.offset - Bound::of_echo(echo).offset;
        // Steps are no jitter, so each adds only a little.
        self.mean += (fall.abs().min(2 * self.mean + TOLERANCE) - self.mean) / JITTER_ECHOES;
        let both = fall.min(self.of_heartbeats(last.at, last.at)?);
        (both > 2 * jitter - NOISE).then_some((both, last.at))
    }

    /// By how much the heartbeats have fallen since the time `before`, if one has come `after` that time.
    pub fn of_heartbeats(&self, before: Time, after: Time) -> Option<Offset> {
        let uppers = || self.uppers.iter().flatten();
        let before = uppers().find(|it| it.at <= before).or(uppers().last())?;
        Some(before.offset - self.uppers[0].filter(|it| it.at >= after)?.offset)
    }
}
