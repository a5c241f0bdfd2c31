//! How often an endpoint takes a turn, and which of its turns read.
//!
//! A turn costs as much as dozens of packets, and each connection that it visits costs as much again. So a *busy* thread
//! lets its video gather for longer than a quiet one does. Commands must not wait with it. So sending and reading each have
//! their own interval, and the turns between two readings only send. `journal/decisions/turns-in-both-directions.md`
//! has the measurements.
//!
//! A relay does not let commands gather. So a thread that sends nothing else, and only through busy relays, spends that time itself.

use hawser_proto::for_worker::{RESUME_AT, Slack};
use hawser_wire::{Time, TimeDelta};

use super::read::READ_TIME;
use super::timers::Timers;
use super::{ConnectionHandle, Endpoint};
use crate::gathering::{LONGEST_AT_AN_END, turn_for};

/// A thread is busy from so many bytes a second, read and sent, if they take this share of its time. A burst of
/// handshakes reaches the first. Below the second, the delay would buy under 1% of a core.
const BUSY_RATE: f64 = 25e6;
const BUSY_SHARE: f64 = 0.1;
/// There, what is not urgent may spend so many times as much of its slack. A late sender delays the last repairs, which
/// have a sixteenth to spare. A late reader delays only what has arrived, and reads before it gives up a hole.
const SENDING_WEIGHT: u64 = 2;
const READING_WEIGHT: u64 = 4;
/// The longest time between two readings. It adds half as much to the median delay.
const LONGEST_UNREAD: TimeDelta = TimeDelta::from_micros(2_500);
/// That wait may use only one part in this many of the room that a turn may. The rest of a socket is for bursts and stalls.
const SOCKET_PARTS: u64 = 4;
/// The time for which a stream still waits for a missing symbol counts as so many times as much slack. Only a repair
/// that comes in the last turn before that end can be lost by the wait, and it is over soon.
const HOLE_WEIGHT: u64 = 4;

/// What each connection allows. Lengths are kept as times from zero.
#[derive(Default)]
pub(super) struct Pace {
    /// Its least slack, and how long a busy thread may leave it without sending and without reading.
    slacks: Timers,
    sending: Timers,
    reading: Timers,
    /// When it stops waiting for a missing symbol.
    pub holes: Timers,
    /// When it would take a path for cut, if the report that it waits for were left unread.
    pub reports: Timers,
    /// Its timer, if it [fills a path](hawser_proto::Connection::fills_a_path) or
    /// [outruns a burst](hawser_proto::Connection::outruns_a_burst).
    pub pacers: Timers,
    /// When the last turn that read began, and from when the next one may.
    read_at: Time,
    reads_from: Time,
    /// This turn has left datagrams in a socket.
    has_skipped: bool,
}

impl Pace {
    pub fn set_slack(&mut self, handle: ConnectionHandle, slack: Slack) {
        let sending = slack.sending.map(|it| match slack {
            Slack { has_only_commands: true, .. } => patient_reading(it),
            Slack { has_urgent_output: true, .. } => turn_for(Some(it), LONGEST_AT_AN_END),
            _ => turn_for(Some(it * SENDING_WEIGHT), LONGEST_AT_AN_END),
        });
        let reading = match slack.has_urgent_input {
            true => Some(turn_for(slack.least(), LONGEST_AT_AN_END)),
            false => slack.receiving.map(patient_reading),
        };
        let from_zero = |length: Option<TimeDelta>| length.map(|it| Time::default() + it);
        self.slacks.set(handle.0, from_zero(slack.least()));
        self.sending.set(handle.0, from_zero(sending));
        self.reading.set(handle.0, from_zero(reading));
    }

    pub fn remove(&mut self, handle: ConnectionHandle) {
        self.set_slack(handle, Slack::default());
        for timers in [&mut self.holes, &mut self.reports, &mut self.pacers] {
            timers.set(handle.0, None);
        }
    }

    /// The least time that any of the thread's messages can spare.
    pub fn slack(&self) -> Option<TimeDelta> {
        least(&self.slacks)
    }

    /// Starts a turn. Returns whether the one before it has read.
    pub fn begin_turn(&mut self, [last_began, now]: [Time; 2]) -> bool {
        let has_read = self.read_at == last_began;
        if now >= self.reads_from {
            self.read_at = now;
        }
        self.has_skipped = false;
        has_read
    }

    /// Call it for a socket that has datagrams. Returns whether the turn that `began` then reads it.
    pub fn admits_reading(&mut self, began: Time) -> bool {
        self.has_skipped = began < self.reads_from;
        !self.has_skipped
    }

    /// When the datagrams that it knows of are to be read.
    pub fn reading_due(&self) -> Option<Time> {
        self.has_skipped.then_some(self.reads_from)
    }
}

impl Endpoint {
    /// Decides how long the next input may gather.
    pub(super) fn end_turn(&mut self) {
        let is_short = self.is_behind() || self.line.load.is_behind || self.line.is_drawn;
        let Self { pace, gathering, meter, line, .. } = self;
        let times = [self.turn_began, self.clock];
        let hole = pace.holes.earliest().map(|at| (at - self.clock) * HOLE_WEIGHT);
        let slack = hole.into_iter().chain(pace.slack()).min();
        let usual = gathering.turn((slack, LONGEST_AT_AN_END), meter.byte_rate);
        let room = gathering.within_sockets(LONGEST_UNREAD * SOCKET_PARTS, meter.byte_rate);
        let limits = hole.map(patient_reading).into_iter().chain(least(&pace.reading));
        // What gathers must not be more than one turn reads, or the thread would seem to be short of time.
        let fits = READ_TIME.scaled(1.0 / line.load.busy.max(BUSY_SHARE));
        let reading = limits.fold(fits.min(room / SOCKET_PARTS), TimeDelta::min);
        let is_busy = meter.traffic >= BUSY_RATE && line.load.busy >= BUSY_SHARE;
        if !is_busy || is_short || reading <= usual {
            gathering.gather(times, usual);
            pace.reads_from = self.turn_began;
        } else {
            let sending = least(&pace.sending).unwrap_or(reading).max(usual);
            gathering.gather(times, reading / reading.as_nanos().div_ceil(sending.as_nanos()));
            gathering.end_by(pace.read_at + reading);
            // The turn in which a report would become overdue must have read it.
            let report = pace.reports.earliest().map(|at| at - LONGEST_AT_AN_END);
            pace.reads_from = report.into_iter().fold(pace.read_at + reading, Time::min);
        }
        pace.pacers.earliest().into_iter().for_each(|at| gathering.end_by(at + RESUME_AT));
    }

    /// Makes the next turn read. It is for a host that will not wait for [`Next::earliest`](crate::Next::earliest).
    pub fn read_at_once(&mut self) {
        self.pace.reads_from = Time::default();
    }
}

fn patient_reading(slack: TimeDelta) -> TimeDelta {
    turn_for(Some(slack * READING_WEIGHT), LONGEST_UNREAD)
}

fn least(lengths: &Timers) -> Option<TimeDelta> {
    lengths.earliest().map(|it| it - Time::default())
}

#[cfg(test)]
mod tests {
    use super::*;

    const ZERO: Time = Time::from_nanos(1_000_000_000);

    fn busy(slack: Slack) -> Endpoint {
        let mut endpoint = Endpoint::default();
        (endpoint.meter.traffic, endpoint.line.load.busy) = (BUSY_RATE, BUSY_SHARE);
        endpoint.pace.set_slack(ConnectionHandle(0), slack);
        endpoint
    }

    /// The microseconds between the turns of a thread that always has input, and between those that read.
    fn intervals(endpoint: &mut Endpoint) -> [u64; 2] {
        let (mut now, mut turns, mut readings) = (ZERO, Vec::new(), Vec::new());
        while readings.len() < 4 {
            endpoint.begin_turn(now);
            turns.push(now);
            readings.extend(endpoint.pace.admits_reading(now).then_some(now));
            endpoint.end_turn();
            now = endpoint.next().earliest.max(now + TimeDelta::from_micros(1));
        }
        [turns, readings].map(|it| (it[it.len() - 1] - it[it.len() - 2]).as_micros())
    }

    fn both_ways() -> Slack {
        let [sending, receiving] = [13, 30].map(|it| Some(TimeDelta::from_millis(it)));
        Slack { sending, receiving, ..Slack::default() }
    }

    #[test]
    fn only_the_direction_that_is_urgent_keeps_short_turns() {
        let of = |has_urgent_output, has_urgent_input| {
            intervals(&mut busy(Slack { has_urgent_output, has_urgent_input, ..both_ways() }))
        };
        assert_eq!(of(false, false), [1_250, 2_500]);
        assert_eq!(of(true, false), [625, 2_500]);
        assert_eq!(of(false, true), [650, 650]);
    }

    #[test]
    fn commands_alone_leave_in_the_turns_that_read() {
        let slack = Slack { has_urgent_output: true, has_only_commands: true, ..both_ways() };
        assert_eq!(intervals(&mut busy(slack)), [2_500, 2_500]);
    }

    #[test]
    fn a_thread_that_is_quiet_or_behind_or_has_small_sockets_reads_in_each_turn() {
        let [mut quiet, mut behind, mut small] = [(); 3].map(|()| busy(both_ways()));
        quiet.meter.traffic = BUSY_RATE / 2.0;
        behind.set_behind(true);
        small.set_socket_size(208 << 10);
        small.meter.byte_rate = BUSY_RATE * 2.0;
        assert_eq!([quiet, behind, small].each_mut().map(intervals), [[650, 650]; 3]);
    }

    #[test]
    fn no_more_gathers_than_one_turn_reads() {
        let mut endpoint = busy(both_ways());
        endpoint.line.load.busy = 0.8;
        assert_eq!(intervals(&mut endpoint), [1_250, 1_250]);
    }

    #[test]
    fn a_stream_with_little_slack_is_read_often() {
        let receiving = Some(TimeDelta::from_millis(2));
        assert_eq!(intervals(&mut busy(Slack { receiving, ..both_ways() })), [400, 400]);
    }

    #[test]
    fn it_reads_before_it_gives_up_a_symbol_or_a_report() {
        let due = ZERO + TimeDelta::from_millis(2);
        for is_hole in [false, true] {
            let mut endpoint = busy(Slack { has_urgent_output: true, ..both_ways() });
            let Pace { holes, reports, .. } = &mut endpoint.pace;
            if is_hole { holes } else { reports }.set(0, Some(due));
            endpoint.begin_turn(ZERO);
            endpoint.end_turn();
            assert!((ZERO..due).contains(&endpoint.pace.reads_from), "{is_hole}");
        }
    }
}
