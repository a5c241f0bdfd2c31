//! The commands for a whole process: drain and reload.

use std::sync::mpsc;

use axum::body::Bytes;
use axum::extract::State;
use axum::http::Method;
use axum::response::Response;
use serde::{Deserialize, Serialize};

use super::caller::Commander;
use super::{Api, Code, Problem, Shared, aside, json, parse};
use crate::log::{Action, Changes};
use crate::monitor::sampler::Subject;

/// Asks a service to read its file again. A signal wants no answer.
pub type Reload = Option<mpsc::SyncSender<Result<Changes, String>>>;
pub type Reloads = mpsc::SyncSender<Reload>;

#[derive(Deserialize)]
#[serde(deny_unknown_fields)]
struct Body {
    operator: Option<String>,
}

#[derive(Serialize)]
struct Drain {
    draining: bool,
}

pub(super) async fn drain(
    api: Shared,
    method: Method,
    by: Commander,
    body: Bytes,
) -> Result<Response, Problem> {
    let draining = method == Method::PUT;
    let action = if draining { Action::Drain } else { Action::Undrain };
    command(api, by, action, &body, move |api| {
        match &api.subject {
            Subject::Relay(control, _) => control.set_draining(draining)?,
            Subject::Endpoint(control) => control.set_draining(draining),
        }
        Ok(json(&Drain { draining }))
    })
    .await
}

pub(super) async fn reload(api: Shared, by: Commander, body: Bytes) -> Result<Response, Problem> {
    command(api, by, Action::Reload, &body, |api| {
        let (reply, outcome) = mpsc::sync_channel(1);
        api.hooks.reloads.iter().zip([reply]).for_each(|(it, reply)| _ = it.send(Some(reply)));
        let no_service =
            |_| Problem::new(Code::NotFound, "this program does not reload on request");
        let changes = outcome.recv().map_err(no_service)?;
        changes.map(|it| json(&it)).map_err(|why| Problem::new(Code::NotReloaded, why))
    })
    .await
}

async fn command(
    State(api): Shared,
    by: Commander,
    action: Action,
    body: &[u8],
    act: impl FnOnce(&Api) -> Result<Response, Problem> + Send + 'static,
) -> Result<Response, Problem> {
    let by = by.acting_for(parse::<Body>(body)?.operator)?;
    by.check(&api, action, &[None])?;
    // Its client may have been told that it failed, and have given the opposite command since.
    if action != Action::Reload && hawser::now() > by.caller.arrival.start_by(None) {
        let problem = Problem::new(Code::TooOld, hawser::HandoverError::Stale.to_string());
        by.log(&api, action, None, Some(&problem));
        return Err(problem);
    }
    aside(move || {
        let outcome = act(&api);
        by.log(&api, action, None, outcome.as_ref().err());
        outcome
    })
    .await
}
