//! A controller's own word that a standby should have its crane: because its endpoint drains, or because it misses its deadlines.
//!
//! The crane cannot tell a controller that limps from a radio that fades. The controller can, so it says how much time it has lost.

use hawser_wire::format::control::Yield;
use hawser_wire::{Time, TimeDelta};

use crate::handover::Desk;

/// The most that one stall adds. A long one is a silence, which the crane counts itself, and is over once it can be told.
const LONGEST_STALL: TimeDelta = TimeDelta::from_millis(300);
/// Time in which it keeps its deadlines takes off this share of itself. So it must lose over a fifth of its time.
const RECOVERY: f64 = 0.25;
/// Less is not worth a frame, since no crane acts on it.
const TOLD_FROM: TimeDelta = TimeDelta::from_millis(500);

#[derive(Default)]
pub struct Yielding {
    /// Its turn to leave, in a drain.
    leaves_at: Option<Time>,
    lost: TimeDelta,
    ticked_at: Option<Time>,
}

impl Yielding {
    /// Call it at each tick of a controller. `deadline` is its shortest, if it has messages. `is_paused` says that it
    /// has paused streams for lack of time.
    pub fn tick(&mut self, now: Time, desk: &Desk, deadline: Option<TimeDelta>, is_paused: bool) {
        self.leaves_at =
            desk.is_draining().then(|| self.leaves_at.unwrap_or_else(|| desk.next_turn(now)));
        let last = std::mem::replace(&mut self.ticked_at, deadline.map(|_| now));
        self.lost = match deadline.zip(last) {
            Some((deadline, last)) if is_paused || now - last > deadline + hawser_wire::TICK => {
                self.lost + (now - last).min(LONGEST_STALL)
            }
            Some((_, last)) => self.lost - (now - last).scaled(RECOVERY),
            None => TimeDelta::ZERO,
        };
    }

    pub fn frame(&self, now: Time) -> Option<Yield> {
        match self.leaves_at {
            Some(at) if at <= now => Some(Yield::Now),
            _ => (self.lost >= TOLD_FROM).then_some(Yield::Lost(self.lost)),
        }
    }
}
