//! Takes out of a failing scenario whatever it does not need in order to fail.

use std::time::{Duration, Instant};

use super::demands::{is_viable, set_demands};
use crate::scenario::{Action, ClockKeys, Direction, HopKeys, Priority, Scenario, TrafficKeys};

/// A way to make a scenario simpler at one of its faults, paths or `also` streams.
type Simplification = fn(&mut Scenario, usize);

const OF_FAULTS: [Simplification; 2] = [
    |s, fault| drop(s.faults.remove(fault)),
    |s, fault| {
        if let Action::Degrade { set, .. } = &mut s.faults[fault].action {
            *set = bare(*set);
        }
    },
];
const OF_PATHS: [Simplification; 8] = [
    remove_path,
    |s, path| s.paths[path].radio = None,
    |s, path| s.paths[path].queue_ms = 10.0,
    |s, path| s.paths[path].near = bare(s.paths[path].near),
    |s, path| s.paths[path].far = bare(s.paths[path].far),
    |s, path| (s.paths[path].relays, s.paths[path].sender_listens) = (1, false),
    |s, path| (s.paths[path].ipv6, s.paths[path].mtu) = (false, 1500),
    |s, path| s.paths[path].unknown_delay = false,
];
const OF_ALSO: [Simplification; 6] = [
    |s, also| drop(s.streams[0].also.remove(also)),
    |s, also| s.streams[0].also[also].direction = Direction::Forward,
    |s, also| s.streams[0].also[also].priority = Priority::Normal,
    |s, also| s.streams[0].also[also].deadline_ms = None,
    |s, also| never_silent(&mut s.streams[0].also[also].traffic),
    |s, also| small(&mut s.streams[0].also[also].traffic),
];
const OF_THE_WHOLE: [Simplification; 8] = [
    |s, _| s.sender_thread = None,
    |s, _| s.receiver_thread = None,
    |s, _| s.relay_thread = None,
    |s, _| (s.streams[0].count, s.relay_sharers) = (1, None),
    |s, _| s.transport = Default::default(),
    |s, _| (s.sender_clock, s.receiver_clock) = (ClockKeys::default(), ClockKeys::default()),
    |s, _| never_silent(&mut s.streams[0].traffic),
    |s, _| small(&mut s.streams[0].traffic),
];

/// The simplest scenario that could be made of `scenario`, step by step, that still `fails`. No step
/// begins after `time`, because a step may cost a hundred runs and a long run takes seconds.
pub(super) fn shrink(
    mut scenario: Scenario,
    time: Duration,
    fails: impl Fn(&Scenario) -> bool,
) -> Scenario {
    let began = Instant::now();
    loop {
        let in_time = |_: &Scenario| began.elapsed() < time;
        let Some(simpler) = simplifications(&scenario).take_while(in_time).find(&fails) else {
            return scenario;
        };
        scenario = simpler;
    }
}

/// The scenarios that are one step simpler, and still fair.
fn simplifications(scenario: &Scenario) -> impl Iterator<Item = Scenario> {
    let places = [
        (&OF_ALSO[..], scenario.streams[0].also.len()),
        (&OF_FAULTS[..], scenario.faults.len()),
        (&OF_PATHS[..], scenario.paths.len()),
        (&OF_THE_WHOLE[..], 1),
    ];
    let steps = places.into_iter().flat_map(|(ways, count)| {
        ways.iter().flat_map(move |simplify| (0..count).map(move |place| (simplify, place)))
    });
    let simpler = steps.filter_map(|(simplify, place)| {
        let mut simpler = scenario.clone();
        simplify(&mut simpler, place);
        if simpler == *scenario || simpler.check().is_err() || !is_viable(&simpler) {
            return None;
        }
        set_demands(&mut simpler, scenario.seconds);
        Some(simpler)
    });
    let mut shortest = scenario.clone();
    set_demands(&mut shortest, 0.0);
    Some(shortest).filter(|it| it.seconds < scenario.seconds).into_iter().chain(simpler)
}

fn remove_path(scenario: &mut Scenario, path: usize) {
    let name = scenario.paths.remove(path).name;
    scenario.faults.retain(|fault| fault.action.path() != Some(&name));
    for fault in &mut scenario.faults {
        if let Action::Rival { cut, .. } = &mut fault.action {
            cut.retain(|other| *other != name);
        }
    }
}

fn never_silent(traffic: &mut TrafficKeys) {
    (traffic.on_s, traffic.off_s) = (None, None);
}

fn small(traffic: &mut TrafficKeys) {
    (traffic.min_bytes, traffic.bytes) = (None, 100);
}

fn bare(hop: HopKeys) -> HopKeys {
    let HopKeys { delay_ms, back_delay_ms, rate_mbit, .. } = hop;
    HopKeys { delay_ms, back_delay_ms, rate_mbit, ..HopKeys::default() }
}

#[cfg(test)]
mod tests {
    use super::*;
    use crate::swarm::draw;

    #[test]
    fn shrinking_stops_when_its_time_is_up() {
        let scenario = (0..).map(draw).find(|it| it.faults.len() > 2).unwrap();
        assert!(shrink(scenario.clone(), Duration::MAX, |_| true).faults.is_empty());
        assert_eq!(shrink(scenario.clone(), Duration::ZERO, |_| true), scenario);
    }
}
