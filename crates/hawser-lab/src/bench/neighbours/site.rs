//! The configuration of the processes. The one under test has a single thread.

use std::net::{Ipv4Addr, SocketAddr};
use std::num::NonZeroUsize;
use std::path::Path;
use std::{io, thread};

use anyhow::{Context, Result};
use hawser::config::{
    EndpointFile, PathEntry, PeerEntry, ReceiveEntry, RelayEntry, RelayFile, Secret, SendEntry,
    System, to_toml,
};
use hawser_proto::{
    ConnectionConfig, ConnectionId, PoolSecret, PrivateKey, Rate, Role, TokenClaims,
};

use crate::lab::Settings;
use crate::process::Process;

/// The rate of every path. Three of them are about a crane's fibre, 5G and microwave together.
const RATE: Rate = Rate(45_000_000);
/// The name of every connection's one stream.
pub const STREAM_NAME: &str = "video";
const RELAY_PORT: u16 = 7400;
/// The ports of stream `n` are these plus `n`.
const INGRESS_PORTS: u16 = 10_000;
const EGRESS_PORTS: u16 = 20_000;
/// A crane listens for path `n` on this port plus `n`.
const CRANE_PORTS: u16 = 7410;

/// The addresses and keys of one run.
pub struct Site {
    /// The address of the relay, the centre and all the applications.
    pub home: Ipv4Addr,
    secret: PoolSecret,
}

/// How one end of a stream reaches the other.
#[derive(Clone, Copy)]
pub enum Via {
    /// Through the relay, from this local address.
    Relay(Ipv4Addr),
    /// Directly, to a crane at this address. All such streams of a thread share its sockets.
    Connect(Ipv4Addr),
    /// Directly, as the crane at this address.
    Listen(Ipv4Addr),
}

impl Site {
    /// A site whose hosts are at `home`.
    pub fn new(home: Ipv4Addr) -> Self {
        Self { home, secret: PoolSecret::from_bytes([7; 32]) }
    }

    /// Where the sender of a stream takes its application's messages.
    pub fn ingress(&self, stream: u16) -> SocketAddr {
        (self.home, INGRESS_PORTS + stream).into()
    }

    /// Where the receiver of a stream delivers them.
    pub fn egress(&self, stream: u16) -> SocketAddr {
        (self.home, EGRESS_PORTS + stream).into()
    }

    /// One end of a connection with one stream, which the initiator sends.
    pub fn end(&self, stream: u16, role: Role, via: Via, paths: usize, mtu: u16) -> PeerEntry {
        let key = |role| PrivateKey::from_bytes([1 + u8::from(role == Role::Initiator); 32]);
        let name = format!("s{stream}");
        let mut end = PeerEntry::new(&name, role, stream.into(), key(role.peer()).public());
        end.key = Some(Secret::Inline(key(role)));
        if role == Role::Initiator {
            let gateway = Some(self.ingress(stream));
            end.send.push(SendEntry { gateway, ..SendEntry::new(STREAM_NAME) });
        } else {
            let gateway = Some(self.egress(stream));
            end.receive.push(ReceiveEntry { gateway, ..ReceiveEntry::new(STREAM_NAME) });
        }
        for index in 0..paths as u16 {
            let mut path = PathEntry::new(&format!("p{index}"), RATE);
            path.mtu = Some(mtu);
            match via {
                Via::Relay(local) => {
                    let connection = ConnectionId(stream.into());
                    let claims = TokenClaims::new(connection, role, RATE, u32::MAX.into());
                    let address = format!("{}:{RELAY_PORT}", self.home);
                    path.relays = Some(vec![RelayEntry { name: None, address }]);
                    path.token = Some(Secret::Inline(self.secret.issue(claims)));
                    path.bind = Some(local.into());
                }
                Via::Connect(crane) => {
                    path.connect = Some(format!("{crane}:{}", CRANE_PORTS + index))
                }
                Via::Listen(crane) => path.listen = Some((crane, CRANE_PORTS + index).into()),
            }
            end.paths.push(path);
        }
        end
    }

    /// The relay's file.
    pub fn relay(&self) -> RelayFile {
        let secrets = vec![Secret::Inline(self.secret.clone())];
        let mut file = RelayFile::new((self.home, RELAY_PORT).into(), secrets);
        file.threads = NonZeroUsize::new(1);
        file
    }

    pub(super) fn start_relay(&self, program: &Path) -> Result<Process> {
        start(program, "relay", &to_toml(&self.relay())?)
    }
}

/// What the protocol is given for one end, and the local address of each of its paths.
pub fn resolve(end: PeerEntry) -> Result<(ConnectionConfig, Vec<SocketAddr>)> {
    let file = EndpointFile { peers: vec![end], ..EndpointFile::default() };
    let peer = file.resolve(&System::beside("".as_ref()))?.peers.pop().context("no peer")?;
    Ok((peer.config, peer.sockets.iter().map(|socket| socket.bind).collect()))
}

pub(super) fn start_endpoint(
    program: &Path,
    threads: usize,
    peers: Vec<PeerEntry>,
) -> Result<Process> {
    let file =
        EndpointFile { threads: NonZeroUsize::new(threads), peers, ..EndpointFile::default() };
    start(program, "endpoint", &to_toml(&file)?)
}

fn start(program: &Path, service: &str, file: &str) -> Result<Process> {
    let mut process = Process::service(
        &Settings::new(program.into()),
        format!("the {service}"),
        &[service.as_ref()],
        file,
        None,
    )?;
    process.discard_stderr();
    let mut log = process.start()?;
    thread::spawn(move || io::copy(&mut log, &mut io::sink()));
    Ok(process)
}
