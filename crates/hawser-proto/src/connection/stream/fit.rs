//! Fits a stream to paths whose MTUs are reduced: it cuts the symbols shorter, or leaves such a path out.
//!
//! A path that is left out costs what its cut would. Shorter symbols cost packets and bytes on every path, which can
//! be worse. So they are used if the stream needs that path, and otherwise only where they do no harm.

use hawser_schedule::PathState;
use hawser_schedule::allocate::{PathEstimate, relied_on};
use hawser_wire::{Time, TimeDelta};

use crate::connection::path::Path;

/// Shorter symbols cost more headers, and can take this many times the bytes.
const FRAGMENTATION_COST: f64 = 1.4;
/// A path with a reduced MTU counts as wider than another from this many times its MTU on.
const WIDER: f64 = 1.5;
/// A tunnel passes at least this. A narrower path is not worth the packets while two others carry the stream.
const LEAST_TUNNEL_MTU: usize = 1_000;
/// A path that has failed for this long no longer counts as one of those two. A late report is over sooner.
const LASTING_FAILURE: TimeDelta = TimeDelta::from_millis(50);
/// A cut may give a narrow path its first long packets. Its MTU is then found within this time.
const SEARCH_TAKES: TimeDelta = TimeDelta::from_secs(1);

/// Returns the MTU to cut symbols for, if any. A path that the stream's usual packets then exceed is marked as down.
pub fn fit_to_mtus(
    now: Time,
    paths: &[Path],
    estimates: &mut [PathEstimate],
    packet_size: usize,
) -> Option<usize> {
    let mtu_of = |estimate: &PathEstimate| paths[estimate.index].reduced_mtu();
    let clean = estimates.iter().filter(|it| it.is_active() && it.is_clean());
    let room = clean.filter(|it| mtu_of(it).is_none()).map(|it| it.capacity).reduce(f64::max);
    // A clean path carries the stream, and has no room for the extra headers.
    let is_tight =
        room.is_some_and(|room| room < FRAGMENTATION_COST && room * FRAGMENTATION_COST >= 1.0);
    let reported_at = paths.iter().map(|path| path.estimator.reported_at()).max();
    let mut least = None;
    for rank in 0..estimates.len() {
        let narrow = estimates[rank];
        let Some(mtu) = mtu_of(&narrow).filter(|_| !narrow.is_down()) else { continue };
        let is_wider =
            |it: &&PathEstimate| mtu_of(it).is_none_or(|it| it as f64 >= mtu as f64 * WIDER);
        let capacities = relied_on(estimates).filter(is_wider).map(|it| it.capacity);
        let is_needed = capacities.sum::<f64>() < 1.0;
        // It may be the peer that stalls, if the narrow path has failed for about as long and no report was written since.
        let own = paths[narrow.index].failing_for(now);
        let failure_of = |it: &PathEstimate| {
            let time = paths[it.index].failing_for(now);
            let peer_runs = time > own * 2 || reported_at > Some(now - time);
            peer_runs.then_some(time)
        };
        let carriers = estimates.iter().filter(is_wider).filter(|it| {
            !it.is_down() && it.capacity >= 1.0 && failure_of(it) < Some(LASTING_FAILURE)
        });
        let is_worth_it = mtu >= LEAST_TUNNEL_MTU || carriers.count() < 2;
        let timer = &paths[narrow.index].cut_timer;
        let mut failures = estimates.iter().filter(is_wider).filter_map(failure_of);
        let is_due = timer.is_affordable(now)
            || failures.any(|time| timer.has_waited_since(now - time + SEARCH_TAKES));
        if !is_tight && (is_needed || (is_worth_it && is_due)) {
            least = Some(mtu.min(least.unwrap_or(mtu)));
        } else if mtu < packet_size {
            estimates[rank].state = PathState::Down;
            // The symbols that a cut catches are too long for it. So the others must be ready to do without it.
            estimates[0].may_flap |= is_worth_it && timer.has_waited_since(now);
        }
    }
    least
}
