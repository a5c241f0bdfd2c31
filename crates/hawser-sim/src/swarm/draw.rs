//! Draws a random scenario: its paths and clocks, around its streams and faults.
//!
//! Most of it may be as bad as it likes. But the promises are owed only where physics and the
//! operator's claims allow, so one path must be fit to carry all streams once the faults are over.
//! [`tight`](super::tight) then takes some of the room from such paths.

use hawser_proto::Policy;

use super::demands::{HEALED_S, is_viable, set_demands};
use super::dice::{Dice, round};
use super::faults::draw_faults;
use super::impairments::{impairments, real_mtu};
use super::mix::{Mix, is_affordable};
use super::streams;
use super::threads::add_threads;
use super::tight::tighten;
use crate::scenario::{ClockKeys, Direction, Expect, Group, HopKeys};
use crate::scenario::{Hop, Options, Path, Priority, Radio, Room, Scenario, Stalls, Swing};
use crate::seed::Seed;

/// The most that each end's clock is off true time, so 200 ppm between them.
const MOST_DRIFT_PPM: f64 = 100.0;

/// The scenario that `seed` stands for.
pub fn draw(seed: u64) -> Scenario {
    let roomy = draw_with_room(seed);
    let tight = tighten(roomy.clone());
    if tight == roomy { add_threads(roomy) } else { tight }
}

/// The same before its fit paths are made narrower or lose longer bursts, their rates are kept secret, or its
/// work takes time.
pub fn draw_with_room(seed: u64) -> Scenario {
    let mut dice = Dice(Seed(seed).named("swarm").rng());
    // Fewer candidates with many streams are viable, so their number is drawn first.
    let also = streams::also_count(&mut dice);
    let mix = Mix::draw(&mut Dice(Seed(seed).named("mix").rng()));
    let mut candidates = std::iter::repeat_with(|| candidate(seed, also, mix, &mut dice));
    candidates.find(|it| is_viable(it) && is_affordable(it)).expect("the candidates never run out")
}

fn candidate(seed: u64, also: usize, mix: Option<Mix>, dice: &mut Dice) -> Scenario {
    let deadline_ms = streams::deadline_ms(dice).unwrap_or(60.0);
    let faults_s = match dice.0.u32(..10_000) {
        // Hop keys are renewed after ten minutes.
        0 => dice.uniform(610.0, 650.0),
        1..15 => dice.uniform(60.0, 180.0),
        15..300 => dice.uniform(5.0, 20.0),
        _ => dice.uniform(0.3, 2.0),
    };
    let off_s = streams::silence_s(dice);
    // An estimate. The faults decide the true length.
    let seconds = faults_s + 1.0 + deadline_ms / 500.0 + off_s.unwrap_or(0.0) + HEALED_S;
    let mut group = streams::group(dice, also, seconds, off_s);
    mix.iter().for_each(|mix| mix.add_streams(dice, &mut group));
    let after_faults_s = mix.map_or(0.0, |mix| mix.seconds_after_faults(&group));
    let [forward, back] = Direction::BOTH
        .map(|direction| group.needed_mbit((direction, Priority::Low), deadline_ms, Room::AMPLE));
    let ample_mbit = forward.max(back).max(mix.map_or(0.0, |mix| mix.least_mbit(dice)));
    let count = dice.pick(&[1, 1, 1, 2, 2, 2, 3, 3, 3, 3, 3, 4, 5, 8]);
    let good = dice.0.usize(..count);
    let mut paths: Vec<_> =
        (0..count).map(|n| path(dice, n, &group, ample_mbit, deadline_ms, n == good)).collect();
    if dice.chance(0.1) {
        let (loss, burst_ms) = (Some(dice.scale(0.01, 0.2)), Some(dice.scale(2.0, 100.0)));
        for path in paths.iter_mut().enumerate().filter(|(n, _)| *n != good).map(|(_, path)| path) {
            path.far =
                HopKeys { loss, burst_ms, burst_packets: None, burst_shape: None, ..path.far };
            path.far.fade_group = Some(0);
        }
    }
    let synchronised = dice.chance(0.2);
    let mut scenario = Scenario {
        about: format!("Drawn by the swarm from seed {seed}."),
        seed,
        seconds,
        deadline_ms,
        relay_sharers: (group.count > 1).then_some(group.count),
        streams: vec![group],
        paths,
        faults: Vec::new(),
        sender_clock: clock(dice, seconds, synchronised),
        receiver_clock: clock(dice, seconds, synchronised),
        transport: Options {
            policy: dice.maybe(0.4, |dice| dice.pick(&Policy::ALL)),
            recode: dice.maybe(0.1, |_| false),
            budget: dice.maybe(0.1, |dice| dice.uniform(1.5, 4.0)),
            hop_receipts: None,
            target_miss: dice.maybe(0.1, |dice| dice.scale(1e-6, 0.05)),
            rates: None,
        },
        sender_thread: None,
        receiver_thread: None,
        relay_thread: None,
        reseed: None,
        expect: Expect::default(),
    };
    mix.iter().for_each(|mix| mix.add_bulk(dice, &mut scenario));
    scenario.faults = draw_faults(dice, &scenario, faults_s);
    set_demands(&mut scenario, faults_s + after_faults_s);
    scenario
}

fn path(
    dice: &mut Dice,
    number: usize,
    group: &Group,
    ample_mbit: f64,
    deadline_ms: f64,
    good: bool,
) -> Path {
    let good = good || dice.chance(0.4);
    let rate_mbit = round(ample_mbit * dice.scale(if good { 1.01 } else { 0.05 }, 3.0));
    let deadline_ms = group.specs(deadline_ms).map(|it| it.deadline_ms).fold(f64::MAX, f64::min);
    let mut hop = || {
        let most_ms = if good { deadline_ms.min(200.0) * 0.2 } else { deadline_ms * 0.6 };
        let mut hop = HopKeys {
            delay_ms: Some(dice.uniform(0.0, most_ms)),
            back_delay_ms: dice.maybe(0.3, |dice| dice.uniform(0.0, 2.0 * most_ms)),
            rate_mbit: dice.maybe(0.15, |dice| round(rate_mbit * dice.scale(0.5, 4.0))),
            ..impairments(dice, deadline_ms)
        };
        if good {
            hop.rate_mbit = hop.rate_mbit.map(|own| own.max(rate_mbit));
            hop.jitter_ms = hop.jitter_ms.map(|ms| round(ms / 10.0));
            hop.loss = hop.loss.map(|share| round(share / 10.0));
            hop.corrupt = hop.corrupt.map(|share| round(share / 10.0));
            hop.burst_ms = hop.burst_ms.map(|ms| ms.min(10.0));
            hop.burst_packets = hop.burst_packets.map(|run| run.min(2.0));
        } else {
            hop.real_mtu = dice.maybe(0.08, real_mtu);
        }
        hop
    };
    let (near, far) = (hop(), hop());
    let relays = dice.pick(&[0, 1, 1, 1, 2, 3]);
    let deep_ms = dice.scale(100.0, 3_000.0);
    let odd_mtu = dice.0.u16(576..=1_500);
    let path = Path {
        name: format!("p{number}"),
        rate_mbit,
        queue_ms: dice.pick(&[10.0, 10.0, 10.0, 3.0, 50.0, deep_ms]),
        mark_ms: None,
        shared_mtu: None,
        mtu: dice.pick(&[1_500, 1_500, 1_500, 1_400, 1_280, 576, 9_000, odd_mtu]),
        relays,
        sender_listens: relays == 0 && dice.chance(0.5),
        ipv6: dice.chance(0.25),
        unknown_delay: dice.chance(0.25),
        min_delay_ms: None,
        min_delay_back_ms: None,
        stated_mbit: None,
        metered: false,
        near,
        far,
        radio: None,
    };
    Path {
        radio: dice.maybe(0.15, |dice| radio(dice, &path, group.count)).filter(|_| !good),
        ..path
    }
}

/// A bottleneck with a deep queue, which swings and stalls. It often carries less than the transport
/// is told. That is no fault, so losses must still be reported in time over it.
fn radio(dice: &mut Dice, path: &Path, streams: usize) -> Radio {
    let hop = dice.pick(&Hop::BOTH);
    Radio {
        hop,
        mean_mbit: Some(
            round(path.hop_rate_mbit(hop) * streams as f64 * dice.scale(0.1, 4.0)).max(0.1),
        ),
        swing: dice.maybe(0.5, |dice| Swing {
            by: dice.uniform(0.1, 0.9),
            every_ms: dice.0.u64(20..1_000),
        }),
        stalls: dice.maybe(0.2, |dice| Stalls { mean_ms: dice.0.u64(5..100), every_ms: 1_000 }),
        buffer_ms: Some(dice.scale(20.0, 3_000.0)),
        sharers: dice.maybe(0.5, |_| streams),
        fifo: dice.chance(0.3),
        ..Radio::default()
    }
}

fn clock(dice: &mut Dice, seconds: f64, synchronised: bool) -> ClockKeys {
    // Where a count of nanoseconds, microseconds or milliseconds outgrows 31 or 32 bits.
    let wrap_s =
        dice.pick(&[4.294_967_296, 2_147.483_648, 4_294.967_296, 4_294.967_296, 4_294_967.296]);
    let before_a_wrap = wrap_s * dice.0.u32(1..4) as f64 - dice.uniform(0.0, seconds.min(4.0));
    let anywhere = dice.scale(1.0, 1e9);
    let within_the_limit = dice.uniform(-MOST_DRIFT_PPM, MOST_DRIFT_PPM);
    let drift_ppm = dice.pick(&[-MOST_DRIFT_PPM, MOST_DRIFT_PPM, within_the_limit]);
    let wall_ahead_ms =
        dice.pick(&[-1.0, 1.0]) * dice.scale(0.001, if synchronised { 1.0 } else { 1e8 });
    ClockKeys {
        start_s: Some(dice.pick(&[0.0, before_a_wrap, before_a_wrap, anywhere])),
        drift_ppm: Some(drift_ppm),
        wall_ahead_ms: Some(wall_ahead_ms),
        // `set_demands` widens it, once it knows the run's length.
        claimed_error_ms: synchronised.then_some(0.0),
    }
}
