//! An outsider on a hop, who hears what it delivers and adds datagrams of their own.

use fastrand::Rng;

use super::queue::Queue;
use crate::scenario::ActiveTimes;
use crate::time::{self, Nanos};

/// Delivers again what the hop carried a while ago.
#[derive(Debug)]
pub(super) struct Replayer<Tag> {
    active_times: ActiveTimes,
    ago: Nanos,
    recorded: Queue<Tag>,
}

impl<Tag: Copy> Replayer<Tag> {
    pub(super) fn new(active_times: ActiveTimes, ago_s: f64) -> Self {
        Self { active_times, ago: time::seconds(ago_s), recorded: Queue::default() }
    }

    /// Before the start nobody knows what will be wanted, so all is kept, the handshake included.
    pub(super) fn overhear(&mut self, origin: Option<Nanos>, at: Nanos, tag: Tag, datagram: &[u8]) {
        if origin.is_none() || in_force(&self.active_times, origin, at + self.ago) {
            self.recorded.push(at + self.ago, tag, datagram);
        }
    }

    pub(super) fn next_due(&self) -> Option<Nanos> {
        self.recorded.next_due()
    }

    pub(super) fn poll(
        &mut self,
        origin: Option<Nanos>,
        now: Nanos,
        deliver: &mut impl FnMut(Nanos, Tag, &[u8]),
    ) {
        while let Some((due, tag, datagram)) = self.recorded.pop(now) {
            if in_force(&self.active_times, origin, due) {
                deliver(due, tag, datagram);
            }
        }
    }
}

fn in_force(active_times: &ActiveTimes, origin: Option<Nanos>, at: Nanos) -> bool {
    origin.and_then(|origin| at.checked_sub(origin)).is_some_and(|at| active_times.contains(at))
}

/// Delivers random datagrams and mutated real ones, by turns.
#[derive(Debug)]
pub(super) struct Forger<Tag> {
    active_times: ActiveTimes,
    interval: Nanos,
    longest: usize,
    rng: Rng,
    origin: Nanos,
    next_due: Option<Nanos>,
    /// The latest real datagram's tag; until there is one, the forger has nobody to write to.
    tag: Option<Tag>,
    sample: Vec<u8>,
    sample_is_used: bool,
    mutate_next: bool,
    forged: Vec<u8>,
}

impl<Tag: Copy> Forger<Tag> {
    pub(super) fn new(active_times: ActiveTimes, pps: f64, longest: usize, rng: Rng) -> Self {
        Self {
            active_times,
            interval: time::seconds(1.0 / pps),
            longest,
            rng,
            origin: 0,
            next_due: None,
            tag: None,
            sample: Vec::new(),
            sample_is_used: true,
            mutate_next: false,
            forged: Vec::new(),
        }
    }

    pub(super) fn multiply_rate(&mut self, times: usize) {
        self.interval = self.interval.div_ceil(times as Nanos);
    }

    pub(super) fn start(&mut self, origin: Nanos) {
        self.origin = origin;
        let phase = self.rng.u64(..self.interval);
        self.plan_from(phase);
    }

    pub(super) fn overhear(&mut self, tag: Tag, datagram: &[u8]) {
        if std::mem::take(&mut self.sample_is_used) {
            self.tag = Some(tag);
            datagram.clone_into(&mut self.sample);
        }
    }

    pub(super) fn next_due(&self) -> Option<Nanos> {
        self.next_due
    }

    pub(super) fn poll(&mut self, now: Nanos, deliver: &mut impl FnMut(Nanos, Tag, &[u8])) {
        while let Some(due) = self.next_due.filter(|&due| due <= now) {
            if let Some(tag) = self.tag {
                self.forge();
                deliver(due, tag, &self.forged);
            }
            self.plan_from(due - self.origin + self.interval);
        }
    }

    fn plan_from(&mut self, elapsed: Nanos) {
        let active = self.active_times.current_or_next(elapsed);
        self.next_due = active.map(|active| self.origin + active.start.max(elapsed));
    }

    fn forge(&mut self) {
        let Self { forged, rng, .. } = self;
        self.mutate_next = !self.mutate_next;
        if !self.mutate_next || self.sample.is_empty() {
            forged.resize(rng.usize(1..=self.longest), 0);
            return rng.fill(forged);
        }
        self.sample_is_used = true;
        forged.clone_from(&self.sample);
        match rng.u8(..4) {
            0 => forged.truncate(rng.usize(..forged.len())),
            1 if forged.len() < self.longest => forged.push(rng.u8(..)),
            // Headers are short, so a flip anywhere would seldom touch one.
            2 => flip_a_bit(&mut forged[..self.sample.len().min(32)], rng),
            _ => flip_a_bit(forged, rng),
        }
    }
}

pub(super) fn flip_a_bit(bytes: &mut [u8], rng: &mut Rng) {
    bytes[rng.usize(..bytes.len())] ^= 1 << rng.u8(..8);
}
