//! One side of one trunk: its keys, its packet numbers, its MTU, and the records that wait to be sealed.
//!
//! [`seal`] makes its datagrams, and [`open`] takes in those of the other side.

mod open;
mod seal;

use std::net::{IpAddr, SocketAddr};

use hawser_wire::crypto::{Secret, TAG_LEN, Tagger};
use hawser_wire::format::hop::{ClientKey, Cookie};
use hawser_wire::format::{DatagramType, Header};
use hawser_wire::replay::ReplayWindow;
use hawser_wire::{Time, TokenClaims};

pub use self::open::{Content, Opened};
pub use self::seal::Appender;
use super::ecn::{EcnReceiver, EcnSender};
use super::mtu::{HopLimits, MtuDiscovery};
use super::packing::Packer;
use super::parts::Joiner;

/// The replay window has this many words of 64 bits. A full trunk sends that many datagrams in 140 ms.
const REPLAY_WORDS: usize = 128;

/// What both sides know of a trunk when it is opened.
pub struct Opening {
    /// The result of the key exchange between the client's key and the pool's.
    pub shared: Secret,
    pub claims: TokenClaims,
    pub client_key: ClientKey,
    pub cookie: Cookie,
    pub path: usize,
}

/// A relay finds it cold for each frame. So the fields that a send needs lie together, at its start.
#[repr(C)]
pub struct Link {
    /// The other side's address. It never changes, so a copied datagram cannot redirect the trunk.
    pub address: SocketAddr,
    /// The local address that a client sent to. Replies must come from it, or its NAT drops them.
    local_ip: Option<IpAddr>,
    is_client: bool,
    wrong_tags: u32,
    /// The header of the datagrams that this side sends.
    pub header: Header,
    outgoing: Tagger,
    packet_number: u64,
    packer: Packer,
    /// When the other side was last heard. This is the link's only clock, so nothing is probed in a silence.
    heard: Time,
    /// Those of the last connection that has sent a record since the last seal.
    limits: Option<HopLimits>,
    /// Whether the next datagram [is confirmed](hawser_wire::Transmit::is_confirmed), and from when an Ack may bring that about.
    confirmation: (bool, Time),
    pub ecn: EcnSender,
    pub discovery: MtuDiscovery,
    /// The bytes on the wire of its probes and Acks, since somebody last took this to count them against a rate.
    pub own_bytes: usize,
    unacked: Unacked,
    /// When a datagram last came to `local_ip`.
    called_at: Time,
    marks: EcnReceiver,
    incoming: Tagger,
    replay_window: ReplayWindow<REPLAY_WORDS>,
    joiner: Joiner,
    /// Time at which the cookie was issued, on the server's clock. It identifies the trunk.
    pub issued: Time,
    /// Ties the proof in an Attach to this trunk.
    binding: Secret,
}

/// What has arrived since the last Ack.
#[derive(Default)]
struct Unacked {
    longest: usize,
    has_seen_ecn: bool,
    /// A datagram was long, showed a gap, or was a test of ECN. Short ones with no loss say nothing new.
    is_news: bool,
    ack_at: Time,
    /// A datagram was lost, or a probe has come.
    is_awaited: bool,
}

impl Link {
    pub fn of_client(opening: &Opening, server: SocketAddr) -> Self {
        Self::new(opening, true, server, None)
    }

    pub fn of_server(opening: &Opening, client: SocketAddr, local_ip: Option<IpAddr>) -> Self {
        Self::new(opening, false, client, local_ip)
    }

    /// The client chose its key and the server chose the cookie, so an attacker cannot make either side
    /// use the same keys twice.
    fn new(
        opening: &Opening,
        is_client: bool,
        address: SocketAddr,
        local_ip: Option<IpAddr>,
    ) -> Self {
        let Opening { shared, claims, client_key, cookie, path } = opening;
        let secret = shared.derive("trunk", &[&claims.bytes(), client_key, &cookie.mac]);
        let tagger = |towards| Tagger::new(&secret.derive("key", &[&[towards as u8]]));
        let towards = if is_client { claims.role.peer() } else { claims.role };
        let (kind, connection) = (DatagramType::Trunk, claims.connection);
        Self {
            issued: cookie.issued,
            address,
            local_ip,
            header: Header { kind, towards, path: *path, connection },
            is_client,
            binding: secret.derive("binding", &[]),
            outgoing: tagger(towards),
            packet_number: 0,
            incoming: tagger(towards.peer()),
            replay_window: ReplayWindow::new(0),
            wrong_tags: 0,
            packer: Packer::default(),
            joiner: Joiner::default(),
            heard: if is_client { Time::default() } else { cookie.issued },
            discovery: MtuDiscovery::default(),
            limits: None,
            ecn: EcnSender::default(),
            marks: EcnReceiver::default(),
            called_at: cookie.issued,
            unacked: Unacked::default(),
            confirmation: Default::default(),
            own_bytes: 0,
        }
    }

    /// Proves that the holder of a token wants its connection in this trunk.
    pub fn attach_proof(
        &self,
        token_key: &Secret,
        claims: TokenClaims,
        instance: u64,
    ) -> [u8; TAG_LEN] {
        token_key.mac("attach", &[self.binding.bytes(), &claims.bytes(), &instance.to_be_bytes()])
    }
}
