//! `hawser survey`: its arguments, sockets and output.

#[cfg(feature = "judge")]
mod judge;
mod listen;
mod probe;
mod saver;

use std::path::PathBuf;
use std::process::ExitCode;

use hawser::config::text::Text;
use hawser_daemon::secrets;
use hawser_io::Options;
use hawser_proto::PoolSecret;

use crate::Key;

const MILLISECOND: u64 = 1_000_000;

/// Measure a site's links: their rates, delays, MTUs and fades
///
/// Make a secret with `hawser keygen --pool survey.secret`, and copy it to both hosts. Run `listen` at the
/// centre, and `probe` on the crane.
#[derive(clap::Subcommand)]
#[expect(missing_docs, reason = "clap takes each command's help from its arguments' type")]
pub enum Measure {
    Listen(listen::Args),
    Probe(probe::Args),
}

/// Measure a site's links, and tell whether they will carry your traffic
///
/// Make a secret with `hawser keygen --pool survey.secret`, and copy it to both hosts. Run `listen` at the
/// centre and `probe` on the crane. Then `judge` the recording.
#[cfg(feature = "judge")]
#[derive(clap::Subcommand)]
#[expect(missing_docs, reason = "clap takes each command's help from its arguments' type")]
pub enum Survey {
    #[command(flatten)]
    Measure(Measure),
    Judge(judge::Args),
}

#[derive(clap::Args)]
struct Secret {
    /// The file with the secret that both ends have
    #[arg(long, value_name = "FILE", default_value = "survey.secret")]
    secret: PathBuf,
}

impl Measure {
    /// Runs the command.
    pub fn run(self) -> anyhow::Result<ExitCode> {
        match self {
            Self::Listen(args) => listen::run(args),
            Self::Probe(args) => probe::run(args),
        }
    }
}

#[cfg(feature = "judge")]
impl Survey {
    /// Runs the command.
    pub fn run(self) -> anyhow::Result<ExitCode> {
        match self {
            Self::Measure(command) => command.run(),
            Self::Judge(args) => judge::run(args),
        }
    }
}

impl Secret {
    fn key(&self) -> anyhow::Result<Key> {
        let file = self.secret.display();
        anyhow::ensure!(
            self.secret.exists(),
            "there is no {file}; make it with `hawser keygen --pool {file}`, and copy it to both hosts"
        );
        Ok(Key::new(&secrets::read::<PoolSecret>(&self.secret)?.to_text()))
    }
}

/// Each datagram needs its own time of arrival, and must never be fragmented.
fn socket_options() -> Options {
    Options { coalesce: false, probes_mtu: true, ..Options::default() }
}

/// The host's clock, and its wall clock.
fn clocks() -> (u64, i64) {
    let (offset, now) = (hawser_io::wall_offset(), hawser_io::now());
    (now, now as i64 + offset)
}
