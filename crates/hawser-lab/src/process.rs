//! A child process of the lab: starting, restarting, signalling and measuring it.

use std::env;
use std::ffi::OsStr;
use std::fs::{self, File};
use std::io::{BufRead, BufReader, Write};
use std::os::unix::process::CommandExt;
use std::path::{Path, PathBuf};
use std::process::{self, Child, ChildStdout, Command, Stdio};
use std::time::Duration;

use anyhow::{Context, Result, bail};
use hawser_daemon::log::Line;
use nix::sys::memfd::{MFdFlags, memfd_create};
use nix::sys::signal::{Signal, kill};
use nix::time::clock_getcpuclockid;
use nix::unistd::Pid;

use crate::json_lines;
use crate::lab::Settings;
use hawser_sim::time::Nanos;

/// Returns a command that runs `program` through `lab`, which is the whole `hawser`. It is killed
/// when the calling thread ends.
fn guarded(lab: &Path, program: &Path, clock_ahead_s: Option<u64>) -> Command {
    let mut command = Command::new(lab);
    command.args(["lab", "guard", "--parent", &process::id().to_string()]).arg(program);
    command.args(clock_ahead_s.map(|seconds| format!("--clock-ahead-s={seconds}")));
    // In its own process group, it does not get the terminal's Ctrl-C and shut down by itself.
    command.arg("--").process_group(0).stdout(Stdio::piped());
    command
}

/// A program that can be started again and again. It dies with the thread that started it.
pub struct Process {
    name: String,
    command: Command,
    child: Option<Child>,
    /// What it used before its last restart.
    earlier: Reading,
    /// A service's own state directory, which outlives its restarts. It is made only if something is saved.
    state: Option<PathBuf>,
}

impl Process {
    /// Prepares `hawser SERVICE CONFIG`. The file is only ever in memory, so none is left behind.
    pub fn service(
        settings: &Settings,
        name: String,
        service: &[&OsStr],
        config: &str,
        clock_ahead_s: Option<u64>,
    ) -> Result<Self> {
        let mut file = File::from(memfd_create("config", MFdFlags::MFD_CLOEXEC)?);
        file.write_all(config.as_bytes())?;
        let mut command = guarded(&settings.program, settings.services(), clock_ahead_s);
        command.args(service).arg("/dev/stdin").stdin(file);
        // Such a file has no directory beside it, and one that is inherited would be shared with other labs.
        // With that ending, it is made only if there is something to save.
        let state = env::temp_dir().join(format!("hawser-lab-{:016x}.state", fastrand::u64(..)));
        command.env("STATE_DIRECTORY", &state).env(hawser_daemon::IN_A_LAB, "1");
        Ok(Self { name, command, child: None, earlier: Reading::default(), state: Some(state) })
    }

    /// Prepares `hawser lab proxy`, which takes commands through [`tell`](Self::tell).
    pub fn proxy(program: &Path) -> Self {
        Self::assistant(program, "the proxy", ["lab", "proxy"])
    }

    /// Prepares `hawser ARGUMENTS`, likewise.
    pub fn assistant(program: &Path, name: &str, arguments: [&str; 2]) -> Self {
        let mut command = guarded(program, program, None);
        command.args(arguments).stdin(Stdio::piped());
        Self { name: name.into(), command, child: None, earlier: Reading::default(), state: None }
    }

    /// Makes a service keep its cranes' controllers with its state, so that no later lab finds them.
    pub fn isolate_controllers(&mut self) -> Result<()> {
        let state = self.state.as_ref().context("it is no service")?;
        self.command.env("RUNTIME_DIRECTORY", state);
        Ok(fs::create_dir_all(state)?)
    }

    /// Discards its standard error.
    pub fn discard_stderr(&mut self) {
        self.command.stderr(Stdio::null());
    }

    /// Starts it, and returns its standard output.
    pub fn start(&mut self) -> Result<BufReader<ChildStdout>> {
        let child = self.command.spawn().with_context(|| format!("cannot start {}", self.name))?;
        let output = self.child.insert(child).stdout.take();
        Ok(BufReader::new(output.expect("the output is piped")))
    }

    /// Writes one line of JSON to its standard input.
    pub fn tell(&mut self, what: &impl serde::Serialize) -> Result<()> {
        let input = self.child.as_mut().and_then(|child| child.stdin.as_mut());
        let written = json_lines::write(input.context("it is not running")?, what);
        written.with_context(|| format!("{} has gone", self.name))
    }

    /// Whether it has been started and not killed.
    pub fn is_alive(&self) -> bool {
        self.child.is_some()
    }

    /// Sends it a signal, if it is alive.
    pub fn signal(&self, signal: Signal) -> Result<()> {
        Ok(self.pid().map_or(Ok(()), |pid| kill(pid, signal))?)
    }

    /// Kills it, and waits until it has gone, so that its ports are free.
    pub fn kill(&mut self) {
        self.earlier = Reading { resident_kib: 0, ..self.reading() };
        if let Some(mut child) = self.child.take() {
            // These fail only if it has gone already.
            child.kill().ok();
            child.wait().ok();
        }
    }

    /// Fails if it has ended by itself, which nothing in a lab may do.
    pub fn check(&mut self) -> Result<()> {
        if let Some(status) = self.child.as_mut().map(Child::try_wait).transpose()?.flatten() {
            self.child = None;
            bail!("{} ended by itself ({status})", self.name);
        }
        Ok(())
    }

    /// What it has used, including before any restarts.
    pub fn reading(&self) -> Reading {
        let life = self.pid().map(Reading::of).unwrap_or_default();
        let peak_kib = life.peak_kib.max(self.earlier.peak_kib);
        Reading { cpu: self.earlier.cpu + life.cpu, peak_kib, ..life }
    }

    /// Its id, while it is alive.
    pub fn pid(&self) -> Option<Pid> {
        self.child.as_ref().map(|child| Pid::from_raw(child.id().cast_signed()))
    }
}

impl Drop for Process {
    fn drop(&mut self) {
        self.kill();
        self.state.iter().for_each(|state| _ = fs::remove_dir_all(state));
    }
}

/// Parses the log of an endpoint or a relay until it exits. A kill may truncate the last line.
pub fn log_lines(output: BufReader<ChildStdout>) -> impl Iterator<Item = Line> {
    output.lines().map_while(Result::ok).filter_map(|line| line.parse().ok())
}

/// One measurement of a process.
#[derive(Clone, Copy, Debug, Default)]
pub struct Reading {
    /// User and system time so far.
    pub cpu: Nanos,
    /// Resident memory.
    pub resident_kib: u64,
    /// The most that it has been.
    pub peak_kib: u64,
    /// The resident memory that is not mapped from a file, as the program's code is.
    pub private_kib: u64,
}

impl Reading {
    /// Asks the kernel. A process that has gone uses nothing.
    pub fn of(pid: Pid) -> Self {
        let cpu = clock_getcpuclockid(pid).and_then(|clock| clock.now()).map(Duration::from);
        let status = fs::read_to_string(format!("/proc/{pid}/status")).unwrap_or_default();
        let kib = |name| {
            let value = status.lines().find_map(|line| line.strip_prefix(name));
            value.and_then(|value| value.trim_end_matches("kB").trim().parse().ok()).unwrap_or(0)
        };
        let cpu = cpu.unwrap_or_default().as_nanos() as Nanos;
        let [resident_kib, peak_kib, private_kib] = ["VmRSS:", "VmHWM:", "RssAnon:"].map(kib);
        Self { cpu, resident_kib, peak_kib, private_kib }
    }
}
