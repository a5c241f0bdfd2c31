//! What each path answers. `docs/openapi.json` describes them, and a test holds it to these.

mod caller;
mod cranes;
mod desks;
mod events;
mod pages;
mod problem;
mod process;

use std::net::SocketAddr;
use std::sync::Arc;

use axum::Router;
use axum::extract::{FromRequestParts, Query};
use axum::http::{Method, header, request::Parts};
use axum::response::{IntoResponse, Response};
use axum::routing::{get, post, put};
use hawser_proto::TimeDelta;
use parking_lot::Mutex;
use serde::Serialize;
use serde::de::DeserializeOwned;

pub(super) use self::caller::Caller;
pub(super) use self::cranes::{List, Outcomes, Release, Take};
pub(crate) use self::desks::Assign;
pub(super) use self::desks::{Desks, Unassign};
pub(crate) use self::problem::{Code, Problem};
pub(crate) use self::process::{Reload, Reloads};
use super::sampler::{SamplerHandle, Subject};
use crate::incidents::History;
use crate::log::{Event, Logger, RateLimit};
use crate::switchboard::Switchboard;

/// Lines about clients that were not let in: how many at once, and the interval after those.
const REFUSALS: (u64, TimeDelta) = (20, TimeDelta::from_secs(1));

/// What the requests act on.
pub(super) struct Api {
    subject: Subject,
    sampler: SamplerHandle,
    hooks: Hooks,
    listing: cranes::Listing,
    streams: events::Places,
    refusals: Mutex<RateLimit>,
}

/// What a service has, and a program that links the library does not.
#[derive(Default)]
pub(crate) struct Hooks {
    pub logger: Option<Logger>,
    pub reloads: Option<Reloads>,
    pub switchboard: Option<Switchboard>,
    pub history: Option<History>,
}

type Shared = axum::extract::State<Arc<Api>>;

pub(super) fn router(api: Arc<Api>) -> Router {
    let routes = [
        ("/metrics", get(pages::metrics)),
        ("/status", get(pages::status)),
        ("/summary", get(pages::summary)),
        ("/history", get(pages::history)),
        ("/health", get(pages::health)),
        ("/ready", get(pages::ready)),
        ("/v1/cranes", get(cranes::list)),
        ("/v1/cranes/{crane}", get(cranes::one)),
        ("/v1/cranes/{crane}/take", post(cranes::take_one)),
        ("/v1/cranes/{crane}/release", post(cranes::release_one)),
        ("/v1/take", post(cranes::take)),
        ("/v1/release", post(cranes::release)),
        ("/v1/desks", get(desks::list)),
        ("/v1/desks/{desk}", get(desks::one).put(desks::assign).delete(desks::release)),
        ("/v1/drain", put(process::drain).delete(process::drain)),
        ("/v1/reload", post(process::reload)),
        ("/v1/events", get(events::stream)),
    ];
    let paths = routes.each_ref().map(|it| it.0).join(", ");
    let no_path = Problem::new(Code::NotFound, format!("the paths are {paths}"));
    let no_method = |it: Method| async move {
        Problem::new(
            Code::MethodNotAllowed,
            format!("this path has no {it}; see the header `Allow`"),
        )
    };
    let router = routes.into_iter().fold(Router::new(), |all, (path, it)| all.route(path, it));
    router.method_not_allowed_fallback(no_method).fallback(|| async { no_path }).with_state(api)
}

impl Api {
    pub fn new(subject: Subject, sampler: SamplerHandle, hooks: Hooks) -> Self {
        Self {
            subject,
            sampler,
            hooks,
            listing: cranes::Listing::default(),
            streams: events::Places::new(),
            refusals: RateLimit::new(REFUSALS.0, REFUSALS.1).into(),
        }
    }

    pub fn log_refusal(&self, from: SocketAddr, message: String) {
        if self.refusals.lock().allows(hawser::now()) {
            self.log(Event::ClientRefused { from, message });
        }
    }

    fn log(&self, event: Event) {
        match &self.hooks.logger {
            Some(logger) => logger.write(None, event),
            None => tracing::info!(?event, "a request"),
        }
    }
}

/// A request's query.
struct Options<T>(T);

impl<T: DeserializeOwned, S: Sync> FromRequestParts<S> for Options<T> {
    type Rejection = Problem;

    async fn from_request_parts(head: &mut Parts, _: &S) -> Result<Self, Problem> {
        let query = Query::try_from_uri(&head.uri);
        query.map(|it| Self(it.0)).map_err(|it| Problem::new(Code::BadRequest, it.body_text()))
    }
}

/// A request's body, whatever its `Content-Type`. With none, each key has its default.
fn parse<T: DeserializeOwned>(body: &[u8]) -> Result<T, Problem> {
    let body = body.strip_prefix("\u{feff}".as_bytes()).unwrap_or(body).trim_ascii();
    let parsed = match body {
        [] => serde_json::from_str("{}").map_err(|it| it.to_string()),
        [b'{', ..] => serde_json::from_slice(body).map_err(|it| it.to_string()),
        _ => Err("it is not a JSON object".into()),
    };
    parsed.map_err(|why| Problem::new(Code::BadRequest, format!("in the body: {why}")))
}

fn json(value: &impl Serialize) -> Response {
    let body = serde_json::to_string(value).expect("its maps' keys are strings");
    ([(header::CONTENT_TYPE, "application/json")], body).into_response()
}

/// Runs what waits for a worker or takes long. It runs to its end, even if the client has gone.
async fn aside<T: Send + 'static>(work: impl FnOnce() -> T + Send + 'static) -> T {
    tokio::task::spawn_blocking(work).await.expect("a panic has been printed already")
}
