//! What a test starts from: a scenario's paths, and the few things that a scenario cannot say.

use std::ops::RangeInclusive;

use hawser_proto::Recode;
use hawser_sim::scenario::{
    Action, Also, Direction, End, Fault, Hop, HopKeys, Path, Priority, Scenario,
};
use hawser_sim::time::as_seconds;

use super::{Nanos, Rig};

pub const FIBRE: usize = 0;
pub const FIVE_G: usize = 1;
pub const MICROWAVE: usize = 2;

/// The customer's three paths, at the worst of their everyday losses. The rig sends its own traffic.
const KESTREL: &str = r#"
about = "A test."
seed = 0
seconds = 100_000
deadline_ms = 60
streams = [{ count = 1, traffic = "steady", pps = 2000, bytes = 1200 }]

[[paths]]
name = "fibre"
rate_mbit = 45
queue_ms = 20
near = { delay_ms = 2 }
far = { delay_ms = 6, loss = 0.0001 }

[[paths]]
name = "5g"
rate_mbit = 40
queue_ms = 20
near = { delay_ms = 5 }
far = { delay_ms = 20, jitter_ms = 2, loss = 0.05, burst_packets = 20, burst_shape = "fixed" }

[[paths]]
name = "microwave"
rate_mbit = 30
queue_ms = 20
near = { delay_ms = 10 }
far = { delay_ms = 30, jitter_ms = 1, loss = 0.1, burst_packets = 20, burst_shape = "fixed" }
"#;

pub struct Setup {
    pub scenario: Scenario,
    pub traffic: Traffic,
    /// For each path, the MTUs of its near and far hops. Each end is told only its own.
    pub mtus: [[u16; 2]; 8],
    pub recode: Recode,
}

/// Messages at uneven times.
#[derive(Clone)]
pub struct Traffic {
    pub per_second: u64,
    pub lengths: RangeInclusive<usize>,
}

/// How the ends of a path reach each other.
#[derive(Clone, Copy, Debug)]
pub enum Via {
    Relays(usize),
    Direct { listener: End },
}

impl Setup {
    /// One console, on the customer's paths.
    pub fn kestrel(seed: u64) -> Self {
        Self {
            scenario: Scenario { seed, ..KESTREL.parse().unwrap() },
            traffic: Traffic { per_second: 2_000, lengths: 1_200..=1_200 },
            mtus: [[1_400; 2]; 8],
            recode: Recode::Fitted,
        }
    }

    /// Each radio's `lossy` hop takes 3 ms, and loses 5% in fades of 10 ms.
    pub fn edge(seed: u64, lossy: Hop) -> Self {
        let mut setup = Self::kestrel(seed).fading(0.05, 10.0);
        setup.scenario.paths[FIBRE].far.loss = Some(0.0);
        for (path, delay_ms) in setup.scenario.paths[FIVE_G..].iter_mut().zip([22.0, 37.0]) {
            (path.near.delay_ms, path.far.delay_ms) = (Some(delay_ms), Some(3.0));
        }
        setup.each_path(|path| {
            if lossy == Hop::Near {
                std::mem::swap(&mut path.near, &mut path.far);
            }
        })
    }

    /// The fibre alone, with no loss, so that only the protocol can cause a miss.
    pub fn one_clean_path(seed: u64) -> Self {
        let mut setup = Self::kestrel(seed).losing(0.0);
        setup.scenario.paths.truncate(1);
        setup
    }

    /// No path loses more than this.
    pub fn losing(self, most: f64) -> Self {
        self.each_path(|path| path.far.loss = path.far.loss.map(|loss| loss.min(most)))
    }

    /// Every path loses `loss` in fades of this mean length.
    pub fn fading(self, loss: f64, fade_ms: f64) -> Self {
        let set = HopKeys { loss: Some(loss), burst_ms: Some(fade_ms), ..HopKeys::default() };
        self.each_path(|path| path.far = HopKeys { burst_shape: None, ..path.far.degraded(&set) })
    }

    pub fn each_path(mut self, change: impl FnMut(&mut Path)) -> Self {
        self.scenario.paths.iter_mut().for_each(change);
        self
    }

    pub fn ipv6(self, ipv6: bool) -> Self {
        self.each_path(|path| path.ipv6 = ipv6)
    }

    pub fn streams(mut self, streams: usize, per_second: u64) -> Self {
        (self.scenario.streams[0].count, self.traffic.per_second) = (streams, per_second);
        self
    }

    /// Adds a stream to each connection.
    pub fn also(mut self, direction: Direction, priority: Priority) -> Self {
        let group = &mut self.scenario.streams[0];
        let (name, traffic) = (format!("also-{}", group.also.len()), group.traffic);
        let expect = Default::default();
        group.also.push(Also { name, direction, priority, deadline_ms: None, traffic, expect });
        self
    }

    /// Every path goes this way.
    pub fn all_via(self, via: Via) -> Self {
        (0..self.scenario.paths.len()).fold(self, |setup, path| setup.via(path, via))
    }

    pub fn via(mut self, path: usize, via: Via) -> Self {
        let path = &mut self.scenario.paths[path];
        (path.relays, path.sender_listens) = match via {
            Via::Relays(relays) => (relays, false),
            Via::Direct { listener } => (0, listener == End::Sender),
        };
        self
    }

    /// From the time `at` on, one hop of the first path takes so much longer towards the crane.
    pub fn slowing(mut self, hop: Hop, at: Nanos, by_ms: f64) -> Self {
        let path = &self.scenario.paths[0];
        let back_delay_ms = path.hop(hop).delay_ms;
        let delay_ms = back_delay_ms.map(|ms| ms + by_ms);
        let set = HopKeys { delay_ms, back_delay_ms, ..HopKeys::default() };
        let action = Action::Degrade { path: path.name.clone(), hop, set };
        self.scenario.faults.push(Fault {
            action,
            at_s: as_seconds(at),
            for_s: None,
            every_s: None,
        });
        self
    }

    /// Builds the rig with nothing running, so that a test can change its hosts.
    pub fn build(self) -> Rig {
        Rig::new(self)
    }

    /// Builds the rig, and plays it until every stream is flowing.
    pub fn open(self) -> Rig {
        self.build().open()
    }
}
