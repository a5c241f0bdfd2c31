//! A client gives the same command again and again, and waits for no answer.

use hawser_wire::TimeDelta;

use super::stories::{ROUTES, for_desk};
use super::world::{Action, World};
use crate::Mode::Control;

/// Each claim answers an offer from before the latest command, as on a path whose round trip is longer than their interval.
#[test]
fn commands_that_overlap_are_each_done_in_their_time() {
    for (direct, to) in ROUTES.into_iter().flat_map(|it| [(it, None), (it, Some((0, Control)))]) {
        let (mut world, mut given) = (World::new(1, (1, direct), true), 0);
        let before = world.done();
        for _ in 0..60 {
            world.pass(TimeDelta::from_millis(60));
            if world.judge.has_room() {
                let place = world.send(0, for_desk(0, to), world.now.into());
                world.arrive(place);
                world.conclude();
                given += 1;
            }
            for wire in [Action::FromDesk, Action::FromCrane, Action::ToCrane, Action::ToDesk] {
                for _ in 0..2 {
                    let mut due = Vec::new();
                    world.deliveries(&mut due);
                    due.into_iter()
                        .find(|it| *it == wire(0, 0))
                        .into_iter()
                        .for_each(|it| world.act(it));
                }
            }
        }
        assert!(given > 30, "only {given} have begun: {direct} {to:?}");
        assert_eq!((world.heal(), world.done() - before), (None, given), "{direct} {to:?}");
    }
}
