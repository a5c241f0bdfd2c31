//! A path as streams with different deadlines see it.
//!
//! A delay that is late for one stream is in time for another. So each deadline has its own
//! [`DeadlineState`] on each path, and no stream changes how a path is judged for the others. What a path
//! has only one of, such as its queue and its relay, follows the stream that [`most_urgent`] picks.

use hawser_wire::{Priority, Time, TimeDelta};

use super::estimator::Feedback;
use super::state::StateMachine;
use crate::congestion::MAX_SLACK;

/// Streams with under this share of all streams' rate build no queue, so the others need no protection from one.
pub const LIGHT_SHARE: f64 = 0.05;

/// How many intervals the share of late packets is averaged over: about 10 s.
const LATE_MEMORY: f64 = 500.0;
/// A path does not serve a deadline if more than this share is late. The promise covers no higher loss rate.
const UNSERVED_LATE: f64 = 0.05;
/// A stall is over after this time with no late packet...
const STALL_ENDS_AFTER: TimeDelta = TimeDelta::from_millis(500);
/// ...and a path is expected to stall again only if two stalls come within this time.
pub const STALLS_RECUR_WITHIN: TimeDelta = TimeDelta::from_secs(30);

/// What a path needs to know about each stream that this end sends.
#[derive(Clone, Copy, Debug)]
pub struct StreamSummary {
    pub priority: Priority,
    /// The longest one-way delay that is of any use to it: its deadline less the guard time.
    pub max_delay: TimeDelta,
    /// What one copy of it takes on the wire, in bits a second.
    pub rate: f64,
    /// The size on the wire of its usual packet, in bytes.
    pub packet_size: usize,
}

/// The shortest `max_delay` of the streams, leaving out three kinds of stream:
///
/// - One that the operator's `min_delay` rules out. A measured delay never rules a stream out,
///   because it may be the queue of a less urgent stream, and would then never fall again.
/// - One that is outranked by a busier stream. A shorter queue would slow that stream down.
/// - A very light one that the path does not serve anyway, beside a stream of its own priority with little more time.
///   A radio's delay would count as a queue, and that stream would be slowed down for nothing. It keeps its own
///   queue short, so the light one counts again when the radio is better.
pub fn most_urgent(
    streams: &[StreamSummary],
    min_delay: TimeDelta,
    deadlines: &[DeadlineState],
) -> Option<TimeDelta> {
    let servable = streams.iter().filter(|stream| min_delay < stream.max_delay);
    let outranked = |stream: &StreamSummary| {
        servable.clone().any(|other| other.priority < stream.priority && other.rate > stream.rate)
    };
    let given_up = |stream: &StreamSummary| {
        let dwarfs = |other: &StreamSummary| {
            other.priority == stream.priority
                && other.rate * LIGHT_SHARE > stream.rate
                && other.max_delay <= stream.max_delay + MAX_SLACK
        };
        deadlines.iter().any(|it| it.max_delay == stream.max_delay && it.late > UNSERVED_LATE)
            && servable.clone().any(dwarfs)
    };
    let shortest =
        servable.clone().filter(|it| !outranked(it) && !given_up(it)).map(|it| it.max_delay).min();
    shortest.or_else(|| streams.iter().map(|stream| stream.max_delay).max())
}

/// The shortest `max_delay` of the streams that must not wait behind a burst of this `priority`. Those have a
/// higher priority, or the same and a shorter deadline than its busiest stream.
pub fn more_urgent(
    streams: &[StreamSummary],
    priority: Priority,
    min_delay: TimeDelta,
) -> Option<TimeDelta> {
    let own = streams.iter().filter(|it| it.priority == priority);
    let busiest = own.max_by(|a, b| a.rate.total_cmp(&b.rate))?;
    let urgent =
        streams.iter().filter(|it| (it.priority, it.max_delay) < (priority, busiest.max_delay));
    urgent.map(|it| it.max_delay).filter(|&max_delay| min_delay < max_delay).min()
}

/// How one path serves the streams that have one deadline.
#[derive(Debug)]
pub struct DeadlineState {
    pub max_delay: TimeDelta,
    pub state: StateMachine,
    /// The share of packets that have arrived after `max_delay`.
    late: f64,
    /// The samples of the open measurement interval, and how many of them were late.
    samples: u32,
    late_samples: u32,
    /// When the last interval with a late packet ended.
    late_at: Option<Time>,
    /// The last stall came within [`STALLS_RECUR_WITHIN`] of another.
    stalls_recur: bool,
}

impl DeadlineState {
    pub fn new(max_delay: TimeDelta, state: StateMachine) -> Self {
        Self {
            max_delay,
            state,
            late: 0.0,
            samples: 0,
            late_samples: 0,
            late_at: None,
            stalls_recur: false,
        }
    }

    pub fn handle_feedback(&mut self, now: Time, feedback: &Feedback) {
        for &delay in &feedback.delays {
            self.samples += 1;
            self.late_samples += u32::from(delay > self.max_delay);
        }
        if feedback.has_gap || self.late_samples > 0 {
            self.state.handle_missed_packets(now);
        }
        if feedback.interval.is_none() || self.samples == 0 {
            return;
        }
        let late = std::mem::take(&mut self.late_samples);
        let share = f64::from(late) / f64::from(std::mem::take(&mut self.samples));
        self.late += (share - self.late) / LATE_MEMORY;
        if late > 0
            && let Some(gap) = self.late_at.replace(now).map(|last| now - last)
            && gap > STALL_ENDS_AFTER
        {
            self.stalls_recur = gap <= STALLS_RECUR_WITHIN;
        }
    }

    /// The share of packets that are expected to arrive after `max_delay`. After a single stall that is
    /// over, none are.
    pub fn late(&self, now: Time) -> f64 {
        let is_stalling = self.late_at.is_some_and(|late| now - late <= STALL_ENDS_AFTER);
        if is_stalling || self.stalls_recur { self.late } else { 0.0 }
    }
}

#[cfg(test)]
mod tests {
    use Priority::{High, Low, Normal};

    use super::*;

    /// The streams are each a priority, a `max_delay` in milliseconds and a rate.
    fn followed(streams: &[(Priority, u64, f64)], min_delay_ms: u64) -> u64 {
        let summary = |&(priority, millis, rate)| StreamSummary {
            priority,
            max_delay: TimeDelta::from_millis(millis),
            rate,
            packet_size: 0,
        };
        let streams = Vec::from_iter(streams.iter().map(summary));
        most_urgent(&streams, TimeDelta::from_millis(min_delay_ms), &[]).unwrap().as_micros()
            / 1_000
    }

    #[test]
    fn a_path_follows_the_shortest_deadline_that_hurts_no_higher_priority() {
        let (video, upload) = ((Normal, 60, 1e7), (Low, 1_000, 1e8));
        assert_eq!(followed(&[(High, 30, 1.0), video, upload], 25), 30);
        assert_eq!(followed(&[(High, 1_000, 1e3), video, upload], 25), 60);
        assert_eq!(followed(&[video, (Low, 30, 1e3)], 25), 60);
        assert_eq!(followed(&[video, upload], 300), 1_000);
    }

    #[test]
    fn a_very_light_stream_counts_until_the_path_is_seen_not_to_serve_it() {
        let followed = |late, (priority, millis, rate)| {
            let [short, long] = [30, millis].map(TimeDelta::from_millis);
            let stop =
                StreamSummary { priority: Normal, max_delay: short, rate: 1e3, packet_size: 0 };
            let other = StreamSummary { priority, max_delay: long, rate, ..stop };
            let state = DeadlineState::new(short, StateMachine::new(Time::default()));
            let deadlines = [DeadlineState { late, ..state }];
            most_urgent(&[stop, other], TimeDelta::ZERO, &deadlines).unwrap().as_micros() / 1_000
        };
        assert_eq!(followed(0.5, (Normal, 60, 1e7)), 60);
        assert_eq!(followed(0.01, (Normal, 60, 1e7)), 30);
        for other in [(Low, 60, 1e7), (Normal, 1_000, 1e7), (Normal, 60, 1e4)] {
            assert_eq!(followed(0.5, other), 30, "{other:?}");
        }
    }
}
