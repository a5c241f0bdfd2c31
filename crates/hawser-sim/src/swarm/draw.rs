//! Draws a random scenario: its traffic, paths and clocks.
//!
//! Most of it may be as bad as it likes. But the promises are owed only where physics and the
//! operator's claims allow, so one path must be fit to carry the stream once the faults are over,
//! and what the transport is told is true.

use hawser_proto::{MAX_MESSAGE, Policy};

use super::dice::{Dice, round};
use super::faults::draw_faults;
use crate::scenario::{Action, BurstShape, ClockKeys, Expect, Group, Hop, HopKeys};
use crate::scenario::{Path, Scenario, Shape, TrafficKeys};
use crate::seed::Seed;
use crate::time;
use crate::transport::Options;

/// What a run may send, to keep it short: in kilobytes, with a message counting as one at least.
const MOST_WORK: f64 = 2_500.0;
/// The most that each end's clock is off true time, so 200 ppm between them.
const MOST_DRIFT_PPM: f64 = 100.0;
/// The first delivery after the faults may take a second, for a relay's sake, and its deadline.
const HEAL_MS: f64 = 1_000.0;
/// Promise 6.
const RESUME_MS: f64 = 500.0;

/// The scenario that `seed` stands for.
pub fn draw(seed: u64) -> Scenario {
    let mut dice = Dice(Seed(seed).named("swarm").rng());
    let mut candidates = std::iter::repeat_with(|| candidate(seed, &mut dice));
    candidates.find(is_viable).expect("the candidates never run out")
}

fn candidate(seed: u64, dice: &mut Dice) -> Scenario {
    let deadline_ms = dice.maybe(0.5, |dice| dice.scale(10.0, 1_000.0)).unwrap_or(60.0);
    let stormy_s =
        dice.maybe(0.03, |dice| dice.uniform(5.0, 20.0)).unwrap_or(dice.uniform(0.3, 2.0));
    // Only a silence shows whether the last losses before it are reported.
    let off_s = dice.maybe(0.25, |dice| dice.pick(&[0.02, 0.1, 0.5, 1.5, 1.5, 2.0]));
    let heal_ms = round(HEAL_MS + 2.0 * deadline_ms + off_s.unwrap_or(0.0) * 1e3);
    let seconds = round(stormy_s + heal_ms / 1e3 + 0.5);
    let group = group(dice, seconds, off_s);
    let count = dice.pick(&[1, 1, 1, 2, 2, 2, 3, 3, 3, 3, 3, 4, 5, 8]);
    let good = dice.0.usize(..count);
    let mut paths: Vec<_> =
        (0..count).map(|n| path(dice, n, &group, deadline_ms, n == good)).collect();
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
        relay_sharers: None,
        streams: vec![group],
        paths,
        faults: Vec::new(),
        sender_clock: clock(dice, seconds, synchronised),
        receiver_clock: clock(dice, seconds, synchronised),
        transport: Options {
            policy: dice.maybe(0.4, |dice| dice.pick(&Policy::ALL)),
            recode: dice.maybe(0.1, |_| false),
            budget: dice.maybe(0.1, |dice| dice.uniform(1.5, 4.0)),
            target_miss: dice.maybe(0.1, |dice| dice.scale(1e-6, 0.05)),
        },
        reseed: None,
        expect: Expect { heal_ms: Some(heal_ms), blaming_alarms: Some(0), ..Expect::default() },
    };
    scenario.faults = draw_faults(dice, &scenario, stormy_s);
    // One delivery could be luck. A busy stream sends enough to show that it has truly mended.
    let busy =
        scenario.streams[0].traffic.pps >= 100.0 && scenario.streams[0].traffic.off_s.is_none();
    scenario.expect.healed_on_time = busy.then_some(0.5);
    scenario.expect.resume_ms = (busy && owes_a_quick_resumption(&scenario)).then_some(RESUME_MS);
    scenario
}

fn group(dice: &mut Dice, seconds: f64, off_s: Option<f64>) -> Group {
    let console = dice.chance(0.3);
    let large = dice.scale(1_500.0, MAX_MESSAGE as f64) as usize;
    let (small, near_mtu) = (dice.0.usize(..32), dice.0.usize(400..1_500));
    let bytes =
        dice.pick(&[small, 100, 1_200, 1_200, 1_316, near_mtu, near_mtu, large, MAX_MESSAGE]);
    let bytes = if console { bytes.clamp(32, 4_000) } else { bytes };
    let min_bytes = (!console && (bytes < 32 || dice.chance(0.6))).then_some(0);
    let mut group = Group {
        count: 1,
        traffic: TrafficKeys {
            shape: if console { Shape::Console } else { Shape::Steady },
            pps: 0.0,
            bytes,
            min_bytes,
            cameras: console.then(|| dice.0.usize(1..=4)),
            fps: console.then(|| dice.pick(&[15.0, 30.0, 60.0])),
            keyframe_every_s: dice.maybe(0.3, |dice| dice.scale(0.2, 2.0)).filter(|_| console),
            keyframe_times: None,
            on_s: off_s.map(|_| dice.scale(0.2, 1.0)),
            off_s,
        },
        rate_times: None,
        also: Vec::new(),
    };
    // A few runs are dear, so that windows fill and overflow.
    let work = MOST_WORK * if dice.chance(0.03) { 8.0 } else { 1.0 };
    let most_pps = (work / seconds / (group.traffic.mean_bytes() / 1e3).max(1.0)).max(20.0);
    group.traffic.pps = dice.scale((most_pps / 10.0).max(20.0), most_pps);
    group
}

fn path(dice: &mut Dice, number: usize, group: &Group, deadline_ms: f64, good: bool) -> Path {
    let good = good || dice.chance(0.4);
    let rate_mbit = round(
        group.traffic.ample_mbit(deadline_ms) * dice.scale(if good { 1.01 } else { 0.05 }, 3.0),
    );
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
        }
        hop
    };
    let (near, far) = (hop(), hop());
    let odd_mtu = dice.0.u16(576..=1_500);
    Path {
        name: format!("p{number}"),
        rate_mbit,
        queue_ms: dice.pick(&[10.0, 10.0, 10.0, 3.0, 50.0]),
        mtu: dice.pick(&[1_500, 1_500, 1_500, 1_400, 1_280, 576, 9_000, odd_mtu]),
        relays: dice.pick(&[0, 1, 1, 1, 2, 3]),
        sender_listens: false,
        ipv6: dice.chance(0.25),
        unknown_delay: dice.chance(0.25),
        near,
        far,
        radio: None,
    }
}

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
    // The claim must hold to the end, which may be some seconds after the traffic's.
    let error_ms = wall_ahead_ms.abs() + drift_ppm.abs() * 1e-3 * (seconds + 5.0);
    ClockKeys {
        start_s: Some(dice.pick(&[0.0, before_a_wrap, before_a_wrap, anywhere])),
        drift_ppm: Some(drift_ppm),
        wall_ahead_ms: Some(wall_ahead_ms),
        claimed_error_ms: synchronised.then(|| round(error_ms * 1.01)),
    }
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

/// Promise 6 is for paths like the port's, with nothing else broken.
fn owes_a_quick_resumption(scenario: &Scenario) -> bool {
    let spares_the_paths = |action: &Action| {
        action.path().is_none() || matches!(action, Action::Replay { .. } | Action::Garbage { .. })
    };
    scenario.faults.iter().all(|fault| spares_the_paths(&fault.action))
        && scenario.deadline_ms <= 60.0
}
