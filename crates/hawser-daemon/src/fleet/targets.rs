//! Where each machine serves its metrics: for Prometheus, and for the commands that ask a whole fleet.

use std::collections::{BTreeMap, BTreeSet};
use std::io::{self, Write};
use std::net::SocketAddr;
use std::path::Path;

use anyhow::Context;
use hawser::config::{self, ApiEntry, ConfigError};
use serde::{Deserialize, Serialize};

use super::inventory::Inventory;
use super::machines::Machine;
use crate::monitor::DEFAULT_ADDRESS;

/// The list's name in the output.
pub const TARGETS: &str = "targets.json";

/// One machine, as Prometheus's `file_sd_configs` reads it.
#[derive(Serialize, Deserialize)]
pub struct TargetGroup {
    pub targets: [String; 1],
    pub labels: Labels,
}

#[derive(Serialize, Deserialize)]
pub struct Labels {
    pub instance: String,
    /// One of [`Machine::KINDS`].
    pub group: String,
    #[serde(skip_serializing_if = "Option::is_none")]
    pub centre: Option<String>,
    #[serde(skip_serializing_if = "Option::is_none")]
    model: Option<String>,
    /// Its name within the output. Prometheus keeps no label that begins so.
    #[serde(rename = "__meta_hawser_file")]
    pub file: String,
    /// Where a centre's host serves the API.
    #[serde(rename = "__meta_hawser_api", skip_serializing_if = "Option::is_none")]
    pub api: Option<String>,
}

impl TargetGroup {
    pub fn read_all(file: &Path) -> anyhow::Result<Vec<Self>> {
        serde_json::from_str(&config::read(file)?)
            .with_context(|| format!("{} is damaged", file.display()))
    }
}

impl Inventory {
    /// The machine's entry in `[targets]`, or else that of its kind, with its name and number filled in.
    fn stated_target(&self, machine: Machine<'_>) -> Option<String> {
        let pattern =
            machine.names().chain([machine.kind().into()]).find_map(|it| self.targets.get(&it))?;
        let address = pattern.replace("{name}", &machine.name());
        Some(machine.number().map_or(address.clone(), |it| address.replace("{n}", &it.to_string())))
    }

    /// The machine's target, if that is stated and on loopback. Such machines share a computer, so each listens only there.
    pub(super) fn loopback_of(&self, machine: Machine<'_>) -> Option<SocketAddr> {
        let target = self.stated_target(machine).and_then(|_| self.target(machine).parse().ok());
        target.filter(|it: &SocketAddr| it.ip().is_loopback())
    }

    pub(super) fn api_of(&self, machine: Machine<'_>) -> Option<ApiEntry> {
        let mut api = self.api.clone()?;
        self.loopback_of(machine).into_iter().for_each(|it| api.listen.set_ip(it.ip()));
        Some(api)
    }

    /// A target that has a port changes the port of the machine's `metrics`.
    pub(super) fn metrics_of(&self, machine: Machine<'_>) -> Option<SocketAddr> {
        let port = self.stated_target(machine).and_then(|it| config::port_of(&it).ok());
        let usual = self.metrics.unwrap_or(DEFAULT_ADDRESS.into());
        self.loopback_of(machine)
            .or(port.map(|it| SocketAddr::new(usual.ip(), it)))
            .or(self.metrics)
    }

    pub(super) fn target(&self, machine: Machine<'_>) -> String {
        let host = match (self.stated_target(machine), machine) {
            (Some(address), _) if config::port_of(&address).is_ok() => return address,
            (Some(host), _) => host,
            (None, Machine::Relay(it)) => {
                it.address().rsplit_once(':').unwrap_or_default().0.to_owned()
            }
            (None, _) => machine.name(),
        };
        format!("{host}:{}", self.metrics.map_or(DEFAULT_ADDRESS.port(), |it| it.port()))
    }

    pub(super) fn check_targets(&self) -> Result<(), ConfigError> {
        let mut unused = BTreeSet::from_iter(
            self.targets.keys().filter(|it| !Machine::KINDS.contains(&it.as_str())),
        );
        for machine in self.machines() {
            machine.names().for_each(|it| _ = unused.remove(&it));
            let Some(stated) = self.stated_target(machine) else { continue };
            let unfilled = "only `{name}` is filled in, and `{n}` for a machine that has a number";
            let problem = stated.contains('{').then(|| unfilled.to_owned());
            if let Some(problem) = problem.or_else(|| config::port_of(&self.target(machine)).err())
            {
                return Err(ConfigError::new(
                    "targets",
                    format!("for {}, {problem}", machine.name()),
                ));
            }
        }
        let Some(name) = unused.first() else { return Ok(()) };
        let message = format!(
            "no machine has this name; use that of its file, or one of {}",
            Machine::KINDS.join(", ")
        );
        Err(ConfigError::new(format!("targets.{name}"), message))
    }

    /// Refuses two machines of one name that `[targets]` does not tell apart: they are probably one, which would get
    /// both files. If both files are known from earlier runs, that is only a warning.
    pub(super) fn check_namesakes(
        &self,
        is_known: impl Fn(&str) -> bool,
    ) -> Result<Option<ConfigError>, ConfigError> {
        let (mut seen, mut warning) = (BTreeMap::new(), None);
        for machine in self.machines() {
            let (name, file) = (machine.name(), machine.file());
            let target = self.stated_target(machine).map(|it| it.to_lowercase());
            let Some(other) = seen.insert((name.to_lowercase(), target), file.clone()) else {
                continue;
            };
            let message = format!(
                "{other} and {file} would both be deployed to `{name}`; list a host only in its own centre's tables. \
                 If they are two machines, rename one, or give each its address in `[targets]`, as \"CENTRE.HOST\""
            );
            if !(is_known(&other) && is_known(&file)) {
                return Err(ConfigError::new("centre", message));
            }
            warning = Some(ConfigError::new("centre", message));
        }
        Ok(warning)
    }

    /// Writes the list, with one line for each machine.
    pub(super) fn write_targets(&self, out: &mut dyn Write) -> io::Result<()> {
        out.write_all(b"[")?;
        for (index, machine) in self.machines().into_iter().enumerate() {
            let (centre, model) = match machine {
                Machine::Centre(it) => (Some(it.centre.to_owned()), None),
                Machine::Crane(it) => (None, self.model_of(it).name().map(str::to_owned)),
                _ => (None, None),
            };
            let (instance, group, file) =
                (self.known_as(machine), machine.kind().into(), machine.file());
            let target = self.target(machine);
            let api = self.api.as_ref().filter(|_| centre.is_some()).zip(target.rsplit_once(':'));
            let api = api.map(|(api, (host, _))| format!("{host}:{}", api.listen.port()));
            let labels = Labels { instance, group, centre, model, file, api };
            out.write_all(if index == 0 { b"\n" } else { b",\n" })?;
            serde_json::to_writer(&mut *out, &TargetGroup { targets: [target], labels })?;
        }
        out.write_all(b"\n]\n")
    }
}
