//! Keeps an attached endpoint's peers and streams those of the service, through its reloads and restarts.
//!
//! A handle stays open for as long as the service lists its stream, or is away.

use std::collections::HashMap;
use std::io;
use std::sync::Arc;
use std::sync::atomic::Ordering::SeqCst;
use std::time::Duration;

use hawser_io::Uninherited;
use rustix::event::{PollFd, PollFlags, Timespec};

use super::Service;
use super::link::{Link, Stranger, settings_of};
use crate::config::Direction;
use crate::endpoint::{Peer, Registry, Stream};
use crate::ring::socket::{self, ListedPeer};

/// A restarted end resumes within 500 ms, and this is a small part of that.
const CONNECT_EVERY: Duration = Duration::from_millis(10);
/// The service does not say when another application gives a stream up, or when it would let a stranger in.
const ASK_AGAIN_EVERY: Duration = Duration::from_millis(200);

impl Service {
    /// The keeper's thread.
    pub(super) fn keep(&self, registry: &Arc<Registry>) {
        let mut pause = None;
        loop {
            let has_hung_up = self.sleep(pause);
            if self.is_stopping.load(SeqCst) {
                return;
            }
            let outcome = if has_hung_up {
                Err(io::ErrorKind::UnexpectedEof.into())
            } else {
                self.renew(registry)
            };
            pause = match outcome {
                Ok(is_whole) => (!is_whole).then_some(ASK_AGAIN_EVERY),
                Err(error) if error.get_ref().is_some_and(|it| it.is::<Stranger>()) => {
                    self.disconnect();
                    self.follow(self.link.lock().as_mut(), registry, Vec::new());
                    Some(ASK_AGAIN_EVERY)
                }
                Err(_) => {
                    self.disconnect();
                    Some(CONNECT_EVERY)
                }
            };
        }
    }

    /// Returns whether the service has hung up.
    fn sleep(&self, pause: Option<Duration>) -> bool {
        let socket = self.socket.lock().clone();
        let mut watched = vec![PollFd::new(&self.keeper, PollFlags::IN)];
        // A hang-up is always reported. An answer is for the thread that has asked.
        watched.extend(socket.iter().map(|it| PollFd::new(&***it, PollFlags::empty())));
        let timeout = pause.and_then(|it| Timespec::try_from(it).ok());
        rustix::event::poll(&mut watched, timeout.as_ref()).ok();
        self.keeper.clear();
        watched.get(1).is_some_and(|it| !it.revents().is_empty())
    }

    fn disconnect(&self) {
        let mut link = self.link.lock();
        if link.is_some() {
            self.wanted().iter().for_each(|(_, stream)| stream.end_rings());
            self.bell.recover();
        }
        (*link, *self.socket.lock()) = (None, None);
    }

    /// Connects if it has to, follows the service's list, and asks for the rings that are missing. Returns whether
    /// it has them all.
    pub(super) fn renew(&self, registry: &Arc<Registry>) -> io::Result<bool> {
        let mut guard = self.link.lock();
        let link = match &mut *guard {
            Some(link) => link,
            None => guard.insert(self.connect()?),
        };
        let mut is_whole = true;
        for (slot, stream) in self.wanted().into_iter().filter(|(_, it)| it.is_unbound()) {
            is_whole &=
                link.bind(slot).map(|it| stream.outgoing().map(|to| to.set_doorbell(it))).is_ok();
        }
        let peers = link.list()?;
        self.follow(Some(link), registry, peers);
        for (slot, stream) in self.wanted().into_iter().filter(|(_, it)| !it.has_rings()) {
            is_whole &= self.attach(link, slot, &stream).is_ok() && stream.has_rings();
        }
        Ok(is_whole)
    }

    fn connect(&self) -> io::Result<Link> {
        let socket = Arc::new(Uninherited::new(socket::open()?));
        *self.socket.lock() = Some(socket.clone());
        if self.is_stopping.load(SeqCst) {
            return Err(io::ErrorKind::Interrupted.into());
        }
        let link = Link::open(socket, &self.path, &self.bell_file)?;
        // This service may give a crane to another console, and nothing of the old one may follow that.
        let at_cranes = self.wanted().into_iter().filter(|(_, it)| it.peer().is_a_console());
        at_cranes.for_each(|(_, stream)| stream.give_up_messages());
        Ok(link)
    }

    fn follow(
        &self,
        mut link: Option<&mut Link>,
        registry: &Arc<Registry>,
        peers: Vec<ListedPeer>,
    ) {
        let mut listing: HashMap<_, _> =
            peers.into_iter().map(|it| (it.name.clone(), it)).collect();
        for peer in registry.peers() {
            let kept = listing.get(peer.name()).inspect(|it| peer.set_listed(it));
            for stream in peer.streams() {
                match kept.and_then(|it| it.streams.iter().find(|it| it.name == stream.name())) {
                    Some(entry) if entry.sends == (stream.direction() == Direction::Send) => {
                        stream.set_deadline(entry.deadline_ns)
                    }
                    _ => {
                        stream.end_rings();
                        self.remove(link.as_deref_mut(), &stream, false);
                    }
                }
            }
            match kept {
                Some(_) => self.add_streams(&peer, listing.remove(peer.name())),
                None => peer.unregister(),
            }
        }
        for entry in listing.into_values() {
            self.add_streams(&Peer::register_listed(registry, &entry), Some(entry));
        }
    }

    /// A queue of the peer or of the endpoint is for future streams too.
    fn add_streams(&self, peer: &Peer, entry: Option<ListedPeer>) {
        let entries = entry.into_iter().flat_map(|it| it.streams);
        for entry in entries.filter(|it| peer.stream(&it.name).is_err()) {
            let stream = Stream::register_attached(peer, settings_of(&entry));
            if stream.direction() == Direction::Receive && stream.has_queue() {
                self.want(&stream).ok();
            }
        }
    }
}
