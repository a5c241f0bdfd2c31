//! Who has the guide's crane when keys or ids are replaced, when it has no list of consoles, or when other processes use its state directory.

use std::fs;

use hawser_daemon::log::Event;
use hawser_testkit::eventually;
use rustix::process::Signal;

use crate::fixture::{Fixture, Program};
use crate::handover::{expect_named, expect_waiting, guides_files, next_named, start_guides};
use crate::handover_state::{FILE, command, random_key, wait_until_saved, with_only_north};
use crate::namespace::in_own_network;

/// Gives `owner` a new key, in every file that names it.
pub fn replace_key(fixture: &Fixture, owner: &str) {
    let (old, new) = (fixture.read(&format!("{owner}.public")), random_key());
    let public = new.public().to_string();
    fixture.write(&format!("{owner}.key"), &new.reveal());
    fixture.write(&format!("{owner}.public"), &public);
    for file in ["crane.toml", "north.toml", "south.toml"] {
        fixture.write(file, &fixture.read(file).replace(old.trim(), &public));
    }
}

/// North is the only console, and neither end has a list.
pub fn files_with_no_list() -> Fixture {
    let fixture = guides_files();
    let crane =
        with_only_north(&fixture).replace("\nreceive", "\nstate_directory = 'state'\nreceive");
    fixture.write("crane.toml", &crane);
    let north = fixture.read("north.toml");
    let (before, rest) = north.split_once("consoles").unwrap();
    fixture.write("north.toml", &format!("{before}send{}", rest.split_once("send").unwrap().1));
    fixture
}

#[test]
fn new_keys_undo_no_release_of_a_crane_with_no_list() {
    let Some(()) = in_own_network() else { return };
    let fixture = files_with_no_list();
    let [crane, north] = ["crane", "north"].map(|it| fixture.start(&format!("endpoint {it}.toml")));
    eventually("it is released", || {
        fixture.command(&command("release", &north)).output().unwrap().status.success()
    });
    wait_until_saved(&fixture, FILE, "released");

    replace_key(&fixture, "north");
    replace_key(&fixture, "crane");
    crane.reload().unwrap();
    drop(north);
    let is_refused = || {
        let north = fixture.start("endpoint north.toml");
        let first =
            north.wait_for(|it| matches!(it, Event::Controller { .. } | Event::NewEpoch { .. }));
        matches!(first, Event::Controller { console: None })
    };
    assert!(is_refused(), "the reload has undone the release");
    drop(crane);
    let _crane = fixture.start("endpoint crane.toml");
    assert!(is_refused(), "the restart has undone the release");
}

#[test]
fn a_backup_from_before_a_change_of_keys_undoes_no_take() {
    let Some(()) = in_own_network() else { return };
    let (fixture, services) = start_guides(&["takeover_after"]);
    wait_until_saved(&fixture, FILE, "none");
    let files = [FILE, "crane.key", "north.toml", "south.toml"];
    let backup = files.map(|it| fixture.read(it));
    drop(services);
    let start =
        || ["crane", "north", "south"].map(|it| fixture.start(&format!("endpoint {it}.toml")));

    replace_key(&fixture, "crane");
    let services = start();
    expect_named(&services[0], Some("north"));
    fixture.run(&command("take", &services[2]));
    drop(services);

    files.iter().zip(backup).for_each(|(file, text)| fixture.write(file, &text));
    fixture.boot();
    assert_eq!(next_named(&start()[0]), None);
}

/// The package's units share one state directory, and `hawser init` always writes the same id.
#[test]
fn another_connection_with_the_same_id_does_not_start_in_a_cranes_directory() {
    let Some(()) = in_own_network() else { return };
    let fixture = guides_files();
    fixture.run("keygen other.key");
    let other =
        with_only_north(&fixture).replace("\nreceive", "\nstate_directory = 'state'\nreceive");
    fixture.write("other.toml", &other.replace("crane.key", "other.key").replace(":7320", ":7321"));
    fixture.write("twin.toml", &other.replace(":7320", ":7322"));
    for [first, second] in [["crane", "other"], ["other", "crane"], ["twin", "other"]] {
        let first = fixture.start(&format!("endpoint {first}.toml"));
        let second = format!("endpoint {second}.toml");
        let mut program = Program(fixture.command(&second).spawn().unwrap());
        eventually("it gives up", || program.has_ended());
        fixture.refuses(&second, &["state_directory", "the same id"]);
        // Its supervisor keeps trying, and it must not get the id while the first restarts.
        drop(first);
        let mut program = Program(fixture.command(&second).spawn().unwrap());
        eventually("it still gives up", || program.has_ended());
        fs::remove_dir_all(fixture.path("state")).unwrap();
    }

    // With one key they are one end, as when a higher generation takes over. Another id has its own file.
    let _twin = fixture.start("endpoint twin.toml");
    fixture.write("rival.toml", &other);
    let _rival = fixture.start("endpoint rival.toml");
    fixture.edit("other.toml", "id = 17", "id = 18");
    fixture.start("endpoint other.toml");
}

#[test]
fn a_release_that_a_crane_with_no_list_cannot_save_is_not_confirmed() {
    let Some(()) = in_own_network() else { return };
    let fixture = files_with_no_list();
    let [crane, north] = ["crane", "north"].map(|it| fixture.start(&format!("endpoint {it}.toml")));
    crane.wait_for(|it| matches!(it, Event::NewEpoch { .. }));
    // Not even root can write this.
    fs::create_dir_all(fixture.path(FILE)).unwrap();
    fixture.refuses(&command("release", &north), &["cannot save"]);
    fs::remove_dir(fixture.path(FILE)).unwrap();
    wait_until_saved(&fixture, FILE, "released");
    fixture.run(&command("take", &north));
    assert!(fixture.read(FILE).contains("none"));
}

#[test]
fn a_new_id_gives_the_crane_to_no_other_console_and_nor_does_the_old_one_afterwards() {
    let Some(()) = in_own_network() else { return };
    let (fixture, services) = start_guides(&["takeover_after"]);
    let [crane, north, south] = &services;
    for (from, to, taker, name) in [(17, 18, south, "south"), (18, 17, north, "north")] {
        fixture.run(&command("take", taker));
        expect_named(crane, Some(name));
        for (file, service) in ["crane", "north", "south"].into_iter().zip(&services) {
            fixture.edit(&format!("{file}.toml"), &format!("id = {from}"), &format!("id = {to}"));
            service.reload().unwrap();
        }
        expect_waiting(crane);
    }
}

#[test]
fn a_command_for_all_cranes_includes_those_with_no_list() {
    let Some(()) = in_own_network() else { return };
    let fixture = files_with_no_list();
    let other = |file| {
        let text = fixture.read(file).replace("id = 17", "id = 18");
        text.replace("crane-17", "crane-18").replace(":73", ":74")
    };
    fixture.write("other.toml", &other("crane.toml"));
    let (north, key) = (other("north.toml"), fixture.read("north.public"));
    let list = format!("\nconsoles = [{{ name = 'north', public_key = '{}' }}]\nsend", key.trim());
    let listed = fixture.read("north.toml").replace("\nsend", &list);
    fixture.write("north.toml", &(listed + &north[north.find("[[peer]]").unwrap()..]));
    let [other, north] = ["other", "north"].map(|it| fixture.start(&format!("endpoint {it}.toml")));
    other.wait_for(|it| matches!(it, Event::NewEpoch { .. }));
    // The crane with a list is not running, so that part fails.
    let said = fixture.command(&format!("release --all --pid {}", north.pid())).output().unwrap();
    assert!(String::from_utf8_lossy(&said.stdout).contains("has released crane-18"), "{said:?}");
}

/// The file of another responder in the crane's directory, with the crane's key and the same name for its peer.
fn write_twin(fixture: &Fixture) {
    let twin = fixture.read("crane.toml").replace("id = 17", "id = 18").replace(":73", ":74");
    fixture.write("twin.toml", &twin);
}

#[test]
fn another_id_that_runs_beside_a_crane_or_fails_to_start_does_not_release_it() {
    let Some(()) = in_own_network() else { return };
    let (fixture, [crane, _north, south]) = start_guides(&["takeover_after"]);
    fixture.run(&command("take", &south));
    write_twin(&fixture);
    drop((fixture.start("endpoint twin.toml"), crane));
    let twins_port = std::net::UdpSocket::bind("127.0.0.1:7420").unwrap();
    fixture.refuses("endpoint twin.toml", &["7420"]);
    assert_eq!(next_named(&fixture.start("endpoint crane.toml")).as_deref(), Some("south"));

    // One that runs in its place may be the same crane, and may be taken.
    drop(twins_port);
    drop(fixture.start("endpoint twin.toml"));
    expect_waiting(&fixture.start("endpoint crane.toml"));
}

#[test]
fn a_reload_to_an_id_that_another_crane_has_changes_nothing() {
    let Some(()) = in_own_network() else { return };
    let (fixture, [crane, _north, _south]) = start_guides(&["takeover_after"]);
    fixture.run("keygen other.key");
    let other =
        with_only_north(&fixture).replace("\nreceive", "\nstate_directory = 'state'\nreceive");
    let other = other.replace("crane.key", "other.key").replace("id = 17", "id = 18");
    fixture.write("other.toml", &other.replace(":73", ":74"));
    let _other = fixture.start("endpoint other.toml");
    crane.wait_for(|it| matches!(it, Event::NewEpoch { .. }));
    fixture.edit("crane.toml", "id = 17", "id = 18");
    crane.signal(Signal::HUP);
    let first =
        crane.wait_for(|it| matches!(it, Event::ReloadFailed { .. } | Event::EpochEnded { .. }));
    assert!(matches!(first, Event::ReloadFailed { .. }), "{first:?}");
}

/// Its directory is made only by that release.
#[test]
fn a_new_id_undoes_no_release_of_a_crane_with_no_list() {
    let Some(()) = in_own_network() else { return };
    let fixture = files_with_no_list();
    fixture.edit("crane.toml", "state_directory", "#");
    let [crane, north] = ["crane", "north"].map(|it| fixture.start(&format!("endpoint {it}.toml")));
    crane.wait_for(|it| matches!(it, Event::NewEpoch { .. }));
    fixture.run(&command("release", &north));
    fixture.edit("crane.toml", "id = 17", "id = 18");
    crane.reload().unwrap();
    wait_until_saved(&fixture, "crane.state/controller-18", "released");
    drop((crane, north));
    fixture.edit("crane.toml", "id = 18", "id = 19");
    fixture.edit("north.toml", "id = 17", "id = 19");
    assert!(!is_obeyed(&fixture, "crane"));
}

/// Starts a crane and north, and returns whether north gets it with no command.
pub fn is_obeyed(fixture: &Fixture, crane: &str) -> bool {
    let [_crane, north] = [crane, "north"].map(|it| fixture.start(&format!("endpoint {it}.toml")));
    let first =
        north.wait_for(|it| matches!(it, Event::Controller { .. } | Event::NewEpoch { .. }));
    first != Event::Controller { console: None }
}

#[test]
fn a_damaged_file_undoes_no_release_and_one_of_a_later_version_is_refused() {
    let Some(()) = in_own_network() else { return };
    let fixture = files_with_no_list();
    assert!(is_obeyed(&fixture, "crane"));
    let only_file_is = |text: &str| {
        fs::remove_dir_all(fixture.path("state")).unwrap();
        fs::create_dir(fixture.path("state")).unwrap();
        fixture.write(FILE, text);
    };
    for damaged in ["", &"\0".repeat(512), "17 none", "17 rele"] {
        only_file_is(damaged);
        assert!(!is_obeyed(&fixture, "crane"), "{damaged:?}");
    }
    let services = ["crane", "north"].map(|it| fixture.start(&format!("endpoint {it}.toml")));
    expect_waiting(&services[0]);
    fixture.run(&command("take", &services[1]));
    drop(services);
    fixture.boot();
    assert!(is_obeyed(&fixture, "crane"));

    only_file_is("a\nb\nversion 3 f67cbf68d90863e7\n");
    fixture.refuses("endpoint crane.toml", &["controller-17 has format 3", "later version"]);
}

/// Such a crane has no file until it is released itself, so a missing file does not show that its id is new.
#[test]
fn a_twins_release_does_not_release_a_crane_with_no_list_at_its_restart() {
    let Some(()) = in_own_network() else { return };
    let fixture = files_with_no_list();
    write_twin(&fixture);
    let [crane, twin, north] =
        ["crane", "twin", "north"].map(|it| fixture.start(&format!("endpoint {it}.toml")));
    crane.wait_for(|it| matches!(it, Event::NewEpoch { .. }));
    fixture.run(&command("release", &north));
    drop((twin, north));
    fixture.write(
        "north.toml",
        &fixture.read("north.toml").replace("id = 17", "id = 18").replace(":73", ":74"),
    );
    assert!(is_obeyed(&fixture, "twin"), "the twin is released too");
}

/// South is paused and north has restarted, so no console knows of the take.
#[test]
fn an_earlier_id_undoes_no_take_although_a_twin_has_run() {
    let Some(()) = in_own_network() else { return };
    let (fixture, [crane, north, south]) = start_guides(&["takeover_after"]);
    write_twin(&fixture);
    drop((fixture.start("endpoint twin.toml"), north));
    for (file, service) in [("crane.toml", &crane), ("south.toml", &south)] {
        fixture.edit(file, "id = 17", "id = 19");
        service.reload().unwrap();
    }
    fixture.run(&command("take", &south));
    expect_named(&crane, Some("south"));
    crane.wait_for(|it| matches!(it, Event::NewEpoch { .. }));
    south.signal(Signal::STOP);
    let _north = fixture.start("endpoint north.toml");
    // The disk must not be what prevents it.
    fixture.edit("crane.toml", "\"state\"", "'other'");
    fixture.edit("crane.toml", "id = 19", "id = 17");
    crane.reload().unwrap();
    expect_waiting(&crane);
}

/// The console repeats its release until the crane answers, and that answer confirms it.
#[test]
fn a_crane_with_no_list_saves_a_release_that_comes_before_its_first_session() {
    let Some(()) = in_own_network() else { return };
    let fixture = files_with_no_list();
    let north = fixture.start("endpoint north.toml");
    fixture.refuses(&command("release", &north), &["not confirmed"]);
    let _crane = fixture.start("endpoint crane.toml");
    wait_until_saved(&fixture, FILE, "released");
}
