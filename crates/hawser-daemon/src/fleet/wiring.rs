//! Checks that no stream delivers to a port from which another stream sends, or to which another host delivers another.
//!
//! Two bases that are too close would otherwise make one crane's status another's commands. A file that
//! is written by hand may chain two streams on purpose, but an inventory cannot mean that.

use std::collections::HashMap;
use std::sync::Arc;

use hawser::Direction;
use hawser::config::{ConfigError, GatewaySettings, PeerSettings, TwoWayEnd, overlap};

/// The gateways of some hosts.
#[derive(Default)]
pub struct Wiring {
    /// By port.
    inputs: HashMap<u16, Vec<Gateway>>,
    outputs: Vec<Gateway>,
}

struct Gateway {
    file: Arc<str>,
    /// Such as "`video` of crane-0017".
    stream: String,
    settings: GatewaySettings,
}

impl Wiring {
    pub fn add(&mut self, file: &str, peers: &[PeerSettings]) {
        let file = Arc::<str>::from(file);
        for (peer, stream) in peers.iter().flat_map(|it| it.streams.iter().map(move |s| (it, s))) {
            let Some(settings) = stream.gateway else { continue };
            let addresses = [settings.address].into_iter().chain(stream.rtcp_address());
            for address in addresses.filter(|it| it.port() != 0) {
                let name = format!("`{}` of {}", stream.name, peer.name);
                let settings = GatewaySettings { address, ..settings };
                let gateway = Gateway { file: file.clone(), stream: name, settings };
                if stream.listens_at().is_some() {
                    self.inputs.entry(address.port()).or_default().push(gateway);
                } else if stream.direction == Direction::Receive
                    && settings.two_way != Some(TwoWayEnd::Clients)
                {
                    self.outputs.push(gateway);
                }
            }
        }
    }

    pub fn join(&mut self, other: Self) {
        for (port, inputs) in other.inputs {
            self.inputs.entry(port).or_default().extend(inputs);
        }
        self.outputs.extend(other.outputs);
    }

    /// An inventory does not say which addresses a host has. So any address but loopback may be any host's.
    pub fn check(&self) -> Result<(), ConfigError> {
        for output in &self.outputs {
            let is_reached = |input: &&Gateway| {
                overlap(input.settings.address, output.settings.address)
                    && (input.file == output.file || !output.stays_on_its_host())
            };
            if let Some(input) = self
                .inputs
                .get(&output.settings.address.port())
                .into_iter()
                .flatten()
                .find(is_reached)
            {
                let message = format!(
                    "in the {} that it gives, {} delivers to {}, and {} would send that on; move the \
                     streams' ports further apart",
                    output.file, output.stream, output.settings.address, input.stream
                );
                return Err(ConfigError::new("stream", message));
            }
        }
        self.check_shared_outputs()
    }

    /// A file's own check does this for one host. A standby delivers the same stream, and a server takes any client.
    fn check_shared_outputs(&self) -> Result<(), ConfigError> {
        let mut by_address = HashMap::<_, Vec<&Gateway>>::new();
        let is_shared = |it: &&Gateway| it.settings.two_way.is_none() && !it.stays_on_its_host();
        for output in self.outputs.iter().filter(is_shared) {
            let GatewaySettings { address, framed, frame_id, .. } = output.settings;
            let is_confused = |other: &&&Gateway| {
                let has_own_id =
                    framed && other.settings.framed && frame_id != other.settings.frame_id;
                other.stream != output.stream && !has_own_id
            };
            let others = by_address.entry(address).or_default();
            if let Some(other) = others.iter().find(is_confused) {
                let message = format!(
                    "{} and {} would both be delivered to {address}; move the streams' ports further apart",
                    other.stream, output.stream
                );
                return Err(ConfigError::new("stream", message));
            }
            others.push(output);
        }
        Ok(())
    }
}

impl Gateway {
    fn stays_on_its_host(&self) -> bool {
        self.settings.address.ip().to_canonical().is_loopback()
    }
}
