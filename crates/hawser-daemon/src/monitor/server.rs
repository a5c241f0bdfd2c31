//! A minimal HTTP server: one request for each connection, and one thread for each connection.

use std::io::{self, Read, Write};
use std::net::TcpListener;
use std::os::fd::OwnedFd;
use std::os::linux::net::SocketAddrExt;
use std::os::unix::net::{self, UnixListener};
use std::sync::Arc;
use std::thread::{self, JoinHandle};
use std::time::Duration;

use hawser::runtime::clock::{entropy, now};
use hawser_io::{Poller, Waker};
use hawser_proto::{Time, TimeDelta};
use rustix::net::sockopt::socket_peercred;
use serde::{Deserialize, Serialize};

use super::connections::{Client, Connection, Connections};
use super::metrics;
use super::reloads::SharedReloads;
use super::sampler::{SamplerHandle, Subject};
use super::timed_socket::TimedSocket;

/// What the name of each process's Unix socket starts with.
pub(super) const SOCKET_PREFIX: &str = "hawser/";

/// The time for a request to come, and again for its answer to be taken.
const CLIENT_TIMEOUT: Duration = Duration::from_secs(5);
/// A client waits five seconds for an answer, and a take can have its effect for up to three. So it must start
/// within the rest. Otherwise a console that was paused would obey a command that was reported as failed.
const TAKE_STARTS_WITHIN: TimeDelta = TimeDelta::from_secs(2);
const LONGEST_REQUEST: usize = 8 << 10;
/// An operator's request can name 8,000 cranes.
const LONGEST_COMMAND: usize = 512 << 10;
/// The peers that have series of their own, unless a scrape asks for another number.
const NAMED_PEERS: usize = 20;

const TCP: u64 = 0;
const UNIX: u64 = 1;
const STOP: u64 = 2;

const TEXT: &str = "text/plain; charset=utf-8";

/// The peers that an endpoint could take or release.
#[derive(Debug, Default, Serialize, Deserialize)]
pub struct Cranes {
    /// Each with whether it lists its consoles.
    pub names: Vec<(String, bool)>,
    /// The endpoint's own clock, which a command gives back to show its age.
    pub(super) listed_at: u64,
    /// The same when the command began, if this list is for a later batch of it.
    #[serde(default)]
    pub(super) first_listed_at: u64,
}

pub(super) struct Server {
    stop: Arc<Waker>,
    thread: Option<JoinHandle<()>>,
}

/// Answers the requests of one class of client. Each class has its own table of connections, so that
/// neither the network nor another user can keep the operator out.
struct Handler {
    sampler: SamplerHandle,
    subject: Subject,
    reloads: SharedReloads,
    connections: Connections,
    /// Whether these clients may drain a relay, take or release a peer, and read why a file was refused.
    trusted: bool,
}

struct Answer {
    status: &'static str,
    kind: &'static str,
    body: String,
}

impl Server {
    pub fn start(
        tcp: TcpListener,
        handle: SamplerHandle,
        subject: Subject,
        reloads: &SharedReloads,
    ) -> io::Result<Self> {
        // The id alone would not do: containers that share a network may each have a process 1.
        let [a, b, c, d, ..] = entropy()?;
        let name = format!(
            "{SOCKET_PREFIX}{}-{:08x}",
            std::process::id(),
            u32::from_be_bytes([a, b, c, d])
        );
        let unix = UnixListener::bind_addr(&net::SocketAddr::from_abstract_name(name)?)?;
        let (mut poller, stop) = (Poller::new()?, Arc::new(Waker::new()?));
        tcp.set_nonblocking(true)?;
        unix.set_nonblocking(true)?;
        poller.add(&tcp, TCP)?;
        poller.add(&unix, UNIX)?;
        poller.add(&stop, STOP)?;
        let [network, users, operators] = [false, false, true].map(|trusted| {
            let (sampler, subject, reloads) = (handle.clone(), subject.clone(), reloads.clone());
            Arc::new(Handler {
                sampler,
                subject,
                reloads,
                connections: Connections::default(),
                trusted,
            })
        });
        let thread = thread::Builder::new().name("monitor".into()).spawn(move || {
            loop {
                let ready = poller.wait(None).expect("waiting on a valid descriptor cannot fail");
                for &token in ready {
                    let admitted = match token {
                        TCP => tcp.accept().and_then(|(socket, from)| {
                            network.admit(Client::Address(from.ip()), socket.into())
                        }),
                        UNIX => unix.accept().and_then(|(socket, _)| {
                            // Whoever could stop the process with a signal may also drain it.
                            let user = socket_peercred(&socket)?.uid;
                            let is_operator = user.is_root() || user == rustix::process::geteuid();
                            let handler = if is_operator { &operators } else { &users };
                            handler.admit(Client::User(user.as_raw()), socket.into())
                        }),
                        _ => return,
                    };
                    if admitted.is_err() {
                        // Out of descriptors or threads, and the listener is still readable.
                        thread::sleep(Duration::from_millis(50));
                    }
                }
            }
        })?;
        Ok(Self { stop, thread: Some(thread) })
    }
}

impl Drop for Server {
    fn drop(&mut self) {
        self.stop.wake();
        // A panic has been printed already.
        self.thread.take().map(JoinHandle::join);
    }
}

impl Handler {
    fn admit(self: &Arc<Self>, client: Client, socket: OwnedFd) -> io::Result<()> {
        if let Some(connection) = self.connections.admit(client, socket) {
            let handler = self.clone();
            // A client that is slow or has gone gets no answer.
            thread::Builder::new().spawn(move || handler.serve(&connection).ok())?;
        }
        Ok(())
    }

    fn serve(&self, connection: &Connection) -> io::Result<()> {
        let socket = || TimedSocket::new(connection.socket(), CLIENT_TIMEOUT);
        let (method, target) = read_request(&mut socket(), self.trusted)?;
        let answer = connection.while_busy(|| self.answer(&method, &target));
        let Answer { status, kind, body } = answer.ok_or(io::ErrorKind::ConnectionAborted)?;
        let mut text = format!(
            "HTTP/1.1 {status}\r\nContent-Type: {kind}\r\nContent-Length: {}\r\n\
             Connection: close\r\n\r\n",
            body.len()
        );
        if method != "HEAD" {
            text += &body;
        }
        socket().write_all(text.as_bytes())
    }

    fn answer(&self, method: &str, target: &str) -> Answer {
        let (path, query) = target.split_once('?').unwrap_or((target, ""));
        match (method, path) {
            ("GET" | "HEAD", "/metrics" | "/status" | "/health" | "/ready") => {
                self.page(path, query)
            }
            (_, "/control") => self.control(method, query),
            ("PUT" | "DELETE", "/drain") if self.trusted => self.drain(method == "PUT"),
            (_, "/drain") => {
                plain("403 Forbidden", "only root or the relay's user, on its machine")
            }
            ("GET", "/reloads") if self.trusted => json(&*self.reloads.lock()),
            (_, "/reloads") => {
                plain("403 Forbidden", "only root or the service's user, on its machine")
            }
            _ => plain("404 Not Found", "there are /metrics, /status, /health and /ready"),
        }
    }

    fn page(&self, path: &str, query: &str) -> Answer {
        let peers = query.split('&').find_map(|pair| pair.strip_prefix("peers="));
        let Ok(peers) = peers.map(str::parse).transpose() else {
            return plain("400 Bad Request", "`peers` must be a number");
        };
        let Some(status) = self.sampler.status() else {
            return plain("503 Service Unavailable", "a worker is not answering");
        };
        match path {
            "/metrics" => Answer {
                status: "200 OK",
                kind: "text/plain; version=0.0.4; charset=utf-8",
                body: metrics::render(&status.with_worst(peers.unwrap_or(NAMED_PEERS))),
            },
            "/status" => json(&status.with_worst(peers.unwrap_or(usize::MAX))),
            "/ready" if !status.is_ready() => plain("503 Service Unavailable", "not ready"),
            _ => plain("200 OK", "ok"),
        }
    }

    /// A GET gives the [`Cranes`] of this console. The other methods take or release those in the query, which is
    /// that answer's two times and then their names, with commas between. They give each one's error, or null.
    /// A POST takes those of them that wait for it, and gives their names with their errors.
    fn control(&self, method: &str, query: &str) -> Answer {
        let Subject::Endpoint(control) = &self.subject else {
            return plain("404 Not Found", "only an endpoint can be a console");
        };
        let mut words = query.split(',');
        let mut time =
            || Time::from_nanos(words.next().and_then(|it| it.parse().ok()).unwrap_or(0));
        let times = Some([time(), time().min(now()) + TAKE_STARTS_WITHIN]);
        let (cranes, listed_at) = (Vec::from_iter(words), now().as_nanos());
        let outcomes = match method {
            "GET" => {
                return json(&Cranes {
                    listed_at,
                    first_listed_at: listed_at,
                    names: control.cranes(),
                });
            }
            "PUT" if self.trusted => control.take(&cranes, times),
            "POST" if self.trusted => {
                let taken = control.take_waiting(&cranes, times).into_iter();
                return json(&Vec::from_iter(
                    taken.map(|(name, it)| (name, it.err().map(|it| it.to_string()))),
                ));
            }
            "DELETE" if self.trusted => control.release(&cranes),
            _ => return plain("403 Forbidden", "only root or the endpoint's user, on its machine"),
        };
        json(&Vec::from_iter(outcomes.into_iter().map(|it| Some(it.err()?.to_string()))))
    }

    fn drain(&self, draining: bool) -> Answer {
        let Subject::Relay(control, _) = &self.subject else {
            return plain("404 Not Found", "only a relay can be drained");
        };
        match control.set_draining(draining) {
            Ok(()) => plain("200 OK", "ok"),
            Err(error) => plain("503 Service Unavailable", &error.to_string()),
        }
    }
}

fn plain(status: &'static str, line: &str) -> Answer {
    Answer { status, kind: TEXT, body: format!("{line}\n") }
}

fn json(value: &impl serde::Serialize) -> Answer {
    let body = serde_json::to_string(value).expect("its maps' keys are strings");
    Answer { status: "200 OK", kind: "application/json", body }
}

/// The request's method and target.
fn read_request(client: &mut impl Read, is_trusted: bool) -> io::Result<(String, String)> {
    let longest = if is_trusted { LONGEST_COMMAND } else { LONGEST_REQUEST };
    let (mut bytes, mut filled) = (vec![0; longest], 0);
    loop {
        match client.read(&mut bytes[filled..])? {
            0 => return Err(io::ErrorKind::UnexpectedEof.into()),
            more => filled += more,
        }
        let mut headers = [httparse::EMPTY_HEADER; 64];
        let mut request = httparse::Request::new(&mut headers);
        if request.parse(&bytes[..filled]).map_err(io::Error::other)?.is_complete()
            && let (Some(method), Some(target)) = (request.method, request.path)
        {
            return Ok((method.to_owned(), target.to_owned()));
        }
    }
}
