//! When the two ends can afford to cut symbols for a path with a reduced MTU.
//!
//! Shorter symbols mean two or three times the packets, on all paths. Anyone on one path can ask for that, by dropping
//! its long datagrams, and can ask it of all a thread's connections at once. Nothing tells this from an honest tunnel.
//! So it is done only with time that both ends' threads have to spare. Unless they have plenty, each connection starts
//! at a random moment, so that the load rises slowly enough to be seen. It rises half as fast while a load is high, since
//! the next sign is then a queue. All stop when a thread is full.
//!
//! The wait ends if a wider path fails during it. Nobody on the narrow path can bring that about, and the stream then
//! needs all that is left.

use hawser_wire::format::control::ThreadLoad;
use hawser_wire::{TICK, Time, TimeDelta};

/// The starts are spread over this time. The peer's load is known within about a twelfth of it.
const SPREAD: TimeDelta = TimeDelta::from_secs(2);
/// After a thread was full, nobody starts for this long.
const HOLD_DOWN: TimeDelta = TimeDelta::from_secs(5);
/// An MTU that falls below this share of what it was means more packets again, so it is a new start.
const MUCH_LOWER: f64 = 0.75;
/// A thread with a light load has time for so many times the packets.
const LIGHT_LOAD_PIECES: usize = 3;

/// Says when one path's reduced MTU may shorten the symbols.
#[derive(Debug)]
pub struct CutTimer {
    configured_mtu: usize,
    /// The highest MTU since the wait began, and when the wait ends.
    start: Option<(usize, Time)>,
    waiting_since: Time,
    held_until: Time,
}

impl CutTimer {
    pub fn new(configured_mtu: usize) -> Self {
        let never = Time::default();
        Self { configured_mtu, start: None, waiting_since: never, held_until: never }
    }

    /// `load` is the higher of the two ends'. `draw` gives a random number from 0 to 1, which no observer may know.
    pub fn tick(
        &mut self,
        now: Time,
        reduced_mtu: Option<usize>,
        load: ThreadLoad,
        draw: impl FnOnce() -> f64,
    ) {
        if load == ThreadLoad::Full {
            self.held_until = now + HOLD_DOWN;
        }
        self.start = reduced_mtu.filter(|_| now >= self.held_until).map(|mtu| match self.start {
            Some((highest, at)) if mtu as f64 >= highest as f64 * MUCH_LOWER => {
                let is_slowed = load == ThreadLoad::High && now < at;
                (highest.max(mtu), if is_slowed { at + TICK / 2 } else { at })
            }
            _ if load == ThreadLoad::Light && mtu * LIGHT_LOAD_PIECES >= self.configured_mtu => {
                (mtu, now)
            }
            _ => {
                self.waiting_since = now;
                (mtu, now + SPREAD.scaled(draw()))
            }
        });
    }

    pub fn is_affordable(&self, now: Time) -> bool {
        self.start.is_some_and(|(_, at)| now >= at)
    }

    /// Whether it only waits for its turn, and did so already at `time`.
    pub fn has_waited_since(&self, time: Time) -> bool {
        self.start.is_some() && self.waiting_since < time
    }
}

#[cfg(test)]
mod tests {
    use super::ThreadLoad::{Full, High, Light, Moderate};
    use super::*;

    /// Each step has its millisecond, the reduced MTU, the load, and whether symbols may then be cut.
    #[track_caller]
    fn play(configured_mtu: usize, steps: &[(u64, usize, ThreadLoad, bool)]) {
        let mut timer = CutTimer::new(configured_mtu);
        for &(millis, mtu, load, expected) in steps {
            let now = Time::default() + TimeDelta::from_millis(millis);
            timer.tick(now, Some(mtu), load, || 0.5);
            assert_eq!(timer.is_affordable(now), expected, "at {millis} ms");
        }
    }

    #[test]
    fn it_starts_at_once_only_with_time_for_all_the_packets() {
        play(1_400, &[(0, 530, Light, true), (20, 530, Moderate, true)]);
        play(
            1_400,
            &[
                (0, 530, Moderate, false),
                (900, 1_280, Moderate, false),
                (1_100, 1_280, Moderate, true),
            ],
        );
        play(9_000, &[(0, 1_280, Light, false), (1_100, 1_280, Light, true)]);
    }

    #[test]
    fn it_waits_again_after_a_much_lower_mtu() {
        play(
            1_400,
            &[(0, 1_280, Light, true), (20, 1_000, Moderate, true), (40, 800, Moderate, false)],
        );
    }

    #[test]
    fn it_waits_twice_as_long_while_the_load_is_high() {
        let ticks = (0..150).map(|tick| (20 * tick, 1_280, High, tick >= 99));
        play(1_400, &Vec::from_iter(ticks));
    }

    #[test]
    fn it_stays_off_after_a_thread_was_full() {
        let steps =
            [(0, Light, true), (20, Full, false), (5_000, Light, false), (5_100, Light, true)];
        play(1_400, &steps.map(|(millis, load, expected)| (millis, 1_280, load, expected)));
    }
}
