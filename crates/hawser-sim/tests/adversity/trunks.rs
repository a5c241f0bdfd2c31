//! A centre's connections share a trunk to each relay, and none of them depends on another.

use std::collections::BTreeSet;

use hawser_proto::{DropReason, Obstacle, PoolSecret, Route};

use crate::rig::*;

const CRANES: usize = 8;

/// All the consoles are on one thread, and reach the relay over one link.
fn centre(seed: u64, per_second: u64) -> Setup {
    let mut setup = Setup::one_clean_path(seed).streams(CRANES, per_second);
    setup.scenario.sender_thread =
        Some(toml::from_str(&format!("connections = {CRANES}")).unwrap());
    setup.each_path(|path| (path.near.shared, path.near.rate_mbit) = (Some(true), Some(1_000.0)))
}

fn trunks(rig: &mut Rig) -> usize {
    rig.relays[FIBRE].host.running().unwrap().stats().trunks
}

/// The messages that have been sent, and those that have been reported as lost.
fn counts(rig: &Rig) -> (u64, u64) {
    let verdicts = rig.checkers().map(|checker| checker.verdict());
    verdicts.fold((0, 0), |(sent, lost), it| (sent + it.sent, lost + it.lost + it.late_reported))
}

fn expect_no_miss_after(rig: &mut Rig, before: (u64, u64)) {
    rig.settle();
    let after = counts(rig);
    assert!(after.0 > before.0 && after.1 == before.1, "{before:?}, and then {after:?}");
}

fn restart_relay(rig: &mut Rig) {
    rig.change_relay(FIBRE, Change::Kill);
    rig.run(50 * MS);
    rig.start_relay(FIBRE);
}

#[test]
fn every_connection_of_a_trunk_is_back_within_200_ms_of_its_relay() {
    for seed in 0..5 {
        let mut rig = centre(seed, 500).open();
        restart_relay(&mut rig);
        rig.run(200 * MS);
        let before = counts(&rig);
        rig.run(7 * SECOND);
        assert_eq!(trunks(&mut rig), CRANES + 1, "one for each crane, and one for the centre");
        expect_no_miss_after(&mut rig, before);
        rig.expect_one_epoch();
    }
}

#[test]
fn a_shared_trunk_is_renewed_with_no_miss() {
    let mut rig = centre(1, 5).open();
    let before = counts(&rig);
    rig.run(650 * SECOND);
    expect_no_miss_after(&mut rig, before);
}

/// Whichever connection tries first to open the trunk.
#[test]
fn a_connection_with_a_refused_token_does_not_keep_the_others_out() {
    for refused in 0..CRANES {
        let mut rig = centre(refused as u64, 200).build();
        let console = 2 * refused + CONSOLE;
        let Route::Relays { pool, token } = rig.ends[console].config.paths[FIBRE].route.clone()
        else {
            panic!("there is a relay")
        };
        let token = PoolSecret::from_bytes([1; 32]).issue(token.claims());
        rig.set_route(console, FIBRE, Route::Relays { pool, token });
        let mut rig = rig.open();
        restart_relay(&mut rig);
        rig.run(SECOND);
        let recent = rig.tap().forwarded[FIBRE].iter().filter(|it| it.at > rig.now() - 500 * MS);
        let carried = BTreeSet::from_iter(recent.map(|it| it.connection.0 as usize));
        assert_eq!(carried, (0..CRANES).filter(|&it| it != refused).collect());
    }
}

#[test]
fn both_sides_name_a_difference_of_versions() {
    let vias = [Via::Relays(1), Via::Direct { listener: End::Sender }];
    for (via, falls_silent) in vias.into_iter().flat_map(|via| [(via, false), (via, true)]) {
        let mut rig = Setup::one_clean_path(1).via(FIBRE, via).build();
        rig.cut_at_cranes(FIBRE, true);
        (0..rig.relays.len()).for_each(|relay| rig.start_relay(relay));
        [CONSOLE, CRANE].into_iter().for_each(|end| rig.start(end));
        let crane = rig.address(CRANE, FIBRE);
        let mut initial = rig.overhear(300 * MS).into_iter().rfind(|it| it.from == crane).unwrap();
        initial.bytes[5] += 1;
        assert_eq!(rig.inject(&initial), Err(DropReason::WrongVersion));

        let answer = rig.overhear(1).into_iter().find(|it| it.to == crane).unwrap();
        assert!(answer.bytes.len() < initial.bytes.len());
        assert_eq!(rig.inject(&answer), Err(DropReason::WrongVersion));
        rig.run(100 * MS);
        assert_eq!(
            rig.connection(CRANE).stats().paths[FIBRE].obstacle,
            Some(Obstacle::WrongVersion)
        );
        if falls_silent {
            rig.run(7 * SECOND);
            let obstacle = rig.connection(CRANE).stats().paths[FIBRE].obstacle;
            assert!(
                matches!(obstacle, Some(Obstacle::NoRelay | Obstacle::NoContact)),
                "{obstacle:?}"
            );
        }

        rig.cut_at_cranes(FIBRE, false);
        rig.run(SECOND);
        assert_eq!(rig.connection(CRANE).stats().paths[FIBRE].obstacle, None);
    }
}

/// Each new token asks for a new trunk, and may do so while the relay is opening the last one.
#[test]
fn a_reload_of_one_token_after_another_costs_no_message() {
    for gap_ms in [1, 5, 6, 7, 9, 11] {
        let mut rig = centre(1, 1_000).also(Direction::Back, Priority::Normal).open();
        let before = counts(&rig);
        for console in (0..CRANES).map(|crane| 2 * crane + CONSOLE) {
            let Route::Relays { token, .. } = &rig.ends[console].config.paths[FIBRE].route else {
                panic!("there is a relay")
            };
            let mut claims = token.claims();
            claims.expires += 1;
            let route = rig.route(FIBRE, claims);
            rig.set_route(console, FIBRE, route);
            rig.run(gap_ms * MS);
        }
        rig.run(300 * MS);
        expect_no_miss_after(&mut rig, before);
    }
}
