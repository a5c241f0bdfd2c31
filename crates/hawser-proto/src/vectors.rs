//! Checks the code against the test vectors of `docs/protocol.md`, which come from a separate
//! implementation.

use std::net::SocketAddr;

use base64::Engine;
use base64::engine::general_purpose::STANDARD as BASE64;
use hawser_codec::Encoder;

use crate::crypto::{Entropy, Secret};
use crate::handshake::{Agreement, Initiator};
use crate::hop::{Answer, FirstHop, HopServer, HopSession};
use crate::protection::{PacketProtection, symbol_keys};
use crate::replay::LossCounters;
use crate::wire::control::{Arrival, Echo, Heartbeat, HighWaterMark, PathReport, Report};
use crate::wire::handshake::Initiation;
use crate::wire::hop::{HopReport, RelayStatus};
use crate::wire::symbol::{self, Label, Piece};
use crate::wire::{FIRST_NUMBER, Kind};
use crate::*;

const STREAM: ConnectionId = ConnectionId(4007);
const PATH: usize = 1;
const CLAIMS: TokenClaims = TokenClaims {
    stream: STREAM,
    role: Role::Initiator,
    rate: Rate(40_000_000),
    expires: 2_000_000_000,
};

fn vector(name: &str) -> Vec<u8> {
    let (_, page) =
        include_str!("../../../docs/protocol.md").split_once("<!-- vectors -->").unwrap();
    let (_, from_value) = page.split_once(&format!("\n{name} ")).expect(name);
    let lines = from_value.lines().take_while(|line| line.starts_with(' '));
    let digits: String = lines.flat_map(str::split_whitespace).collect();
    let byte = |at| u8::from_str_radix(&digits[at..at + 2], 16).unwrap();
    assert!(!digits.is_empty(), "{name}");
    (0..digits.len()).step_by(2).map(byte).collect()
}

fn key(name: &str) -> [u8; 32] {
    vector(name).try_into().unwrap()
}

fn secs(secs: u64) -> Time {
    Time::default() + TimeDelta::from_secs(secs)
}

fn written(write: impl FnOnce(&mut Vec<u8>)) -> Vec<u8> {
    let mut out = Vec::new();
    write(&mut out);
    out
}

fn config(role: Role) -> ConnectionConfig {
    let keys = ["sender-key", "receiver-key"].map(|name| PrivateKey::from_bytes(key(name)));
    let (deadline, clock_error, paths) = match role {
        Role::Initiator => (60, Some(TimeDelta::from_micros(100)), [(45, 1500), (40, 1400)]),
        Role::Responder => (50, None, [(42, 1500); 2]),
    };
    let path = |(mbit, mtu): (u64, u16)| PathConfig {
        rate: Rate(mbit * 1_000_000),
        mtu,
        min_delay: TimeDelta::ZERO,
        min_delay_back: TimeDelta::ZERO,
        route: Route::Listen,
    };
    ConnectionConfig {
        id: STREAM,
        key: keys[role as usize].clone(),
        peer: keys[role.peer() as usize].public(),
        deadline: TimeDelta::from_millis(deadline),
        generation: 3,
        clock_error,
        paths: paths.map(path).into(),
    }
}

/// The server's answer to an Initial, and the bytes that it sends.
fn send_initial(
    now: Time,
    datagram: &[u8],
    session: Option<&HopSession>,
) -> (Result<Answer, DropReason>, Vec<u8>) {
    let secrets = vec![PoolSecret::from_bytes(key("pool-secret"))];
    let (server, mut outbox) =
        (HopServer::new(secrets, Secret::new(key("cookie-key"))), Outbox::default());
    let answer = server.handle_initial(
        now,
        0,
        ([192, 0, 2, 7], 5000).into(),
        datagram,
        session,
        &mut outbox,
    );
    (answer, outbox.bytes().to_vec())
}

#[test]
fn a_hop() {
    let token = PoolSecret::from_bytes(key("pool-secret")).issue(CLAIMS);
    assert_eq!(token.reveal(), BASE64.encode(vector("token")));
    assert_eq!(send_initial(secs(5), &vector("initial"), None).1, vector("cookie-reply"));

    let (Ok(Answer::Admit(mut session)), _) =
        send_initial(secs(5), &vector("initial-cookie"), None)
    else {
        panic!("the cookie is refused")
    };
    let mut outbox = Outbox::default();
    session.send_status(
        secs(5),
        RelayStatus { peer_present: true, refusing: false, carrying: true },
        &mut outbox,
    );
    assert_eq!(outbox.bytes(), vector("relay-status"));

    let config = config(Role::Initiator);
    let report = HopReport::new(&config, &config.paths[PATH], true);
    let report = HopReport { horizon: TimeDelta::from_millis(33), recoding_ratio: 2, ..report };
    let report = written(|out| report.write(out));
    assert_eq!(written(|out| session.report.write(out)), report);
    assert_eq!(session.open(secs(5), &vector("hop-report")), Ok(&report[..]));
}

#[test]
fn a_taken_session() {
    // The session is held by the same client with another instance id, from a moment earlier.
    let earlier = secs(5) - TimeDelta::from_millis(1);
    let (mut with_cookie, cookie) =
        (vector("initial-cookie"), send_initial(earlier, &vector("initial"), None).1);
    with_cookie.splice(35..67, [&cookie[5..29], &[0; 8]].concat());
    with_cookie.truncate(with_cookie.len() - 16);
    let token = PoolSecret::from_bytes(key("pool-secret")).issue(CLAIMS);
    with_cookie.extend(token.key.mac("initial", &[&with_cookie]));
    let (Ok(Answer::Admit(holder)), _) = send_initial(earlier, &with_cookie, None) else {
        panic!("no holder")
    };

    assert_eq!(send_initial(secs(5), &vector("initial-cookie"), Some(&holder)).1, vector("taken"));
}

#[test]
fn a_pool() {
    let mut config = config(Role::Initiator);
    let token = PoolSecret::from_bytes(key("pool-secret")).issue(CLAIMS);
    let address = |name: u8| SocketAddr::from(([192, 0, 2, name], 5000));
    let relay = |&name: &u8| RelayAddress { name: char::from(name).into(), address: address(name) };
    let mut names = b"abcde".to_vec();
    for first in vector("order") {
        let pool = names.iter().map(relay).collect();
        config.paths[0].route = Route::Relays { pool, token: token.clone() };
        let pair = Secret::new(key("pair"));
        let mut hops = FirstHop::all(&config, Role::Initiator, &pair, &mut Entropy::new([0; 32]));
        let report = HopReport::new(&config, &config.paths[0], false);
        hops[0].poll(secs(1), true, report, &mut Outbox::default());
        assert_eq!(hops[0].next_hop(), Some(address(first)));
        names.retain(|&name| name != first);
    }
}

#[test]
fn an_epoch() {
    let (sender, receiver) = (config(Role::Initiator), config(Role::Responder));
    let pair = receiver.key.pair_secret(&receiver.peer, STREAM);
    assert_eq!(pair.bytes(), &key("pair"));
    let mut initiator = Initiator::new(&sender, &pair, None, Secret::new(key("sender-ephemeral")));
    let initiation = vector("initiation");
    assert_eq!(initiator.initiation(), initiation);

    let initiation = Initiation::verify(&pair, &initiation).unwrap();
    assert_eq!(initiation.busy(&receiver, &pair), vector("busy"));
    let seed = Secret::new(key("receiver-seed"));
    let (theirs, response) = initiation.respond(&receiver, &pair, &seed).unwrap();
    assert_eq!(response, vector("response"));

    let reply = initiator.verify(&pair, &response).unwrap();
    let ours = initiator.finish(&sender, &reply).unwrap().expect("a response, and not Busy");
    for Agreement { epoch, secret, offer } in [ours, theirs] {
        assert_eq!(secret.bytes(), &key("epoch-secret"));
        assert_eq!(epoch.0.to_be_bytes()[..], vector("epoch"));
        assert_eq!((offer.max_symbol() as u16).to_be_bytes()[..], vector("longest-symbol"));
        assert_eq!((offer.deadline, offer.clock_error), (TimeDelta::from_millis(50), None));
    }
}

#[test]
fn a_path_with_no_relay() {
    let mut config = config(Role::Initiator);
    let address = SocketAddr::from(([192, 0, 2, 7], 5000));
    config.paths[0].route = Route::Connect(address);
    let (mut sender, mut outbox) =
        (Sender::new(config, Redundancy::default(), [0; 32], secs(1)), Outbox::default());
    sender.poll_transmit(secs(1), &mut outbox);

    let server =
        HopServer::new(vec![PoolSecret::from_bytes(key("direct-secret"))], Secret::new([0; 32]));
    let answer =
        server.handle_initial(secs(1), 0, address, outbox.bytes(), None, &mut Outbox::default());
    assert!(matches!(answer, Ok(Answer::CookieSent)));
}

fn agreement() -> Agreement {
    let (pair, seed) = (Secret::new(key("pair")), Secret::new(key("receiver-seed")));
    let initiation = vector("initiation");
    Initiation::verify(&pair, &initiation)
        .unwrap()
        .respond(&config(Role::Responder), &pair, &seed)
        .unwrap()
        .0
}

#[test]
fn symbols() {
    let piece = |ends, bytes| [&Piece { begins: true, ends, bytes }.head(), bytes].concat();
    let symbols =
        [(0, [piece(true, b"up"), piece(true, b"stop")]), (2, [piece(false, b"sle"), vec![]])];
    for (index, (seq, [first, second])) in (0..).zip(symbols) {
        let label = Label { seq: Seq(seq), sent_at: secs(5_000) };
        let mut sealed = vec![0; symbol::OVERHEAD + first.len() + second.len()];
        let keys = &mut symbol_keys(&agreement());
        symbol::seal(keys, FIRST_NUMBER + index, label, [&first, &second], &mut sealed);
        assert_eq!(sealed, vector(&format!("symbol-{index}")));
    }
}

#[test]
fn the_senders_side_of_a_path() {
    let mut protection = PacketProtection::new(&agreement(), Role::Initiator, PATH);
    let heartbeat = Heartbeat {
        earlier: None,
        mark: HighWaterMark { at: secs(5_001), symbol: FIRST_NUMBER + 2, seq: Seq(3) },
        closing: true,
        report_every: TimeDelta::from_millis(20),
        echo: Some(Echo { path: 0, left: secs(7), arrived: secs(5_000) }),
        wall: Some(WallOffset(-1_000_000_000)),
    };
    let packet = written(|out| protection.seal_control(out, |out| heartbeat.write(out)));
    assert_eq!(packet, vector("heartbeat"));

    let mut encoder = Encoder::new(FIRST_NUMBER, 100);
    for symbol in ["symbol-0", "symbol-1"].map(vector) {
        encoder.push(symbol.len(), |room| room.copy_from_slice(&symbol));
    }
    let source = [&(FIRST_NUMBER as u32).to_be_bytes(), encoder.symbol(FIRST_NUMBER)].concat();
    let repair = written(|out| encoder.write_repair(0xbeef, &[encoder.window()], out));
    protection.packet_number = u32::MAX.into();
    for (name, kind, content) in
        [("source", Kind::Source, source), ("repair", Kind::Repair, repair)]
    {
        let body = written(|out| protection.tag_data(kind, out, |out| out.extend(content)));
        assert_eq!(body, vector(name));
    }
}

#[test]
fn the_receivers_side_of_a_path() {
    let counters = LossCounters { next: FIRST_NUMBER, ..LossCounters::default() };
    let silent = PathReport { counters, ..PathReport::default() };
    let counters =
        LossCounters { next: FIRST_NUMBER + 10, arrived: 7, missing: 3, bursts: 2, squares: 5 };
    let arrival = Arrival { number: FIRST_NUMBER + 8, at: secs(7) - TimeDelta::from_millis(4) };
    let arrivals = [arrival].into_iter().collect();
    let heard = PathReport { counters, recoded: 1, bytes: 20_000, quarantined: true, arrivals };
    let (clock_offset, paths) = (Some(-4_993_000_000_000), [silent, heard].into_iter().collect());
    let report = Report { at: secs(7), clock_offset, paths };
    let mut protection = PacketProtection::new(&agreement(), Role::Responder, PATH);
    let packet = written(|out| protection.seal_control(out, |out| report.write(out)));
    assert_eq!(packet, vector("report"));
}
