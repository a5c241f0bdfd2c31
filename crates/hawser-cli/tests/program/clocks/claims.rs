//! A missing or false claim about the clocks is named, by `check`, at the start, and while running.

use std::sync::mpsc;
use std::thread;
use std::time::{Duration, Instant};

use hawser_daemon::diagnosis::Fault;
use hawser_daemon::log::Event;
use hawser_daemon::monitor::{self, PeerStatus};
use hawser_testkit::{Standstills, TIMEOUT, eventually};

use crate::fixture::{Fixture, Service};
use crate::namespace::{is_permitted, shell};
use crate::proxy::{Direction, Proxy};
use crate::quickstart::{PATHS, Quickstart, RECEIVER};
use crate::standstills;

const ENDS: [&str; 2] = ["sender.toml", "receiver.toml"];

fn warnings(fixture: &Fixture, file: &str) -> String {
    let output = fixture.command(&format!("check {file}")).output().unwrap();
    assert!(output.status.success());
    String::from_utf8(output.stderr).unwrap()
}

fn remove_same_host(fixture: &Fixture, file: &str) {
    fixture.write(file, &fixture.read(file).replace("same_host = true", ""));
}

fn receiver_status(quickstart: &Quickstart) -> PeerStatus {
    match quickstart.target(RECEIVER).status(1).unwrap().service {
        monitor::Service::Endpoint(mut endpoint) => endpoint.peers.remove(0),
        relay => panic!("{relay:?}"),
    }
}

#[test]
fn a_file_that_would_not_survive_a_long_cut_draws_a_warning_that_says_what_to_add() {
    let quickstart = Quickstart::new();
    let (fixture, words) = (&quickstart.fixture, ["long cut", "`min_delay`", "`clock_error`"]);
    for file in ENDS {
        remove_same_host(fixture, file);
        let bare = fixture.read(file);
        fixture.start(&format!("endpoint {file}")).wait_for_stderr(&words);
        // The first of them is the fibre's, which is of no use once the fibre is cut.
        for stated in 0..=3 {
            fixture.write(file, &bare.replacen("#min_delay", "min_delay", stated));
            let warnings = warnings(fixture, file);
            assert_eq!(words.iter().all(|it| warnings.contains(it)), stated < 2, "{warnings}");
        }
        fixture.write(file, &bare.replace("id = 1", "id = 1\nclock_error = '1ms'"));
        assert_eq!(warnings(fixture, file), "");
    }
}

#[test]
fn a_tunnel_over_several_paths_is_written_only_with_a_claim() {
    let init = "init --tunnel --centre 127.0.0.1 --centre 127.0.0.2";
    let fixture = Fixture::new();
    fixture.refuses(init, &["long cut", "--min-delay", "--clock-error"]);
    fixture.refuses(&format!("{init} --min-delay 6ms"), &["one for each --centre"]);
    assert!(!fixture.path("keys").exists());
    for (claim, lines) in [
        ("--min-delay 6ms --min-delay 22ms", &["min_delay = \"6ms\"", "min_delay = \"22ms\""][..]),
        ("--clock-error 100us", &["clock_error = \"100us\""]),
    ] {
        let fixture = Fixture::new();
        fixture.run(&format!("{init} {claim}"));
        for file in ["centre.toml", "crane.toml"] {
            let text = fixture.read(file);
            let is_claim = |it: &&str| it.starts_with("min_delay") || it.starts_with("clock_error");
            assert_eq!(Vec::from_iter(text.lines().filter(is_claim)), lines);
            assert!(!warnings(&fixture, file).contains("long cut"));
        }
    }
}

#[test]
fn a_fleet_that_has_only_a_tunnel_is_written_only_with_a_claim() {
    let inventory = |claim: &str| {
        let pool = |n: u8| {
            let relays = format!("[{{ numbers = '1', address = '10.{n}.0.{{n}}:7300' }}]");
            format!("[[pool]]\nname = 'p{n}'\nrate = '45Mbit/s'\nrelays = {relays}\n{claim}\n")
        };
        let rest = "[tunnel]\ncentre_address = '10.88.255.254/16'\n[centre.north.hosts]\na = '1'";
        format!("tokens_expire = '2100-01-01'\n{}{}{rest}", pool(1), pool(2))
    };
    let (fixture, fleet) = (Fixture::new(), "fleet inventory.toml --out fleet");
    fixture.write("inventory.toml", &inventory(""));
    fixture.refuses(fleet, &["pool.min_delay", "long cut"]);
    fixture.write("inventory.toml", &inventory("min_delay = '5ms'"));
    fixture.run(fleet);
}

#[test]
fn moving_an_address_off_the_machine_draws_a_warning() {
    let Quickstart { fixture, .. } = Quickstart::new();
    assert_eq!(warnings(&fixture, "sender.toml"), "");
    fixture.edit("sender.toml", "relays = [\"127.0.0.1", "relays = [\"192.0.2.1");
    let warnings = warnings(&fixture, "sender.toml");
    assert!(["same_host", "remove", "`min_delay`"].iter().all(|it| warnings.contains(it)));
}

#[test]
fn same_host_is_found_false_on_another_machine_even_if_the_clocks_agree() {
    let quickstart = Quickstart::new();
    quickstart.fixture.write("boot_id", "8d3a1c52-6f0e-4b7a-9c41-2e5d7b90a6f3\n");
    let elsewhere = |command: &str| {
        let mount = "mount --bind boot_id /proc/sys/kernel/random/boot_id";
        let mut shell = shell(&format!("exec unshare -rm sh -c '{mount} && exec {command}'"));
        shell.current_dir(quickstart.fixture.path(""));
        shell
    };
    if !is_permitted(elsewhere("true")) {
        return;
    }
    let (_relays, receiver) = (quickstart.start_relays(), quickstart.start_end("receiver"));
    let program = env!("CARGO_BIN_EXE_hawser");
    let _sender = Service::start(&mut elsewhere(&format!("{program} endpoint sender.toml")));
    let alarm = receiver.wait_for(|event| matches!(event, Event::Alarm { .. }));
    assert!(matches!(&alarm, Event::Alarm { message, .. } if message.contains("same_host")));
    eventually("the bound rests on the samples alone", || {
        receiver_status(&quickstart).clock_uncertainty_ms > Some(0.0)
    });
}

/// Puts the port's delays between the receiver and its relays. They and the deadline are five times
/// as long as in the port, so that a busy machine makes no difference.
fn add_the_ports_delays(quickstart: &Quickstart) -> Vec<Proxy> {
    for file in ENDS {
        quickstart.fixture.edit(file, "\"60ms\"", "\"300ms\"");
    }
    let add = |(path, ms): (&str, u64)| {
        let proxy = Proxy::insert(quickstart, "receiver", path);
        delay(&proxy, Duration::from_millis(5 * ms));
        proxy
    };
    PATHS.into_iter().zip([8, 25, 40]).map(add).collect()
}

/// Makes a proxy hold every datagram for this long, in both directions.
fn delay(proxy: &Proxy, delay: Duration) {
    let [to_relay, to_end] = [Direction::ToRelay, Direction::ToEnd].map(|it| proxy.injector(it));
    let (queue, held) = mpsc::channel();
    proxy.filter(move |way, bytes| {
        queue.send((Instant::now() + delay, way, bytes.to_vec())).is_err()
    });
    thread::spawn(move || {
        while let Ok((due, way, bytes)) = held.recv_timeout(TIMEOUT) {
            thread::sleep(due.saturating_duration_since(Instant::now()));
            if way == Direction::ToRelay { to_relay(&bytes) } else { to_end(&bytes) }
        }
    });
}

#[test]
fn inits_files_have_an_exact_clock_bound_across_slow_paths() {
    let quickstart = Quickstart::new();
    let _proxies = add_the_ports_delays(&quickstart);
    let stalls = Standstills::from_now();
    let _services = quickstart.start();
    eventually("the bound is exact", || {
        let peer = receiver_status(&quickstart);
        let stream = &peer.streams[0];
        assert!(!stream.troubles.contains(&Fault::ClockClaim));
        // A stall is a true outage, which is remembered for a minute.
        let is_of_a_stall =
            stream.troubles == [Fault::DeadlineMissed] && standstills::explain(&stalls, stream);
        peer.clock_uncertainty_ms == Some(0.0) && (stream.troubles.is_empty() || is_of_a_stall)
    });
}

#[test]
fn a_receiver_says_before_any_cut_that_its_clocks_would_make_a_path_useless() {
    let quickstart = Quickstart::new();
    let _proxies = add_the_ports_delays(&quickstart);
    ENDS.iter().for_each(|file| remove_same_host(&quickstart.fixture, file));
    let (_relays, [_sender, receiver]) = (quickstart.start_relays(), quickstart.start_ends());
    receiver.wait_for(|event| {
        matches!(event, Event::Obstacle(it) if it.fault == Fault::ClockUncertain
            && it.paths == ["microwave"]
            && it.message.contains("`min_delay`"))
    });
}
