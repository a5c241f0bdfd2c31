//! Which socket a turn reads next, and for how long.
//!
//! A thread that is behind reads its sockets in the order in which their datagrams arrived. Otherwise one path's
//! repairs would overtake another's sources, and be decoded for nothing. And it reads only for a short time, so
//! that deliveries, reports and its own messages do not wait until the sockets are empty.
//!
//! Each turn begins with one batch of each [urgent](crate::urgent) socket. Any more wait their turn like other datagrams,
//! so a false claim of urgency gains no more than that batch.

use hawser_wire::format::Header;
use hawser_wire::format::trunk::{Record, TrunkDatagram};
use hawser_wire::{Time, TimeDelta};

use super::{ConnectionHandle, Driver, Endpoint};
use crate::URGENT;
use crate::urgent::Held;

/// The most batches that a turn reads from one socket, so that a flood cannot starve the others.
const BATCHES: usize = 8;
/// A turn stops reading once its connections' packets have taken this long, or as long as the last turn took for
/// its messages. Datagrams that are refused do not count, so a flood cannot use it up. Nor do control packets: none
/// is shed, and a backlog of them costs least if each connection is served once for many.
pub(super) const READ_TIME: TimeDelta = TimeDelta::from_millis(1);
/// A socket that was empty when the turn began counts as empty for this long.
const POLL_HOLDS: TimeDelta = TimeDelta::from_micros(500);
/// A turn looks again only so often, since a socket that was found empty starts its count of batches afresh.
const MOST_LOOKS: usize = 8 * BATCHES;
/// An urgent socket is read on the off chance only if one has had input within this time.
const URGENT_MEMORY: TimeDelta = TimeDelta::from_secs(1);
/// Nothing overtakes a deferred connection's queue that is older than this. The marks in it need all of that connection's
/// slices, if its losses are to be reported in time.
const LONGEST_OVERTAKEN: TimeDelta = TimeDelta::from_millis(25);

#[derive(Default)]
pub(super) struct Reads {
    /// The sockets that are not known to be empty.
    unread: Vec<Unread>,
    held: Held,
    urgent_until: Time,
    /// How often this turn has looked at the other socket of a port.
    looks: usize,
    /// What the connections' packets have taken in this turn.
    spent: TimeDelta,
    /// When the last turn stopped reading, and how long it then took for its messages.
    ended: Time,
    fed_for: TimeDelta,
    /// The last turn stopped for want of time.
    is_pressed: bool,
    /// The last batch of the socket that is being read was a flood.
    pub is_in_flood: bool,
}

struct Unread {
    key: usize,
    /// When the last datagram arrived that was read. A socket that was empty has none, and goes first.
    read_to: Option<Time>,
    /// How many batches this turn has read.
    batches: usize,
    /// Its last batch was a flood. So its queue says nothing of the connections' load.
    is_flooded: bool,
}

impl Endpoint {
    /// Says that a path's socket has datagrams. `key` is whatever the host knows it by.
    pub(super) fn note_readable(&mut self, key: usize) {
        if self.reads.unread.iter().all(|it| it.key != key) {
            self.reads.unread.push(Unread { key, read_to: None, batches: 0, is_flooded: false });
        }
    }

    /// The socket to read a batch from, if this turn is to read more.
    pub(super) fn next_to_read(&mut self) -> Option<usize> {
        let reads = &mut self.reads;
        if let Some(first) = reads.unread.iter().find(|it| it.is_first()) {
            reads.is_in_flood = first.is_flooded;
            return Some(first.key);
        }
        let most = |it: &Unread| if it.is_flooded && reads.is_pressed { 1 } else { BATCHES };
        let open = reads.unread.iter().filter(|it| it.batches < most(it));
        let next = open.min_by_key(|it| it.read_to);
        if next.is_some() && reads.spent < (READ_TIME * (1 + hawser_wire::trial(10) as u64)).max(reads.fed_for) {
            reads.is_in_flood = next.is_some_and(|it| it.is_flooded);
            return next.map(|it| it.key);
        }
        (reads.is_pressed, reads.ended) = (next.is_some(), self.clock);
        None
    }

    /// What was known of the other socket at its port when the turn began may be old by now. So that one is looked at too.
    pub(super) fn read_batch(&mut self, driver: &mut impl Driver, key: usize) {
        let twin = key ^ URGENT;
        let is_old = self.clock - self.turn_began > POLL_HOLDS && self.reads.looks < MOST_LOOKS;
        self.reads.looks += usize::from(is_old);
        if key & URGENT != 0 {
            self.reads.urgent_until = self.clock + URGENT_MEMORY;
            if is_old {
                self.note_readable(twin);
            }
        } else if is_old && self.clock < self.reads.urgent_until && !self.reads.held.is_full() {
            let is_flooded = self.reads.unread.iter().any(|it| it.key == twin && it.is_flooded);
            let is_in_flood = std::mem::replace(&mut self.reads.is_in_flood, is_flooded);
            self.note_readable(twin);
            self.read_socket(driver, twin);
            self.reads.is_in_flood = is_in_flood;
        }
        self.read_socket(driver, key);
    }

    fn read_socket(&mut self, driver: &mut impl Driver, key: usize) {
        let (mut unread_from, mut held) = (None, std::mem::take(&mut self.reads.held));
        let (ordinary, spent) = (key & !URGENT, self.reads.spent);
        let is_first = self.reads.unread.iter().any(|it| it.key == key && it.is_first());
        let waits = key != ordinary
            && self.reads.unread.iter().any(|it| it.key == ordinary)
            && !(held.is_full() || self.reads.is_in_flood);
        driver.read(key, |driver, batch| {
            if !self.reads.is_in_flood {
                self.note_overflow(batch.dropped);
            }
            let (last, has_more) = (batch.arrived.map(|[_, last]| last), batch.has_more);
            match waits {
                true => held.hold(ordinary, batch),
                false => held.merge(key, batch, |all| _ = self.handle_datagrams(driver, all)),
            }
            unread_from = has_more.then_some(last.unwrap_or(self.clock));
        });
        // The socket may be gone.
        if unread_from.is_none() {
            held.forget(key);
        }
        self.reads.held = held;
        if is_first {
            self.reads.spent = spent;
        }
        self.note_read(key, unread_from);
    }

    /// Call it when a turn reads no more. It gives the streams the urgent symbols that still wait behind other datagrams.
    pub(super) fn overtake(&mut self, driver: &mut impl Driver) {
        let mut held = std::mem::take(&mut self.reads.held);
        for bytes in held.overtaking().map(|it| it.bytes) {
            let (Ok(header), Ok(datagram)) = (Header::parse(bytes), TrunkDatagram::parse(bytes))
            else {
                continue;
            };
            for record in datagram.records.filter(|it| it.head.urgent) {
                let id = header.connection.group().connection(record.head.member);
                if let Some(handle) = self.find(id, header.towards) {
                    self.take_early(driver, handle, header.path, record);
                }
            }
        }
        self.reads.held = held;
    }

    /// Gives a connection the symbol of an urgent record that must wait.
    pub(super) fn take_early(
        &mut self,
        driver: &mut impl Driver,
        handle: ConnectionHandle,
        path: usize,
        record: Record<'_>,
    ) {
        let queued = self.fair_queue.oldest(handle).map(|it| it.envelope().arrived);
        if queued.into_iter().any(|arrived| self.clock - arrived > LONGEST_OVERTAKEN) {
            return;
        }
        let connection = &mut self.slots[handle.0].connection;
        if connection.take_early(self.clock, path, record, &mut self.texts) {
            self.list(handle);
            self.charge(driver, handle);
        }
    }

    /// Says when the last datagram of a socket's batch arrived, or that the socket is now empty.
    fn note_read(&mut self, key: usize, unread_from: Option<Time>) {
        let is_flooded = std::mem::take(&mut self.reads.is_in_flood);
        self.reads.unread.retain_mut(|it| {
            // The flood may have been among the held datagrams. The urgent socket's next batch is judged by itself.
            it.is_flooded |= is_flooded && it.key == key | URGENT;
            if it.key == key {
                (it.read_to, it.batches, it.is_flooded) = (unread_from, it.batches + 1, is_flooded);
            }
            it.key != key || unread_from.is_some()
        });
    }
}

impl Unread {
    /// Whether its next batch goes before all others, and takes none of their time.
    fn is_first(&self) -> bool {
        self.key & URGENT != 0 && self.batches == 0
    }
}

impl Reads {
    pub fn begin_turn(&mut self) {
        (self.spent, self.looks) = Default::default();
        self.unread.iter_mut().for_each(|it| it.batches = 0);
    }

    /// Counts time that went to a connection's packet.
    pub fn spend(&mut self, time: TimeDelta) {
        self.spent = self.spent + time;
    }

    /// Call it when the turn has taken its messages.
    pub fn end_feeding(&mut self, now: Time) {
        self.fed_for = now - self.ended;
    }

    /// When the oldest datagram that it has left in a socket arrived, as far as that is known. Floods do not count.
    pub fn unread_from(&self) -> Option<Time> {
        self.unread.iter().filter(|it| !it.is_flooded).filter_map(|it| it.read_to).min()
    }

    pub fn has_unread(&self) -> bool {
        !self.unread.is_empty()
    }

    /// Whether the connections' packets are more than a turn has time for.
    pub fn is_pressed(&self) -> bool {
        self.is_pressed
    }
}

#[cfg(test)]
mod tests {
    use hawser_proto::{Connection, Texts};
    use hawser_wire::{Outbox, Received};

    use super::*;
    use crate::{Batch, Io};

    /// The sockets that one turn reads, if a batch of each covers so many milliseconds and `takes` this long.
    fn turn(endpoint: &mut Endpoint, covers: [u64; 2], takes: TimeDelta) -> Vec<usize> {
        let mut read_to = [Time::default(); 2];
        endpoint.begin_turn(Time::default());
        (0..2).for_each(|key| endpoint.note_readable(key));
        let read = || {
            let key = endpoint.next_to_read()?;
            read_to[key] += TimeDelta::from_millis(covers[key]);
            endpoint.reads.spend(takes);
            endpoint.note_read(key, Some(read_to[key]));
            Some(key)
        };
        Vec::from_iter(std::iter::from_fn(read))
    }

    #[test]
    fn a_turn_reads_the_oldest_datagrams_first_until_its_time_is_used() {
        let mut endpoint = Endpoint::default();
        assert_eq!(turn(&mut endpoint, [2, 7], READ_TIME / 5), [0, 1, 0, 0, 0]);
        assert!(endpoint.reads.is_pressed() && endpoint.is_behind());
    }

    #[test]
    fn an_urgent_socket_goes_first_for_only_one_batch() {
        let mut endpoint = Endpoint::default();
        [0, URGENT].into_iter().for_each(|key| endpoint.note_readable(key));
        let read = [(); 3].map(|()| {
            let key = endpoint.next_to_read().unwrap();
            endpoint.note_read(key, Some(Time::from_nanos(key as u64)));
            key
        });
        assert_eq!(read, [URGENT, 0, 0]);
    }

    /// A port whose urgent socket is always full of junk, and overflows. Each step takes a microsecond.
    struct Flooded(Time);

    impl Io for Flooded {
        fn now(&mut self) -> Time {
            self.0 += TimeDelta::from_micros(1);
            self.0
        }

        fn read(&mut self, key: usize, take: impl FnOnce(&mut Self, Batch<'_, '_>)) {
            let (has_more, junk) =
                (key == URGENT, Received::new(([192, 0, 2, 1], 1).into(), self.0, &[0xff]));
            let datagrams = &mut std::iter::repeat_n(junk, if has_more { 32 } else { 0 });
            let arrived = has_more.then_some([self.0; 2]);
            take(self, Batch { datagrams, arrived, has_more, dropped: has_more.into() });
        }

        fn send(&mut self, _: &Outbox) {}
    }

    impl Driver for Flooded {
        fn take_events(&mut self, _: ConnectionHandle, _: &mut Connection, _: &mut Texts) {}
    }

    #[test]
    fn a_flood_of_an_urgent_socket_is_no_sign_of_overload() {
        let (mut endpoint, mut host) = (Endpoint::default(), Flooded(Time::default()));
        let overflows = [(); 3].map(|()| {
            endpoint.begin_turn(host.now());
            // In a long turn each urgent batch is held, until the other socket has been looked at.
            host.0 += POLL_HOLDS * 2;
            endpoint.read_clock(&mut host);
            endpoint.line.inputs.overflowed = 0;
            [0, URGENT].into_iter().for_each(|key| endpoint.note_readable(key));
            while let Some(key) = endpoint.next_to_read() {
                endpoint.read_batch(&mut host, key);
            }
            endpoint.line.inputs.overflowed
        });
        assert_eq!((&overflows[1..], endpoint.reads.unread_from()), (&[0; 2][..], None));
    }

    #[test]
    fn a_flooded_socket_does_not_keep_a_turn_from_the_others() {
        let mut endpoint = Endpoint::default();
        let read = turn(&mut endpoint, [0, 1], TimeDelta::ZERO);
        assert_eq!(read.iter().filter(|&&key| key == 1).count(), BATCHES);
        assert!(!endpoint.reads.is_pressed());
    }
}
