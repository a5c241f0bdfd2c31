//! The connections whose secrets have been stolen.
//!
//! Each revocation gives a connection new derived keys, and tokens of the next [version](hawser_proto::TokenClaims::version).
//! The relays refuse the earlier versions, but an old relay takes the new one, so the files can be deployed in any order.

use std::collections::{BTreeMap, BTreeSet};

use hawser::config::{ConfigError, RevokedEntry};
use serde::Deserialize;

use super::inventory::Inventory;
use super::numbers::Numbers;

/// The numbers of cranes or of desks, with one entry for each theft.
#[derive(Default, Deserialize)]
#[serde(transparent)]
pub struct Revocations(Vec<Numbers>);

impl Revocations {
    pub fn count(&self, number: u16) -> u32 {
        self.0.iter().map(|it| u32::from(it.contains(number))).sum()
    }

    fn numbers(&self) -> BTreeSet<u16> {
        self.0.iter().flat_map(Numbers::iter).collect()
    }
}

impl Inventory {
    /// When the tokens of a connection expire that has been revoked so often.
    pub(super) fn expiry(&self, revocations: u32) -> u64 {
        self.tokens_expire.unix_seconds() + u64::from(revocations)
    }

    /// The relays' list. It also has the cranes that have left the fleet.
    pub(super) fn revoked(&self) -> Vec<RevokedEntry> {
        let (cranes, desks) = (&self.revoked_cranes, &self.revoked_desks);
        let mut all =
            Vec::from_iter(cranes.numbers().into_iter().map(|it| (it.into(), cranes.count(it))));
        for desk in self.desks().filter(|it| desks.count(it.number) > 0) {
            all.extend(desk.hosts().into_iter().map(|(_, id)| (id, desks.count(desk.number))));
        }
        all.into_iter().map(|(id, count)| RevokedEntry { id, below_version: Some(count) }).collect()
    }

    /// Compares the relays' list with that of the last run. Returns a warning if a desk's connection has left it.
    pub(super) fn compare_revoked(
        &self,
        old: &[RevokedEntry],
    ) -> Result<Option<ConfigError>, ConfigError> {
        let new =
            BTreeMap::from_iter(self.revoked().into_iter().map(|it| (it.id, it.below_version)));
        let mut undone =
            old.iter().filter(|old| new.get(&old.id).is_none_or(|it| *it < old.below_version));
        if let Some(crane) = undone.clone().find_map(|it| u16::try_from(it.id).ok()) {
            let message = format!(
                "the relays would take tokens of crane {crane} again that have been revoked; remove no entry"
            );
            return Err(ConfigError::new("revoked_cranes", message));
        }
        Ok(undone.next().map(|it| {
            let message = format!(
                "the relays will again take the stolen tokens of desk {} for a host that it no longer has; rotate its pools' secrets",
                it.id as u16
            );
            ConfigError::new("revoked_desks", message)
        }))
    }

    /// The ids of a desk's connections follow from its table.
    pub(super) fn check_revoked(&self) -> Result<(), ConfigError> {
        let mut revoked = self.revoked_desks.numbers().into_iter();
        let Some(number) = revoked.find(|&it| self.desks().all(|desk| desk.number != it)) else {
            return Ok(());
        };
        Err(ConfigError::new(
            "revoked_desks",
            format!("there is no desk {number}; keep a revoked desk in `[[desks]]`"),
        ))
    }
}
