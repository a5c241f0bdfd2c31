//! What each machine's file says.

use std::collections::{BTreeMap, BTreeSet, HashMap};
use std::net::{IpAddr, Ipv4Addr, SocketAddr};

use hawser::config::{
    self, ConfigError, ConsoleEntry, EndpointFile, PathEntry, PeerEntry, PoolEntry, ReceiveEntry,
    RelayFile, RevokedEntry, Secret, SendEntry, Switched, TwoWayEntry,
};
use hawser_proto::{ConnectionId, Console, Role, TokenClaims};

use super::desks::{Desk, End};
use super::inventory::{CentreHost, Inventory, Pool, Side, Stream, TwoWay};
use super::keys::FleetKey;
use super::machines::{Machine, Relay, relays};

pub struct Fleet<'a> {
    inventory: &'a Inventory,
    key: &'a FleetKey,
    /// Each pool as the centres list it, and as the cranes do.
    pools: HashMap<(Side, String), PoolTable>,
    revoked: Vec<RevokedEntry>,
}

/// The lists of relays are most of each file. So a file is made and checked with only the first relay of each, and
/// the others are put into its text.
struct PoolTable {
    short: PoolEntry,
    short_text: String,
    text: String,
}

impl<'a> Fleet<'a> {
    /// `earlier` has the id of every connection that the fleet has had.
    pub fn new(
        inventory: &'a Inventory,
        key: &'a FleetKey,
        earlier: BTreeSet<u32>,
    ) -> Result<Self, ConfigError> {
        let mut pools = HashMap::new();
        for (pool, side) in relayed_pools(inventory) {
            let text = |entry| {
                let pools = [(pool.name.clone(), entry)].into();
                EndpointFile { pools, ..EndpointFile::default() }.to_toml()
            };
            let (short, whole) = (pool.entry(side, 1), pool.entry(side, usize::MAX));
            let table = PoolTable { short_text: text(short.clone())?, short, text: text(whole)? };
            pools.insert((side, pool.name.clone()), table);
        }
        Ok(Self { inventory, key, pools, revoked: inventory.revoked(earlier) })
    }

    /// For each pool as each side lists it, a file that has all its relays and little else.
    pub fn whole_pools(&self) -> impl Iterator<Item = EndpointFile> {
        relayed_pools(self.inventory).map(|(pool, side)| {
            let [own, other] = [Side::Centre, Side::Crane].map(|it| self.key.end(0, it, 0));
            let mut peer = PeerEntry::new("crane", Role::Initiator, 0, other.public());
            let claims = TokenClaims::new(ConnectionId(0), peer.role, pool.rate, u64::MAX);
            peer.paths.push(self.path(pool, side, claims));
            EndpointFile {
                key: Some(Secret::Inline(own)),
                pools: [(pool.name.clone(), pool.entry(side, usize::MAX))].into(),
                peers: vec![peer],
                ..EndpointFile::default()
            }
        })
    }

    /// The text of one of this side's files, with all its relays.
    pub fn text(&self, side: Side, file: &EndpointFile) -> Result<String, ConfigError> {
        let tables = file.pools.keys().rev().map(|it| &self.pools[&(side, it.clone())]);
        Ok(tables.fold(file.to_toml()?, |text, it| text.replacen(&it.short_text, &it.text, 1)))
    }

    /// Nothing here depends on the cranes, unless they are revoked.
    pub fn relay(&self, relay: Relay<'_>) -> Result<RelayFile, ConfigError> {
        let pool = relay.pool;
        let listen = relay
            .listen()
            .map_err(|problem| ConfigError::new(format!("pool[{}].relays", pool.name), problem))?;
        let mut versions = Vec::from_iter(pool.also_accept_version);
        versions.push(pool.secret_version);
        // In order, so that swapping the two versions changes the tokens but no relay's file.
        versions.sort_unstable();
        let secret = |version| Secret::Inline(self.key.pool(&pool.name, version));
        Ok(RelayFile {
            threads: pool.threads,
            metrics: self.inventory.metrics_of(Machine::Relay(relay)),
            revoked: self.revoked.clone(),
            api: self.inventory.api_of(Machine::Relay(relay)),
            max_connections: pool.max_connections,
            max_rate: pool.max_rate,
            dscp: pool.dscp,
            ecn: pool.ecn,
            ..RelayFile::new(listen, versions.into_iter().map(secret).collect())
        })
    }

    /// The file of any machine but a relay, and the side from which that reaches the pools.
    pub fn endpoint_of(
        &self,
        machine: Machine<'a>,
    ) -> Result<Option<(Side, EndpointFile)>, ConfigError> {
        let (side, file) = match machine {
            Machine::Relay(_) => return Ok(None),
            Machine::Crane(crane) => (Side::Crane, self.crane(crane)),
            Machine::Centre(host) => (Side::Centre, self.centre(host)?),
            Machine::Desk(desk) => (Side::Crane, self.desk(desk)?),
        };
        Ok(Some((
            side,
            EndpointFile { desk_tunnel: self.inventory.desk_tunnel_of(machine), ..file },
        )))
    }

    fn crane(&self, crane: u16) -> EndpointFile {
        self.with_pools(Side::Crane, self.endpoint(None, [crane].into_iter()))
    }

    fn centre(&self, host: CentreHost<'_>) -> Result<EndpointFile, ConfigError> {
        let centre = &self.inventory.centres[host.centre];
        let cranes =
            [&centre.hosts, &centre.standby].into_iter().filter_map(|it| it.get(host.host));
        let mut file = self.endpoint(Some(host), cranes.flat_map(|cranes| cranes.iter()));
        file.threads = centre.threads;
        for desk in self.inventory.desks() {
            let Some(own) = desk.hosts().into_iter().find(|it| it.0 == host) else { continue };
            file.peers.push(self.desk_peer(desk, End::Host, own)?);
        }
        Ok(self.with_pools(Side::Centre, file))
    }

    /// The file of a centre's `host`, or else of a crane.
    fn endpoint(
        &self,
        host: Option<CentreHost<'_>>,
        cranes: impl Iterator<Item = u16>,
    ) -> EndpointFile {
        let side = host.map_or(Side::Crane, |_| Side::Centre);
        let cranes = Vec::from_iter(cranes);
        let peers = cranes.iter().map(|&crane| self.peer(side, host, crane)).collect();
        let own_number = cranes.first().copied().filter(|_| side == Side::Crane);
        let tunnel = self.inventory.tunnel.as_ref().map(|tunnel| tunnel.entry(own_number));
        let machine = host.map_or_else(|| Machine::Crane(cranes[0]), Machine::Centre);
        let metrics = self.inventory.metrics_of(machine);
        // A centre may well reach all its pools through one switch. A crane must not.
        let shared_interface = side == Side::Centre;
        let api = self.inventory.api_of(machine).filter(|_| side == Side::Centre);
        EndpointFile { metrics, api, shared_interface, tunnel, peers, ..EndpointFile::default() }
    }

    fn with_pools(&self, side: Side, mut file: EndpointFile) -> EndpointFile {
        let names = file.peers.iter().flat_map(|it| &it.paths).filter_map(|it| it.pool.clone());
        file.pools = BTreeMap::from_iter(
            names.map(|it| (it.clone(), self.pools[&(side, it)].short.clone())),
        );
        file
    }

    /// A desk reaches its pools as a crane would.
    fn desk(&self, desk: Desk<'a>) -> Result<EndpointFile, ConfigError> {
        let peer = |(index, host)| self.desk_peer(desk, End::Desk { has_ports: index == 0 }, host);
        let peers = desk.hosts().into_iter().enumerate().map(peer).collect::<Result<_, _>>()?;
        let metrics = self.inventory.metrics_of(Machine::Desk(desk));
        Ok(self.with_pools(
            Side::Crane,
            EndpointFile { metrics, peers, drive: desk.drive(), ..EndpointFile::default() },
        ))
    }

    fn desk_peer(
        &self,
        desk: Desk<'_>,
        end: End,
        host: (CentreHost<'_>, u32),
    ) -> Result<PeerEntry, ConfigError> {
        let mut peer = desk.peer(end, host, self.key)?;
        let side = if end == End::Host { Side::Centre } else { Side::Crane };
        let expires = self.inventory.expiry(desk.key_versions().revocations);
        let claims = |rate| TokenClaims::new(ConnectionId(peer.id), peer.role, rate, expires);
        peer.paths.extend(desk.pools().map(|pool| self.path(pool, side, claims(pool.rate))));
        Ok(peer)
    }

    /// One side's end of a crane's connection. Nothing here depends on the other cranes.
    fn peer(&self, side: Side, host: Option<CentreHost<'_>>, crane: u16) -> PeerEntry {
        let (inventory, id) = (self.inventory, ConnectionId(crane.into()));
        let (name, role, generation) = match side {
            Side::Centre => (
                inventory.known_as(Machine::Crane(crane)),
                Role::Initiator,
                inventory.exception(crane, |e| e.generation),
            ),
            // It does not name the centre, so that a hand-over changes nothing on the crane.
            Side::Crane => ("centre".to_owned(), Role::Responder, None),
        };
        let (versions, model) = (inventory.key_versions(crane), inventory.model_of(crane));
        let hosts = inventory.numbered_consoles(crane);
        let keys_of = |&(console, host): &(Console, CentreHost<'_>)| {
            inventory.keys_of(Machine::Centre(host), versions, |version| match console {
                Console::FIRST => self.key.end(crane, Side::Centre, version),
                _ => self.key.standby(crane, host, version),
            })
        };
        let needs_list = hosts.iter().any(|&(console, _)| console != Console::FIRST);
        let listed = hosts.iter().zip(0..).filter(|_| needs_list);
        let consoles = Vec::from_iter(listed.map(|(it @ (console, host), place)| {
            let (public_key, second_public_key) = keys_of(it).public();
            let number = Some(console.number()).filter(|&it| it != place);
            ConsoleEntry { name: host.to_string(), public_key, second_public_key, number }
        }));
        let lists_its_peers = side == Side::Crane && needs_list;
        let may_be_taken_over =
            lists_its_peers && inventory.exception(crane, |e| e.takeover).unwrap_or(true);
        let is_own_host = host == Some(hosts[0].1);
        let derive = |version| self.key.end(crane, Side::Crane, version);
        let cranes_keys = inventory.keys_of(Machine::Crane(crane), versions, derive);
        let (console, own, other) = match hosts.iter().find(|it| Some(it.1) == host) {
            Some(own) => (own.0, keys_of(own), Some(cranes_keys)),
            None => (Console::FIRST, cranes_keys, (!needs_list).then(|| keys_of(&hosts[0]))),
        };
        let streams = inventory.streams.iter().filter(|it| model.has(&it.name));
        let (sent, received): (Vec<_>, Vec<_>) = streams.partition(|stream| stream.from == side);
        let two_way = inventory.two_way.iter().filter(|it| model.has(&it.name));
        let pools =
            inventory.pools.iter().filter(|it| it.cranes != Some(false) && model.has(&it.name));
        let expires = inventory.expiry(versions.revocations);
        let claims =
            |pool| TokenClaims { console, ..TokenClaims::new(id, role, model.rate(pool), expires) };
        let mut peer = PeerEntry {
            consoles,
            take_waiting: inventory.take_waiting && needs_list && is_own_host,
            takeover_after: inventory.takeover_after.filter(|_| may_be_taken_over),
            capacity: host
                .filter(|_| needs_list && !is_own_host)
                .and_then(|it| inventory.centres[it.centre].capacity),
            generation,
            keep_alive: inventory.keep_alive,
            importance: (inventory.important_cranes.iter().rev().zip(1..=i16::MAX))
                .filter_map(|(cranes, importance)| cranes.contains(crane).then_some(importance))
                .max()
                .filter(|_| host.is_some()),
            clock_error: inventory.clock_error,
            send: sent.iter().map(|stream| stream.send_entry(side, crane)).collect(),
            receive: received.iter().map(|stream| stream.receive_entry(side, crane)).collect(),
            two_way: two_way.map(|pair| pair.entry(side, crane)).collect(),
            allowed: inventory.tunnel.iter().flat_map(|it| it.allowed(side, crane)).collect(),
            switched: host.and(inventory.switched_streams().next()).map(|_| Switched::Crane),
            paths: pools.map(|pool| self.path(pool, side, claims(pool))).collect(),
            ..own.peer(&name, role, id.0, other)
        };
        if side == Side::Crane {
            if inventory.has_direct_drives() && peer.paths.iter().any(|it| it.pool.is_some()) {
                let names = inventory.switched_streams().map(|it| it.name.clone());
                peer.drive = names.filter(|it| model.has(it)).collect();
            }
            model.adapt(&mut peer);
            if let Some(own) = inventory.loopback_of(Machine::Crane(crane)) {
                move_gateways(&mut peer, own.ip());
            }
        }
        peer
    }

    fn path(&self, pool: &Pool, side: Side, claims: TokenClaims) -> PathEntry {
        let mut path = PathEntry::new(&pool.name, claims.rate);
        match pool.direct.as_ref().map(|it| it.replace("{n}", &claims.connection.to_string())) {
            None => {
                let token = self.key.pool(&pool.name, pool.secret_version).issue(claims);
                (path.pool, path.token) = (Some(pool.name.clone()), Some(Secret::Inline(token)));
            }
            // A mistake in the address is named when the file is checked.
            Some(address) => match config::port_of(&address) {
                Ok(port) if side == Side::Crane => {
                    path.listen = Some(
                        address.parse().unwrap_or(SocketAddr::from((Ipv4Addr::UNSPECIFIED, port))),
                    )
                }
                _ => path.connect = Some(address),
            },
        }
        PathEntry {
            mtu: pool.mtu,
            min_delay: pool.min_delay,
            metered: pool.metered,
            interface: match side {
                Side::Centre => pool.centre_interface.clone(),
                Side::Crane => pool.crane_interface.clone(),
            },
            dscp: pool.dscp,
            ecn: pool.ecn,
            ..path
        }
    }
}

/// Gives a crane that shares its computer with others its own address, in each gateway that is on loopback.
fn move_gateways(peer: &mut PeerEntry, own: IpAddr) {
    let sent = peer.send.iter_mut().flat_map(|it| [&mut it.gateway, &mut it.rtcp_gateway]);
    let received = peer.receive.iter_mut().flat_map(|it| [&mut it.gateway, &mut it.rtcp_gateway]);
    let two_way = peer.two_way.iter_mut().flat_map(|it| [&mut it.listen, &mut it.forward_to]);
    let all = sent.chain(received).chain(two_way).flatten();
    all.filter(|it| it.ip().is_loopback()).for_each(|it| it.set_ip(own));
}

fn relayed_pools(inventory: &Inventory) -> impl Iterator<Item = (&Pool, Side)> {
    let pools = inventory.pools.iter().filter(|it| it.direct.is_none());
    pools.flat_map(|pool| [(pool, Side::Centre), (pool, Side::Crane)])
}

impl Pool {
    fn entry(&self, side: Side, most: usize) -> PoolEntry {
        PoolEntry { relays: relays(self).take(most).map(|it| it.entry(side)).collect() }
    }
}

impl Stream {
    pub(super) fn send_entry(&self, side: Side, crane: u16) -> SendEntry {
        let &Self { deadline, priority, policy, target_miss, budget, hop_receipts, .. } = self;
        let (name, gateway) = (self.name.clone(), self.gateway(side, crane));
        let (ring, user) = self.ring(side);
        SendEntry {
            name,
            ring,
            user,
            gateway,
            deadline,
            priority,
            policy,
            target_miss,
            budget,
            hop_receipts,
            feedback: self.feedback,
            interface: interface_for(gateway, &self.interface),
            rtp: self.rtp,
            rtcp_gateway: self.rtcp_gateway(side, crane),
            silent_after: gateway.and(self.silent_after),
        }
    }

    pub(super) fn receive_entry(&self, side: Side, crane: u16) -> ReceiveEntry {
        let &Self { deadline, framed, frame_id, delivery, .. } = self;
        let (name, gateway) = (self.name.clone(), self.gateway(side, crane));
        let (ring, user) = self.ring(side);
        // A host passes it on as it comes.
        let delivery = delivery.filter(|_| side == Side::Crane || self.desk_gateway.is_none());
        ReceiveEntry {
            name,
            gateway,
            ring,
            user,
            deadline,
            framed,
            checked: self.checked,
            splice: self.splice,
            frame_id,
            delivery,
            interface: interface_for(self.rtcp_gateway(side, crane), &self.interface),
            rtp: self.rtp,
            rtcp_gateway: self.rtcp_gateway(side, crane),
            silent_after: gateway.or(self.desk_gateway.filter(|_| !ring)).and(self.silent_after),
        }
    }

    fn rtcp_gateway(&self, side: Side, crane: u16) -> Option<SocketAddr> {
        match side {
            Side::Crane => self.crane_rtcp_gateway,
            Side::Centre => self.centre_rtcp_ports()?.of(crane),
        }
    }

    fn gateway(&self, side: Side, crane: u16) -> Option<SocketAddr> {
        match side {
            Side::Crane => self.crane_gateway,
            Side::Centre => self.centre_ports()?.of(crane),
        }
    }
}

/// An inventory's `interface`, if an end that listens at this address needs it.
pub(super) fn interface_for(address: Option<SocketAddr>, name: &Option<String>) -> Option<String> {
    name.clone().filter(|_| address.is_some_and(|it| it.ip().to_canonical().is_multicast()))
}

impl TwoWay {
    fn entry(&self, side: Side, crane: u16) -> TwoWayEntry {
        let &Self { centre_address: centre, deadline, priority, policy, delivery, .. } = self;
        let (listen, forward_to) = match (side, self.clients) {
            (Side::Centre, Side::Centre) => {
                (self.centre_ports().and_then(|ports| ports.of(crane)), None)
            }
            (Side::Centre, Side::Crane) => (None, Some(centre)),
            (Side::Crane, Side::Crane) => (Some(self.crane_address), None),
            (Side::Crane, Side::Centre) => (None, Some(self.crane_address)),
        };
        let name = self.name.clone();
        TwoWayEntry {
            name,
            listen,
            interface: interface_for(listen, &self.interface),
            forward_to,
            deadline,
            priority,
            policy,
            delivery,
            max_clients: self.max_clients,
        }
    }
}
