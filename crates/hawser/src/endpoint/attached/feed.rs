//! The application's ends of one stream's rings.
//!
//! A message stays in the ring until the application asks for it, and is then copied once. Its room is released just
//! before it is returned. That tells the service that it has been handed over. The clock is read after that, so a message
//! that the service finds unreleased at its deadline is surely a loss.

use std::os::fd::OwnedFd;
use std::sync::Arc;
use std::sync::atomic::Ordering::{Acquire, Relaxed, SeqCst};

use hawser_proto::{ConnectionEvent, Correction, Epoch, Event, Seq, Time, TimeDelta};

use crate::endpoint::unread::{Header, Unread, is_too_late};
use crate::ring::{
    Bell, Corrupt, Label, Numbering, Reader, Ring, Sleeper, Stamp, StreamMemory, Tally, Word,
    Writer,
};
use crate::runtime::backlog::{StreamEvent, only};

/// Reads what the service writes.
pub(in crate::endpoint) struct Feed {
    memory: StreamMemory,
    reader: Reader,
    /// By how many nanoseconds the service's clock is ahead.
    ahead: i64,
    /// That of the next message.
    spell: Stamp,
    /// The last [`Word::VoidBefore`] that it has acted on.
    voided: u64,
    released: u64,
    /// The messages of the present epoch that it has read of. If the service dies, this says how that has ended.
    tally: Option<Tally>,
    /// While there is none: the last epoch that it has read of, and the number up to which it has.
    reached: Option<(Epoch, Seq)>,
    /// Where a receive stream names the messages that it has missed.
    misses: Writer,
}

/// Writes a send stream's messages.
pub(in crate::endpoint) struct Outlet {
    memory: StreamMemory,
    events: Ring,
    writer: Writer,
    doorbell: Doorbell,
    ahead: i64,
}

/// A send stream's slot in the bell of its worker.
pub(in crate::endpoint) struct Doorbell {
    pub(super) worker: Arc<WorkerBell>,
    pub(super) slot: u32,
}

/// What wakes one of the service's workers.
pub(super) struct WorkerBell {
    pub bell: Bell,
    pub waker: OwnedFd,
}

impl Feed {
    pub(super) fn new(memory: StreamMemory, ahead: i64) -> Self {
        Self {
            reader: Reader::new(memory.outbound()),
            misses: Writer::new(memory.inbound()),
            memory,
            ahead,
            spell: Stamp::default(),
            voided: 0,
            released: 0,
            tally: None,
            reached: None,
        }
    }

    /// Tells the service where the last ring has ended, so that what lay beyond gets its numbers.
    pub fn resume(&mut self, place: (Epoch, Seq)) {
        self.memory.set_last_place(place);
        self.reached = Some(place);
    }

    /// After its [last events](Self::last_events): where it has ended.
    pub fn reached(&self) -> Option<(Epoch, Seq)> {
        self.reached
    }

    pub fn has_news(&self) -> bool {
        self.reader.has_news()
    }

    /// Whether the service has written its last record.
    pub fn is_closed(&self) -> bool {
        self.memory.word(Word::Closed).load(Acquire) != 0
    }

    /// Whether a send stream can have its next ring, although this one has not ended.
    pub fn is_replaced(&self) -> bool {
        self.memory.word(Word::Replaced).load(Acquire) != 0
    }

    /// The epoch whose start it has read, and not its end.
    pub fn open_epoch(&self) -> Option<Epoch> {
        Some(self.tally.as_ref()?.epoch)
    }

    pub fn present_epoch(&self) -> Option<Epoch> {
        Some(self.memory.word(Word::Epoch).load(Acquire)).filter(|&it| it != 0).map(Epoch)
    }

    /// The epoch that the service has asked the sender to end.
    pub fn ended_here(&self) -> Option<Epoch> {
        Some(self.memory.word(Word::EndedHere).load(Acquire)).filter(|&it| it != 0).map(Epoch)
    }

    pub fn agreed_deadline(&self) -> Option<TimeDelta> {
        let nanos = self.memory.word(Word::Deadline).load(Acquire);
        (nanos != 0).then(|| TimeDelta::from_nanos(nanos))
    }

    pub fn most_unread(&self) -> usize {
        self.memory.most_unread()
    }

    /// Whether a send stream has moved to another worker.
    pub fn is_unbound(&self) -> bool {
        self.memory.word(Word::Unbound).load(Acquire) != 0
    }

    /// Reads a receive stream's records into `unread`: up to the first message that is still in time, or `all`.
    pub fn fill(&mut self, unread: &mut Unread, now: Time, all: bool) -> Result<(), Corrupt> {
        let [abandoned, until, checked] =
            [Word::AbandonedUntil, Word::CheckedUntil, Word::CheckedEpoch]
                .map(|it| self.memory.word(it).load(Acquire));
        let ahead = self.memory.word(Word::ReadAheadTo).load(Acquire);
        self.reader.look()?;
        // After the look, so that it is as new as any record.
        let void = self.memory.word(Word::VoidBefore).load(Acquire);
        if std::mem::replace(&mut self.voided, void) != void {
            unread.give_up_messages(now);
        }
        while all || !unread.has_message() || self.reader.position() < ahead {
            let position = self.reader.position();
            match self.next()? {
                None => break,
                Some(Label::Spell(spell)) => self.spell = spell,
                Some(Label::Checked(epoch, times)) => self.note_checked(unread, now, epoch, times),
                Some(Label::Accounted(_)) => {}
                Some(Label::Miss(_)) => return Err(Corrupt),
                Some(Label::Message { epoch, seq, sent_at, then }) => {
                    let [sent_at, valid_until] =
                        [sent_at, then].map(|it| it.minus_nanos(self.ahead));
                    let valid_until = if position < void { Time::default() } else { valid_until };
                    let (spell, ring) = (self.spell, unread.ring);
                    let header =
                        Header { epoch, seq, sent_at, valid_until, spell, ring, lent_for: None };
                    let mut bytes = Vec::new();
                    if !is_too_late(now, valid_until) {
                        self.reader.read_payload(&mut bytes);
                    }
                    unread.push_message(now, header, bytes, position);
                }
                Some(Label::NewEpoch(epoch, _)) => {
                    unread
                        .push_event(now, StreamEvent::Connection(ConnectionEvent::NewEpoch(epoch)));
                }
                Some(Label::Event(epoch, late @ StreamEvent::Late(_))) => {
                    unread.push_event_of(now, epoch, late)
                }
                Some(Label::Event(_, event)) => unread.push_event(now, event),
                Some(Label::Correction(Correction { since, until, by })) => {
                    let [since, until] = [since, until].map(|it| it.minus_nanos(self.ahead));
                    unread.push(now, Event::Corrected(Correction { since, until, by }));
                }
            }
        }
        self.note_checked(unread, now, Epoch(checked), [until, abandoned].map(Time::from_nanos));
        unread.awaited = self.tally.as_ref().map(|it| (it.epoch, it.next));
        Ok(())
    }

    fn note_checked(&self, unread: &mut Unread, now: Time, epoch: Epoch, times: [Time; 2]) {
        let [until, abandoned_until] = times.map(|it| it.minus_nanos(self.ahead));
        unread.note_checked(now, epoch, until, abandoned_until);
    }

    /// Tells the service what has failed, and then what the application has been given. What is released and was not
    /// named first counts as taken.
    pub fn confirm(&mut self, unread: &mut Unread, ring: u64) {
        let Some(account) = unread.account_of(ring) else { return };
        let is_all_told = account.tell(|it| self.misses.push(&Label::Miss(it.clone()), &[]));
        self.misses.publish();
        if let Some((position, time)) = unread.loans(ring, self.reader.position()) {
            self.memory.word(Word::LentFor).store(time.as_nanos(), SeqCst);
            self.memory.word(Word::LentTo).store(position, SeqCst);
        }
        let position = unread.handed_over_to(ring, self.reader.position());
        if is_all_told && position > self.released {
            self.released = position;
            self.reader.release(position);
        }
    }

    /// Gives `take` each of a send stream's events, and for a new epoch its first number.
    pub fn drain(&mut self, mut take: impl FnMut(StreamEvent, Seq)) -> Result<(), Corrupt> {
        self.reader.look()?;
        while let Some(label) = self.next()? {
            match label {
                Label::NewEpoch(epoch, next) => {
                    take(StreamEvent::Connection(ConnectionEvent::NewEpoch(epoch)), next)
                }
                Label::Event(_, event) => take(event, Seq(0)),
                _ => return Err(Corrupt),
            }
        }
        self.reader.release(self.reader.position());
        Ok(())
    }

    /// The events that end the epoch, if the service has not. `sent` is a send stream's next number.
    pub fn last_events(&mut self, sent: Option<Seq>) -> Vec<StreamEvent> {
        let Some(Tally { epoch, mut next, beyond }) = self.tally.take() else { return Vec::new() };
        let gap = |(start, end)| StreamEvent::lost(std::mem::replace(&mut next, end)..start);
        let mut events = Vec::from_iter(beyond.into_iter().map(gap));
        let (next, confirmed) = sent.map_or((next, next), |sent| (sent, Seq(0)));
        self.reached = Some((epoch, next));
        events.push(StreamEvent::Connection(ConnectionEvent::EpochEnded {
            epoch,
            next,
            confirmed,
            clean: false,
        }));
        events
    }

    /// The bytes of a record that tells of a controller are its name, if it has one.
    fn with_name(&self, label: Label) -> Label {
        let Label::Event(
            epoch,
            StreamEvent::Connection(ConnectionEvent::Controller(Some(console))),
        ) = label
        else {
            return label;
        };
        let mut name = Vec::new();
        self.reader.read_payload(&mut name);
        if name.is_empty() {
            return label;
        }
        Label::Event(
            epoch,
            StreamEvent::NamedController(console, String::from_utf8_lossy(&name).into()),
        )
    }

    fn next(&mut self) -> Result<Option<Label>, Corrupt> {
        let label = self.reader.pop()?.map(|it| self.with_name(it));
        match (&label, &mut self.tally) {
            (&Some(Label::Message { seq, .. }), Some(tally)) => tally.add(only(seq)),
            (
                Some(Label::Event(_, StreamEvent::Lost { among, .. }) | Label::Accounted(among)),
                Some(tally),
            ) => tally.add(among.clone()),
            (&Some(Label::NewEpoch(epoch, next)), tally) => *tally = Some(Tally::new(epoch, next)),
            (
                &Some(Label::Event(
                    _,
                    StreamEvent::Connection(ConnectionEvent::EpochEnded { epoch, next, .. }),
                )),
                tally,
            ) => (*tally, self.reached) = (None, Some((epoch, next))),
            (Some(Label::Event(_, StreamEvent::LostAfterEnd(epoch, numbers))), _) => {
                let goes_on = |it: &&mut (Epoch, Seq)| it.0 == *epoch && numbers.contains(&it.1);
                self.reached.iter_mut().filter(goes_on).for_each(|it| it.1 = numbers.end);
            }
            _ => {}
        }
        Ok(label)
    }
}

impl Outlet {
    pub(super) fn new(memory: StreamMemory, doorbell: Doorbell, ahead: i64) -> Self {
        let writer = Writer::new(memory.inbound());
        Self { events: memory.outbound(), memory, writer, doorbell, ahead }
    }

    /// The stream has moved to another worker, which may not have seen the last messages.
    pub fn set_doorbell(&mut self, doorbell: Doorbell) {
        self.doorbell = doorbell;
        self.doorbell.ring();
    }

    /// Has the stream fed.
    pub fn ring(&self) {
        self.doorbell.ring();
    }

    /// Whether there are events that may have changed the epoch.
    pub fn has_news(&self) -> bool {
        !self.events.is_empty()
    }

    /// Whether the service takes no more, although the epoch has not ended yet.
    pub fn is_closing(&self) -> bool {
        self.memory.word(Word::Closing).load(Acquire) != 0
    }

    pub fn numbering(&self) -> Numbering<'_> {
        self.memory.numbering()
    }

    /// Returns false if the ring is full.
    pub fn push(&mut self, (epoch, seq): (Epoch, Seq), times: [Time; 2], message: &[u8]) -> bool {
        let [sent_at, then] = times.map(|it| it.minus_nanos(-self.ahead));
        let is_taken = self.writer.push(&Label::Message { epoch, seq, sent_at, then }, message);
        if self.writer.publish() {
            self.doorbell.ring();
        }
        is_taken
    }

    /// See [`Writer::push_urgent`].
    pub fn push_urgent(&mut self, label: &Label) -> bool {
        let is_taken = self.writer.push_urgent(label);
        if self.writer.publish() {
            self.doorbell.ring();
        }
        is_taken
    }

    pub fn note_refused(&self) {
        self.memory.word(Word::Refused).fetch_add(1, Relaxed);
    }
}

impl Doorbell {
    fn ring(&self) {
        let WorkerBell { bell, waker } = &*self.worker;
        if bell.mark(self.slot) && bell.disarm(Sleeper::Reader) {
            rustix::io::write(waker, &1u64.to_ne_bytes()).ok();
        }
    }
}

#[cfg(test)]
mod tests {
    use std::ops::Range;

    use super::*;
    use crate::config::Direction;
    use crate::endpoint::account::Account;
    use crate::endpoint::unread::Item;
    use crate::ring::Miss;

    const EPOCH: Epoch = Epoch(3);

    fn at(millis: u64) -> Time {
        Time::default() + TimeDelta::from_millis(millis)
    }

    fn message(seq: u64, valid_until: u64) -> Label {
        Label::Message { epoch: EPOCH, seq: Seq(seq), sent_at: at(0), then: at(valid_until) }
    }

    fn lost(numbers: Range<u64>) -> StreamEvent {
        StreamEvent::lost(Seq(numbers.start)..Seq(numbers.end))
    }

    fn fed(labels: &[Label]) -> (Feed, Writer) {
        let memory =
            StreamMemory::create(Direction::Receive, TimeDelta::ZERO, hawser_proto::Rate(0))
                .unwrap()
                .0;
        let mut writer = Writer::new(memory.outbound());
        assert!(labels.iter().all(|label| writer.push(label, &[])) && writer.publish());
        (Feed::new(memory, 0), writer)
    }

    /// The next event, or the number of the next message.
    fn take(feed: &mut Feed, unread: &mut Unread, now: u64) -> Result<u64, StreamEvent> {
        feed.fill(unread, at(now), false).unwrap();
        let item = unread.pop(at(now));
        feed.confirm(unread, 0);
        match item.unwrap() {
            Item::Message(header, _) => Ok(header.seq.0),
            Item::Record(record) => Err(record.event),
            Item::Closed => unreachable!(),
        }
    }

    #[test]
    fn a_correction_overtakes_the_messages_that_wait_in_the_ring() {
        let (mut feed, mut writer) =
            fed(&[Label::NewEpoch(EPOCH, Seq(0)), message(0, 50), message(1, 55), message(2, 90)]);
        let mut unread = Unread::new(Account::Attached(Default::default()), Arc::default());
        assert!(
            take(&mut feed, &mut unread, 40).is_err() && take(&mut feed, &mut unread, 40) == Ok(0)
        );
        assert_eq!(writer.released(), 2 * 64, "only what has been handed over");
        let correction =
            Correction { since: at(0), until: at(100), by: TimeDelta::from_millis(20) };
        assert!(writer.push_urgent(&Label::Correction(correction)) && writer.publish());
        feed.memory.word(Word::ReadAheadTo).store(writer.position(), SeqCst);
        let rest = [(); 3].map(|()| take(&mut feed, &mut unread, 41));
        assert_eq!(rest, [Err(StreamEvent::Late(only(Seq(0)))), Err(lost(1..2)), Ok(2)]);
        let mut told = Reader::new(feed.memory.inbound());
        told.look().unwrap();
        let miss = |seq, late| Label::Miss(Miss { epoch: EPOCH, numbers: only(Seq(seq)), late });
        let told = Vec::from_iter(std::iter::from_fn(|| told.pop().unwrap()));
        assert_eq!(told, [miss(1, None), miss(0, Some(1))]);
    }

    #[test]
    fn an_unordered_stream_whose_service_dies_reports_the_gaps_below_its_highest_number() {
        let mut labels = vec![Label::NewEpoch(EPOCH, Seq(10)), Label::Event(EPOCH, lost(15..17))];
        labels.extend([12, 10, 20, 17, 13].map(|seq| message(seq, 50)));
        let (mut feed, _writer) = fed(&labels);
        feed.fill(&mut Unread::default(), at(0), true).unwrap();
        let end = ConnectionEvent::EpochEnded {
            epoch: EPOCH,
            next: Seq(21),
            confirmed: Seq(21),
            clean: false,
        };
        assert_eq!(
            feed.last_events(None),
            [lost(11..12), lost(14..15), lost(18..20), StreamEvent::Connection(end)]
        );
    }
}
