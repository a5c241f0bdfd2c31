//! Finds a path that drops one stream, and passes the others.
//!
//! Their packets hide that in the path's loss rate. So the receiver counts each stream's packets on each path, and the
//! sender adds up what a stream loses beyond the path's loss rate. This is a cumulative sum test (Page, 1954).

use crate::connection::lasting_alarm::LastingAlarm;
use crate::connection::path::Path;
use crate::event_queue::EventQueue;
use crate::replay::LossCounters;
use crate::{Alarm, Time, TimeDelta};

/// The sum falls by this share of the stream's packets, so a lesser excess never adds up.
const ALLOWANCE: f64 = 0.08;
/// The sum is proof at so many packets, plus so many of the path's bursts. One burst may well hit just one stream.
const PROOF_PACKETS: f64 = 4.0;
const PROOF_BURSTS: f64 = 2.0;
/// Nothing depends on the path for this long after a proof. Each new attack costs the time until it is proved, so
/// they must be rare.
const DISTRUST_FOR: TimeDelta = TimeDelta::from_secs(60);
/// The dropping is over after this long with no new proof.
const OVER_AFTER: TimeDelta = TimeDelta::from_secs(2);
/// The path passes the other streams if it loses under this share of about so many of their packets.
const OTHERS_LOSS: f64 = 0.1;
const OTHERS_MEMORY: f64 = 1_000.0;
/// The alarm is raised when it has lasted for this long.
const ALARM_AFTER: TimeDelta = TimeDelta::from_secs(5);

/// Watches one stream on each path.
pub struct SingledOut(Vec<Watch>);

impl SingledOut {
    pub fn new(paths: usize) -> Self {
        Self((0..paths).map(|_| Watch::default()).collect())
    }

    /// Takes in how many packets with the byte `stream` have `arrived` on each path, from a control packet with this
    /// `stamp`.
    pub fn handle_counts(
        &mut self,
        now: Time,
        (stream, stamp, arrived): (u8, Time, &[u16]),
        paths: &mut [Path],
        events: &mut EventQueue,
    ) {
        for ((watch, path), &arrived) in self.0.iter_mut().zip(&*paths).zip(arrived) {
            // Beside a newer report, an old count would make packets in flight seem lost.
            if path.was_reported_at(stamp) {
                let covered = path.estimator.covered_by_stream.get(stream);
                let reading = Reading { covered, arrived, path: path.estimator.counters() };
                watch.add(now, reading, path.estimator.loss.recent.burst());
            }
        }
        // An overloaded peer drops a stream on every path, and a full queue drops most of the stream with the longest
        // bursts. Neither is a relay's fault.
        let is_only = self.0.iter().filter(|it| it.proved_within(now, OVER_AFTER)).count() == 1;
        for (watch, path) in self.0.iter_mut().zip(paths) {
            let (lost, sent) = watch.others;
            let passes_others = lost < sent * OTHERS_LOSS && !path.is_congested();
            let is_guilty = is_only && passes_others && watch.proved_within(now, OVER_AFTER);
            let alarm = is_guilty.then_some(Alarm::StreamDropped { path: path.index });
            path.dropped_streams +=
                u64::from(watch.alarm.update(now, (alarm, ALARM_AFTER), events));
        }
    }

    /// Whether the path with this index has lately dropped the stream.
    pub fn lately_on(&self, now: Time, index: usize) -> bool {
        self.0[index].proved_within(now, DISTRUST_FOR)
    }
}

#[derive(Default)]
struct Watch {
    last: Option<Reading>,
    /// The cumulative sum, in packets.
    excess: f64,
    proved_at: Option<Time>,
    /// Moving sums of the path's other packets: those that were lost, and all.
    others: (f64, f64),
    alarm: LastingAlarm,
}

/// The totals of one report.
#[derive(Clone, Copy)]
struct Reading {
    /// The stream's packets that it covers, and those of them that have arrived.
    covered: u16,
    arrived: u16,
    path: LossCounters,
}

impl Watch {
    /// `burst` is the mean length of the path's bursts.
    fn add(&mut self, now: Time, after: Reading, burst: f64) {
        let Some(before) = self.last.replace(after) else { return };
        let covered = after.covered.wrapping_sub(before.covered);
        // Signed, because a packet that was overtaken counts as lost until it comes.
        let lost = covered.wrapping_sub(after.arrived.wrapping_sub(before.arrived)).cast_signed();
        let all = after.path.next.saturating_sub(before.path.next) as f64;
        let all_lost = all - after.path.arrived.saturating_sub(before.path.arrived) as f64;
        let path_loss = all_lost / all.max(1.0);
        let others = (all - f64::from(covered)).max(0.0);
        let keep = OTHERS_MEMORY / (OTHERS_MEMORY + others);
        let others_lost = all_lost - f64::from(lost);
        self.others = (self.others.0 * keep + others_lost, self.others.1 * keep + others);
        let excess = f64::from(lost) - f64::from(covered) * (path_loss.max(0.0) + ALLOWANCE);
        let proof = PROOF_PACKETS + PROOF_BURSTS * burst;
        self.excess = (self.excess + excess).clamp(0.0, 2.0 * proof);
        if excess > 0.0 && self.excess >= proof {
            self.proved_at = Some(now);
        }
    }

    fn proved_within(&self, now: Time, time: TimeDelta) -> bool {
        self.proved_at.is_some_and(|at| now - at < time)
    }
}
