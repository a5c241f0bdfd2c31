//! Taking the application's messages.
//!
//! Most come in frames. What a frame's first message does for the connection holds for the rest: it wakes the stream, and
//! keeps the connection busy.

use hawser_wire::{MAX_MESSAGE, Seq, StreamId, Time};

use super::Connection;
use crate::{Accepted, SendError};

/// Messages of one stream that a connection is given one after another. Begin a new one after any call that changes its
/// streams, gives it a packet or polls it.
#[derive(Default)]
pub struct Frame {
    /// The time and the stream of its last message, and that stream's place among the senders.
    last: Option<(Time, StreamId, usize)>,
}

impl Connection {
    /// Numbers a message and queues it. Its deadline runs from `sent_at`, for which a gateway gives
    /// the kernel's timestamp. A time that is too early is safe. A message that no path can deliver
    /// in time still gets its number, and the peer reports it as lost.
    pub fn send(
        &mut self,
        now: Time,
        stream: StreamId,
        sent_at: Time,
        message: &[u8],
    ) -> Result<Accepted, SendError> {
        self.send_in_frame(now, (stream, &mut Frame::default()), [sent_at; 2], message)
    }

    /// The same for the next message of a `frame`. It may already have had an age when it began to wait for this thread, at
    /// `queued_at`. Only that wait says whether the thread keeps up.
    #[inline]
    pub fn send_in_frame(
        &mut self,
        now: Time,
        (stream, frame): (StreamId, &mut Frame),
        [sent_at, queued_at]: [Time; 2],
        message: &[u8],
    ) -> Result<Accepted, SendError> {
        if message.len() > MAX_MESSAGE {
            return Err(SendError::TooLong);
        }
        self.message_wait = self.message_wait.max(Some(now - queued_at));
        let index = match frame.last {
            Some((then, id, index))
                if (then, id) == (now, stream) && self.senders.runs(now, index) =>
            {
                index
            }
            _ => self.begin_frame(now, stream)?,
        };
        frame.last = Some((now, stream, index));
        self.senders.send(now, index, sent_at.min(now), queued_at.min(now), message)
    }

    fn begin_frame(&mut self, now: Time, stream: StreamId) -> Result<usize, SendError> {
        self.note_message(now, stream);
        self.session.as_ref().and(self.senders.position(stream)).ok_or(SendError::NoEpoch)
    }

    /// Numbers `count` messages that were lost before they got here, as when a socket overflows.
    /// Returns the first number.
    pub fn skip(&mut self, now: Time, stream: StreamId, count: u64) -> Result<Seq, SendError> {
        self.note_message(now, stream);
        self.senders.skip(now, stream, count)
    }

    /// Keeps the connection busy until the peer has had time to report the message as lost.
    pub(super) fn note_message(&mut self, now: Time, stream: StreamId) {
        if let Some(session) = self.session.as_mut().filter(|it| it.is_aside()) {
            session.used_at = session.used_at.max(now);
            self.senders.wake(now, stream);
            return;
        }
        self.hasten_mark(stream);
        self.activity.handle_message(now);
        let was_idle = self.senders.wake(now, stream);
        self.session.iter_mut().for_each(|it| it.used_at = it.used_at.max(now));
        self.keep_busy(now, self.senders.linger(stream));
        if let Some(session) = &mut self.session {
            if was_idle {
                self.senders.reallocate(now, session);
            }
            session.tail.note_message(now);
        }
    }
}
