//! The ring that leads to one application, and a private list of what is in it.
//!
//! Nothing is ever read back from the ring. The application only says how far it has got, and adds to two counts.

use std::collections::VecDeque;
use std::sync::atomic::Ordering::SeqCst;

use hawser::ring::{Label, Word, Writer};
use hawser::runtime::backlog::{Backlog, Record};
use hawser_proto::{Correction, Epoch, Seq, Time};

use super::places::Attachment;

pub(super) struct Client {
    pub attachment: Attachment,
    writer: Writer,
    /// A receive stream's records that it has not released, each with its position.
    messages: VecDeque<(u64, Seq, Time)>,
    records: VecDeque<(u64, Record)>,
    /// So many of the first messages have run out, and have been counted as lost.
    expired: usize,
    /// The messages from this position on are of the latest epoch.
    epoch_from: u64,
    /// How many messages it has released, and how many of those are counted as lost and as late.
    released: u64,
    counted: [u64; 2],
    /// How many of them it has given back, and those losses for its successor.
    unused: u64,
    pub given_back: Backlog,
    /// Its own two counts, as they were before it had released those.
    told: [u64; 2],
    /// The corrections that have found no room, as one.
    correction: Option<Correction>,
    /// Those in the ring that it has not released, each with its position.
    corrections: VecDeque<(u64, Correction)>,
}

/// A record that leaves the list.
pub(super) enum Listed {
    Message {
        seq: Seq,
        /// It has been counted as lost.
        has_expired: bool,
        is_of_latest_epoch: bool,
    },
    Record(Record),
}

impl Client {
    /// `greeting` is what it is told first.
    pub fn new(attachment: Attachment, greeting: impl Iterator<Item = Label>) -> Self {
        let mut writer = Writer::new(attachment.memory.outbound());
        greeting.for_each(|label| assert!(writer.push(&label, label.bytes()), "the ring is new"));
        let (messages, records, expired, epoch_from, released, counted, told, correction) =
            Default::default();
        Self {
            attachment,
            writer,
            messages,
            records,
            expired,
            epoch_from,
            released,
            counted,
            unused: 0,
            given_back: Backlog::default(),
            told,
            correction,
            corrections: VecDeque::new(),
        }
    }

    /// Returns whether it had room.
    pub fn push_message(
        &mut self,
        (epoch, seq): (Epoch, Seq),
        [sent_at, then]: [Time; 2],
        payload: &[u8],
    ) -> bool {
        let position = self.writer.position();
        let has_room = self.writer.push(&Label::Message { epoch, seq, sent_at, then }, payload);
        self.messages.extend(has_room.then_some((position, seq, then)));
        has_room
    }

    /// Writes what must come before the next message. Returns whether all of it had room.
    pub fn catch_up(&mut self, backlog: &mut Backlog, lists: bool) -> bool {
        if let Some(correction) = self.correction.take() {
            self.correct(correction);
        }
        while let Some(Record { epoch, event, .. }) = backlog.front() {
            let position = self.writer.position();
            let label = Label::Event(*epoch, event.clone());
            if !self.writer.push(&label, label.bytes()) {
                return false;
            }
            self.records.extend(backlog.pop().filter(|_| lists).map(|it| (position, it)));
        }
        self.correction.is_none()
    }

    /// The application must know of a correction before it takes any more of the messages that wait.
    pub fn correct(&mut self, mut correction: Correction) {
        if let Some(Correction { since, until, by }) = self.correction.take() {
            let (since, until) = (since.min(correction.since), until.max(correction.until));
            correction = Correction { since, until, by: by + correction.by };
        }
        let position = self.writer.position();
        if self.writer.push_urgent(&Label::Correction(correction)) {
            self.corrections.push_back((position, correction));
            self.publish(false);
            self.attachment.memory.word(Word::ReadAheadTo).store(self.writer.position(), SeqCst);
        } else {
            self.correction = Some(correction);
            self.void_messages();
        }
    }

    /// The corrections whose outcome the application may never have heard.
    pub fn into_unread_corrections(self) -> impl Iterator<Item = Correction> {
        self.corrections.into_iter().map(|it| it.1).chain(self.correction)
    }

    /// Makes every message in the ring a loss, unless the application has taken it already.
    pub fn void_messages(&mut self) {
        self.attachment.memory.word(Word::VoidBefore).store(self.writer.position(), SeqCst);
    }

    pub fn set_epoch(&mut self, epoch: Option<Epoch>) {
        self.attachment.memory.word(Word::Epoch).store(epoch.map_or(0, |it| it.0), SeqCst);
        if epoch.is_some() {
            self.epoch_from = self.writer.position();
        }
    }

    pub fn publish(&mut self, is_urgent: bool) {
        if self.writer.publish() {
            self.attachment.session.bell.ring(self.attachment.slot, is_urgent);
        }
    }

    /// Tells the application that nothing more will come.
    pub fn close(&self) {
        self.attachment.memory.word(Word::Closed).store(1, SeqCst);
        self.alert();
    }

    pub fn alert(&self) {
        self.attachment.session.bell.ring(self.attachment.slot, true);
    }

    /// Gives `visit` what the application has taken since the last call.
    pub fn take_released(&mut self, mut visit: impl FnMut(Listed)) {
        self.told =
            [Word::Expired, Word::Late].map(|it| self.attachment.memory.word(it).load(SeqCst));
        let released = self.writer.released();
        while self.corrections.pop_front_if(|it| it.0 < released).is_some() {}
        while let Some(listed) = self.pop_before(released) {
            if let Listed::Message { has_expired, .. } = listed {
                self.released += 1;
                self.counted[0] += u64::from(has_expired);
            }
            visit(listed);
        }
    }

    /// The oldest listed record, if it begins before `position`.
    pub fn pop_before(&mut self, position: u64) -> Option<Listed> {
        let next_record = self.records.front().map_or(position, |it| it.0.min(position));
        let Some((start, seq, _)) = self.messages.pop_front_if(|it| it.0 < next_record) else {
            return self.records.pop_front_if(|it| it.0 < position).map(|it| Listed::Record(it.1));
        };
        let has_expired = self.expired > 0;
        self.expired -= usize::from(has_expired);
        Some(Listed::Message { seq, has_expired, is_of_latest_epoch: start >= self.epoch_from })
    }

    /// The next message that was still unreleased after it had run out, and whether it is of the latest epoch. Take
    /// what has been released after `now`, and before this.
    pub fn next_expired(&mut self, now: Time) -> Option<(Seq, bool)> {
        let &(start, seq, _) = self.messages.get(self.expired).filter(|it| it.2 < now)?;
        self.expired += 1;
        Some((seq, start >= self.epoch_from))
    }

    /// How many more the application has found to be lost, and late, than have been counted.
    pub fn take_counts(&mut self) -> [u64; 2] {
        std::array::from_fn(|index| {
            let more = self.told[index].min(self.released).saturating_sub(self.counted[index]);
            self.counted[index] += more;
            more
        })
    }

    /// Counts one more of the released messages as lost. Returns false if all are counted already.
    pub fn count_unused(&mut self) -> bool {
        let has_one = self.counted[0] + self.unused < self.released;
        self.unused += u64::from(has_one);
        has_one
    }

    /// The messages of the latest epoch whose fate is open, in the order of the ring.
    pub fn held(&self) -> impl Iterator<Item = Seq> {
        let from = self.writer.peek_released().max(self.epoch_from);
        self.messages
            .range(self.messages.partition_point(|it| it.0 < from).max(self.expired)..)
            .map(|it| it.1)
    }
}
