//! Converts a datagram's kernel timestamp to its arrival time on the monotonic clock.
//!
//! The kernel's timestamps are in wall time, which can be stepped while a datagram waits. A
//! datagram that looks too old may be reported as lost; one that looks too young may be delivered
//! late without a report. So a timestamp is used only if the wall clock has not been stepped for as
//! long as the datagram can have waited. Otherwise the arrival time is taken as the last time at
//! which the socket was seen empty.
//!
//! A time daemon also slews the wall clock, and `CLOCK_BOOTTIME` with it. So steps are looked for between
//! those two, and the *skew* then leads from `CLOCK_BOOTTIME` to the monotonic clock, which is not slewed.

/// The kernel slews a clock by at most a tenth, and 500 ppm more. So over a slewed time, the skew changes
/// by less than that time divided by this.
const SLEW_DIVISOR: u64 = 8;

/// The clocks, read together.
#[derive(Clone, Copy, Debug)]
pub(crate) struct Reading {
    /// Monotonic time at the end of the reading.
    pub now: u64,
    /// Lower limit of wall time minus `CLOCK_BOOTTIME`.
    pub least_offset: i64,
    /// Upper limit of the same.
    pub most_offset: i64,
    /// Lower limit of monotonic time minus `CLOCK_BOOTTIME`.
    pub least_skew: i64,
    /// Upper limit of the same.
    pub most_skew: i64,
    /// Changes whenever the kernel says that the wall clock was set.
    pub steps: u64,
}

/// Computes arrival times for one socket, batch by batch.
#[derive(Debug)]
pub(crate) struct Arrivals {
    last: Reading,
    /// Every datagram in the socket arrived after this time.
    empty_at: u64,
    /// The greatest offset since then, or `None` if the wall clock was stepped.
    most_offset: Option<i64>,
    /// The least and the greatest skew since the socket was last emptied.
    skews: (i64, i64),
}

/// Computes arrival times for one batch.
#[derive(Clone, Copy, Debug, Default)]
pub(crate) struct Dating {
    earliest: u64,
    latest: u64,
    least_offset: i64,
    most_offset: Option<i64>,
    /// The limits of the skew now.
    skew: (i64, i64),
    /// The same for as long as a datagram can have waited.
    skews: (i64, i64),
}

impl Arrivals {
    /// `reading` must be taken before the socket is bound.
    pub(crate) fn new(reading: Reading) -> Self {
        let skews = (reading.least_skew, reading.most_skew);
        Self { last: reading, empty_at: reading.now, most_offset: Some(reading.most_offset), skews }
    }

    /// Records a batch. The read started at `began`, and was followed by the clock reading `after`.
    /// `emptied` says whether it emptied the socket.
    pub(crate) fn batch(&mut self, began: u64, emptied: bool, after: Reading) -> Dating {
        let stepped = after.steps != self.last.steps
            || after.least_offset > self.last.most_offset
            || after.most_offset < self.last.least_offset;
        // A step too small to see is still covered, by taking the greatest offset.
        self.most_offset =
            self.most_offset.filter(|_| !stepped).map(|most| most.max(after.most_offset));
        let skew = (after.least_skew, after.most_skew);
        self.skews = (self.skews.0.min(skew.0), self.skews.1.max(skew.1));
        let dating = Dating {
            earliest: self.empty_at,
            latest: after.now,
            least_offset: after.least_offset,
            most_offset: self.most_offset,
            skew,
            skews: self.skews,
        };
        if emptied {
            (self.empty_at, self.skews) = (began, skew);
            // A step may have come after the read, with a datagram in between. Only a later read
            // that empties the socket is sure to have flushed that one out.
            self.most_offset = (!stepped).then(|| after.most_offset.max(self.last.most_offset));
        }
        self.last = after;
        dating
    }

    /// Takes note that everything in the socket came after `time`.
    pub(crate) fn was_empty_at(&mut self, time: u64) {
        self.empty_at = self.empty_at.max(time);
    }

    /// Whether the next batch's timestamps can be used, if there is no further step.
    pub(crate) fn is_settled(&self) -> bool {
        self.most_offset.is_some()
    }
}

impl Dating {
    /// A monotonic time no later than the arrival of a datagram with this stamp.
    pub(crate) fn arrived(&self, stamp: Option<i64>) -> u64 {
        let by_stamp = || u64::try_from(stamp?.checked_sub(self.most_offset? - self.skew.0)?).ok();
        let unslewed = |time: u64| time.saturating_sub(self.slew(time, self.skew.0 - self.skews.0));
        by_stamp().filter(|&time| time <= self.latest).map_or(self.earliest, unslewed)
    }

    /// A monotonic time no earlier than that arrival, unless a step was too small to see.
    pub(crate) fn arrived_by(&self, stamp: Option<i64>) -> u64 {
        let believed = self.most_offset.and(stamp);
        let by_stamp =
            || u64::try_from(believed?.checked_sub(self.least_offset - self.skew.1)?).ok();
        let unslewed = |time: u64| time + self.slew(time, self.skews.1 - self.skew.1);
        by_stamp().map_or(self.latest, |time| unslewed(time).min(self.latest))
    }

    /// How much of a `change` of the skew can have come since `time`. An idle socket's last reading is old.
    fn slew(&self, time: u64, change: i64) -> u64 {
        change.unsigned_abs().min(self.latest.saturating_sub(time) / SLEW_DIVISOR)
    }
}

#[cfg(test)]
mod tests {
    use std::collections::VecDeque;

    use super::*;

    const MS: u64 = 1_000_000;

    /// A socket and two clocks. Reading the clocks takes 100 ns.
    struct Host {
        now: u64,
        offset: i64,
        skew: i64,
        steps: u64,
        /// Each waiting datagram's true arrival and its stamp.
        queue: VecDeque<(u64, i64)>,
    }

    impl Host {
        fn new() -> (Self, Arrivals) {
            let mut host = Self {
                now: 5_000 * MS,
                offset: 1 << 60,
                skew: 7_000_000,
                steps: 0,
                queue: [].into(),
            };
            let arrivals = Arrivals::new(host.reading());
            (host, arrivals)
        }

        fn reading(&mut self) -> Reading {
            self.now += 100;
            let (least_offset, most_offset) = (self.offset - 50, self.offset + 50);
            let (least_skew, most_skew) = (self.skew, self.skew);
            Reading {
                now: self.now,
                least_offset,
                most_offset,
                least_skew,
                most_skew,
                steps: self.steps,
            }
        }

        fn arrive(&mut self) {
            self.queue.push_back((self.now, self.now as i64 - self.skew + self.offset));
        }

        /// Reads up to four datagrams, and returns by how much each looks older than it is.
        fn read(&mut self, arrivals: &mut Arrivals, meanwhile: impl FnOnce(&mut Self)) -> Vec<i64> {
            let began = self.now;
            let batch: Vec<_> = self.queue.drain(..self.queue.len().min(4)).collect();
            meanwhile(self);
            let dating = arrivals.batch(began, batch.len() < 4, self.reading());
            let excess = |&(truth, stamp)| truth as i64 - dating.arrived(Some(stamp)) as i64;
            batch.iter().map(excess).collect()
        }
    }

    #[test]
    fn a_pause_shows_in_the_arrival_time() {
        let (mut host, mut arrivals) = Host::new();
        host.now += 30 * MS;
        host.arrive();
        host.now += 500 * MS;
        assert_eq!(host.read(&mut arrivals, |_| {}), [50]);
    }

    #[test]
    fn a_slew_while_a_datagram_waits_does_not_change_its_age() {
        for slew in [-5, 5].map(|it| it * MS as i64) {
            let (mut host, mut arrivals) = Host::new();
            host.arrive();
            let (truth, stamp) = host.queue[0];
            (host.now, host.skew) = (host.now + 60 * MS, host.skew + slew);
            let dating = arrivals.batch(host.now, true, host.reading());
            let (least, most) = (dating.arrived(Some(stamp)), dating.arrived_by(Some(stamp)));
            assert!(least <= truth && truth <= most && most - least <= 5 * MS + 100, "{slew}");
        }
    }

    #[test]
    fn a_slew_while_a_socket_is_idle_does_not_age_its_next_datagram() {
        let (mut host, mut arrivals) = Host::new();
        (host.now, host.skew) = (host.now + 3_600_000 * MS, host.skew + 180 * MS as i64);
        host.arrive();
        assert!(host.read(&mut arrivals, |_| {})[0] < 100);
    }

    #[test]
    fn stamps_are_believed_again_once_a_step_is_flushed_out() {
        let (mut host, mut arrivals) = Host::new();
        host.offset -= 3_600_000 * MS as i64;
        let mut excesses = Vec::new();
        for _ in 0..3 {
            host.now += MS;
            host.arrive();
            excesses.extend(host.read(&mut arrivals, |_| {}));
        }
        assert_eq!(excesses, [MS as i64, MS as i64 + 100, 50]);
    }

    #[test]
    fn a_datagram_with_no_stamp_is_as_old_as_it_can_be() {
        let (mut host, mut arrivals) = Host::new();
        let bound_at = host.now;
        host.now += 9 * MS;
        let dating = arrivals.batch(host.now, true, host.reading());
        assert_eq!((dating.arrived(None), dating.arrived_by(None)), (bound_at, host.now));
    }

    #[test]
    fn a_stall_while_the_clocks_are_read_widens_the_bounds_and_breaks_neither() {
        let (mut host, mut arrivals) = Host::new();
        host.now += 20 * MS;
        host.arrive();
        let (truth, stamp) = host.queue[0];
        host.now += 5 * MS;
        let stalled = Reading { most_offset: host.offset + 3 * MS as i64, ..host.reading() };
        let dating = arrivals.batch(host.now, true, stalled);
        assert_eq!(dating.arrived(Some(stamp)), truth - 3 * MS);
        assert_eq!(dating.arrived_by(Some(stamp)), truth + 50);
    }

    #[test]
    fn no_steps_of_the_wall_clock_make_a_datagram_look_younger() {
        for seed in 0..300 {
            let mut rng = fastrand::Rng::with_seed(seed);
            let (mut host, mut arrivals) = Host::new();
            let stir = |host: &mut Host, rng: &mut fastrand::Rng| {
                for _ in 0..rng.u8(..8) {
                    host.now += rng.u64(..20 * MS);
                    match rng.u8(..12) {
                        0 => {
                            // Steps of one size, so that they often cancel out.
                            host.offset += [-5, 5][rng.usize(..2)] * MS as i64;
                            host.steps += 1;
                        }
                        1..7 => host.arrive(),
                        _ => {}
                    }
                }
            };
            for _ in 0..200 {
                stir(&mut host, &mut rng);
                let excesses = host.read(&mut arrivals, |host| stir(host, &mut rng));
                assert!(excesses.iter().all(|&excess| excess >= 0), "seed {seed}: {excesses:?}");
            }
        }
    }
}
