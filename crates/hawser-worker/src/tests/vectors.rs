//! A whole end opens its trunk, with the keys of the test vectors of `docs/vectors.txt`.

use std::net::{IpAddr, Ipv4Addr, SocketAddr};

use hawser_proto::testing::example_config;
use hawser_proto::*;
use hawser_testkit::vectors::key;
use hawser_trunk::hop::{Answer, TrunkServer};
use hawser_wire::crypto::Secret;
use hawser_wire::format::Header;

use crate::testing::TestEnd;

const CLIENT: SocketAddr = SocketAddr::new(IpAddr::V4(Ipv4Addr::new(192, 0, 2, 7)), 5000);

fn secs(secs: u64) -> Time {
    Time::default() + TimeDelta::from_secs(secs)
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

#[test]
fn a_path_with_no_relay() {
    let mut config = example_config(Role::Initiator);
    config.paths[0].route = Route::Connect(CLIENT);
    let (mut end, mut outbox) = (TestEnd::new(config, [0; 32], secs(1)), Outbox::default());
    end.poll_transmit(secs(1), &mut outbox);

    let (answer, _) = answer("direct-secret", &first_datagram(&outbox));
    assert!(matches!(answer, Answer::CookieSent));
}
