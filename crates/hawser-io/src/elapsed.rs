//! The clock by which messages grow old, and its conversions to and from `CLOCK_MONOTONIC`.
//!
//! None of the kernel's clocks will do alone. A time daemon slews `CLOCK_MONOTONIC` and `CLOCK_BOOTTIME`
//! by up to a tenth, and `CLOCK_MONOTONIC` and `CLOCK_MONOTONIC_RAW` stand still while the host is
//! suspended. So this clock is `CLOCK_MONOTONIC_RAW` plus the time asleep, which is `CLOCK_BOOTTIME`
//! minus `CLOCK_MONOTONIC`.

use std::sync::atomic::{AtomicI64, Ordering::SeqCst};

use libc::{CLOCK_BOOTTIME, CLOCK_MONOTONIC, CLOCK_MONOTONIC_RAW, clockid_t};

/// A growth of the time asleep by less than this, in nanoseconds, is only a better reading of it.
const SHORTEST_SLEEP: i64 = 1_000_000;
/// How often to read clocks that must be read together. A thread may be descheduled between two reads.
const TRIES: usize = 3;
/// A thread that reads the clocks within this many nanoseconds was not descheduled.
const TOGETHER: i64 = 20_000;

/// The clock. `K` reads one of the kernel's, in nanoseconds.
pub(crate) struct Elapsed<K> {
    kernel: K,
    /// The time asleep. No reading of it is too high, so this is the greatest so far.
    slept: AtomicI64,
    /// The same when this clock was made.
    slept_at_start: i64,
    /// The last suspension had ended by this time on `CLOCK_MONOTONIC`.
    woke_by: AtomicI64,
    /// `slept` has every suspension that began before this time on `CLOCK_BOOTTIME`.
    checked_at: AtomicI64,
}

/// The clock, and `CLOCK_BOOTTIME` just after it.
#[derive(Clone, Copy)]
pub(crate) struct Sample {
    pub now: i64,
    pub boot: i64,
}

impl<K: Fn(clockid_t) -> i64> Elapsed<K> {
    pub(crate) fn new(kernel: K) -> Self {
        let tries = [(); TRIES].map(|()| kernel(CLOCK_BOOTTIME) - kernel(CLOCK_MONOTONIC));
        let slept = tries.into_iter().fold(i64::MIN, i64::max);
        let (woke_by, checked_at) = (i64::MIN.into(), i64::MIN.into());
        Self { kernel, slept: slept.into(), slept_at_start: slept, woke_by, checked_at }
    }

    #[inline]
    pub(crate) fn sample(&self) -> Sample {
        // In this order, a delay between two reads can only lower the result.
        let [raw, boot] = [CLOCK_MONOTONIC_RAW, CLOCK_BOOTTIME].map(&self.kernel);
        if boot.saturating_sub(self.checked_at.load(SeqCst)) >= SHORTEST_SLEEP {
            self.check_for_sleep(boot);
        }
        Sample { now: raw + self.slept.load(SeqCst), boot }
    }

    /// The clock, without a suspension that has come since the last [`sample`](Self::sample).
    #[inline]
    pub(crate) fn quick_sample(&self) -> i64 {
        (self.kernel)(CLOCK_MONOTONIC_RAW) + self.slept.load(SeqCst)
    }

    fn check_for_sleep(&self, boot: i64) {
        let monotonic = (self.kernel)(CLOCK_MONOTONIC);
        let (slept, known) = (boot - monotonic, self.slept.load(SeqCst));
        if slept > known {
            if slept - known >= SHORTEST_SLEEP {
                self.woke_by.fetch_max(monotonic, SeqCst);
            }
            self.slept.fetch_max(slept, SeqCst);
        }
        // A delay before the last read has lowered this reading, and may have hidden a suspension.
        if (self.kernel)(CLOCK_BOOTTIME) - boot <= TOGETHER {
            self.checked_at.store(boot, SeqCst);
        }
    }

    pub(crate) fn last_wake(&self) -> Option<u64> {
        self.sample();
        self.woke_by.load(SeqCst).try_into().ok()
    }

    /// What `CLOCK_MONOTONIC` reads at `time`, or a little less.
    pub(crate) fn to_monotonic(&self, time: u64) -> u64 {
        time.saturating_add_signed(-self.lead().1)
    }

    /// What this clock reads when `CLOCK_MONOTONIC` reads `time`, or a little less. A time that may be
    /// from before a suspension is taken to be from before all that this clock has seen.
    pub(crate) fn date(&self, time: u64) -> u64 {
        let (lead, _) = self.lead();
        let may_have_slept = i128::from(time) < self.woke_by.load(SeqCst).into();
        let slept = if may_have_slept { self.slept.load(SeqCst) - self.slept_at_start } else { 0 };
        time.saturating_add_signed(lead - slept)
    }

    /// The least and the most by which this clock is ahead of `CLOCK_MONOTONIC`.
    fn lead(&self) -> (i64, i64) {
        let mut lead = (0, 0);
        for _ in 0..TRIES {
            let before = (self.kernel)(CLOCK_MONOTONIC);
            let now = self.sample().now;
            lead = (now - (self.kernel)(CLOCK_MONOTONIC), now - before);
            if lead.1 - lead.0 <= TOGETHER {
                break;
            }
        }
        lead
    }
}

#[cfg(test)]
mod tests {
    use std::cell::Cell;

    use super::*;

    const MS: i64 = 1_000_000;

    /// A kernel's clocks. Each read takes `read_takes`.
    #[derive(Default)]
    struct Host {
        raw: Cell<i64>,
        slewed: Cell<i64>,
        slept: Cell<i64>,
        read_takes: Cell<i64>,
    }

    impl Host {
        fn new() -> Self {
            let host = Self::default();
            host.run(9_000 * MS, 30_000);
            host.sleep(500 * MS);
            host
        }

        fn run(&self, nanos: i64, slew_ppm: i64) {
            self.raw.update(|it| it + nanos);
            self.slewed.update(|it| it + nanos + nanos * slew_ppm / 1_000_000);
        }

        fn sleep(&self, nanos: i64) {
            self.slept.update(|it| it + nanos);
        }

        fn read(&self, clock: clockid_t) -> i64 {
            self.run(self.read_takes.get(), 0);
            match clock {
                CLOCK_MONOTONIC_RAW => self.raw.get(),
                CLOCK_MONOTONIC => self.slewed.get(),
                _ => self.slewed.get() + self.slept.get(),
            }
        }

        fn clock(&self) -> Elapsed<impl Fn(clockid_t) -> i64> {
            Elapsed::new(|clock| self.read(clock))
        }
    }

    #[test]
    fn the_clock_counts_each_suspension() {
        let host = Host::new();
        let clock = host.clock();
        let start = clock.sample().now;
        for count in 1..=2 {
            host.sleep(2_000 * MS);
            assert_eq!(clock.sample().now - start, count * 2_000 * MS);
        }
        assert_eq!(host.clock().sample().now, clock.sample().now, "in a later process");
    }

    #[test]
    fn a_suspension_is_counted_even_if_a_delay_has_hidden_it_from_one_reading() {
        let host = Host::new();
        let is_delayed = Cell::new(false);
        let clock = Elapsed::new(|clock| {
            host.run(if clock == CLOCK_MONOTONIC && is_delayed.take() { 9 * MS } else { 0 }, 0);
            host.read(clock)
        });
        let start = clock.sample().now;
        host.sleep(8 * MS);
        is_delayed.set(true);
        assert_eq!(clock.sample().now, start);
        assert_eq!(clock.sample().now - start, 17 * MS);
    }

    #[test]
    fn a_quick_sample_lies_between_two_others_and_lacks_only_a_new_suspension() {
        let host = Host::new();
        let clock = host.clock();
        let start = clock.sample().now;
        host.run(MS, 0);
        host.sleep(2_000 * MS);
        let times = [clock.quick_sample(), clock.sample().now, clock.quick_sample()];
        assert_eq!(times.map(|it| (it - start) / MS), [1, 2_001, 2_001]);
    }

    #[test]
    fn a_slew_does_not_change_the_clocks_rate() {
        for ppm in [-83_333, -5_000, 5_000] {
            let host = Host::new();
            let clock = host.clock();
            let start = clock.sample().now;
            host.run(1_000 * MS, ppm);
            let now = clock.sample().now;
            assert_eq!(now - start, 1_000 * MS);
            assert_eq!(clock.to_monotonic(now as u64), host.slewed.get() as u64);
        }
    }

    #[test]
    fn a_delay_between_two_reads_neither_turns_the_clock_back_nor_makes_a_time_later() {
        let host = Host::new();
        let clock = host.clock();
        let (now, monotonic) = (clock.sample().now, host.slewed.get() as u64);
        host.read_takes.set(5 * MS);
        assert_eq!(clock.sample().now, now + 5 * MS);
        assert!(clock.to_monotonic(now as u64) <= monotonic);
        assert!(clock.date(monotonic) <= now as u64);
    }

    /// The recipe of `docs/clocks.md`, for an application behind a gateway.
    #[test]
    fn the_manuals_recipe_drops_a_message_that_was_kept_through_a_suspension() {
        for (asleep, awake, acts) in [(0, 10, true), (0, 61, false), (2_000, 10, false)] {
            let host = Host::new();
            let clock = host.clock();
            let suspended = || host.read(CLOCK_BOOTTIME) - host.read(CLOCK_MONOTONIC);
            let while_empty = suspended();
            let valid_until = clock.to_monotonic((clock.sample().now + 60 * MS) as u64);
            host.sleep(asleep * MS);
            host.run(awake * MS, 0);
            let is_valid = host.read(CLOCK_MONOTONIC) as u64 <= valid_until;
            assert_eq!(is_valid && suspended() - while_empty < MS, acts, "{asleep}, {awake}");
        }
    }

    #[test]
    fn a_time_from_just_after_a_suspension_is_never_made_younger() {
        let host = Host::new();
        let clock = host.clock();
        host.sleep(2_000 * MS);
        // Only the first may be from before the suspension, for all that the clock can know.
        for most in [2_001 * MS, MS] {
            host.run(MS, 0);
            let monotonic = host.slewed.get() as u64;
            host.run(MS, 0);
            let dated = clock.date(monotonic) as i64;
            assert!((MS..=most).contains(&(clock.sample().now - dated)));
        }
    }

    #[test]
    fn an_applications_time_from_before_a_suspension_is_older_by_it() {
        let host = Host::new();
        let clock = host.clock();
        let (made, monotonic) = (clock.sample().now as u64, host.slewed.get() as u64);
        host.run(MS, 0);
        host.sleep(2_000 * MS);
        assert_eq!(clock.date(monotonic), made);
        host.run(MS, 0);
        assert_eq!(clock.date(host.slewed.get() as u64), clock.sample().now as u64);
    }
}
