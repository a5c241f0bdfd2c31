//! Stories in which a crane leaves a host's file.

use super::faults::Fault;
use super::stories::{ROUTES, Story, TAKEOVER};
use super::world::World;
use crate::Mode::Control;

impl Story {
    fn drop_crane(&mut self, host: usize, restarts: bool) {
        self.cut_from_crane(host);
        self.fail(Fault::Removes { host, crane: 0, restarts });
        self.fail(Fault::TimePasses);
    }
}

#[test]
fn a_drive_whose_crane_has_left_its_hosts_file_does_not_come_back_with_that() {
    for direct in ROUTES {
        for (restarts, hears_desk) in [(false, true), (true, true), (false, false), (true, false)] {
            let mut story = Story(World::new(1, (1, direct), true), Vec::new());
            if !hears_desk {
                story.cut_from_desk(0);
            }
            story.drop_crane(0, restarts);
            assert_eq!(story.0.desks[0].assignment().is_none(), hears_desk, "{direct} {restarts}");
            story.fail(Fault::PutsBack { host: 0, crane: 0 });
            assert_eq!(story.0.heal(), None);
            assert_eq!(story.0.desks[0].assignment(), None, "{direct} {restarts} {hears_desk}");

            story.1.clear();
            assert!(story.command(0, 0, Some(Control)));
            story.fail(Fault::HostRestarts(0));
            assert!(story.drives_after(&[]), "a new drive outlasts a restart");
        }
    }
}

#[test]
fn a_host_that_has_lost_a_crane_ends_no_drive_by_dropping_it_and_confirms_no_release() {
    for direct in ROUTES {
        for restarts in [false, true] {
            let mut story = Story(World::new(1, (1, direct), true), Vec::new());
            story.cut_from_desk(0);
            story.fail(Fault::LinkDown { host: 0, desk: 0, at_host: true });
            story.cut_from_crane(0);
            story.fail(TAKEOVER);
            story.drop_crane(0, restarts);
            assert!(!Story(story.0.clone(), story.1.clone()).command(0, 0, None));
            story.1.clear();
            story.cut_from_crane(0);
            story.fail(Fault::TimePasses);
            // For a moment no host serves the desk.
            story.fail(Fault::HostRestarts(1));
            assert!(story.0.drive_of(0).is_some(), "{direct} {restarts}");
            story.fail(Fault::PutsBack { host: 0, crane: 0 });
            story.1.clear();
            story.fail(Fault::Session { crane: 0, host: 0 });
            assert!(story.drives_after(&[]), "{direct} {restarts}");
        }
    }
}

/// The host is dead, so it cannot say that its crane has gone.
#[test]
fn a_desk_waits_for_no_crane_of_a_host_that_has_left_its_file() {
    for (host, is_back, keeps_it) in [(0, false, false), (0, true, true), (1, false, true)] {
        let mut desk = World::new(1, (1, 0), true).desks.remove(0);
        desk.remove_host(host);
        if is_back {
            desk.add_host(2, &host.to_string());
        }
        assert_ne!(desk.check_hosts(), keeps_it);
        assert_eq!(desk.assignment().is_some(), keeps_it, "{host} {is_back}");
    }
}

#[test]
fn a_release_waits_for_no_word_of_a_dead_crane_that_has_left_its_hosts_file() {
    for direct in ROUTES {
        for restarts in [false, true] {
            let mut story = Story(World::new(1, (1, direct), true), Vec::new());
            story.cut_from_crane(0);
            assert!(!story.command(0, 0, None));
            story.drop_crane(0, restarts);
            assert!(story.command(0, 0, None) && story.command(1, 0, None), "{direct} {restarts}");
        }
    }
}
