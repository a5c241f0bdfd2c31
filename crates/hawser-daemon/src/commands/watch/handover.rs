//! `hawser take` and `hawser release`

use std::process::ExitCode;
use std::sync::mpsc;
use std::thread;
use std::time::Duration;

use anyhow::{anyhow, bail};
use hawser::config::text::check_name;

use super::local;
use crate::monitor::Target;

/// Once one console of the crane has answered, the machine's other processes get this long to say that they
/// are one too. A process that is paused must not hold up a hand-over.
const OTHERS_WAIT: Duration = Duration::from_millis(50);

/// Take control of a crane, with all its streams, from whichever console has it
///
/// Run it on the console's machine, as root or as the endpoint's user. It returns when the crane has
/// confirmed it. The crane must list this console in its `consoles`.
#[derive(clap::Args)]
pub struct Take {
    #[command(flatten)]
    crane: Crane,
}

/// Give up control of a crane, which then has no console until one takes it
///
/// Run it on the console's machine, as root or as the endpoint's user. The console stops sending at once. The
/// command returns when the crane has confirmed it.
#[derive(clap::Args)]
pub struct Release {
    #[command(flatten)]
    crane: Crane,
}

#[derive(clap::Args)]
struct Crane {
    /// The crane's `name` in the console's file
    #[arg(value_name = "CRANE")]
    name: String,
    /// The endpoint's process id; needed only if this machine runs several consoles of that crane
    #[arg(long)]
    pid: Option<u32>,
}

pub fn take(Take { crane }: Take) -> anyhow::Result<ExitCode> {
    crane.find_console()?.set_in_control(&crane.name, true)?;
    println!("this console is in control of {}", crane.name);
    Ok(ExitCode::SUCCESS)
}

pub fn release(Release { crane }: Release) -> anyhow::Result<ExitCode> {
    crane.find_console()?.set_in_control(&crane.name, false)?;
    println!("this console has released {}", crane.name);
    Ok(ExitCode::SUCCESS)
}

impl Crane {
    fn find_console(&self) -> anyhow::Result<Target> {
        let Self { name, pid } = self;
        check_name(name).map_err(|problem| anyhow!("`{name}`: {problem}"))?;
        let (found, consoles) = mpsc::channel();
        for target in local()?.into_iter().filter(|it| pid.is_none() || it.pid() == *pid) {
            let (found, name) = (found.clone(), name.clone());
            thread::spawn(move || target.is_console_of(&name).then(|| found.send(target)));
        }
        drop(found);
        let Ok(first) = consoles.recv() else {
            bail!(
                "no endpoint on this machine is a console of `{name}`; `hawser status` lists their peers"
            )
        };
        if let Ok(second) = consoles.recv_timeout(OTHERS_WAIT) {
            bail!("both {first} and {second} are consoles of `{name}`; choose one with --pid");
        }
        Ok(first)
    }
}
