//! The target rate: what an application may send on a stream, and what became of what it sent.
//!
//! The promise needs a whole copy on a path that can keep it alone, or on each of two paths. The
//! target is the rate at which that still holds after the worst cut. If hardly any rate would survive
//! a cut, it is the rate at which that holds now. `journal/target-rate.md` has the measurements.

use std::collections::VecDeque;

use arrayvec::ArrayVec;
use hawser_schedule::allocate::{CLEAN_LOSS, PathEstimate};
use hawser_wire::format::control::Tally;
use hawser_wire::{MAX_PATHS, Rate, TICK, Time, TimeDelta};

use crate::TargetRate;
use crate::connection::path::Path;

/// A path needs this many times the rate of its copy, for repairs and for the bursts of video frames.
const HEADROOM: f64 = 1.3;
/// A lossy path that is alone sends each message up to this many times.
const SENDS_ON_A_LAST_PATH: f64 = 3.0;
/// A rate that would survive a cut counts only if it is at least this share of what the paths carry
/// now. A thin backup path must not slow a stream to a crawl.
const MIN_SURVIVING_SHARE: f64 = 0.1;
/// A path can repair its own losses if its encoding window is this many times longer than its bursts.
const MIN_WINDOW_TO_BURST: f64 = 20.0;
/// A path is suspect in every fade. The target allows for a cut already, so it counts on a path until
/// that has failed for this long.
const GIVE_UP_AFTER: TimeDelta = TimeDelta::from_millis(500);
/// A path's capacity grows while nothing tests it, so the target is the least of this time.
const MEMORY: TimeDelta = TimeDelta::from_secs(2);
/// How fast the target may grow: by this share in a second.
const GROWTH: f64 = 0.25;
/// Below this share of a packet, messages are short. What they cost says nothing of the paths, so it is left out
/// of the memory and of the limit on growth. One keep-alive would otherwise hold the target down for 20 s.
const SHORT_EFFICIENCY: f64 = 0.75;
/// The application is told of a change by more than this share.
const MIN_CHANGE: f64 = 0.05;
/// The missed share is measured over at least this time.
const MISSED_INTERVAL: TimeDelta = TimeDelta::from_secs(1);

pub struct Target {
    /// The estimates of the last [`MEMORY`] that no later one was below, oldest first.
    lowest: VecDeque<(Time, f64)>,
    /// In bits of messages a second, once there has been an estimate, and when it was set.
    rate: Option<(f64, Time)>,
    /// The share of that rate which is left if the messages are short. It may rise at once.
    short_share: f64,
    /// Until this time it counts as not surviving a cut.
    exposed_until: Time,
    missed_ppm: u32,
    /// The tally from which the next missed share counts, and when it was taken.
    counted: (Tally, Time),
    told: Option<TargetRate>,
}

impl Target {
    pub fn new(now: Time) -> Self {
        Self {
            lowest: VecDeque::new(),
            rate: None,
            short_share: 1.0,
            exposed_until: now,
            missed_ppm: 0,
            counted: (Tally::default(), now),
            told: None,
        }
    }

    /// `stream_rate` is what a ratio of one takes on the wire, and `efficiency` the share of it that is messages.
    pub fn update(
        &mut self,
        now: Time,
        estimates: &[PathEstimate],
        paths: &[Path],
        stream_rate: f64,
        efficiency: f64,
    ) {
        let working = |estimate: &PathEstimate| Working::new(now, estimate, &paths[estimate.index]);
        let mut paths: ArrayVec<_, MAX_PATHS> = estimates.iter().filter_map(working).collect();
        paths.sort_by(|a, b| b.capacity.total_cmp(&a.capacity));
        let (ratio, survives_a_cut) = target_ratio(&paths);
        if !survives_a_cut {
            self.exposed_until = now + MEMORY;
        }
        // With no path there is nothing to learn from, and the link is reported as down.
        if paths.is_empty() {
            return;
        }
        self.short_share = (efficiency / SHORT_EFFICIENCY).min(1.0);
        let estimate = ratio * (stream_rate * efficiency.max(SHORT_EFFICIENCY));
        while self.lowest.pop_back_if(|(_, rate)| *rate >= estimate).is_some() {}
        while self.lowest.pop_front_if(|(at, _)| now - *at > MEMORY).is_some() {}
        // One for each tick is enough, and bounds the list.
        if self.lowest.back().is_none_or(|(at, _)| now - *at >= TICK / 2) {
            self.lowest.push_back((now, estimate));
        }
        let grown = |(rate, at): (f64, Time)| rate * (GROWTH * (now - at).as_secs_f64()).exp();
        self.rate = Some((self.lowest[0].1.min(self.rate.map_or(estimate, grown)), now));
    }

    /// Takes in the receiver's newest tally, at each tick.
    pub fn count(&mut self, now: Time, tally: Tally) {
        let (before, since) = self.counted;
        if now - since >= MISSED_INTERVAL && tally.next > before.next {
            let messages = tally.next.0 - before.next.0;
            let lost = tally.lost.saturating_sub(before.lost).min(messages);
            self.missed_ppm = (lost as f64 / messages as f64 * 1e6).ceil() as u32;
            self.counted = (tally, now);
        }
    }

    /// The target, if the application should be told again.
    pub fn poll(&mut self, now: Time) -> Option<TargetRate> {
        let (rate, survives_a_cut) = (self.rate?.0 * self.short_share, now >= self.exposed_until);
        let is_near = |told: &Rate| (rate - told.0 as f64).abs() <= told.0 as f64 * MIN_CHANGE;
        let rate = self.told.map(|told| told.rate).filter(is_near).unwrap_or(Rate(rate as u64));
        let target = TargetRate { rate, survives_a_cut, missed_ppm: self.missed_ppm };
        (self.told.replace(target) != Some(target)).then_some(target)
    }

    /// What the application was last told.
    pub fn told(&self) -> Option<TargetRate> {
        self.told
    }
}

/// A path that works, as one stream sees it.
struct Working {
    /// As a ratio of the stream's present rate.
    capacity: f64,
    /// It can keep the promise with no other path.
    stands_alone: bool,
}

impl Working {
    fn new(now: Time, estimate: &PathEstimate, path: &Path) -> Option<Self> {
        let stands_alone = path.estimator.loss.recent.loss() < CLEAN_LOSS
            || estimate.window_to_burst() >= MIN_WINDOW_TO_BURST;
        let works = !estimate.is_down() && path.failing_for(now) < GIVE_UP_AFTER;
        // After congestion the capacity grows untested, but the repair limit does not. The copy must fit in that.
        let tested =
            if estimate.congested { estimate.repair_capacity * HEADROOM } else { f64::MAX };
        // Both limits are lifted once a stream has stayed below them for a while, though the link is as slow as before.
        let capacity = (estimate.capacity * path.bottleneck_share()).min(tested);
        works.then_some(Self { capacity, stands_alone })
    }
}

/// The target as a ratio of the stream's present rate, and whether it survives a cut. `paths` have the
/// highest capacity first.
fn target_ratio(paths: &[Working]) -> (f64, bool) {
    let without = |cut: usize| promised(paths[..cut].iter().chain(&paths[cut + 1..]));
    let after_a_cut = (0..paths.len()).map(without).reduce(f64::min).unwrap_or(0.0);
    let alone = paths.first().map_or(0.0, |best| best.capacity / SENDS_ON_A_LAST_PATH);
    let now = promised(paths.iter()).max(alone);
    let survives = after_a_cut > now * MIN_SURVIVING_SHARE;
    (if survives { after_a_cut } else { now } / HEADROOM, survives)
}

/// The ratio for which these paths keep the promise: the best one's if that stands alone, and otherwise
/// the second best one's.
fn promised<'a>(mut paths: impl Iterator<Item = &'a Working>) -> f64 {
    let best = paths.next().filter(|best| best.stands_alone);
    best.or_else(|| paths.next()).map_or(0.0, |path| path.capacity)
}
