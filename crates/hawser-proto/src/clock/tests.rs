//! The receiver's clock is five seconds ahead of the sender's here, and the deadline is 60 ms.

use super::*;
use crate::TICK;

const DEADLINE: TimeDelta = ms(60);
const AHEAD: TimeDelta = TimeDelta::from_secs(5);

const fn ms(millis: u64) -> TimeDelta {
    TimeDelta::from_millis(millis)
}

/// One path that takes 10 ms each way.
struct Fixture {
    bound: ClockBound,
    /// On the receiver's clock.
    now: Time,
    ahead: TimeDelta,
    alarms: Vec<Alarm>,
}

impl Fixture {
    fn claiming(min_delay_back: TimeDelta) -> Self {
        let min_delays = vec![MinDelay { forward: TimeDelta::ZERO, back: min_delay_back }];
        let claims = ClockClaims { min_delays, synchronised: true, any_dropped: false };
        let (bound, now) = (ClockBound::new(claims, None), Time::default() + AHEAD * 2);
        Self { bound, now, ahead: AHEAD, alarms: Vec::new() }
    }

    /// Sends a control packet that is queued for `queued`, and returns its echo.
    fn round_trip(&mut self, queued: TimeDelta) {
        let (left, arrived) = (self.now, self.now + ms(10) + queued - self.ahead);
        let control = Control {
            handover: Default::default(),
            at: arrived,
            busy: true,
            load: Default::default(),
            interval: TICK,
            report: None,
            report_every: TICK,
            echo: Some(Echo { path: 0, left, arrived }),
            wall: None,
        };
        self.now += ms(20) + queued;
        self.bound.sample(self.now, 0, &control, None, |alarm| self.alarms.push(alarm));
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
        let floor = Some(Limit { offset: 0, at: Time::default() });
        Self { floor, ..Self::new(ClockClaims::new(&[], Role::Responder), None) }
    }
}
