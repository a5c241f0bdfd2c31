//! Rings in shared memory, between real services and their applications.

mod absences;
mod both;
mod ends;
mod faults;
mod hostile;
mod hosts;
mod links;
mod names;
mod outcomes;
mod replaced;
mod settings;
mod spells;
mod turns;
mod uses;

use std::io::{BufRead, BufReader};
use std::net::SocketAddr;
use std::ops::Range;
use std::path::PathBuf;
use std::process::{Command, Stdio};
use std::sync::mpsc;
use std::time::{Duration, Instant};
use std::{env, fs, thread};

use hawser::{Endpoint, Epoch, Event, Receiver, SendError, Sender};
use hawser_daemon::monitor::{EndpointStatus, Target};
use hawser_proto::Role;
use hawser_testkit::{TIMEOUT, eventually, reserve_address};
use rustix::process::Signal;

use crate::direct::{peer, start_end, write_end};
use crate::fixture::{Fixture, Program, Service, output};
use crate::test_network::CONSOLE;

const CRANE: Role = Role::Responder;

/// A console that sends some streams, and a crane that receives them. Each calls the other `peer`.
struct Pair {
    console: Service,
    crane: Service,
    id: u32,
    address: SocketAddr,
    fixture: Fixture,
}

/// How a program reaches its streams.
#[derive(Clone, Copy, Debug, PartialEq)]
enum Kind {
    Linked,
    Attached,
}

const KINDS: [Kind; 2] = [Kind::Linked, Kind::Attached];

/// The C example, as another process.
struct Client {
    program: Program,
    lines: mpsc::Receiver<String>,
}

/// What a receiver has been told of one epoch.
#[derive(Debug, Default, PartialEq)]
struct Outcomes {
    delivered: Vec<Range<u64>>,
    lost: Vec<Range<u64>>,
}

/// A stream's name, and more of its keys. Its deadline is longer than any stall of a busy machine, unless those say.
type Streams<'a> = &'a [(&'a str, &'a str)];

impl Pair {
    fn new(streams: Streams<'_>) -> Self {
        Self::with_id(1, streams)
    }

    /// For a test that raises a generation. Every crane on the host with the same key and id would remember that.
    fn with_own_id(streams: Streams<'_>) -> Self {
        Self::with_id(fastrand::u32(1 << 16..1 << 24), streams)
    }

    fn with_id(id: u32, streams: Streams<'_>) -> Self {
        let (fixture, address) = (Fixture::in_memory(), reserve_address());
        let [console, crane] = [CONSOLE, CRANE]
            .map(|role| start_end(&fixture, &file(role), role, &text(role, id, address, streams)));
        Self { console, crane, id, address, fixture }
    }

    fn rewrite(&self, role: Role, streams: Streams<'_>) {
        write_end(&self.fixture, &file(role), role, &text(role, self.id, self.address, streams));
    }

    fn socket(&self, role: Role) -> PathBuf {
        self.fixture.runtime_directory().join(file(role)).with_extension("sock")
    }

    fn attach(&self, role: Role) -> Endpoint {
        Endpoint::attach(self.socket(role)).unwrap()
    }

    /// A linked program takes its service's place.
    fn open(&mut self, role: Role, kind: Kind) -> Endpoint {
        if kind == Kind::Attached {
            return self.attach(role);
        }
        self.service(role).stop(Signal::TERM);
        Endpoint::open(self.fixture.path(&file(role))).unwrap()
    }

    fn service(&mut self, role: Role) -> &mut Service {
        if role == CONSOLE { &mut self.console } else { &mut self.crane }
    }

    /// Starts a service that has stopped.
    fn start(&mut self, role: Role) {
        *self.service(role) = self.fixture.start(&format!("endpoint {}", file(role)));
    }

    /// It has an epoch.
    fn sender(&self, stream: &str) -> (Endpoint, Sender, Epoch) {
        let endpoint = self.attach(CONSOLE);
        let sender = endpoint.peer("peer").unwrap().sender(stream).unwrap();
        let epoch = sender.wait_for_epoch(TIMEOUT).unwrap();
        (endpoint, sender, epoch)
    }

    fn receiver(&self, stream: &str) -> (Endpoint, Receiver) {
        let endpoint = self.attach(CRANE);
        let receiver = endpoint.peer("peer").unwrap().receiver(stream).unwrap();
        (endpoint, receiver)
    }

    fn client_command(&self, role: Role, stream: &str) -> Command {
        let program = self.fixture.path("attached");
        if !program.exists() {
            let library = env::current_exe().unwrap().with_file_name("libhawser_c.so");
            fs::copy(library, self.fixture.path("libhawser.so.1")).unwrap();
            let source = concat!(env!("CARGO_MANIFEST_DIR"), "/../hawser-c");
            let build = format!(
                "cc -std=c99 -Wall -Wextra -Werror -I {source}/include {source}/examples/attached.c libhawser.so.1 -o attached"
            );
            output(Command::new("sh").args(["-c", &build]).current_dir(self.fixture.path("")));
        }
        let mut command = Command::new(program);
        command
            .arg(self.socket(role))
            .args(["peer", stream])
            .args((role == CONSOLE).then_some("send"));
        command.env("LD_LIBRARY_PATH", self.fixture.path(""));
        command
    }

    fn client(&self, role: Role, stream: &str) -> Client {
        Client::start(&mut self.client_command(role, stream))
    }

    /// Kills a service, and starts it again.
    fn restart(&mut self, role: Role) {
        let service = if role == CONSOLE { &mut self.console } else { &mut self.crane };
        service.signal(rustix::process::Signal::KILL);
        let state = format!("/proc/{}/task", service.pid());
        eventually("it has gone", || fs::read_dir(&state).unwrap().count() == 1);
        *service = self.fixture.start(&format!("endpoint {}", file(role)));
    }
}

fn status(service: &Service) -> EndpointStatus {
    let own = Target::local().unwrap().into_iter().find(|it| it.pid() == Some(service.pid()));
    crate::watch::endpoint_status(&own.unwrap())
}

/// Waits until so many messages have reached a service.
fn arrive(service: &Service, count: u64) {
    eventually("they arrive", || status(service).messages.received >= count);
}

/// Reads up to the next epoch, and waits until the sender has it too.
fn meet(sender: &Sender, receiver: &mut Receiver) -> Epoch {
    loop {
        if let Event::NewEpoch(epoch) = next(receiver) {
            eventually("the sender has it too", || sender.wait_for_epoch(TIMEOUT) == Ok(epoch));
            return epoch;
        }
    }
}

fn file(role: Role) -> String {
    if role == CONSOLE { "console.toml" } else { "crane.toml" }.into()
}

fn text(role: Role, id: u32, address: SocketAddr, streams: Streams<'_>) -> String {
    let stream = |&(name, keys): &(&str, &str)| {
        let list = if role == CONSOLE { "send" } else { "receive" };
        let deadline = if keys.contains("deadline") { "" } else { "deadline = '20s'" };
        format!("[[peer.{list}]]\nname = '{name}'\nring = true\n{deadline}\n{keys}\n")
    };
    peer(role, "peer", id, address, &Vec::from_iter(streams.iter().map(stream)))
}

impl Client {
    fn start(command: &mut Command) -> Self {
        let mut child = command.stdin(Stdio::piped()).stdout(Stdio::piped()).spawn().unwrap();
        let (printed, (line, lines)) =
            (BufReader::new(child.stdout.take().unwrap()), mpsc::channel());
        thread::spawn(move || {
            printed.lines().map_while(Result::ok).try_for_each(|it| line.send(it))
        });
        Self { program: Program(child), lines }
    }

    fn line(&self) -> String {
        self.lines.recv_timeout(TIMEOUT).expect("it prints no more")
    }

    fn expect_messages(&self, numbers: Range<u64>) {
        numbers.for_each(|seq| assert_eq!(self.line(), format!("{seq}: {seq}")));
    }

    /// Returns once every thread has stopped.
    fn stop(&self) {
        self.program.signal(rustix::process::Signal::STOP);
    }
}

/// A message says its number, and is padded with spaces to `len`.
fn message(seq: u64, len: usize) -> Vec<u8> {
    let mut bytes = seq.to_string().into_bytes();
    bytes.resize(len.max(bytes.len()), b' ');
    bytes
}

/// It waits while the ring is full.
fn send(sender: &Sender, numbers: Range<u64>, len: usize) {
    for seq in numbers {
        eventually("it is taken", || match sender.send(&message(seq, len)) {
            Err(SendError::TooFast) => false,
            sent => sent.map(|it| assert_eq!(it.seq, seq)).map(|()| true).unwrap(),
        });
    }
}

/// The next event, but for those that a busy machine may cause.
#[track_caller]
fn next(receiver: &mut Receiver) -> Event {
    loop {
        match receiver.recv_timeout(TIMEOUT).unwrap() {
            Event::LinkDown
            | Event::LinkUp
            | Event::TargetRate(_)
            | Event::Late { .. }
            | Event::Alarm(_) => {}
            event => return event,
        }
    }
}

/// Reads until each of these numbers is accounted for, once and in order, and checks every message.
#[track_caller]
fn read(receiver: &mut Receiver, numbers: Range<u64>) -> Outcomes {
    let (mut outcomes, mut at) = (Outcomes::default(), numbers.start);
    while at < numbers.end {
        let (runs, these) = match next(receiver) {
            Event::Message(it) => {
                assert_eq!(*it, message(it.seq(), it.len()));
                (&mut outcomes.delivered, it.seq()..it.seq() + 1)
            }
            Event::Lost(these) => (&mut outcomes.lost, these),
            other => panic!("{other:?} at number {at}"),
        };
        assert_eq!(std::mem::replace(&mut at, these.end), these.start);
        match runs.last_mut().filter(|run| run.end == these.start) {
            Some(run) => run.end = these.end,
            None => runs.push(these),
        }
    }
    outcomes
}

/// Sends these numbers, and checks that all of them are delivered.
#[track_caller]
fn carries(sender: &Sender, receiver: &mut Receiver, numbers: Range<u64>) {
    send(sender, numbers.clone(), 0);
    assert_eq!(read(receiver, numbers).lost, []);
}
