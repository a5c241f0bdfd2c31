//! Whose 60 ms? The ledger holds every `valid_until` against the true deadline, so a bound that is
//! too generous fails even when the message happened to be early.

use hawser_proto::{Alarm, MAX_DRIFT_PPM, TimeDelta};

use crate::harbour::*;

/// Both ends claim that their wall clocks are within a millisecond, and nothing of the paths.
fn synchronised(plan: Plan) -> Harbour {
    let mut harbour = unclaimed(plan);
    harbour
        .ends
        .iter_mut()
        .for_each(|end| end.config.clock_error = Some(TimeDelta::from_millis(1)));
    harbour
}

fn unclaimed(plan: Plan) -> Harbour {
    let mut harbour = plan.build();
    for path in harbour.ends.iter_mut().flat_map(|end| &mut end.config.paths) {
        (path.min_delay, path.min_delay_back) = (TimeDelta::ZERO, TimeDelta::ZERO);
    }
    harbour
}

#[test]
fn offsets_and_drift_up_to_the_limit_make_nothing_late() {
    let limit = MAX_DRIFT_PPM as i64 / 2;
    let micros_wrap = (1_000 << 32) - 4 * SECOND;
    let origins = [(1, 1 << 61), (1 << 61, 1), (micros_wrap, 1), (1, 1)];
    for ((console, crane), drift) in origins.into_iter().flat_map(|it| [(it, limit), (it, -limit)])
    {
        let mut plan = Plan::kestrel(1).losing(0.0).streams(1, 100);
        // With nothing spent on the wire, min_delay is exact and the bound has no slack to hide in.
        plan.paths.iter_mut().for_each(|it| (it.near.rate.0, it.far.rate.0) = (1 << 40, 1 << 40));
        let mut harbour = plan.build();
        harbour.ends[CONSOLE].clock = Clock { origin: console, drift_ppm: drift, wall_error: 0 };
        harbour.ends[CRANE].clock = Clock { origin: crane, drift_ppm: -drift, wall_error: 0 };
        let mut harbour = harbour.open();
        harbour.run(10 * SECOND);
        harbour.expect_no_miss(0);
        assert_eq!(harbour.ends[CRANE].alarms(), []);
    }
}

#[test]
fn with_no_new_samples_the_bound_loosens_until_messages_are_reported_lost() {
    let mut harbour = Plan::one_clean_path(2).streams(1, 20).build();
    (harbour.ends[CONSOLE].clock.drift_ppm, harbour.ends[CRANE].clock.drift_ppm) = (100, -100);
    let mut harbour = harbour.open();
    harbour.ends[CONSOLE].ports[FIBRE].back.cut = true;
    harbour.run(100 * SECOND);
    assert_eq!(harbour.missed(0..harbour.now - 60 * MS).0, 0);

    (harbour.ends[CONSOLE].clock.drift_ppm, harbour.ends[CRANE].clock.drift_ppm) = (100, -100);
    harbour.ends[CONSOLE].ports[FIBRE].out.delay += 53 * MS;
    let since = harbour.now;
    harbour.run(SECOND);
    harbour.settle();
    let (missed, sent) = harbour.missed(since..harbour.now);
    assert_eq!(missed, sent);
}

#[test]
fn half_a_round_trip_is_not_taken_for_the_one_way_delay() {
    let mut harbour = unclaimed(Plan::one_clean_path(3)).open();
    // 61 ms one way and 8 ms back: half the round trip would be well within the deadline.
    harbour.ends[CRANE].ports[FIBRE].back.delay += 53 * MS;
    harbour.start(CRANE);
    let since = harbour.now;
    harbour.run(2 * SECOND);
    harbour.settle();
    assert_eq!(harbour.ends[CRANE].epochs().len(), 2);
    let (missed, sent) = harbour.missed(since..harbour.now);
    assert_eq!(missed, sent);
}

#[test]
fn a_wall_clock_step_changes_nothing_if_nobody_claimed_synchronised_clocks() {
    let mut harbour = Plan::kestrel(4).open();
    for (end, by) in [(CONSOLE, 3_600), (CRANE, 86_400), (CONSOLE, -7_200), (CRANE, -1)] {
        harbour.step_wall_clock(end, by * SECOND as i64);
        harbour.run(SECOND);
    }
    harbour.expect_no_miss(0);
    assert_eq!(harbour.ends[CRANE].alarms(), []);
}

#[test]
fn synchronised_clocks_make_the_microwave_path_enough_by_itself() {
    let alone = || {
        let mut plan = Plan::kestrel(5).losing(0.0).streams(1, 500);
        plan.paths.drain(..MICROWAVE);
        plan
    };
    let mut harbour = synchronised(alone());
    (harbour.ends[CONSOLE].clock.wall_error, harbour.ends[CRANE].clock.wall_error) =
        (990_000, -990_000);
    let mut harbour = harbour.open();
    harbour.run(5 * SECOND);
    harbour.expect_no_miss(0);
    assert_eq!(harbour.ends[CRANE].alarms(), []);

    // Without the claim the bound is 80 ms, and nothing can be proved on time.
    let mut harbour = unclaimed(alone()).open();
    harbour.settle();
    let (missed, sent) = harbour.missed(0..harbour.now);
    assert_eq!(missed, sent);
}

#[test]
fn a_wall_clock_step_under_a_claim_never_makes_a_message_late() {
    for end in [CONSOLE, CRANE] {
        for by_micros in [300, 1_500, 2_300, 5_000, 20_000, 3_600_000_000i64] {
            for sign in [1, -1] {
                let mut harbour = synchronised(Plan::kestrel(6).streams(1, 200));
                // As far out as the claim allows, on the dangerous side.
                harbour.ends[CONSOLE].clock.wall_error = 1_000_000;
                harbour.ends[CRANE].clock.wall_error = -1_000_000;
                let mut harbour = harbour.open();
                harbour.step_wall_clock(end, sign * by_micros * 1_000);
                harbour.run(20 * SECOND);
                // A new epoch must not start trusting the stepped clock.
                harbour.start(CONSOLE);
                harbour.run(SECOND);
                harbour.expect_no_miss(harbour.now - SECOND / 2);
                if by_micros >= 5_000 {
                    assert_eq!(harbour.ends[CRANE].alarms(), [Alarm::ClockClaimContradicted]);
                }
            }
        }
    }
}

#[test]
fn a_false_claim_of_synchronised_clocks_is_dropped_with_an_alarm() {
    for error_ms in [-1_000, -12, 12, 1_000] {
        let mut harbour = synchronised(Plan::kestrel(7));
        harbour.ends[CRANE].clock.wall_error = error_ms * MS as i64;
        let mut harbour = harbour.open();
        harbour.expect_no_miss(0);
        assert_eq!(harbour.ends[CRANE].alarms(), [Alarm::ClockClaimContradicted], "{error_ms} ms");
    }
}

#[test]
fn a_min_delay_that_the_samples_contradict_is_dropped_with_an_alarm() {
    for path in [FIBRE, FIVE_G, MICROWAVE] {
        for (forth_ms, back_ms) in [(4, 4), (0, 3), (3, 0), (0, 500)] {
            let mut harbour = Plan::kestrel(8).build();
            let claim = &mut harbour.ends[CRANE].config.paths[path];
            claim.min_delay = claim.min_delay + TimeDelta::from_millis(forth_ms);
            claim.min_delay_back = claim.min_delay_back + TimeDelta::from_millis(back_ms);
            let mut harbour = harbour.open();
            harbour.expect_no_miss(0);
            assert_eq!(harbour.ends[CRANE].alarms(), [Alarm::MinDelayContradicted { path }]);
        }
    }
}

#[test]
fn a_monotonic_clock_that_stood_still_is_noticed_and_the_stream_recovers() {
    // As when a machine is suspended. The console's messages then seem older, which is safe.
    let mut harbour = Plan::kestrel(9).open();
    harbour.ends[CONSOLE].clock.origin -= 200 * MS;
    harbour.ends[CONSOLE].ports.iter_mut().for_each(|port| port.out.cut = true);
    harbour.quiet = true;
    let process = std::mem::replace(&mut harbour.ends[CONSOLE].process, Process::Stopped);
    harbour.run(200 * MS);
    harbour.ends[CONSOLE].process = process;
    harbour.ends[CONSOLE].ports.iter_mut().for_each(|port| port.out.cut = false);
    harbour.quiet = false;
    harbour.run(3 * SECOND);
    harbour.expect_no_miss(harbour.now - SECOND);
    assert_eq!(harbour.ends[CRANE].alarms(), [Alarm::DriftExceeded]);
}
