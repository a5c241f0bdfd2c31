//! Who has the guide's crane after a restart, a boot, a disk that fails, or a reload that edits its consoles.

use std::fs;
use std::thread;
use std::time::{Duration, Instant};

use hawser::{Endpoint, Event as Told, PathBuilder, PeerBuilder, PrivateKey, StreamBuilder};
use hawser_daemon::diagnosis::Fault;
use hawser_daemon::log::Event;
use hawser_daemon::monitor::Target;
use hawser_testkit::{TIMEOUT, eventually};
use rustix::process::Signal;

use crate::fixture::{Fixture, Program, Service};
use crate::handover::{expect_named, guides_files, next_named, start_guides};
use crate::namespace::{in_own_network, rerun_in_namespaces, run, shell};

pub const FILE: &str = "state/controller-17";

pub fn command(verb: &str, console: &Service) -> String {
    format!("{verb} crane-17 --pid {}", console.pid())
}

/// The message of the next such alarm.
fn next_alarm(service: &Service, wanted: Fault) -> String {
    match service.wait_for(|it| matches!(it, Event::Alarm { alarm, .. } if *alarm == wanted)) {
        Event::Alarm { message, .. } => message,
        _ => unreachable!(),
    }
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
fn a_crane_saves_its_controller_beside_its_file_by_default() {
    let Some(()) = in_own_network() else { return };
    let (fixture, _services) = start_guides(&["state_directory", "takeover_after"]);
    wait_until_saved(&fixture, "crane.state/controller-17", &fixture.read("north.public"));
}

#[test]
fn a_crane_with_several_consoles_and_nowhere_to_save_does_not_start() {
    let Some(()) = in_own_network() else { return };
    let fixture = guides_files();
    fixture.write("state", "this is no directory");
    fixture.refuses("endpoint crane.toml", &["state_directory", "cannot write in"]);

    let [crane, north, south] = [1, 2, 3].map(|byte| PrivateKey::from_bytes([byte; 32]));
    let peer = PeerBuilder::for_consoles("centre", 17, &crane)
        .console(0, "north", north.public())
        .console(1, "south", south.public())
        .path(PathBuilder::listen("fibre", "127.0.0.1:7320"));
    let error = Endpoint::new().unwrap().add_peer(peer).unwrap_err().to_string();
    assert!(error.contains("state_directory: missing"), "{error}");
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
        "$H /dev/stdin <bare.toml",
        "cat bare.toml | $H /dev/stdin",
        "$H /dev/fd/3 3<bare.toml",
        "mkfifo fifo.toml; cat bare.toml >fifo.toml & $H fifo.toml",
    ] {
        let hawser = format!("timeout 30 {} endpoint", env!("CARGO_BIN_EXE_hawser"));
        let output = shell(script).env("H", hawser).current_dir(fixture.path("")).output().unwrap();
        let errors = String::from_utf8_lossy(&output.stderr);
        assert!(errors.contains("state_directory: missing"), "{script}: {errors}");
    }

    let file = fs::File::open(fixture.path("crane.toml")).unwrap();
    let _crane = Service::start(fixture.command("endpoint /dev/stdin").stdin(file));
    assert!(fixture.path("state").is_dir());
}

#[test]
fn a_disk_that_fails_makes_a_take_fail_and_the_crane_keeps_its_controller_through_a_reload() {
    let Some(()) = in_own_network() else { return };
    let (fixture, [crane, _north, south]) = start_guides(&["takeover_after"]);
    wait_until_saved(&fixture, FILE, &fixture.read("north.public"));
    // Not even root can write this.
    eventually("the file is a directory", || {
        fs::remove_file(fixture.path(FILE))
            .and_then(|()| fs::create_dir(fixture.path(FILE)))
            .is_ok()
    });
    eventually("a take says why it fails", || {
        let refusal = fixture.command(&command("take", &south)).output().unwrap();
        assert!(!refusal.status.success());
        String::from_utf8_lossy(&refusal.stderr).contains("cannot save")
    });
    next_alarm(&crane, Fault::StateNotSaved);

    fixture.edit("crane.toml", "id = 17", "id = 17\nkeep_alive = '200ms'");
    crane.reload().unwrap();
    assert_eq!(next_named(&crane).as_deref(), Some("north"));
    fixture.edit("crane.toml", "\"state\"", "'crane.key'");
    assert!(crane.reload().unwrap_err().contains("cannot write in"));

    fs::remove_dir(fixture.path(FILE)).unwrap();
    wait_until_saved(&fixture, FILE, &fixture.read("north.public"));
    fixture.run(&command("take", &south));
    assert_eq!(next_named(&crane).as_deref(), Some("south"));
}

#[test]
fn only_a_file_that_is_provably_current_spares_the_wait_for_a_missing_console() {
    let Some(()) = in_own_network() else { return };
    let (fixture, [crane, north, south]) = start_guides(&["takeover_after"]);
    wait_until_saved(&fixture, FILE, &fixture.read("north.public"));
    let old = fixture.read(FILE);
    drop((crane, south));
    let mut crane = fixture.start("endpoint crane.toml");
    assert_eq!(next_named(&crane).as_deref(), Some("north"));

    for boots in [true, false] {
        drop(crane);
        if boots {
            fixture.boot()
        } else {
            fixture.write(FILE, &old)
        }
        crane = fixture.start("endpoint crane.toml");
        let first =
            crane.wait_for(|it| matches!(it, Event::Alarm { .. } | Event::Controller { .. }));
        assert!(matches!(first, Event::Alarm { alarm: Fault::ControllerUnknown, .. }), "{first:?}");
        let message = next_alarm(&north, Fault::ControllerUnknown);
        assert!(message.contains("south;") && message.contains("hawser take"), "{message}");
        fixture.run(&command("take", &north));
        expect_named(&crane, Some("north"));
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
        // The crane's state directory changes too, and the old one goes on naming south.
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
        assert_eq!(next_named(&crane).as_deref(), Some("north"));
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

#[test]
fn consoles_that_reload_while_the_crane_is_off_still_correct_its_old_disk() {
    let Some(()) = in_own_network() else { return };
    let (fixture, [crane, north, south]) = start_guides(&["takeover_after"]);
    wait_until_saved(&fixture, FILE, &fixture.read("north.public"));
    let old = fixture.read(FILE);
    fixture.run(&command("take", &south));
    drop(crane);
    for (file, console) in [("north.toml", &north), ("south.toml", &south)] {
        fixture.edit(file, "id = 17", "id = 17\nkeep_alive = '200ms'");
        console.reload().unwrap();
    }
    fixture.write(FILE, &old);
    fixture.boot();
    assert_eq!(next_named(&fixture.start("endpoint crane.toml")).as_deref(), Some("south"));
}

/// It would keep the controller that it read at its start, and obey that one when the first process had gone.
#[test]
fn a_second_process_does_not_start_with_the_file_of_a_crane_that_runs() {
    let Some(()) = in_own_network() else { return };
    let (fixture, [crane, _north, _south]) = start_guides(&["takeover_after"]);
    fixture.write("twin.toml", &fixture.read("crane.toml").replace(":7320", ":7321"));
    let mut twin = Program(fixture.command("endpoint twin.toml").spawn().unwrap());
    eventually("it gives up", || twin.has_ended());
    fixture.refuses("endpoint twin.toml", &["state_directory", "another process"]);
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

/// The crane may have the take on its way to a slow disk.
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

/// The crane is out of reach on another port, and its twin has a disk of its own.
#[test]
fn a_crane_that_another_process_has_stood_in_for_does_not_obey_its_old_controller() {
    let Some(()) = in_own_network() else { return };
    let (fixture, [crane, north, south]) = start_guides(&["takeover_after"]);
    let usual = fixture.read("crane.toml");
    fixture.write("twin.toml", &usual.replace("\"state\"", "'twin'"));
    fixture.edit("crane.toml", ":7320", ":7321");
    crane.reload().unwrap();
    let twin = fixture.start("endpoint twin.toml");
    expect_named(&twin, Some("north"));
    fixture.run(&command("take", &south));
    expect_named(&north, Some("south"));
    drop(twin);
    fixture.write("crane.toml", &usual);
    crane.reload().unwrap();
    expect_named(&crane, Some("south"));
    // North is told of this release next, so it has not had the crane meanwhile.
    fixture.run(&command("release", &south));
    assert_eq!(next_named(&north), None);
}

#[test]
fn consoles_that_are_killed_after_a_command_still_correct_an_old_disk() {
    let Some(()) = in_own_network() else { return };
    for (verb, giver, controller) in [("take", 2, Some("south")), ("release", 1, None)] {
        let (fixture, services) = start_guides(&["takeover_after"]);
        wait_until_saved(&fixture, FILE, &fixture.read("north.public"));
        let old = fixture.read(FILE);
        fixture.run(&command(verb, &services[giver]));
        services.iter().for_each(|it| it.signal(Signal::KILL));
        drop(services);
        fixture.write(FILE, &old);
        fixture.boot();
        let [crane, _north, _south] =
            ["crane", "north", "south"].map(|it| fixture.start(&format!("endpoint {it}.toml")));
        assert_eq!(next_named(&crane).as_deref(), controller);
    }
}

#[test]
fn a_command_is_not_confirmed_until_its_console_has_saved_the_term() {
    let Some(()) = in_own_network() else { return };
    let (fixture, [crane, _north, south]) = start_guides(&["takeover_after"]);
    wait_until_saved(&fixture, "south.state/terms", "standby");
    let obstacle = fixture.path("south.state/terms.new");
    eventually("no write can succeed", || fs::create_dir(&obstacle).is_ok());
    fixture.refuses(&command("take", &south), &["this console cannot save"]);
    expect_named(&crane, Some("south"));
    fs::remove_dir(obstacle).unwrap();
    fixture.run(&command("take", &south));
    assert!(fixture.read("south.state/terms").contains("control"));
}

/// A new crane gets the id of one that south had taken. With the old disk it is that crane, with a new key.
#[test]
fn a_saved_term_gives_a_standby_no_crane_with_another_key() {
    let Some(()) = in_own_network() else { return };
    for (keeps_disk, controller) in [(false, None), (true, Some("south"))] {
        let (fixture, services) = start_guides(&["takeover_after"]);
        fixture.run(&command("take", &services[2]));
        drop(services);
        let (old, new) = (fixture.read("crane.public"), PrivateKey::from_bytes([9; 32]));
        fixture.write("crane.key", &new.reveal());
        for file in ["north.toml", "south.toml"] {
            fixture.edit(file, old.trim(), &new.public().to_string());
        }
        if !keeps_disk {
            fs::remove_file(fixture.path(FILE)).unwrap();
        }
        fixture.boot();
        let [crane, _north, _south] =
            ["crane", "north", "south"].map(|it| fixture.start(&format!("endpoint {it}.toml")));
        assert_eq!(next_named(&crane).as_deref(), controller);
    }
}
