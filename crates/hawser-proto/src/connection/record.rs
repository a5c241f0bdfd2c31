//! The connection's part in a crane's [`Record`] of its desks: the crane keeps and enforces that, and a host asks about it.

use hawser_control::{Record, SessionStart};
use hawser_wire::format::control::StreamFrame;
use hawser_wire::format::record::{Answer, Question};
use hawser_wire::{Console, TICK, Time};

use super::Connection;

/// An answer goes with the control packets of so many ticks. If all are lost, the question is repeated.
const ANSWER_TICKS: u64 = 2;

/// Most connections use one half of it, or neither.
#[derive(Default)]
pub(super) struct RecordState {
    /// At a crane.
    record: Option<Box<Record>>,
    answers_until: Time,
    /// At a host: the last question of the session.
    asking: Option<Box<Asking>>,
    /// Its last take leaves the crane its driver.
    pub keeps_driver: bool,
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

    pub fn end_session(&mut self) {
        self.asking = None;
        self.begin_session(SessionStart::Continued);
    }

    pub fn begin_session(&mut self, start: SessionStart) {
        self.record.iter_mut().for_each(|it| it.begin_session(start));
    }

    pub fn write_frames(&self, now: Time, frames: &mut Vec<StreamFrame>) {
        if let Some(Asking { question, answer: None, .. }) = self.asking.as_deref() {
            let question = Question { keeps_driver: self.keeps_driver, ..question.clone() };
            frames.push(StreamFrame::Question(question.into()));
        }
        if now < self.answers_until {
            frames.extend(
                self.record.as_ref().and_then(|it| it.answer(now)).map(StreamFrame::Answer),
            );
        }
    }

    /// Whether the record forbids an epoch with this origin. Its host is then told who drives.
    pub fn refuses(&mut self, now: Time, origin: Option<u16>) -> bool {
        let refuses =
            self.record.as_ref().zip(origin).is_some_and(|(it, origin)| !it.allows(origin));
        if refuses {
            self.answers_until = now + TICK * ANSWER_TICKS;
        }
        refuses
    }

    /// Returns whether it is a new one.
    pub fn handle_question(&mut self, now: Time, console: Console, question: &Question) -> bool {
        let Some(record) = &mut self.record else { return false };
        self.answers_until = now + TICK * ANSWER_TICKS;
        record.handle_question(now, console, question)
    }

    /// Returns whether it is news. A crane can lose its driver between two questions, but never gain one.
    pub fn handle_answer(&mut self, answer: Answer) -> bool {
        let Some(asking) = self.asking.as_mut().filter(|it| it.question.number == answer.number)
        else {
            return false;
        };
        let is_news = asking.answer.is_none_or(|it| it.driver.is_some() && answer.driver.is_none());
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
    pub fn keep_record(&mut self, run: u64) {
        self.desks.record = Some(Record::new(run).into());
    }

    /// At a host: repeats this question until it is [answered](Self::poll_answer), or the session ends. With no session it
    /// waits for the next.
    pub fn ask(&mut self, now: Time, question: Question) {
        self.desks.asking = Some(Asking { question, answer: None, is_news: false }.into());
        if self.session.is_some() {
            self.tell_soon(now);
        }
    }

    /// The answer to the session's last question, once, and again if the crane then loses its driver.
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
            self.receivers.end_forbidden_epochs(record, &mut self.events);
            self.desks.answers_until = now + TICK * ANSWER_TICKS;
            self.tell_soon(now);
        }
    }
}
