//! The log's lines, as server-sent events. The log never waits for a client.

use std::convert::Infallible;
use std::sync::Arc;
use std::time::Duration;

use axum::extract::State;
use axum::response::sse::{self, Sse};
use axum::response::{IntoResponse, Response};
use futures_util::stream::{self, StreamExt};
use serde::Deserialize;
use tokio::sync::broadcast::{self, error::RecvError};
use tokio::sync::{Mutex, OwnedSemaphorePermit, Semaphore, watch};
use tokio::time::{Interval, MissedTickBehavior, interval, timeout};

use super::{Caller, Code, Options, Problem, Shared};
use crate::log::{Event, Line};
use crate::monitor::server::TlsPorts;

pub const MOST_STREAMS: usize = 32;
/// A comment this often shows each end that the other is there.
const PING_EVERY: Duration = Duration::from_secs(5);
/// A request that finds no place has all streams write so many comments, and waits this long after each.
const PROBES: usize = 5;
const PROBE_EVERY: Duration = Duration::from_millis(100);

/// The places for streams. A client that has gone looks like one that has only finished sending, until a write to it has
/// brought a reset and the next has failed.
pub(super) struct Places {
    free: Arc<Semaphore>,
    probe: watch::Sender<()>,
    /// Only one request waits, so that they cannot keep commands out.
    probing: Mutex<()>,
}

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
    probes: watch::Receiver<()>,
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
        || Problem::new(Code::Unavailable, format!("{MOST_STREAMS} streams of events are open"));
    let _permit = api.streams.take().await.ok_or_else(full)?;
    let probes = api.streams.probe.subscribe();
    let (lines, reloads, mut pings) = (logger.subscribe(), caller.ports(), interval(PING_EVERY));
    pings.set_missed_tick_behavior(MissedTickBehavior::Delay);
    let subscription = Subscription { lines, wanted, caller, reloads, pings, probes, _permit };
    let events = stream::unfold(subscription, async |mut it| Some((it.next().await?, it)));
    Ok(Sse::new(events.map(Ok::<_, Infallible>)).into_response())
}

impl Places {
    pub fn new() -> Self {
        let free = Semaphore::new(MOST_STREAMS).into();
        Self { free, probe: watch::Sender::new(()), probing: Mutex::new(()) }
    }

    async fn take(&self) -> Option<OwnedSemaphorePermit> {
        if let Ok(place) = self.free.clone().try_acquire_owned() {
            return Some(place);
        }
        let _probing = self.probing.try_lock().ok()?;
        for _ in 0..PROBES {
            self.probe.send_replace(());
            if let Ok(place) = timeout(PROBE_EVERY, self.free.clone().acquire_owned()).await {
                return place.ok();
            }
        }
        None
    }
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
                Ok(()) = self.probes.changed() => Err(true),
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
