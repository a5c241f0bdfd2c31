//! The earlier high-water marks that a stream with a long deadline repeats.
//!
//! The receiver declares a missing message lost at the deadline of the next mark. If control packets
//! are lost, or far apart on a low-bandwidth path, that mark may be too much later than the message.

use std::collections::VecDeque;

use arrayvec::ArrayVec;
use hawser_wire::format::control::{HighWaterMark, MAX_EARLIER_MARKS};
use hawser_wire::{Seq, TICK, Time, TimeDelta};

/// A loss has to be reported within this time after its deadline. With a shorter deadline than this,
/// the first control packet after an outage is in time, and no earlier marks are needed.
pub const REPORT_LOSS_WITHIN: TimeDelta = TimeDelta::from_millis(100);
/// The time between the repeated marks: the time to report a loss, less a tick by which a mark may be older than
/// was wanted. The wider it is, the longer the gap between two control packets may be.
const SPACING: TimeDelta = TimeDelta::from_millis(80);

#[derive(Debug, Default)]
pub struct MarkHistory {
    /// One from each tick at which there were new messages, oldest first. Each has the next number of that time, which is
    /// above its own while a message is awaited.
    marks: VecDeque<(HighWaterMark, Seq)>,
}

impl MarkHistory {
    pub fn tick(&mut self, mark: HighWaterMark, next: Seq, deadline: TimeDelta) {
        let oldest = mark.at - deadline - REPORT_LOSS_WITHIN;
        while self.marks.pop_front_if(|(old, _)| old.at < oldest).is_some() {}
        if deadline > REPORT_LOSS_WITHIN
            && self.marks.back().is_none_or(|(last, _)| last.seq < mark.seq)
        {
            self.marks.push_back((mark, next));
        }
    }

    /// A symbol before which all symbols have only messages numbered below `seq`.
    pub fn symbols_before(&self, seq: Seq) -> u64 {
        self.marks.iter().rfind(|(_, next)| *next <= seq).map_or(0, |(mark, _)| mark.symbol)
    }

    /// The marks that were made after the message `seq`, oldest first.
    pub fn after(&self, seq: Seq) -> impl Iterator<Item = &HighWaterMark> {
        self.marks.range(self.marks.partition_point(|(mark, _)| mark.seq <= seq)..).map(|it| &it.0)
    }

    /// The marks to repeat on a path whose delay leaves `slack` of the deadline. The oldest arrives
    /// just after its deadline. The others arrive before theirs, in case the next packet is delayed.
    pub fn repeats(
        &self,
        now: Time,
        slack: TimeDelta,
    ) -> ArrayVec<HighWaterMark, MAX_EARLIER_MARKS> {
        let mut repeats = ArrayVec::new();
        for step in 0..MAX_EARLIER_MARKS as u64 {
            let age = slack + TICK - SPACING * step;
            let mark = self.marks.iter().map(|it| &it.0).rfind(|mark| now - mark.at >= age);
            repeats.extend(mark.filter(|&mark| repeats.last() != Some(mark)).copied());
        }
        repeats
    }
}
