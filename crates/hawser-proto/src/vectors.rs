//! Checks the code against the test vectors of `docs/protocol.md`, which come from a separate
//! implementation.

use std::net::{IpAddr, Ipv4Addr, SocketAddr};

use base64::Engine;
use base64::engine::general_purpose::STANDARD as BASE64;
use hawser_codec::Encoder;

use crate::crypto::{Cipher, KeyPair, Secret, key_exchange};
use crate::handshake::{Agreement, Initiator, Pair};
use crate::hop::{Answer, Attached, Link, Opening, Request, TrunkServer, sort_relays};
use crate::protection::{PacketProtection, StreamParameters};
use crate::replay::LossCounters;
use crate::testing::TestEnd;
use crate::wire::control::{
    Control, Echo, HandoverFrames, HighWaterMark, NameHash, StreamFrame, Tally,
};
use crate::wire::handshake::{self, ControlState, Initiation, Intent, Term};
use crate::wire::hop::{
    Attach, ControlProof, Cookie, HopReport, Initial, RecodingRequest, RelayStatus,
};
use crate::wire::packet::StreamNumber;
use crate::wire::report::{Arrival, PathReport, Report};
use crate::wire::symbol::{self, Label, Piece};
use crate::wire::trunk::{RecordHead, Records};
use crate::wire::{FIRST_NUMBER, Header, Kind, Reader};
use crate::*;

const CONNECTION: ConnectionId = ConnectionId(4007);
const STREAM: StreamNumber = StreamNumber(258);
const PATH: usize = 1;
const CONSOLE: Console = Console::new(2).unwrap();
const TERM: Term = Term(1_800_000_000);
const OFFERED: ControlState = ControlState { term: TERM, controller: Some(CONSOLE) };
const NEIGHBOUR: ConnectionId = ConnectionId(4031);
const CLIENT: SocketAddr = SocketAddr::new(IpAddr::V4(Ipv4Addr::new(192, 0, 2, 7)), 5000);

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

pub fn secs(secs: u64) -> Time {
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

pub(crate) fn config(role: Role) -> ConnectionConfig {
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
        peers: vec![PeerKey { console: CONSOLE, key: keys[role.peer() as usize].public() }],
        handover: None,
        role,
        keep_alive: DEFAULT_KEEP_ALIVE,
        generation: 3,
        clock_error,
        paths: paths.map(path).into(),
    }
}

fn token(connection: ConnectionId, console: u8) -> Token {
    let claims = TokenClaims::new(connection, Role::Initiator, Rate(40_000_000), 2_000_000_000);
    let claims = TokenClaims { console: Console::new(console).unwrap(), ..claims };
    PoolSecret::from_bytes(key("pool-secret")).issue(claims)
}

fn server(secret: &str) -> TrunkServer {
    let secrets = vec![PoolSecret::from_bytes(key(secret))];
    TrunkServer::new(secrets, Secret::new(key("cookie-key")), None)
}

fn datagrams(outbox: &Outbox) -> Vec<Vec<u8>> {
    outbox.iter().map(|(_, bytes)| bytes.to_vec()).collect()
}

/// The server's answer to an Initial, and the datagrams that it sends.
fn send_initial(
    server: &mut TrunkServer,
    datagram: &[u8],
) -> (Result<Answer, DropReason>, Vec<Vec<u8>>) {
    let (header, outbox) = (Header::parse(datagram).unwrap(), &mut Outbox::default());
    let answer = server
        .check_caller(secs(5), 0, header, Received::new(CLIENT, secs(5), datagram), outbox)
        .and_then(|caller| server.answer(secs(5), &caller, None, outbox));
    (answer, datagrams(outbox))
}

/// Both sides of the trunk, and its opener's request.
pub fn open_trunk() -> (Link, TrunkServer, Request) {
    let mut server = server("pool-secret");
    let (Ok(Answer::Opened(request)), _) = send_initial(&mut server, &vector("initial-cookie"))
    else {
        panic!("the cookie is refused")
    };
    let (token, own) = (token(CONNECTION, 2), KeyPair::new(Secret::new(key("client-private"))));
    let opening = Opening {
        shared: key_exchange(&own.private, &token.pool_key),
        claims: token.claims(),
        client_key: own.public,
        cookie: Cookie::read(&mut Reader::after_header(&vector("cookie-reply")).unwrap()).unwrap(),
        path: PATH,
    };
    (Link::of_client(&opening, CLIENT), server, *request)
}

fn open_at_server<'a>(
    server: &mut TrunkServer,
    datagram: &'a [u8],
) -> Result<Records<'a>, DropReason> {
    let (header, received) = (Header::parse(datagram)?, Received::new(CLIENT, secs(5), datagram));
    server.open(secs(5), header, received, &mut Vec::new()).map(|(_, records)| records)
}

fn hop_report() -> HopReport {
    let config = config(Role::Initiator);
    let report = HopReport::new(&config, &config.paths[PATH], true);
    let request = RecodingRequest { stream: STREAM.tag(), ratio: 3, horizon: ms(30), sparse: 0 };
    HopReport {
        horizon: ms(33),
        controller: Some(CONSOLE),
        recoding: [Some(request), None, None, None],
        ..report
    }
}

#[test]
fn the_length_of_its_input_decides_how_a_tag_is_made() {
    let cipher = Cipher::new(&Secret::new(key("pool-secret")));
    for len in [256, 257] {
        let tag = cipher.short_tag_with(7, &vec![0; len], *b"text");
        assert_eq!(tag[..], vector(&format!("tag-{len}")));
    }
}

#[test]
fn opening_a_trunk() {
    assert_eq!(token(CONNECTION, 2).reveal(), BASE64.encode(vector("token")));
    let mut initial = vector("initial");
    assert_eq!(send_initial(&mut server("pool-secret"), &initial).1, [vector("cookie-reply")]);
    let dated = vector("dated-initial");
    assert_eq!(send_initial(&mut server("pool-secret"), &dated).1, [vector("cookie-reply")]);
    initial[Header::LEN] = 2;
    assert_eq!(send_initial(&mut server("pool-secret"), &initial).1, [vector("wrong-version")]);

    let (.., request) = open_trunk();
    assert_eq!(request.instance.to_be_bytes()[..], vector("instance"));
    assert_eq!(written(|out| request.report.write(out)), written(|out| hop_report().write(out)));
}

/// Earlier builds of this version left the observed address out.
#[test]
fn an_authentic_cookie_reply_that_is_too_short_is_of_another_version() {
    let (mut config, token) = (config(Role::Initiator), token(CONNECTION, 2));
    let pool = vec![RelayAddress { name: "relay".into(), address: CLIENT }];
    config.paths.truncate(1);
    config.paths[0].route = Route::Relays { pool, token: token.clone() };
    let (mut end, outbox) = (TestEnd::new(config, [1; 32], secs(5)), &mut Outbox::default());
    end.poll_transmit(secs(5), outbox);
    let initial = &datagrams(outbox)[0];
    let client_key = Initial::read(&mut Reader::after_header(initial).unwrap()).unwrap().client_key;
    let reply = &send_initial(&mut server("pool-secret"), initial).1[0];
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
fn statuses_and_an_attach() {
    let (client, mut server, request) = open_trunk();
    let (trunk, instance, outbox) = (request.trunk, request.instance, &mut Outbox::default());
    let mut opener = None;
    server.attach(secs(5), request, &mut opener, outbox).unwrap();
    let status =
        RelayStatus { peer_present: true, carrying: true, wake: true, ..RelayStatus::default() };
    opener.unwrap().send_status(secs(5), status, &mut server, outbox);
    server.seal(0, outbox);

    let (token, report) = (token(NEIGHBOUR, 0), hop_report());
    let claims = token.claims();
    let proof = client.attach_proof(&token.key, claims, instance);
    let attach = written(|out| Attach { claims, instance, proof, report }.write(out));
    let datagram = vector("report-attach");
    let records = open_at_server(&mut server, &datagram).unwrap();
    let head = |kind, id: ConnectionId| RecordHead::new(kind, Console::FIRST, id.member());
    assert!(records.map(|it| (it.head, it.body)).eq([
        (head(Kind::Status, CONNECTION), &written(|out| report.write(out))[..]),
        (head(Kind::Attach, NEIGHBOUR), &attach[..]),
    ]));

    // Another process has the neighbour's attachment first.
    let (request, mut slot) = (server.check_attach(0, trunk, NEIGHBOUR, &attach).unwrap(), None);
    server.attach(secs(5), Request { instance: 1, ..request }, &mut slot, outbox).unwrap();
    assert_eq!(server.attach(secs(5), request, &mut slot, outbox), Ok(Attached::Contested));
    server.seal(0, outbox);
    assert_eq!(datagrams(outbox), ["relay-status", "taken"].map(vector));
}

/// The positions in a datagram at which a changed bit still leaves the tag valid.
fn uncovered(datagram: &[u8], mut is_valid: impl FnMut(&[u8]) -> bool) -> Vec<usize> {
    let passes = |&at: &usize| {
        let mut changed = datagram.to_vec();
        changed[at] ^= 1;
        is_valid(&changed)
    };
    (0..datagram.len()).filter(passes).collect()
}

#[test]
fn what_a_trunks_tag_covers() {
    let (mut client, mut server, _) = open_trunk();
    let bodies = ["source", "initiator-control", "repair"].map(vector);
    let to_server = vector("to-server");
    assert_eq!(uncovered(&to_server, |it| open_at_server(&mut server, it).is_ok()), [0; 0]);
    assert!(open_at_server(&mut server, &to_server).unwrap().map(|it| it.body).eq(&bodies));

    let to_client = vector("to-client");
    let records = client.open(&to_client, &mut Vec::new()).unwrap().records;
    assert!(records.clone().map(|it| it.body).eq(&bodies));
    let heads = records.map(|it| (it.head.console.number(), it.head.congested));
    assert!(heads.eq([(2, true), (2, false), (2, false)]));
    let [source, control, repair] = bodies.map(|body| body.len());
    let repair_at = 12 + source + 4 + control + 4;
    assert_eq!(
        uncovered(&to_client, |it| client.open(it, &mut Vec::new()).is_ok()),
        Vec::from_iter((12..12 + source - 8).chain(repair_at..repair_at + repair - 8))
    );
}

/// Otherwise an attacker could use up a packet number with a copy that has lost its last records.
#[test]
fn the_bytes_that_a_tag_covers_are_not_a_datagram_themselves() {
    let (mut client, mut server, request) = open_trunk();
    let outbox = &mut Outbox::default();
    for (kind, len) in [(Kind::Source, 300), (Kind::Control, 100)] {
        let head = RecordHead::new(kind, Console::FIRST, CONNECTION.member());
        server.send(request.trunk, head, 1400, outbox, |out| out.extend(vec![7; len]));
    }
    server.seal(0, outbox);
    let [whole] = &datagrams(outbox)[..] else { panic!("the records share a datagram") };
    let shortened = [&whole[..12], &whole[12 + 300 - 8..]].concat();
    assert_eq!(client.open(&shortened, &mut Vec::new()).err(), Some(DropReason::Malformed));
    assert!(!client.open(whole, &mut Vec::new()).unwrap().is_duplicate);
}

#[test]
fn a_pool() {
    let order = |group| {
        let relay = |name: char| RelayAddress { name: name.into(), address: CLIENT };
        let mut relays = Vec::from_iter("abcde".chars().map(relay));
        sort_relays(group, &mut relays);
        String::from_iter(relays.into_iter().map(|relay| relay.name)).into_bytes()
    };
    assert_eq!(order(CONNECTION.group()), vector("order"));
    assert!((250..282).map(|group| order(Group(group))[0]).eq(vector("first-choices")));
}

#[test]
fn a_session() {
    let (caller, responder) = (config(Role::Initiator), config(Role::Responder));
    let [own, pair] = [&caller, &responder].map(|config| Pair::all(config).remove(0));
    assert_eq!(pair.secret.bytes(), &key("pair"));
    let request = handshake::Request { intent: Intent::Take, term: Term(5) };
    let mut initiator =
        Initiator::new(&caller, &own, (None, request), Secret::new(key("initiator-e")));
    let initiation = vector("initiation");
    assert_eq!(initiator.initiation(), initiation);

    let initiation = Initiation::verify(&pair, &initiation).unwrap();
    assert_eq!(initiation.request, request);
    let released = ControlState { term: Term(6), controller: None };
    assert_eq!(initiation.busy(&responder, &pair, released), vector("busy"));
    let (consoles, challenge) = (crate::ConsoleSet(0b1001), crate::wire::packet::SessionId(7));
    let wait = handshake::Wait::Unheard { consoles, challenge };
    assert_eq!(initiation.wait(&responder, &pair, wait), vector("wait"));
    assert_eq!(initiator.verify(&own, &vector("wait")).unwrap().wait, Some(wait));
    let seed = Secret::new(key("responder-seed"));
    let (theirs, response) = initiation.respond(&responder, &pair, &seed, OFFERED).unwrap();
    assert_eq!(response, vector("response"));

    let reply = initiator.verify(&own, &response).unwrap();
    assert_eq!(reply.control, OFFERED);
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
    config.paths[0].route = Route::Connect(CLIENT);
    let (mut end, mut outbox) = (TestEnd::new(config, [0; 32], secs(1)), Outbox::default());
    end.poll_transmit(secs(1), &mut outbox);

    let (answer, _) = send_initial(&mut server("direct-secret"), &datagrams(&outbox)[0]);
    assert!(matches!(answer, Ok(Answer::CookieSent)));
}

fn agreement() -> Agreement {
    let (pair, seed) =
        (Pair::all(&config(Role::Responder)).remove(0), Secret::new(key("responder-seed")));
    let initiation = vector("initiation");
    Initiation::verify(&pair, &initiation)
        .unwrap()
        .respond(&config(Role::Responder), &pair, &seed, OFFERED)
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
        load: Default::default(),
        interval: ms(20),
        report_every: ms(5),
        echo: Some(Echo { path: 0, left: secs(7), arrived: secs(5_000) }),
        wall: Some(WallOffset(-1_000_000_000)),
        report: None,
        handover: HandoverFrames { release: true, ..Default::default() },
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
    let heard = PathReport {
        counters,
        recoded: 1,
        bytes: 20_000,
        congested: 4,
        quarantined: true,
        arrivals,
    };
    let (clock_offset, paths) =
        (Some(-4_993_000_000_000), [silent.clone(), heard].into_iter().collect());
    let control = Control {
        at: secs(7),
        busy: false,
        load: crate::wire::control::ThreadLoad::Moderate,
        interval: ms(250),
        report_every: ms(20),
        echo: None,
        wall: None,
        report: Some(Report {
            clock_offset,
            wants_echo: false,
            is_urgent: false,
            first_path: 0,
            paths,
        }),
        handover: HandoverFrames { term: Some(TERM.next()), ..Default::default() },
    };
    let frames = [
        StreamFrame::Accept { number: STREAM, deadline: ms(50) },
        StreamFrame::Refuse { number: StreamNumber(259), is_too_short: false },
        StreamFrame::Stop { number: StreamNumber(1) },
        StreamFrame::Tally {
            number: STREAM,
            tally: Tally { next: Seq(3), lost: 1 },
            arrived: [0, 5].into_iter().collect(),
        },
    ];
    assert_frames("responder-frames", &control, &frames);

    let control = Control { report: None, handover: HandoverFrames::default(), ..control };
    let frames =
        [StreamFrame::Pause { number: STREAM }, StreamFrame::Close { number: StreamNumber(259) }];
    assert_frames("closing-frames", &control, &frames);

    let [deadline, shortest] = [60, 42].map(TimeDelta::from_millis);
    let frames = [StreamFrame::Invite { name: NameHash::of("video"), deadline, shortest }];
    assert_frames("inviting-frames", &control, &frames);

    let paths = [silent].into_iter().collect();
    let report =
        Report { clock_offset: None, wants_echo: true, is_urgent: false, first_path: 0, paths };
    let urgent = Some(Report { is_urgent: true, ..report.clone() });
    assert_frames("urgent-frames", &Control { report: urgent, ..control.clone() }, &[]);
    let report = Some(report);
    let frames = [StreamFrame::Refuse { number: StreamNumber(259), is_too_short: true }];
    assert_frames("doubting-frames", &Control { report, ..control.clone() }, &frames);

    let handover = HandoverFrames { unsaved: true, ..Default::default() };
    assert_frames("unsaved-frames", &Control { handover, ..control.clone() }, &[]);

    let proof = ControlProof::new(&token(CONNECTION, 2).key, 0x2222_2222_2222_2222, 300, CONSOLE);
    let handover = HandoverFrames { proof: Some((PATH, proof)), ..Default::default() };
    assert_frames("proving-frames", &Control { handover, ..control }, &[]);
    let report = HopReport { changes: 7, control_proof: Some(proof), ..hop_report() };
    assert_eq!(written(|out| report.write(out)), vector("proving-report"));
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
    let source = [&(FIRST_NUMBER as u32).to_be_bytes(), encoder.symbol(FIRST_NUMBER)].concat();
    let repair = written(|out| encoder.write_repair(0xbeef, &[encoder.window()], out));
    let mut protection = PacketProtection::new(&agreement(), Role::Initiator, PATH);
    protection.packet_number = u32::MAX.into();
    for (name, kind, content) in
        [("source", Kind::Source, source), ("repair", Kind::Repair, repair)]
    {
        let body =
            written(|body| protection.tag_data(kind, STREAM, body, |out| out.extend(content)));
        assert_eq!(body, vector(name));
    }
}
