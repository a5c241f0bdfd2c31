//! Measures whether a thread keeps up with its input.
//!
//! [`overload`](super::overload) acts on the measurement at the end of each interval.

use hawser_proto::for_worker::MessageCounts;
use hawser_wire::{Priority, Time, TimeDelta};

use super::recovery::Recovery;
use super::shed::LONGEST_WAIT;
use super::strain::Strain;
use super::{ConnectionHandle, Driver, Endpoint, Slot};

/// The load is measured over intervals of at least this long.
const INTERVAL: TimeDelta = TimeDelta::from_millis(25);
/// The time over which the busy share and the rates of messages are averaged. Frames make one interval uneven.
pub(super) const MEMORY: TimeDelta = TimeDelta::from_millis(100);
/// An interval is *behind* if its standing wait is longer than this.
pub(super) const MAX_WAIT: TimeDelta = TimeDelta::from_millis(15);
/// It is also behind if a socket has overflowed while the thread was at least this busy. A burst can overflow
/// the socket of a thread that has time to spare, and a pause would not help that.
const OVERFLOW_LOAD: f64 = 0.95;
/// From this wait on it is *slow*. A thread that keeps up can be that, so it costs only low priority.
pub(super) const SLOW_WAIT: TimeDelta = TimeDelta::from_millis(10);
/// A shorter standing wait is noise. The connections' rates are measured from this one on.
pub(super) const WATCH_FROM: TimeDelta = TimeDelta::from_millis(3);
/// A slower growth of the wait is taken for noise.
const MIN_GROWTH: f64 = 0.02;
/// If the thread had a processor for less than this share of an interval, a wait grew because other programs had its core.
const MIN_RUNNING: f64 = 0.75;
/// The queue that a stall leaves, and the repairs that senders add for it, last for up to so many intervals.
pub(super) const STALL_LASTS: u32 = 16;
/// A connection is *starved* once it has been deferred for more intervals than this, without a break.
const STARVED_AFTER: u32 = 8;
/// After so many it raises an alarm, even if it has no stream that may be paused.
const ALARM_AFTER: u32 = 40;
/// A sender's connections all do, once its messages have been slow for so many. A path sends only one burst in a
/// turn, so it then loses a few messages, and its wait stops growing. A pause would lose many more.
const THROTTLED_ALARM_AFTER: u32 = 24;
/// With more than this many refused packets for each step of work, the thread is being flooded.
const FLOOD_SHARE: f64 = 0.25;
/// A thread *is losing* once its wait is long, and has grown for so many intervals, or been long for so many and
/// does not fall. The wait that a stall leaves mostly grows in only one, and then falls.
const LOSING_AFTER_GROWTH: u32 = 2;
const LOSING_AFTER: u32 = 4;
/// A thread is *crowded* if one step for each of its connections takes this long. Their default keep-alives could then
/// take a few percent of its time.
const CROWDED_ROUND: TimeDelta = TimeDelta::from_micros(500);
/// A long message that this end sends counts as one packet for so many bytes.
const PACKET_BYTES: f64 = 1_400.0;

/// A thread's load, as of the end of the last interval.
#[derive(Clone, Copy, Debug, Default)]
pub(super) struct Load {
    /// The share of the time that it is busy, over the last few intervals.
    pub busy: f64,
    /// The *standing wait*: how long the oldest input had waited, in the turn in which that was least.
    /// A burst or a stall does not raise it, unless a queue stays behind (as in CoDel, RFC 8289).
    pub wait: TimeDelta,
    /// How fast that has grown in the last interval. It is the share of its input that the thread cannot keep
    /// up with, and is negative while it catches up.
    pub growth: f64,
    /// How many intervals in a row it has grown. A stall of any length is only one.
    pub growing_for: u32,
    /// How many intervals in a row the thread has had its core for most of the time.
    pub running_for: u32,
    /// The longest time that it has lately been kept from its core in one interval, and how many intervals ago.
    pub stall: (TimeDelta, u32),
    /// How many intervals in a row it has been kept from its core for long.
    pub stalled_for: u32,
    /// Whether a stall explains its wait and its busy share.
    pub recovery: Recovery,
    /// Whether it has long been too late for its input.
    pub strain: Strain,
    /// How many intervals in a row it has been behind.
    pub behind_for: u32,
    /// The same for being slow.
    pub slow_for: u32,
    /// The same for its messages.
    pub throttled_for: u32,
    /// The share of its packets that it had no time to read.
    pub unread: f64,
    /// The bytes that it reads from the paths' sockets in a second.
    pub byte_rate: f64,
    pub is_flooded: bool,
    /// See [`CROWDED_ROUND`].
    pub is_crowded: bool,
    /// Its sockets have overflowed while it had no time to spare.
    pub overflows: bool,
    /// See [`LOSING_AFTER`].
    pub is_losing: bool,
}

/// What has happened in the present interval.
#[derive(Default)]
pub(super) struct Meter {
    began: Time,
    /// The time in all turns, and in waiting for its core between them as far as that is known.
    pub busy: TimeDelta,
    /// The part of `busy` that went to starved connections, and to those whose peer is missing. They only use up what is left.
    spare: TimeDelta,
    /// When the last turn with input ended, and the longest that one step or the gap before a turn has kept input unread.
    read_until: Time,
    away: TimeDelta,
    /// For all input, and for the messages that it sends.
    wait: StandingWait,
    message_wait: StandingWait,
    /// The packets that connections have taken in and the times that they were served.
    steps: u64,
    bytes: usize,
    /// The packets that a full socket dropped, and those that the endpoint shed.
    overflowed: u64,
    shed: u64,
    /// The part of `shed` that could still have been of use.
    crowded_out: u64,
    /// The packets that it passed over since they could add nothing.
    unneeded: u64,
    /// The endpoint's count of dropped packets when the interval began.
    dropped_before: u64,
    /// The thread's processor time then.
    ran_before: Option<TimeDelta>,
}

#[derive(Default)]
struct StandingWait {
    /// The longest wait in the present turn, if it has had input, and the least such of all turns.
    in_turn: Option<TimeDelta>,
    least: Option<TimeDelta>,
    /// The longest of all.
    longest: TimeDelta,
}

/// One connection's load. It is kept up to date only while the thread is short of time.
#[derive(Default)]
pub(super) struct ConnectionLoad {
    classes: [ClassLoad; Priority::ALL.len()],
    counted_at: Time,
    /// For how many intervals it has been deferred without a break.
    deferred_for: u32,
}

/// The load of a connection's streams of one priority.
#[derive(Default)]
struct ClassLoad {
    counts: MessageCounts,
    /// See [`ConnectionLoad::rate`].
    rate: f64,
    /// Over the last times in which it was not paused. The length of a paused stream's messages is not known.
    running: Rates,
    /// For how long that has been measured without a break.
    running_for: TimeDelta,
}

/// For each second. A packet is a short message, or one part of a long one.
#[derive(Clone, Copy, Default)]
struct Rates {
    messages: f64,
    packets: f64,
    /// The part of `packets` that this end receives.
    received: f64,
}

impl Endpoint {
    /// Call it before each slice of a deferred connection. If most are deferred, the sockets are
    /// emptied and the thread's queue is here. A minority may only be costly, or hostile.
    pub(super) fn note_deferred_wait(&mut self, handle: ConnectionHandle) {
        if self.fair_queue.deferred_count() > (self.unpaused_count() / 2).max(2) {
            let oldest = self.fair_queue.oldest(handle).map(|input| input.envelope().arrived);
            oldest.for_each(|arrived| self.meter.note_wait(self.clock - arrived));
        }
    }

    /// Call it after each slice of a deferred connection.
    pub(super) fn note_slice(&mut self, handle: ConnectionHandle, time: TimeDelta) {
        let load = &mut self.slots[handle.0].load;
        if !self.fair_queue.is_deferred(handle) {
            load.deferred_for = 0;
        } else if load.is_starved() {
            self.meter.note_spare(time);
        }
    }

    /// Adds the turn that has just ended to the load. Returns the length of the interval, if that has ended too.
    pub(super) fn measure_turn(&mut self, driver: &mut impl Driver) -> Option<TimeDelta> {
        let (meter, turn) = (&mut self.meter, self.clock - self.turn_began);
        meter.busy = meter.busy + turn;
        if let Some(waited) = meter.wait.in_turn {
            let gap = self.turn_began - std::mem::replace(&mut meter.read_until, self.clock);
            meter.away = meter.away.max(gap.min(waited));
        }
        for wait in [&mut meter.wait, &mut meter.message_wait] {
            wait.longest = wait.longest.max(wait.in_turn.unwrap_or_default());
            // A turn that is as long as an interval must not be hidden by the short ones before it.
            wait.least.take_if(|_| turn >= INTERVAL && wait.in_turn.is_some());
            wait.least = wait.least.into_iter().chain(wait.in_turn.take()).min();
        }
        let interval = Some(self.clock - meter.began).filter(|&it| it >= INTERVAL)?;
        let dropped = self.drops.overflowed + self.drops.refused().map(|it| it.1).sum::<u64>();
        let ran_before = driver.processor_time();
        let next = Meter {
            began: self.clock,
            read_until: meter.read_until,
            dropped_before: dropped,
            ran_before,
            ..Meter::default()
        };
        let meter = std::mem::replace(meter, next);
        let Meter {
            busy, spare, steps, bytes, shed, crowded_out, unneeded, dropped_before, ..
        } = meter;
        let (old, wait) = (self.load, meter.wait.least.unwrap_or_default());
        let share = |time: TimeDelta| time.as_secs_f64() / interval.as_secs_f64();
        let count = |count: u32, is_so: bool| if is_so { count.saturating_add(1) } else { 0 };
        // An interval lasts as long as its last turn, so it may count as several. The first may be only a stall.
        let length = if old.behind_for > 0 { intervals(interval) } else { 1 };
        // Shedding keeps the wait from growing, by that share.
        let crowded_share = crowded_out as f64 / (crowded_out + steps).max(1) as f64;
        let growth = share(wait) - share(old.wait);
        let shed_growth = crowded_share * (1.0 - growth.max(0.0));
        let growth = growth + shed_growth;
        let ran = ran_before.zip(meter.ran_before).map_or(busy, |(new, old)| new - old);
        let overflowed = if share(busy - spare) >= OVERFLOW_LOAD { meter.overflowed } else { 0 };
        let is_growing = growth >= MIN_GROWTH && wait > WATCH_FROM;
        // A stall between two turns makes the interval long too. So does a sleep, but no input waits in that.
        let stall = (busy - ran).max((interval - INTERVAL - ran).min(meter.wait.longest));
        let message_wait = meter.message_wait.least.unwrap_or_default();
        // Long turns must neither put the alarm off, nor step over it.
        let throttled_for = match old.throttled_for {
            1..THROTTLED_ALARM_AFTER if message_wait > SLOW_WAIT => {
                (old.throttled_for + length).min(THROTTLED_ALARM_AFTER)
            }
            other => count(other, message_wait > SLOW_WAIT),
        };
        self.load = Load {
            busy: old.busy + weight(interval) * (share(busy - spare) - old.busy),
            wait,
            stall: match old.stall {
                (longest, age) if longest > stall && age < STALL_LASTS => (longest, age + 1),
                _ => (stall, 0),
            },
            stalled_for: count(old.stalled_for, stall > SLOW_WAIT),
            recovery: old.recovery,
            throttled_for,
            strain: old.strain,
            growth,
            growing_for: count(old.growing_for, is_growing),
            running_for: count(old.running_for, share(ran) >= MIN_RUNNING),
            behind_for: if wait > MAX_WAIT || overflowed + crowded_out > 0 {
                old.behind_for.saturating_add(length)
            } else {
                0
            },
            slow_for: count(old.slow_for, wait > SLOW_WAIT),
            unread: (overflowed + crowded_out) as f64 / (overflowed + shed + steps).max(1) as f64,
            byte_rate: bytes as f64 / interval.as_secs_f64(),
            is_flooded: (dropped - dropped_before - shed) as f64
                > FLOOD_SHARE * (steps + shed + unneeded) as f64,
            is_crowded: ran.as_secs_f64() * self.slots.len() as f64
                >= CROWDED_ROUND.as_secs_f64() * (steps + shed + unneeded) as f64,
            overflows: overflowed > 0,
            is_losing: false,
        };
        let Load { growing_for, behind_for, .. } = self.load;
        let stays_behind = behind_for >= LOSING_AFTER && growth > -MIN_GROWTH;
        self.load.is_losing =
            behind_for > 0 && (old.is_losing || growing_for >= LOSING_AFTER_GROWTH || stays_behind);
        let behind = [old.behind_for, behind_for].map(|it| it > 0);
        self.load.recovery.end_interval(meter.away, growth * interval.as_secs_f64(), behind);
        self.load.recovery.count_shed(shed_growth, interval);
        // What it sheds after a stall, with its core back, is part of that stall.
        let is_excused = self.load.recovery.is_on() && meter.away <= SLOW_WAIT;
        let is_too_late = shed > 0 && meter.wait.longest > MAX_WAIT && !is_excused;
        self.load.strain.end_interval(interval, is_too_late && !self.load.is_flooded);
        Some(interval)
    }

    /// Call it at the end of an interval.
    pub(super) fn measure_connections(&mut self) {
        let is_throttled = self.load.throttled_for == THROTTLED_ALARM_AFTER;
        // Its wait falls between the stalls, so it may pause nothing.
        let stalls_too_often = self.load.behind_for > 0 && self.load.recovery.take_alarm();
        for (slot, Slot { connection, load, .. }) in &mut self.slots {
            let since = self.clock - std::mem::replace(&mut load.counted_at, self.clock);
            for (priority, counts) in Priority::ALL.into_iter().zip(connection.message_counts()) {
                load.classes[priority as usize].measure(
                    counts,
                    since,
                    connection.has_paused(priority),
                );
            }
            let is_deferred = self.fair_queue.is_deferred(ConnectionHandle(slot));
            load.deferred_for = if is_deferred { load.deferred_for.saturating_add(1) } else { 0 };
            if load.deferred_for == ALARM_AFTER
                || ((is_throttled || stalls_too_often) && connection.has_peer(self.turn_began))
            {
                connection.report_overload();
            }
        }
    }
}

impl Load {
    /// Whether its input has long stood for more than the thread lets any data wait, so that shedding is not enough.
    /// `busy` need not show that: its peers then seem missing, and the time for those counts as spare.
    pub fn is_swamped(&self) -> bool {
        self.is_losing && self.wait > LONGEST_WAIT && !self.is_flooded
    }

    /// Whether it has lately stalled, and has had its core ever since. On a shared core it has not, although each
    /// interval's stall may be the longest so far, and so seem a new one.
    pub fn is_past_a_stall(&self) -> bool {
        let (length, age) = self.stall;
        length > SLOW_WAIT && self.running_for >= age && self.stalled_for.min(self.behind_for) <= 1
    }

    /// The length of the last stall, if the thread has not caught up since.
    pub fn unrecovered_stall(&self) -> TimeDelta {
        let (length, age) = self.stall;
        if age <= self.behind_for.saturating_add(1) { length } else { TimeDelta::ZERO }
    }
}

/// How many of the shortest intervals fit in this time.
pub(super) fn intervals(time: TimeDelta) -> u32 {
    (time.as_nanos() / INTERVAL.as_nanos()).try_into().unwrap_or(u32::MAX)
}

/// The weight of a measurement over this time, in an average over the last [`MEMORY`].
fn weight(time: TimeDelta) -> f64 {
    (time.as_secs_f64() / MEMORY.as_secs_f64()).min(1.0)
}

impl Meter {
    /// Counts a packet that a connection has taken in, or one time that it was served.
    pub fn count_step(&mut self) {
        self.steps += 1;
    }

    /// Whether any input of this turn has waited as long as makes an interval behind.
    pub fn is_turn_late(&self) -> bool {
        self.wait.in_turn > Some(MAX_WAIT)
    }

    /// Counts datagrams that a full socket has dropped.
    pub fn count_overflow(&mut self, datagrams: u64) {
        self.overflowed += datagrams;
    }

    /// Counts a packet that was shed. It `is_in_the_way` if that was to make room for more urgent ones.
    pub fn count_shed(&mut self, is_needed: bool, is_in_the_way: bool) {
        self.unneeded += u64::from(!is_needed);
        self.shed += u64::from(is_needed);
        self.crowded_out += u64::from(is_needed && is_in_the_way);
    }

    /// Notes the time between two readings of the clock in a turn. It is never long unless the thread stalls.
    pub fn note_step_time(&mut self, time: TimeDelta) {
        self.away = self.away.max(time);
    }

    /// Counts a datagram from a path's socket.
    pub fn count_bytes(&mut self, bytes: usize) {
        self.bytes += bytes;
    }

    /// Counts time that went to a connection which only uses up what is left.
    pub fn note_spare(&mut self, time: TimeDelta) {
        self.spare = self.spare + time;
    }

    /// Notes that a datagram or a message had waited for so long when the thread got to it.
    pub fn note_wait(&mut self, waited: TimeDelta) {
        self.wait.in_turn = self.wait.in_turn.max(Some(waited));
    }

    /// The same for a message.
    pub fn note_message_wait(&mut self, waited: TimeDelta) {
        self.note_wait(waited);
        self.message_wait.in_turn = self.message_wait.in_turn.max(Some(waited));
    }
}

impl ConnectionLoad {
    /// The packets a second that its streams of this priority have, or would have if they were not paused.
    pub fn rate(&self, priority: Priority) -> f64 {
        self.classes[priority as usize].rate
    }

    /// The part of that rate which has this priority only on the peer's word.
    pub fn received_rate(&self, priority: Priority) -> f64 {
        let ClassLoad { rate, running, .. } = self.classes[priority as usize];
        running.received.min(rate)
    }

    /// Whether it cannot keep up in the slices that the fair queue gives it.
    pub fn is_starved(&self) -> bool {
        self.deferred_for > STARVED_AFTER
    }
}

impl ClassLoad {
    /// Takes in the counts so far. The last ones were from `since` ago.
    fn measure(&mut self, new: MessageCounts, since: TimeDelta, is_paused: bool) {
        let old = std::mem::replace(&mut self.counts, new);
        let rate_of = |new: u64, old: u64| new.saturating_sub(old) as f64 / since.as_secs_f64();
        let (handled, lost) = (rate_of(new.handled, old.handled), rate_of(new.lost, old.lost));
        let average = |mean: f64, latest: f64| mean + weight(since) * (latest - mean);
        // A peer can claim any number of losses at no cost. So they count only as far as its
        // sources show them, or, while it is asked to send none, as far as they did before.
        if is_paused {
            let Rates { messages, packets, .. } = self.running;
            let latest = ((handled + lost) * packets / messages.max(1.0)).max(handled);
            self.rate = average(self.rate, latest).min(packets.max(handled));
        } else {
            let sources = rate_of(new.sources, old.sources);
            let messages = (handled + lost).min(sources).max(handled);
            // The sources alone would count a symbol once for each path that has a copy of it.
            let symbols = rate_of(new.symbols, old.symbols).min(sources);
            let sent_packets = rate_of(new.bytes, old.bytes) / PACKET_BYTES;
            let packets = (symbols + sent_packets).max(messages);
            // A long gap may have begun before the stream did, so the next interval replaces its mean.
            let weight = weight(since) / weight(self.running_for + since);
            let average = |mean: f64, latest: f64| mean + weight * (latest - mean);
            self.running_for =
                if since > MEMORY { TimeDelta::ZERO } else { self.running_for + since };
            self.running.messages = average(self.running.messages, messages);
            self.running.packets = average(self.running.packets, packets);
            let sent = rate_of(new.sent, old.sent).max(sent_packets);
            self.running.received = average(self.running.received, packets - sent);
            self.rate = self.running.packets;
        }
    }
}

#[cfg(test)]
mod tests {
    use hawser_proto::Connection;
    use hawser_wire::Outbox;

    use super::*;

    /// A host that never lets the thread run.
    struct Stopped;

    impl crate::Io for Stopped {
        fn now(&mut self) -> Time {
            Time::default()
        }

        fn send(&mut self, _: &Outbox) {}
    }

    impl Driver for Stopped {
        fn take_events(&mut self, _: ConnectionHandle, _: &mut Connection) {}
    }

    #[test]
    fn a_gap_between_two_turns_is_a_stall_only_as_far_as_input_has_waited() {
        let ms = TimeDelta::from_millis;
        for (waited, stall) in [(ms(100), ms(75)), (ms(1), ms(1))] {
            let mut endpoint = Endpoint::default();
            endpoint.begin_turn(Time::default() + ms(100));
            endpoint.meter.note_wait(waited);
            endpoint.measure_turn(&mut Stopped);
            assert_eq!(endpoint.load.stall.0, stall);
        }
    }
}
