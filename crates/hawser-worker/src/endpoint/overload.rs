//! How an endpoint follows its [line](hawser_plane::line): it measures its streams, pauses those behind the line, and
//! raises the alarm.
//!
//! A paused stream's sender only numbers its messages, so they are reported as lost in time and cost little.

use hawser_plane::line::{FRONT, Worked};
use hawser_proto::for_worker::Place;
use hawser_wire::{Priority, Time, TimeDelta};

use super::load::WATCH_FROM;
use super::order::Entry;
use super::{ConnectionHandle, Driver, Endpoint, Slot};

/// While streams are paused, a turn lasts at least one part in this many of the slack. With short turns a thread is always busy long
/// before it is full, because each turn has a fixed cost. Its load would then show no room to resume them.
const TURN_PARTS: u64 = 10;
/// Fixed costs can hide room. So for each such time in which the line has stood, the measured room counts once more.
const DOUBT_LASTS: TimeDelta = TimeDelta::from_secs(10);
/// The connections that run are taken to have at least this share of the thread's time.
const LEAST_RUNNING: f64 = 0.25;
/// The first step keeps at least this share of the running rate, and a later one the second.
const LEAST_KEPT: [f64; 2] = [0.25, 0.4];
/// A pause saves at most this share of a connection's time. Its commands and its control packets go on.
const SAVED_BY_A_PAUSE: f64 = 0.85;
/// A connection raises the alarm once it has lost input for so long, with no break of the second length.
const ALARM_AFTER: TimeDelta = TimeDelta::from_millis(500);
const BREAK: TimeDelta = TimeDelta::from_millis(200);
/// A relapse within this time of the last report is reported only if it outlasts that.
const REPORT_GAP: TimeDelta = TimeDelta::from_millis(10_000);
/// While deliveries are behind, the connections at the front get this long for theirs in each slice.
const HEAD_START: TimeDelta = TimeDelta::from_millis(1);

/// A thread that is this busy is *starved* while some of its input waits this long.
const STARVED_BUSY: f64 = 0.98;
const STARVED_WAIT: TimeDelta = TimeDelta::from_millis(25);

/// The time in which a connection has suffered for want of its thread.
#[derive(Default)]
pub(super) struct Strain {
    since: Time,
    last: Time,
    has_raised_alarm: bool,
    reported_at: Option<Time>,
}

/// What the steps of the line go by.
#[derive(Default)]
pub(super) struct Costs {
    /// The time that the connections have lately taken, in seconds: those with no stream in front of the line, and the others.
    used: [f64; 2],
    /// The part of the first that went to connections with messages.
    slow: f64,
    moved_at: Time,
}

impl Costs {
    pub fn share_of_running(&self) -> f64 {
        self.used[1] / (self.used[0] + self.used[1])
    }

    pub fn share_of_slow_connections(&self) -> f64 {
        self.slow / (self.used[0] + self.used[1])
    }
}

/// The time for which some connection's alarm has stood.
#[derive(Default)]
pub(super) struct AlarmTime {
    total: TimeDelta,
    /// The total includes the time up to this.
    until: Time,
}

impl Endpoint {
    /// For how long the alarm `overloaded` has stood for some connection. It is raised only once, so this shows that it lasts.
    pub fn overloaded_for(&self) -> TimeDelta {
        self.alarm_time.total
    }

    /// Says how many bytes each path's socket holds, so that the endpoint never rests until one overflows.
    pub fn set_socket_size(&mut self, bytes: usize) {
        self.gathering.socket_size = Some(bytes);
    }

    /// The earliest time for the next turn while streams are paused, unless work is left.
    pub(super) fn rests_until(&self) -> Option<Time> {
        let turn = || self.gathering.within_sockets(self.full_turn(), self.meter.byte_rate);
        self.line.is_drawn.then(|| self.turn_began + turn())
    }

    fn full_turn(&self) -> TimeDelta {
        self.line.usable_slack() / TURN_PARTS
    }

    /// Call it at the end of each turn.
    pub(super) fn follow_line(&mut self, driver: &mut impl Driver) {
        let length = self.clock - self.turn_began;
        self.reads.unread_from().into_iter().for_each(|at| self.line.note_wait(self.clock - at));
        let has_queue =
            self.reads.unread_from().is_some() || !self.feeds.is_empty() || self.defers_most();
        let worked = Worked {
            until: self.clock,
            busy: self.meter.end_turn(length),
            may_rest: !has_queue && length < self.full_turn(),
        };
        let steps = self.line.inputs.honest;
        let Some(factor) = self.line.end_turn(worked, || driver.run_time()) else { return };
        self.meter.end_window(self.clock, steps, self.slots.len());
        let half = self.line.usable_slack() / 2;
        self.line.socket_time = Some(self.gathering.within_sockets(half, self.meter.byte_rate) * 2);
        // An endpoint that has time to spare does not visit its connections.
        let load = self.line.load;
        if load.is_behind
            || load.wait > WATCH_FROM
            || self.line.is_drawn
            || self.fair_queue.is_busy()
        {
            self.measure_streams();
            // Connections are the last to go, and so the first to come back.
            let for_streams = if self.aside.count > 0 { factor.min(1.0) } else { factor };
            self.place_streams(self.step(for_streams));
            self.aside.count = self.place_connections(factor);
            self.line.is_drawn |= self.aside.count > 0;
        }
        // It has nothing to pause, or so little of its core that it catches up only just before it loses that again.
        let is_starved = load.busy >= STARVED_BUSY && load.peak > STARVED_WAIT && !load.is_flooded;
        if (factor < 1.0 || is_starved) && !self.line.is_drawn {
            let alive = self.slots.iter().filter(|(_, it)| it.connection.has_peer(self.turn_began));
            for handle in Vec::from_iter(alive.map(|(slot, _)| ConnectionHandle(slot))) {
                self.note_strain(handle, if factor < 1.0 { TimeDelta::ZERO } else { ALARM_AFTER });
            }
        }
    }

    /// Short messages cost far more to deliver than to take in, so their queue stands in the streams.
    pub(super) fn measure_deliveries(&mut self) {
        let deferred = self.fair_queue.deferred().take_while(|_| self.defers_most());
        let waits = deferred.map(|it| self.connection(it).delivery_wait(self.clock));
        self.delivery_wait = waits.max().unwrap_or_default();
        if self.delivery_wait > TimeDelta::ZERO {
            self.line.note_wait(self.delivery_wait);
        }
    }

    /// For how long a deferred connection may go on delivering. With equal slices, all would be late together.
    pub(super) fn head_start(&self, handle: ConnectionHandle) -> TimeDelta {
        let is_in_front = self.slots[handle.0].place.is_some_and(|it| it < FRONT);
        if is_in_front && self.delivery_wait > self.line.usual_wait() {
            HEAD_START
        } else {
            TimeDelta::ZERO
        }
    }

    fn measure_streams(&mut self) {
        let mut slack = None;
        self.costs.used = self.costs.used.map(|it| it / 2.0);
        self.costs.slow /= 2.0;
        for (slot, Slot { connection, lag, place, used, .. }) in &mut self.slots {
            *place = None;
            let handle = ConnectionHandle(slot);
            let lags = self.fair_queue.is_deferred(handle)
                && lag.note_deferral(self.clock, self.line.stall());
            let (is_on_trial, mut runs) = (lag.is_on_trial(self.clock), false);
            // A dead peer's messages are hardly sent. If they counted, a live peer would be paused in its place.
            let weight = f64::from(connection.has_peer(self.turn_began));
            connection.measure_streams(self.clock, |mut load, rank| {
                load.rate *= weight;
                runs |= load.place != Place::Paused;
                self.order.entries.push(Entry { handle, rank, lags, is_on_trial, load });
            });
            runs &= !connection.has_put_aside();
            let used = std::mem::take(used).as_secs_f64();
            self.costs.used[usize::from(runs)] += used;
            if !runs && connection.has_messages(self.clock) && !connection.has_put_aside() {
                self.costs.slow += used * weight;
            }
            slack = slack.into_iter().chain(connection.slack_of_quickest_path()).min();
        }
        self.line.slack = slack;
    }

    /// The factor on the running rate, if the thread's load is to change by `factor`.
    fn step(&self, factor: f64) -> f64 {
        let running = self.costs.share_of_running().max(LEAST_RUNNING);
        let stood = (self.clock - self.costs.moved_at).as_secs_f64() / DOUBT_LASTS.as_secs_f64();
        let gain = if factor > 1.0 { 1.0 + stood } else { 1.0 } / SAVED_BY_A_PAUSE;
        (1.0 + (factor - 1.0) * gain / running).max(LEAST_KEPT[usize::from(self.line.is_drawn)])
    }

    fn place_streams(&mut self, factor: f64) {
        let (mut order, mut paused) = (std::mem::take(&mut self.order), 0);
        for (Entry { handle, load, lags, is_on_trial, .. }, place) in order.place(factor) {
            if place == Place::Paused && (lags || is_on_trial) {
                self.slots[handle.0].lag.note_pause(self.clock);
            }
            if (place == Place::Paused) != (load.place == Place::Paused) {
                self.line.note_step(self.clock);
                self.costs.moved_at = self.clock;
            }
            if let Place::Running(place) = place {
                self.slots[handle.0].place.get_or_insert(place);
            }
            if self.slots[handle.0].connection.set_place(self.clock, load.stream, place) {
                self.connection_mut(handle);
            }
            if place == Place::Paused {
                paused += 1;
                self.note_strain(handle, TimeDelta::ZERO);
            } else if lags || (self.line.is_drawn && self.fair_queue.is_deferred(handle)) {
                self.note_strain(handle, ALARM_AFTER);
            }
        }
        if factor != 1.0 {
            tracing::debug!(factor, paused, load = ?self.line.load, "moved the line");
        }
        self.order = order;
        self.line.is_drawn = paused > 0;
        let resting =
            self.slots.iter_mut().map(|(_, it)| it.connection.has_paused(Priority::Normal));
        self.resting = if paused > 0 { resting.map(usize::from).sum() } else { 0 };
    }

    /// About how many connections have their main streams running.
    pub(super) fn running_count(&self) -> usize {
        self.slots.len().saturating_sub(self.resting).max(1)
    }

    /// Whether the thread's queue is in the fair queue. A minority there may only be costly, or hostile.
    pub(super) fn defers_most(&self) -> bool {
        let deferred = self.fair_queue.deferred_count();
        deferred > (self.running_count() / 2).max(2) || deferred >= self.running_count()
    }

    /// Notes that a connection has lost input for want of time.
    pub(super) fn note_loss(&mut self, handle: ConnectionHandle) {
        if !self.line.load.is_flooded {
            self.note_strain(handle, ALARM_AFTER);
        }
    }

    /// Raises the alarm once in each time of strain, when that has lasted for `patience`.
    pub(super) fn note_strain(&mut self, handle: ConnectionHandle, patience: TimeDelta) {
        let (now, Slot { connection, strain, .. }) = (self.clock, &mut self.slots[handle.0]);
        let gap = now - std::mem::replace(&mut strain.last, now);
        if gap > BREAK + self.line.stall().min(ALARM_AFTER) {
            (strain.since, strain.has_raised_alarm) = (now, false);
        } else if gap > BREAK {
            // A stall is no break, but one alone must not raise the alarm.
            strain.since += gap - BREAK / 2;
        }
        strain.has_raised_alarm |= now - strain.since >= patience;
        if strain.has_raised_alarm {
            if strain.reported_at.is_none_or(|at| at < strain.since && now - at >= REPORT_GAP) {
                strain.reported_at = Some(now);
                connection.report_overload();
            }
            let AlarmTime { total, until } = &mut self.alarm_time;
            let counted_to = std::mem::replace(until, now + BREAK).max(now);
            *total = *total + (*until - counted_to);
        }
    }
}

#[cfg(test)]
mod tests {
    use hawser_proto::testing::example_config;
    use hawser_wire::Role;

    use super::*;

    #[test]
    fn the_alarms_time_counts_once_for_a_thread_and_only_while_it_stands() {
        let (mut endpoint, ms) = (Endpoint::default(), TimeDelta::from_millis);
        let handles = [Role::Initiator, Role::Responder]
            .map(|role| endpoint.add(Time::default(), example_config(role), &[0, 1], [0; 32]));
        let totals = [400, 3_000, 400].map(|strained_for| {
            endpoint.clock += ms(60_000);
            for _ in 0..=strained_for / 25 {
                endpoint.clock += ms(25);
                handles.into_iter().for_each(|it| endpoint.note_strain(it, ALARM_AFTER));
            }
            endpoint.overloaded_for()
        });
        assert_eq!(totals, [0, 2_700, 2_700].map(ms));
    }
}
