//! Whatever lies between a gateway and its reader, no unread message counts as received, and no read one as lost.

use std::collections::BTreeSet;
use std::net::UdpSocket;

use fastrand::Rng;
use hawser_testkit::eventually;
use socket2::{Domain, SockRef, Socket, Type};

use super::{Ends, FRAMED, Kind, ONE_WAY, TWO_WAY, network, socket_at_plc, switch_plc_on};
use crate::accounts::status;
use crate::namespace::{is_permitted, run, shell};

/// It publishes the port 502 of the host `plc` as the port 503 of this one, as a container engine does.
const RULES: &str = "nft 'table ip t {
    chain input { type filter hook input priority 0; }
    chain publish { type nat hook output priority -100; ip daddr 10.9.0.1 udp dport 503 dnat to 10.9.0.2:502; }; }'";
pub(super) const PUBLISHED: &str = "10.9.0.1:503";
const FAULTS: [&str; 4] = [
    "nft add rule ip t input udp dport 502 drop",
    "nft add rule ip t input udp dport 502 meta length gt 500 drop",
    "nft add rule ip t input udp dport 502 numgen inc mod 3 0 reject",
    "tc qdisc replace dev lo root tbf rate 10mbit burst 4k limit 1m",
];
const HEAL: &str = "nft flush chain ip t input
    tc qdisc replace dev lo root tbf rate 10gbit burst 1m limit 1m";

/// A stream, and its reader's own record.
struct Run {
    ends: Ends,
    address: &'static str,
    socket: Option<UdpSocket>,
    sent: u64,
    read: BTreeSet<u64>,
    header: usize,
}

impl Run {
    fn new(kind: Kind, address: &'static str) -> Self {
        println!("{kind:?} to {address}");
        let (ends, header) =
            (Ends::towards(kind, address, "30s"), 32 * usize::from(kind == FRAMED));
        Self { ends, address, socket: None, sent: 0, read: BTreeSet::new(), header }
    }

    fn open(&mut self) {
        self.close();
        let socket = match self.address {
            PUBLISHED => socket_at_plc("10.9.0.2:502"),
            address => UdpSocket::bind(address).unwrap(),
        };
        SockRef::from(&socket).set_recv_buffer_size(30_000).unwrap();
        socket.set_nonblocking(true).unwrap();
        self.socket = Some(socket);
    }

    fn close(&mut self) {
        self.read_all();
        self.socket = None;
    }

    fn read_all(&mut self) {
        let mut bytes = [0; 2_000];
        while let Some(len) = self.socket.as_ref().and_then(|it| it.recv(&mut bytes).ok()) {
            self.read
                .extend(bytes[self.header..len].first_chunk().map(|it| u64::from_be_bytes(*it)));
        }
    }

    /// Returns once the crane has had them.
    fn send(&mut self, lengths: impl IntoIterator<Item = usize>) {
        for len in lengths {
            self.ends.send(self.sent, len);
            self.sent += 1;
        }
        eventually("the crane has them", || {
            let counts = status(self.ends.crane.pid()).messages;
            counts.received + counts.lost == self.sent
        });
    }

    /// Returns the numbers that the log has as lost.
    fn judge(mut self) -> BTreeSet<u64> {
        let [received, _, lost] = self.ends.outcomes_of(self.sent);
        eventually("the log has each loss", || self.ends.late_and_lost()[1].len() as u64 == lost);
        self.read_all();
        let [_, lost] = self.ends.late_and_lost();
        assert!(lost.is_disjoint(&self.read), "{:?} were read", &lost & &self.read);
        assert_eq!(received, 0, "a gateway cannot know that");
        lost
    }
}

pub(super) fn network_with_rules() -> Option<()> {
    network().filter(|()| is_permitted(shell(&format!("{RULES}\n{HEAL}"))))?;
    switch_plc_on();
    Some(())
}

#[test]
fn each_outcome_is_true_while_datagrams_are_dropped_diverted_and_delayed_at_random() {
    let Some(()) = network_with_rules() else { return };
    let mut rng = Rng::with_seed(1);
    for kind in [ONE_WAY, FRAMED, TWO_WAY] {
        for address in ["127.0.0.1:502", "10.9.0.1:502", PUBLISHED] {
            let _proxy = rng.bool().then(|| UdpSocket::bind(PUBLISHED).unwrap());
            let mut stream = Run::new(kind, address);
            stream.open();
            for _ in 0..15 {
                match rng.u8(..10) {
                    0..3 => _ = run(FAULTS[rng.usize(..FAULTS.len())]),
                    3 => _ = run(HEAL),
                    4 => stream.close(),
                    5 | 6 => stream.open(),
                    _ => stream.read_all(),
                }
                stream.send((0..rng.u8(1..30)).map(|_| rng.usize(8..1_000)));
            }
            stream.judge();
            run(HEAL);
        }
    }
}

#[test]
fn what_a_container_has_read_before_its_restart_is_not_called_lost() {
    let Some(()) = network_with_rules() else { return };
    for (kind, has_proxy) in [(ONE_WAY, true), (ONE_WAY, false), (TWO_WAY, true)] {
        let _proxy = has_proxy.then(|| UdpSocket::bind(PUBLISHED).unwrap());
        let mut stream = Run::new(kind, PUBLISHED);
        stream.open();
        stream.send([8; 5]);
        eventually("they are read", || {
            stream.read_all();
            stream.read.len() == 5
        });
        stream.close();
        eventually("the alarm is raised", || {
            stream.send([8]);
            let crane = status(stream.ends.crane.pid());
            crane.streams().flat_map(|it| &it.troubles).any(|it| it.name() == "no_listener")
        });
        stream.judge();
    }
}

/// The kernel sends from the network's first address, and so chooses the application's connected socket.
#[test]
fn a_full_socket_at_a_hosts_second_address_gives_numbered_losses() {
    let Some(()) = network() else { return };
    run("ip address add 10.9.0.50/24 dev near");
    let mut stream = Run::new(ONE_WAY, "10.9.0.50:502");
    let [listener, own] = [(); 2].map(|()| {
        let socket = Socket::new(Domain::IPV4, Type::DGRAM, None).unwrap();
        socket.set_reuse_address(true).unwrap();
        socket
    });
    let address = stream.address.parse::<std::net::SocketAddr>().unwrap().into();
    listener.bind(&address).unwrap();
    listener.set_read_timeout(Some(hawser_testkit::TIMEOUT)).unwrap();
    stream.send([8]);
    let (listener, mut bytes) = (UdpSocket::from(listener), [0; 8]);
    let gateway = listener.recv_from(&mut bytes).unwrap().1;
    own.set_recv_buffer_size(10_000).unwrap();
    own.set_nonblocking(true).unwrap();
    own.bind(&address).and_then(|()| own.connect(&gateway.into())).unwrap();
    stream.socket = Some(own.into());
    stream.send([1_000; 40]);
    stream.ends.outcomes_of(41);
    stream.read_all();
    let missing = &BTreeSet::from_iter(1..41) - &stream.read;
    assert!(!missing.is_empty());
    assert_eq!(stream.judge(), missing);
}
