//! The interleaver, at a sender or a relay: which symbols go into a copy or a sparse repair, and when.
//!
//! A fade takes everything that a path sends for a while. So a repair is worth most when its
//! symbols are far apart in time, and each is far from its own source. This is a convolutional
//! interleaver: each *branch* delays its symbols by a different *lag*, and a repair takes one symbol
//! from each branch. The number of branches is the repair's *degree*.

mod sparse;

use std::collections::VecDeque;
use std::ops::Range;

use hawser_wire::{Time, TimeDelta};

pub use self::sparse::{SparseRepairs, UsualLength};

/// A symbol's number, and when the application sent its first message.
#[derive(Clone, Copy, Debug)]
pub struct Symbol {
    pub number: u64,
    pub sent_at: Time,
}

/// The ages at which one path can still deliver a symbol in time (RFC 8681, section 3.3).
#[derive(Clone, Copy, Debug, Default, PartialEq)]
pub struct EncodingWindow {
    /// A symbol that is older than this when it is sent arrives late.
    pub duration: TimeDelta,
    /// The age at which a symbol's last repair is planned. It leaves time to wait behind a frame.
    pub last_chance: TimeDelta,
    /// How early a repair may be sent, or how late a small copy, to share a system call with packets that leave anyway.
    pub batching: TimeDelta,
    /// The time between two repairs of a frame, allowing for the sources that go before them.
    spacing: TimeDelta,
}

impl EncodingWindow {
    /// The duration is at least `max_delay` divided by this. A path may seem too slow only because
    /// the clock bound is loose, so it is always left something to send.
    const MIN_DURATION_PARTS: u64 = 8;
    const MIN_MARGIN: TimeDelta = TimeDelta::from_micros(1_500);
    /// The time between two frames of a console with four cameras at 60 frames a second.
    const MAX_BATCHING: TimeDelta = TimeDelta::from_micros(4_200);

    /// `delay` is a small packet's one-way delay. A full one takes `packet_time` longer on each of
    /// the two hops.
    pub fn new(max_delay: TimeDelta, delay: TimeDelta, packet_time: TimeDelta) -> Self {
        let spacing = packet_time * 2;
        let duration = (max_delay - delay - spacing).max(max_delay / Self::MIN_DURATION_PARTS);
        let margin = (duration / 16).max(Self::MIN_MARGIN).min(duration / 4);
        let batching = (duration / 4).min(Self::MAX_BATCHING);
        Self { duration, last_chance: duration - margin, batching, spacing }
    }

    /// A relay's window, from the last chance that the sender has told it.
    pub fn with_last_chance(last_chance: TimeDelta, packet_time: TimeDelta) -> Self {
        let duration = last_chance + (last_chance / 15).max(Self::MIN_MARGIN);
        let window = Self::new(duration + packet_time * 2, TimeDelta::ZERO, packet_time);
        Self { last_chance, ..window.punctual() }
    }

    /// The same with less batching. Repairs that are the last chance against a long fade lose most by leaving early.
    pub fn punctual(self) -> Self {
        Self { batching: self.batching / 4, ..self }
    }

    fn age_at(self, lag: f32) -> TimeDelta {
        self.last_chance.scaled(lag.into())
    }
}

/// When one branch gives up a symbol, as shares of [`EncodingWindow::last_chance`].
#[derive(Clone, Copy)]
pub struct Lags {
    /// From this age on, if the other branches have a symbol ready too.
    ready: f32,
    /// At this age, whatever the other branches have.
    forced: Option<f32>,
}

impl Lags {
    pub const AT_ONCE: Self = Self::between(0.0, 0.0);

    pub const fn between(ready: f32, forced: f32) -> Self {
        Self { ready, forced: Some(forced) }
    }

    /// The symbol is only added to another branch's, and never costs a packet of its own.
    pub const fn optional_from(ready: f32) -> Self {
        Self { ready, forced: None }
    }
}

pub struct Interleaver {
    branches: Vec<Branch>,
    /// The branch that got the last symbol from [`Self::push_to_next`].
    last_branch: usize,
    /// The symbols in all the branches. Most interleavers have none, and are asked for each packet.
    queued: usize,
}

struct Branch {
    lags: Lags,
    /// Each symbol with the time that its lags count from. That is when it was sent, or earlier if
    /// the rest of its frame has to leave after it.
    queue: VecDeque<(Symbol, Time)>,
}

impl Interleaver {
    pub fn new(lags: &[Lags]) -> Self {
        let branches = lags.iter().map(|&lags| Branch { lags, queue: VecDeque::new() }).collect();
        Self { branches, last_branch: 0, queued: 0 }
    }

    /// Adds the symbol to every branch, so it will be in that many repairs.
    pub fn push_to_all(&mut self, symbol: Symbol, window: EncodingWindow) {
        self.branches.iter_mut().for_each(|branch| branch.push(symbol, window));
        self.queued += self.branches.len();
    }

    /// The same, but it waits for packets that leave anyway, for at most [`EncodingWindow::batching`].
    pub fn push_to_next_send(&mut self, symbol: Symbol, window: EncodingWindow) {
        let from = symbol.sent_at + window.batching;
        self.branches.iter_mut().for_each(|branch| branch.queue.push_back((symbol, from)));
        self.queued += self.branches.len();
    }

    /// Adds the symbol to the next branch in turn, so it will be in one repair.
    pub fn push_to_next(&mut self, symbol: Symbol, window: EncodingWindow) {
        self.last_branch = (self.last_branch + 1) % self.branches.len();
        self.branches[self.last_branch].push(symbol, window);
        self.queued += 1;
    }

    /// When the next repair is due: once every branch has a symbol ready, or one cannot wait.
    pub fn due(&self, window: EncodingWindow) -> Option<Time> {
        if self.queued == 0 {
            return None;
        }
        let (mut all_ready, mut forced) = (Some(Time::default()), None::<Time>);
        for Branch { lags, queue } in &self.branches {
            let time_of = |lag| queue.front().map(|&(_, from)| from + window.age_at(lag));
            all_ready = all_ready.zip(time_of(lags.ready)).map(|(others, own)| others.max(own));
            forced = forced.into_iter().chain(lags.forced.and_then(time_of)).min();
        }
        all_ready.into_iter().chain(forced).min()
    }

    /// Drops the symbols that were sent before `since`, or are numbered below `first`.
    pub fn expire(&mut self, since: Time, first: u64) {
        if self.queued == 0 {
            return;
        }
        for Branch { queue, .. } in &mut self.branches {
            while queue.pop_front_if(|(it, _)| it.sent_at < since || it.number < first).is_some() {
                self.queued -= 1;
            }
        }
    }

    /// Moves the symbols of a repair into `runs`, ascending, if one is due. Returns whether one was.
    pub fn pop(&mut self, now: Time, window: EncodingWindow, runs: &mut Vec<Range<u64>>) -> bool {
        if self.due(window).is_none_or(|due| due > now) {
            return false;
        }
        for Branch { lags, queue } in &mut self.branches {
            let ready = queue.pop_front_if(|(_, from)| *from + window.age_at(lags.ready) <= now);
            self.queued -= usize::from(ready.is_some());
            runs.extend(ready.map(|(symbol, _)| symbol.number..symbol.number + 1));
        }
        runs.sort_unstable_by_key(|run| run.start);
        runs.dedup();
        true
    }
}

impl Branch {
    /// The most symbols that one push brings forward, which bounds its work.
    const MAX_BROUGHT_FORWARD: usize = 64;

    fn push(&mut self, symbol: Symbol, window: EncodingWindow) {
        if self.lags.ready > 0.0 && self.lags.forced.is_some() {
            let mut latest = symbol.sent_at;
            for (_, from) in self.queue.iter_mut().rev().take(Self::MAX_BROUGHT_FORWARD) {
                latest = latest - window.spacing;
                if *from <= latest {
                    break;
                }
                *from = latest;
            }
        }
        self.queue.push_back((symbol, symbol.sent_at));
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    /// With this window, a lag of 0.25 is 25 ms.
    const WINDOW: EncodingWindow = EncodingWindow {
        duration: TimeDelta::from_millis(110),
        last_chance: TimeDelta::from_millis(100),
        batching: TimeDelta::ZERO,
        spacing: TimeDelta::from_millis(1),
    };

    fn at(millis: u64) -> Time {
        Time::default() + TimeDelta::from_millis(1_000 + millis)
    }

    /// A symbol that is numbered by the millisecond in which it was sent.
    fn sent(millis: u64) -> Symbol {
        Symbol { number: millis, sent_at: at(millis) }
    }

    /// Every repair: the millisecond in which it is due, and its symbols.
    fn repairs(interleaver: &mut Interleaver) -> Vec<(u64, Vec<u64>)> {
        let next = || {
            let (due, mut runs) = (interleaver.due(WINDOW)?, Vec::new());
            interleaver.pop(due, WINDOW, &mut runs);
            Some(((due - at(0)).as_micros() / 1_000, runs.into_iter().flatten().collect()))
        };
        std::iter::from_fn(next).collect()
    }

    #[test]
    fn two_branches_share_a_repair_and_a_symbol_with_no_partner_goes_alone() {
        let mut it = Interleaver::new(&[Lags::between(0.25, 0.5), Lags::between(0.75, 1.0)]);
        [0, 40, 60].into_iter().for_each(|millis| it.push_to_next(sent(millis), WINDOW));
        assert_eq!(repairs(&mut it), [(75, vec![0, 40]), (160, vec![60])]);
    }

    #[test]
    fn an_optional_symbol_goes_with_a_new_one_and_never_alone() {
        let mut it = Interleaver::new(&[Lags::AT_ONCE, Lags::optional_from(0.5)]);
        [0, 30, 60].into_iter().for_each(|millis| it.push_to_all(sent(millis), WINDOW));
        assert_eq!(repairs(&mut it), [(0, vec![0]), (30, vec![30]), (60, vec![0, 60])]);
    }

    #[test]
    fn a_frame_starts_early_enough_for_its_last_symbol_to_leave_in_time() {
        let mut it = Interleaver::new(&[Lags::between(1.0, 1.0)]);
        (0..3).for_each(|number| it.push_to_all(Symbol { number, sent_at: at(0) }, WINDOW));
        assert_eq!(repairs(&mut it), [(98, vec![0]), (99, vec![1]), (100, vec![2])]);
    }
}
