//! Keeps this host a member of the multicast groups at which its gateways listen, and chooses each group's interface.
//!
//! To join or leave a group waits for a lock of the kernel's that any change of the network can hold, so no worker may
//! do it. Each membership has a socket of its own here. Each gateway hears one interface, or none.

use std::collections::BTreeMap;
use std::collections::btree_map::Entry;
use std::net::{IpAddr, Ipv4Addr, SocketAddr};
use std::os::unix::net::UnixDatagram;
use std::sync::Arc;
use std::time::Duration;
use std::{fs, io, thread};

use hawser::config::{PeerSettings, StreamSettings};
use hawser_io::{GroupInterface, GroupUse};
use nix::net::if_::if_nametoindex;
use parking_lot::Mutex;
use socket2::{Domain, InterfaceIndexOrAddress, Socket, Type};

use crate::diagnosis::Fault;
use crate::log::{Event, Logger};

/// Interfaces and routes come and go, so they are looked at this often.
const LOOK_EVERY: Duration = Duration::from_secs(1);

/// It has a thread from the first group on, which ends when it is dropped.
#[derive(Default)]
pub(super) struct Groups(Option<Arc<Mutex<Memberships>>>);

struct Memberships {
    logger: Logger,
    gateways: BTreeMap<GroupUse, Gateway>,
    /// By group and the index of the interface.
    joined: BTreeMap<(IpAddr, u32), Socket>,
}

/// A gateway at a group.
struct Gateway {
    /// The interface that its file names.
    named: Option<String>,
    /// The mask and the interface of the longest route that its group has had. A route goes when its interface is set
    /// down, and a wider one must not then take its place.
    routed: Option<(u32, String)>,
    chosen: GroupInterface,
    has_had_alarm: bool,
}

impl Groups {
    /// Starts the thread, if these peers need it.
    pub fn prepare(&mut self, peers: &[PeerSettings], logger: &Logger) -> io::Result<()> {
        let mut streams = peers.iter().flat_map(|it| &it.streams);
        if self.0.is_none() && streams.any(|it| uses(it).next().is_some()) {
            self.0 = Some(Memberships::start(logger.clone())?);
        }
        Ok(())
    }

    /// Joins the groups of the peers that it was prepared for, and leaves all others.
    pub fn set(&self, peers: &[PeerSettings]) {
        let streams = peers.iter().flat_map(|it| &it.streams);
        let wanted = streams.flat_map(|it| uses(it).map(|at| (at, &it.interface)));
        if let Some(mut memberships) = self.0.as_deref().map(Mutex::lock) {
            let earlier = std::mem::take(&mut memberships.gateways);
            for (key, named) in wanted {
                let (named, chosen) = (named.clone(), GroupInterface::of(key.clone()));
                let routed = earlier.get(&key).and_then(|it| it.routed.clone());
                memberships
                    .gateways
                    .insert(key, Gateway { named, routed, chosen, has_had_alarm: false });
            }
            memberships.renew();
        }
    }
}

impl Memberships {
    fn start(logger: Logger) -> io::Result<Arc<Mutex<Self>>> {
        let (gateways, joined) = Default::default();
        let memberships = Arc::new(Mutex::new(Self { logger, gateways, joined }));
        let weak = Arc::downgrade(&memberships);
        thread::Builder::new().name("groups".into()).spawn(move || {
            while weak.upgrade().map(|it| it.lock().renew()).is_some() {
                thread::sleep(LOOK_EVERY);
            }
        })?;
        Ok(memberships)
    }

    fn renew(&mut self) {
        let routes = fs::read_to_string("/proc/thread-self/net/route").unwrap_or_default();
        let mut earlier = std::mem::take(&mut self.joined);
        for (key, gateway) in &mut self.gateways {
            let (&GroupUse::Listens(address) | &GroupUse::Sends(address, _)) = key;
            if let GroupUse::Sends(SocketAddr::V4(group), None) = key {
                gateway.follow_route(route_to(&routes, *group.ip()));
                continue;
            }
            let index = gateway.interface(address, &routes);
            gateway
                .chosen
                .set(index.as_ref().map(|it| *it.as_ref().unwrap_or(&GroupInterface::MISSING)));
            if let GroupUse::Sends(..) = key {
                continue;
            }
            let index = index
                .unwrap_or_else(|| Err(io::Error::other("the file names no interface for it")));
            let outcome = index.and_then(|index| {
                if let Entry::Vacant(place) = self.joined.entry((address.ip(), index)) {
                    let socket = earlier.remove(place.key());
                    place.insert(socket.map_or_else(|| join(address, index), Ok)?);
                }
                Ok(())
            });
            let has_had_alarm = std::mem::replace(&mut gateway.has_had_alarm, outcome.is_err());
            if let (Err(error), false) = (outcome, has_had_alarm) {
                let message = format!(
                    "cannot join the multicast group {address}, so its gateway gets nothing: {error}; check its `interface`"
                );
                self.logger
                    .write(None, Event::Alarm { alarm: Fault::NoInterface, path: None, message });
            }
        }
    }
}

impl Gateway {
    /// For a sender with no `interface`. No other route takes the place of one that has gone with its interface.
    fn follow_route(&mut self, route: Option<(u32, &str)>) {
        let index = |name: &str| if_nametoindex(name).unwrap_or(GroupInterface::MISSING);
        let is_up =
            |name| UnixDatagram::unbound().is_ok_and(|it| hawser_io::is_up(it, index(name)));
        match (route, &self.routed) {
            (_, Some((_, name))) if !is_up(name) => {}
            (Some((mask, name)), _) => {
                self.chosen.expect(index(name));
                self.routed = Some((mask, name.into()));
            }
            (None, Some(_)) => self.chosen.expect(GroupInterface::MISSING),
            (None, None) => {}
        }
    }

    /// There is none if neither its file nor a route names one.
    fn interface(&mut self, group: SocketAddr, routes: &str) -> Option<io::Result<u32>> {
        match group {
            _ if self.named.is_some() => {}
            SocketAddr::V6(group) if group.scope_id() != 0 => return Some(Ok(group.scope_id())),
            SocketAddr::V6(_) => {}
            SocketAddr::V4(group) => {
                // The route for all groups is their default route, and a restart may find no other.
                let least = self.routed.as_ref().map_or(u32::MAX << 27, |it| it.0);
                let route = route_to(routes, *group.ip()).filter(|it| it.0 >= least);
                self.routed = route.map(|(mask, name)| (mask, name.into())).or(self.routed.take());
            }
        }
        let name = self.named.as_ref().or(self.routed.as_ref().map(|it| &it.1))?;
        Some(if_nametoindex(name.as_str()).map_err(Into::into))
    }
}

fn uses(stream: &StreamSettings) -> impl Iterator<Item = GroupUse> {
    let is_group = |it: &SocketAddr| it.ip().is_multicast();
    let sends_to = stream.gateway.map(|it| it.address).filter(|_| stream.listens_at().is_none());
    let sends = sends_to.filter(is_group).map(|it| GroupUse::Sends(it, stream.interface.clone()));
    stream.listening_addresses().filter(is_group).map(GroupUse::Listens).chain(sends)
}

fn join(group: SocketAddr, interface: u32) -> io::Result<Socket> {
    let socket = Socket::new(Domain::for_address(group), Type::DGRAM, None)?;
    match group.ip() {
        IpAddr::V4(ip) => {
            socket.join_multicast_v4_n(&ip, &InterfaceIndexOrAddress::Index(interface))?
        }
        IpAddr::V6(ip) => socket.join_multicast_v6(&ip, interface)?,
    }
    Ok(socket)
}

/// The mask and the interface of the longest route to `group` in the kernel's table, which `proc_net(5)` describes. A default route
/// does not count: on a crane that leads to a modem, and not to the cameras.
fn route_to(table: &str, group: Ipv4Addr) -> Option<(u32, &str)> {
    let matches = table.lines().filter_map(|line| {
        let fields = Vec::from_iter(line.split_whitespace());
        let number =
            |index: usize| u32::from_str_radix(fields.get(index)?, 16).ok().map(u32::from_be);
        let (network, mask) = (number(1)?, number(7)?);
        let is_for_group =
            Ipv4Addr::from_bits(network).is_multicast() && group.to_bits() & mask == network;
        is_for_group.then(|| (mask, fields[0]))
    });
    // Of equal ones, the table lists the best first.
    matches.rev().max_by_key(|&(mask, _)| mask)
}
