//! What load is offered, and when.

use std::net::{Ipv4Addr, SocketAddr};
use std::num::NonZeroUsize;

use hawser_proto::testing::SYMBOL_OVERHEAD;
use hawser_proto::{ConnectionId, Group};
use serde::{Deserialize, Serialize};

use hawser_sim::time::{self, MILLI, Nanos, SECOND};

/// The size of the symbol for a 1,200-byte message.
pub const SYMBOL_LEN: usize = 1200 + SYMBOL_OVERHEAD;
/// The loss rate of each receiver's hop.
pub const LOSS: f64 = 0.05;
/// The recoded packets that a sender asks for, for each packet that is lost.
pub const RECODING_RATIO: u8 = 3;
/// What a 60 ms deadline leaves on a 25 ms path.
const HORIZON: Nanos = 33 * MILLI;
/// Time for the receivers to measure their loss, and for the relay's windows to fill.
const WARM_UP: Nanos = SECOND;
/// How long the relay has to recover after a surge, and then how long it is measured.
const GRACE: Nanos = 500 * MILLI;
const RECOVERY: Nanos = 500 * MILLI;

/// What the operator asks for.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct Options {
    /// Streams, each with its own destination.
    pub streams: usize,
    /// Packets a second into the relay, over all streams.
    pub pps: f64,
    /// The packets in each combination. The default is the last 33 ms of them, or 64 with
    /// `recode_all`.
    pub window: Option<u16>,
    /// Every packet out is a fresh dense combination of the window.
    pub recode_all: bool,
    /// How long to measure for.
    pub seconds: f64,
    /// Packets come one at a time, and not in frames.
    pub unbatched: bool,
    /// The relay's threads, if not its default.
    pub threads: Option<NonZeroUsize>,
    /// Afterwards, offer this many packets a second for as long again, and then `pps` once more.
    pub surge: Option<f64>,
    /// The relay is killed when the surge begins, and started again when it ends.
    pub restart: bool,
}

/// A period of the run at one rate.
#[derive(Clone, Copy)]
pub struct Stage {
    pub end: Nanos,
    pub pps: f64,
}

impl Stage {
    /// The indices of the stages that are reported.
    pub const STEADY: usize = 1;
    pub const SURGE: usize = 2;
    pub const RECOVERY: usize = 4;
    pub const COUNT: usize = 5;
}

impl Options {
    pub(super) fn window(&self) -> u16 {
        self.window.unwrap_or(64)
    }

    /// How long the senders ask the relay to hold a packet for.
    pub(super) fn horizon(&self) -> Nanos {
        let span = |window| time::seconds(f64::from(window) * self.streams as f64 / self.pps);
        // With `recode_all` the window must always be full, even when packets come unevenly.
        if self.recode_all { 4 * span(self.window()) } else { self.window.map_or(HORIZON, span) }
    }

    pub(super) fn stages(&self, start: Nanos) -> Vec<Stage> {
        let length = time::seconds(self.seconds);
        let mut stages = vec![(WARM_UP, self.pps), (length, self.pps)];
        if let Some(surge) = self.surge {
            stages.extend([(length, surge), (GRACE, self.pps), (RECOVERY, self.pps)]);
        }
        let mut end = start;
        let stage = |(length, pps)| {
            end += length;
            Stage { end, pps }
        };
        stages.into_iter().map(stage).collect()
    }
}

/// One load process's part: the streams whose numbers leave `place` when divided by `shares`.
#[derive(Serialize, Deserialize)]
pub struct Share {
    pub options: Options,
    pub relay: SocketAddr,
    pub secret: [u8; 32],
    pub place: usize,
    pub shares: usize,
}

impl Share {
    /// The streams fill as few groups as they can, but each load process has the same number of them.
    pub fn groups(&self) -> usize {
        self.options.streams.div_ceil(Group::SIZE as usize).next_multiple_of(self.shares)
    }

    /// The streams are dealt to the groups in turn.
    pub fn connection(&self, stream: usize) -> ConnectionId {
        let (group, member) = (stream % self.groups(), stream / self.groups());
        ConnectionId(group as u32 * Group::SIZE + member as u32)
    }

    /// The number of a connection's stream.
    pub fn stream(&self, id: ConnectionId) -> usize {
        (id.0 % Group::SIZE) as usize * self.groups() + id.group().0 as usize
    }
}

/// A stream's own destination. All of 127/8 is loopback, so one socket can stand for many hosts.
pub fn destination(stream: u32) -> Ipv4Addr {
    Ipv4Addr::from_bits(Ipv4Addr::new(127, 64, 0, 0).to_bits() + stream)
}
