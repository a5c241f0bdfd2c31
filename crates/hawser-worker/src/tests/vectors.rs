//! A whole end opens its trunk, with the keys of the test vectors of `docs/protocol.md`.

use std::net::{IpAddr, Ipv4Addr, SocketAddr};

use hawser_proto::testing::example_config;
use hawser_proto::*;
use hawser_testkit::vectors::key;
use hawser_trunk::hop::{Answer, TrunkServer};
use hawser_wire::crypto::Secret;
use hawser_wire::format::hop::Initial;
use hawser_wire::format::{Header, Reader};

use crate::testing::TestEnd;

const CONNECTION: ConnectionId = ConnectionId(4007);
const CLIENT: SocketAddr = SocketAddr::new(IpAddr::V4(Ipv4Addr::new(192, 0, 2, 7)), 5000);

fn secs(secs: u64) -> Time {
    Time::default() + TimeDelta::from_secs(secs)
}

fn ms(millis: u64) -> TimeDelta {
    TimeDelta::from_millis(millis)
}

/// What a server with the secret of this name makes of an Initial, and its reply.
fn answer(secret: &str, initial: &[u8]) -> (Answer, Vec<u8>) {
    let secrets = vec![PoolSecret::from_bytes(key(secret))];
    let mut server = TrunkServer::new(secrets, Secret::new(key("cookie-key")), None);
    let (header, outbox) = (Header::parse(initial).unwrap(), &mut Outbox::default());
    let received = Received::new(CLIENT, secs(5), initial);
    let caller = server.check_caller(secs(5), 0, header, received, outbox).unwrap();
    (server.answer(secs(5), &caller, None, outbox).unwrap(), first_datagram(outbox))
}

fn first_datagram(outbox: &Outbox) -> Vec<u8> {
    outbox.iter().next().unwrap().1.to_vec()
}

/// Earlier builds of this version left the observed address out.
#[test]
fn an_authentic_cookie_reply_that_is_too_short_is_of_another_version() {
    let claims = TokenClaims::new(CONNECTION, Role::Initiator, Rate(40_000_000), 2_000_000_000);
    let claims = TokenClaims { console: Console::new(2).unwrap(), ..claims };
    let token = PoolSecret::from_bytes(key("pool-secret")).issue(claims);
    let mut config = example_config(Role::Initiator);
    let pool = vec![RelayAddress { name: "relay".into(), address: CLIENT }];
    config.paths.truncate(1);
    config.paths[0].route = Route::Relays { pool, token: token.clone() };
    let (mut end, outbox) = (TestEnd::new(config, [1; 32], secs(5)), &mut Outbox::default());
    end.poll_transmit(secs(5), outbox);
    let initial = &first_datagram(outbox);
    let client_key = Initial::read(&mut Reader::after_header(initial).unwrap()).unwrap().client_key;
    let reply = &answer("pool-secret", initial).1;
    let short = &reply[..Header::LEN + 24];

    let authentic = token.key.mac("cookie reply", &[&client_key, short]);
    for (step, mac, obstacle) in
        [(1, [0; 16], Obstacle::NoRelay), (2, authentic, Obstacle::WrongVersion)]
    {
        let now = secs(5) + ms(30) * step;
        assert!(end.handle_datagram(now - ms(29), CLIENT, &[short, &mac].concat()).is_err());
        end.poll_transmit(now, outbox);
        assert_eq!(end.stats().paths[0].obstacle, Some(obstacle));
    }
}

#[test]
fn a_path_with_no_relay() {
    let mut config = example_config(Role::Initiator);
    config.paths[0].route = Route::Connect(CLIENT);
    let (mut end, mut outbox) = (TestEnd::new(config, [0; 32], secs(1)), Outbox::default());
    end.poll_transmit(secs(1), &mut outbox);

    let (answer, _) = answer("direct-secret", &first_datagram(&outbox));
    assert!(matches!(answer, Answer::CookieSent));
}
