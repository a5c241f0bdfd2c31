//! From a relay's file to its settings.

use std::num::NonZeroUsize;

use hawser_proto::{ConnectionId, Recode, RelayConfig, Revocation};

use super::error::Table;
use super::settings::RelaySettings;
use super::{ConfigError, DEFAULT_DRAIN, DEFAULT_MAX_CONNECTIONS, Host, RecodeEntry, RelayFile};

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
        let revoked = self.revoked.iter().map(|it| Revocation {
            connection: ConnectionId(it.id),
            below_version: it.below_version.unwrap_or(u32::MAX),
        });
        let config = RelayConfig {
            revoked: revoked.collect(),
            secrets: secrets.collect::<Result<_, _>>()?,
            max_connections: self
                .max_connections
                .map_or(DEFAULT_MAX_CONNECTIONS, NonZeroUsize::get),
            max_rate: self.max_rate,
            recode,
        };
        let &Self { listen, threads, metrics, dscp, .. } = self;
        let (ecn, drain) = (self.ecn.unwrap_or(true), self.drain.unwrap_or(DEFAULT_DRAIN));
        let api = self.api.as_ref().map(|it| it.resolve(host)).transpose()?;
        let settings = RelaySettings {
            listen,
            threads,
            metrics,
            api,
            dscp,
            ecn,
            drain,
            config,
            file_hash: None,
            lineage: None,
            warnings,
        };
        settings.validate()?;
        Ok(settings)
    }
}
