//! A whole port, as the machines in a fleet's output tell it: what `--fleet` shows.

mod history;
mod moves;
mod rows;
mod screen;
#[cfg(test)]
mod tests;
mod timeline;

use std::io;
use std::path::PathBuf;
use std::time::Duration;

use anyhow::{Context, ensure};
use serde::de::DeserializeOwned;

pub use self::rows::{Level, View};
pub use self::timeline::{Happening, Length};
use super::remote::Remote;
use crate::fleet::{TARGETS, TargetGroup, machine_name};
use crate::monitor::Target;

/// The most machines that are asked at once.
const AT_ONCE: usize = 4_096;

#[derive(clap::Args)]
#[command(next_help_heading = "A whole port")]
pub struct Options {
    /// Ask the hosts and desks of this output of `hawser fleet`, or of a copy of its targets.json
    ///
    /// With --cert and --ca it asks the hosts' API, which alone names the operators and takes commands.
    #[arg(long, value_name = "DIR", conflicts_with = "hosts")]
    fleet: Option<PathBuf>,
    /// How long a machine may take to answer
    #[arg(long, default_value = "1500ms", value_parser = crate::commands::duration, requires = "fleet")]
    wait: Duration,
}

/// The machines of a fleet.
#[derive(Default)]
pub struct Port {
    pub hosts: Vec<Machine>,
    pub desks: Vec<Machine>,
    pub cranes: Vec<Machine>,
    pub relays: Vec<Machine>,
    pub wait: Duration,
}

pub struct Machine {
    pub name: String,
    /// Its file within the output, which has its number.
    file: String,
    /// A host's name in the lists of consoles.
    pub console: Option<String>,
    pub target: Target,
    /// Whether that is its API.
    takes_commands: bool,
}

/// What a machine has said, or why it has not.
pub type Answer<'a, T> = (&'a Machine, io::Result<T>);

impl Options {
    pub fn open(&self, remote: &Remote) -> anyhow::Result<Option<Port>> {
        let Some(path) = &self.fleet else { return Ok(None) };
        let file = if path.is_dir() { path.join(TARGETS) } else { path.clone() };
        let machines = TargetGroup::read_all(&file)
            .context("--fleet takes the directory that `hawser fleet --out` has written")?;
        ensure!(
            !machines.is_empty(),
            "{} lists no machine; run `hawser fleet` again",
            file.display()
        );
        let (identity, mut port) =
            (remote.identity()?, Port { wait: self.wait, ..Port::default() });
        for TargetGroup { targets: [metrics], labels } in machines {
            let api = labels.api.zip(identity.clone()).map(|(it, who)| Target::with_tls(&it, who));
            let Ok(metrics) = metrics.parse();
            let machines = match &*labels.group {
                "centres" => &mut port.hosts,
                "desks" => &mut port.desks,
                "cranes" => &mut port.cranes,
                _ => &mut port.relays,
            };
            machines.push(Machine {
                console: labels.centre.map(|centre| format!("{centre}.{}", labels.instance)),
                name: labels.instance,
                file: labels.file,
                takes_commands: api.is_some(),
                target: api.unwrap_or(metrics),
            });
        }
        Ok(Some(port))
    }
}

impl Machine {
    /// That of its file, such as `crane-0007`. Its `name` may pass to another crane, and this cannot.
    fn lasting_name(&self) -> &str {
        machine_name(&self.file)
    }

    /// A crane's is the id of its connection.
    pub fn number(&self) -> Option<u32> {
        self.lasting_name().rsplit_once('-')?.1.parse().ok()
    }

    /// Whether this is a name that the inventory has given it, and not its number.
    pub fn is_named(&self, name: &str) -> bool {
        name == self.name && name != self.lasting_name()
    }
}

impl Port {
    pub fn view(&self) -> anyhow::Result<View> {
        let machines = self.hosts.iter().chain(&self.desks);
        let mut hosts = self.ask(machines.map(|it| (it, "/summary")))?;
        let desks = hosts.split_off(self.hosts.len());
        Ok(View::new(&self.cranes, &hosts, &desks))
    }

    /// Gets a page from each of these machines.
    pub fn ask<'a, T: DeserializeOwned>(
        &self,
        pages: impl Iterator<Item = (&'a Machine, &'a str)>,
    ) -> anyhow::Result<Vec<Answer<'a, T>>> {
        let (machines, pages): (Vec<_>, Vec<_>) =
            pages.map(|it| (it.0, (&it.0.target, it.1))).unzip();
        Ok(machines.into_iter().zip(Target::get_all(&pages, AT_ONCE, self.wait)?).collect())
    }

    /// Those that `hawser status` shows the processes of.
    pub fn servers(&self) -> Vec<Target> {
        self.hosts.iter().chain(&self.relays).map(|it| it.target.clone()).collect()
    }

    pub fn hosts_to_command(&self) -> anyhow::Result<Vec<Target>> {
        ensure!(
            self.hosts.iter().all(|it| it.takes_commands),
            "a command needs --cert and --ca, and an `[api]` in the inventory; after you add that, or upgrade, run \
             `hawser fleet` again. See docs/api.md"
        );
        Ok(self.hosts.iter().map(|it| it.target.clone()).collect())
    }

    pub fn crane(&self, name: &str) -> anyhow::Result<&Machine> {
        find(&self.cranes, "crane", name)
    }

    pub fn desk(&self, name: &str) -> anyhow::Result<&Machine> {
        find(&self.desks, "desk", name)
    }
}

/// By its name or its number.
fn find<'a>(machines: &'a [Machine], kind: &str, name: &str) -> anyhow::Result<&'a Machine> {
    let numbered = name.parse::<u16>().map_or(name.into(), |number| format!("{kind}-{number:04}"));
    let file = format!("{kind}s/{numbered}.toml");
    let found = machines.iter().find(|it| it.name == name || it.file == file);
    found.with_context(|| format!("the fleet has no {kind} `{}`", name.escape_debug()))
}

/// Says why the first few machines have not answered.
pub fn silent<'a, T>(answers: impl IntoIterator<Item = &'a Answer<'a, T>>) -> Vec<String>
where
    T: 'a,
{
    const MOST_REASONS: usize = 5;
    let failed =
        answers.into_iter().filter_map(|(machine, it)| Some((machine, it.as_ref().err()?)));
    let reason = |(Machine { name, target, .. }, why): (&&Machine, &io::Error)| {
        format!("{name} at {target}: {why}").replace(char::is_control, " ")
    };
    failed.take(MOST_REASONS).map(reason).collect()
}
