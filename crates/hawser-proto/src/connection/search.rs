//! How often an end calls a peer that is missing.
//!
//! A thousand cranes can lose power together, and their centre must go on serving the others. But a
//! peer that comes back must be found within 500 ms. So an end backs off, and never stops.
//!
//! | from the first call | alone | in a [rush](hawser_trunk::Rush) |
//! | --- | --- | --- |
//! | until [`CALL_FOR`] | at every tick | after one to two times what it has waited, from [`RETRY_INTERVAL`] to [`LONGEST_INTERVAL`] |
//! | until [`RETRY_FOR`] | at [`RETRY_INTERVAL`] | the same |
//! | later | at the keep-alive interval; with no relay to wake it, at least at [`DIRECT_KEEP_ALIVE`] | the same as alone |
//!
//! Messages and their marks are never held back, since only the way back may be cut. An end that has
//! messages only slows its requests down, to [`RETRY_INTERVAL`].

use std::ops::Range;

use hawser_trunk::Route;
use hawser_wire::crypto::Entropy;
use hawser_wire::{DIRECT_KEEP_ALIVE, TICK, Time, TimeDelta};

use crate::ConnectionConfig;

/// Long enough for an idle peer to answer, and for a pool to fail over.
const CALL_FOR: TimeDelta = TimeDelta::from_millis(500);
/// Most restarts take less than this.
const RETRY_FOR: TimeDelta = TimeDelta::from_secs(10);
/// A restart waits for up to two retries: an Initial and an initiation. Beside four round trips of
/// 80 ms, that still fits in 500 ms.
pub const RETRY_INTERVAL: TimeDelta = TimeDelta::from_millis(60);
/// In a rush, each end draws its factor from this range, so that ends which began together drift apart.
const BACK_OFF: Range<f64> = 1.0..2.0;
const LONGEST_INTERVAL: TimeDelta = TimeDelta::from_secs(2);
/// A hop counts its times in ticks. With calls this far apart it would take many seconds to find another relay.
const SPARSE_FROM: TimeDelta = TimeDelta::from_millis(900);
/// For how long an end believes that there is a rush. A relay that is far behind answers only a few of its calls.
const RUSH_BELIEVED_FOR: TimeDelta = TimeDelta::from_secs(3);

#[derive(Debug, Default)]
pub struct Search {
    /// Since when the peer is missing, if it is.
    missing_since: Option<Time>,
    /// The times count from here, so an end that was paused when its peer died still calls it.
    first_call: Time,
    next_retry: Time,
    /// Until when its own thread or a relay is in a rush.
    rush_until: Time,
    /// Present while this end or its peer knows of a rush. See [`BACK_OFF`].
    back_off: Option<f64>,
}

impl Search {
    /// `due` is when the peer should be heard next, or should have been. A later one begins a new search.
    pub fn update(&mut self, now: Time, due: Time) {
        let missing_since = (due <= now).then_some(due);
        if std::mem::replace(&mut self.missing_since, missing_since) < missing_since {
            self.restart(now);
        }
    }

    /// Calls as often as at first, because there is news of the peer.
    pub fn restart(&mut self, now: Time) {
        self.first_call = now;
    }

    /// Each relay sends a wake, so in a rush one does not bring back the quick first calls.
    pub fn handle_wake(&mut self, now: Time, is_in_rush: bool) {
        self.first_call = self.first_call.max(if is_in_rush { now - SPARSE_FROM } else { now });
    }

    /// Its own thread or one of its relays is in a rush.
    pub fn note_rush(&mut self, now: Time) {
        self.rush_until = now + RUSH_BELIEVED_FOR;
    }

    pub fn knows_of_rush(&self, now: Time) -> bool {
        now < self.rush_until
    }

    /// Says whether either end knows of a rush.
    pub fn set_rush(&mut self, is_on: bool, entropy: &mut Entropy) {
        let Range { start, end } = BACK_OFF;
        let draw = || start + (end - start) * entropy.u64() as f64 / u64::MAX as f64;
        self.back_off = is_on.then(|| self.back_off.unwrap_or_else(draw));
    }

    /// Whether the peer is missing.
    pub fn is_on(&self) -> bool {
        self.missing_since.is_some()
    }

    pub fn missing_since(&self) -> Option<Time> {
        self.missing_since
    }

    pub fn is_calling(&self, now: Time) -> bool {
        self.is_on() && now - self.first_call < CALL_FOR
    }

    pub fn has_backed_off(&self, now: Time) -> bool {
        self.is_on() && !self.is_calling(now)
    }

    /// Whether it would call more often than an idle end ticks, if it were alone.
    pub fn is_recent(&self, now: Time) -> bool {
        self.is_on() && now - self.first_call < RETRY_FOR
    }

    /// The longest time between an idle end's ticks, if the search limits it.
    pub fn idle_interval(&self, now: Time, config: &ConnectionConfig) -> Option<TimeDelta> {
        self.missing_since?;
        // A listener that has restarted knows no address, so it can only wait for a call.
        let must_call = || config.paths.iter().any(|it| matches!(it.route, Route::Connect(_)));
        match self.is_recent(now) {
            true => Some(self.retry_interval(now)),
            false => must_call().then_some(DIRECT_KEEP_ALIVE),
        }
    }

    pub fn retry_interval(&self, now: Time) -> TimeDelta {
        (now - self.first_call)
            .scaled(self.back_off.unwrap_or(0.0))
            .clamp(RETRY_INTERVAL, LONGEST_INTERVAL)
    }

    /// In a rush: a shorter time to the next keep-alive, so that those of ends which met together do not come together.
    pub fn jittered(&self, keep_alive: TimeDelta) -> Option<TimeDelta> {
        self.back_off.map(|factor| keep_alive.scaled(factor / BACK_OFF.end))
    }

    /// Whether its calls are so far apart that each should also ask its relays.
    pub fn is_sparse(&self, interval: TimeDelta) -> bool {
        self.is_on() && interval >= SPARSE_FROM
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
