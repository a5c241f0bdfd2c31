//! For a binding that reads messages before its own application wants them, as `hawsersrc` does.
//!
//! It only borrows them. Each is held, and so not confirmed, until the binding hands it over or loses it.

use std::time::Duration;

use hawser_proto::{Epoch, Seq};

use super::Stream;
use crate::endpoint::unread::Header;
use crate::now;

/// A message that has been read in time, and is not settled.
#[doc(hidden)]
#[derive(Debug)]
pub struct Loan {
    stream: Stream,
    header: Header,
}

/// Who tells of what a reader has borrowed and never passed on.
#[doc(hidden)]
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Heir {
    /// It logs the messages of its present epoch, and tells the next program once the stream is [closed](Stream::close).
    Service,
    /// The stream's next reader gets all, in this run or the next.
    NextReader,
    /// Only the reader itself can.
    Nobody,
}

impl Stream {
    /// From now on, the reader must settle each message through its [`Loan`]. That is lost if it lasts for `time` beyond
    /// the deadline. A later call can only lengthen the time.
    #[doc(hidden)]
    pub fn lend_for(&self, time: Duration) {
        self.lock().unread.lend_for(time.into());
    }

    /// Makes losses of the messages that are still lent. Returns who else tells of them.
    #[doc(hidden)]
    pub fn stop_lending(&self) -> Heir {
        let mut state = self.lock();
        if state.feed.is_some() {
            return Heir::Service;
        }
        state.unread.stop_lending(now());
        self.list(&mut state);
        if state.unread.cursor.is_some() { Heir::NextReader } else { Heir::Nobody }
    }

    /// The application has been told of the loss that begins with this number.
    #[doc(hidden)]
    pub fn note_passed_on(&self, first: u64) {
        self.lock().unread.cursor.iter_mut().for_each(|it| it.pass_on(Seq(first)));
    }
}

#[allow(missing_docs, reason = "these are as a message's")]
impl Loan {
    pub(in crate::endpoint) fn new(stream: Stream, header: Header) -> Self {
        Self { stream, header }
    }

    pub fn epoch(&self) -> Epoch {
        self.header.epoch
    }

    pub fn seq(&self) -> u64 {
        self.header.seq.0
    }

    /// That of its epoch: the shorter of the two ends'.
    pub fn deadline(&self) -> Duration {
        (self.header.valid_until - self.header.sent_at).into()
    }

    /// Its age and whether its deadline may have passed, after all that has been learnt of the clocks.
    pub fn age(&self) -> (Duration, bool) {
        let mut state = self.stream.lock();
        self.stream.fill(&mut state, now());
        self.stream.list(&mut state);
        let (Header { sent_at, valid_until, .. }, now) =
            (state.unread.corrected(self.header), now());
        ((now - sent_at).into(), now > valid_until)
    }

    /// Settles it as taken, in time or not. Returns false if it is a loss instead, since it has run out or
    /// control may have changed.
    pub fn hand_over(self, is_late: bool) -> bool {
        let (Self { stream, header }, peer) = (&self, self.stream.peer());
        if !stream.settle(|unread| unread.end_loan(*header)) {
            return false;
        }
        let is_known =
            !header.spell.can_end() || peer.service().is_none_or(|it| it.spells.are_known(stream));
        let lasts =
            is_known && header.spell.lasts(peer.spell().read()) && !header.is_overdue(now());
        match (lasts, is_late) {
            (false, _) => stream.lose(*header),
            (true, true) => stream.settle(|unread| unread.count_late(*header)),
            (true, false) => {}
        }
        if lasts {
            stream.note_passed_on(header.seq.0);
        }
        lasts
    }

    pub fn lose(self) {
        self.stream.settle(|it| it.end_loan(self.header).then(|| it.lose(self.header)));
    }
}
