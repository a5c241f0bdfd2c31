//! The processes of a scene.

use std::net::SocketAddr;
use std::ops::RangeInclusive;

use hawser_proto::{
    Alarm, ConnectionEvent, Epoch, Receiver, Relay, RelayConfig, Role, Sender, StreamConfig,
};

use super::ledger::Place;
use super::liar::Liar;
use super::net::{Clock, Datagram, Nanos, Wire};

/// A console or a crane. Change what is public, then [start](super::Harbour::start) it.
pub struct End {
    pub role: Role,
    pub config: StreamConfig,
    pub clock: Clock,
    pub traffic: Traffic,
    /// One for each path.
    pub ports: Vec<Port>,
    pub process: Process,
    pub notices: Vec<(Nanos, ConnectionEvent)>,
    pub(super) place: Option<Place>,
    pub(super) wake_at: Nanos,
}

pub enum Process {
    Stopped,
    Sender(Box<Sender>),
    Receiver(Box<Receiver>),
}

/// An end's address on one path, and its hop.
pub struct Port {
    pub address: SocketAddr,
    pub out: Wire,
    pub back: Wire,
}

/// Messages at uneven times.
#[derive(Clone)]
pub struct Traffic {
    pub per_second: u64,
    pub lengths: RangeInclusive<usize>,
}

impl End {
    pub fn sender(&mut self) -> &mut Sender {
        let Process::Sender(sender) = &mut self.process else { panic!("no sender is running") };
        sender
    }

    pub fn epochs(&self) -> Vec<Epoch> {
        let begun = |(_, notice): &(_, ConnectionEvent)| match notice {
            ConnectionEvent::NewEpoch(epoch) => Some(*epoch),
            _ => None,
        };
        self.notices.iter().filter_map(begun).collect()
    }

    pub fn alarms(&self) -> Vec<Alarm> {
        let raised = |(_, notice): &(_, ConnectionEvent)| match notice {
            ConnectionEvent::Alarm(alarm) => Some(*alarm),
            _ => None,
        };
        self.notices.iter().filter_map(raised).collect()
    }
}

/// A relay's machine.
pub struct Station {
    pub path: usize,
    pub address: SocketAddr,
    pub config: RelayConfig,
    pub clock: Clock,
    pub relay: Option<Relay>,
    /// While the relay is paused, what is waiting in its socket.
    pub socket: Option<Vec<(Nanos, Datagram)>>,
    pub liar: Option<Liar>,
    /// When it sent a stream's data on, and how many bytes.
    pub carried: Vec<(Nanos, usize, usize)>,
}

impl Station {
    /// The datagrams that a large receive buffer holds.
    pub const SOCKET: usize = 8_192;

    pub fn relay(&mut self) -> &mut Relay {
        self.relay.as_mut().expect("the relay is running")
    }

    /// The streams whose data it has sent on since then.
    pub fn streams_since(&self, since: Nanos) -> Vec<usize> {
        let recent = self.carried.iter().rev().take_while(|(at, ..)| *at >= since);
        let streams = recent.map(|&(_, stream, _)| stream);
        streams.collect::<std::collections::BTreeSet<_>>().into_iter().collect()
    }
}
