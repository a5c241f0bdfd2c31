//! A drive that has ended is over for all who ask, and for its true cause.

use super::faults::Fault;
use super::judge::Outcome;
use super::port::Command;
use super::stories::{ROUTES, Story, TAKEOVER, for_desk, give};
use super::world::{Action, World};
use crate::{Cause, Mode};

/// The first host is dead. The second does not reach the desk while it has the crane.
#[test]
fn a_driver_hears_that_a_host_has_taken_and_released_its_crane_meanwhile() {
    for direct in ROUTES {
        let mut story = Story(World::new(1, (1, direct), true), Vec::new());
        story.cut_from_desk(0);
        story.cut_from_crane(0);
        story.1.push(Action::ToDesk(1, 0));
        story.act(give(1, Command::Take { crane: 0, host: 1, keeps_driver: false }));
        story.act(give(1, Command::Free { crane: 0, host: 1 }));
        story.fail(Fault::TimePasses);
        story.1.pop();
        story.fail(Fault::Moment);
        assert_eq!(story.0.done(), 2);
        assert_eq!(story.0.desks[0].assignment().map(|it| it.mode), Some(Mode::Watch), "{direct}");
        assert_eq!(story.0.heal(), None);
    }
}

/// The second host has had the crane for a moment, and has reached neither that nor the desk with its release.
#[test]
fn a_cranes_release_that_has_failed_ends_no_drive_that_a_later_take_has_kept() {
    for direct in ROUTES {
        let mut story = Story(World::new(1, (1, direct), true), vec![Action::ToDesk(1, 0)]);
        story.wait(1_000);
        story.fail(TAKEOVER);
        story.cut_from_crane(1);
        story.act(give(1, Command::Free { crane: 0, host: 1 }));
        story.fail(Fault::TimePasses);
        story.act(give(0, Command::Take { crane: 0, host: 0, keeps_driver: true }));
        assert_eq!(story.0.done(), 1);
        assert!(story.drives_after(&[Action::ToDesk(1, 0)]), "{direct}");
    }
}

/// The reload also starts the crane's connection anew, at each step of the host's request to end the grant.
#[test]
fn a_drive_that_a_hosts_reload_has_ended_was_not_released() {
    for steps in 0..12 {
        let mut story = Story(World::new(1, (1, 0), true), vec![Action::Reconnect(0, 0)]);
        story.0.act(Action::Fault(Fault::Reloads { host: 0, desk: 0 }));
        story.0.step(steps, 1 << story.1[0].wire());
        story.fail(Fault::Session { crane: 0, host: 0 });
        assert_eq!(story.0.heal(), None);
        assert_ne!(story.0.desks[0].cause(), Cause::Released, "{steps}");
    }
}

#[test]
fn a_dead_desk_that_had_left_a_dead_crane_for_another_of_its_host_can_be_released() {
    for direct in ROUTES {
        let mut story = Story(World::new(2, (1, direct), true), Vec::new());
        story.cut_from_crane(0);
        story.act(give(0, Command::control(0, 1)));
        story.stop_hearing_desk(0);
        assert!(story.command(0, 0, None), "{direct}");
        assert_eq!(story.0.heal(), None);
    }
}

/// The host has restarted, and has heard only one of its two cranes.
#[test]
fn a_crane_that_obeys_another_host_holds_up_no_release_of_a_dead_desk() {
    for is_elsewhere in [false, true] {
        let mut story = Story::with_two_cranes(0, true);
        story.cut_from_desk(0);
        story.fail(Fault::HostRestarts(0));
        if is_elsewhere {
            story.0.hosts[0].rules.note_crane_elsewhere(1);
        }
        story.command(0, 0, None);
        let outcome = if is_elsewhere { Outcome::DoneHere } else { Outcome::Unknown };
        assert_eq!(story.0.outcome_of(for_desk(0, None)), outcome);
        assert_eq!((story.0.cranes[0].record.driver(), story.0.heal()), (None, None));
    }
}
