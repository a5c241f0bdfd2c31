//! One end of one stream: the protocol's value, joined to its application.

use std::convert::Infallible;
use std::io;
use std::net::SocketAddr;
use std::os::fd::BorrowedFd;
use std::sync::mpsc;

use hawser_io::Inbox;
use hawser_proto::{DropReason, Receiver, Role, Route, Sender, StreamId, Time, WallOffset};
use tracing::span::EnteredSpan;

use super::adapter::{Adapter, Deliveries, EventSink, MessageSource};
use super::clock::{boot_offset, entropy, now};
use super::sockets::Sockets;
use crate::config::StreamSettings;
use crate::stats::{ClockSettings, ProtocolStats, StreamSnapshot};

/// Identifies one end of a stream. Every datagram carries the key of the end that it is for.
pub(super) type Key = (StreamId, Role);

pub(super) fn key(stream: &StreamSettings) -> Key {
    (stream.config.id, stream.role)
}

/// Held by a stream while it closes. Nothing is sent on the channel: its receiver wakes when the
/// last guard is dropped.
pub(super) type CloseGuard = mpsc::Sender<Infallible>;

pub(super) struct Stream {
    pub key: Key,
    /// The slot of each path's socket.
    pub sockets: Vec<usize>,
    /// Whether it is on its worker's list to be served in this turn.
    pub listed: bool,
    /// While it is deferred: whether its next slice is for serving it, and not for its datagrams.
    pub needs_serving: bool,
    end: End,
    name: String,
    paths: Vec<String>,
    /// When each path's token expires, if it has one.
    expiries: Vec<Option<u64>>,
    same_host: bool,
    clock: ClockSettings,
    opened: Time,
    closing: Option<CloseGuard>,
}

enum End {
    Sending(Box<Sender>, Box<dyn MessageSource>),
    Receiving(Box<Receiver>, Box<dyn EventSink>),
}

impl Stream {
    /// A stream with no sockets yet.
    pub fn new(settings: &StreamSettings, adapter: Adapter) -> io::Result<Self> {
        let (config, entropy) = (settings.config.clone(), entropy()?);
        let end = match adapter {
            Adapter::Source(source) => End::Sending(
                Sender::new(config, settings.redundancy, entropy, now()).into(),
                source,
            ),
            Adapter::Sink(sink) => {
                End::Receiving(Receiver::new(config, entropy, now()).into(), sink)
            }
        };
        Ok(Self {
            key: key(settings),
            sockets: Vec::new(),
            listed: false,
            needs_serving: false,
            end,
            name: settings.name.clone(),
            paths: settings.sockets.iter().map(|socket| socket.name.clone()).collect(),
            expiries: settings.config.paths.iter().map(|path| expiry(&path.route)).collect(),
            same_host: settings.same_host,
            clock: ClockSettings::of(&settings.config),
            opened: now(),
            closing: None,
        })
    }

    /// The descriptor that calls for [`feed`](Self::feed).
    pub fn source(&self) -> Option<BorrowedFd<'_>> {
        match &self.end {
            End::Sending(_, source) => Some(source.as_fd()),
            End::Receiving(..) => None,
        }
    }

    pub fn handle(
        &mut self,
        now: Time,
        from: SocketAddr,
        datagram: &[u8],
    ) -> Result<(), DropReason> {
        let _span = self.enter_span();
        match &mut self.end {
            End::Sending(sender, _) => sender.handle_datagram(now, from, datagram),
            End::Receiving(receiver, _) => receiver.handle_datagram(now, from, datagram),
        }
    }

    /// See [`MessageSource::was_empty_at`].
    pub fn source_was_empty_at(&mut self, time: Time) {
        if let End::Sending(_, source) = &mut self.end {
            source.was_empty_at(time);
        }
    }

    /// Takes the application's messages.
    pub fn feed(&mut self, inbox: &mut Inbox) {
        let _span = self.enter_span();
        if let End::Sending(sender, source) = &mut self.end {
            // A datagram of this very turn may have changed the epoch.
            forward_events(sender, &mut **source);
            source.feed(sender, inbox);
        }
    }

    /// Moves out all that the protocol has for the paths and for the application, and returns when
    /// it next wants to be served.
    pub fn serve(&mut self, sockets: &mut Sockets, batch: &mut Deliveries) -> Time {
        let _span = self.enter_span();
        match &mut self.end {
            End::Sending(sender, source) => {
                sockets.load(&self.sockets, |outbox| sender.poll_transmit(now(), outbox));
                forward_events(sender, &mut **source);
                sender.next_wakeup()
            }
            End::Receiving(receiver, sink) => {
                sockets.load(&self.sockets, |outbox| receiver.poll_transmit(now(), outbox));
                while let Some(event) = receiver.poll_event(now()) {
                    sink.put(event, batch);
                }
                sink.flush(batch);
                receiver.next_wakeup()
            }
        }
    }

    /// Does the adapter's periodic work, and returns whether there is anything to feed.
    pub fn maintain(&mut self, batch: &mut Deliveries) -> bool {
        match &mut self.end {
            End::Sending(_, source) => source.maintain(),
            End::Receiving(_, sink) => {
                sink.flush(batch);
                false
            }
        }
    }

    pub fn set_wall_offset(&mut self, offset: WallOffset) {
        // With no offset at all, the protocol does not use the claim.
        let Some(offset) = (if self.same_host { boot_offset() } else { Some(offset) }) else {
            return;
        };
        match &mut self.end {
            End::Sending(sender, _) => sender.set_wall_offset(offset),
            End::Receiving(receiver, _) => receiver.set_wall_offset(offset),
        }
    }

    pub fn reroute(&mut self, path: usize, route: Route) {
        let _span = self.enter_span();
        tracing::debug!(path = self.paths[path], "rerouted");
        self.expiries[path] = expiry(&route);
        match &mut self.end {
            End::Sending(sender, _) => sender.set_route(now(), path, route),
            End::Receiving(receiver, _) => receiver.set_route(now(), path, route),
        }
    }

    /// Starts to close. What the application has sent by now still goes.
    pub fn close(&mut self, guard: CloseGuard, inbox: &mut Inbox) {
        let _span = self.enter_span();
        tracing::debug!("closing");
        self.closing = Some(guard);
        if let End::Sending(sender, source) = &mut self.end {
            forward_events(sender, &mut **source);
            source.close();
            source.feed(sender, inbox);
            sender.close(now());
        }
    }

    pub fn is_closed(&self) -> bool {
        self.closing.is_some()
            && match &self.end {
                End::Sending(sender, _) => sender.is_closed(),
                End::Receiving(..) => true,
            }
    }

    /// Names this stream in the protocol's trace events. With tracing off, it costs one comparison.
    fn enter_span(&self) -> EnteredSpan {
        tracing::debug_span!(target: "hawser::span", "stream", name = self.name).entered()
    }

    pub fn snapshot(&self) -> StreamSnapshot {
        let (protocol, handover) = match &self.end {
            End::Sending(sender, source) => {
                (ProtocolStats::Sender(sender.stats()), source.counts())
            }
            End::Receiving(receiver, sink) => {
                (ProtocolStats::Receiver(receiver.stats()), sink.counts())
            }
        };
        let (name, paths) = (self.name.clone(), self.paths.clone());
        let (opened, tokens_expire) = (self.opened, self.expiries.iter().flatten().copied().min());
        StreamSnapshot {
            name,
            id: self.key.0,
            opened,
            tokens_expire,
            paths,
            clock: self.clock,
            protocol,
            handover,
        }
    }
}

fn expiry(route: &Route) -> Option<u64> {
    match route {
        Route::Relays { token, .. } => Some(token.claims().expires),
        Route::Connect(_) | Route::Listen => None,
    }
}

fn forward_events(sender: &mut Sender, source: &mut dyn MessageSource) {
    while let Some(event) = sender.poll_event() {
        source.notify(event);
    }
}
