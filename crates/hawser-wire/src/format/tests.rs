//! What the parsers do with input that no honest end writes. The test vectors have the honest input.

use super::control::{Control, Echo, HandoverFrames, HighWaterMark, NameHash, StreamFrame};
use super::handshake::{Initiation, Intent, Offer, Release, ReleaseId, Term};
use super::hop::{HopReport, RelayStatus};
use super::packet::{DataPacket, RecodedPacket, StreamNumber};
use super::record::{Answer, DriveTerms, Question, Request, Verb};
use super::report::{Arrival, MAX_ARRIVALS, PathReport, Report};
use super::trunk::TrunkDatagram;
use super::*;
use crate::replay::LossCounters;
use crate::{MAX_PATHS, Seq, TICK, WallOffset};

const NOW: Time = Time::from_nanos(9_000_000_000);
const MAX_VARINT: u64 = (1 << 62) - 1;
/// The frame types.
const REPORT: u8 = 3;
const STOP: u8 = 7;
const MARK: u8 = 8;

fn bare_control() -> Control {
    let (echo, wall, report) = (None, None, None);
    Control {
        failover: None,
        at: NOW,
        busy: true,
        load: Default::default(),
        interval: TICK,
        report_every: TICK,
        rush: false,
        rests: true,
        overflows: true,
        aside: true,
        echo,
        wall,
        report,
        handover: HandoverFrames::default(),
    }
}

/// It has every frame type, and the largest report.
fn full_control() -> (Control, Vec<StreamFrame>) {
    let [next, arrived, missing, bursts, squares] =
        [FIRST_NUMBER + MAX_VARINT, 1 << 30, 1 << 14, 64, 63];
    let counters = LossCounters { next, arrived, missing, bursts, squares };
    let arrival = |behind| Arrival { number: next - 1 - behind, at: NOW - TICK * behind };
    let arrivals = (0..MAX_ARRIVALS as u64).rev().map(arrival).collect();
    let path = PathReport {
        counters,
        recoded: 0,
        bytes: MAX_VARINT,
        congested: 9,
        quarantined: true,
        arrivals,
    };
    let control = Control {
        echo: Some(Echo { path: 7, left: Time::from_nanos(MAX_VARINT), arrived: NOW - TICK }),
        wall: Some(WallOffset(i64::MIN)),
        handover: HandoverFrames {
            term: Some(Term(u32::MAX)),
            release: Some(Release { id: ReleaseId(7), term: Term(6), age: TICK }),
            unsaved: true,
            keeps_driver: true,
            is_driven: true,
            take: Some(3),
            proof: None,
            yields: None,
            key_proof: None,
        },
        report: Some(Report {
            clock_offset: Some(-1),
            first_path: 0,
            paths: std::iter::repeat_n(path, MAX_PATHS).collect(),
        }),
        ..bare_control()
    };
    let number = StreamNumber(MAX_VARINT);
    let mark = |age| HighWaterMark {
        at: NOW - TICK * age,
        symbol: FIRST_NUMBER + 900 - age,
        seq: Seq(70_000 - age),
    };
    let frames = vec![
        StreamFrame::Open {
            number,
            name: NameHash::of("video"),
            deadline: TICK,
            priority: crate::Priority::Low,
            origin: Some(17),
        },
        StreamFrame::Finishing { number },
        StreamFrame::Longest { number, packets: 50 },
        StreamFrame::Question(Box::new(Question {
            number: 300,
            until: Some(Time::default() + TICK),
            terms: Some(DriveTerms { key: crate::PublicKey([3; 32]), version: 5, distance: TICK }),
            requests: [Verb::Offer, Verb::End]
                .map(|verb| Request { verb, desk: 12, grant: u64::MAX, age: TICK })
                .into_iter()
                .collect(),
        })),
        StreamFrame::Answer(Box::new(Answer {
            number: 300,
            run: 9,
            listed: 1,
            driver: Some((12, 7)),
            direct: Some(5),
            age: TICK,
            was_late: true,
            changes: 2,
            key: Some(crate::PublicKey([4; 32])),
        })),
        StreamFrame::Onward { number, time: TICK },
        StreamFrame::Missing {
            number,
            runs: vec![FIRST_NUMBER..FIRST_NUMBER + 300, FIRST_NUMBER + 301..FIRST_NUMBER + 302],
        },
        StreamFrame::Count {
            number,
            counted: crate::Counted::Elsewhere(crate::Count { run: 9, before: 300 }),
        },
        StreamFrame::Unseen { number },
        StreamFrame::Checked { number, next: Seq(300) },
        StreamFrame::Earlier {
            number,
            end: crate::EarlierEnd { epoch: 7, session: 9, confirmed: Seq(3), next: Seq(300) },
        },
        StreamFrame::Ended { epoch: 7, next: Seq(300) },
        StreamFrame::Upstream {
            number,
            upstream: crate::Upstream {
                is_down: true,
                unchecked_since: Some(NOW - TICK),
                corrected_by: TICK,
                corrected_since: NOW - TICK * 40,
            },
        },
        StreamFrame::Tally {
            number,
            tally: super::control::Tally { next: Seq(70_000), lost: 64, held: 3 },
            arrived: [7, 0, 65_535].into_iter().collect(),
        },
        StreamFrame::Accept { number, deadline: TICK },
        StreamFrame::Refuse { number, is_too_short: true },
        StreamFrame::Stop {
            number,
            tally: super::control::Tally { next: Seq(70_001), lost: 65, held: 0 },
        },
        StreamFrame::Mark {
            number,
            mark: mark(0),
            closing: true,
            idle: true,
            earlier: [4, 3, 2, 1].map(mark).into(),
        },
    ];
    (control, frames)
}

fn write((control, frames): &(Control, Vec<StreamFrame>)) -> Vec<u8> {
    let mut text = Vec::new();
    control.write(&mut text);
    frames.iter().for_each(|frame| frame.write(control.at, &mut text));
    text
}

fn parse(text: &[u8]) -> Result<(Control, Vec<StreamFrame>), DropReason> {
    let mut frames = Vec::new();
    Control::parse(text, &mut frames).map(|control| (control, frames))
}

/// The stream frames that are read from `bytes` when they follow the fixed fields.
fn parse_frames(bytes: &[u8]) -> Result<Vec<StreamFrame>, DropReason> {
    parse(&[&write(&(bare_control(), Vec::new())), bytes].concat()).map(|(_, frames)| frames)
}

/// The value after its length.
fn entry(value: &[u8]) -> Vec<u8> {
    let mut length = Vec::new();
    write_varint(value.len() as u64, &mut length);
    [&length, value].concat()
}

/// A frame, or any other field.
fn frame(kind: u8, value: &[u8]) -> Vec<u8> {
    [vec![kind], entry(value)].concat()
}

fn stop(number: u64) -> StreamFrame {
    StreamFrame::Stop { number: StreamNumber(number), tally: Default::default() }
}

#[test]
fn a_varint_has_the_shortest_of_its_four_lengths() {
    let limits = [(0, 1), (63, 1), (64, 2), (16_383, 2), (16_384, 4), ((1 << 30) - 1, 4)];
    for (value, len) in limits.into_iter().chain([(1 << 30, 8), (MAX_VARINT, 8)]) {
        let mut bytes = Vec::new();
        write_varint(value, &mut bytes);
        assert_eq!((Reader::new(&bytes).varint(), bytes.len()), (Ok(value), len));
        assert_eq!(Reader::new(&bytes[..len - 1]).varint(), Err(DropReason::Malformed));
    }
}

#[test]
fn every_frame_is_read_as_it_was_written() {
    let written = full_control();
    assert_eq!(format!("{:?}", parse(&write(&written)).unwrap()), format!("{written:?}"));
}

#[test]
fn control_frames_that_are_cut_short_are_malformed_except_between_two_frames() {
    let text = write(&full_control());
    let readable = (0..=text.len()).filter_map(|len| Some((len, parse(&text[..len]).ok()?)));
    let readable = Vec::from_iter(readable);
    // The fixed fields alone, and then one more for each of the 27 frames.
    assert_eq!(readable.len(), 28);
    assert!(readable.iter().all(|(len, read)| write(read) == text[..*len]));
}

#[test]
fn an_unknown_frame_and_the_unknown_end_of_a_frame_are_skipped() {
    let bytes = [
        frame(99, &[STOP, 1, 4]),
        frame(STOP, &[5, 0, 0, 0, 0xff]),
        frame(255, &[]),
        frame(STOP, &[6]),
    ];
    assert_eq!(parse_frames(&bytes.concat()), Ok(vec![stop(5), stop(6)]));
}

#[test]
fn padding_runs_to_the_end() {
    assert_eq!(parse_frames(&[STOP, 1, 5, 0, STOP, 1, 6, STOP]), Ok(vec![stop(5)]));
}

#[test]
fn a_frame_cannot_read_past_its_own_length() {
    assert_eq!(parse_frames(&[STOP, 0, STOP, 1, 5]), Err(DropReason::Malformed));
}

#[test]
fn only_the_first_160_stream_frames_are_read() {
    assert_eq!(parse_frames(&frame(STOP, &[5]).repeat(3_000)), Ok(vec![stop(5); 160]));
}

#[test]
fn an_earlier_mark_cannot_be_before_the_start_of_its_stream() {
    let mark = |symbols_before, messages_before| {
        parse_frames(&frame(MARK, &[0, 1 << 5, 2, 3, 20, symbols_before, messages_before]))
            .map(drop)
    };
    assert_eq!(
        [mark(2, 3), mark(3, 3), mark(2, 4)],
        [Ok(()), Err(DropReason::Malformed), Err(DropReason::Malformed)]
    );
}

#[test]
fn a_report_has_at_most_eight_paths_with_eight_arrivals_each() {
    let is_read = |paths: usize, arrivals: usize| {
        let path = entry(&[vec![2 * arrivals as u8], vec![0; 8 + 2 * arrivals]].concat());
        parse_frames(&frame(REPORT, &[vec![0], path.repeat(paths)].concat())).is_ok()
    };
    assert_eq!([is_read(8, 8), is_read(9, 0), is_read(1, 9)], [true, false, false]);
}

#[test]
fn an_arrival_cannot_have_a_negative_packet_number() {
    let is_read = |behind| {
        let mut value = vec![2, 0, 0, 0, 0, 0, 0, 0, 0];
        [behind, 0].into_iter().for_each(|field| write_varint(field, &mut value));
        parse_frames(&frame(REPORT, &[vec![0], entry(&value)].concat())).is_ok()
    };
    assert_eq!([is_read(FIRST_NUMBER - 1), is_read(FIRST_NUMBER)], [true, false]);
}

#[test]
fn the_unknown_end_of_a_mark_is_not_an_earlier_mark() {
    let read = |end: &[u8]| parse_frames(&frame(MARK, &[&[0, 0, 2, 3], end].concat())).unwrap();
    assert_eq!(read(&[20, 1, 1]), read(&[]));
}

#[test]
fn the_unknown_end_of_a_paths_report_is_skipped() {
    let read = |end: &[u8]| {
        let path = |arrived| entry(&[&[2, 9, arrived, 0, 0, 0, 0, 0, 0, 1, 1], end].concat());
        let report = frame(REPORT, &[vec![0], path(5), path(6)].concat());
        parse(&[write(&(bare_control(), Vec::new())), report].concat()).unwrap().0.report.unwrap()
    };
    assert!(read(&[]).paths.iter().map(|path| path.counters.arrived).eq([5, 6]));
    assert_eq!(format!("{:?}", read(&[0xff; 70])), format!("{:?}", read(&[])));
}

#[test]
fn an_offers_unknown_fields_and_the_unknown_end_of_a_field_are_skipped() {
    let path = |mtu: u16| [&[0; 8][..], &mtu.to_be_bytes(), b"new"].concat();
    let fields =
        [(2, &path(600)[..]), (77, &[2, 0]), (1, &[0, 0, 0, 5, 9]), (0, &[]), (2, &path(700))];
    let offer = Offer::parse(&fields.map(|(kind, value)| frame(kind, value)).concat()).unwrap();
    assert_eq!(offer.clock_error, Some(TimeDelta::from_micros(5)));
    assert!(offer.paths.iter().map(|path| path.mtu).eq([600, 700]));
}

#[test]
fn a_hop_reports_unknown_fields_and_a_fifth_recoding_request_are_skipped() {
    let request = |stream| [frame(200, &[1, 6]), frame(1, &[stream, 3, 0, 0, 0, 1, 0xff])].concat();
    let bytes = [vec![0; 23], [1, 2, 3, 4, 5].map(request).concat()].concat();
    let report = HopReport::read(&mut Reader::new(&bytes)).unwrap();
    assert_eq!(report.recoding.map(|request| request.unwrap().stream), [1, 2, 3, 4]);
}

#[test]
fn an_unknown_intent_only_asks_who_is_in_control() {
    for unknown in 9..16 {
        let bytes = [&[0; 12][..], &[handshake::CONTROL_VERSION << 4 | unknown], &[0; 12]].concat();
        assert_eq!(Initiation::parse(&bytes).unwrap().request.intent, Intent::Watch);
    }
}

#[test]
fn a_relay_statuss_unknown_bytes_are_ignored() {
    let status = RelayStatus::read(&mut Reader::new(&[0x04, 0xe0, 0xff]));
    assert_eq!(status, Ok(RelayStatus { carrying: true, ..RelayStatus::default() }));
}

/// The kinds and bodies that are read from a trunk's datagram with these bytes between its head and its tag.
fn parse_records(bytes: &[u8]) -> Result<Vec<(Kind, Vec<u8>)>, DropReason> {
    let datagram = [&[0; trunk::HEAD_LEN], bytes, &[0xee; 8]].concat();
    let records = TrunkDatagram::parse(&datagram)?.records;
    Ok(records.map(|record| (record.head.kind, record.body.to_vec())).collect())
}

#[test]
fn an_unknown_record_and_the_unknown_bits_of_a_record_are_skipped() {
    for unknown in [2, 10, 14, 15] {
        let bytes = [[unknown << 4, 0, 0, 5], [0x30, 0, 0, 1], [1, 0x6c, 0, 0], [1, 7, 0, 0]];
        assert_eq!(parse_records(&bytes.concat()), Ok(vec![(Kind::Control, vec![7])]));
    }
}

#[test]
fn records_end_at_the_padding() {
    for padding in 0..10 {
        let bytes = [vec![0x30, 0, 0, 1, 7], vec![0; padding]].concat();
        assert_eq!(parse_records(&bytes), Ok(vec![(Kind::Status, vec![7])]));
    }
}

#[test]
fn a_packet_that_is_cut_short_is_malformed() {
    let shortest = |is_read: &dyn Fn(&[u8]) -> bool| (0..20).find(|&len| is_read(&vec![0; len]));
    assert_eq!(shortest(&|it| RecodedPacket::parse(it).is_ok()), Some(3));
    assert_eq!(shortest(&|it| DataPacket::parse(it).is_ok()), Some(5 + 8));
    assert_eq!(shortest(&|it| TrunkDatagram::parse(it).is_ok()), Some(8 + 8));
}

#[test]
fn datagrams_of_other_types_are_dropped() {
    let headers = (0..16).filter_map(|kind| Header::parse(&[kind << 4, 0, 0, 0, 0]).ok());
    assert!(headers.map(|header| header.kind as u8).eq([0, 1, 2, 14, 15]));
}
