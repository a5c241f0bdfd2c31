//! Takes out of a failing scenario whatever it does not need in order to fail.

use super::draw::is_viable;
use crate::scenario::{ClockKeys, HopKeys, Scenario};

/// A way to make a scenario simpler at one of its faults or paths.
type Simplification = fn(&mut Scenario, usize);

const OF_FAULTS: [Simplification; 1] = [|s, fault| drop(s.faults.remove(fault))];
const OF_PATHS: [Simplification; 6] = [
    |s, path| drop(s.paths.remove(path)),
    |s, path| s.paths[path].near = bare(s.paths[path].near),
    |s, path| s.paths[path].far = bare(s.paths[path].far),
    |s, path| s.paths[path].relays = 1,
    |s, path| (s.paths[path].ipv6, s.paths[path].mtu) = (false, 1500),
    |s, path| s.paths[path].unknown_delay = false,
];
const OF_THE_WHOLE: [Simplification; 4] = [
    |s, _| s.transport = Default::default(),
    |s, _| (s.sender_clock, s.receiver_clock) = (ClockKeys::default(), ClockKeys::default()),
    |s, _| (s.streams[0].traffic.on_s, s.streams[0].traffic.off_s) = (None, None),
    |s, _| (s.streams[0].traffic.min_bytes, s.streams[0].traffic.bytes) = (None, 100),
];

/// The simplest scenario that could be made of `scenario`, step by step, that still `fails`.
pub(super) fn shrink(mut scenario: Scenario, fails: impl Fn(&Scenario) -> bool) -> Scenario {
    let fair = |simpler: &Scenario| simpler.check().is_ok() && is_viable(simpler);
    loop {
        let Some(simpler) = simplifications(&scenario).find(|s| fair(s) && fails(s)) else {
            return scenario;
        };
        scenario = simpler;
    }
}

fn simplifications(scenario: &Scenario) -> impl Iterator<Item = Scenario> {
    let places = [
        (&OF_FAULTS[..], scenario.faults.len()),
        (&OF_PATHS[..], scenario.paths.len()),
        (&OF_THE_WHOLE[..], 1),
    ];
    let steps = places.into_iter().flat_map(|(ways, count)| {
        ways.iter().flat_map(move |simplify| (0..count).map(move |place| (simplify, place)))
    });
    steps.filter_map(|(simplify, place)| {
        let mut simpler = scenario.clone();
        simplify(&mut simpler, place);
        (simpler != *scenario).then_some(simpler)
    })
}

fn bare(hop: HopKeys) -> HopKeys {
    let HopKeys { delay_ms, back_delay_ms, rate_mbit, .. } = hop;
    HopKeys { delay_ms, back_delay_ms, rate_mbit, ..HopKeys::default() }
}
