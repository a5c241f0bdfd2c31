//! What the swarm demands of a scenario, and which scenarios it may demand that of.

use hawser_proto::Policy;

use super::dice::round;
use super::mix::{BULK, LOG};
use super::threads::demand_only_safety;
use crate::scenario::{AlsoExpect, DRIVER_TIMEOUT, Expect, Hop, HopKeys, Priority};
use crate::scenario::{RESUME_MS, Room, Scenario, TrafficKeys};
use crate::time;

/// A command to take a crane may meet an outage, and then take this long to fail and be given again. The run must show the rest.
const FAILED_TAKE_S: f64 = 3.0;
/// Promise 4. A stream of high priority keeps it beside any others, if it keeps it alone.
const ON_TIME: f64 = 0.999;
/// The time after the last fault in which a stream may be worse than usual. A relay that returns
/// may take this long to carry all its streams again.
const HEAL_MS: f64 = 1_000.0;
/// For how long a run goes on after that, to be compared with one without faults.
pub(super) const HEALED_S: f64 = 0.7;

/// Sets what `scenario` must achieve, and makes it last at least long enough to show it.
pub(super) fn set_demands(scenario: &mut Scenario, least_seconds: f64) {
    let drained = scenario.faults.iter().filter_map(|fault| {
        Some(scenario.active_times(fault).iter().next_back()?.end + scenario.drain_time(fault))
    });
    let drain_ms = time::as_millis(drained.max().unwrap_or(0).saturating_sub(scenario.healed_at()));
    let demands = |traffic: &TrafficKeys, deadline_ms: f64| {
        let silence_ms = traffic.off_s.unwrap_or(0.0) * 1e3;
        AlsoExpect {
            stall_ms: Some(RESUME_MS),
            heal_ms: Some((drain_ms + HEAL_MS + 2.0 * deadline_ms + silence_ms).ceil()),
            healed_on_time: is_busy(traffic).then_some(0.5),
            ..AlsoExpect::default()
        }
    };
    for also in &mut scenario.streams[0].also {
        // A bulk stream may find no room, and a log sends too seldom to show anything.
        also.expect = match also.name.as_str() {
            BULK | LOG => AlsoExpect::default(),
            _ => demands(&also.traffic, also.deadline_ms.unwrap_or(scenario.deadline_ms)),
        };
        also.expect.as_if_alone = (also.priority == Priority::High).then_some(ON_TIME);
    }
    let traffic = &scenario.streams[0].traffic;
    let AlsoExpect { stall_ms, heal_ms, healed_on_time, .. } =
        demands(traffic, scenario.deadline_ms);
    scenario.expect = Expect {
        // Its paths need not bear a cut.
        on_time: Some(0.0),
        stall_ms,
        resume_ms: (is_busy(traffic) && has_a_whole_path(scenario)).then_some(RESUME_MS),
        heal_ms,
        healed_on_time,
        recovers_fully: !scenario.faults.is_empty(),
        blaming_alarms: Some(0),
        ..Expect::default()
    };
    let recovered = scenario.also_tables().map(|also| scenario.also_recovered_at(also));
    let seconds = time::as_seconds(recovered.fold(scenario.recovered_at(), u64::max)) + HEALED_S;
    let take_may_fail =
        scenario.faults.len() > 1 && scenario.faults.iter().any(|fault| fault.action.is_take());
    let seconds = seconds + if take_may_fail { FAILED_TAKE_S } else { 0.0 };
    scenario.seconds = round(seconds.max(least_seconds));
    keep_clock_claims_true(scenario);
    demand_only_safety(scenario);
}

/// Widens each claim of a synchronised clock until it holds for the whole run. The clock drifts while
/// the streams come up, and while the last losses are numbered, too.
fn keep_clock_claims_true(scenario: &mut Scenario) {
    let seconds = time::as_seconds(scenario.end() + 2 * DRIVER_TIMEOUT);
    for clock in [&mut scenario.sender_clock, &mut scenario.receiver_clock] {
        let [ahead_ms, drift_ppm] =
            [clock.wall_ahead_ms, clock.drift_ppm].map(|it| it.unwrap_or(0.0).abs());
        let error_ms = round((ahead_ms + drift_ppm * 1e-3 * seconds) * 1.01);
        clock.claimed_error_ms = clock.claimed_error_ms.map(|claim| claim.max(error_ms));
    }
}

/// A busy stream sends enough for a share to mean something.
fn is_busy(traffic: &TrafficKeys) -> bool {
    traffic.pps >= 100.0 && traffic.off_s.is_none()
}

/// With a fit path that is as short as the port's and is never broken, no loss excuses a slow resumption.
fn has_a_whole_path(scenario: &Scenario) -> bool {
    scenario.deadline_ms <= 60.0
        && fit_paths(scenario, Room::ENOUGH).any(|index| scenario.is_spared(&scenario.paths[index]))
}

/// The paths that are fit to carry all streams but a bulk stream at once while nothing is broken, even by the cautious bound
/// on a message's age that their return trip gives.
pub(super) fn fit_paths(scenario: &Scenario, room: Room) -> impl Iterator<Item = usize> {
    // Without repairs, a long message needs every one of its pieces to come.
    let mtu = scenario.paths.iter().map(|path| usize::from(path.mtu)).min().unwrap_or_default();
    let longest =
        scenario.streams[0].specs(scenario.deadline_ms).map(|spec| spec.traffic.bytes).max();
    let pieces = 1 + longest.unwrap_or_default() / (mtu - 200);
    let unrepaired = scenario.transport.policy == Some(Policy::Copies);
    let most_loss = if unrepaired { 0.25 / pieces as f64 } else { 1.0 };
    (0..scenario.paths.len()).filter(move |&index| {
        let path = &scenario.paths[index];
        let mild = |hop: &HopKeys| hop.spoiled_share() <= most_loss && hop.loses_like_the_port();
        time::as_millis(path.longest_round_trip()) <= 160.0
            && Hop::BOTH.into_iter().all(|hop| mild(path.hop(hop)))
            && (0..scenario.stream_count()).all(|main| {
                scenario.streams_of(main).all(|stream| {
                    scenario.stream(stream).name == BULK
                        || scenario.is_fast_enough(stream, index, room)
                }) && scenario.rivals_reach(main, index)
            })
    })
}

/// Whether some path is fit with room to spare: it has an ample rate, and loses at most two packets in a row.
pub(super) fn is_viable(scenario: &Scenario) -> bool {
    fit_paths(scenario, Room::AMPLE).map(|index| &scenario.paths[index]).any(|path| {
        [path.near, path.far].iter().all(|hop| hop.burst_packets.is_none_or(|run| run <= 2.0))
    })
}
