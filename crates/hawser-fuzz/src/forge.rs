//! Builds the wire formats of `docs/protocol.md`, with every field chosen by the fuzzer's input.

pub use hawser_proto::testing::kind::*;
use hawser_proto::{ConnectionConfig, ConnectionId, Group};

use crate::tape::Tape;

/// The types of the datagrams.
pub const INITIAL: u8 = 0;
pub const COOKIE_REPLY: u8 = 1;
pub const INITIAL_WITH_COOKIE: u8 = 2;
pub const WRONG_VERSION: u8 = 15;

/// Every kind of record.
pub const KINDS: [u8; 8] = [STATUS, ATTACH, INITIATION, RESPONSE, CONTROL, SOURCE, REPAIR, RECODED];

/// The types of the control frames.
pub mod frame {
    pub const ECHO: u8 = 1;
    pub const WALL_CLOCK: u8 = 2;
    pub const REPORT: u8 = 3;
    pub const OPEN: u8 = 4;
    pub const ACCEPT: u8 = 5;
    pub const REFUSE: u8 = 6;
    pub const STOP: u8 = 7;
    pub const MARK: u8 = 8;
    pub const TALLY: u8 = 9;
    pub const PAUSE: u8 = 12;
    pub const CLOSE: u8 = 13;
    pub const INVITE: u8 = 15;
    pub const CONTROL_PROOF: u8 = 16;
    pub const MISSING: u8 = 25;
}

/// More than any MTU allows.
const LONGEST_RECORDS: usize = 9_100;

/// In place of a field's size: a variable-length integer.
pub const VARINT: usize = 0;

/// The first symbol number, and a path's first packet number.
pub const FIRST: u64 = (1 << 32) - 500;

/// Integer fields, each given as its size and its honest value.
pub fn fields(tape: &mut Tape<'_>, fields: &[(usize, u64)]) -> Vec<u8> {
    // One choice covers them all, so that an honest message takes one byte of script.
    let honest = tape.byte() < 160;
    let mut bytes = Vec::new();
    for &(size, value) in fields {
        let value = if honest { value } else { tape.number(value) };
        write(size, value, &mut bytes);
    }
    if honest { bytes } else { tape.corrupt(bytes) }
}

fn write(size: usize, value: u64, out: &mut Vec<u8>) {
    if size != VARINT {
        return out.extend(&value.to_be_bytes()[8 - size..]);
    }
    let prefix = [6, 14, 30].into_iter().filter(|bits| value >> bits != 0).count();
    write(1 << prefix, value | (prefix as u64) << ((8 << prefix) - 2), out);
}

/// A control frame whose value is these fields.
pub fn frame(tape: &mut Tape<'_>, kind: u8, value: &[(usize, u64)]) -> Vec<u8> {
    let (mut frame, value) = (vec![kind], fields(tape, value));
    write(VARINT, value.len() as u64, &mut frame);
    [frame, value].concat()
}

pub fn offer(tape: &mut Tape<'_>, config: &ConnectionConfig) -> Vec<u8> {
    let error = config.clock_error.map(|error| [(1, 1), (1, 4), (4, error.as_micros())]);
    let mut offer = Vec::from_iter(error.into_iter().flatten());
    let paths = if tape.rarely() { tape.below(24) } else { config.paths.len() };
    for path in config.paths.iter().cycle().take(paths) {
        offer.extend([(1, 2), (1, 10), (8, path.rate.0), (2, path.mtu.into())]);
    }
    fields(tape, &offer)
}

/// The number of bytes of these fields, with their honest values.
pub fn size_of(value: &[(usize, u64)]) -> u64 {
    fields(&mut Tape(&[]), value).len() as u64
}

/// The content of a trunk's datagram: records of any kind, with any flags, for any member and console,
/// and then padding. `attach` is the start of an Attach with a valid proof, and its connection.
pub fn records(
    tape: &mut Tape<'_>,
    own: ConnectionId,
    attach: Option<(ConnectionId, Vec<u8>)>,
) -> Vec<u8> {
    let (attached, attach) = attach.unwrap_or((own, Vec::new()));
    let mut bytes = Vec::new();
    for _ in 0..=tape.below(6) {
        let kind = if tape.rarely() { tape.below(16) as u8 } else { tape.pick(&KINDS) };
        let body = match (kind, tape.rarely()) {
            (ATTACH, false) => [attach.clone(), hop_report(tape)].concat(),
            (STATUS, false) => hop_report(tape),
            (REPAIR, false) => [vec![0; 5], equation(tape, FIRST), vec![0; 8]].concat(),
            _ => tape.bytes().to_vec(),
        };
        // The flags are `alone`, `congested` and two that are unused.
        let first = u64::from(kind << 4 | tape.pick(&[0, 0, 1, 2, 15]));
        let member = tape.pick(&[attached, own]).0 % Group::SIZE;
        let head = fields(tape, &[(1, first), (1, member.into()), (2, body.len() as u64)]);
        let copies = if tape.rarely() { 1 + tape.len(340) } else { 1 };
        bytes.extend([head, body].concat().repeat(copies));
    }
    bytes.resize((bytes.len() + tape.len(100)).min(LONGEST_RECORDS), 0);
    bytes
}

/// A hop report that makes a relay recode four streams.
pub fn hop_report(tape: &mut Tape<'_>) -> Vec<u8> {
    let report = [(4, 0), (1, 1), (8, 40_000_000), (2, 1_400), (4, 35_000), (2, 6_000), (2, 20)];
    let requests = (0..4).flat_map(|stream| [(1, 1), (1, 6), (1, stream), (1, 4), (4, 35_000)]);
    fields(tape, &Vec::from_iter(report.into_iter().chain(requests)))
}

/// More fields of a hop report: the controller, its changes, and a proof of control that is false.
pub fn control_fields(tape: &mut Tape<'_>) -> Vec<u8> {
    let (controller, changes) = ([(1, 2), (1, 1), (1, 0)], [(1, 4), (1, 1), (VARINT, 1)]);
    let proof = [(1, 5), (1, 17), (VARINT, 2), (8, 0), (8, 0)];
    fields(tape, &[&controller[..], &changes, &proof].concat())
}

/// An equation that is seldom true, over runs or a bitmap near `near`, with or without a listed set.
pub fn equation(tape: &mut Tape<'_>, near: u64) -> Vec<u8> {
    let mut bytes = vec![tape.byte(), 0];
    let listed = tape.flag();
    set(tape, near, listed, &mut bytes);
    if listed {
        set(tape, near, false, &mut bytes);
        bytes.extend(tape.bytes());
    }
    bytes.resize(bytes.len() + 40 + tape.len(1_300), tape.byte());
    tape.corrupt(bytes)
}

fn set(tape: &mut Tape<'_>, near: u64, continued: bool, out: &mut Vec<u8>) {
    let first = tape.number(near).wrapping_sub(tape.len(300) as u64);
    out.extend((first as u32).to_be_bytes());
    let mut shape = |flags: u16, size: usize| {
        out.extend((flags | u16::from(continued) << 13 | size as u16).to_be_bytes());
    };
    match tape.below(4) {
        0 | 1 => shape(0, tape.len(1_100)),
        2 => {
            shape(0x8000, tape.len(1_100));
            out.extend(tape.bytes());
        }
        _ => {
            let bitmap = tape.bytes();
            shape(0x4000, bitmap.len());
            out.extend(bitmap);
        }
    }
}
