//! Builds the wire formats of `docs/protocol.md`, with every field chosen by the fuzzer's input.

use hawser_proto::StreamConfig;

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
pub const KINDS: usize = 10;

/// The first symbol number, and a path's first packet number.
pub const FIRST: u64 = (1 << 32) - 500;

/// Integer fields, each given as its size and its honest value.
pub fn fields(tape: &mut Tape<'_>, fields: &[(usize, u64)]) -> Vec<u8> {
    // One choice covers them all, so that an honest message takes one byte of script.
    let honest = tape.byte() < 160;
    let mut bytes = Vec::new();
    for &(size, value) in fields {
        let value = if honest { value } else { tape.number(value) };
        bytes.extend(&value.to_be_bytes()[8 - size..]);
    }
    if honest { bytes } else { tape.corrupt(bytes) }
}

pub fn offer(tape: &mut Tape<'_>, config: &StreamConfig) -> Vec<u8> {
    let error = config.clock_error.map(|error| error.as_micros());
    let mut offer = vec![
        (4, config.deadline.as_micros()),
        (1, error.is_some().into()),
        (4, error.unwrap_or(0)),
    ];
    let paths = if tape.rarely() { tape.below(24) } else { config.paths.len() };
    for path in config.paths.iter().cycle().take(paths) {
        offer.extend([(8, path.rate.0), (2, path.mtu.into())]);
    }
    fields(tape, &offer)
}

/// A hop report that makes a relay recode.
pub fn hop_report(tape: &mut Tape<'_>) -> Vec<u8> {
    fields(tape, &[(4, 0), (1, 1), (8, 40_000_000), (2, 1_400), (4, 35_000), (2, 6_000), (1, 4)])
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
