//! Runs `hawser lab network` on the example scenario, for tests that bring traffic of their own.

use std::fs::{self, File};
use std::process::{Command, Stdio};

use hawser_daemon::log::{Event, Line};
use hawser_testkit::{eventually, reserve_ports};
use rustix::process::Signal;

use crate::docs::{README, START, blocks};
use crate::fixture::{Fixture, Program};

const EXAMPLE: &str = include_str!("../../../../../examples/harbour.toml");

/// A deadline that is longer than any stall of a busy machine.
pub const LONG_DEADLINE: [&str; 2] = ["deadline_ms = 60", "deadline_ms = 2000"];

/// A running network.
pub struct LabNetwork {
    pub fixture: Fixture,
    /// Stands for the README's 7300.
    pub port: u16,
    lab: Program,
}

/// The first command of the README or of `docs/start.md` that holds these words.
pub fn readme(words: &str) -> &'static str {
    let scripts = [README, START].into_iter().flat_map(|page| blocks(page, "sh"));
    let mut commands = scripts.flat_map(str::lines);
    commands.find(|command| command.contains(words)).expect("the README has the command")
}

impl LabNetwork {
    /// Starts the README's `command`, with these changes to the scenario's text and these faults in
    /// place of its own, and waits until it is up.
    pub fn start(command: &str, changes: &[[&str; 2]], faults: &[&str]) -> Self {
        let (fixture, port) = (Fixture::new(), reserve_ports());
        let faults = String::from_iter(faults.iter().map(|keys| format!("{{ {keys} }},\n")));
        let paths = EXAMPLE.split_once("[[faults]]").unwrap().0;
        fs::create_dir(fixture.path("examples")).unwrap();
        fixture.write("examples/harbour.toml", &format!("faults = [{faults}]\n{paths}"));
        changes.iter().for_each(|[from, to]| fixture.edit("examples/harbour.toml", from, to));

        let mut lab = fixture.command(moved(command, port).strip_prefix("hawser ").unwrap());
        let [stdout, stderr] =
            ["stdout", "stderr"].map(|name| File::create(fixture.path(name)).unwrap());
        let lab = Program(lab.stdout(stdout).stderr(stderr).spawn().unwrap());
        let mut network = Self { fixture, port, lab };
        eventually("the streams are up", || {
            let stderr = network.fixture.read("stderr");
            assert!(!network.lab.has_ended(), "{stderr}");
            stderr.contains("send to") || stderr.contains("are ready")
        });
        network
    }

    /// Starts a command that has the README's ports.
    pub fn spawn(&self, command: &str) -> Program {
        let mut shell = Command::new("sh");
        shell.args(["-c", &format!("exec {}", moved(command, self.port))]).stdin(Stdio::null());
        Program(shell.current_dir(self.fixture.path("")).spawn().unwrap())
    }

    /// Waits until something listens at the port that stands for the README's `port`.
    pub fn await_listener(&self, port: u16) {
        let port = format!(":{:04X} 00000000:0000", self.port + port - 7300);
        eventually("it listens", || {
            fs::read_to_string("/proc/thread-self/net/udp").unwrap().contains(&port)
        });
    }

    /// The numbers that have been reported lost so far.
    pub fn lost(&self, stream: &str) -> Vec<u64> {
        let text = self.fixture.read("stdout");
        let whole = text.split_inclusive('\n').filter(|line| line.ends_with('\n'));
        let lines = whole.map(|line| line.parse::<Line>().unwrap());
        let losses = lines.filter_map(|line| match line.event {
            Event::Lost(lost) if line.stream.as_deref() == Some(stream) => Some(lost),
            _ => None,
        });
        losses.flat_map(|lost| lost.first..lost.first + lost.count).collect()
    }

    /// Interrupts it, and returns all that it told its user.
    pub fn stop(mut self) -> String {
        self.lab.signal(Signal::INT);
        self.lab.finish();
        self.fixture.read("stderr")
    }
}

fn moved(command: &str, port: u16) -> String {
    let mut pieces = command.split("730");
    let start = pieces.next().unwrap().to_owned();
    // `port` is a multiple of ten, so each keeps its last digit.
    pieces.fold(start, |command, piece| format!("{command}{}{piece}", port / 10))
}
