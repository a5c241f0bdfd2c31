//! A lane: symbols waiting to be mixed, one from each of a few queues, at set ages.
//!
//! A fade takes everything that a path sends for a while, so a repair is worth most when the
//! symbols in it are far apart in time, and each is far from its own source. A dense repair of the
//! whole window mends nothing until it mends everything; a repair of two or three mends one at once.

use std::collections::VecDeque;
use std::ops::Range;

use crate::{Time, TimeDelta};

/// When one queue's symbols are taken, as shares of the path's [`Reach::aim`].
#[derive(Clone, Copy)]
pub struct Lags {
    /// From this age on, if the other queues have one ready too.
    ready: f32,
    /// At this one, whatever they have.
    forced: Option<f32>,
}

impl Lags {
    pub const AT_ONCE: Self = Self::between(0.0, 0.0);

    pub const fn between(ready: f32, forced: f32) -> Self {
        Self { ready, forced: Some(forced) }
    }

    /// The symbol only rides along with another queue's, and never costs a datagram of its own.
    pub const fn riding_from(ready: f32) -> Self {
        Self { ready, forced: None }
    }
}

/// The ages at which a path can still save a symbol.
#[derive(Clone, Copy, Debug, Default, PartialEq)]
pub struct Reach {
    /// A symbol sent any older would arrive late.
    pub horizon: TimeDelta,
    /// The age to plan a last chance for, which leaves room to queue behind a frame.
    pub aim: TimeDelta,
    /// How early a repair may go, to leave in one system call with whatever is leaving anyway.
    pub haste: TimeDelta,
    /// How long a repair takes to leave, allowing for the sources that go before it.
    slot: TimeDelta,
}

impl Reach {
    /// `delay` is a small datagram's, and a full one takes `datagram` longer on each of two hops.
    pub fn new(time_allowed: TimeDelta, delay: TimeDelta, datagram: TimeDelta) -> Self {
        // A path that seems too slow may only be so by the clock bound; leave it something to send.
        let horizon = (time_allowed - delay - datagram * 2).max(time_allowed / 8);
        let margin = (horizon / 16).max(TimeDelta::from_micros(1_500)).min(horizon / 4);
        let haste = (horizon / 8).min(TimeDelta::from_millis(2));
        Self { horizon, aim: horizon - margin, haste, slot: datagram * 2 }
    }

    fn at(self, share: f32) -> TimeDelta {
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
        let waits = self.lags.ready > 0.0 && self.lags.forced.is_some();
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
        for Tap { lags, queue } in &self.taps {
            let age = |share| queue.front().map(|&(_, from)| from + reach.at(share));
            all_ready = all_ready.zip(age(lags.ready)).map(|(others, own)| others.max(own));
            forced = forced.into_iter().chain(lags.forced.and_then(age)).min();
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
        for Tap { lags, queue } in &mut self.taps {
            let ready = queue.pop_front_if(|(_, from)| *from + reach.at(lags.ready) <= now);
            mix.extend(ready.map(|(booking, _)| booking.number..booking.number + 1));
        }
        mix.sort_unstable_by_key(|run| run.start);
        mix.dedup();
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    /// So that a share of the aim reads as milliseconds in a hundred.
    const REACH: Reach = Reach {
        horizon: TimeDelta::from_millis(110),
        aim: TimeDelta::from_millis(100),
        haste: TimeDelta::ZERO,
        slot: TimeDelta::from_millis(1),
    };

    fn at(millis: u64) -> Time {
        Time::default() + TimeDelta::from_millis(1_000 + millis)
    }

    /// A symbol that is numbered by the millisecond of its birth.
    fn born(millis: u64) -> Booking {
        Booking { number: millis, born: at(millis) }
    }

    /// Every repair, when it is due: the millisecond, and its symbols.
    fn repairs(lane: &mut Lane) -> Vec<(u64, Vec<u64>)> {
        let next = || {
            let (due, mut mix) = (lane.due(REACH)?, Vec::new());
            lane.take(due, REACH, &mut mix);
            Some(((due - at(0)).as_micros() / 1_000, mix.into_iter().flatten().collect()))
        };
        std::iter::from_fn(next).collect()
    }

    #[test]
    fn two_hands_share_a_repair_and_a_symbol_with_no_partner_goes_alone() {
        let mut lane = Lane::new(&[Lags::between(0.25, 0.5), Lags::between(0.75, 1.0)]);
        [0, 40, 60].into_iter().for_each(|millis| lane.deal(born(millis), REACH));
        assert_eq!(repairs(&mut lane), [(75, vec![0, 40]), (160, vec![60])]);
    }

    #[test]
    fn an_old_symbol_rides_with_a_new_one_and_never_alone() {
        let mut lane = Lane::new(&[Lags::AT_ONCE, Lags::riding_from(0.5)]);
        [0, 30, 60].into_iter().for_each(|millis| lane.book(born(millis), REACH));
        assert_eq!(repairs(&mut lane), [(0, vec![0]), (30, vec![30]), (60, vec![0, 60])]);
    }

    #[test]
    fn a_frame_starts_early_enough_for_its_last_symbol_to_leave_in_time() {
        let mut lane = Lane::new(&[Lags::between(1.0, 1.0)]);
        (0..3).for_each(|number| lane.book(Booking { number, born: at(0) }, REACH));
        assert_eq!(repairs(&mut lane), [(98, vec![0]), (99, vec![1]), (100, vec![2])]);
    }
}
