//! What the protocol may not fetch for itself: the time, and random bytes.

use std::io;

use hawser_proto::{Time, TimeDelta, WallOffset};

/// The time on this host's `CLOCK_MONOTONIC`, which is the clock of every `valid_until`.
pub fn now() -> Time {
    Time::from_nanos(hawser_io::now())
}

pub(crate) fn entropy() -> io::Result<[u8; 32]> {
    let mut bytes = [0; 32];
    getrandom::fill(&mut bytes).map_err(|error| io::Error::other(error.to_string()))?;
    Ok(bytes)
}

/// A chore that comes round.
#[derive(Debug)]
pub(crate) struct Every {
    period: TimeDelta,
    next: Time,
}

impl Every {
    pub fn new(period: TimeDelta) -> Self {
        Self { period, next: now() + period }
    }

    pub fn next(&self) -> Time {
        self.next
    }

    /// Whether it is time; if so, the next period starts now.
    pub fn is_due(&mut self, now: Time) -> bool {
        let due = now >= self.next;
        if due {
            self.next = now + self.period;
        }
        due
    }
}

/// Says when the protocol must be told the wall clock's offset: each second, and after a step.
#[derive(Debug)]
pub(crate) struct WallClock {
    told: WallOffset,
    refresh: Every,
}

impl WallClock {
    /// A change of fewer nanoseconds may be only the noise of reading two clocks.
    const STEP: u64 = 10_000;

    pub fn new() -> Self {
        Self {
            told: WallOffset(hawser_io::wall_offset()),
            refresh: Every::new(TimeDelta::from_secs(1)),
        }
    }

    pub fn offset(&self) -> WallOffset {
        self.told
    }

    pub fn news(&mut self, now: Time) -> Option<WallOffset> {
        let offset = hawser_io::wall_offset();
        (self.refresh.is_due(now) || offset.abs_diff(self.told.0) > Self::STEP).then(|| {
            self.told = WallOffset(offset);
            self.told
        })
    }
}
