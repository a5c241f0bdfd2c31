//! Holds data back, of any priority and under any policy, while the [predicted queue](hawser_schedule::estimate::bottleneck) would
//! make the peer report losses late.
//!
//! Any path may be the last one a moment later, so this applies to all. But until a link has been full, the model
//! understates its rate, and messages would be lost for nothing. So the configured rate is *trusted* where messages
//! need it and another path can carry the marks.

use hawser_schedule::PathState;
use hawser_schedule::congestion::{LEAST_SHARE, UNHINDERED_SHARE};
use hawser_schedule::estimate::DOWN_AFTER;
use hawser_wire::{Priority, TICK, Time, TimeDelta};

use super::Path;

/// How long after the deadline a packet may arrive, by the model. A loss must be reported within 100 ms. The rest is
/// for the wait for the next tick, for the mark's own time on a thin link, and for errors of the model.
const UNPROVEN_MARGIN: TimeDelta = TimeDelta::from_millis(35);
/// A link that has been full may well get slower, and gains nothing from a queue of late packets.
const FULL_MARGIN: TimeDelta = TimeDelta::from_millis(20);
/// On a thin link a late packet may also cost a mark its place in the queue. This leaves room only for the errors of the delay,
/// and for messages that are shorter than usual.
const THIN_MARGIN: TimeDelta = TimeDelta::from_millis(18);
/// Lower priorities leave this much of the queue to the highest, or a flood would hold that back too.
const URGENT_ROOM: TimeDelta = TimeDelta::from_millis(20);
/// Messages do not need a path while one quicker path has so many times their rate, and the path's.
/// A path of like size is there to take over, and the streams' rate is not yet known at their start.
const AMPLE_CAPACITY: f64 = 2.5;
/// Streams that take no more of a path than this leave it room for their bursts.
const AMPLE_ROOM_SHARE: f64 = 0.25;

#[derive(Clone, Copy, Debug, Default, PartialEq, Eq)]
enum Trust {
    /// Every other path is down, or too long for the marks. For a path that messages need, it is enough that they seem cut.
    #[default]
    Sole,
    /// It only adds redundancy.
    Spare,
    /// The quickest path is failing. This one is trusted unless it is still proving its rate.
    TakesOver,
    Needed,
}

#[derive(Debug, Default)]
pub struct QueueLimit {
    trust: Trust,
    /// What one copy of all streams takes on the wire, in bits a second.
    pub demand: f64,
    /// When the limit last held data back.
    reached_at: Option<Time>,
}

/// Decides which paths are trusted. `order` has their indices, quickest first.
pub fn assign_trust(now: Time, paths: &mut [Path], order: &[usize], reports_arrive: bool) {
    let is_covered = paths.iter().filter(|path| path.can_carry_marks()).count() > 1;
    let seems_cut =
        |it: &Path| reports_arrive && it.estimator.overdue_at().is_some_and(|at| at <= now);
    let answers = |it: &Path| usize::from(it.can_carry_marks() && !seems_cut(it));
    let answering: usize = paths.iter().map(answers).sum();
    let (mut quicker_rate, mut first_state) = (0.0, None);
    for &index in order {
        let path = &mut paths[index];
        let rate = path.controller.rates().data.0 as f64;
        path.queue_limit.trust = if !is_covered {
            Trust::Sole
        } else if quicker_rate <= path.queue_limit.demand.max(rate) * AMPLE_CAPACITY {
            if answering > answers(path) { Trust::Needed } else { Trust::Sole }
        } else if first_state == Some(PathState::Active) {
            Trust::Spare
        } else {
            Trust::TakesOver
        };
        let state = path.state();
        if state != PathState::Down {
            first_state.get_or_insert(state);
            quicker_rate = rate.max(quicker_rate);
        }
    }
}

impl Path {
    /// The earliest time for the next source or repair of this priority.
    pub fn data_at_for(&self, priority: Priority) -> Time {
        let most = self.longest_wait_for(priority);
        most.map_or(Time::default(), |most| self.estimator.bottleneck.data_at(most))
    }

    /// The bytes at which a run of this priority must end.
    pub(super) fn queue_room(&self, now: Time, priority: Priority) -> usize {
        let most = self.longest_wait_for(priority);
        most.map_or(usize::MAX, |most| self.estimator.bottleneck.room(now, most))
    }

    fn longest_wait_for(&self, priority: Priority) -> Option<TimeDelta> {
        let kept = if priority > self.limits.top_priority { URGENT_ROOM } else { TimeDelta::ZERO };
        self.limits.longest_wait.map(|most| most - kept)
    }

    /// How long data may wait in the queue, unless the path is trusted.
    pub(super) fn longest_wait(&self, now: Time) -> Option<TimeDelta> {
        let QueueLimit { trust, reached_at, .. } = self.queue_limit;
        let slack = self.estimator.max_delay() - self.least_delay();
        if self.estimator.bottleneck.was_full(now) {
            return Some(slack + FULL_MARGIN);
        }
        let most = slack + UNPROVEN_MARGIN;
        match trust {
            Trust::Needed => None,
            Trust::TakesOver if reached_at.is_none_or(|at| now - at >= DOWN_AFTER) => None,
            Trust::TakesOver | Trust::Spare => Some(most),
            Trust::Sole => {
                let feedback = self.estimator.min_rtt().unwrap_or_default() + TICK;
                Some(most.max(feedback.scaled(UNHINDERED_SHARE / LEAST_SHARE - 1.0)))
            }
        }
    }

    /// Call it after each run.
    pub(super) fn note_queue_limit(&mut self, now: Time) {
        if self.data_at_for(self.limits.top_priority) > now {
            self.queue_limit.reached_at = Some(now);
        }
    }

    /// The earliest time for the next control packet.
    pub fn control_at(&self) -> Time {
        self.pacing.control_at().max(self.estimator.bottleneck.control_at())
    }

    /// Whether one packet of this size is far too late on the two hops, even at the configured rate. It would only
    /// hold up the mark behind it.
    pub fn delays_marks(&self, packet_size: usize, max_delay: TimeDelta) -> bool {
        let delay = self.least_delay() + self.estimator.link_rate.time_for(packet_size) * 2;
        let is_thin = self.estimator.bottleneck.is_thin();
        delay > max_delay + if is_thin { THIN_MARGIN } else { UNPROVEN_MARGIN }
    }

    /// Whether one copy of all streams takes only a small part of its configured rate.
    pub fn is_lightly_used(&self) -> bool {
        self.queue_limit.demand <= self.estimator.link_rate.0 as f64 * AMPLE_ROOM_SHARE
    }

    fn can_carry_marks(&self) -> bool {
        self.state() != PathState::Down
            && self.least_delay() < self.estimator.max_delay() + UNPROVEN_MARGIN
    }
}
