//! Checks the code against the test vectors of `docs/protocol.md`, which come from a separate
//! implementation.

use std::net::SocketAddr;

use base64::Engine;
use base64::engine::general_purpose::STANDARD as BASE64;
use hawser_codec::Encoder;

use crate::crypto::{Entropy, Secret};
use crate::handshake::{Agreement, Initiator};
use crate::hop::{Answer, FirstHop, HopServer, HopSession};
use crate::protection::{PacketProtection, StreamParameters};
use crate::replay::LossCounters;
use crate::wire::control::{Control, Echo, HighWaterMark, NameHash, StreamFrame, Tally};
use crate::wire::handshake::Initiation;
use crate::wire::hop::{HopReport, RecodingRequest, RelayStatus};
use crate::wire::packet::StreamNumber;
use crate::wire::report::{Arrival, PathReport, Report};
use crate::wire::symbol::{self, Label, Piece};
use crate::wire::{FIRST_NUMBER, Kind};
use crate::*;

const CONNECTION: ConnectionId = ConnectionId(4007);
const STREAM: StreamNumber = StreamNumber(258);
const PATH: usize = 1;
const CLAIMS: TokenClaims = TokenClaims {
    connection: CONNECTION,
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

fn ms(millis: u64) -> TimeDelta {
    TimeDelta::from_millis(millis)
}

fn written(write: impl FnOnce(&mut Vec<u8>)) -> Vec<u8> {
    let mut out = Vec::new();
    write(&mut out);
    out
}

fn config(role: Role) -> ConnectionConfig {
    let keys = ["initiator-key", "responder-key"].map(|name| PrivateKey::from_bytes(key(name)));
    let (clock_error, paths) = match role {
        Role::Initiator => (Some(TimeDelta::from_micros(100)), [(45, 1500), (40, 1400)]),
        Role::Responder => (None, [(42, 1500); 2]),
    };
    let path = |(mbit, mtu): (u64, u16)| PathConfig {
        rate: Rate(mbit * 1_000_000),
        mtu,
        min_delay: TimeDelta::ZERO,
        min_delay_back: TimeDelta::ZERO,
        route: Route::Listen,
    };
    ConnectionConfig {
        id: CONNECTION,
        key: keys[role as usize].clone(),
        peer: keys[role.peer() as usize].public(),
        role,
        keep_alive: DEFAULT_KEEP_ALIVE,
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
        RelayStatus { peer_present: true, refusing: false, carrying: true, wake: true },
        &mut outbox,
    );
    assert_eq!(outbox.bytes(), vector("relay-status"));

    let config = config(Role::Initiator);
    let report = HopReport::new(&config, &config.paths[PATH], true);
    let request = RecodingRequest { stream: STREAM.tag(), ratio: 3, horizon: ms(30) };
    let report =
        HopReport { horizon: ms(33), recoding: [Some(request), None, None, None], ..report };
    let report = written(|out| report.write(out));
    assert_eq!(written(|out| session.report.write(out)), report);
    assert_eq!(session.open(secs(5), &vector("hop-report")), Ok(&report[..]));
}

#[test]
fn a_taken_session() {
    // The session is held by the same client with another instance id, from a moment earlier.
    let earlier = secs(5) - ms(1);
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
        let mut hops = FirstHop::all(&config, &pair, &mut Entropy::new([0; 32]));
        let report = HopReport::new(&config, &config.paths[0], false);
        hops[0].poll(secs(1), true, report, &mut Outbox::default());
        assert_eq!(hops[0].next_hop(), Some(address(first)));
        names.retain(|&name| name != first);
    }
}

#[test]
fn a_session() {
    let (caller, responder) = (config(Role::Initiator), config(Role::Responder));
    let pair = responder.key.pair_secret(&responder.peer, CONNECTION);
    assert_eq!(pair.bytes(), &key("pair"));
    let mut initiator = Initiator::new(&caller, &pair, None, Secret::new(key("initiator-e")));
    let initiation = vector("initiation");
    assert_eq!(initiator.initiation(), initiation);

    let initiation = Initiation::verify(&pair, &initiation).unwrap();
    assert_eq!(initiation.busy(&responder, &pair), vector("busy"));
    let seed = Secret::new(key("responder-seed"));
    let (theirs, response) = initiation.respond(&responder, &pair, &seed).unwrap();
    assert_eq!(response, vector("response"));

    let reply = initiator.verify(&pair, &response).unwrap();
    let ours = initiator.finish(&caller, &reply).unwrap().expect("a response, and not Busy");
    for Agreement { session, secret, offer } in [ours, theirs] {
        assert_eq!(secret.bytes(), &key("session-secret"));
        assert_eq!(session.0.to_be_bytes()[..], vector("session"));
        assert_eq!((offer.max_symbol() as u16).to_be_bytes()[..], vector("longest-symbol"));
        assert_eq!(offer.clock_error, None);
    }
}

#[test]
fn a_path_with_no_relay() {
    let mut config = config(Role::Initiator);
    let address = SocketAddr::from(([192, 0, 2, 7], 5000));
    config.paths[0].route = Route::Connect(address);
    let (mut end, mut outbox) = (Connection::new(config, [0; 32], secs(1)), Outbox::default());
    end.poll_transmit(secs(1), &mut outbox);

    let server =
        HopServer::new(vec![PoolSecret::from_bytes(key("direct-secret"))], Secret::new([0; 32]));
    let answer =
        server.handle_initial(secs(1), 0, address, outbox.bytes(), None, &mut Outbox::default());
    assert!(matches!(answer, Ok(Answer::CookieSent)));
}

fn agreement() -> Agreement {
    let (pair, seed) = (Secret::new(key("pair")), Secret::new(key("responder-seed")));
    let initiation = vector("initiation");
    Initiation::verify(&pair, &initiation)
        .unwrap()
        .respond(&config(Role::Responder), &pair, &seed)
        .unwrap()
        .0
}

#[test]
fn a_stream() {
    let stream = StreamParameters::new(&agreement(), Role::Initiator, STREAM, ms(60));
    assert_eq!(stream.epoch.0.to_be_bytes()[..], vector("epoch"));
    assert_eq!(NameHash::of("video").0[..], vector("name-hash"));

    let piece = |ends, bytes| [&Piece { begins: true, ends, bytes }.head(), bytes].concat();
    let symbols =
        [(0, [piece(true, b"up"), piece(true, b"stop")]), (2, [piece(false, b"sle"), vec![]])];
    for (index, (seq, [first, second])) in (0..).zip(symbols) {
        let label = Label { seq: Seq(seq), sent_at: secs(5_000) };
        let mut sealed = vec![0; symbol::OVERHEAD + first.len() + second.len()];
        let keys = &mut stream.symbol_keys();
        symbol::seal(keys, FIRST_NUMBER + index, label, [&first, &second], &mut sealed);
        assert_eq!(sealed, vector(&format!("symbol-{index}")));
    }
}

/// Checks that the frames are written as the vector is, and that the vector is read as the frames.
fn assert_frames(name: &str, control: &Control, frames: &[StreamFrame]) {
    let mut text = written(|out| control.write(out));
    frames.iter().for_each(|frame| frame.write(control.at, &mut text));
    assert_eq!(text, vector(name));

    let mut read_frames = Vec::new();
    let read = Control::parse(&vector(name), &mut read_frames).unwrap();
    assert_eq!((format!("{read:?}"), &read_frames[..]), (format!("{control:?}"), frames));
}

#[test]
fn the_initiators_frames() {
    let control = Control {
        at: secs(5_001),
        busy: true,
        interval: ms(20),
        report_every: ms(5),
        echo: Some(Echo { path: 0, left: secs(7), arrived: secs(5_000) }),
        wall: Some(WallOffset(-1_000_000_000)),
        report: None,
    };
    let (number, name) = (StreamNumber(259), NameHash::of("video"));
    let open =
        StreamFrame::Open { number, name, deadline: ms(60), priority: crate::Priority::Normal };
    let mark = HighWaterMark { at: control.at, symbol: FIRST_NUMBER + 2, seq: Seq(3) };
    let earlier = HighWaterMark { at: control.at - ms(900), symbol: FIRST_NUMBER + 1, seq: Seq(2) };
    let mark = StreamFrame::Mark {
        number: STREAM,
        mark,
        closing: true,
        idle: false,
        earlier: [earlier].into_iter().collect(),
    };
    assert_frames("initiator-frames", &control, &[open, mark]);
}

#[test]
fn the_responders_frames() {
    let counters = LossCounters { next: FIRST_NUMBER, ..LossCounters::default() };
    let silent = PathReport { counters, ..PathReport::default() };
    let counters =
        LossCounters { next: FIRST_NUMBER + 10, arrived: 7, missing: 3, bursts: 2, squares: 5 };
    let arrivals =
        [Arrival { number: FIRST_NUMBER + 8, at: secs(7) - ms(4) }].into_iter().collect();
    let heard = PathReport { counters, recoded: 1, bytes: 20_000, quarantined: true, arrivals };
    let (clock_offset, paths) = (Some(-4_993_000_000_000), [silent, heard].into_iter().collect());
    let control = Control {
        at: secs(7),
        busy: false,
        interval: ms(250),
        report_every: ms(20),
        echo: None,
        wall: None,
        report: Some(Report { clock_offset, paths }),
    };
    let frames = [
        StreamFrame::Accept { number: STREAM, deadline: ms(50) },
        StreamFrame::Refuse { number: StreamNumber(259) },
        StreamFrame::Stop { number: StreamNumber(1) },
        StreamFrame::Tally { number: STREAM, tally: Tally { next: Seq(3), lost: 1 } },
    ];
    assert_frames("responder-frames", &control, &frames);
}

#[test]
fn control_packets() {
    for (role, name) in [(Role::Initiator, "initiator"), (Role::Responder, "responder")] {
        let mut protection = PacketProtection::new(&agreement(), role, PATH);
        let packet =
            written(|out| protection.seal_control(out, &vector(&format!("{name}-frames"))));
        assert_eq!(packet, vector(&format!("{name}-control")));
    }
}

#[test]
fn data_packets() {
    let mut encoder = Encoder::new(FIRST_NUMBER, 100);
    for symbol in ["symbol-0", "symbol-1"].map(vector) {
        encoder.push(symbol.len(), |room| room.copy_from_slice(&symbol));
    }
    let source = |number: u64| [&(number as u32).to_be_bytes(), encoder.symbol(number)].concat();
    let (first, second) = (source(FIRST_NUMBER), source(FIRST_NUMBER + 1));
    let repair = written(|out| encoder.write_repair(0xbeef, &[encoder.window()], out));
    let mut protection = PacketProtection::new(&agreement(), Role::Initiator, PATH);
    protection.packet_number = u32::MAX.into();
    let frames = vector("initiator-frames");
    for (name, kind, content) in [
        ("source", Kind::Source, first),
        ("repair", Kind::Repair, repair),
        ("source-frames", Kind::SourceWithFrames, second),
    ] {
        let mut body = Vec::new();
        protection.tag_data(kind, STREAM.tag(), &frames, &mut body, |out| out.extend(content));
        assert_eq!(body, vector(name));
    }
}
