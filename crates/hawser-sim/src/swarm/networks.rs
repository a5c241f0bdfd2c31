//! Draws a random network, on which two policies can be compared.
//!
//! The swarm's scenarios attack the protocol's logic. These attack its use of capacity: links are
//! often slower than configured, deeply buffered, shared or stalling. No path has to be good.

use super::dice::{Dice, round};
use crate::scenario::{Action, BurstShape, CutDirection, Direction, Fault, Group, Hop, HopKeys};
use crate::scenario::{Path, Radio, Scenario, Shape, Stalls, Swing, TrafficKeys};
use crate::seed::Seed;

/// Long enough for a queue to build up after a fault, and for the sender to react.
const SECONDS: f64 = 10.0;
/// About the bytes of headers and tags on each datagram.
const OVERHEAD_BYTES: f64 = 100.0;

/// The network that `seed` stands for. It leaves the policy at its default.
pub fn draw_network(seed: u64) -> Scenario {
    let dice = &mut Dice(Seed(seed).named("network").rng());
    let deadline_ms = dice.maybe(0.3, |dice| dice.scale(30.0, 200.0).round()).unwrap_or(60.0);
    let group = group(dice);
    let count = dice.pick(&[1, 2, 2, 2, 3, 3, 3, 3, 3, 4]);
    let paths = Vec::from_iter((0..count).map(|index| path(dice, index, &group, deadline_ms)));
    let mut scenario = Scenario {
        about: format!("Random network {seed}."),
        seed,
        seconds: SECONDS,
        deadline_ms,
        streams: vec![group],
        relay_sharers: None,
        paths,
        faults: Vec::new(),
        sender_clock: Default::default(),
        receiver_clock: Default::default(),
        transport: Default::default(),
        sender_thread: None,
        receiver_thread: None,
        relay_thread: None,
        reseed: None,
        expect: Default::default(),
    };
    scenario.faults = faults(dice, &scenario);
    scenario
}

fn group(dice: &mut Dice) -> Group {
    let (console, count) = (dice.chance(0.6), dice.pick(&[1, 1, 1, 2, 3, 4]));
    let off_s = dice.maybe(0.15, |dice| dice.scale(0.1, 2.0));
    Group {
        count,
        traffic: TrafficKeys {
            shape: if console { Shape::Console } else { Shape::Steady },
            pps: dice.scale(200.0, 3_000.0).round(),
            bytes: if console { 1_200 } else { dice.pick(&[100, 400, 1_200, 1_316]) },
            min_bytes: None,
            cameras: console.then(|| dice.0.usize(1..=4)),
            fps: console.then(|| dice.pick(&[30.0, 60.0, 60.0])),
            keyframe_every_s: dice.maybe(0.3, |dice| dice.scale(0.5, 2.0)).filter(|_| console),
            keyframe_times: None,
            on_s: off_s.map(|_| dice.scale(0.5, 3.0)),
            off_s,
            adapts: false,
        },
        rate_times: None,
        until_s: None,
        also: Vec::new(),
    }
}

fn path(dice: &mut Dice, index: usize, group: &Group, deadline_ms: f64) -> Path {
    let one_copy_mbit = group.traffic.pps * (group.traffic.bytes as f64 + OVERHEAD_BYTES) * 8e-6;
    let rate_mbit = round(one_copy_mbit * dice.scale(0.8, 4.0));
    let delay_ms = deadline_ms * dice.uniform(0.08, 0.75);
    let near_share = dice.uniform(0.1, 0.5);
    // Most often the radio and its losses are behind the relay.
    let radio_hop = dice.pick(&[Hop::Far, Hop::Far, Hop::Far, Hop::Near]);
    let [near, far] =
        [(Hop::Near, near_share), (Hop::Far, 1.0 - near_share)].map(|(hop, share)| {
            let lossy = dice.chance(if hop == radio_hop { 0.75 } else { 0.1 });
            let keys = if lossy { losses(dice) } else { HopKeys::default() };
            HopKeys { delay_ms: Some(round(delay_ms * share)), ..keys }
        });
    Path {
        name: format!("p{index}"),
        rate_mbit,
        queue_ms: dice.pick(&[10.0, 10.0, 50.0, 100.0, 500.0]),
        mark_ms: None,
        shared_mtu: None,
        mtu: 1_500,
        relays: dice.pick(&[0, 1, 1, 1, 1, 1]),
        sender_listens: false,
        ipv6: false,
        unknown_delay: false,
        min_delay_ms: None,
        min_delay_back_ms: None,
        stated_mbit: None,
        metered: false,
        near,
        far,
        radio: dice.maybe(0.6, |dice| radio(dice, radio_hop, rate_mbit, group.count)),
    }
}

fn losses(dice: &mut Dice) -> HopKeys {
    let mut hop = HopKeys {
        loss: Some(dice.scale(0.001, 0.15)),
        jitter_ms: dice.maybe(0.6, |dice| dice.scale(0.2, 5.0)),
        ..HopKeys::default()
    };
    match dice.0.u8(..3) {
        0 => hop.burst_ms = Some(dice.scale(2.0, 50.0)),
        1 => hop.burst_packets = Some(dice.scale(2.0, 40.0).round()),
        _ => return hop,
    }
    hop.burst_shape = dice.maybe(0.3, |_| BurstShape::Fixed);
    hop
}

/// A bottleneck that gives each flow from 0.4 to 1.5 times the configured rate.
fn radio(dice: &mut Dice, hop: Hop, rate_mbit: f64, streams: usize) -> Radio {
    let sharers = dice.maybe(0.7, |_| streams).filter(|&sharers| sharers > 1);
    let tcp = dice.maybe(0.15, |dice| dice.0.usize(1..=3)).unwrap_or(0);
    let flows = sharers.unwrap_or(1) + tcp;
    Radio {
        hop,
        mean_mbit: Some(round(rate_mbit * flows as f64 * dice.scale(0.4, 1.5))),
        capacity: None,
        delays: None,
        dips: Vec::new(),
        swing: dice.maybe(0.5, |dice| Swing {
            by: dice.uniform(0.1, 0.9),
            every_ms: dice.scale(5.0, 2_000.0) as u64,
        }),
        stalls: dice.maybe(0.4, |dice| {
            let mean_ms = dice.scale(10.0, 200.0);
            Stalls { mean_ms: mean_ms as u64, every_ms: (mean_ms * dice.scale(8.0, 50.0)) as u64 }
        }),
        buffer_ms: Some(dice.scale(10.0, 1_000.0).round()),
        discard_ms: dice.maybe(0.15, |dice| dice.scale(20.0, 300.0).round()),
        sharers,
        fifo: flows > 1 && dice.chance(0.4),
        tcp,
    }
}

/// Usually one cut, most often of the fastest path, and sometimes a fall in the rate of other paths.
fn faults(dice: &mut Dice, scenario: &Scenario) -> Vec<Fault> {
    let paths = 0..scenario.paths.len();
    let fastest = paths.clone().min_by_key(|&path| scenario.least_delay(path, Direction::Forward));
    let cut = dice.maybe(0.3, |dice| dice.0.usize(paths)).or(fastest);
    let cut = cut.filter(|_| scenario.paths.len() > 1 && dice.chance(0.75));
    let mut faults = Vec::new();
    for (index, Path { name, rate_mbit, .. }) in scenario.paths.iter().enumerate() {
        let (path, hop) = (name.clone(), dice.pick(&Hop::BOTH));
        let action = if Some(index) == cut {
            let direction = dice.maybe(0.2, |_| CutDirection::Forward).unwrap_or_default();
            Action::Cut { path, hop, direction }
        } else if dice.chance(0.2) {
            let rate_mbit = Some(round(rate_mbit * dice.uniform(0.3, 0.9)));
            Action::Degrade { path, hop, set: HopKeys { rate_mbit, ..HopKeys::default() } }
        } else {
            continue;
        };
        let for_s = dice.maybe(0.35, |dice| dice.scale(0.2, 4.0));
        let every_s = for_s.and_then(|s| dice.maybe(0.4, |dice| round(s * dice.scale(1.5, 4.0))));
        faults.push(Fault { action, at_s: dice.uniform(1.0, 5.0), for_s, every_s });
    }
    faults
}
