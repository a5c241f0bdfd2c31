//! What a thread does when it has more work than time: it pauses some streams, to keep the others whole.
//!
//! A thread that serves everything too slowly serves nothing in time, and senders take its losses for
//! bad paths. So once it has been behind for a while, it pauses streams until it catches up, the
//! lowest priority first. A paused stream's sender only numbers its messages, so they are reported as
//! lost in time and cost little. Streams resume as the thread's [load](super::load) leaves room for them.
//!
//! Rates here are messages a second. `journal/overload.md` has the measurements behind the constants.

use std::cmp::Reverse;

use super::load::Load;
use super::{ConnectionHandle, Endpoint, Slot};
use crate::{Priority, Time, TimeDelta};

/// Streams are paused once the thread has been behind for so many intervals.
const PAUSE_AFTER: u32 = 4;
/// Fewer messages than this fill no thread. If it is behind all the same, the cause is its host or other
/// work, and a pause would only lose more.
const MIN_FULL_RATE: f64 = 4_000.0;
/// A pause has had its effect after so many intervals, since it takes a round trip.
const PAUSE_TAKES: u32 = 3;
/// The same for a resumption, which the sender notices only by the lack of Pause frames.
const RESUME_TAKES: u32 = 4;
/// How long a starved connection is given to catch up, before more of its streams are paused.
const CATCH_UP: TimeDelta = TimeDelta::from_millis(200);
/// The share of the messages that the first step pauses. Each step doubles it, up to the second figure.
/// A step is larger if the thread leaves more of its packets unread, up to the third.
const FIRST_STEP: f64 = 1.0 / 8.0;
const LARGEST_DOUBLED_STEP: f64 = 1.0 / 3.0;
const LARGEST_STEP: f64 = 1.0 / 2.0;
/// Streams resume until the thread is expected to be this busy.
const TARGET_LOAD: f64 = 0.93;
/// While a thread is full, it pauses more streams at this load, before it falls behind again. What a
/// stream costs rises for seconds after an overload, as its sender regains trust in its paths.
const MAX_LOAD: f64 = 0.99;
/// While streams are paused, turns begin no more often than this. With short turns a thread is always busy long
/// before it is full, because each turn has a fixed cost. Its load would then show no room to resume them.
const OVERLOADED_TURN: TimeDelta = TimeDelta::from_millis(4);
/// Below this load the fixed costs hide what a message costs, so the thread's capacity is not known.
const LOW_LOAD: f64 = 0.5;
/// A resumption has failed if the thread falls behind within this time. The next then needs a load that
/// is lower by the margin, and that limit rises again by so much in each second.
const TRIAL: TimeDelta = TimeDelta::from_millis(1_000);
const RETRY_MARGIN: f64 = 0.05;
const RETRY_RISE: f64 = 0.025;

/// The streams that one thread has paused.
#[derive(Default)]
pub(super) struct Overload {
    /// In the order in which they were paused.
    paused: Vec<Class>,
    /// The whole thread has been behind since there were last none. One costly connection is not enough.
    is_full: bool,
    /// How many intervals have passed since streams were last paused or resumed.
    unchanged_for: u32,
    /// The share of the messages that the last step paused, or zero if the thread has caught up since.
    step: f64,
    /// The rate that would fill the thread.
    capacity: f64,
    last_resumption: Option<Resumption>,
    /// How far below [`TARGET_LOAD`] the load must be for streams to resume.
    caution: f64,
}

/// The streams of one connection that have one priority, in both directions.
#[derive(Clone, Copy)]
struct Class {
    handle: ConnectionHandle,
    priority: Priority,
}

#[derive(Clone, Copy)]
struct Resumption {
    at: Time,
    /// The thread's load before it, and the rate that it added.
    busy: f64,
    rate: f64,
}

/// When a connection last had streams paused, and resumed.
#[derive(Default)]
pub(super) struct PauseTimes {
    paused: Option<Time>,
    resumed: Option<Time>,
}

impl Endpoint {
    /// The earliest time for the next turn, whatever input comes, if there is such a limit now. It does not
    /// apply while there is input left to read, or while the endpoint [is behind](Self::is_behind).
    pub fn rests_until(&self) -> Option<Time> {
        let has_paused = self.overload.is_full && !self.overload.paused.is_empty();
        has_paused.then_some(self.turn_began + OVERLOADED_TURN)
    }

    /// Call it at the end of each turn.
    pub(super) fn watch_load(&mut self) {
        let Some(interval) = self.measure_turn() else { return };
        let overload = &mut self.overload;
        overload.unchanged_for = overload.unchanged_for.saturating_add(1);
        overload.caution = (overload.caution - RETRY_RISE * interval.as_secs_f64()).max(0.0);
        overload.is_full &= !overload.paused.is_empty();
        // An endpoint that has time to spare does not visit its connections.
        if self.load.behind_for > 0
            || self.load.slow_for > 0
            || self.fair_queue.is_busy()
            || !overload.paused.is_empty()
        {
            tracing::trace!(load = ?self.load, "measured the load");
            self.measure_connections();
            self.pause_or_resume();
        }
    }

    fn pause_or_resume(&mut self) {
        let Load { busy, behind_for, slow_for, unread, is_flooded } = self.load;
        let running = self.running();
        let starved = self.starved(&running);
        let has_low = running.iter().any(|class| class.priority == Priority::Low);
        let is_behind = (behind_for >= PAUSE_AFTER
            || (has_low && slow_for >= PAUSE_AFTER)
            || is_widespread(&starved, &running))
            && self.total_rate(&running) >= MIN_FULL_RATE;
        self.overload.is_full |= is_behind;
        let late = if is_behind { &running } else { &starved };
        // In a flood, pausing would only finish the attacker's work.
        let may_pause = self.overload.unchanged_for >= PAUSE_TAKES && !is_flooded;
        if may_pause && !late.is_empty() {
            let late_rate = self.total_rate(late);
            let rate = self.overload.next_step(self.clock, late_rate, unread);
            // On a full thread, a connection starves because of the others, so priority decides among all.
            self.pause(if self.overload.is_full { &running } else { late }, rate, &running);
        } else if may_pause && self.overload.is_full && busy > MAX_LOAD {
            self.pause(&running, (busy - TARGET_LOAD) * self.total_rate(&running), &running);
        } else if self.overload.unchanged_for >= RESUME_TAKES && behind_for == 0 {
            let running_rate = self.total_rate(&running);
            let room = self.overload.room(busy, running_rate);
            if self.resume(room) {
                return;
            }
            if busy <= LOW_LOAD && room > 0.0 && !self.overload.paused.is_empty() {
                // The figure may be from a time when the host was slow. It doubles until a stream fits.
                self.overload.capacity *= 2.0;
            } else {
                self.make_room(room, &running);
            }
        }
    }

    /// The classes that have messages and are not paused, connection by connection.
    fn running(&self) -> Vec<Class> {
        // Dead peers' messages are hardly sent. If they counted, a live peer would be paused in their place.
        let alive = self.slots.iter().filter(|(_, slot)| slot.connection.has_live_peer(self.clock));
        let classes = alive.flat_map(|(slot, Slot { connection, .. })| {
            let running = Priority::ALL.into_iter().filter(|&it| !connection.has_paused(it));
            running.map(move |priority| Class { handle: ConnectionHandle(slot), priority })
        });
        classes.filter(|&class| self.rate(class) >= 1.0).collect()
    }

    /// The classes of the starved connections. High priority is paused only if the whole thread is behind.
    fn starved(&self, running: &[Class]) -> Vec<Class> {
        let is_starved = |class: &Class| {
            let Slot { load, pause_times, .. } = &self.slots[class.handle.0];
            class.priority != Priority::High
                && load.is_starved()
                && pause_times.paused.is_none_or(|at| self.clock - at > CATCH_UP)
        };
        running.iter().copied().filter(is_starved).collect()
    }

    /// Pauses at least `rate` of the `candidates`, but never the last class that is `running`. Within a
    /// priority, those that were resumed last go first, so that the others stay whole.
    fn pause(&mut self, candidates: &[Class], mut rate: f64, running: &[Class]) {
        let mut candidates = candidates.to_vec();
        candidates.sort_by_key(|&class| {
            let Slot { load, pause_times, .. } = &self.slots[class.handle.0];
            Reverse((
                class.priority,
                pause_times.resumed,
                load.is_starved(),
                self.rate(class) as u64,
            ))
        });
        (self.overload.capacity, self.overload.unchanged_for) = (self.total_rate(running), 0);
        for class in candidates.into_iter().take(running.len().saturating_sub(1)) {
            self.overload.paused.push(class);
            self.slots[class.handle.0].pause_times.paused = Some(self.clock);
            self.apply_pauses(class.handle);
            rate -= self.rate(class);
            if rate <= 0.0 {
                break;
            }
        }
        tracing::debug!(paused = self.overload.paused.len(), "paused streams");
    }

    /// Resumes the classes of the highest paused priority that fit into `room`. Returns whether any did.
    fn resume(&mut self, room: f64) -> bool {
        let before = self.overload.paused.len();
        let highest = self.overload.paused.iter().map(|class| class.priority).min();
        let mut rate = 0.0;
        for index in (0..before).rev() {
            let class = self.overload.paused[index];
            // The room is an underestimate, since the paused streams are part of the load.
            if Some(class.priority) == highest && rate + self.rate(class) / 2.0 <= room {
                rate += self.rate(class);
                self.overload.paused.remove(index);
                self.slots[class.handle.0].pause_times.resumed = Some(self.clock);
                self.apply_pauses(class.handle);
            }
        }
        let paused = self.overload.paused.len();
        if paused < before {
            let resumption = Resumption { at: self.clock, busy: self.load.busy, rate };
            (self.overload.last_resumption, self.overload.unchanged_for) = (Some(resumption), 0);
            tracing::debug!(paused, "resumed streams");
        }
        paused < before
    }

    /// Pauses streams of low priority, if one of higher priority would then fit. A starved connection
    /// may have had that one paused while theirs went on.
    fn make_room(&mut self, room: f64, running: &[Class]) {
        let paused = self.overload.paused.iter().rev();
        let Some(&class) = paused.min_by_key(|class| class.priority) else { return };
        let lower =
            Vec::from_iter(running.iter().copied().filter(|it| it.priority > class.priority));
        let lacking = self.rate(class) - room;
        if !lower.is_empty() && lacking <= self.total_rate(&lower) {
            self.pause(&lower, lacking, running);
        }
    }

    /// Tells a connection the highest of its priorities that is paused. The lower ones are then too.
    fn apply_pauses(&mut self, handle: ConnectionHandle) {
        let own = self.overload.paused.iter().filter(|class| class.handle == handle);
        let highest = own.map(|class| class.priority).min();
        self.connection_mut(handle).pause_from(highest);
    }

    fn rate(&self, class: Class) -> f64 {
        self.slots[class.handle.0].load.rates[class.priority as usize]
    }

    fn total_rate(&self, classes: &[Class]) -> f64 {
        classes.iter().map(|&class| self.rate(class)).sum()
    }
}

/// Whether so many connections are `starved` that the thread is full. A few may only be costly, or hostile.
fn is_widespread(starved: &[Class], running: &[Class]) -> bool {
    let connections = |classes: &[Class]| classes.chunk_by(|a, b| a.handle == b.handle).count();
    connections(starved) > (connections(running) / 4).max(2)
}

impl Overload {
    pub fn remove(&mut self, handle: ConnectionHandle) {
        self.paused.retain(|class| class.handle != handle);
    }

    /// The rate to pause next, of the `late_rate`. The first step after a resumption only takes that back.
    fn next_step(&mut self, now: Time, late_rate: f64, unread: f64) -> f64 {
        if let Some(failed) = self.last_resumption.take().filter(|it| now - it.at < TRIAL) {
            self.caution = TARGET_LOAD - failed.busy + RETRY_MARGIN;
            return failed.rate;
        }
        self.step = (2.0 * self.step).clamp(FIRST_STEP, LARGEST_DOUBLED_STEP);
        self.step.max(unread).min(LARGEST_STEP) * late_rate
    }

    /// The rate that may be added to a thread that has caught up, and is so `busy` with `running_rate`.
    fn room(&mut self, busy: f64, running_rate: f64) -> f64 {
        self.step = 0.0;
        if busy > LOW_LOAD {
            self.capacity = running_rate / busy;
        }
        if busy <= TARGET_LOAD - self.caution { self.capacity * (TARGET_LOAD - busy) } else { 0.0 }
    }
}
