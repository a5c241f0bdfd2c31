//! Hop receipts, their requests and Skipped records: from hostile clients to a real relay, and from hostile relays to
//! real ends.

use hawser_codec::Equation;
use hawser_proto::testing::HopPayload;

use crate::forge::{self, FIRST, SOURCE};
use crate::tape::Tape;
use crate::{liar, relay};

/// The rules of [`relay`](crate::relay()) and [`liar`](crate::liar()) hold while receipts are in use, whatever those
/// say. And a relay's repairs stay within their cap.
pub fn receipts(input: &[u8]) {
    match input.split_first() {
        Some((side, script)) if side % 2 == 0 => relay::with_receipts(script),
        Some((_, script)) => liar::with_receipts(script),
        None => [relay::with_receipts, liar::with_receipts].into_iter().for_each(|it| it(&[])),
    }
}

/// The hop report of an end whose hop loses packets. It asks for all that receipts can do, and for no other recoding.
pub fn hop_report(tape: &mut Tape<'_>) -> Vec<u8> {
    // Only values vary. A damaged length could turn the rest into a request for blind repairs.
    let report = [(4, 0), (1, 1), (8, 40_000_000), (2, 1_400), (4, 35_000), (2, 6_000), (2, 20)];
    let mut bytes = Vec::new();
    for (size, value) in report {
        bytes.extend(&tape.number(value).to_be_bytes()[8 - size..]);
    }
    for stream in 0..2 {
        bytes.extend([1, 8, stream, 0]);
        bytes.extend((tape.number(30_000) as u32).to_be_bytes());
        bytes.extend([0, tape.number(3) as u8]);
    }
    bytes.extend([6, 2, 0, tape.byte()]);
    bytes
}

/// The status of a relay that asks for receipts, and says that it has them from its next hop.
pub fn status(tape: &mut Tape<'_>) -> Vec<u8> {
    forge::fields(tape, &[(1, 5), (1, 12), (1, 9), (1, 2), (1, 0), (1, 1)])
}

/// A receipt for the packet that starts with `head`, which names the symbols up to about `next`.
pub fn receipt(tape: &mut Tape<'_>, [a, b, stream, c, d]: [u8; 5], next: u64) -> Vec<u8> {
    let first = next.wrapping_sub(tape.len(600) as u64);
    let (number, held) = (u16::from_be_bytes([c, d]).into(), tape.len(0xffff) as u64);
    let bitmap = if tape.flag() { tape.bytes() } else { &[] };
    let fields = [(2, number), (2, held), (1, stream.into()), (4, first), (1, bitmap.len() as u64)];
    [&[a, b][..], &forge::fields(tape, &fields), bitmap].concat()
}

/// The body of a Skipped record, if it is a source or a repair.
pub fn skipped(payload: &HopPayload) -> Option<Vec<u8>> {
    let (content, body) = (payload.data()?.content, &payload.body);
    let (head, flag) = match payload.kind {
        SOURCE => (4, 0),
        _ => (content.len() - Equation::parse(content, FIRST).ok()?.payload().len(), 1 << 15),
    };
    let size = (content.len() as u16 | flag).to_be_bytes();
    Some([&body[..5], content.get(..head)?, &size, &body[body.len() - 8..][..3]].concat())
}
