//! Stories that are too long for the model checker, and too rare for chance.

use super::clients::Way;
use super::faults::Fault;
use super::judge::Outcome;
use super::port::{Command, Right};
use super::world::{Action, World};
use crate::Failure;
use crate::Mode::{self, Control, Watch};

pub const TAKEOVER: Fault = Fault::Session { crane: 0, host: 1 };

/// Through hosts, and directly.
pub const ROUTES: [u8; 2] = [0, 3];

/// A world in which some wires are cut.
pub struct Story(pub World, pub Vec<Action>);

/// An assignment, or with none a release.
pub fn for_desk(desk: u16, to: Option<(u16, Mode)>) -> Command {
    let right = Right::Any;
    to.map_or(Command::Release { desk, right }, |(crane, mode)| Command::Assign {
        desk,
        crane,
        mode,
        right,
    })
}

pub fn give(host: usize, command: Command) -> Action {
    Action::Give(host, command, Way::Prompt)
}

impl World {
    /// The second host gets the second crane.
    pub fn split(mut self) -> Self {
        self.act(Action::Fault(Fault::Session { crane: 1, host: 1 }));
        assert_eq!(self.heal(), None);
        self
    }

    /// How many commands are done.
    pub fn done(&self) -> usize {
        self.counts
            .answers
            .iter()
            .filter(|it| matches!(it.1, Outcome::Done | Outcome::DoneHere))
            .count()
    }

    /// The wires of the requests that have yet to arrive.
    pub fn held_up(&self) -> u64 {
        self.clients.held_up().map(|it| 1 << Action::Arrive(it).wire()).sum()
    }
}

impl Story {
    pub fn cut_from_desk(&mut self, host: usize) {
        self.1.extend([Action::ToDesk, Action::FromDesk, Action::Reconnect].map(|it| it(host, 0)));
    }

    pub fn cut_from_crane(&mut self, host: usize) {
        self.1.extend([Action::ToCrane, Action::FromCrane, Action::Notice].map(|it| it(host, 0)));
    }

    /// Then delivers all that can pass.
    pub fn act(&mut self, action: Action) {
        self.0.act(action);
        self.deliver();
    }

    pub fn deliver(&mut self) {
        self.0.deliver(self.1.iter().map(|it| 1 << it.wire()).sum());
    }

    pub fn fail(&mut self, fault: Fault) {
        self.act(Action::Fault(fault));
    }

    /// Returns whether it is confirmed, after all its time.
    pub fn command(&mut self, host: usize, desk: u16, mode: Option<Mode>) -> bool {
        let before = self.0.done();
        self.act(give(host, for_desk(desk, mode.map(|it| (0, it)))));
        self.fail(Fault::TimePasses);
        self.0.done() > before
    }

    pub fn with_two_cranes(direct: u8, is_driven: bool) -> Self {
        Self(World::new(2, (1, direct), is_driven).split(), Vec::new())
    }

    /// Whether the first desk drives once these wires, and then all, have come back.
    pub fn drives_after(mut self, first: &[Action]) -> bool {
        self.1.retain(|it| !first.contains(it));
        self.fail(Fault::TimePasses);
        assert_eq!(self.0.heal(), None);
        self.0.drive_of(0).is_some()
    }
}

#[test]
fn a_release_that_has_failed_holds_unless_the_assignment_is_repeated() {
    for direct in ROUTES {
        for is_repeated in [false, true] {
            let mut story = Story(World::new(1, (1, direct), true), Vec::new());
            story.cut_from_desk(1);
            story.fail(Fault::LinkDown { host: 1, desk: 0, at_host: true });
            assert!(!story.command(1, 0, None));
            assert!(!is_repeated || story.command(0, 0, Some(Control)));
            assert_eq!(story.drives_after(&[]), is_repeated);
        }
    }
}

#[test]
fn an_assignment_that_has_failed_at_a_host_which_was_cut_off_ends_no_drive_at_the_next() {
    for direct in ROUTES {
        for (desk, mode, takes_it_back) in
            [(0, Watch, false), (0, Watch, true), (1, Control, false)]
        {
            let mut story = Story(World::new(1, (2, direct), true), Vec::new());
            story.cut_from_desk(0);
            let to_desk = story.1.clone();
            story.cut_from_crane(0);
            assert!(!story.command(0, desk, Some(mode)));
            story.fail(TAKEOVER);
            if takes_it_back {
                story.1.clone_from(&to_desk);
                story.fail(Fault::Session { crane: 0, host: 0 });
            }
            assert!(story.drives_after(&to_desk), "{desk} {mode:?} {takes_it_back}");
        }
    }
}

#[test]
fn a_watcher_that_is_entered_again_replaces_no_later_grant() {
    for direct in ROUTES {
        let mut story = Story(World::new(1, (1, direct), true), Vec::new());
        story.cut_from_desk(0);
        story.fail(TAKEOVER);
        story.fail(Fault::CraneRestarts(0));
        assert!(story.command(1, 0, Some(Control)));
        story.fail(Fault::Session { crane: 0, host: 0 });
        assert!(story.drives_after(&[]));
    }
}

#[test]
fn a_standby_that_does_not_hear_a_desk_confirms_no_release() {
    for direct in ROUTES {
        let mut story = Story(World::new(1, (1, direct), false), Vec::new());
        story.cut_from_desk(1);
        story.fail(Fault::LinkDown { host: 1, desk: 0, at_host: true });
        assert!(story.command(0, 0, Some(Control)));
        assert!(!story.command(1, 0, None));
    }
}

#[test]
fn the_release_of_a_desk_that_was_just_displaced_waits_for_the_crane() {
    for direct in ROUTES {
        let mut story = Story(World::new(1, (2, direct), true), Vec::new());
        story.cut_from_crane(0);
        story.act(give(0, for_desk(1, Some((0, Control)))));
        assert!(!story.command(0, 0, None));
    }
}

#[test]
fn a_driver_follows_a_takeover_or_a_restart_of_its_host_but_no_plain_take() {
    for direct in ROUTES {
        let take = |keeps_driver| give(1, Command::Take { crane: 0, host: 1, keeps_driver });
        for (fault, drives) in [
            (Action::Fault(TAKEOVER), true),
            (Action::Fault(Fault::HostRestarts(0)), true),
            (Action::Fault(Fault::HostStops(0)), true),
            (take(true), true),
            (take(false), false),
            (give(0, Command::Free { crane: 0, host: 0 }), false),
            (Action::Fault(Fault::CraneRestarts(0)), false),
        ] {
            let mut world = World::new(1, (1, direct), true);
            world.act(fault);
            assert_eq!(world.heal(), None);
            assert_eq!(world.drive_of(0).is_some(), drives, "{fault:?}");
            assert!(world.desks[0].is_served(), "{fault:?}");
        }
    }
}

#[test]
fn a_direct_drive_is_not_done_before_its_desk_has_said_that_it_may_keep_it() {
    for has_moved in [false, true] {
        let mut story = Story(World::new(1, (1, 1), false), vec![Action::Connect(0)]);
        let to = Some((0, Control));
        story.act(give(0, for_desk(0, to)));
        story.1.clear();
        story.cut_from_desk(0);
        story.fail(Fault::LinkDown { host: 0, desk: 0, at_host: false });
        story.fail(Fault::TimePasses);
        assert_eq!(story.0.counts.last, Some(Err(Failure::InDoubt)));
        if has_moved {
            story.fail(TAKEOVER);
            assert_eq!(story.0.cranes[0].record.driver(), None, "the crane is free");
        }
        assert!(!story.drives_after(&[]));
    }
}

/// As when the host stalls just before it confirms.
#[test]
fn an_assignment_that_succeeds_holds_although_its_desk_has_not_heard_the_host_for_a_moment() {
    for (direct, mode) in ROUTES.into_iter().flat_map(|it| [(it, Control), (it, Watch)]) {
        for steps in 0..40 {
            let mut world = World::new(1, (1, direct), false);
            let to = Some((0, mode));
            world.act(give(0, for_desk(0, to)));
            world.step(steps, 0);
            world.act(Action::Fault(Fault::LinkDown { host: 0, desk: 0, at_host: false }));
            assert_eq!(world.heal(), None);
            let has_it = world.desks[0].assignment().is_some();
            assert_eq!(world.done() == 1, has_it, "{direct} {mode:?} {steps}");
        }
    }
}

#[test]
fn a_driver_hears_that_its_crane_is_released_although_their_hosts_session_ends_at_once() {
    for direct in ROUTES {
        let mut story = Story(World::new(1, (1, direct), true), Vec::new());
        story.cut_from_crane(0);
        story.act(give(0, Command::Free { crane: 0, host: 0 }));
        story.fail(Fault::TimePasses);
        assert_eq!(story.0.desks[0].assignment().map(|it| it.mode), Some(Watch));
    }
}

/// The desk still holds the grant, and the crane has not heard that it has failed.
#[test]
fn a_desk_that_connects_after_its_command_has_failed_displaces_nobody() {
    let mut story = Story(World::new(1, (2, 3), true), vec![Action::Connect(1)]);
    let to = Some((0, Control));
    story.act(give(0, for_desk(1, to)));
    story.cut_from_crane(0);
    story.1.push(Action::ToDesk(0, 1));
    story.fail(Fault::TimePasses);
    assert!(story.drives_after(&[Action::Connect(1)]));
}

/// The second host hears the desk, and has nothing to do with the crane that stands still.
#[test]
fn a_release_waits_for_a_former_crane_until_its_word_or_the_deadline() {
    let command = |host, to| give(host, for_desk(0, to));
    let restart = Action::Fault(Fault::DeskRestarts(0));
    for direct in ROUTES {
        for end in [command(1, Some((1, Control))), command(1, Some((1, Watch))), restart] {
            for is_still in [true, false] {
                let mut story = Story::with_two_cranes(direct, true);
                if is_still {
                    story.cut_from_crane(0);
                }
                story.act(end);
                let before = story.0.done();
                story.act(command(1, None));
                let has_word = !is_still && end != restart;
                assert_eq!(story.0.done() > before, has_word, "{direct} {end:?} {is_still}");
                story.fail(Fault::TimePasses);
                assert!(story.command(1, 0, None), "the deadline has passed");
                assert!(!story.drives_after(&[]));
            }
        }
    }
}
