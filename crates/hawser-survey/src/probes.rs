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
const BURST_EVERY: Micros = 6 * SECOND;
/// A burst and its queue are over within this time, even if the link has a fifth of the rate that it had.
pub const BURST_DISTURBS: Micros = 1_500 * MILLI;
/// After a stall, a burst makes up for no more time than this.
const MOST_CATCH_UP: Micros = 2 * MILLI;
/// The recording of delays and losses begins then.
pub const STEADY_FROM: Micros =
    BURSTS_FROM + (FIRST_BURSTS as Micros - 1) * FIRST_BURST_EVERY + BURST_DISTURBS;

/// When the burst with this id begins.
pub fn burst_start(id: u16) -> Micros {
    match id.checked_sub(FIRST_BURSTS) {
        None => BURSTS_FROM + Micros::from(id) * FIRST_BURST_EVERY,
        Some(later) => (Micros::from(later) + 1)
            .saturating_mul(BURST_EVERY)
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
    burst_sent: u32,
    /// When the burst's next datagram is due.
    burst_due: f64,
}

impl Probes {
    /// A burst that is no newer than the last is ignored.
    pub fn order(&mut self, burst: Burst) {
        if self.burst.is_none_or(|it| it.id < burst.id) {
            let mbit = if burst.mbit >= 0.1 { burst.mbit.min(1e3) } else { 0.1 };
            self.burst = Some(Burst { mbit, bytes: burst.bytes.clamp(LEAST_MTU, 1_500), ..burst });
            (self.burst_sent, self.burst_due) = (0, burst_start(burst.id).into());
        }
    }

    /// Gives `send` each probe that is due, with its length, headers included. Call it every millisecond.
    pub fn poll(&mut self, now: Micros, mut send: impl FnMut(Probe, u16)) {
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
        while self.burst_due <= now.into() && now.saturating_sub(BURST_LASTS) < burst_start(id) {
            send(Probe::Burst { id, sent: now, bytes, bytes_before: self.burst_sent }, bytes);
            self.burst_sent += u32::from(bytes);
            self.burst_due += f64::from(bytes) * 8.0 / f64::from(mbit);
        }
    }
}
