//! Draws what is wrong with a hop, from the start or in a fault.

use super::dice::Dice;
use crate::scenario::{BurstShape, HopKeys};

/// All that may be wrong with a hop but its delay and its rate.
pub(super) fn impairments(dice: &mut Dice, deadline_ms: f64) -> HopKeys {
    let mut hop = HopKeys {
        jitter_ms: dice.maybe(0.4, |dice| dice.scale(0.1, deadline_ms.min(200.0) / 2.0)),
        loss: dice.maybe(0.55, |dice| dice.scale(0.003, 0.4)),
        duplicate: dice.maybe(0.15, |dice| dice.scale(0.005, 0.3)),
        corrupt: dice.maybe(0.15, |dice| dice.scale(0.005, 0.1)),
        ..HopKeys::default()
    };
    hop.reorder = hop.jitter_ms.and(dice.maybe(0.4, |_| true));
    match dice.0.u8(..3) {
        0 if hop.loss.is_some() => hop.burst_ms = Some(dice.scale(1.0, 200.0)),
        1 if hop.loss.is_some() => hop.burst_packets = Some(dice.scale(1.0, 60.0).round()),
        _ => return hop,
    }
    hop.burst_shape = dice.maybe(0.5, |_| BurstShape::Fixed);
    hop
}

/// The MTU of a black hole. IPv4 guarantees 576 bytes.
pub(super) fn real_mtu(dice: &mut Dice) -> u16 {
    let any = dice.0.u16(576..1_500);
    dice.pick(&[576, 1_200, 1_280, 1_400, any])
}
