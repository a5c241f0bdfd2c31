//! When one path carries control frames.

use hawser_wire::{REST_TICKS, Time, TimeDelta};

/// The time between two ticks may be this much longer than usual, so that their frames share a send with data packets.
pub const TICK_JITTER: TimeDelta = TimeDelta::from_millis(4);

/// Frames are due at each tick, and in between when the peer or the tail timer asks for them.
#[derive(Debug, Default)]
pub struct ControlTimer {
    /// How many packets are due. On a thin path a long packet can hold them up for many ticks. Two are
    /// sent then, because the loss of a single one would leave a gap of twice that time.
    due: u8,
    /// Until this time they leave only with data.
    waits_until: Time,
    /// The last tick allowed it to rest, and for how many more it may do so.
    may_rest: bool,
    rest_left: u8,
    /// When the peer wants the next report, if that is before the next tick.
    next_extra: Option<Time>,
    /// The first stream frame that did not fit in the last packet, or zero.
    next_stream_frame: usize,
    /// The frames that do not fit follow at once. This is so once in a tick, so that no loss is
    /// reported late because its stream's mark had to wait for its turn.
    sends_the_rest: bool,
    /// The first path that did not fit in the last packet's report, or zero. The rest follows at once.
    pub first_reported_path: usize,
}

impl ControlTimer {
    /// `has_room` says that the path can afford more than one control packet in this tick.
    /// While it `may_rest`, only one tick in every few has frames.
    pub fn tick(&mut self, has_room: bool, may_rest: bool) {
        let rests = may_rest && self.rest_left > 0;
        self.rest_left = self.rest_left.saturating_sub(1);
        self.due = (self.due + u8::from(!rests)).min(2);
        (self.sends_the_rest, self.may_rest) = (has_room, may_rest);
    }

    /// Lets the frames of an early tick wait for this path's next data, but not beyond the time that the tick had.
    pub fn wait_for_data(&mut self, until: Time) {
        if self.due == 1 {
            self.waits_until = until;
        }
    }

    /// Whether frames wait for data.
    pub fn would_ride(&self) -> bool {
        self.due > 0
    }

    /// Whether a packet that leaves now must say that the next may come later than a tick.
    pub fn announces_rest(&self) -> bool {
        self.may_rest
    }

    /// Which of `count` stream frames go first in the next packet.
    pub fn first_stream_frame(&self, count: usize) -> usize {
        if self.next_stream_frame < count { self.next_stream_frame } else { 0 }
    }

    /// Whether the last packet left out stream frames, which are due now.
    pub fn has_frames_left(&self) -> bool {
        self.sends_the_rest && self.next_stream_frame > 0
    }

    pub fn request(&mut self) {
        (self.due, self.waits_until) = (self.due.max(1), Time::default());
    }

    pub fn is_due(&self, now: Time) -> bool {
        (self.due > 0 && now >= self.waits_until)
            || self.has_frames_left()
            || self.first_reported_path > 0
            || self.next_extra.is_some_and(|at| at <= now)
    }

    /// Notes that a packet has left with the stream frames before `next` of `count`.
    pub fn handle_stream_frames(&mut self, next: usize, count: usize) {
        self.next_stream_frame = if next < count { next } else { 0 };
        self.sends_the_rest &= next < count;
    }

    /// `interval` is how soon the peer wants the next report, if that is less than a tick.
    pub fn handle_sent(&mut self, now: Time, interval: Option<TimeDelta>) {
        (self.due, self.waits_until) = (self.due.saturating_sub(1), Time::default());
        self.rest_left = if self.may_rest { REST_TICKS } else { 0 };
        self.next_extra = interval.map(|interval| now + interval);
    }

    /// When frames are next due, apart from the tick.
    pub fn next_due(&self) -> Option<Time> {
        self.next_extra.into_iter().chain((self.due > 0).then_some(self.waits_until)).min()
    }
}
