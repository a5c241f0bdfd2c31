//! Checks trunks and pools against the test vectors of `docs/vectors.txt`.

use std::net::{IpAddr, Ipv4Addr, SocketAddr};

use base64::Engine;
use base64::engine::general_purpose::STANDARD as BASE64;
use hawser_testkit::vectors::{key, vector, written};
use hawser_wire::crypto::{KeyPair, Secret, Tagger, key_exchange};
use hawser_wire::format::hop::{
    Attach, ControlProof, Cookie, HopReport, RecodingRequest, RelayStatus,
};
use hawser_wire::format::hop_receipt::{HopReceipt, KnownSymbols, Progress};
use hawser_wire::format::packet::{DataPacket, SessionTag, StreamNumber};
use hawser_wire::format::trunk::{Ack, RecordHead};
use hawser_wire::format::{Header, Kind, Reader};
use hawser_wire::*;

use crate::hop::{
    Answer, Attached, Content, HopLimits, Link, Opening, Request, TrunkServer, sort_relays,
};
use crate::*;

const CONNECTION: ConnectionId = ConnectionId(4007);
const STREAM: StreamNumber = StreamNumber(258);
const PATH: usize = 1;
const CONSOLE: Console = Console::new(2).unwrap();
const NEIGHBOUR: ConnectionId = ConnectionId(4031);
const CLIENT: SocketAddr = SocketAddr::new(IpAddr::V4(Ipv4Addr::new(192, 0, 2, 7)), 5000);

pub fn secs(secs: u64) -> Time {
    Time::default() + TimeDelta::from_secs(secs)
}

fn ms(millis: u64) -> TimeDelta {
    TimeDelta::from_millis(millis)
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
) -> Result<Content<'a>, DropReason> {
    let (header, received) = (Header::parse(datagram)?, Received::new(CLIENT, secs(5), datagram));
    server.open(secs(5), header, received, &mut Vec::new()).map(|(_, content)| content)
}

fn hop_report() -> HopReport {
    let report = HopReport::new(3, Rate(40_000_000), 1400, true);
    let request =
        RecodingRequest { stream: STREAM.tag(), ratio: 3, horizon: ms(30), ..Default::default() };
    HopReport {
        horizon: ms(33),
        controller: Some(CONSOLE),
        recoding: [Some(request), None, None, None],
        ..report
    }
}

#[test]
fn the_length_of_its_input_decides_how_a_tag_is_made() {
    let tagger = Tagger::new(&Secret::new(key("pool-secret")));
    for len in [256, 257] {
        let tag = tagger.short_tag_with(7, &vec![0; len], *b"text");
        assert_eq!(tag[..], vector(&format!("tag-{len}")));
    }
}

#[test]
fn opening_a_trunk() {
    assert_eq!(token(CONNECTION, 2).reveal(), BASE64.encode(vector("token")));
    let desk = DeskClaim {
        connection: ConnectionId(0x1234_0005),
        version: 1,
        issued_ms: 1_800_000_000_000,
    };
    let derived = token(CONNECTION, 2).for_drive(0x3333_3333_3333_3333, Some(desk)).unwrap();
    assert_eq!(derived.reveal(), BASE64.encode(vector("drive-token")));
    let proof = ControlProof::new(&token(CONNECTION, 2).key, 0x2222_2222_2222_2222, 300, CONSOLE);
    let proving = HopReport { changes: 7, control_proof: Some(proof), ..hop_report() };
    assert_eq!(written(|out| proving.write(out)), vector("proving-report"));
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
    let content = open_at_server(&mut server, &datagram).unwrap();
    let head = |kind, id: ConnectionId| RecordHead::new(kind, Console::FIRST, id.member());
    assert!(content.records().map(|it| (it.head, it.body)).eq([
        (head(Kind::Status, CONNECTION), &written(|out| report.write(out))[..]),
        (head(Kind::Attach, NEIGHBOUR), &attach[..]),
    ]));

    // Another process has the neighbour's attachment first.
    let (request, mut slot) = (server.check_attach(0, trunk, NEIGHBOUR, &attach).unwrap(), None);
    server.attach(secs(5), Request { instance: 1, ..request }, &mut slot, outbox).unwrap();
    assert_eq!(server.attach(secs(5), request, &mut slot, outbox), Ok(Attached::Contested));
    server.seal(0, outbox);
    let mut sent = datagrams(outbox);
    assert_eq!(sent.remove(1).len(), 1_372, "a probe of the whole MTU");
    assert_eq!(sent, ["relay-status", "taken"].map(vector));
}

#[test]
fn hop_receipts() {
    let (receipts, onward_timeout_ms) = (Some([2].into_iter().collect()), Some(9));
    let status = RelayStatus { carrying: true, receipts, onward_timeout_ms, ..Default::default() };
    assert_eq!(written(|out| status.write(out)), vector("receipt-status"));

    let (session, mut known) = (SessionTag([0xd3, 0xc3]), KnownSymbols::new(2, 1_000));
    [1_001, 1_008].into_iter().for_each(|number| known.insert(number));
    let (held, streams) = (TimeDelta::from_micros(1_600), [known].into_iter().collect());
    let receipt = HopReceipt { session, packet_number: 258, held, streams };
    assert_eq!(written(|out| receipt.write(out)), vector("hop-receipt"));

    let entries = [(7, 1_000), (31, 258)].map(|(member, first)| Progress {
        member,
        session,
        stream: 2,
        first,
    });
    assert_eq!(entries.map(Progress::bytes).concat(), vector("trunk-receipt"));
    assert_eq!(Vec::from_iter(Progress::all_in(&vector("trunk-receipt"))), entries);

    let (content, tag) = (&[0, 0, 3, 0xe9, 4, 5, 6], &[0xee; 8]);
    let packet = DataPacket { session, stream: 2, packet_number: 259, content, tag };
    assert_eq!(written(|out| packet.write_skipped(Kind::Source, 4, out)), vector("skipped"));
}

#[test]
fn parts_and_an_ack() {
    let (_, mut server, _) = open_trunk();
    let [first, last] = ["first-part", "last-part"].map(vector);
    assert_eq!(open_at_server(&mut server, &first).unwrap().records().count(), 0);
    let (content, report) = (open_at_server(&mut server, &last).unwrap(), hop_report());
    assert!(content.records().map(|it| it.body).eq([written(|out| report.write(out))]));
    assert!(
        last[..last.len() - 8]
            .ends_with(&Ack { newest: 1, longest: 1_372, has_seen_ecn: true }.bytes())
    );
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
    assert!(
        open_at_server(&mut server, &to_server).unwrap().records().map(|it| it.body).eq(&bodies)
    );

    let to_client = vector("to-client");
    let content = client
        .open(secs(5), Received::new(CLIENT, secs(5), &to_client), &mut Vec::new())
        .unwrap()
        .content;
    let records = content.records();
    assert!(records.clone().map(|it| it.body).eq(&bodies));
    let heads = records.map(|it| (it.head.console.number(), it.head.congested));
    assert!(heads.eq([(2, true), (2, false), (2, false)]));
    let [source, control, repair] = bodies.map(|body| body.len());
    let repair_at = 12 + source + 4 + control + 4;
    assert_eq!(
        uncovered(&to_client, |it| client
            .open(secs(5), Received::new(CLIENT, secs(5), it), &mut Vec::new())
            .is_ok()),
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
        server.send(request.trunk, head, HopLimits { rate: Rate(1), mtu: 1400 }, outbox, |out| {
            out.extend(vec![7; len])
        });
    }
    server.seal(0, outbox);
    let [whole] = &datagrams(outbox)[..] else { panic!("the records share a datagram") };
    let shortened = [&whole[..12], &whole[12 + 300 - 8..]].concat();
    assert_eq!(
        client.open(secs(5), Received::new(CLIENT, secs(5), &shortened), &mut Vec::new()).err(),
        Some(DropReason::Malformed)
    );
    assert!(
        !client
            .open(secs(5), Received::new(CLIENT, secs(5), whole), &mut Vec::new())
            .unwrap()
            .is_duplicate
    );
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
