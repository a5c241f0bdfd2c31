//! The configuration files that an operator would write for a scenario's endpoints and relays.
//!
//! Keys come from the scenario's seed, so that all hosts agree on them. They protect nothing.

use std::net::{Ipv4Addr, SocketAddr, SocketAddrV4};
use std::num::NonZeroUsize;

use anyhow::Result;
use hawser::config::{
    EndpointFile, PathEntry, RecodeEntry, RelayEntry, RelayFile, Secret, StreamEntry, text, to_toml,
};
use hawser_proto::{PoolSecret, PrivateKey, Recode, Route, StreamId, TimeDelta, TokenClaims};

use super::emulator::UserStream;
use super::proxy::Proxy;
use hawser_sim::scenario::{Direction, End, Scenario};
use hawser_sim::transport::{self, role};

/// Any free port, so that a run leaves the usual one to a real service on the same machine.
const METRICS: Option<SocketAddr> = Some(SocketAddr::V4(SocketAddrV4::new(Ipv4Addr::LOCALHOST, 0)));

/// Writes the files for a scenario.
pub struct ConfigWriter<'a>(pub &'a Scenario);

impl ConfigWriter<'_> {
    /// The file of a relay of `path`.
    pub fn relay(&self, path: usize, listen: SocketAddr, threads: NonZeroUsize) -> Result<String> {
        let mut file = RelayFile::new(listen, vec![Secret::Inline(self.pool_secret(path))]);
        file.threads = Some(threads);
        file.metrics = METRICS;
        file.recode = (self.0.transport.recode() == Recode::Off).then_some(RecodeEntry::Off);
        Ok(to_toml(&file)?)
    }

    /// The file of an endpoint that holds this end of some streams, each with its gateway's address.
    pub fn endpoint(
        &self,
        end: End,
        streams: &[(usize, SocketAddr)],
        home: Ipv4Addr,
        proxy: &Proxy,
        threads: NonZeroUsize,
    ) -> Result<String> {
        let streams = streams.iter().map(|&(stream, gateway)| {
            let paths =
                (0..self.0.paths.len()).map(|path| self.path(stream, path, [end; 2], home, proxy));
            StreamEntry {
                gateway: Some(gateway),
                paths: paths.collect(),
                ..self.stream(stream, end)
            }
        });
        let (threads, streams) = (Some(threads), streams.collect());
        Ok(to_toml(&EndpointFile {
            threads,
            metrics: METRICS,
            streams,
            ..EndpointFile::default()
        })?)
    }

    /// The file of the endpoint that has all the user's streams at one `side`. A side is named
    /// after the end that a forward stream has there.
    pub fn emulator_endpoint(
        &self,
        side: End,
        user_streams: &[UserStream],
        home: Ipv4Addr,
        proxy: &Proxy,
    ) -> Result<String> {
        let streams = user_streams.iter().enumerate().map(|(stream, user_stream)| {
            let sends = (side == End::Sender) == (user_stream.direction == Direction::Forward);
            let (end, gateway) = if sends {
                (End::Sender, user_stream.entry)
            } else {
                (End::Receiver, user_stream.exit)
            };
            let path = |path| self.path(stream, path, [side, end], home, proxy);
            StreamEntry {
                name: user_stream.name.clone(),
                gateway: Some(gateway),
                framed: false,
                paths: (0..self.0.paths.len()).map(path).collect(),
                ..self.stream(stream, end)
            }
        });
        Ok(to_toml(&EndpointFile { streams: streams.collect(), ..EndpointFile::default() })?)
    }

    /// A stream is named by its number.
    fn stream(&self, stream: usize, end: End) -> StreamEntry {
        let key = |role| PrivateKey::from_bytes(self.random(&format!("{role:?} key"), stream));
        let (name, role) = (stream.to_string(), role(end));
        let (own, peer) = (Secret::Inline(key(role)), key(role.peer()).public());
        let mut entry = StreamEntry::new(&name, role, stream as u32, own, peer);
        entry.deadline = Some(TimeDelta::from_nanos(self.0.deadline()));
        let transport::Options { policy, budget, target_miss, .. } = self.0.transport;
        match end {
            End::Sender => StreamEntry { policy, budget, target_miss, ..entry },
            End::Receiver => StreamEntry { framed: true, ..entry },
        }
    }

    /// `side` and `end` differ if the stream runs in the backward direction.
    fn path(
        &self,
        stream: usize,
        path: usize,
        [side, end]: [End; 2],
        home: Ipv4Addr,
        proxy: &Proxy,
    ) -> PathEntry {
        // The route is set below, in the file's own form.
        let mut told = transport::path_config(self.0, stream, path, side, Route::Listen);
        if side != end {
            std::mem::swap(&mut told.min_delay, &mut told.min_delay_back);
        }
        let (id, rate) = (StreamId(stream as u32), told.rate);
        let claims = TokenClaims { stream: id, role: role(end), rate, expires: u32::MAX.into() };
        let relays = (0..self.0.paths[path].relays).map(|relay| RelayEntry {
            name: Some(format!("relay-{relay}")),
            address: proxy.address(stream, path, relay).to_string(),
        });
        PathEntry {
            mtu: Some(told.mtu),
            min_delay: Some(told.min_delay),
            min_delay_back: Some(told.min_delay_back),
            relays: Some(relays.collect()),
            token: Some(Secret::Inline(self.pool_secret(path).issue(claims))),
            bind: Some(home.into()),
            ..PathEntry::new(&self.path_name(path), rate)
        }
    }

    /// A scenario allows names that a configuration does not. If it has one, its paths are numbered.
    fn path_name(&self, path: usize) -> String {
        let paths = &self.0.paths;
        let usable = paths.iter().all(|path| text::check_name(&path.name).is_ok());
        if usable { paths[path].name.clone() } else { format!("path-{path}") }
    }

    fn pool_secret(&self, path: usize) -> PoolSecret {
        PoolSecret::from_bytes(self.random("pool secret", path))
    }

    fn random(&self, name: &str, number: usize) -> [u8; 32] {
        let mut bytes = [0; 32];
        self.0.seed_for(name, number).rng().fill(&mut bytes);
        bytes
    }
}
