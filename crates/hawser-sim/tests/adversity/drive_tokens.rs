//! The tokens that a host and a crane derive for a direct drive, at the relays.

use hawser_proto::{ConnectionId, DeskClaim, PoolSecret, Revocation, Role, Route, Token};

use crate::rig::*;

const GRANT: u64 = 0x1234_5678_9abc_def0;
const DESK: DeskClaim =
    DeskClaim { connection: ConnectionId(0x7777_0001), version: 2, issued_ms: UNIX_START * 1_000 };

/// The first stream's ends become those of a drive. Also returns the host's token.
fn driven(desk: DeskClaim) -> (Rig, Token) {
    let mut rig = Setup::one_clean_path(1).streams(1, 100).build();
    let [of_host, _] = [(CONSOLE, Some(desk)), (CRANE, None)].map(|(end, desk)| {
        rig.ends[end].config.id = id(MAIN).drive(GRANT).unwrap();
        let token = token_of(&mut rig, end);
        std::mem::replace(token, token.for_drive(GRANT, desk).unwrap())
    });
    (rig.open(), of_host)
}

fn token_of(rig: &mut Rig, end: usize) -> &mut Token {
    let Route::Relays { token, .. } = &mut rig.ends[end].config.paths[FIBRE].route else {
        panic!()
    };
    token
}

fn revoke(rig: &mut Rig, connection: ConnectionId, below_version: u32) {
    for relay in &mut rig.relays {
        relay.config.revoked = vec![Revocation { connection, below_version }];
        relay.host.running().unwrap().reconfigure(relay.config.clone());
    }
}

fn assert_nothing_passes(rig: &mut Rig) {
    let since = rig.now();
    rig.run(3 * SECOND);
    let (missed, sent) = rig.missed(since..rig.now());
    assert_eq!(missed, sent);
    assert!(sent > 100);
}

#[test]
fn a_drive_ends_with_the_revocation_of_its_desk_or_of_its_crane() {
    for is_desk in [true, false] {
        let (mut rig, of_host) = driven(DESK);
        let (connection, version) = match is_desk {
            true => (DESK.connection, DESK.version),
            false => (id(MAIN), of_host.claims().version()),
        };
        revoke(&mut rig, connection, version);
        rig.run(SECOND);
        assert_eq!(rig.missed(0..rig.now() - 100 * MS).0, 0);
        revoke(&mut rig, connection, version + 1);
        rig.run(200 * MS);
        assert_nothing_passes(&mut rig);
    }
}

#[test]
fn a_drive_ends_with_its_token_and_outlasts_that_if_it_is_renewed() {
    for is_renewed in [false, true] {
        let old = DeskClaim { issued_ms: (UNIX_START + 5 - DeskClaim::LIFETIME) * 1_000, ..DESK };
        let (mut rig, of_host) = driven(old);
        if is_renewed {
            *token_of(&mut rig, CONSOLE) = of_host.for_drive(GRANT, Some(DESK)).unwrap();
            let route = rig.ends[CONSOLE].config.paths[FIBRE].route.clone();
            rig.set_route(CONSOLE, FIBRE, route);
        }
        rig.run(4 * SECOND);
        if is_renewed {
            rig.expect_no_miss(0);
            rig.expect_one_epoch();
        } else {
            assert_nothing_passes(&mut rig);
        }
    }
}

/// The second has the highest generation that a client can claim.
#[test]
fn a_former_driver_takes_no_path_from_its_successor() {
    let (mut rig, of_host) = driven(DESK);
    // The simulator finds a twin's stream by its id.
    let of_drive = std::mem::replace(&mut rig.ends[CONSOLE].config.id, id(MAIN));
    let former = rig.add_twin(CONSOLE);
    [CONSOLE, former].into_iter().for_each(|it| rig.ends[it].config.id = of_drive);
    let earlier = DeskClaim { issued_ms: DESK.issued_ms - 1, ..DESK };
    *token_of(&mut rig, former) = of_host.for_drive(GRANT + 32, Some(earlier)).unwrap();
    rig.ends[former].config.generation = u32::MAX;
    rig.start(former);
    rig.run(3 * SECOND);
    rig.expect_no_miss(0);
    assert_eq!(rig.epochs(former), []);
}

#[test]
fn only_an_issued_token_of_a_crane_has_drives_and_only_a_host_names_a_desk() {
    let pool = PoolSecret::from_bytes([7; 32]);
    let issue = |id, role| {
        pool.issue(hawser_proto::TokenClaims::new(ConnectionId(id), role, Default::default(), 9))
    };
    let [of_host, of_crane] = [Role::Initiator, Role::Responder].map(|role| issue(65_535, role));
    let derived = of_host.for_drive(GRANT, Some(DESK)).unwrap();
    assert_eq!((derived.claims().connection.0, derived.claims().expires), (0xffff_fff0, 9));
    assert_eq!(derived.reveal().parse::<Token>().unwrap(), derived);
    assert_eq!(pool.issue(derived.claims()), derived);
    for (token, desk) in [
        (&derived, Some(DESK)),
        (&of_host, None),
        (&of_crane, Some(DESK)),
        (&issue(65_536, Role::Initiator), Some(DESK)),
    ] {
        assert_eq!(token.for_drive(GRANT, desk), None);
    }
}
