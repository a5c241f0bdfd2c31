//! From the data classes of `python/hawser/_config.py` to the builders.

use std::fmt::Display;
use std::path::PathBuf;
use std::str::FromStr;
use std::time::Duration;

use hawser::{PathBuilder, PeerBuilder, Role, StreamBuilder};
use pyo3::exceptions::PyOverflowError;
use pyo3::prelude::*;

use crate::{ConfigError, not_seconds};

/// The arguments of `Endpoint.add_peer`.
#[derive(FromPyObject)]
#[pyo3(from_item_all)]
pub struct PeerConfig<'py> {
    name: String,
    role: String,
    id: u32,
    key: String,
    public_key: Option<String>,
    paths: Vec<Bound<'py, PyAny>>,
    streams: Vec<Bound<'py, PyAny>>,
    keep_alive: Option<f64>,
    generation: u32,
    importance: i16,
    // Off by default: `PeerEntry::clock_error` says why, and when to turn it on. See
    // journal/decisions/clock-claims.md.
    clock_error: Option<f64>,
    // Off by default: `PeerEntry::same_host` says why, and when to turn it on. See
    // journal/decisions/clock-claims.md.
    same_host: bool,
    consoles: Vec<Bound<'py, PyAny>>,
    standby: Option<bool>,
    // Off by default: `PeerEntry::take_waiting` says why, and when to turn it on.
    take_waiting: bool,
    // Off by default: `PeerEntry::takeover_after` says why, and when to turn it on. See
    // journal/decisions/handover.md.
    takeover_after: Option<f64>,
    state_directory: Option<PathBuf>,
}

#[derive(FromPyObject)]
struct ConsoleConfig {
    name: String,
    public_key: String,
    number: Option<u8>,
}

#[derive(FromPyObject)]
struct PathConfig {
    name: String,
    connect: Option<String>,
    listen: Option<String>,
    relays: Vec<String>,
    token: Option<String>,
    rate: Option<u64>,
    mtu: Option<u16>,
    // Off by default: `PathEntry::min_delay` says why, and when to turn it on. See
    // journal/decisions/clock-claims.md.
    min_delay: Option<f64>,
    min_delay_back: Option<f64>,
    // Off by default: `PathEntry::metered` says why, and when to turn it on. See
    // journal/decisions/metered-paths.md.
    metered: bool,
    bind: Option<String>,
    interface: Option<String>,
    // Off by default: `PathEntry::shared_interface` says why, and when to turn it on. See
    // journal/decisions/modems.md.
    shared_interface: bool,
    // Off by default: `PathEntry::dscp` says why, and when to turn it on. No journal entry is about
    // it.
    dscp: Option<u8>,
    ecn: bool,
}

#[derive(FromPyObject)]
pub enum StreamConfig {
    Send {
        name: String,
        deadline: Option<f64>,
        priority: String,
        policy: Option<String>,
        // Off by default: `SendEntry::target_miss` says why, and when to turn it on. See
        // journal/decisions/redundancy-that-sets-itself.md.
        target_miss: Option<f64>,
        // Off by default: `SendEntry::budget` says why, and when to turn it on. See
        // journal/decisions/redundancy-that-sets-itself.md.
        budget: Option<f64>,
        hop_receipts: Option<bool>,
    },
    Receive {
        name: String,
        deadline: Option<f64>,
        // Off by default: `Delivery::Unordered` says why, and when to turn it on. See
        // journal/decisions/library.md.
        unordered: bool,
        // Off by default: `Delivery::Steady` says why, and when to turn it on. See
        // journal/decisions/library.md.
        steady_latency: Option<f64>,
    },
}

impl PeerConfig<'_> {
    pub fn builder(self) -> PyResult<PeerBuilder> {
        let role = match &*self.role {
            "initiator" => Role::Initiator,
            "responder" => Role::Responder,
            _ => return Err(ConfigError::new_err("role: expected \"initiator\" or \"responder\"")),
        };
        let key = parse(&self.key, "key")?;
        let mut peer = match &self.public_key {
            Some(it) => PeerBuilder::new(&self.name, role, self.id, &key, parse(it, "public_key")?),
            None if role == Role::Responder => PeerBuilder::for_consoles(&self.name, self.id, &key),
            None => return Err(ConfigError::new_err("public_key: missing; give the other end's")),
        };
        for (place, console) in (0..=u8::MAX).zip(self.consoles) {
            let ConsoleConfig { name, public_key, number } = console.extract()?;
            peer = peer.console(number.unwrap_or(place), &name, parse(&public_key, "public_key")?);
        }
        peer = self
            .standby
            .into_iter()
            .fold(peer, PeerBuilder::standby)
            .take_waiting(self.take_waiting);
        peer = time(self.takeover_after, "takeover_after")?.fold(peer, PeerBuilder::takeover_after);
        peer = self.state_directory.into_iter().fold(peer, PeerBuilder::state_directory);
        peer = peer.generation(self.generation).importance(self.importance);
        peer = time(self.keep_alive, "keep_alive")?.fold(peer, PeerBuilder::keep_alive);
        peer = time(self.clock_error, "clock_error")?.fold(peer, PeerBuilder::clock_error);
        if self.same_host {
            peer = peer.same_host();
        }
        for path in self.paths {
            peer = peer.path(path.extract::<PathConfig>()?.builder()?);
        }
        for stream in self.streams {
            peer = peer.stream(stream.extract::<StreamConfig>()?.builder()?);
        }
        Ok(peer)
    }
}

impl PathConfig {
    fn builder(self) -> PyResult<PathBuilder> {
        let name = &self.name;
        let mut path = match (self.connect, self.listen, &self.relays[..], self.token) {
            (Some(address), None, [], None) => PathBuilder::connect(name, address),
            (None, Some(address), [], None) => PathBuilder::listen(name, address),
            (None, None, relays @ [_, ..], Some(token)) => {
                PathBuilder::relays(name, relays, parse(&token, "token")?)
            }
            _ => {
                let remedy = "give exactly one of `connect`, `listen`, and `relays` with `token`";
                return Err(ConfigError::new_err(format!("path `{name}`: {remedy}")));
            }
        };
        path = self.rate.into_iter().fold(path, PathBuilder::rate);
        path = self.mtu.into_iter().fold(path, PathBuilder::mtu);
        path = time(self.min_delay, "min_delay")?.fold(path, PathBuilder::min_delay);
        path = time(self.min_delay_back, "min_delay_back")?.fold(path, PathBuilder::min_delay_back);
        path = optional(self.bind, "bind")?.fold(path, PathBuilder::bind);
        path = self.interface.as_deref().into_iter().fold(path, PathBuilder::interface);
        path = self.dscp.into_iter().fold(path, PathBuilder::dscp).ecn(self.ecn);
        path = if self.metered { path.metered() } else { path };
        Ok(if self.shared_interface { path.shared_interface() } else { path })
    }
}

impl StreamConfig {
    pub fn builder(self) -> PyResult<StreamBuilder> {
        let (stream, deadline) = match self {
            Self::Send { name, deadline, priority, policy, target_miss, budget, hop_receipts } => {
                let mut stream = StreamBuilder::send(&name).priority(parse(&priority, "priority")?);
                stream = optional(policy, "policy")?.fold(stream, StreamBuilder::policy);
                stream = target_miss.into_iter().fold(stream, StreamBuilder::target_miss);
                stream = hop_receipts.into_iter().fold(stream, StreamBuilder::hop_receipts);
                (budget.into_iter().fold(stream, StreamBuilder::budget), deadline)
            }
            Self::Receive { unordered: true, steady_latency: Some(_), .. } => {
                let remedy = "give at most one of `unordered` and `steady_latency`";
                return Err(ConfigError::new_err(remedy));
            }
            Self::Receive { name, deadline, unordered, steady_latency } => {
                let stream = StreamBuilder::receive(&name);
                let stream = if unordered { stream.unordered() } else { stream };
                let latency = time(steady_latency, "steady_latency")?;
                (latency.fold(stream, StreamBuilder::steady_latency), deadline)
            }
        };
        Ok(time(deadline, "deadline")?.fold(stream, StreamBuilder::deadline))
    }
}

/// A number that does not fit its field is a wrong setting, although PyO3 reports it as a wrong type.
pub fn name_overflow(py: Python<'_>, error: PyErr) -> PyErr {
    let mut causes = std::iter::successors(error.cause(py), |it| it.cause(py));
    if !causes.any(|it| it.is_instance_of::<PyOverflowError>(py)) {
        return error;
    }
    let message = error.value(py).to_string();
    let field = message.rsplit('.').next().unwrap_or_default();
    ConfigError::new_err(format!("{field}: out of range"))
}

/// No error quotes a key or a token.
pub fn parse<T: FromStr<Err: Display>>(text: &str, name: &str) -> PyResult<T> {
    text.parse().map_err(|why| ConfigError::new_err(format!("{name}: {why}")))
}

/// The value, if the setting is given.
fn optional<T: FromStr<Err: Display>>(
    text: Option<String>,
    name: &str,
) -> PyResult<impl Iterator<Item = T>> {
    Ok(text.map(|text| parse(&text, name)).transpose()?.into_iter())
}

fn time(value: Option<f64>, name: &str) -> PyResult<impl Iterator<Item = Duration>> {
    let wrong = |value| ConfigError::new_err(not_seconds(value, name));
    let time = value.map(|value| Duration::try_from_secs_f64(value).map_err(|_| wrong(value)));
    Ok(time.transpose()?.into_iter())
}
