//! Tells a link's least delay from a queue that never empties.
//!
//! Each second's least delay is that second's *floor*. On a link with room, the floor is the same in every second. Under a
//! standing queue it moves with the other traffic. If that is steady, it rises in the first seconds, when the probes for the
//! MTU add 2 Mbit/s. On a fast link that is too little, but it also rises in a burst that the idle link would have room for.

use crate::probes::{BURST_LASTS, BURSTS_FROM, STEADY_FROM};
use crate::{MILLI, Micros, SECOND, quantile};

/// Floors that differ by this many microseconds are the same. The offset's bounds move by 200 in a second.
const SAME_WITHIN: f64 = 1_000.0;
/// So are floors that differ by this share of the jitter more.
const JITTER_SHARE: f64 = 0.5;
/// Jitter is measured within so short a time, in which a long queue changes little.
const JITTER_WITHIN: Micros = 100 * MILLI;

/// Whether the least of these delays is also the floor of most quiet seconds, of a second with the added load, and of
/// the second half of the `slow_burst` that began then. Each is in microseconds, after the time at which it was sent.
pub fn is_steady(delays: &[(Micros, i64)], slow_burst: Option<Micros>) -> bool {
    let periods = |length| delays.chunk_by(move |a, b| a.0 / length == b.0 / length);
    let delay = |of: &[(Micros, i64)], share| quantile(of.iter().map(|it| it.1 as f64), share);
    let jitter = quantile(periods(JITTER_WITHIN).map(|it| delay(it, 0.5) - delay(it, 0.0)), 0.5);
    let highest = delay(delays, 0.0) + SAME_WITHIN + JITTER_SHARE * jitter;
    let had_room = slow_burst.is_none_or(|start| {
        let loaded = start + BURST_LASTS / 2..start + BURST_LASTS;
        delays.iter().any(|it| loaded.contains(&it.0) && it.1 as f64 <= highest)
    });
    had_room
        && [(SECOND..BURSTS_FROM, 0.0), (STEADY_FROM..Micros::MAX, 0.5)].into_iter().all(
            |(time, share)| {
                let seconds = periods(SECOND).filter(|it| time.contains(&it[0].0));
                let floors = Vec::from_iter(seconds.map(|it| delay(it, 0.0)));
                !floors.is_empty() && quantile(floors, share) <= highest
            },
        )
}
