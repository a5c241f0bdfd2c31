//! Checks that no stream delivers to a port from which another stream sends.
//!
//! Two bases that are too close would otherwise make one crane's status another's commands. A file that
//! is written by hand may chain two streams on purpose, but an inventory cannot mean that.

use std::collections::HashMap;
use std::net::SocketAddr;

use hawser::Direction;
use hawser::config::{ConfigError, PeerSettings, TwoWayEnd, overlap};

/// The gateways of some hosts.
#[derive(Default)]
pub struct Wiring {
    /// By port.
    inputs: HashMap<u16, Vec<Gateway>>,
    outputs: Vec<Gateway>,
}

struct Gateway {
    address: SocketAddr,
    file: String,
    /// Such as "`video` of crane-0017".
    stream: String,
}

impl Wiring {
    pub fn add(&mut self, file: &str, peers: &[PeerSettings]) {
        for (peer, stream) in peers.iter().flat_map(|it| it.streams.iter().map(move |s| (it, s))) {
            let Some(settings) = stream.gateway else { continue };
            let (address, name) = (settings.address, format!("`{}` of {}", stream.name, peer.name));
            let gateway = Gateway { address, file: file.to_owned(), stream: name };
            if stream.listens_at().is_some() {
                self.inputs.entry(address.port()).or_default().push(gateway);
            } else if stream.direction == Direction::Receive
                && settings.two_way != Some(TwoWayEnd::Clients)
            {
                self.outputs.push(gateway);
            }
        }
    }

    /// An inventory does not say which addresses a host has. So any address but loopback may be any host's.
    pub fn check(&self) -> Result<(), ConfigError> {
        for output in &self.outputs {
            let is_reached = |input: &&Gateway| {
                let stays_on_its_host = output.address.ip().to_canonical().is_loopback();
                overlap(input.address, output.address)
                    && (input.file == output.file || !stays_on_its_host)
            };
            if let Some(input) =
                self.inputs.get(&output.address.port()).into_iter().flatten().find(is_reached)
            {
                let message = format!(
                    "in the {} that it gives, {} delivers to {}, and {} would send that on; move the \
                     streams' ports further apart",
                    output.file, output.stream, output.address, input.stream
                );
                return Err(ConfigError::new("stream", message));
            }
        }
        Ok(())
    }
}
