//! Backing off from a path that carries less than its configured rate. Loss alone is no sign of
//! that, since these paths lose anyway; loss with a standing queue is.

use crate::wire::FIRST_NUMBER;
use crate::{Rate, Time, TimeDelta};

pub struct Congestion {
    configured: Rate,
    pub rate: Rate,
    /// The least delay in this stretch of time and in the one before.
    floors: [Option<TimeDelta>; 2],
    floor_since: Time,
    last_delay: Option<TimeDelta>,
    period: Period,
    counter: u64,
    /// Congested periods in a row.
    streak: u32,
    /// The share by which the rate next grows. It doubles while there is no queue, so that a path
    /// that has mended is whole again within a second.
    growth: f64,
}

struct Period {
    since: Time,
    counter: u64,
    arrived: u64,
    bytes: usize,
}

impl Congestion {
    const PERIOD: TimeDelta = TimeDelta::from_millis(100);
    const FLOOR_MEMORY: TimeDelta = TimeDelta::from_secs(10);
    /// More than the sender's and the relay's own bursts can build.
    const STANDING_QUEUE: TimeDelta = TimeDelta::from_millis(5);
    /// A period is congested if it has a queue, and delivers less than this share of at least so
    /// many datagrams. With fewer it may be chance.
    const CHOKED: f64 = 0.8;
    const LEAST_SENT: u64 = 20;
    /// After so many of them in a row, the rate falls to this share of what got through.
    const PATIENCE: u32 = 3;
    const BACK_OFF: f64 = 0.9;
    const GROWTH: std::ops::RangeInclusive<f64> = 0.1..=1.0;

    pub fn new(now: Time, rate: Rate) -> Self {
        let period = Period { since: now, counter: FIRST_NUMBER, arrived: 0, bytes: 0 };
        let (floors, counter) = ([None; 2], FIRST_NUMBER);
        let growth = *Self::GROWTH.start();
        Self {
            configured: rate,
            rate,
            floors,
            floor_since: now,
            last_delay: None,
            period,
            counter,
            streak: 0,
            growth,
        }
    }

    /// The path's delay with no queue: the least in the last ten seconds or more.
    pub fn floor(&self) -> Option<TimeDelta> {
        self.floors.into_iter().flatten().min()
    }

    pub fn sent(&mut self, counter: u64, bytes: usize) {
        self.counter = counter;
        self.period.bytes += bytes;
    }

    pub fn tick(&mut self, now: Time, arrived: u64, delay: Option<TimeDelta>) {
        if now - self.period.since < Self::PERIOD {
            return;
        }
        let fresh = Period { since: now, counter: self.counter, arrived, bytes: 0 };
        let period = std::mem::replace(&mut self.period, fresh);
        if now - self.floor_since >= Self::FLOOR_MEMORY {
            (self.floors, self.floor_since) = ([None, self.floors[0]], now);
        }
        self.floors[0] = self.floors[0].into_iter().chain(delay).min();
        let floor = self.floor();
        let queued =
            delay.zip(floor).is_some_and(|(delay, floor)| delay > floor + Self::STANDING_QUEUE);
        let sent = self.counter - period.counter;
        let delivered = arrived.saturating_sub(period.arrived) as f64 / sent.max(1) as f64;
        // With nothing delivered it is a cut.
        let choked = sent >= Self::LEAST_SENT && delivered > 0.0 && delivered < Self::CHOKED;
        self.streak = if queued && choked { self.streak + 1 } else { 0 };
        // A delay that is high but steady, with everything getting through, is only a longer route.
        let last = std::mem::replace(&mut self.last_delay, delay);
        let rising =
            delay.zip(last).is_some_and(|(delay, last)| delay > last + Self::STANDING_QUEUE / 2);
        let strained = queued && (rising || choked);
        let growth = if strained { *Self::GROWTH.start() } else { self.growth };
        self.growth = if strained { growth } else { (growth * 2.0).min(*Self::GROWTH.end()) };
        let rate = match self.streak {
            0 => self.rate.0 as f64 * (1.0 + growth),
            1..Self::PATIENCE => return,
            _ => {
                let offered = period.bytes as f64 * 8.0 / (now - period.since).as_secs_f64();
                offered * delivered * Self::BACK_OFF
            }
        };
        // At the full rate, a queue that loses nothing would stand for ever.
        let most = if queued { self.configured.0 / 8 * 7 } else { self.configured.0 };
        self.rate = Rate((rate as u64).clamp(self.configured.0 / 64, most));
    }
}
