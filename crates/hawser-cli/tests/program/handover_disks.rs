//! A confirmed take or release holds, whatever happens to one disk or one process at either end.

use std::fs;
use std::net::UdpSocket;
use std::os::unix::fs::symlink;
use std::process::Command;
use std::thread;
use std::time::{Duration, Instant};

use hawser_daemon::diagnosis::Fault;
use hawser_daemon::log::Event;
use hawser_daemon::monitor::{Cranes, Target};
use hawser_testkit::{TIMEOUT, eventually, skip};
use nix::sched::{CloneFlags, unshare};
use rustix::process::Signal;

use crate::api::pause;
use crate::background::Background;
use crate::fixture::{Fixture, Program, Service, output};
use crate::handover::{
    expect_named, expect_waiting, guides_files, next_alarm, next_named, start_guides,
};
use crate::handover_keys::{files_with_no_list, is_obeyed, replace_key};
use crate::handover_state::{FILE, command, random_key, wait_until_saved};
use crate::namespace::{
    in_own_network, is_permitted, on_own_host, rerun_in_namespaces, run, shell,
};

fn start<const N: usize>(fixture: &Fixture, names: [&str; N]) -> [Service; N] {
    names.map(|it| fixture.start(&format!("endpoint {it}.toml")))
}

fn sh(fixture: &Fixture, script: &str) -> String {
    output(shell(script).current_dir(fixture.path("")))
}

/// Runs a file with another place in memory and on the disk than the usual ones.
fn by_hand(fixture: &Fixture, file: &str) -> Command {
    let mut command = fixture.command(&format!("endpoint {file}"));
    command.envs(["RUNTIME_DIRECTORY", "STATE_DIRECTORY"].map(|it| (it, fixture.path(""))));
    command
}

/// Starts the crane and north, gives these commands, and kills both.
fn give(fixture: &Fixture, verbs: &[&str]) {
    let [_crane, north] = start(fixture, ["crane", "north"]);
    north.wait_for(|it| matches!(it, Event::Controller { .. } | Event::NewEpoch { .. }));
    verbs.iter().for_each(|verb| _ = fixture.run(&command(verb, &north)));
}

fn fnv(text: &str) -> u64 {
    text.bytes().fold(0xcbf2_9ce4_8422_2325, |hash, it| {
        (hash ^ u64::from(it)).wrapping_mul(0x100_0000_01b3)
    })
}

#[test]
fn a_release_holds_although_the_crane_loses_its_disk_and_both_ends_boot() {
    let Some(()) = in_own_network() else { return };
    let fixture = files_with_no_list();
    give(&fixture, &["release"]);
    for lost in ["state", "north.state", "state"] {
        fs::remove_dir_all(fixture.path(lost)).unwrap();
        fixture.boot();
        let [crane, _north] = start(&fixture, ["crane", "north"]);
        let first =
            crane.wait_for(|it| matches!(it, Event::Controller { .. } | Event::NewEpoch { .. }));
        assert_eq!(first, Event::Controller { console: None });
        wait_until_saved(&fixture, FILE, "released");
        eventually("north has it", || {
            sh(&fixture, "cat north.state/console-* || :").contains("released")
        });
    }
    give(&fixture, &["take"]);
    fixture.boot();
    assert!(is_obeyed(&fixture, "crane"));
}

#[test]
fn take_waiting_undoes_no_release_of_another_console_that_the_crane_has_lost() {
    let Some(()) = in_own_network() else { return };
    let (fixture, [crane, north, south]) = start_guides(&["takeover_after"]);
    fixture.edit("north.toml", "id = 17", "id = 17\ntake_waiting = true");
    north.reload().unwrap();
    ["take", "release"].into_iter().for_each(|verb| _ = fixture.run(&command(verb, &south)));
    expect_named(&north, None);
    drop((crane, south));
    fs::remove_dir_all(fixture.path("state")).unwrap();
    fixture.boot();
    expect_waiting(&fixture.start("endpoint crane.toml"));
}

#[test]
fn a_release_that_is_not_confirmed_is_repeated_by_the_consoles_next_process() {
    let Some(()) = in_own_network() else { return };
    let (fixture, [crane, north, _south]) = start_guides(&["takeover_after"]);
    drop(crane);
    fixture.refuses(&command("release", &north), &["not confirmed"]);
    drop(north);
    let [crane, _north] = start(&fixture, ["crane", "north"]);
    crane.wait_for(|it| {
        assert!(!matches!(it, Event::NewEpoch { .. }), "it obeys");
        *it == Event::Controller { console: None }
    });
}

#[test]
fn a_backup_that_is_unpacked_under_a_released_crane_is_written_over() {
    let Some(()) = in_own_network() else { return };
    let fixture = files_with_no_list();
    give(&fixture, &["release", "take"]);
    let (backup, [_crane, north]) = (fixture.read(FILE), start(&fixture, ["crane", "north"]));
    fixture.run(&command("release", &north));
    fixture.write(FILE, &backup);
    wait_until_saved(&fixture, FILE, "released");
}

/// Waits until so many state files in this directory have these words.
fn wait_for_files(fixture: &Fixture, directory: &str, words: &str, count: usize) {
    let script = format!("grep -rlsF --exclude='*.new' -e '{words}' {directory} || :");
    eventually(&format!("{directory} has {words}"), || {
        sh(fixture, &script).lines().count() == count
    });
}

#[test]
fn either_end_writes_a_generation_again_that_a_backup_or_a_removal_has_taken_from_its_disk() {
    let Some(()) = in_own_network() else { return };
    for (mover, disk) in [("north.toml", "state"), ("crane.toml", "north.state")] {
        let fixture = files_with_no_list();
        fixture.edit(mover, "id = 17", "id = 17\ngeneration = 8");
        let ends = start(&fixture, ["crane", "north"]);
        wait_for_files(&fixture, disk, ":8:", 2);
        drop(ends);
        sh(&fixture, &format!("tar cf backup {disk}"));
        fixture.edit(mover, "generation = 8", "generation = 9");
        let _ends = start(&fixture, ["crane", "north"]);
        for fault in [":", "tar xf backup --overwrite", &format!("mv {disk} gone")] {
            sh(&fixture, fault);
            wait_for_files(&fixture, disk, ":9:", 2);
        }
    }
}

/// North has released a crane that is switched off, and has been killed.
fn with_unconfirmed_release() -> Fixture {
    let fixture = files_with_no_list();
    let [north] = start(&fixture, ["north"]);
    fixture.refuses(&command("release", &north), &["not confirmed"]);
    wait_for_files(&fixture, "north.state", "released", 1);
    fixture
}

#[test]
fn a_console_that_has_restarted_writes_its_release_again_when_its_disk_loses_it() {
    let Some(()) = in_own_network() else { return };
    let fixture = with_unconfirmed_release();
    let _north = start(&fixture, ["north"]);
    sh(&fixture, "mv north.state gone");
    wait_for_files(&fixture, "north.state", "released", 1);
}

#[test]
fn a_console_keeps_its_release_when_its_generation_is_raised() {
    let Some(()) = in_own_network() else { return };
    let fixture = with_unconfirmed_release();
    fixture.edit("north.toml", "id = 17", "id = 17\ngeneration = 1");
    start(&fixture, ["crane", "north"])[0].wait_for(|it| {
        assert!(!matches!(it, Event::NewEpoch { .. }), "it obeys");
        *it == Event::Controller { console: None }
    });
    give(&fixture, &["take"]);
    fixture.boot();
    assert!(is_obeyed(&fixture, "crane"));
}

#[test]
fn a_console_keeps_its_release_through_a_rotation_of_the_cranes_key() {
    let Some(()) = in_own_network() else { return };
    let fixture = with_unconfirmed_release();
    let second = format!("id = 17\nsecond_public_key = '{}'", fixture.read("crane.public").trim());
    replace_key(&fixture, "crane");
    fixture.edit("north.toml", "id = 17", &second);
    let north = start(&fixture, ["north"]);
    wait_for_files(&fixture, "north.state", &fixture.read("crane.public")[..16], 1);
    drop(north);
    fixture.edit("north.toml", &second, "id = 17");
    fixture.boot();
    start(&fixture, ["crane", "north"])[0].wait_for(|it| {
        assert!(!matches!(it, Event::NewEpoch { .. }), "it obeys");
        *it == Event::Controller { console: None }
    });
}

#[test]
fn a_console_whose_disk_cannot_take_a_release_raises_an_alarm_and_writes_it_later() {
    let Some(()) = in_own_network() else { return };
    let fixture = files_with_no_list();
    // Not even root can make a directory here.
    fixture.write("north.state", "");
    let [north] = start(&fixture, ["north"]);
    fixture.refuses(&command("release", &north), &["not confirmed"]);
    next_alarm(&north, Fault::StateNotSaved);
    fs::remove_file(fixture.path("north.state")).unwrap();
    wait_for_files(&fixture, "north.state", "released", 1);
}

/// Demands that a file does not start, and returns its exit status and its complaint.
fn refusal(fixture: &Fixture, file: &str) -> (Option<i32>, String) {
    let errors = fs::File::create(fixture.path("errors")).unwrap();
    let mut crane =
        Program(fixture.command(&format!("endpoint {file}")).stderr(errors).spawn().unwrap());
    eventually("it gives up", || crane.has_ended());
    (crane.0.wait().unwrap().code(), fixture.read("errors"))
}

#[test]
fn a_restart_refuses_a_standby_that_has_slid_as_a_mistake_in_the_file() {
    let Some(()) = in_own_network() else { return };
    let (fixture, [crane, _north, _south]) = start_guides(&["takeover_after"]);
    assert_eq!(
        refusal(&fixture, "crane.toml").0,
        Some(1),
        "another process is no mistake in the file"
    );
    drop(crane);
    let east = format!("'east', public_key = '{}' }}, {{ name = 'south',", random_key().public());
    fixture.edit("crane.toml", "'south',", &east);
    let (status, errors) = refusal(&fixture, "crane.toml");
    assert!(
        errors.contains("consoles[south]") && errors.contains("write `number = 1`"),
        "{errors}"
    );
    assert_eq!(status, Some(2));
    fixture.edit("crane.toml", "'south',", "'south', number = 1,");
    fixture.edit("crane.toml", "'east',", "'east', number = 2,");
    assert_eq!(next_named(&fixture.start("endpoint crane.toml")).as_deref(), Some("north"));
}

#[test]
fn an_upgrade_refuses_a_list_in_which_the_controller_has_slid() {
    let Some(()) = in_own_network() else { return };
    let (fixture, [crane, north, south]) = start_guides(&["takeover_after"]);
    fixture.run(&command("take", &south));
    drop((crane, north));
    // Version 0.3 writes only three words in the first row, and no numbers in the last.
    let copy =
        sh(&fixture, &format!("ls {}/*hawser-crane-*", fixture.runtime_directory().display()));
    let text = fs::read_to_string(copy.trim()).unwrap();
    let (first, line) = text.split_once('\n').unwrap();
    let line = format!("{}version 2 0", line.split_once("version").unwrap().0);
    let (first, sum) = (first.rsplit_once(' ').unwrap().0, fnv(&line.replace('\n', " ")));
    fs::write(copy.trim(), format!("{first}\n{line} {sum:x} \n")).unwrap();
    fixture.edit("crane.toml", "{ name = 'north'", "#");
    let (status, errors) = refusal(&fixture, "crane.toml");
    assert!(status == Some(2) && errors.contains("by default `number = 1`"), "{errors}");
    fixture.edit("crane.toml", "'south',", "'south', number = 1,");
    assert_eq!(next_named(&fixture.start("endpoint crane.toml")).as_deref(), Some("south"));
}

#[test]
fn a_backup_from_before_a_take_does_not_release_the_crane() {
    let Some(()) = in_own_network() else { return };
    for (disk, boots) in [("state", false), ("north.state", false), ("north.state", true)] {
        let fixture = files_with_no_list();
        give(&fixture, &["release"]);
        sh(&fixture, &format!("mkdir -p {disk}; tar cf backup {disk}"));
        give(&fixture, &["take"]);
        sh(&fixture, "tar xf backup");
        if boots {
            fixture.boot();
        }
        start(&fixture, ["crane", "north"])[0].wait_for(|it| {
            assert_ne!(*it, Event::Controller { console: None }, "{disk}");
            matches!(it, Event::NewEpoch { .. })
        });
    }
}

/// The crane is off when it is released.
#[test]
fn a_backup_with_a_release_that_was_not_confirmed_undoes_no_later_take() {
    let Some(()) = in_own_network() else { return };
    for fixture in [files_with_no_list(), guides_files()] {
        let [crane, north] = start(&fixture, ["crane", "north"]);
        eventually("it is heard", || cranes(&north).unheard.is_empty());
        fixture.run(&command("take", &north));
        drop(crane);
        fixture.refuses(&command("release", &north), &["not confirmed"]);
        wait_for_files(&fixture, "north.state", "released", 1);
        drop(north);
        sh(&fixture, "tar cf backup north.state");
        let [_crane, north] = start(&fixture, ["crane", "north"]);
        expect_named(&north, None);
        fixture.run(&command("take", &north));
        drop(north);
        sh(&fixture, "tar xf backup");
        fixture.remove_traces();
        start(&fixture, ["north"])[0].wait_for(|it| {
            assert_ne!(*it, Event::Controller { console: None });
            matches!(it, Event::NewEpoch { .. })
        });
    }
}

#[test]
fn a_backup_with_a_release_from_before_the_crane_was_heard_undoes_no_later_take() {
    let Some(()) = in_own_network() else { return };
    let fixture = with_unconfirmed_release();
    sh(&fixture, "tar cf backup north.state");
    let [crane, north] = start(&fixture, ["crane", "north"]);
    expect_named(&crane, None);
    ["take", "release", "take"].into_iter().for_each(|it| _ = fixture.run(&command(it, &north)));
    drop((crane, north));
    sh(&fixture, "tar xf backup");
    fixture.boot();
    assert!(is_obeyed(&fixture, "crane"));
}

#[test]
fn a_release_that_another_consoles_take_has_ended_keeps_no_booted_crane_waiting() {
    let Some(()) = in_own_network() else { return };
    let (fixture, [crane, north, south]) = start_guides(&["takeover_after"]);
    ["take", "release"].into_iter().for_each(|verb| _ = fixture.run(&command(verb, &south)));
    wait_for_files(&fixture, "south.state", "released", 1);
    wait_for_files(&fixture, "state", "released", 2);
    drop(south);
    fixture.run(&command("take", &north));
    wait_for_files(&fixture, "state", "released", 0);
    drop((crane, north));
    fixture.boot();
    let [crane, south] = start(&fixture, ["crane", "south"]);
    next_alarm(&south, Fault::ControllerUnknown);
    fixture.edit("north.toml", "id = 17", "id = 17\ntake_waiting = true");
    let _north = start(&fixture, ["north"]);
    expect_named(&crane, Some("north"));
}

#[test]
fn a_saved_release_that_was_not_confirmed_stops_a_booted_crane_in_spite_of_an_earlier_take() {
    let Some(()) = in_own_network() else { return };
    let (fixture, [crane, north, south]) = start_guides(&["takeover_after"]);
    fixture.run(&command("take", &south));
    pause(&south);
    eventually("north has it", || {
        fixture.command(&command("take", &north)).output().unwrap().status.success()
    });
    drop((crane, north));
    south.signal(Signal::CONT);
    fixture.refuses(&command("release", &south), &["not confirmed"]);
    wait_for_files(&fixture, "south.state", "released", 1);
    drop(south);
    fixture.boot();
    let [_crane, south] = start(&fixture, ["crane", "south"]);
    next_alarm(&south, Fault::ControllerUnknown);
    fixture.edit("north.toml", "id = 17", "id = 17\ntake_waiting = true");
    expect_waiting(&start(&fixture, ["north"])[0]);
}

#[test]
fn a_saved_release_undoes_no_later_take_whose_answer_was_lost() {
    let Some(()) = in_own_network() else { return };
    let (fixture, [_crane, north, _]) = start_guides(&["takeover_after"]);
    fixture.run(&command("release", &north));
    drop(north);
    fixture.edit("north.toml", ":7320", ":7321");
    // The crane writes its controller's key before it answers.
    let (memory, key) = (fixture.runtime_directory().to_owned(), fixture.read("north.public"));
    let has_obeyed = move || {
        let mut files = fs::read_dir(&memory).unwrap().flatten();
        files.any(|it| fs::read_to_string(it.path()).is_ok_and(|it| it.contains(key.trim())))
    };
    let hop = hop_to_crane(has_obeyed.clone());
    let [north] = start(&fixture, ["north"]);
    eventually("the crane has obeyed", || {
        fixture.refuses(&command("take", &north), &["not confirmed"]);
        has_obeyed()
    });
    drop((north, hop));
    let _hop = hop_to_crane(|| false);
    expect_named(&start(&fixture, ["north"])[0], Some("north"));
}

/// Leads from port 7321 to the crane.
fn hop_to_crane(drops_answer: impl Fn() -> bool + Send + 'static) -> Background {
    // The child of another test may have a copy of the last hop's socket for a moment.
    let mut socket = None;
    eventually("the port is free", || {
        socket = UdpSocket::bind("127.0.0.1:7321").ok();
        socket.is_some()
    });
    let (socket, mut console) = (socket.unwrap(), None);
    socket.set_read_timeout(Some(Duration::from_millis(50))).unwrap();
    Background::repeat(move || {
        let mut buffer = [0; 2_048];
        let Ok((len, from)) = socket.recv_from(&mut buffer) else { return };
        if from.port() != 7320 {
            console = Some(from);
            socket.send_to(&buffer[..len], "127.0.0.1:7320").unwrap();
        } else if let Some(console) = console.filter(|_| !drops_answer()) {
            socket.send_to(&buffer[..len], console).unwrap();
        }
    })
}

#[test]
fn a_console_keeps_its_release_when_the_cranes_key_is_replaced_unless_the_name_changes_too() {
    let Some(()) = in_own_network() else { return };
    for name in ["crane-17", "crane-18"] {
        let fixture = with_unconfirmed_release();
        replace_key(&fixture, "crane");
        fixture.write("north.toml", &fixture.read("north.toml").replace("crane-17", name));
        fixture.boot();
        assert_eq!(is_obeyed(&fixture, "crane"), name == "crane-18");
    }
}

#[test]
fn a_take_of_waiting_cranes_finds_an_idle_one_that_has_just_booted() {
    let Some(()) = in_own_network() else { return };
    let fixture = guides_files();
    fixture.edit("crane.toml", "takeover_after", "#");
    for file in ["crane.toml", "north.toml"] {
        fixture.edit(file, "id = 17", "id = 17\nkeep_alive = '5s'");
    }
    let [crane, north] = start(&fixture, ["crane", "north"]);
    expect_named(&north, None);
    fixture.run(&command("take", &north));
    thread::sleep(Duration::from_secs(3));
    drop(crane);
    fixture.boot();
    let [crane] = start(&fixture, ["crane"]);
    let mut take = fixture.command(&format!("take --waiting --pid {}", north.pid()));
    eventually("it is heard", || take.output().unwrap().status.success());
    expect_named(&crane, Some("north"));
}

#[test]
fn neither_end_starts_with_a_list_in_which_a_console_has_slid_even_after_a_boot() {
    let Some(()) = in_own_network() else { return };
    let (fixture, services) = start_guides(&["takeover_after"]);
    wait_for_files(&fixture, "state", "version", 2);
    eventually("south has saved its number", || {
        !sh(&fixture, "cat south.state/*[!w] || :").is_empty()
    });
    drop(services);
    fixture.boot();
    for file in ["crane.toml", "south.toml"] {
        fixture.edit(file, "{ name = 'north'", "#");
        let (status, errors) = refusal(&fixture, file);
        assert!(status == Some(2) && errors.contains("write `number = 1`"), "{errors}");
        fixture.edit(file, "'south',", "'south', number = 1,");
        fixture.start(&format!("endpoint {file}"));
    }
}

#[test]
fn two_endpoints_of_one_process_do_not_share_a_cranes_file() {
    let Some(()) = in_own_network() else { return };
    let sites = [files_with_no_list(), files_with_no_list()];
    sites[1].edit(
        "crane.toml",
        "state_directory",
        &format!("state_directory = {:?} #", sites[0].path("state")),
    );
    sites[1].edit("crane.toml", ":7320", ":7321");
    let [first, second] = sites.each_ref().map(|it| hawser::Endpoint::open(it.path("crane.toml")));
    assert!(first.is_ok() && second.is_err_and(|it| it.to_string().contains("the same id")));
}

#[test]
fn one_damaged_file_loses_no_generation() {
    let Some(()) = in_own_network() else { return };
    let fixture = files_with_no_list();
    fixture.write(
        "new.toml",
        &fixture.read("north.toml").replace("id = 17", "id = 17\ngeneration = 9"),
    );
    let ends = start(&fixture, ["crane", "new"]);
    eventually("it is saved", || sh(&fixture, "cat state/name-*[!w] || :").contains(":9:"));
    drop(ends);
    fixture.write(FILE, "");
    fixture.boot();
    let [_crane, old] = start(&fixture, ["crane", "north"]);
    fixture.refuses(&command("take", &old), &[]);
}

#[test]
fn two_consoles_with_one_id_and_one_directory_each_keep_their_cranes_generation() {
    let Some(()) = in_own_network() else { return };
    let sites = [files_with_no_list(), files_with_no_list()];
    let shared = sites[0].path("shared");
    for (fixture, generation) in sites.iter().zip([8, 9]) {
        fixture.edit("north.toml", "id = 17", &format!("id = 17\nstate_directory = {shared:?}"));
        let new = format!("id = 17\ngeneration = {generation}");
        fixture.write("new.toml", &fixture.read("crane.toml").replace("id = 17", &new));
        let [_new, north] = start(fixture, ["new", "north"]);
        wait_until_saved(&sites[0], "shared/generation-17", &format!(":{generation}:"));
        fixture.run(&command("take", &north));
    }
    start(&sites[0], ["crane", "north"])[1].wait_for(|it| {
        assert!(!matches!(it, Event::NewEpoch { .. }));
        matches!(it, Event::Obstacle(it) if it.fault == Fault::OldGeneration)
    });
}

#[test]
fn a_service_undoes_no_release_by_a_trial_with_another_file_or_name_even_if_the_traces_are_spoilt()
{
    let Some(()) = in_own_network() else { return };
    for (file, name, spoils) in [
        ("trial.toml", "centre", false),
        ("crane.toml", "other", false),
        ("crane.toml", "centre", true),
    ] {
        let (fixture, [crane, north, south]) = start_guides(&["state_directory", "takeover_after"]);
        drop((crane, north));
        let usual = fixture.read("crane.toml");
        fixture.write(file, &usual.replace("centre", name));
        let trial = Service::start(&mut by_hand(&fixture, file));
        expect_named(&south, None);
        ["take", "release"].into_iter().for_each(|verb| _ = fixture.run(&command(verb, &south)));
        drop((trial, south));
        if spoils {
            fixture.remove_traces();
        }
        fixture.write("crane.toml", &usual);
        assert_eq!(next_named(&start(&fixture, ["crane", "north"])[0]), None, "{file}, {name}");
    }
}

#[test]
fn a_second_process_of_a_crane_does_not_start_with_other_directories() {
    let Some(()) = in_own_network() else { return };
    let (fixture, _services) = start_guides(&["state_directory", "takeover_after"]);
    fixture.write("trial.toml", &fixture.read("crane.toml").replace(":7320", ":7321"));
    let mut trial = Program(by_hand(&fixture, "trial.toml").spawn().unwrap());
    eventually("it gives up", || trial.has_ended());
}

/// The first host obeys north on the fibre, and the second south on the radio.
#[test]
fn of_two_hosts_that_obey_two_consoles_the_earlier_stops_once_either_console_reaches_both() {
    let Some(()) = on_own_host() else { return };
    for (console, from, to) in [("north", ":7329", ":7321"), ("south", ":7328", ":7320")] {
        let fixture = guides_files();
        fixture.edit("crane.toml", "takeover_after", "#");
        fixture.write("second.toml", &fixture.read("crane.toml").replace("state_directory", "#"));
        let ends = [
            ("crane", 7320, 7331),
            ("second", 7330, 7321),
            ("north", 7320, 7329),
            ("south", 7328, 7321),
        ];
        for ((name, fibre, radio), verb) in
            ends.into_iter().zip(["listen", "listen", "connect", "connect"])
        {
            let paths = format!(
                ":{fibre}\" }}, {{ name = 'radio', rate = '20Mbit/s', {verb} = \"127.0.0.1:{radio}"
            );
            fixture.edit(&format!("{name}.toml"), ":7320", &paths);
        }
        let [first, north] = start(&fixture, ["crane", "north"]);
        expect_named(&north, None);
        fixture.run(&command("take", &north));
        expect_named(&first, Some("north"));
        // The second host has another memory, and its term is from a later second.
        replace_shared_memory(&fixture);
        thread::sleep(Duration::from_secs(1));
        let _second = Service::start(&mut by_hand(&fixture, "second.toml"));
        let [south] = start(&fixture, ["south"]);
        expect_named(&south, None);
        fixture.run(&command("take", &south));

        fixture.edit(&format!("{console}.toml"), from, to);
        assert_eq!(
            if console == "north" { &north } else { &south }.reload().map(|it| it.stopped),
            Ok(0)
        );
        expect_named(&first, None);
        eventually("south goes on", || !cranes(&south).controlled.is_empty());
    }
}

/// Mounts another `/dev/shm`, which has only the fixture's own directories.
fn replace_shared_memory(fixture: &Fixture) {
    let own = format!("{} {}", fixture.path("").display(), fixture.runtime_directory().display());
    run(&format!(
        "cd /dev/shm; mount -t tmpfs none /dev/shm
        for it in {own}; do mkdir $it; mount --no-canonicalize --bind $(basename $it) $it; done"
    ));
}

#[test]
fn a_strangers_lock_keeps_no_crane_from_starting() {
    let Some(()) = on_own_host() else { return };
    let lock = hawser_io::open_host_file("hawser-cranes.lock", true).unwrap();
    hawser_io::lock_for_process(&lock, 0..i64::MAX).unwrap();
    guides_files().start("endpoint crane.toml");
}

/// Runs a crane whose memory is in `/dev/shm` between two scripts there, and then a second process with other directories.
fn expect_one_process(before: &str, script: &str) {
    let fixture = guides_files();
    run(&format!("cd /dev/shm; rm -rf hawser-*; {before}"));
    fixture.edit("crane.toml", "state_directory", "#");
    fixture.write("trial.toml", &fixture.read("crane.toml").replace(":7320", ":7321"));
    let _crane =
        Service::start(fixture.command("endpoint crane.toml").env_remove("RUNTIME_DIRECTORY"));
    run(&format!("cd /dev/shm; {script}"));
    let (log, mut trial) =
        (fs::File::create(fixture.path("log")).unwrap(), by_hand(&fixture, "trial.toml"));
    let mut trial = Program(trial.stdout(log.try_clone().unwrap()).stderr(log).spawn().unwrap());
    eventually("it ends or is ready", || {
        trial.has_ended() || fixture.read("log").contains("ready")
    });
    let log = fixture.read("log");
    assert!(!log.contains("ready"), "the second process runs after `{before}; {script}`");
    assert!(log.contains("another process on this host runs this crane"), "{log}");
}

#[test]
fn a_second_process_of_a_crane_does_not_start_if_the_usual_lock_cannot_be_opened() {
    let Some(()) = on_own_host() else { return };
    for spoil in ["mkdir", "ln -s nowhere", "touch other; ln other"] {
        expect_one_process(&format!("{spoil} hawser-cranes.lock"), ":");
    }
}

#[test]
fn a_second_process_of_a_crane_does_not_start_if_no_file_can_be_made_for_the_lock() {
    let Some(()) = on_own_host() else { return };
    let spare_the_fixture = "for it in .tmp*; do mount --bind $it $it; done";
    expect_one_process(&format!("{spare_the_fixture}; mount -o remount,bind,ro /dev/shm"), ":");
}

#[test]
fn a_second_process_of_a_crane_does_not_start_once_the_lock_is_removed_whatever_a_stranger_locks() {
    let Some(()) = on_own_host() else { return };
    expect_one_process(":", "rm hawser-cranes.lock");
    let directory = hawser_io::open_host_directory().unwrap();
    hawser_io::share_for_process(&directory, 0..i64::MAX).unwrap();
    expect_one_process(":", "rm hawser-cranes.lock");
}

#[test]
fn a_take_that_a_full_memory_cannot_hold_raises_an_alarm_and_is_written_later() {
    let Some(()) = rerun_in_namespaces() else { return };
    for limit in ["size=4k", "nr_inodes=2"] {
        let fixture = guides_files();
        let place = fixture.runtime_directory().display().to_string();
        run(&format!("mount -t tmpfs -o {limit} none {place}; echo >{place}/filler"));
        let [crane, south] = start(&fixture, ["crane", "south"]);
        fixture.run(&command("take", &south));
        next_alarm(&crane, Fault::StateNotSaved);
        run(&format!("rm {place}/filler"));
        let key = fixture.read("south.public");
        eventually("it is written", || {
            sh(&fixture, &format!("cat {place}/* || :")).contains(key.trim())
        });
        drop(crane);
        assert_eq!(next_named(&fixture.start("endpoint crane.toml")).as_deref(), Some("south"));
        run(&format!("umount {place}"));
    }
}

#[test]
fn a_console_that_is_pointed_at_another_crane_with_the_same_id_does_not_stop_that() {
    let Some(()) = in_own_network() else { return };
    let (fixture, [crane, _north, south]) = start_guides(&["state_directory", "takeover_after"]);
    let usual = fixture.read("south.toml");
    replace_key(&fixture, "crane");
    fixture.write("other.toml", &fixture.read("crane.toml").replace(":7320", ":7321"));
    fixture.edit("south.toml", ":7320", ":7321");
    let _other = fixture.start("endpoint other.toml");
    south.reload_until(|it| *it == Event::Controller { console: None });
    ["take", "release", "take"]
        .into_iter()
        .for_each(|verb| _ = fixture.run(&command(verb, &south)));
    fixture.write("south.toml", &usual);
    south.reload().unwrap();
    eventually("it is heard", || cranes(&south).unheard.is_empty());
    fixture.refuses(&command("take --if-free", &south), &["another console"]);
    drop(crane);
}

/// Nothing but a write waits for a frozen file system.
#[test]
fn neither_end_waits_for_a_frozen_disk_at_its_start() {
    let Some(()) = in_own_network() else { return };
    let fixture = guides_files();
    fixture.edit("north.toml", "id = 17", "id = 17\nstate_directory = 'state'");
    if unshare(CloneFlags::CLONE_NEWNS).is_err() {
        return skip("it may not mount");
    }
    let script = "mount --make-rprivate / && mkfs.ext4 -q image 8M && mkdir state && mount -o loop image state";
    if !is_permitted(shell(&format!("cd {}; ({script}) || exit 1", fixture.path("").display()))) {
        return;
    }
    give(&fixture, &["take"]);
    sh(&fixture, "fsfreeze -f state");
    let has_started = thread::scope(|scope| {
        let ends = scope.spawn(|| start(&fixture, ["crane", "north"]));
        let began = Instant::now();
        while !ends.is_finished() && began.elapsed() < TIMEOUT {
            thread::sleep(Duration::from_millis(10));
        }
        (ends.is_finished(), sh(&fixture, "fsfreeze -u state; umount -l state")).0
    });
    assert!(has_started);
}

/// What version 0.2 does is done by hand here. It writes only the file of the id, and makes a link at each start.
#[test]
fn a_downgrade_and_a_second_upgrade_leave_each_crane_as_it_was() {
    let Some(()) = in_own_network() else { return };
    let fixture = files_with_no_list();
    give(&fixture, &["release"]);
    let term = fixture.read(FILE).split(' ').next().unwrap().parse::<u32>().unwrap() + 1;
    let row = format!("{term} {}", fixture.read("north.public").trim());
    fixture.write(FILE, &format!("{:511}\n", format!("{row}\n0 {:x}", fnv(&format!("{row} 0")))));
    start(&fixture, ["crane", "north"])[0].wait_for(|it| matches!(it, Event::NewEpoch { .. }));

    // It gives a crane to the first console unless the second row begins with a term.
    let fixture = guides_files();
    let crane = fixture.start("endpoint crane.toml");
    wait_until_saved(&fixture, FILE, "0 none\n1");
    drop(crane);
    give(&fixture, &["take"]);
    sh(&fixture, &format!("touch -d '1 second ago' {}/*", fixture.runtime_directory().display()));
    let name = fnv(&format!("{} centre", fixture.read("crane.public").trim()));
    symlink("controller-17", fixture.path(&format!("state/peer-{name:016x}"))).unwrap();
    expect_waiting(&start(&fixture, ["crane", "north"])[0]);
}

/// Each round gives a command, does one thing to one disk or one run, and sees whom the crane then obeys.
#[test]
fn in_random_histories_the_crane_obeys_only_its_last_taker() {
    let Some(()) = in_own_network() else { return };
    for seed in 0..4 {
        let (mut random, is_listed) = (fastrand::Rng::with_seed(seed), seed % 2 == 1);
        let fixture = if is_listed { guides_files() } else { files_with_no_list() };
        let text = fixture
            .read("crane.toml")
            .replace("state_directory", "#")
            .replace("takeover_after", "#");
        fixture.write("crane.toml", &text);
        fixture.write("trial.toml", &text.replace("centre", "trial"));
        sh(&fixture, "for it in crane north; do mkdir $it.state $it.backup; done");
        let mut history = Vec::new();
        for _ in 0..12 {
            let (releases, is_trial, boots) = (random.bool(), random.u8(..4) == 0, random.bool());
            let end = ["crane", "north"][random.usize(..2)];
            let faults = [
                ":".into(),
                format!("rm -r {end}.backup; cp -a {end}.state {end}.backup"),
                format!("rm -r {end}.state; cp -a {end}.backup {end}.state"),
                format!("rm -r {end}.state; mkdir {end}.state"),
                format!("find {end}.state -name 'con*' -exec truncate -s 9 {{}} +"),
            ];
            // To the service's disk, a trial is a fault already.
            let fault = random.usize(..if is_trial && boots { 2 } else { faults.len() });
            history.push(format!(
                "releases: {releases}, trial: {is_trial}, {}, boots: {boots}",
                faults[fault]
            ));

            let mut run = if is_trial {
                by_hand(&fixture, "trial.toml")
            } else {
                fixture.command("endpoint crane.toml")
            };
            let ends = [Service::start(&mut run), fixture.start("endpoint north.toml")];
            eventually("it is heard", || cranes(&ends[1]).unheard.is_empty());
            fixture.run(&command("take", &ends[1]));
            if releases {
                fixture.run(&command("release", &ends[1]));
            }
            drop(ends);
            sh(&fixture, &faults[fault]);
            if boots {
                fixture.boot();
            }
            let ([_crane, north], history) =
                (start(&fixture, ["crane", "north"]), format!("seed {seed}: {history:#?}"));
            let disk_forbids = end == "crane" && !is_listed && (fault == 4 || boots && fault == 2);
            if releases {
                eventually("it is heard", || cranes(&north).unheard.is_empty());
                thread::sleep(Duration::from_millis(300));
                assert!(cranes(&north).controlled.is_empty(), "{history}");
            } else if !(is_trial || disk_forbids || boots && is_listed) {
                eventually(&history, || !cranes(&north).controlled.is_empty());
            }
        }
    }
}

fn cranes(console: &Service) -> Cranes {
    let mut all = Target::local().unwrap().into_iter();
    all.find(|it| it.pid() == Some(console.pid())).unwrap().cranes().unwrap()
}
