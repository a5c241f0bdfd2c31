//! Stage 3, the congestion controller: measurements in, rates out.
//!
//! The configured rate is only a ceiling. Loss alone is no sign of congestion, because radios lose
//! packets anyway, and neither is a missing report. The sign is a standing queue. While one stands, the
//! delivery rate is the path's capacity, as in BBR. An ECN mark (RFC 3168) shows a queue sooner. A queue
//! that is too short to stand shows only by what it drops: see [`TrainLimit`] and [`ShortQueue`].
//!
//! Queues are measured against the path's *slack*: the queueing delay at which its packets would be
//! late. There are four limits, from the mildest to the hardest:
//!
//! | limit | applies to | follows |
//! | --- | --- | --- |
//! | [repair limit](super::repair_limit) | repairs | any recent queue; it recovers slowly |
//! | [lower effort](super::lower_effort) | low priority beside a higher one | the first sign of a queue |
//! | pacing rate | all data | the best delivery rate of the last half second |
//! | congestion window | all data | a stall, within one report |
//!
//! Behind them all stands the queue limit, which keeps loss reports in time.
//! `journal/decisions/congestion-control.md` has the measurements behind the constants.

use std::ops::Range;

use hawser_wire::{Footprint, LINK_DOWN_AFTER, Rate, TICK, Time, TimeDelta};

use super::history::{History, LONG_FILTER};
use super::level::{DRAIN_AFTER, Level};
use super::lower_effort::LowerEffort;
use super::repair_limit::{RepairLimit, UNPROVEN_FACTOR};
use super::short_queue::{HEAVY_LOSS, ShortQueue};
use super::train_limit::TrainLimit;
use super::trains::Trains;
use crate::allocate::{LOSSY, SPARE_CAPACITY};
use crate::estimate::{FAULT_MEMORY, Interval};

/// A queue *stands* if it lasts for two intervals, and is longer than the bursts of the sender and the
/// relay can explain.
pub const MIN_QUEUE: TimeDelta = TimeDelta::from_millis(3);
/// A smaller change of delay than this means nothing.
pub const DELAY_NOISE: TimeDelta = TimeDelta::from_millis(1);
/// A delay that holds fewer of this sender's bytes than two control packets is jitter, even if it grows.
const MIN_QUEUED_BYTES: f64 = 400.0;

/// The shares of the slack at which a standing queue lowers the capacity, and is drained. A shorter queue
/// may be other traffic's, or a longer route, and sending less would then only lose messages.
const USUAL_QUEUE: Range<f64> = 0.2..0.45;
/// A path that loses little needs no slack for repairs. It may queue for longer while it has room to
/// spare, because the queue is then probably not this sender's.
const TOLERATED_QUEUE: f64 = 0.7;

/// A short queue drops packets before it can stand. That shows as a queue beside more loss than usual,
/// by this much, in so many intervals in a row. Random bursts of loss are seldom that long.
pub(super) const OVERFLOW_LOSS: f64 = 0.05;
const OVERFLOW_INTERVALS: usize = 4;

/// The share of the delivery rate that leaves a queue room to drain. Repairs and low priority fall back to
/// it after a queue, and all data during a [full drain](FULL_DRAIN).
pub(super) const BACKOFF: f64 = 0.85;
/// The pacing rate drains the excess in this time, but stays above this share of the capacity.
pub(super) const DRAIN_TIME: TimeDelta = TimeDelta::from_millis(50);
const MIN_DRAIN_FACTOR: f64 = 0.7;
/// Congestion that lasts for this time is drained completely, as in BBR's ProbeRTT. If it lasts for
/// the whole of the range, the delay is not this sender's queue, and becomes part of the base delay.
const FULL_DRAIN: Range<TimeDelta> = TimeDelta::from_millis(400)..TimeDelta::from_millis(650);

/// A delay that stays the same for this many intervals is a longer route, and no queue.
const LEVEL_INTERVALS: usize = 10;

/// The delivery rate of the moment is the highest of this many intervals. A fade lowers one or two.
const SHORT_FILTER: usize = 3;
/// A mean over this many evens out the frames of a video.
const RECENT_FILTER: usize = 6;
/// Sources are never held below this rate, which is QUIC's minimum window of two full packets
/// (RFC 9002, section 7.2) in an RTT of 40 ms. At much less, control packets would take the whole rate,
/// and no data would go out to show that the path has recovered.
pub(super) const MIN_CAPACITY: f64 = 600_000.0;

/// The capacity grows slowly near its last measurement: in one second, by this share of the measurement,
/// and by [`MIN_CAPACITY`], which evens out the senders that share a link...
pub(super) const SLOW_GROWTH: f64 = 0.12;
/// ...and by e^10 a second once it is so many times higher, as in CUBIC (RFC 9438).
const FAST_GROWTH: f64 = 10.0;
const FAST_GROWTH_ABOVE: f64 = 1.1;

/// Repairs wait while the queue would be longer than this share of the slack, at the repair limit.
const REPAIR_BACKLOG: f64 = 0.15;

/// Congestion that is over within this time is taken for a passing fault.
const PASSING_FAULT: TimeDelta = TimeDelta::from_secs(3);

/// The initial window is what this share of the configured rate drains before loss reports would be late
/// behind it. But it never holds back a stream of the second share.
pub const LEAST_SHARE: f64 = 1.0 / 9.0;
pub const UNHINDERED_SHARE: f64 = 0.25;
/// QUIC's initial window, in bytes.
const MIN_INITIAL_WINDOW: usize = 14_720;

/// What the controller needs to know beside an [`Interval`].
#[derive(Clone, Copy, Debug)]
pub struct Conditions {
    /// The slack that a queue may take, and that of the most urgent stream.
    pub slack: TimeDelta,
    pub whole_slack: TimeDelta,
    pub rtt: TimeDelta,
    /// The path's usual loss rate.
    pub loss: f64,
    /// What the relay adds, as a share of what it is sent.
    pub recoded: f64,
}

/// What the controller allows.
#[derive(Clone, Copy, Debug, Default)]
pub struct Rates {
    /// The pacing rate.
    pub data: Rate,
    /// The mean rate up to which repairs may fill the path. After congestion they also wait while it has this backlog.
    pub repairs: Rate,
    pub repair_backlog: Option<TimeDelta>,
    pub lower_effort: Option<Rate>,
    /// The link is paced at its very rate, because of a short queue.
    pub has_short_queue: bool,
}

/// The bytes in flight up to which sources may be sent, and repairs. Repairs get none on trust, and leave
/// room for the sources in the rest.
#[derive(Clone, Copy, Debug)]
pub struct UntriedWindow {
    pub sources: usize,
    pub repairs: usize,
}

/// What the controller makes of the present queue.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
enum Queue {
    Clear,
    /// The delay rose to this height and has not grown since. A queue of this sender's would grow, so it
    /// is probably jitter or a busy host. The limits neither fall nor grow.
    Step(TimeDelta),
    Congested,
}

/// Sets one path's rates from its queueing delay. All rates are in bits a second.
#[derive(Debug)]
pub struct Controller {
    rates: Rates,
    /// The rate that the ends have agreed on, and the highest that may be used now.
    link_rate: Rate,
    ceiling: f64,
    /// The capacity, and the measurement that last lowered it.
    capacity: f64,
    measured: f64,
    /// The highest delivery rate of any interval.
    best_rate: f64,
    repair_limit: RepairLimit,
    train_limit: TrainLimit,
    short_queue: ShortQueue,
    lower_effort: LowerEffort,
    trains: Trains,
    /// The rate that the congestion window is sized for, and the queue that it allows.
    window_rate: f64,
    max_queue: TimeDelta,
    /// The share of the capacity that is used. It is below one while a queue drains.
    drain_factor: f64,
    queue: Queue,
    /// The last congested interval, and the last that was clear.
    congested_at: Option<Time>,
    clear_at: Time,
    /// The first congested interval after [`FAULT_MEMORY`] with none.
    congested_since: Time,
    /// When the present spell of queues began, and when it last had one. Those that a relay has excused count too.
    queued: Option<[Time; 2]>,
    /// Until then a queue is taken for the relay's own.
    excused_until: Time,
    /// The deepest queue since `clear_at`.
    deepest_queue: TimeDelta,
    level: Level,
    history: History,
    updated_at: Time,
}

impl Controller {
    pub fn new(now: Time, link_rate: Rate) -> Self {
        let ceiling = link_rate.0 as f64;
        Self {
            rates: Rates {
                data: link_rate,
                repairs: link_rate.min(Rate(MIN_CAPACITY as u64)),
                ..Rates::default()
            },
            link_rate,
            ceiling,
            capacity: ceiling,
            measured: ceiling,
            best_rate: 0.0,
            repair_limit: RepairLimit::default(),
            train_limit: TrainLimit::default(),
            short_queue: ShortQueue::default(),
            lower_effort: LowerEffort::default(),
            trains: Trains::default(),
            window_rate: ceiling,
            max_queue: TimeDelta::ZERO,
            drain_factor: 1.0,
            queue: Queue::Clear,
            congested_at: None,
            clear_at: now,
            congested_since: now,
            queued: None,
            excused_until: now,
            deepest_queue: TimeDelta::ZERO,
            level: Level::default(),
            history: History::default(),
            updated_at: now,
        }
    }

    /// Call it first, if nobody has given the link's rate.
    pub fn start_slowly(&mut self) {
        self.rates.lower_effort = Some(self.lower_effort.start_slowly(self.link_rate));
    }

    pub fn starts_slowly(&self) -> bool {
        self.lower_effort.starts_slowly
    }

    pub fn rates(&self) -> &Rates {
        &self.rates
    }

    /// The repair limit, without what it allows beyond a rate that the path has carried.
    pub fn proven_repair_limit(&self) -> Rate {
        self.rates.repairs.min(Rate(self.repair_limit.proven().max(MIN_CAPACITY) as u64))
    }

    /// Call it when it has been noted whole. It leaves out what is seldom read.
    #[inline]
    pub fn trim_footprint(&self, footprint: &mut Footprint) {
        self.history.trim_footprint(footprint);
    }

    /// Returns whether the base delay must be measured again.
    #[must_use]
    pub fn handle_interval(
        &mut self,
        now: Time,
        interval: Interval,
        conditions: Conditions,
    ) -> bool {
        self.follow_queue(now, interval, conditions);
        let is_faster = self.trains.update(&self.history) && self.is_limited();
        let is_stale = self.base_delay_is_stale(conditions.rtt);
        if is_faster || (is_stale && self.route_is_longer()) {
            self.start_again(now);
        }
        self.set_rates(conditions);
        is_stale
    }

    fn set_rates(&mut self, Conditions { slack, whole_slack, loss, recoded, .. }: Conditions) {
        let data = self.fit_to_queue(self.capacity);
        self.lower_effort.measure_capacity(&self.history, self.is_full(), self.link_rate);
        let lower_effort = self.lower_effort.update(&self.history, (data, loss, whole_slack));
        self.rates = Rates {
            data,
            repairs: self.fit_to_queue(self.repair_limit.rate(MIN_CAPACITY).min(self.ceiling)),
            repair_backlog: self.is_limited().then(|| slack.scaled(REPAIR_BACKLOG)),
            lower_effort: lower_effort.map(|it| it.scaled(1.0 / (1.0 + recoded))),
            has_short_queue: self.short_queue.limit().is_some(),
        };
    }

    fn follow_queue(&mut self, now: Time, interval: Interval, conditions: Conditions) {
        let Conditions { slack, rtt, loss, .. } = conditions;
        let of_slack = |share| slack.scaled(share).max(MIN_QUEUE);
        // What was measured on a longer route says nothing of this one (RFC 9000, section 9.4).
        if interval.base_fell > of_slack(USUAL_QUEUE.end) {
            self.start_again(now);
        }
        // A limit grows only on evidence, so a longer time between two intervals counts as a tick.
        let elapsed = (now - std::mem::replace(&mut self.updated_at, now)).min(TICK);
        self.history.push(interval);
        self.best_rate = self.best_rate.max(interval.delivery_rate);

        let tolerant = loss < LOSSY && self.has_room_for(self.history.mean_rate(0..LONG_FILTER));
        let allowed = if tolerant { TOLERATED_QUEUE..TOLERATED_QUEUE } else { USUAL_QUEUE };
        self.max_queue = of_slack(allowed.end);
        // Repairs are worth little on a path that loses little, so there they give way to any queue.
        let threshold = if loss < LOSSY { MIN_QUEUE } else { of_slack(USUAL_QUEUE.start) };
        self.queue = self.classify(threshold, loss);

        let standing = self.standing();
        // A link that has needed no limit for a while is not full.
        let memory = if self.capacity < self.ceiling { FAULT_MEMORY } else { FULL_DRAIN.start };
        self.queued.take_if(|[_, last]| now - *last >= memory);
        if self.queue == Queue::Congested {
            self.queued = Some([self.queued.map_or(now, |[first, _]| first), now]);
        }
        // Repairs give way to a relay's queue too, but the relay itself decides whose sources do.
        let is_excused = now < self.excused_until;
        match self.queue {
            Queue::Congested => {
                self.note_congestion();
                // A jump of a clock looks like a queue, but does not change the RTT.
                self.deepest_queue = self.deepest_queue.max(standing.min(rtt));
                if !self.is_application_limited() {
                    self.repair_limit.lower_to(self.present_rate());
                }
                if standing > of_slack(allowed.start) && !is_excused {
                    self.lower_capacity();
                }
            }
            Queue::Clear => {
                (self.clear_at, self.deepest_queue) = (now, TimeDelta::ZERO);
                self.grow_capacity(elapsed);
                let recent = self.history.mean_rate(0..RECENT_FILTER);
                self.repair_limit.grow(elapsed, recent, loss);
                if !self.congested_within(FAULT_MEMORY) {
                    self.repair_limit.forget_congestion();
                }
            }
            Queue::Step(_) => {}
        }
        self.capacity = self.capacity.max(self.history.mean_rate(0..2)).min(self.ceiling);
        self.train_limit.update(&self.history, self.ceiling);
        self.short_queue.update(&self.history, self.ceiling);
        self.level = self.next_level(loss);
        if is_excused {
            (self.window_rate, self.drain_factor) = (self.capacity, 1.0);
        } else {
            self.drain(interval.queue);
        }
    }

    pub fn set_ceiling(&mut self, ceiling: Rate) {
        self.ceiling = ceiling.0 as f64;
        self.capacity = self.capacity.min(self.ceiling);
        self.rates.data = self.fit_to_queue(self.capacity);
        self.rates.repairs = self.rates.repairs.min(ceiling);
    }

    /// Forgets all congestion, and may send at its ceiling at once.
    pub fn start_at_ceiling(&mut self, now: Time) {
        self.start_again(now);
        self.rates.data = self.fit_to_queue(self.capacity);
    }

    /// The relay says that it has stalled or been overloaded, and ends that itself. Its queue does not show the link's
    /// capacity. It is believed only while the fault may be a passing one, so that it cannot keep a full link flooded.
    pub fn excuse_queue(&mut self, now: Time) {
        if self.queued.is_none_or(|[first, _]| now - first <= PASSING_FAULT) {
            self.excused_until = now + TICK * 2;
            if self.queued.is_some() {
                [self.capacity, self.measured] = [self.ceiling; 2];
                if self.queue == Queue::Clear {
                    self.repair_limit.forget_congestion();
                }
            }
        }
    }

    /// Forgets all congestion. Repairs still go only a little beyond a proven rate.
    fn start_again(&mut self, now: Time) {
        self.repair_limit.forget_congestion();
        self.history.start_again();
        [self.capacity, self.measured, self.window_rate] = [self.ceiling; 3];
        [self.clear_at, self.congested_since, self.updated_at] = [now; 3];
        (self.queue, self.congested_at, self.drain_factor) = (Queue::Clear, None, 1.0);
        (self.max_queue, self.deepest_queue, self.level, self.train_limit) = Default::default();
    }

    fn note_congestion(&mut self) {
        if !self.congested_within(FAULT_MEMORY) {
            self.congested_since = self.updated_at;
        }
        self.congested_at = Some(self.updated_at);
    }

    fn classify(&self, threshold: TimeDelta, loss: f64) -> Queue {
        let now = self.history.last();
        // The network says that the delay is a queue. A mark with no delay is false.
        if self.overflows(loss) || (now.is_marked && now.peak_queue > MIN_QUEUE) {
            return Queue::Congested;
        }
        let height = match self.queue {
            _ if self.standing() <= threshold => return Queue::Clear,
            Queue::Congested => return Queue::Congested,
            Queue::Step(height) => height,
            Queue::Clear => {
                let before = self.history.fresh(SHORT_FILTER).skip(1);
                before.map(|it| it.peak_queue).max().unwrap_or_default()
            }
        };
        // On a path that is known to be full, any queue is probably this sender's.
        let is_full = self.capacity < self.ceiling
            && !self.has_room_for(self.history.mean_rate(0..LONG_FILTER));
        let has_lasted = self.updated_at - self.clear_at >= FULL_DRAIN.start;
        let has_own_bytes = self.present_rate() / 8.0 * now.queue.as_secs_f64() > MIN_QUEUED_BYTES;
        if (now.queue > height + MIN_QUEUE && has_own_bytes) || is_full || has_lasted {
            Queue::Congested
        } else {
            Queue::Step(height)
        }
    }

    /// The least queueing delay of the last two intervals.
    fn standing(&self) -> TimeDelta {
        self.history.fresh(2).map(|interval| interval.queue).min().unwrap_or_default()
    }

    fn overflows(&self, usual_loss: f64) -> bool {
        let overflowed =
            |it: &Interval| it.loss > usual_loss + OVERFLOW_LOSS && it.peak_queue > MIN_QUEUE;
        self.history.fresh(OVERFLOW_INTERVALS).take_while(overflowed).count() == OVERFLOW_INTERVALS
    }

    fn has_room_for(&self, rate: f64) -> bool {
        self.capacity > rate * SPARE_CAPACITY
    }

    /// Whether the streams have paused, so that the last delivery rate says nothing of the link, as in BBR. A link that
    /// had slowed down so much would hold its packets for a whole interval, or drop them.
    fn is_application_limited(&self) -> bool {
        let Interval { delivery_rate, queue, loss, .. } = self.history.last();
        let least = MIN_CAPACITY.min(self.history.highest_rate(LONG_FILTER) * LEAST_SHARE);
        delivery_rate < least && queue < TICK && loss == 0.0
    }

    fn present_rate(&self) -> f64 {
        self.history.highest_rate(self.history.fresh_of(SHORT_FILTER))
    }

    fn lower_capacity(&mut self) {
        // The mean of two intervals halves the error that jitter causes.
        let rates = (0..LONG_FILTER).map(|age| self.history.mean_rate(age..age + 2));
        let measured = rates.fold(MIN_CAPACITY, f64::max);
        if measured < self.capacity {
            (self.capacity, self.measured) = (measured, measured);
        }
    }

    fn grow_capacity(&mut self, elapsed: TimeDelta) {
        // A capacity that is not being used is not tested by growing (RFC 7661). So it is kept for a
        // while after congestion, unless that was a passing fault.
        let lasted = self.congested_at.map_or(TimeDelta::ZERO, |at| at - self.congested_since);
        let is_unused = self.has_room_for(self.history.mean_rate(0..RECENT_FILTER));
        if is_unused && lasted > PASSING_FAULT && self.congested_within(FAULT_MEMORY) {
            return;
        }
        // A passing fault is over if the path carries what it carried then, and no packet waits.
        let is_over = lasted <= PASSING_FAULT
            && self.history.fresh(RECENT_FILTER).all(|it| it.peak_queue < DELAY_NOISE)
            && self.history.mean_rate(0..RECENT_FILTER) > self.measured * BACKOFF;
        let fast_above = if is_over { BACKOFF } else { FAST_GROWTH_ABOVE };
        let beyond = (self.capacity - self.measured * fast_above).max(0.0);
        let slow = self.measured * SLOW_GROWTH + MIN_CAPACITY;
        self.capacity += (slow + beyond * FAST_GROWTH) * elapsed.as_secs_f64();
    }

    /// Congestion that lasts is given the full drain. It may be another sender's queue, and to add that to the
    /// base delay so soon would take that sender's share.
    fn next_level(&self, usual_loss: f64) -> Level {
        if self.queue != Queue::Congested || self.updated_at - self.congested_since > PASSING_FAULT
        {
            return Level::default();
        }
        let is_full = |age| !self.has_room_for(self.history.mean_rate(age..age + DRAIN_AFTER));
        self.level.count(self.history.fresh(LONG_FILTER), usual_loss, is_full)
    }

    /// Sets the window and the drain factor.
    fn drain(&mut self, queue: TimeDelta) {
        let is_too_long = self.queue == Queue::Congested && self.standing() > self.max_queue;
        let window_rate = if is_too_long { self.present_rate() } else { self.capacity };
        self.window_rate = window_rate.max(MIN_CAPACITY).min(self.capacity);
        let excess = queue - self.max_queue;
        let full_drain = self.updated_at - self.clear_at >= FULL_DRAIN.start;
        let most = match (self.level.wants_drain(), full_drain) {
            (true, _) => MIN_DRAIN_FACTOR,
            (false, true) => BACKOFF,
            (false, false) => 1.0,
        };
        self.drain_factor =
            (1.0 - excess.as_secs_f64() / DRAIN_TIME.as_secs_f64()).clamp(MIN_DRAIN_FACTOR, most);
    }

    /// Whether the queue has not gone although the path was drained. It is then a longer route, other
    /// traffic or a jump of a clock. A deep queue is given longer to drain.
    fn base_delay_is_stale(&self, rtt: TimeDelta) -> bool {
        let drain_time = self.deepest_queue.scaled(1.0 / (1.0 - MIN_DRAIN_FACTOR));
        self.updated_at - self.clear_at >= FULL_DRAIN.end + drain_time
            || self.is_flat_step()
            || self.level.has_survived_drain(rtt)
    }

    /// Whether every recent packet has arrived, and with the same extra delay. In a queue, the last
    /// packet of a burst would wait longer than the first.
    fn is_flat_step(&self) -> bool {
        if self.queue != Queue::Congested {
            return false;
        }
        let recent = || self.history.fresh(LEVEL_INTERVALS);
        let least = recent().map(|it| it.queue).min().unwrap_or_default();
        let is_flat =
            |it: &Interval| it.peak_queue - least < DELAY_NOISE && it.loss == 0.0 && !it.is_marked;
        least > MIN_QUEUE && recent().filter(is_flat).count() == LEVEL_INTERVALS
    }

    /// Whether that delay is also the same for all packets, which another sender's queue is not.
    fn route_is_longer(&self) -> bool {
        let least = self.standing();
        let is_flat = |it: Interval| it.peak_queue - least < DELAY_NOISE;
        self.history.fresh(RECENT_FILTER).all(is_flat)
    }

    /// Whether it was congested in this time before the last interval.
    pub fn congested_within(&self, time: TimeDelta) -> bool {
        self.congested_at.is_some_and(|at| self.updated_at - at < time)
    }

    /// The most bytes that may be in flight on a link that may carry far less than its configured rate.
    /// This is slow start (RFC 9002, section 7.3.1). `feedback` is the time until a packet is reported.
    pub fn untried_window(&self, feedback: TimeDelta, max_delay: TimeDelta) -> UntriedWindow {
        let bytes = |rate: f64, time: TimeDelta| (rate / 8.0 * time.as_secs_f64()) as usize;
        let proven = bytes(self.best_rate, feedback);
        let drained = bytes(self.ceiling * LEAST_SHARE, max_delay + LINK_DOWN_AFTER);
        let initial = drained.max(bytes(self.ceiling * UNHINDERED_SHARE, feedback));
        UntriedWindow {
            sources: (proven * 2).max(initial).max(MIN_INITIAL_WINDOW),
            repairs: ((proven as f64 * UNPROVEN_FACTOR) as usize).max(MIN_INITIAL_WINDOW),
        }
    }

    /// Whether congestion holds a limit below the configured rate.
    pub fn is_limited(&self) -> bool {
        self.capacity < self.ceiling || self.repair_limit.is_below(self.ceiling)
    }

    fn fit_to_queue(&self, rate: f64) -> Rate {
        let rate =
            self.short_queue.limit().map_or(self.train_limit.apply(rate), |limit| limit.min(rate));
        Rate((rate * self.drain_factor) as u64)
    }

    /// The share of the pacing rate that the bottleneck can carry, as far as packet trains show.
    pub fn bottleneck_share(&self) -> f64 {
        let share = |rate: f64| (rate / self.rates.data.0 as f64).min(1.0);
        self.trains.bottleneck(&self.history).map_or(1.0, share)
    }

    /// As much of this `rate` as the link is believed to have.
    pub fn believed(&self, rate: f64) -> f64 {
        self.lower_effort.believed(rate)
    }

    /// Whether the last interval had a queue that lowered the rate, or overflowed a short one.
    fn is_full(&self) -> bool {
        let overflowed = self.history.fresh(1).any(|it| it.loss > HEAVY_LOSS);
        (self.queue == Queue::Congested && self.capacity < self.ceiling)
            || (overflowed && self.short_queue.limit().is_some())
    }

    /// Whether the link's queue has been found too short for bursts at the configured rate.
    pub fn limits_bursts(&self) -> bool {
        self.train_limit.is_set()
    }

    /// The longest queue that is not drained.
    pub fn max_queue(&self) -> TimeDelta {
        self.max_queue
    }

    /// The most bytes that may be in flight, if the path has `time` to deliver them. There is no limit on a path that has not been congested lately: its
    /// missing packets are lost, and not waiting in a queue.
    pub fn window(&self, now: Time, time: TimeDelta) -> Option<usize> {
        self.congested_at.filter(|&at| now - at < FAULT_MEMORY)?;
        Some((self.window_rate / 8.0 * time.as_secs_f64()) as usize)
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    /// Whether a lossy path is limited after one interval with this queue.
    fn is_limited(queue_ms: u64, is_marked: bool) -> bool {
        let (now, queue) = (Time::default(), TimeDelta::from_millis(queue_ms));
        let mut controller = Controller::new(now, Rate(40_000_000));
        let interval = Interval {
            queue,
            peak_queue: queue,
            delivery_rate: 3e7,
            is_marked,
            ..Interval::default()
        };
        let (slack, rtt) = (TimeDelta::from_millis(33), TimeDelta::from_millis(50));
        let conditions = Conditions { slack, whole_slack: slack, rtt, loss: 0.05, recoded: 0.0 };
        assert!(!controller.handle_interval(now, interval, conditions));
        controller.is_limited()
    }

    /// The repair limit of a path that delivers 20 Mbit/s, and then only 60 kbit/s with this queue.
    fn repair_limit_after(queue_ms: u64) -> u64 {
        let mut controller = Controller::new(Time::default(), Rate(40_000_000));
        let (slack, rtt) = (TimeDelta::from_millis(33), TimeDelta::from_millis(50));
        let conditions = Conditions { slack, whole_slack: slack, rtt, loss: 0.0, recoded: 0.0 };
        for tick in 1..=55 {
            let queue = TimeDelta::from_millis(if tick < 49 { 0 } else { queue_ms });
            let queue = queue + TimeDelta::from_millis(if tick < 50 { 0 } else { 4 });
            let delivery_rate = if tick <= 50 { 20e6 } else { 60e3 };
            let interval =
                Interval { queue, peak_queue: queue, delivery_rate, ..Interval::default() };
            _ = controller.handle_interval(Time::default() + TICK * tick, interval, conditions);
        }
        controller.rates().repairs.0
    }

    #[test]
    fn a_stream_that_pauses_in_a_short_queue_is_not_taken_for_a_slow_link() {
        assert_eq!(repair_limit_after(4), 17_000_000);
        assert!(repair_limit_after(40) < 60_000);
    }

    #[test]
    fn an_ecn_mark_makes_a_short_queue_count_but_not_no_queue() {
        assert_eq!(
            [is_limited(5, true), is_limited(5, false), is_limited(0, true)],
            [true, false, false]
        );
    }

    #[test]
    fn a_relays_queues_never_slow_the_sources_if_it_ends_each_itself() {
        let ms = TimeDelta::from_millis;
        let mut controller = Controller::new(Time::default(), Rate(40_000_000));
        let (slack, rtt) = (ms(33), ms(50));
        let conditions = Conditions { slack, whole_slack: slack, rtt, loss: 0.05, recoded: 0.0 };
        for tick in 0..500 {
            let (now, is_marked) = (Time::default() + TICK * tick, tick % 50 >= 40);
            let queue = ms(20 + tick % 50) * u64::from(is_marked);
            let interval = Interval {
                queue,
                peak_queue: queue,
                delivery_rate: 1e7,
                is_marked,
                ..Interval::default()
            };
            if is_marked {
                controller.excuse_queue(now);
            }
            _ = controller.handle_interval(now, interval, conditions);
            assert_eq!(controller.rates().data, Rate(40_000_000), "at tick {tick}");
        }
    }

    #[test]
    fn a_relay_can_excuse_a_full_link_only_for_its_first_seconds() {
        let ms = TimeDelta::from_millis;
        let mut controller = Controller::new(Time::default(), Rate(40_000_000));
        let interval = Interval {
            queue: ms(20),
            peak_queue: ms(30),
            delivery_rate: 1e7,
            is_marked: true,
            ..Interval::default()
        };
        let conditions = Conditions {
            slack: ms(33),
            whole_slack: ms(33),
            rtt: ms(50),
            loss: 0.05,
            recoded: 0.0,
        };
        let excused = (1..1_500).map(|tick| TICK * tick).filter(|&since| {
            _ = controller.handle_interval(Time::default() + since, interval, conditions);
            controller.excuse_queue(Time::default() + since);
            controller.capacity == controller.ceiling
        });
        assert!(excused.max().is_some_and(|last| (ms(3_000)..ms(3_100)).contains(&last)));
    }
}
