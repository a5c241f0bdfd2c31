//! The ports from which a receive gateway sends its messages and its RTCP. They are the same in each run, since a reader may
//! hold on to its first sender: an RTP player takes a known source from another port for a collision (RFC 3550, section 8.2).
//!
//! The first choice follows from the gateway's settings, so it outlasts a boot and an empty disk. Until a boot,
//! a note keeps the one that the gateway has had. [`SourcePorts`] gives out all of them before any socket opens.

use std::collections::BTreeMap;
use std::io;
use std::net::{IpAddr, SocketAddr};
use std::sync::{Arc, Weak};

use hawser::Direction;
use hawser::config::{GatewaySettings, PeerSettings, Rtp, StreamSettings, destination};
use hawser::runtime::{NoteKind, Notebook};
use hawser_io::{Options, ReservedPort, Socket};
use hawser_proto::{Epoch, Seq};
use parking_lot::Mutex;

use crate::adapters::kernels_ports::KernelsPorts;

/// After so many that are taken, any free port will do.
const CHOICES: usize = 16;

/// Who has been given each port, in this process.
static OWNERS: Mutex<BTreeMap<u16, Weak<Owner>>> = Mutex::new(BTreeMap::new());

/// The same by the names of a peer and of a stream that takes RTCP. A reload may start that before its RTP stream.
static OF_RTCP: Mutex<BTreeMap<[String; 2], Weak<Owner>>> = Mutex::new(BTreeMap::new());

/// Where a socket sends to, and its frames' id there. Only framed gateways share an address, and a bare one keeps its port
/// when its crane gets another id.
type Output = (SocketAddr, u32);

/// Keeps the source ports of one file's gateways from all other sockets of the process.
pub(crate) struct SourcePorts {
    _owners: Vec<Arc<Owner>>,
}

struct Owner {
    output: Output,
    _port: ReservedPort,
}

pub(super) struct SourcePort {
    output: Output,
    choices: Vec<u16>,
    notebook: Option<Notebook>,
    noted: Option<u16>,
}

impl SourcePorts {
    /// Call it before these peers open any socket. A port that two gateways want goes to the one that has had it, or
    /// else to the first in the file.
    pub fn reserve(peers: &[PeerSettings]) -> Self {
        let (ports, mut all) = (KernelsPorts::read(), Vec::new());
        let streams = peers.iter().flat_map(|peer| peer.streams.iter().map(move |it| (peer, it)));
        let [received, sent] = [Direction::Receive, Direction::Send]
            .map(|way| streams.clone().filter(move |it| it.1.direction == way));
        for (peer, stream) in received.chain(sent) {
            let own = stream
                .gateway
                .filter(|it| stream.direction == Direction::Receive && it.two_way.is_none());
            let output = own.map(|it| output_of(&it)).or_else(|| rtcp_output(peer, stream));
            all.extend(
                output.map(|it| SourcePort::new(it, Some(Notebook::of(peer, stream)), &ports)),
            );
        }
        all.sort_by_key(|it| it.noted.is_none());
        let (mut owners, mut own) = (OWNERS.lock(), Vec::new());
        owners.retain(|_, it| it.strong_count() > 0);
        // No gateway's second choice takes another's first.
        for round in 0..=CHOICES {
            all.retain(|it| {
                let Some(port) = it.wanted().nth(round) else { return false };
                let new = || Arc::new(Owner { output: it.output, _port: ReservedPort::new(port) });
                let owner = owners.get(&port).and_then(Weak::upgrade).unwrap_or_else(new);
                let is_its = owner.output == it.output;
                owners.insert(port, Arc::downgrade(&owner));
                own.extend(is_its.then_some(owner));
                !is_its
            });
        }
        let by_output = BTreeMap::from_iter(own.iter().map(|it| (it.output, it)));
        let mut of_rtcp = OF_RTCP.lock();
        of_rtcp.retain(|_, it| it.strong_count() > 0);
        of_rtcp.extend(streams.filter_map(|(peer, stream)| {
            let owner = by_output.get(&rtcp_output(peer, stream)?)?;
            Some(([peer.name.clone(), stream.name.clone()], Arc::downgrade(owner)))
        }));
        Self { _owners: own }
    }
}

impl SourcePort {
    pub fn of(gateway: &GatewaySettings, notebook: Option<Notebook>) -> Self {
        Self::new(output_of(gateway), notebook, &KernelsPorts::read())
    }

    /// That of a stream which takes a player's RTCP, unless the file gives its port.
    pub fn of_rtcp(peer: &PeerSettings, stream: &StreamSettings) -> Option<Self> {
        let names =
            takes_rtcp_anywhere(stream).then(|| [peer.name.clone(), stream.name.clone()])?;
        let reserved = || Some(OF_RTCP.lock().get(&names)?.upgrade()?.output);
        let output = rtcp_output(peer, stream).or_else(reserved)?;
        Some(Self::new(output, Some(Notebook::of(peer, stream)), &KernelsPorts::read()))
    }

    fn new(output: Output, notebook: Option<Notebook>, ports: &KernelsPorts) -> Self {
        let notebook = notebook.map(|it| it.part(&format!("source port {}", output.0)));
        let note = notebook.as_ref().and_then(|it| it.take(NoteKind::End).pop());
        let noted = note.as_ref().map(|it| it.numbers().end.0 as u16);
        note.into_iter().for_each(|it| it.keep());
        Self { output, choices: choices(output, ports), notebook, noted }
    }

    /// The ports to try, in order. The last is zero.
    pub fn candidates(&self) -> impl Iterator<Item = u16> {
        let owner = |port: &u16| OWNERS.lock().get(port)?.upgrade();
        self.wanted()
            .filter(move |it| owner(it).is_none_or(|it| it.output == self.output))
            .chain([0])
    }

    fn wanted(&self) -> impl Iterator<Item = u16> {
        self.noted.into_iter().chain(self.choices.iter().copied())
    }

    /// The gateway has this port now.
    pub fn keep(&mut self, port: u16) {
        self.noted = Some(port);
        let Some(notebook) = &self.notebook else { return };
        drop(notebook.take(NoteKind::End));
        let write = |it: u16| notebook.write(NoteKind::End, Epoch(0), Seq(0)..Seq(it.into()));
        self.noted.and_then(write).into_iter().for_each(|it| it.keep());
    }
}

/// Opens a socket at the first of these ports that is free.
pub(super) fn bind_first(
    ip: IpAddr,
    ports: impl IntoIterator<Item = u16>,
    options: &Options,
) -> io::Result<Socket> {
    let bind = |port| {
        if port == 0 {
            Socket::bind((ip, 0).into(), options)
        } else {
            Socket::bind_as_any((ip, port).into(), options)
        }
    };
    let mut outcome = Err(io::ErrorKind::AddrInUse.into());
    for port in ports {
        outcome = bind(port);
        if outcome.is_ok() {
            break;
        }
    }
    outcome
}

fn output_of(gateway: &GatewaySettings) -> Output {
    (destination(gateway.address), if gateway.framed { gateway.frame_id } else { 0 })
}

/// Whether it takes a player's RTCP at a port that the file does not give.
fn takes_rtcp_anywhere(stream: &StreamSettings) -> bool {
    (stream.rtp, stream.direction) == (Some(Rtp::Control), Direction::Send)
        && stream.gateway.is_some_and(|it| it.address.port() == 0)
}

/// For such a stream, the player's second port.
fn rtcp_output(peer: &PeerSettings, stream: &StreamSettings) -> Option<Output> {
    let media = peer.stream(stream.rtp_entry().filter(|_| takes_rtcp_anywhere(stream))?)?;
    Some((destination(media.rtcp_address()?), 0))
}

/// They are among those that the kernel hands out. Gateways that differ only in their port get different first ones.
fn choices((address, frame_id): Output, ports: &KernelsPorts) -> Vec<u16> {
    let (ip, port) = (address.ip(), address.port());
    let hash = blake3::hash(format!("{ip} {frame_id}").as_bytes());
    let offsets = hash.as_bytes().as_chunks::<2>().0.iter().take(CHOICES);
    let all = offsets.map(|&it| ports.nth(u32::from(u16::from_be_bytes(it)) + u32::from(port)));
    all.filter(|&it| !ports.is_reserved(it) && it != port).collect()
}
