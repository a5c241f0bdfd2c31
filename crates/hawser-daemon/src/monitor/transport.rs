//! One request to a process, and its answer.

use std::io;
use std::net::SocketAddr;
use std::os::unix::net::UnixStream;
use std::sync::LazyLock;
use std::time::Duration;

use axum::http::{Method, Request, StatusCode, header};
use futures_util::stream::{FuturesUnordered, StreamExt};
use http_body_util::{BodyExt, Limited};
use hyper::body::Bytes;
use hyper_util::rt::TokioIo;
use rustix::net::sockopt::{Timeout, set_socket_timeout};
use rustix::net::{AddressFamily, SocketAddrUnix, SocketFlags, SocketType, socket_with};
use rustls::pki_types::ServerName;
use tokio::io::{AsyncRead, AsyncWrite};
use tokio::net::TcpStream;
use tokio::runtime::{Builder, Runtime};
use tokio::time::timeout;
use tokio_rustls::TlsConnector;

use super::release::USER_AGENT;
use super::tls::{self, Identity};

/// Longer than a process takes to say that its workers are not answering.
pub const ANSWER_TIMEOUT: Duration = Duration::from_secs(5);
/// The next address of a name is tried after this time, beside those that have not answered (RFC 8305).
const NEXT_ADDRESS_AFTER: Duration = Duration::from_millis(100);
/// Some ten times the status of 8,000 streams.
const LONGEST_ANSWER: usize = 128 << 20;

/// It has no thread: those that wait for an answer drive it.
static RUNTIME: LazyLock<io::Result<Runtime>> =
    LazyLock::new(|| Builder::new_current_thread().enable_all().build());

#[derive(Clone, Debug, PartialEq, Eq)]
pub enum Location {
    Local { pid: u32, socket: String },
    Plain(String),
    Tls(String, Identity),
}

pub type Answer = (StatusCode, Bytes);

impl Location {
    /// A local socket is connected at once, since that may block. Inside the runtime it would hold up the requests of all
    /// other threads.
    pub fn ask(
        &self,
        method: Method,
        page: &str,
        body: String,
        patience: Duration,
    ) -> impl Future<Output = io::Result<Answer>> {
        let (host, local) = match self {
            Self::Local { socket, .. } => ("localhost", Some(connect_local(socket))),
            Self::Plain(address) | Self::Tls(address, _) => (address.as_str(), None),
        };
        let request = Request::builder().method(method).uri(page).header(header::HOST, host);
        let request = request.header(header::USER_AGENT, USER_AGENT);
        let request = request.header(header::CONTENT_TYPE, "application/json").body(body);
        async move {
            let request = request.map_err(io::Error::other)?;
            if let Some(socket) = local.transpose()? {
                socket.set_nonblocking(true)?;
                let socket = tokio::net::UnixStream::from_std(socket)?;
                return within(patience, exchange(socket, request)).await;
            }
            let socket = connect(host).await?;
            let Self::Tls(_, Identity(config)) = self else {
                return within(patience, exchange(socket, request)).await;
            };
            let name = host.rsplit_once(':').map_or(host, |it| it.0).trim_matches(['[', ']']);
            let name = ServerName::try_from(name.to_owned()).map_err(io::Error::other)?;
            within(patience, async {
                let socket = TlsConnector::from(config.clone()).connect(name, socket).await;
                exchange(socket.map_err(|it| cause(&it))?, request).await
            })
            .await
        }
    }
}

/// Connects with a time limit. Any user can listen under such a name, and then never accept.
pub fn connect_local(name: &str) -> io::Result<UnixStream> {
    let socket = socket_with(AddressFamily::UNIX, SocketType::STREAM, SocketFlags::CLOEXEC, None)?;
    hawser_io::refuse_descriptors(&socket);
    set_socket_timeout(&socket, Timeout::Send, Some(ANSWER_TIMEOUT))?;
    rustix::net::connect(&socket, &SocketAddrUnix::new_abstract_name(name.as_bytes())?)?;
    Ok(socket.into())
}

async fn connect(address: &str) -> io::Result<TcpStream> {
    let name = address.to_owned();
    let addresses = match address.parse() {
        Ok(address) => vec![address],
        Err(_) => tokio::task::spawn_blocking(move || hawser::config::look_up(&name)).await??,
    };
    let socket = first_to_answer(addresses).await?;
    socket.set_nodelay(true).and(Ok(socket))
}

async fn first_to_answer(addresses: Vec<SocketAddr>) -> io::Result<TcpStream> {
    let (mut tries, mut last) = (FuturesUnordered::new(), Err(io::ErrorKind::NotFound.into()));
    let timed_out = |_| io::Error::new(io::ErrorKind::TimedOut, "connection timed out");
    for address in addresses {
        tries.push(async move {
            timeout(ANSWER_TIMEOUT, TcpStream::connect(address)).await.map_err(timed_out)?
        });
        last = timeout(NEXT_ADDRESS_AFTER, tries.next()).await.ok().flatten().unwrap_or(last);
        if last.is_ok() {
            return last;
        }
    }
    while last.is_err()
        && let Some(next) = tries.next().await
    {
        last = next;
    }
    last
}

/// Drives requests on this thread.
pub fn block_on<T>(work: impl Future<Output = io::Result<T>>) -> io::Result<T> {
    RUNTIME.as_ref().map_err(|it| io::Error::new(it.kind(), it.to_string()))?.block_on(work)
}

pub async fn within<T>(
    patience: Duration,
    work: impl Future<Output = io::Result<T>>,
) -> io::Result<T> {
    let silent =
        |_| io::Error::new(io::ErrorKind::TimedOut, "it does not answer; it may be paused");
    timeout(patience, work).await.map_err(silent)?
}

async fn exchange(
    socket: impl AsyncRead + AsyncWrite + Unpin,
    request: Request<String>,
) -> io::Result<Answer> {
    let handshake = hyper::client::conn::http1::handshake(TokioIo::new(socket)).await;
    let (mut sender, connection) = handshake.map_err(|it| cause(&it))?;
    let answer = async move {
        let (head, body) =
            sender.send_request(request).await.map_err(|it| cause(&it))?.into_parts();
        let body = Limited::new(body, LONGEST_ANSWER).collect().await.map_err(|it| cause(&*it))?;
        Ok((head.status, body.to_bytes()))
    };
    // It ends when the sender is dropped. A refusal of TLS may show only here.
    match tokio::join!(answer, connection) {
        (Err(_), Err(error)) => Err(cause(&error)),
        (answer, _) => answer,
    }
}

/// The innermost cause, in the operator's words.
fn cause(error: &(dyn std::error::Error + 'static)) -> io::Error {
    let inner = error.downcast_ref::<io::Error>().and_then(io::Error::get_ref);
    match (error.downcast_ref::<rustls::Error>(), inner, error.source()) {
        (Some(error), ..) => io::Error::other(tls::explain(error)),
        (_, Some(inner), _) => cause(inner),
        (.., Some(source)) => cause(source),
        _ if error.downcast_ref().is_some_and(hyper::Error::is_parse) => {
            io::Error::other("its answer is not HTTP")
        }
        _ => io::Error::other(error.to_string()),
    }
}

#[cfg(test)]
mod tests {
    use std::net::{TcpListener, TcpStream};
    use std::time::Instant;

    use super::*;

    #[test]
    fn an_address_that_is_silent_does_not_hold_up_the_next() {
        let [full, sound] = [(); 2].map(|()| TcpListener::bind("127.0.0.1:0").unwrap());
        let addresses = [&full, &sound].map(|it| it.local_addr().unwrap());
        // A full queue answers no SYN.
        rustix::net::listen(&full, 0).unwrap();
        let _queued = TcpStream::connect(addresses[0]).unwrap();
        let began = Instant::now();
        assert_eq!(
            block_on(first_to_answer(addresses.into())).unwrap().peer_addr().unwrap(),
            addresses[1]
        );
        assert!(began.elapsed() < ANSWER_TIMEOUT);
    }
}
