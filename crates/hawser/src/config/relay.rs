//! From a relay's file to its settings.

use std::net::SocketAddr;
use std::num::NonZeroUsize;

use hawser_proto::{Recode, RelayConfig, TimeDelta};

use super::error::Table;
use super::text::Text;
use super::{
    ConfigError, DEFAULT_DRAIN, DEFAULT_MAX_STREAMS, Host, RecodeEntry, RelayFile, check_dscp,
    check_threads,
};

/// The widest window that `recode = { all = ... }` may ask for.
const WIDEST_WINDOW: u16 = 256;
/// The packaged unit waits only a little longer for a relay to stop.
const LONGEST_DRAIN: TimeDelta = TimeDelta::from_secs(60);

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
        if self.secrets.is_empty() {
            let message = "with none, no stream could join; make one with `hawser keygen --pool`";
            return Err(table.error("secrets", message));
        }
        let secrets = self.secrets.iter().map(|secret| secret.get(host, &table, "secrets"));
        let mut warnings = Vec::new();
        let recode = match self.recode {
            None | Some(RecodeEntry::Fitted) => Recode::Fitted,
            Some(RecodeEntry::Off) => Recode::Off,
            Some(RecodeEntry::All(window @ 1..=WIDEST_WINDOW)) => {
                let message = "`all` is for sizing a relay; use \"fitted\" for real traffic";
                warnings.push(table.error("recode", message));
                Recode::All { window }
            }
            Some(RecodeEntry::All(window)) => {
                let message = format!("no window is {window} wide; use 1 to {WIDEST_WINDOW}");
                return Err(table.error("recode.all", message));
            }
        };
        let config = RelayConfig {
            secrets: secrets.collect::<Result<_, _>>()?,
            max_streams: self.max_streams.map_or(DEFAULT_MAX_STREAMS, NonZeroUsize::get),
            max_rate: self.max_rate,
            recode,
        };
        let threads = check_threads(self.threads)?;
        let dscp = check_dscp(&table, self.dscp)?;
        let drain = self.drain.unwrap_or(DEFAULT_DRAIN);
        if drain > LONGEST_DRAIN {
            let message = format!("too long; give at most {}", LONGEST_DRAIN.to_text());
            return Err(table.error("drain", message));
        }
        let (listen, metrics) = (self.listen, self.metrics);
        Ok(RelaySettings { listen, threads, metrics, dscp, drain, config, warnings })
    }
}
