//! Who has the guide's crane after a restart, a boot, a disk that fails, or a reload that edits its consoles.

use std::fs;
use std::thread;
use std::time::{Duration, Instant};

use hawser::{Endpoint, Event as Told, PrivateKey, StreamBuilder};
use hawser_daemon::diagnosis::Fault;
use hawser_daemon::log::Event;
use hawser_daemon::monitor::Target;
use hawser_testkit::{TIMEOUT, eventually};
use rustix::process::Signal;

use crate::fixture::{Fixture, Program, Service};
use crate::handover::{
    expect_named, expect_waiting, guides_files, next_alarm, next_named, start_guides,
};
use crate::namespace::{in_own_network, rerun_in_namespaces, run, shell};

pub const FILE: &str = "state/controller-17";

pub fn command(verb: &str, console: &Service) -> String {
    format!("{verb} crane-17 --pid {}", console.pid())
}

/// Tests that had the same key would find each other's traces.
pub fn random_key() -> PrivateKey {
    PrivateKey::from_bytes(std::array::from_fn(|_| fastrand::u8(..)))
}

pub fn wait_until_saved(fixture: &Fixture, file: &str, words: &str) {
    eventually("it is saved", || {
        fs::read_to_string(fixture.path(file)).is_ok_and(|it| it.contains(words.trim()))
    });
}

/// The crane's file with no list, and north as its only peer.
pub fn with_only_north(fixture: &Fixture) -> String {
    let text = fixture.read("crane.toml");
    let (before, after) =
        (text.split_once("consoles").unwrap().0, text.split_once("receive").unwrap().1);
    format!("{before}public_key = '{}'\nreceive{after}", fixture.read("north.public").trim())
}

#[test]
fn a_crane_saves_a_release_beside_its_file_by_default() {
    let Some(()) = in_own_network() else { return };
    let (fixture, services) = start_guides(&["state_directory", "takeover_after"]);
    wait_until_saved(&fixture, "crane.state/controller-17", "none");
    fixture.run(&command("release", &services[1]));
    wait_until_saved(&fixture, "crane.state/controller-17", "released");
}

/// Unrelated cranes would share `/dev/stdin.state`.
#[test]
fn a_crane_whose_file_is_a_pipe_or_a_descriptor_has_no_directory_beside_it() {
    let Some(()) = rerun_in_namespaces() else { return };
    run("mount -t tmpfs none /dev; cd /dev; ln -s /proc/self/fd; ln -s fd/0 stdin; : >null");
    let fixture = guides_files();
    let crane = fixture.read("crane.toml");
    let keys = format!("file = \"{}/", fixture.path("").display());
    fixture.write("bare.toml", &crane.replace("state_directory", "#").replace("file = \"", &keys));
    for script in [
        "exec $H /dev/stdin <bare.toml",
        "exec $H /dev/stdin <<END\n$(cat bare.toml)\nEND",
        "exec $H /dev/fd/3 3<bare.toml",
        "mkfifo fifo.toml; cat bare.toml >fifo.toml & exec $H fifo.toml",
    ] {
        let (mut start, hawser) =
            (shell(script), format!("{} endpoint", env!("CARGO_BIN_EXE_hawser")));
        let _crane = Service::start(start.env("H", hawser).current_dir(fixture.path("")));
        let north = fixture.start("endpoint north.toml");
        expect_named(&north, None);
        ["take", "release"].into_iter().for_each(|verb| _ = fixture.run(&command(verb, &north)));
        run(&format!(
            "! ls /dev {} | grep -vx north.state | grep state",
            fixture.path("").display()
        ));
    }

    let file = fs::File::open(fixture.path("crane.toml")).unwrap();
    let _crane = Service::start(fixture.command("endpoint /dev/stdin").stdin(file));
    assert!(fixture.path("state").is_dir());
}

#[test]
fn a_disk_that_fails_holds_up_no_take_and_the_crane_keeps_its_controller_through_a_reload_and_a_restart()
 {
    let Some(()) = in_own_network() else { return };
    let (fixture, [crane, _north, south]) = start_guides(&["takeover_after"]);
    // Not even root can write this.
    eventually("the file is a directory", || {
        fs::remove_file(fixture.path(FILE))
            .and_then(|()| fs::create_dir(fixture.path(FILE)))
            .is_ok()
    });
    fixture.run(&command("take", &south));
    next_alarm(&crane, Fault::StateNotSaved);

    fixture.edit("crane.toml", "id = 17", "id = 17\nkeep_alive = '200ms'");
    crane.reload().unwrap();
    assert_eq!(next_named(&crane).as_deref(), Some("south"));
    drop(crane);
    let crane = fixture.start("endpoint crane.toml");
    assert_eq!(next_named(&crane).as_deref(), Some("south"));
    fs::remove_dir(fixture.path(FILE)).unwrap();
    wait_until_saved(&fixture, FILE, "none");
}

#[test]
fn with_any_disk_a_restart_keeps_the_controller_and_a_boot_needs_a_take() {
    let Some(()) = in_own_network() else { return };
    let (fixture, mut services) = start_guides(&["takeover_after"]);
    wait_until_saved(&fixture, FILE, "none");
    let start =
        || ["crane", "north", "south"].map(|it| fixture.start(&format!("endpoint {it}.toml")));
    for disk in [None, Some(fixture.read(FILE)), Some(String::new())] {
        fixture.run(&command("take", &services[2]));
        drop(services);
        disk.iter().for_each(|text| fixture.write(FILE, text));
        assert_eq!(next_named(&start()[0]).as_deref(), Some("south"));

        disk.iter().for_each(|text| fixture.write(FILE, text));
        fixture.boot();
        services = start();
        expect_waiting(&services[0]);
        assert!(next_alarm(&services[1], Fault::ControllerUnknown).contains("hawser take"));
    }
}

/// A service and a trial by hand have different places in memory.
#[test]
fn a_copy_that_has_missed_a_take_on_its_own_host_grants_nothing() {
    let Some(()) = in_own_network() else { return };
    let (fixture, [crane, _north, south]) = start_guides(&["takeover_after"]);
    wait_until_saved(&fixture, FILE, "none");
    let before = fixture.read(FILE);
    drop(crane);
    let trial = Service::start(
        fixture.command("endpoint crane.toml").env("RUNTIME_DIRECTORY", fixture.path("")),
    );
    expect_named(&south, None);
    fixture.run(&command("take", &south));
    eventually("its term is saved", || fixture.read(FILE) != before);
    drop((trial, south));
    expect_waiting(&fixture.start("endpoint crane.toml"));
}

/// With no `state_directory` in the file, they also have different places on the disk.
#[test]
fn a_service_does_not_undo_a_release_that_a_trial_by_hand_has_confirmed() {
    let Some(()) = in_own_network() else { return };
    for takes in [true, false] {
        let (fixture, [crane, mut north, south]) =
            start_guides(&["state_directory", "takeover_after"]);
        drop((crane, south));
        let own = ["RUNTIME_DIRECTORY", "STATE_DIRECTORY"].map(|it| (it, fixture.path("")));
        let trial = Service::start(fixture.command("endpoint crane.toml").envs(own));
        expect_named(&north, None);
        if takes {
            ["take", "release"]
                .into_iter()
                .for_each(|verb| _ = fixture.run(&command(verb, &north)));
        } else {
            // The release of a crane that waits stops it in the same term. Only a console that may have had it gives one.
            drop(north);
            crate::api::pause(&trial);
            north = fixture.start("endpoint north.toml");
            fixture.refuses(&command("release", &north), &["not confirmed"]);
            trial.signal(Signal::CONT);
            wait_until_saved(&fixture, "controller-17", "released");
        }
        drop((trial, north));
        let [crane, _north] =
            ["crane", "north"].map(|it| fixture.start(&format!("endpoint {it}.toml")));
        assert_eq!(next_named(&crane), None, "the release is undone");
    }
}

/// In the same boot the trace has the release, and after a boot the directory beside the file.
#[test]
fn a_release_of_a_crane_with_no_list_holds_for_each_run_of_its_file_until_a_take() {
    let Some(()) = in_own_network() else { return };
    let fixture = guides_files();
    fixture.write("crane.toml", &with_only_north(&fixture));
    let start = |home: Option<&str>| {
        let own = home.map(|it| ("STATE_DIRECTORY", fixture.path(it)));
        let crane = Service::start(fixture.command("endpoint crane.toml").envs(own));
        (crane, fixture.start("endpoint north.toml"))
    };
    for (released_in, boots, next) in
        [(None, true, Some("service")), (Some("service"), false, None)]
    {
        let (crane, north) = start(released_in);
        ["take", "release"].into_iter().for_each(|verb| _ = fixture.run(&command(verb, &north)));
        drop((crane, north));
        if boots {
            fixture.boot();
        }
        let (crane, north) = start(next);
        expect_named(&north, None);
        fixture.run(&command("take", &north));
        drop((crane, north));
        let (_crane, north) = start(next);
        assert_eq!(next_named(&north).as_deref(), Some("north"));
    }
}

#[test]
fn removing_the_list_and_giving_it_again_moves_no_crane() {
    let Some(()) = in_own_network() else { return };
    for restarts in [false, true] {
        let (fixture, [mut crane, north, south]) = start_guides(&["takeover_after"]);
        let (listed, unlisted) = (fixture.read("crane.toml"), with_only_north(&fixture));
        fixture.run(&command("take", &south));
        expect_named(&north, Some("south"));
        // The crane's state directory changes too.
        fixture.write("crane.toml", &unlisted);
        crane.reload().unwrap();
        assert_eq!(next_named(&north), None);
        fixture.run(&command("take", &north));

        fixture.write("crane.toml", &listed);
        if restarts {
            drop(crane);
            crane = fixture.start("endpoint crane.toml");
        } else {
            crane.reload().unwrap();
        }
        // With no list it has kept no copy in memory.
        assert_eq!(next_named(&crane).as_deref(), (!restarts).then_some("north"));
    }
}

#[test]
fn a_crane_that_restarts_with_no_list_does_not_obey_the_console_that_had_lost_it() {
    let Some(()) = in_own_network() else { return };
    let (fixture, [crane, north, south]) = start_guides(&["takeover_after"]);
    north.signal(Signal::STOP);
    fixture.run(&command("take", &south));
    drop(crane);
    fixture.write("crane.toml", &with_only_north(&fixture));
    fixture.edit("crane.toml", "id = 17", "id = 17\nstate_directory = 'state'");
    let crane = fixture.start("endpoint crane.toml");
    north.signal(Signal::CONT);
    assert_eq!(next_named(&crane), None);
}

#[test]
fn a_controller_that_was_removed_does_not_get_the_crane_when_it_is_listed_again() {
    let Some(()) = in_own_network() else { return };
    let (fixture, [crane, _north, south]) = start_guides(&["takeover_after"]);
    let listed = fixture.read("crane.toml");
    fixture.run(&command("take", &south));
    fixture.edit("crane.toml", "{ name = 'south'", "#");
    crane.reload().unwrap();
    wait_until_saved(&fixture, FILE, "released");
    drop(crane);
    fixture.write("crane.toml", &listed);
    assert_eq!(next_named(&fixture.start("endpoint crane.toml")), None);
}

#[test]
fn a_controller_that_gets_a_new_key_keeps_the_crane() {
    let Some(()) = in_own_network() else { return };
    let (fixture, services) = start_guides(&["takeover_after"]);
    fs::remove_file(fixture.path("north.key")).unwrap();
    let (old, new) = (fixture.read("north.public"), fixture.run("keygen north.key"));
    for (name, service) in ["crane", "north", "south"].into_iter().zip(&services) {
        fixture.edit(&format!("{name}.toml"), old.trim(), new.trim());
        service.reload().unwrap();
    }
    assert_eq!(next_named(&services[0]).as_deref(), Some("north"));
}

#[test]
fn a_lower_generation_does_not_get_a_crane_that_restarts_with_or_without_a_list() {
    let Some(()) = in_own_network() else { return };
    for is_listed in [true, false] {
        let (fixture, [mut crane, north, _south]) =
            start_guides(&["state_directory", "takeover_after"]);
        if !is_listed {
            drop(crane);
            fs::remove_dir_all(fixture.path("crane.state")).unwrap();
            fixture.boot();
            fixture.write("crane.toml", &with_only_north(&fixture));
            crane = fixture.start("endpoint crane.toml");
        }
        drop(north);
        fixture.write(
            "new.toml",
            &fixture.read("north.toml").replace("id = 17", "id = 17\ngeneration = 9"),
        );
        let new = fixture.start("endpoint new.toml");
        wait_until_saved(&fixture, "crane.state/controller-17", ":9:");
        drop((crane, new));
        let _crane = fixture.start("endpoint crane.toml");
        let old = fixture.start("endpoint north.toml");
        let first = old.wait_for(|it| matches!(it, Event::Alarm { .. } | Event::NewEpoch { .. }));
        assert!(matches!(first, Event::Alarm { alarm: Fault::PeerTaken, .. }), "{first:?}");
    }
}

#[test]
fn a_stream_that_starts_later_is_told_the_controller_and_the_others_lose_nothing() {
    let Some(()) = rerun_in_namespaces() else { return };
    let fixture = guides_files();
    for (file, list) in [("crane", "receive"), ("north", "send")] {
        let streams = format!("{list} = [{{ name = 'hoist', deadline = '30s' }}, ");
        fixture.edit(&format!("{file}.toml"), &format!("{list} = ["), &streams);
    }
    fixture.edit("crane.toml", "takeover_after", "#");
    let [crane, north, _south] = ["crane", "north", "south"]
        .map(|it| Endpoint::open(fixture.path(&format!("{it}.toml"))).unwrap());
    let (centre, hoist) =
        (crane.peer("centre").unwrap(), north.peer("crane-17").unwrap().sender("hoist").unwrap());
    let mut unread = centre.receiver("hoist").unwrap();
    north.peer("crane-17").unwrap().take().unwrap();
    hoist.wait_for_epoch(TIMEOUT).unwrap();
    hoist.send(b"up").unwrap();
    eventually("it has arrived", || centre.stream("hoist").unwrap().stats().unwrap().received == 1);

    centre.add_stream(StreamBuilder::receive("slew")).unwrap();
    let told = centre.receiver("slew").unwrap().recv_timeout(TIMEOUT).unwrap();
    assert!(
        matches!(&told, Told::Controller { console: Some(name), .. } if name == "north"),
        "{told:?}"
    );
    let mut events = std::iter::repeat_with(|| unread.recv_timeout(TIMEOUT).unwrap());
    let outcome = events.find(|it| matches!(it, Told::Message(_) | Told::Lost(_)));
    assert!(matches!(outcome, Some(Told::Message(_))), "{outcome:?}");
}

/// The crane is paused, so the old connection takes a while to close.
#[test]
fn a_crane_that_a_reload_is_restarting_is_still_listed_and_released() {
    let Some(()) = in_own_network() else { return };
    let (fixture, [crane, north, _south]) = start_guides(&["takeover_after"]);
    north.wait_for(|it| matches!(it, Event::NewEpoch { .. }));
    let target =
        Target::local().unwrap().into_iter().find(|it| it.pid() == Some(north.pid())).unwrap();
    fixture.edit("north.toml", "id = 17", "id = 17\nkeep_alive = '200ms'");
    crane.signal(Signal::STOP);
    thread::scope(|scope| {
        let watcher = scope.spawn(|| {
            let until = Instant::now() + Duration::from_secs(1);
            while Instant::now() < until {
                assert_eq!(target.cranes().unwrap().names, [("crane-17".to_owned(), true)]);
            }
        });
        north.reload().unwrap();
        watcher.join().unwrap();
    });
    crane.signal(Signal::CONT);
    fixture.edit("north.toml", "200ms", "210ms");
    north.signal(Signal::HUP);
    // It fails only if the reload has interrupted it, and is then repeated until it arrives.
    let said = fixture.command(&format!("release --all --pid {}", north.pid())).output().unwrap();
    assert!(
        said.status.success()
            || String::from_utf8_lossy(&said.stderr).contains("has not confirmed"),
        "{said:?}"
    );
    expect_named(&crane, None);
}

/// It would keep the controller that it read at its start, and obey that one when the first process had gone.
#[test]
fn a_second_process_does_not_start_with_the_file_or_the_key_and_id_of_a_crane_that_runs() {
    let Some(()) = in_own_network() else { return };
    let (fixture, [crane, _north, _south]) = start_guides(&["takeover_after"]);
    fixture.write("twin.toml", &fixture.read("crane.toml").replace(":7320", ":7321"));
    let mut twin = Program(fixture.command("endpoint twin.toml").spawn().unwrap());
    eventually("it gives up", || twin.has_ended());
    fixture.refuses("endpoint twin.toml", &["state_directory", "another process"]);
    fixture.edit("twin.toml", "\"state\"", "'twin'");
    let mut twin = Program(fixture.command("endpoint twin.toml").spawn().unwrap());
    eventually("it gives up with a disk of its own too", || twin.has_ended());
    fixture.refuses("endpoint twin.toml", &["the same key and id"]);
    drop(crane);
    fixture.start("endpoint twin.toml");
}

#[test]
fn a_console_that_restarts_does_not_serve_a_crane_that_a_higher_generation_has_replaced() {
    let Some(()) = in_own_network() else { return };
    let (fixture, [crane, north, _south]) = start_guides(&["takeover_after"]);
    drop(crane);
    let new = fixture.read("crane.toml").replace("id = 17", "id = 17\ngeneration = 9");
    fixture.write("new.toml", &new);
    let new = fixture.start("endpoint new.toml");
    wait_until_saved(&fixture, "north.state/generation-17", ":9:");
    drop((new, north));
    let _old = fixture.start("endpoint crane.toml");
    let north = fixture.start("endpoint north.toml");
    north.wait_for(|event| {
        assert!(!matches!(event, Event::NewEpoch { .. }));
        matches!(event, Event::Obstacle(it) if it.fault == Fault::OldGeneration)
    });
}

/// The take's last packet may still be on its way.
#[test]
fn a_take_whose_console_reloads_or_dies_is_not_said_to_have_failed_while_it_could_still_act() {
    let Some(()) = in_own_network() else { return };
    for signal in [Signal::HUP, Signal::KILL] {
        let (fixture, [crane, _north, south]) = start_guides(&["takeover_after"]);
        fixture.edit("south.toml", "id = 17", "id = 17\nkeep_alive = '200ms'");
        let target =
            Target::local().unwrap().into_iter().find(|it| it.pid() == Some(south.pid())).unwrap();
        // With no crane a take lasts for a second.
        drop(crane);
        let (began, listed) = (Instant::now(), target.cranes().unwrap());
        thread::scope(|scope| {
            scope.spawn(|| {
                let outcome = target.set_in_control(&listed, &["crane-17"], true);
                assert!(outcome.is_err() || outcome.unwrap()[0].is_some());
                assert!(began.elapsed() >= Duration::from_secs(1), "{signal:?}");
            });
            thread::sleep(Duration::from_millis(100));
            south.signal(signal);
        });
    }
}

/// The crane is out of reach on another port, and its twin has a disk and a memory of its own, as on another host.
#[test]
fn a_crane_that_another_host_has_stood_in_for_does_not_obey_its_old_controller() {
    let Some(()) = in_own_network() else { return };
    let (fixture, [crane, north, south]) = start_guides(&["takeover_after"]);
    let usual = fixture.read("crane.toml");
    fixture.write("twin.toml", &usual.replace("\"state\"", "'twin'"));
    fixture.edit("crane.toml", ":7320", ":7321");
    crane.reload().unwrap();
    let script =
        "mount --bind . /run; cd /run; mount -t tmpfs none /dev/shm; exec $0 endpoint twin.toml";
    let mut twin = std::process::Command::new("unshare");
    twin.args(["--mount", "sh", "-ec", script, env!("CARGO_BIN_EXE_hawser")]);
    let twin = Service::start(twin.current_dir(fixture.path("")));
    expect_named(&south, None);
    fixture.run(&command("take", &south));
    expect_named(&north, Some("south"));
    drop(twin);
    fixture.write("crane.toml", &usual);
    crane.reload().unwrap();
    expect_waiting(&crane);
}

#[test]
fn a_crane_that_restarts_with_a_new_key_keeps_its_controller_and_the_old_key_brings_back_no_other()
{
    let Some(()) = in_own_network() else { return };
    let (fixture, mut services) = start_guides(&["takeover_after"]);
    let first = (fixture.read("crane.key"), fixture.read("crane.public"));
    let second = random_key();
    let second = (second.reveal().to_string(), second.public().to_string());
    for (old, new, taker, name) in [(&first, &second, 2, "south"), (&second, &first, 1, "north")] {
        fixture.run(&command("take", &services[taker]));
        drop(services);
        fixture.write("crane.key", &new.0);
        for file in ["north.toml", "south.toml"] {
            fixture.edit(file, old.1.trim(), new.1.trim());
        }
        fs::remove_dir_all(fixture.path("state")).unwrap();
        services =
            ["crane", "north", "south"].map(|it| fixture.start(&format!("endpoint {it}.toml")));
        services.iter().for_each(|it| assert_eq!(next_named(it).as_deref(), Some(name)));
    }
}
