//! The handle of the connection to one peer.

use std::fmt;
use std::sync::Arc;

use hawser_proto::Console;
use parking_lot::Mutex;

use super::account::Account;
use super::attached::Service;
use super::changing::Change;
use super::events::Queue;
use super::{Event, Events, PeerStats, Receiver, Registry, Sender, Stream};
use crate::Error;
use crate::config::{ConsoleNames, Direction, StreamBuilder, StreamSettings};
use crate::ring::SpellWord;
use crate::ring::socket::ListedPeer;
use crate::runtime::EndpointControl;

/// The connection to one peer, and its streams.
///
/// Clones are cheap, and name the same connection. Dropping one does not [close](Self::close) it.
#[derive(Clone)]
pub struct Peer(Arc<Shared>);

struct Shared {
    name: String,
    /// With no streams. A service can change it without closing the handle. No other lock is taken under this one.
    listed: Mutex<ListedPeer>,
    registry: Arc<Registry>,
    spell: Arc<SpellWord>,
    state: Mutex<State>,
}

#[derive(Default)]
struct State {
    /// Those that are closing too.
    streams: Vec<Stream>,
    /// Its own queue of events, while the application holds one.
    queue: Option<Arc<Queue>>,
    closed: bool,
}

impl Peer {
    /// What this endpoint calls the peer.
    pub fn name(&self) -> &str {
        &self.0.name
    }

    /// The connection id, which is the same at both ends.
    pub fn id(&self) -> u32 {
        self.0.listed.lock().id
    }

    /// A handle that sends on the stream of this name. Any number may be taken.
    pub fn sender(&self, stream: &str) -> Result<Sender, Error> {
        self.stream(stream)?.sender()
    }

    /// A handle that gets the messages and the other events of the receive stream of this name. There
    /// is one at a time.
    pub fn receiver(&self, stream: &str) -> Result<Receiver, Error> {
        let stream = self.stream(stream)?;
        stream.require(Direction::Receive)?;
        stream.events()
    }

    /// The stream of this name, in either direction.
    pub fn stream(&self, name: &str) -> Result<Stream, Error> {
        self.0.registry.process.check()?;
        let found = self.streams().into_iter().rfind(|stream| stream.name() == name);
        found.ok_or_else(|| Error::NoStream { peer: self.name().into(), stream: name.into() })
    }

    /// Its streams in both directions, in the order in which they were added.
    pub fn streams(&self) -> Vec<Stream> {
        if self.0.registry.process.check().is_err() {
            return Vec::new();
        }
        self.0.state.lock().streams.iter().filter(|stream| stream.is_open()).cloned().collect()
    }

    /// Starts one more stream, without disturbing the others. It waits while another thread closes one of its name.
    pub fn add_stream(&self, stream: StreamBuilder) -> Result<Stream, Error> {
        self.0.registry.process.check()?;
        let settings = stream.settings();
        let name = settings.name.clone();
        let _change = self.begin_change(&name);
        self.control()?.add_stream(self.name(), settings)?;
        self.stream(&name)
    }

    /// One queue for the events of all its streams, but for those that have a [`Receiver`]. More peers
    /// can be [added](Events::add_peer) to it.
    ///
    /// A peer has one such queue at a time. It ends when all its peers have closed.
    pub fn events(&self) -> Result<Events, Error> {
        self.0.registry.process.check()?;
        Events::of_peer(self)
    }

    /// Its counters and estimates. This waits for the peer's thread, for about a millisecond at most.
    pub fn stats(&self) -> Result<PeerStats, Error> {
        self.control()?.peer_snapshot(self.name()).map(PeerStats::new)
    }

    /// Takes control of the peer, from whichever [console](crate::PeerBuilder::console) has it. All its streams
    /// move together, and each has a new epoch at most one round trip after this returns.
    ///
    /// It waits until the peer has confirmed it, which takes two or three round trips. It fails within three
    /// seconds if the peer does not, or if another console has just taken control.
    pub fn take(&self) -> Result<(), Error> {
        self.control()?.take(&[self.name()], None).remove(0)
    }

    /// Gives control of the peer up. The epochs of its streams end at once. The peer then has no console
    /// until one [takes](Self::take) it. This waits for the peer to confirm it, for three seconds at most.
    pub fn release(&self) -> Result<(), Error> {
        self.control()?.release(&[self.name()]).remove(0)
    }

    /// Closes each stream as [`Stream::close`] does, and then the connection. It does nothing if the
    /// peer is closed already. At an [attached](crate::Endpoint::attach) endpoint the connection goes on, and the
    /// endpoint has a new handle for it.
    pub fn close(&self) {
        if self.0.registry.process.check().is_err() {
            return;
        }
        if let Some(service) = self.service() {
            return service.close_peer(self);
        }
        let _change = self.0.registry.changing.begin(&[self.name()]);
        // The only errors say that it has gone.
        self.control().and_then(|control| control.remove_peer(self.name())).ok();
    }

    /// The control knows a peer by its name, which a new peer may have taken since this one closed.
    pub(super) fn control(&self) -> Result<&EndpointControl, Error> {
        let control = self.0.registry.control()?;
        let is_current = self.0.registry.peers.lock().get(self.name()) == Some(self);
        is_current.then_some(control).ok_or_else(|| Error::NoPeer(self.name().into()))
    }

    /// The service, if its endpoint is attached to one.
    pub(super) fn service(&self) -> Option<&Arc<Service>> {
        self.0.registry.service.as_ref()
    }

    pub(super) fn open_account(&self, stream: &StreamSettings) -> Account {
        match (self.service(), stream.direction) {
            (Some(_), _) => Account::Attached(Default::default()),
            (None, Direction::Receive) => self.0.registry.accounts.open(self.name(), &stream.name),
            (None, Direction::Send) => Account::default(),
        }
    }

    /// What each read of its messages compares with.
    pub(super) fn spell(&self) -> &Arc<SpellWord> {
        &self.0.spell
    }

    /// Gets the rings of all these peers' receive streams, or of none.
    pub(super) fn claim_receive_streams(peers: &[Self]) -> Result<(), Error> {
        let Some(service) = peers.first().and_then(Self::service) else { return Ok(()) };
        let streams = peers.iter().flat_map(Self::streams);
        service.claim(&Vec::from_iter(streams.filter(|it| it.direction() == Direction::Receive)))
    }

    /// Closes this handle of an attached peer, and returns the one that takes its name.
    pub(super) fn replace(&self) -> Self {
        let listed = self.0.listed.lock().clone();
        let successor = Self::register(&self.0.registry, &listed, self.spell().clone());
        self.unregister();
        successor
    }

    pub(super) fn set_listed(&self, listed: &ListedPeer) {
        *self.0.listed.lock() = ListedPeer { streams: Vec::new(), ..listed.clone() };
    }

    pub(super) fn begin_change(&self, stream: &str) -> Change<'_> {
        self.0.registry.changing.begin(&[self.name(), stream])
    }

    pub(super) fn path_name(&self, index: usize) -> Option<String> {
        self.0.listed.lock().paths.get(index).cloned()
    }

    /// An event that has no `name` of its own gets that of the list.
    pub(super) fn controller_event(
        &self,
        controller: Option<Console>,
        name: Option<String>,
    ) -> Event {
        let ListedPeer { consoles, console: own, .. } = &*self.0.listed.lock();
        let named = consoles
            .iter()
            .filter_map(|(number, name)| Some((Console::new(*number)?, name.clone())));
        let listed = |it| ConsoleNames(named.collect(), Default::default(), Vec::new()).of(it);
        Event::Controller {
            console: name.or_else(|| controller.map(listed)),
            is_this_end: own.is_some() && controller.map(Console::number) == *own,
        }
    }

    /// Sends its events to `queue`.
    pub(super) fn take_queue(&self, queue: &Arc<Queue>) -> Result<(), Error> {
        let mut state = self.0.state.lock();
        if state.closed {
            return Err(Error::NoPeer(self.name().into()));
        }
        if state.queue.is_some() {
            return Err(Error::Taken(format!("peer `{}`", self.name())));
        }
        queue.add_source();
        state.queue = Some(queue.clone());
        self.assign_queue(&state);
        drop(state);
        self.0.registry.find_queues_for_closed_streams();
        Ok(())
    }

    pub(super) fn own_queue(&self) -> Option<Arc<Queue>> {
        self.0.state.lock().queue.clone()
    }

    pub(super) fn registry(&self) -> &Registry {
        &self.0.registry
    }

    /// Sends its events to the endpoint's queue again.
    pub(super) fn release_queue(&self) {
        self.0.state.lock().queue = None;
        self.update_queue();
    }

    /// Tells its streams where their events now go, unless they have a receiver.
    pub(super) fn update_queue(&self) {
        self.assign_queue(&self.0.state.lock());
    }

    fn assign_queue(&self, state: &State) {
        let queue = state.queue.clone().or_else(|| self.0.registry.queue.lock().clone());
        state.streams.iter().for_each(|stream| stream.inherit_queue(queue.clone()));
    }

    pub(super) fn is_closed(&self) -> bool {
        self.0.state.lock().closed
    }
}

/// What the peer's worker calls.
impl Peer {
    pub(super) fn register(
        registry: &Arc<Registry>,
        listed: &ListedPeer,
        spell: Arc<SpellWord>,
    ) -> Self {
        let name = listed.name.clone();
        let listed = ListedPeer { streams: Vec::new(), ..listed.clone() }.into();
        let peer = Self(Arc::new(Shared {
            name,
            listed,
            registry: registry.clone(),
            spell,
            state: Mutex::default(),
        }));
        registry.peers.lock().insert(peer.name().into(), peer.clone());
        peer
    }

    pub(super) fn note_stream_added(&self, stream: Stream) {
        let mut state = self.0.state.lock();
        state.streams.push(stream);
        self.assign_queue(&state);
    }

    pub(super) fn note_stream_removed(&self, stream: &Stream) {
        self.0.state.lock().streams.retain(|other| other != stream);
    }

    pub(super) fn unregister(&self) {
        let mut peers = self.0.registry.peers.lock();
        // A new peer of this name may have started on another worker while this one was closing.
        if peers.get(self.name()) == Some(self) {
            peers.remove(self.name());
        }
        drop(peers);
        let mut state = self.0.state.lock();
        state.closed = true;
        state.queue.take().into_iter().for_each(|queue| queue.remove_source());
    }
}

impl PartialEq for Peer {
    fn eq(&self, other: &Self) -> bool {
        Arc::ptr_eq(&self.0, &other.0)
    }
}

impl Eq for Peer {}

impl fmt::Debug for Peer {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        f.debug_tuple("Peer").field(&self.name()).finish()
    }
}
