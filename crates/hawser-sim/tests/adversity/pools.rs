//! Pools that can be operated. Most rigs have one clean path, so that no other can hide a miss.

use hawser_proto::{PoolSecret, Rate, Route, TokenClaims};
use hawser_sim::transport::role;

use crate::rig::*;

const STREAMS: usize = 24;

fn pool_of(relays: usize, seed: u64) -> Setup {
    Setup::one_clean_path(seed).via(FIBRE, Via::Relays(relays)).streams(STREAMS, 200)
}

/// How many streams each relay has carried in the last tenth of a second.
fn loads(rig: &Rig) -> Vec<usize> {
    (0..rig.relays.len())
        .map(|relay| rig.streams_since(relay, rig.now() - 100 * MS).len())
        .collect()
}

/// Gives the ends new routes one after another, as a roll-out would.
fn roll_out(rig: &mut Rig, listed: &[usize], change: impl Fn(TokenClaims) -> TokenClaims) {
    let mut ends: Vec<_> = (0..rig.ends.len()).collect();
    rig.rng.shuffle(&mut ends);
    for end in ends {
        let Route::Relays { token, .. } = &rig.ends[end].config.paths[FIBRE].route else {
            panic!()
        };
        let mut route = rig.route(FIBRE, change(token.claims()));
        if let Route::Relays { pool, .. } = &mut route {
            *pool = listed.iter().map(|&relay| pool[relay].clone()).collect();
        }
        rig.set_route(end, FIBRE, route);
        rig.run(rig.now().min(23 * MS));
    }
}

fn drain(rig: &mut Rig, relay: usize) {
    rig.relays[relay].host.running().unwrap().set_draining(true);
    rig.run(2 * SECOND);
    assert_eq!(loads(rig)[relay], 0);
}

#[test]
fn streams_leave_a_dead_relay_half_in_200_ms_and_all_in_a_second_and_keep_their_epoch() {
    for path in [FIBRE, FIVE_G, MICROWAVE] {
        let mut rig = Setup::kestrel(7).via(path, Via::Relays(3)).streams(36, 300).open();
        let (dead, died) = (path, rig.now());
        let orphans = rig.streams_since(dead, died - 100 * MS);
        rig.change_relay(dead, Change::Kill);
        rig.run(SECOND);
        let moved_after = |&orphan: &usize| {
            let carried = rig.tap().forwarded[path + 1..path + 3].iter().flatten();
            let times = carried.filter(|it| it.connection == id(orphan) && it.at > died);
            times.map(|it| (it.at - died) / MS).min().expect("it moved within the second")
        };
        let mut times: Vec<_> = orphans.iter().map(moved_after).collect();
        times.sort_unstable();
        println!("path {path}: streams left the dead relay after {times:?} ms");
        assert!(times[times.len() / 2] <= 200);
        rig.run(2 * SECOND);
        rig.expect_the_promise(died);
        rig.expect_one_epoch();
    }
}

#[test]
fn a_relay_is_added_drained_upgraded_and_removed_with_no_miss() {
    for seed in 0..4 {
        let mut rig = pool_of(4, seed).build();
        roll_out(&mut rig, &[0, 1, 2], |claims| claims);
        let mut rig = rig.open();
        assert_eq!(loads(&rig)[3], 0);

        roll_out(&mut rig, &[0, 1, 2, 3], |claims| claims);
        rig.run(10 * SECOND);
        assert!(loads(&rig)[3] > 0, "the new relay takes a share");

        for relay in 0..4 {
            drain(&mut rig, relay);
            rig.change_relay(relay, Change::Kill);
            rig.run(SECOND / 2);
            rig.start_relay(relay);
            rig.run(SECOND);
        }

        drain(&mut rig, 0);
        roll_out(&mut rig, &[1, 2, 3], |claims| claims);
        rig.change_relay(0, Change::Kill);
        rig.run(SECOND);
        rig.expect_no_miss(0);
        rig.expect_one_epoch();
    }
}

#[test]
fn a_relay_that_is_unlisted_without_being_drained_costs_no_miss() {
    let mut rig = pool_of(3, 8).open();
    roll_out(&mut rig, &[1, 2], |claims| claims);
    rig.run(3 * SECOND);
    assert_eq!(loads(&rig)[0], 0);
    rig.expect_no_miss(0);
}

#[test]
fn the_last_relay_goes_on_forwarding_while_it_drains() {
    let mut rig = pool_of(1, 9).open();
    rig.relays[0].host.running().unwrap().set_draining(true);
    rig.run(2 * SECOND);
    rig.expect_no_miss(0);
}

#[test]
fn full_relays_refuse_and_every_stream_finds_the_room_that_is_left() {
    for (relays, seed) in [(3, 0), (4, 1), (7, 2), (13, 3), (13, 4)] {
        // Once one relay has died, there is exactly room for all.
        let most = STREAMS / (relays - 1);
        let mut rig = pool_of(relays, seed).build();
        rig.relays.iter_mut().for_each(|relay| relay.config.max_connections = most);
        let mut rig = rig.open();
        let died = rig.now();
        let busiest = (0..relays).max_by_key(|&relay| loads(&rig)[relay]).unwrap();
        rig.change_relay(busiest, Change::Kill);
        for _ in 0..40 {
            rig.run(100 * MS);
            assert!(loads(&rig).iter().all(|&load| load <= most), "{:?}", loads(&rig));
        }
        rig.settle();
        assert_eq!(rig.missed(0..died - 60 * MS).0, 0, "{relays} relays, before");
        assert_eq!(rig.missed(died + SECOND..rig.now()).0, 0, "{relays} relays, after");
        rig.expect_one_epoch();
    }
}

#[test]
fn streams_that_wait_for_a_full_relay_do_not_stampede_when_it_has_room_for_one() {
    let mut rig = pool_of(2, 10).build();
    rig.relays[0].config.max_connections = 3;
    let mut rig = rig.open();
    for _ in 0..5 {
        let relay = &mut rig.relays[0];
        relay.config.max_connections += 1;
        let config = relay.config.clone();
        relay.host.running().unwrap().reconfigure(config);
        rig.run(2 * SECOND);
    }
    rig.expect_no_miss(0);
}

#[test]
fn a_few_busy_streams_overload_no_relay_while_another_has_room() {
    const MOST: Rate = Rate(130_000_000);
    let mut rig = pool_of(4, 11).build();
    // Four streams of 45 Mbit/s and twenty of 5: three relays are enough, with little to spare.
    let rate = |stream: usize| Rate(if stream < 4 { 45_000_000 } else { 5_000_000 });
    for end in 0..rig.ends.len() {
        let route = rig.route(FIBRE, claims(end / 2, role(rig.ends[end].end), rate(end / 2)));
        rig.set_route(end, FIBRE, route);
        rig.ends[end].config.paths[FIBRE].rate = rate(end / 2);
        rig.traffic[end / 2].per_second = rate(end / 2).0 / 45_000;
    }
    rig.relays.iter_mut().for_each(|relay| relay.config.max_rate = Some(MOST));
    let mut rig = rig.open();
    let died = rig.now();
    let dead =
        (0..rig.relays.len()).find(|&relay| rig.streams_since(relay, died - 100 * MS).contains(&0));
    rig.change_relay(dead.unwrap(), Change::Kill);
    for _ in 0..30 {
        rig.run(100 * MS);
        for relay in 0..rig.relays.len() {
            let streams = rig.streams_since(relay, rig.now() - 100 * MS);
            assert!(streams.into_iter().map(|stream| rate(stream).0).sum::<u64>() <= MOST.0);
        }
    }
    rig.expect_no_miss(died + SECOND);
    rig.expect_one_epoch();
}

#[test]
fn equal_streams_load_equal_relays_evenly() {
    let loads = loads(&pool_of(4, 1).open());
    hawser_testkit::known_bug("Z30", "is uneven", || {
        assert!(loads.iter().all(|&it| it <= STREAMS / 4 + 1), "{loads:?} is uneven")
    });
}

#[test]
fn the_secret_is_rotated_with_no_miss_and_the_old_one_then_admits_nobody() {
    let mut rig = pool_of(2, 12).open();
    let old_config = rig.ends[CONSOLE].config.clone();
    let new = PoolSecret::from_bytes(rig.entropy());
    let set_secrets = |rig: &mut Rig, change: &dyn Fn(&mut Vec<PoolSecret>)| {
        for relay in &mut rig.relays {
            change(&mut relay.config.secrets);
            let config = relay.config.clone();
            relay.host.running().unwrap().reconfigure(config);
        }
    };
    set_secrets(&mut rig, &|secrets| secrets.push(new.clone()));
    roll_out(&mut rig, &[0, 1], |claims| claims);
    set_secrets(&mut rig, &|secrets| _ = secrets.remove(0));
    rig.run(SECOND);
    rig.expect_no_miss(0);

    rig.ends[CONSOLE].config = old_config;
    rig.start(CONSOLE);
    rig.run(2 * SECOND);
    rig.expect_one_epoch();
}

#[test]
fn a_token_stops_working_when_it_expires_unless_it_was_renewed() {
    for renewed in [true, false] {
        let mut rig = pool_of(2, 13).streams(2, 200).build();
        roll_out(&mut rig, &[0, 1], |claims| TokenClaims { expires: UNIX_START + 8, ..claims });
        let mut rig = rig.open();
        if renewed {
            roll_out(&mut rig, &[0, 1], |claims| TokenClaims {
                expires: UNIX_START + 100,
                ..claims
            });
        }
        rig.run(10 * SECOND);
        assert_eq!(rig.missed(0..7_900 * MS).0, 0);
        let (missed, sent) = rig.missed(8_200 * MS..rig.now() - 60 * MS);
        assert_eq!(missed, if renewed { 0 } else { sent });
    }
}

#[test]
fn a_crane_whose_link_is_cut_does_not_call_its_whole_pool_at_every_tick() {
    let mut rig = Setup::kestrel(3).via(FIBRE, Via::Relays(32)).streams(1, 200).open();
    rig.cut_at_cranes(FIBRE, true);
    rig.run(20 * SECOND);
    let crane = rig.address(CRANE, FIBRE);
    let sent = rig.overhear(SECOND).iter().filter(|it| it.from == crane).count();
    assert!(sent < 500, "{sent} datagrams in a second");
}

#[test]
fn an_upgrade_of_the_relays_costs_no_miss_on_a_narrow_hop() {
    for (hops, delay) in [[Some(1_280), None], [None, Some(1_280)]]
        .into_iter()
        .flat_map(|hops| [(hops, 23.0), (hops, 45.0)])
    {
        let mut setup = pool_of(2, 1).streams(1, 1_000).also(Direction::Back, Priority::Normal);
        setup.traffic.lengths = 1_300..=1_300;
        let path = &mut setup.scenario.paths[FIBRE];
        [path.near.real_mtu, path.far.real_mtu] = hops;
        [path.near.delay_ms, path.far.delay_ms] =
            hops.map(|it| Some(if it.is_some() { delay } else { 2.0 }));
        let mut rig = setup.open();
        for (relay, pause) in [0, 1].into_iter().cycle().zip((1..200).step_by(17)) {
            drain(&mut rig, relay);
            rig.change_relay(relay, Change::Kill);
            rig.run(pause * MS);
            rig.change_relay(relay, Change::Restart);
            rig.run(2 * SECOND);
        }
        rig.expect_no_miss(OPENED);
    }
}
