//! Tells a flood of one recorded Initial from the Initials of a true client.
//!
//! A server must answer an old Initial, since the client's clock may be wrong. But a client repeats its Initial only once in a tick,
//! and has another for each trunk. One that comes much more often is a replay, and gets only what the others leave.
//! That also holds for the last quick repeats of a stuck handshake, once about 40 of them have been answered.
//!
//! Many recordings can each be sent slowly. So an Initial for an end that listens, whose answers are limited, has a date.
//! One that is older than another of its holder's is *outdated*, and comes between the replays and the newest.

use hawser_wire::crypto::TAG_LEN;
use hawser_wire::{Console, TICK, Time, TimeDelta};

/// Each copy adds this to its Initial's debt. A client sends faster only in its first 500 ms.
const COPY_TIME: TimeDelta = TimeDelta::from_nanos(TICK.as_nanos() / 2);
/// An Initial with more debt is a replay. That allows for the copies that gather during a stall.
const REPLAY_DEBT: TimeDelta = TimeDelta::from_millis(200);
const MAX_DEBT: TimeDelta = TimeDelta::from_secs(1);

/// The valid Initials that have come lately, by their MACs. One that finds its slot in use is not counted.
pub struct Replays {
    slots: Box<[Slot]>,
    /// The latest date in a valid Initial of each console.
    dates: [u64; Console::COUNT as usize],
}

#[derive(Clone, Copy, Default)]
struct Slot {
    mac: u64,
    paid_at: Time,
}

impl Replays {
    pub fn new(slots: usize) -> Self {
        Self { slots: vec![Slot::default(); slots].into(), dates: Default::default() }
    }

    /// Counts a valid Initial.
    pub fn note(&mut self, now: Time, mac: &[u8; TAG_LEN]) {
        let (slot, mac) = self.slot(mac);
        if slot.paid_at <= now {
            *slot = Slot { mac, paid_at: now };
        }
        if slot.mac == mac {
            slot.paid_at = (slot.paid_at + COPY_TIME).min(now + MAX_DEBT);
        }
    }

    /// Whether an Initial that has not been checked is a replay. If so, it is counted too.
    pub fn is_replay(&mut self, now: Time, mac: &[u8; TAG_LEN]) -> bool {
        let (slot, short) = self.slot(mac);
        let is_replay = slot.mac == short && slot.paid_at - now > REPLAY_DEBT;
        if is_replay {
            self.note(now, mac);
        }
        is_replay
    }

    pub fn note_date(&mut self, console: Console, date: u64) {
        let latest = &mut self.dates[usize::from(console.number())];
        *latest = date.max(*latest);
    }

    pub fn is_outdated(&self, console: Console, date: u64) -> bool {
        date < self.dates[usize::from(console.number())]
    }

    fn slot(&mut self, mac: &[u8; TAG_LEN]) -> (&mut Slot, u64) {
        let (mac, slots) = (u128::from_be_bytes(*mac) as u64, self.slots.len());
        (&mut self.slots[mac as usize % slots], mac)
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn only_an_initial_that_comes_faster_than_a_client_keeps_sending_is_a_replay() {
        let (mut replays, mut now) = (Replays::new(1), Time::default());
        let [own, recorded] = [[1; TAG_LEN], [2; TAG_LEN]];
        for _ in 0..1_000 {
            now += TICK / 2;
            replays.note(now, &own);
            assert!(!replays.is_replay(now, &own));
        }
        now += TICK;
        assert!((0..100).all(|_| !replays.is_replay(now, &recorded)));
        (0..21).for_each(|_| replays.note(now, &recorded));
        assert!(replays.is_replay(now, &recorded) && !replays.is_replay(now, &own));
        // The flood keeps it known, while no copy is checked.
        for _ in 0..1_000 {
            now += TICK / 4;
            assert!(replays.is_replay(now, &recorded));
        }
        assert!(!replays.is_replay(now + MAX_DEBT, &recorded));
    }
}
