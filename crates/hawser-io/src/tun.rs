//! TUN and TAP devices, through which the host's own network stack gives and takes packets. See the
//! kernel's `Documentation/networking/tuntap.rst`.

use std::cell::LazyCell;
use std::collections::BTreeSet;
use std::fs::{self, File};
use std::io::{self, ErrorKind, Read, Write};
use std::net::{IpAddr, Ipv4Addr};
use std::os::fd::{AsFd, AsRawFd, BorrowedFd};
use std::os::unix::fs::OpenOptionsExt;
use std::sync::{Mutex, OnceLock};

use crate::netlink::{Body, FIXED_PART, Netlink, u32_at};
use crate::socket::lock;
use crate::sys;

/// The names of the devices that this process has opened.
static DEVICES: OnceLock<Mutex<BTreeSet<String>>> = OnceLock::new();

pub(crate) fn has_device() -> bool {
    DEVICES.get().is_some()
}

pub(crate) fn is_own_device(name: &str) -> bool {
    DEVICES.get().is_some_and(|names| lock(names).contains(name))
}

/// What a device carries.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Layer {
    /// IP packets: a TUN device.
    Ip,
    /// Ethernet frames: a TAP device.
    Ethernet,
}

/// One queue of a device. It never blocks. The kernel spreads the outgoing flows over the queues, and
/// prefers the one to which a flow's answers were last written.
#[derive(Debug)]
pub struct TunQueue(File);

/// Sets up a network interface. Every call needs `CAP_NET_ADMIN`.
pub struct Link {
    index: u32,
    netlink: Netlink,
}

impl TunQueue {
    /// Like [`open`](Self::open), but it fails if the device has a queue already. The kernel would share out that
    /// program's packets.
    pub fn open_first(name: &str, layer: Layer) -> io::Result<(Self, Link)> {
        let allow = |link: &mut Link, most| match link.queue_count()? {
            count if count <= most => Ok(()),
            _ => {
                let cause =
                    "another program has this device open; give each tunnel its own `device`";
                Err(io::Error::new(ErrorKind::ResourceBusy, cause))
            }
        };
        Link::named(name).map_or(Ok(()), |mut link| allow(&mut link, 0))?;
        let (queue, mut link) = (Self::open(name, layer)?, Link::named(name)?);
        // Two may start at once.
        allow(&mut link, 1).map(|()| (queue, link))
    }

    /// Adds a queue to the device of this name. A device that does not exist is made, and goes with its
    /// last queue.
    pub fn open(name: &str, layer: Layer) -> io::Result<Self> {
        let mut options = File::options();
        let file =
            options.read(true).write(true).custom_flags(libc::O_NONBLOCK).open("/dev/net/tun")?;
        let mut request = sys::interface_request(name)?;
        let layer = if layer == Layer::Ip { libc::IFF_TUN } else { libc::IFF_TAP };
        request.ifr_ifru.ifru_flags = (layer | libc::IFF_NO_PI | libc::IFF_MULTI_QUEUE) as _;
        // SAFETY: this request reads and writes one `ifreq`.
        sys::check(unsafe { libc::ioctl(file.as_raw_fd(), libc::TUNSETIFF, &mut request) })?;
        lock(DEVICES.get_or_init(Mutex::default)).insert(name.to_owned());
        Ok(Self(file))
    }

    /// Reads the next packet that the host sends, or none if the queue is empty.
    pub fn recv<'a>(&self, buffer: &'a mut [u8]) -> io::Result<Option<&'a [u8]>> {
        match (&self.0).read(buffer) {
            Ok(len) => Ok(Some(&buffer[..len])),
            Err(error) if error.kind() == ErrorKind::WouldBlock => Ok(None),
            Err(error) => Err(error),
        }
    }

    /// Gives the host a packet.
    pub fn send(&self, packet: &[u8]) -> io::Result<()> {
        (&self.0).write(packet).map(drop)
    }
}

impl AsFd for TunQueue {
    fn as_fd(&self) -> BorrowedFd<'_> {
        self.0.as_fd()
    }
}

impl Link {
    /// The interface of this name.
    pub fn named(name: &str) -> io::Result<Self> {
        Ok(Self { index: nix::net::if_::if_nametoindex(name)?, netlink: Netlink::open()? })
    }

    /// Gives a TAP device its MAC address.
    pub fn set_mac_address(&mut self, address: [u8; 6]) -> io::Result<()> {
        self.set(libc::IFLA_ADDRESS, &address)
    }

    /// Sets how many packets each of its queues holds.
    pub fn set_queue_len(&mut self, packets: u32) -> io::Result<()> {
        self.set(libc::IFLA_TXQLEN, &packets.to_ne_bytes())
    }

    /// Sets its MTU, and sets it up.
    pub fn set_up(&mut self, mtu: u16) -> io::Result<()> {
        // `ifinfomsg`: the family and type, the index, the flags, and which flags to change.
        let up = libc::IFF_UP as u32;
        let mut request = Body([0, self.index, up, up].map(u32::to_ne_bytes).concat());
        request.push(libc::IFLA_MTU, &u32::from(mtu).to_ne_bytes());
        self.change(libc::RTM_SETLINK, 0, &request)
    }

    /// Gives it an address, and with that a route to the network of the first `prefix_len` bits.
    pub fn add_address(&mut self, address: IpAddr, prefix_len: u8) -> io::Result<()> {
        // `ifaddrmsg`. Nobody else can have the address here, so it need not wait for a check of that.
        let mut request = Body(vec![family(address), prefix_len, libc::IFA_F_NODAD as u8, 0]);
        request.0.extend(self.index.to_ne_bytes());
        request.push_address(libc::IFA_LOCAL, address);
        self.change(libc::RTM_NEWADDR, libc::NLM_F_CREATE | libc::NLM_F_REPLACE, &request)
    }

    /// Lets its IPv4 packets come from and go to this host's loopback addresses, as `route_localnet` does.
    pub fn allow_loopback(&mut self) -> io::Result<()> {
        const IFLA_INET_CONF: u16 = 1;
        const ROUTE_LOCALNET: u16 = 26;
        let nest = |value: Vec<u8>, attribute| {
            let mut outer = Body(Vec::new());
            outer.push(attribute, &value);
            outer.0
        };
        let attributes = [ROUTE_LOCALNET, IFLA_INET_CONF, libc::AF_INET as u16];
        self.set(libc::IFLA_AF_SPEC, &attributes.into_iter().fold(1u32.to_ne_bytes().into(), nest))
    }

    /// Routes a network through it, for packets from `source` unless their program chooses another address.
    ///
    /// It fails if it has that route already. If another interface has a route for just that network, it fails too,
    /// unless it `may_share`. Then its own route takes effect when the other goes.
    pub fn add_route(
        &mut self,
        network: IpAddr,
        prefix_len: u8,
        source: Option<IpAddr>,
        may_share: bool,
    ) -> io::Result<()> {
        let mut request = self.route(network, prefix_len);
        source.into_iter().for_each(|it| request.push_address(libc::RTA_PREFSRC, it));
        let place = if may_share { libc::NLM_F_APPEND } else { libc::NLM_F_EXCL };
        self.change(libc::RTM_NEWROUTE, libc::NLM_F_CREATE | place, &request)
    }

    /// Undoes [`add_route`](Self::add_route).
    pub fn delete_route(&mut self, network: IpAddr, prefix_len: u8) -> io::Result<()> {
        let request = self.route(network, prefix_len);
        self.change(libc::RTM_DELROUTE, 0, &request)
    }

    fn queue_count(&mut self) -> io::Result<u32> {
        const IFLA_TUN_NUM_QUEUES: u16 = 8;
        let (request, mut count) = (Body([0, self.index, 0, 0].map(u32::to_ne_bytes).concat()), 0);
        let read = |link: Body<&[u8]>| {
            let info = Body(link.attribute_after(request.0.len(), libc::IFLA_LINKINFO)?);
            let data = Body(info.attribute_after(0, libc::IFLA_INFO_DATA)?);
            u32_at(data.attribute_after(0, IFLA_TUN_NUM_QUEUES)?, 0)
        };
        self.netlink.ask(libc::RTM_GETLINK, 0, &request, |it| count = read(it).unwrap_or(0))?;
        Ok(count)
    }

    fn set(&mut self, attribute: u16, value: &[u8]) -> io::Result<()> {
        let mut request = Body([0, self.index, 0, 0].map(u32::to_ne_bytes).concat());
        request.push(attribute, value);
        self.change(libc::RTM_SETLINK, 0, &request)
    }

    fn route(&self, network: IpAddr, prefix_len: u8) -> Body<Vec<u8>> {
        // `rtmsg`: the family, two lengths, the TOS, and then these.
        let kind =
            [libc::RT_TABLE_MAIN, libc::RTPROT_STATIC, libc::RT_SCOPE_LINK, libc::RTN_UNICAST];
        let mut request = Body([[family(network), prefix_len, 0, 0], kind].concat());
        request.0.resize(FIXED_PART, 0);
        request.push_address(libc::RTA_DST, network);
        request.push(libc::RTA_OIF, &self.index.to_ne_bytes());
        request
    }

    fn change(&mut self, kind: u16, flags: libc::c_int, request: &Body<Vec<u8>>) -> io::Result<()> {
        self.netlink.ask(kind, flags | libc::NLM_F_ACK, request, |_| ())
    }
}

/// Drops the packets that this host holds while it asks for the MAC address of the next hop to one of these machines. It
/// waits for the kernel's lock on devices only if there is such a hop.
pub fn drop_unresolved(machines: impl Iterator<Item = Ipv4Addr>) -> io::Result<()> {
    let hops = LazyCell::new(|| BTreeSet::from_iter(machines.map(next_hop)));
    for line in String::from_utf8_lossy(&fs::read("/proc/thread-self/net/arp")?).lines() {
        if let [address, _, "0x0", _, _, device] = Vec::from_iter(line.split_whitespace())[..]
            && let Some(address) = address.parse().ok().filter(|it| hops.contains(it))
        {
            let Link { index, mut netlink } = Link::named(device)?;
            give_up(&mut netlink, index, address)?;
        }
    }
    Ok(())
}

/// The same for every neighbour, of IPv4 or IPv6. It may wait for that lock.
pub fn drop_all_unresolved() -> io::Result<()> {
    let (mut netlink, mut unresolved) = (Netlink::open()?, Vec::new());
    // `ndmsg` has the index at 4, and the state at 8.
    let read = |entry: Body<&[u8]>| {
        let state = u16::from_ne_bytes(*entry.0.get(8..)?.first_chunk()?);
        let neighbour = (u32_at(entry.0, 4)?, entry.address(libc::NDA_DST)?);
        (state == libc::NUD_INCOMPLETE).then_some(neighbour)
    };
    let all = Body(vec![0; FIXED_PART]);
    netlink.ask(libc::RTM_GETNEIGH, libc::NLM_F_DUMP, &all, |it| unresolved.extend(read(it)))?;
    // One may have gone meanwhile, which must not spare the others.
    let errors = unresolved.into_iter().filter_map(|(at, it)| give_up(&mut netlink, at, it).err());
    errors.reduce(|first, _| first).map_or(Ok(()), Err)
}

/// Marks a neighbour as failed. The entry stays, so that a slow answer still counts.
fn give_up(netlink: &mut Netlink, index: u32, address: IpAddr) -> io::Result<()> {
    // `ndmsg`: the family, the index and the state.
    let [low, high] = libc::NUD_FAILED.to_ne_bytes();
    let mut request =
        Body([[family(address), 0, 0, 0], index.to_ne_bytes(), [low, high, 0, 0]].concat());
    request.push_address(libc::NDA_DST, address);
    netlink.ask(libc::RTM_NEWNEIGH, libc::NLM_F_REPLACE | libc::NLM_F_ACK, &request, |_| ())
}

/// The router that leads to a machine, or else that machine.
fn next_hop(machine: Ipv4Addr) -> IpAddr {
    // `rtmsg`: the family, and the length of the destination.
    let (mut request, mut router) = (Body(vec![libc::AF_INET as u8, 32]), None);
    request.0.resize(FIXED_PART, 0);
    request.push_address(libc::RTA_DST, machine.into());
    let read = |it: Body<&[u8]>| router = it.address(libc::RTA_GATEWAY);
    // It fails if there is no route.
    Netlink::open().and_then(|mut it| it.ask(libc::RTM_GETROUTE, 0, &request, read)).ok();
    router.unwrap_or(machine.into())
}

/// How many of the host's outgoing packets a device has dropped. Unlike a netlink request, this waits for no lock.
pub fn device_drops(name: &str) -> io::Result<u64> {
    /// The eight counters of receiving come first, and then the bytes, packets and errors of sending.
    const COLUMN: usize = 11;
    let table = fs::read("/proc/thread-self/net/dev")?;
    let table = String::from_utf8_lossy(&table);
    let counters =
        table.lines().find_map(|line| line.trim_start().strip_prefix(name)?.strip_prefix(':'));
    let drops = counters.and_then(|it| it.split_whitespace().nth(COLUMN)?.parse().ok());
    drops.ok_or(ErrorKind::NotFound.into())
}

fn family(address: IpAddr) -> u8 {
    (if address.is_ipv4() { libc::AF_INET } else { libc::AF_INET6 }) as u8
}
