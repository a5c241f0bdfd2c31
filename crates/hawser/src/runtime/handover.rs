//! Commands to take and to release peers, from any thread, and a crane's memory of its controller.

use std::sync::mpsc;

use hawser_proto::{Connection, HandoverError, Role, Time};

use super::clock::now;
use super::control::EndpointControl;
use super::control_file::ControlFile;
use super::peer::key;
use super::pool::WorkerHandle;
use crate::Error;
use crate::config::{ConfigError, PeerSettings};

/// [`Connection::take`] or [`Connection::release`].
pub(super) type Command = fn(&mut Connection, Time) -> Result<(), HandoverError>;
type Outcome = Result<(), HandoverError>;

impl EndpointControl {
    /// See [`Endpoint::take`](crate::Endpoint::take).
    pub fn take(&self, peers: &[&str]) -> Vec<Result<(), Error>> {
        self.command(peers, Connection::take)
    }

    /// See [`Endpoint::release`](crate::Endpoint::release).
    pub fn release(&self, peers: &[&str]) -> Vec<Result<(), Error>> {
        self.command(peers, Connection::release)
    }

    /// The peers that this endpoint is a console of, each with whether it lists its consoles. It does not
    /// wait for a worker.
    pub fn cranes(&self) -> Vec<(String, bool)> {
        let peers = self.peers.lock();
        let cranes = peers.values().filter(|it| it.config.role == Role::Initiator);
        cranes.map(|it| (it.name.clone(), it.config.handover.is_some())).collect()
    }

    /// Each worker starts all its commands in one turn, and only then are the outcomes awaited.
    fn command(&self, names: &[&str], command: Command) -> Vec<Result<(), Error>> {
        let keys = Vec::from_iter(names.iter().map(|&name| self.peers.lock().get(name).map(key)));
        let started = WorkerHandle::call_all(&self.workers, move |worker| {
            Vec::from_iter(keys.iter().map(|&key| worker.command(key?, command)))
        });
        let outcome = |(index, &name): (usize, &&str)| {
            let started = started.as_ref().map_err(|_| Error::Stopped)?;
            let outcome = started.iter().find_map(|of_worker| of_worker[index].as_ref());
            // The worker drops its end of the channel if the peer is closed meanwhile.
            let outcome = outcome.and_then(|outcome| outcome.recv().ok());
            let outcome = outcome.ok_or_else(|| Error::NoPeer(name.to_owned()))?;
            outcome.map_err(|cause| Error::Handover { peer: name.to_owned(), cause })
        };
        names.iter().enumerate().map(outcome).collect()
    }
}

/// One peer's part in hand-overs, beside its connection.
pub(super) struct Handovers {
    /// At a console: the thread that waits for a command to end.
    waiting: Option<mpsc::SyncSender<Outcome>>,
    /// At a crane that has a `state_directory`.
    file: Option<ControlFile>,
}

impl Handovers {
    pub fn new(peer: &PeerSettings) -> Result<Self, Error> {
        let open = |directory: &std::path::PathBuf| {
            ControlFile::open(directory, &peer.config).map_err(|cause| {
                let problem = format!("cannot write in {}: {cause}", directory.display());
                let place = format!("peer[{}].state_directory", peer.name);
                ConfigError::new(place, problem + "; give one that this user may write in")
            })
        };
        Ok(Self { waiting: None, file: peer.state_directory.as_ref().map(open).transpose()? })
    }

    /// Call it before the connection's first turn.
    pub fn restore(&self, connection: &mut Connection) {
        if let Some(state) = self.file.as_ref().and_then(ControlFile::state) {
            connection.restore_control_state(state);
        }
    }

    pub fn start(
        &mut self,
        connection: &mut Connection,
        command: Command,
    ) -> mpsc::Receiver<Outcome> {
        self.poll(connection);
        let (reply, outcome) = mpsc::sync_channel(1);
        match command(connection, now()) {
            Ok(()) => self.waiting = Some(reply),
            refusal => _ = reply.send(refusal),
        }
        outcome
    }

    pub fn poll(&mut self, connection: &mut Connection) {
        if let Some((outcome, reply)) = connection.poll_outcome().zip(self.waiting.as_ref()) {
            _ = reply.send(outcome);
            self.waiting = None;
        }
        if let Some((file, state)) = self.file.as_ref().zip(connection.control_state()) {
            file.save(state);
        }
    }
}
