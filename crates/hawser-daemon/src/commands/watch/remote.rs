//! The options with which a command reaches other hosts.

use std::path::PathBuf;

use anyhow::{Context, anyhow, ensure};

use crate::monitor::{Identity, Target};

#[derive(clap::Args)]
#[command(next_help_heading = "Another host")]
pub struct Remote {
    /// Ask the API at this `host:port`, and not this machine's processes
    #[arg(long = "host", value_name = "ADDRESS")]
    hosts: Vec<String>,
    /// This client's certificate and any intermediate ones, in PEM
    #[arg(long, env = "HAWSER_CERT", value_name = "FILE")]
    cert: Option<PathBuf>,
    /// Its private key [default: the one in the certificate's file]
    #[arg(long, env = "HAWSER_KEY", value_name = "FILE")]
    key: Option<PathBuf>,
    /// The certificate of the authority that signs those of the hosts
    #[arg(long, env = "HAWSER_CA", value_name = "FILE")]
    ca: Option<PathBuf>,
}

impl Remote {
    /// There are none if the command is for this machine.
    pub fn targets(&self) -> anyhow::Result<Vec<Target>> {
        if self.hosts.is_empty() {
            return Ok(Vec::new());
        }
        let identity = self.identity()?.context("--host needs --cert and --ca; see docs/api.md")?;
        Ok(self.hosts.iter().map(|host| Target::with_tls(host, identity.clone())).collect())
    }

    pub fn identity(&self) -> anyhow::Result<Option<Identity>> {
        let Some(cert) = &self.cert else { return Ok(None) };
        let ca = self
            .ca
            .as_ref()
            .context("a request with a certificate needs --cert and --ca; see docs/api.md")?;
        let identity = Identity::load(cert, self.key.as_ref().unwrap_or(cert), ca);
        identity.map(Some).map_err(|why| anyhow!(why))
    }

    /// For a command that acts on one process.
    pub fn target(&self) -> anyhow::Result<Option<Target>> {
        ensure!(self.hosts.len() <= 1, "give only one --host");
        Ok(self.targets()?.pop())
    }
}
