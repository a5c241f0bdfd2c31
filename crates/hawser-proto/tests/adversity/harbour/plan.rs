//! Setting a scene.

use std::net::{IpAddr, Ipv4Addr, Ipv6Addr, SocketAddr};

use fastrand::Rng;
use hawser_proto::{
    PathConfig, PoolSecret, PrivateKey, Rate, Recode, RelayAddress, RelayConfig, Role, Route,
    StreamConfig, StreamId, TimeDelta, TokenClaims,
};

use super::net::{Clock, OPENING, Wire};
use super::{End, Harbour, Port, Process, Station, Traffic};

pub const FIBRE: usize = 0;
pub const FIVE_G: usize = 1;
pub const MICROWAVE: usize = 2;

pub struct Plan {
    pub seed: u64,
    pub streams: usize,
    pub traffic: Traffic,
    pub paths: Vec<Path>,
    pub ipv6: bool,
    pub recode: Recode,
}

#[derive(Clone)]
pub struct Path {
    /// The console's hop, and the crane's.
    pub near: Wire,
    pub far: Wire,
    pub via: Via,
}

#[derive(Clone, Copy, Debug)]
pub enum Via {
    Relays(usize),
    Direct { listener: Role },
}

impl Plan {
    /// One console, and the customer's three paths at the worst of their everyday losses.
    pub fn kestrel(seed: u64) -> Self {
        let path = |near_ms, far_ms, jitter_ms, loss, mbit| Path {
            near: Wire::new(near_ms, 0, 0.0, mbit),
            far: Wire::new(far_ms, jitter_ms, loss, mbit),
            via: Via::Relays(1),
        };
        Self {
            seed,
            streams: 1,
            traffic: Traffic { per_second: 2_000, lengths: 1_200..=1_200 },
            paths: vec![
                path(2, 6, 0, 0.0001, 45),
                path(5, 20, 2, 0.05, 40),
                path(10, 30, 1, 0.1, 30),
            ],
            ipv6: false,
            recode: Recode::Fitted,
        }
    }

    /// The fibre alone, with no loss: whatever is missed is the protocol's doing.
    pub fn one_clean_path(seed: u64) -> Self {
        let mut plan = Self::kestrel(seed).losing(0.0);
        plan.paths.truncate(1);
        plan
    }

    /// No path loses more than this.
    pub fn losing(mut self, most: f64) -> Self {
        self.paths.iter_mut().for_each(|path| path.far.loss = path.far.loss.min(most));
        self
    }

    pub fn streams(self, streams: usize, per_second: u64) -> Self {
        Self { streams, traffic: Traffic { per_second, ..self.traffic }, ..self }
    }

    pub fn via(mut self, path: usize, via: Via) -> Self {
        self.paths[path].via = via;
        self
    }

    /// Builds the scene, and plays it until every stream is flowing.
    pub fn open(self) -> Harbour {
        self.build().open()
    }

    /// Builds the scene with nothing running, so that a test can change its hosts.
    pub fn build(self) -> Harbour {
        let mut harbour = Harbour::empty(Rng::with_seed(self.seed));
        for (index, path) in self.paths.iter().enumerate() {
            let secret = PoolSecret::from_bytes(harbour.entropy());
            let Via::Relays(relays) = path.via else { continue };
            for _ in 0..relays {
                let secrets = vec![secret.clone()];
                let config = RelayConfig {
                    secrets,
                    max_streams: 1_000,
                    max_rate: None,
                    recode: self.recode,
                };
                let station = Station {
                    path: index,
                    address: self.address(0, harbour.stations.len(), 0),
                    config,
                    clock: Clock::random(&mut harbour.rng),
                    relay: None,
                    socket: None,
                    liar: None,
                    carried: Vec::new(),
                };
                harbour.stations.push(station);
            }
        }
        for stream in 0..self.streams {
            let keys = [(); 2].map(|()| PrivateKey::from_bytes(harbour.entropy()));
            for (side, role) in [Role::Sender, Role::Receiver].into_iter().enumerate() {
                let paths = (0..self.paths.len())
                    .map(|path| self.path_config(&harbour, stream, role, path));
                let config = StreamConfig {
                    id: StreamId(stream as u32),
                    key: keys[side].clone(),
                    peer: keys[1 - side].public(),
                    deadline: TimeDelta::from_millis(60),
                    generation: 0,
                    clock_error: None,
                    paths: paths.collect(),
                };
                let port = |(index, path): (usize, &Path)| {
                    let (wire, rng) = (path.hop_of(role), &mut harbour.rng);
                    let address = self.address(1, 2 * stream + side, index);
                    Port { address, out: wire.fork(rng), back: wire.fork(rng) }
                };
                let ports = self.paths.iter().enumerate().map(port).collect();
                harbour.add_end(role, config, ports, self.traffic.clone());
            }
        }
        harbour
    }

    fn path_config(
        &self,
        harbour: &Harbour,
        stream: usize,
        role: Role,
        index: usize,
    ) -> PathConfig {
        let path = &self.paths[index];
        let &Wire { rate, mtu, .. } = path.hop_of(role);
        let route = match path.via {
            Via::Relays(_) => harbour.route(index, terms(stream, role, rate)),
            Via::Direct { listener } if listener == role => Route::Listen,
            Via::Direct { listener } => Route::Connect(self.address(
                1,
                2 * stream + usize::from(listener == Role::Receiver),
                index,
            )),
        };
        let min_delay = TimeDelta::from_nanos(path.near.delay + path.far.delay);
        PathConfig { rate, mtu, min_delay, min_delay_back: min_delay, route }
    }

    fn address(&self, network: u8, host: usize, port: usize) -> SocketAddr {
        let ip: IpAddr = if self.ipv6 {
            Ipv6Addr::new(0xfd00, network.into(), 0, 0, 0, 0, 0, host as u16).into()
        } else {
            Ipv4Addr::new(10, network, (host >> 8) as u8, host as u8).into()
        };
        (ip, 7_000 + port as u16).into()
    }
}

impl Path {
    fn hop_of(&self, role: Role) -> &Wire {
        if role == Role::Sender { &self.near } else { &self.far }
    }
}

/// For a pass that is good for a year.
pub fn terms(stream: usize, role: Role, rate: Rate) -> TokenClaims {
    TokenClaims { stream: StreamId(stream as u32), role, rate, expires: OPENING + 365 * 86_400 }
}

impl Harbour {
    /// Through all of a path's relays, with a pass under the newest of their secrets.
    pub fn route(&self, path: usize, terms: TokenClaims) -> Route {
        let stations = || self.stations.iter().filter(|station| station.path == path);
        let listed =
            |it: &Station| RelayAddress { name: it.address.to_string(), address: it.address };
        let secret = stations().next().and_then(|it| it.config.secrets.last()).unwrap();
        Route::Relays { pool: stations().map(listed).collect(), pass: secret.issue(terms) }
    }

    /// Another machine with a copy of an end's configuration, not yet started.
    pub fn add_twin(&mut self, of: usize) -> usize {
        let (twin, rng) = (self.ends.len(), &mut self.rng);
        let End { role, config, ports, traffic, .. } = &self.ends[of];
        let port = |port: &Port| Port {
            address: (Ipv4Addr::new(10, 2, 0, twin as u8), port.address.port()).into(),
            out: port.out.fork(rng),
            back: port.back.fork(rng),
        };
        let (role, config, traffic) = (*role, config.clone(), traffic.clone());
        let ports = ports.iter().map(port).collect();
        self.add_end(role, config, ports, traffic);
        twin
    }

    fn add_end(&mut self, role: Role, config: StreamConfig, ports: Vec<Port>, traffic: Traffic) {
        self.ledgers
            .resize_with(self.ledgers.len().max(config.id.0 as usize + 1), Default::default);
        let (clock, process, notices) =
            (Clock::random(&mut self.rng), Process::Stopped, Vec::new());
        self.ends.push(End {
            role,
            config,
            clock,
            traffic,
            ports,
            process,
            notices,
            place: None,
            wake_at: 0,
        });
        for path in 0..self.ends[self.ends.len() - 1].ports.len() {
            self.plug_in(self.ends.len() - 1, path);
        }
    }
}
