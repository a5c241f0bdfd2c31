//! Draws a random scenario's faults, which overlap freely and all heal.

use super::dice::{Dice, round};
use super::impairments::{impairments, real_mtu};
use crate::adversary::lies;
use crate::scenario::{
    Action, CutDirection, End, Fault, Hop, HopKeys, OWN_GENERATION, Path, Scenario,
};
use crate::time;
use crate::traffic::Traffic;

/// Faults of every kind, all over by about `faults_s`. Each run leaves some kinds out, so that the others
/// meet more often and the gentle ones are not always hidden by the harsh.
pub(super) fn draw_faults(dice: &mut Dice, scenario: &Scenario, faults_s: f64) -> Vec<Fault> {
    let kinds: Vec<Kind> = KINDS.into_iter().filter(|_| dice.chance(0.35)).collect();
    let mut faults = Vec::new();
    let most = if faults_s > 30.0 { 30 } else { 6 };
    for _ in 0..if kinds.is_empty() { 0 } else { dice.0.usize(1..=most) } {
        let at_s = match faults.last() {
            // Hard on the heels of another fault is where recovery goes wrong.
            Some(&Fault { at_s, for_s: Some(for_s), .. }) if dice.chance(0.3) => {
                round((at_s + for_s + dice.scale(0.001, 0.2)).min(faults_s * 0.9))
            }
            _ => dice.uniform(0.0, faults_s * 0.9),
        };
        let longest_s = faults_s - at_s;
        let shortest_s = dice.pick(&[0.001, longest_s / 4.0]);
        let for_s = dice.scale(shortest_s, longest_s);
        let period_s = for_s + dice.scale(0.01, 0.5);
        let repeats = if dice.chance(0.15) { dice.0.u32(2..6) } else { 1 };
        let starts = (0..repeats).map(|n| round(at_s + period_s * f64::from(n)));
        let actions = dice.pick(&kinds)(dice, scenario, for_s);
        // A fault's own `every_s` would never heal.
        for at_s in starts.filter(|&start| start == at_s || start + for_s <= faults_s) {
            faults.extend(actions.iter().map(|action| once(action.clone(), at_s, for_s)));
        }
    }
    faults.extend(
        dice.maybe(0.08, |dice| shrinking_rate(dice, scenario, faults_s)).into_iter().flatten(),
    );
    faults.extend(
        dice.maybe(0.08, |dice| restart_beside_a_slow_path(dice, scenario, faults_s))
            .into_iter()
            .flatten(),
    );
    faults.extend(dice.maybe(0.12, |dice| rivals(dice, scenario, faults_s)).into_iter().flatten());
    faults.extend(dice.maybe(0.08, |dice| overstated_rate(dice, scenario, faults_s)));
    faults.extend(blackout_before_a_silence(dice, scenario, faults_s));
    // An end that starts with its wall clock already stepped cannot know that its claim is false.
    let starts = |action: &Action| {
        matches!(
            action,
            Action::KillSender { .. } | Action::KillReceiver { .. } | Action::Rival { .. }
        )
    };
    let killed = faults.iter().any(|fault| starts(&fault.action));
    if killed && scenario.sender_clock.claimed_error_ms.is_some() {
        faults.retain(|fault| !matches!(fault.action, Action::StepClock { .. }));
    }
    faults
}

/// A hop's rate falls in steps, and then comes back.
fn shrinking_rate(dice: &mut Dice, scenario: &Scenario, faults_s: f64) -> Vec<Fault> {
    let (path, hop) = (any_path(dice, scenario), dice.pick(&Hop::BOTH));
    let (mut at_s, mut mbit) = (0.0, path.hop_rate_mbit(hop));
    let step = |_| {
        at_s = dice.uniform(at_s, (at_s + faults_s) / 2.0);
        mbit = round((mbit * dice.uniform(0.2, 0.9)).max(0.05));
        let set = HopKeys { rate_mbit: Some(mbit), ..HopKeys::default() };
        once(Action::Degrade { path: path.name.clone(), hop, set }, at_s, faults_s - at_s)
    };
    (0..4).map(step).collect()
}

/// From the start, a hop carries less than the transport is told.
fn overstated_rate(dice: &mut Dice, scenario: &Scenario, faults_s: f64) -> Fault {
    let (path, hop) = (any_path(dice, scenario), dice.pick(&Hop::BOTH));
    let mbit = round((path.hop_rate_mbit(hop) * dice.scale(0.05, 0.9)).max(0.05));
    let set = HopKeys { rate_mbit: Some(mbit), ..HopKeys::default() };
    once(Action::Degrade { path: path.name.clone(), hop, set }, 0.0, faults_s)
}

/// An end restarts while one path still brings datagrams of its last life.
fn restart_beside_a_slow_path(dice: &mut Dice, scenario: &Scenario, faults_s: f64) -> Vec<Fault> {
    let (path, hop) = any_hop(dice, scenario);
    let (lag_s, stream) = (dice.uniform(0.1, faults_s.clamp(0.6, 5.0)), any_stream(dice, scenario));
    let slow = if dice.chance(0.5) {
        let release_ms = dice.scale(5.0, 140.0);
        Action::Hold { path, hop, direction: any_direction(dice), hold_s: lag_s, release_ms }
    } else {
        let set = HopKeys { delay_ms: Some(round(lag_s * 1e3)), ..HopKeys::default() };
        Action::Degrade { path, hop, set }
    };
    let kill = if dice.chance(0.5) {
        Action::KillSender { stream }
    } else {
        Action::KillReceiver { stream }
    };
    let at_s = dice.uniform(0.0, faults_s / 2.0);
    vec![once(slow, at_s, lag_s + 1.0), once(kill, at_s + lag_s, dice.scale(0.001, 0.2))]
}

/// One or two more hosts at one end of a stream. One with a higher generation stays to the end,
/// since the stream's own host could never get the stream back from it.
fn rivals(dice: &mut Dice, scenario: &Scenario, faults_s: f64) -> Vec<Fault> {
    let (end, stream) = (dice.pick(&End::BOTH), any_stream(dice, scenario));
    let count = dice.pick(&[1, 1, 1, 2]);
    let sender_listens = scenario.paths.iter().any(|path| path.sender_listens);
    // Half of the rivals that could be a second console are one.
    let takes =
        end == End::Sender && count == 1 && !sender_listens && scenario.seed.is_multiple_of(2);
    let rival = |_| {
        let generation = dice.0.u32(0..=OWN_GENERATION + 1);
        let generation = if takes { OWN_GENERATION + 1 } else { generation };
        let cut = scenario.paths.iter().filter(|_| dice.chance(0.3)).map(|path| path.name.clone());
        let cut = cut.collect();
        let action = Action::Rival { end, stream, generation, cut, takes };
        let at_s = dice.uniform(0.0, faults_s * 0.9);
        let for_s = dice.maybe(0.5, |dice| dice.uniform(0.01, faults_s - at_s));
        Fault { action, at_s, for_s: for_s.filter(|_| generation <= OWN_GENERATION), every_s: None }
    };
    (0..count).map(rival).collect()
}

fn once(action: Action, at_s: f64, for_s: f64) -> Fault {
    Fault { action, at_s: round(at_s), for_s: Some(round(for_s)), every_s: None }
}

/// Now and then, cuts every path just as the stream falls silent, which chance would seldom do.
fn blackout_before_a_silence(dice: &mut Dice, scenario: &Scenario, faults_s: f64) -> Vec<Fault> {
    let times = Traffic::new(scenario, 0).map(|message| time::as_seconds(message.at));
    let times: Vec<_> = times.collect();
    let last = times.windows(2).find(|pair| pair[1] - pair[0] > 0.4).map(|pair| pair[0]);
    let Some(last) = last.filter(|&last| last < faults_s && dice.chance(0.5)) else {
        return Vec::new();
    };
    let at_s = round((last - dice.scale(0.01, 0.1)).max(0.0));
    let for_s = last - at_s + dice.scale(0.02, 0.3);
    let cut = |path: &Path| Action::Cut {
        path: path.name.clone(),
        hop: Hop::Near,
        direction: CutDirection::Forward,
    };
    scenario.paths.iter().map(|path| once(cut(path), at_s, for_s)).collect()
}

/// Draws some actions that strike together, and last for so many seconds.
type Kind = fn(&mut Dice, &Scenario, f64) -> Vec<Action>;

const KINDS: [Kind; 17] = [
    |dice, scenario, _| vec![cut(any_hop(dice, scenario), dice)],
    |dice, scenario, _| {
        let cuts =
            scenario.paths.iter().map(|path| cut((path.name.clone(), dice.pick(&Hop::BOTH)), dice));
        cuts.collect()
    },
    degrade,
    |dice, scenario, _| {
        let (path, hop) = any_hop(dice, scenario);
        let set = HopKeys { real_mtu: Some(real_mtu(dice)), ..HopKeys::default() };
        vec![Action::Degrade { path, hop, set }]
    },
    |dice, scenario, for_s| {
        let ((path, hop), direction) = (any_hop(dice, scenario), any_direction(dice));
        let (hold_s, release_ms) = (dice.uniform(0.1 * for_s, 0.7 * for_s), dice.scale(0.1, 200.0));
        vec![Action::Hold { path, hop, direction, hold_s, release_ms }]
    },
    |dice, scenario, _| {
        let (path, hop) = any_hop(dice, scenario);
        vec![Action::Replay { path, hop, ago_s: dice.scale(0.001, 2.0) }]
    },
    |dice, scenario, for_s| {
        let (path, hop) = any_hop(dice, scenario);
        vec![Action::Garbage { path, hop, pps: dice.scale(10.0, 2_000.0 / for_s.clamp(1.0, 20.0)) }]
    },
    |dice, scenario, _| at_a_relay(dice, scenario, |path, relay| Action::KillRelay { path, relay }),
    |dice, scenario, _| {
        at_a_relay(dice, scenario, |path, relay| Action::PauseRelay { path, relay })
    },
    |dice, scenario, _| {
        let (lie, _) = dice.pick(lies::ALL);
        at_a_relay(dice, scenario, |path, relay| Action::Lie { path, relay, lie: lie.into() })
    },
    |dice, scenario, _| vec![Action::KillSender { stream: any_stream(dice, scenario) }],
    |dice, scenario, _| vec![Action::KillReceiver { stream: any_stream(dice, scenario) }],
    |dice, scenario, _| {
        let stream = any_stream(dice, scenario);
        vec![Action::KillSender { stream }, Action::KillReceiver { stream }]
    },
    |dice, scenario, _| vec![Action::PauseSender { stream: any_stream(dice, scenario) }],
    |dice, scenario, _| vec![Action::PauseReceiver { stream: any_stream(dice, scenario) }],
    |dice, scenario, _| {
        let (end, stream) = (dice.pick(&End::BOTH), any_stream(dice, scenario));
        let by_ms = dice.pick(&[-1.0, 1.0]) * dice.scale(0.1, 1e7);
        vec![Action::StepClock { end, stream, by_ms }]
    },
    change_addresses,
];

fn any_stream(dice: &mut Dice, scenario: &Scenario) -> usize {
    dice.0.usize(..scenario.stream_count())
}

fn any_path<'a>(dice: &mut Dice, scenario: &'a Scenario) -> &'a Path {
    &scenario.paths[dice.0.usize(..scenario.paths.len())]
}

fn any_hop(dice: &mut Dice, scenario: &Scenario) -> (String, Hop) {
    (any_path(dice, scenario).name.clone(), dice.pick(&Hop::BOTH))
}

fn any_direction(dice: &mut Dice) -> CutDirection {
    use CutDirection::{Back, Both, Forward};
    dice.pick(&[Both, Both, Forward, Back])
}

fn cut((path, hop): (String, Hop), dice: &mut Dice) -> Action {
    Action::Cut { path, hop, direction: any_direction(dice) }
}

fn degrade(dice: &mut Dice, scenario: &Scenario, _for_s: f64) -> Vec<Action> {
    let (path, hop) = any_hop(dice, scenario);
    let (deadline_ms, rate_mbit) = (scenario.deadline_ms, scenario.paths[0].rate_mbit);
    let set = HopKeys {
        delay_ms: dice.maybe(0.4, |dice| dice.scale(0.1, deadline_ms.min(200.0) * 3.0)),
        back_delay_ms: dice.maybe(0.2, |dice| dice.scale(0.1, deadline_ms.min(200.0) * 3.0)),
        rate_mbit: dice.maybe(0.3, |dice| dice.scale(0.2, rate_mbit.max(1.0))),
        ..impairments(dice, deadline_ms)
    };
    vec![Action::Degrade { path, hop, set }]
}

fn at_a_relay(
    dice: &mut Dice,
    scenario: &Scenario,
    action: impl Fn(String, usize) -> Action,
) -> Vec<Action> {
    let path = any_path(dice, scenario);
    let struck = (0..path.relays).filter(|_| path.relays == 1 || dice.chance(0.6));
    struck.map(|relay| action(path.name.clone(), relay)).collect()
}

fn change_addresses(dice: &mut Dice, scenario: &Scenario, _for_s: f64) -> Vec<Action> {
    let (end, stream) = (dice.pick(&End::BOTH), any_stream(dice, scenario));
    let dialled = scenario.paths.iter().filter(|path| path.listener() != Some(end));
    let changed = dialled.filter(|_| dice.chance(0.7));
    changed.map(|path| Action::ChangeAddress { end, stream, path: path.name.clone() }).collect()
}
