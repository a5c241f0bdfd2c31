//! The messages of a forwarded epoch, which its symbols have in any order.
//!
//! A later number therefore shows no loss. A missing message is waited for until a mark covers it or, on an ordered
//! stream, until the next one's deadline is near.

use hawser_plane::receive::Texts;
use hawser_wire::{GUARD, Seq, Time};

use super::{Reassembler, Step};
use crate::clock::ClockBound;

/// Beyond so many gaps between delivered messages, the oldest is given up.
const MAX_GAPS: usize = 16_384;

impl Reassembler {
    /// Delivers, holds or drops the message that is ready.
    pub(super) fn place_ready(
        &mut self,
        now: Time,
        clock: &ClockBound,
        texts: &mut Texts,
    ) -> Option<Step> {
        if self.ready?.seq != self.next && texts.run_len() > 0 {
            return Some(Step::Continue);
        }
        if self.next < self.losses_end() {
            return Some(self.report_losses(texts));
        }
        let label = self.ready.take()?;
        let (seq, after) = (label.seq, Seq(label.seq.0 + 1));
        if seq < self.lost_until || self.is_delivered(seq) || self.held.contains(seq) {
            return None;
        }
        let Some(valid_until) = self.in_time(now, label, clock) else {
            self.lost_until.0 += u64::from(seq == self.lost_until);
            self.give_up(1);
            return None;
        };
        if seq == self.next && now >= self.due(now, label, valid_until, clock) {
            (self.next, self.lost_until) = (after, after);
        } else if let Some(early) = self.early.as_mut().filter(|_| !self.keeps_order) {
            early.note_delivered(seq);
            if let Some(first) = early.first_delivered().filter(|_| early.gaps() > MAX_GAPS) {
                self.lost_until = self.lost_until.max(Seq(first.0 + 1));
            }
        } else {
            self.held.push(label, self.payload(texts).to_vec());
            return None;
        }
        Some(self.deliver(seq, valid_until, texts))
    }

    /// Ends the wait of the first held message if its deadline is near. Call it once every symbol has been read.
    pub(super) fn give_up_gap(&mut self, now: Time, clock: &ClockBound) -> Step {
        let Some(label) = self.held.first().filter(|it| self.lost_until < it.seq) else {
            return Step::Wait;
        };
        if self.in_time(now, label, clock).is_some_and(|until| self.waits_until(now, until - GUARD))
        {
            return Step::Wait;
        }
        self.lost_until = label.seq;
        Step::Continue
    }
}
