//! How hard an end looks for a peer that is missing.
//!
//! A thousand cranes can lose power together, and their centre must go on serving the others. But a
//! peer that comes back must be found within 500 ms. So an end backs off, and never stops.
//!
//! | from the first call | with no messages to send | with messages |
//! | --- | --- | --- |
//! | until [`CALL_FOR`] | it is busy | it is busy |
//! | until [`RETRY_FOR`] | it is idle, but ticks at [`RETRY_INTERVAL`] | only its requests slow down to that interval |
//! | later | it is idle, but with no relay to wake it, ticks at least at [`DIRECT_KEEP_ALIVE`] | the same |
//!
//! Messages and their marks are never held back, since only the way back may be cut.

use hawser_trunk::Route;
use hawser_wire::{DIRECT_KEEP_ALIVE, TICK, Time, TimeDelta};

use crate::ConnectionConfig;

/// Long enough for an idle peer to answer, and for a pool to fail over.
const CALL_FOR: TimeDelta = TimeDelta::from_millis(500);
/// Most restarts take less than this.
const RETRY_FOR: TimeDelta = TimeDelta::from_secs(10);
/// A restart waits for up to two retries: an Initial and an initiation. Beside four round trips of
/// 80 ms, that still fits in 500 ms.
const RETRY_INTERVAL: TimeDelta = TimeDelta::from_millis(60);

#[derive(Debug, Default)]
pub struct Search {
    /// Since when the peer is missing, if it is.
    missing_since: Option<Time>,
    /// The times count from here, so an end that was paused when its peer died still calls it.
    first_call: Time,
    next_retry: Time,
}

impl Search {
    /// `due` is when the peer should be heard next, or should have been.
    pub fn update(&mut self, now: Time, due: Time) {
        let missing_since = (due <= now).then_some(due);
        if std::mem::replace(&mut self.missing_since, missing_since) != missing_since {
            self.restart(now);
        }
    }

    /// Calls at every tick again, because there is news of the peer.
    pub fn restart(&mut self, now: Time) {
        self.first_call = now;
    }

    /// Whether the peer is missing.
    pub fn is_on(&self) -> bool {
        self.missing_since.is_some()
    }

    pub fn is_calling(&self, now: Time) -> bool {
        self.missing_since.is_some() && now - self.first_call < CALL_FOR
    }

    pub fn has_backed_off(&self, now: Time) -> bool {
        self.missing_since.is_some() && !self.is_calling(now)
    }

    /// The longest time between an idle end's ticks, if the search limits it.
    pub fn idle_interval(&self, now: Time, config: &ConnectionConfig) -> Option<TimeDelta> {
        self.missing_since?;
        // A listener that has restarted knows no address, so it can only wait for a call.
        let must_call = || config.paths.iter().any(|it| matches!(it.route, Route::Connect(_)));
        match now - self.first_call < RETRY_FOR {
            true => Some(RETRY_INTERVAL),
            false => must_call().then_some(DIRECT_KEEP_ALIVE),
        }
    }

    /// Whether this tick sends requests: Initials, hop reports and initiations.
    pub fn poll_requests(&mut self, now: Time) -> bool {
        let due = !self.has_backed_off(now) || now >= self.next_retry;
        if due {
            self.next_retry = now + RETRY_INTERVAL - TICK / 2;
        }
        due
    }
}
