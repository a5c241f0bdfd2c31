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
    /// The only cranes that it may take, release and assign; by default all. A final `*` stands for any rest.
    pub cranes: Option<Vec<String>>,
    /// The same for the desks that it may change.
    pub desks: Option<Vec<String>>,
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
    /// Change any desk, and give it control from whichever desk has that.
    Assign,
    /// The same, but give control only of cranes that no desk controls.
    AssignIfFree,
    /// Change the desks that may only watch.
    Watch,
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
        for client @ ApiClient { name, cranes, desks, .. } in &self.clients {
            let table = Table::default().entry("api.clients", name);
            table.check_name(name)?;
            if !names.insert(name.to_ascii_lowercase()) {
                return Err(table.error("name", "another client has this name; list it once"));
            }
            for (key, patterns) in [("cranes", cranes), ("desks", desks)] {
                for it in patterns.iter().flatten().filter(|it| *it != "*") {
                    text::check_name(it.strip_suffix('*').unwrap_or(it))
                        .map_err(|problem| table.error(key, format!("`{it}`: {problem}")))?;
                }
            }
            if cranes.is_some() && desks.is_none() && client.is_allowed(Right::AssignIfFree, None) {
                let message = "missing, so it could take a desk away from any crane; list its desks, or give [\"*\"]";
                return Err(table.error("desks", message));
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
        use Right::{Assign, AssignIfFree, Take, TakeIfFree, Watch};
        let implies = |&it: &Right| {
            it == right
                || matches!(
                    (it, right),
                    (Take, TakeIfFree) | (Assign | AssignIfFree, AssignIfFree | Watch)
                )
        };
        self.may.iter().any(implies) && crane.is_none_or(|it| covers(self.cranes.as_deref(), it))
    }

    /// Whether its rights are for this desk too.
    pub fn has_desk(&self, desk: &str) -> bool {
        covers(self.desks.as_deref(), desk)
    }
}

fn covers(patterns: Option<&[String]>, name: &str) -> bool {
    let fits = |it: &String| it.strip_suffix('*').map_or(it == name, |it| name.starts_with(it));
    patterns.is_none_or(|patterns| patterns.iter().any(fits))
}
