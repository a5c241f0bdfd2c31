//! The pages for Prometheus, health checks and `hawser status`. Their failures are lines of text.

use axum::extract::State;
use axum::http::{HeaderMap, StatusCode, header};
use axum::response::{IntoResponse, Response};
use serde::de::Error;
use serde::{Deserialize, Deserializer};

use super::{Caller, Options, Problem, Shared, aside, json};
use crate::incidents::{Entry, Excerpt, Query};
use crate::monitor::sampler::Subject;
use crate::monitor::{Status, Summary, metrics, release};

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

pub async fn status(
    api: Shared,
    headers: HeaderMap,
    Options(Worst { peers, ids }): Options<Worst>,
) -> Response {
    page(api, move |status| {
        let status = status.with_worst(peers.unwrap_or(usize::MAX), &ids);
        release::refusal_of_0_3(&headers, &status)
            .map_or_else(|| json(&status), |it| unavailable(&it))
    })
    .await
}

pub async fn summary(api: Shared, caller: Caller) -> Response {
    let (subject, board) = (api.subject.clone(), api.hooks.switchboard.clone());
    page(api, move |status| {
        let draining = matches!(subject, Subject::Endpoint(it) if it.is_draining());
        let mut summary = Summary::new(status, draining, board.as_ref());
        summary.desks.iter_mut().filter(|_| !caller.is_known()).for_each(|it| it.operator = None);
        json(&summary)
    })
    .await
}

/// It needs no worker, so a process that is stuck still answers.
pub async fn history(
    State(api): Shared,
    caller: Caller,
    Options(query): Options<Query>,
) -> Response {
    aside(move || {
        match api.hooks.history.as_ref().map_or(Ok(Excerpt::default()), |it| it.read(&query)) {
            Ok(mut excerpt) => {
                excerpt
                    .entries
                    .iter_mut()
                    .filter(|_| !caller.is_known())
                    .for_each(Entry::anonymise);
                json(&excerpt)
            }
            Err(error) => unavailable(&error.to_string()),
        }
    })
    .await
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
