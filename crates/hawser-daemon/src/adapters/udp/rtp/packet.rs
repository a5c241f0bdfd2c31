//! The little that a gateway reads and writes of RTP and RTCP (RFC 3550).

use serde::{Deserialize, Serialize};

const VERSION: u8 = 2;
pub const SENDER_REPORT: u8 = 200;
const RECEIVER_REPORT: u8 = 201;
const SOURCE_DESCRIPTION: u8 = 202;
const BYE: u8 = 203;
const TRANSPORT_FEEDBACK: u8 = 205;
const PAYLOAD_FEEDBACK: u8 = 206;
/// The formats of feedback: RFC 4585, section 6, and RFC 5104, section 4.3.1.
const NACK: u8 = 1;
const PICTURE_LOSS: u8 = 1;
const FULL_INTRA_REQUEST: u8 = 4;
/// The item CNAME, and the end of the list.
const NAME: &[u8; 12] = b"\x01\x06hawser\0\0\0\0";

/// Tells a camera's RTCP from its RTP. Only the payload types 72 to 76 are reserved for that (RFC 3551, section 6).
pub fn is_rtcp(packet: &[u8]) -> bool {
    may_be_rtcp(packet) && matches!(packet[1], 200..=204)
}

/// For a place that gets no RTP. Feedback may come there with no report before it (RFC 5506).
pub fn may_be_rtcp(packet: &[u8]) -> bool {
    matches!(packet, [first, 192..=223, _, _, ..] if first >> 6 == VERSION)
}

/// Puts an empty report before such a packet, so that it [is RTCP](is_rtcp) anywhere.
pub fn with_report(packet: &[u8]) -> Vec<u8> {
    [&[VERSION << 6, RECEIVER_REPORT, 0, 1], packet.get(4..8).unwrap_or(&[0; 4]), packet].concat()
}

/// Cuts a compound packet off at its BYE, which comes last (RFC 3550, section 6.1).
pub fn remove_bye(compound: &mut Vec<u8>) {
    let bye = parts(compound).find(|&it| compound.get(it + 1) == Some(&BYE));
    compound.truncate(bye.unwrap_or(usize::MAX));
}

/// Whether a packet begins as RTCP may, but its lengths show that it is RTP.
pub fn only_looks_like_rtcp(packet: &[u8]) -> bool {
    may_be_rtcp(packet) && !is_rtcp(packet) && parts(packet).last() != Some(packet.len())
}

/// Where each part of a compound packet starts, and where the last one says that it ends.
fn parts(compound: &[u8]) -> impl Iterator<Item = usize> {
    std::iter::successors(Some(0), |&start| {
        let &[_, _, high, low] =
            compound.get(start..).filter(|it| may_be_rtcp(it))?.first_chunk()?;
        Some(start + 4 + 4 * usize::from(u16::from_be_bytes([high, low])))
    })
}

/// An RTP packet's SSRC, sequence number and timestamp.
#[derive(Clone, Copy, PartialEq, Serialize, Deserialize)]
pub struct Position {
    pub source: [u8; 4],
    pub number: u16,
    pub time: u32,
}

pub fn position(packet: &[u8]) -> Option<Position> {
    let &[[first, _, number @ ..], time, source] = packet.as_chunks::<4>().0.first_chunk()?;
    let (number, time) = (u16::from_be_bytes(number), u32::from_be_bytes(time));
    (first >> 6 == VERSION).then_some(Position { source, number, time })
}

/// The wall clock in the sender report with which a compound packet begins, in NTP's format.
pub fn reported_clock(compound: &[u8]) -> Option<u64> {
    let clock = compound.get(8..)?.first_chunk()?;
    (compound[1] == SENDER_REPORT).then(|| u64::from_be_bytes(*clock))
}

/// A compound packet with both kinds of request, since an encoder may know only one.
pub fn keyframe_request(camera: [u8; 4], number: u8) -> Vec<u8> {
    // It must differ from the camera's.
    let own = camera.map(|byte| !byte);
    let mut packet = Vec::new();
    let mut add = |count: u8, kind: u8, body: &[&[u8]]| {
        let body = body.concat();
        packet.extend([VERSION << 6 | count, kind, 0, 1 + body.len() as u8 / 4]);
        packet.extend(own.into_iter().chain(body));
    };
    add(0, RECEIVER_REPORT, &[]);
    add(1, SOURCE_DESCRIPTION, &[NAME]);
    add(FULL_INTRA_REQUEST, PAYLOAD_FEEDBACK, &[&[0; 4], &camera, &[number, 0, 0, 0]]);
    add(PICTURE_LOSS, PAYLOAD_FEEDBACK, &[&camera]);
    packet
}

/// Turns one source's packets into another's, and leaves all others as they are.
#[derive(Clone, Copy, Default)]
pub struct Translation {
    pub from: [u8; 4],
    to: [u8; 4],
    numbers: u16,
    time: u32,
    /// What it adds to the wall clock of sender reports, once there has been one.
    pub clock: Option<u64>,
}

impl Translation {
    pub fn between(from: Position, to: Position) -> Self {
        let (numbers, time) =
            (to.number.wrapping_sub(from.number), to.time.wrapping_sub(from.time));
        Self { from: from.source, to: to.source, numbers, time, clock: None }
    }

    pub fn reverse(self) -> Self {
        let Self { from, to, numbers, time, clock } = self;
        let (numbers, time) = (numbers.wrapping_neg(), time.wrapping_neg());
        Self { from: to, to: from, numbers, time, clock: clock.map(u64::wrapping_neg) }
    }

    pub fn apply(self, Position { number, time, .. }: Position) -> Position {
        let (number, time) = (number.wrapping_add(self.numbers), time.wrapping_add(self.time));
        Position { source: self.to, number, time }
    }

    /// Returns its new position, if it is of this source.
    pub fn apply_to_rtp(self, packet: &mut [u8]) -> Option<Position> {
        let [first, time, source] = packet.as_chunks_mut().0.first_chunk_mut()?;
        self.rename(source).then(|| (self.shift_number(&mut first[2..]), self.shift_time(time)))?;
        position(packet)
    }

    pub fn apply_to_rtcp(self, compound: &mut [u8]) {
        let mut words = compound.as_chunks_mut::<4>().0;
        while let Some((&mut [first, kind, len @ ..], rest)) = words.split_first_mut()
            && let Some((body, rest)) = rest.split_at_mut_checked(u16::from_be_bytes(len).into())
        {
            words = rest;
            let Some((sender, body)) = body.split_first_mut() else { continue };
            match (self.rename(sender), kind, first & 0x1f, body) {
                (true, SENDER_REPORT, _, [high, low, time, ..]) => {
                    let clock = u64::from(u32::from_be_bytes(*high)) << 32
                        | u64::from(u32::from_be_bytes(*low));
                    let clock = clock.wrapping_add(self.clock.unwrap_or(0));
                    [*high, *low] = [(clock >> 32) as u32, clock as u32].map(u32::to_be_bytes);
                    self.shift_time(time);
                }
                (_, SENDER_REPORT, _, [_, _, _, _, _, blocks @ ..])
                | (_, RECEIVER_REPORT, _, blocks) => {
                    for [source, _, highest, _, last_report, _] in blocks.as_chunks_mut::<6>().0 {
                        if self.rename(source) {
                            self.shift_number(&mut highest[2..]);
                            self.shift_echo(last_report);
                        }
                    }
                }
                (_, TRANSPORT_FEEDBACK, NACK, [source, lost @ ..]) => {
                    self.rename(source)
                        .then(|| lost.iter_mut().for_each(|it| self.shift_number(&mut it[..2])));
                }
                // A FIR and a bit rate name their sources further on.
                (_, TRANSPORT_FEEDBACK | PAYLOAD_FEEDBACK, _, body) => {
                    body.iter_mut().for_each(|it| _ = self.rename(it))
                }
                _ => {}
            }
        }
    }

    fn rename(self, source: &mut [u8; 4]) -> bool {
        (*source == self.from).then(|| *source = self.to).is_some()
    }

    fn shift_number(self, bytes: &mut [u8]) {
        let number = u16::from_be_bytes([bytes[0], bytes[1]]);
        bytes.copy_from_slice(&number.wrapping_add(self.numbers).to_be_bytes());
    }

    /// A receiver echoes the middle of the last report's clock, from which its sender has the round trip. Zero is none.
    fn shift_echo(self, bytes: &mut [u8; 4]) {
        if let (echo @ 1.., Some(clock)) = (u32::from_be_bytes(*bytes), self.clock) {
            *bytes = echo.wrapping_add((clock >> 16) as u32).to_be_bytes();
        }
    }

    fn shift_time(self, bytes: &mut [u8; 4]) {
        *bytes = u32::from_be_bytes(*bytes).wrapping_add(self.time).to_be_bytes();
    }
}
