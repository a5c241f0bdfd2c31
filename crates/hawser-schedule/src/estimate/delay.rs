//! A path's one-way delay, queueing delay and delivery rate, from the arrival times in reports.
//!
//! An arrival time less a departure time is a *raw delay*: the one-way delay plus the unknown
//! offset between the two clocks. Queueing delay is a difference of raw delays, so the offset
//! cancels, as in LEDBAT (RFC 6817, section 3.1.2). The one-way delay itself uses the receiver's
//! bound on the offset, because the receiver judges deadlines by that bound.

use hawser_wire::replay::LossCounters;
use hawser_wire::{TICK, Time, TimeDelta};

use super::recent::Recent;
use crate::congestion::LONG_FILTER;

/// The shortest measurement interval. It is a little under the usual time between two reports.
pub(super) const MIN_INTERVAL: TimeDelta = TimeDelta::from_nanos(TICK.as_nanos() * 3 / 4);
/// The base delay rises by one part in this many of the time that passes, until a sample lowers it
/// again. At 1 ms a second it outruns clock drift.
const BASE_DELAY_AGEING: u64 = 1_000;
/// A control packet has about this size on the wire.
const SHORT_PACKET_BITS: f64 = 1_600.0;

/// What was measured between two reports.
#[derive(Clone, Copy, Debug, Default)]
pub struct Interval {
    /// The least queueing delay of its packets. Jitter and short bursts do not raise it.
    pub queue: TimeDelta,
    /// How far the base delay fell in this interval.
    pub base_fell: TimeDelta,
    /// What arrived in bits a second, the relay's recoded packets included.
    pub delivery_rate: f64,
    /// The highest rate at which packets arrived that had left back to back.
    pub train_rate: f64,
    /// The same for the one train that waited longest. Jitter makes that one the slowest, and a bottleneck does not.
    pub peak_train_rate: f64,
    /// The share of its packets that was lost, and the longest queueing delay of the others.
    pub loss: f64,
    pub peak_queue: TimeDelta,
    /// Some packet had the ECN mark CE.
    pub is_marked: bool,
}

/// What one path had delivered when the receiver wrote a report.
#[derive(Clone, Copy, Debug)]
pub struct Delivered {
    pub at: Time,
    pub bytes: u64,
    pub counters: LossCounters,
    /// The packets with the ECN mark CE.
    pub marked: u64,
}

#[derive(Debug, Default)]
pub struct DelayEstimator {
    /// The start of the open interval, and its samples so far.
    start: Option<Delivered>,
    samples: Option<Samples>,
    train_rate: f64,
    /// The raw delay and the rate of the train that has waited longest.
    peak_train: Option<(i64, f64)>,
    /// The raw delay with no queue, in nanoseconds, and when it was last updated.
    base: Option<(i64, Time)>,
    /// One-way delays by the receiver's clock bound: each interval's mean, and its least.
    means: Recent<TimeDelta>,
    minimums: Recent<TimeDelta, 3>,
    /// See [`Self::standing`].
    standing: Option<TimeDelta>,
    /// The means of a longer time, their sum and their number, and their own mean.
    history: Recent<TimeDelta, LONG_FILTER>,
    total: (u128, u64),
    usual: Option<TimeDelta>,
    /// The one-way delay with no queue, by the same bound.
    pub floor: Option<TimeDelta>,
}

/// Raw delays in nanoseconds.
#[derive(Clone, Copy, Debug)]
struct Samples {
    least: i64,
    most: i64,
    sum: i128,
    count: u32,
}

impl DelayEstimator {
    /// Adds a packet that left at `departure` by the sender's clock, and came at `arrival` by the
    /// receiver's.
    pub fn add_sample(&mut self, departure: Time, arrival: Time) {
        let raw = arrival.nanos_after(departure);
        let first = Samples { least: raw, most: raw, sum: 0, count: 0 };
        let samples = self.samples.get_or_insert(first);
        samples.least = samples.least.min(raw);
        samples.most = samples.most.max(raw);
        samples.sum += i128::from(raw);
        samples.count += 1;
    }

    /// Adds a sample that ends a train of so many `bits`. With no queue, the train would take `time`.
    pub fn add_train(&mut self, bits: f64, time: TimeDelta, raw_delay: i64) {
        let Some((base, _)) = self.base else { return };
        let time = time + TimeDelta::between_nanos(base, raw_delay) + TICK / BASE_DELAY_AGEING;
        // The base delay includes the time that a short packet takes at the bottleneck.
        let rate = (bits - SHORT_PACKET_BITS) / time.as_secs_f64();
        self.train_rate = self.train_rate.max(rate);
        if self.peak_train.is_none_or(|(peak, _)| raw_delay > peak) {
            self.peak_train = Some((raw_delay, rate));
        }
    }

    /// Ends the open interval, if it is long enough and has a sample. `offset` is the least that
    /// the receiver's clock can be ahead of the sender's, in nanoseconds.
    pub fn end_interval(&mut self, end: Delivered, offset: Option<i64>) -> Option<Interval> {
        let start = *self.start.get_or_insert(end);
        if end.at - start.at < MIN_INTERVAL {
            return None;
        }
        self.start = Some(end);
        let Samples { least, most, sum, count } = self.samples.take()?;

        let aged = |(base, at): (i64, Time)| {
            base.saturating_add_unsigned((end.at - at).as_nanos() / BASE_DELAY_AGEING)
        };
        let old_base = self.base.map_or(least, aged);
        let base = old_base.min(least);
        self.base = Some((base, end.at));
        let above = |raw: i64, origin: i64| TimeDelta::between_nanos(origin, raw);
        if let Some(offset) = offset {
            let mean = above((sum / i128::from(count)) as i64, offset);
            self.means.push(mean);
            let (total, count) = &mut self.total;
            match self.history.get(LONG_FILTER - 1) {
                Some(oldest) => *total -= u128::from(oldest.as_nanos()),
                None => *count += 1,
            }
            *total += u128::from(mean.as_nanos());
            self.history.push(mean);
            self.usual = Some(TimeDelta::from_nanos((*total / u128::from(*count)) as u64));
            self.minimums.push(above(least, offset));
            self.standing = self.minimums.min();
            self.floor = Some(above(base, offset));
        }

        let bits = end.bytes.saturating_sub(start.bytes) as f64 * 8.0;
        let covered = end.counters.next.saturating_sub(start.counters.next).max(1);
        let arrived = end.counters.arrived.saturating_sub(start.counters.arrived).min(covered);
        Some(Interval {
            loss: 1.0 - arrived as f64 / covered as f64,
            train_rate: std::mem::take(&mut self.train_rate),
            peak_train_rate: self.peak_train.take().map_or(0.0, |(_, rate)| rate),
            is_marked: end.marked > start.marked,
            peak_queue: above(most, base),
            queue: above(least, base),
            base_fell: above(old_base, base),
            delivery_rate: bits / (end.at - start.at).as_secs_f64(),
        })
    }

    /// How long a packet with this raw delay has waited in queues.
    pub fn queue(&self, raw_delay: i64) -> Option<TimeDelta> {
        self.base.map(|(base, _)| TimeDelta::between_nanos(base, raw_delay))
    }

    /// Makes the next interval's least delay the base delay.
    pub fn reset_base(&mut self) {
        self.base = None;
    }

    /// The one-way delay to expect. A queue lasts, so on a congested path the newest samples count. Elsewhere
    /// a rise is usually over when it is reported, and to follow it would only shorten the encoding window.
    pub fn typical(&self, is_congested: bool) -> Option<TimeDelta> {
        if is_congested { self.means.upper_quartile() } else { self.usual }
    }

    /// The least one-way delay in the last three intervals.
    pub fn standing(&self) -> Option<TimeDelta> {
        self.standing
    }
}
