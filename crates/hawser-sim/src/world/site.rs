//! The addresses, keys and configuration that an operator would give one stream.

use std::net::{IpAddr, Ipv4Addr, Ipv6Addr, SocketAddr};

use hawser_proto::{PoolSecret, PrivateKey, RelayAddress, RelayConfig, Route, TimeDelta};
use hawser_proto::{StreamConfig, StreamId, TokenClaims};

use super::clock::UNIX_START;
use super::host::random_bytes;
use crate::scenario::{End, Scenario};
use crate::{time, transport};

/// An end's port until its address changes, and the first relay's.
pub(super) const FIRST_PORT: u16 = 7000;
/// Longer than any run and any step of a wall clock.
const PASS_LIFE_S: u64 = 4_000_000_000;

/// Who has an address on a path. The relays of a pool differ in their ports.
#[derive(Clone, Copy, Debug)]
pub(super) enum Node {
    End(End),
    Relay,
}

/// The address of `node` on `path`.
pub(super) fn address(scenario: &Scenario, path: usize, node: Node, port: u16) -> SocketAddr {
    let host = match node {
        Node::End(end) => 1 + end as u8,
        Node::Relay => 3,
    };
    let ip: IpAddr = match scenario.paths[path].ipv6 {
        false => Ipv4Addr::new(10, 0, path as u8, host).into(),
        true => Ipv6Addr::new(0xfd00, 0, 0, path as u16, 0, 0, 0, host.into()).into(),
    };
    SocketAddr::new(ip, port)
}

/// The configuration of all that one stream passes through.
#[derive(Debug)]
pub(super) struct Site {
    /// In the order of `end as usize`.
    pub(super) ends: [StreamConfig; 2],
    /// Each path's pool's.
    pub(super) relays: Vec<RelayConfig>,
}

impl Site {
    pub(super) fn new(scenario: &Scenario, stream: usize) -> Self {
        let mut rng = scenario.seed_for("keys", stream).rng();
        let keys = [(); 2].map(|()| PrivateKey::from_bytes(random_bytes(&mut rng)));
        let secrets: Vec<_> =
            scenario.paths.iter().map(|_| PoolSecret::from_bytes(random_bytes(&mut rng))).collect();
        let config = |end: End| {
            let paths = secrets.iter().enumerate().map(|(path, secret)| {
                let route = route(scenario, stream, path, end, secret);
                transport::path_config(scenario, stream, path, end, route)
            });
            let claim = scenario.clock(end).claimed_error_ms;
            StreamConfig {
                id: StreamId(stream as u32),
                key: keys[end as usize].clone(),
                peer: keys[1 - end as usize].public(),
                deadline: TimeDelta::from_nanos(scenario.deadline()),
                generation: 0,
                clock_error: claim.map(|ms| TimeDelta::from_nanos(time::millis(ms))),
                paths: paths.collect(),
            }
        };
        let relay = |secret: &PoolSecret| RelayConfig {
            secrets: vec![secret.clone()],
            max_streams: scenario.stream_count(),
            max_rate: None,
            recode: scenario.transport.recode(),
        };
        let ends = [config(End::Sender), config(End::Receiver)];
        Self { ends, relays: secrets.iter().map(relay).collect() }
    }
}

fn route(scenario: &Scenario, stream: usize, path: usize, end: End, secret: &PoolSecret) -> Route {
    let keys = &scenario.paths[path];
    if keys.relays == 0 {
        let receiver = address(scenario, path, Node::End(End::Receiver), FIRST_PORT);
        return if end == End::Sender { Route::Connect(receiver) } else { Route::Listen };
    }
    let pool = (0..keys.relays as u16).map(|relay| RelayAddress {
        name: format!("{}-{relay}", keys.name),
        address: address(scenario, path, Node::Relay, FIRST_PORT + relay),
    });
    let rate = transport::rate(scenario, stream, path, end);
    let (role, expires) = (transport::role(end), UNIX_START + PASS_LIFE_S);
    let pass = secret.issue(TokenClaims { stream: StreamId(stream as u32), role, rate, expires });
    Route::Relays { pool: pool.collect(), pass }
}
