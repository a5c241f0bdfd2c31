//! The endpoint that an application links.

mod receive_queue;
mod receiver;
mod sender;
#[cfg(feature = "tokio")]
pub mod tokio;

use std::collections::HashMap;

use hawser_proto::Role;

use crate::config::{EndpointSettings, StreamSettings};
use crate::runtime::pool::OnPanic;
use crate::runtime::{Adapter, Engine};
use crate::{EndpointControl, Error};
pub use receiver::{Event, Message, Receiver, RecvError};
pub use sender::{SendError, Sender, Sent};

/// Any mix of sending and receiving streams, carried by threads of its own.
///
/// Each stream has one handle, a [`Sender`] or a [`Receiver`], which may go to any thread. Dropping
/// the endpoint is the same as [`shutdown`](Self::shutdown).
pub struct Endpoint {
    engine: Engine,
    handles: Handles,
}

/// The handles that have not been taken.
#[derive(Default)]
struct Handles {
    senders: HashMap<String, Sender>,
    receivers: HashMap<String, Receiver>,
}

impl Endpoint {
    /// Opens the sockets and starts every stream. It does not wait for the other ends.
    ///
    /// The library serves no metrics. For those, give [`control`](Self::control) to the monitor of
    /// `hawser-daemon`.
    pub fn open(settings: EndpointSettings) -> Result<Self, Error> {
        let mut handles = Handles::default();
        let streams = settings.streams.into_iter().map(|stream| {
            let adapter = handles.open(&stream)?;
            Ok((stream, adapter))
        });
        let streams = streams.collect::<Result<_, Error>>()?;
        let engine = Engine::start(settings.threads, streams, OnPanic::Unwind)?;
        Ok(Self { engine, handles })
    }

    /// Takes the handle of the sending stream of this name.
    pub fn sender(&mut self, name: &str) -> Result<Sender, Error> {
        let missing = || Error::NoHandle { name: name.to_owned(), role: "sender" };
        self.handles.senders.remove(name).ok_or_else(missing)
    }

    /// Takes the handle of the receiving stream of this name.
    pub fn receiver(&mut self, name: &str) -> Result<Receiver, Error> {
        let missing = || Error::NoHandle { name: name.to_owned(), role: "receiver" };
        self.handles.receivers.remove(name).ok_or_else(missing)
    }

    /// Starts one more stream, without disturbing the others.
    pub fn add(&mut self, stream: StreamSettings) -> Result<(), Error> {
        let mut new = Handles::default();
        let adapter = new.open(&stream)?;
        self.engine.add(stream, adapter)?;
        self.handles.senders.extend(new.senders);
        self.handles.receivers.extend(new.receivers);
        Ok(())
    }

    /// A handle for watching and changing the streams.
    pub fn control(&self) -> EndpointControl {
        self.engine.control.clone()
    }

    /// Sends what has been taken, ends each sender's epoch with its last number, and stops. This
    /// takes at most the longest deadline and half a second.
    pub fn shutdown(self) {}
}

impl Handles {
    /// Makes a stream's handle, and returns the worker's side of it.
    fn open(&mut self, stream: &StreamSettings) -> Result<Adapter, Error> {
        Ok(match stream.role {
            Role::Sender => {
                let (sender, source) = Sender::new()?;
                self.senders.insert(stream.name.clone(), sender);
                Adapter::Source(Box::new(source))
            }
            Role::Receiver => {
                let (receiver, sink) = Receiver::new()?;
                self.receivers.insert(stream.name.clone(), receiver);
                Adapter::Sink(Box::new(sink))
            }
        })
    }
}
