//! The log's lines, as server-sent events. The log never waits for a client.

use std::convert::Infallible;
use std::sync::Arc;
use std::time::Duration;

use axum::extract::State;
use axum::response::sse::{self, Sse};
use axum::response::{IntoResponse, Response};
use futures_util::stream::{self, StreamExt};
use serde::Deserialize;
use tokio::sync::OwnedSemaphorePermit;
use tokio::sync::broadcast::{self, error::RecvError};
use tokio::time::{Interval, MissedTickBehavior, interval};

use super::{Caller, Code, Options, Problem, Shared};
use crate::log::{Event, Line};
use crate::monitor::server::TlsPorts;

pub const MOST_STREAMS: usize = 32;
/// A comment this often shows each end that the other is there.
const PING_EVERY: Duration = Duration::from_secs(5);

#[derive(Deserialize)]
#[serde(deny_unknown_fields)]
pub struct Filter {
    /// Their names, with commas between.
    event: Option<String>,
}

/// Only the name of an event.
#[derive(Deserialize)]
struct Kind<'a> {
    event: &'a str,
}

struct Subscription {
    lines: broadcast::Receiver<Arc<str>>,
    wanted: Option<String>,
    caller: Caller,
    reloads: Option<TlsPorts>,
    pings: Interval,
    _permit: OwnedSemaphorePermit,
}

pub(super) async fn stream(
    State(api): Shared,
    caller: Caller,
    Options(Filter { event: wanted }): Options<Filter>,
) -> Result<Response, Problem> {
    caller.must_be_known()?;
    wanted.iter().flat_map(|it| it.split(',')).try_for_each(check_kind)?;
    let no_log = Problem::new(Code::NotFound, "this program has no log");
    let logger = api.hooks.logger.as_ref().ok_or(no_log)?;
    let full =
        |_| Problem::new(Code::Unavailable, format!("{MOST_STREAMS} streams of events are open"));
    let _permit = api.streams.clone().try_acquire_owned().map_err(full)?;
    let (lines, reloads, mut pings) = (logger.subscribe(), caller.ports(), interval(PING_EVERY));
    pings.set_missed_tick_behavior(MissedTickBehavior::Delay);
    let subscription = Subscription { lines, wanted, caller, reloads, pings, _permit };
    let events = stream::unfold(subscription, async |mut it| Some((it.next().await?, it)));
    Ok(Sse::new(events.map(Ok::<_, Infallible>)).into_response())
}

impl Subscription {
    /// There is none once the caller has lost the right to them.
    async fn next(&mut self) -> Option<sse::Event> {
        loop {
            let reloaded = async { self.reloads.as_mut()?.changed().await.ok() };
            let line = tokio::select! {
                biased;
                Some(()) = reloaded => Err(false),
                _ = self.pings.tick() => Err(true),
                line = self.lines.recv() => Ok(line),
            };
            let line = match line {
                Ok(Ok(line)) => line,
                Ok(Err(RecvError::Lagged(count))) => {
                    Line::new(hawser::now(), None, Event::LinesDropped { count }).to_string().into()
                }
                Ok(Err(RecvError::Closed)) => return None,
                Err(is_ping) => {
                    self.caller.may_call().ok()?;
                    if is_ping {
                        return Some(sse::Event::default().comment(""));
                    }
                    continue;
                }
            };
            let Kind { event } = serde_json::from_str(&line).expect("the log wrote it");
            let is_wanted = |wanted: &String| wanted.split(',').any(|it| it == event);
            if event == "lines_dropped" || self.wanted.as_ref().is_none_or(is_wanted) {
                return Some(sse::Event::default().data(&*line));
            }
        }
    }
}

/// A name that is misspelt would give a stream with nothing in it.
fn check_kind(name: &str) -> Result<(), Problem> {
    let parsed = serde_json::from_value::<Event>(serde_json::json!({ "event": name }));
    let unknown =
        parsed.err().map(|it| it.to_string()).filter(|it| it.starts_with("unknown variant"));
    unknown.map_or(Ok(()), |why| Err(Problem::new(Code::BadRequest, format!("`event`: {why}"))))
}
