//! The configuration files of an endpoint and of a relay; `docs/configuration.md` is the reference.
//!
//! A file is read in two steps. [`from_toml`] gives an [`EndpointFile`] or a [`RelayFile`], which
//! say what the text says and can be written out again with [`to_toml`]. Their `resolve` then reads
//! secrets, looks up names, checks that the parts agree, and gives [`EndpointSettings`] or
//! [`RelaySettings`]. Only the second step sees the machine, and only through a [`Host`].

mod clock_claims;
mod endpoint;
mod error;
mod file;
mod host;
mod path;
mod relay;
mod resolver;
mod settings;
mod source;
#[cfg(test)]
mod tests;
pub mod text;
mod validate;

use std::path::Path;

use serde::Serialize;
use serde::de::DeserializeOwned;
use zeroize::Zeroizing;

pub use error::ConfigError;
pub use file::{
    DEFAULT_DEADLINE, DEFAULT_DRAIN, DEFAULT_LOOK_UP_EVERY, DEFAULT_MAX_STREAMS, DEFAULT_MTU,
    EndpointFile, PathEntry, PoolEntry, RecodeEntry, RelayEntry, RelayFile, Secret, StreamEntry,
};
pub use hawser_proto::{
    MAX_PATHS, MTU_RANGE, PathConfig, Policy, PoolSecret, PrivateKey, PublicKey, Rate, Recode,
    Redundancy, RelayAddress, RelayConfig, Role, Route, StreamConfig, StreamId, Token, TokenClaims,
};
pub use host::{Host, Isolated, System};
pub use settings::{
    EndpointSettings, GatewaySettings, Interface, PathSocket, RelaySettings, StreamSettings,
};
pub use source::EndpointSource;
pub(crate) use validate::check_threads;
pub use validate::validate_relay;

/// What a configuration file of either kind resolves to.
#[derive(Clone, Debug)]
pub enum Settings {
    /// The file is an endpoint's.
    Endpoint(EndpointSettings),
    /// The file is a relay's.
    Relay(RelaySettings),
}

impl Settings {
    /// Reads and resolves a file of either kind.
    pub fn load(file: impl AsRef<Path>) -> Result<Self, ConfigError> {
        let file = file.as_ref();
        let mut settings =
            Self::parse(&read(file)?, &System::beside(file)).map_err(|e| e.in_file(file))?;
        let (Self::Endpoint(EndpointSettings { warnings, .. })
        | Self::Relay(RelaySettings { warnings, .. })) = &mut settings;
        *warnings = warnings.drain(..).map(|warning| warning.in_file(file)).collect();
        Ok(settings)
    }

    /// Resolves text of either kind. With [`Isolated`] it touches neither disk nor network.
    pub fn parse(text: &str, host: &impl Host) -> Result<Self, ConfigError> {
        let document = parse_document(text)?;
        if is_a_relays(&document) {
            deserialize::<RelayFile>(document, text)?.resolve(host).map(Self::Relay)
        } else {
            deserialize::<EndpointFile>(document, text)?.resolve(host).map(Self::Endpoint)
        }
    }
}

impl EndpointSettings {
    /// Reads and resolves an endpoint's file.
    pub fn load(file: impl AsRef<Path>) -> Result<Self, ConfigError> {
        EndpointSource::read(file)?.resolve()
    }
}

impl RelaySettings {
    /// Reads and resolves a relay's file.
    pub fn load(file: impl AsRef<Path>) -> Result<Self, ConfigError> {
        match Settings::load(&file)? {
            Settings::Relay(settings) => Ok(settings),
            Settings::Endpoint(_) => Err(ConfigError::new(
                "",
                "this is an endpoint's file; run it with `hawser endpoint`",
            )
            .in_file(file)),
        }
    }
}

/// Reads a file that may hold secrets.
pub fn read(file: &Path) -> Result<Zeroizing<String>, ConfigError> {
    std::fs::read_to_string(file).map(Zeroizing::new).map_err(|error| {
        ConfigError::new("", format!("cannot be read: {error}; check its name and permissions"))
            .in_file(file)
    })
}

/// Parses TOML. An error gives the line and the key.
pub fn from_toml<T: DeserializeOwned>(text: &str) -> Result<T, ConfigError> {
    deserialize(parse_document(text)?, text)
}

/// Writes TOML, inline secrets included.
pub fn to_toml(file: &impl Serialize) -> Result<String, ConfigError> {
    toml::to_string(file).map_err(|error| ConfigError::new("", error.to_string()))
}

type Document<'a> = toml::Spanned<toml::de::DeTable<'a>>;

fn is_a_relays(document: &Document<'_>) -> bool {
    let has = |key| document.get_ref().contains_key(key);
    !has("stream") && (has("listen") || has("secrets"))
}

fn parse_document(text: &str) -> Result<Document<'_>, ConfigError> {
    toml::de::DeTable::parse(text).map_err(|error| ConfigError::from_toml("", &error, text))
}

fn deserialize<T: DeserializeOwned>(document: Document<'_>, text: &str) -> Result<T, ConfigError> {
    serde_path_to_error::deserialize(toml::Deserializer::from(document)).map_err(|error| {
        ConfigError::from_toml(error.path().to_string().trim_matches('.'), error.inner(), text)
    })
}
