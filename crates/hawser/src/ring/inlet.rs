//! From a ring of an application's messages to its send stream.
//!
//! The application numbers its messages itself, so that a send can return the number.

use hawser_proto::{Epoch, Seq, Time};

use super::{Corrupt, Label, MOST_SHED, Reader, Ring};
use crate::now;
use crate::runtime::Sink;
use crate::runtime::backlog::StreamEvent;

/// The most messages and bytes that one feed takes, so that a fast application cannot starve the others.
const MOST_MESSAGES: usize = 512;
const MOST_BYTES: u64 = 1 << 20;

/// The worker's end of such a ring.
#[derive(Debug)]
pub struct Inlet {
    reader: Reader,
    /// The application has gone, so what has been seen is all.
    is_sealed: bool,
}

/// What became of messages that were not sent.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Intook {
    /// So many from this number on have only got their numbers.
    Shed(Seq, u64),
    /// So many were numbered in an epoch that has ended. The event of that end tells the application so.
    Stale(u64),
}

impl Inlet {
    /// The reader of `ring`.
    pub fn new(ring: Ring) -> Self {
        Self { reader: Reader::new(ring), is_sealed: false }
    }

    /// Takes no message that is published after this.
    pub fn seal(&mut self) {
        if !std::mem::replace(&mut self.is_sealed, true) {
            self.reader.look().ok();
        }
    }

    /// Whether a feed would find anything.
    pub fn has_news(&self) -> bool {
        self.reader.has_news()
    }

    /// Begins to bring into the cache what the next feed needs first.
    pub fn prefetch(&self) {
        self.reader.fetch_blindly();
    }

    /// Whether the last feed has left messages, of which the bell will not tell again.
    pub fn has_more(&self) -> bool {
        self.reader.has_more()
    }

    /// Gives `sink` the waiting messages, or a bounded number of them. Without `scratch` they only get their
    /// numbers. `next` is the stream's epoch and its next number, while it has one.
    ///
    /// They were not waiting yet at `empty_at`. A longer wait would be taken for an overload of the thread, so it is
    /// not believed.
    pub fn feed(
        &mut self,
        sink: &mut Sink<'_>,
        next: &mut Option<(Epoch, Seq)>,
        empty_at: Time,
        mut scratch: Option<&mut Vec<u8>>,
        mut note: impl FnMut(Intook),
    ) -> Result<(), Corrupt> {
        if !self.is_sealed {
            self.reader.look()?;
        }
        let (now, until, mut unread) = (now(), self.reader.position() + MOST_BYTES, 0);
        let outcome = (0..MOST_MESSAGES).try_for_each(|_| {
            let label = if self.reader.position() < until { self.reader.pop() } else { Ok(None) };
            let (epoch, seq, count, times) = match label.map_err(Some)?.ok_or(None)? {
                Label::Message { epoch, seq, sent_at, then } => {
                    (epoch, seq, 1, Some((sent_at, then)))
                }
                Label::Event(epoch, StreamEvent::Shed { among, count: count @ 1..=MOST_SHED }) => {
                    (epoch, among.start, count, None)
                }
                _ => return Err(Some(Corrupt)),
            };
            let Some((_, next)) = next.as_mut().filter(|it| it.0 == epoch) else {
                note(Intook::Stale(count));
                return Ok(());
            };
            if seq != *next {
                return Err(Some(Corrupt));
            }
            next.0 += count;
            let Some((message, (sent_at, then))) = scratch.as_deref_mut().zip(times) else {
                unread += count;
                return Ok(());
            };
            skip(sink, now, std::mem::take(&mut unread)).map(&mut note);
            self.reader.read_payload(message);
            let sent = sink.send_queued(now, sent_at, then.max(empty_at), message);
            let sent = sent.expect("the stream has an epoch");
            assert_eq!(sent.seq, seq, "the numbering slipped");
            if sent.shed {
                note(Intook::Shed(seq, 1));
            }
            Ok(())
        });
        self.reader.release(self.reader.position());
        skip(sink, now, unread).map(note);
        outcome.err().flatten().map_or(Ok(()), Err)
    }
}

fn skip(sink: &mut Sink<'_>, now: Time, count: u64) -> Option<Intook> {
    (count > 0)
        .then(|| Intook::Shed(sink.skip(now, count).expect("the stream has an epoch"), count))
}
