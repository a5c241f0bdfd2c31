//! The receiver's clock is five seconds ahead of the sender's here, and the deadline is 60 ms.

use hawser_wire::{Role, Seq, TICK};

use super::claims::MinDelay;
use super::*;
use crate::Epoch;

const DEADLINE: TimeDelta = ms(60);
const AHEAD: TimeDelta = TimeDelta::from_secs(5);

const fn ms(millis: u64) -> TimeDelta {
    TimeDelta::from_millis(millis)
}

const fn micros(micros: u64) -> TimeDelta {
    TimeDelta::from_micros(micros)
}

/// One path that takes 10 ms each way.
struct Fixture {
    bound: ClockBound,
    /// On the receiver's clock.
    now: Time,
    ahead: TimeDelta,
    /// The least delay each way.
    delay: TimeDelta,
    /// The paths of the next report and of its echo.
    route: [usize; 2],
    alarms: Vec<Alarm>,
}

impl Fixture {
    fn claiming(min_delay_back: TimeDelta) -> Self {
        let mut claims = ClockClaims::new(&[], Role::Responder);
        claims.min_delays.push(MinDelay { forward: TimeDelta::ZERO, back: min_delay_back });
        let (bound, now) = (ClockBound::new(claims, None), Time::default() + AHEAD * 2);
        Self { bound, now, ahead: AHEAD, delay: ms(10), route: [0; 2], alarms: Vec::new() }
    }

    /// Sends a control packet that is queued for `queued`, and returns its echo.
    fn round_trip(&mut self, queued: TimeDelta) {
        self.round_trip_with(queued, TimeDelta::ZERO);
    }

    /// The same, and the echo is queued for `echo_queued`.
    fn round_trip_with(&mut self, queued: TimeDelta, echo_queued: TimeDelta) {
        let (left, arrived) = (self.now, self.now + self.delay + queued - self.ahead);
        let control = Control {
            failover: None,
            handover: Default::default(),
            at: arrived,
            busy: true,
            load: Default::default(),
            interval: TICK,
            report: None,
            report_every: TICK,
            rush: false,
            rests: false,
            overflows: false,
            aside: false,
            echo: Some(Echo { path: self.route[0], left, arrived }),
            wall: Some(WallOffset(AHEAD.as_nanos() as i64)),
        };
        self.now += self.delay * 2 + queued + echo_queued;
        let wall = Some(WallOffset(0));
        let path = self.route[1];
        self.bound.sample(self.now, path, &control, wall, |alarm| self.alarms.push(alarm));
    }

    /// Makes round trips with a jitter of 0.6 ms forward, and these queues. Returns the greatest correction.
    fn jitter(&mut self, trips: u64, back: TimeDelta, forward: TimeDelta) -> Option<TimeDelta> {
        let corrections = (0..trips).filter_map(|trip| {
            self.round_trip_with(back, forward + micros(trip % 2 * 600));
            Some(self.bound.take_correction()?.by)
        });
        corrections.max()
    }

    /// How much the bound overestimates the age of a message sent now, in whole milliseconds.
    fn overestimate_ms(&self) -> u64 {
        // Ask a little later, because a send time is never placed in the future.
        let until =
            self.bound.valid_until(self.now + ms(30), self.now - self.ahead, DEADLINE).unwrap();
        assert!(until <= self.now + DEADLINE, "it could be delivered late");
        (self.now + DEADLINE - until).as_micros() / 1_000
    }
}

#[test]
fn nothing_is_promised_before_the_first_echo() {
    let fixture = Fixture::claiming(TimeDelta::ZERO);
    assert_eq!(fixture.bound.valid_until(fixture.now, fixture.now - AHEAD, DEADLINE), None);
}

#[test]
fn the_bound_overestimates_by_the_fastest_return_delay_and_loosens_by_drift() {
    let mut fixture = Fixture::claiming(TimeDelta::ZERO);
    // One quick round trip may be due to a pause of each end, so it takes two.
    for (queued, overestimate) in [(30, 40), (0, 40), (0, 10), (30, 10)] {
        fixture.round_trip(ms(queued));
        assert_eq!(fixture.overestimate_ms(), overestimate);
    }
    fixture.now += TimeDelta::from_secs(60);
    assert_eq!(fixture.overestimate_ms(), 10 + 12);
}

#[test]
fn the_second_quick_round_trip_tightens_the_bound_of_an_idle_connection_too() {
    let mut fixture = Fixture::claiming(TimeDelta::ZERO);
    for queued in [30, 0, 0] {
        fixture.now += ms(500);
        fixture.round_trip(ms(queued));
    }
    assert_eq!(fixture.overestimate_ms(), 10);
}

#[test]
fn queues_that_keep_draining_do_not_put_off_the_report_of_a_short_pause() {
    let mut fixture = Fixture::claiming(TimeDelta::ZERO);
    let mut deliveries = Deliveries::default();
    let mut named = None;
    for trip in 0..500 {
        if trip == 10 {
            // This trip's message seems to have 1 ms left.
            fixture.ahead = AHEAD - TimeDelta::from_micros(1_500);
        }
        fixture.round_trip_with(TimeDelta::ZERO, ms(if trip % 20 >= 11 { 5 } else { 0 }));
        let left = ms(if trip == 10 { 1 } else { 30 });
        deliveries.note(fixture.now, Epoch(1), Seq(trip), fixture.now + left);
        let correction = fixture.bound.take_correction();
        named = named.or(correction.and_then(|it| deliveries.correct(it).pop()));
    }
    assert!(named.is_some_and(|it| it.1.contains(&Seq(10))));
}

#[test]
fn one_report_that_jitter_made_slow_does_not_prove_a_pause() {
    let mut fixture = Fixture::claiming(TimeDelta::ZERO);
    fixture.jitter(100, ms(0), ms(3));
    fixture.jitter(2, micros(1_500), ms(3));
    assert_eq!(fixture.jitter(200, ms(0), ms(3)), None);
    // With quick heartbeats in the same moment, these are the samples of a pause of each end.
    fixture.jitter(2, micros(1_500), ms(0));
    assert!(fixture.jitter(200, ms(0), ms(3)).is_some_and(|by| by <= micros(1_500)));
}

#[test]
fn many_slow_reports_prove_a_pause_that_is_within_the_jitter_although_the_sender_pauses_next() {
    let mut fixture = Fixture::claiming(TimeDelta::ZERO);
    fixture.jitter(100, ms(0), ms(0));
    fixture.ahead = AHEAD - ms(2);
    fixture.jitter(32, ms(0), ms(0));
    fixture.ahead = AHEAD;
    assert!(fixture.jitter(200, ms(0), ms(0)) > Some(micros(1_500)));
}

#[test]
fn a_small_step_just_before_a_report_gets_its_own_chance_to_be_cleared() {
    let mut fixture = Fixture::claiming(TimeDelta::ZERO);
    fixture.jitter(100, ms(0), ms(5));
    fixture.ahead = AHEAD - micros(700);
    assert_eq!(fixture.jitter(26, ms(0), ms(5)), None);
    let early = fixture.jitter(10, ms(2), micros(3_500));
    let by = early.or(fixture.jitter(100, ms(0), micros(3_500)));
    assert!(by.is_some_and(|by| by < micros(1_500)), "{by:?}");
}

#[test]
fn a_queue_that_drains_on_another_path_costs_a_cut_path_nothing() {
    let mut fixture = Fixture::claiming(TimeDelta::ZERO);
    fixture.bound.claims.min_delays.resize(3, MinDelay::default());
    fixture.bound = ClockBound::new(fixture.bound.claims, None);
    fixture.round_trip(ms(0));
    fixture.delay = ms(20);
    for (route, forward) in [([1, 1], 0), ([2, 1], 3), ([1, 1], 3), ([2, 1], 0), ([1, 1], 0)] {
        fixture.route = route;
        (0..4).for_each(|_| fixture.round_trip_with(ms(0), ms(forward)));
        assert_eq!(fixture.overestimate_ms(), 10, "{route:?}");
    }
}

#[test]
fn an_echo_is_of_the_quickest_report_since_the_last_echo() {
    let at = |millis| Time::default() + ms(millis);
    let mut best = BestEcho::default();
    let mut echo_after = |reports: &[(u64, u64)]| {
        for &(left, delay) in reports {
            best.offer(Echo { path: 0, left: at(left), arrived: at(left + delay) });
        }
        best.send().map(|echo| echo.left)
    };
    let reports = [(20, 12), (40, 11), (60, 12)];
    assert_eq!(echo_after(&reports), Some(at(40)));
    assert_eq!(echo_after(&[(80, 13)]), Some(at(80)));
}

#[test]
fn slow_heartbeats_do_not_shrink_a_pause_that_one_of_the_sender_then_covers() {
    // The second has the first answer.
    for queues in [[0, 6_000, 6_000], [1_800, 1_800, 0]] {
        let mut fixture = Fixture::claiming(TimeDelta::ZERO);
        fixture.jitter(100, ms(0), ms(0));
        fixture.ahead = AHEAD - ms(8);
        queues.into_iter().for_each(|queue| fixture.round_trip_with(ms(0), micros(queue)));
        fixture.ahead = AHEAD;
        assert!(fixture.jitter(200, ms(0), ms(0)) > Some(ms(7)), "{queues:?}");
    }
}

#[test]
fn a_burst_that_drains_adds_nothing_to_a_queue_on_the_way_back() {
    for back in [micros(1_500), ms(20)] {
        let mut fixture = Fixture::claiming(TimeDelta::ZERO);
        fixture.jitter(100, ms(0), ms(0));
        assert!(fixture.jitter(60, back, ms(0)) <= Some(back + micros(10)));
        assert_eq!(fixture.jitter(3, back, ms(15)).or(fixture.jitter(200, back, ms(0))), None);
        fixture.jitter(2, ms(0), ms(0));
        assert_eq!(fixture.overestimate_ms(), 10, "the queue has drained");
    }
}

#[test]
fn a_sender_that_falls_silent_leaves_only_its_last_round_trip_unchecked() {
    let mut fixture = Fixture::claiming(TimeDelta::ZERO);
    fixture.jitter(100, ms(0), ms(0));
    let (ticks, correction) = (1..100)
        .find_map(|ticks| {
            fixture.bound.tick(fixture.now + TICK * ticks);
            Some((ticks, fixture.bound.take_correction()?))
        })
        .unwrap();
    assert!(ticks == 42 && correction.is_unbounded(), "{ticks}, {correction:?}");
    assert_eq!(fixture.now - correction.since, micros(20_600));
}

#[test]
fn a_pause_that_a_longer_route_masks_is_reported_from_its_own_time_after_a_cut() {
    let mut fixture = Fixture::claiming(TimeDelta::ZERO);
    fixture.jitter(100, ms(0), ms(0));
    fixture.jitter(3, ms(0), ms(9));
    let paused = fixture.now;
    fixture.ahead = AHEAD - ms(8);
    fixture.round_trip_with(ms(0), ms(9));
    fixture.now += ms(3_000);
    fixture.round_trip_with(ms(0), ms(9));
    assert!(fixture.bound.take_correction().is_some_and(|it| it.since < paused));
}

#[test]
fn a_slightly_slow_report_after_a_burst_does_not_shrink_a_later_pause() {
    let mut fixture = Fixture::claiming(TimeDelta::ZERO);
    fixture.jitter(100, ms(0), ms(0));
    for (trips, forward) in [(3, 9), (4, 0), (3, 9)] {
        fixture.jitter(trips, ms(1), ms(forward));
    }
    fixture.ahead = AHEAD - ms(8);
    fixture.round_trip_with(ms(0), ms(9));
    let (mut deliveries, mut named) = (Deliveries::default(), Vec::new());
    deliveries.note(fixture.now, Epoch(1), Seq(0), fixture.now + ms(7));
    for _ in 0..200 {
        fixture.round_trip_with(ms(0), ms(9));
        named.extend(
            fixture.bound.take_correction().into_iter().flat_map(|it| deliveries.correct(it)),
        );
    }
    assert_eq!(named, [(Epoch(1), Seq(0)..Seq(1))]);
    assert_eq!(fixture.overestimate_ms(), 10);
}

#[test]
fn with_one_clock_no_queue_looks_like_a_pause() {
    let mut fixture = Fixture::claiming(TimeDelta::ZERO);
    (fixture.bound.wall_error, fixture.delay) = (Some(TimeDelta::ZERO), TimeDelta::from_micros(10));
    for trip in 0..200 {
        let (back, forward) = if trip < 5 { (0, 5) } else { (5, 0) };
        fixture.round_trip_with(ms(back), ms(forward));
        assert_eq!(fixture.bound.unchecked(), [None; 2], "round trip {trip}");
        fixture.now += TICK;
    }
    assert_eq!(fixture.alarms, []);
}

#[test]
fn a_true_min_delay_tightens_the_bound() {
    let mut fixture = Fixture::claiming(ms(8));
    fixture.round_trip(TimeDelta::ZERO);
    assert_eq!((fixture.overestimate_ms(), &fixture.alarms[..]), (2, &[][..]));
}

#[test]
fn a_min_delay_above_the_rtt_is_dropped_before_it_is_used() {
    let mut fixture = Fixture::claiming(ms(25));
    fixture.round_trip(TimeDelta::ZERO);
    assert_eq!(fixture.alarms, [Alarm::MinDelayContradicted { path: 0 }]);
    assert_eq!(fixture.overestimate_ms(), 10);
}

#[test]
fn a_clock_that_jumps_voids_the_bound_until_there_are_new_samples() {
    let mut fixture = Fixture::claiming(TimeDelta::ZERO);
    fixture.round_trip(TimeDelta::ZERO);
    fixture.ahead = AHEAD - ms(100);
    fixture.round_trip(TimeDelta::ZERO);
    assert_eq!(fixture.alarms, [Alarm::DriftExceeded]);
    assert!(!fixture.bound.is_known());
    fixture.round_trip(TimeDelta::ZERO);
    assert_eq!(fixture.overestimate_ms(), 10);
}

impl ClockBound {
    /// A bound for a sender that shares the receiver's clock.
    pub fn exact() -> Self {
        let lower = Some(Bound { offset: 0, at: Time::default() });
        Self { lower, ..Self::new(ClockClaims::new(&[], Role::Responder), None) }
    }
}
