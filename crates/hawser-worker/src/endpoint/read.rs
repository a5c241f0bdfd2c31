//! Which socket a turn reads next, and for how long.
//!
//! A thread that is behind reads its sockets in the order in which their datagrams arrived. Otherwise one path's
//! repairs would overtake another's sources, and be decoded for nothing. And it reads only for a short time, so
//! that deliveries, reports and its own messages do not wait until the sockets are empty.

use hawser_wire::{Time, TimeDelta};

use super::Endpoint;

/// The most batches that a turn reads from one socket, so that a flood cannot starve the others.
const BATCHES: usize = 8;
/// A turn stops reading once its connections' packets have taken this long, or as long as the last turn took for
/// its messages. Datagrams that are refused do not count, so a flood cannot use it up. Nor do control packets: none
/// is shed, and a backlog of them costs least if each connection is served once for many.
const READ_TIME: TimeDelta = TimeDelta::from_millis(1);

#[derive(Default)]
pub(super) struct Reads {
    /// The sockets that are not known to be empty.
    unread: Vec<Unread>,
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

    /// The socket to read a batch from, if this turn is to read more. Give the batch to
    /// [`handle_datagrams`](Self::handle_datagrams), and then call [`note_read`](Self::note_read).
    pub(super) fn next_to_read(&mut self) -> Option<usize> {
        let reads = &mut self.reads;
        let most = |it: &Unread| if it.is_flooded && reads.is_pressed { 1 } else { BATCHES };
        let open = reads.unread.iter().filter(|it| it.batches < most(it));
        let next = open.min_by_key(|it| it.read_to);
        if next.is_some() && reads.spent < READ_TIME.max(reads.fed_for) {
            reads.is_in_flood = next.is_some_and(|it| it.is_flooded);
            return next.map(|it| it.key);
        }
        (reads.is_pressed, reads.ended) = (next.is_some(), self.clock);
        None
    }

    /// Says when the last datagram of a socket's batch arrived, or that the socket is now empty.
    pub(super) fn note_read(&mut self, key: usize, unread_from: Option<Time>) {
        let is_flooded = std::mem::take(&mut self.reads.is_in_flood);
        self.reads.unread.retain_mut(|it| {
            if it.key == key {
                (it.read_to, it.batches, it.is_flooded) = (unread_from, it.batches + 1, is_flooded);
            }
            it.key != key || unread_from.is_some()
        });
    }
}

impl Reads {
    pub fn begin_turn(&mut self) {
        self.spent = TimeDelta::ZERO;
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
    use super::*;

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
    fn a_flooded_socket_does_not_keep_a_turn_from_the_others() {
        let mut endpoint = Endpoint::default();
        let read = turn(&mut endpoint, [0, 1], TimeDelta::ZERO);
        assert_eq!(read.iter().filter(|&&key| key == 1).count(), BATCHES);
        assert!(!endpoint.reads.is_pressed());
    }
}
