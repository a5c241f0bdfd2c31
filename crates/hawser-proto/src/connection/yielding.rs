//! A controller's own word that a standby should have its crane: because its endpoint drains, it misses its deadlines, or it does not hear the crane.
//!
//! The crane cannot tell a controller that limps from a radio that fades. The controller can, so it says how much time it has lost.

use hawser_wire::format::control::Yield;
use hawser_wire::{Time, TimeDelta};

use super::lost_time::LostTime;
use crate::handover::Desk;

/// Less is not worth a frame, since no crane acts on it.
const TOLD_FROM: TimeDelta = TimeDelta::from_millis(500);

#[derive(Default)]
pub struct Yielding {
    /// Its turn to leave, in a drain.
    leaves_at: Option<Time>,
    stalls: LostTime,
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
            self.stalls.add(now, passed);
        } else {
            self.stalls.recover(now, passed);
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
        self.stalls = LostTime::default();
    }

    /// It tells of silence only in a packet that `wants_answer`, since an idle crane may not have sent anything.
    pub fn frame(
        &self,
        now: Time,
        desk: &Desk,
        wants_answer: bool,
        aside_since: Option<Time>,
    ) -> Option<Yield> {
        match self.leaves_at {
            // Its last tick as a controller may have been in a drain that has long ended.
            Some(at) if at <= now && desk.is_draining() => Some(Yield::Now),
            _ => {
                let stalled = self.stalls.recent(now).max(aside_since.map(|it| now - it));
                let deaf = wants_answer.then(|| self.silence - self.absence);
                let reason = if deaf > stalled { Yield::Deaf } else { Yield::Lost };
                stalled.max(deaf).filter(|&it| it >= TOLD_FROM).map(reason)
            }
        }
    }
}
