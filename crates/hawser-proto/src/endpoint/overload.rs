//! What a thread does when it has more work than time: it pauses some streams, to keep the others whole.
//!
//! A thread that serves everything too slowly serves nothing in time, and senders take its losses for
//! bad paths. So once it has been behind for a while, it pauses streams until it catches up, the
//! lowest priority first. A paused stream's sender only numbers its messages, so they are reported as
//! lost in time and cost little. Streams resume as the thread's [load](super::load) leaves room for them.
//!
//! Rates here are source packets a second. `journal/overload.md` has the measurements behind the constants.

use std::cmp::Reverse;

use super::load::{Load, MAX_WAIT, SLOW_WAIT, WATCH_FROM};
use super::{ConnectionHandle, Driver, Endpoint, Slot};
use crate::{Priority, Time, TimeDelta};

/// Streams are paused if the standing wait is growing, and would pass the limit within this time. A pause
/// at a receiver takes about that long to have its effect.
const FORECAST: TimeDelta = TimeDelta::from_millis(75);
/// It must have grown for so many intervals. The decoding after a cut of the quickest path raises it for two.
/// That is enough to pause streams of low priority.
const GROWS_FOR: u32 = 3;
/// The same while other programs have the thread's core. That is often over before a pause would have its effect.
const GROWS_WITHOUT_CORE: u32 = 4;
/// A shorter wait costs fewer messages than a pause would. The limit is [`MAX_WAIT`] instead if streams are paused
/// already, and [`SLOW_WAIT`] if some that run have low priority.
const WAIT_LIMIT: TimeDelta = TimeDelta::from_millis(25);
/// They are also paused once the thread has been behind for so many intervals.
const PAUSE_AFTER: u32 = 8;
/// Fewer packets than this fill no thread. If it is behind all the same, the cause is its host or other
/// work, and a pause would only lose more.
const MIN_FULL_RATE: f64 = 4_000.0;
/// Most of the cost of a slower stream is its control packets, which a pause does not stop.
const MIN_PAUSED_RATE: f64 = 100.0;
/// A pause has had its effect after so many intervals, since it takes a round trip.
const PAUSE_TAKES: u32 = 5;
/// The same for a resumption, which the sender notices only by the lack of Pause frames.
const RESUME_TAKES: u32 = 7;
/// How long a starved connection is given to catch up, before more of its streams are paused.
const CATCH_UP: TimeDelta = TimeDelta::from_millis(200);
/// A step pauses the share of the messages that the thread cannot keep up with, and this share of the rest,
/// so that it catches up. It never pauses more than the second figure.
const CATCH_UP_SHARE: f64 = 0.12;
const LARGEST_STEP: f64 = 0.6;
/// Streams resume until the thread is expected to be this busy.
const TARGET_LOAD: f64 = 0.93;
/// While a thread is full, it pauses more streams at this load, before it falls behind again. What a
/// stream costs rises for seconds after an overload, as its sender regains trust in its paths.
const MAX_LOAD: f64 = 0.98;
/// While streams are paused, turns begin no more often than this. With short turns a thread is always busy long
/// before it is full, because each turn has a fixed cost. Its load would then show no room to resume them.
const OVERLOADED_TURN: TimeDelta = TimeDelta::from_millis(4);
/// Below this load the fixed costs hide what a message costs, so the thread's capacity is not known.
const LOW_LOAD: f64 = 0.5;
/// Each step that pauses streams lowers the target load by the first figure, down to the second. It rises
/// again by the third in each second, so it is back within one.
const TARGET_FALL: f64 = 0.03;
const LOWEST_TARGET: f64 = 0.8;
const TARGET_RISE: f64 = 0.15;

/// The streams that one thread has paused.
#[derive(Default)]
pub(super) struct Overload {
    /// In the order in which they were paused.
    paused: Vec<Class>,
    /// The whole thread has been behind since there were last none. One costly connection is not enough.
    is_full: bool,
    /// How many intervals have passed since streams were last paused or resumed.
    unchanged_for: u32,
    /// The rate that would fill the thread.
    capacity: f64,
    /// How far below [`TARGET_LOAD`] the target is now.
    caution: f64,
    socket_size: Option<usize>,
}

/// The streams of one connection that have one priority, in both directions.
#[derive(Clone, Copy)]
struct Class {
    handle: ConnectionHandle,
    priority: Priority,
}

/// When a connection last had streams paused, and resumed.
#[derive(Default)]
pub(super) struct PauseTimes {
    paused: Option<Time>,
    resumed: Option<Time>,
}

impl Endpoint {
    /// Says how many bytes each path's socket holds, so that the endpoint never rests until one overflows.
    pub fn set_socket_size(&mut self, bytes: usize) {
        self.overload.socket_size = Some(bytes);
    }

    /// The earliest time for the next turn, whatever input comes, if there is such a limit now. It does not
    /// apply while there is input left to read, or while the endpoint [is behind](Self::is_behind).
    pub fn rests_until(&self) -> Option<Time> {
        let has_paused = self.overload.is_full && !self.overload.paused.is_empty();
        has_paused.then(|| self.turn_began + self.within_sockets(OVERLOADED_TURN))
    }

    /// Shortens a `rest` between two turns, so that no socket overflows in it.
    pub(super) fn within_sockets(&self, rest: TimeDelta) -> TimeDelta {
        // One of the sockets may get most of the bytes, and they come in bursts.
        let half_full = self.overload.socket_size.map(|it| it as f64 / 2.0 / self.load.byte_rate);
        rest.scaled(half_full.map_or(1.0, |it| (it / rest.as_secs_f64()).min(1.0)))
    }

    /// About how many connections have no streams paused.
    pub(super) fn unpaused_count(&self) -> usize {
        self.slots.len().saturating_sub(self.overload.paused.len())
    }

    /// Call it at the end of each turn.
    pub(super) fn watch_load(&mut self, driver: &mut impl Driver) {
        let Some(interval) = self.measure_turn(driver) else { return };
        let overload = &mut self.overload;
        overload.unchanged_for = overload.unchanged_for.saturating_add(1);
        overload.caution = (overload.caution - TARGET_RISE * interval.as_secs_f64()).max(0.0);
        overload.is_full &= !overload.paused.is_empty();
        // An endpoint that has time to spare does not visit its connections.
        if self.load.behind_for > 0
            || self.load.wait > WATCH_FROM
            || self.fair_queue.is_busy()
            || !overload.paused.is_empty()
        {
            tracing::trace!(load = ?self.load, "measured the load");
            self.measure_connections();
            self.pause_or_resume();
        }
    }

    fn pause_or_resume(&mut self) {
        let Load {
            busy, wait, growth, growing_for, behind_for, slow_for, unread, is_flooded, ..
        } = self.load;
        let running = self.running();
        let starved = self.starved(&running);
        let has_low = running.iter().any(|class| class.priority == Priority::Low);
        let limit = match (has_low, self.overload.is_full) {
            (true, _) => SLOW_WAIT,
            (false, true) => MAX_WAIT,
            (false, false) => WAIT_LIMIT,
        };
        let forecast = wait + FORECAST.scaled(growth) - FORECAST.scaled(-growth);
        let stays_behind = (behind_for >= PAUSE_AFTER && (forecast > MAX_WAIT || unread > 0.0))
            || (has_low && slow_for >= PAUSE_AFTER);
        let enough = GROWS_FOR - u32::from(has_low);
        let keeps_growing = forecast > limit
            && (growing_for.min(self.load.running_for) >= enough
                || growing_for >= GROWS_WITHOUT_CORE);
        let is_behind =
            (keeps_growing || stays_behind) && self.total_rate(&running) >= MIN_FULL_RATE;
        self.overload.is_full |= is_behind;
        let late = if is_behind { &running } else { &starved };
        // In a flood, pausing would only finish the attacker's work.
        let may_pause = self.overload.unchanged_for >= PAUSE_TAKES && !is_flooded;
        if may_pause && !late.is_empty() {
            let excess = growth.max(unread);
            let share = (excess + CATCH_UP_SHARE * (1.0 - excess)).min(LARGEST_STEP);
            let mut rate = share * self.total_rate(late);
            self.overload.lower_target();
            // On a full thread, a connection starves because of the others, so priority decides among all.
            let mut candidates = if self.overload.is_full { &running } else { late }.clone();
            // A step is a rough guess. While the wait costs no message, the next step can take the higher priorities.
            if is_behind && has_low && wait <= WAIT_LIMIT {
                candidates.retain(|class| class.priority == Priority::Low);
                // At the start, too small a step would let the wait grow until it costs the others messages.
                if self.overload.paused.is_empty() && candidates.len() < running.len() {
                    rate = self.total_rate(&candidates);
                }
            }
            self.pause(&candidates, rate, &running);
        } else if may_pause && self.overload.is_full && busy > MAX_LOAD {
            // Nothing is late yet, so a small step is enough. A larger one would make more streams take turns.
            let rate = (busy - TARGET_LOAD) * self.total_rate(&running);
            self.overload.lower_target();
            self.pause(&running, rate, &running);
        } else if self.overload.unchanged_for >= RESUME_TAKES && behind_for + slow_for == 0 {
            let running_rate = self.total_rate(&running);
            let room = self.overload.room(busy, running_rate);
            if self.resume(room) {
                return;
            }
            if busy <= LOW_LOAD && room > 0.0 && !self.overload.paused.is_empty() {
                // The figure may be from a time when the host was slow. It doubles until a stream fits.
                self.overload.capacity = (2.0 * self.overload.capacity).max(MIN_FULL_RATE);
            } else {
                self.make_room(room, &running);
            }
        }
    }

    /// The classes that are worth pausing and are not paused, connection by connection.
    fn running(&self) -> Vec<Class> {
        // Dead peers' messages are hardly sent. If they counted, a live peer would be paused in their place.
        let alive = self.slots.iter().filter(|(_, slot)| slot.connection.has_live_peer(self.clock));
        let classes = alive.flat_map(|(slot, Slot { connection, .. })| {
            let running = Priority::ALL.into_iter().filter(|&it| !connection.has_paused(it));
            running.map(move |priority| Class { handle: ConnectionHandle(slot), priority })
        });
        classes.filter(|&class| self.rate(class) >= MIN_PAUSED_RATE).collect()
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
            self.overload.unchanged_for = 0;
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
        self.slots[class.handle.0].load.rate(class.priority)
    }

    fn total_rate(&self, classes: &[Class]) -> f64 {
        classes.iter().map(|&class| self.rate(class)).sum()
    }
}

impl Overload {
    pub fn remove(&mut self, handle: ConnectionHandle) {
        self.paused.retain(|class| class.handle != handle);
    }

    pub fn is_full(&self) -> bool {
        self.is_full
    }

    fn target(&self) -> f64 {
        TARGET_LOAD - self.caution
    }

    fn lower_target(&mut self) {
        self.caution = (self.caution + TARGET_FALL).min(TARGET_LOAD - LOWEST_TARGET);
    }

    /// The rate that may be added to a thread that has caught up, and is so `busy` with `running_rate`.
    fn room(&mut self, busy: f64, running_rate: f64) -> f64 {
        if busy > LOW_LOAD {
            self.capacity = running_rate / busy;
        }
        // What fills a thread that has so few messages is not they, so a pause does not help it.
        (self.capacity * (self.target() - busy).max(0.0)).max(MIN_FULL_RATE - running_rate)
    }
}
