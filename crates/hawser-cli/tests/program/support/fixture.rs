//! Runs the real program in a directory of its own.

use std::fs;
use std::io::{BufRead, BufReader, Read};
use std::os::unix::fs::PermissionsExt;
use std::path::PathBuf;
use std::process::{Child, Command, Stdio};
use std::sync::mpsc;
use std::thread;
use std::time::{Duration, Instant};

use hawser_daemon::log::Changes;
use hawser_daemon::log::{Event, Line};
use hawser_testkit::{TIMEOUT, eventually, poll_every};
use rustix::process::{Pid, Signal, WaitId, WaitIdOptions, kill_process, waitid};
use tempfile::TempDir;

/// A scratch directory, in which commands run.
pub struct Fixture {
    files: TempDir,
    /// Its services' `RuntimeDirectory`, so that they leave nothing in the machine's `/dev/shm`.
    runtime: TempDir,
}

impl Drop for Fixture {
    fn drop(&mut self) {
        self.remove_traces();
    }
}

impl Fixture {
    /// It moves the test to a network of its own, so make it before any socket.
    pub fn new() -> Self {
        Self::with(TempDir::new().unwrap())
    }

    /// For a crane with several consoles, whose commands must not depend on the speed of the machine's disk.
    pub fn in_memory() -> Self {
        Self::with(TempDir::new_in(hawser_testkit::in_memory()).unwrap())
    }

    fn with(files: TempDir) -> Self {
        hawser_testkit::isolate();
        Self { files, runtime: TempDir::new_in(hawser_testkit::in_memory()).unwrap() }
    }

    /// Its services lose what a boot would take from them.
    pub fn boot(&self) {
        fs::remove_dir_all(&self.runtime).unwrap();
        fs::create_dir(&self.runtime).unwrap();
        self.remove_traces();
    }

    /// Its cranes leave them in `/dev/shm`, whatever their `RuntimeDirectory`.
    pub fn remove_traces(&self) {
        let own = format!("{}/", self.files.path().display());
        for entry in fs::read_dir("/dev/shm").into_iter().flatten().flatten() {
            if entry.file_name().to_string_lossy().starts_with("hawser-trace-")
                && fs::read_to_string(entry.path()).is_ok_and(|it| it.contains(&own))
            {
                fs::remove_file(entry.path()).ok();
            }
        }
    }

    /// Where its services keep what lasts until a boot.
    pub fn runtime_directory(&self) -> PathBuf {
        self.runtime.path().into()
    }

    pub fn path(&self, name: &str) -> PathBuf {
        self.files.path().join(name)
    }

    pub fn read(&self, name: &str) -> String {
        fs::read_to_string(self.path(name)).unwrap()
    }

    pub fn write(&self, name: &str, text: &str) {
        fs::write(self.path(name), text).unwrap();
        // It may hold a secret.
        fs::set_permissions(self.path(name), fs::Permissions::from_mode(0o640)).unwrap();
    }

    pub fn edit(&self, name: &str, from: &str, to: &str) {
        let mut text = self.read(name);
        let at = self.find(name, from);
        text.replace_range(at..at + from.len(), to);
        self.write(name, &text);
    }

    /// The first place of `wanted` in a file. A random key or token comes last, since one in a hundred holds `5s`.
    pub fn find(&self, name: &str, wanted: &str) -> usize {
        const KEY_LEN: usize = 43;
        let text = self.read(name);
        let is_base64 = |it: &u8| it.is_ascii_alphanumeric() || b"+/".contains(it);
        let is_in_key = |&at: &usize| {
            let (before, after) = text.as_bytes().split_at(at);
            let run = before.iter().rev().copied().take_while(is_base64).count()
                + after.iter().copied().take_while(is_base64).count();
            run >= KEY_LEN && wanted.as_bytes().iter().all(is_base64)
        };
        let first = text.match_indices(wanted).map(|it| it.0).min_by_key(is_in_key);
        first.unwrap_or_else(|| panic!("{name} has no `{wanted}`"))
    }

    pub fn mode(&self, name: &str) -> u32 {
        fs::metadata(self.path(name)).unwrap().permissions().mode() & 0o777
    }

    pub fn command(&self, arguments: &str) -> Command {
        // A shell starts its background jobs with SIGINT ignored, and their children inherit that.
        let mut command = Command::new("env");
        command.args(["--default-signal=INT", env!("CARGO_BIN_EXE_hawser")]);
        command.args(arguments.split_whitespace()).current_dir(&self.files);
        command.env("RUNTIME_DIRECTORY", self.runtime.path());
        command
    }

    /// Runs a command that must succeed with no warning, and gives what it printed.
    pub fn run(&self, arguments: &str) -> String {
        let output = self.command(arguments).output().unwrap();
        let errors = String::from_utf8_lossy(&output.stderr);
        assert!(output.status.success() && !errors.contains("warning"), "{arguments}: {errors}");
        String::from_utf8(output.stdout).unwrap()
    }

    /// Runs a command that must fail, and not by a panic, saying all of `words`.
    pub fn refuses(&self, arguments: &str, words: &[&str]) {
        let output = self.command(arguments).output().unwrap();
        let errors = String::from_utf8_lossy(&output.stderr);
        assert!(matches!(output.status.code(), Some(1 | 2)), "{arguments}: {output:?}");
        assert!(words.iter().all(|words| errors.contains(words)), "{arguments}: {errors}");
    }

    /// Starts a service and waits until it is ready.
    pub fn start(&self, arguments: &str) -> Service {
        Service::start(&mut self.command(arguments))
    }

    /// Starts a service that appends all that it prints to a file, and so has no events to wait for.
    pub fn start_logging(&self, arguments: &str, log: &str) -> Service {
        let log = || fs::File::options().create(true).append(true).open(self.path(log)).unwrap();
        let child = self.command(arguments).stdout(log()).stderr(log()).spawn().unwrap();
        Service { program: Program(child), lines: mpsc::channel().1, stderr: mpsc::channel().1 }
    }
}

/// A running endpoint or relay. It is killed when dropped.
pub struct Service {
    program: Program,
    lines: mpsc::Receiver<String>,
    stderr: mpsc::Receiver<String>,
}

impl Service {
    /// Starts it and waits until it is ready.
    pub fn start(command: &mut Command) -> Self {
        let mut child = command.stdout(Stdio::piped()).stderr(Stdio::piped()).spawn().unwrap();
        let lines = follow(child.stdout.take().unwrap(), |_| ());
        let stderr = follow(child.stderr.take().unwrap(), |line| eprintln!("{line}"));
        let service = Self { program: Program(child), lines, stderr };
        service.wait_for(|event| {
            matches!(
                event,
                Event::Ready { .. }
                    | Event::RingsReady { .. }
                    | Event::TunnelReady { .. }
                    | Event::SwitchboardReady { .. }
            )
        });
        service
    }

    pub fn pid(&self) -> u32 {
        self.program.0.id()
    }

    /// Waits for a line of standard error that says all of `words`.
    pub fn wait_for_stderr(&self, words: &[&str]) {
        let mut stderr = std::iter::from_fn(|| self.stderr.recv_timeout(TIMEOUT).ok());
        assert!(stderr.any(|line| words.iter().all(|words| line.contains(words))), "{words:?}");
    }

    /// Has it read its file again, and gives what it changed or why it would not.
    pub fn reload(&self) -> Result<Changes, String> {
        self.signal(Signal::HUP);
        match self.wait_for(|it| matches!(it, Event::Reloaded(_) | Event::ReloadFailed { .. })) {
            Event::Reloaded(changes) => Ok(changes),
            Event::ReloadFailed { message } => Err(message),
            _ => unreachable!(),
        }
    }

    /// The same, and waits for an event that the reload causes. That may come before the reload's own line.
    pub fn reload_until(&self, wanted: impl Fn(&Event) -> bool) {
        let is_reloaded = |it: &Event| matches!(it, Event::Reloaded(_));
        self.signal(Signal::HUP);
        let first = self.wait_for(|it| is_reloaded(it) || wanted(it));
        self.wait_for(|it| if is_reloaded(&first) { wanted(it) } else { is_reloaded(it) });
    }

    pub fn signal(&self, signal: Signal) {
        self.program.signal(signal);
    }

    /// The next event that is wanted. Every line before it must be well formed too.
    pub fn wait_for(&self, wanted: impl Fn(&Event) -> bool) -> Event {
        let give_up = Instant::now() + TIMEOUT;
        loop {
            let text = self.lines.recv_timeout(give_up.saturating_duration_since(Instant::now()));
            let line: Line = text.expect("the event never came").parse().unwrap();
            if wanted(&line.event) {
                return line.event;
            }
        }
    }

    /// The events that have not been read, of a service that has ended.
    pub fn last_events(&self) -> Vec<Event> {
        self.lines.iter().map(|text| text.parse::<Line>().unwrap().event).collect()
    }

    /// Sends the signal, after which it must end by itself, with success.
    pub fn stop(&mut self, signal: Signal) {
        self.signal(signal);
        self.program.finish();
    }
}

/// Any child of a test. It is killed when dropped.
pub struct Program(pub Child);

impl Program {
    /// A pause has begun when this returns. On a busy machine, threads run on for a while after the signal.
    pub fn signal(&self, signal: Signal) {
        let pid = Pid::from_child(&self.0);
        kill_process(pid, signal).unwrap();
        if signal == Signal::STOP {
            let stopped_or_ended = WaitIdOptions::STOPPED | WaitIdOptions::EXITED;
            let options = stopped_or_ended | WaitIdOptions::NOWAIT | WaitIdOptions::NOHANG;
            poll_every(Duration::from_micros(200), "it stops", || {
                waitid(WaitId::Pid(pid), options).unwrap().is_some()
            });
        }
    }

    pub fn has_ended(&mut self) -> bool {
        self.0.try_wait().unwrap().is_some()
    }

    /// Waits for it to end by itself, with success.
    pub fn finish(&mut self) {
        eventually("it ends", || self.has_ended());
        let status = self.0.wait().unwrap();
        assert!(status.success(), "{status}");
    }
}

impl Drop for Program {
    fn drop(&mut self) {
        // It may have ended already.
        self.0.kill().and_then(|()| self.0.wait()).ok();
    }
}

/// The lines of a pipe, as they come.
fn follow(pipe: impl Read + Send + 'static, show: fn(&str)) -> mpsc::Receiver<String> {
    let (sender, lines) = mpsc::channel();
    thread::spawn(move || {
        let lines = BufReader::new(pipe).lines().map_while(Result::ok);
        lines.inspect(|line| show(line)).try_for_each(|line| sender.send(line))
    });
    lines
}

/// Runs a command that must succeed, and gives what it printed.
#[track_caller]
pub fn output(command: &mut Command) -> String {
    let output = command.output().unwrap_or_else(|error| panic!("{command:?}: {error}"));
    let [printed, errors] = [&output.stdout, &output.stderr].map(|it| String::from_utf8_lossy(it));
    assert!(output.status.success(), "{command:?}: {}\n{printed}{errors}", output.status);
    printed.into_owned()
}
