//! Draws streams that are unlike each other: commands beside an upload, a rare log, or long silences.
//!
//! The streams of [`streams`](super::streams) are alike, and never fill a path. So they cannot show
//! that a connection lets one stream hurt a more urgent one.

use super::dice::{Dice, round};
use crate::scenario::{Also, AlsoExpect, Direction, Group, Hop, Priority, Scenario, TrafficKeys};

/// The name of the stream that is meant to fill a path. No path has to be fit to carry it.
pub(super) const BULK: &str = "bulk";
/// The name of the nearly silent stream with a far longer deadline.
pub(super) const LOG: &str = "log";
/// The most kilobytes that a bulk stream may send in a run, to keep the run short.
const MOST_BULK_WORK: f64 = 30_000.0;
/// The size of a bulk stream's messages.
const BULK_BYTES: usize = 1_200;

/// What a scenario has besides its usual streams. With any of these it also has commands, which are
/// small, frequent and of high priority.
#[derive(Clone, Copy, Debug)]
pub(super) struct Mix {
    bulk: bool,
    log: bool,
    /// Every stream sends in bursts, with seconds of silence between them.
    bursts: bool,
}

impl Mix {
    pub(super) fn draw(dice: &mut Dice) -> Option<Self> {
        let mix = Self { bulk: dice.chance(0.15), log: dice.chance(0.1), bursts: dice.chance(0.1) };
        (mix.bulk || mix.log || mix.bursts).then_some(mix)
    }

    /// Adds to `group` all that a path must be fit to carry.
    pub(super) fn add_streams(self, dice: &mut Dice, group: &mut Group) {
        let bytes = dice.pick(&[32, 64, 100, 100, 300, 1_200]);
        let traffic = TrafficKeys::steady(dice.scale(50.0, 500.0), bytes);
        let direction = dice.pick(&[Direction::Forward, Direction::Forward, Direction::Back]);
        // As the first in the list, the commands are compared with a connection that has no others.
        group.also.insert(0, also("commands", direction, Priority::High, None, traffic));
        if self.bursts {
            let off_s = dice.uniform(2.0, 6.0);
            let also = group.also.iter_mut().map(|also| &mut also.traffic);
            for traffic in also.chain([&mut group.traffic]) {
                // A stream that goes on keeps the connection awake, but says little about its paths.
                if dice.chance(0.8) {
                    (traffic.on_s, traffic.off_s) = (Some(dice.scale(0.2, 1.0)), Some(off_s));
                }
            }
        }
        if self.log {
            let priority = dice.pick(&[Priority::High, Priority::Normal, Priority::Low]);
            let (direction, deadline_ms) = (dice.pick(&Direction::BOTH), dice.scale(1e3, 60e3));
            let traffic = TrafficKeys::steady(dice.scale(0.01, 2.0), 64);
            group.also.push(also(LOG, direction, priority, Some(deadline_ms), traffic));
        }
        // A stream of the bulk stream's priority would get only an even share of what is left.
        for also in group.also.iter_mut().filter(|it| self.bulk && it.priority == Priority::Low) {
            also.priority = Priority::Normal;
        }
    }

    /// The least rate of a good path. Some bugs need a window of thousands of symbols.
    pub(super) fn least_mbit(self, dice: &mut Dice) -> f64 {
        if self.bulk { dice.scale(2.0, 30.0) } else { 0.0 }
    }

    /// Adds the bulk stream, which offers from half of what one path carries to more than all do.
    pub(super) fn add_bulk(self, dice: &mut Dice, scenario: &mut Scenario) {
        if !self.bulk {
            return;
        }
        let rates = scenario.paths.iter().map(|path| {
            Hop::BOTH.map(|hop| path.hop_rate_mbit(hop)).into_iter().fold(f64::MAX, f64::min)
        });
        let (fastest, all) = (rates.clone().fold(0.0, f64::max), rates.sum::<f64>());
        let pps = round(dice.scale(0.5 * fastest, 1.5 * all) * 1e6 / (8 * BULK_BYTES) as f64);
        let mut traffic = TrafficKeys::steady(pps, BULK_BYTES);
        if self.bursts || dice.chance(0.2) {
            (traffic.on_s, traffic.off_s) =
                (Some(dice.scale(0.2, 1.0)), Some(dice.scale(0.5, 4.0)));
        }
        let group = &mut scenario.streams[0];
        // In the other direction it competes with the commands' reports.
        let with_the_commands = group.also[0].direction;
        let direction =
            if dice.chance(0.8) { with_the_commands } else { with_the_commands.reversed() };
        let deadline_ms = dice.maybe(0.85, |dice| dice.scale(100.0, 2_000.0));
        group.also.push(also(BULK, direction, Priority::Low, deadline_ms, traffic));
    }

    /// For how long a run goes on after its faults, so that the commands' share means something.
    pub(super) fn seconds_after_faults(self, group: &Group) -> f64 {
        let silences = group.specs(0.0).filter_map(|spec| spec.traffic.off_s);
        3.0 + silences.fold(0.0, f64::max)
    }
}

/// Whether `scenario` has no bulk stream that would make it too long to play.
pub(super) fn is_affordable(scenario: &Scenario) -> bool {
    scenario.also_tables().filter(|also| also.name == BULK).all(|Also { traffic, .. }| {
        let duty = traffic.on_s.zip(traffic.off_s).map_or(1.0, |(on, off)| on / (on + off));
        let messages = traffic.pps * duty * scenario.seconds * scenario.stream_count() as f64;
        messages * traffic.mean_bytes() / 1e3 <= MOST_BULK_WORK
    })
}

fn also(
    name: &str,
    direction: Direction,
    priority: Priority,
    deadline_ms: Option<f64>,
    traffic: TrafficKeys,
) -> Also {
    let expect = AlsoExpect::default();
    Also { name: name.into(), direction, priority, deadline_ms, traffic, expect }
}
