//! Fair queueing of a thread's time, so that a costly connection delays the others by one slice at most.
//!
//! A connection is handled as its datagrams are read, until it has used one [`SLICE`] of the turn. It is
//! then *deferred*: its datagrams are queued here. Each turn ends by giving deferred connections
//! a slice each, in round-robin order, after everything else has been sent. This is the rule of FQ-CoDel
//! for new and old flows (RFC 8290, section 4.2), applied to CPU time.
//!
//! Deferral delays a connection but drops nothing until a queue is full, or it floods with repairs. So it is safe
//! to measure the time with a clock, although the thread may be preempted.

use std::collections::VecDeque;
use std::hash::Hash;

use hawser_wire::{MAX_PATHS, TimeDelta};
use rustc_hash::FxHashMap;

/// The time that one connection may use in one turn. A video frame of 100 datagrams fits in it.
pub const SLICE: TimeDelta = TimeDelta::from_micros(150);
/// In a long turn every connection needs more, and queueing their datagrams would only add to the thread's work.
/// So a slice is longer by this many times the mean use of the other connections, in this turn or the last, up to the second figure.
const FAIR_SHARES: u64 = 4;
const MAX_EXTRA: TimeDelta = TimeDelta::from_millis(1);
/// The most bytes that wait for one connection in one lane: as many as a socket holds.
const QUEUE_BYTES: usize = 4 << 20;
/// The memory that a queued datagram takes beside its bytes.
const DATAGRAM_OVERHEAD: usize = 96;
/// A full queue drops its oldest data, and passes over up to so many other datagrams for that. Those reveal the losses.
const MOST_SPARED: usize = 32;
/// The most repairs that a turn takes in for a deferred connection. That is far more than its slice can decode.
const MAX_REPAIRS: u32 = 1_024;
/// Each path has so many beyond that, so that one relay's flood does not cost the others theirs.
const PATH_REPAIRS: u32 = MAX_REPAIRS / MAX_PATHS as u32;
/// The most buffers that are kept for reuse.
const MAX_SPARES: usize = 1_024;

/// `K` identifies a connection, and `L` is what its owner keeps with each datagram.
pub struct FairQueue<K, L> {
    /// The time that each connection has used in this turn.
    used: FxHashMap<K, TimeDelta>,
    /// The time that all have used in this turn, and in the last one all but the costliest.
    total: TimeDelta,
    last_total: TimeDelta,
    /// What this turn has taken in for each deferred connection, and the time for all of them.
    intake: FxHashMap<K, Intake>,
    total_intake: TimeDelta,
    /// How many connections share the thread.
    sharers: usize,
    /// Each deferred connection's queues. There is one for each *lane*, such as a path, so that a flood in one
    /// cannot push out the datagrams of another.
    deferred: FxHashMap<K, VecDeque<Queue<L>>>,
    /// The deferred connections, in the order of their next slices.
    order: VecDeque<K>,
    /// Buffers for the next datagrams. A thread that is behind must not also pay for allocations.
    spares: Vec<Vec<u8>>,
}

#[derive(Default)]
struct Intake {
    /// The time that it has taken to queue, shed or drop the datagrams.
    time: TimeDelta,
    /// For each path.
    repairs: [u32; MAX_PATHS],
}

/// It is never empty.
struct Queue<L> {
    lane: usize,
    /// Each with whether it is data.
    datagrams: VecDeque<(L, Vec<u8>, bool)>,
    bytes: usize,
}

/// Limits what one datagram may add to the queues. It can hold hundreds of tiny records, and the time to
/// queue them is in nobody's slice. An honest datagram has at most one for each connection: a Status.
#[derive(Default)]
pub struct TinyRecords {
    /// One bit for each member of the group that has had one queued.
    members: u32,
}

impl TinyRecords {
    /// Every control packet, source and repair is at least this long.
    const LIMIT: usize = 32;

    /// Whether a record with this `body` is limited.
    pub fn is_tiny(body: &[u8]) -> bool {
        body.len() < Self::LIMIT
    }

    /// Whether to drop a record with this `body`, without a look at its connection.
    pub fn drops(&self, member: u8, body: &[u8]) -> bool {
        Self::is_tiny(body) && self.members >> member & 1 != 0
    }

    /// Call it for each record of a connection that is deferred.
    pub fn note_queued(&mut self, member: u8, body: &[u8]) {
        self.members |= u32::from(Self::is_tiny(body)) << member;
    }
}

impl<K, L> Default for FairQueue<K, L> {
    fn default() -> Self {
        Self {
            used: FxHashMap::default(),
            total: TimeDelta::ZERO,
            last_total: TimeDelta::ZERO,
            intake: FxHashMap::default(),
            total_intake: TimeDelta::ZERO,
            sharers: 0,
            deferred: FxHashMap::default(),
            order: VecDeque::new(),
            spares: Vec::new(),
        }
    }
}

impl<K: Copy + Eq + Hash, L> FairQueue<K, L> {
    /// Gives every connection that is not deferred a new slice.
    pub fn begin_turn(&mut self) {
        let costliest = self.used.drain().map(|(_, used)| used).max().unwrap_or_default();
        self.last_total = std::mem::take(&mut self.total) - costliest;
        self.intake.clear();
        self.total_intake = TimeDelta::ZERO;
    }

    /// Says how many connections the thread has. Until this is called, a slice is never made longer.
    pub fn set_sharers(&mut self, count: usize) {
        self.sharers = count;
    }

    /// Counts time that a connection has used, and defers the connection if that ends its slice.
    pub fn charge(&mut self, connection: K, time: TimeDelta) {
        let used = self.used.entry(connection).or_default();
        (*used, self.total) = (*used + time, self.total + time);
        if *used < SLICE {
            return;
        }
        let used = *used;
        if used >= self.slice_beside(self.total - used) + self.owed(connection) {
            self.defer(connection);
        }
    }

    /// Counts time that went to queueing or shedding a deferred connection's datagram.
    pub fn charge_intake(&mut self, connection: K, time: TimeDelta) {
        let intake = self.intake.entry(connection).or_default();
        (intake.time, self.total_intake) = (intake.time + time, self.total_intake + time);
    }

    /// The same for a flood of datagrams that belong to no connection.
    pub fn charge_strangers(&mut self, time: TimeDelta) {
        self.total_intake = self.total_intake + time;
    }

    /// Counts a deferred connection's repair, and says whether this turn takes it in. Even to queue or shed a flood
    /// of short ones is too much for a thread that shares its core.
    pub fn admits_repair(&mut self, connection: K, path: usize) -> bool {
        let repairs = &mut self.intake.entry(connection).or_default().repairs;
        let Some(own) = repairs.get_mut(path) else { return false };
        *own += 1;
        *own <= PATH_REPAIRS || repairs.iter().sum::<u32>() <= MAX_REPAIRS
    }

    /// By how much a connection's slice is longer for the intake of the others. No slice bounds that time, so a flood
    /// makes the turns long. With one short slice in each, its neighbour would never catch up.
    pub fn owed(&self, connection: K) -> TimeDelta {
        (self.total_intake - self.intake_of(connection)) / self.order.len().max(1) as u64
    }

    /// The time that this turn has taken to queue or shed a connection's datagrams.
    pub fn intake_of(&self, connection: K) -> TimeDelta {
        self.intake.get(&connection).map_or(TimeDelta::ZERO, |it| it.time)
    }

    /// The length of a deferred connection's slice. With less than the others may use in a turn, an honest one
    /// that a stall has deferred would never catch up while the turns are long.
    pub fn slice(&self) -> TimeDelta {
        self.slice_beside(TimeDelta::ZERO)
    }

    /// A slice, if the other connections have used so much in this turn.
    fn slice_beside(&self, others: TimeDelta) -> TimeDelta {
        let others = (others.max(self.last_total) * FAIR_SHARES).as_nanos();
        let extra = TimeDelta::from_nanos(others.checked_div(self.sharers as u64).unwrap_or(0));
        SLICE + extra.min(MAX_EXTRA)
    }

    /// Defers a connection, and gives it no more time in this turn.
    pub fn end_slice(&mut self, connection: K) {
        self.used.insert(connection, SLICE);
        self.defer(connection);
    }

    /// Defers a connection, unless it is deferred already.
    fn defer(&mut self, connection: K) {
        self.deferred.entry(connection).or_insert_with(|| {
            self.order.push_back(connection);
            VecDeque::new()
        });
    }

    /// Whether this connection's work must wait for [`next_connection`](Self::next_connection).
    #[inline]
    pub fn is_deferred(&self, connection: K) -> bool {
        !self.deferred.is_empty() && self.deferred.contains_key(&connection)
    }

    /// Queues a datagram, and defers its connection. Returns how many old ones were dropped for it.
    pub fn push(
        &mut self,
        connection: K,
        lane: usize,
        label: L,
        datagram: &[u8],
        is_data: bool,
    ) -> u64 {
        self.defer(connection);
        let queues = self.deferred.entry(connection).or_default();
        let index = queues.iter().position(|queue| queue.lane == lane).unwrap_or_else(|| {
            queues.push_back(Queue { lane, datagrams: VecDeque::new(), bytes: 0 });
            queues.len() - 1
        });
        let queue = &mut queues[index];
        let mut bytes = self.spares.pop().unwrap_or_default();
        bytes.clear();
        bytes.reserve_exact(datagram.len());
        bytes.extend_from_slice(datagram);
        queue.bytes += DATAGRAM_OVERHEAD + bytes.capacity();
        queue.datagrams.push_back((label, bytes, is_data));
        let mut dropped = 0;
        while queue.bytes > QUEUE_BYTES {
            let oldest_data = queue.datagrams.iter().take(MOST_SPARED).position(|it| it.2);
            queue.remove(oldest_data.unwrap_or(0));
            dropped += 1;
        }
        dropped
    }

    /// Whether a connection has datagrams waiting in this lane.
    pub fn has_queued(&self, connection: K, lane: usize) -> bool {
        self.deferred.get(&connection).is_some_and(|all| all.iter().any(|it| it.lane == lane))
    }

    /// Whether any connection is deferred.
    pub fn is_busy(&self) -> bool {
        !self.order.is_empty()
    }

    /// The connections that are deferred.
    pub fn deferred(&self) -> impl Iterator<Item = K> {
        self.order.iter().copied()
    }

    /// How many connections are deferred.
    pub fn deferred_count(&self) -> usize {
        self.order.len()
    }

    /// The deferred connection that gets the next slice. It is not one that has just had a slice.
    pub fn next_connection(&mut self) -> Option<K> {
        let has_had_one =
            |connection: &mut K| self.used.get(connection).is_some_and(|&used| used >= SLICE);
        let connection = self.order.pop_front_if(|connection| !has_had_one(connection))?;
        self.order.push_back(connection);
        Some(connection)
    }

    /// The label of a connection's oldest datagram from each of its lanes.
    pub fn oldest(&self, connection: K) -> impl Iterator<Item = &L> {
        let queues = self.deferred.get(&connection).into_iter().flatten();
        queues.filter_map(|queue| Some(&queue.datagrams.front()?.0))
    }

    /// Takes a connection's next datagram, from each of its lanes in turn.
    pub fn pop(&mut self, connection: K) -> Option<(L, Vec<u8>)> {
        let queues = self.deferred.get_mut(&connection)?;
        let mut queue = queues.pop_front()?;
        let datagram = queue.remove(0);
        if !queue.datagrams.is_empty() {
            queues.push_back(queue);
        }
        datagram
    }

    /// Takes back a buffer from [`pop`](Self::pop).
    pub fn recycle(&mut self, buffer: Vec<u8>) {
        if self.spares.len() < MAX_SPARES {
            self.spares.push(buffer);
        }
    }

    /// Ends a connection's deferral, unless it has datagrams queued.
    pub fn remove_if_empty(&mut self, connection: K) {
        if self.deferred.get(&connection).is_some_and(VecDeque::is_empty) {
            self.remove(connection);
        }
    }

    /// Ends a connection's deferral, and drops any datagrams that it has queued.
    pub fn remove(&mut self, connection: K) {
        if self.deferred.remove(&connection).is_some() {
            self.order.retain(|&other| other != connection);
        }
    }
}

impl<L> Queue<L> {
    fn remove(&mut self, index: usize) -> Option<(L, Vec<u8>)> {
        let (label, datagram, _) = self.datagrams.remove(index)?;
        self.bytes -= DATAGRAM_OVERHEAD + datagram.capacity();
        Some((label, datagram))
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn only_a_connection_that_uses_a_whole_slice_in_one_turn_is_deferred() {
        let mut fair = FairQueue::<char, ()>::default();
        for _ in 0..10 {
            fair.begin_turn();
            fair.charge('a', SLICE / 2);
        }
        for connection in ['b', 'c', 'b', 'c', 'b'] {
            fair.charge(connection, SLICE / 2);
        }
        assert!(!fair.is_deferred('a') && fair.is_busy() && fair.next_connection().is_none());
        fair.begin_turn();
        assert_eq!([(); 4].map(|()| fair.next_connection().unwrap()), ['b', 'c', 'b', 'c']);
        fair.remove('b');
        assert_eq!([(); 2].map(|()| fair.next_connection().unwrap()), ['c', 'c']);
    }

    #[test]
    fn a_slice_grows_with_what_the_others_use_and_not_with_its_own_use() {
        let mut fair = FairQueue::<u32, ()>::default();
        fair.set_sharers(4);
        (0..4).for_each(|connection| fair.charge(connection, SLICE / 2));
        fair.begin_turn();
        (0..4).for_each(|connection| fair.charge(connection, SLICE * 2));
        assert!(!fair.is_busy());

        fair.charge(0, SLICE * 100);
        fair.remove(0);
        fair.begin_turn();
        fair.charge(0, SLICE * 5);
        fair.begin_turn();
        fair.charge(0, SLICE);
        assert!(fair.is_deferred(0));
    }

    #[test]
    fn the_intake_of_a_flood_lengthens_only_the_slices_of_its_neighbours() {
        let mut fair = FairQueue::<char, ()>::default();
        fair.end_slice('f');
        fair.charge_intake('f', SLICE * 20);
        fair.charge('n', SLICE * 10);
        assert!(!fair.is_deferred('n'));
        fair.end_slice('n');
        assert_eq!(['f', 'n'].map(|it| fair.owed(it)), [TimeDelta::ZERO, SLICE * 10]);
        fair.begin_turn();
        assert_eq!(fair.owed('n'), TimeDelta::ZERO);
    }

    #[test]
    fn a_turn_takes_in_only_so_many_repairs_of_each_deferred_connection() {
        let mut fair = FairQueue::<char, ()>::default();
        for _ in 0..2 {
            fair.begin_turn();
            let admitted = (0..10_000).filter(|_| fair.admits_repair('f', 0)).count();
            assert!(admitted == MAX_REPAIRS as usize && fair.admits_repair('n', 0));
        }
    }

    #[test]
    fn a_flood_of_repairs_on_one_path_leaves_the_others_theirs() {
        let mut fair = FairQueue::<char, ()>::default();
        let admitted =
            [0, 1].map(|path| (0..10_000).filter(|_| fair.admits_repair('f', path)).count());
        assert_eq!(admitted, [MAX_REPAIRS, PATH_REPAIRS].map(|it| it as usize));
    }

    #[test]
    fn a_flood_on_one_socket_drops_only_its_own_oldest_datagrams() {
        let mut fair = FairQueue::default();
        assert_eq!(fair.push('a', 1, 0, b"quiet", true), 0);
        let dropped: u64 =
            (0..10_000).map(|number| fair.push('a', 2, number, &[0; 1_000], true)).sum();
        assert_eq!(fair.push('a', 1, 1, b"quiet", true), 0);

        let popped = Vec::from_iter(std::iter::from_fn(|| fair.pop('a')).map(|(label, _)| label));
        assert_eq!(popped[..4], [0, dropped, 1, dropped + 1]);
        assert_eq!(popped.len() as u64 + dropped, 10_002);
        assert!(popped.len() * 1_000 < QUEUE_BYTES);
    }

    #[test]
    fn data_pushes_out_no_control_packet_but_a_flood_of_those_does() {
        let first_left = |control_every: u32| {
            let mut fair = FairQueue::default();
            for number in 0..10_000 {
                fair.push('a', 0, number, &[0; 1_000], number % control_every != 0);
            }
            [(); 3].map(|()| fair.pop('a').unwrap().0)
        };
        assert_eq!(first_left(500), [0, 500, 1_000]);
        assert!(first_left(1)[0] > 5_000);
    }
}
