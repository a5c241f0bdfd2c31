//! The framed mode of a receiver's gateway: messages, losses and epochs in band and in order. A sender's
//! gateway answers with the same frames, if it is asked for feedback.
//!
//! Each datagram is one [`Frame`]: a header of [`HEADER_LEN`] bytes, big-endian, and for a message
//! its payload.
//!
//! | bytes | field |
//! | --- | --- |
//! | 0 | version, 1 |
//! | 1 | kind |
//! | 2..4 | for a message, its console's number plus 1, or zero; for a target rate, its largest burst in kB; otherwise zero |
//! | 4..8 | the stream's `frame_id` |
//! | 8..16 | epoch |
//! | 16..24 | number |
//! | 24..32 | value |
//!
//! | kind | number | value |
//! | --- | --- | --- |
//! | 1 message | its number | `valid_until`, in nanoseconds of `CLOCK_MONOTONIC` |
//! | 2 lost | the first | how many |
//! | 3 late | the first | how many |
//! | 4 new epoch | zero | zero |
//! | 5 epoch ended | the first not accounted for | 1 if the sender closed it, otherwise 0 |
//! | 6 link down | zero | zero |
//! | 7 link up | zero | zero |
//! | 8 target rate | bits per second | four bytes: 1 if it survives a cut; four bytes: millionths missed |
//! | 9 controller | the console's number | 1 if a console is in control, otherwise 0 |
//! | 10 checked | the first that is not | the sum of the values of the epoch's frames of kind 3 |
//! | 11 lost after the end | the first | how many |

use std::ops::Range;

use hawser::runtime::backlog::StreamEvent;
use hawser_proto::{ConnectionEvent, Console, Epoch, Rate, Seq, TargetRate, Time};

/// The length of every frame's header.
pub const HEADER_LEN: usize = 32;

/// The longest datagram that IPv4 carries. A longer frame or bare message is reported lost.
pub const MAX_DATAGRAM: usize = 65_507;

const VERSION: u8 = 1;
/// A target rate's largest burst is in units of this many bytes.
const BURST_UNIT: u64 = 1_000;

const MESSAGE: u8 = 1;
const LOST: u8 = 2;
const LATE: u8 = 3;
const NEW_EPOCH: u8 = 4;
const EPOCH_ENDED: u8 = 5;
const LINK_DOWN: u8 = 6;
const LINK_UP: u8 = 7;
const TARGET_RATE: u8 = 8;
const CONTROLLER: u8 = 9;
const CHECKED: u8 = 10;
const LOST_AFTER_END: u8 = 11;

/// One datagram from a framed gateway.
#[derive(Clone, Debug, PartialEq, Eq)]
pub struct Frame<'a> {
    /// The stream's `frame_id`, so that many streams can share one socket.
    pub id: u32,
    /// The epoch that it belongs to; zero for a link's change before the first.
    pub epoch: Epoch,
    /// What it says.
    pub body: Body<'a>,
}

/// What a frame says. Within an epoch, messages and losses cover every number once, ascending.
#[derive(Clone, Debug, PartialEq, Eq)]
#[non_exhaustive]
pub enum Body<'a> {
    /// A message, intact.
    Message {
        /// Its number.
        seq: Seq,
        /// Until this time on the host's monotonic clock, it is provably within its deadline.
        valid_until: Time,
        /// The console that has sent it, at a crane that names its [controller](Self::Controller).
        console: Option<Console>,
        /// Its bytes.
        payload: &'a [u8],
    },
    /// These messages missed their deadline and will never be delivered.
    Lost(Range<Seq>),
    /// These messages were handed over, but perhaps after their `valid_until`.
    Late(Range<Seq>),
    /// Numbering starts from zero, and nothing of an earlier epoch follows but [`LostAfterEnd`](Self::LostAfterEnd).
    NewEpoch,
    /// The epoch is over.
    EpochEnded {
        /// Every message before this number was delivered or reported lost.
        next: Seq,
        /// The sender closed the epoch and sent no more. Otherwise the rest is unknown.
        clean: bool,
    },
    /// The sender is not heard on any path. Losses are numbered when it is.
    LinkDown,
    /// The sender is heard again.
    LinkUp,
    /// From a sender's gateway: what to send from now on.
    TargetRate(TargetRate),
    /// This console is now in control, or none is. It comes only if the connection has several consoles, or is released.
    Controller(Option<Console>),
    /// Each message before `next` was handed over in time, or has had its [`Late`](Self::Late), even if this host was
    /// paused unseen. It comes only with `checked = true`.
    Checked {
        /// The messages from this number on are in doubt.
        next: Seq,
        /// The lengths of the epoch's `Late` ranges so far, added up. It shows if such a frame was dropped.
        named: u64,
    },
    /// The frame's epoch has ended without these, its last messages. It may follow the start of a later epoch, and comes
    /// only with `checked = true`.
    LostAfterEnd(Range<Seq>),
}

/// Why a datagram is not a frame.
#[derive(Clone, Copy, Debug, PartialEq, Eq, thiserror::Error)]
#[non_exhaustive]
pub enum BadFrame {
    /// It is shorter than a header.
    #[error("shorter than a frame's header; is the gateway set to `framed = true`?")]
    Truncated,
    /// It starts with another version.
    #[error("unknown frame version {0}; is the gateway set to `framed = true`?")]
    Version(u8),
    /// Its kind is none of this version's.
    #[error("unknown frame kind {0}")]
    Kind(u8),
    /// Its numbers run past the greatest there is.
    #[error("the frame's range of numbers overflows")]
    Overflow,
}

impl<'a> Frame<'a> {
    /// Appends the whole datagram to `out`.
    pub fn write(&self, out: &mut Vec<u8>) {
        let count = |range: &Range<Seq>| range.end.0.saturating_sub(range.start.0);
        let (kind, number, value) = match &self.body {
            Body::Message { seq, valid_until, .. } => (MESSAGE, seq.0, valid_until.as_nanos()),
            Body::Lost(range) => (LOST, range.start.0, count(range)),
            Body::Late(range) => (LATE, range.start.0, count(range)),
            Body::LostAfterEnd(range) => (LOST_AFTER_END, range.start.0, count(range)),
            Body::Checked { next, named } => (CHECKED, next.0, *named),
            Body::NewEpoch => (NEW_EPOCH, 0, 0),
            Body::EpochEnded { next, clean } => (EPOCH_ENDED, next.0, u64::from(*clean)),
            Body::LinkDown => (LINK_DOWN, 0, 0),
            Body::LinkUp => (LINK_UP, 0, 0),
            Body::Controller(console) => {
                (CONTROLLER, console.unwrap_or_default().number().into(), console.is_some().into())
            }
            Body::TargetRate(TargetRate { rate, survives_a_cut, missed_ppm, .. }) => {
                (TARGET_RATE, rate.0, u64::from(*survives_a_cut) << 32 | u64::from(*missed_ppm))
            }
        };
        let extra = match self.body {
            Body::Message { console, .. } => console.map_or(0, |it| u16::from(it.number()) + 1),
            Body::TargetRate(it) => {
                u16::try_from(it.largest_burst / BURST_UNIT).unwrap_or(u16::MAX)
            }
            _ => 0,
        };
        out.extend([VERSION, kind]);
        out.extend(extra.to_be_bytes());
        out.extend(self.id.to_be_bytes());
        for word in [self.epoch.0, number, value] {
            out.extend(word.to_be_bytes());
        }
        if let Body::Message { payload, .. } = self.body {
            out.extend_from_slice(payload);
        }
    }

    /// Reads one datagram.
    pub fn parse(datagram: &'a [u8]) -> Result<Self, BadFrame> {
        let (header, payload) = datagram.split_at_checked(HEADER_LEN).ok_or(BadFrame::Truncated)?;
        let &[[version, kind, high, low, id @ ..], epoch, number, value] =
            header.as_chunks::<8>().0
        else {
            return Err(BadFrame::Truncated);
        };
        if version != VERSION {
            return Err(BadFrame::Version(version));
        }
        let [epoch, number, value] = [epoch, number, value].map(u64::from_be_bytes);
        let seq = Seq(number);
        let range = || number.checked_add(value).map(|end| seq..Seq(end)).ok_or(BadFrame::Overflow);
        let extra = u64::from(u16::from_be_bytes([high, low]));
        let console = |it: u64| it.try_into().ok().and_then(Console::new).ok_or(BadFrame::Overflow);
        let body = match kind {
            MESSAGE => {
                let console = extra.checked_sub(1).map(console).transpose()?;
                Body::Message { seq, valid_until: Time::from_nanos(value), console, payload }
            }
            LOST => Body::Lost(range()?),
            LATE => Body::Late(range()?),
            LOST_AFTER_END => Body::LostAfterEnd(range()?),
            CHECKED => Body::Checked { next: seq, named: value },
            NEW_EPOCH => Body::NewEpoch,
            EPOCH_ENDED => Body::EpochEnded { next: seq, clean: value != 0 },
            LINK_DOWN => Body::LinkDown,
            LINK_UP => Body::LinkUp,
            CONTROLLER if value == 0 => Body::Controller(None),
            CONTROLLER => Body::Controller(Some(console(number)?)),
            TARGET_RATE => Body::TargetRate(TargetRate {
                rate: Rate(number),
                largest_burst: extra * BURST_UNIT,
                survives_a_cut: value >> 32 != 0,
                missed_ppm: value as u32,
            }),
            _ => return Err(BadFrame::Kind(kind)),
        };
        Ok(Self { id: u32::from_be_bytes(id), epoch: Epoch(epoch), body })
    }
}

impl Body<'static> {
    /// The frame for this event, if it has one.
    pub(crate) fn of(event: &StreamEvent) -> Option<Self> {
        Some(match *event {
            // No message goes while frames are pending, so an ordered stream's ranges have no gaps. If an
            // unordered one's have, only the log can say so.
            StreamEvent::Lost { ref among, count } => {
                (among.end.0 - among.start.0 == count).then(|| Self::Lost(among.clone()))?
            }
            StreamEvent::Checked { next, named } => Self::Checked { next, named },
            StreamEvent::LostAfterEnd(_, ref range) => Self::LostAfterEnd(range.clone()),
            StreamEvent::Late(ref range) => Self::Late(range.clone()),
            StreamEvent::Connection(ConnectionEvent::NewEpoch(_)) => Self::NewEpoch,
            StreamEvent::Connection(ConnectionEvent::EpochEnded { next, clean, .. }) => {
                Self::EpochEnded { next, clean }
            }
            StreamEvent::Connection(ConnectionEvent::LinkDown) => Self::LinkDown,
            StreamEvent::Connection(ConnectionEvent::LinkUp) => Self::LinkUp,
            StreamEvent::Connection(ConnectionEvent::Controller(console)) => {
                Self::Controller(console)
            }
            StreamEvent::Connection(
                ConnectionEvent::Alarm(_)
                | ConnectionEvent::Refused
                | ConnectionEvent::TargetRate(_),
            )
            | StreamEvent::Unchecked(_)
            | StreamEvent::Shed { .. }
            | StreamEvent::Refused { .. }
            | StreamEvent::NamedController(..)
            | StreamEvent::Dropped(_) => {
                return None;
            }
        })
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    fn bytes_of(body: Body<'_>) -> Vec<u8> {
        let mut bytes = Vec::new();
        Frame { id: 0x0a0b_0c0d, epoch: Epoch(0xee), body }.write(&mut bytes);
        bytes
    }

    #[test]
    fn a_message_is_laid_out_as_documented() {
        let valid_until = Time::from_nanos(0x0102);
        let bytes =
            bytes_of(Body::Message { seq: Seq(7), valid_until, console: None, payload: b"stop" });
        let expected: [&[u8]; 5] = [
            &[1, 1, 0, 0, 0x0a, 0x0b, 0x0c, 0x0d],
            &[0, 0, 0, 0, 0, 0, 0, 0xee],
            &[0, 0, 0, 0, 0, 0, 0, 7],
            &[0, 0, 0, 0, 0, 0, 1, 2],
            b"stop",
        ];
        assert_eq!(bytes, expected.concat());

        let named =
            Body::Message { seq: Seq(7), valid_until, console: Console::new(2), payload: &[] };
        assert_eq!(bytes_of(named.clone())[..4], [1, 1, 0, 3]);
        assert_eq!(Frame::parse(&bytes_of(named.clone())).unwrap().body, named);
    }

    #[test]
    fn every_kind_has_its_documented_number_and_reads_back() {
        let bodies = [
            Body::Message {
                seq: Seq(3),
                valid_until: Time::from_nanos(9),
                console: None,
                payload: &[],
            },
            Body::Lost(Seq(4)..Seq(24)),
            Body::Late(Seq(3)..Seq(4)),
            Body::NewEpoch,
            Body::EpochEnded { next: Seq(24), clean: true },
            Body::LinkDown,
            Body::LinkUp,
            Body::TargetRate(TargetRate {
                rate: Rate(9),
                largest_burst: 300_000,
                survives_a_cut: true,
                missed_ppm: 70,
            }),
            Body::Controller(Console::new(3)),
            Body::Checked { next: Seq(20), named: 1 },
            Body::LostAfterEnd(Seq(24)..Seq(27)),
        ];
        for (body, kind) in bodies.into_iter().zip(1..) {
            let bytes = bytes_of(body.clone());
            assert_eq!((bytes.len(), bytes[1]), (HEADER_LEN, kind));
            assert_eq!(Frame::parse(&bytes).unwrap().body, body);
        }
    }

    #[test]
    fn what_is_not_a_frame_is_refused_by_name() {
        let good = bytes_of(Body::Lost(Seq(u64::MAX - 1)..Seq(u64::MAX)));
        let with = |at: usize, byte| {
            let mut bytes = good.clone();
            bytes[at] = byte;
            Frame::parse(&bytes).unwrap_err()
        };
        assert_eq!(Frame::parse(&good[..HEADER_LEN - 1]), Err(BadFrame::Truncated));
        assert_eq!(with(0, 2), BadFrame::Version(2));
        assert_eq!(with(1, 12), BadFrame::Kind(12));
        assert_eq!(with(31, 2), BadFrame::Overflow);
    }
}
