//! What a slow stream needs when a cut has left it only lossy paths.
//!
//! Two paths that each lose 5% lose 0.25% together. Only packets that leave after one of the two bursts has ended
//! can save those symbols. A fast stream ends a burst soon, and its symbols share their repairs. A slow stream does
//! neither. So each path repeats its symbols at their last chance, and sends filler in between.
//! `journal/bugs/open/K1-slow-stream-misses-in-bursts.md` has the measurements.

use hawser_wire::TimeDelta;

use super::estimate::PathEstimate;
use super::planner::Planner;
use super::protection::CHEAP_CAPACITY;

/// A stream is slow with fewer symbols than this in a second. Those of one message count as one, since they leave together.
const SLOW_SYMBOLS: f64 = 1_200.0;
/// With no `target_miss`, nothing is added while plain copies on three or more paths would miss less than this.
const TARGET: f64 = 2e-4;
/// A path that surely loses less than this needs no help to keep the promise.
const SURELY_CLEAN: f64 = 0.0025;
/// A slower path is suspect in each of its bursts, so it counts as cut only after this long.
const CUT_AFTER: TimeDelta = TimeDelta::from_millis(100);
/// The longest encoding window holds the packets of so many bursts...
const BURSTS_IN_WINDOW: f64 = 1.5;
/// ...but filler brings a path to at most 2,000 packets a second, apart from what it takes over.
const MIN_PACKET_GAP: TimeDelta = TimeDelta::from_micros(500);
/// A path with at most this share of the longest window leaves its filler to that window's path...
const FAR_LESS_TIME: f64 = 2.0 / 3.0;
/// ...if that has room for so many times its own packets.
const AMPLE_PACKETS: f64 = 8.0;
/// With this capacity for all streams together, a path can send each twice and still has room for their bursts.
const DOUBLING_CAPACITY: f64 = 2.7;

impl Planner<'_> {
    /// The time within which filler must end a burst, if the stream needs any.
    pub fn filler_window(&self) -> Option<TimeDelta> {
        let is_needed = self.goal.symbol_rate / self.goal.symbols_per_message < SLOW_SYMBOLS
            && self.goal.redundancy.budget.is_none()
            && self.has_cut()
            && self.loses_too_much();
        is_needed.then(|| self.relied_on().map(|path| path.window.last_chance).max())?
    }

    /// If all paths are suspect, the peer has probably stalled, and more packets would only fill its sockets.
    fn has_cut(&self) -> bool {
        self.paths.iter().enumerate().any(|(rank, path)| {
            let has_failed = !path.is_active() && (rank == 0 || path.failing_for >= CUT_AFTER);
            path.is_down() || (has_failed && self.any_active)
        })
    }

    /// A slow stream sees few bursts, so a path that has lost nothing yet may still be lossy.
    fn loses_too_much(&self) -> bool {
        let losses = self.relied_on().map(|path| path.plausible_loss);
        let usual = if losses.clone().count() >= 3 { TARGET } else { 0.0 };
        losses.clone().all(|loss| loss >= SURELY_CLEAN)
            && losses.product::<f64>() > self.goal.redundancy.target_miss.unwrap_or(usual)
    }

    /// Whether a repeat of each symbol takes nothing that the other streams need.
    pub fn has_room_to_repeat(&self, path: &PathEstimate) -> bool {
        let all_fit = path.capacity.min(path.capacity_alone * self.goal.share) >= DOUBLING_CAPACITY;
        let is_spare = path.capacity >= CHEAP_CAPACITY || path.reserved >= 2.0;
        (all_fit || is_spare) && path.room_for_repairs() >= 2.0
    }

    /// See [`Allocation::has_last_chance`](super::Allocation::has_last_chance).
    pub fn has_last_chance(&self, path: &PathEstimate) -> bool {
        !path.is_clean()
            && self.relied_on().count() < 3
            && self.relied_on().all(|it| it.window.last_chance <= path.window.last_chance)
    }

    /// The mean time between a path's packets that ends its bursts within `window`.
    ///
    /// What counts is the sum over all paths of the packets between a symbol and its last repeat. So a packet is worth most
    /// on the path with the most time. For a steady stream that one takes over the filler of those that have far less.
    pub fn packet_gap(&self, path: &PathEstimate, window: TimeDelta) -> TimeDelta {
        let own_gap = |it: &PathEstimate| {
            let packets = (it.weighted_burst * BURSTS_IN_WINDOW).max(1.0);
            window.scaled(1.0 / packets).max(MIN_PACKET_GAP)
        };
        let takes_over = |it: &&PathEstimate| {
            let packet_rate = it.capacity * self.goal.symbol_rate;
            self.goal.is_steady
                && it.window.last_chance == window
                && !(it.congested || it.has_queued || it.is_overloaded)
                && packet_rate * own_gap(it).as_secs_f64() >= AMPLE_PACKETS
        };
        // A path that its hops repair may send none.
        let all_send = self.relied_on().all(|it| it.hop_timeout.is_none());
        let Some(taker) = self.relied_on().find(takes_over).filter(|_| all_send) else {
            return own_gap(path);
        };
        let share = |it: &PathEstimate| it.window.last_chance.as_secs_f64() / window.as_secs_f64();
        if path.index == taker.index {
            let givers = self.relied_on().filter(|it| share(it) <= FAR_LESS_TIME);
            let worth = |it: &PathEstimate| share(it) / own_gap(it).as_secs_f64();
            own_gap(path).scaled(worth(path) / givers.chain([path]).map(worth).sum::<f64>())
        } else if path.is_active() && share(path) <= FAR_LESS_TIME {
            // It sends none, but stays ready to.
            window
        } else {
            own_gap(path)
        }
    }
}
