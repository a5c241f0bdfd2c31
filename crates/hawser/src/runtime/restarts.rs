//! Gives many peers new connections, a few at a time.
//!
//! A crane has no controller from the end of its old connection until the new one's handshake. If hundreds ended together,
//! most would wait for longer than their standbys do.

use std::collections::HashSet;
use std::thread;
use std::time::{Duration, Instant};

use super::batches::BATCH;
use super::control::EndpointControl;
use super::engine::{LEAVE_WITHIN, once_free, ports_of, urgent_streams};
use super::peer::key;
use super::removal::{Leaving, Limit};
use super::verdict::Verdict;
use crate::Error;
use crate::config::{PathSocket, PeerSettings};

/// The next batch begins while no more than one other is under way. One that is older than this waits for a peer that is away,
/// and takes no time of the thread's. So it counts only towards the greater limit.
const AWAY_AFTER: Duration = Duration::from_millis(200);
const MAX_BATCHES: usize = 8;
const LOOK_EVERY: Duration = Duration::from_millis(1);

/// A reload in two steps. The first makes all changes but these new connections, so each then takes only its own place.
pub(super) struct Restarts<'a> {
    pub first: Vec<PeerSettings>,
    peers: Vec<&'a PeerSettings>,
}

struct Batch<'a> {
    leaving: Leaving<'a>,
    waiting: Vec<&'a PeerSettings>,
    began: Instant,
}

impl<'a> Restarts<'a> {
    /// There are none if one batch would hold them all.
    pub fn plan(control: &EndpointControl, wanted: &'a [PeerSettings]) -> Option<Self> {
        let meanwhile =
            |new: &PeerSettings| control.peers.lock().get(&new.name)?.until_turn_of(new);
        let old = Vec::from_iter(wanted.iter().map(meanwhile));
        let peers =
            Vec::from_iter(wanted.iter().zip(&old).filter_map(|it| it.1.as_ref().and(Some(it.0))));
        let first =
            old.into_iter().zip(wanted).map(|(old, new)| old.unwrap_or_else(|| new.clone()));
        (peers.len() > BATCH).then(|| Self { first: first.collect(), peers })
    }

    /// Call it after the first step. Returns how many streams it has started again.
    pub fn finish(self, control: &EndpointControl) -> Result<usize, Error> {
        let streams = self.peers.iter().map(|it| it.streams.len()).sum();
        // A host's desks come second, so that they get all that its cranes still bring.
        let (desks, cranes): (Vec<_>, Vec<_>) =
            self.peers.into_iter().partition(|it| it.is_desk_of_host());
        [cranes, desks].iter().try_for_each(|it| restart(control, it)).map(|()| streams)
    }
}

/// After an error no further batch begins.
fn restart(control: &EndpointControl, peers: &[&PeerSettings]) -> Result<(), Error> {
    let (mut rest, mut batches) = (peers.chunks(BATCH), Vec::<Batch<'_>>::new());
    let mut failure = None;
    loop {
        let busy = batches.iter().filter(|it| it.began.elapsed() < AWAY_AFTER).count();
        let may_begin = failure.is_none() && busy <= 1 && batches.len() < MAX_BATCHES;
        match may_begin.then(|| rest.next()).flatten() {
            Some(peers) => batches.push(Batch::begin(control, peers)),
            None if batches.is_empty() => return failure.map_or(Ok(()), Err),
            None => thread::sleep(LOOK_EVERY),
        }
        batches.retain_mut(|batch| {
            let is_over = !batch.leaving.remove_closed();
            let outputs = &batch.leaving.outputs;
            batch.waiting.retain(|&peer| {
                let ports = HashSet::from_iter(ports_of(peer));
                let has_all = once_free(&ports, || control.start_missing(peer, outputs));
                !has_all.map_err(|error| _ = failure.get_or_insert(error)).unwrap_or(true)
            });
            !is_over
        });
    }
}

impl<'a> Batch<'a> {
    fn begin(control: &'a EndpointControl, peers: &[&'a PeerSettings]) -> Self {
        let (mut old, mut last) = (Vec::new(), HashSet::new());
        for new in peers {
            if let Some(running) = control.peers.lock().remove(&new.name) {
                last.extend(urgent_streams(&running, new).map(|name| (key(new), name)));
                old.push(running);
            }
        }
        let leaving = Leaving::begin(control, old, Vec::new(), &last, Limit::Senders(LEAVE_WITHIN));
        Self { leaving, waiting: peers.to_vec(), began: Instant::now() }
    }
}

impl PeerSettings {
    /// This connection with the streams of `new`, if it must make way for that one but can wait. A key that may have been stolen
    /// cannot, nor can a port that another peer may need.
    fn until_turn_of(&self, new: &Self) -> Option<Self> {
        fn with_ports(of: &PeerSettings) -> impl Iterator<Item = &PathSocket> {
            of.sockets.iter().filter(|it| it.bind.port() != 0)
        }
        let can_wait = self.verdict(new) == Verdict::Reconnect { drops_a_key: false }
            && with_ports(self).eq(with_ports(new));
        can_wait
            .then(|| Self {
                streams: new.streams.clone(),
                drive: new.drive.clone(),
                ..self.clone()
            })
            .filter(|it| it.validate().is_ok())
    }
}
