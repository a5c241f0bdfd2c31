//! The keys, tokens and configuration that an operator would give the hosts of a world.

use hawser_proto::{ConnectionConfig, DEFAULT_KEEP_ALIVE, DIRECT_KEEP_ALIVE, TokenClaims};
use hawser_proto::{PoolSecret, PrivateKey, Rate, RelayAddress, RelayConfig, Route, TimeDelta};

use super::clock::UNIX_START;
use super::host::random_bytes;
use super::network::Network;
use crate::scenario::{End, OWN_GENERATION, Scenario};
use crate::{time, transport};

/// The lifetime of a token, in seconds: longer than any run and any step of a wall clock.
const TOKEN_LIFE_S: u64 = 4_000_000_000;

/// Writes the configurations of one world.
pub(super) struct Provisioner<'a> {
    scenario: &'a Scenario,
    /// One for each path.
    secrets: Vec<PoolSecret>,
}

impl<'a> Provisioner<'a> {
    pub(super) fn new(scenario: &'a Scenario, first_stream: usize) -> Self {
        let mut rng = scenario.seed_for("secrets", first_stream).rng();
        let secret = |_| PoolSecret::from_bytes(random_bytes(&mut rng));
        Self { scenario, secrets: scenario.paths.iter().map(secret).collect() }
    }

    pub(super) fn relay(&self, path: usize) -> RelayConfig {
        RelayConfig {
            revoked: Vec::new(),
            secrets: vec![self.secrets[path].clone()],
            max_connections: self.scenario.stream_count(),
            max_rate: None,
            recode: self.scenario.transport.recode(),
        }
    }

    /// The configurations of a stream's sender and receiver, which are `hosts` on `network`.
    pub(super) fn ends(
        &self,
        stream: usize,
        network: &Network,
        hosts: [usize; 2],
    ) -> [ConnectionConfig; 2] {
        let scenario = self.scenario;
        let mut rng = scenario.seed_for("keys", stream).rng();
        let keys = [(); 2].map(|()| PrivateKey::from_bytes(random_bytes(&mut rng)));
        let has_direct_path = scenario.paths.iter().any(|path| path.listener().is_some());
        End::BOTH.map(|end| {
            let paths = scenario.paths.iter().enumerate().map(|(path, keys)| {
                let route = match keys.listener() {
                    None => self.through_relays(stream, path, end, network),
                    Some(listener) if listener == end => Route::Listen,
                    Some(other) => {
                        Route::Connect(network.first_address(hosts[other as usize], path))
                    }
                };
                let mut config = transport::path_config(scenario, stream, path, end, route);
                if let Some(mbit) = scenario.paths[path].stated_mbit {
                    config.rate = Rate((mbit[end as usize] * 1e6) as u64);
                }
                config
            });
            let claim = scenario.clock(end).claimed_error_ms;
            ConnectionConfig {
                id: scenario.connection_id(stream),
                key: keys[end as usize].clone(),
                peers: vec![keys[1 - end as usize].public().into()],
                handover: None,
                role: transport::role(end),
                generation: OWN_GENERATION,
                clock_error: claim.map(|ms| TimeDelta::from_nanos(time::millis(ms))),
                keep_alive: if has_direct_path { DIRECT_KEEP_ALIVE } else { DEFAULT_KEEP_ALIVE },
                importance: 0,
                paths: paths.collect(),
            }
        })
    }

    fn through_relays(&self, stream: usize, path: usize, end: End, network: &Network) -> Route {
        let pool = network.pool(path).iter().enumerate().map(|(relay, &address)| RelayAddress {
            name: format!("{}-{relay}", self.scenario.paths[path].name),
            address,
        });
        let claims = TokenClaims {
            connection: self.scenario.connection_id(stream),
            console: Default::default(),
            role: transport::role(end),
            rate: transport::rate(self.scenario, stream, path, end),
            expires: UNIX_START + TOKEN_LIFE_S,
            drive: None,
        };
        Route::Relays { pool: pool.collect(), token: self.secrets[path].issue(claims) }
    }
}
