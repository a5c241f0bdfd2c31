//! Tells the peer where an epoch stands in its stream's count, and how earlier ones have ended.

use hawser_wire::format::control::StreamFrame;
use hawser_wire::format::packet::StreamNumber;
use hawser_wire::{Counted, EarlierEnd, Seq, StreamId, Time, TimeDelta};

use super::Senders;

/// The frame gets no answer of its own. It is repeated for so long, and then until a later message has been tallied.
const REPEAT_FOR: TimeDelta = TimeDelta::from_secs(1);
/// A stream repeats the frames of so many ends. A host's can have an epoch with no message for as long as a drive lasts.
const MOST_ENDS: usize = 8;

pub(super) struct Told {
    stream: StreamId,
    number: StreamNumber,
    word: Word,
    /// The epoch's next number when it was set.
    next: Seq,
    until: Time,
}

#[derive(Clone, Copy)]
enum Word {
    Count(Counted),
    End(EarlierEnd),
}

impl Word {
    /// A newer word replaces one about the same epoch.
    fn earlier_epoch(self) -> Option<u64> {
        if let Self::End(it) = self { Some(it.epoch) } else { None }
    }
}

impl Senders {
    /// See [`Connection::set_count`](crate::Connection::set_count).
    pub fn set_count(&mut self, now: Time, stream: StreamId, counted: Counted) {
        self.tell(now, stream, Word::Count(counted));
    }

    /// See [`Connection::tell_unconfirmed_end`](crate::Connection::tell_unconfirmed_end).
    pub fn tell_end(&mut self, now: Time, stream: StreamId, end: EarlierEnd) {
        self.tell(now, stream, Word::End(end));
        let is_such = |it: &Told| it.stream == stream && it.word.earlier_epoch().is_some();
        if self.counts.iter().filter(|it| is_such(it)).count() > MOST_ENDS {
            self.counts.extract_if(.., |it| is_such(it)).next();
        }
    }

    fn tell(&mut self, now: Time, stream: StreamId, word: Word) {
        let open = self.position(stream).and_then(|it| self.senders[it].stream());
        let told = open.map(|it| Told {
            stream,
            number: it.parameters.number,
            word,
            next: it.next_seq(),
            until: now + REPEAT_FOR,
        });
        self.counts
            .retain(|it| (it.stream, it.word.earlier_epoch()) != (stream, word.earlier_epoch()));
        self.counts.extend(told);
    }

    /// Forgets those that the peer has, and those whose epochs have ended.
    pub(super) fn review_counts(&mut self, now: Time) {
        let mut counts = std::mem::take(&mut self.counts);
        counts.retain(|told| {
            self.epoch_of(told).is_some_and(|it| now < told.until || it.tally().next <= told.next)
        });
        self.counts = counts;
    }

    pub(super) fn count_frames(&self, now: Time) -> impl Iterator<Item = StreamFrame> {
        let is_due = move |told: &&Told| {
            self.epoch_of(told).is_some_and(|it| now < told.until || it.next_seq() > told.next)
        };
        self.counts.iter().filter(is_due).map(|&Told { number, word, .. }| match word {
            Word::Count(counted) => StreamFrame::Count { number, counted },
            Word::End(end) => StreamFrame::Earlier { number, end },
        })
    }

    fn epoch_of(&self, told: &Told) -> Option<&super::SendStream> {
        self.senders[self.position(told.stream)?]
            .stream()
            .filter(|it| it.parameters.number == told.number)
    }
}
