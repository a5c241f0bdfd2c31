//! The pages for Prometheus, health checks and `hawser status`. Their failures are lines of text.

use axum::extract::State;
use axum::http::{StatusCode, header};
use axum::response::{IntoResponse, Response};
use serde::de::Error;
use serde::{Deserialize, Deserializer};

use super::{Options, Problem, Shared, aside, json};
use crate::monitor::{Status, metrics};

/// The peers that have all their series, unless a scrape asks for another number.
const NAMED_PEERS: usize = 20;

#[derive(Deserialize)]
pub struct Worst {
    peers: Option<usize>,
    /// For the status: the ids of further peers to list, with commas between them.
    #[serde(default, deserialize_with = "numbers")]
    ids: Vec<u32>,
}

fn numbers<'de, D: Deserializer<'de>>(text: D) -> Result<Vec<u32>, D::Error> {
    let text = String::deserialize(text)?;
    text.split_terminator(',').map(|it| it.parse().map_err(D::Error::custom)).collect()
}

pub async fn metrics(api: Shared, Options(Worst { peers, .. }): Options<Worst>) -> Response {
    page(api, move |status| {
        let kind = [(header::CONTENT_TYPE, metrics::CONTENT_TYPE)];
        (kind, metrics::render(status, peers.unwrap_or(NAMED_PEERS))).into_response()
    })
    .await
}

pub async fn status(api: Shared, Options(Worst { peers, ids }): Options<Worst>) -> Response {
    page(api, move |status| json(&status.with_worst(peers.unwrap_or(usize::MAX), &ids))).await
}

pub async fn health(api: Shared) -> Response {
    page(api, |_| "ok\n".into_response()).await
}

pub async fn ready(api: Shared) -> Response {
    page(api, |it| if it.is_ready() { "ok\n".into_response() } else { unavailable("not ready") })
        .await
}

async fn page(
    State(api): Shared,
    render: impl FnOnce(&Status) -> Response + Send + 'static,
) -> Response {
    let stuck = || unavailable(&Problem::stuck().message);
    aside(move || api.sampler.status().map_or_else(stuck, |it| render(&it))).await
}

fn unavailable(why: &str) -> Response {
    (StatusCode::SERVICE_UNAVAILABLE, format!("{why}\n")).into_response()
}
