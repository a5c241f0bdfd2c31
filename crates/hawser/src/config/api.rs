//! The `[api]` table of an endpoint or a relay. The service reads the files that it names.

use std::collections::HashSet;
use std::net::SocketAddr;
use std::path::{Path, PathBuf};

use serde::{Deserialize, Serialize};

use super::error::{ConfigError, Table};
use super::{Host, text};

/// Where the HTTP API is served to other hosts, and to whom.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
#[serde(deny_unknown_fields)]
pub struct ApiEntry {
    /// Where it listens, with TLS.
    #[serde(with = "text")]
    pub listen: SocketAddr,
    /// This host's certificate and any intermediate ones, in PEM.
    pub certificate: PathBuf,
    /// That certificate's private key.
    pub key: PathBuf,
    /// The certificates of the authorities that sign those of clients.
    pub client_ca: PathBuf,
    /// Nobody else gets an answer.
    pub clients: Vec<ApiClient>,
}

/// One client of the API.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
#[serde(deny_unknown_fields)]
pub struct ApiClient {
    /// A DNS name in its certificate.
    pub name: String,
    /// What it may do besides reading.
    #[serde(default)]
    pub may: Vec<Right>,
    /// The only cranes that it may take and release; by default all. A final `*` stands for any rest.
    pub cranes: Option<Vec<String>>,
}

/// Something that a client may be allowed to do.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
#[serde(rename_all = "snake_case")]
#[non_exhaustive]
pub enum Right {
    /// Take cranes, from whichever console has them.
    Take,
    /// Take only those that nobody controls.
    TakeIfFree,
    /// Release cranes.
    Release,
    /// Start and stop a drain.
    Drain,
    /// Have the file read again.
    Reload,
}

impl ApiEntry {
    /// Checks it, and has its files' names start from the directory of the configuration.
    pub(super) fn resolve(&self, host: &impl Host) -> Result<Self, ConfigError> {
        if self.clients.is_empty() {
            return Err(ConfigError::new(
                "api.clients",
                "there is none; list one, or remove [api]",
            ));
        }
        let mut names = HashSet::new();
        for ApiClient { name, cranes, .. } in &self.clients {
            let table = Table::default().entry("api.clients", name);
            table.check_name(name)?;
            if !names.insert(name.to_ascii_lowercase()) {
                return Err(table.error("name", "another client has this name; list it once"));
            }
            for crane in cranes.iter().flatten().filter(|it| *it != "*") {
                text::check_name(crane.strip_suffix('*').unwrap_or(crane))
                    .map_err(|problem| table.error("cranes", format!("`{crane}`: {problem}")))?;
            }
        }
        let file = host.file();
        let directory = file.as_deref().and_then(Path::parent).unwrap_or(Path::new(""));
        let [certificate, key, client_ca] =
            [&self.certificate, &self.key, &self.client_ca].map(|it| directory.join(it));
        Ok(Self { certificate, key, client_ca, ..self.clone() })
    }
}

impl ApiClient {
    /// Whether it has this right, and for this crane if there is one.
    pub fn is_allowed(&self, right: Right, crane: Option<&str>) -> bool {
        let implies = |&it: &Right| it == right || (it, right) == (Right::Take, Right::TakeIfFree);
        let covers = |(patterns, crane): (&Vec<String>, &str)| {
            patterns
                .iter()
                .any(|it| it.strip_suffix('*').map_or(it == crane, |it| crane.starts_with(it)))
        };
        self.may.iter().any(implies) && self.cranes.as_ref().zip(crane).is_none_or(covers)
    }
}
