//! The endpoint that an application links.

mod receive_queue;
mod receiver;
mod sender;
#[cfg(feature = "tokio")]
pub mod tokio;

use std::collections::HashMap;

use crate::Error;
use crate::config::{Direction, EndpointSettings, PeerSettings, StreamSettings};
use crate::runtime::pool::OnPanic;
use crate::runtime::{Adapter, Changes, EndpointControl, Engine};
pub use receiver::{Event, Message, Receiver, RecvError};
pub use sender::{SendError, Sender, Sent};

/// Connections to any number of peers, carried by threads of its own.
///
/// A stream is named by its peer and its own name. Each has one handle, a [`Sender`] or a
/// [`Receiver`], which may go to any thread. Dropping the endpoint is the same as
/// [`shutdown`](Self::shutdown).
pub struct Endpoint {
    engine: Engine,
    handles: Handles,
}

/// The handles that have not been taken, by the names of the peer and the stream.
#[derive(Default)]
struct Handles {
    senders: HashMap<(String, String), Sender>,
    receivers: HashMap<(String, String), Receiver>,
}

impl Endpoint {
    /// Opens the sockets and starts every connection. It does not wait for the peers.
    ///
    /// The library serves no metrics. For those, give [`control`](Self::control) to the monitor of
    /// `hawser-daemon`.
    pub fn open(settings: EndpointSettings) -> Result<Self, Error> {
        let (EndpointSettings { threads, peers, .. }, mut handles) = (settings, Handles::default());
        let engine = Engine::start(threads, peers, OnPanic::Unwind, handles.opener())?;
        Ok(Self { engine, handles })
    }

    /// Takes the handle of a stream to `peer`.
    pub fn sender(&mut self, peer: &str, stream: &str) -> Result<Sender, Error> {
        take(&mut self.handles.senders, peer, stream, Direction::Send)
    }

    /// Takes the handle of a stream from `peer`.
    pub fn receiver(&mut self, peer: &str, stream: &str) -> Result<Receiver, Error> {
        take(&mut self.handles.receivers, peer, stream, Direction::Receive)
    }

    /// Starts a connection to one more peer, without disturbing the others.
    pub fn add_peer(&mut self, peer: PeerSettings) -> Result<(), Error> {
        self.change(|engine, handles| engine.add_peer(peer, handles.opener()))
    }

    /// Starts one more stream on the connection to `peer`, without disturbing the others.
    pub fn add_stream(&mut self, peer: &str, stream: StreamSettings) -> Result<(), Error> {
        self.change(|engine, handles| engine.add_stream(peer, stream, handles.opener()))
    }

    /// Starts, stops and reroutes peers and streams until they are those of `wanted`. What has not
    /// changed is not disturbed. A stream that has changed is closed, and has a new handle to take.
    /// After an error, the changes that were already made stay.
    pub fn reload(&mut self, wanted: &[PeerSettings]) -> Result<Changes, Error> {
        self.change(|engine, handles| engine.reload(wanted, handles.opener()))
    }

    /// A handle for watching, rerouting and removing peers and streams.
    pub fn control(&self) -> EndpointControl {
        self.engine.control.clone()
    }

    /// Sends what has been taken, ends each sender's epoch with its last number, and stops. This
    /// takes at most the longest deadline and half a second.
    pub fn shutdown(self) {}

    /// Makes a change, and then drops the handles of the streams that have stopped or did not start.
    fn change<T>(&mut self, change: impl FnOnce(&Engine, &mut Handles) -> T) -> T {
        let outcome = change(&self.engine, &mut self.handles);
        self.handles.senders.retain(|_, sender| !sender.events.is_closed());
        self.handles.receivers.retain(|_, receiver| !receiver.is_closed());
        outcome
    }
}

impl Handles {
    /// Makes a stream's handle, and returns the worker's side of it.
    fn opener(&mut self) -> impl FnMut(&PeerSettings, &StreamSettings) -> Result<Adapter, Error> {
        |peer, stream| {
            let names = (peer.name.clone(), stream.name.clone());
            Ok(match stream.direction {
                Direction::Send => {
                    let (sender, source) = Sender::new()?;
                    self.senders.insert(names, sender);
                    Adapter::Source(Box::new(source))
                }
                Direction::Receive => {
                    let (receiver, sink) = Receiver::new()?;
                    self.receivers.insert(names, receiver);
                    Adapter::Sink(Box::new(sink))
                }
            })
        }
    }
}

fn take<T>(
    handles: &mut HashMap<(String, String), T>,
    peer: &str,
    stream: &str,
    direction: Direction,
) -> Result<T, Error> {
    let names = (peer.to_owned(), stream.to_owned());
    handles.remove(&names).ok_or(Error::NoHandle { peer: names.0, stream: names.1, direction })
}
