//! Stories in which an answer must be true: what is confirmed holds, and what is refused has changed nothing.

use hawser_wire::TimeDelta;

use super::stories::{ROUTES, Story, TAKEOVER};
use super::world::{Action, Fault, World};
use crate::Mode::{self, Control, Watch};
use crate::SessionStart::{Continued, Taken};
use crate::{Given, Refusal};

const UNHEARD: [Fault; 2] = [
    Fault::LinkDown { host: 0, desk: 0, at_host: true },
    Fault::LinkDown { host: 1, desk: 0, at_host: true },
];

impl Story {
    /// A command for the first desk that was given between so many ms ago. Returns its outcome, if it has one by then.
    fn give(
        &mut self,
        host: usize,
        to: Option<(u16, Mode)>,
        ages: [u64; 2],
    ) -> Option<Result<(), Refusal>> {
        let [earliest, latest] = ages.map(|it| self.0.now - TimeDelta::from_millis(it));
        self.0.command((host, 0, to, false), Given { earliest, latest }, true);
        self.0.conclude();
        self.deliver();
        self.0.counts.1
    }

    fn wait(&mut self, millis: u64) {
        self.0.pass(TimeDelta::from_millis(millis));
    }

    fn stop_hearing_desk(&mut self, host: usize) {
        self.cut_from_desk(host);
        self.fail(UNHEARD[host]);
    }
}

/// The desk has had no crane, or the host has seen the end of its last drive.
#[test]
fn a_host_that_is_cut_off_confirms_no_release_on_what_its_crane_has_said_before() {
    for direct in ROUTES {
        for was_driven in [false, true] {
            let mut story = Story(World::new(1, (1, direct), was_driven), Vec::new());
            story.stop_hearing_desk(0);
            assert!(story.command(0, 0, None), "the crane answers");
            assert!(story.command(0, 0, None), "and again");
            story.cut_from_crane(0);
            story.fail(TAKEOVER);
            assert!(story.command(1, 0, Some(Control)));
            assert!(!story.command(0, 0, None), "{direct} {was_driven}");
            assert_eq!(story.0.counts.1, Some(Err(Refusal::DeskUnheard)));
        }
    }
}

#[test]
fn a_desk_that_hears_nothing_is_released_on_the_word_of_its_crane() {
    for direct in ROUTES {
        let mut story = Story(World::new(1, (1, direct), true), vec![Action::ToDesk(0, 0)]);
        story.1.push(Action::ToDesk(1, 0));
        for _ in 0..2 {
            assert!(story.command(0, 0, None));
            assert_eq!(story.0.cranes[0].record.driver(), None);
        }
        assert!(!story.command(1, 0, None));
        assert_eq!(story.0.counts.1, Some(Err(Refusal::DeskUnheard)), "as if it were cut off");
        story.cut_from_crane(0);
        assert!(!story.command(0, 0, None));
        assert!(!story.drives_after(&[]));
    }
}

/// The release has no date and has waited at the standby, so it may be older than the repeat.
#[test]
fn a_release_that_is_too_old_leaves_the_desk_as_it_is() {
    for direct in ROUTES {
        for ages in [[1_000, 0], [1_000, 1_000], [430, 390]] {
            let mut story = Story(World::new(1, (1, direct), true), Vec::new());
            story.wait(2_000);
            assert_eq!(story.give(0, Some((0, Control)), [0, 0]), Some(Ok(())));
            story.wait(300);
            assert_eq!(story.give(1, None, ages), Some(Err(Refusal::TooOld)));
            story.fail(TAKEOVER);
            assert!(story.drives_after(&[]), "{direct} {ages:?}");
        }
    }
}

#[test]
fn a_release_that_has_failed_yields_to_a_repeat_also_if_its_host_gets_the_crane_first() {
    for direct in ROUTES {
        for is_repeated in [false, true] {
            let mut story = Story(World::new(1, (1, direct), true), Vec::new());
            story.stop_hearing_desk(1);
            assert!(!story.command(1, 0, None));
            assert!(!is_repeated || story.command(0, 0, Some(Control)));
            story.fail(TAKEOVER);
            assert_eq!(story.0.cranes[0].record.driver().is_some(), is_repeated);
            assert_eq!(story.drives_after(&[]), is_repeated);
        }
    }
}

#[test]
fn a_release_that_has_failed_reaches_a_desk_whose_crane_the_host_has_not_known() {
    let mut story = Story(World::new(1, (1, 0), false), Vec::new());
    assert!(story.command(0, 0, Some(Watch)));
    story.cut_from_desk(0);
    story.fail(Fault::HostRestarts(0));
    assert!(!story.command(0, 0, None));
    assert_eq!(story.0.heal(), None);
    assert_eq!(story.0.desks[0].assignment(), None);
}

/// As when a program releases a desk at all hosts, and gives it the next crane at once.
#[test]
fn a_release_that_has_failed_ends_no_assignment_that_has_followed_it_closely() {
    for direct in ROUTES {
        let mut story = Story(World::new(1, (1, direct), true), Vec::new());
        story.stop_hearing_desk(1);
        story.wait(1_000);
        assert_eq!(story.give(1, None, [0, 0]), Some(Err(Refusal::DeskUnheard)));
        assert_eq!(story.give(0, None, [0, 0]), Some(Ok(())));
        story.wait(20);
        assert_eq!(story.give(0, Some((0, Control)), [20, 20]), Some(Ok(())));
        assert!(story.drives_after(&[]));
    }
}

#[test]
fn an_assignment_that_is_given_again_while_it_is_under_way_counts_from_the_second_time() {
    for direct in ROUTES {
        for (old, moves) in [(Some((1, Control)), false), (None, false), (None, true)] {
            let mut story = Story(World::new(2, (1, direct), false), Vec::new());
            story.fail(Fault::Session { crane: 1, host: 1, start: Taken });
            story.cut_from_crane(0);
            for _ in 0..2 {
                story.wait(300);
                assert_eq!(story.give(0, Some((0, Control)), [0, 0]), None);
            }
            story.1.clear();
            story.deliver();
            assert_eq!(story.0.counts.0.0, 2);
            if moves {
                story.fail(Fault::Session { crane: 0, host: 1, start: Continued });
            }
            assert_ne!(story.give(1, old, [250, 250]), Some(Ok(())), "{direct} {old:?}");
            assert_eq!(story.0.heal(), None);
            assert_eq!(story.0.drive_of(0).map(|it| it.0), Some(0));
        }
    }
}

#[test]
fn an_old_assignment_gets_no_crane_that_a_later_one_has_had_although_that_is_free() {
    for direct in ROUTES {
        let mut story = Story(World::new(1, (2, direct), false), Vec::new());
        let command =
            |desk, to, is_held_up| Action::Command { host: 0, desk, to, if_free: true, is_held_up };
        let old = story.0.now;
        story.act(command(1, Some((0, Control)), false));
        story.act(command(1, None, false));
        story.0.command((0, 0, Some((0, Control)), true), old.into(), true);
        assert_eq!(story.0.counts.1, Some(Err(Refusal::TooOld)));
    }
}

/// The desk restarts at each step of the assignment.
#[test]
fn an_assignment_that_the_desk_has_dropped_is_not_confirmed() {
    for direct in ROUTES {
        for steps in 0..40 {
            let mut world = World::new(1, (1, direct), false);
            let to = Some((0, Control));
            world.act(Action::Command { host: 0, desk: 0, to, if_free: false, is_held_up: false });
            for _ in 0..steps {
                world.next_delivery(0).into_iter().for_each(|it| world.act(it));
            }
            let was_confirmed = world.counts.0.0 == 1;
            world.act(Action::Fault(Fault::DeskRestarts(0)));
            world.act(Action::Reconnect(0, 0));
            assert_eq!(world.heal(), None);
            assert_eq!(world.counts.0.0 == 1, was_confirmed, "{direct} {steps}");
        }
    }
}

/// The standby may not know that the desk drives.
#[test]
fn a_client_that_may_change_only_watchers_ends_no_drive() {
    for direct in ROUTES {
        for (to, knows) in
            [None, Some((1, Watch))].into_iter().flat_map(|it| [(it, true), (it, false)])
        {
            let mut story = Story(World::new(2, (1, direct), false), Vec::new());
            story.fail(Fault::Session { crane: 1, host: 1, start: Taken });
            story.1.extend((!knows).then_some(Action::FromDesk(1, 0)));
            assert!(story.command(0, 0, Some(Control)));
            story.0.command((1, 0, to, false), story.0.now.into(), false);
            story.0.conclude();
            story.1.clear();
            story.deliver();
            let outcome = story.0.counts.1.unwrap();
            assert!(
                outcome == Err(Refusal::Controls) || (outcome.is_err() && !knows),
                "{outcome:?}"
            );
            assert_eq!(story.0.heal(), None);
            assert_eq!(story.0.drive_of(0).map(|it| it.0), Some(0), "{direct} {to:?} {knows}");
        }
    }
}

/// A client repeats it until it succeeds, at each step in which a host that has restarted hears the desk and the crane.
#[test]
fn a_repeat_keeps_its_grant_at_a_host_that_has_yet_to_hear_of_it() {
    let held_up = [None, Some(Action::FromDesk(0, 0)), Some(Action::FromCrane(0, 0))];
    for (direct, wire) in ROUTES.into_iter().flat_map(|direct| held_up.map(|it| (direct, it))) {
        for mode in [Control, Watch] {
            let mut story = Story(World::new(1, (1, direct), false), Vec::new());
            assert!(story.command(0, 0, Some(mode)));
            let before = story.0.desks[0].assignment().cloned();
            story.0.act(Action::Fault(Fault::HostRestarts(0)));
            for step in 0.. {
                story.0.command((0, 0, Some((0, mode)), false), story.0.now.into(), true);
                if story.0.counts.1.is_none() {
                    break;
                }
                assert!(step < 100, "{:?}", story.0.counts.1);
                let stalled = wire.filter(|_| step < 20).map_or(0, |it| 1 << it.wire());
                story.0.next_delivery(stalled).into_iter().for_each(|it| story.0.act(it));
            }
            story.0.conclude();
            assert_eq!((story.0.heal(), story.0.counts.1), (None, Some(Ok(()))));
            assert_eq!(story.0.desks[0].assignment(), before.as_ref(), "{direct} {wire:?}");
        }
    }
}

#[test]
fn an_assignment_that_is_given_again_at_any_step_is_confirmed_each_time() {
    for direct in ROUTES {
        for steps in 0..40 {
            let mut world = World::new(1, (1, direct), false);
            let to = Some((0, Control));
            let command =
                Action::Command { host: 0, desk: 0, to, if_free: false, is_held_up: false };
            (0..2).for_each(|_| world.act(command));
            for _ in 0..steps {
                world.next_delivery(0).into_iter().for_each(|it| world.act(it));
            }
            world.act(command);
            assert_eq!((world.heal(), world.counts.0.0), (None, 3), "{direct} {steps}");
        }
    }
}

/// An assignment that never reaches the desk comes in between, or a reload that starts the desk's connection anew.
#[test]
fn a_release_that_has_failed_waits_for_the_desk_through_all_that_does_not_reach_it() {
    for direct in ROUTES {
        for reloads in [false, true] {
            let mut story = Story(World::new(2, (1, direct), true), Vec::new());
            story.fail(Fault::Session { crane: 1, host: 1, start: Taken });
            story.cut_from_desk(1);
            assert!(!story.command(1, 0, None));
            match reloads {
                true => story.0.reconnect_by_reload(1, 0),
                false => assert_eq!(story.give(1, Some((1, Watch)), [0, 0]), None),
            }
            story.fail(Fault::TimePasses);
            assert!(!story.drives_after(&[]), "{direct} {reloads}");
        }
    }
}
