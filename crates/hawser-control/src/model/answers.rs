//! Stories in which an answer must be true: what is confirmed holds, and what is refused has changed nothing.

use hawser_wire::TimeDelta;

use super::clients::Way;
use super::faults::Fault;
use super::judge::Outcome;
use super::port::{Command, Right};
use super::stories::{ROUTES, Story, TAKEOVER, for_desk, give};
use super::world::{Action, World};
use crate::Mode::{self, Control, Watch};
use crate::{Failure, Given, Refusal};

const TOO_OLD: Option<Result<(), Failure>> = Some(Err(Failure::Refused(Refusal::TooOld)));
const NO_WORD: Option<Result<(), Failure>> = Some(Err(Failure::Unheard));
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
    ) -> Option<Result<(), Failure>> {
        let [earliest, latest] = ages.map(|it| self.0.now - TimeDelta::from_millis(it));
        let place = self.0.send(host, for_desk(0, to), Given { earliest, latest });
        self.0.arrive(place);
        self.0.conclude();
        self.deliver();
        self.0.counts.last
    }

    pub fn wait(&mut self, millis: u64) {
        self.0.pass(TimeDelta::from_millis(millis));
    }

    pub fn stop_hearing_desk(&mut self, host: usize) {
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
            assert_eq!(story.0.counts.last, NO_WORD);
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
        assert_eq!(story.0.counts.last, NO_WORD, "as if it were cut off");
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
            assert_eq!(story.give(1, None, ages), TOO_OLD);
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
    for (direct, slow_rounds) in ROUTES.into_iter().flat_map(|it| [(it, 0), (it, 45)]) {
        let mut story = Story(World::new(1, (1, direct), true), Vec::new());
        story.stop_hearing_desk(1);
        story.wait(1_000);
        assert_eq!(story.give(1, None, [0, 0]), NO_WORD);
        assert_eq!(story.give(0, None, [0, 0]), Some(Ok(())));
        story.wait(20);
        assert_eq!(story.give(0, Some((0, Control)), [20, 20]), Some(Ok(())));
        story.0.deliver_slowly(slow_rounds);
        assert!(story.drives_after(&[]));
    }
}

#[test]
fn an_assignment_that_is_given_again_while_it_is_under_way_counts_from_the_second_time() {
    for direct in ROUTES {
        for (old, moves) in [(Some((1, Control)), false), (None, false), (None, true)] {
            let mut story = Story::with_two_cranes(direct, false);
            story.cut_from_crane(0);
            for _ in 0..2 {
                story.wait(300);
                assert_eq!(story.give(0, Some((0, Control)), [0, 0]), None);
            }
            story.1.clear();
            story.deliver();
            assert_eq!(story.0.done(), 2);
            if moves {
                story.fail(Fault::Session { crane: 0, host: 1 });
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
        let if_free =
            |desk| Command::Assign { desk, crane: 0, mode: Control, right: Right::IfFree };
        story.1.push(Action::Arrive(0));
        story.act(Action::Give(0, if_free(0), Way::HeldUp));
        story.act(give(0, if_free(1)));
        story.act(give(0, for_desk(1, None)));
        story.act(Action::Arrive(0));
        assert_eq!(story.0.counts.last, TOO_OLD);
    }
}

/// The desk restarts at each step of the assignment.
#[test]
fn an_assignment_that_the_desk_has_dropped_is_not_confirmed() {
    for direct in ROUTES {
        for steps in 0..40 {
            let mut world = World::new(1, (1, direct), false);
            let to = Some((0, Control));
            world.act(give(0, for_desk(0, to)));
            world.step(steps, 0);
            let was_confirmed = world.done() == 1;
            world.act(Action::Fault(Fault::DeskRestarts(0)));
            world.act(Action::Reconnect(0, 0));
            assert_eq!(world.heal(), None);
            assert_eq!(world.done() == 1, was_confirmed, "{direct} {steps}");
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
            let mut story = Story::with_two_cranes(direct, false);
            story.1.extend((!knows).then_some(Action::FromDesk(1, 0)));
            assert!(story.command(0, 0, Some(Control)));
            let (desk, right) = (0, Right::Watchers);
            let assign = |(crane, mode)| Command::Assign { desk, crane, mode, right };
            story.act(give(1, to.map_or(Command::Release { desk, right }, assign)));
            story.1.clear();
            story.deliver();
            assert_eq!(story.0.counts.last, Some(Err(Refusal::Controls.into())));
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
                let place = story.0.send(0, for_desk(0, Some((0, mode))), story.0.now.into());
                story.0.arrive(place);
                story.0.conclude();
                if story.0.counts.last.is_none() {
                    break;
                }
                assert!(step < 100, "{:?}", story.0.counts.last);
                let stalled = wire.filter(|_| step < 20).map_or(0, |it| 1 << it.wire());
                story.0.next_delivery(stalled).into_iter().for_each(|it| story.0.act(it));
            }
            story.0.conclude();
            assert_eq!((story.0.heal(), story.0.counts.last), (None, Some(Ok(()))));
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
            let command = give(0, for_desk(0, to));
            (0..2).for_each(|_| world.act(command));
            world.step(steps, 0);
            world.act(command);
            assert_eq!((world.heal(), world.done()), (None, 3), "{direct} {steps}");
        }
    }
}

/// An assignment that never reaches the desk comes in between, or a reload that starts the desk's connection anew.
#[test]
fn a_release_that_has_failed_waits_for_the_desk_through_all_that_does_not_reach_it() {
    for direct in ROUTES {
        for reloads in [false, true] {
            let mut story = Story::with_two_cranes(direct, true);
            story.cut_from_desk(1);
            assert!(!story.command(1, 0, None));
            match reloads {
                true => story.fail(Fault::Reloads { host: 1, desk: 0 }),
                false => assert_eq!(story.give(1, Some((1, Watch)), [0, 0]), None),
            }
            story.fail(Fault::TimePasses);
            assert!(!story.drives_after(&[]), "{direct} {reloads}");
        }
    }
}

/// Each is given before the later one, and comes after that is done.
#[test]
fn no_command_that_was_held_up_undoes_a_later_one_of_any_kind() {
    let take = |host| (host, Command::Take { crane: 0, host, keeps_driver: false });
    let (assign, free) = ((0, Command::control(1, 0)), (0, Command::Free { crane: 0, host: 0 }));
    let release = |host| (host, for_desk(1, None));
    for direct in ROUTES {
        for (old, later) in [
            (take(1), &[assign][..]),
            (free, &[assign]),
            (release(0), &[assign]),
            (release(1), &[assign]),
            (take(1), &[free]),
            (assign, &[free, take(0)]),
            (assign, &[take(1), take(0)]),
            (assign, &[release(1)]),
        ] {
            let mut story = Story(World::new(1, (2, direct), true), vec![Action::Arrive(0)]);
            story.act(Action::Give(old.0, old.1, Way::HeldUp));
            later.iter().for_each(|&(host, it)| story.act(give(host, it)));
            assert_eq!((story.0.heal(), story.0.done()), (None, later.len()), "{old:?} {later:?}");
            assert_eq!(story.0.counts.answers.last(), Some(&(old.1, Outcome::Refused)));
        }
    }
}

/// Otherwise a host that refuses everything would pass.
#[test]
fn each_command_that_follows_the_answer_to_the_last_is_done() {
    for direct in 0..4 {
        let mut dice = fastrand::Rng::with_seed(direct.into());
        let mut world = World::new(2, (2, direct), false);
        for _ in 0..500 {
            let (desk, crane, other) = (dice.u16(..2), dice.u16(..2), dice.usize(..2));
            let take = |host, keeps_driver| (host, Command::Take { crane, host, keeps_driver });
            let (host, command) = match (world.cranes[usize::from(crane)].host, dice.u8(..7)) {
                (None, _) | (_, 0) => take(other, dice.bool()),
                (Some(host), 1) => (host, Command::Free { crane, host }),
                (_, 2) => (other, for_desk(desk, None)),
                (Some(host), 3) => (host, for_desk(desk, Some((crane, Watch)))),
                (Some(host), _) => (host, Command::control(desk, crane)),
            };
            world.act(give(host, command));
            for _ in 0..3 {
                world.deliver(0);
                world.clients.wait().then(|| world.act(Action::Fault(Fault::Moment)));
            }
            assert_eq!(world.counts.answers.pop(), Some((command, Outcome::Done)), "{direct}");
        }
        assert_eq!(world.heal(), None);
    }
}

/// The desk's reload comes at each step of the repeat.
#[test]
fn a_repeat_gives_a_desk_no_grant_back_that_it_has_dropped() {
    for (direct, steps) in ROUTES.into_iter().flat_map(|direct| (0..30).map(move |it| (direct, it)))
    {
        let mut world = World::new(1, (1, direct), true);
        let dropped = world.drive_of(0);
        world.act(give(0, Command::control(0, 0)));
        world.step(steps, 0);
        world.act(Action::Fault(Fault::DeskReloads(0)));
        for _ in 0..100 {
            assert_ne!(world.drive_of(0), dropped, "{direct} {steps}");
            world.step(1, 0);
        }
        assert_eq!(world.heal(), None);
    }
}

/// The desk has just left a crane that stands still, and the host of its new one does not hear it.
#[test]
fn the_word_of_a_desks_crane_confirms_no_release_while_its_former_crane_can_deliver() {
    for direct in ROUTES {
        let mut story = Story::with_two_cranes(direct, true);
        story.cut_from_crane(0);
        story.act(give(1, Command::control(0, 1)));
        story.stop_hearing_desk(1);
        assert_eq!(story.give(1, None, [0, 0]), None);
        story.fail(Fault::TimePasses);
        assert_eq!((story.0.heal(), story.0.done()), (None, 2));
    }
}

#[test]
fn a_cranes_release_that_was_held_up_undoes_no_take_although_a_takeover_has_brought_the_crane_back()
{
    let mut story = Story(World::new(1, (1, 0), false), vec![Action::Arrive(0)]);
    story.act(Action::Give(0, Command::Free { crane: 0, host: 0 }, Way::HeldUp));
    story.act(give(1, Command::Take { crane: 0, host: 1, keeps_driver: false }));
    story.fail(Fault::Session { crane: 0, host: 0 });
    assert_eq!((story.0.heal(), story.0.done()), (None, 1));
}

#[test]
fn a_cranes_release_that_has_stopped_its_driver_is_not_refused_although_the_host_had_lost_the_crane()
 {
    for direct in ROUTES {
        let mut world = World::new(1, (1, direct), true);
        world.act(Action::Fault(TAKEOVER));
        world.act(give(0, Command::Free { crane: 0, host: 0 }));
        assert_eq!(world.heal(), None);
        assert!(world.drive_of(0).is_some() || world.counts.answers[0].1 != Outcome::Refused);
    }
}

/// The host has read its crane's record, and has yet to hear the desk.
#[test]
fn a_client_that_may_change_only_watchers_ends_no_drive_at_a_host_that_has_just_started() {
    for direct in ROUTES {
        let mut story = Story(World::new(1, (1, direct), true), Vec::new());
        story.cut_from_desk(0);
        story.fail(Fault::HostRestarts(0));
        story.act(give(0, Command::Release { desk: 0, right: Right::Watchers }));
        assert!(story.drives_after(&[]));
    }
}

/// The host restarts just after the desk has gone to its second crane, and hears only the first.
#[test]
fn a_host_that_has_just_started_confirms_no_release_on_the_word_of_the_desks_former_crane() {
    let mut story = Story(World::new(2, (1, 0), true), Vec::new());
    story.0.act(give(0, Command::control(0, 1)));
    while story.0.desks[0].assignment().is_some_and(|it| it.crane == 0) {
        assert!(!story.0.step(1, 0), "the desk goes to the second crane");
    }
    story.cut_from_desk(0);
    story.1.push(Action::Notice(0, 1));
    story.fail(Fault::HostRestarts(0));
    story.act(give(0, for_desk(0, None)));
    story.fail(Fault::HostRestarts(0));
    assert_eq!(story.0.heal(), None);
}
