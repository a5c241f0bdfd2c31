//! Nothing changes before the crane has committed.

use hawser_wire::TimeDelta;

use super::faults::Fault;
use super::judge::Outcome;
use super::stories::{ROUTES, Story, for_desk, give};
use super::world::{Action, World};
use crate::Mode::{Control, Watch};

/// The watcher crashes at each step of the assignment that would give it control.
#[test]
fn an_assignment_whose_desk_goes_is_refused_only_if_the_driver_stays() {
    for direct in ROUTES {
        let mut refusals = 0;
        for steps in 0..40 {
            let mut story = Story(World::new(1, (2, direct), true), Vec::new());
            assert!(story.command(0, 1, Some(Watch)));
            story.0.act(give(0, for_desk(1, Some((0, Control)))));
            story.0.step(steps, 0);
            story.fail(Fault::DeskRestarts(1));
            assert_eq!(story.0.heal(), None);
            let is_refused = story.0.counts.answers.last().unwrap().1 == Outcome::Refused;
            assert!(!is_refused || story.0.drive_of(0).is_some(), "{direct} {steps}");
            refusals += usize::from(is_refused);
        }
        assert!(refusals > 0);
    }
}

/// The question reaches the crane only after the answer.
#[test]
fn an_assignment_that_a_silent_crane_gets_too_late_leaves_both_desks_as_they_were() {
    for direct in ROUTES {
        let mut story = Story(World::new(2, (2, direct), true), Vec::new());
        story.act(give(0, for_desk(1, Some((1, Control)))));
        let before = story.0.port();
        story.1.push(Action::ToCrane(0, 0));
        assert!(!story.command(0, 1, Some(Control)));
        assert_eq!((story.0.heal(), story.0.port()), (None, before), "{direct}");
    }
}

/// A direct desk gets the crane's picture from when it has connected. Neither hears the host, whose session ends.
#[test]
fn a_direct_assignment_fails_only_once_its_desk_has_left_the_crane() {
    let mut story = Story(World::new(1, (1, 1), false), vec![Action::Connect(0)]);
    story.act(give(0, for_desk(0, Some((0, Control)))));
    story.cut_from_desk(0);
    story.cut_from_crane(0);
    story.act(Action::Connect(0));
    story.0.hosts[0].rules.end_crane_session(0);
    assert!(story.0.direct_drive_of(0).is_some());
    while story.0.clients.wait() {
        story.0.pass(TimeDelta::from_millis(100));
        story.0.conclude();
    }
    assert_eq!(story.0.direct_drive_of(0), None);
}
