//! Which whole connections a thread puts aside, when its time goes to connections that have no stream left to pause.
//!
//! They stand in the [order](super::order) of their streams. Each costs about the same, since its ticks are most of that.

use std::cmp::Reverse;

use hawser_plane::line::Load;
use hawser_proto::StreamRank;
use hawser_wire::{Time, TimeDelta};

use super::{ConnectionHandle, Endpoint};

/// Fewer connections fill no thread. If it is behind all the same, the cause is its host or other work.
const FEWEST: usize = 16;
/// Streams are paused first, until the connections that have none running take this share of the time.
const NOTHING_TO_PAUSE: f64 = 0.75;
/// If those with messages take less, the cause is others, such as idle ones after a stall.
const LEAST_SHARE: f64 = 1.0 / 3.0;
/// One step keeps at least the first share of the connections, and at most the second.
const STEPS: [f64; 2] = [0.25, 2.0];
/// A connection that wakes costs more at first. So room beyond this factor counts half.
const SURE_STEP: f64 = 1.1;
/// A thread that is far behind misses live peers too. So only one that has been missing for longer holds no place.
const DEAD_AFTER: TimeDelta = TimeDelta::from_secs(2);
/// A pause can still end a queue that is so much longer than the messages can afford.
const PAUSE_DRAINS: TimeDelta = TimeDelta::from_millis(250);
/// About the longest round trip.
const HEARD_WITHIN: TimeDelta = TimeDelta::from_millis(100);

#[derive(Default)]
pub(super) struct Aside {
    /// How many connections are.
    pub count: usize,
    /// When the peers will have heard of the last step, and the standing wait at that step.
    heard_at: Time,
    wait: TimeDelta,
}

impl Endpoint {
    /// Changes the connections that it carries, if the thread's load is to change by `factor`. Returns how many are aside.
    pub(super) fn place_connections(&mut self, factor: f64) -> usize {
        let (now, was_any_aside) = (self.clock, self.aside.count > 0);
        let factor = if self.has_run_away() { STEPS[0] } else { factor };
        let share = self.costs.share_of_slow_connections();
        let gives_up = factor < 1.0
            && self.costs.share_of_running() <= 1.0 - NOTHING_TO_PAUSE
            && (was_any_aside || share >= LEAST_SHARE)
            && self.is_losing_messages();
        if !gives_up && !was_any_aside {
            return 0;
        }
        let (mut carried, mut aside) = (Vec::new(), Vec::new());
        for handle in Vec::from_iter(self.slots.iter().map(|(slot, _)| ConnectionHandle(slot))) {
            let connection = &self.slots[handle.0].connection;
            match (connection.has_messages(now), connection.has_put_aside()) {
                (true, false) if connection.has_peer(now - DEAD_AFTER) => carried.push(handle),
                (true, true) => aside.push(handle),
                (false, true) => self.connection_mut(handle).put_aside(now, false),
                _ => {}
            }
        }
        let step = 1.0 + (factor - 1.0) / share.max(LEAST_SHARE);
        let step = step.min(step.midpoint(SURE_STEP)).clamp(STEPS[0], STEPS[1]);
        // Any measured room takes one more back. In longer turns a thread carries more than its busy share shows.
        let wanted = carried.len() as f64 * step;
        let wanted = (if gives_up { wanted } else { wanted.ceil() } as usize).max(FEWEST);
        // The peers hear of it after the next turn, which may be as long as this one.
        let heard_at = if gives_up { now + (now - self.turn_began) + HEARD_WITHIN } else { now };
        let moved = if gives_up && wanted < carried.len() {
            self.sort_by_rank(&mut carried);
            aside.extend(&carried[wanted..]);
            self.absence.skip_backlog(heard_at);
            carried.split_off(wanted)
        } else if factor > 1.0 && wanted > carried.len() {
            self.sort_by_rank(&mut aside);
            aside.drain(..aside.len().min(wanted - carried.len())).collect()
        } else {
            Vec::new()
        };
        if !moved.is_empty() {
            self.line.note_step(heard_at);
            (self.aside.heard_at, self.aside.wait) = (heard_at, self.line.load.wait);
            tracing::debug!(factor, share, wanted, aside = aside.len(), load = ?self.line.load, "put connections aside");
        }
        moved.into_iter().for_each(|it| self.connection_mut(it).put_aside(now, gives_up));
        aside.iter().for_each(|&it| self.note_strain(it, TimeDelta::ZERO));
        aside.len()
    }

    /// A queue that the messages can afford costs less than to give connections up. So does one that a pause is about to end.
    fn is_losing_messages(&self) -> bool {
        let Load { wait, peak, overflows, .. } = self.line.load;
        let may_yet_end = self.resting > 0 && self.aside.count == 0;
        let is_long =
            |slack| if may_yet_end { wait > slack + PAUSE_DRAINS } else { peak > slack / 2 };
        overflows || self.line.slack.is_some_and(is_long)
    }

    /// The line judges a step only when it has read what came before. Meanwhile peers that get no answer send ever more.
    fn has_run_away(&self) -> bool {
        let Aside { count, heard_at, wait } = self.aside;
        let longest = wait.max(self.line.usable_slack()).max(self.line.stall() * 2) * 2;
        count > 0 && self.clock > heard_at && self.line.load.wait > longest
    }

    fn sort_by_rank(&mut self, handles: &mut [ConnectionHandle]) {
        handles.sort_by_cached_key(|&handle| {
            let StreamRank { is_unwanted, importance, id, copy, .. } =
                self.slots[handle.0].connection.rank_as_a_whole();
            (is_unwanted, Reverse(importance), id, copy, handle)
        });
    }
}
