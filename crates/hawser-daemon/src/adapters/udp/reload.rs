//! Bringing a running gateway into line with new settings, touching only the streams that differ.

use std::collections::{HashMap, HashSet};
use std::net::{SocketAddr, UdpSocket};

use hawser::Error;
use hawser::config::{EndpointSettings, PathSocket, StreamSettings};
use hawser::runtime::open_socket;
use hawser_proto::Role;

use super::{Gateway, cannot_open};
use crate::log::Changes;

impl Gateway {
    /// Starts, stops and reroutes streams until they are those of `settings`. It waits for the
    /// streams that stop, as [`shutdown`](Self::shutdown) does. After an error the old streams run.
    pub fn reload(&mut self, settings: &EndpointSettings) -> Result<Changes, Error> {
        if settings.threads != self.threads {
            return Err(Error::NeedsRestart("threads"));
        }
        if settings.metrics != self.metrics {
            return Err(Error::NeedsRestart("metrics"));
        }
        let old = self.engine.control.running();
        try_sockets(&old, &settings.streams)?;
        self.change_to(&settings.streams).inspect_err(|_| {
            // A failure that the trial could not detect, such as running out of descriptors. If the
            // rollback also fails, the first error is still the one to report.
            self.change_to(&Vec::from_iter(old.into_values())).ok();
        })
    }

    fn change_to(&self, wanted: &[StreamSettings]) -> Result<Changes, Error> {
        let control = &self.engine.control;
        let rerouted = control.reroute_all(wanted)?;
        // Those that stop go first, as those that start may need their ports and ids.
        let by_name: HashMap<_, _> = wanted.iter().map(|stream| (&stream.name, stream)).collect();
        let stopped = control.retain(|stream| by_name.get(&stream.name) == Some(&stream));
        let running = control.running();
        let mut started = 0;
        for stream in wanted.iter().filter(|stream| !running.contains_key(&stream.name)) {
            self.add(stream.clone())?;
            started += 1;
        }
        Ok(Changes { started, stopped, rerouted })
    }
}

/// Opens and closes each socket that is new, so that a port that is taken or an interface that is
/// misspelt is found before any stream has been touched.
fn try_sockets(
    old: &HashMap<String, StreamSettings>,
    wanted: &[StreamSettings],
) -> Result<(), Error> {
    let listening = old.values().flat_map(|stream| &stream.sockets).map(|socket| socket.bind);
    let ours = listening.chain(old.values().filter_map(ingress));
    let ours: HashSet<_> = ours.map(|address| address.port()).collect();
    // A port that is ours will have been given up by then, so only its address can be tried.
    let trial = |address: SocketAddr| match address.port() {
        port if ours.contains(&port) => SocketAddr::new(address.ip(), 0),
        _ => address,
    };
    let mut tried: HashSet<_> = old.values().flat_map(|stream| &stream.sockets).collect();
    for stream in wanted.iter().filter(|&stream| old.get(&stream.name) != Some(stream)) {
        stream.validate()?;
        stream.gateway.ok_or_else(|| Error::NoGateway(stream.name.clone()))?;
        if let Some(address) = ingress(stream) {
            UdpSocket::bind(trial(address)).map_err(|cause| cannot_open(stream, address, cause))?;
        }
        for path in stream.sockets.iter().filter(|&path| tried.insert(path)) {
            open_socket(&stream.name, &PathSocket { bind: trial(path.bind), ..path.clone() })?;
        }
    }
    Ok(())
}

/// Where a sender takes its application's datagrams in.
fn ingress(stream: &StreamSettings) -> Option<SocketAddr> {
    stream.gateway.filter(|_| stream.role == Role::Sender).map(|gateway| gateway.address)
}
