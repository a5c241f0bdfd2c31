//! How messages enter and leave a worker. The library's handles and the daemon's UDP gateway are
//! both adapters. Every method runs on the worker's thread, so none may block.

use std::os::fd::AsFd;

use hawser_io::Inbox;
use hawser_proto::{Connection, ConnectionEvent, Event, SendError, Seq, StreamId, Time};

use super::packed::Packed;
use crate::stats::Handover;

/// The application's side of one stream. It gets that stream's events, and the connection's alarms.
pub enum Adapter {
    /// For a sending stream.
    Source(Box<dyn MessageSource>),
    /// For a receiving stream.
    Sink(Box<dyn EventSink>),
}

/// Supplies a sender's messages. Its descriptor is readable while messages are waiting.
pub trait MessageSource: AsFd + Send {
    /// Gives the waiting messages to `stream`, or a bounded number of them. `inbox` is the worker's
    /// receive buffer, for sources that read a socket.
    fn feed(&mut self, stream: &mut SendStream<'_>, inbox: &mut Inbox);

    /// Says that every waiting message arrived after `time`. It may be called before `feed`.
    fn was_empty_at(&mut self, _time: Time) {}

    /// Takes a connection event. Each one arrives here before the next call of `feed`.
    fn notify(&mut self, event: ConnectionEvent);

    /// Does periodic work. Returns whether to call `feed` although the descriptor is not readable.
    fn maintain(&mut self) -> bool {
        false
    }

    /// Announces that the sender is closing. The next `feed` is the last one that can send.
    fn close(&mut self) {}

    /// Follows the last `feed`. The descriptor is not used again, so another stream may have it. The
    /// stream's events go on until it has closed.
    fn release(&mut self) {}

    /// The messages that failed between the application and the sender.
    fn counts(&self) -> Handover;
}

/// One send stream of a connection, lent to its [`MessageSource`].
pub struct SendStream<'a> {
    pub(super) connection: &'a mut Connection,
    pub(super) id: StreamId,
}

impl SendStream<'_> {
    /// Takes a message whose deadline runs from `sent_at`, and returns its number.
    pub fn send(&mut self, now: Time, sent_at: Time, message: &[u8]) -> Result<Seq, SendError> {
        self.connection.send(now, self.id, sent_at, message).map(|accepted| accepted.seq)
    }

    /// Uses `count` numbers for messages that were dropped on their way here, so that the receiver
    /// reports them lost.
    pub fn skip(&mut self, now: Time, count: u64) -> Result<(), SendError> {
        self.connection.skip(now, self.id, count).map(drop)
    }
}

/// Takes a receiver's messages, losses and connection events.
pub trait EventSink: Send {
    /// Takes one event. Messages may stay in `batch` until the next `flush`.
    fn put(&mut self, event: Event<'_>, batch: &mut Deliveries);

    /// Empties `batch`. The worker calls this after each run of events, and also periodically.
    fn flush(&mut self, batch: &mut Deliveries);

    /// The messages that failed between the receiver and the application.
    fn counts(&self) -> Handover;
}

/// Messages that wait for a flush, each with its number and `valid_until`. All streams of a worker
/// share one buffer, so that it stays in the cache.
pub type Deliveries = Packed<(Seq, Time)>;
