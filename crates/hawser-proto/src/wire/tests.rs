//! What the parsers do with input that no honest end writes. `crate::vectors` has the honest input.

use super::control::{Control, Echo, HighWaterMark, NameHash, StreamFrame};
use super::packet::{DataPacket, RecodedPacket, StreamNumber};
use super::report::{Arrival, MAX_ARRIVALS, PathReport, Report};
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
    Control { at: NOW, busy: true, interval: TICK, report_every: TICK, echo, wall, report }
}

/// It has every frame type, and the largest report.
fn full_control() -> (Control, Vec<StreamFrame>) {
    let [next, arrived, missing, bursts, squares] =
        [FIRST_NUMBER + MAX_VARINT, 1 << 30, 1 << 14, 64, 63];
    let counters = LossCounters { next, arrived, missing, bursts, squares };
    let arrival = |behind| Arrival { number: next - 1 - behind, at: NOW - TICK * behind };
    let arrivals = (0..MAX_ARRIVALS as u64).rev().map(arrival).collect();
    let path = PathReport { counters, recoded: 0, bytes: MAX_VARINT, quarantined: true, arrivals };
    let control = Control {
        echo: Some(Echo { path: 7, left: Time::from_nanos(MAX_VARINT), arrived: NOW - TICK }),
        wall: Some(WallOffset(i64::MIN)),
        report: Some(Report {
            clock_offset: Some(-1),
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
        },
        StreamFrame::Tally { number, tally: super::control::Tally { next: Seq(70_000), lost: 64 } },
        StreamFrame::Accept { number, deadline: TICK },
        StreamFrame::Refuse { number },
        StreamFrame::Stop { number },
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

fn frame(kind: u8, value: &[u8]) -> Vec<u8> {
    let mut frame = vec![kind];
    write_varint(value.len() as u64, &mut frame);
    [&frame, value].concat()
}

fn stop(number: u64) -> StreamFrame {
    StreamFrame::Stop { number: StreamNumber(number) }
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
fn control_frames_that_are_fragmented_short_are_malformed_except_between_two_frames() {
    let text = write(&full_control());
    let readable = (0..=text.len()).filter_map(|len| Some((len, parse(&text[..len]).ok()?)));
    let readable = Vec::from_iter(readable);
    // The fixed fields alone, and then one more for each of the nine frames.
    assert_eq!(readable.len(), 10);
    assert!(readable.iter().all(|(len, read)| write(read) == text[..*len]));
}

#[test]
fn an_unknown_frame_and_the_unknown_end_of_a_frame_are_skipped() {
    let bytes =
        [frame(99, &[STOP, 1, 4]), frame(STOP, &[5, 0xff]), frame(255, &[]), frame(STOP, &[6])];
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
        parse_frames(&frame(MARK, &[0, 0, 2, 3, 20, symbols_before, messages_before])).map(drop)
    };
    assert_eq!(
        [mark(2, 3), mark(3, 3), mark(2, 4)],
        [Ok(()), Err(DropReason::Malformed), Err(DropReason::Malformed)]
    );
}

#[test]
fn a_report_has_at_most_eight_paths_with_eight_arrivals_each() {
    let is_read = |paths: usize, arrivals: usize| {
        let path = [vec![2 * arrivals as u8], vec![0; 7 + 2 * arrivals]].concat();
        parse_frames(&frame(REPORT, &[vec![0], path.repeat(paths)].concat())).is_ok()
    };
    assert_eq!([is_read(8, 8), is_read(9, 0), is_read(1, 9)], [true, false, false]);
}

#[test]
fn an_arrival_cannot_have_a_negative_packet_number() {
    let is_read = |behind| {
        let mut value = vec![0, 2, 0, 0, 0, 0, 0, 0, 0];
        [behind, 0].into_iter().for_each(|field| write_varint(field, &mut value));
        parse_frames(&frame(REPORT, &value)).is_ok()
    };
    assert_eq!([is_read(FIRST_NUMBER - 1), is_read(FIRST_NUMBER)], [true, false]);
}

#[test]
fn a_data_packet_has_frames_only_if_its_kind_says_so() {
    let body = [&[1, 2, 3, 4, 5, 0, 2][..], b"fr", b"content", &[0; 8]].concat();
    let packet = DataPacket::parse(Kind::RepairWithFrames, &body).unwrap();
    assert_eq!((packet.session.0, packet.stream, packet.packet_number), ([1, 2], 3, 0x0405));
    assert_eq!((packet.frames, packet.content), (Some(&b"fr"[..]), &b"content"[..]));

    let packet = DataPacket::parse(Kind::Repair, &body).unwrap();
    assert_eq!((packet.frames, packet.content), (None, &b"\0\x02frcontent"[..]));
}

#[test]
fn a_packet_that_is_cut_short_is_malformed() {
    let body = [&[1, 2, 3, 4, 5, 0, 2][..], &[0; 20]].concat();
    let shortest =
        |is_read: &dyn Fn(&[u8]) -> bool| (0..body.len()).find(|&len| is_read(&body[..len]));
    assert_eq!(shortest(&|it| RecodedPacket::parse(it).is_ok()), Some(3));
    assert_eq!(shortest(&|it| DataPacket::parse(Kind::Source, it).is_ok()), Some(5 + 8));
    // The frames must end before the tag.
    assert_eq!(
        shortest(&|it| DataPacket::parse(Kind::SourceWithFrames, it).is_ok()),
        Some(5 + 4 + 8)
    );
}

#[test]
fn the_reserved_kinds_are_dropped() {
    let kinds = (0..16).map_while(|kind| Header::parse(&[kind << 4, 0, 0, 0, 0]).ok());
    assert!(kinds.map(|header| header.kind as u8).eq(0..12));
    assert!((12..16).all(|kind| Header::parse(&[kind << 4, 0, 0, 0, 0]).is_err()));
}
