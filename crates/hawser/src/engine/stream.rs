//! One end of one stream: the protocol's value, joined to its application.

use std::convert::Infallible;
use std::io;
use std::net::SocketAddr;
use std::os::fd::{AsFd, BorrowedFd};
use std::sync::mpsc;

use hawser_io::Inbox;
use hawser_proto::{
    ConnectionEvent, DropReason, Event, Receiver, Route, Sender, Seq, Time, WallOffset,
};

use super::sockets::Sockets;
use super::{Key, key};
use crate::clock::entropy;
use crate::config::StreamSettings;
use crate::now;
use crate::packed::Packed;
use crate::stats::{Handover, ProtocolStats, StreamSnapshot};

/// Where a sender's messages come from. Its descriptor is readable when some are waiting.
pub(crate) trait Inlet: AsFd + Send {
    /// Passes on what is waiting, or a fair share of it.
    fn feed(&mut self, sender: &mut Sender, inbox: &mut Inbox);

    /// Every notice comes here before the next call of `feed`.
    fn notify(&mut self, notice: ConnectionEvent);

    /// Called now and then. Returns whether to `feed`, though the descriptor is not readable.
    fn tend(&mut self) -> bool {
        false
    }

    /// The sender is about to close, and the next `feed` is the last that it takes anything from.
    fn close(&mut self) {}

    fn counts(&self) -> Handover;
}

/// Where a receiver's events go. It must never block.
pub(crate) trait Outlet: Send {
    /// Takes an event. Messages may be left in `batch` until the next `flush`.
    fn put(&mut self, event: Event<'_>, batch: &mut Deliveries);

    /// Leaves `batch` empty. Called after each run of events, and now and then besides.
    fn flush(&mut self, batch: &mut Deliveries);

    fn counts(&self) -> Handover;
}

/// Messages on their way out, each with its number and `valid_until`. A worker's streams use the
/// same one in turn, so it stays in the cache.
pub(crate) type Deliveries = Packed<(Seq, Time)>;

/// A stream's application.
pub(crate) enum Port {
    Inlet(Box<dyn Inlet>),
    Outlet(Box<dyn Outlet>),
}

/// Nothing is ever sent on it. Whoever has the other end learns when the last one is dropped.
pub(super) type Farewell = mpsc::Sender<Infallible>;

pub(super) struct Stream {
    pub key: Key,
    /// The slot of each path's socket.
    pub sockets: Vec<usize>,
    /// Whether it is on its worker's list to be served in this turn.
    pub listed: bool,
    end: End,
    name: String,
    paths: Vec<String>,
    /// When each path's pass expires, if it has one.
    expiries: Vec<Option<u64>>,
    opened: Time,
    closing: Option<Farewell>,
}

enum End {
    Sending(Box<Sender>, Box<dyn Inlet>),
    Receiving(Box<Receiver>, Box<dyn Outlet>),
}

impl Stream {
    /// A stream with no sockets yet.
    pub fn new(settings: &StreamSettings, port: Port) -> io::Result<Self> {
        let (config, entropy) = (settings.config.clone(), entropy()?);
        let end = match port {
            Port::Inlet(inlet) => {
                End::Sending(Sender::new(config, settings.redundancy, entropy, now()).into(), inlet)
            }
            Port::Outlet(outlet) => {
                End::Receiving(Receiver::new(config, entropy, now()).into(), outlet)
            }
        };
        Ok(Self {
            key: key(settings),
            sockets: Vec::new(),
            listed: false,
            end,
            name: settings.name.clone(),
            paths: settings.sockets.iter().map(|socket| socket.name.clone()).collect(),
            expiries: settings.config.paths.iter().map(|path| expiry(&path.route)).collect(),
            opened: now(),
            closing: None,
        })
    }

    /// The descriptor that calls for [`feed`](Self::feed).
    pub fn inlet(&self) -> Option<BorrowedFd<'_>> {
        match &self.end {
            End::Sending(_, inlet) => Some(inlet.as_fd()),
            End::Receiving(..) => None,
        }
    }

    pub fn handle(
        &mut self,
        now: Time,
        from: SocketAddr,
        datagram: &[u8],
    ) -> Result<(), DropReason> {
        match &mut self.end {
            End::Sending(sender, _) => sender.handle_datagram(now, from, datagram),
            End::Receiving(receiver, _) => receiver.handle_datagram(now, from, datagram),
        }
    }

    /// Takes the application's messages.
    pub fn feed(&mut self, inbox: &mut Inbox) {
        if let End::Sending(sender, inlet) = &mut self.end {
            // A datagram of this very turn may have changed the epoch.
            pass_notices(sender, &mut **inlet);
            inlet.feed(sender, inbox);
        }
    }

    /// Moves out all that the protocol has for the paths and for the application, and returns when
    /// it next wants to be served.
    pub fn serve(&mut self, sockets: &mut Sockets, batch: &mut Deliveries) -> Time {
        match &mut self.end {
            End::Sending(sender, inlet) => {
                sockets.load(&self.sockets, |outbox| sender.poll_transmit(now(), outbox));
                pass_notices(sender, &mut **inlet);
                sender.next_wakeup()
            }
            End::Receiving(receiver, outlet) => {
                sockets.load(&self.sockets, |outbox| receiver.poll_transmit(now(), outbox));
                while let Some(event) = receiver.poll_event(now()) {
                    outlet.put(event, batch);
                }
                outlet.flush(batch);
                receiver.next_wakeup()
            }
        }
    }

    /// Does the application's chores, and returns whether there is anything to feed.
    pub fn tend(&mut self, batch: &mut Deliveries) -> bool {
        match &mut self.end {
            End::Sending(_, inlet) => inlet.tend(),
            End::Receiving(_, outlet) => {
                outlet.flush(batch);
                false
            }
        }
    }

    pub fn set_wall_offset(&mut self, offset: WallOffset) {
        match &mut self.end {
            End::Sending(sender, _) => sender.set_wall_offset(offset),
            End::Receiving(receiver, _) => receiver.set_wall_offset(offset),
        }
    }

    pub fn reroute(&mut self, path: usize, route: Route) {
        self.expiries[path] = expiry(&route);
        match &mut self.end {
            End::Sending(sender, _) => sender.set_route(now(), path, route),
            End::Receiving(receiver, _) => receiver.set_route(now(), path, route),
        }
    }

    /// Starts to close. What the application has sent by now still goes.
    pub fn close(&mut self, farewell: Farewell, inbox: &mut Inbox) {
        self.closing = Some(farewell);
        if let End::Sending(sender, inlet) = &mut self.end {
            pass_notices(sender, &mut **inlet);
            inlet.close();
            inlet.feed(sender, inbox);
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

    pub fn snapshot(&self) -> StreamSnapshot {
        let (protocol, handover) = match &self.end {
            End::Sending(sender, inlet) => (ProtocolStats::Sender(sender.stats()), inlet.counts()),
            End::Receiving(receiver, outlet) => {
                (ProtocolStats::Receiver(receiver.stats()), outlet.counts())
            }
        };
        let (name, paths) = (self.name.clone(), self.paths.clone());
        let (opened, passes_expire) = (self.opened, self.expiries.iter().flatten().copied().min());
        StreamSnapshot { name, id: self.key.0, opened, passes_expire, paths, protocol, handover }
    }
}

fn expiry(route: &Route) -> Option<u64> {
    match route {
        Route::Relays { pass, .. } => Some(pass.terms().expires),
        Route::Connect(_) | Route::Listen => None,
    }
}

fn pass_notices(sender: &mut Sender, inlet: &mut dyn Inlet) {
    while let Some(notice) = sender.poll_event() {
        inlet.notify(notice);
    }
}
