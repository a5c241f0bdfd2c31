//! A machine with a real systemd, made of namespaces.

use std::fs;
use std::process::{Command, Stdio};

use hawser_testkit::eventually;

use crate::fixture::{Fixture, Program, output};
use crate::namespace::{is_permitted, shell};
use crate::package::packaging_shell;

const UNSHARE: &str = "unshare --cgroup --mount --net --pid --uts --ipc --fork --kill-child";
/// Sets `$group` to a cgroup below that of the test.
const GROUP: &str = "top=$(findmnt --first-only -n -t cgroup2 -o TARGET)
    group=$top$(sed -n 's/^0:://p' /proc/self/cgroup)/hawser-test-$PPID";
/// What `systemctl enable systemd-networkd` does, and an address for the fibre.
const NETWORK: &str = r"
    mkdir -p etc/systemd/network etc/systemd/system/multi-user.target.wants etc/systemd/system/network-online.target.wants
    ln -s /lib/systemd/system/systemd-networkd.service etc/systemd/system/multi-user.target.wants
    ln -s /lib/systemd/system/systemd-networkd-wait-online.service etc/systemd/system/network-online.target.wants
    printf '[Match]\nName=fib0\n[Network]\nAddress=10.1.0.2/24\n' >etc/systemd/network/fib0.network";

/// It has the package as `/hawser.deb`. It is switched off when dropped.
pub struct Machine {
    unshare: Option<Program>,
    _files: Fixture,
}

impl Machine {
    /// None if this system does not permit it. The test has then said that it is skipped.
    pub fn boot() -> Option<Self> {
        let files = Fixture::new();
        let needs = "mount -t tmpfs none /run; cd /run; mkdir upper work root; cp -a /dev/net/tun .
            mount -t overlay -o lowerdir=/usr,upperdir=upper,workdir=work none root";
        if !is_permitted(shell(&format!(
            "{GROUP}; mkdir $group; rmdir $group; {UNSHARE} sh -ec '{needs}'"
        ))) {
            return None;
        }
        output(&mut packaging_shell(&files, &format!("umask 022; scripts/package{NETWORK}")));
        let script = concat!(env!("CARGO_MANIFEST_DIR"), "/tests/boot.sh");
        let mut boot = shell(&format!(
            "{GROUP}; umask 022; mkdir $group; echo 0 >$group/cgroup.procs
            exec setpriv --pdeathsig KILL {UNSHARE} sh -eu {script}"
        ));
        let unshare = boot.current_dir(files.path("")).stdin(Stdio::null()).spawn().unwrap();
        let machine = Self { unshare: Some(Program(unshare)), _files: files };
        // Until then, its namespaces still show this host's files.
        eventually("systemd runs", || {
            let name = fs::read_to_string(format!("/proc/{}/comm", machine.first_process()));
            name.is_ok_and(|name| name == "systemd\n")
        });
        machine.wait_until("systemctl is-active multi-user.target");
        Some(machine)
    }

    /// Runs a script that must succeed, and gives what it printed.
    #[track_caller]
    pub fn run(&self, script: &str) -> String {
        output(&mut self.command(script)).trim().to_owned()
    }

    /// Repeats a script until it succeeds.
    #[track_caller]
    pub fn wait_until(&self, script: &str) {
        eventually(script, || self.command(script).output().unwrap().status.success());
    }

    fn command(&self, script: &str) -> Command {
        let mut command = Command::new("nsenter");
        command.args(["--target", &self.first_process()]);
        command.args(
            "--mount --net --pid --ipc --uts env -i PATH=/usr/bin:/usr/sbin timeout 60 sh -euc"
                .split(' '),
        );
        command.arg(script);
        command
    }

    fn first_process(&self) -> String {
        let id = self.unshare.as_ref().unwrap().0.id();
        fs::read_to_string(format!("/proc/{id}/task/{id}/children")).unwrap().trim().to_owned()
    }
}

impl Drop for Machine {
    fn drop(&mut self) {
        if std::thread::panicking() {
            self.command("journalctl --no-pager --lines 40 >&2").status().ok();
        }
        self.unshare = None;
        // A cgroup can be removed only when its processes have gone.
        let remove =
            "for _ in $(seq 100); do find $group -depth -type d -delete && break; sleep 0.1; done";
        shell(&format!("{GROUP}; {remove}")).output().ok();
    }
}
