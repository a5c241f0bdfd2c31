//! The model against cases whose answers are known, and the ladder against its yardsticks.

use hawser_model::{Effort, Goal, Lane, Loss, Rule, World, ladder, measure, search, yardstick};
use serde_json::json;

fn fades() -> World {
    World::radios(Loss::fades(0.05, 10.0))
}

fn missed(world: &World, rule: &Rule) -> f64 {
    measure(world, rule, Effort::seconds(10_000.0), 1).missed
}

#[track_caller]
fn assert_near(measured: f64, expected: f64, tolerance: f64) {
    assert!((measured / expected - 1.0).abs() < tolerance, "{measured} is not near {expected}");
}

#[test]
fn copies_miss_when_both_paths_are_down() {
    for loss in [Loss::fades(0.05, 10.0), Loss::bursts(0.05, 20.0)] {
        let world = World::radios(loss);
        assert_near(missed(&world, &yardstick::copies(&world)), 0.05 * 0.05, 0.15);
    }
}

#[test]
fn a_copy_costs_its_message_and_a_header() {
    let world = fades();
    let outcome = measure(&world, &yardstick::copies(&world), Effort::seconds(5.0), 1);
    // 200 commands and 240 frames of six and a half full messages and a tail, each second.
    let offered = 200.0 * 96.0 + 240.0 * (6.5 * 1200.0 + 616.0);
    assert_near(outcome.wire_ratio, 2.0 * (1.0 + 2000.0 * 89.0 / offered), 0.002);
}

#[test]
fn sampling_spells_agrees_with_decoding_everything() {
    let (world, seconds) = (fades(), 10_000.0);
    let rule = ladder(&world, 0.5);
    let all = measure(&world, &rule, Effort { seconds, exhaustive: true }, 1);
    assert_near(missed(&world, &rule), all.missed, 0.15);
}

#[test]
fn a_path_slower_than_the_stream_sheds_the_excess() {
    let mut world = World::radios(Loss::fades(0.0, 10.0));
    world.traffic = hawser_model::Traffic::Steady { pps: 2000.0, bytes: 1161 };
    world.paths.truncate(1);
    world.paths[0].mbit = 15.0;
    world.paths[0].jitter_ms = 0.0;
    assert_near(missed(&world, &yardstick::copies(&world)), 0.25, 0.02);
}

#[test]
fn the_ladder_lies_between_foresight_and_copies_of_the_same_cost() {
    let world = fades();
    let ours = missed(&world, &ladder(&world, 0.5));
    assert!(yardstick::foresight(&world, 3000.0, 1) < ours / 5.0);
    assert!(ours < missed(&world, &yardstick::copies_and_repeat(&world, 0.58)) / 1.3);
    assert!(missed(&World::radios(Loss::bursts(0.05, 20.0)), &ladder(&world, 0.5)) < 0.000_12);
}

#[test]
fn the_search_learns_to_repeat_late() {
    let mut world = fades();
    world.paths.truncate(1);
    let repeat = json!({ "rate": 1, "shape": { "taps": [{ "least": "0..0.8" }] } });
    let family = json!({ "paths": [{ "lanes": [Lane::plain(1.0, 0.0), repeat] }] });
    let goal = Goal {
        worlds: vec![(world, 1.0)],
        wire_ratio: 3.0,
        path_ratios: Vec::new(),
        seconds: 50.0,
        exhaustive: false,
        generations: 3,
    };
    let best = json!(search(&family, &goal, 1).unwrap());
    let lag = best.pointer("/paths/0/lanes/1/shape/taps/0/least").unwrap().as_f64().unwrap();
    assert!(lag > 0.7, "{lag}");
}
