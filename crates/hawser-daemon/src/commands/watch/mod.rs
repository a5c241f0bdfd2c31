//! The commands for running processes: `hawser status`, `top`, `explain`, `desk`, `drain`, `reload`, `take` and `release`.

pub mod desk;
pub mod drain;
pub mod explain;
pub mod handover;
pub mod reload;
pub mod status;
pub mod top;

mod peers;
mod port;
mod remote;
mod table;
mod view;

use std::sync::mpsc;
use std::time::{Duration, Instant};
use std::{io, thread};

use anyhow::Context;

use self::port::Port;
use self::remote::Remote;
use crate::monitor::{Status, Target};

/// What a process said, or why it did not.
type Answer = (Target, io::Result<Status>);

/// Which processes to ask.
#[derive(clap::Args)]
struct Targets {
    /// The `host:port` of each one's metrics [default: every endpoint and relay on this machine]
    #[arg(value_name = "ADDRESS", conflicts_with = "fleet")]
    given: Vec<Target>,
    /// With --fleet: show the processes and paths of its hosts and relays, and not what its operators get
    #[arg(long, requires = "fleet")]
    processes: bool,
    #[command(flatten)]
    port: port::Options,
    #[command(flatten)]
    remote: Remote,
}

enum Subject {
    Port(Port),
    /// There are none if the command is for this machine.
    Processes(Vec<Target>),
}

impl Targets {
    fn subject(&self) -> anyhow::Result<Subject> {
        Ok(match self.port.open(&self.remote)? {
            Some(port) if self.processes => Subject::Processes(port.servers()),
            Some(port) => Subject::Port(port),
            None => Subject::Processes([self.given.clone(), self.remote.targets()?].concat()),
        })
    }
}

fn or_local(named: Vec<Target>) -> anyhow::Result<Vec<Target>> {
    if named.is_empty() { local() } else { Ok(named) }
}

fn local() -> anyhow::Result<Vec<Target>> {
    Target::local().context("cannot list this machine's sockets; give an address to ask")
}

/// Asks all at once, so that those that do not answer are waited for together.
///
/// Any user can listen under a name like Hawser's, and never answer. So once the processes that may be trusted have
/// answered, the others have only a short time more.
fn ask(targets: Vec<Target>, peers: usize, ids: &[u32]) -> Vec<Answer> {
    const FOR_STRANGERS: Duration = Duration::from_millis(250);
    let trusted = Target::local_to_trust(None).unwrap_or_default();
    let is_stranger =
        |it: &Target| it.pid().is_some() && !trusted.is_empty() && !trusted.contains(it);
    let start = |target: &Target| {
        let ((answer, answers), target) = (mpsc::channel(), target.clone());
        let ids = ids.to_vec();
        thread::spawn(move || answer.send(target.status_with(peers, &ids)).is_ok());
        answers
    };
    let asking = Vec::from_iter(targets.iter().map(start));
    let wait = |(target, answers): (_, &mpsc::Receiver<_>)| {
        (!is_stranger(target)).then(|| answers.recv().ok())?
    };
    let first = Vec::from_iter(targets.iter().zip(&asking).map(wait));
    let until = Instant::now() + FOR_STRANGERS;
    let silent = || {
        Err(io::Error::new(
            io::ErrorKind::TimedOut,
            "it is another user's, and has not answered at once; ask as that user",
        ))
    };
    let statuses = first.into_iter().zip(asking).map(|(status, answers)| {
        let late = || answers.recv_timeout(until.saturating_duration_since(Instant::now())).ok();
        status.or_else(late).unwrap_or_else(silent)
    });
    targets.into_iter().zip(statuses).collect()
}
