//! What a thread does when it has more work than time: it pauses some streams, to keep the others whole.
//!
//! A thread that serves everything too slowly serves nothing in time, and senders take its losses for
//! bad paths. So once it has been behind for a while, it pauses streams until it catches up, the
//! lowest priority first. A paused stream's sender only numbers its messages, so they are reported as
//! lost in time and cost little. Streams resume as the thread's [load](super::load) leaves room for them.
//!
//! Rates here are source packets a second. `journal/decisions/overload.md` has the measurements behind the constants.

mod rank;

use hawser_proto::for_worker::MIN_PAUSED_RATE;
use hawser_wire::{Priority, Time, TimeDelta};

use self::rank::Rank;
use super::feed::SENDERS_TURN;
use super::load::{Load, MAX_WAIT, SLOW_WAIT, STALL_LASTS, WATCH_FROM, intervals};
use super::{ConnectionHandle, Driver, Endpoint, Slot};

/// Streams are paused if the standing wait is growing, and would pass the limit within this time. A pause
/// at a receiver takes about that long to have its effect.
const FORECAST: TimeDelta = TimeDelta::from_millis(75);
/// It must have grown for so many intervals. The decoding after a cut of the quickest path raises it for two.
/// That is enough to pause streams of low priority.
const GROWS_FOR: u32 = 3;
/// The same while other programs have the thread's core. That is often over before a pause would have its effect,
/// unless streams are paused already.
const GROWS_WITHOUT_CORE: u32 = 4;
/// A shorter wait costs fewer messages than a pause would. The limit is [`MAX_WAIT`] instead if streams are paused
/// already, and [`SLOW_WAIT`] if some that run have low priority.
const WAIT_LIMIT: TimeDelta = TimeDelta::from_millis(25);
/// They are also paused once the thread has been behind for so many intervals.
const PAUSE_AFTER: u32 = 8;
/// Fewer packets than this fill no thread. If it is behind all the same, the cause is its host or other
/// work, and a pause would only lose more.
const MIN_FULL_RATE: f64 = 4_000.0;
/// A pause has had its effect after so many intervals, since it takes a round trip.
const PAUSE_TAKES: u32 = 5;
/// The same for a resumption, which the sender notices only by the lack of Pause frames.
const RESUME_TAKES: u32 = 7;
/// A received stream's repairs take longer still to reach their full rate. A thread waits for that once it has
/// resumed too much.
const CAREFUL_RESUME_TAKES: u32 = 16;
/// The load understates the room if most of it is fixed costs, as with short turns or many quiet connections. So
/// after so many intervals with no change, a thread tries one more class whatever its figures say.
const TRY_AFTER: u32 = 40;
/// That time doubles so often, if the class has to be paused again.
const MAX_DOUBLINGS: u32 = 3;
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
/// Both are lower by this much at a receiver that has resumed too much once. Its pauses take a round trip, in which
/// nearly all streams lose messages.
const RESERVE: f64 = 0.1;
/// It does so only while the paused streams have more than this share of the running ones' rate. With fewer, the
/// reserve itself may be all that keeps them paused.
const DEEP_SHARE: f64 = 0.25;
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
    /// Those that have had messages shed for want of time, in this interval.
    unfed: Vec<Class>,
    /// The whole thread has been behind since there were last none. One costly connection is not enough.
    is_full: bool,
    /// How many intervals have passed since streams were last paused or resumed.
    unchanged_for: u32,
    /// The rate that would fill the thread.
    capacity: f64,
    /// The most that a peer can send with high priority. See [`Endpoint::claim_limit`].
    claim_limit: f64,
    /// How far below [`TARGET_LOAD`] the target is now.
    caution: f64,
    /// Whether the last class was resumed only to try it, and how many such tries have failed in a row.
    is_trying: bool,
    failed_tries: u32,
    /// It sends most of the packets of the running classes.
    mostly_sends: bool,
    /// It has resumed streams since it became full, and it has fallen behind again after that.
    has_resumed: bool,
    has_relapsed: bool,
    /// See [`DEEP_SHARE`].
    is_deep: bool,
}

/// The streams of one connection that have one priority, in both directions.
#[derive(Clone, Copy, PartialEq, Eq)]
struct Class {
    handle: ConnectionHandle,
    priority: Priority,
}

/// When a connection last had streams paused, and resumed.
#[derive(Default)]
pub(super) struct PauseTimes {
    paused: Option<Time>,
    pub resumed: Option<Time>,
    /// Its streams of normal priority are among those that a full thread would pause last.
    is_kept: bool,
}

impl Endpoint {
    /// Says how many bytes each path's socket holds, so that the endpoint never rests until one overflows.
    pub fn set_socket_size(&mut self, bytes: usize) {
        self.gathering.socket_size = Some(bytes);
    }

    /// The earliest time for the next turn, whatever input comes, if there is such a limit now. It does not
    /// apply while there is input left to read, or while the endpoint is behind.
    pub fn rests_until(&self) -> Option<Time> {
        let has_paused = self.overload.is_full && !self.overload.paused.is_empty();
        let turn = if self.overload.mostly_sends { SENDERS_TURN } else { OVERLOADED_TURN };
        has_paused
            .then(|| self.turn_began + self.gathering.within_sockets(turn, self.load.byte_rate))
    }

    /// On a shared core, a thread also waits for its core between its turns. A sender that took that for spare time
    /// would resume far too much. It is known only while the thread rests, since it otherwise waits for input.
    pub(super) fn note_late_start(&mut self, now: Time) {
        if let Some(until) = self.rests_until().filter(|_| self.overload.mostly_sends) {
            self.meter.busy = self.meter.busy + (now - until.max(self.clock));
        }
    }

    /// About how many connections have their main streams running. One connection may have several classes paused.
    pub(super) fn unpaused_count(&self) -> usize {
        let paused = self.overload.paused.iter().filter(|class| class.priority == Priority::Normal);
        self.slots.len().saturating_sub(paused.count()).max(1)
    }

    /// Call it at the end of each turn.
    pub(super) fn watch_load(&mut self, driver: &mut impl Driver) {
        let Some(interval) = self.measure_turn(driver) else { return };
        let overload = &mut self.overload;
        overload.unchanged_for = overload.unchanged_for.saturating_add(intervals(interval));
        overload.caution = (overload.caution - TARGET_RISE * interval.as_secs_f64()).max(0.0);
        overload.is_full &= !overload.paused.is_empty();
        overload.has_resumed &= overload.is_full;
        overload.has_relapsed &= overload.is_full;
        if overload.paused.is_empty() && overload.unchanged_for >= TRY_AFTER {
            (overload.is_trying, overload.failed_tries) = (false, 0);
        }
        // An endpoint that has time to spare does not visit its connections.
        if self.load.behind_for > 0
            || self.load.wait > WATCH_FROM
            || self.fair_queue.is_busy()
            || !overload.paused.is_empty()
            || !overload.unfed.is_empty()
        {
            tracing::trace!(load = ?self.load, "measured the load");
            self.measure_connections();
            self.pause_or_resume();
            self.choose_kept();
        }
        // A pause has raised the alarm already.
        if self.load.strain.take_alarm() && self.overload.paused.is_empty() {
            let connections = self.slots.iter_mut().map(|(_, slot)| &mut slot.connection);
            connections
                .filter(|it| it.has_peer(self.turn_began))
                .for_each(|it| it.report_overload());
        }
    }

    fn pause_or_resume(&mut self) {
        let Load {
            busy, wait, growth, growing_for, behind_for, slow_for, unread, is_flooded, ..
        } = self.load;
        let running = self.running();
        self.overload.claim_limit = self.claim_limit(&running);
        let received =
            running.iter().map(|it| self.slots[it.handle.0].load.received_rate(it.priority));
        self.overload.mostly_sends = received.sum::<f64>() < self.total_rate(&running) / 2.0;
        self.overload.is_deep =
            self.total_rate(&self.overload.paused) > DEEP_SHARE * self.total_rate(&running);
        let starved = self.starved(&running);
        let has_low = running.iter().any(|class| class.priority == Priority::Low);
        let limit = match (has_low, self.overload.is_full) {
            (true, _) => SLOW_WAIT,
            (false, true) => MAX_WAIT,
            (false, false) => WAIT_LIMIT,
        };
        let forecast = wait + FORECAST.scaled(growth) - FORECAST.scaled(-growth);
        // The wait that a stall has left passes by itself, and sooner than a pause would. A sender's grows until each
        // stream has been fed, so that says nothing. If it is overloaded then, streams starve.
        let Overload { is_full, mostly_sends, .. } = self.overload;
        let may_pass = !is_full && !mostly_sends && behind_for < STALL_LASTS;
        let stall = if may_pass { self.load.stall.0 } else { TimeDelta::ZERO };
        let forecast = forecast - stall;
        let stays_behind = (behind_for >= PAUSE_AFTER
            && (forecast > MAX_WAIT || (unread > 0.0 && stall <= MAX_WAIT)))
            || (has_low && slow_for >= PAUSE_AFTER);
        let enough = GROWS_FOR - u32::from(has_low);
        let without_core = if self.overload.is_full { GROWS_FOR } else { GROWS_WITHOUT_CORE };
        let catches_up = !is_full && mostly_sends && self.load.unrecovered_stall() > SLOW_WAIT;
        let keeps_growing = !catches_up
            && forecast > limit
            && (growing_for.min(self.load.running_for) >= enough || growing_for >= without_core);
        let mut unfed = std::mem::take(&mut self.overload.unfed);
        // What has starved in a stall is no reason for a pause. It is shed, and so the thread catches up.
        let is_past_a_stall = mostly_sends && self.load.is_past_a_stall();
        if is_past_a_stall || (catches_up && behind_for == 0) {
            unfed.clear();
        }
        // Nor does a receiver pause while it lacks its core for a moment. It sheds meanwhile, so nothing urgent waits.
        let lacks_core = may_pass && self.load.running_for < GROWS_FOR.min(behind_for);
        // What it sheds to work off a stall counts as growth, which would pause a large share of the streams. A full
        // thread still takes its smallest step. It may have resumed too much, and then no stream would stay whole.
        let recovers = !mostly_sends && self.load.recovery.is_on();
        let is_behind =
            (((keeps_growing || stays_behind) && !lacks_core && (is_full || !recovers))
                || !unfed.is_empty())
                && self.total_rate(&running) >= MIN_FULL_RATE;
        self.overload.is_full |= is_behind;
        self.overload.has_relapsed |= is_behind && self.overload.has_resumed;
        let late = if is_behind { &running } else { &starved };
        // In a flood, pausing would only finish the attacker's work.
        let may_pause = self.overload.unchanged_for >= PAUSE_TAKES && !is_flooded;
        if is_behind && !unfed.is_empty() && !is_flooded {
            self.pause_unfed(unfed, &running);
        } else if may_pause && !late.is_empty() {
            let excess = if recovers { 0.0 } else { growth.max(unread) };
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
        } else if may_pause
            && self.overload.is_full
            && busy > MAX_LOAD - self.overload.reserve()
            && !is_past_a_stall
            && !recovers
        {
            // Nothing is late yet, so a small step is enough. A larger one would make more streams take turns.
            let rate = (busy - TARGET_LOAD + self.overload.reserve()) * self.total_rate(&running);
            self.overload.lower_target();
            self.pause(&running, rate, &running);
        } else if self.overload.unchanged_for >= self.overload.resume_takes(busy)
            && behind_for + slow_for == 0
        {
            let running_rate = self.total_rate(&running);
            let room = self.overload.room(busy, running_rate);
            if self.resume(room) || self.try_one_more() {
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
        let alive = self.slots.iter().filter(|(_, slot)| slot.connection.has_peer(self.turn_began));
        let classes = alive.flat_map(|(slot, Slot { connection, .. })| {
            let running = Priority::ALL.into_iter().filter(|&it| !connection.has_paused(it));
            running.map(move |priority| Class { handle: ConnectionHandle(slot), priority })
        });
        classes.filter(|&class| self.rate(class) >= MIN_PAUSED_RATE as f64).collect()
    }

    /// The classes of the starved connections. High priority is paused only if the whole thread is behind.
    fn starved(&self, running: &[Class]) -> Vec<Class> {
        let is_starved = |class: &Class| {
            let Slot { load, pause_times, .. } = &self.slots[class.handle.0];
            self.rank(*class) != Rank::High
                && load.is_starved()
                && pause_times.paused.is_none_or(|at| self.clock - at > CATCH_UP)
        };
        running.iter().copied().filter(is_starved).collect()
    }

    /// Pauses the classes that have starved, and all of lower priority. That needs no guess, and their rates would be
    /// no guide, since their messages have not been counted. But high priority first gets the others' time.
    fn pause_unfed(&mut self, mut unfed: Vec<Class>, running: &[Class]) {
        let highest = unfed.iter().map(|class| class.priority).min();
        let lower = running.iter().filter(|it| Some(it.priority) > highest && !unfed.contains(it));
        unfed.extend(Vec::from_iter(lower.copied()));
        if unfed.iter().any(|class| class.priority != Priority::High) {
            unfed.retain(|class| class.priority != Priority::High);
        }
        let kept = running.iter().filter(|class| !unfed.contains(class));
        let all = Vec::from_iter(kept.chain(&unfed).copied());
        self.overload.lower_target();
        self.pause(&unfed, f64::INFINITY, &all);
    }

    /// Pauses at least `rate` of the `candidates`, but never the last class that is `running`. Within a
    /// priority, those that were resumed last go first, so that the others stay whole.
    fn pause(&mut self, candidates: &[Class], mut rate: f64, running: &[Class]) {
        let candidates = self.in_order_of_pausing(candidates.to_vec());
        (self.overload.capacity, self.overload.unchanged_for) = (self.total_rate(running), 0);
        self.overload.failed_tries += u32::from(std::mem::take(&mut self.overload.is_trying));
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
        let highest = self.overload.paused.iter().map(|&class| self.rank(class)).min();
        let mut rate = 0.0;
        for index in (0..before).rev() {
            let class = self.overload.paused[index];
            // The room is an underestimate, since the paused streams are part of the load.
            if Some(self.rank(class)) == highest && rate + self.rate(class) / 2.0 <= room {
                rate += self.rate(class);
                self.overload.paused.remove(index);
                self.slots[class.handle.0].pause_times.resumed = Some(self.clock);
                self.apply_pauses(class.handle);
            }
        }
        let paused = self.overload.paused.len();
        if paused < before {
            self.overload.unchanged_for = 0;
            self.overload.has_resumed = true;
            tracing::debug!(paused, "resumed streams");
        }
        paused < before
    }

    /// Resumes the smallest class of the highest paused priority, if it is time to. Returns whether it has.
    fn try_one_more(&mut self) -> bool {
        let Overload { ref paused, is_full, unchanged_for, failed_tries, .. } = self.overload;
        let seems_full = is_full && self.load.busy >= LOWEST_TARGET;
        let doublings = if seems_full { MAX_DOUBLINGS } else { failed_tries.min(MAX_DOUBLINGS) };
        let next = paused.iter().min_by_key(|&&it| (self.rank(it), self.rate(it) as u64));
        let Some(&class) = next.filter(|_| unchanged_for >= TRY_AFTER << doublings) else {
            return false;
        };
        if std::mem::replace(&mut self.overload.is_trying, true) {
            self.overload.failed_tries = 0;
        }
        self.resume(self.rate(class) / 2.0)
    }

    /// Pauses streams of low priority, if one of higher priority would then fit. A starved connection
    /// may have had that one paused while theirs went on.
    fn make_room(&mut self, room: f64, running: &[Class]) {
        let paused = self.overload.paused.iter().rev();
        let Some(&class) = paused.min_by_key(|&&class| self.rank(class)) else { return };
        let lower =
            Vec::from_iter(running.iter().copied().filter(|&it| self.rank(it) > self.rank(class)));
        let lacking = self.rate(class) - room;
        if !lower.is_empty() && lacking <= self.total_rate(&lower) {
            self.pause(&lower, lacking, running);
        }
    }

    /// Tells a connection the highest of its priorities that is paused. The lower ones are then too.
    fn apply_pauses(&mut self, handle: ConnectionHandle) {
        let own = self.overload.paused.iter().filter(|class| class.handle == handle);
        let highest = own.map(|class| class.priority).min();
        let now = self.clock;
        self.connection_mut(handle).pause_from(now, highest);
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
        self.unfed.retain(|class| class.handle != handle);
    }

    pub fn note_starved(&mut self, handle: ConnectionHandle, priority: Priority) {
        let class = Class { handle, priority };
        if !self.unfed.contains(&class) && !self.paused.contains(&class) {
            self.unfed.push(class);
        }
    }

    pub fn is_full(&self) -> bool {
        self.is_full
    }

    /// For how many intervals after a change a thread that is so `busy` resumes nothing more.
    fn resume_takes(&self, busy: f64) -> u32 {
        let is_careful = self.has_relapsed && !self.mostly_sends && busy > LOW_LOAD;
        if is_careful { CAREFUL_RESUME_TAKES } else { RESUME_TAKES }
    }

    fn target(&self) -> f64 {
        TARGET_LOAD - self.caution - self.reserve()
    }

    fn reserve(&self) -> f64 {
        if self.has_relapsed && self.is_deep && !self.mostly_sends { RESERVE } else { 0.0 }
    }

    fn lower_target(&mut self) {
        self.caution = (self.caution + TARGET_FALL).min(TARGET_LOAD - LOWEST_TARGET);
    }

    /// The rate that may be added to a thread that has caught up, and is so `busy` with `running_rate`.
    fn room(&mut self, busy: f64, running_rate: f64) -> f64 {
        if busy > LOW_LOAD {
            self.capacity = running_rate / busy;
        } else if self.mostly_sends && busy > 0.0 {
            // The figure may be from a time when it had only a part of its core.
            self.capacity = self.capacity.max(running_rate / busy);
        }
        // What fills a thread that has so few messages is not they, so a pause does not help it.
        (self.capacity * (self.target() - busy).max(0.0)).max(MIN_FULL_RATE - running_rate)
    }
}

#[cfg(test)]
mod tests {
    use hawser_proto::testing::example_config;
    use hawser_wire::Role;

    use super::*;

    /// After how many intervals a thread tries its paused class each time, if it must always pause it again.
    fn waits_before_tries(is_full: bool, busy: f64) -> [u32; 5] {
        let mut endpoint = Endpoint::default();
        let config = example_config(Role::Responder);
        let handle = endpoint.add(Time::default(), config, &[0, 1], [0; 32]);
        let running = [Priority::Low, Priority::High].map(|priority| Class { handle, priority });
        (endpoint.overload.is_full, endpoint.load.busy) = (is_full, busy);
        [(); 5].map(|()| {
            endpoint.pause(&running, 0.0, &running);
            let is_tried = |&intervals: &u32| {
                endpoint.overload.unchanged_for = intervals;
                endpoint.try_one_more()
            };
            (0..1_000).find(is_tried).expect("it stays paused")
        })
    }

    #[test]
    fn a_connection_whose_upload_is_paused_still_shares_the_thread() {
        let mut endpoint = Endpoint::default();
        for id in 0..3 {
            let config = example_config(Role::Responder);
            let config =
                hawser_proto::ConnectionConfig { id: hawser_wire::ConnectionId(id), ..config };
            let handle = endpoint.add(Time::default(), config, &[0, 1], [0; 32]);
            endpoint.overload.paused.push(Class { handle, priority: Priority::Low });
        }
        let video = Class { handle: ConnectionHandle(0), priority: Priority::Normal };
        endpoint.overload.paused.push(video);
        assert_eq!(endpoint.unpaused_count(), 2);
    }

    #[test]
    fn each_try_that_fails_doubles_the_wait_for_the_next_up_to_eight_seconds() {
        assert_eq!(waits_before_tries(true, 0.7), [40, 80, 160, 320, 320]);
        assert_eq!(waits_before_tries(false, 1.0), [40, 80, 160, 320, 320]);
    }

    #[test]
    fn a_thread_that_seems_full_still_tries_every_eight_seconds() {
        assert_eq!(waits_before_tries(true, 1.0), [320; 5]);
    }

    #[test]
    fn a_sender_that_rests_is_busy_while_it_waits_for_its_core() {
        let mut endpoint = Endpoint::default();
        endpoint
            .overload
            .paused
            .push(Class { handle: ConnectionHandle(0), priority: Priority::Low });
        (endpoint.overload.is_full, endpoint.overload.mostly_sends) = (true, true);
        let late = TimeDelta::from_millis(9);
        endpoint.begin_turn(endpoint.rests_until().unwrap() + late);
        endpoint.begin_turn(endpoint.rests_until().unwrap());
        assert_eq!(endpoint.meter.busy, late);
    }

    #[test]
    fn a_sender_that_has_its_core_again_resumes_as_much_as_its_load_shows_room_for() {
        let mut overload =
            Overload { capacity: 5_000.0, mostly_sends: true, ..Overload::default() };
        assert!(overload.room(0.3, 6_000.0) > 12_000.0);
    }

    #[test]
    fn a_receiver_that_has_relapsed_leaves_more_room() {
        let room = |has_relapsed, mostly_sends| {
            Overload { has_relapsed, mostly_sends, is_deep: true, ..Overload::default() }
                .room(0.85, 50_000.0)
        };
        assert!(room(true, false) == 0.0 && room(false, false) > 0.0 && room(true, true) > 0.0);
    }

    #[test]
    fn only_a_busy_receiver_that_has_relapsed_resumes_more_slowly() {
        let takes = |has_relapsed, mostly_sends, busy| {
            Overload { has_relapsed, mostly_sends, ..Overload::default() }.resume_takes(busy)
        };
        assert_eq!(takes(true, false, 0.8), CAREFUL_RESUME_TAKES);
        let others = [takes(false, false, 0.8), takes(true, true, 0.8), takes(true, false, 0.4)];
        assert_eq!(others, [RESUME_TAKES; 3]);
    }
}
