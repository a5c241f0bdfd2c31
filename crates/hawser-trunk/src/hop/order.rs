//! The order in which a group of connections prefers the relays of a pool.
//!
//! It is rendezvous hashing (Thaler and Ravishankar, 1998): adding or removing a relay moves few groups,
//! and the groups of a dead relay scatter over the others. But a pool has only a few groups for each relay,
//! and chance would give some relay three times its share. So the first choice has a bounded load
//! (Mirrokni, Thorup and Zadimoghaddam, 2018). Each end can work that out alone, from the names.

use hawser_wire::Group;

use crate::RelayAddress;

/// The groups are placed in blocks of so many consecutive numbers, which bounds the work.
const BLOCK: u32 = 256;
/// The first choice is one of so many relays with the best scores. An initiator tries one relay more, so
/// the ends meet even while one of them does not know a new relay.
const CANDIDATES: usize = 3;

/// Sorts `relays`, best first.
pub fn sort(group: Group, relays: &mut [RelayAddress]) {
    relays.sort_by_cached_key(|relay| (score(group.0, name_hash(&relay.name)), relay.name.clone()));
    let hashes = Vec::from_iter(relays.iter().map(|relay| name_hash(&relay.name)));
    let (mut loads, mut by_score) = (vec![0; relays.len()], Vec::from_iter(0..relays.len()));
    for (earlier, number) in (group.0 - group.0 % BLOCK..=group.0).enumerate() {
        // A quarter more than the mean. With less, a change of the list would move more groups.
        let limit = (5 * (earlier + 1)).div_ceil(4 * relays.len().max(1));
        by_score.sort_by_key(|&index| score(number, hashes[index]));
        let candidates = by_score.iter().copied().take(CANDIDATES);
        let Some(first) = candidates.min_by_key(|&index| limit.max(loads[index] + 1)) else {
            return;
        };
        loads[first] += 1;
        if number == group.0 {
            relays[..=first].rotate_right(1);
        }
    }
}

/// What stands for a relay in a [`Failover`](hawser_wire::format::control::Failover).
pub fn short_name(name: &str) -> u32 {
    (name_hash(name) >> 32) as u32
}

fn name_hash(name: &str) -> u64 {
    let hash = blake3::hash(name.as_bytes());
    u64::from_be_bytes(*hash.as_bytes().first_chunk().expect("32 bytes"))
}

/// Lowest first. It is output number `group` + 1 of SplitMix64, with the name's hash as its seed.
fn score(group: u32, name_hash: u64) -> u64 {
    let mut x = name_hash.wrapping_add((u64::from(group) + 1).wrapping_mul(0x9e37_79b9_7f4a_7c15));
    x = (x ^ x >> 30).wrapping_mul(0xbf58_476d_1ce4_e5b9);
    x = (x ^ x >> 27).wrapping_mul(0x94d0_49bb_1331_11eb);
    x ^ x >> 31
}

#[cfg(test)]
mod tests {
    use std::collections::HashMap;

    use super::*;

    /// The groups of 4,000 cranes.
    const GROUPS: u32 = 125;

    fn order(pool: u32, size: u32, group: u32) -> Vec<String> {
        let address = ([192, 0, 2, 1], 1).into();
        let relay = |index| RelayAddress { name: format!("pool{pool}-{index}"), address };
        let mut relays = Vec::from_iter((0..size).map(relay));
        sort(Group(group), &mut relays);
        relays.into_iter().map(|relay| relay.name).collect()
    }

    fn greatest_load(choices: impl Iterator<Item = String>) -> u32 {
        let mut loads = HashMap::new();
        choices.for_each(|name| *loads.entry(name).or_default() += 1);
        loads.into_values().max().unwrap_or_default()
    }

    #[test]
    fn no_relay_has_twice_the_mean_load_even_after_another_has_died() {
        for pool in 0..50 {
            let orders = Vec::from_iter((0..GROUPS).map(|group| order(pool, 32, group)));
            assert!(greatest_load(orders.iter().map(|order| order[0].clone())) <= 6);
            let dead = format!("pool{pool}-7");
            let choices = orders.iter().map(|order| order[usize::from(order[0] == dead)].clone());
            assert!(greatest_load(choices) * 31 <= 2 * GROUPS);
        }
    }

    /// During a reload the ends have different lists. An end that has its peer keeps two relays, and one that misses it tries four.
    #[test]
    fn ends_still_meet_when_only_one_of_them_knows_a_new_relay() {
        for (pool, group) in (0..20).flat_map(|pool| (0..GROUPS).map(move |group| (pool, group))) {
            let [old, new] = [32, 33].map(|size| order(pool, size, group));
            for (responder, initiator) in [(&old, &new), (&new, &old)] {
                assert!(responder[..2].iter().any(|name| initiator[..4].contains(name)));
            }
        }
    }
}
