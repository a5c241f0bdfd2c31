//! What an inventory says of the machines that have been stolen.
//!
//! Each revocation gives a connection new derived keys, and tokens of the next [version](hawser_proto::TokenClaims::version).
//! The relays refuse the earlier versions, but an old relay takes the new one, so the files can be deployed in any order.

use std::collections::{BTreeMap, BTreeSet};

use hawser::config::text::{self, Text};
use hawser::config::{ConfigError, RevokedEntry};
use serde::Deserialize;

use super::inventory::Inventory;
use super::numbers::Numbers;

/// By the name of a machine. One that is not there has 0.
pub type Counts = BTreeMap<String, u32>;

pub fn count(counts: &Counts, name: &str) -> u32 {
    counts.get(name).copied().unwrap_or_default()
}

/// Raises one of them to at least `least`.
pub fn raise(counts: &mut Counts, name: &str, least: u32) {
    if least > count(counts, name) {
        counts.insert(name.to_owned(), least);
    }
}

/// The crane or the desk that a connection is for.
#[derive(Clone, Copy, PartialEq, Eq, PartialOrd, Ord)]
pub enum Owner {
    Crane(u16),
    Desk(u16),
}

impl Owner {
    /// A desk's ids end in its number.
    pub fn of(id: u32) -> Self {
        id.try_into().map_or(Self::Desk(id as u16), Self::Crane)
    }

    pub fn name(self) -> String {
        match self {
            Self::Crane(number) => format!("crane-{number:04}"),
            Self::Desk(number) => format!("desk-{number:04}"),
        }
    }
}

/// The cranes, or the desks, of one theft.
pub struct Theft(Numbers);

impl Text for Theft {
    const EXPECTED: &str = Numbers::EXPECTED;

    fn from_text(text: &str) -> Option<Self> {
        Numbers::from_text(text).filter(|_| Numbers::first_repeated(text).is_none()).map(Self)
    }

    fn cause(text: &str) -> Option<String> {
        Numbers::cause(text).or_else(|| {
            let number = Numbers::first_repeated(text)?;
            Some(format!(
                "{number} is twice in one entry, where it would count once; write it once here, and add an entry \
                 \"{number}\" if it has been stolen again"
            ))
        })
    }

    fn to_text(&self) -> String {
        self.0.to_text()
    }
}

impl<'de> Deserialize<'de> for Theft {
    fn deserialize<D: serde::Deserializer<'de>>(deserializer: D) -> Result<Self, D::Error> {
        text::deserialize(deserializer)
    }
}

/// The theft of a centre's host. Its cranes and desks keep their own keys, which it never had.
#[derive(Deserialize)]
#[serde(deny_unknown_fields)]
pub struct HostTheft {
    /// `HOST` or `CENTRE.HOST`.
    host: String,
    /// All that it has ever had a connection to.
    cranes: Option<Numbers>,
    desks: Option<Numbers>,
    /// The operator says that these are all, where the ledger cannot know.
    #[serde(default)]
    had_no_others: bool,
}

impl HostTheft {
    fn owners(&self) -> impl Iterator<Item = Owner> {
        let cranes = self.cranes.iter().flat_map(Numbers::iter).map(Owner::Crane);
        cranes.chain(self.desks.iter().flat_map(Numbers::iter).map(Owner::Desk))
    }
}

impl Inventory {
    /// The cranes and desks that have been stolen, once for each theft.
    pub(super) fn stolen(&self) -> impl Iterator<Item = Owner> {
        let cranes = self.revoked_cranes.iter().flat_map(|it| it.0.iter()).map(Owner::Crane);
        cranes.chain(self.revoked_desks.iter().flat_map(|it| it.0.iter()).map(Owner::Desk))
    }

    /// Those whose connections have been revoked, once for each revocation.
    fn revoked_owners(&self) -> impl Iterator<Item = Owner> {
        self.stolen().chain(self.revoked_hosts.iter().flat_map(HostTheft::owners))
    }

    /// Those whose connections the thefts of this machine revoke.
    pub(super) fn revoked_with(&self, name: &str) -> impl Iterator<Item = Owner> {
        let host = self.revoked_hosts.iter().filter(move |it| it.host == name);
        let itself = self.stolen().find(|it| it.name() == name);
        host.flat_map(HostTheft::owners).chain(itself)
    }

    /// How often each machine has been stolen.
    pub(super) fn thefts(&self) -> Counts {
        let hosts = self.revoked_hosts.iter().map(|it| it.host.clone());
        tally(self.stolen().map(Owner::name).chain(hosts))
    }

    pub(super) fn is_stolen_host(&self, name: &str) -> bool {
        self.revoked_hosts.iter().any(|it| it.host == name)
    }

    /// Whether this is a stolen host whose last entry does not say that it is whole.
    pub(super) fn may_have_had_others(&self, name: &str) -> bool {
        self.revoked_hosts.iter().rfind(|it| it.host == name).is_some_and(|it| !it.had_no_others)
    }

    pub(super) fn all_revocations(&self) -> Counts {
        tally(self.revoked_owners().map(Owner::name))
    }

    /// How often its connections have been revoked.
    pub(super) fn revocations(&self, owner: Owner) -> u32 {
        let (number, own, of_host): (_, _, fn(&HostTheft) -> &Option<Numbers>) = match owner {
            Owner::Crane(it) => (it, &self.revoked_cranes, |it| &it.cranes),
            Owner::Desk(it) => (it, &self.revoked_desks, |it| &it.desks),
        };
        let entries = own.iter().map(|it| &it.0).chain(self.revoked_hosts.iter().flat_map(of_host));
        entries.map(|it| u32::from(it.contains(number))).sum()
    }

    /// When the tokens of a connection expire that has been revoked so often.
    pub(super) fn expiry(&self, revocations: u32) -> u64 {
        self.tokens_expire.unix_seconds() + u64::from(revocations)
    }

    /// The relays' list. It also has the cranes that have left the fleet, and the `earlier` connections of desks.
    pub(super) fn revoked(&self, mut earlier: BTreeSet<u32>) -> Vec<RevokedEntry> {
        let owners = BTreeSet::from_iter(self.revoked_owners());
        let crane = |it: &Owner| if let Owner::Crane(it) = *it { Some(it.into()) } else { None };
        let mut ids = Vec::<u32>::from_iter(owners.iter().filter_map(crane));
        let desks = self.desks().filter(|it| owners.contains(&Owner::Desk(it.number)));
        ids.extend(desks.flat_map(|it| it.hosts()).map(|it| it.1));
        ids.iter().for_each(|it| _ = earlier.remove(it));
        ids.extend(earlier.into_iter().filter(|&it| owners.contains(&Owner::of(it))));
        let entry = |id| RevokedEntry { id, below_version: Some(self.revocations(Owner::of(id))) };
        ids.into_iter().map(entry).collect()
    }

    /// The ids of a desk's connections follow from its table.
    pub(super) fn check_revoked(&self) -> Result<(), ConfigError> {
        for owner in BTreeSet::from_iter(self.revoked_owners()) {
            if let Owner::Desk(number) = owner
                && self.desks().all(|it| it.number != number)
            {
                let message =
                    format!("there is no desk {number}; keep a revoked desk in `[[desks]]`");
                return Err(ConfigError::new("revoked_desks", message));
            }
        }
        Ok(())
    }
}

fn tally(names: impl Iterator<Item = String>) -> Counts {
    let mut counts = Counts::new();
    names.for_each(|it| *counts.entry(it).or_default() += 1);
    counts
}
