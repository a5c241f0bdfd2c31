//! When a steady stream's next message will come.
//!
//! A send of its own costs every hop far more than its bytes. So the repeats and the filler of a slow stream *ride*: they
//! leave with its later messages. `journal/decisions/riding-repeats.md` has the measurements.

use hawser_wire::{Time, TimeDelta};

/// The weight of a new interval is one part in this many.
const MEMORY: u64 = 8;
/// A stream is steady while its intervals differ from their mean by at most one part in this many, on average.
const JITTER_PARTS: u64 = 6;

/// The intervals between a stream's frames.
#[derive(Default)]
pub struct Cadence {
    last: Time,
    mean: TimeDelta,
    deviation: TimeDelta,
    wait: TimeDelta,
}

/// The next frame of a steady stream.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct NextFrame {
    /// When it will have reached the lanes.
    pub at: Time,
    pub interval: TimeDelta,
    /// The longest that a recent frame has taken for that, as when its thread takes long turns.
    pub wait: TimeDelta,
}

impl Cadence {
    /// Takes in when the newest message of a frame was sent. Returns the next frame, if the stream is steady.
    pub fn note_frame(&mut self, now: Time, sent_at: Time) -> Option<NextFrame> {
        let interval = sent_at - std::mem::replace(&mut self.last, sent_at);
        let error = (interval - self.mean).max(self.mean - interval);
        let follow = |mean: TimeDelta, new: TimeDelta| mean - mean / MEMORY + new / MEMORY;
        self.wait = (self.wait - self.wait / (2 * MEMORY)).max(now - sent_at);
        // A pause must not be remembered for long. After a change of rate the mean starts afresh.
        self.deviation = follow(self.deviation, error.min(self.mean));
        if error <= self.mean / 2 {
            self.mean = follow(self.mean, interval);
        } else if self.deviation >= self.mean / 3 {
            (self.mean, self.deviation) = (interval, interval / 3);
        }
        (self.deviation < self.mean / JITTER_PARTS).then_some(NextFrame {
            at: sent_at + self.mean + self.wait,
            interval: self.mean,
            wait: self.wait,
        })
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    /// The interval that it expects after each of these, in milliseconds.
    fn expected(intervals: impl IntoIterator<Item = u64>) -> Vec<Option<u64>> {
        let (mut cadence, mut now) = (Cadence::default(), Time::from_nanos(1 << 40));
        let note = |micros| {
            now += TimeDelta::from_micros(micros);
            cadence.note_frame(now, now).map(|it| (it.interval.as_micros() + 500) / 1_000)
        };
        intervals.into_iter().map(note).collect()
    }

    #[test]
    fn it_follows_a_steady_stream_through_jitter_a_pause_and_a_new_rate() {
        let steady = |mean: u64| (0..40).map(move |it| mean - 700 + it % 2 * 1_400);
        let all =
            expected(steady(10_000).chain([900_000]).chain(steady(10_000)).chain(steady(25_000)));
        assert!(all[20..40].iter().chain(&all[45..81]).all(|&it| it == Some(10)), "{all:?}");
        assert!(all[101..].iter().all(|&it| it == Some(25)), "{all:?}");
    }

    #[test]
    fn it_seldom_expects_anything_of_random_messages() {
        let mut rng = fastrand::Rng::with_seed(1);
        let all = expected((0..10_000).map(|_| (-10_000.0 * rng.f64().ln()) as u64));
        assert!(all.iter().flatten().count() < 20);
    }
}
