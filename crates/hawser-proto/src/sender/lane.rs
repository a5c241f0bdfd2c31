//! A lane: symbols waiting to be mixed, one from each of a few queues, at set ages.
//!
//! A fade takes everything that a path sends for a while, so a repair is worth most when the
//! symbols in it are far apart in time, and each is far from its own source. A dense repair of the
//! whole window mends nothing until it mends everything; a repair of two or three mends one at once.

use std::collections::VecDeque;
use std::ops::Range;

use crate::{Span, Time};

/// When one queue's symbols are taken, as shares of the path's [`Reach::aim`]: from the first age
/// on if the others have one ready too, and at the second whatever they have.
pub type Lags = (f32, f32);

/// The ages at which a path can still save a symbol.
#[derive(Clone, Copy, Debug, Default, PartialEq)]
pub struct Reach {
    /// A symbol sent any older would arrive late.
    pub horizon: Span,
    /// The age to plan a last chance for, which leaves room to queue behind a frame.
    pub aim: Span,
    /// How early a repair may go, to leave in one system call with whatever is leaving anyway.
    pub haste: Span,
    /// How long a repair takes to leave, allowing for the sources that go before it.
    slot: Span,
}

impl Reach {
    /// `delay` is a small datagram's, and a full one takes `datagram` longer on each of two hops.
    pub fn new(time_allowed: Span, delay: Span, datagram: Span) -> Self {
        // A path that seems too slow may only be so by the clock bound; leave it something to send.
        let horizon = (time_allowed - delay - datagram * 2).max(time_allowed / 8);
        let margin = (horizon / 16).max(Span::from_micros(1_500)).min(horizon / 4);
        let haste = (horizon / 8).min(Span::from_millis(2));
        Self { horizon, aim: horizon - margin, haste, slot: datagram * 2 }
    }

    fn at(self, share: f32) -> Span {
        self.aim.scaled(share.into())
    }
}

/// A symbol waiting in a queue.
#[derive(Clone, Copy, Debug)]
pub struct Booking {
    pub number: u64,
    pub born: Time,
}

struct Tap {
    lags: Lags,
    /// Each with the time that its lags are counted from: its birth, or earlier if it must make way
    /// for the rest of a frame behind it.
    queue: VecDeque<(Booking, Time)>,
}

impl Tap {
    /// Longer frames than this are only partly brought forward, which bounds the work.
    const LOOK_BACK: usize = 64;

    fn push(&mut self, booking: Booking, reach: Reach) {
        let mut behind = booking.born;
        let waits = self.lags.0 > 0.0 && self.lags.1.is_finite();
        for (_, from) in self.queue.iter_mut().rev().take(if waits { Self::LOOK_BACK } else { 0 }) {
            behind = behind - reach.slot;
            if *from <= behind {
                break;
            }
            *from = behind;
        }
        self.queue.push_back((booking, booking.born));
    }
}

pub struct Lane {
    taps: Vec<Tap>,
    /// The queue that the last symbol was dealt to.
    turn: usize,
}

impl Lane {
    pub fn new(lags: &[Lags]) -> Self {
        Self {
            taps: lags.iter().map(|&lags| Tap { lags, queue: VecDeque::new() }).collect(),
            turn: 0,
        }
    }

    /// Puts the symbol in every queue: it will be in as many repairs.
    pub fn book(&mut self, booking: Booking, reach: Reach) {
        self.taps.iter_mut().for_each(|tap| tap.push(booking, reach));
    }

    /// Puts it in the next queue in turn: it will be in one repair, and share the cost.
    pub fn deal(&mut self, booking: Booking, reach: Reach) {
        self.turn = (self.turn + 1) % self.taps.len();
        self.taps[self.turn].push(booking, reach);
    }

    /// When the next repair is due: once every queue has a symbol ready, or any cannot wait.
    pub fn due(&self, reach: Reach) -> Option<Time> {
        let (mut all_ready, mut forced) = (Some(Time::default()), None::<Time>);
        for Tap { lags: (least, most), queue } in &self.taps {
            let born = queue.front().map(|&(_, from)| from);
            all_ready =
                all_ready.zip(born).map(|(others, born)| others.max(born + reach.at(*least)));
            if let Some(born) = born.filter(|_| most.is_finite()) {
                forced = forced.into_iter().chain([born + reach.at(*most)]).min();
            }
        }
        all_ready.into_iter().chain(forced).min()
    }

    /// Drops the symbols that were born before `since`, or are numbered below `first`.
    pub fn expire(&mut self, since: Time, first: u64) {
        for Tap { queue, .. } in &mut self.taps {
            while queue
                .pop_front_if(|(booking, _)| booking.born < since || booking.number < first)
                .is_some()
            {}
        }
    }

    /// Takes the symbols of a repair that is due, into `mix`, ascending.
    pub fn take(&mut self, now: Time, reach: Reach, mix: &mut Vec<Range<u64>>) {
        for Tap { lags: (least, _), queue } in &mut self.taps {
            let ready = queue.pop_front_if(|(_, from)| *from + reach.at(*least) <= now);
            mix.extend(ready.map(|(booking, _)| booking.number..booking.number + 1));
        }
        mix.sort_unstable_by_key(|run| run.start);
        mix.dedup();
    }
}
