//! Builds the wire formats of `docs/protocol.md`, with every field chosen by the fuzzer's input.

use hawser_proto::ConnectionConfig;

use crate::tape::Tape;

pub const INITIAL: u8 = 0;
pub const COOKIE_REPLY: u8 = 1;
pub const INITIAL_WITH_COOKIE: u8 = 2;
pub const STATUS: u8 = 3;
pub const INITIATION: u8 = 4;
pub const RESPONSE: u8 = 5;
pub const CONTROL: u8 = 6;
pub const SOURCE: u8 = 7;
pub const REPAIR: u8 = 8;
pub const RECODED: u8 = 9;
pub const SOURCE_WITH_FRAMES: u8 = 10;
pub const REPAIR_WITH_FRAMES: u8 = 11;
pub const KINDS: usize = 12;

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
}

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
    let error = config.clock_error.map(|error| error.as_micros());
    let mut offer = vec![(1, error.is_some().into()), (4, error.unwrap_or(0))];
    let paths = if tape.rarely() { tape.below(24) } else { config.paths.len() };
    for path in config.paths.iter().cycle().take(paths) {
        offer.extend([(8, path.rate.0), (2, path.mtu.into())]);
    }
    fields(tape, &offer)
}

/// A hop report that makes a relay recode four streams.
pub fn hop_report(tape: &mut Tape<'_>) -> Vec<u8> {
    let report = [(4, 0), (1, 1), (8, 40_000_000), (2, 1_400), (4, 35_000), (2, 6_000), (2, 20)];
    let requests = (0..4).flat_map(|stream| [(1, stream), (1, 4), (4, 35_000)]);
    fields(tape, &Vec::from_iter(report.into_iter().chain(requests)))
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
