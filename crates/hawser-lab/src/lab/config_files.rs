//! The configuration files that an operator would write for a scenario's endpoints and relays.
//!
//! Keys come from the scenario's seed and the run, so that all hosts agree on them. They protect nothing.

use std::collections::BTreeMap;
use std::net::{Ipv4Addr, SocketAddr, SocketAddrV4};
use std::num::NonZeroUsize;
use std::path::Path;

use anyhow::Result;
use hawser::config::{
    ConsoleEntry, EndpointFile, PathEntry, PeerEntry, ReceiveEntry, RecodeEntry, RelayEntry,
    RelayFile, Secret, SendEntry, text, to_toml,
};
use hawser_daemon::log::Line;
use hawser_proto::{
    Console, PoolSecret, PrivateKey, Recode, Redundancy, Role, Route, SendConfig, TimeDelta,
    TokenClaims,
};

use super::plan::Plan;
use super::proxy::Way;
use hawser_sim::scenario::{Direction, End, StreamRef};
use hawser_sim::transport;

/// Any free port, so that a run leaves the usual one to a real service on the same machine.
const METRICS: Option<SocketAddr> = Some(SocketAddr::V4(SocketAddrV4::new(Ipv4Addr::LOCALHOST, 0)));
/// The least that a crane allows.
const TAKEOVER_AFTER: TimeDelta = TimeDelta::from_millis(500);

/// The stream that a line of an endpoint's log is about. A peer is named by the number of its main
/// stream, and an `also` stream by its place in its group.
pub fn stream_of(line: &Line) -> Option<StreamRef> {
    let (main, also) = (line.peer.as_ref()?.parse().ok()?, line.stream.as_ref()?.parse().ok());
    Some(StreamRef { main, also })
}

/// What its endpoints call a stream.
pub fn stream_name(stream: StreamRef) -> String {
    stream.also.map_or("main".into(), |also| also.to_string())
}

/// Writes the files for a plan.
pub struct ConfigWriter<'a>(pub &'a Plan);

/// What all the connections of one endpoint have in common.
#[derive(Clone, Copy)]
pub struct Site<'a> {
    /// Which end of them it holds.
    pub end: End,
    /// The address that it sends from.
    pub home: Ipv4Addr,
    /// It goes into the keys, so that no end finds what another run has left on its host.
    pub run: u64,
    /// Where it reaches the relays.
    pub way: Way<'a>,
    /// Its index among the processes behind that proxy.
    pub process: usize,
    /// It takes them over from another endpoint.
    pub is_successor: bool,
}

impl ConfigWriter<'_> {
    /// The file of a relay of `path`.
    pub fn relay(&self, path: usize, listen: SocketAddr, threads: NonZeroUsize) -> Result<String> {
        let mut file = RelayFile::new(listen, vec![Secret::Inline(self.pool_secret(path))]);
        file.threads = Some(threads);
        file.metrics = METRICS;
        file.recode =
            (self.0.scenario.transport.recode() == Recode::Off).then_some(RecodeEntry::Off);
        Ok(to_toml(&file)?)
    }

    /// The file of an endpoint that holds this end of some connections. `gateways` has the address
    /// for each of their streams. With a `socket`, they have rings in place of those.
    pub fn endpoint(
        &self,
        site: Site<'_>,
        gateways: &BTreeMap<StreamRef, SocketAddr>,
        socket: Option<&Path>,
        threads: NonZeroUsize,
    ) -> Result<String> {
        let mut peers = BTreeMap::new();
        for (&stream, &gateway) in gateways {
            let peer = peers.entry(stream.main).or_insert_with(|| self.peer(stream.main, site));
            let (name, ring) = (stream_name(stream), socket.is_some());
            if self.0.scenario.stream(stream).source() == site.end {
                let entry = self.sender(stream, &name, gateway);
                peer.send.push(SendEntry {
                    ring,
                    gateway: entry.gateway.filter(|_| !ring),
                    ..entry
                });
            } else {
                let entry = self.receiver(stream, &name, gateway);
                let gateway = entry.gateway.filter(|_| !ring);
                peer.receive.push(ReceiveEntry { ring, gateway, framed: !ring, ..entry });
            }
        }
        let (threads, peers) = (Some(threads), peers.into_values().collect());
        let socket = socket.map(Path::to_owned);
        Ok(EndpointFile { threads, metrics: METRICS, socket, peers, ..EndpointFile::default() }
            .to_toml()?)
    }

    /// The file of the endpoint at one `end` of the connection that carries the user's streams.
    /// Each of them has the settings of the scenario's first stream.
    pub fn emulator_endpoint(&self, site: Site<'_>, user_streams: &[UserStream]) -> Result<String> {
        let (mut peer, end) = (self.peer(0, site), site.end);
        peer.name = if end == End::Sender { "far" } else { "near" }.into();
        for UserStream { name, direction, entry, exit } in user_streams {
            if (end == End::Sender) == (*direction == Direction::Forward) {
                peer.send.push(self.sender(0.into(), name, *entry));
            } else {
                peer.receive.push(self.receiver(0.into(), name, *exit));
            }
        }
        Ok(EndpointFile { peers: vec![peer], ..EndpointFile::default() }.to_toml()?)
    }

    /// One end of the connection of main stream `main`, with no streams yet.
    fn peer(&self, main: usize, site: Site<'_>) -> PeerEntry {
        let key =
            |role| PrivateKey::from_bytes(self.random(&format!("{role:?} key {}", site.run), main));
        let role = self.0.role(site.end);
        let paths = (0..self.0.scenario.paths.len()).map(|path| self.path(main, path, site));
        let mut peer = PeerEntry {
            key: Some(Secret::Inline(key(role))),
            paths: paths.collect(),
            ..PeerEntry::new(
                &main.to_string(),
                role,
                self.0.connection_id(main).0,
                key(role.peer()).public(),
            )
        };
        if !self.0.has_spare(main) {
            return PeerEntry { generation: Some(site.is_successor.into()), ..peer };
        }

        let spare = PrivateKey::from_bytes(self.random("spare's key", main));
        let console = |name: &str, public_key| ConsoleEntry {
            name: name.into(),
            public_key,
            second_public_key: None,
            number: None,
        };
        let own = key(Role::Initiator);
        peer.consoles = vec![console("own", own.public()), console("spare", spare.public())];
        match role {
            Role::Initiator if site.is_successor => peer.key = Some(Secret::Inline(spare)),
            Role::Initiator => peer.take_waiting = true,
            Role::Responder => {
                (peer.public_key, peer.takeover_after) = (None, Some(TAKEOVER_AFTER))
            }
        }
        peer
    }

    fn sender(&self, stream: StreamRef, name: &str, gateway: SocketAddr) -> SendEntry {
        let SendConfig { deadline, priority, redundancy, .. } =
            transport::send_config(&self.0.scenario, stream);
        let Redundancy { policy, target_miss, budget, hop_receipts } = redundancy;
        SendEntry {
            gateway: Some(gateway),
            deadline: Some(deadline),
            priority: Some(priority),
            policy,
            target_miss,
            budget,
            hop_receipts,
            feedback: self.0.scenario.stream(stream).traffic.adapts,
            ..SendEntry::new(name)
        }
    }

    fn receiver(&self, stream: StreamRef, name: &str, gateway: SocketAddr) -> ReceiveEntry {
        let deadline = Some(transport::recv_config(&self.0.scenario, stream).deadline);
        ReceiveEntry { gateway: Some(gateway), deadline, ..ReceiveEntry::new(name) }
    }

    fn path(&self, main: usize, path: usize, site: Site<'_>) -> PathEntry {
        let Site { end, home, way, process, is_successor, .. } = site;
        // The route is set below, in the file's own form.
        let told = transport::path_config(&self.0.scenario, main, path, end, Route::Listen);
        let (connection, rate) = (self.0.connection_id(main), told.rate);
        let mut claims = TokenClaims::new(connection, self.0.role(end), rate, u32::MAX.into());
        claims.console = Console::from_bits((is_successor && self.0.has_spare(main)).into());
        let relays = self.0.pool(main, path).map(|relay| RelayEntry {
            name: Some(format!("relay-{relay}")),
            address: way.address(process, main, path, relay).to_string(),
        });
        let mut min_delays = [told.min_delay, told.min_delay_back];
        // They count from the initiator.
        min_delays.rotate_left(self.0.centre_end() as usize);
        PathEntry {
            mtu: Some(told.mtu),
            min_delay: Some(min_delays[0]),
            min_delay_back: Some(min_delays[1]),
            metered: Some(told.metered),
            relays: Some(relays.collect()),
            token: Some(Secret::Inline(self.pool_secret(path).issue(claims))),
            bind: Some(home.into()),
            shared_interface: Some(true),
            ..PathEntry::new(&self.path_name(path), rate)
        }
    }

    /// A scenario allows names that a configuration does not. If it has one, its paths are numbered.
    fn path_name(&self, path: usize) -> String {
        let paths = &self.0.scenario.paths;
        let usable = paths.iter().all(|path| text::check_name(&path.name).is_ok());
        if usable { paths[path].name.clone() } else { format!("path-{path}") }
    }

    fn pool_secret(&self, path: usize) -> PoolSecret {
        PoolSecret::from_bytes(self.random("pool secret", path))
    }

    fn random(&self, name: &str, number: usize) -> [u8; 32] {
        let mut bytes = [0; 32];
        self.0.scenario.seed_for(name, number).rng().fill(&mut bytes);
        bytes
    }
}

/// One stream of the user's traffic.
#[derive(Clone, Debug)]
pub struct UserStream {
    /// Its name in the endpoints' logs.
    pub name: String,
    /// Forward is from the near hops to the far ones.
    pub direction: Direction,
    /// Where its sender takes datagrams in.
    pub entry: SocketAddr,
    /// Where its receiver sends them.
    pub exit: SocketAddr,
}
