//! What the swarm demands of a scenario, and which scenarios it may demand that of.

use hawser_proto::Policy;

use super::dice::round;
use crate::scenario::{Action, Expect, Hop, HopKeys, Scenario};
use crate::time;

/// Promise 6. It applies to every outage, whatever caused it.
const RESUME_MS: f64 = 500.0;
/// The time after the last fault in which a stream may be worse than usual. A relay that returns
/// may take this long to carry all its streams again.
const HEAL_MS: f64 = 1_000.0;
/// For how long a run goes on after that, to be compared with one without faults.
pub(super) const HEALED_S: f64 = 0.7;

/// Sets what `scenario` must achieve, and makes it last at least long enough to show it.
pub(super) fn set_demands(scenario: &mut Scenario, least_seconds: f64) {
    let group = &scenario.streams[0];
    let silence_ms = group.traffic.off_s.unwrap_or(0.0) * 1e3;
    // A busy stream sends enough for a share to mean something.
    let busy = group.traffic.pps >= 100.0 && group.traffic.off_s.is_none();
    let drained = scenario.faults.iter().filter_map(|fault| {
        Some(scenario.active_times(fault).iter().next_back()?.end + scenario.drain_time(fault))
    });
    let drain_ms = time::as_millis(drained.max().unwrap_or(0).saturating_sub(scenario.healed_at()));
    let heal_ms = drain_ms + HEAL_MS + 2.0 * scenario.deadline_ms + silence_ms;
    scenario.expect = Expect {
        stall_ms: Some(RESUME_MS),
        resume_ms: (busy && only_ends_fail(scenario)).then_some(RESUME_MS),
        heal_ms: Some(heal_ms.ceil()),
        healed_on_time: busy.then_some(0.5),
        recovers_fully: !scenario.faults.is_empty(),
        blaming_alarms: Some(0),
        ..Expect::default()
    };
    let seconds = time::as_seconds(scenario.recovered_at()) + HEALED_S;
    scenario.seconds = round(seconds.max(least_seconds));
}

/// With paths as short as the port's and none of them broken, no loss excuses a slow resumption.
fn only_ends_fail(scenario: &Scenario) -> bool {
    let spares_the_paths = |action: &Action| match action {
        Action::Replay { .. } | Action::Garbage { .. } => true,
        // A hand-over takes longer than a restart, which `stall_ms` allows for.
        Action::Rival { .. } => false,
        _ => action.path().is_none(),
    };
    scenario.faults.iter().all(|fault| spares_the_paths(&fault.action))
        && scenario.deadline_ms <= 60.0
}

/// Whether some path is fit to carry the stream while nothing is broken, even by the cautious bound
/// on a message's age that its return trip gives.
pub(super) fn is_viable(scenario: &Scenario) -> bool {
    // Without repairs, a long message needs every one of its pieces to come.
    let mtu = scenario.paths.iter().map(|path| usize::from(path.mtu)).min().unwrap_or_default();
    let pieces = 1 + scenario.streams[0].traffic.bytes / (mtu - 200);
    let unrepaired = scenario.transport.policy == Some(Policy::Copies);
    let most_loss = if unrepaired { (0.25 / pieces as f64).min(0.05) } else { 0.05 };
    scenario.paths.iter().enumerate().any(|(index, path)| {
        let mild = |hop: &HopKeys| {
            hop.spoiled_share() <= most_loss
                && hop.burst_ms.is_none_or(|ms| ms <= 10.0)
                && hop.burst_packets.is_none_or(|run| run <= 2.0)
        };
        time::as_millis(path.longest_round_trip()) <= 160.0
            && Hop::BOTH.into_iter().all(|hop| mild(path.hop(hop)))
            && (0..scenario.stream_count()).all(|stream| {
                scenario.is_fast_enough(stream.into(), index)
                    && scenario.rivals_reach(stream, index)
            })
    })
}
