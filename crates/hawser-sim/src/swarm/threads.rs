//! Gives some scenarios threads that are short of time, at the ends and at the relays.
//!
//! It has dice of its own, so all else that a seed draws stays as it is.

use super::dice::{Dice, round};
use crate::scenario::{AlsoExpect, Expect, Preempted, Scenario, ThreadKeys};
use crate::seed::Seed;

/// About what a message costs a sender, a receiver and a relay at the default costs, with its share of repairs.
const MESSAGE_US: [f64; 3] = [8.0, 6.0, 4.0];
/// A slower thread would have no time even for its control packets.
const SLOWEST: f64 = 100.0;

/// The streams may then need from a fifth of a thread to four times it.
pub(super) fn add_threads(mut scenario: Scenario) -> Scenario {
    let mut dice = Dice(Seed(scenario.seed).named("threads").rng());
    if !dice.chance(0.1) {
        return scenario;
    }
    let group = &scenario.streams[0];
    let pps: f64 = group.specs(scenario.deadline_ms).map(|spec| spec.traffic.pps).sum();
    let hosts = dice.0.u8(1..8);
    [scenario.sender_thread, scenario.receiver_thread, scenario.relay_thread] =
        std::array::from_fn(|host| {
            let usual_load = pps * group.count as f64 * MESSAGE_US[host] / 1e6;
            (hosts >> host & 1 == 1).then(|| thread(&mut dice, group.count, usual_load))
        });
    demand_only_safety(&mut scenario);
    scenario
}

fn has_threads(scenario: &Scenario) -> bool {
    scenario.sender_thread.or(scenario.receiver_thread).or(scenario.relay_thread).is_some()
}

/// A thread that is short of time owes no share and no time of resuming.
pub(super) fn demand_only_safety(scenario: &mut Scenario) {
    if has_threads(scenario) {
        scenario.expect = Expect { on_time: Some(0.0), resume_ms: Some(1e6), ..Expect::default() };
        scenario.streams[0].also.iter_mut().for_each(|also| also.expect = AlsoExpect::default());
    }
}

fn thread(dice: &mut Dice, connections: usize, usual_load: f64) -> ThreadKeys {
    let (usual, slowness) =
        (ThreadKeys::default(), (dice.scale(0.2, 4.0) / usual_load).min(SLOWEST));
    let slowed = |cost: f64| round(cost * slowness);
    ThreadKeys {
        connections,
        read_us: slowed(usual.read_us),
        packet_us: slowed(usual.packet_us),
        send_us: slowed(usual.send_us),
        message_us: slowed(usual.message_us),
        batch_us: slowed(dice.pick(&[0.0, 2.0])),
        work_ns: slowed(usual.work_ns),
        socket_kib: dice.pick(&[208, usual.socket_kib]),
        preempted: dice.maybe(0.3, |dice| {
            let for_ms = dice.scale(1.0, 100.0);
            Preempted { for_ms, every_ms: round(for_ms * dice.scale(1.5, 20.0)), interrupts: false }
        }),
    }
}

#[cfg(test)]
mod tests {
    use super::*;
    use crate::swarm::draw;

    #[test]
    fn each_kind_of_thread_is_drawn_so_short_of_time_that_messages_are_missed() {
        type Place = fn(&mut Scenario) -> &mut Option<ThreadKeys>;
        let places: [Place; 3] =
            [|it| &mut it.sender_thread, |it| &mut it.receiver_thread, |it| &mut it.relay_thread];
        for place in places {
            let costs_messages = |scenario: Scenario| {
                let mut without = scenario.clone();
                place(&mut without).take().is_some()
                    && crate::run(&scenario).report.on_time
                        < 0.8 * crate::run(&without).report.on_time
            };
            assert!((0..3_000).map(draw).any(costs_messages));
        }
    }
}
