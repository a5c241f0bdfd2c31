//! The streams that have closed with events unread. They wait for the next queue of their peer's name, or of their endpoint.

use std::collections::VecDeque;

use hawser_proto::Time;
use parking_lot::Mutex;

use super::{Peer, Registry, Stream};

/// Beyond so many, the oldest is left to its handles.
const MOST_STREAMS: usize = 4_096;

/// No other lock is taken under this one.
#[derive(Default)]
pub(super) struct ClosedStreams(Mutex<State>);

#[derive(Default)]
struct State {
    /// The oldest is first.
    all: VecDeque<Stream>,
    /// Those of a linked endpoint whose messages are not all taken or counted as lost.
    unsettled: Vec<Stream>,
    /// The endpoint has gone. Each stream refers to its registry, so none may be kept now.
    has_ended: bool,
}

impl ClosedStreams {
    pub fn add(&self, stream: &Stream) {
        let mut state = self.0.lock();
        if !state.has_ended {
            state.unsettled.extend(stream.peer().service().is_none().then(|| stream.clone()));
            state.all.push_back(stream.clone());
            let oldest = (state.all.len() > MOST_STREAMS).then(|| state.all.pop_front());
            drop((state, oldest));
        }
    }

    /// Its last event has been read.
    pub fn remove(&self, stream: &Stream) {
        let mut state = self.0.lock();
        state.all.iter().position(|it| it == stream).map(|it| state.all.remove(it));
        state.unsettled.retain(|it| it != stream);
    }

    /// Makes losses of the messages that nobody has read in time, so that their successors count them.
    pub fn expire(&self, now: Time) {
        let mut unsettled = std::mem::take(&mut self.0.lock().unsettled);
        unsettled.retain(|it| it.expire(now));
        let mut state = self.0.lock();
        if !state.has_ended {
            state.unsettled.append(&mut unsettled);
        }
    }

    pub fn end(&self) {
        let _streams =
            std::mem::replace(&mut *self.0.lock(), State { has_ended: true, ..State::default() });
    }
}

impl Registry {
    /// A peer that has gone for good has no next reader once its own queue is dropped. A queue that already has its
    /// streams keeps them.
    pub fn forget_if_gone(&self, peer: &Peer) {
        if !self.peers.lock().contains_key(peer.name()) {
            let mut state = self.closed.0.lock();
            state.all.retain(|it| it.peer() != peer);
            state.unsettled.retain(|it| it.peer() != peer);
        }
    }

    /// Call it when a queue has been made or dropped.
    pub fn find_queues_for_closed_streams(&self) {
        let all = self.closed.0.lock().all.clone();
        // Each goes to the front of its queue.
        for stream in all.iter().rev() {
            let peer = self.peers.lock().get(stream.peer().name()).cloned();
            let queue = peer.and_then(|it| it.own_queue()).or_else(|| self.queue.lock().clone());
            queue.into_iter().for_each(|it| stream.offer_queue(it));
        }
    }
}
