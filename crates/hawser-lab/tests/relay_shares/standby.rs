//! A console that is not in control has a token for the same connection as the controller.

use super::*;

/// A connection's records share its slices, and wait in its queue while it is deferred.
#[test]
fn a_standbys_flood_does_not_hold_up_the_controllers_records() {
    let mut world = World::new(1);
    (0..5_000).for_each(|number| world.send(STANDBY, 0, kind::SOURCE, source(number, 1_200)));
    world.send(CONSOLE, 0, kind::CONTROL, vec![1; 40]);
    (0..2).for_each(|_| world.end_turn());
    assert!(world.at_crane.iter().any(|it| it.kind == kind::CONTROL));
}

/// Sparse repairs wait for most of the horizon that their sender names.
#[test]
fn a_console_that_loses_control_loses_the_repairs_that_it_had_earned() {
    let recoded_under = |controller| {
        let mut world = World::new(1);
        world.ends[CONSOLE].ask_for_recoding(MS * 500, 100);
        (0..100).for_each(|_| world.step());
        for number in 0..20 {
            world.send(CONSOLE, 0, kind::SOURCE, source(number, 1_200));
            world.step();
        }
        world.ends[CRANE].name_controller(controller);
        (0..100).for_each(|_| world.step());
        world.at_crane.clear();
        (0..500).for_each(|_| world.step());
        world.at_crane.len()
    };
    assert!(recoded_under(Some(Console::FIRST)) > 0);
    assert_eq!([Console::new(1), None].map(recoded_under), [0, 0]);
}
