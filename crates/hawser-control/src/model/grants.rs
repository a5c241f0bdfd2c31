//! What must hold of each grant. The judge sees only desks and cranes, so to it an old grant looks like a new one.

use std::collections::BTreeSet;

use super::world::World;
use crate::Grant;

/// Those that have driven, by the cranes' records.
#[derive(Clone, Debug, Default, PartialEq, Hash)]
pub struct Grants {
    driving: BTreeSet<Grant>,
    ended: BTreeSet<Grant>,
    /// A desk has stopped writing under these for good.
    dropped: BTreeSet<Grant>,
    held: BTreeSet<Grant>,
}

impl World {
    /// Call it before a crane takes a direct desk's proof of this grant.
    pub fn check_commit(&mut self, grant: Grant) {
        let Grants { driving, ended, .. } = &self.grants;
        let is_first = !driving.contains(&grant) && !ended.contains(&grant);
        self.judge.demand(is_first, "a grant has committed twice");
    }

    /// Call it after each action.
    pub fn check_grants(&mut self) {
        let driving = self.cranes.iter().filter_map(|it| Some(it.record.driver()?.1)).collect();
        let held = self.desks.iter().filter_map(|it| it.assignment());
        let held = held.filter(|it| it.mode == crate::Mode::Control).map(|it| it.grant).collect();
        let own = &mut self.grants;
        own.ended.extend(own.driving.difference(&driving));
        own.dropped.extend(own.held.difference(&held));
        (own.driving, own.held) = (driving, held);
        let has_returned =
            !own.driving.is_disjoint(&own.ended) || !own.held.is_disjoint(&own.dropped);
        self.judge.demand(!has_returned, "an ended grant has returned");
        for desk in 0..self.desks.len() as u16 {
            let is_recorded = self.drive_of(desk).is_none_or(|(crane, grant)| {
                self.cranes[usize::from(crane)].record.driver() == Some((desk, grant))
            });
            self.judge.demand(is_recorded, "a crane obeys a desk that its record lacks");
            for rules in self.hosts.iter().map(|it| &it.rules) {
                let is_driver = |crane| rules.drivers().any(|it| it == (crane, desk));
                let joins_driver = rules.driven(desk).is_none_or(is_driver);
                self.judge.demand(joins_driver, "a host joins a desk that is not the driver");
            }
        }
    }
}

/// Each is put back to an earlier state, as no fault can do.
#[test]
fn a_party_that_goes_back_in_time_is_caught() {
    use super::port::Command;
    use super::stories::{for_desk, give};

    let before = World::new(1, (1, 0), true);
    let mut after = before.clone();
    for command in [for_desk(0, None), Command::control(0, 0)] {
        after.act(give(0, command));
        assert_eq!(after.heal(), None);
    }
    let breach = |change: &dyn Fn(&mut World)| {
        let mut world = after.clone();
        change(&mut world);
        world.check_grants();
        world.judge.breach
    };
    let returned = Some("an ended grant has returned");
    assert_eq!(breach(&|it| it.cranes.clone_from(&before.cranes)), returned);
    assert_eq!(breach(&|it| it.desks.clone_from(&before.desks)), returned);
    let (_, old) = before.drive_of(0).unwrap();
    assert_eq!(breach(&|it| it.check_commit(old)), Some("a grant has committed twice"));
    let lacked = breach(&|it| _ = it.cranes[0].record.keep_grants_of(|_| false));
    assert_eq!(lacked, Some("a crane obeys a desk that its record lacks"));
}
