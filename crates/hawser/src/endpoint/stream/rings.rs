//! A stream of an attached endpoint, whose events come through a ring.

use std::sync::atomic::AtomicBool;
use std::sync::atomic::Ordering::{Relaxed, SeqCst};

use hawser_proto::{ConnectionEvent, Seq, Time};

use super::later::is_of_an_epoch;
use super::{State, Stream};
use crate::config::{Direction, StreamSettings};
use crate::endpoint::Peer;
use crate::endpoint::attached::{Feed, Outlet};
use crate::endpoint::sender::Outgoing;
use crate::ring::{Corrupt, MOST_ENDED_RINGS};
use crate::runtime::backlog::StreamEvent;
use crate::{Error, now};

impl Stream {
    pub(in crate::endpoint) fn register_attached(peer: &Peer, settings: StreamSettings) -> Self {
        Self::register(
            peer,
            &settings,
            (settings.direction == Direction::Send).then(Outgoing::to_service),
        )
    }

    /// Gets its rings, if its endpoint is attached.
    pub(in crate::endpoint) fn claim(&self) -> Result<(), Error> {
        self.peer().service().map_or(Ok(()), |service| service.claim(std::slice::from_ref(self)))
    }

    pub(in crate::endpoint) fn slot(&self) -> Option<u32> {
        self.lock().slot
    }

    pub(in crate::endpoint) fn set_slot(&self, slot: Option<u32>) {
        self.lock().slot = slot;
    }

    pub(in crate::endpoint) fn set_deadline(&self, nanos: u64) {
        self.0.deadline.store(nanos, Relaxed);
    }

    pub(in crate::endpoint) fn has_queue(&self) -> bool {
        self.lock().queue.is_some()
    }

    pub(in crate::endpoint) fn is_unbound(&self) -> bool {
        self.lock().feed.as_ref().is_some_and(Feed::is_unbound)
    }

    pub(in crate::endpoint) fn has_rings(&self) -> bool {
        self.lock().feed.is_some()
    }

    pub(in crate::endpoint) fn set_rings(
        &self,
        mut feed: Feed,
        outlet: Option<Outlet>,
        is_stopping: &AtomicBool,
    ) {
        let mut state = self.lock();
        if !is_stopping.load(SeqCst) && !state.is_closing {
            state.unread.more_room = state.unread.more_room.max(2 * feed.most_unread());
            if let Some(place) = state.cut_off_at.take() {
                feed.resume(place);
                outlet.iter().for_each(Outlet::ring);
            }
            state.feed = Some(feed);
            self.outgoing().map(|outgoing| outgoing.set_outlet(outlet));
        }
        drop(state);
        if !self.hear() {
            self.peer().service().into_iter().for_each(|it| it.wake_keeper());
        }
    }

    /// Takes note of what the service has written. Returns false if it needs the keeper.
    pub(in crate::endpoint) fn hear(&self) -> bool {
        let mut state = self.lock();
        let is_replaced_over = state.read_replaced_feed(false);
        let has_ended = state.feed.as_ref().is_some_and(Feed::is_closed)
            || self.read_changes(&mut state).is_err();
        if has_ended {
            self.end_feed(&mut state);
        }
        let is_replaced = self.leave_replaced_feed(&mut state);
        self.list(&mut state);
        let is_unbound = state.feed.as_ref().is_some_and(Feed::is_unbound);
        !(has_ended || is_replaced || is_replaced_over || is_unbound)
    }

    /// Makes way for a send stream's next ring. Returns whether it has.
    fn leave_replaced_feed(&self, state: &mut State) -> bool {
        let Some(outgoing) = self.outgoing().filter(|_| state.replaced_feed.is_none()) else {
            return false;
        };
        let Some(feed) = state.feed.take_if(|it| it.is_replaced()) else { return false };
        state.replaced_feed = Some((feed, outgoing.leave_epoch().unwrap_or(Seq(0))));
        state.add_predecessor();
        true
    }

    /// The service has gone. What it has written still counts, and then the epoch ends.
    pub(in crate::endpoint) fn end_rings(&self) {
        let mut state = self.lock();
        state.read_replaced_feed(true);
        self.end_feed(&mut state);
        self.list(&mut state);
    }

    /// The application gives the stream up. The service tells the next one of what has not been handed over.
    pub(in crate::endpoint) fn drop_rings(&self) {
        self.outgoing().into_iter().for_each(Outgoing::close);
        self.forget_rings();
    }

    /// The same, but its handle can take it again.
    pub(in crate::endpoint) fn forget_rings(&self) {
        let mut state = self.lock();
        self.outgoing().map(|outgoing| outgoing.set_outlet(None));
        state.read_replaced_feed(true);
        state.cut_off_at = None;
        if state.feed.take().is_some() {
            state.unread.end_ring();
            state.unread.give_up_messages(now());
        }
    }

    /// Reads a receive stream's ring up to its next message.
    pub(super) fn fill(&self, state: &mut State, now: Time) {
        if let Some(feed) = state.feed.as_mut().filter(|_| self.outgoing().is_none())
            && feed.fill(&mut state.unread, now, false).is_err()
        {
            self.end_feed(state);
            // The service is alive, and takes them for losses.
            state.unread.give_up_messages(now);
            self.peer().service().into_iter().for_each(|it| it.wake_keeper());
        }
    }

    /// This side has ended the rings of a service that may be alive, and so takes their messages for losses.
    pub(in crate::endpoint) fn give_up_messages(&self) {
        self.lock().unread.give_up_messages(now());
    }

    /// Tells the service what a receive stream has handed over.
    pub(super) fn confirm(&self, state: &mut State) {
        let State { feed, ended_feeds, unread, .. } = state;
        let present =
            feed.as_mut().filter(|_| self.outgoing().is_none()).map(|it| (unread.ring, it));
        for (ring, feed) in ended_feeds.iter_mut().map(|(ring, it)| (*ring, it)).chain(present) {
            feed.confirm(unread, ring);
        }
    }

    /// Nobody follows the rings that have ended, since their service has gone.
    pub(in crate::endpoint) fn forget_ended_rings(&self) {
        let mut state = self.lock();
        state.ended_feeds.clear();
        state.unread.ended.clear();
    }

    pub(super) fn end_feed(&self, state: &mut State) {
        match &mut state.feed {
            Some(feed) if self.outgoing().is_none() => {
                _ = feed.fill(&mut state.unread, now(), true)
            }
            _ => _ = self.read_changes(state),
        }
        let Some(mut feed) = state.feed.take() else { return };
        let sent = self.outgoing().map(|outgoing| outgoing.set_outlet(None).unwrap_or(Seq(0)));
        state.note_ended_here(feed.ended_here());
        if let Some(epoch) = feed.open_epoch().filter(|_| sent.is_none()) {
            state.unread.abandon(now(), epoch);
        }
        feed.last_events(sent).into_iter().for_each(|event| state.tell(event));
        // A service that closes a ring has had all its sends. But a reader may miss whole runs before its next ring.
        state.cut_off_at = feed.reached().filter(|_| sent.is_none() || !feed.is_closed());
        if sent.is_none() && feed.is_closed() {
            state.unread.keep_account();
            state.ended_feeds.push_back((state.unread.ring, feed));
            if state.ended_feeds.len() > MOST_ENDED_RINGS {
                state.ended_feeds.pop_front();
                state.unread.ended.pop_first();
            }
        }
        state.unread.end_ring();
    }

    /// A send stream's events decide what a send does, so they do not wait for a reader.
    fn read_changes(&self, state: &mut State) -> Result<(), Corrupt> {
        let Some(mut feed) = state.feed.take_if(|_| self.outgoing().is_some()) else {
            return Ok(());
        };
        let outcome = feed.drain(|event, first| match event {
            StreamEvent::Connection(event) => self.push_change(state, event, first),
            event => state.tell(event),
        });
        state.feed = Some(feed);
        outcome
    }
}

impl State {
    /// Returns whether that ring is now over, as it is after the last read. The next has the connection's events.
    fn read_replaced_feed(&mut self, is_last: bool) -> bool {
        let Self { replaced_feed: Some((feed, sent)), unread, .. } = self else { return false };
        let is_over = is_last || feed.is_closed();
        let outcome = feed.drain(|mut event, _| {
            if let StreamEvent::Connection(ConnectionEvent::EpochEnded { clean, next, .. }) =
                &mut event
            {
                *clean &= next == sent;
                *next = (*sent).max(*next);
            }
            if is_of_an_epoch(&event) {
                unread.push_event(now(), event);
            }
        });
        if !is_over && outcome.is_ok() && feed.open_epoch().is_some() {
            return false;
        }
        feed.last_events(Some(*sent)).into_iter().for_each(|it| unread.push_event(now(), it));
        self.replaced_feed = None;
        self.end_predecessor();
        true
    }
}
