//! What an inventory says, and that its parts agree.

use std::collections::{BTreeMap, HashMap, HashSet};
use std::net::SocketAddr;
use std::num::NonZeroUsize;
use std::time::SystemTime;

use hawser::config::text::{self, Text};
use hawser::config::{self, ConfigError};
use hawser_proto::{Policy, Rate, TimeDelta};
use serde::Deserialize;

use super::numbers::Numbers;

/// The whole fleet.
#[derive(Deserialize)]
#[serde(deny_unknown_fields)]
pub struct Inventory {
    /// A date rather than a length of time, so that tomorrow's run writes the same files.
    #[serde(with = "text")]
    #[serde(alias = "passes_expire")]
    pub tokens_expire: Date,
    #[serde(default, with = "text::optional")]
    pub clock_error: Option<TimeDelta>,
    #[serde(default, with = "text::optional")]
    pub metrics: Option<SocketAddr>,
    #[serde(rename = "pool")]
    pub pools: Vec<Pool>,
    #[serde(rename = "stream")]
    pub streams: Vec<Stream>,
    #[serde(rename = "centre")]
    pub centres: BTreeMap<String, Centre>,
    #[serde(default, rename = "exception")]
    pub exceptions: Vec<Exception>,
}

/// One path between the centres and the cranes, and the relays that serve it.
#[derive(Deserialize)]
#[serde(deny_unknown_fields)]
pub struct Pool {
    pub name: String,
    pub relays: Vec<Relays>,
    pub mtu: Option<u16>,
    /// In either direction.
    #[serde(default, with = "text::optional")]
    pub min_delay: Option<TimeDelta>,
    pub dscp: Option<u8>,
    pub centre_interface: Option<String>,
    pub crane_interface: Option<String>,
    /// These three are for each relay.
    pub threads: Option<NonZeroUsize>,
    pub max_streams: Option<NonZeroUsize>,
    #[serde(default, with = "text::optional")]
    pub max_rate: Option<Rate>,
    /// Tokens are issued under this version of the pool's secret.
    #[serde(default)]
    pub secret_version: u32,
    /// Relays take tokens under this one too.
    pub also_accept_version: Option<u32>,
}

/// A group of similar relays. In each address, `{n}` stands for the relay's number.
#[derive(Deserialize)]
#[serde(deny_unknown_fields)]
pub struct Relays {
    pub numbers: Numbers,
    pub address: String,
    /// Where the cranes reach it, if not where the centres do.
    pub crane_address: Option<String>,
    pub listen: Option<String>,
}

/// A stream that every crane has.
#[derive(Deserialize)]
#[serde(deny_unknown_fields)]
pub struct Stream {
    pub name: String,
    pub from: Side,
    /// A crane's stream has this id plus the crane's number.
    pub id_base: u32,
    /// The pools that it uses, by name.
    pub rates: BTreeMap<String, PathRate>,
    /// A crane's gateway at its centre has this port plus the crane's number.
    #[serde(with = "text")]
    pub centre_gateway_base: SocketAddr,
    #[serde(with = "text")]
    pub crane_gateway: SocketAddr,
    #[serde(default)]
    pub framed: bool,
    #[serde(default, with = "text::optional")]
    pub deadline: Option<TimeDelta>,
    #[serde(default, with = "text::optional")]
    pub policy: Option<Policy>,
    pub target_miss: Option<f64>,
    pub budget: Option<f64>,
}

#[derive(Deserialize)]
#[serde(transparent)]
pub struct PathRate(#[serde(with = "text")] pub Rate);

/// Where an end of a stream is.
#[derive(Clone, Copy, PartialEq, Eq, Hash, Deserialize)]
#[serde(rename_all = "snake_case")]
pub enum Side {
    Centre,
    Crane,
}

impl Side {
    pub fn other(self) -> Self {
        match self {
            Self::Centre => Self::Crane,
            Self::Crane => Self::Centre,
        }
    }
}

/// A control centre.
#[derive(Deserialize)]
#[serde(deny_unknown_fields)]
pub struct Centre {
    /// Its machines, and the cranes that each serves.
    pub hosts: BTreeMap<String, Numbers>,
    pub threads: Option<NonZeroUsize>,
}

/// Settings that differ for some cranes.
#[derive(Deserialize)]
#[serde(deny_unknown_fields)]
pub struct Exception {
    pub cranes: Numbers,
    /// The generation of their consoles. Raise it when another host is to take them over.
    pub generation: Option<u32>,
    /// Raised to give them and their consoles new keys.
    pub key_version: Option<u32>,
}

/// Midnight UTC at the start of a day.
#[derive(Clone, Copy)]
pub struct Date(SystemTime);

impl Date {
    pub fn unix_seconds(self) -> u64 {
        self.0.duration_since(SystemTime::UNIX_EPOCH).unwrap_or_default().as_secs()
    }
}

impl Text for Date {
    const EXPECTED: &str = "a date in quotes, such as \"2030-01-31\"";

    fn from_text(text: &str) -> Option<Self> {
        humantime::parse_rfc3339(&format!("{text}T00:00:00Z")).ok().map(Self)
    }

    fn to_text(&self) -> String {
        humantime::format_rfc3339_seconds(self.0).to_string().replace("T00:00:00Z", "")
    }
}

impl Inventory {
    /// Reads an inventory, and checks all that no single host's file could show to be wrong.
    pub fn parse(text: &str) -> Result<Self, ConfigError> {
        let inventory = config::from_toml::<Self>(text)?;
        check_names("pool", inventory.pools.iter().map(|pool| &pool.name))?;
        check_names("stream", inventory.streams.iter().map(|stream| &stream.name))?;
        check_names("centre", inventory.centres.keys())?;
        let cranes = inventory.check_cranes()?;
        inventory.check_streams(&cranes)?;
        Ok(inventory)
    }

    /// The value from the last exception that sets this key for `crane`.
    pub fn exception(&self, crane: u16, key: impl Fn(&Exception) -> Option<u32>) -> Option<u32> {
        self.exceptions.iter().rev().filter(|e| e.cranes.contains(crane)).find_map(key)
    }

    /// Every crane, once it is known that each has one host.
    fn check_cranes(&self) -> Result<Vec<u16>, ConfigError> {
        let mut hosts = BTreeMap::new();
        for (centre, Centre { hosts: served, .. }) in &self.centres {
            check_names(&format!("centre.{centre}.hosts"), served.keys())?;
            for (host, cranes) in served {
                let key = format!("centre.{centre}.hosts.{host}");
                for crane in cranes.iter() {
                    if let Some(other) = hosts.insert(crane, key.clone()) {
                        let message = format!("crane {crane} is also in {other}; give it one host");
                        return Err(ConfigError::new(key, message));
                    }
                }
            }
        }
        for (index, exception) in self.exceptions.iter().enumerate() {
            if let Some(crane) = exception.cranes.iter().find(|crane| !hosts.contains_key(crane)) {
                let message = format!("no centre has crane {crane}; correct the number");
                return Err(ConfigError::new(format!("exception[{index}].cranes"), message));
            }
        }
        Ok(hosts.into_keys().collect())
    }

    fn check_streams(&self, cranes: &[u16]) -> Result<(), ConfigError> {
        let mut ids = HashMap::new();
        for Stream { name, rates, id_base, centre_gateway_base, .. } in &self.streams {
            let refuse =
                |key, message| Err(ConfigError::new(format!("stream[{name}].{key}"), message));
            let known = |pool: &&String| self.pools.iter().any(|known| known.name == **pool);
            if let Some(pool) = rates.keys().find(|pool| !known(pool)) {
                return refuse("rates", format!("there is no pool `{pool}`; correct the name"));
            }
            for &crane in cranes {
                if centre_gateway_base.port().checked_add(crane).is_none() {
                    let message = format!("crane {crane}'s port would be over 65535; lower this");
                    return refuse("centre_gateway_base", message);
                }
                let Some(id) = id_base.checked_add(crane.into()) else {
                    return refuse("id_base", format!("crane {crane}'s id overflows; lower this"));
                };
                if let Some(other) = ids.insert(id, name) {
                    let remedy = "set the bases further apart, such as by 100000";
                    return refuse("id_base", format!("id {id} is also `{other}`'s; {remedy}"));
                }
            }
        }
        Ok(())
    }
}

fn check_names<'a>(key: &str, names: impl Iterator<Item = &'a String>) -> Result<(), ConfigError> {
    let mut seen = HashSet::new();
    for name in names {
        let refuse = |message| ConfigError::new(format!("{key}[{name}]"), message);
        text::check_name(name).map_err(refuse)?;
        if !seen.insert(name) {
            return Err(refuse("two have this name; rename one"));
        }
    }
    Ok(())
}
