//! Commands to take and to release peers, from any thread, and a crane's memory of its controller.

use std::sync::mpsc;

use hawser_proto::{Connection, ControlState, HandoverError, PeerKey, Role, Time, TimeDelta};
use rustc_hash::FxHashMap;

use super::clock::now;
use super::control::EndpointControl;
use super::control_file::ControlFile;
use super::peer::{Key, key};
use super::pool::WorkerHandle;
use crate::Error;
use crate::config::{ConfigError, PeerSettings};

/// For how long a worker remembers the hand-overs of a peer that has gone. A reload needs about a second.
const REMEMBER_FOR: TimeDelta = TimeDelta::from_secs(10);

#[derive(Clone, Copy)]
pub(super) enum Command {
    Take { start_by: Option<Time> },
    Release,
}

type Outcome = Result<(), HandoverError>;

impl EndpointControl {
    /// See [`Endpoint::take`](crate::Endpoint::take). A worker that reads the command after `start_by` refuses it.
    pub fn take(&self, peers: &[&str], start_by: Option<Time>) -> Vec<Result<(), Error>> {
        self.command(peers, Command::Take { start_by })
    }

    /// See [`Endpoint::release`](crate::Endpoint::release).
    pub fn release(&self, peers: &[&str]) -> Vec<Result<(), Error>> {
        self.command(peers, Command::Release)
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
    /// The other end's keys. There are none if no consoles are listed.
    keys: Vec<PeerKey>,
}

/// What a worker's peers knew when they were removed. A reload may add them again as new connections,
/// and that must undo no command.
#[derive(Default)]
pub(super) struct Memories(FxHashMap<Key, Memory>);

struct Memory {
    at: Time,
    keys: Vec<PeerKey>,
    /// At a crane.
    control: Option<ControlState>,
    /// At a console.
    has_released: bool,
}

impl Memories {
    pub fn forget_old(&mut self, now: Time) {
        self.0.retain(|_, memory| now - memory.at < REMEMBER_FOR);
    }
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
        let file = peer.state_directory.as_ref().map(open).transpose()?;
        let keys = peer.config.handover.map(|_| peer.config.peers.clone()).unwrap_or_default();
        Ok(Self { waiting: None, file, keys })
    }

    /// Call it before the connection's first turn.
    pub fn restore(&self, connection: &mut Connection, key: Key, memories: &mut Memories) {
        let memory = memories.0.remove(&key).filter(|_| !self.keys.is_empty());
        // The list of consoles may have been edited. A controller that is no longer in it counts as released.
        let remembered = memory.as_ref().and_then(|Memory { keys, control, .. }| {
            let control = (*control)?;
            let old = keys.iter().find(|it| Some(it.console) == control.controller);
            let new = old.and_then(|old| self.keys.iter().find(|it| it.key == old.key));
            Some(ControlState { controller: new.map(|it| it.console), ..control })
        });
        if let Some(state) = remembered.or_else(|| self.file.as_ref()?.state()) {
            connection.restore_control_state(state);
        }
        if memory.is_some_and(|it| it.has_released) {
            connection.release(now()).expect("a new console has no command");
        }
    }

    /// Call it when the connection is removed.
    pub fn remember(&self, connection: &Connection, key: Key, memories: &mut Memories) {
        if !self.keys.is_empty() {
            // The command may have had its effect, and a release may still have it.
            self.waiting.iter().for_each(|reply| _ = reply.send(Err(HandoverError::NoAnswer)));
            let (control, has_released) = (connection.control_state(), connection.is_releasing());
            memories
                .0
                .insert(key, Memory { at: now(), keys: self.keys.clone(), control, has_released });
        }
    }

    pub fn start(
        &mut self,
        connection: &mut Connection,
        command: Command,
    ) -> mpsc::Receiver<Outcome> {
        self.poll(connection);
        let (reply, outcome) = mpsc::sync_channel(1);
        let now = now();
        let started = match command {
            Command::Take { start_by: Some(at) } if now > at => Err(HandoverError::Stale),
            Command::Take { .. } => connection.take(now),
            Command::Release => connection.release(now),
        };
        match started {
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
