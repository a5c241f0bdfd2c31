//! The state that is shared while one endpoint's file is resolved.

use std::collections::BTreeMap;

use hawser_proto::PrivateKey;

use super::error::ConfigError;
use super::file::PoolEntry;

/// What the peers of one file share while they are resolved.
pub(super) struct Resolver<'a, H> {
    pub host: &'a H,
    /// The private key of every peer that has none of its own.
    pub key: Option<PrivateKey>,
    /// The default of each path's key of this name.
    pub shared_interface: bool,
    pub pools: &'a BTreeMap<String, PoolEntry>,
    pub warnings: Vec<ConfigError>,
}

impl<H> Resolver<'_, H> {
    /// What holds for one peer of thousands usually holds for all, so only the first few warnings
    /// of each severity are kept.
    pub fn warn(&mut self, warning: ConfigError) {
        const MOST: usize = 20;
        let like = self.warnings.iter().filter(|kept| kept.is_outage() == warning.is_outage());
        if like.count() < MOST && !self.warnings.contains(&warning) {
            self.warnings.push(warning);
        }
    }
}
