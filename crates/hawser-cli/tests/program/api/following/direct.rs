//! What only a direct drive promises.

use hawser_daemon::diagnosis::Fault;

use super::*;

const DESK: &str = "fleet/desks/desk-0001.toml";

fn start() -> Option<Site> {
    in_own_network().map(|()| Site::start("direct"))
}

/// Kills the driver, and gives the epochs that it has begun.
fn count_drivers_epochs(site: &mut Site) -> usize {
    site.desks[0].signal(Signal::KILL);
    let is_of_drive =
        |it: &&Event| matches!(it, Event::NewEpoch { epoch } if [1, 7].contains(&epoch.origin()));
    site.desks[0].last_events().iter().filter(is_of_drive).count()
}

#[test]
fn a_driver_keeps_its_epochs_whatever_becomes_of_the_hosts() {
    let Some(mut site) = start() else { return };
    let line = "desk-0001 controls crane-0007 directly for \"Ada\"";
    assert!(site.fixture.run("desk list").lines().any(|it| it == line));
    site.hosts.iter().for_each(|it| it.signal(Signal::STOP));
    site.expect(Some(1), &[1]);
    site.hosts.iter().for_each(|it| it.signal(Signal::KILL));
    site.expect(Some(1), &[1]);
    [NORTH, SOUTH].into_iter().for_each(|it| site.restart(it));
    site.expect(Some(1), &[1, 3]);
    for (host, command) in
        [(NORTH, "take --taken"), (NORTH, "drain --console"), (NORTH, "take --taken")]
    {
        site.command(host, command).ok();
        site.expect(Some(1), &[1, 3]);
    }
    site.hosts[NORTH].stop(Signal::TERM);
    site.await_crane_at(SOUTH);
    site.expect(Some(1), &[1, 3]);
    assert_eq!(count_drivers_epochs(&mut site), 2, "one of video, and one of commands");
}

#[test]
fn reloads_that_leave_its_streams_alone_cost_a_driver_no_epoch() {
    let Some(mut site) = start() else { return };
    // This also reads its log so far.
    site.desks[0].reload().unwrap();
    site.fixture.edit(HOSTS[NORTH], "deadline = \"1s\"", "deadline = \"900ms\"");
    assert!(site.hosts[NORTH].reload().unwrap().stopped > 0);
    site.expect(Some(1), &[1, 3]);
    site.fixture.edit(CRANE, "pool = \"fibre\"", "dscp = 46\npool = \"fibre\"");
    assert_eq!(site.crane.reload().unwrap().rerouted, 1);
    site.expect(Some(1), &[1, 3]);
    assert_eq!(count_drivers_epochs(&mut site), 0);
}

#[test]
fn a_desk_whose_reload_renews_its_connections_to_all_hosts_drives_on() {
    let Some(mut site) = start() else { return };
    site.desks[0].reload().unwrap();
    let file = site.fixture.read(DESK);
    let one_host = &file[..file.rfind("[[peer]]").unwrap()];
    for (millis, file) in [(300, &*file), (400, one_host), (300, one_host)] {
        site.fixture.write(
            DESK,
            &file.replace("[[peer]]", &format!("[[peer]]\nkeep_alive = '{millis}ms'")),
        );
        assert!(site.desks[0].reload().unwrap().started > 0);
        site.expect(Some(1), &[1, 3]);
    }
    assert_eq!(count_drivers_epochs(&mut site), 0);
}

#[test]
fn a_desk_whose_reload_moves_a_port_has_no_crane() {
    let Some(site) = start() else { return };
    site.fixture.write(DESK, &site.fixture.read(DESK).replace(":7412", ":7413"));
    site.desks[0].reload().unwrap();
    site.await_list(NORTH, "desk-0001 has no crane");
    site.expect(None, &[3]);
}

#[test]
fn a_crane_that_restarts_its_streams_keeps_its_driver() {
    let Some(site) = start() else { return };
    site.fixture.write(
        CRANE,
        &site.fixture.read(CRANE).replace("deadline = \"1s\"", "deadline = \"900ms\""),
    );
    assert_eq!(site.crane.reload().unwrap().stopped, 2);
    site.expect(Some(1), &[1, 3]);
}

#[test]
fn a_crane_whose_file_allows_no_direct_drive_ends_one_and_refuses_the_next() {
    let Some(site) = start() else { return };
    let file = site.fixture.read(CRANE);
    site.fixture.write(
        CRANE,
        &Vec::from_iter(file.lines().filter(|it| !it.starts_with("drive ="))).join("\n"),
    );
    assert_eq!(site.crane.reload().unwrap().stopped, 0);
    site.expect(None, &[1, 3]);
    let refusal = site.command(NORTH, "desk control desk-0002 crane-0007").unwrap_err();
    assert!(refusal.contains("the file of crane `crane-0007` has no `drive`"), "{refusal}");
    site.fixture.write(CRANE, &file);
    site.crane.reload().unwrap();
    site.confirm(NORTH, "desk control desk-0002 crane-0007");
    site.expect(Some(2), &[1, 2, 3]);
}

#[test]
fn control_passes_between_the_routes_and_more_often_than_a_crane_has_ids_for_drives() {
    let Some(site) = start() else { return };
    for desk in [2, 1].repeat(17) {
        site.confirm(NORTH, &format!("desk control desk-000{desk} crane-0007"));
    }
    site.expect(Some(1), &[1, 2, 3]);
    let file = site.fixture.read(DESK);
    let [start, end] = ["[drive", "[[peer]]"].map(|it| file.find(it).unwrap());
    site.fixture.write(DESK, &[&file[..start], &file[end..]].concat());
    site.desks[0].signal(Signal::HUP);
    // Two threads write these two lines, so either may come first.
    let has_ended =
        |it: &Event| matches!(it, Event::Desk { crane: None, cause: Cause::Reloaded, .. });
    let is_either = |it: &Event| has_ended(it) || matches!(it, Event::Reloaded(_));
    let [first, second] = [(); 2].map(|()| site.desks[0].wait_for(is_either));
    assert_ne!(has_ended(&first), has_ended(&second));
    for desk in [1, 2, 1] {
        site.confirm(NORTH, &format!("desk control desk-000{desk} crane-0007"));
        site.expect(Some(desk), &[1, 2, 3]);
    }
    assert!(!site.fixture.run("desk list").contains("directly"));
}

#[test]
fn a_reload_changes_a_desks_route_and_the_same_assignment_then_takes_it() {
    let Some(site) = in_own_network().map(|()| Site::start("host")) else { return };
    site.fixture.edit("inventory.toml", "route = \"host\"", "route = \"direct\"");
    site.fixture.run("fleet inventory.toml --out fleet");
    // A refusal shows the route that the host knows, and gives the desk no other cause for a note.
    site.desks[1].reload().unwrap();
    eventually("the host knows the new route", || {
        let refusal = site.command(NORTH, "desk control desk-0002 crane-0007 --if-free");
        refusal.unwrap_err().contains("no `direct = true`")
    });
    for it in [&site.crane, &site.hosts[NORTH], &site.hosts[SOUTH], &site.desks[0]] {
        it.reload().unwrap();
    }
    eventually("it drives directly", || {
        let answer = site.command(NORTH, "desk control desk-0001 crane-0007 --operator Ada");
        answer.is_ok_and(|it| it.contains("directly"))
    });
    site.expect(Some(1), &[1, 3]);
}

#[test]
fn an_assignment_that_has_failed_displaces_no_driver_when_its_desk_or_its_crane_wakes() {
    let Some(site) = start() else { return };
    for sleeper in [&site.desks[1], &site.crane] {
        sleeper.signal(Signal::STOP);
        assert!(site.command(NORTH, "desk control desk-0002 crane-0007").is_err());
        sleeper.signal(Signal::CONT);
        site.expect(Some(1), &[1, 3]);
    }
}

#[test]
fn watchers_get_the_crane_while_its_driver_stands_still_and_that_drives_on_afterwards() {
    let Some(site) = start() else { return };
    site.desks[0].signal(Signal::STOP);
    // What it has written before is still on its way.
    thread::sleep(Duration::from_millis(1_200));
    site.expect(None, &[3]);
    assert!(site.command(NORTH, "desk control desk-0002 crane-0007 --if-free").is_err());
    site.desks[0].signal(Signal::CONT);
    site.expect(Some(1), &[1, 3]);
}

#[test]
fn a_cranes_release_ends_a_direct_drive_before_it_is_confirmed() {
    let Some(site) = start() else { return };
    site.confirm(NORTH, "release crane-0007");
    site.read(0);
    thread::sleep(Duration::from_millis(500));
    assert!(site.read(0).is_empty());
}

#[test]
fn a_drive_ends_when_its_host_learns_that_the_desk_is_revoked_or_another_or_not_direct() {
    let revoked = "revoked_desks = [\"1\"]\ntokens_expire";
    for (old, new, restarts) in [
        ("tokens_expire", revoked, true),
        ("route =", "key_version = 1, route =", false),
        ("route = \"direct\"", "route = \"host\"", false),
    ] {
        let Some(mut site) = start() else { return };
        site.fixture.edit("inventory.toml", old, new);
        site.fixture.run("fleet inventory.toml --out fleet");
        if restarts {
            site.hosts.iter().for_each(|it| it.signal(Signal::KILL));
            site.restart(NORTH);
        } else {
            site.hosts[NORTH].reload().unwrap();
        }
        eventually("no more commands come", || {
            site.read(0);
            thread::sleep(Duration::from_millis(300));
            site.read(0).is_empty()
        });
        site.confirm(NORTH, "desk watch desk-0003 crane-0007");
        site.expect(None, if new.contains("host") { &[1, 3] } else { &[3] });
    }
}

/// The host's file is the same as after a rotation, which ends no drive.
#[test]
fn a_host_that_starts_with_another_key_for_a_driver_lists_that_as_unheard_and_can_release_it() {
    let Some(mut site) = start() else { return };
    site.fixture.edit("inventory.toml", "route =", "key_version = 1, route =");
    site.fixture.run("fleet inventory.toml --out fleet");
    site.hosts.iter().for_each(|it| it.signal(Signal::KILL));
    site.restart(NORTH);
    site.await_list(NORTH, "desk-0001 may be controlling crane-0007, and is not heard");
    site.confirm(NORTH, "desk release desk-0001");
    site.expect(None, &[3]);
}

#[test]
fn a_crane_gets_the_last_number_of_a_driver_that_stops() {
    let Some(mut site) = start() else { return };
    site.desks[0].stop(Signal::TERM);
    let is_its = |it: &Event| matches!(it, Event::EpochEnded { epoch, .. } if epoch.origin() == 1);
    let [sent, received] = [&site.desks[0], &site.crane].map(|it| match it.wait_for(is_its) {
        Event::EpochEnded { next, clean, .. } => (next, clean),
        _ => unreachable!(),
    });
    assert_eq!((sent, sent.1), (received, true));
}

/// The desk does not hear its hosts, so it goes on writing after the crane has ended its drive.
#[test]
fn a_crane_gets_numbers_for_the_last_commands_of_a_driver_that_is_displaced() {
    let Some(site) = start() else { return };
    let cut = "type filter hook input priority 0; udp dport 7419 drop";
    crate::namespace::run(&format!("nft 'table inet cut {{ chain c {{ {cut}; }}; }}'"));
    site.confirm(NORTH, "desk control desk-0002 crane-0007");
    site.expect(Some(2), &[2, 3]);
    crate::namespace::run("nft delete table inet cut");
    let is_its = |it: &Event| matches!(it, Event::EpochEnded { epoch, .. } if epoch.origin() == 1);
    let [sent, received] = [&site.desks[0], &site.crane].map(|it| match it.wait_for(is_its) {
        Event::EpochEnded { next, .. } => next,
        _ => unreachable!(),
    });
    site.crane.wait_for(|it| matches!(it, Event::LostAfterEnd(it) if (it.first, it.count) == (received, sent - received)));
}

#[test]
fn a_crane_that_is_driven_directly_has_no_stream_that_is_down() {
    let Some(site) = start() else { return };
    eventually("all its streams can carry", || {
        let status = crate::accounts::status(site.crane.pid());
        status.streams().count() == 4 && status.troubled(Fault::Down) == 0
    });
}
