//! The streams that this end receives: accepting them, and polling each for deliveries.

use super::reassembler::Step;
use super::recv::RecvStream;
use crate::connection::budgets::Budgets;
use crate::connection::session::Session;
use crate::event_queue::EventQueue;
use crate::protection::StreamParameters;
use crate::replay::ReplayWindow;
use crate::wire::control::{NameHash, StreamFrame};
use crate::wire::packet::StreamNumber;
use crate::{
    ConnectionEvent, Delivery, Event, MAX_STREAMS, RecvConfig, RecvStats, StreamError, StreamId,
    TICK, Time, TimeDelta,
};

/// A Refuse or a Stop is sent until this many ticks have passed. If all of them are lost, the peer's
/// next frame causes another.
const ANSWER_TICKS: u8 = 2;

pub struct Receivers {
    receivers: Vec<Receiver>,
    /// The stream numbers that have had an epoch in this session. None may have a second one, or its
    /// messages could be delivered twice.
    used_numbers: ReplayWindow,
    /// Refuse and Stop frames, each with the ticks that it has left.
    answers: Vec<(StreamFrame, u8)>,
    /// The receiver that is polled first.
    turn: usize,
    /// Equations that the decoders of ended epochs dropped, to bound their work.
    dropped_rows: u64,
}

struct Receiver {
    name: NameHash,
    deadline: TimeDelta,
    delivery: Delivery,
    stream: Option<Box<RecvStream>>,
    /// A mark has come in this epoch, so the peer has the Accept.
    confirmed: bool,
    /// The earliest time for its next epoch. It bounds the work that a peer can cause.
    reopen_at: Time,
    /// The application has been told that the link is down.
    link_down: bool,
    stats: RecvStats,
}

impl Default for Receivers {
    fn default() -> Self {
        let (receivers, answers) = (Vec::new(), Vec::new());
        Self { receivers, used_numbers: ReplayWindow::new(0), answers, turn: 0, dropped_rows: 0 }
    }
}

impl Receivers {
    pub fn add(&mut self, stream: StreamId, config: RecvConfig) -> Result<(), StreamError> {
        let name = NameHash::of(&config.name);
        if self.receivers.iter().any(|receiver| receiver.name == name) {
            return Err(StreamError::DuplicateName);
        }
        if self.receivers.len() == MAX_STREAMS {
            return Err(StreamError::TooMany);
        }
        self.receivers.push(Receiver {
            name,
            deadline: config.deadline,
            delivery: config.delivery,
            stream: None,
            confirmed: false,
            reopen_at: Time::default(),
            link_down: false,
            stats: RecvStats { stream, ..RecvStats::default() },
        });
        Ok(())
    }

    fn position(&self, stream: StreamId) -> Option<usize> {
        self.receivers.iter().position(|receiver| receiver.stats.stream == stream)
    }

    pub fn contains(&self, stream: StreamId) -> bool {
        self.position(stream).is_some()
    }

    pub fn remove(&mut self, stream: StreamId, events: &mut EventQueue) {
        if let Some(index) = self.position(stream) {
            self.end_epoch(index, false, events);
            self.receivers.remove(index);
        }
    }

    fn open(&self) -> impl Iterator<Item = &RecvStream> {
        self.receivers.iter().filter_map(|receiver| receiver.stream.as_deref())
    }

    /// The open stream whose data packets carry this byte.
    pub fn by_tag(&mut self, tag: u8) -> Option<&mut RecvStream> {
        let mut open = self.receivers.iter_mut().filter_map(|it| it.stream.as_deref_mut());
        open.find(|stream| stream.parameters.number.tag() == tag)
    }

    pub fn longest_deadline(&self) -> Option<TimeDelta> {
        self.open().map(|stream| stream.parameters.deadline).max()
    }

    /// Takes in a frame from a stream's sender, which wrote it at `written` by its own clock. Returns
    /// whether that opened an epoch.
    pub fn handle_frame(
        &mut self,
        now: Time,
        written: Time,
        frame: StreamFrame,
        session: &Session,
        events: &mut EventQueue,
    ) -> bool {
        let number = frame.number();
        let live = self.receivers.iter_mut().find(|receiver| receiver.number() == Some(number));
        match (frame, live) {
            (StreamFrame::Mark { mark, closing, earlier, .. }, Some(receiver)) => {
                receiver.confirmed = true;
                receiver.stream.iter_mut().for_each(|it| it.handle_marks(mark, closing, &earlier));
            }
            (_, Some(_)) => {}
            (StreamFrame::Open { name, deadline, .. }, None)
                if self.used_numbers.is_fresh(number.0) =>
            {
                let Some(index) = self.receivers.iter().position(|it| it.name == name) else {
                    self.answer(StreamFrame::Refuse { number });
                    return false;
                };
                let receiver = &self.receivers[index];
                // An Open that a newer one has overtaken is ignored.
                if receiver.number() < Some(number) && now >= receiver.reopen_at {
                    let deadline = deadline.min(receiver.deadline);
                    let sender = session.role.peer();
                    let parameters =
                        StreamParameters::new(&session.agreement, sender, number, deadline);
                    let stream = RecvStream::new(parameters, written, receiver.delivery);
                    self.start_epoch(now, index, stream, events);
                    return true;
                }
            }
            (_, None) => self.answer(StreamFrame::Stop { number }),
        }
        false
    }

    fn start_epoch(
        &mut self,
        now: Time,
        index: usize,
        stream: RecvStream,
        events: &mut EventQueue,
    ) {
        let StreamParameters { number, epoch, .. } = stream.parameters;
        // The peer has closed whichever stream had this name or this tag.
        for other in 0..self.receivers.len() {
            if other == index
                || self.receivers[other].number().is_some_and(|it| it.tag() == number.tag())
            {
                self.end_epoch(other, false, events);
            }
        }
        self.used_numbers.record(number.0);
        let receiver = &mut self.receivers[index];
        (receiver.stream, receiver.confirmed) = (Some(Box::new(stream)), false);
        receiver.reopen_at = now + TICK;
        events.push(receiver.stats.stream, ConnectionEvent::NewEpoch(epoch));
    }

    fn end_epoch(&mut self, index: usize, clean: bool, events: &mut EventQueue) {
        let receiver = &mut self.receivers[index];
        if let Some(stream) = receiver.stream.take() {
            self.dropped_rows += stream.dropped_rows();
            let (epoch, next) = (stream.parameters.epoch, stream.next());
            events.push(receiver.stats.stream, ConnectionEvent::EpochEnded { epoch, next, clean });
        }
    }

    fn answer(&mut self, frame: StreamFrame) {
        self.answers.retain(|(queued, _)| *queued != frame);
        if self.answers.len() < 2 * MAX_STREAMS {
            self.answers.push((frame, ANSWER_TICKS));
        }
    }

    pub fn write_frames(&self, frames: &mut Vec<StreamFrame>) {
        let unconfirmed = self.receivers.iter().filter(|receiver| !receiver.confirmed);
        frames.extend(unconfirmed.filter_map(|receiver| {
            let StreamParameters { number, deadline, .. } = receiver.stream.as_ref()?.parameters;
            Some(StreamFrame::Accept { number, deadline })
        }));
        frames.extend(self.answers.iter().map(|(frame, _)| frame.clone()));
    }

    pub fn tick(
        &mut self,
        now: Time,
        session: &mut Session,
        budgets: &mut Budgets,
        events: &mut EventQueue,
    ) {
        self.answers.retain_mut(|(_, ticks)| std::mem::replace(ticks, ticks.saturating_sub(1)) > 0);
        // A relay is checked even when it is over its budget, so that it cannot avoid the check.
        for (index, path) in session.paths.iter_mut().enumerate() {
            let mut work = hawser_codec::Work(0);
            let all_true = path.incoming.pollution.verify_samples(|tag, equation| {
                let stream = self.by_tag(tag)?;
                let audit = stream.audit(equation);
                work += stream.take_work();
                audit
            });
            budgets.charge_recoded(now, index, work);
            if !all_true {
                path.quarantine(now, events);
            }
        }
        self.receivers.iter_mut().flat_map(|it| &mut it.stream).for_each(|stream| stream.tick(now));
    }

    pub fn end_session(&mut self, events: &mut EventQueue) {
        for index in 0..self.receivers.len() {
            self.end_epoch(index, false, events);
            self.receivers[index].reopen_at = Time::default();
        }
        self.used_numbers = ReplayWindow::new(0);
        self.answers.clear();
    }

    /// `is_down` says whether the link is down for a stream with this deadline.
    pub fn report_link(&mut self, is_down: impl Fn(TimeDelta) -> bool, events: &mut EventQueue) {
        for receiver in &mut self.receivers {
            let Some(stream) = &receiver.stream else { continue };
            let down = is_down(stream.parameters.deadline);
            events.report_link(receiver.stats.stream, &mut receiver.link_down, down);
        }
    }

    /// The next delivery or loss of any stream. `None` means that the budget has ended this round of
    /// polling, or that there is none, or that an event was queued instead.
    pub fn poll(
        &mut self,
        now: Time,
        session: &mut Session,
        budgets: &mut Budgets,
        events: &mut EventQueue,
    ) -> Option<(StreamId, Event<'_>)> {
        let (index, step) = self.step(now, session, budgets, events)?;
        if let Step::Finish = step {
            self.end_epoch(index, true, events);
        }
        let Receiver { stream, stats, .. } = &mut self.receivers[index];
        let stream = stream.as_ref()?;
        match step {
            Step::Deliver { seq, valid_until, repaired } => {
                *(if repaired { &mut stats.repaired } else { &mut stats.received }) += 1;
                let (payload, sent_at) =
                    (stream.payload(), valid_until - stream.parameters.deadline);
                stats.delays.record(now - sent_at);
                Some((stats.stream, Event::Delivered { seq, payload, sent_at, valid_until }))
            }
            Step::Lose(lost) => {
                stats.lost += lost.end.0 - lost.start.0;
                Some((stats.stream, Event::Lost(lost)))
            }
            Step::Finish | Step::Continue | Step::Wait => None,
        }
    }

    /// Takes steps until one has a result. Each stream is served until it has to wait.
    fn step(
        &mut self,
        now: Time,
        session: &mut Session,
        budgets: &mut Budgets,
        events: &mut EventQueue,
    ) -> Option<(usize, Step)> {
        for _ in 0..self.receivers.len() {
            let index = self.turn % self.receivers.len();
            while let Some(stream) = &mut self.receivers[index].stream {
                if !budgets.may_poll(now) {
                    self.turn = index + 1;
                    return None;
                }
                let step = stream.step(now, &session.clock);
                budgets.charge_poll(now, stream.take_work());
                stream.take_verdict().apply(now, &mut session.paths, events);
                match step {
                    Step::Continue => {}
                    Step::Wait => break,
                    result => return Some((index, result)),
                }
            }
            self.turn = index + 1;
        }
        budgets.finish_poll();
        None
    }

    /// When some stream will stop waiting for a missing symbol.
    pub fn gives_up_at(&self) -> Option<Time> {
        self.open().filter_map(RecvStream::gives_up_at).min()
    }

    pub fn dropped_rows(&self) -> u64 {
        self.dropped_rows + self.open().map(RecvStream::dropped_rows).sum::<u64>()
    }

    pub fn stats(&self) -> Vec<RecvStats> {
        let epoch = |receiver: &Receiver| receiver.stream.as_ref().map(|it| it.parameters.epoch);
        self.receivers.iter().map(|it| RecvStats { epoch: epoch(it), ..it.stats }).collect()
    }
}

impl Receiver {
    fn number(&self) -> Option<StreamNumber> {
        self.stream.as_ref().map(|stream| stream.parameters.number)
    }
}
