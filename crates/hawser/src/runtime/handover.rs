//! Commands to take and to release a peer, from any thread.

use std::sync::mpsc;

use hawser_proto::{Connection, HandoverError, Time};

use super::clock::now;
use super::control::EndpointControl;
use super::peer::key;
use crate::Error;

/// [`Connection::take`] or [`Connection::release`].
pub(super) type Command = fn(&mut Connection, Time) -> Result<(), HandoverError>;
type Outcome = Result<(), HandoverError>;

impl EndpointControl {
    /// See [`Peer::take`](crate::Peer::take).
    pub fn take(&self, peer: &str) -> Result<(), Error> {
        self.command(peer, Connection::take)
    }

    /// See [`Peer::release`](crate::Peer::release).
    pub fn release(&self, peer: &str) -> Result<(), Error> {
        self.command(peer, Connection::release)
    }

    /// Whether this endpoint is a console of a peer of this name. It does not wait for a worker.
    pub fn is_console_of(&self, peer: &str) -> bool {
        self.peers.lock().get(peer).is_some_and(|it| it.config.role == crate::Role::Initiator)
    }

    fn command(&self, name: &str, command: Command) -> Result<(), Error> {
        let no_peer = || Error::NoPeer(name.to_owned());
        let key = self.peers.lock().get(name).map(key).ok_or_else(no_peer)?;
        let outcome = self.worker(key).call(move |it| it.command(key, command))?;
        // The worker drops its end of the channel if the peer is closed meanwhile.
        let outcome = outcome.and_then(|outcome| outcome.recv().ok()).ok_or_else(no_peer)?;
        outcome.map_err(|cause| Error::Handover { peer: name.to_owned(), cause })
    }
}

/// The thread that waits for a peer's command to end, if one does.
#[derive(Default)]
pub(super) struct Commander(Option<mpsc::SyncSender<Outcome>>);

impl Commander {
    pub fn start(
        &mut self,
        connection: &mut Connection,
        command: Command,
    ) -> mpsc::Receiver<Outcome> {
        self.poll(connection);
        let (reply, outcome) = mpsc::sync_channel(1);
        match command(connection, now()) {
            Ok(()) => self.0 = Some(reply),
            refusal => _ = reply.send(refusal),
        }
        outcome
    }

    pub fn poll(&mut self, connection: &mut Connection) {
        if let Some((outcome, reply)) = connection.poll_outcome().zip(self.0.as_ref()) {
            _ = reply.send(outcome);
            self.0 = None;
        }
    }
}
