//! A stream's events on their way to whichever application has it.
//!
//! A message goes straight into the ring, or is a numbered loss: nothing waits here. Other events wait in a backlog
//! while the ring is full, or while no application is attached. What an application leaves unread goes back into that
//! backlog, its messages as losses.

use std::ops::Range;
use std::sync::Arc;

use hawser::ring::Label;
use hawser::runtime::backlog::{Backlog, Record, StreamEvent, only};
use hawser::stats::Failures;
use hawser_proto::{ConnectionEvent, Correction, Epoch, Event, Seq, Time, TimeDelta, Undelivered};

use super::client::{Client, Listed};
use super::places::Attachment;
use super::session::Session;
use super::taken::Taken;
use crate::adapters::ledger::Ledger;

/// One request gives back at most so many messages, which bounds the worker's work.
const MOST_GIVEN_BACK: usize = 2_048;

pub(super) struct Outflow {
    client: Option<Client>,
    /// The stream's latest epoch, and whether that goes on.
    epoch: Epoch,
    is_live: bool,
    backlog: Backlog,
    /// For a receive stream, the state after all that applications have read. For a send stream, the present one.
    context: Context,
    receiving: Option<Receiving>,
    /// The name for the next event that tells of a controller.
    controller_name: Option<Box<str>>,
}

/// What only a receive stream has.
struct Receiving {
    ledger: Ledger,
    deadline: TimeDelta,
    is_ordered: bool,
    /// The losses of this epoch that only the application has the numbers of.
    unnumbered: u64,
    taken: Taken,
}

/// What an application that attaches is told first.
#[derive(Default)]
struct Context {
    controller: Option<StreamEvent>,
    /// The epoch, and the number after the highest that is accounted for.
    epoch: Option<(Epoch, Seq)>,
    /// The target rate, or that the stream is refused.
    sending: Option<ConnectionEvent>,
    is_link_down: bool,
}

impl Outflow {
    pub fn of_send_stream() -> Self {
        let (client, backlog, context, receiving, controller_name) = Default::default();
        Self {
            client,
            epoch: Epoch(0),
            is_live: false,
            backlog,
            context,
            receiving,
            controller_name,
        }
    }

    pub fn of_receive_stream(ledger: Ledger, deadline: TimeDelta, is_ordered: bool) -> Self {
        Self {
            receiving: Some(Receiving {
                ledger,
                deadline,
                is_ordered,
                unnumbered: 0,
                taken: Taken::default(),
            }),
            ..Self::of_send_stream()
        }
    }

    pub fn holder(&self) -> Option<&Arc<Session>> {
        self.client.as_ref().map(|it| &it.attachment.session)
    }

    /// `next` is a send stream's next number.
    pub fn attach(&mut self, attachment: Attachment, next: Option<Seq>) {
        let Context { ref controller, epoch, sending, is_link_down } = self.context;
        let controller = controller.clone().map(|it| Label::Event(Epoch(0), it));
        let of_event = |it| Label::Event(Epoch(0), StreamEvent::Connection(it));
        let epoch = epoch.map(|(epoch, first)| Label::NewEpoch(epoch, next.unwrap_or(first)));
        let link = is_link_down.then_some(ConnectionEvent::LinkDown);
        let greeting = [controller, epoch, sending.map(of_event), link.map(of_event)];
        let client = self.client.insert(Client::new(attachment, greeting.into_iter().flatten()));
        client.set_epoch(self.is_live.then_some(self.epoch));
        self.receiving.iter_mut().for_each(|it| it.taken.begin());
        self.flush();
    }

    /// The stream has ended. Its application may still read what is in the ring.
    pub fn close(&mut self) {
        self.flush();
        self.client.iter_mut().for_each(|it| while it.pop_before(u64::MAX).is_some() {});
    }

    /// Makes losses of messages that the application says it has taken and not used.
    pub fn take_back(&mut self, unused: Vec<(u64, Range<u64>)>) {
        self.flush();
        let Some((client, receiving)) = self.client.as_mut().zip(self.receiving.as_mut()) else {
            return;
        };
        let each =
            unused.into_iter().flat_map(|(epoch, all)| all.map(move |it| (Epoch(epoch), Seq(it))));
        for (epoch, seq) in each.take(MOST_GIVEN_BACK) {
            let next = self.context.epoch.filter(|it| it.0 == epoch).map(|it| it.1);
            if next.is_some_and(|it| seq >= it) || !client.count_unused() {
                return;
            }
            receiving.lose(seq, next.is_some() && epoch == self.epoch);
            // The next application begins in the epoch that this one has reached.
            if next.is_some() {
                let event = StreamEvent::lost(only(seq));
                client.given_back.push(Record { at: Time::default(), epoch, event });
            }
        }
    }

    /// Ends the ring.
    pub fn detach(&mut self) {
        self.flush();
        self.take_counts();
        let Some(mut client) = self.client.take() else { return };
        client.close();
        let mut later =
            std::mem::replace(&mut self.backlog, std::mem::take(&mut client.given_back));
        if let Some(receiving) = &mut self.receiving {
            let mut epoch = self.context.epoch.map_or(self.epoch, |it| it.0);
            while let Some(listed) = client.pop_before(u64::MAX) {
                let record = match listed {
                    Listed::Message { seq, has_expired, is_of_latest_epoch } => {
                        if !has_expired {
                            receiving.lose(seq, is_of_latest_epoch);
                        }
                        Record { at: Time::default(), epoch, event: StreamEvent::lost(only(seq)) }
                    }
                    Listed::Record(record) => record,
                };
                epoch = record.epoch;
                self.backlog.push(record);
            }
            std::iter::from_fn(|| later.pop()).for_each(|it| self.backlog.push(it));
            receiving.taken.end();
            client
                .into_unread_corrections()
                .for_each(|it| receiving.correct(it, &mut self.backlog));
        }
    }

    /// Takes an event of a receive stream. The application sees it after the next [`flush`](Self::flush).
    pub fn put(&mut self, event: Event<'_>) {
        let receiving = self.receiving.as_mut().expect("it is a receive stream");
        let Receiving { ledger, deadline, .. } = receiving;
        let event = match event {
            Event::Delivered { seq, payload, sent_at, valid_until } => {
                match &mut self.client {
                    Some(client) => {
                        if client.catch_up(&mut self.backlog, true)
                            && client.push_message(
                                (self.epoch, seq),
                                [sent_at, valid_until],
                                payload,
                            )
                        {
                            return;
                        }
                        ledger.lose(seq);
                    }
                    None => ledger.lose_unheard(seq),
                }
                return self.tell(StreamEvent::lost(only(seq)));
            }
            // A message can wait in the ring until its deadline, so the correction reaches that much further.
            Event::Corrected(correction) => {
                let correction = Correction { until: correction.until + *deadline, ..correction };
                receiving.correct(correction, &mut self.backlog);
                return self.client.iter_mut().for_each(|it| it.correct(correction));
            }
            Event::Lost(numbers) => StreamEvent::lost(numbers),
            Event::Connection(event) => StreamEvent::Connection(event),
        };
        ledger.report(event.clone());
        self.tell(event);
    }

    /// Takes any event but a message, of a stream in either direction.
    pub fn tell(&mut self, mut event: StreamEvent) {
        match event {
            StreamEvent::Connection(ConnectionEvent::Controller(Some(console))) => {
                let name = self.controller_name.take();
                event = name.map_or(event, |it| StreamEvent::NamedController(console, it));
            }
            StreamEvent::Connection(ConnectionEvent::NewEpoch(epoch)) => {
                self.take_counts();
                (self.epoch, self.is_live) = (epoch, true);
                self.client.iter_mut().for_each(|it| it.set_epoch(Some(epoch)));
                self.receiving.iter_mut().for_each(|it| it.unnumbered = 0);
            }
            StreamEvent::Connection(ConnectionEvent::EpochEnded { .. }) => {
                self.is_live = false;
                self.client.iter_mut().for_each(|it| it.set_epoch(None));
            }
            _ => {}
        }
        if self.receiving.is_none() {
            self.context.apply(&event);
        }
        if self.receiving.is_some() || self.client.is_some() {
            self.backlog.push(Record { at: Time::default(), epoch: self.epoch, event });
        }
    }

    pub fn name_next_controller(&mut self, name: &str) {
        self.controller_name = Some(name.into());
    }

    /// Makes the application's library look at the header.
    pub fn alert(&self) {
        self.client.iter().for_each(Client::alert);
    }

    /// Makes every message in the ring a loss, unless the application has taken it already.
    pub fn void_messages(&mut self) {
        self.client.iter_mut().for_each(Client::void_messages);
    }

    pub fn flush(&mut self) {
        let Some(client) = &mut self.client else { return };
        client.catch_up(&mut self.backlog, self.receiving.is_some());
        client.publish(self.receiving.is_none());
        client.take_released(|listed| match listed {
            Listed::Message { seq, has_expired, .. } => {
                self.context.account_for(only(seq).end);
                if let Some((receiving, (epoch, _))) =
                    self.receiving.as_mut().zip(self.context.epoch)
                    && !has_expired
                {
                    receiving.taken.add(epoch, seq);
                }
            }
            Listed::Record(record) => self.context.apply(&record.event),
        });
    }

    /// Call it often, with a time that has passed.
    pub fn maintain(&mut self, now: Time) {
        self.flush();
        self.take_counts();
        let Some(receiving) = &mut self.receiving else { return };
        if let Some(client) = &mut self.client {
            receiving.taken.date(now);
            while let Some((seq, is_of_latest_epoch)) = client.next_expired(now) {
                receiving.lose(seq, is_of_latest_epoch);
            }
            if receiving.ledger.failures.icmp_error.is_some() {
                receiving.ledger.let_alarm_run_out();
            }
        }
        receiving.ledger.maintain();
    }

    /// A message in the ring is held until the application takes it, or until it has run out.
    pub fn undelivered(&self) -> Option<Undelivered> {
        let Receiving { ledger, is_ordered, unnumbered, .. } = self.receiving.as_ref()?;
        let mut held = self.client.iter().flat_map(Client::held);
        let Undelivered { epoch, lost, .. } = ledger.undelivered();
        let held_from = if *is_ordered { held.next() } else { held.min() };
        Some(Undelivered { epoch, held_from, lost: lost + unnumbered })
    }

    /// Those of a receive stream.
    pub fn failures(&self) -> Failures {
        self.receiving.as_ref().map(|it| it.ledger.failures).unwrap_or_default()
    }

    fn take_counts(&mut self) {
        if let Some((client, receiving)) = self.client.as_mut().zip(self.receiving.as_mut()) {
            let [lost, late] = client.take_counts();
            receiving.ledger.failures.lost += lost;
            receiving.ledger.failures.late += late;
            receiving.unnumbered += lost;
        }
    }
}

impl Receiving {
    /// Reports what the applications that have ended may have got late, in the log and to their successor.
    fn correct(&mut self, correction: Correction, backlog: &mut Backlog) {
        let (late, count) = self.taken.correct(correction);
        self.ledger.failures.late += count;
        for (epoch, numbers) in late {
            let event = StreamEvent::Late(numbers);
            if epoch == self.ledger.epoch() {
                self.ledger.report(event.clone());
            }
            backlog.push(Record { at: Time::default(), epoch, event });
        }
    }

    /// No line of an earlier epoch may follow the start of a new one.
    fn lose(&mut self, seq: Seq, is_of_latest_epoch: bool) {
        match is_of_latest_epoch {
            true => self.ledger.lose(seq),
            false => self.ledger.failures.lost += 1,
        }
    }
}

impl Context {
    fn account_for(&mut self, end: Seq) {
        self.epoch.iter_mut().for_each(|(_, next)| *next = end.max(*next));
    }

    fn apply(&mut self, event: &StreamEvent) {
        match *event {
            StreamEvent::NamedController(..) => self.controller = Some(event.clone()),
            StreamEvent::Lost { ref among, .. } => self.account_for(among.end),
            StreamEvent::Connection(event) => match event {
                ConnectionEvent::NewEpoch(epoch) => {
                    (self.epoch, self.sending) = (Some((epoch, Seq(0))), None)
                }
                ConnectionEvent::EpochEnded { .. } => (self.epoch, self.sending) = (None, None),
                ConnectionEvent::TargetRate(_) | ConnectionEvent::Refused => {
                    self.sending = Some(event)
                }
                ConnectionEvent::LinkDown => self.is_link_down = true,
                ConnectionEvent::LinkUp => self.is_link_down = false,
                ConnectionEvent::Controller(_) => {
                    self.controller = Some(StreamEvent::Connection(event))
                }
                ConnectionEvent::Alarm(_) => {}
            },
            _ => {}
        }
    }
}

#[cfg(test)]
mod tests {
    use hawser::ring::{Bell, Reader, StreamMemory, socket};
    use hawser::{Direction, now};

    use super::*;

    const EPOCH: Epoch = Epoch(5);
    const DEADLINE: TimeDelta = TimeDelta::from_secs(60);

    fn in_an_epoch() -> Outflow {
        let mut outflow = Outflow::of_receive_stream(Ledger::for_test(), DEADLINE, true);
        outflow.put(Event::Connection(ConnectionEvent::NewEpoch(EPOCH)));
        outflow
    }

    fn attach(outflow: &mut Outflow) -> Reader {
        let (socket, bell) = (socket::open().unwrap().into(), Bell::create().unwrap().0);
        let memory = StreamMemory::create(Direction::Receive, DEADLINE).unwrap().0;
        let (session, reader) = (Session { id: 1, socket, bell }, Reader::new(memory.outbound()));
        outflow.attach(Attachment { session: session.into(), slot: 1, memory }, None);
        reader
    }

    fn deliver(outflow: &mut Outflow, numbers: Range<u64>) {
        for seq in numbers.map(Seq) {
            let (sent_at, valid_until) = (now(), now() + DEADLINE);
            outflow.put(Event::Delivered { seq, payload: b"", sent_at, valid_until });
        }
    }

    fn correct(outflow: &mut Outflow, since: Time) {
        outflow.put(Event::Corrected(Correction { since, until: now(), by: DEADLINE }));
    }

    /// Takes all that is in the ring, and returns the first and last number of each report of late messages.
    fn take(outflow: &mut Outflow, reader: &mut Reader) -> Vec<[u64; 2]> {
        outflow.flush();
        reader.look().unwrap();
        let labels = Vec::from_iter(std::iter::from_fn(|| reader.pop().unwrap()));
        reader.release(reader.position());
        let late = |label| match label {
            Label::Event(EPOCH, StreamEvent::Late(it)) => Some([it.start.0, it.end.0 - 1]),
            _ => None,
        };
        labels.into_iter().filter_map(late).collect()
    }

    #[test]
    fn a_correction_names_what_a_program_had_taken_that_has_ended_or_ends_before_it_reads() {
        for ends_first in [true, false] {
            let mut outflow = in_an_epoch();
            let mut first = attach(&mut outflow);
            deliver(&mut outflow, 0..3);
            take(&mut outflow, &mut first);
            outflow.maintain(now());
            let since = now() + TimeDelta::from_nanos(1);
            deliver(&mut outflow, 3..6);
            take(&mut outflow, &mut first);
            if ends_first {
                outflow.detach();
            }
            correct(&mut outflow, since);
            outflow.detach();
            let mut second = attach(&mut outflow);
            assert_eq!(take(&mut outflow, &mut second), [[3, 5]], "{ends_first}");
            assert_eq!(outflow.failures().late, 3);
        }
    }

    #[test]
    fn a_program_that_reads_a_correction_judges_its_own_messages() {
        let (mut outflow, since) = (in_an_epoch(), now());
        let mut first = attach(&mut outflow);
        deliver(&mut outflow, 0..3);
        take(&mut outflow, &mut first);
        outflow.detach();
        let mut second = attach(&mut outflow);
        deliver(&mut outflow, 3..6);
        take(&mut outflow, &mut second);
        outflow.maintain(now());
        correct(&mut outflow, since);
        assert_eq!(take(&mut outflow, &mut second), [[0, 2]]);
        outflow.detach();
        assert_eq!(outflow.failures().late, 3);
    }
}
