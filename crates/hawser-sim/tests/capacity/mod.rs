//! Threads of a known capacity, so that a test can state its load as a share of that.
//!
//! What a crane costs changes with the protocol, and with the simulator's model of a core. So each thread is first measured,
//! and its core is then made slower or faster until the same number of cranes fills it as ever.

use std::sync::OnceLock;

use hawser_sim::overload::{Node, slowest_that_fits};
use hawser_sim::scenario::{End, Scenario};

/// The keys of a crane's video.
pub const VIDEO: &str = "traffic = 'console'\npps = 2000\nbytes = 1200";

/// They carry a port's video. Each `full` lies in the middle of a step, where the model's own costs need no factor.
pub static SENDER: Thread = Thread::new(End::Sender, VIDEO, 19.1);
pub static RECEIVER: Thread = Thread::new(End::Receiver, VIDEO, 18.8);
/// Its time goes into connections, and not into their messages.
pub static RECEIVER_OF_SLOW_STREAMS: Thread =
    Thread::new(End::Receiver, "traffic = 'steady'\npps = 200\nbytes = 300", 153.0);

/// One end's thread, which `full` connections with this `traffic` fill: with any more, under 99.9% is on time.
pub struct Thread {
    pub end: End,
    traffic: &'static str,
    full: f64,
    slowness: OnceLock<f64>,
}

impl Thread {
    const fn new(end: End, traffic: &'static str, full: f64) -> Self {
        Self { end, traffic, full, slowness: OnceLock::new() }
    }

    /// Measures it, once. Call this before `on_seeds`, whose runs must not wait for one another.
    pub fn measured(&'static self) -> &'static Self {
        self.slowness.get_or_init(|| {
            let count = self.count(1.0);
            slowest_that_fits(|slowness| {
                let slowness = slowness * self.full / count as f64;
                let port = self.node().port(1, &self.load(1.0), [0.0, 1.5], (slowness, ""));
                let on_time = hawser_sim::run(&port).report.on_time;
                println!(
                    "{count} connections at the {}, {slowness:.3} times slower: {on_time}",
                    self.end
                );
                on_time >= 0.999
            })
        });
        self
    }

    /// The factor on the model's costs. It grows as the protocol gets cheaper.
    pub fn slowness(&self) -> f64 {
        *self.slowness.get().expect("it has been measured")
    }

    /// The connections that take this `share` of its capacity.
    pub fn count(&self, share: f64) -> usize {
        (share * self.full).round() as usize
    }

    /// Their table in a scenario.
    pub fn load(&self, share: f64) -> String {
        format!("[[streams]]\ncount = {}\n{}\n", self.count(share), self.traffic)
    }

    /// See [`Node::port`].
    pub fn port(&self, streams: &str, times: [f64; 2], rest: &str) -> Scenario {
        self.node().port(1, streams, times, (self.slowness(), rest))
    }

    fn node(&self) -> Node {
        match self.end {
            End::Sender => Node::Sender,
            End::Receiver => Node::Receiver,
        }
    }
}
