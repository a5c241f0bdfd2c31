//! Checks the code against the test vectors of `docs/vectors.txt`, which come from a separate
//! implementation.

use base64::Engine;
use base64::engine::general_purpose::STANDARD as BASE64;
use hawser_codec::Encoder;
use hawser_testkit::vectors::{key, vector, written};
use hawser_wire::crypto::Secret;
use hawser_wire::format::control::{
    Control, Echo, HandoverFrames, HighWaterMark, NameHash, StreamFrame, Tally,
};
use hawser_wire::format::handshake::{self, ControlState, Intent, Term};
use hawser_wire::format::hop::ControlProof;
use hawser_wire::format::packet::StreamNumber;
use hawser_wire::format::report::{Arrival, PathReport, Report};
use hawser_wire::format::symbol::{self, Label, Piece};
use hawser_wire::format::{FIRST_NUMBER, Kind};
use hawser_wire::replay::LossCounters;

use crate::handshake::{Agreement, Initiator, Pair};
use crate::protection::{PacketProtection, StreamParameters};
use crate::testing::example_config;
use crate::*;

const STREAM: StreamNumber = StreamNumber(258);
const PATH: usize = 1;
const CONSOLE: Console = Console::new(2).unwrap();
const TERM: Term = Term(1_800_000_000);
const OFFERED: ControlState = ControlState { term: TERM, controller: Some(CONSOLE) };

pub fn secs(secs: u64) -> Time {
    Time::default() + TimeDelta::from_secs(secs)
}

fn ms(millis: u64) -> TimeDelta {
    TimeDelta::from_millis(millis)
}

#[test]
fn a_session() {
    let (caller, responder) = (example_config(Role::Initiator), example_config(Role::Responder));
    let [own, pair] = [&caller, &responder].map(|config| Pair::all(config).remove(0));
    assert_eq!(pair.secret.bytes(), &key("pair"));
    let request = handshake::Request { intent: Intent::Take, term: Term(5) };
    let mut initiator =
        Initiator::new(&caller, &own, (None, request, None), Secret::new(key("initiator-e")));
    let initiation = vector("initiation");
    assert_eq!(initiator.initiation(), initiation);

    let initiation = pair.verify(&initiation).unwrap();
    assert_eq!(initiation.request, request);
    let released = ControlState { term: Term(6), controller: None };
    assert_eq!(
        pair.busy(
            &responder,
            &initiation,
            (released, hawser_wire::format::packet::SessionId(9)),
            Default::default()
        ),
        vector("busy")
    );
    let wait = handshake::Wait::ForTake(hawser_wire::format::packet::SessionId(7));
    assert_eq!(
        pair.wait(&responder, &initiation, (Term::NONE, wait), Default::default()),
        vector("wait")
    );
    assert_eq!(initiator.verify(&own, &vector("wait")).unwrap().wait, Some(wait));
    let wait = handshake::Wait::WrongVersion(crate::CONTROL_VERSION);
    let refusal = pair.wait(&responder, &initiation, (Term::NONE, wait), Default::default());
    assert_eq!(refusal, vector("wrong-control"));
    assert_eq!(initiator.verify(&own, &refusal).unwrap().wait, Some(wait));
    let seed = Secret::new(key("responder-seed"));
    let (theirs, response) = pair.respond(&responder, &initiation, &seed, OFFERED).unwrap();
    assert_eq!(response, vector("response"));

    let reply = initiator.verify(&own, &response).unwrap();
    assert_eq!(reply.control, OFFERED);
    let ours = initiator.finish(&caller, &reply).unwrap().expect("a response, and not Busy");
    for Agreement { session, secret, offer, .. } in [ours, theirs] {
        assert_eq!(secret.bytes(), &key("session-secret"));
        assert_eq!(session.0.to_be_bytes()[..], vector("session"));
        assert_eq!((offer.max_symbol() as u16).to_be_bytes()[..], vector("longest-symbol"));
        assert_eq!(offer.clock_error, None);
    }
}

fn agreement() -> Agreement {
    let (pair, seed) =
        (Pair::all(&example_config(Role::Responder)).remove(0), Secret::new(key("responder-seed")));
    let initiation = vector("initiation");
    let initiation = pair.verify(&initiation).unwrap();
    pair.respond(&example_config(Role::Responder), &initiation, &seed, OFFERED).unwrap().0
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
        failover: None,
        at: secs(5_001),
        busy: true,
        load: Default::default(),
        interval: ms(20),
        rush: false,
        rests: true,
        overflows: false,
        aside: false,
        report_every: ms(5),
        echo: Some(Echo { path: 0, left: secs(7), arrived: secs(5_000) }),
        wall: Some(WallOffset(-1_000_000_000)),
        report: None,
        handover: HandoverFrames { release: Some(Default::default()), ..Default::default() },
    };
    let (number, name) = (StreamNumber(259), NameHash::of("video"));
    let open = StreamFrame::Open {
        origin: None,
        number,
        name,
        deadline: ms(60),
        priority: hawser_wire::Priority::Normal,
    };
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
        failover: None,
        at: secs(7),
        busy: false,
        load: hawser_wire::format::control::ThreadLoad::Moderate,
        interval: ms(250),
        rush: false,
        rests: false,
        overflows: false,
        aside: false,
        report_every: ms(20),
        echo: None,
        wall: None,
        report: Some(Report { clock_offset, first_path: 0, paths }),
        handover: HandoverFrames { term: Some(TERM.next()), ..Default::default() },
    };
    let frames = [
        StreamFrame::Accept { number: STREAM, deadline: ms(50) },
        StreamFrame::Refuse { number: StreamNumber(259), is_too_short: false },
        StreamFrame::Stop {
            number: StreamNumber(1),
            tally: Tally { next: Seq(70), lost: 2, held: 0 },
        },
        StreamFrame::Tally {
            number: STREAM,
            tally: Tally { next: Seq(3), lost: 1, held: 1 },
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
    let report = Some(Report { clock_offset: None, first_path: 0, paths });
    let frames = [StreamFrame::Refuse { number: StreamNumber(259), is_too_short: true }];
    assert_frames("refusing-frames", &Control { report, ..control.clone() }, &frames);

    let [left, taken] = ["a", "b"].map(hawser_trunk::hop::short_name);
    let failover = Some((PATH, hawser_wire::format::control::Failover { left, taken }));
    assert_frames("failover-frames", &Control { failover, ..control.clone() }, &[]);

    let handover = HandoverFrames { unsaved: true, ..Default::default() };
    assert_frames("unsaved-frames", &Control { handover, ..control.clone() }, &[]);

    let handover = HandoverFrames { is_driven: true, ..Default::default() };
    let counted = Counted::Elsewhere(Count { run: 7, before: 300 });
    let frames = [StreamFrame::Count { number: STREAM, counted }];
    assert_frames("driven-frames", &Control { handover, ..control.clone() }, &frames);

    let end = hawser_wire::EarlierEnd { epoch: 7, session: 9, confirmed: Seq(3), next: Seq(300) };
    let frames = [
        StreamFrame::Earlier { number: STREAM, end },
        StreamFrame::Checked { number: STREAM, next: Seq(70) },
    ];
    assert_frames("accounting-frames", &control, &frames);

    let runs = [70..370, 372..373].map(|it| FIRST_NUMBER + it.start..FIRST_NUMBER + it.end);
    let frames = [StreamFrame::Missing { number: STREAM, runs: runs.into() }];
    assert_frames("missing-frames", &control, &frames);

    let token: Token = BASE64.encode(vector("token")).parse().unwrap();
    let proof = ControlProof::new(&token.key, 0x2222_2222_2222_2222, 300, CONSOLE);
    let handover = HandoverFrames { proof: Some((PATH, proof)), ..Default::default() };
    assert_frames("proving-frames", &Control { handover, ..control }, &[]);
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
            written(|body| protection.data().write(kind, STREAM, body, |out| out.extend(content)));
        assert_eq!(body, vector(name));
    }
}
