//! From the application's datagrams to a send stream.
//!
//! A message's deadline runs from when the kernel got it, so time spent in the socket counts.
//! Datagrams that overflow the socket are numbered in their order too, and so are reported lost.

use std::collections::HashMap;
use std::io;
use std::net::SocketAddr;
use std::sync::Arc;

use hawser::runtime::backlog::StreamEvent;
use hawser::runtime::{SendStream, Sink, StreamKey, Watcher};
use hawser::stats::Failures;
use hawser_io::{Options, Socket};
use hawser_proto::{ConnectionEvent, SendError, Time};
use parking_lot::Mutex;

use crate::log::StreamLog;

/// The most batches that one turn takes, so that a fast application cannot starve the others.
const BATCHES: usize = 8;

pub(super) struct Ingress {
    /// There is none once the stream is closing.
    socket: Option<Socket>,
    address: SocketAddr,
    kept: KeptSockets,
    log: StreamLog,
    counts: Failures,
    /// Refused messages that are not in the log yet. A line for each would flood it.
    unlogged: Option<(u64, SendError)>,
    /// Whether datagrams have arrived since the socket's drop counter was last read.
    unaudited: bool,
}

/// Passes sockets from the streams that a reload stops to those that it starts at the same address.
/// The application's datagrams wait in the socket meanwhile, so each is sent or counted as refused.
#[derive(Clone, Default)]
pub(crate) struct KeptSockets(Arc<Mutex<HashMap<SocketAddr, Option<Socket>>>>);

impl KeptSockets {
    /// Keeps the sockets at these addresses when their streams stop, and closes all others.
    pub fn keep_only(&self, addresses: impl IntoIterator<Item = SocketAddr>) {
        let mut kept = self.0.lock();
        let wanted = addresses.into_iter().map(|it| (it, kept.remove(&it).flatten())).collect();
        *kept = wanted;
    }
}

impl Ingress {
    pub fn bind(address: SocketAddr, kept: &KeptSockets, log: StreamLog) -> io::Result<Self> {
        // With GRO the kernel counts a dropped run as one, and the rest would be silently missing.
        let bind = || Socket::bind(address, &Options { coalesce: false, ..Options::default() });
        let socket = kept.0.lock().get_mut(&address).and_then(Option::take);
        let socket = socket.map_or_else(bind, Ok)?;
        Ok(Self {
            address: socket.local_addr(),
            socket: Some(socket),
            kept: kept.clone(),
            log,
            counts: Failures::default(),
            unlogged: None,
            unaudited: false,
        })
    }

    pub fn address(&self) -> SocketAddr {
        self.address
    }

    pub fn watch(&self, key: StreamKey, watcher: Watcher<'_>) -> io::Result<()> {
        self.socket.iter().try_for_each(|socket| watcher.watch_stream(socket, key))
    }

    /// Whether the socket has drops that no datagram has revealed. The next `feed` numbers them.
    fn audit_drops(&mut self) -> bool {
        self.socket.as_mut().is_some_and(|socket| socket.audit_drops().unwrap_or(false))
    }

    fn skip(&mut self, sink: &mut Sink<'_>, now: Time, dropped: u32) {
        if dropped > 0 {
            match sink.skip(now, dropped.into()) {
                Ok(first) => {
                    self.counts.lost += u64::from(dropped);
                    self.log.write(StreamEvent::shed(first, dropped.into()));
                }
                Err(why) => self.refuse(dropped.into(), why),
            }
        }
    }

    fn refuse(&mut self, count: u64, why: SendError) {
        self.counts.refused += count;
        // No UDP datagram is too long for a message, so the reason does not vary.
        self.unlogged.get_or_insert((0, why)).0 += count;
    }

    fn log_refused(&mut self) {
        if let Some((count, why)) = self.unlogged.take() {
            self.log.write(StreamEvent::Refused { count, why });
        }
    }

    pub fn feed(&mut self, SendStream { empty_at, inbox, sink, .. }: &mut SendStream<'_>) {
        self.unaudited = true;
        for _ in 0..BATCHES {
            let Some(socket) = &mut self.socket else { return };
            empty_at.take().into_iter().for_each(|time| socket.was_empty_at(time.as_nanos()));
            // After an error the inbox is empty, and the datagrams wait for the next turn.
            socket.recv(inbox).ok();
            let now = Time::from_nanos(inbox.read_at());
            for datagram in inbox.iter() {
                self.skip(sink, now, datagram.dropped_before);
                match sink.send(now, Time::from_nanos(datagram.arrived), datagram.bytes) {
                    Ok(sent) if sent.shed => _ = self.log.write(StreamEvent::shed(sent.seq, 1)),
                    Ok(_) => {}
                    Err(why) => self.refuse(1, why),
                }
            }
            self.skip(sink, now, inbox.dropped_after());
            if inbox.is_drained() {
                break;
            }
        }
    }

    pub fn notify(&mut self, event: ConnectionEvent) {
        self.log_refused();
        self.log.write(StreamEvent::Connection(event));
    }

    /// Returns whether to call `feed` although the socket is not readable.
    pub fn maintain(&mut self) -> bool {
        self.log_refused();
        self.log.poll();
        std::mem::take(&mut self.unaudited) && self.audit_drops()
    }

    /// Takes the last datagrams, and gives up the socket.
    pub fn close(&mut self, stream: &mut SendStream<'_>, watcher: Watcher<'_>) {
        self.audit_drops();
        self.feed(stream);
        self.release(watcher);
    }

    pub fn release(&mut self, watcher: Watcher<'_>) {
        if let Some(socket) = self.socket.take().inspect(|socket| watcher.unwatch(socket))
            && let Some(place) = self.kept.0.lock().get_mut(&self.address)
        {
            *place = Some(socket);
        }
    }

    pub fn failures(&self) -> Failures {
        self.counts
    }
}

impl Drop for Ingress {
    fn drop(&mut self) {
        self.log_refused();
    }
}
