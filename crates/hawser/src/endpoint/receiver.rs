//! The application's end of a receiving stream.

use std::ops::{Deref, Range};
use std::os::fd::{AsFd, BorrowedFd};
use std::sync::Arc;
use std::time::Duration;
use std::{fmt, io};

use hawser_io::Waker;
use hawser_proto::{ConnectionEvent, Seq, Time};
use parking_lot::Mutex;

use super::receive_queue::{Item, ReceiveQueue, is_too_late};
use crate::now;
use crate::runtime::backlog::{StreamEvent, only};
use crate::runtime::{Deliveries, EventSink};
use crate::stats::Handover;

/// Yields a stream's events in order.
///
/// To wait for it among other things, poll its descriptor for reading, and then call
/// [`try_recv`](Self::try_recv) until that gives [`RecvError::Empty`].
#[derive(Debug)]
pub struct Receiver {
    shared: Arc<Shared>,
    payload: Vec<u8>,
    /// The last message, if it turned out to be late.
    late: Option<Seq>,
}

/// What a stream tells its application. Within an epoch, messages and losses cover every number
/// exactly once, ascending.
#[derive(Debug)]
#[non_exhaustive]
pub enum Event<'a> {
    /// A message, intact and in time.
    Message(Message<'a>),
    /// These messages missed their deadline, on the way or waiting to be read here.
    Lost(Range<Seq>),
    /// The message just before this event had passed its `valid_until` when it was dropped, so it
    /// may have been seen late.
    Late(Seq),
    /// An epoch began or ended, the link went down or came up, or there is an alarm.
    Connection(ConnectionEvent),
    /// Over a thousand events were waiting, so this many were dropped: changes of the link, alarms,
    /// and whole epochs of which nothing had been read.
    Skipped(u64),
}

/// A message, which derefs to its bytes.
///
/// The clock was read just before it was returned, and is read again when it is dropped. Only that
/// second reading can prove that the thread was not stopped in between; if it fails to, the next
/// event is [`Event::Late`]. So drop it once it has been acted on or copied.
pub struct Message<'a> {
    receiver: &'a mut Receiver,
    seq: Seq,
    valid_until: Time,
}

/// Why there is no event.
#[derive(Clone, Copy, Debug, PartialEq, Eq, thiserror::Error)]
pub enum RecvError {
    /// None has come yet.
    #[error("no event is waiting")]
    Empty,
    /// None will ever come.
    #[error("the stream is closed")]
    Closed,
}

#[derive(Debug)]
struct Shared {
    state: Mutex<State>,
    waker: Waker,
}

#[derive(Debug, Default)]
struct State {
    queue: ReceiveQueue,
    /// The waker has been woken since the application last found nothing, or is about to be.
    woken: bool,
    closed: bool,
    late: u64,
}

/// The worker's side of a [`Receiver`].
pub(super) struct QueueSink {
    shared: Arc<Shared>,
    must_wake: bool,
}

impl Receiver {
    pub(super) fn new() -> io::Result<(Self, QueueSink)> {
        let shared = Arc::new(Shared { state: Mutex::default(), waker: Waker::new()? });
        let sink = QueueSink { shared: shared.clone(), must_wake: false };
        Ok((Self { shared, payload: Vec::new(), late: None }, sink))
    }

    /// Waits for the next event. There is none once the stream is closed.
    pub fn recv(&mut self) -> Option<Event<'_>> {
        self.recv_until(None).ok()
    }

    /// Waits for the next event, for at most `timeout`.
    pub fn recv_timeout(&mut self, timeout: Duration) -> Result<Event<'_>, RecvError> {
        self.recv_until(Some(now() + timeout.into()))
    }

    /// The next event, if one is waiting.
    pub fn try_recv(&mut self) -> Result<Event<'_>, RecvError> {
        self.recv_until(Some(Time::default()))
    }

    fn recv_until(&mut self, until: Option<Time>) -> Result<Event<'_>, RecvError> {
        let item = loop {
            match self.pop() {
                Err(RecvError::Empty) if until.is_none_or(|until| now() < until) => {
                    self.shared.waker.wait(until.map(Time::as_nanos));
                }
                result => break result?,
            }
        };
        Ok(self.hand_over(item))
    }

    /// Turns what [`pop`](Self::pop) gave into an event. Nothing may wait between this and the
    /// return to the application.
    pub(super) fn hand_over(&mut self, item: Item) -> Event<'_> {
        match item {
            // The last check, after the lock and the copy.
            Item::Message { seq, valid_until, .. } if is_too_late(now(), valid_until) => {
                self.shared.state.lock().queue.expired += 1;
                Event::Lost(only(seq))
            }
            Item::Message { seq, valid_until, .. } => {
                Event::Message(Message { receiver: self, seq, valid_until })
            }
            // No message is read while reports wait, so their ranges have no gaps.
            Item::Event(StreamEvent::Lost { among, .. }) => Event::Lost(among),
            Item::Event(StreamEvent::Connection(event)) => Event::Connection(event),
            Item::Event(StreamEvent::Dropped(count)) => Event::Skipped(count),
            Item::Event(StreamEvent::Late(range)) => Event::Late(range.start),
            Item::Event(StreamEvent::Refused { .. }) => unreachable!("a gateway's event"),
        }
    }

    pub(super) fn pop(&mut self) -> Result<Item, RecvError> {
        match self.late.take() {
            Some(seq) => Ok(Item::Event(StreamEvent::Late(only(seq)))),
            None => self.shared.pop(&mut self.payload),
        }
    }

    /// Whether the worker has let go of the stream.
    pub(super) fn is_closed(&self) -> bool {
        self.shared.state.lock().closed
    }

    /// The next connection event, for a receiver that is given nothing else.
    pub(super) fn pop_connection_event(&self) -> Result<ConnectionEvent, RecvError> {
        loop {
            if let Item::Event(StreamEvent::Connection(event)) = self.shared.pop(&mut Vec::new())? {
                return Ok(event);
            }
        }
    }
}

impl Shared {
    fn pop(&self, payload: &mut Vec<u8>) -> Result<Item, RecvError> {
        let mut state = self.state.lock();
        match state.queue.pop(now(), payload) {
            Some(item) => Ok(item),
            None if state.closed => Err(RecvError::Closed),
            None => {
                state.woken = false;
                self.waker.clear();
                Err(RecvError::Empty)
            }
        }
    }
}

impl AsFd for Receiver {
    fn as_fd(&self) -> BorrowedFd<'_> {
        self.shared.waker.as_fd()
    }
}

impl Message<'_> {
    /// Its number within the epoch.
    pub fn seq(&self) -> Seq {
        self.seq
    }

    /// Until [`now`] reaches this, it is provably within its deadline.
    pub fn valid_until(&self) -> Time {
        self.valid_until
    }
}

impl Deref for Message<'_> {
    type Target = [u8];

    fn deref(&self) -> &[u8] {
        &self.receiver.payload
    }
}

impl Drop for Message<'_> {
    fn drop(&mut self) {
        if now() > self.valid_until {
            self.receiver.late = Some(self.seq);
            self.receiver.shared.state.lock().late += 1;
            self.receiver.shared.waker.wake();
        }
    }
}

impl fmt::Debug for Message<'_> {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        write!(f, "message {} of {} bytes", self.seq.0, self.len())
    }
}

impl QueueSink {
    fn push(&mut self, event: hawser_proto::Event<'_>) {
        let mut state = self.shared.state.lock();
        state.queue.push(now(), event);
        self.must_wake |= !std::mem::replace(&mut state.woken, true);
    }

    /// Queues a connection event and wakes the application, even if it has left earlier ones unread.
    pub fn push_and_wake(&mut self, event: ConnectionEvent) {
        self.push(hawser_proto::Event::Connection(event));
        self.shared.waker.wake();
    }

    /// Wakes the application, once for all that has been queued.
    fn wake_application(&mut self) {
        if std::mem::take(&mut self.must_wake) {
            self.shared.waker.wake();
        }
    }
}

impl EventSink for QueueSink {
    fn put(&mut self, event: hawser_proto::Event<'_>, _: &mut Deliveries) {
        self.push(event);
    }

    fn flush(&mut self, _: &mut Deliveries) {
        self.wake_application();
    }

    fn counts(&self) -> Handover {
        let state = self.shared.state.lock();
        Handover { lost: state.queue.expired, late: state.late, ..Handover::default() }
    }
}

impl Drop for QueueSink {
    fn drop(&mut self) {
        self.shared.state.lock().closed = true;
        self.shared.waker.wake();
    }
}

#[cfg(test)]
pub(super) mod tests {
    use hawser_proto::TimeDelta;

    use super::*;

    pub fn push(sink: &mut QueueSink, seq: u64, valid_until: Time) {
        sink.push(hawser_proto::Event::Delivered {
            seq: Seq(seq),
            payload: b"hi",
            sent_at: now(),
            valid_until,
        });
        sink.wake_application();
    }

    #[test]
    fn a_message_held_past_its_time_is_reported_late_and_one_behind_it_lost() {
        let (mut receiver, mut sink) = Receiver::new().unwrap();
        let soon = now() + TimeDelta::from_millis(500);
        push(&mut sink, 0, soon);
        push(&mut sink, 1, soon);
        push(&mut sink, 2, soon + TimeDelta::from_secs(100));

        let held = receiver.recv();
        assert!(matches!(&held, Some(Event::Message(message)) if **message == *b"hi"));
        std::thread::sleep((soon - now()).into());
        drop(held);

        assert!(matches!(receiver.recv(), Some(Event::Late(Seq(0)))));
        assert!(matches!(receiver.recv(), Some(Event::Lost(range)) if range == only(Seq(1))));
        assert!(matches!(receiver.recv(), Some(Event::Message(message)) if message.seq == Seq(2)));
        assert!(matches!(receiver.try_recv(), Err(RecvError::Empty)));
        assert_eq!(sink.counts(), Handover { lost: 1, late: 1, ..Handover::default() });
    }

    #[test]
    fn the_descriptor_is_readable_from_an_event_until_none_is_left_and_again_on_closing() {
        let (mut receiver, mut sink) = Receiver::new().unwrap();
        let readable = |receiver: &Receiver| receiver.shared.waker.wait(Some(0));
        for seq in 0..2 {
            assert!(!readable(&receiver));
            push(&mut sink, seq, now() + TimeDelta::from_secs(100));
            assert!(readable(&receiver));
            assert!(receiver.try_recv().is_ok());
            assert_eq!(receiver.try_recv().unwrap_err(), RecvError::Empty);
        }
        drop(sink);
        assert!(readable(&receiver));
        assert_eq!(receiver.try_recv().unwrap_err(), RecvError::Closed);
    }
}
