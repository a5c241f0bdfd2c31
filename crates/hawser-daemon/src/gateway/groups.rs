//! Keeps this host a member of the multicast groups at which its gateways listen.
//!
//! To join or leave a group waits for a lock of the kernel's that any change of the network can hold, so no worker may
//! do it. Each membership has a socket of its own here. A gateway's socket hears every group that its host has joined.

use std::collections::{BTreeMap, BTreeSet};
use std::net::{IpAddr, Ipv4Addr, SocketAddr};
use std::sync::Arc;
use std::time::Duration;
use std::{fs, io, thread};

use hawser::config::{PeerSettings, StreamSettings};
use nix::net::if_::{if_nameindex, if_nametoindex};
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
    /// With no port. An IPv6 group may name its interface.
    wanted: BTreeSet<SocketAddr>,
    /// By group and the index of the interface.
    joined: BTreeMap<(SocketAddr, u32), Socket>,
    /// The groups that could not be joined anywhere, and have had their alarm.
    failing: BTreeSet<SocketAddr>,
}

impl Groups {
    /// Joins the groups of these peers, and leaves all others.
    pub fn set(&mut self, peers: &[PeerSettings], logger: &Logger) -> io::Result<()> {
        let addresses =
            peers.iter().flat_map(|it| &it.streams).filter_map(StreamSettings::listens_at);
        let mut wanted = Vec::from_iter(addresses.filter(|it| it.ip().is_multicast()));
        wanted.iter_mut().for_each(|it| it.set_port(0));
        if self.0.is_none() && !wanted.is_empty() {
            self.0 = Some(Memberships::start(logger.clone())?);
        }
        if let Some(mut memberships) = self.0.as_deref().map(Mutex::lock) {
            memberships.wanted = wanted.into_iter().collect();
            memberships.renew();
        }
        Ok(())
    }
}

impl Memberships {
    fn start(logger: Logger) -> io::Result<Arc<Mutex<Self>>> {
        let (wanted, joined, failing) = Default::default();
        let memberships = Arc::new(Mutex::new(Self { logger, wanted, joined, failing }));
        let weak = Arc::downgrade(&memberships);
        thread::Builder::new().name("groups".into()).spawn(move || {
            while weak.upgrade().map(|it| it.lock().renew()).is_some() {
                thread::sleep(LOOK_EVERY);
            }
        })?;
        Ok(memberships)
    }

    fn renew(&mut self) {
        let Ok(all) = if_nameindex() else { return };
        let all = Vec::from_iter(all.iter().map(|it| it.index()));
        let routes = fs::read_to_string("/proc/thread-self/net/route").unwrap_or_default();
        let mut earlier = std::mem::take(&mut self.joined);
        for &group in &self.wanted {
            let chosen = match group {
                SocketAddr::V4(group) => {
                    routed_interface(&routes, *group.ip()).and_then(|it| if_nametoindex(it).ok())
                }
                SocketAddr::V6(group) => Some(group.scope_id()).filter(|&it| it != 0),
            };
            let (before, mut failure) = (self.joined.len(), None);
            for &index in chosen.as_ref().map_or(&all[..], std::slice::from_ref) {
                match earlier.remove(&(group, index)).map_or_else(|| join(group, index), Ok) {
                    Ok(socket) => _ = self.joined.insert((group, index), socket),
                    Err(error) => failure = Some(error),
                }
            }
            match failure.filter(|_| self.joined.len() == before) {
                Some(error) if self.failing.insert(group) => {
                    let message = format!(
                        "cannot join the multicast group {}, so its gateway gets nothing: {error}; check its interface",
                        group.ip()
                    );
                    self.logger.write(
                        None,
                        Event::Alarm { alarm: Fault::NoInterface, path: None, message },
                    );
                }
                Some(_) => {}
                None => _ = self.failing.remove(&group),
            }
        }
    }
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

/// The interface of the longest route to `group` in the kernel's table, which `proc_net(5)` describes. A default route
/// does not count: on a crane that leads to a modem, and not to the cameras.
fn routed_interface(table: &str, group: Ipv4Addr) -> Option<&str> {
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
    matches.rev().max_by_key(|&(mask, _)| mask).map(|(_, interface)| interface)
}
