//! Finds a path that drops one stream, and passes the others.
//!
//! Their packets hide that in the path's loss rate. So the receiver counts each stream's packets on each path, and the
//! sender adds up what a stream loses beyond the path's loss rate. This is a cumulative sum test (Page, 1954).

use hawser_wire::replay::LossCounters;
use hawser_wire::{Footprint, Time, TimeDelta};

use crate::Alarm;
use crate::connection::lasting_alarm::LastingAlarm;
use crate::connection::path::Path;
use crate::event_queue::EventQueue;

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
/// The path passes the other streams if it has lost under this share of their packets since the dropping began.
const OTHERS_LOSS: f64 = 0.1;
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
                let counts = &path.estimator.covered_by_stream;
                let (covered, queued) = (counts.all.get(stream), counts.queued.get(stream));
                let reading = Reading { covered, queued, arrived, path: path.estimator.counters() };
                watch.add(now, reading, path.estimator.loss.recent.burst());
            }
        }
        // An overloaded peer drops a stream on every path, and a full queue drops most of the stream with the longest
        // bursts. Neither is a relay's fault.
        let is_only = self.0.iter().filter(|it| it.proved_within(now, OVER_AFTER)).count() == 1;
        for (watch, path) in self.0.iter_mut().zip(paths) {
            let is_guilty = is_only && !path.is_congested() && watch.proved_within(now, OVER_AFTER);
            let alarm = is_guilty.then_some(Alarm::StreamDropped { path: path.index });
            // A fade of the other streams puts the alarm off, but does not start its wait again.
            let (lost, sent) = watch.others;
            if !is_guilty || (lost < sent * OTHERS_LOSS && !watch.may_overflow()) {
                path.dropped_streams +=
                    u64::from(watch.alarm.update(now, (alarm, ALARM_AFTER), events));
            }
        }
    }

    pub fn note_footprint(&self, footprint: &mut Footprint) {
        footprint.add(&self.0[..]);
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
    /// The path's other packets since the dropping began: those that were lost, and all.
    others: (f64, f64),
    /// The same for the stream's own, if all that were queued are taken to be lost, and are left out.
    unqueued: (f64, f64),
    alarm: LastingAlarm,
}

/// The totals of one report.
#[derive(Clone, Copy)]
struct Reading {
    /// The stream's packets that it covers, those of them that were queued, and those that have arrived.
    covered: u16,
    queued: u16,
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
        // What an overloaded peer has dropped itself counts as arrived on the path, but for no stream.
        let lost = f64::from(lost).min(all_lost.max(0.0));
        let path_loss = all_lost / all.max(1.0);
        let others = (all - f64::from(covered)).max(0.0);
        if !self.proved_within(now, OVER_AFTER) {
            (self.others, self.unqueued) = Default::default();
        }
        self.others = (self.others.0 + all_lost - lost, self.others.1 + others);
        let queued = f64::from(after.queued.wrapping_sub(before.queued));
        self.unqueued.0 += lost - queued;
        self.unqueued.1 += f64::from(covered) - queued;
        let excess = lost - f64::from(covered) * (path_loss.max(0.0) + ALLOWANCE);
        let proof = PROOF_PACKETS + PROOF_BURSTS * burst;
        self.excess = (self.excess + excess).clamp(0.0, 2.0 * proof);
        if excess > 0.0 && self.excess >= proof {
            self.proved_at = Some(now);
        }
    }

    /// Whether a full queue would explain the stream's losses. A short one overflows with no sign of congestion.
    fn may_overflow(&self) -> bool {
        let (lost, sent) = self.unqueued;
        lost < sent * OTHERS_LOSS + PROOF_PACKETS
    }

    fn proved_within(&self, now: Time, time: TimeDelta) -> bool {
        self.proved_at.is_some_and(|at| now - at < time)
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    /// Whether 5 s of tallies prove anything. In each, the stream sends 50 of the path's 500 packets.
    fn is_proved(stream_arrived: u16, path_arrived: u64) -> bool {
        let mut watch = Watch::default();
        for tally in 0..20u16 {
            let count = u64::from(tally);
            let path = LossCounters {
                next: count * 500,
                arrived: count * path_arrived,
                ..Default::default()
            };
            // The counts wrap in the second tally.
            let total = |each: u16| each.wrapping_mul(tally).wrapping_sub(10);
            let reading =
                Reading { covered: total(50), queued: 0, arrived: total(stream_arrived), path };
            watch.add(Time::default(), reading, 1.0);
        }
        watch.proved_at.is_some()
    }

    #[test]
    fn a_stream_is_singled_out_only_by_losses_that_the_path_has_had() {
        assert!(is_proved(0, 450));
        assert!(!is_proved(25, 250), "all streams lose half");
        assert!(!is_proved(0, 500), "the peer's socket has overflowed");
    }

    #[test]
    fn counts_that_cannot_be_true_prove_nothing() {
        for stream_arrived in [51, 32_818, u16::MAX] {
            assert!(!is_proved(stream_arrived, 500) && !is_proved(stream_arrived, 1 << 56));
        }
    }
}
