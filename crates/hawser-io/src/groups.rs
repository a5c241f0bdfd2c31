//! Which interface each socket at a multicast group hears, or sends through.
//!
//! The kernel gives such a socket the datagrams of every interface that any program has joined. To bind it to an
//! interface a second time needs a privilege, and an interface that is made again has another index. So each read checks.

use std::collections::BTreeMap;
use std::io;
use std::net::{Ipv6Addr, SocketAddr, SocketAddrV6, UdpSocket};
use std::os::fd::{AsFd, AsRawFd};
use std::sync::atomic::{AtomicU32, Ordering::Relaxed};
use std::sync::{Arc, Mutex, Weak};

use nix::net::if_::if_nametoindex;

use crate::socket::lock;

static ALL: Mutex<BTreeMap<GroupUse, Weak<AtomicU32>>> = Mutex::new(BTreeMap::new());

/// What a gateway does at a group and port.
#[derive(Clone, Debug, PartialEq, Eq, PartialOrd, Ord)]
pub enum GroupUse {
    /// It listens there.
    Listens(SocketAddr),
    /// It sends there, and its file may name the interface.
    Sends(SocketAddr, Option<String>),
}

/// The one interface of such a gateway. Until it is set, a listener has none, and a sender the one that is named.
#[derive(Clone, Debug, Default)]
pub struct GroupInterface(Arc<AtomicU32>);

impl GroupInterface {
    /// An index that no interface has, so that the kernel refuses each send.
    pub const MISSING: u32 = i32::MAX as u32;

    /// Marks an index that is only [expected](Self::expect).
    const IS_ROUTED: u32 = 1 << 31;

    /// That of all the sockets with this use, also of those that are opened later.
    pub fn of(key: GroupUse) -> Self {
        let mut all = lock(&ALL);
        let index = all.get(&key).and_then(Weak::upgrade).unwrap_or_else(|| {
            all.retain(|_, it| it.strong_count() > 0);
            Arc::new(AtomicU32::new(match &key {
                GroupUse::Sends(_, Some(name)) => if_nametoindex(&**name).unwrap_or(Self::MISSING),
                GroupUse::Sends(SocketAddr::V6(group), None) => group.scope_id(),
                _ => 0,
            }))
        });
        all.insert(key, Arc::downgrade(&index));
        Self(index)
    }

    /// Chooses the interface by its index.
    pub fn set(&self, index: Option<u32>) {
        self.0.store(index.unwrap_or(0), Relaxed);
    }

    /// The index that was chosen.
    pub fn get(&self) -> Option<u32> {
        Some(self.0.load(Relaxed)).filter(|it| (1..Self::IS_ROUTED).contains(it))
    }

    /// Lets the routes choose, as long as this interface is up. The group's route goes with it.
    pub fn expect(&self, index: u32) {
        self.0.store(index | Self::IS_ROUTED, Relaxed);
    }

    /// Whether the interface that is expected is down or missing.
    pub fn has_lost_route(&self, socket: impl AsFd) -> bool {
        self.0.load(Relaxed).checked_sub(Self::IS_ROUTED).is_some_and(|it| !is_up(socket, it))
    }
}

/// Whether the interface with this index is there, and is set up. Any socket will do.
pub fn is_up(socket: impl AsFd, index: u32) -> bool {
    let socket = socket.as_fd().as_raw_fd();
    // SAFETY: all zeros are a valid `ifreq`, and each request reads and writes one. They wait for no lock.
    unsafe {
        let mut request: libc::ifreq = std::mem::zeroed();
        request.ifr_ifru.ifru_ifindex = index as libc::c_int;
        libc::ioctl(socket, libc::SIOCGIFNAME as _, &mut request) == 0
            && libc::ioctl(socket, libc::SIOCGIFFLAGS as _, &mut request) == 0
            && libc::c_int::from(request.ifr_ifru.ifru_flags) & libc::IFF_UP != 0
    }
}

/// To bind to a link's own group ties a socket to an interface, which may not be there yet. So this binds it on loopback,
/// and then dissolves that tie, as connect(2) describes. The group stays, and so does a port that is not zero.
pub(crate) fn bind_on_every_link(
    socket: &socket2::Socket,
    mut group: SocketAddrV6,
) -> io::Result<()> {
    group.set_scope_id(crate::host_sockets::LOOPBACK_INDEX);
    if group.port() == 0 {
        group.set_port(UdpSocket::bind((Ipv6Addr::UNSPECIFIED, 0))?.local_addr()?.port());
    }
    socket.bind(&group.into())?;
    let nowhere = libc::sockaddr { sa_family: libc::AF_UNSPEC as _, sa_data: [0; 14] };
    // SAFETY: the address is valid for its length.
    let result = unsafe { libc::connect(socket.as_raw_fd(), &nowhere, size_of_val(&nowhere) as _) };
    if result == 0 { Ok(()) } else { Err(io::Error::last_os_error()) }
}

/// Whether this is the broadcast address of all links, or of a network that this host is on now. It sends nothing.
pub fn is_broadcast(address: SocketAddr) -> bool {
    let may_send = |allowed| {
        let socket = std::net::UdpSocket::bind("0.0.0.0:0")?;
        socket.set_broadcast(allowed).and_then(|()| socket.connect(address))
    };
    let SocketAddr::V4(it) = address else { return false };
    it.ip().is_broadcast()
        || (it.ip().to_bits() & 3 == 3 && may_send(false).is_err() && may_send(true).is_ok())
}
