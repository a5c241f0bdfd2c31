//! A thread that several connections share, and what its work costs.

use serde::{Deserialize, Serialize};

use super::{End, Scenario};
use crate::time::{self, Nanos};

/// The threads at one end. The default costs are about those of a server core in
/// `docs/performance.md`.
#[derive(Clone, Copy, Debug, PartialEq, Serialize, Deserialize)]
#[serde(default, deny_unknown_fields)]
pub struct ThreadKeys {
    /// So many consecutive main streams have this end on one thread.
    pub connections: usize,
    /// The time to read a datagram or a message from a socket, even if it is then dropped.
    pub read_us: f64,
    /// The time for a connection to take in a datagram, or to be polled.
    pub packet_us: f64,
    /// The time to write and send a datagram.
    pub send_us: f64,
    /// The time to seal a message that is sent, or to hand over one that was received.
    pub message_us: f64,
    /// The time for each batch of one connection's messages, read or handed over. A thread that is
    /// always busy can then still take more, in longer turns.
    pub batch_us: f64,
    /// The time for each unit of the protocol's counted work, which is mostly decoding.
    pub work_ns: f64,
    /// The size of each receive buffer.
    pub socket_kib: usize,
    /// Times in which another program has the core.
    pub preempted: Option<Preempted>,
}

/// The last `for_ms` of every `every_ms`.
#[derive(Clone, Copy, Debug, PartialEq, Serialize, Deserialize)]
#[serde(deny_unknown_fields)]
#[expect(missing_docs, reason = "the type describes them")]
pub struct Preempted {
    pub for_ms: f64,
    pub every_ms: f64,
    /// It strikes between turns, as a signal that interrupts the poll. The first turn after it finds no socket readable.
    #[serde(default)]
    pub interrupts: bool,
}

impl Default for ThreadKeys {
    fn default() -> Self {
        Self {
            connections: 1,
            read_us: 0.8,
            packet_us: 0.6,
            send_us: 2.0,
            message_us: 2.0,
            batch_us: 0.0,
            work_ns: 1.0,
            socket_kib: 4096,
            preempted: None,
        }
    }
}

impl ThreadKeys {
    /// The same thread on a core that is so many `times` slower. A batch is the application's work, and takes as long as before.
    pub fn slowed(self, times: f64) -> Self {
        Self {
            read_us: self.read_us * times,
            packet_us: self.packet_us * times,
            send_us: self.send_us * times,
            message_us: self.message_us * times,
            work_ns: self.work_ns * times,
            ..self
        }
    }
}

impl Preempted {
    /// How long a thread that wants to run at `elapsed` must wait.
    pub(crate) fn wait(self, elapsed: Nanos) -> Nanos {
        let period = time::millis(self.every_ms);
        let rest = period - elapsed % period;
        if rest <= time::millis(self.for_ms) { rest } else { 0 }
    }
}

impl Scenario {
    /// The threads at one end, if its processor time is simulated.
    pub fn thread(&self, end: End) -> Option<ThreadKeys> {
        match end {
            End::Sender => self.sender_thread,
            End::Receiver => self.receiver_thread,
        }
    }
}
