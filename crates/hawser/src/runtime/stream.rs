//! The streams of one connection, each joined to its adapter, and the routing of events to them.

use std::convert::Infallible;
use std::sync::mpsc;

use hawser_proto::{ConnectionStats, Event, Priority, Scope, StreamId, Time};
use slab::Slab;

use super::adapter::{Adapter, Deliveries};
use crate::stats::{ClockSettings, ProtocolStats, StreamSnapshot};

/// Held by a stream while it closes. Nothing is sent on the channel: its receiver wakes when the
/// last guard is dropped.
pub(super) type CloseGuard = mpsc::Sender<Infallible>;

/// This end of one stream.
pub(super) struct Stream {
    pub id: StreamId,
    pub name: String,
    pub adapter: Adapter,
    pub priority: Priority,
    pub clock: ClockSettings,
    pub opened: Time,
    /// It comes after `adapter`, so that the adapter's socket is closed before anyone is told.
    pub closing: Option<CloseGuard>,
}

impl Stream {
    /// There is none once the protocol has closed the stream.
    pub fn snapshot(&self, stats: &ConnectionStats) -> Option<StreamSnapshot> {
        let (protocol, handover) = match &self.adapter {
            Adapter::Source(source) => {
                let own = stats.senders.iter().find(|sender| sender.stream == self.id)?;
                (ProtocolStats::Sender(own.clone()), source.counts())
            }
            Adapter::Sink(sink) => {
                let own = stats.receivers.iter().find(|receiver| receiver.stream == self.id)?;
                (ProtocolStats::Receiver(own.clone()), sink.counts())
            }
        };
        let &Self { opened, priority, clock, .. } = self;
        let name = self.name.clone();
        Some(StreamSnapshot { name, opened, priority, clock, protocol, handover })
    }
}

/// Gives one run of a connection's events to the adapters that they are for.
///
/// All sinks share one batch. So a sink is flushed before the next one gets an event, and the last
/// one when this is dropped.
pub(super) struct Dispatcher<'a> {
    streams: &'a mut Slab<Stream>,
    batch: &'a mut Deliveries,
    /// The slot of the sink that has had events since its last flush.
    unflushed: Option<usize>,
}

impl<'a> Dispatcher<'a> {
    pub fn new(streams: &'a mut Slab<Stream>, batch: &'a mut Deliveries) -> Self {
        Self { streams, batch, unflushed: None }
    }

    pub fn dispatch(&mut self, scope: Scope, event: Event<'_>) {
        match scope {
            Scope::Stream(id) => {
                let found = self.streams.iter().find(|(_, stream)| stream.id == id);
                if let Some((slot, _)) = found {
                    self.put(slot, event);
                }
            }
            Scope::Connection => {
                let slots: Vec<_> = self.streams.iter().map(|(slot, _)| slot).collect();
                slots.into_iter().for_each(|slot| self.put(slot, event.clone()));
            }
        }
    }

    fn put(&mut self, slot: usize, event: Event<'_>) {
        if self.unflushed != Some(slot) {
            self.flush();
        }
        match (&mut self.streams[slot].adapter, event) {
            (Adapter::Sink(sink), event) => {
                sink.put(event, self.batch);
                self.unflushed = Some(slot);
            }
            (Adapter::Source(source), Event::Connection(event)) => source.notify(event),
            (Adapter::Source(_), event) => unreachable!("{event:?} is for a receive stream"),
        }
    }

    fn flush(&mut self) {
        if let Some(slot) = self.unflushed.take()
            && let Adapter::Sink(sink) = &mut self.streams[slot].adapter
        {
            sink.flush(self.batch);
        }
    }
}

impl Drop for Dispatcher<'_> {
    fn drop(&mut self) {
        self.flush();
    }
}
