//! A fleet's IP tunnel: which address each crane and each centre has in it.
//!
//! All the centres' hosts have the same address. So a crane's file names none of them, and its applications
//! reach whichever console has control.

use hawser::config::{ClassEntry, ConfigError, Prefix, TunnelEntry};
use serde::Deserialize;

use super::inventory::Side;

/// The inventory's `[tunnel]` table.
#[derive(Deserialize)]
#[serde(deny_unknown_fields)]
pub struct Tunnel {
    /// The centres' address, with the length of the tunnel's network. Crane `n` has that network's address `n`.
    centre_address: Prefix,
    /// The networks behind the centres.
    #[serde(default)]
    centre_networks: Vec<Prefix>,
    /// Crane `n` has the `n`th network of this size after this one behind it.
    crane_network_base: Option<Prefix>,
    device: Option<String>,
    mtu: Option<u16>,
    // Off by default: `TunnelEntry::keep_tcp` says why, and when to turn it on.
    #[serde(default)]
    keep_tcp: bool,
    #[serde(default)]
    keep_udp: Vec<u16>,
    #[serde(default, rename = "class")]
    classes: Vec<ClassEntry>,
}

impl Tunnel {
    pub fn check(&self, cranes: &[u16]) -> Result<(), ConfigError> {
        let refuse = |key, message| Err(ConfigError::new(format!("tunnel.{key}"), message));
        for &crane in cranes {
            let Some(address) = self.crane_address(crane).filter(|_| crane > 0) else {
                let remedy = "give a larger network, such as \"10.88.255.254/16\", and number the cranes from 1";
                return refuse(
                    "centre_address",
                    format!("its network has no address for crane {crane}; {remedy}"),
                );
            };
            if address == self.centre_address.address() {
                let remedy = "give the centre an address at the end of the network";
                return refuse(
                    "centre_address",
                    format!("this is crane {crane}'s address; {remedy}"),
                );
            }
            if self.crane_network_base.is_some_and(|base| base.nth_after(crane).is_none()) {
                return refuse(
                    "crane_network_base",
                    format!("crane {crane}'s network would be past the last address; lower this"),
                );
            }
        }
        Ok(())
    }

    /// The `[tunnel]` table of a crane's file, or else of a centre's.
    pub fn entry(&self, crane: Option<u16>) -> TunnelEntry {
        let len = self.centre_address.prefix_len();
        let own = crane.and_then(|crane| self.crane_address(crane));
        TunnelEntry {
            addresses: vec![own.map_or(self.centre_address, |it| it.with_len(len))],
            device: self.device.clone(),
            mtu: self.mtu,
            keep_tcp: self.keep_tcp,
            keep_udp: self.keep_udp.clone(),
            classes: self.classes.clone(),
            ..TunnelEntry::default()
        }
    }

    /// What one side of a crane's connection allows the other.
    pub fn allowed(&self, side: Side, crane: u16) -> Vec<Prefix> {
        match side {
            Side::Crane => [&[self.centre_address.address()], &self.centre_networks[..]].concat(),
            Side::Centre => {
                let behind = self.crane_network_base.and_then(|base| base.nth_after(crane));
                self.crane_address(crane).into_iter().chain(behind).collect()
            }
        }
    }

    /// The last address of a network is not a host's.
    fn crane_address(&self, crane: u16) -> Option<Prefix> {
        let address = self.centre_address.network().address().nth_after(crane)?;
        self.centre_address.contains(address.nth_after(1)?).then_some(address)
    }
}
