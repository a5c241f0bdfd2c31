//! Makes the fit paths of some scenarios as tight as the port's own radios.
//!
//! It has dice of its own, so all else that a seed draws stays as it is.

use super::demands::{fit_paths, set_demands};
use super::dice::{Dice, round};
use super::mix::BULK;
use crate::scenario::{BurstShape, Hop, HopKeys, PORT_BURST, Path, Room, Scenario};
use crate::seed::Seed;

/// In each way, with a chance of its own: little room, long bursts, and rates that the ends are not told.
pub(super) fn tighten(roomy: Scenario) -> Scenario {
    let mut dice = Dice(Seed(roomy.seed).named("tight").rng());
    let [narrow, bursts, no_rates] = [0.15, 0.15, 0.1].map(|share| dice.chance(share));
    let streams = roomy.streams_of(0).filter(|&stream| roomy.stream(stream).name != BULK);
    let enough_mbit = streams.map(|it| roomy.needed_mbit(it, Room::ENOUGH)).fold(0.0, f64::max);
    let mut scenario = roomy.clone();
    for index in fit_paths(&roomy, Room::ENOUGH) {
        let path = &mut scenario.paths[index];
        if narrow {
            path.rate_mbit = path.rate_mbit.min(round(enough_mbit * dice.scale(1.01, 1.3)));
        }
        if bursts {
            add_bursts(&mut dice, path);
        }
    }
    scenario.transport.rates = no_rates.then_some(false);
    if scenario == roomy || fit_paths(&scenario, Room::ENOUGH).next().is_none() {
        return roomy;
    }
    set_demands(&mut scenario, roomy.seconds);
    scenario
}

/// One hop loses as the port's 5G does.
fn add_bursts(dice: &mut Dice, path: &mut Path) {
    let hop = if dice.pick(&Hop::BOTH) == Hop::Near { &mut path.near } else { &mut path.far };
    *hop = HopKeys {
        loss: Some(dice.scale(0.005, 0.05)),
        corrupt: None,
        burst_ms: None,
        burst_packets: Some(PORT_BURST),
        burst_shape: Some(BurstShape::Fixed),
        fade_group: None,
        ..*hop
    };
}
