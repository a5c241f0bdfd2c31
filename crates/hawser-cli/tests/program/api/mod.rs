//! The HTTP API, as `curl` and the commands use it, with the certificates that `docs/api.md` makes.

mod arrivals;
mod assignments;
mod certificates;
mod control;
mod counts;
mod delays;
mod desks;
mod edits;
mod endings;
mod following;
mod forwarding;
mod listen;
mod openapi;
mod players;
mod preconditions;
mod refusals;
mod rights;

use std::io::{self, BufRead, BufReader};
use std::net::UdpSocket;
use std::process::{Command, Stdio};
use std::time::{Duration, Instant};

use hawser_daemon::log::{Event, Line};
use hawser_testkit::TIMEOUT;
use rustix::process::Signal;
use serde_json::Value;

use crate::docs::blocks;
use crate::fixture::{Fixture, Program, Service, output};
use crate::handover::{expect_named, guides_files};
use crate::namespace::in_own_network;
use crate::support::manual::Page;

const GUIDE: Page = Page("docs/api.md");
/// The ports of the two consoles, and of a relay.
const NORTH: u16 = 9743;
const SOUTH: u16 = 9744;
const RELAY: u16 = 9745;
const CRANE: &str = "/v1/cranes/crane-17";
/// A command's date is good for a little longer.
const SOON_ENOUGH: Duration = Duration::from_millis(1_900);

/// The hand-over guide's files, whose consoles have this guide's `[api]`, and a relay's.
struct Port(Fixture);

/// A stream of events, which has begun.
struct Events {
    lines: std::io::Lines<BufReader<std::process::ChildStdout>>,
    _curl: Program,
}

impl Port {
    fn new() -> Option<Self> {
        in_own_network()?;
        let port = Self(guides_files());
        let others = "for name in quay-2 prometheus stranger; do
            $new -subj /CN=$name -keyout $name.key -out $name.crt $signed -addext subjectAltName=DNS:$name; done";
        port.shell(&format!("{}{others}", blocks(GUIDE, "sh").concat()));
        port.0.edit("crane.toml", "takeover_after", "#");
        port.0.run("keygen --pool pool.secret");
        port.0.write(
            "relay.toml",
            "listen = '127.0.0.1:7400'\nsecrets = [{ file = 'pool.secret' }]\n",
        );
        for (file, number) in [("north.toml", NORTH), ("south.toml", SOUTH), ("relay.toml", RELAY)]
        {
            let table = blocks(GUIDE, "toml").concat().replace("9743", &number.to_string());
            port.0.write(file, &(port.0.read(file) + &table));
        }
        Some(port)
    }

    /// Both consoles have heard that the crane waits.
    fn start(&self) -> [Service; 3] {
        let services =
            ["crane", "north", "south"].map(|it| self.0.start(&format!("endpoint {it}.toml")));
        services[1..].iter().for_each(|console| expect_named(console, None));
        services
    }

    fn shell(&self, script: &str) {
        output(Command::new("sh").args(["-ec", script]).current_dir(self.0.path("")));
    }

    fn curl(&self, client: &str, port: u16, path: &str) -> Command {
        let mut curl = Command::new("curl");
        let identity = format!("--cert {client}.crt --key {client}.key --cacert ca.crt");
        curl.args(["-sS", "--noproxy", "*", "--max-time", "60"]).args(identity.split(' '));
        curl.arg(format!("https://127.0.0.1:{port}{path}")).current_dir(self.0.path(""));
        curl
    }

    /// This body with the `listed_at` of now, unless it has one or is no object.
    fn dated(&self, port: u16, body: &str) -> String {
        match serde_json::from_str(if body.is_empty() { "{}" } else { body }) {
            Ok(Value::Object(mut keys)) if !keys.contains_key("listed_at") => {
                let mut list = self.ask_as_is("tos", port, "GET /v1/cranes?limit=0", "").1;
                keys.insert("listed_at".into(), list["listed_at"].take());
                Value::from(keys).to_string()
            }
            _ => body.into(),
        }
    }

    /// A take or an assignment is [dated](Self::dated) first, and anew if that date has run out on its way.
    #[track_caller]
    fn ask(&self, client: &str, port: u16, request: &str, body: &str) -> (u16, Value) {
        if !request.ends_with("/take") && !request.starts_with("PUT /v1/desks/") {
            return self.ask_as_is(client, port, request, body);
        }
        let began = Instant::now();
        loop {
            let (listed, dated) = (Instant::now(), self.dated(port, body));
            let answer = self.ask_as_is(client, port, request, &dated);
            let has_run_out = answer.1["error"] == "too_old" && listed.elapsed() > SOON_ENOUGH;
            if !has_run_out || dated == body || began.elapsed() > TIMEOUT {
                return answer;
            }
        }
    }

    /// The status and the body, both of which must be as `openapi.json` says.
    #[track_caller]
    fn ask_as_is(&self, client: &str, port: u16, request: &str, body: &str) -> (u16, Value) {
        let (method, path) = request.split_once(' ').unwrap();
        let mut curl = self.curl(client, port, path);
        curl.args(["-X", method, "-w", "\n%{http_code} %{content_type}"]);
        let answer =
            output(curl.args(["--data-binary", body].into_iter().filter(|_| !body.is_empty())));
        let (text, last) = answer.rsplit_once('\n').unwrap();
        let (status, kind) = last.split_once(' ').unwrap();
        let (status, answer) =
            (status.parse().unwrap(), serde_json::from_str(text).unwrap_or(text.into()));
        openapi::check(method, path, body, status, kind, &answer);
        (status, answer)
    }

    /// The code of a failure, or else `ok`.
    #[track_caller]
    fn outcome(&self, client: &str, port: u16, request: &str, body: &str) -> String {
        self.ask(client, port, request, body).1["error"].as_str().unwrap_or("ok").into()
    }

    fn state(&self, port: u16) -> String {
        let crane = self.ask("prometheus", port, &format!("GET {CRANE}"), "").1;
        format!("{} {}", crane["state"], crane["controller"]).replace('"', "")
    }

    fn events(&self, client: &str, port: u16, query: &str) -> Events {
        let mut curl = self.curl(client, port, &format!("/v1/events{query}"));
        let mut curl = curl.arg("-N").stdout(Stdio::piped()).spawn().unwrap();
        let mut lines = BufReader::new(curl.stdout.take().unwrap()).lines();
        assert!(lines.next().unwrap().unwrap().starts_with(':'));
        Events { lines, _curl: Program(curl) }
    }
}

impl Iterator for Events {
    type Item = Event;

    fn next(&mut self) -> Option<Event> {
        let data = self.lines.find_map(|it| Some(it.ok()?.strip_prefix("data: ")?.to_owned()))?;
        Some(data.parse::<Line>().unwrap().event)
    }
}

/// A stop of this process interrupts a call that has a time limit.
fn receive(socket: &UdpSocket, bytes: &mut [u8]) -> io::Result<usize> {
    loop {
        match socket.recv(bytes) {
            Err(error) if error.kind() == io::ErrorKind::Interrupted => {}
            outcome => return outcome,
        }
    }
}

/// A request as it is written to a socket.
fn raw(request: &str, body: &str) -> Vec<u8> {
    format!("{request} HTTP/1.1\r\nContent-Length: {}\r\n\r\n{body}", body.len()).into()
}

/// The options with which a command reaches this port as this client.
fn as_client(client: &str, port: u16) -> String {
    format!("--host 127.0.0.1:{port} --cert {client}.crt --key {client}.key --ca ca.crt")
}

/// Returns the name of its Unix socket, once all its threads have stopped.
pub fn pause(service: &Service) -> String {
    let name = socket_name(service);
    service.signal(Signal::STOP);
    name
}

fn socket_name(service: &Service) -> String {
    let sockets = std::fs::read_to_string("/proc/thread-self/net/unix").unwrap();
    let prefix = format!("hawser/{}-", service.pid());
    sockets.split(['@', '\n']).find(|name| name.starts_with(&prefix)).unwrap().to_owned()
}
