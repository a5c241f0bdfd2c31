//! Two ends meet at a relay, whatever their lists call it, and wherever it is in their order.

use std::collections::BTreeSet;
use std::net::SocketAddr;

use hawser_proto::{RelayAddress, Route};

use crate::rig::*;

fn pool_of(relays: usize, seed: u64) -> Setup {
    Setup::one_clean_path(seed).via(FIBRE, Via::Relays(relays)).streams(1, 50)
}

fn edit_list(rig: &mut Rig, end: usize, edit: impl FnOnce(&mut Vec<RelayAddress>)) {
    let mut route = rig.ends[end].config.paths[FIBRE].route.clone();
    let Route::Relays { pool, .. } = &mut route else { panic!("there is no relay") };
    edit(pool);
    rig.set_route(end, FIBRE, route);
}

#[test]
fn a_relay_that_gets_another_name_costs_no_miss() {
    for relays in [1, 2] {
        let mut rig = pool_of(relays, 1).streams(1, 1_000).open();
        for end in [CONSOLE, CRANE] {
            edit_list(&mut rig, end, |pool| pool.iter_mut().for_each(|it| it.name += "-renamed"));
        }
        rig.run(2 * SECOND);
        rig.expect_no_miss(0);
    }
}

#[test]
fn two_relays_that_change_places_cost_no_miss() {
    let mut rig = pool_of(2, 2).streams(1, 1_000).open();
    for end in [CONSOLE, CRANE] {
        edit_list(&mut rig, end, |pool| {
            (pool[0].address, pool[1].address) = (pool[1].address, pool[0].address);
        });
    }
    rig.run(2 * SECOND);
    rig.expect_no_miss(0);
}

/// The kernel gives the address of a link-local sender a scope, which the list need not have. Here it is
/// the list that has one.
#[test]
fn a_standby_takes_over_although_its_answers_have_another_scope() {
    for dead in 0..2 {
        let mut rig = pool_of(2, 3).ipv6(true).build();
        for end in [CONSOLE, CRANE] {
            edit_list(&mut rig, end, |pool| {
                for relay in pool {
                    let SocketAddr::V6(address) = &mut relay.address else { panic!() };
                    address.set_scope_id(7);
                }
            });
        }
        let mut rig = rig.open();
        let died = rig.now();
        rig.change_relay(dead, Change::Kill);
        rig.run(2 * SECOND);
        rig.expect_no_miss(died + 250 * MS);
    }
}

/// From its next start, what this end sends to these relays is lost.
pub fn lose_routes(rig: &mut Rig, end: usize, is_lost: impl Fn(usize) -> bool) {
    edit_list(rig, end, |pool| {
        for (_, relay) in pool.iter_mut().enumerate().filter(|it| is_lost(it.0)) {
            relay.address.set_ip([203, 0, 113, 1].into());
        }
    });
}

#[test]
fn ends_meet_within_a_second_if_one_of_them_reaches_only_one_relay_of_four() {
    for (end, left) in [CONSOLE, CRANE].into_iter().flat_map(|end| (0..4).map(move |it| (end, it)))
    {
        let mut rig = pool_of(4, 4).open();
        let since = rig.now();
        lose_routes(&mut rig, end, |relay| relay != left);
        rig.start(end);
        rig.run(3 * SECOND);
        rig.expect_no_miss(since + SECOND);
    }
}

/// Each end reaches five relays of its own and one that they share, which has each place in the order in turn.
#[test]
fn ends_meet_although_they_share_none_of_their_first_four_relays() {
    const RELAYS: usize = 11;
    for shared in 0..RELAYS {
        let mut rig = pool_of(RELAYS, 5).build();
        for end in [CONSOLE, CRANE] {
            let is_others = |relay: usize| (relay + RELAYS - shared) % RELAYS % 2 == end;
            lose_routes(&mut rig, end, |relay| relay != shared && is_others(relay));
        }
        let mut rig = rig.open();
        let since = rig.now() + 15 * SECOND;
        rig.run(17 * SECOND);
        rig.expect_no_miss(since);
    }
}

/// The first round of the search is long over when the other end starts.
#[test]
fn an_end_that_has_waited_for_long_is_found_at_any_relay() {
    const RELAYS: usize = 8;
    for (late, left) in (0..RELAYS).flat_map(|left| [(CONSOLE, left), (CRANE, left)]) {
        let mut rig = pool_of(RELAYS, 6).open();
        rig.change_end(late, Change::Kill);
        rig.fall_silent();
        rig.run(60 * SECOND);
        lose_routes(&mut rig, late, |relay| relay != left);
        rig.start(late);
        rig.run(45 * SECOND);
        let since = rig.now();
        rig.quiet = false;
        rig.run(SECOND);
        rig.expect_no_miss(since);
    }
}

#[test]
fn an_end_whose_peer_is_away_calls_few_relays_of_a_large_pool_at_a_time() {
    for away in [CONSOLE, CRANE] {
        let mut rig = pool_of(32, 7).open();
        rig.change_end(away, Change::Kill);
        rig.fall_silent();
        for _ in 0..200 {
            let mut called = BTreeSet::from_iter(rig.overhear(SECOND).iter().map(|it| it.to));
            called.retain(|&to| rig.relays.iter().any(|relay| relay.address == to));
            // An idle end leaves a relay 50 ticks after its visit.
            assert!(called.len() <= 12, "{called:?}");
        }
    }
}
