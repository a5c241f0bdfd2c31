//! How a path loses packets, and how many its relay adds. These figures change slowly, and set how
//! much redundancy is sent.

use hawser_wire::format::report::PathReport;
use hawser_wire::replay::{LossCounters, LossEstimate};
use hawser_wire::{Time, TimeDelta};

use super::state::{DOWN_AFTER, FAULT_MEMORY};
use crate::allocate::{CLEAN_LOSS, COVER_FAILURE};

/// The least time between updates. It is long enough to measure the spacing of packets, which
/// turns the length of a burst into a duration.
const UPDATE_INTERVAL: TimeDelta = TimeDelta::from_millis(100);
/// How many packets must have been counted before a low loss rate is believed.
const MIN_EVIDENCE: f64 = 1_000.0;
/// The loss rate that a new path is assumed to have: the worst that the 99.9% promise covers. The assumption
/// fades out over [`MIN_EVIDENCE`] packets. On a clean path its repairs would only be in the way of sources.
const INITIAL_LOSS: f64 = 0.05;
/// It is not made for this long after its relay's overload. The senders that a relay takes back would cost it twice as much.
const SPARING_FOR: TimeDelta = TimeDelta::from_secs(1);
/// Any path may lose a burst that has not been seen yet: so many packets, with this remaining duration.
const UNSEEN_BURST: f64 = 12.0;
const UNSEEN_BURST_LEFT: TimeDelta = TimeDelta::from_millis(10);
/// The first few bursts seldom include a long one. So their mean length starts from one burst of so many packets, which is
/// the [weighted](LossEstimate::weighted_burst) mean of random ones of 20.
const UNSEEN_LONG_BURST: f64 = 40.0;
/// A gap of up to so many packets is a burst, however long a slow stream takes to send them.
const MAX_BURST: u64 = 64;
/// A gap of up to so many times [`LossEstimator::burst_left`] is one of the path's fades. Of fades with random
/// lengths, the longer ones cause 0.3% of the loss.
const MAX_FADE: u64 = 8;
/// A gap is the first again after this long. The slowest stream meets several bursts in that time.
const GAPS_RECUR_WITHIN: TimeDelta = TimeDelta::from_secs(60);
/// An update shows that the path drops packets if it has lost this share, in at least so many bursts, with at most this
/// mean square of their lengths. A fade is one long burst, perhaps with a few short ones where packets changed order.
const DROPPING_LOSS: f64 = 0.2;
const DROPPING_BURSTS: u64 = 12;
const DROPPING_SQUARE: u64 = 16;
/// A hop sends short records after long ones, so a control packet and a short source may seem to be missing.
const MAX_SWAPPED: u64 = 2;
/// The weight of a new sample in the mean of what the relay adds.
const RECODED_GAIN: f64 = 0.25;

#[derive(Debug)]
pub struct LossEstimator {
    /// Over about 3 s of a console's traffic.
    pub recent: LossEstimate,
    /// Over about 10 s of it.
    long_term: LossEstimate<30_000>,
    /// Until when it is taken to drop packets, although its loss rate may be low again.
    drops_until: Time,
    /// The three as they were before the last update.
    previous: Option<(LossEstimate, LossEstimate<30_000>, Time)>,
    /// Recoded packets that the relay adds for each packet of the sender's.
    pub recoded: f64,
    /// The path has been congested lately. A long gap may then be its queue's, which more repairs would only fill.
    pub has_queued: bool,
    /// When it last began to have gaps, after it had been clean.
    first_gap_at: Option<Time>,
    /// The time and the totals of the last update.
    updated: (Time, LossCounters, u64),
    /// Reports until this time are about an outage.
    outage_until: Time,
    /// See [`SPARING_FOR`].
    sparing_until: Time,
}

impl LossEstimator {
    pub fn new(now: Time) -> Self {
        Self {
            recent: LossEstimate::default(),
            long_term: LossEstimate::default(),
            drops_until: Time::default(),
            previous: None,
            recoded: 0.0,
            has_queued: false,
            first_gap_at: None,
            updated: (now, LossCounters::default(), 0),
            outage_until: Time::default(),
            sparing_until: Time::default(),
        }
    }

    pub fn update(&mut self, now: Time, report: &PathReport) {
        let ((then, before, recoded_before), mut after) = (self.updated, report.counters);
        if now < self.outage_until {
            return self.skip(now, report);
        }
        if now - then < UPDATE_INTERVAL || after == before {
            return;
        }
        // The report may have been written between packets that the hops have swapped. A true loss soon counts as a burst.
        let may_be_swapped = after.bursts == before.bursts
            && after.missing.wrapping_sub(before.missing) <= MAX_SWAPPED;
        if may_be_swapped && self.recent.loss() < CLEAN_LOSS {
            after.missing = before.missing;
        }
        self.updated = (now, after, report.recoded);
        self.previous = Some((self.recent.clone(), self.long_term.clone(), self.drops_until));
        self.recent.update(before, after, now - then);
        self.long_term.update(before, after, now - then);
        let arrived = after.arrived.saturating_sub(before.arrived).max(1);
        let missing = after.missing.saturating_sub(before.missing) as f64;
        let bursts = after.bursts.saturating_sub(before.bursts);
        if missing >= (missing + arrived as f64) * DROPPING_LOSS
            && bursts >= DROPPING_BURSTS
            && after.squares.saturating_sub(before.squares) / bursts < DROPPING_SQUARE
        {
            self.drops_until = now + FAULT_MEMORY;
        }
        let recoded = report.recoded.saturating_sub(recoded_before) as f64 / arrived as f64;
        self.recoded += (recoded.min(2.0) - self.recoded) * RECODED_GAIN;
    }

    /// Takes note of a gap that was longer than the deadline. The first short one on a clean path is no burst yet.
    pub fn handle_gap(&mut self, now: Time, packets: u64, duration: TimeDelta) {
        self.first_gap_at.take_if(|at| now - *at > GAPS_RECUR_WITHIN);
        let is_first = packets <= MAX_BURST
            && self.long_term.loss() < CLEAN_LOSS
            && now - *self.first_gap_at.get_or_insert(now) <= DOWN_AFTER;
        if is_first || self.is_outage(packets, duration) {
            self.exclude_outage(now);
        }
    }

    /// Whether a gap of so many packets, and of this duration, is too long to be one of the path's usual losses.
    fn is_outage(&self, packets: u64, duration: TimeDelta) -> bool {
        packets > MAX_BURST && (self.has_queued || duration > self.burst_left() * MAX_FADE)
    }

    /// Leaves out an outage that was longer than the deadline. No repairs on this path could have
    /// filled it, and the path's state deals with it. The receiver counts a burst's length a little later
    /// than its packets, so the next few reports are left out too.
    pub fn exclude_outage(&mut self, now: Time) {
        self.outage_until = now + UPDATE_INTERVAL;
    }

    /// Leaves out what a relay has dropped in an overload. More repairs would only take its room from
    /// other connections, for as long as these estimates remember. The last update may have counted some of it.
    pub fn exclude_overload(&mut self, now: Time) {
        if let Some(previous) = self.previous.take() {
            (self.recent, self.long_term, self.drops_until) = previous;
        }
        self.sparing_until = now + SPARING_FOR;
        self.exclude_outage(now);
    }

    /// Leaves everything up to `report` out of the estimates.
    pub fn skip(&mut self, now: Time, report: &PathReport) {
        self.updated = (now, report.counters, report.recoded);
    }

    /// A loss rate that rises quickly and falls slowly.
    pub fn cautious(&self) -> f64 {
        let initial = if self.updated.0 < self.sparing_until { 0.0 } else { INITIAL_LOSS };
        let assumed = initial * (1.0 - self.long_term.evidence() / MIN_EVIDENCE);
        self.long_term.loss().max(self.recent.loss()).max(assumed)
    }

    /// The recent loss rate, but no less than one burst in all the packets that have been counted. A
    /// clean fibre shows what it is in a few seconds, and a path that fades has usually faded by then.
    pub fn plausible(&self) -> f64 {
        self.recent.loss().max(UNSEEN_BURST / (UNSEEN_BURST + self.long_term.evidence()))
    }

    /// The recent loss rate, once it rests on enough packets.
    pub fn proven(&self) -> Option<f64> {
        (self.recent.evidence() >= MIN_EVIDENCE).then(|| self.recent.loss())
    }

    /// Whether it has lately dropped much for a moment. The loss rate would hide that.
    pub fn has_dropped(&self, now: Time) -> bool {
        now < self.drops_until
    }

    /// Whether it drops much, for a moment or steadily.
    pub fn is_heavy(&self, now: Time) -> bool {
        self.has_dropped(now) || self.proven() >= Some(COVER_FAILURE)
    }

    /// The mean time for which a burst goes on after a lost packet.
    pub fn burst_left(&self) -> TimeDelta {
        let unseen = self.share_of(UNSEEN_BURST);
        self.long_term.burst_left().scaled(1.0 - unseen) + UNSEEN_BURST_LEFT.scaled(unseen)
    }

    /// The mean length of the burst that a lost packet is in, in packets.
    pub fn weighted_burst(&self) -> f64 {
        let unseen = self.share_of(UNSEEN_LONG_BURST);
        self.long_term.weighted_burst() * (1.0 - unseen) + UNSEEN_LONG_BURST * unseen
    }

    /// The weight of a burst of so many `packets` that has not been seen yet, beside those that have.
    fn share_of(&self, packets: f64) -> f64 {
        packets / (packets + self.long_term.loss() * self.long_term.evidence())
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn a_clean_path_stays_clean_until_a_single_gap_has_settled() {
        let mut estimator = LossEstimator::new(Time::default());
        let losses = [(1, 0), (2, 0), (3, 1)].map(|(step, bursts)| {
            let (next, arrived) = (step * 100, step * 100 - 1);
            let counters = LossCounters { next, arrived, missing: 1, bursts, squares: bursts };
            let now = Time::default() + UPDATE_INTERVAL * step;
            estimator.update(now, &PathReport { counters, ..Default::default() });
            estimator.recent.loss() > 0.0
        });
        assert_eq!(losses, [false, false, true]);
    }

    #[test]
    fn only_a_gap_that_is_unlike_the_paths_bursts_and_fades_is_an_outage() {
        let (start, millis) = (Time::default(), TimeDelta::from_millis);
        let mut estimator = LossEstimator::new(start);
        assert!(!estimator.is_outage(25, millis(250)) && estimator.is_outage(400, millis(200)));

        // Ten fades of 80 ms, at 2,000 packets a second.
        let counters = LossCounters {
            next: 32_000,
            arrived: 30_400,
            missing: 1_600,
            bursts: 10,
            squares: 256_000,
        };
        estimator.update(start + millis(16_000), &PathReport { counters, ..Default::default() });
        assert!(!estimator.is_outage(400, millis(200)) && estimator.is_outage(800, millis(400)));
        estimator.has_queued = true;
        assert!(estimator.is_outage(400, millis(200)));
    }
}
