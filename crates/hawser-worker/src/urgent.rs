//! Datagrams from the urgent sockets, while they wait for their place among the others.
//!
//! A port's urgent socket is read first. But its datagrams share their packet numbers with those of the ordinary socket,
//! and a packet that overtook many would make those count as lost. So the two are merged in the order of arrival. Only
//! those that a turn does not reach in that order overtake.

use std::iter;

use hawser_wire::{Envelope, Received};

use crate::Batch;

/// Added to the number of a socket, it gives that of the socket at the same port which gets the datagrams that match
/// [`URGENT_PATTERN`](crate::URGENT_PATTERN).
pub const URGENT: usize = 1 << 30;
/// An end holds no further batch beyond so many datagrams. That is over 100 ms of a full thread's commands.
const MOST_HELD: usize = 2_048;

/// Oldest first, for each socket.
#[derive(Default)]
pub(crate) struct Held(Vec<HeldDatagram>);

struct HeldDatagram {
    /// The ordinary socket of its port.
    socket: usize,
    envelope: Envelope,
    bytes: Box<[u8]>,
    has_overtaken: bool,
}

impl Held {
    pub fn is_full(&self) -> bool {
        self.0.len() >= MOST_HELD
    }

    pub fn runs(&self) -> impl Iterator<Item = Received<'_>> {
        self.0.iter().map(HeldDatagram::received)
    }

    /// Keeps a batch from the urgent socket beside `socket`.
    pub fn hold(&mut self, socket: usize, batch: Batch<'_, '_>) {
        self.0.extend(batch.datagrams.map(|Received { envelope, bytes }| HeldDatagram {
            socket,
            envelope,
            bytes: bytes.into(),
            has_overtaken: false,
        }));
    }

    /// Gives `take` a batch of `socket`, with the held datagrams that did not arrive after what is left in the socket.
    pub fn merge(
        &mut self,
        socket: usize,
        batch: Batch<'_, '_>,
        take: impl FnOnce(&mut dyn Iterator<Item = Received<'_>>),
    ) {
        let last = batch.arrived.filter(|_| batch.has_more).map(|[_, last]| last);
        let is_due = |it: &HeldDatagram| {
            it.socket == socket && last.is_none_or(|last| it.envelope.arrived <= last)
        };
        if !self.0.iter().any(is_due) {
            return take(batch.datagrams);
        }
        let mut held = self.0.iter().filter(|it| is_due(it)).map(HeldDatagram::received).peekable();
        let mut read = batch.datagrams.peekable();
        take(&mut iter::from_fn(|| {
            let next = read.peek().map(|it| it.envelope.arrived);
            let is_first = |it: &Received<'_>| next.is_none_or(|next| it.envelope.arrived <= next);
            held.next_if(is_first).or_else(|| read.next())
        }));
        self.0.retain(|it| !is_due(it));
    }

    /// Those that it has not given here before. They stay.
    pub fn overtaking(&mut self) -> impl Iterator<Item = Received<'_>> {
        let is_new = |it: &mut HeldDatagram| !std::mem::replace(&mut it.has_overtaken, true);
        self.0.iter_mut().filter_map(move |it| is_new(it).then(|| it.received()))
    }

    pub fn forget(&mut self, socket: usize) {
        self.0.retain(|it| it.socket != socket);
    }
}

impl HeldDatagram {
    fn received(&self) -> Received<'_> {
        Received { envelope: self.envelope, bytes: &self.bytes }
    }
}

#[cfg(test)]
mod tests {
    use hawser_wire::Time;

    use super::*;

    /// Each datagram is one byte, which is also the time of its arrival.
    fn with_batch(times: &[u8], has_more: bool, take: impl FnOnce(Batch<'_, '_>)) {
        let (from, at) = (([192, 0, 2, 1], 1).into(), |it: u8| Time::from_nanos(it.into()));
        let datagrams = &mut times.chunks(1).map(|it| Received::new(from, at(it[0]), it));
        let arrived = Some([times[0], times[times.len() - 1]].map(at));
        take(Batch { datagrams, arrived, has_more, dropped: 0 });
    }

    #[test]
    fn held_datagrams_take_their_places_and_the_others_overtake_once() {
        let (mut held, mut order) = (Held::default(), Vec::new());
        with_batch(&[1, 4, 8, 11], false, |it| held.hold(0, it));
        for (times, has_more) in [([2, 3, 5], true), ([6, 7, 9], false)] {
            with_batch(&times, has_more, |it| {
                held.merge(0, it, |all| order.extend(all.map(|it| it.bytes[0])))
            });
            (0..2).for_each(|_| order.extend(held.overtaking().map(|it| 100 + it.bytes[0])));
        }
        assert_eq!(order, [1, 2, 3, 4, 5, 108, 111, 6, 7, 8, 9, 11]);
    }
}
