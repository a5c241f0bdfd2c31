//! The sign of a pause of this end that needs no record: a path's heartbeats fall, and then its echoes.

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

    /// Returns by how much this echo and the heartbeats have both fallen, if that is well beyond jitter. A busy
    /// host makes smaller falls several times a second.
    pub fn handle_echo(&mut self, echo: Echo) -> Option<Offset> {
        let (last, jitter) = (self.last_echo.replace(Bound::of_echo(echo))?, self.jitter());
        let fall = last.offset - Bound::of_echo(echo).offset;
        // Steps are no jitter, so each adds only a little.
        self.mean += (fall.abs().min(2 * self.mean + TOLERANCE) - self.mean) / JITTER_ECHOES;
        // The last echo's report left before that pause, and so did the heartbeats that had come by then.
        let uppers = || self.uppers.iter().flatten();
        let before = uppers().find(|it| it.at <= last.at).or(uppers().last())?;
        Some(fall.min(before.offset - self.uppers[0]?.offset)).filter(|&it| it > 2 * jitter - NOISE)
    }
}
