//! The tunnel: one TUN or TAP device for all of an endpoint's peers.
//!
//! A packet's destination address chooses its peer, and its class chooses the stream. A packet from a
//! peer is taken only if its source address would choose that same peer. WireGuard calls this cryptokey
//! routing.
//!
//! This file has the device and what all workers share. [`adapter`] is one worker's part. [`desks`] is another
//! tunnel, from a desk to whichever crane it controls.

mod adapter;
mod carrier;
mod desks;
mod fan_out;
mod fast_open;
mod flows;
mod guard;
mod memory;
mod neighbours;
mod packet;
mod refusals;
mod routes;
mod segment;
mod sender;

use std::collections::{BTreeSet, HashMap};
use std::io;
use std::net::{IpAddr, Ipv4Addr};
use std::sync::Arc;

use hawser::Error;
use hawser::config::{ClassEntry, PeerSettings, PrefixMap, TunnelPeer, TunnelSettings};
use hawser::runtime::last_run;
use hawser::runtime::packed::BatchQueue;
use hawser_io::{Layer, Link, TunQueue};
use hawser_proto::{Priority, Time};
use parking_lot::RwLock;
use rustc_hash::FxHashMap;

pub(crate) use self::adapter::TunnelAdapter;
pub(crate) use self::desks::{DeskTunnel, DeskTunnelAdapter};
use self::guard::Rules;
use self::memory::Memories;
use self::packet::Headers;
use self::refusals::DeviceDrops;
use self::routes::Routes;
use crate::log::Logger;

/// The packets that may wait in each of the device's queues: about what a gateway's socket holds. It adds no delay,
/// since a worker reads them all at once. After a stall they are too old, and become numbered losses.
const DEVICE_QUEUE: u32 = 4_096;
/// The bytes that may wait for a worker, and as many again for its streams. More are refused, as by a full device.
const QUEUE_BYTES: usize = 4 << 20;

/// The device. It goes when this and all the adapters have been dropped.
pub(crate) struct Tunnel {
    settings: TunnelSettings,
    link: Link,
    routes: Routes,
    /// It holds the device until the first adapter takes it.
    first_queue: Option<TunQueue>,
    shared: Arc<Shared>,
}

struct Shared {
    /// A reload replaces it whole.
    table: RwLock<Arc<Table>>,
    /// For each worker, the packets that the kernel gave to another.
    passed: RwLock<Vec<Arc<BatchQueue<Label>>>>,
    device_drops: Arc<DeviceDrops>,
    memories: Memories,
}

/// Where packets go.
struct Table {
    /// What each peer goes by, under its settings from before the last reload and from after it.
    identities: FxHashMap<TunnelPeer, TunnelPeer>,
    owners: PrefixMap<TunnelPeer>,
    peers: Vec<TunnelPeer>,
    classes: Vec<ClassEntry>,
    /// One for each of `classes`.
    class_ids: Vec<ClassId>,
    rules: Rules,
    /// The broadcast addresses of the device's networks.
    broadcasts: Vec<Ipv4Addr>,
}

/// A hash of a class's name. Unlike its place in the list, that means the same in every table, and in
/// a reload the workers go by different ones.
#[derive(Clone, Copy, Default, PartialEq, Eq, Hash)]
struct ClassId([u8; 16]);

impl ClassId {
    fn of(name: &str) -> Self {
        Self(*blake3::hash(name.as_bytes()).as_bytes().first_chunk().expect("it is longer"))
    }
}

#[derive(Clone, Copy)]
struct Label {
    /// With none, it is for all of the worker's peers.
    peer: Option<TunnelPeer>,
    class: ClassId,
    is_of_transfer: bool,
    /// The host sent the packet after this time.
    sent_at: Time,
}

impl Tunnel {
    /// How many turns a worker needs to read a full queue of the device.
    pub const TURNS_TO_READ: usize = (DEVICE_QUEUE as usize).div_ceil(adapter::BATCH);

    /// Makes the device, and gives it its addresses and routes.
    pub fn open(settings: &TunnelSettings, peers: &[PeerSettings]) -> Result<Self, Error> {
        let device = &settings.device;
        let persists = Link::named(device).is_ok();
        let opened = TunQueue::open_first(device, layer(settings));
        let (queue, mut link) = opened.map_err(cannot(format!("make {device}")))?;
        link.set_queue_len(DEVICE_QUEUE).map_err(cannot(format!("set {device} up")))?;
        if let Some(address) =
            mac_address(settings, peers).filter(|_| settings.ethernet && !persists)
        {
            let given = link.set_mac_address(address);
            given.map_err(cannot(format!("give {device} its MAC address")))?;
        }
        let shared = Shared {
            table: Arc::new(Table::new(settings, FxHashMap::default())).into(),
            passed: RwLock::default(),
            device_drops: DeviceDrops::new(device).into(),
            memories: Memories::of(device, peers),
        };
        let mut tunnel = Self {
            settings: settings.clone(),
            link,
            routes: Routes::default(),
            first_queue: Some(queue),
            shared: shared.into(),
        };
        tunnel.update(settings, &HashMap::new(), peers)?;
        Ok(tunnel)
    }

    /// The adapter of the next worker, with a queue of its own.
    pub fn adapter(&mut self, logger: &Logger) -> io::Result<TunnelAdapter> {
        let layer = layer(&self.settings);
        let queue = self
            .first_queue
            .take()
            .map_or_else(|| TunQueue::open(&self.settings.device, layer), Ok)?;
        self.shared.passed.write().push(BatchQueue::new(QUEUE_BYTES)?.into());
        Ok(TunnelAdapter::new(queue, layer, self.shared.clone(), logger.clone()))
    }

    /// What is in force.
    pub fn settings(&self) -> &TunnelSettings {
        &self.settings
    }

    /// Whether [`update`](Self::update) can make it `new`.
    pub fn can_become(&self, new: &TunnelSettings) -> bool {
        let TunnelSettings { device, ethernet, addresses, .. } = &self.settings;
        (device, ethernet, addresses) == (&new.device, &new.ethernet, &new.addresses)
    }

    /// Changes the MTU, the routes, the classes and the peers' addresses. After an error, an update to
    /// the old settings undoes what was done.
    pub fn update(
        &mut self,
        new: &TunnelSettings,
        running: &HashMap<String, PeerSettings>,
        peers: &[PeerSettings],
    ) -> Result<(), Error> {
        self.link.set_up(new.mtu).map_err(cannot(format!("set {} up", new.device)))?;
        // A device that was set down has lost its routes and its IPv6 addresses. A route needs its source first.
        for address in &new.addresses {
            let added =
                address.ip().map_or(Ok(()), |ip| self.link.add_address(ip, address.prefix_len()));
            added.map_err(cannot(format!("give {} the address {address}", new.device)))?;
        }
        self.routes.update(&mut self.link, new)?;
        let identities = self.shared.table.read().next_identities(running, peers);
        *self.shared.table.write() = Table::new(new, identities).into();
        self.settings = new.clone();
        Ok(())
    }

    /// Forgets the flows of the peers that have gone. Call it once they have.
    pub fn forget_all_but(&self, peers: &[PeerSettings]) {
        self.shared.memories.keep_only(peers);
        // A reload may have brought a new key.
        last_run::claim(peers);
    }

    /// Whether every worker goes by the last update. Each takes it up at its next periodic work.
    pub fn is_in_force(&self) -> bool {
        Arc::strong_count(&self.shared.table.read()) > self.shared.passed.read().len()
    }
}

impl Table {
    fn new(
        TunnelSettings { allowed, classes, mtu, keep_tcp, keep_udp, addresses, device, .. }: &TunnelSettings,
        identities: FxHashMap<TunnelPeer, TunnelPeer>,
    ) -> Self {
        let identity = |peer| identities.get(&peer).copied().unwrap_or(peer);
        let allowed = Vec::from_iter(allowed.iter().map(|&(it, peer)| (it, identity(peer))));
        // A peer's addresses stand together.
        let mut peers = Vec::from_iter(allowed.iter().map(|&(_, peer)| peer));
        peers.dedup();
        let broadcasts = addresses.iter().filter_map(|it| match it.ip()? {
            IpAddr::V4(ip) if it.prefix_len() < 31 => {
                Some(ip | Ipv4Addr::from_bits(u32::MAX >> it.prefix_len()))
            }
            _ => None,
        });
        Self {
            identities,
            owners: allowed.iter().copied().collect(),
            peers,
            classes: classes.clone(),
            class_ids: classes.iter().map(|class| ClassId::of(&class.name)).collect(),
            rules: Rules {
                keep_all: *keep_tcp,
                keep_udp: keep_udp.clone(),
                addresses: addresses.iter().filter_map(|it| it.ip()).collect(),
                mtu: *mtu,
                device: (device.clone(), Default::default()),
            },
            broadcasts: broadcasts.chain([Ipv4Addr::BROADCAST]).collect(),
        }
    }

    fn identity(&self, peer: &PeerSettings) -> TunnelPeer {
        let own = TunnelPeer::of(&peer.config);
        self.identities.get(&own).copied().unwrap_or(own)
    }

    /// A peer keeps its identity while its connection goes on, since its streams do. A new connection with the same
    /// other end inherits it, so that the old one's last packets are still allowed.
    fn next_identities(
        &self,
        running: &HashMap<String, PeerSettings>,
        wanted: &[PeerSettings],
    ) -> FxHashMap<TunnelPeer, TunnelPeer> {
        let end = |it: &PeerSettings| (it.config.id, it.config.role);
        let by_end = FxHashMap::from_iter(running.values().map(|it| (end(it), it)));
        let heirs = wanted.iter().filter_map(|new| {
            let old = *by_end.get(&end(new))?;
            (old.verdict(new) != hawser::runtime::Verdict::Replace).then_some((new, old))
        });
        // The reload may fail, and the old settings then go on.
        let all = running.values().map(|it| (it, it)).chain(heirs);
        all.map(|(new, old)| (TunnelPeer::of(&new.config), self.identity(old))).collect()
    }

    /// Where a packet goes. One for a group goes to every peer, unless the group is among a peer's addresses. No peer
    /// would take it from a link-local address.
    fn peers_for(&self, headers: &Headers) -> &[TunnelPeer] {
        let Some(destination) = headers.destination else { return &self.peers };
        let is_group = || match destination.ip() {
            Some(IpAddr::V4(ip)) => ip.is_multicast() || self.broadcasts.contains(&ip),
            other => other.is_some_and(|ip| ip.is_multicast()) && !headers.is_from_the_link(),
        };
        match self.owners.get(destination) {
            Some(owner) => std::slice::from_ref(owner),
            None if is_group() && !headers.is_housekeeping() => &self.peers,
            None => &[],
        }
    }

    fn class_of(&self, headers: &Headers) -> ClassId {
        self.class_ids[headers.class(&self.classes)]
    }

    /// Whether a packet counts among a stream's [`transfer_packets`](hawser::stats::Failures::transfer_packets).
    /// In a class of high priority none does, since every miss matters there.
    fn is_of_transfer(&self, class: ClassId, headers: &Headers) -> bool {
        let mut classes = self.class_ids.iter().zip(&self.classes);
        let is_urgent = classes.any(|(&id, it)| id == class && it.priority == Some(Priority::High));
        !is_urgent && headers.is_of_transfer(self.rules.mtu)
    }
}

/// The same at every start, since the peers' hosts go on sending to the old one for up to a minute. No other device
/// on its network has all its IP addresses, and they outlast new keys and peers. A device with none goes by this end's
/// part in its first connection. With no peer either, nothing tells it from others. What is hashed must never change.
fn mac_address(settings: &TunnelSettings, peers: &[PeerSettings]) -> Option<[u8; 6]> {
    let mut hasher = blake3::Hasher::new_derive_key("hawser tunnel MAC address");
    let addresses = BTreeSet::from_iter(settings.addresses.iter().filter_map(|it| it.ip()));
    for address in &addresses {
        hasher.update(format!("{address} ").as_bytes());
    }
    if addresses.is_empty() {
        let is_in_tunnel =
            |peer: &&PeerSettings| peer.streams.iter().any(|it| it.tunnel_class.is_some());
        let PeerSettings { config, .. } = peers.iter().find(is_in_tunnel).or(peers.first())?;
        hasher.update(format!("{} {}", config.key.public(), config.id.0).as_bytes());
    }
    hasher.update(settings.device.as_bytes());
    let mut address = *hasher.finalize().as_bytes().first_chunk::<6>().expect("it is longer");
    // Locally administered, and no multicast.
    address[0] = address[0] & 0xfc | 0x02;
    Some(address)
}

fn layer(settings: &TunnelSettings) -> Layer {
    if settings.ethernet { Layer::Ethernet } else { Layer::Ip }
}

fn cannot(action: String) -> impl FnOnce(io::Error) -> Error {
    |cause| Error::Device { action, cause }
}
