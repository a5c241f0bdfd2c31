//! The fleet's one key, and the secrets that follow from it.

use std::path::Path;

use anyhow::{Context, bail};
use hawser::config;
use hawser_proto::{PoolSecret, PrivateKey, Role};
use zeroize::Zeroizing;

use super::inventory::{CentreHost, Side};
use crate::secrets::{self, PRIVATE};

/// Each secret is a keyed hash of what it is for, and so depends on nothing else in the inventory.
/// The labels must never change, or every deployed fleet would get new keys.
pub struct FleetKey {
    bytes: Zeroizing<[u8; 32]>,
    is_new: bool,
}

impl FleetKey {
    /// Reads the key, or on a fleet's first run makes one.
    pub fn open(file: &Path, first_run: bool) -> anyhow::Result<Self> {
        let name = file.display();
        if file.exists() {
            // In hexadecimal, so that it cannot be mistaken for a host's secret, nor one for it.
            let key = blake3::Hash::from_hex(config::read(file)?.trim()).ok();
            let key = key.with_context(|| format!("{name}: not a fleet's key; restore it"))?;
            return Ok(Self { bytes: Zeroizing::new(key.into()), is_new: false });
        }
        if !first_run {
            bail!(
                "{name} is missing, and a new key would change every host's secrets; \
                 restore it or name it with --key, or start afresh with an empty --out and no --adopt"
            );
        }
        Ok(Self { bytes: Zeroizing::new(secrets::random()?), is_new: true })
    }

    /// Whether this is the fleet's first run.
    pub fn is_new(&self) -> bool {
        self.is_new
    }

    /// Tells it from another key, and reveals no secret.
    pub fn fingerprint(&self) -> String {
        blake3::Hash::from(self.derive("fingerprint")).to_hex()[..32].to_owned()
    }

    /// Writes a new key.
    pub fn save(&self, file: &Path) -> anyhow::Result<()> {
        secrets::create_directory(file.parent().unwrap_or(file))?;
        let text = Zeroizing::new(format!("{}\n", blake3::Hash::from(*self.bytes)));
        secrets::create(file, &text, PRIVATE)
    }

    /// The key of a crane, or of its console. The console's goes with the crane from one centre to
    /// another, so that a hand-over changes nothing on the crane.
    pub fn end(&self, crane: u16, side: Side, version: u64) -> PrivateKey {
        let owner = match side {
            Side::Crane => "crane",
            Side::Centre => "console",
        };
        PrivateKey::from_bytes(self.derive(&format!("{owner} {crane} {version}")))
    }

    /// The key of a machine that stands by for a crane.
    pub fn standby(
        &self,
        crane: u16,
        CentreHost { centre, host }: CentreHost<'_>,
        version: u64,
    ) -> PrivateKey {
        PrivateKey::from_bytes(self.derive(&format!("standby {crane} {centre} {host} {version}")))
    }

    /// The key of one end of a desk's connection to one host.
    pub fn desk(
        &self,
        desk: u16,
        CentreHost { centre, host }: CentreHost<'_>,
        role: Role,
        version: u64,
    ) -> PrivateKey {
        let owner = if role == Role::Initiator { "switchboard" } else { "desk" };
        PrivateKey::from_bytes(self.derive(&format!("{owner} {desk} {centre} {host} {version}")))
    }

    /// The secret of a pool of relays.
    pub fn pool(&self, name: &str, version: u32) -> PoolSecret {
        PoolSecret::from_bytes(self.derive(&format!("pool {name} {version}")))
    }

    fn derive(&self, label: &str) -> [u8; 32] {
        blake3::keyed_hash(&self.bytes, label.as_bytes()).into()
    }
}
