//! Stories that are too long for the model checker, and too rare for chance.

use super::world::{Action, Fault, World};
use crate::Mode::{self, Control, Watch};
use crate::SessionStart::{Afresh, Continued, Taken};

const TAKEOVER: Fault = Fault::Session { crane: 0, host: 1, start: Continued, keeps_driver: false };

/// A world in which some wires are cut.
struct Story(World, Vec<Action>);

impl Story {
    fn cut_from_desk(&mut self, host: usize) {
        self.1.extend([Action::ToDesk, Action::FromDesk, Action::Reconnect].map(|it| it(host, 0)));
    }

    fn cut_from_crane(&mut self, host: usize) {
        self.1.extend([Action::ToCrane, Action::FromCrane, Action::Notice].map(|it| it(host, 0)));
    }

    /// Then delivers all that can pass.
    fn act(&mut self, action: Action) {
        self.0.act(action);
        for _ in 0..200 {
            let next = self.0.next_delivery(self.1.iter().map(|it| 1 << it.wire()).sum());
            next.into_iter().for_each(|it| self.0.act(it));
        }
    }

    fn fail(&mut self, fault: Fault) {
        self.act(Action::Fault(fault));
    }

    /// Returns whether it is confirmed, after all its time.
    fn command(&mut self, host: usize, desk: u16, mode: Option<Mode>) -> bool {
        let (before, to) = (self.0.counts.0.0, mode.map(|it| (0, it)));
        self.act(Action::Command { host, desk, to, if_free: false, is_held_up: false });
        self.fail(Fault::TimePasses);
        self.0.counts.0.0 > before
    }

    /// Whether the first desk drives once these wires, and then all, have come back.
    fn drives_after(mut self, first: &[Action]) -> bool {
        self.1.retain(|it| !first.contains(it));
        self.fail(Fault::TimePasses);
        assert_eq!(self.0.heal(), None);
        self.0.drive_of(0).is_some()
    }
}

#[test]
fn a_release_that_has_failed_holds_unless_the_assignment_is_repeated() {
    for is_repeated in [false, true] {
        let mut story = Story(World::new(1, 1, true), Vec::new());
        story.cut_from_desk(1);
        story.fail(Fault::LinkDown { host: 1, desk: 0, at_host: true });
        assert!(!story.command(1, 0, None));
        assert!(!is_repeated || story.command(0, 0, Some(Control)));
        assert_eq!(story.drives_after(&[]), is_repeated);
    }
}

#[test]
fn an_assignment_that_has_failed_at_a_host_which_was_cut_off_ends_no_drive_at_the_next() {
    for (desk, mode, takes_it_back) in [(0, Watch, false), (0, Watch, true), (1, Control, false)] {
        let mut story = Story(World::new(1, 2, true), Vec::new());
        story.cut_from_desk(0);
        let to_desk = story.1.clone();
        story.cut_from_crane(0);
        assert!(!story.command(0, desk, Some(mode)));
        story.fail(TAKEOVER);
        if takes_it_back {
            story.1.clone_from(&to_desk);
            story.fail(Fault::Session { crane: 0, host: 0, start: Taken, keeps_driver: true });
        }
        assert!(story.drives_after(&to_desk), "{desk} {mode:?} {takes_it_back}");
    }
}

#[test]
fn a_watcher_that_is_entered_again_replaces_no_later_grant() {
    let mut story = Story(World::new(1, 1, true), Vec::new());
    story.cut_from_desk(0);
    story.fail(TAKEOVER);
    story.fail(Fault::CraneRestarts(0));
    assert!(story.command(1, 0, Some(Control)));
    story.fail(Fault::Session { crane: 0, host: 0, start: Taken, keeps_driver: true });
    assert!(story.drives_after(&[]));
}

#[test]
fn a_standby_that_does_not_hear_a_desk_confirms_no_release() {
    let mut story = Story(World::new(1, 1, false), Vec::new());
    story.cut_from_desk(1);
    story.fail(Fault::LinkDown { host: 1, desk: 0, at_host: true });
    assert!(story.command(0, 0, Some(Control)));
    assert!(!story.command(1, 0, None));
}

#[test]
fn the_release_of_a_desk_that_was_just_displaced_waits_for_the_crane() {
    let mut story = Story(World::new(1, 2, true), Vec::new());
    story.cut_from_crane(0);
    story.act(Action::Command {
        host: 0,
        desk: 1,
        to: Some((0, Control)),
        if_free: false,
        is_held_up: false,
    });
    assert!(!story.command(0, 0, None));
}

#[test]
fn a_driver_follows_a_takeover_or_a_restart_of_its_host_but_no_plain_take() {
    let session = |start, keeps_driver| Fault::Session { crane: 0, host: 1, start, keeps_driver };
    for (fault, drives) in [
        (session(Continued, false), true),
        (session(Taken, true), true),
        (Fault::HostRestarts(0), true),
        (session(Taken, false), false),
        (session(Afresh, true), false),
        (Fault::CraneRestarts(0), false),
    ] {
        let mut world = World::new(1, 1, true);
        world.act(Action::Fault(fault));
        assert_eq!(world.heal(), None);
        assert_eq!(world.drive_of(0).is_some(), drives, "{fault:?}");
        assert!(world.desks[0].is_served(), "{fault:?}");
    }
}
