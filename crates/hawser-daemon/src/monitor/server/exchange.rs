//! One connection's request and answer. It has only one, so a request is never older than its connection.

use std::convert::Infallible;
use std::sync::atomic::{AtomicU8, Ordering::Relaxed};

use axum::Router;
use axum::body::{Body, HttpBody};
use axum::http::Request;
use axum::response::{IntoResponse, Response};
use http_body_util::{BodyExt, LengthLimitError, Limited};
use hyper::body::Incoming;
use hyper::server::conn::http1;
use hyper_util::rt::TokioIo;
use tokio::io::{AsyncRead, AsyncReadExt, AsyncWrite, AsyncWriteExt};
use tower_service::Service;

use super::connections::{CLIENT_TIMEOUT, Connection};
use crate::monitor::api::{Caller, Code, Problem};

const LONGEST_HEAD: usize = 16 << 10;
/// Enough to name 15,000 cranes.
const LONGEST_BODY: usize = 1 << 20;

/// How far a connection has got.
const NEW: u8 = 0;
const HAS_HEAD: u8 = 1;
const HAS_ANSWER: u8 = 2;

pub trait Socket: AsyncRead + AsyncWrite + Unpin {}
impl<T: AsyncRead + AsyncWrite + Unpin> Socket for T {}

pub async fn exchange(
    mut socket: impl Socket,
    connection: Connection,
    caller: Caller,
    router: Router,
) {
    let stage = AtomicU8::new(NEW);
    let service = hyper::service::service_fn(|request| async {
        stage.store(HAS_HEAD, Relaxed);
        let answer = answer(request, &connection, &caller, router.clone()).await;
        stage.store(HAS_ANSWER, Relaxed);
        Ok::<_, Infallible>(answer.into_response())
    });
    let mut http = http1::Builder::new()
        .keep_alive(false)
        .half_close(true)
        .max_buf_size(LONGEST_HEAD)
        .header_read_timeout(None)
        .serve_connection(TokioIo::new(&mut socket), service);
    let has_ended = connection.run(&mut http).await.is_some();
    let has_part_of_head = !http.into_parts().read_buf.is_empty();
    match stage.load(Relaxed) {
        _ if has_ended => close(&mut socket, &connection).await,
        HAS_ANSWER => {}
        NEW if !has_part_of_head => {}
        _ => {
            let message = format!("send the whole request within {CLIENT_TIMEOUT:?}");
            refuse(&mut socket, &connection, Problem::new(Code::Timeout, message)).await;
        }
    }
}

async fn answer(
    request: Request<Incoming>,
    connection: &Connection,
    caller: &Caller,
    mut router: Router,
) -> Result<Response, Problem> {
    let (mut head, body) = request.into_parts();
    caller.may_call()?;
    let too_large = || Problem::new(Code::TooLarge, "a request's body may have at most 1 MiB");
    if body.size_hint().lower() > LONGEST_BODY as u64 {
        return Err(too_large());
    }
    let body =
        match caller.is_known() {
            true => Limited::new(body, LONGEST_BODY).collect().await.map_err(|error| {
                match error.is::<LengthLimitError>() {
                    true => too_large(),
                    false => Problem::new(Code::BadRequest, "the body is malformed or cut short"),
                }
            })?,
            // They may only read, so they get no memory for it.
            false => Default::default(),
        };
    if !connection.set_busy() {
        return Err(Problem::new(Code::Unavailable, "too many requests are under way; try again"));
    }
    head.extensions.insert(caller.clone());
    let Ok(answer) = router.call(Request::from_parts(head, Body::from(body.to_bytes()))).await;
    // A stream of events has no length, and no end.
    if answer.body().size_hint().exact().is_some() {
        connection.wait_for_client();
    }
    Ok(answer)
}

/// Answers a client whose request cannot be read.
pub async fn refuse(socket: &mut impl Socket, connection: &Connection, problem: Problem) {
    let (status, body) = (problem.error.status(), problem.to_json());
    let text = format!(
        "HTTP/1.1 {status}\r\ncontent-type: application/json\r\ncontent-length: {}\r\nconnection: close\r\n\r\n{body}",
        body.len()
    );
    connection.run(socket.write_all(text.as_bytes())).await;
    close(socket, connection).await;
}

/// Reads what the client still sends. To close on that would reset the connection, and could lose the answer.
pub async fn close(socket: &mut impl Socket, connection: &Connection) {
    let drain = async {
        socket.shutdown().await?;
        tokio::io::copy(&mut socket.take(16 * LONGEST_BODY as u64), &mut tokio::io::sink()).await
    };
    tokio::time::timeout(CLIENT_TIMEOUT, connection.run(drain)).await.ok();
}
