//! The sign of a pause of this end that needs no record: a path's heartbeats fall, and then its echoes.

use hawser_wire::format::control::Echo;
use hawser_wire::{Time, TimeDelta};

use super::offset::{Bound, Offset, TOLERANCE};
use super::recheck::NOISE;

/// A change of up to this many times the mean change is jitter.
const JITTER_RANGE: Offset = 4;
/// That mean is of about so many echoes.
const JITTER_ECHOES: Offset = 16;
/// The echoes show a pause within this time of the heartbeats.
const ECHO_WITHIN: TimeDelta = TimeDelta::from_millis(400);

/// How one path's samples change from one to the next.
#[derive(Clone, Copy, Debug, Default)]
pub struct Falls {
    last_upper: Option<Offset>,
    /// The heartbeats' greatest recent fall, and its time.
    of_upper: (Offset, Time),
    last_echo: Option<Offset>,
    /// The mean change of the echoes (RFC 3550, section 6.4.1).
    mean: Offset,
}

impl Falls {
    /// A change of up to this much is jitter.
    pub fn jitter(&self) -> Offset {
        JITTER_RANGE * self.mean + NOISE
    }

    pub fn handle_heartbeat(&mut self, upper: Bound) {
        let fall = self.last_upper.replace(upper.offset).map_or(0, |last| last - upper.offset);
        if fall > self.of_upper.0 || upper.at - self.of_upper.1 > ECHO_WITHIN {
            self.of_upper = (fall, upper.at);
        }
    }

    /// Returns by how much this echo and the heartbeats have both fallen, if that is well beyond jitter. A busy
    /// host makes smaller falls several times a second.
    pub fn handle_echo(&mut self, echo: Echo) -> Option<Offset> {
        let offset = Bound::of_echo(echo).offset;
        let (fall, jitter) = (self.last_echo.replace(offset)? - offset, self.jitter());
        // Steps are no jitter, so each adds only a little.
        self.mean += (fall.abs().min(2 * self.mean + TOLERANCE) - self.mean) / JITTER_ECHOES;
        Some(fall.min(self.of_upper.0)).filter(|&both| both > 2 * jitter - NOISE)
    }
}
