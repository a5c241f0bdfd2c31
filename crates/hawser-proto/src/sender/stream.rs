//! One stream at the sender: messages go into the window, and each path's queue gives packets.

use std::ops::Range;

use arrayvec::ArrayVec;

use super::path::{Demand, FAST_REPORT_INTERVAL, Path};
use super::schedule::{Allocation, Budget, PathQueue, allocate};
use super::window::{SOURCE_OVERHEAD, Window};
use crate::handshake::{Agreement, max_symbol};
use crate::hop::FirstHop;
use crate::wire::Kind;
use crate::wire::control::HighWaterMark;
use crate::{MAX_PATHS, Outbox, PathState, Redundancy, SenderPathStats, Seq, Time, TimeDelta};

/// A symbol is small if it is at most this share of the usual length.
const SMALL_SHARE: f64 = 0.25;
/// The usual length is the longest recent one. It shrinks by this factor with each symbol.
const USUAL_LEN_DECAY: f64 = 0.99;

pub struct SendStream {
    redundancy: Redundancy,
    pub deadline: TimeDelta,
    /// The longest symbol at the configured MTUs.
    max_symbol: usize,
    window: Window,
    /// One for each path, by its index.
    queues: Vec<PathQueue>,
    /// The first symbol that has not been queued.
    queued_until: u64,
    usual_len: f64,
    pub budget: Budget,
    /// Draws the seeds of the coding coefficients.
    rng: fastrand::Rng,
    /// A buffer for the symbols of one packet.
    runs: Vec<Range<u64>>,
}

impl SendStream {
    pub fn new(agreement: &Agreement, redundancy: Redundancy, seed: u64) -> Self {
        let window = Window::new(agreement);
        Self {
            redundancy,
            deadline: agreement.offer.deadline,
            max_symbol: agreement.offer.max_symbol(),
            queued_until: window.numbers().end,
            window,
            queues: agreement.offer.paths.iter().map(|_| PathQueue::new()).collect(),
            usual_len: 0.0,
            budget: Budget::new(redundancy.budget),
            rng: fastrand::Rng::with_seed(seed),
            runs: Vec::new(),
        }
    }

    /// Numbers a message. Returns whether it will be sent. If no path could deliver it in time, it
    /// is shed, so that it does not make later messages late too.
    pub fn send(&mut self, now: Time, sent_at: Time, message: &[u8], paths: &[Path]) -> bool {
        if !(0..paths.len()).any(|index| self.has_room(index, now - sent_at, paths)) {
            self.window.skip(1);
            return false;
        }
        self.window.push(sent_at, message);
        self.budget.add_message(message.len());
        // With fewer packets, a burst that is counted in packets lasts longer and costs more misses.
        // So messages share a symbol only when the operator is short of bytes.
        if self.redundancy.budget.is_none() {
            self.window.flush();
        }
        self.queue_new_symbols(now, paths);
        true
    }

    /// Numbers `count` messages that were lost before they got here.
    pub fn skip(&mut self, count: u64) {
        self.window.skip(count);
    }

    pub fn next_seq(&self) -> Seq {
        self.window.next_seq()
    }

    /// Call it before each round of packets. It seals the messages that wait, and drops the symbols
    /// that have passed their deadline.
    pub fn prepare(&mut self, now: Time, paths: &[Path]) {
        self.window.flush();
        self.queue_new_symbols(now, paths);
        self.window.expire(now, self.deadline);
    }

    pub fn mark(&self, now: Time) -> HighWaterMark {
        self.window.mark(now)
    }

    fn queue_new_symbols(&mut self, now: Time, paths: &[Path]) {
        let new = self.queued_until.max(self.window.numbers().start)..self.window.numbers().end;
        self.queued_until = new.end;
        for number in new {
            let (symbol, wire_len) = (self.window.symbol(number), self.window.wire_len(number));
            let len = (wire_len - SOURCE_OVERHEAD) as f64;
            self.budget.add_source(wire_len);
            self.usual_len = (self.usual_len * USUAL_LEN_DECAY).max(len);
            let small = len <= self.usual_len * SMALL_SHARE;
            let first = self.first_path(number, now - symbol.sent_at, small, paths);
            for (index, (queue, path)) in self.queues.iter_mut().zip(paths).enumerate() {
                let (send_time, window) =
                    (path.pacing.time_for(wire_len), queue.allocation().window);
                queue.overflow.add_symbol(symbol.sent_at, send_time, window.duration);
                let has_source = first == Some(index);
                if has_source {
                    queue.push_source(symbol, wire_len);
                }
                if small {
                    queue.protect_small(symbol, has_source);
                } else {
                    queue.protect(symbol, has_source);
                }
            }
        }
    }

    /// The path for a symbol's source. It is the one that the allocation names, unless a burst has
    /// filled its queue. Then it is the soonest, so that the paths carry different parts of the
    /// burst. An active path is preferred, but a suspect one is better than being late.
    fn first_path(
        &self,
        number: u64,
        age: TimeDelta,
        small: bool,
        paths: &[Path],
    ) -> Option<usize> {
        let planned = (0..paths.len()).find(|&index| {
            let Allocation { sources, window, .. } = self.allocation(index);
            !small && sources.contains(number) && self.wait(index, paths) <= window.last_chance / 2
        });
        let rank = |&index: &usize| {
            let Allocation { state, delay, .. } = *self.allocation(index);
            let too_late = !self.has_room(index, age, paths);
            (too_late, state != PathState::Active, delay + self.wait(index, paths))
        };
        planned.or_else(|| (0..paths.len()).filter(|&index| self.uses(index)).min_by_key(rank))
    }

    /// How long a new source would wait in a path's queue.
    fn wait(&self, index: usize, paths: &[Path]) -> TimeDelta {
        paths[index].pacing.time_for(self.queues[index].source_bytes())
    }

    fn has_room(&self, index: usize, age: TimeDelta, paths: &[Path]) -> bool {
        self.uses(index) && age + self.wait(index, paths) <= self.allocation(index).window.duration
    }

    fn uses(&self, index: usize) -> bool {
        self.allocation(index).state != PathState::Down
    }

    pub fn allocation(&self, index: usize) -> &Allocation {
        self.queues[index].allocation()
    }

    /// Whether some path is known to deliver this stream's symbols in time.
    pub fn has_active_path(&self) -> bool {
        self.queues.iter().any(|queue| queue.allocation().state == PathState::Active)
    }

    /// Runs the allocation again. `order` has the paths' indices, quickest first.
    pub fn reallocate(&mut self, now: Time, paths: &[Path], order: &[usize]) {
        let packet_size = self.usual_len as usize + SOURCE_OVERHEAD;
        // A path that is never in time gets no data, which would only delay its heartbeats. But if
        // full packets are too slow on every path, short ones are still tried.
        let any_fits = paths.iter().any(|path| path.can_deliver(packet_size));
        let estimate = |&index: &usize| {
            let (path, bursts_overflow) = (&paths[index], self.queues[index].overflow.overflows());
            let demand = Demand { rate: self.budget.stream_rate(), packet_size, bursts_overflow };
            let mut estimate = path.estimate(demand);
            if !path.can_deliver(if any_fits { packet_size } else { 0 }) {
                estimate.state = PathState::Down;
            }
            estimate
        };
        let estimates: ArrayVec<_, MAX_PATHS> = order.iter().map(estimate).collect();
        let (allowance, detection_delay) = (self.budget.allowance(), FAST_REPORT_INTERVAL * 2);
        let allocations = allocate(self.redundancy, allowance, detection_delay, &estimates);
        for estimate in &estimates {
            let (queue, new) = (&mut self.queues[estimate.index], allocations[estimate.index]);
            if new.differs_from(queue.allocation()) {
                tracing::debug!(?estimate, allocation = ?new, "allocation changed");
            }
            queue.set_allocation(now, new, &self.window, self.queued_until);
        }

        let in_use = estimates.iter().filter(|estimate| !estimate.is_down());
        let mtu = in_use.filter_map(|estimate| paths[estimate.index].reduced_mtu()).min();
        self.window.set_max_symbol(mtu.map_or(self.max_symbol, max_symbol).min(self.max_symbol));
    }

    /// Sends what is due on one path, as far as the path has room. Returns the bytes on the wire.
    pub fn transmit(
        &mut self,
        now: Time,
        (index, path): (usize, &mut Path),
        hop: &mut FirstHop,
        outbox: &mut Outbox,
        stats: &mut SenderPathStats,
    ) -> usize {
        let Self { queues, window, runs, rng, .. } = self;
        let (queue, mut total) = (&mut queues[index], 0);
        queue.expire(now, window, path.pacing.backlog(now));
        while !path.heartbeat_due
            && path.pacing.has_room_for_data(now)
            && path.window_is_open(now)
            && queue.pop(now, window, path.pacing.backlog(now), runs)
        {
            let (size, count) = if let [run] = &runs[..]
                && run.end - run.start == 1
            {
                let source = |out: &mut Vec<u8>| {
                    out.extend((run.start as u32).to_be_bytes());
                    out.extend_from_slice(window.encoder().symbol(run.start));
                };
                (path.send_data(now, Kind::Source, hop, outbox, source), &mut stats.sources)
            } else {
                let repair =
                    |out: &mut Vec<u8>| window.encoder().write_repair(rng.u16(..), runs, out);
                (path.send_data(now, Kind::Repair, hop, outbox, repair), &mut stats.repairs)
            };
            if size == 0 {
                // The hop has no session. What is queued for it will expire.
                break;
            }
            *count += 1;
            total += size;
        }
        total
    }

    /// When a path will next have a packet to send.
    pub fn next_due(&self, index: usize) -> Option<Time> {
        self.queues[index].next_due()
    }
}
