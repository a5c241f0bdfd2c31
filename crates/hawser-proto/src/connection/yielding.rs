//! A controller's own word that a standby should have its crane: because its endpoint drains, it misses its deadlines, or it does not hear the crane.
//!
//! The crane cannot tell a controller that limps from a radio that fades. The controller can, so it says how much time it has lost.

use hawser_wire::format::control::Yield;
use hawser_wire::{Time, TimeDelta};

use crate::handover::Desk;

/// So many stalls may be single silences, which the crane counts itself, and which are over once they can be told.
/// Each adds at most this much. The later ones of a series count whole.
const FIRST_STALLS: u32 = 4;
const FIRST_STALL: TimeDelta = TimeDelta::from_millis(300);
/// Time in which it keeps its deadlines takes off this share of itself. So it must lose over a fifth of its time.
const RECOVERY: f64 = 0.25;
/// Less is not worth a frame, since no crane acts on it.
const TOLD_FROM: TimeDelta = TimeDelta::from_millis(500);
/// It yields for only this long after a stall. A standby owns up to its stalls for longer, so those that hit both move nothing.
const TOLD_FOR: TimeDelta = TimeDelta::from_millis(1_500);

#[derive(Default)]
pub struct Yielding {
    /// Its turn to leave, in a drain.
    leaves_at: Option<Time>,
    lost: TimeDelta,
    stalls: u32,
    /// When its last stall ended, and when it will have been sound for long enough that the series is over.
    stalled_at: Time,
    forget_at: Time,
    /// Its last tick, and the deadline that it had then.
    ticked_at: Time,
    deadline: Option<TimeDelta>,
    /// For how long nothing has come from the crane, and how much of that its own ticks were late.
    silence: TimeDelta,
    absence: TimeDelta,
}

impl Yielding {
    /// Call it at each tick of a controller. `deadline` is its shortest, if it has messages. `is_paused` says that it
    /// has paused streams for lack of time.
    pub fn tick(&mut self, now: Time, desk: &Desk, deadline: Option<TimeDelta>, is_paused: bool) {
        self.leaves_at =
            desk.is_draining().then(|| self.leaves_at.unwrap_or_else(|| desk.next_turn(now)));
        let passed = now - std::mem::replace(&mut self.ticked_at, now);
        // After a long stall no message is recent, so the deadline from before it counts.
        let deadline = std::mem::replace(&mut self.deadline, deadline);
        if deadline.is_some_and(|it| is_paused || passed > it + hawser_wire::TICK) {
            self.stalls = self.stalls.saturating_add(1);
            let is_first = self.stalls <= FIRST_STALLS;
            self.lost = self.lost + if is_first { passed.min(FIRST_STALL) } else { passed };
            self.stalled_at = now;
            self.forget_at = self.forget_at.max(now + passed.scaled(1.0 / RECOVERY).max(TOLD_FOR));
        } else if now < self.forget_at {
            self.lost = self.lost - passed.scaled(RECOVERY);
        } else {
            self.forget_stalls();
        }
    }

    /// Call it at each tick, with how late that is. A controller that stood still may have the crane's packets waiting.
    pub fn count_silence(&mut self, silence: TimeDelta, late_by: TimeDelta) {
        (self.silence, self.absence) = (silence, silence.min(self.absence + late_by));
    }

    /// Something has come from the crane. Returns whether that must now be told that it is heard again.
    pub fn hear(&mut self) -> bool {
        std::mem::take(&mut self.silence) - std::mem::take(&mut self.absence) >= TOLD_FROM
    }

    pub fn forget_stalls(&mut self) {
        (self.lost, self.stalls, self.forget_at) = Default::default();
    }

    /// It tells of silence only in a packet that `wants_answer`, since an idle crane may not have sent anything.
    pub fn frame(&self, now: Time, wants_answer: bool) -> Option<Yield> {
        match self.leaves_at {
            Some(at) if at <= now => Some(Yield::Now),
            _ => {
                let stalled = (now - self.stalled_at < TOLD_FOR).then_some(self.lost);
                let deaf = wants_answer.then(|| self.silence - self.absence);
                let reason = if deaf > stalled { Yield::Deaf } else { Yield::Lost };
                stalled.max(deaf).filter(|&it| it >= TOLD_FROM).map(reason)
            }
        }
    }
}
