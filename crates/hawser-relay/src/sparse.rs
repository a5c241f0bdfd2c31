//! The sparse repairs that a relay makes for one stream, in place of its sender.

use std::ops::Range;

use hawser_schedule::interleaving::{EncodingWindow, SparseRepairs, Symbol, UsualLength};
use hawser_wire::{Time, TimeDelta};

use super::transit::Transit;

#[derive(Default)]
pub struct SparseSchedule {
    repairs: SparseRepairs,
    window: EncodingWindow,
    usual_len: UsualLength,
    transit: Transit,
    /// The repairs that are due by then leave with the last frame, or with the last repair that could not wait.
    batch_until: Time,
}

impl SparseSchedule {
    /// Queues a source that has the timestamp `stamp`, for `ratio` repairs for each source.
    pub fn push(
        &mut self,
        arrived: Time,
        (number, stamp, len): (u64, u32, usize),
        ratio: f64,
        window: EncodingWindow,
    ) {
        self.window = window;
        let sent_at = arrived - self.transit.wait(arrived, stamp, window);
        self.repairs.expire(arrived - window.duration);
        if !self.usual_len.is_small(len) {
            self.repairs.push(Symbol { number, sent_at }, ratio, window);
            self.batch_until = arrived + window.batching;
        }
    }

    pub fn due(&self) -> Option<Time> {
        self.repairs.due(self.window)
    }

    /// Whether a repair may leave now, together with other packets.
    pub fn is_nearly_due(&self, now: Time) -> bool {
        self.due().is_some_and(|due| due <= now.max(self.batch_until))
    }

    /// Moves the symbols of a repair that is nearly due into `runs`. Returns whether there was one. It would
    /// wait for `backlog` on the next hop.
    pub fn pop(&mut self, now: Time, backlog: TimeDelta, runs: &mut Vec<Range<u64>>) -> bool {
        let since = now + backlog - self.window.duration;
        self.repairs.expire(since);
        if self.batch_until < now {
            self.batch_until = now + self.window.batching;
        }
        self.repairs.pop(since..self.batch_until, self.window, runs)
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn a_source_that_waited_at_its_sender_is_repeated_sooner_whatever_the_senders_clock() {
        let ms = TimeDelta::from_millis;
        let window = EncodingWindow::with_last_chance(ms(100), TimeDelta::ZERO);
        for first_stamp in [0, 123_456_789, u32::MAX - 150_000] {
            let (mut schedule, start) = (SparseSchedule::default(), Time::default() + ms(5_000));
            let mut due = |number, arrived, sent: u32| {
                let source = (number, first_stamp.wrapping_add(sent * 1_000), 1_000);
                schedule.push(start + ms(arrived), source, 1.0, window);
                let due = schedule.due().unwrap();
                assert!(schedule.pop(due, TimeDelta::ZERO, &mut Vec::new()));
                (due - start + ms(1) / 2).as_micros() / 1_000
            };
            assert_eq!([due(0, 0, 0), due(1, 230, 200), due(2, 400, 400)], [95, 295, 495]);
        }
    }
}
