//! The application's end of a sending stream.
//!
//! The application's thread numbers a message and queues it; the worker seals and sends it. So a
//! send never waits for the coding, nor the worker's other streams for the application.

use std::io;
use std::os::fd::{AsFd, BorrowedFd};
use std::sync::Arc;
use std::time::Duration;

use hawser_io::Inbox;
use hawser_proto::{ConnectionEvent, Epoch, MAX_MESSAGE, Seq, Time};
use parking_lot::{Condvar, Mutex};

use super::receiver::{QueueSink, Receiver};
use crate::now;
use crate::runtime::packed::{BatchQueue, Packed};
use crate::runtime::{MessageSource, SendStream};
use crate::stats::Handover;

/// The bytes that may wait for the worker: over 150 ms of a stream at 50 Mbit/s.
const CAPACITY: usize = 1 << 20;

/// Sends a stream's messages. It never blocks, and threads may share it.
///
/// Its descriptor is readable when [`try_event`](Self::try_event) has something to say.
#[derive(Debug)]
pub struct Sender {
    shared: Arc<Shared>,
    pub(super) events: Receiver,
}

/// What the receiver will know a message as, whether it is delivered or lost.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct Sent {
    /// Its epoch.
    pub epoch: Epoch,
    /// Its number.
    pub seq: Seq,
}

/// Why a message was not taken. It got no number, and the receiver will not hear of it.
#[derive(Clone, Copy, Debug, PartialEq, Eq, thiserror::Error)]
#[non_exhaustive]
pub enum SendError {
    /// The handshake has not finished, or the peer has no receive stream of this name.
    #[error("there is no epoch: the receiver has not answered")]
    NoEpoch,
    /// The message is longer than [`MAX_MESSAGE`].
    #[error("the message is longer than {MAX_MESSAGE} bytes")]
    TooLong,
    /// The endpoint's thread has not kept up. Messages that it takes but the paths have no room for
    /// are numbered losses.
    #[error("{CAPACITY} bytes are waiting to be sent already; send more slowly")]
    TooFast,
    /// The stream has been removed, or its endpoint shut down.
    #[error("the stream is closed")]
    Closed,
}

#[derive(Debug)]
struct Shared {
    state: Mutex<State>,
    changed: Condvar,
    /// Each message with the time of its send. It is added to only under the lock of `state`.
    queue: BatchQueue<(Sent, Time)>,
}

#[derive(Debug)]
struct State {
    next: Result<Sent, SendError>,
    refused: u64,
}

/// The worker's side of a [`Sender`].
pub(super) struct QueueSource {
    shared: Arc<Shared>,
    batch: Packed<(Sent, Time)>,
    epoch: Option<Epoch>,
    events: QueueSink,
}

impl Sender {
    pub(super) fn new() -> io::Result<(Self, QueueSource)> {
        let state = Mutex::new(State { next: Err(SendError::NoEpoch), refused: 0 });
        let shared =
            Arc::new(Shared { state, changed: Condvar::new(), queue: BatchQueue::new(CAPACITY)? });
        let (events, sink) = Receiver::new()?;
        let batch = Packed::default();
        let source = QueueSource { shared: shared.clone(), batch, epoch: None, events: sink };
        Ok((Self { shared, events }, source))
    }

    /// Sends a message. Its deadline runs from the start of this call.
    pub fn send(&self, message: &[u8]) -> Result<Sent, SendError> {
        let sent_at = now();
        let mut state = self.shared.state.lock();
        let outcome = match state.next {
            _ if message.len() > MAX_MESSAGE => Err(SendError::TooLong),
            Ok(sent) if !self.shared.queue.push((sent, sent_at), message) => {
                Err(SendError::TooFast)
            }
            outcome => outcome,
        };
        match outcome {
            Ok(sent) => state.next = Ok(Sent { seq: Seq(sent.seq.0 + 1), ..sent }),
            Err(_) => state.refused += 1,
        }
        outcome
    }

    /// Waits until there is an epoch, and so messages can be sent, for at most `timeout`. If there
    /// is none, each path's obstacle in a [snapshot](crate::EndpointControl::snapshot) says why.
    pub fn wait_for_epoch(&self, timeout: Duration) -> Result<Epoch, SendError> {
        let mut state = self.shared.state.lock();
        let waiting = |state: &mut State| state.next == Err(SendError::NoEpoch);
        self.shared.changed.wait_while_for(&mut state, waiting, timeout);
        state.next.map(|sent| sent.epoch)
    }

    /// The next connection event, if one is waiting. If over a thousand are left unread, the oldest and the
    /// newest are kept.
    pub fn try_event(&self) -> Option<ConnectionEvent> {
        self.events.pop_connection_event().ok()
    }
}

impl AsFd for Sender {
    fn as_fd(&self) -> BorrowedFd<'_> {
        self.events.as_fd()
    }
}

impl MessageSource for QueueSource {
    fn feed(&mut self, stream: &mut SendStream<'_>, _: &mut Inbox) {
        self.shared.queue.take(&mut self.batch);
        let now = now();
        // Messages that were numbered in an epoch that has ended are dropped. Their outcome is
        // unknown, like the rest of that epoch.
        let live = self.batch.iter().filter(|((sent, _), _)| Some(sent.epoch) == self.epoch);
        for ((sent, sent_at), message) in live {
            assert_eq!(stream.send(now, sent_at, message), Ok(sent.seq), "the numbering slipped");
        }
    }

    fn notify(&mut self, event: ConnectionEvent) {
        // Under one lock, so that whoever sees the connection event or its effect sees the other too.
        let mut state = self.shared.state.lock();
        if event != ConnectionEvent::Refused {
            self.events.push_and_wake(event);
        }
        self.epoch = match event {
            ConnectionEvent::NewEpoch(epoch) => Some(epoch),
            ConnectionEvent::EpochEnded { .. } => None,
            _ => {
                return;
            }
        };
        if state.next != Err(SendError::Closed) {
            let first = self.epoch.map(|epoch| Sent { epoch, seq: Seq(0) });
            state.next = first.ok_or(SendError::NoEpoch);
            self.shared.changed.notify_all();
        }
    }

    fn close(&mut self) {
        self.shared.state.lock().next = Err(SendError::Closed);
        self.shared.changed.notify_all();
    }

    fn counts(&self) -> Handover {
        Handover { refused: self.shared.state.lock().refused, ..Handover::default() }
    }
}

impl AsFd for QueueSource {
    fn as_fd(&self) -> BorrowedFd<'_> {
        self.shared.queue.as_fd()
    }
}

impl Drop for QueueSource {
    fn drop(&mut self) {
        self.close();
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn a_send_that_is_not_taken_says_why_and_uses_no_number() {
        let (sender, mut source) = Sender::new().unwrap();
        let sent = |seq| Ok(Sent { epoch: Epoch(7), seq: Seq(seq) });
        assert_eq!(sender.send(b"early"), Err(SendError::NoEpoch));

        source.notify(ConnectionEvent::NewEpoch(Epoch(7)));
        assert_eq!(sender.send(&[0; MAX_MESSAGE + 1]), Err(SendError::TooLong));
        let fit = (CAPACITY / MAX_MESSAGE) as u64;
        for seq in 0..fit {
            assert_eq!(sender.send(&[0; MAX_MESSAGE]), sent(seq));
        }
        assert_eq!(sender.send(b"more"), Err(SendError::TooFast));
        source.shared.queue.take(&mut source.batch);
        assert_eq!(sender.send(b"more"), sent(fit));
        assert_eq!(source.counts().refused, 3);

        drop(source);
        assert_eq!(sender.send(b"after"), Err(SendError::Closed));
    }
}
