//! Entries for new thefts that may leave the thief a secret.

use std::collections::{BTreeMap, BTreeSet};

use hawser::config::ConfigError;

use super::deployment::{Deployment, HeldKeys};
use super::inventory::Inventory;
use super::numbers::Numbers;
use super::revoked::{Owner, count};

/// Names the newly stolen cranes that are not among the `known` connections of any run.
pub fn unknown_cranes(
    inventory: &Inventory,
    known: &BTreeSet<u32>,
    old: &Deployment,
    new: &Deployment,
) -> Option<ConfigError> {
    let is_new =
        |it: &Owner| count(&old.revocations, &it.name()) < count(&new.revocations, &it.name());
    let unknown = |owner| match owner {
        Owner::Crane(it) if !known.contains(&it.into()) && !inventory.left_out.contains(&it) => {
            Some(it)
        }
        _ => None,
    };
    let cranes = BTreeSet::from_iter(inventory.stolen().filter(is_new).filter_map(unknown));
    let message = format!(
        "no run that this output knows had cranes {}; check the number, since the crane that was stolen would keep \
         its keys",
        Numbers::from_iter(Some(cranes).filter(|it| !it.is_empty())?)
    );
    Some(ConfigError::new("revoked_cranes", message))
}

/// For each newly stolen host, names what it may have had in the runs that the ledger has not seen.
pub fn unknown_pasts(
    inventory: &Inventory,
    old: &Deployment,
    new: &Deployment,
) -> Vec<ConfigError> {
    let warning = |host: &String| {
        let ids = new.keys.values().flat_map(|it| it.ends.keys());
        let mut unlisted = BTreeSet::from_iter(ids.map(|&it| Owner::of(it)));
        inventory.revoked_with(host).for_each(|it| _ = unlisted.remove(&it));
        let mut kinds = BTreeMap::<&str, BTreeSet<u16>>::new();
        for owner in unlisted {
            let (kind, number) = match owner {
                Owner::Crane(it) if inventory.exception(it, |it| it.generation) > Some(0) => {
                    ("above all the moved cranes", it)
                }
                Owner::Crane(it) => ("cranes", it),
                Owner::Desk(it) => ("desks", it),
            };
            kinds.entry(kind).or_default().insert(number);
        }
        let lists =
            kinds.into_iter().map(|(kind, it)| format!("{kind} {}", Numbers::from_iter(it)));
        let message = format!(
            "the ledger does not know what {host} had before an upgrade or an --adopt, and any such secret still \
             works; add to its entry those of these that it has had or may have had, and then `had_no_others = true`: {}",
            lists.reduce(|all, it| format!("{all}; {it}"))?
        );
        Some(ConfigError::new("revoked_hosts", message))
    };
    let is_new = |it: &&String| count(&old.thefts, it) < count(&new.thefts, it);
    new.thefts
        .keys()
        .filter(is_new)
        .filter(|it| inventory.may_have_had_others(it))
        .filter_map(warning)
        .collect()
}

/// The machines that have been stolen since the `old` run, or ever if none is known. They may have left the fleet, or
/// their centre.
pub(super) fn newly_stolen(old: Option<&Deployment>, new: &Deployment) -> Vec<String> {
    let is_new =
        |(name, times): &(&String, &u32)| old.is_none_or(|it| count(&it.thefts, name) < **times);
    new.thefts.iter().filter(is_new).map(|it| it.0.clone()).collect()
}

/// A warning for an operator who revokes a stolen host's cranes, which leaves that host its own key.
pub fn may_mean_a_host(
    inventory: &Inventory,
    old: &Deployment,
    new: &Deployment,
) -> Option<ConfigError> {
    let is_new = |name: String| count(&old.revocations, &name) < count(&new.revocations, &name);
    let kept = |(file, held): (&String, &HeldKeys)| {
        file.starts_with("centres/")
            && old.keys.get(file).is_some_and(|it| !it.own.is_disjoint(&held.own))
    };
    let message = "this does not replace a centre's own keys; if one of its hosts was stolen, list it in `revoked_hosts`";
    (inventory.stolen().any(|it| is_new(it.name())) && new.keys.iter().any(kept))
        .then(|| ConfigError::new("revoked_cranes", message))
}
