//! How the links of several streams use one [`Bottleneck`].

use std::collections::HashMap;
use std::sync::{Arc, Mutex, MutexGuard};

use super::bottleneck::{Bottleneck, Outcome};
use super::{LinkId, Queued};
use crate::scenario::Scenario;
use crate::time::{MILLI, Nanos};

type Shared<Tag> = Arc<Mutex<Bottleneck<Queued<Tag>>>>;

/// The bottlenecks of a set of links. A driver passes the same value to every
/// [`Link::new`](super::Link::new), and starts all those links at the same time.
#[derive(Debug)]
pub struct Bottlenecks<Tag> {
    /// By path and first sharer. `None` stands for a radio without a bottleneck.
    shared: HashMap<(usize, usize), Option<Shared<Tag>>>,
}

impl<Tag> Default for Bottlenecks<Tag> {
    fn default() -> Self {
        Self { shared: HashMap::new() }
    }
}

impl<Tag> Bottlenecks<Tag> {
    /// Attaches link `id`, on which its path's radio acts, to the radio's bottleneck if it has one.
    pub(super) fn attach(&mut self, scenario: &Scenario, id: LinkId) -> Option<Attachment<Tag>> {
        let first = scenario.sharers(id.stream, id.path).start;
        let create = || Some(Arc::new(Mutex::new(Bottleneck::new(scenario, first, id.path)?)));
        Some(Attachment {
            bottleneck: self.shared.entry((id.path, first)).or_insert_with(create).clone()?,
            sharer: id.stream - first,
            lag: scenario.least_hop_delay(id.path, id.hop, id.direction),
            queued: 0,
            next_tick: 0,
        })
    }
}

/// One link's use of a bottleneck. Times count from the scenario's start.
#[derive(Debug)]
pub(super) struct Attachment<Tag> {
    bottleneck: Shared<Tag>,
    /// The link's index among the sharers.
    sharer: usize,
    /// The hop's least delay. Each tick is served this much later, which is just in time for what it
    /// sends. A proxy needs that time to read the datagrams of all the sharers from their sockets.
    lag: Nanos,
    /// How many of the link's datagrams have no outcome yet.
    queued: usize,
    /// The first tick that can give one of them an outcome.
    next_tick: Nanos,
}

impl<Tag> Attachment<Tag> {
    pub(super) fn offer(&mut self, now: Nanos, bytes: usize, datagram: Queued<Tag>) {
        self.lock().offer(now, self.sharer, bytes, datagram);
        if self.queued == 0 {
            self.next_tick = tick_after(now);
        }
        self.queued += 1;
    }

    /// When [`poll`](Self::poll) next has work.
    pub(super) fn next_due(&self) -> Option<Nanos> {
        (self.queued > 0).then_some(self.next_tick + self.lag)
    }

    /// The next outcome that is known by `now`. Call it until it returns `None`.
    pub(super) fn poll(&mut self, now: Nanos) -> Option<Outcome<Queued<Tag>>> {
        self.next_due().filter(|&due| due <= now)?;
        let mut bottleneck = self.lock();
        bottleneck.serve_until(now - self.lag);
        let outcome = bottleneck.pop(self.sharer);
        drop(bottleneck);
        match outcome {
            Some(_) => self.queued -= 1,
            None => self.next_tick = tick_after(now - self.lag),
        }
        outcome
    }

    /// The share of the bottleneck's capacity that its TCP flows get, if it has any.
    pub(super) fn tcp_share(&self) -> Option<f64> {
        self.lock().tcp_share()
    }

    fn lock(&self) -> MutexGuard<'_, Bottleneck<Queued<Tag>>> {
        self.bottleneck.lock().expect("no sharer has panicked")
    }
}

fn tick_after(time: Nanos) -> Nanos {
    (time / MILLI + 1) * MILLI
}
