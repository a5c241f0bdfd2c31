//! Fuzzes the configuration parser, and starts the protocol from each file that it accepts.

use hawser::config::{
    Direction, EndpointFile, Isolated, PeerSettings, RelayFile, Settings, StreamSettings,
    from_toml, to_toml,
};
use hawser_proto::{Outbox, RecvConfig, Relay, SendConfig, WallOffset};
use hawser_worker::testing::TestEnd;

use crate::fixture::START;

const HOST: Isolated = Isolated { unix_seconds: 1_800_000_000 };

/// Any text gives settings or a printable error. A valid file is still valid after it is written
/// out again, and the protocol starts from it.
pub fn config(input: &[u8]) {
    let text = String::from_utf8_lossy(input);
    let (warnings, again) = match Settings::parse(&text, &HOST) {
        Err(error) => return assert!(!error.to_string().is_empty()),
        Ok(Settings::Relay(relay)) => {
            Relay::new(relay.config, [0; 32], WallOffset(0)).sweep(START);
            (relay.warnings, from_toml::<RelayFile>(&text).and_then(|file| to_toml(&file)))
        }
        Ok(Settings::Endpoint(endpoint)) => {
            _ = endpoint.require_gateways();
            endpoint.peers.into_iter().for_each(start);
            (endpoint.warnings, from_toml::<EndpointFile>(&text).and_then(|file| to_toml(&file)))
        }
    };
    assert!(warnings.iter().all(|warning| !warning.to_string().is_empty()));
    Settings::parse(&again.expect("it was read"), &HOST).expect("it was good");
}

fn start(PeerSettings { config, streams, .. }: PeerSettings) {
    let mut connection = TestEnd::new(config, [0; 32], START);
    for StreamSettings { name, direction, deadline, priority, redundancy, delivery, .. } in streams
    {
        let added = match direction {
            Direction::Send => {
                connection.add_sender(START, SendConfig { name, deadline, priority, redundancy })
            }
            Direction::Receive => {
                connection.add_receiver(START, RecvConfig { name, deadline, delivery })
            }
        };
        added.expect("the file's streams were checked");
    }
    connection.poll_transmit(START, &mut Outbox::default());
}
