//! What an edit ends does not come back when it is undone.

use super::*;

#[test]
fn a_crane_that_a_restart_has_left_out_has_no_desks_when_it_is_put_back() {
    for mut site in Site::each() {
        site.hosts[SOUTH].signal(Signal::KILL);
        site.hosts[NORTH].stop(Signal::TERM);
        let file = site.fixture.read(HOSTS[NORTH]);
        let others = file.split("[[peer]]").filter(|it| !it.contains("name = \"crane-0007\""));
        site.fixture.write(HOSTS[NORTH], &Vec::from_iter(others).join("[[peer]]"));
        site.restart(NORTH);
        for desk in [&site.desks[0], &site.desks[2]] {
            desk.wait_for(|it| {
                matches!(it, Event::Desk { crane: None, cause: Cause::CraneGone, .. })
            });
        }
        site.fixture.write(HOSTS[NORTH], &file);
        site.hosts[NORTH].reload().unwrap();
        site.confirm(NORTH, "take crane-0007");
        site.confirm(NORTH, "desk control desk-0002 crane-0007 --if-free");
        site.expect(Some(2), &[2]);
    }
}

/// Only the host knows of the edit, and the desks hear no run of it that lacks the crane.
#[test]
fn a_crane_that_one_restart_has_left_out_and_the_next_has_put_back_has_no_desks() {
    for mut site in Site::each() {
        site.hosts[SOUTH].signal(Signal::KILL);
        let file = site.fixture.read(HOSTS[NORTH]);
        let others = file.split("[[peer]]").filter(|it| !it.contains("name = \"crane-0007\""));
        site.desks.iter().for_each(|it| _ = crate::api::pause(it));
        for text in [Vec::from_iter(others).join("[[peer]]"), file.clone()] {
            site.hosts[NORTH].stop(Signal::TERM);
            site.fixture.write(HOSTS[NORTH], &text);
            site.restart(NORTH);
            // It takes commands only once it has read all its file.
            site.hosts[NORTH].reload().unwrap();
        }
        site.desks.iter().for_each(|it| it.signal(Signal::CONT));
        for desk in [&site.desks[0], &site.desks[2]] {
            desk.wait_for(|it| {
                matches!(it, Event::Desk { crane: None, cause: Cause::CraneGone, .. })
            });
        }
        site.confirm(NORTH, "take crane-0007");
        site.confirm(NORTH, "desk control desk-0002 crane-0007 --if-free");
        site.hosts[NORTH].stop(Signal::TERM);
        site.restart(NORTH);
        site.expect(Some(2), &[2]);
    }
}

/// The host has another key for each desk.
#[test]
fn a_host_recalls_that_a_crane_has_left_although_its_first_desk_has_gone() {
    let Some(mut site) = Site::each().next() else { return };
    site.hosts[SOUTH].signal(Signal::KILL);
    let file = site.fixture.read(HOSTS[NORTH]);
    crate::api::pause(&site.desks[2]);
    for name in ["crane-0007", "desk-0001"] {
        let others =
            file.split("[[peer]]").filter(|it| !it.contains(&format!("name = \"{name}\"")));
        site.hosts[NORTH].stop(Signal::TERM);
        site.fixture.write(HOSTS[NORTH], &Vec::from_iter(others).join("[[peer]]"));
        site.restart(NORTH);
        site.hosts[NORTH].reload().unwrap();
    }
    site.desks[2].signal(Signal::CONT);
    site.desks[2]
        .wait_for(|it| matches!(it, Event::Desk { crane: None, cause: Cause::CraneGone, .. }));
}
