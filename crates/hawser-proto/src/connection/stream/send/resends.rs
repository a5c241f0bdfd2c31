//! Sends the symbols again that the receiver has named as missing.
//!
//! Repairs follow a path's loss rate. An outage takes far more than that, and with a long deadline those symbols still have time.

use std::ops::Range;

use hawser_plane::send::Lanes;
use hawser_schedule::PathState;
use hawser_schedule::congestion::Pacing;
use hawser_wire::{MAX_PATHS, TICK, Time, TimeDelta};

/// Only so many of the oldest are followed, and so many sent in a tick. That bounds the work.
const MAX_WANTED: usize = 2_048;
const MAX_PER_TICK: usize = 256;
/// Each new symbol allows so many for as long as it lives, so no receiver can ask for more.
const PER_SYMBOL: u64 = 4;
/// They take this share of what the streams leave of a path, and at least the other share of all of it.
const SHARE_OF_SPARE: f64 = 0.5;
const LEAST_SHARE: f64 = 1.0 / 16.0;

/// What a path can give to symbols that are sent again.
#[derive(Clone, Copy, Default)]
pub struct Spare {
    /// Of each tick.
    bytes: u32,
    /// A thread on it has no time for more packets, so it gets one in a tick.
    is_full: bool,
}

impl Spare {
    /// `used` is the rate of all streams, in bits a second.
    pub fn new(pacing: &Pacing, used: f64, is_full: bool) -> Self {
        const BYTES: usize = 1 << 16;
        let rate = BYTES as f64 / pacing.time_for(BYTES).as_secs_f64();
        let spare = ((rate - used / 8.0) * SHARE_OF_SPARE).max(rate * LEAST_SHARE);
        Self { bytes: (spare * TICK.as_secs_f64()) as u32, is_full }
    }
}

#[derive(Default)]
pub struct Resends {
    /// The receiver's newest word, and when it came.
    missing: Vec<Range<u64>>,
    told_at: Time,
    /// Ascending.
    wanted: Vec<Wanted>,
    /// For each path, the bytes that it may still take. A long packet overdraws it.
    credit: [i64; MAX_PATHS],
    allowed: u64,
    allowed_until: u64,
}

#[derive(Clone, Copy)]
struct Wanted {
    number: u64,
    /// It was on its way by then, so a word that comes a round trip later shows that it is lost.
    since: Time,
    /// Each try begins with another path, since one may drop just this stream.
    tries: usize,
}

impl Resends {
    pub fn handle_missing(&mut self, now: Time, missing: Vec<Range<u64>>) {
        (self.missing, self.told_at) = (missing, now);
    }

    /// Whether the receiver has named any since the last tick.
    pub fn is_due(&self) -> bool {
        !self.missing.is_empty()
    }

    /// Call it at each tick at which it is due. `paths` are those that have room, quickest first.
    pub fn tick(
        &mut self,
        now: Time,
        lanes: &mut Lanes,
        paths: &[(usize, Spare)],
        round_trip: TimeDelta,
    ) {
        let live = lanes.admitted();
        let earned = PER_SYMBOL * (live.end - self.allowed_until.max(live.start));
        self.allowed = (self.allowed + earned).min(PER_SYMBOL * (live.end - live.start));
        self.allowed_until = live.end;
        self.follow(now, live);
        for &(index, Spare { bytes, is_full }) in paths {
            let most = if is_full { 1 } else { bytes.into() };
            self.credit[index] = (self.credit[index] + i64::from(bytes)).min(most);
        }

        let mut left = MAX_PER_TICK;
        for wanted in &mut self.wanted {
            let (number, label) = (wanted.number, lanes.window.labels[wanted.number]);
            let mut active = lanes.all().iter().filter(|it| it.plan().state == PathState::Active);
            if active.any(|lane| lane.has_source(number)) {
                wanted.since = now;
            }
            if self.told_at - wanted.since < round_trip || left == 0 || self.allowed == 0 {
                continue;
            }
            let in_turn = paths.iter().cycle().skip(wanted.tries % paths.len().max(1));
            let can_take = |&index: &usize| {
                self.credit[index] > 0
                    && now - label.sent_at <= lanes.all()[index].plan().window.duration
            };
            if let Some(index) = in_turn.take(paths.len()).map(|it| it.0).find(can_take) {
                lanes.repeat(index, number);
                self.credit[index] -= i64::from(label.wire_len);
                (wanted.since, wanted.tries) = (now, wanted.tries + 1);
                (left, self.allowed) = (left - 1, self.allowed - 1);
            }
        }
    }

    /// Brings `wanted` up to the receiver's newest word, as far as those symbols are `live`.
    fn follow(&mut self, now: Time, live: Range<u64>) {
        let mut known = std::mem::take(&mut self.wanted).into_iter().peekable();
        let named = self.missing.drain(..);
        let numbers = named.flat_map(|run| run.start.max(live.start)..run.end.min(live.end));
        self.wanted.extend(numbers.take(MAX_WANTED).map(|number| {
            while known.next_if(|it| it.number < number).is_some() {}
            known.next_if(|it| it.number == number).unwrap_or(Wanted {
                number,
                since: now,
                tries: 0,
            })
        }));
    }
}

#[cfg(test)]
mod tests {
    use hawser_plane::send::Window;
    use hawser_schedule::interleaving::{EncodingWindow, Symbols};
    use hawser_schedule::lane::{Plan, Room};
    use hawser_wire::Seq;
    use hawser_wire::crypto::{Keyring, Secret};
    use hawser_wire::format::FIRST_NUMBER;
    use hawser_wire::format::symbol::Label;

    use super::*;

    /// What leaves in each tick, while the receiver always says that it lacks all of 100 symbols of about 1,100 bytes.
    fn sent_in_ticks(spare: Spare) -> Vec<usize> {
        let (at, zero) = (|tick: u64| Time::default() + TICK * (1_000 + tick), TimeDelta::ZERO);
        let window = Window::new(Keyring::new(Secret::new([7; 32])), 1_200);
        let (mut lanes, mut plan) = (Lanes::new(window, 1, None, 0), Plan::default());
        plan.state = PathState::Active;
        plan.window = EncodingWindow::new(TimeDelta::from_secs(60), zero, zero);
        lanes.set_plan(0, plan);
        for seq in (0..100).map(Seq) {
            let label = Label { seq, sent_at: at(0) };
            assert!(lanes.send((at(0), zero), label, &[0; 1_000], &[0; MAX_PATHS]));
        }
        let mut resends = Resends::default();
        let sent = |tick| {
            resends.handle_missing(at(tick), Vec::from_iter(Some(FIRST_NUMBER..u64::MAX)));
            resends.tick(at(tick), &mut lanes, &[(0, spare)], TICK * 3);
            let mut pop = || lanes.pop(at(tick), 0, (Room::Repairs, zero), &mut Symbols::new());
            std::iter::from_fn(|| pop().then_some(())).count()
        };
        Vec::from_iter((0..1_000).map(sent))
    }

    #[test]
    fn a_receiver_that_always_asks_gets_a_bounded_number_at_the_spare_rate() {
        let sent = sent_in_ticks(Spare { bytes: 10_000, is_full: false });
        assert_eq!(sent[..4], [100, 0, 0, 10]);
        assert_eq!((sent[1..].iter().max(), sent[1..].iter().sum()), (Some(&10), 400));
        assert_eq!(
            sent_in_ticks(Spare { bytes: 10_000, is_full: true })[1..].iter().max(),
            Some(&1)
        );
    }
}
