//! Draws a random scenario's faults, which overlap freely and all heal.

use super::dice::{Dice, round};
use super::draw::impairments;
use crate::scenario::{Action, CutDirection, End, Fault, Hop, HopKeys, Path, Scenario};
use crate::time;
use crate::traffic::Traffic;

/// Faults of every kind, all over by about `stormy_s`. Each run leaves some kinds out, so that the others
/// meet more often and the gentle ones are not always hidden by the harsh.
pub(super) fn draw_faults(dice: &mut Dice, scenario: &Scenario, stormy_s: f64) -> Vec<Fault> {
    let kinds: Vec<Kind> = KINDS.into_iter().filter(|_| dice.chance(0.4)).collect();
    let mut faults = Vec::new();
    for _ in 0..if kinds.is_empty() { 0 } else { dice.0.usize(1..=6) } {
        let at_s = match faults.last() {
            // Hard on the heels of another fault is where recovery goes wrong.
            Some(&Fault { at_s, for_s: Some(for_s), .. }) if dice.chance(0.3) => {
                round((at_s + for_s + dice.scale(0.001, 0.2)).min(stormy_s * 0.9))
            }
            _ => dice.uniform(0.0, stormy_s * 0.9),
        };
        let longest_s = stormy_s - at_s;
        let shortest_s = dice.pick(&[0.001, longest_s / 4.0]);
        let for_s = dice.scale(shortest_s, longest_s);
        let period_s = for_s + dice.scale(0.01, 0.5);
        let repeats = if dice.chance(0.15) { dice.0.u32(2..6) } else { 1 };
        let starts = (0..repeats).map(|n| round(at_s + period_s * f64::from(n)));
        let actions = dice.pick(&kinds)(dice, scenario);
        // A fault's own `every_s` would never heal.
        for at_s in starts.filter(|&start| start == at_s || start + for_s <= stormy_s) {
            let fault = |action: &Action| Fault {
                action: action.clone(),
                at_s,
                for_s: Some(for_s),
                every_s: None,
            };
            faults.extend(actions.iter().map(fault));
        }
    }
    faults.extend(blackout_before_a_silence(dice, scenario, stormy_s));
    // An end that starts with its wall clock already stepped cannot know that its claim is false.
    let killed = faults
        .iter()
        .any(|f| matches!(f.action, Action::KillSender { .. } | Action::KillReceiver { .. }));
    if killed && scenario.sender_clock.claimed_error_ms.is_some() {
        faults.retain(|fault| !matches!(fault.action, Action::StepClock { .. }));
    }
    faults
}

/// Now and then, cuts every path just as the stream falls silent, which chance would seldom do.
fn blackout_before_a_silence(dice: &mut Dice, scenario: &Scenario, stormy_s: f64) -> Vec<Fault> {
    let times = Traffic::new(scenario, 0).map(|message| time::as_seconds(message.at));
    let times: Vec<_> = times.collect();
    let last = times.windows(2).find(|pair| pair[1] - pair[0] > 0.4).map(|pair| pair[0]);
    let Some(last) = last.filter(|&last| last < stormy_s && dice.chance(0.5)) else {
        return Vec::new();
    };
    let at_s = round((last - dice.scale(0.01, 0.1)).max(0.0));
    let for_s = Some(round(last - at_s + dice.scale(0.02, 0.3)));
    let cut = |path: &Path| Action::Cut {
        path: path.name.clone(),
        hop: Hop::Near,
        direction: CutDirection::Forward,
    };
    scenario
        .paths
        .iter()
        .map(|path| Fault { action: cut(path), at_s, for_s, every_s: None })
        .collect()
}

/// Draws some actions that strike together.
type Kind = fn(&mut Dice, &Scenario) -> Vec<Action>;

const KINDS: [Kind; 14] = [
    |dice, scenario| vec![cut(any_hop(dice, scenario), dice)],
    |dice, scenario| {
        let cuts =
            scenario.paths.iter().map(|path| cut((path.name.clone(), dice.pick(&Hop::BOTH)), dice));
        cuts.collect()
    },
    degrade,
    |dice, scenario| {
        let (path, hop) = any_hop(dice, scenario);
        vec![Action::Replay { path, hop, ago_s: dice.scale(0.001, 2.0) }]
    },
    |dice, scenario| {
        let (path, hop) = any_hop(dice, scenario);
        vec![Action::Garbage { path, hop, pps: dice.scale(10.0, 2_000.0) }]
    },
    |dice, scenario| at_a_relay(dice, scenario, |path, relay| Action::KillRelay { path, relay }),
    |dice, scenario| at_a_relay(dice, scenario, |path, relay| Action::PauseRelay { path, relay }),
    |_, _| vec![Action::KillSender { stream: 0 }],
    |_, _| vec![Action::KillReceiver { stream: 0 }],
    |_, _| vec![Action::KillSender { stream: 0 }, Action::KillReceiver { stream: 0 }],
    |_, _| vec![Action::PauseSender { stream: 0 }],
    |_, _| vec![Action::PauseReceiver { stream: 0 }],
    |dice, _| {
        let by_ms = dice.pick(&[-1.0, 1.0]) * dice.scale(0.1, 1e7);
        vec![Action::StepClock { end: dice.pick(&[End::Sender, End::Receiver]), stream: 0, by_ms }]
    },
    change_addresses,
];

fn any_hop(dice: &mut Dice, scenario: &Scenario) -> (String, Hop) {
    (scenario.paths[dice.0.usize(..scenario.paths.len())].name.clone(), dice.pick(&Hop::BOTH))
}

fn cut((path, hop): (String, Hop), dice: &mut Dice) -> Action {
    use CutDirection::{Back, Both, Forward};
    Action::Cut { path, hop, direction: dice.pick(&[Both, Both, Forward, Back]) }
}

fn degrade(dice: &mut Dice, scenario: &Scenario) -> Vec<Action> {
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
    action: fn(String, usize) -> Action,
) -> Vec<Action> {
    let path = &scenario.paths[dice.0.usize(..scenario.paths.len())];
    let struck = (0..path.relays).filter(|_| path.relays == 1 || dice.chance(0.6));
    struck.map(|relay| action(path.name.clone(), relay)).collect()
}

fn change_addresses(dice: &mut Dice, scenario: &Scenario) -> Vec<Action> {
    let end = dice.pick(&[End::Sender, End::Receiver]);
    let dialled = scenario.paths.iter().filter(|path| path.relays > 0 || end == End::Sender);
    let changed = dialled.filter(|_| dice.chance(0.7));
    changed.map(|path| Action::ChangeAddress { end, stream: 0, path: path.name.clone() }).collect()
}
