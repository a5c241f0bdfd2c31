//! Just enough HTTP: one request for each connection, a few connections at a time, and none for long.

use std::io::{self, Read, Write};
use std::net::TcpListener;
use std::os::fd::AsFd;
use std::os::linux::net::SocketAddrExt;
use std::os::unix::net::{self, UnixListener, UnixStream};
use std::sync::Arc;
use std::thread::{self, JoinHandle};
use std::time::{Duration, Instant};

use hawser_io::{Poller, Waker};
use rustix::net::SendFlags;
use rustix::net::sockopt::{Timeout, set_socket_timeout, socket_peercred};

use super::watcher::Window;
use super::{SOCKET_PREFIX, Subject, metrics};
use hawser::runtime::clock::entropy;

/// The most connections at a time to each listener. More are closed at once.
const CONNECTIONS: usize = 16;
/// The time for a request to come, and again for its answer to be taken.
const PATIENCE: Duration = Duration::from_secs(5);
const LONGEST_REQUEST: usize = 8 << 10;
/// The streams that have series of their own, unless a scrape asks for another number.
const NAMED_STREAMS: usize = 32;

const TCP: u64 = 0;
const UNIX: u64 = 1;
const STOP: u64 = 2;

const TEXT: &str = "text/plain; charset=utf-8";

pub(super) struct Server {
    stop: Arc<Waker>,
    thread: Option<JoinHandle<()>>,
}

/// Answers one listener's connections. Each holds a reference, which is how they are counted.
struct Desk {
    window: Window,
    subject: Subject,
}

struct Answer {
    status: &'static str,
    kind: &'static str,
    body: String,
}

impl Server {
    pub fn start(tcp: TcpListener, window: Window, subject: Subject) -> io::Result<Self> {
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
        // Two, so that a flood from the network does not lock the operator out.
        let [public, local] =
            [(); 2].map(|()| Arc::new(Desk { window: window.clone(), subject: subject.clone() }));
        let thread = thread::Builder::new().name("monitor".into()).spawn(move || {
            loop {
                let ready = poller.wait(None).expect("waiting on a valid descriptor cannot fail");
                for &token in ready {
                    let admitted = match token {
                        TCP => tcp.accept().and_then(|(caller, _)| public.admit(caller, false)),
                        UNIX => unix.accept().and_then(|(caller, _)| {
                            let trusted = is_operator(&caller);
                            local.admit(caller, trusted)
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

/// Whoever could stop the process with a signal may also drain it.
fn is_operator(caller: &UnixStream) -> bool {
    socket_peercred(caller).is_ok_and(|it| it.uid.is_root() || it.uid == rustix::process::geteuid())
}

impl Desk {
    fn admit<S>(self: &Arc<Self>, caller: S, trusted: bool) -> io::Result<()>
    where
        S: Read + AsFd + Send + 'static,
    {
        if Arc::strong_count(self) <= CONNECTIONS {
            let desk = self.clone();
            // A caller that is slow or has gone gets no answer.
            thread::Builder::new().spawn(move || desk.serve(caller, trusted).ok())?;
        }
        Ok(())
    }

    fn serve(&self, mut caller: impl Read + AsFd, trusted: bool) -> io::Result<()> {
        let (method, target) = read_request(&mut Hurried::new(&mut caller, PATIENCE))?;
        let Answer { status, kind, body } = self.answer(&method, &target, trusted);
        let mut text = format!(
            "HTTP/1.1 {status}\r\nContent-Type: {kind}\r\nContent-Length: {}\r\n\
             Connection: close\r\n\r\n",
            body.len()
        );
        if method != "HEAD" {
            text += &body;
        }
        Hurried::new(caller, PATIENCE).write_all(text.as_bytes())
    }

    fn answer(&self, method: &str, target: &str, trusted: bool) -> Answer {
        let (path, query) = target.split_once('?').unwrap_or((target, ""));
        match (method, path) {
            ("GET" | "HEAD", "/metrics" | "/status" | "/health" | "/ready") => {
                self.tell(path, query)
            }
            ("PUT" | "DELETE", "/drain") if trusted => self.drain(method == "PUT"),
            (_, "/drain") => {
                plain("403 Forbidden", "only root or the relay's user, on its machine")
            }
            _ => plain("404 Not Found", "there are /metrics, /status, /health and /ready"),
        }
    }

    fn tell(&self, path: &str, query: &str) -> Answer {
        let streams = query.split('&').find_map(|pair| pair.strip_prefix("streams="));
        let Ok(streams) = streams.map(str::parse).transpose() else {
            return plain("400 Bad Request", "`streams` must be a number");
        };
        let Some(status) = self.window.look() else {
            return plain("503 Service Unavailable", "a worker is not answering");
        };
        match path {
            "/metrics" => Answer {
                status: "200 OK",
                kind: "text/plain; version=0.0.4; charset=utf-8",
                body: metrics::render(&status.with_worst(streams.unwrap_or(NAMED_STREAMS))),
            },
            "/status" => {
                let status = status.with_worst(streams.unwrap_or(usize::MAX));
                let body = serde_json::to_string(&status).expect("its maps' keys are strings");
                Answer { status: "200 OK", kind: "application/json", body }
            }
            "/ready" if !status.is_ready() => plain("503 Service Unavailable", "not ready"),
            _ => plain("200 OK", "ok"),
        }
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

/// The request's method and target.
fn read_request(caller: &mut impl Read) -> io::Result<(String, String)> {
    let (mut bytes, mut filled) = ([0; LONGEST_REQUEST], 0);
    loop {
        match caller.read(&mut bytes[filled..])? {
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

/// A socket with one time limit for all its calls, so that a trickle of bytes cannot prolong it.
pub(super) struct Hurried<S> {
    socket: S,
    until: Instant,
}

impl<S: AsFd> Hurried<S> {
    pub fn new(socket: S, limit: Duration) -> Self {
        Self { socket, until: Instant::now() + limit }
    }

    fn limit(&self, direction: Timeout) -> io::Result<()> {
        let left = self.until.checked_duration_since(Instant::now());
        Ok(set_socket_timeout(&self.socket, direction, Some(left.ok_or(io::ErrorKind::TimedOut)?))?)
    }
}

impl<S: AsFd + Read> Read for Hurried<S> {
    fn read(&mut self, bytes: &mut [u8]) -> io::Result<usize> {
        self.limit(Timeout::Recv)?;
        self.socket.read(bytes)
    }
}

impl<S: AsFd> Write for Hurried<S> {
    fn write(&mut self, bytes: &[u8]) -> io::Result<usize> {
        self.limit(Timeout::Send)?;
        // A C program that links the library may not be ignoring SIGPIPE.
        Ok(rustix::net::send(&self.socket, bytes, SendFlags::NOSIGNAL)?)
    }

    fn flush(&mut self) -> io::Result<()> {
        Ok(())
    }
}
