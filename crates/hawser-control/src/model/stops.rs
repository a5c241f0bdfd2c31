//! A stop wins against all that has an earlier date, and nothing stale stops a drive.

use hawser_wire::TimeDelta;

use super::faults::Fault;
use super::judge::Outcome;
use super::port::Command;
use super::stories::{ROUTES, Story, TAKEOVER, for_desk, give};
use super::world::{Action, Clock, World};
use crate::Mode::{Control, Watch};
use crate::{Given, Host};

const FREE: Command = Command::Free { crane: 0, host: 0 };

impl World {
    /// The command arrives now, with a date of so many ms ago.
    pub fn give_dated(&mut self, host: usize, command: Command, age: u64) {
        let place = self.send(host, command, (self.now - TimeDelta::from_millis(age)).into());
        self.arrive(place);
        self.conclude();
    }

    /// So many times each wire delivers what it has had for 40 ms.
    pub fn deliver_slowly(&mut self, rounds: usize) {
        for _ in 0..rounds {
            self.pass(TimeDelta::from_millis(40));
            let mut due = Vec::new();
            self.deliveries(&mut due);
            due.into_iter().for_each(|it| _ = super::chance::replay(self, &[it]));
        }
    }

    pub fn outcome_of(&self, command: Command) -> Outcome {
        self.counts.answers.iter().rfind(|it| it.0 == command).expect("it has an answer").1
    }
}

#[test]
fn a_release_at_another_host_wins_against_an_earlier_assignment_however_far_the_desk_is() {
    for direct in ROUTES {
        for rounds in 1..12 {
            let mut world = World::new(1, (1, direct), false);
            world.give_dated(0, Command::control(0, 0), 0);
            world.deliver_slowly(rounds);
            world.give_dated(1, for_desk(0, None), 0);
            world.deliver_slowly(45);
            assert_eq!((world.heal(), world.drive_of(0)), (None, None), "{direct} {rounds}");
            assert_eq!(world.outcome_of(for_desk(0, None)), Outcome::Done, "{direct} {rounds}");
        }
    }
}

/// The second host hears the desk only after it has answered. The assignment arrives before the release, or after it.
#[test]
fn a_kept_release_wins_against_an_assignment_with_an_earlier_date() {
    for (direct, comes_first) in ROUTES.into_iter().flat_map(|it| [(it, true), (it, false)]) {
        let mut story = Story(World::new(1, (1, direct), false), Vec::new());
        story.stop_hearing_desk(1);
        story.wait(1_000);
        let mut commands = [(0, Command::control(0, 0), 20), (1, for_desk(0, None), 0)];
        commands.rotate_left((!comes_first).into());
        for (host, command, age) in commands {
            story.0.give_dated(host, command, age);
            story.deliver();
        }
        assert!(story.0.drive_of(0).is_some());
        story.fail(Fault::TimePasses);
        story.0.deliver_slowly(45);
        assert_eq!((story.0.heal(), story.0.drive_of(0)), (None, None), "{direct} {comes_first}");
    }
}

/// All three commands are closer than the desk's delay to the second host.
#[test]
fn a_kept_release_wins_although_another_has_come_just_before_the_assignment() {
    for direct in ROUTES {
        let mut story = Story(World::new(1, (1, direct), false), Vec::new());
        story.stop_hearing_desk(1);
        story.wait(1_000);
        for (host, to, gap) in [(0, None, 2), (0, Some((0, Control)), 30), (1, None, 0)] {
            story.0.give_dated(host, for_desk(0, to), 0);
            story.deliver();
            story.wait(gap);
        }
        assert!(story.0.drive_of(0).is_some());
        story.0.deliver_slowly(45);
        assert_eq!((story.0.heal(), story.0.drive_of(0)), (None, None), "{direct}");
    }
}

/// The first host waits for a crane that does not answer, and has the desk reserved.
#[test]
fn a_release_waits_for_no_earlier_assignment_of_another_host() {
    for direct in ROUTES {
        let mut story = Story(World::new(2, (1, direct), true), vec![Action::ToCrane(0, 1)]);
        story.wait(1_000);
        story.0.give_dated(0, Command::control(0, 1), 300);
        story.deliver();
        story.0.give_dated(1, for_desk(0, None), 100);
        story.deliver();
        assert_eq!(story.0.drive_of(0), None, "{direct}");
        for _ in 0..6 {
            story.fail(Fault::Moment);
        }
        assert_eq!(story.0.outcome_of(for_desk(0, None)), Outcome::Done, "{direct}");
        assert_eq!((story.0.heal(), story.0.drive_of(0)), (None, None));
    }
}

#[test]
fn a_cranes_release_wins_against_an_assignment_with_an_earlier_date_that_arrives_first() {
    for direct in ROUTES {
        let mut world = World::new(1, (1, direct), false);
        let [dated, released] = [100, 400].map(|it| world.now + TimeDelta::from_millis(it));
        world.pass(TimeDelta::from_millis(500));
        for (command, date) in [(Command::control(0, 0), dated), (FREE, released)] {
            let place = world.send(0, command, Given::from(date));
            world.arrive(place);
            world.conclude();
            world.deliver(0);
            assert_eq!(world.outcome_of(command), Outcome::Done, "{direct} {command:?}");
        }
        assert_eq!((world.heal(), world.drive_of(0)), (None, None));
    }
}

/// The desk has had no offer of the first host's since that has got the crane.
#[test]
fn a_cranes_release_that_has_failed_ends_no_drive_that_the_next_host_has_confirmed() {
    for direct in ROUTES {
        let mut story = Story(World::new(1, (1, direct), true), Vec::new());
        story.fail(TAKEOVER);
        story.1.push(Action::ToDesk(0, 0));
        story.fail(Fault::Session { crane: 0, host: 0 });
        story.cut_from_crane(0);
        story.act(give(0, FREE));
        story.fail(Fault::TimePasses);
        story.fail(TAKEOVER);
        assert!(story.command(1, 0, Some(Control)));
        assert!(story.drives_after(&[Action::ToDesk(0, 0)]), "{direct}");
    }
}

/// What it recalls lacks the crane. That is from its own last run, or from one that has never served the desk.
#[test]
fn a_host_that_recalls_another_runs_file_ends_no_drive() {
    for (direct, is_own) in ROUTES.into_iter().flat_map(|it| [(it, true), (it, false)]) {
        let mut story = Story(World::new(1, (1, direct), true), Vec::new());
        let mut stays = if is_own { story.0.hosts[0].rules.stays() } else { Host::new(7).stays() };
        stays.cranes.clear();
        story.0.act(Action::Fault(Fault::HostRestarts(0)));
        let mut rules = Host::new(1 << 60);
        rules.recall(stays);
        rules.add_crane(0, "");
        rules.add_desk(0, true, Some(0));
        rules.set_loading(Clock::Host(0).at(story.0.now), false);
        story.0.hosts[0].rules = rules;
        story.deliver();
        assert_eq!(story.0.desks[0].assignment().is_none(), is_own, "{direct}");
    }
}

/// Runs that have never served the desk drop the crane and put it back, before it is served or after. The next recalls that.
#[test]
fn an_edit_that_a_host_recalls_from_other_runs_ends_a_drive_only_if_it_has_come_since() {
    for (direct, is_since) in ROUTES.into_iter().flat_map(|it| [(it, true), (it, false)]) {
        let mut story = Story(World::new(1, (1, direct), true), Vec::new());
        story.cut_from_desk(0);
        story.wait(10_000);
        let now = Clock::Host(0).at(story.0.now);
        let mut stays = Host::new(7).stays();
        for (has_crane, age) in [(false, if is_since { 9 } else { 13 }), (true, 8), (true, 0)] {
            let mut rules = Host::new(1 << 60);
            rules.recall(stays);
            has_crane.then(|| rules.add_crane(0, ""));
            rules.add_desk(0, true, Some(0));
            rules.set_loading(now - TimeDelta::from_secs(age), false);
            stays = rules.stays();
            story.0.act(Action::Fault(Fault::HostRestarts(0)));
            story.0.hosts[0].rules = rules;
        }
        story.1.clear();
        story.deliver();
        assert_eq!(story.0.desks[0].assignment().is_none(), is_since, "{direct}");
    }
}

/// The desk is beside the first host, and far from the second. `journal/bugs/open` has it as KD2.
#[test]
#[should_panic(expected = "left: Refused")]
fn an_assignment_that_follows_another_hosts_answer_at_once_is_done() {
    let mut story = Story(World::new(1, (1, 0), false), Vec::new());
    story.fail(TAKEOVER);
    story.cut_from_desk(1);
    story.act(give(0, for_desk(0, None)));
    story.0.give_dated(1, Command::control(0, 0), 0);
    story.0.deliver_slowly(45);
    assert_eq!(story.0.outcome_of(Command::control(0, 0)), Outcome::Done);
}

/// The take has the earlier date, but has come since the assignment's list.
#[test]
fn an_assignment_that_was_listed_before_a_take_came_is_refused() {
    let mut story = Story(World::new(1, (1, 0), false), Vec::new());
    story.0.pass(TimeDelta::from_millis(1_000));
    story.0.give_dated(0, Command::Take { crane: 0, host: 0, keeps_driver: false }, 600);
    story.deliver();
    story.0.give_dated(0, Command::control(0, 0), 300);
    assert_eq!((story.0.heal(), story.0.drive_of(0)), (None, None));
    assert_eq!(story.0.outcome_of(Command::control(0, 0)), Outcome::Refused);
}

#[test]
fn a_desk_that_has_left_a_dead_crane_for_another_of_its_host_can_be_released() {
    for direct in ROUTES {
        let mut story = Story(World::new(2, (1, direct), true), Vec::new());
        story.cut_from_crane(0);
        story.act(give(0, Command::control(0, 1)));
        story.fail(Fault::TimePasses);
        assert!(story.command(0, 0, None), "{direct}");
        assert_eq!(story.0.heal(), None);
    }
}

/// The first host does not reach the desk, so only the crane can tell the second of the release.
#[test]
fn an_older_assignment_at_the_next_host_undoes_no_release_that_the_crane_has_confirmed() {
    let modes = [(Control, Control), (Control, Watch), (Watch, Control), (Watch, Watch)];
    for (direct, (had, older)) in ROUTES.into_iter().flat_map(|it| modes.map(|both| (it, both))) {
        let mut story = Story(World::new(1, (1, direct), false), Vec::new());
        assert!(story.command(0, 0, Some(had)));
        let older = for_desk(0, Some((0, older)));
        story.cut_from_desk(0);
        story.fail(Fault::LinkDown { host: 0, desk: 0, at_host: true });
        story.0.pass(TimeDelta::from_millis(1_000));
        story.act(give(0, for_desk(0, None)));
        story.fail(TAKEOVER);
        story.0.give_dated(1, older, 500);
        story.deliver();
        assert_eq!(story.0.outcome_of(older), Outcome::Refused, "{direct} {had:?} {older:?}");
    }
}

/// The second host does not reach the driver, so it keeps the release until it gets the crane.
#[test]
fn a_watchers_release_does_not_void_the_drivers_kept_one() {
    let mut story = Story(World::new(1, (2, 1), true), Vec::new());
    story.act(give(0, for_desk(1, Some((0, Watch)))));
    story.1.extend([Action::ToDesk(1, 0), Action::FromDesk(1, 0)]);
    story.fail(Fault::LinkDown { host: 1, desk: 0, at_host: true });
    story.0.pass(TimeDelta::from_millis(1_000));
    story.act(give(1, for_desk(0, None)));
    story.0.pass(TimeDelta::from_millis(1_000));
    story.act(give(0, for_desk(1, None)));
    assert!(story.0.cranes[0].record.driver().is_some());
    story.fail(TAKEOVER);
    assert_eq!(story.0.cranes[0].record.driver(), None);
}
