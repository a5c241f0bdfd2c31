//! The forwarding end uses no port again while a reply may come to it, whatever has become of its files.

use std::collections::HashSet;
use std::fs;
use std::hash::Hash;
use std::net::{SocketAddr, UdpSocket};
use std::os::unix::fs::MetadataExt;
use std::process::Command;

use hawser_daemon::log::Event;
use hawser_testkit::eventually;

use super::{SERVER, ask, client, prepare, receive, socket};
use crate::fixture::{Program, Service};
use crate::namespace::{is_permitted, rerun_in_namespaces, run, shell};
use crate::quickstart::{Quickstart, RECEIVER};
use crate::watch::endpoint_status;

/// The folder that stands for the host's memory.
const MEMORY: &str = "run";

fn start_forwarder(quickstart: &Quickstart, command: &mut Command) -> Service {
    Service::start(command.env("RUNTIME_DIRECTORY", quickstart.fixture.path(MEMORY)))
}

fn forwarder(quickstart: &Quickstart) -> Service {
    start_forwarder(quickstart, &mut quickstart.fixture.command("endpoint receiver.toml"))
}

fn boot(quickstart: &Quickstart) {
    fs::remove_dir_all(quickstart.fixture.path(MEMORY)).ok();
    fs::create_dir(quickstart.fixture.path(MEMORY)).unwrap();
}

fn lose_all_files(quickstart: &Quickstart) {
    boot(quickstart);
    fs::remove_dir_all(quickstart.fixture.path("receiver.state")).ok();
    fs::remove_file("/dev/shm/hawser-ports").ok();
}

fn server_at(quickstart: &Quickstart, host: &str) -> UdpSocket {
    let usual = quickstart.address(SERVER);
    let address = SocketAddr::new(host.parse().unwrap(), usual.port());
    quickstart.fixture.edit("receiver.toml", &usual.to_string(), &address.to_string());
    socket(address)
}

/// With ports chosen at random, about 14 of these flows would have the port of one that was open at a crash.
fn expect_new_ports_in_each_life(before_each: impl Fn(&Quickstart)) {
    expect_new_in_each_life("127.0.0.1", |flow| flow.port(), before_each);
}

fn expect_new_in_each_life<T: Eq + Hash>(
    host: &str,
    part: fn(SocketAddr) -> T,
    before_each: impl Fn(&Quickstart),
) {
    let quickstart = prepare();
    let server = server_at(&quickstart, host);
    let _running = (quickstart.start_relays(), quickstart.start_end("sender"));
    let mut flows = HashSet::new();
    for life in 0..5 {
        before_each(&quickstart);
        let _forwarder = forwarder(&quickstart);
        for (index, client) in
            Vec::from_iter((0..200).map(|_| client(&quickstart, 1))).iter().enumerate()
        {
            let flow = ask(client, &server, format!("{life} {index}").as_bytes());
            assert!(flows.insert(part(flow)), "{flow} is used again");
        }
    }
}

#[test]
fn a_forwarder_uses_none_of_its_old_ports_after_a_boot() {
    expect_new_ports_in_each_life(boot);
}

/// As in a new container with no volume.
#[test]
fn a_forwarder_that_has_lost_all_its_files_uses_none_of_its_old_addresses_on_loopback() {
    let Some(()) = rerun_in_namespaces() else { return };
    run("mount -t tmpfs none /dev/shm");
    expect_new_in_each_life("127.0.0.1", |flow| flow, lose_all_files);
}

/// A server on another host sees only one address.
#[test]
fn a_forwarder_that_has_lost_all_its_files_uses_none_of_its_old_ports() {
    let Some(()) = rerun_in_namespaces() else { return };
    run("mount -t tmpfs none /dev/shm");
    run("ip address add 10.9.0.1/32 dev lo");
    (0..2).for_each(|_| expect_new_in_each_life("10.9.0.1", |flow| flow.port(), lose_all_files));
}

#[test]
fn a_first_start_serves_clients_if_the_kernel_hands_out_the_stand_in_ports() {
    let Some(()) = rerun_in_namespaces() else { return };
    run("mount -t tmpfs none /dev/shm");
    run("ip address add 10.9.0.1/32 dev lo");
    let quickstart = prepare();
    run("echo 32768 65535 >/proc/sys/net/ipv4/ip_local_port_range");
    let server = server_at(&quickstart, "10.9.0.1");
    let _running =
        (quickstart.start_relays(), quickstart.start_end("sender"), forwarder(&quickstart));
    let flow = ask(&client(&quickstart, 1), &server, b"request");
    assert!((61_000..65_500).contains(&flow.port()), "{flow}");
}

#[test]
fn a_forwarder_with_no_place_for_a_table_in_memory_uses_none_of_its_old_ports_after_a_crash() {
    expect_new_ports_in_each_life(|_| ());
}

/// A new client's request arrives at the forwarder, and is reported lost there, with an alarm.
fn expect_held_back(quickstart: &Quickstart, forwarder: &Service) {
    let server = socket(quickstart.address(SERVER));
    let (_running, client) =
        ((quickstart.start_relays(), quickstart.start_end("sender")), client(quickstart, 1));
    eventually("a request is dropped", || {
        client.send(b"request").ok();
        assert_eq!(receive(&server), None);
        endpoint_status(&quickstart.target(RECEIVER)).messages.undelivered > 0
    });
    forwarder.wait_for(
        |it| matches!(it, Event::Alarm { alarm, .. } if alarm.name() == "ports_not_saved"),
    );
}

#[test]
fn with_no_state_directory_new_clients_wait_after_a_boot() {
    let quickstart = prepare();
    boot(&quickstart);
    quickstart.fixture.write("receiver.state", "a file is in the way");
    expect_held_back(&quickstart, &forwarder(&quickstart));
}

#[test]
fn no_port_is_used_before_the_disk_has_confirmed_it() {
    if !is_permitted(shell("strace -o /dev/null true")) {
        return;
    }
    let quickstart = prepare();
    boot(&quickstart);
    drop(forwarder(&quickstart));
    boot(&quickstart);
    let mut strace = Command::new("strace");
    strace.args([
        "-Dfo",
        "/dev/null",
        "--seccomp-bpf",
        "-e",
        "trace=fdatasync",
        "-e",
        "inject=fdatasync:error=EIO",
    ]);
    strace
        .args([env!("CARGO_BIN_EXE_hawser"), "endpoint", "receiver.toml"])
        .current_dir(quickstart.fixture.path(""));
    expect_held_back(&quickstart, &start_forwarder(&quickstart, &mut strace));
}

#[test]
fn new_clients_are_served_when_the_memory_for_files_is_full() {
    let Some(()) = rerun_in_namespaces() else { return };
    let quickstart = prepare();
    let (server, memory) = (socket(quickstart.address(SERVER)), quickstart.fixture.path(MEMORY));
    let _running = (quickstart.start_relays(), quickstart.start_end("sender"));
    let in_memory = |script: &str| run(&script.replace("DIR", memory.to_str().unwrap()));
    let fill = || in_memory("cat /dev/zero >DIR/junk || true");
    for is_full_at_the_start in [false, true] {
        in_memory("mkdir -p DIR; mount -t tmpfs -o size=1m none DIR");
        is_full_at_the_start.then(fill);
        let forwarder = forwarder(&quickstart);
        fill();
        for index in 0..20 {
            ask(&client(&quickstart, 1), &server, &[index, is_full_at_the_start.into()]);
        }
        drop(forwarder);
        in_memory("umount DIR");
    }
}

/// Whoever opens a file with a lease waits 45 s for its holder, which is longer than the test does.
#[test]
fn a_lease_on_the_table_holds_nothing_up() {
    const HOLDER: &str = "
import fcntl, os, signal, sys
signal.signal(signal.SIGIO, signal.SIG_IGN)
fcntl.fcntl(os.open(sys.argv[1], os.O_RDONLY | os.O_CREAT, 0o666), fcntl.F_SETLEASE, fcntl.F_RDLCK)
open('held', 'w')
signal.pause()";
    let quickstart = prepare();
    boot(&quickstart);
    let (fixture, server) = (&quickstart.fixture, socket(quickstart.address(SERVER)));
    let network = fs::metadata("/proc/thread-self/ns/net").unwrap().ino();
    let table = format!("{MEMORY}/hawser-ports-{}-{network}", rustix::process::geteuid().as_raw());
    let holder =
        Command::new("python3").args(["-c", HOLDER, &table]).current_dir(fixture.path("")).spawn();
    let mut holder = Program(holder.unwrap());
    // A file system that has no leases cannot be attacked so.
    eventually("it has the lease", || fixture.path("held").exists() || holder.has_ended());
    let _running =
        (quickstart.start_relays(), quickstart.start_end("sender"), forwarder(&quickstart));
    ask(&client(&quickstart, 1), &server, b"request");
}
