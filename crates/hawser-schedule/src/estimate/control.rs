//! When one path carries control frames.

use hawser_wire::{Time, TimeDelta};

/// The control frames of a tick may leave this much earlier, to share a send with data packets.
pub const CONTROL_EARLY: TimeDelta = TimeDelta::from_millis(4);

/// Frames are due at each tick, and in between when the peer or the tail timer asks for them.
#[derive(Debug, Default)]
pub struct ControlTimer {
    /// How many packets are due. On a thin path a long packet can hold them up for many ticks. Two are
    /// sent then, because the loss of a single one would leave a gap of twice that time.
    due: u8,
    /// The next tick's frames have already left, with data packets.
    sent_early: bool,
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
    pub fn tick(&mut self, has_room: bool) {
        self.due = (self.due + u8::from(!std::mem::take(&mut self.sent_early))).min(2);
        self.sends_the_rest = has_room;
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
        self.due = self.due.max(1);
    }

    pub fn is_due(&self, now: Time) -> bool {
        self.due > 0
            || self.has_frames_left()
            || self.first_reported_path > 0
            || self.next_extra.is_some_and(|at| at <= now)
    }

    /// Whether the next tick's frames are still to be sent.
    pub fn may_go_early(&self) -> bool {
        !self.sent_early
    }

    /// Notes that a packet has left with the stream frames before `next` of `count`.
    pub fn handle_stream_frames(&mut self, next: usize, count: usize) {
        self.next_stream_frame = if next < count { next } else { 0 };
        self.sends_the_rest &= next < count;
    }

    /// `interval` is how soon the peer wants the next report, if that is less than a tick.
    pub fn handle_sent(&mut self, now: Time, early: bool, interval: Option<TimeDelta>) {
        self.due = self.due.saturating_sub(1);
        self.sent_early |= early;
        self.next_extra = interval.map(|interval| now + interval);
    }

    pub fn next_extra(&self) -> Option<Time> {
        self.next_extra
    }
}
