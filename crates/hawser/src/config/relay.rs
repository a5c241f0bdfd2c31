//! From a relay's file to its settings.

use std::net::SocketAddr;
use std::num::NonZeroUsize;

use hawser_proto::{Recode, RelayConfig, TimeDelta};

use super::error::Table;
use super::{ConfigError, DEFAULT_DRAIN, DEFAULT_MAX_STREAMS, Host, RecodeEntry, RelayFile};

/// A relay's file, checked and ready to run.
#[derive(Clone, Debug)]
pub struct RelaySettings {
    /// Where it listens.
    pub listen: SocketAddr,
    /// Worker threads, if the operator says.
    pub threads: Option<NonZeroUsize>,
    /// The DSCP to mark datagrams with, below 64.
    pub dscp: Option<u8>,
    /// The longest to wait for its streams to move before it stops.
    pub drain: TimeDelta,
    /// Where metrics are served, if the operator says.
    pub metrics: Option<SocketAddr>,
    /// Its limits are for the whole process, not for each thread.
    pub config: RelayConfig,
    /// What will work, but probably not as meant.
    pub warnings: Vec<ConfigError>,
}

impl RelayFile {
    /// Reads the secrets and checks the values.
    pub fn resolve(&self, host: &impl Host) -> Result<RelaySettings, ConfigError> {
        let table = Table::default();
        let secrets = self.secrets.iter().map(|secret| secret.get(host, &table, "secrets"));
        let mut warnings = Vec::new();
        let recode = match self.recode {
            None | Some(RecodeEntry::Fitted) => Recode::Fitted,
            Some(RecodeEntry::Off) => Recode::Off,
            Some(RecodeEntry::All(window)) => {
                let message = "`all` is for sizing a relay; use \"fitted\" for real traffic";
                warnings.push(table.error("recode", message));
                Recode::All { window }
            }
        };
        let config = RelayConfig {
            secrets: secrets.collect::<Result<_, _>>()?,
            max_streams: self.max_streams.map_or(DEFAULT_MAX_STREAMS, NonZeroUsize::get),
            max_rate: self.max_rate,
            recode,
        };
        let &Self { listen, threads, metrics, dscp, .. } = self;
        let drain = self.drain.unwrap_or(DEFAULT_DRAIN);
        let settings = RelaySettings { listen, threads, metrics, dscp, drain, config, warnings };
        settings.validate()?;
        Ok(settings)
    }
}
