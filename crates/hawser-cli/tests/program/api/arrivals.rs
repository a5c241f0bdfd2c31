//! A command counts from when its request came, however old its connection is.

use std::io::{BufRead, BufReader, Read, Write};
use std::os::linux::net::SocketAddrExt;
use std::os::unix::net::{SocketAddr, UnixStream};
use std::process::{Command, Stdio};
use std::thread;
use std::time::Duration;

use hawser_testkit::eventually;
use rustix::process::Signal;

use super::delays::{confirm, terminal_with_crane};
use super::desks::{HOST, Terminal};
use super::{pause, raw, socket_name};
use crate::fixture::Program;

const RELEASES: [(&str, &str); 2] =
    [("tos", "DELETE /v1/desks/desk-0001"), ("stranger", "POST /v1/cranes/crane-0007/release")];

/// A connection that is opened before its request is known, as a pool's is.
struct Pooled {
    to: Box<dyn Write>,
    from: Box<dyn Read>,
    _client: Option<Program>,
}

impl Pooled {
    /// With no client, at the Unix socket.
    fn open(terminal: &Terminal, client: Option<&str>) -> Self {
        let pooled = match client {
            Some(client) => Self::with_tls(terminal, client),
            None => {
                let address = SocketAddr::from_abstract_name(socket_name(&terminal.host)).unwrap();
                let socket = UnixStream::connect_addr(&address).unwrap();
                let to = Box::new(socket.try_clone().unwrap());
                Self { to, from: Box::new(socket), _client: None }
            }
        };
        // The host has then accepted it, however long it has stood still.
        terminal.modes();
        thread::sleep(Duration::from_millis(600));
        pooled
    }

    fn with_tls(terminal: &Terminal, client: &str) -> Self {
        let options = format!("-brief -ign_eof -cert {client}.crt -key {client}.key -connect");
        let mut openssl = Command::new("openssl");
        openssl.arg("s_client").args(options.split(' ')).arg(format!("127.0.0.1:{HOST}"));
        openssl.stdin(Stdio::piped()).stdout(Stdio::piped()).stderr(Stdio::piped());
        let mut child = openssl.current_dir(terminal.port.0.path("")).spawn().unwrap();
        let mut news = BufReader::new(child.stderr.as_mut().unwrap()).lines();
        assert!(news.any(|it| it.unwrap().contains("ESTABLISHED")));
        let (to, from) = (child.stdin.take().unwrap(), child.stdout.take().unwrap());
        Self { to: Box::new(to), from: Box::new(from), _client: Some(Program(child)) }
    }

    /// The answer is empty if the host has closed the connection meanwhile.
    fn ask(mut self, request: &str, body: &str) -> String {
        let mut answer = String::new();
        self.to.write_all(&raw(request, body)).and(self.from.read_to_string(&mut answer)).ok();
        answer
    }
}

fn take_and_assign(terminal: &Terminal) {
    confirm(terminal, &format!("take crane-0007 --pid {}", terminal.host.pid()));
    terminal.assign(1, "control");
}

#[test]
fn a_release_with_no_date_on_an_early_connection_ends_a_drive_that_has_begun_since() {
    let Some(terminal) = terminal_with_crane() else { return };
    for (client, request) in RELEASES.into_iter().flat_map(|it| [(Some(it.0), it.1), (None, it.1)])
    {
        eventually("it is confirmed", || {
            let pooled = Pooled::open(&terminal, client);
            take_and_assign(&terminal);
            let answer = pooled.ask(request, "");
            assert!(!answer.contains("too_old"), "{client:?} {request}: {answer}");
            answer.starts_with("HTTP/1.1 200")
        });
        assert!(!terminal.modes().contains("control"), "{client:?} {request}");
    }
}

#[test]
fn no_assignment_that_was_listed_before_a_release_was_sent_on_an_early_connection_undoes_that() {
    let Some(terminal) = Terminal::start() else { return };
    for client in [Some("tos"), None] {
        eventually("the release is confirmed", || {
            let release = terminal.port.dated(HOST, "");
            let pooled = Pooled::open(&terminal, client);
            let assignment =
                terminal.port.dated(HOST, r#"{"crane": "crane-0007", "mode": "control"}"#);
            let is_confirmed = pooled.ask(RELEASES[0].1, &release).starts_with("HTTP/1.1 200");
            let outcome =
                terminal.port.outcome("tos", HOST, "PUT /v1/desks/desk-0001", &assignment);
            assert!(outcome == "too_old" || !is_confirmed, "{client:?}: {outcome}");
            is_confirmed
        });
    }
}

/// Whatever has stood still, no SYN of this client's can have been lost.
#[test]
fn a_release_with_no_date_from_the_hosts_own_machine_acts_just_after_a_stall() {
    let Some(terminal) = terminal_with_crane() else { return };
    for (client, request) in RELEASES {
        pause(&terminal.host);
        thread::sleep(Duration::from_millis(2_100));
        terminal.host.signal(Signal::CONT);
        take_and_assign(&terminal);
        assert_ne!(terminal.port.outcome(client, HOST, request, ""), "too_old");
        eventually("nobody drives", || !terminal.modes().contains("control"));
    }
}
