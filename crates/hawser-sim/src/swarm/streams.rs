//! Draws the streams of a random scenario.

use hawser_proto::MAX_MESSAGE;

use super::dice::Dice;
use crate::scenario::{Also, AlsoExpect, Direction, Group, Priority, Shape, TrafficKeys};

/// What a run may send, to keep it short: in kilobytes, with a message counting as one at least.
const MOST_WORK: f64 = 2_500.0;
/// With fewer messages a second, the checker could not tell a stall from chance.
const LEAST_PPS: f64 = 20.0;

/// How many `also` streams a scenario has.
pub(super) fn also_count(dice: &mut Dice) -> usize {
    dice.maybe(0.35, |dice| dice.pick(&[1, 1, 1, 1, 2, 2, 2, 3, 4, 6])).unwrap_or(0)
}

pub(super) fn deadline_ms(dice: &mut Dice) -> Option<f64> {
    dice.maybe(0.5, |dice| dice.scale(10.0, 1_000.0))
}

/// The length of a stream's silences. Only a silence shows whether the last losses before it are
/// reported.
pub(super) fn silence_s(dice: &mut Dice) -> Option<f64> {
    dice.maybe(0.25, |dice| dice.pick(&[0.02, 0.1, 0.5, 1.5, 1.5, 2.0]))
}

/// The streams of a run of about `seconds`. They share the work that one stream alone would do.
pub(super) fn group(dice: &mut Dice, also: usize, seconds: f64, off_s: Option<f64>) -> Group {
    let count = dice.maybe(0.1, |dice| dice.0.usize(2..=4)).unwrap_or(1);
    // A few runs are dear, so that windows fill and overflow.
    let work = MOST_WORK * if dice.chance(0.03) { 8.0 } else { 1.0 };
    let work_rate = work / seconds / (count * (1 + also)) as f64;
    let main = traffic(dice, work_rate, off_s, true);
    let also = (0..also).map(|number| {
        // A connection is idle only while all its streams are silent.
        let off_s = off_s.filter(|_| dice.chance(0.7)).or_else(|| silence_s(dice));
        let may_be_large = dice.chance(0.3);
        Also {
            name: format!("s{number}"),
            direction: dice.pick(&Direction::BOTH),
            priority: dice.pick(&[Priority::High, Priority::Normal, Priority::Low]),
            deadline_ms: deadline_ms(dice),
            traffic: traffic(dice, work_rate, off_s, may_be_large),
            expect: AlsoExpect::default(),
        }
    });
    Group { count, traffic: main, rate_times: None, until_s: None, also: also.collect() }
}

fn traffic(dice: &mut Dice, work_rate: f64, off_s: Option<f64>, may_be_large: bool) -> TrafficKeys {
    let console = dice.chance(0.3);
    let large = (dice.scale(1_500.0, MAX_MESSAGE as f64) as usize).min(MAX_MESSAGE);
    let (small, near_mtu) = (dice.0.usize(..32), dice.0.usize(400..1_500));
    let sizes = [small, 100, 1_200, 1_200, 1_316, near_mtu, near_mtu, large, MAX_MESSAGE];
    let bytes = dice.pick(&sizes[..sizes.len() - if may_be_large { 0 } else { 2 }]);
    let bytes = if console { bytes.clamp(32, 4_000) } else { bytes };
    let mut keys = TrafficKeys {
        shape: if console { Shape::Console } else { Shape::Steady },
        pps: 0.0,
        bytes,
        min_bytes: (!console && (bytes < 32 || dice.chance(0.6))).then_some(0),
        cameras: console.then(|| dice.0.usize(1..=4)),
        fps: console.then(|| dice.pick(&[15.0, 30.0, 60.0])),
        keyframe_every_s: dice.maybe(0.3, |dice| dice.scale(0.2, 2.0)).filter(|_| console),
        keyframe_times: None,
        on_s: off_s.map(|_| dice.scale(0.2, 1.0)),
        off_s,
        adapts: false,
    };
    let most_pps = (work_rate / (keys.mean_bytes() / 1e3).max(1.0)).max(LEAST_PPS);
    keys.pps = dice.scale((most_pps / 10.0).max(LEAST_PPS), most_pps);
    keys
}
