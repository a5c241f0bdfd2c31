//! What systemd is told, through a real notification socket.

use std::fs;
use std::os::unix::net::UnixDatagram;
use std::time::Duration;

use nix::sys::ptrace;
use nix::sys::wait::{WaitPidFlag, waitpid};
use nix::unistd::Pid;
use rustix::process::Signal;

use crate::namespace::{is_permitted, shell};
use crate::quay::Quay;
use crate::site::{PATIENCE, Service};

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
    fn start(kind: &str, file: &str) -> (Quay, Self) {
        let mut quay = Quay { preamble: "threads = 2".into(), ..Quay::new() };
        quay.pool.insert("a", "127.0.0.1:9".into());
        quay.add_stream(1);
        quay.write_ends();
        quay.write_relay("a", "127.0.0.1:0", &[0]);
        let socket = UnixDatagram::bind(quay.site.path("notify")).unwrap();
        let mut command = quay.site.command(&format!("{kind} {file}"));
        command.env("NOTIFY_SOCKET", quay.site.path("notify"));
        command.env("WATCHDOG_USEC", WATCHDOG.as_micros().to_string());
        (quay, Self { socket, service: Service::start(&mut command) })
    }

    fn next(&self, patience: Duration) -> Option<String> {
        let mut bytes = [0; 1_024];
        self.socket.set_read_timeout(Some(patience)).unwrap();
        let len = self.socket.recv(&mut bytes).ok()?;
        Some(String::from_utf8(bytes[..len].to_vec()).unwrap())
    }

    /// The next notification that is not for the watchdog.
    fn news(&self) -> String {
        let mut all = std::iter::from_fn(|| self.next(PATIENCE)).take(1_000);
        all.find(|text| text != "WATCHDOG=1\n").unwrap()
    }

    fn is_fed(&self) {
        for _ in 0..3 {
            assert_eq!(self.next(PATIENCE).unwrap(), "WATCHDOG=1\n");
        }
    }

    fn thread(&self, name: &str) -> Pid {
        let threads = fs::read_dir(format!("/proc/{}/task", self.service.pid())).unwrap();
        let mut threads = threads.map(|thread| thread.unwrap().path());
        let named = threads.find(|it| fs::read_to_string(it.join("comm")).unwrap().trim() == name);
        Pid::from_raw(named.unwrap().file_name().unwrap().to_str().unwrap().parse().unwrap())
    }
}

#[test]
fn systemd_hears_of_readiness_reloads_and_the_stop() {
    for (kind, file, _) in KINDS {
        let (quay, mut systemd) = Supervisor::start(kind, file);
        assert_eq!(systemd.news(), "READY=1\nSTATUS=running\n");

        let good = quay.site.read(file);
        for (text, status) in [("mistake", "not reloaded"), (&*good, "running\n")] {
            quay.site.write(file, text);
            systemd.service.signal(Signal::HUP);
            assert!(systemd.news().starts_with("RELOADING=1\nMONOTONIC_USEC="));
            let outcome = systemd.news();
            assert!(outcome.starts_with(&format!("READY=1\nSTATUS={status}")), "{outcome}");
        }

        systemd.service.signal(Signal::TERM);
        assert!(systemd.news().starts_with("STOPPING=1\n"));
        systemd.service.stop(Signal::TERM);
    }
}

#[test]
fn the_watchdog_goes_hungry_while_any_one_worker_is_stuck() {
    if !is_permitted(shell("strace -o /dev/null true")) {
        return;
    }
    for (kind, file, worker) in KINDS {
        let (_quay, systemd) = Supervisor::start(kind, file);
        systemd.news();
        systemd.is_fed();

        // A debugger can stop one thread, where a signal would stop them all.
        let worker = systemd.thread(worker);
        ptrace::seize(worker, ptrace::Options::empty()).unwrap();
        ptrace::interrupt(worker).unwrap();
        waitpid(worker, Some(WaitPidFlag::__WALL)).unwrap();
        while systemd.next(Duration::from_micros(1)).is_some() {}
        // One may have been on its way.
        let fed = std::iter::from_fn(|| systemd.next(WATCHDOG * 10)).take(2).count();
        ptrace::detach(worker, None).unwrap();
        assert!(fed < 2, "{kind}");
        systemd.is_fed();
    }
}
