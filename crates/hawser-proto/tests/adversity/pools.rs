//! Pools that can be operated. Most scenes have one clean path, so that no other can hide a miss.

use hawser_proto::{PoolSecret, Rate, Route, TokenClaims};

use crate::harbour::*;

const STREAMS: usize = 24;

fn pool_of(relays: usize, seed: u64) -> Plan {
    Plan::one_clean_path(seed).via(FIBRE, Via::Relays(relays)).streams(STREAMS, 200)
}

/// How many streams each relay has carried in the last tenth of a second.
fn loads(harbour: &Harbour) -> Vec<usize> {
    harbour.stations.iter().map(|it| it.streams_since(harbour.now - 100 * MS).len()).collect()
}

/// Gives the ends new routes one after another, as a roll-out would.
fn roll_out(harbour: &mut Harbour, listed: &[usize], change: impl Fn(TokenClaims) -> TokenClaims) {
    let mut ends: Vec<_> = (0..harbour.ends.len()).collect();
    harbour.rng.shuffle(&mut ends);
    for end in ends {
        let Route::Relays { pass, .. } = &harbour.ends[end].config.paths[FIBRE].route else {
            panic!()
        };
        let mut route = harbour.route(FIBRE, change(pass.terms()));
        if let Route::Relays { pool, .. } = &mut route {
            *pool = listed.iter().map(|&relay| pool[relay].clone()).collect();
        }
        harbour.set_route(end, FIBRE, route);
        harbour.run(harbour.now.min(23 * MS));
    }
}

fn drain(harbour: &mut Harbour, station: usize) {
    harbour.stations[station].relay().set_draining(true);
    harbour.run(2 * SECOND);
    assert_eq!(loads(harbour)[station], 0);
}

#[test]
fn streams_leave_a_dead_relay_half_in_200_ms_and_all_in_a_second_and_keep_their_epoch() {
    for path in [FIBRE, FIVE_G, MICROWAVE] {
        let mut harbour = Plan::kestrel(7).via(path, Via::Relays(3)).streams(36, 300).open();
        let (dead, died) = (path, harbour.now);
        let orphans = harbour.stations[dead].streams_since(died - 100 * MS);
        harbour.stations[dead].relay = None;
        harbour.run(SECOND);
        let moved_after = |&orphan: &usize| {
            let carried = harbour.stations[path + 1..path + 3].iter().flat_map(|it| &it.carried);
            let times = carried.filter(|&&(at, stream, _)| stream == orphan && at > died);
            times.map(|(at, ..)| (at - died) / MS).min().expect("it moved within the second")
        };
        let mut times: Vec<_> = orphans.iter().map(moved_after).collect();
        times.sort_unstable();
        println!("path {path}: streams left the dead relay after {times:?} ms");
        assert!(times[times.len() / 2] <= 200);
        harbour.run(2 * SECOND);
        harbour.expect_the_promise(died);
        harbour.expect_one_epoch();
    }
}

#[test]
fn a_relay_is_added_drained_upgraded_and_removed_with_no_miss() {
    for seed in 0..4 {
        let mut harbour = pool_of(4, seed).build();
        roll_out(&mut harbour, &[0, 1, 2], |terms| terms);
        let mut harbour = harbour.open();
        assert_eq!(loads(&harbour)[3], 0);

        roll_out(&mut harbour, &[0, 1, 2, 3], |terms| terms);
        harbour.run(10 * SECOND);
        assert!(loads(&harbour)[3] > 0, "the new relay takes a share");

        for station in 0..4 {
            drain(&mut harbour, station);
            harbour.stations[station].relay = None;
            harbour.run(SECOND / 2);
            harbour.start_relay(station);
            harbour.run(SECOND);
        }

        drain(&mut harbour, 0);
        roll_out(&mut harbour, &[1, 2, 3], |terms| terms);
        harbour.stations[0].relay = None;
        harbour.run(SECOND);
        harbour.expect_no_miss(0);
        harbour.expect_one_epoch();
    }
}

#[test]
fn a_relay_that_is_unlisted_without_being_drained_costs_no_miss() {
    let mut harbour = pool_of(3, 8).open();
    roll_out(&mut harbour, &[1, 2], |terms| terms);
    harbour.run(3 * SECOND);
    assert_eq!(loads(&harbour)[0], 0);
    harbour.expect_no_miss(0);
}

#[test]
fn the_last_relay_goes_on_forwarding_while_it_drains() {
    let mut harbour = pool_of(1, 9).open();
    harbour.stations[0].relay().set_draining(true);
    harbour.run(2 * SECOND);
    harbour.expect_no_miss(0);
}

#[test]
fn full_relays_refuse_and_every_stream_finds_the_room_that_is_left() {
    for (relays, seed) in [(3, 0), (4, 1), (7, 2), (13, 3), (13, 4)] {
        // Once one relay has died, there is exactly room for all.
        let most = STREAMS / (relays - 1);
        let mut harbour = pool_of(relays, seed).build();
        harbour.stations.iter_mut().for_each(|station| station.config.max_streams = most);
        let mut harbour = harbour.open();
        let died = harbour.now;
        let busiest = (0..relays).max_by_key(|&station| loads(&harbour)[station]).unwrap();
        harbour.stations[busiest].relay = None;
        for _ in 0..40 {
            harbour.run(100 * MS);
            assert!(loads(&harbour).iter().all(|&load| load <= most), "{:?}", loads(&harbour));
        }
        harbour.settle();
        assert_eq!(harbour.missed(0..died - 60 * MS).0, 0, "{relays} relays, before");
        assert_eq!(harbour.missed(died + SECOND..harbour.now).0, 0, "{relays} relays, after");
        harbour.expect_one_epoch();
    }
}

#[test]
fn streams_that_wait_for_a_full_relay_do_not_stampede_when_it_has_room_for_one() {
    let mut harbour = pool_of(2, 10).build();
    harbour.stations[0].config.max_streams = 3;
    let mut harbour = harbour.open();
    for _ in 0..5 {
        let station = &mut harbour.stations[0];
        station.config.max_streams += 1;
        let config = station.config.clone();
        station.relay().reconfigure(config);
        harbour.run(2 * SECOND);
    }
    harbour.expect_no_miss(0);
}

#[test]
fn a_few_busy_streams_overload_no_relay_while_another_has_room() {
    const MOST: Rate = Rate(130_000_000);
    let mut harbour = pool_of(4, 11).build();
    // Four streams of 45 Mbit/s and twenty of 5: three relays are enough, with little to spare.
    let rate = |stream: usize| Rate(if stream < 4 { 45_000_000 } else { 5_000_000 });
    for end in 0..harbour.ends.len() {
        let route = harbour.route(FIBRE, terms(end / 2, harbour.ends[end].role, rate(end / 2)));
        harbour.set_route(end, FIBRE, route);
        harbour.ends[end].config.paths[FIBRE].rate = rate(end / 2);
        harbour.ends[end].traffic.per_second = rate(end / 2).0 / 45_000;
    }
    harbour.stations.iter_mut().for_each(|station| station.config.max_rate = Some(MOST));
    let mut harbour = harbour.open();
    let died = harbour.now;
    let dead =
        harbour.stations.iter().position(|it| it.streams_since(died - 100 * MS).contains(&0));
    harbour.stations[dead.unwrap()].relay = None;
    for _ in 0..30 {
        harbour.run(100 * MS);
        for station in &harbour.stations {
            let streams = station.streams_since(harbour.now - 100 * MS);
            assert!(streams.into_iter().map(|stream| rate(stream).0).sum::<u64>() <= MOST.0);
        }
    }
    harbour.expect_no_miss(died + SECOND);
    harbour.expect_one_epoch();
}

#[test]
fn the_secret_is_rotated_with_no_miss_and_the_old_one_then_admits_nobody() {
    let mut harbour = pool_of(2, 12).open();
    let old_config = harbour.ends[CONSOLE].config.clone();
    let new = PoolSecret::from_bytes(harbour.entropy());
    let set_secrets = |harbour: &mut Harbour, change: &dyn Fn(&mut Vec<PoolSecret>)| {
        for station in &mut harbour.stations {
            change(&mut station.config.secrets);
            let config = station.config.clone();
            station.relay().reconfigure(config);
        }
    };
    set_secrets(&mut harbour, &|secrets| secrets.push(new.clone()));
    roll_out(&mut harbour, &[0, 1], |terms| terms);
    set_secrets(&mut harbour, &|secrets| _ = secrets.remove(0));
    harbour.run(SECOND);
    harbour.expect_no_miss(0);

    harbour.ends[CONSOLE].config = old_config;
    harbour.start(CONSOLE);
    harbour.run(2 * SECOND);
    harbour.expect_one_epoch();
}

#[test]
fn a_pass_stops_working_when_it_expires_unless_it_was_renewed() {
    for renewed in [true, false] {
        let mut harbour = pool_of(2, 13).streams(2, 200).build();
        roll_out(&mut harbour, &[0, 1], |terms| TokenClaims { expires: OPENING + 8, ..terms });
        let mut harbour = harbour.open();
        if renewed {
            roll_out(&mut harbour, &[0, 1], |terms| TokenClaims {
                expires: OPENING + 100,
                ..terms
            });
        }
        harbour.run(10 * SECOND);
        assert_eq!(harbour.missed(0..7_900 * MS).0, 0);
        let (missed, sent) = harbour.missed(8_200 * MS..harbour.now - 60 * MS);
        assert_eq!(missed, if renewed { 0 } else { sent });
    }
}
