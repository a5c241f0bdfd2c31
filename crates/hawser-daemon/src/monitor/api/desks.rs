//! A host's desks: which crane each has, and the commands that change that.

use axum::body::Bytes;
use axum::extract::State;
use axum::response::Response;
use hawser::config::text::check_name;
use serde::{Deserialize, Serialize};

use super::caller::{Commander, optional_precondition, precondition};
use super::cranes::Named;
use super::{Api, Caller, Code, Problem, Shared, aside, json, parse};
use crate::log::Action;
use crate::monitor::sampler::Subject;
use crate::switchboard::{Cause, DeskState, Mode, Refusal, Switchboard, Wish};

#[derive(Serialize, Deserialize)]
pub struct Desks {
    /// Sorted by name.
    pub desks: Vec<DeskState>,
}

#[derive(Serialize, Deserialize)]
#[serde(deny_unknown_fields)]
pub struct Assign {
    pub crane: String,
    #[serde(skip_serializing_if = "Option::is_none")]
    pub crane_id: Option<u32>,
    pub mode: Mode,
    #[serde(default)]
    pub if_free: bool,
    #[serde(skip_serializing_if = "Option::is_none")]
    pub listed_at: Option<u64>,
    pub operator: Option<String>,
}

#[derive(Serialize, Deserialize)]
#[serde(deny_unknown_fields)]
pub struct Unassign {
    #[serde(skip_serializing_if = "Option::is_none")]
    pub listed_at: Option<u64>,
    pub operator: Option<String>,
}

pub(super) async fn list(State(api): Shared, caller: Caller) -> Result<Response, Problem> {
    caller.must_be_known()?;
    let desks = api.hooks.switchboard.as_ref().map(Switchboard::desks).unwrap_or_default();
    api.hooks.switchboard.iter().try_for_each(require_running)?;
    Ok(json(&Desks { desks }))
}

pub(super) async fn one(
    State(api): Shared,
    caller: Caller,
    Named(name): Named,
) -> Result<Response, Problem> {
    caller.must_be_known()?;
    Ok(json(&find(&api, &name)?.1))
}

pub(super) async fn assign(
    api: Shared,
    by: Commander,
    Named(name): Named,
    body: Bytes,
) -> Result<Response, Problem> {
    let Assign { crane, crane_id, mode, if_free, listed_at, operator } = parse(&body)?;
    check(&crane)?;
    let action = match (mode, if_free) {
        (Mode::Watch, _) => Action::Watch,
        (Mode::Control, true) => Action::AssignIfFree,
        (Mode::Control, false) => Action::Assign,
    };
    let (arrival, by) = (by.caller.arrival, by.acting_for(operator.clone())?);
    let (may_displace, may_end_drive) = (by.may_change_desk(), by.may_end_drive(Some(&crane)));
    command(api.clone(), by, name, (action, Some(crane.clone())), move |board, desk| {
        let listed_at = Some(precondition(listed_at)?);
        let times = (arrival.given(listed_at), arrival.start_by(listed_at));
        (desk.crane, desk.mode, desk.operator) =
            (Some(crane.clone()), Some(mode), operator.clone());
        (desk.waiting, desk.unconfirmed) = (false, false);
        let hears_crane = matches!(&api.subject, Subject::Endpoint(it) if it.hears(&crane));
        board.assign(
            &desk.name,
            Wish { crane, crane_id, mode, operator, may_end_drive },
            [if_free, hears_crane],
            times,
            may_displace,
        )?;
        // The host may have learnt the route while the command waited.
        desk.direct = mode == Mode::Control && board.drives_directly(&desk.name);
        Ok(())
    })
    .await
}

pub(super) async fn release(
    api: Shared,
    by: Commander,
    Named(name): Named,
    body: Bytes,
) -> Result<Response, Problem> {
    let Unassign { listed_at, operator } = parse(&body)?;
    let (arrival, by) = (by.caller.arrival, by.acting_for(operator)?);
    let may_end_drive = by.may_end_drive(None);
    command(api.clone(), by, name, (Action::Unassign, None), move |board, desk| {
        let listed_at = optional_precondition(listed_at)?;
        let given = arrival.connected_after.map(|_| arrival.given(listed_at));
        (desk.crane, desk.waiting, desk.mode, desk.operator, desk.direct) = Default::default();
        desk.connected = board.release(&desk.name, given.ok_or(Refusal::TooOld)?, may_end_drive)?;
        desk.unconfirmed = false;
        Ok(())
    })
    .await
}

/// The answer is the desk as this command has left it, even if another has changed it since.
async fn command(
    State(api): Shared,
    by: Commander,
    name: String,
    (action, crane): (Action, Option<String>),
    act: impl FnOnce(&Switchboard, &mut DeskState) -> Result<(), Problem> + Send + 'static,
) -> Result<Response, Problem> {
    aside(move || {
        check(&name)?;
        let found = find(&api, &name);
        let by = by.at_desk(name, found.as_ref().map_or(Mode::Watch, |it| it.1.may));
        let (board, mut desk) =
            found.inspect_err(|it| by.log(&api, action, crane.as_deref(), Some(it)))?;
        by.check(&api, action, &[crane.as_deref()])?;
        let outcome = act(board, &mut desk);
        by.log(&api, action, crane.as_deref(), outcome.as_ref().err());
        outcome.map(|()| json(&desk))
    })
    .await
}

fn find<'a>(api: &'a Api, name: &str) -> Result<(&'a Switchboard, DeskState), Problem> {
    check(name)?;
    let board = api.hooks.switchboard.as_ref().ok_or_else(|| Refusal::NoDesk(name.into()))?;
    let desk = board.desk(name);
    if desk.is_err() {
        require_running(board)?;
    }
    Ok((board, desk?))
}

/// Call it after a look at the board, since a host that stops takes its desks off that.
fn require_running(board: &Switchboard) -> Result<(), Problem> {
    if board.is_stopping() { Err(hawser::Error::Stopped.into()) } else { Ok(()) }
}

fn check(name: &str) -> Result<(), Problem> {
    check_name(name).map_err(|it| Problem::new(Code::BadRequest, format!("`{name:.80}`: {it}")))
}

impl From<Refusal> for Problem {
    fn from(refusal: Refusal) -> Self {
        let code = match refusal {
            Refusal::NoDesk(_) | Refusal::NoCrane(_) => Code::NotFound,
            Refusal::OnlyWatches(_)
            | Refusal::Controls(_)
            | Refusal::NotDirect { .. }
            | Refusal::MayNotDisplace { .. } => Code::Forbidden,
            Refusal::DeskUnheard(_) => Code::NotConnected,
            Refusal::CraneUnheard(_) => Code::NotInControl,
            Refusal::NotFree { .. } => Code::NotFree,
            Refusal::InDoubt(_) => Code::Unavailable,
            Refusal::TooOld => Code::TooOld,
            Refusal::Ended(Cause::Displaced | Cause::Released) => Code::Overtaken,
            Refusal::Ended(_) | Refusal::DeadlineTooShort(_) => Code::Unconfirmed,
        };
        Self::new(code, refusal.to_string())
    }
}
