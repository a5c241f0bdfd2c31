//! Two ends meet at a relay, whatever their lists call it, and wherever it is in their order.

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
