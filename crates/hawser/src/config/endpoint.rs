//! From an endpoint's file to its settings: each stream, and that the streams agree.

use std::collections::{HashMap, HashSet};
use std::net::SocketAddr;

use hawser_proto::{Redundancy, Role, StreamConfig, StreamId, TimeDelta};

use super::error::Table;
use super::resolver::Resolver;
use super::settings::{EndpointSettings, GatewaySettings, PathSocket, StreamSettings};
use super::text::Text;
use super::{
    ConfigError, DEFAULT_DEADLINE, EndpointFile, Host, StreamEntry, check_threads, clock_claims,
};

const SHORTEST_LOOK_UP: TimeDelta = TimeDelta::from_millis(100);

impl EndpointFile {
    /// Reads the secrets, looks up the names and checks that the parts agree.
    pub fn resolve(&self, host: &impl Host) -> Result<EndpointSettings, ConfigError> {
        if self.streams.is_empty() {
            let message = "there is none; add a [[stream]] table, as `hawser init` writes them";
            return Err(ConfigError::new("stream", message));
        }
        check_threads(self.threads)?;
        if self.look_up_every.is_some_and(|span| span < SHORTEST_LOOK_UP) {
            let message = format!("too often; give at least {}", SHORTEST_LOOK_UP.to_text());
            return Err(ConfigError::new("look_up_every", message));
        }
        check_identities(&self.streams)?;
        host.prepare(&self.addresses());
        let mut resolver = Resolver { host, pools: &self.pools, warnings: Vec::new() };
        let streams = self.streams.iter().map(|entry| resolver.stream(entry));
        let streams = streams.collect::<Result<Vec<_>, _>>()?;
        check_ports(&streams)?;
        Ok(EndpointSettings {
            threads: self.threads,
            metrics: self.metrics,
            streams,
            warnings: resolver.warnings,
        })
    }

    /// The address of each relay and peer that it connects to, as written.
    fn addresses(&self) -> Vec<&str> {
        let paths = || self.streams.iter().flat_map(|stream| &stream.paths);
        let pools = self.pools.values().map(|pool| &pool.relays);
        let relays = pools.chain(paths().filter_map(|path| path.relays.as_ref())).flatten();
        let peers = paths().filter_map(|path| path.connect.as_deref());
        let all: HashSet<_> = relays.map(|relay| &*relay.address).chain(peers).collect();
        all.into_iter().collect()
    }
}

impl EndpointSettings {
    /// Checks that every stream has a gateway, as it must in `hawser endpoint`.
    pub fn require_gateways(&self) -> Result<(), ConfigError> {
        let Some(stream) = self.streams.iter().find(|stream| stream.gateway.is_none()) else {
            return Ok(());
        };
        let message = "missing; give the application's UDP address, such as \"127.0.0.1:7000\"";
        Err(Table::of_stream(&stream.name).error("gateway", message))
    }
}

impl<H: Host> Resolver<'_, H> {
    fn stream(&mut self, entry: &StreamEntry) -> Result<StreamSettings, ConfigError> {
        let table = Table::of_stream(&entry.name);
        let key = entry.key.get(self.host, &table, "key")?;
        if key.public() == entry.peer {
            let message = "this is this end's own public key; give the other end's";
            return Err(table.error("peer", message));
        }
        let (mut paths, mut sockets) = (Vec::new(), Vec::<PathSocket>::new());
        for path in &entry.paths {
            let table = table.entry("path", &path.name);
            table.check_name(&path.name)?;
            if sockets.iter().any(|earlier| earlier.name == path.name) {
                return Err(table.error("name", "two paths have this name; rename one"));
            }
            let (config, socket) = self.path(&table, entry, path)?;
            paths.push(config);
            sockets.push(socket);
        }
        // A stated `clock_error` holds wherever the ends run, so it comes first.
        let same_host = entry.same_host && entry.clock_error.is_none();
        let config = StreamConfig {
            id: StreamId(entry.id),
            key,
            peer: entry.peer,
            deadline: entry.deadline.unwrap_or(DEFAULT_DEADLINE),
            generation: entry.generation.unwrap_or_default(),
            clock_error: entry.clock_error.or(same_host.then_some(TimeDelta::ZERO)),
            paths,
        };
        let stream = StreamSettings {
            name: entry.name.clone(),
            role: entry.role,
            config,
            same_host,
            redundancy: redundancy(&table, entry)?,
            sockets,
            gateway: gateway(&table, entry)?,
        };
        stream.validate()?;
        clock_claims::warnings(entry, &stream).into_iter().for_each(|warning| self.warn(warning));
        Ok(stream)
    }
}

fn redundancy(table: &Table, entry: &StreamEntry) -> Result<Redundancy, ConfigError> {
    let &StreamEntry { role, policy, target_miss, budget, .. } = entry;
    let keys = [
        ("policy", policy.is_some()),
        ("target_miss", target_miss.is_some()),
        ("budget", budget.is_some()),
    ];
    if let (Role::Receiver, Some((key, _))) = (role, keys.iter().find(|(_, given)| *given)) {
        return Err(table.error(key, "the sender decides this; move it to the sender's file"));
    }
    Ok(Redundancy { policy: policy.unwrap_or_default(), target_miss, budget })
}

fn gateway(table: &Table, entry: &StreamEntry) -> Result<Option<GatewaySettings>, ConfigError> {
    let &StreamEntry { role, gateway, framed, .. } = entry;
    if framed && role == Role::Sender {
        let message = "only a receiver frames its output; move it to the receiver's file";
        return Err(table.error("framed", message));
    }
    if role == Role::Receiver && gateway.is_some_and(|address| address.port() == 0) {
        let message = "nothing can be sent to port 0; give the port that the application reads";
        return Err(table.error("gateway", message));
    }
    Ok(gateway.map(|address| GatewaySettings { address, framed }))
}

fn check_identities(streams: &[StreamEntry]) -> Result<(), ConfigError> {
    let (mut names, mut ids) = (HashSet::new(), HashMap::new());
    for StreamEntry { name, id, role, .. } in streams {
        let table = Table::of_stream(name);
        table.check_name(name)?;
        if !names.insert(name) {
            return Err(table.error("name", "two streams have this name; rename one"));
        }
        if let Some(other) = ids.insert((id, role), name) {
            let message = format!("{id} is also the id of `{other}`; give each stream its own");
            return Err(table.error("id", message));
        }
    }
    Ok(())
}

/// Checks that no two sockets want one port, and that an application can tell its streams apart.
fn check_ports(streams: &[StreamSettings]) -> Result<(), ConfigError> {
    let mut bound = HashMap::<u16, Vec<(SocketAddr, &str)>>::new();
    let mut outputs = HashMap::new();
    for stream in streams {
        let table = Table::of_stream(&stream.name);
        let mut claim = |address: SocketAddr, table: &Table, key| {
            if address.port() == 0 {
                return Ok(());
            }
            let claims = bound.entry(address.port()).or_default();
            if let Some((_, other)) = claims.iter().find(|(taken, _)| overlap(*taken, address)) {
                let message = format!("{address} is also used by `{other}`; choose another port");
                return Err(table.error(key, message));
            }
            claims.push((address, &stream.name));
            Ok(())
        };
        for socket in &stream.sockets {
            claim(socket.bind, &table.entry("path", &socket.name), "listen")?;
        }
        let Some(GatewaySettings { address, framed }) = stream.gateway else { continue };
        if stream.role == Role::Sender {
            claim(address, &table, "gateway")?;
        } else if let Some((other, other_framed)) = outputs.insert(address, (&stream.name, framed))
            && !(framed && other_framed)
        {
            let remedy = "choose another port, or set `framed = true` on both";
            let message = format!("`{other}` also sends to {address}; {remedy}");
            return Err(table.error("gateway", message));
        }
    }
    Ok(())
}

/// Whether sockets on one port at these two addresses would clash.
fn overlap(a: SocketAddr, b: SocketAddr) -> bool {
    let wildcard = a.ip().is_unspecified() || b.ip().is_unspecified();
    a.ip() == b.ip() || (wildcard && a.is_ipv4() == b.is_ipv4())
}
