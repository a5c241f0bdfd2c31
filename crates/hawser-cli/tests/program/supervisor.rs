//! What systemd is told, through a real notification socket, and what its unit allows.

use std::collections::BTreeSet;
use std::fs;
use std::io::Write;
use std::os::fd::OwnedFd;
use std::os::linux::net::SocketAddrExt;
use std::os::unix::net::{SocketAddr, UnixDatagram, UnixStream};
use std::process::Command;
use std::time::{Duration, Instant};

use hawser_testkit::{TIMEOUT, eventually, reserve_address};
use nix::sys::ptrace;
use nix::sys::wait::{WaitPidFlag, WaitStatus, waitpid};
use nix::unistd::Pid;
use rustix::process::Signal;

use crate::fixture::{Program, Service};
use crate::namespace::{is_permitted, run, shell};
use crate::test_network::{COMMANDS, TestNetwork};

const UNIT: &str = include_str!("../../../../packaging/hawser.service.in");
const WATCHDOG: Duration = Duration::from_millis(100);

/// Stands where systemd would.
struct Supervisor {
    socket: UnixDatagram,
    service: Service,
}

/// Each kind of service, its file, and the name of its second worker.
const KINDS: [(&str, &str, &str); 2] =
    [("endpoint", "console.toml", "hawser-1"), ("relay", "a.toml", "relay-1")];

impl Supervisor {
    fn start(kind: &str, file: &str) -> (TestNetwork, Self) {
        Self::start_with(kind, file, WATCHDOG)
    }

    fn start_with(kind: &str, file: &str, watchdog: Duration) -> (TestNetwork, Self) {
        Self::start_in(kind, file, Some(("WATCHDOG_USEC", watchdog.as_micros().to_string())))
    }

    fn start_in(
        kind: &str,
        file: &str,
        environment: Option<(&str, String)>,
    ) -> (TestNetwork, Self) {
        let mut network = TestNetwork { preamble: "threads = 2".into(), ..TestNetwork::new() };
        network.pool.insert("a", "127.0.0.1:9".into());
        network.add_connection(1);
        network.write_ends();
        network.write_relay("a", "127.0.0.1:0", &[0]);
        let address = match &environment {
            Some(("NOTIFY_SOCKET", name)) => SocketAddr::from_abstract_name(&name[1..]),
            _ => SocketAddr::from_pathname(network.fixture.path("notify")),
        };
        let socket = UnixDatagram::bind_addr(&address.unwrap()).unwrap();
        let mut command = network.fixture.command(&format!("{kind} {file}"));
        command.env("NOTIFY_SOCKET", network.fixture.path("notify"));
        command.envs(environment);
        (network, Self { socket, service: Service::start(&mut command) })
    }

    fn next(&self, timeout: Duration) -> Option<String> {
        let (mut bytes, since) = ([0; 1_024], std::time::Instant::now());
        self.socket.set_read_timeout(Some(timeout)).unwrap();
        let len = match self.socket.recv(&mut bytes) {
            Err(error) if error.kind() == std::io::ErrorKind::Interrupted => {
                return self
                    .next(timeout.saturating_sub(since.elapsed()).max(Duration::from_micros(1)));
            }
            read => read.ok()?,
        };
        Some(String::from_utf8(bytes[..len].to_vec()).unwrap())
    }

    /// The next notification that is not for the watchdog.
    fn notification(&self) -> String {
        let mut all = std::iter::from_fn(|| self.next(TIMEOUT)).take(1_000);
        all.find(|text| text != "WATCHDOG=1\n").unwrap()
    }

    fn is_fed(&self) {
        for _ in 0..3 {
            assert_eq!(self.next(TIMEOUT).unwrap(), "WATCHDOG=1\n");
        }
    }

    /// A debugger can stop one thread, where a signal would stop them all.
    fn stop_thread(&self, name: &str) -> Pid {
        let thread = self.thread(name);
        ptrace::seize(thread, ptrace::Options::empty()).unwrap();
        ptrace::interrupt(thread).unwrap();
        waitpid(thread, Some(WaitPidFlag::__WALL)).unwrap();
        thread
    }

    fn thread(&self, name: &str) -> Pid {
        self.find_thread(name).unwrap()
    }

    fn find_thread(&self, name: &str) -> Option<Pid> {
        let threads = fs::read_dir(format!("/proc/{}/task", self.service.pid())).unwrap();
        let mut threads = threads.map(|thread| thread.unwrap().path());
        let named = threads
            .find(|it| fs::read_to_string(it.join("comm")).is_ok_and(|it| it.trim() == name));
        Some(Pid::from_raw(named?.file_name().unwrap().to_str().unwrap().parse().unwrap()))
    }
}

#[test]
fn a_supervisor_may_listen_under_an_abstract_name() {
    for (kind, file, _) in KINDS {
        let name = format!("@hawser-test-notify-{}-{kind}", std::process::id());
        let (_network, systemd) = Supervisor::start_in(kind, file, Some(("NOTIFY_SOCKET", name)));
        assert_eq!(systemd.notification(), "READY=1\nSTATUS=running\n");
    }
}

#[test]
fn systemd_hears_of_readiness_reloads_and_the_stop() {
    for (kind, file, _) in KINDS {
        let (network, mut systemd) = Supervisor::start(kind, file);
        assert_eq!(systemd.notification(), "READY=1\nSTATUS=running\n");

        let good = network.fixture.read(file);
        for (text, status) in [("mistake", "not reloaded"), (&*good, "running\n")] {
            network.fixture.write(file, text);
            systemd.service.signal(Signal::HUP);
            assert!(systemd.notification().starts_with("RELOADING=1\nMONOTONIC_USEC="));
            let outcome = systemd.notification();
            assert!(outcome.starts_with(&format!("READY=1\nSTATUS={status}")), "{outcome}");
        }

        systemd.service.signal(Signal::TERM);
        assert!(systemd.notification().starts_with("STOPPING=1\n"));
        systemd.service.stop(Signal::TERM);
    }
}

/// Sends to it until it has no more room.
fn fill(manager: &UnixDatagram) {
    let send = || {
        let other = UnixDatagram::unbound()?;
        other.set_nonblocking(true)?;
        other.send_to_addr(b"WATCHDOG=1\n", &manager.local_addr()?)
    };
    while send().is_ok() {}
}

#[test]
fn a_stalled_supervisor_holds_up_nothing_and_hears_all_afterwards() {
    for (kind, file, _) in KINDS {
        let (_network, mut systemd) = Supervisor::start(kind, file);
        systemd.notification();
        fill(&systemd.socket);
        // That is more than the watcher waits for an answer.
        let since = Instant::now();
        systemd.service.reload().unwrap();
        eventually("the stall has lasted", || since.elapsed() > Duration::from_secs(4));
        systemd.service.reload().unwrap();
        for start in ["RELOADING=1", "READY=1"].repeat(2) {
            assert!(systemd.notification().starts_with(start));
        }
        systemd.is_fed();
        fill(&systemd.socket);
        systemd.service.stop(Signal::TERM);
    }
}

#[test]
fn a_stalled_reader_of_errors_holds_up_no_reload_and_no_stop() {
    for (kind, file, _) in KINDS {
        let (network, systemd) = Supervisor::start(kind, file);
        drop(systemd);
        let (_journal, mut errors) = UnixStream::pair().unwrap();
        errors.set_nonblocking(true).unwrap();
        while errors.write(b"\n").is_ok() {}
        errors.set_nonblocking(false).unwrap();
        let (fixture, good) = (&network.fixture, network.fixture.read(file));
        let mut command = fixture.command(&format!("{kind} {file}"));
        command.stdout(fs::File::create(fixture.path("log")).unwrap());
        let mut service = Program(command.stderr(OwnedFd::from(errors)).spawn().unwrap());
        let logs = |event: &str| eventually(event, || fixture.read("log").contains(event));
        logs("\"ready\"");
        for (text, event) in [("mistake", "\"reload_failed\""), (&good, "\"reloaded\"")] {
            fixture.write(file, text);
            service.signal(Signal::HUP);
            logs(event);
        }
        service.signal(Signal::TERM);
        service.finish();
    }
}

#[test]
fn the_watchdog_goes_hungry_while_any_one_worker_is_stuck() {
    if !is_permitted(shell("strace -o /dev/null true")) {
        return;
    }
    for (kind, file, worker) in KINDS {
        let (_network, systemd) = Supervisor::start(kind, file);
        systemd.notification();
        systemd.is_fed();

        let worker = systemd.stop_thread(worker);
        while systemd.next(Duration::from_micros(1)).is_some() {}
        // One may have been on its way.
        let fed = std::iter::from_fn(|| systemd.next(WATCHDOG * 10)).take(2).count();
        ptrace::detach(worker, None).unwrap();
        assert!(fed < 2, "{kind}");
        systemd.is_fed();
    }
}

#[test]
fn under_its_unit_a_service_outlasts_a_pause_but_not_a_stuck_worker() {
    if !is_permitted(shell("strace -o /dev/null true")) {
        return;
    }
    for (kind, file, worker) in KINDS {
        let (_network, systemd) = Supervisor::start_with(kind, file, Duration::from_secs(3_600));
        systemd.notification();
        let both = format!("{0} $(pgrep -P {0})", systemd.service.pid());
        run(&format!("kill -STOP {both}; sleep 3; kill -CONT {both}"));
        systemd.is_fed();

        let worker = systemd.stop_thread(worker);
        eventually("it is aborted", || {
            let status = waitpid(worker, Some(WaitPidFlag::__WALL | WaitPidFlag::WNOHANG)).unwrap();
            matches!(status, WaitStatus::Signaled(_, nix::sys::signal::Signal::SIGABRT, _))
        });
    }
    assert!(UNIT.contains("\nWatchdogSec=1h\n"), "systemd's own timer counts a pause");
}

/// The system calls that a word of a `SystemCallFilter` stands for.
fn system_calls(word: &str) -> BTreeSet<String> {
    if !word.starts_with('@') {
        return [word.to_owned()].into();
    }
    let group = run(&format!("systemd-analyze syscall-filter {word}"));
    let members = group.lines().skip(1).map(str::trim).filter(|line| !line.starts_with('#'));
    members.flat_map(system_calls).collect()
}

#[test]
fn a_services_whole_life_needs_nothing_that_its_unit_forbids() {
    if !is_permitted(shell("strace -o /dev/null true")) {
        return;
    }
    let setting = |key| UNIT.lines().filter_map(move |line| line.strip_prefix(key));
    let mut allowed = BTreeSet::new();
    for filter in setting("SystemCallFilter=") {
        let calls = filter.trim_start_matches('~').split(' ').flat_map(system_calls).collect();
        allowed = if filter.starts_with('~') { &allowed - &calls } else { &allowed | &calls };
    }
    let families: Vec<_> =
        setting("RestrictAddressFamilies=").flat_map(|it| it.split(' ')).collect();

    let mut network = TestNetwork::new();
    let address = reserve_address();
    network.write_relay("a", &address.to_string(), &[0]);
    network.fixture.edit("a.toml", "'25s'", "'100ms'");
    network.pool.insert("a", format!("localhost:{}", address.port()));
    network.add_connection(1).more = "interface = 'lo'".into();
    // Being traced is slow.
    network.stream(1, COMMANDS).keys = "deadline = '1s'".into();
    network.write_ends();
    let kinds = [("relay", "a"), ("endpoint", "crane"), ("endpoint", "console")];
    let mut services = kinds.map(|(kind, name)| {
        let mut strace = Command::new("strace");
        strace.args(["-Dfo", name, env!("CARGO_BIN_EXE_hawser"), kind, &format!("{name}.toml")]);
        Service::start(strace.current_dir(network.fixture.path("")))
    });
    network.all_flow();
    for (_, name) in kinds.iter().filter(|_| hawser_io::HugePages::new().is_some()) {
        eventually("a search for huge pages has ended", || {
            network.fixture.read(name).matches("/proc/self/statm").count() >= 2
        });
    }
    for service in services.iter_mut().rev() {
        service.reload().unwrap();
        service.stop(Signal::TERM);
    }

    for (kind, name) in kinds {
        eventually("the trace is whole", || network.fixture.read(name).contains("exit_group("));
        let trace = network.fixture.read(name);
        // Each line is a thread's id and then a call, a signal, or the rest of an earlier call.
        let lines = trace.lines().filter_map(|line| line.split_once(' ')?.1.trim().split_once('('));
        for (call, arguments) in lines.filter(|(call, _)| !call.contains(' ')) {
            assert!(allowed.contains(call), "{name}: {call}({arguments}");
            let is_allowed = |family: &&str| arguments.starts_with(&format!("{family},"));
            assert!(call != "socket" || families.iter().any(is_allowed), "{name}: {arguments}");
            let is_of_state = kind == "endpoint" && arguments.contains(&format!("/{name}.state/"));
            // Under the unit, that file is in its `RuntimeDirectory`.
            let is_of_notes = kind == "endpoint" && arguments.contains("\"/dev/shm/hawser-notes-");
            let may_write = (is_of_state && setting("StateDirectory=").next().is_some())
                || (is_of_notes && setting("RuntimeDirectory=").next().is_some());
            assert!(
                call != "openat" || may_write || arguments.contains("O_RDONLY"),
                "{name}: {arguments}"
            );
        }
    }
}
