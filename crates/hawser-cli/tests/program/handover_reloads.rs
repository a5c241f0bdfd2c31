//! What an edited file must not do to the guide's crane: undo a release, or cut its controller off.

use hawser_daemon::log::Event;

use crate::handover::{expect_named, guides_files, next_named, start_guides};
use crate::handover_state::{command, with_only_north};
use crate::namespace::in_own_network;

#[test]
fn a_release_of_a_crane_with_no_list_is_repeated_after_any_reload_of_its_console() {
    let Some(()) = in_own_network() else { return };
    for (from, to) in [("20Mbit/s", "25Mbit/s"), ("crane-17", "crane-18"), ("id = 17", "id = 18")] {
        let fixture = guides_files();
        let listed = fixture.read("north.toml");
        let (before, after) = (listed.split_once("consoles"), listed.split_once("send"));
        fixture.write("north.toml", &format!("{}send{}", before.unwrap().0, after.unwrap().1));
        let north = fixture.start("endpoint north.toml");
        fixture.refuses(&command("release", &north), &["has not confirmed"]);
        fixture.edit("north.toml", from, to);
        north.reload().unwrap();

        fixture.write("crane.toml", &with_only_north(&fixture).replace(from, to));
        let crane = fixture.start("endpoint crane.toml");
        crane.wait_for(|it| {
            assert!(!matches!(it, Event::NewEpoch { .. }), "it obeys with `{to}`");
            *it == Event::Controller { console: None }
        });
    }
}

#[test]
fn a_list_in_which_a_console_has_slid_to_another_number_is_refused_until_that_is_written() {
    let Some(()) = in_own_network() else { return };
    let (fixture, [crane, north, south]) = start_guides(&["takeover_after"]);
    fixture.run(&command("take", &south));
    drop(north);
    let remedy = "write `number = 1`";
    for (service, file) in [(&crane, "crane.toml"), (&south, "south.toml")] {
        fixture.edit(file, "{ name = 'north'", "#");
        let refusal = service.reload().unwrap_err();
        assert!(refusal.contains("consoles[south]") && refusal.contains(remedy), "{refusal}");
    }
    drop(crane);
    fixture.refuses("endpoint crane.toml", &[remedy]);

    for file in ["crane.toml", "south.toml"] {
        fixture.edit(file, "'south',", "'south', number = 1,");
    }
    assert_eq!(south.reload().map(|it| it.stopped), Ok(0));
    assert_eq!(next_named(&fixture.start("endpoint crane.toml")).as_deref(), Some("south"));
}

#[test]
fn a_console_gets_a_new_number_only_while_no_standby_can_take_over() {
    let Some(()) = in_own_network() else { return };
    let (fixture, [crane, north, _south]) = start_guides(&["takeover_after"]);
    for file in ["crane.toml", "north.toml"] {
        fixture.edit(file, "'north',", "'north', number = 5,");
    }
    fixture.edit("crane.toml", "id = 17", "id = 17\ntakeover_after = '30s'");
    assert!(crane.reload().unwrap_err().contains("`takeover_after`"));
    fixture.edit("crane.toml", "takeover_after", "#");
    [&crane, &north].into_iter().for_each(|it| _ = it.reload().unwrap());
    expect_named(&crane, Some("north"));
}

#[test]
fn a_cranes_first_list_must_leave_its_console_the_first_number() {
    let Some(()) = in_own_network() else { return };
    let fixture = guides_files();
    let listed = fixture.read("crane.toml");
    fixture.write("crane.toml", &with_only_north(&fixture));
    let crane = fixture.start("endpoint crane.toml");
    fixture.write("crane.toml", &listed.replace("'north',", "'north', number = 2,"));
    assert!(crane.reload().unwrap_err().contains("write `number = 0`"));
    fixture.write("crane.toml", &listed);
    crane.reload().unwrap();
}

#[test]
fn a_crane_that_returns_to_a_console_in_a_later_generation_gets_no_old_release() {
    let Some(()) = in_own_network() else { return };
    let fixture = guides_files();
    let listed = fixture.read("north.toml");
    let (before, after) = (listed.split_once("consoles"), listed.split_once("send"));
    fixture.write("north.toml", &format!("{}send{}", before.unwrap().0, after.unwrap().1));
    let north = fixture.start("endpoint north.toml");
    fixture.refuses(&command("release", &north), &["has not confirmed"]);
    fixture.edit("north.toml", "id = 17", "id = 17\ngeneration = 2");
    north.reload().unwrap();
    fixture.write("crane.toml", &with_only_north(&fixture));
    fixture.start("endpoint crane.toml").wait_for(|it| {
        assert_ne!(*it, Event::Controller { console: None });
        matches!(it, Event::NewEpoch { .. })
    });
}

#[test]
fn the_last_step_of_a_rolling_upgrade_takes_no_crane_that_is_released() {
    let Some(()) = in_own_network() else { return };
    let (fixture, [_crane, north, south]) = start_guides(&["takeover_after"]);
    drop(north);
    for (verb, is_taken) in [("release", false), ("take", true)] {
        ["take", verb].into_iter().for_each(|it| _ = fixture.run(&command(it, &south)));
        let north = fixture.start("endpoint north.toml");
        let mut take = fixture.command(&format!("take --taken --pid {}", north.pid()));
        let mut said = Vec::new();
        hawser_testkit::eventually("it is heard", || {
            take.output().inspect(|it| said.extend(&it.stdout)).unwrap().status.success()
        });
        assert_eq!(said.ends_with(b"crane-17\n"), is_taken);
    }
}

#[test]
fn the_last_step_of_a_standbys_upgrade_takes_only_the_cranes_that_it_names() {
    let Some(()) = in_own_network() else { return };
    let (fixture, [crane, _north, south]) = start_guides(&["takeover_after"]);
    assert_eq!(fixture.run(&format!("take --taken --pid {}", south.pid())), "");
    let take = || fixture.command(&command("take --taken", &south)).output().unwrap();
    hawser_testkit::eventually("it is heard", || take().status.success());
    expect_named(&crane, Some("south"));
    fixture.run(&command("release", &south));
    assert_eq!(take().stdout, b"");
}
