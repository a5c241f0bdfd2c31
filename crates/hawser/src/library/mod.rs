//! The endpoint that an application links.

mod mailbox;
mod receiver;
mod sender;
#[cfg(feature = "tokio")]
pub mod tokio;

use std::collections::HashMap;

use hawser_proto::Role;

use crate::config::{EndpointSettings, StreamSettings};
use crate::crew::OnPanic;
use crate::engine::{Engine, Port};
use crate::monitor::{Monitor, Post, Subject};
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
    _monitor: Option<Monitor>,
}

/// The handles that have not been taken.
#[derive(Default)]
struct Handles {
    senders: HashMap<String, Sender>,
    receivers: HashMap<String, Receiver>,
}

impl Endpoint {
    /// Opens the sockets and starts every stream. It does not wait for the other ends. It can be
    /// [watched](crate::monitor) only if the settings give an address for `metrics`.
    pub fn open(settings: EndpointSettings) -> Result<Self, Error> {
        let post = settings.metrics.map(|address| Post::take(Some(address))).transpose()?;
        let mut handles = Handles::default();
        let streams = settings.streams.into_iter().map(|stream| {
            let port = handles.open(&stream)?;
            Ok((stream, port))
        });
        let streams = streams.collect::<Result<_, Error>>()?;
        let engine = Engine::start(settings.threads, streams, OnPanic::Unwind)?;
        let monitor = post.map(|post| post.watch(Subject::Endpoint(engine.control.clone())));
        Ok(Self { engine, handles, _monitor: monitor.transpose()? })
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
        let port = new.open(&stream)?;
        self.engine.add(stream, port)?;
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
    fn open(&mut self, stream: &StreamSettings) -> Result<Port, Error> {
        Ok(match stream.role {
            Role::Sender => {
                let (sender, inlet) = Sender::new()?;
                self.senders.insert(stream.name.clone(), sender);
                Port::Inlet(Box::new(inlet))
            }
            Role::Receiver => {
                let (receiver, outlet) = Receiver::new()?;
                self.receivers.insert(stream.name.clone(), receiver);
                Port::Outlet(Box::new(outlet))
            }
        })
    }
}
