//! The streams of one connection, each joined to its adapter, and the routing of events to them.

use hawser_proto::{ConnectionStats, Event, Priority, Scope, StreamId, Time};
use slab::Slab;

use super::adapter::{Adapter, Deliveries};
use super::removal::CloseGuard;
use crate::stats::{ClockSettings, ProtocolStats, StreamSnapshot};

/// This end of one stream.
pub(super) struct Stream {
    pub id: StreamId,
    pub name: String,
    pub adapter: Adapter,
    pub priority: Priority,
    pub clock: ClockSettings,
    pub opened: Time,
    /// It comes after `adapter`, so that the adapter has had its last word before anyone is told.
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

#[cfg(test)]
mod tests {
    use std::sync::mpsc;

    use hawser_proto::{Alarm, Connection, ConnectionEvent, RecvConfig, Seq, TimeDelta};

    use super::*;
    use crate::config::{PathBuilder, PeerBuilder, PrivateKey, Rate, Role};
    use crate::runtime::EventSink;
    use crate::stats::Handover;

    /// Keeps messages in the shared batch until it is flushed, as a gateway does.
    struct Sink(mpsc::Sender<String>);

    impl EventSink for Sink {
        fn put(&mut self, event: Event<'_>, batch: &mut Deliveries) {
            match event {
                Event::Delivered { seq, payload, valid_until, .. } => {
                    batch.push((seq, valid_until), |bytes| bytes.extend(payload))
                }
                _ => batch.push((Seq(0), Time::default()), |bytes| bytes.extend(b"alarm")),
            }
        }

        fn flush(&mut self, batch: &mut Deliveries) {
            let texts =
                Vec::from_iter(batch.iter().map(|(_, bytes)| String::from_utf8_lossy(bytes)));
            self.0.send(texts.join(" ")).unwrap();
            batch.clear();
        }

        fn counts(&self) -> Handover {
            Handover::default()
        }
    }

    #[test]
    fn sinks_that_share_a_batch_get_their_own_messages_and_every_alarm() {
        let [key, other] = [1, 2].map(|byte| PrivateKey::from_bytes([byte; 32]));
        let peer = PeerBuilder::new("peer", Role::Initiator, 1, key, other.public());
        let peer = peer.path(PathBuilder::connect("path", Rate(1_000_000), "127.0.0.1:1")).build();
        let mut connection = Connection::new(peer.unwrap().config, [0; 32], Time::default());
        let config = |name: &str| RecvConfig {
            name: name.into(),
            deadline: TimeDelta::ZERO,
            delivery: Default::default(),
        };
        let (mut streams, mut batch) = (Slab::new(), Deliveries::default());
        let [(a, at_a), (b, at_b)] = ["a", "b"].map(|name| {
            let (sink, flushed) = mpsc::channel();
            let id = connection.add_receiver(Time::default(), config(name)).unwrap();
            let clock = ClockSettings {
                deadline: TimeDelta::ZERO,
                has_min_delays: false,
                clock_error: None,
            };
            streams.insert(Stream {
                id,
                name: name.into(),
                adapter: Adapter::Sink(Box::new(Sink(sink))),
                priority: Priority::default(),
                clock,
                opened: Time::default(),
                closing: None,
            });
            (id, flushed)
        });

        let mut dispatcher = Dispatcher::new(&mut streams, &mut batch);
        for (id, payload) in [(a, b"a0"), (a, b"a1"), (b, b"b0"), (a, b"a2")] {
            let event = Event::Delivered {
                seq: Seq(0),
                payload,
                sent_at: Time::default(),
                valid_until: Time::default(),
            };
            dispatcher.dispatch(Scope::Stream(id), event);
        }
        dispatcher.dispatch(
            Scope::Connection,
            Event::Connection(ConnectionEvent::Alarm(Alarm::PeerTaken)),
        );
        drop(dispatcher);
        assert_eq!(Vec::from_iter(at_a.try_iter()), ["a0 a1", "a2 alarm"]);
        assert_eq!(Vec::from_iter(at_b.try_iter()), ["b0", "alarm"]);
    }
}
