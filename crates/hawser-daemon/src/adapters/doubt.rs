//! Whether the input that the host drops is a gateway's, by the host's count just before and after some of its sends.
//!
//! Another packet's drop can fall between those two readings. How often that happens by chance follows from how quickly the
//! count grows.

use hawser_proto::TimeDelta;

use super::host_drops::Reading;

/// So many samples must agree.
const SAMPLES: u32 = 3;
/// The way counts as blocked only if other packets' drops are less likely than this to explain the samples. A thread may
/// begin sixty doubts in a second.
const CHANCE: f64 = 1e-7;
/// A thread that takes longer from one reading to the next has probably waited for its core.
const BRIEF: TimeDelta = TimeDelta::from_millis(2);

#[derive(Default)]
pub(super) struct Doubt {
    all: Samples,
    /// The same without the long ones that have vanished. Those prove little, and would hide what the others prove.
    brief: Samples,
    passed_in_a_row: u32,
    /// The first reading and the last.
    span: Option<[Reading; 2]>,
}

/// Sends that were not seen in the socket.
#[derive(Default)]
struct Samples {
    /// The count has grown during so many, and during so many it has not.
    vanished: u32,
    passed: u32,
    /// How long those took together.
    bracketed: TimeDelta,
}

impl Doubt {
    /// Takes in the readings around a send.
    pub fn note(&mut self, before: Reading, after: Reading, is_seen: bool) {
        self.span.get_or_insert([before; 2])[1] = after;
        if is_seen {
            return;
        }
        let (took, has_vanished) = (after.at - before.at, after.count > before.count);
        self.passed_in_a_row = if has_vanished { 0 } else { self.passed_in_a_row + 1 };
        self.all.add(took, has_vanished);
        if took <= BRIEF || !has_vanished {
            self.brief.add(took, has_vanished);
        }
    }

    /// Whether the last sends have got through.
    pub fn is_open(&self) -> bool {
        self.passed_in_a_row >= SAMPLES
    }

    /// A count that has fallen back had only caught a packet on another core.
    pub fn may_have_lost(&self) -> bool {
        self.all.vanished > 0 && self.span.is_some_and(|[first, last]| last.count > first.count)
    }

    pub fn is_blocked(&self) -> bool {
        self.span.is_some_and(|span| self.all.show_a_block(span) || self.brief.show_a_block(span))
    }
}

impl Samples {
    fn add(&mut self, took: TimeDelta, has_vanished: bool) {
        self.bracketed = self.bracketed + took;
        *if has_vanished { &mut self.vanished } else { &mut self.passed } += 1;
    }

    fn show_a_block(&self, [first, last]: [Reading; 2]) -> bool {
        let (vanished, passed) = (f64::from(self.vanished), f64::from(self.passed));
        let (dropped, samples) = ((last.count - first.count) as f64, vanished + passed);
        // If none of the drops were this way's, a sample would have one at most this often.
        let share = self.bracketed.as_nanos() as f64 / (last.at - first.at).as_nanos() as f64;
        let hit = dropped * share / samples;
        self.vanished >= SAMPLES * self.passed.max(1)
            && dropped >= vanished
            && passed * samples.ln() + vanished * hit.ln() < CHANCE.ln()
    }
}

#[cfg(test)]
mod tests {
    use hawser_proto::Time;

    use super::*;

    fn reading(count: i64, micros: u64) -> Reading {
        Reading { count, at: Time::from_nanos(1_000 * micros) }
    }

    /// Examines a send every `every_ms`, for 150 µs each, while the host drops `others` packets a second at random.
    /// Returns the first send at which the way counts as blocked.
    fn blocked_at(is_blocked: bool, every_ms: u64, others: f64, sends: u64) -> Option<u64> {
        let (mut doubt, mut state, mut count, mut next_drop) = (Doubt::default(), 1_u64, 0, 0.0);
        let mut read = |micros: u64, own: i64| {
            while next_drop < micros as f64 {
                state = state.wrapping_mul(6_364_136_223_846_793_005).wrapping_add(1);
                next_drop -= (((state >> 11) + 1) as f64 / 2_f64.powi(53)).ln() * 1e6 / others;
                count += 1;
            }
            count += own;
            reading(count, micros)
        };
        (1..=sends).find(|send| {
            let at = 1_000 * every_ms * send;
            doubt.note(read(at, 0), read(at + 150, is_blocked.into()), false);
            let is_named = doubt.is_blocked();
            if doubt.is_open() {
                doubt = Doubt::default();
            }
            is_named
        })
    }

    #[test]
    fn no_rate_of_other_drops_makes_an_open_way_count_as_blocked() {
        for others in [50.0, 500.0, 2_000.0, 5_000.0, 20_000.0] {
            assert_eq!(blocked_at(false, 5, others, 50_000), None, "{others}");
        }
    }

    #[test]
    fn a_blocked_way_is_found_within_half_a_second_also_among_other_drops() {
        for (every_ms, others) in [(100, 0.1), (20, 100.0), (5, 0.1), (5, 3_000.0)] {
            assert!(blocked_at(true, every_ms, others, 500 / every_ms).is_some(), "{others}");
        }
    }

    #[test]
    fn a_blocked_way_is_found_as_soon_by_a_thread_that_often_waits_for_its_core() {
        let (mut doubt, mut at) = (Doubt::default(), 0);
        for (count, micros) in (0..).zip([15_000, 300].repeat(6)) {
            doubt.note(reading(count, at), reading(count + 1, at + micros), false);
            at += micros + 5_000;
        }
        assert!(doubt.is_blocked() && !doubt.all.show_a_block(doubt.span.unwrap()));
    }

    #[test]
    fn packets_that_other_cores_are_handling_are_no_drops() {
        let mut doubt = Doubt::default();
        for at in (0..20).map(|it| 5_000 * it) {
            doubt.note(reading(0, at), reading(1, at + 150), false);
            assert!(!doubt.is_blocked());
        }
        doubt.note(reading(0, 100_000), reading(0, 100_150), false);
        assert!(!doubt.may_have_lost());
    }
}
