//! What each end sends on a path, and when.
//!
//! ```text
//! 0 s      3 s              10 s
//! | sizes  | 12 bursts      | quiet | burst | quiet | burst ... even bursts go up, odd ones down
//! | a pair of short probes every 2 ms ...
//! ```

use crate::wire::{Burst, Probe};
use crate::{MILLI, Micros, SECOND};

/// The time between pairs. Each of the two stands for one millisecond of the recording.
pub const PAIR_EVERY: Micros = 2 * MILLI;
/// What the steady probes take of a full link.
pub const STEADY_MBIT: f64 = 0.4;
/// The lengths that are tried for the MTU are multiples of four, from 576 to 1,500.
const SIZES: u32 = 232;
const LEAST_MTU: u16 = 576;
/// Coprime to `SIZES`, so that a fade does not take lengths that are next to each other.
const SIZE_STRIDE: u32 = 89;
const SIZE_EVERY: Micros = 4 * MILLI;
pub const BURSTS_FROM: Micros = 3 * SECOND;
pub const BURST_LASTS: Micros = 200 * MILLI;
/// These follow each other quickly, to find the rate.
const FIRST_BURSTS: u16 = 12;
const FIRST_BURST_EVERY: Micros = 500 * MILLI;
const SLOT_EVERY: Micros = 6 * SECOND;
/// In one direction. It is prime, so that the bursts soon meet whatever comes back each minute.
pub const BURST_EVERY: Micros = 11 * SECOND;
/// A burst and its queue are over within this time, even if the link has a fifth of the rate that it had.
pub const BURST_DISTURBS: Micros = 1_500 * MILLI;
/// After a stall, a burst makes up for no more time than this.
const MOST_CATCH_UP: Micros = 2 * MILLI;
/// The recording of delays and losses begins then.
pub const STEADY_FROM: Micros =
    BURSTS_FROM + (FIRST_BURSTS as Micros - 1) * FIRST_BURST_EVERY + BURST_DISTURBS;

/// When the burst with this id begins.
pub fn burst_start(id: u16) -> Micros {
    slot_start(id).saturating_sub(burst_lead(id))
}

/// How long before its slot that is. The listener knows the slots, and is told this.
pub fn burst_lead(id: u16) -> Micros {
    Micros::from(id.saturating_sub(FIRST_BURSTS + 1)).saturating_mul(SLOT_EVERY - BURST_EVERY / 2)
}

fn slot_start(id: u16) -> Micros {
    match id.checked_sub(FIRST_BURSTS) {
        None => BURSTS_FROM + Micros::from(id) * FIRST_BURST_EVERY,
        Some(later) => (Micros::from(later) + 1)
            .saturating_mul(SLOT_EVERY)
            .saturating_add(STEADY_FROM - BURST_DISTURBS),
    }
}

/// The starts of the bursts that lie within the recording of delays and losses.
pub fn later_bursts() -> impl Iterator<Item = Micros> {
    (FIRST_BURSTS..).map(burst_start)
}

/// The probes of one direction of one path.
#[derive(Default)]
pub struct Probes {
    next_pair: Micros,
    steady: u32,
    sized: u32,
    burst: Option<Burst>,
    burst_start: Micros,
    burst_sent: u32,
    /// When the burst's next datagram is due.
    burst_due: f64,
}

impl Probes {
    /// A burst that is no newer than the last is ignored.
    pub fn order(&mut self, burst: Burst, lead: Micros) {
        if self.burst.is_none_or(|it| it.id < burst.id) {
            let mbit = if burst.mbit >= 0.1 { burst.mbit.min(1e3) } else { 0.1 };
            self.burst = Some(Burst { mbit, bytes: burst.bytes.clamp(LEAST_MTU, 1_500), ..burst });
            self.burst_start = slot_start(burst.id).saturating_sub(lead);
            (self.burst_sent, self.burst_due) = (0, self.burst_start.into());
        }
    }

    /// Gives `send` each probe that is due, with its length, headers included.
    fn poll(&mut self, now: Micros, mut send: impl FnMut(Probe, u16)) {
        if now >= self.next_pair {
            self.next_pair = (now / PAIR_EVERY + 1) * PAIR_EVERY;
            for number in self.steady..self.steady + 2 {
                send(Probe::Steady { number, sent: now }, 0);
            }
            self.steady += 2;
            if now < BURSTS_FROM && now >= self.sized * SIZE_EVERY {
                let bytes = LEAST_MTU + 4 * (self.sized * SIZE_STRIDE % SIZES) as u16;
                send(Probe::Sized(bytes), bytes);
                self.sized += 1;
            }
        }
        let Some(Burst { id, mbit, bytes }) = self.burst else { return };
        self.burst_due = self.burst_due.max(now.saturating_sub(MOST_CATCH_UP).into());
        while self.burst_due <= now.into() && now.saturating_sub(BURST_LASTS) < self.burst_start {
            send(Probe::Burst { id, sent: now, bytes, bytes_before: self.burst_sent }, bytes);
            self.burst_sent += u32::from(bytes);
            self.burst_due += f64::from(bytes) * 8.0 / f64::from(mbit);
        }
    }
}

/// The probes that are due on all `paths`, each with its path and length. Call it every millisecond.
///
/// If the paths share a full queue, what is sent first takes all the room, and a path that is always last looks as if
/// it had faded. Any fixed order can fall into step with the queue, so the order is random.
pub fn poll_in_turn<'a>(
    now: Micros,
    paths: impl Iterator<Item = (usize, &'a mut Probes)>,
) -> Vec<(usize, Probe, u16)> {
    let (mut rng, mut due) = (fastrand::Rng::with_seed(now.into()), Vec::new());
    for (path, probes) in paths {
        let (place, mut turn) = (rng.u32(..), 0);
        probes.poll(now, |probe, bytes| {
            // A pair stays together, so that a fade seldom splits it.
            turn += usize::from(!matches!(probe, Probe::Steady { .. }));
            due.push(((turn, place), (path, probe, bytes)));
        });
    }
    due.sort_by_key(|&(turn, _)| turn);
    due.into_iter().map(|(_, it)| it).collect()
}
