//! Tells an operator's copies from the hosts' files, where that needs no ledger.

use std::collections::BTreeSet;

use super::deployment::{Endpoint, KeyName, centre_and_host, machine_name};
use super::inventory::Inventory;
use super::output::Output;

/// The files that have a name which no run gives, and those with the name and a key of a host of the inventory.
pub(super) fn copies(output: &Output, inventory: &Inventory) -> BTreeSet<String> {
    let wanted = BTreeSet::from_iter(inventory.machines().into_iter().map(|it| it.file()));
    let has_an_original = |name: &str| {
        let is_namesake =
            |it: &&String| centre_and_host(it).is_some_and(|it| it.1 == machine_name(name));
        let mut namesakes = wanted.iter().filter(is_namesake);
        namesakes.any(|it| !keys(output, it).is_disjoint(&keys(output, name)))
    };
    let others = output.names().filter(|it| !wanted.contains(*it));
    others.filter(|it| !may_be_written(it) || has_an_original(it)).cloned().collect()
}

/// Whether some inventory gives a file this name.
fn may_be_written(name: &str) -> bool {
    let is_number = |it: &(_, &str)| it.1.parse::<u16>().is_ok();
    let stem = machine_name(name).rsplit_once('-').filter(is_number).map(|it| it.0);
    match Vec::from_iter(name.split('/'))[..] {
        ["centres", _, _] => true,
        ["relays", _] => stem.is_some(),
        ["cranes", _] => stem == Some("crane"),
        ["desks", _] => stem == Some("desk"),
        _ => false,
    }
}

fn keys(output: &Output, name: &str) -> BTreeSet<KeyName> {
    let endpoint = output.endpoint(name).map(|it| Endpoint::of(name, &it));
    endpoint.iter().flat_map(|it| it.0.all()).cloned().collect()
}
