//! The connection's part in a crane's [`Record`] of its desks: the crane keeps and enforces that, and a host asks about it.

use hawser_control::{Grant, NOTE_DEADLINE, Record, SessionStart};
use hawser_wire::format::control::StreamFrame;
use hawser_wire::format::record::{Answer, Question};
use hawser_wire::{Console, PublicKey, TICK, Time};

use super::Connection;
use crate::clock::ClockBound;

/// An answer goes with the control packets of so many ticks. If all are lost, the question is repeated.
const ANSWER_TICKS: u64 = 2;

/// Most connections use one half of it, or neither.
#[derive(Default)]
pub(super) struct RecordState {
    /// At a crane.
    record: Option<Box<Record>>,
    answers_until: Time,
    key: Option<PublicKey>,
    /// At a crane's end of a direct drive: the number of that desk.
    only_origin: Option<u16>,
    /// How the session has begun, until its first packet is read.
    pub start: Option<SessionStart>,
    /// At a host: the last question of the session.
    asking: Option<Box<Asking>>,
}

struct Asking {
    question: Question,
    answer: Option<Answer>,
    is_news: bool,
}

impl RecordState {
    pub fn is_asking(&self) -> bool {
        self.asking.as_ref().is_some_and(|it| it.answer.is_none())
    }

    pub fn end_session(&mut self, now: Time) {
        self.asking = None;
        self.begin_session(now, SessionStart::Continued);
    }

    pub fn begin_session(&mut self, now: Time, start: SessionStart) {
        self.record.iter_mut().for_each(|it| it.begin_session(now, start));
    }

    /// The first packet of a take says whether the driver stays, so a direct drive either ends at once or loses nothing.
    pub fn settle_start(&mut self, now: Time, keeps_driver: bool) {
        match self.start.take() {
            Some(SessionStart::Taken) if keeps_driver => {
                self.begin_session(now, SessionStart::Continued)
            }
            start => start.into_iter().for_each(|it| self.begin_session(now, it)),
        }
    }

    pub fn write_frames(&self, now: Time, frames: &mut Vec<StreamFrame>) {
        if let Some(Asking { question, answer: None, .. }) = self.asking.as_deref() {
            frames.push(StreamFrame::Question(question.clone().into()));
        }
        let due = self.record.as_ref().filter(|it| now < self.answers_until || it.has_news());
        if let Some(answer) = due.and_then(|it| it.answer(now)) {
            frames.push(StreamFrame::Answer(Answer { key: self.key, ..answer }.into()));
        }
    }

    /// Whether the record forbids an epoch with this origin. Its host is then told who drives.
    pub fn refuses(&mut self, now: Time, origin: Option<u16>) -> bool {
        if self.only_origin.is_some() {
            return origin != self.only_origin;
        }
        let refuses =
            self.record.as_ref().zip(origin).is_some_and(|(it, origin)| !it.allows(origin));
        if refuses {
            self.answers_until = now + TICK * ANSWER_TICKS;
        }
        refuses
    }

    /// Returns whether it is a new one. It was `written` at that time by the host's clock.
    pub fn handle_question(
        &mut self,
        now: Time,
        console: Console,
        (mut question, written): (Question, Time),
        clock: &ClockBound,
    ) -> bool {
        let Some(record) = &mut self.record else { return false };
        if let Some(until) = &mut question.until {
            let Some(earliest) = clock.earliest(now, written, NOTE_DEADLINE) else { return false };
            *until = earliest + (*until - written);
        }
        self.answers_until = now + TICK * ANSWER_TICKS;
        record.handle_question(now, console, &question)
    }

    /// Returns whether it is news.
    pub fn handle_answer(&mut self, answer: Answer) -> bool {
        let Some(asking) = self.asking.as_mut().filter(|it| it.question.number == answer.number)
        else {
            return false;
        };
        let is_news = asking.answer.is_none_or(|it| it.changes < answer.changes);
        if is_news {
            (asking.answer, asking.is_news) = (Some(answer), true);
        }
        is_news
    }

    pub fn record(&self) -> Option<&Record> {
        self.record.as_deref()
    }
}

impl Connection {
    /// Makes this end a crane. It then delivers an epoch with an [origin](crate::Epoch::origin) only if its host has made that
    /// desk its driver. `run` must be random.
    pub fn keep_record(&mut self, now: Time, run: u64) {
        self.desks.record = Some(Record::new(run, now).into());
    }

    /// At a crane: who drives it, and who may connect to do so.
    pub fn record(&self) -> Option<&Record> {
        self.desks.record()
    }

    /// At a crane: its key in direct drives, which its hosts pass on to desks. With none, it ends such a drive and allows no other.
    pub fn set_drive_key(&mut self, now: Time, key: Option<PublicKey>) {
        let Some(record) = &mut self.desks.record else { return };
        let is_news = std::mem::replace(&mut self.desks.key, key) != key;
        if key.is_none() {
            record.end_direct_drive();
        }
        if is_news && self.session.is_some() {
            record.note_change();
            self.follow_record(now);
        }
    }

    /// At a crane: a desk's own connection has proved this grant. Returns whether that makes it the driver.
    pub fn commit_drive(&mut self, now: Time, grant: Grant) -> bool {
        let is_driver = self.desks.record.as_mut().is_some_and(|it| it.commit(now, grant));
        if is_driver {
            self.follow_record(now);
        }
        is_driver
    }

    /// Makes this a crane's end of a direct drive, which takes only epochs with this desk's number as their origin.
    pub fn accept_only(&mut self, desk: u16) {
        self.desks.only_origin = Some(desk);
    }

    /// Ends a receive stream's epoch at once. Its sender is told, and begins another.
    pub fn end_epoch(&mut self, now: Time, stream: hawser_wire::StreamId) {
        self.receivers.end_epochs_of(stream, &mut self.events);
        self.tell_soon(now);
    }

    /// Ends its session at once, with no word to the peer. The last events of its epochs follow.
    pub fn hang_up(&mut self, now: Time) {
        self.end_session(now);
    }

    /// For how long its peer has shown no sign of life, although it should have. There is none with no confirmed session.
    pub fn silence(&self, now: Time) -> Option<hawser_wire::TimeDelta> {
        self.confirmed_session().map(|it| it.liveness.dead_for(now))
    }

    /// At a host: repeats this question until it is [answered](Self::poll_answer), or the session ends. With no session it
    /// waits for the next.
    pub fn ask(&mut self, now: Time, question: Question) {
        self.desks.asking = Some(Asking { question, answer: None, is_news: false }.into());
        if self.session.is_some() {
            self.tell_soon(now);
        }
    }

    /// The answer to the session's last question, once, and again if the crane's driver then changes.
    pub fn poll_answer(&mut self) -> Option<Answer> {
        let asking = self.desks.asking.as_mut()?;
        asking.answer.filter(|_| std::mem::take(&mut asking.is_news))
    }

    /// Ends a drive whose console has left the list.
    pub(super) fn relist_record(&mut self, now: Time) {
        let is_listed = |console| self.config.peers.iter().any(|it| it.console == console);
        if let Some(record) = &mut self.desks.record
            && record.keep_grants_of(is_listed)
        {
            self.follow_record(now);
        }
    }

    /// The driver has changed with no question.
    fn follow_record(&mut self, now: Time) {
        let record = self.desks.record().expect("it has changed");
        self.receivers.end_forbidden_epochs(record, &mut self.events);
        self.tell_soon(now);
    }
}
