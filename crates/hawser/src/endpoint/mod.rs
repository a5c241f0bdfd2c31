//! The endpoint that an application links, and the handles that it gives out.
//!
//! | file | holds |
//! | --- | --- |
//! | [`peer`], [`stream`], [`sender`] | the handles, and the state that each shares with a worker |
//! | [`unread`] | one stream's events, until the application takes them |
//! | [`account`] | what has become of its messages |
//! | [`events`] | the queues through which it takes them |
//! | [`changing`] | the order of changes that several threads make |
//! | [`adapter`] | a worker's side of all this |
//! | [`attached`] | what takes the worker's place if that is in a service |
//!
//! Locks are taken in this order: a peer, one of its streams, a queue.

mod account;
mod adapter;
mod attached;
mod changing;
mod closed;
mod cursor;
mod event;
mod events;
mod instant;
mod origin;
mod peer;
mod sender;
mod stats;
mod stream;
#[cfg(test)]
mod tests;
mod unread;

use std::collections::BTreeMap;
use std::num::NonZeroUsize;
use std::path::Path;
use std::sync::{Arc, OnceLock};
use std::{fmt, io};

use hawser_proto::PrivateKey;
use parking_lot::Mutex;

use self::adapter::LibraryAdapter;
use self::attached::{Service, Threads};
use self::changing::Changing;
pub use self::event::{Alarm, Event, Expiry, Message, TargetRate};
use self::events::Queue;
pub use self::events::{Events, Receiver, RecvError};
use self::origin::Origin;
pub use self::peer::Peer;
pub use self::sender::{SendError, Sender, Sent};
pub use self::stats::{PathStats, PeerStats, StreamStats};
pub use self::stream::{Heir, Loan, Stream};
use crate::Error;
use crate::config::{ConfigError, EndpointSettings, EndpointSource, PeerBuilder, PeerSettings};
use crate::ring::SpellReaders;
use crate::runtime::clock::entropy;
use crate::runtime::pool::OnPanic;
use crate::runtime::process::Process;
use crate::runtime::{Adapter, Changes, EndpointControl, Engine};

/// Connections to any number of peers, carried by threads of its own.
///
/// Threads may share it. Dropping it is the same as [`shutdown`](Self::shutdown), so keep it for as
/// long as its handles are used. The child of a `fork` may drop it and its handles, and finds them closed.
pub struct Endpoint {
    /// It has one of these: its own workers, or the threads that keep it attached.
    _engine: Option<Engine>,
    attachment: Option<Threads>,
    registry: Arc<Registry>,
    /// It is locked before a change of all peers begins, and never during any other.
    origin: Arc<Mutex<Origin>>,
}

/// Where the settings came from.
#[derive(Default)]
struct Registry {
    peers: Mutex<BTreeMap<String, Peer>>,
    /// The endpoint's own queue of events, while the application holds it.
    queue: Mutex<Option<Arc<Queue>>>,
    /// It is set before any handle is given out, unless there is a service.
    control: OnceLock<EndpointControl>,
    service: Option<Arc<Service>>,
    readers: SpellReaders,
    accounts: account::Accounts,
    changing: Changing,
    closed: closed::ClosedStreams,
    process: Process,
}

impl Endpoint {
    /// Starts an endpoint with no peers and one worker thread.
    pub fn new() -> Result<Self, Error> {
        Self::with_threads(1)
    }

    /// Starts an endpoint with no peers and this many worker threads, or one if that is zero. A
    /// connection stays on one thread, so more threads help only with many peers.
    pub fn with_threads(threads: usize) -> Result<Self, Error> {
        let threads = NonZeroUsize::new(threads);
        Self::with_settings(EndpointSettings { threads, ..EndpointSettings::default() })
    }

    /// Starts the peers of a file, as `hawser endpoint` does. The file's `gateway`, `ring` and `metrics` keys
    /// are ignored. It does not wait for the peers, nor over 200 ms for DNS names: a path that needs a slower one follows.
    pub fn open(file: impl AsRef<Path>) -> Result<Self, Error> {
        // The working directory may change before a reload.
        let file = std::path::absolute(&file).unwrap_or_else(|_| file.as_ref().into());
        let mut source = EndpointSource::read(file)?;
        let settings = source.resolve_promptly()?;
        let (peers, endpoint) = (settings.peers.clone(), Self::with_settings(settings)?);
        endpoint.origin.lock().file = Some(source);
        endpoint.follow_slow_names(&endpoint.origin.lock(), peers);
        Ok(endpoint)
    }

    /// Attaches to the `hawser endpoint` that listens at `socket`. Its peers and streams are those of the service that
    /// have `ring = true` for this user, and their messages pass through shared memory.
    ///
    /// One program has a stream at a time: from its first [`Sender`], [`Receiver`] or [`Events`] until it closes the
    /// stream or ends. The handles outlast the service's restarts and reloads, each of which may end an epoch.
    /// Changes of peers, hand-overs and counters are the service's business, and give [`Error::Attached`].
    pub fn attach(socket: impl AsRef<Path>) -> Result<Self, Error> {
        let service = Service::new(socket.as_ref())?;
        let registry = Arc::new(Registry { service: Some(service.clone()), ..Registry::default() });
        let attachment = Some(service.start(&registry)?);
        Ok(Self { _engine: None, attachment, registry, origin: Arc::default() })
    }

    #[cfg_attr(feature = "internals", visibility::make(pub), doc(hidden))]
    pub(crate) fn with_settings(settings: EndpointSettings) -> Result<Self, Error> {
        let EndpointSettings { threads, peers, warnings, tunnel, .. } = settings;
        if tunnel.is_some() || peers.iter().flat_map(|it| &it.streams).any(|it| it.is_of_tunnel()) {
            let message = "the library has none; run this file with `hawser endpoint`";
            return Err(ConfigError::new("tunnel", message).into());
        }
        let registry = Arc::<Registry>::default();
        let adapters = || Ok(vec![Box::new(LibraryAdapter::new(&registry)?) as Box<dyn Adapter>]);
        let engine = Engine::start(threads, peers, OnPanic::Unwind, adapters)?;
        registry.control.get_or_init(|| engine.control.clone());
        let origin = Arc::new(Mutex::new(Origin { file: None, warnings }));
        Ok(Self { _engine: Some(engine), attachment: None, registry, origin })
    }

    /// Starts a connection to one more peer, without disturbing the others. It blocks while DNS names
    /// are looked up, and while a peer of its name is closing, but does not wait for the peer.
    pub fn add_peer(&self, peer: PeerBuilder) -> Result<Peer, Error> {
        self.registry.process.check()?;
        let (peer, warnings) = peer.build_with_warnings()?;
        let name = peer.name.clone();
        let change = self.registry.changing.begin(&[&name]);
        self.registry.control()?.add_peer(peer)?;
        let added = self.peer(&name);
        drop(change);
        self.origin.lock().warnings = warnings;
        added
    }

    /// The peer of this name.
    pub fn peer(&self, name: &str) -> Result<Peer, Error> {
        self.registry.process.check()?;
        self.registry.peers.lock().get(name).cloned().ok_or_else(|| Error::NoPeer(name.to_owned()))
    }

    /// Every peer, sorted by name.
    pub fn peers(&self) -> Vec<Peer> {
        if self.registry.process.check().is_err() {
            return Vec::new();
        }
        self.registry.peers()
    }

    /// [Takes](Peer::take) many peers, by their names. It returns each one's outcome, in the same order.
    /// Over 16 go in batches, and each is then tried up to three times.
    pub fn take(&self, peers: &[&str]) -> Vec<Result<(), Error>> {
        self.registry.for_each_of(peers, |control| control.take(peers, None))
    }

    /// [Releases](Peer::release) many peers at once. It returns each one's outcome, in the same order.
    pub fn release(&self, peers: &[&str]) -> Vec<Result<(), Error>> {
        self.registry.for_each_of(peers, |control| control.release(peers))
    }

    /// One queue for the events of all streams, present and future. It leaves out the streams that
    /// have a [`Receiver`], and the peers that have [a queue of their own](Peer::events).
    ///
    /// There is one such queue at a time. It ends when the endpoint has shut down.
    pub fn events(&self) -> Result<Events, Error> {
        self.registry.process.check()?;
        Events::of_endpoint(&self.registry)
    }

    /// Starts, stops and reroutes peers and streams until they are exactly those of `peers`. What has
    /// not changed is not disturbed, and new relays, tokens or addresses end no epoch.
    ///
    /// A stream or a peer with any other change is closed and started again, so it needs new handles.
    /// A wrong setting or a port that is taken changes nothing. After any other error the old peers run too, but
    /// some may have been started again.
    pub fn set_peers(
        &self,
        peers: impl IntoIterator<Item = PeerBuilder>,
    ) -> Result<Changes, Error> {
        self.registry.process.check()?;
        let (mut wanted, mut warnings) = (Vec::<PeerSettings>::new(), Vec::new());
        for peer in peers {
            let (peer, more) = peer.build_with_warnings()?;
            wanted.push(peer);
            warnings.extend(more);
        }
        let mut origin = self.origin.lock();
        let _change = self.registry.changing.begin(&[]);
        self.registry.control()?.reload_or_keep(&wanted).inspect(|_| origin.warnings = warnings)
    }

    /// Reads the file of [`open`](Self::open) again, looks up its DNS names again, and applies it as
    /// [`set_peers`](Self::set_peers) does. The number of threads does not change.
    pub fn reload(&self) -> Result<Changes, Error> {
        self.registry.control()?;
        let mut origin = self.origin.lock();
        let mut source = origin.file.as_ref().ok_or(Error::NoFile)?.read_again()?;
        let EndpointSettings { peers, warnings, .. } = source.resolve_promptly()?;
        let _change = self.registry.changing.begin(&[]);
        let changes = self.registry.control()?.reload_or_keep(&peers)?;
        *origin = Origin { file: Some(source), warnings };
        self.follow_slow_names(&origin, peers);
        Ok(changes)
    }

    /// What the last `open`, `add_peer`, `set_peers` or `reload` accepted, but an operator should look
    /// at, such as a token that is about to expire. The library itself prints nothing.
    pub fn warnings(&self) -> Vec<ConfigError> {
        if self.registry.process.check().is_err() {
            return Vec::new();
        }
        self.origin.lock().warnings.clone()
    }

    #[cfg_attr(feature = "internals", visibility::make(pub), doc(hidden))]
    pub(crate) fn control(&self) -> EndpointControl {
        self.try_control().expect("the endpoint is not attached")
    }

    #[cfg_attr(feature = "internals", visibility::make(pub), doc(hidden))]
    pub(crate) fn try_control(&self) -> Result<EndpointControl, Error> {
        self.registry.control().cloned()
    }

    /// Sends what has been taken, ends each sender's epoch with its last number, and stops. This
    /// takes at most the longest deadline and half a second.
    pub fn shutdown(self) {}
}

impl Drop for Endpoint {
    fn drop(&mut self) {
        if self.registry.process.is_inherited() {
            return std::mem::forget(self.attachment.take());
        }
        self.registry.control.get().into_iter().for_each(EndpointControl::drain);
        if let Some((service, threads)) = self.registry.service.as_ref().zip(self.attachment.take())
        {
            service.stop(&self.registry, threads);
        }
        self.registry.closed.end();
        self.registry.queue.lock().iter().for_each(|queue| queue.remove_source());
    }
}

impl fmt::Debug for Endpoint {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        f.debug_struct("Endpoint").field("peers", &self.peers()).finish()
    }
}

impl Registry {
    fn control(&self) -> Result<&EndpointControl, Error> {
        self.process.check()?;
        self.control.get().ok_or(Error::Attached)
    }

    fn for_each_of(
        &self,
        peers: &[&str],
        act: impl FnOnce(&EndpointControl) -> Vec<Result<(), Error>>,
    ) -> Vec<Result<(), Error>> {
        self.control().map_or_else(|_| peers.iter().map(|_| Err(Error::Attached)).collect(), act)
    }

    fn peers(&self) -> Vec<Peer> {
        self.peers.lock().values().cloned().collect()
    }
}

/// Makes a private key from the operating system's random numbers. Give its
/// [`public`](PrivateKey::public) key to the other end, and keep what [`reveal`](PrivateKey::reveal)
/// returns in a file that only its owner can read.
pub fn generate_key() -> io::Result<PrivateKey> {
    entropy().map(PrivateKey::from_bytes)
}
