//! Messages and events, as one flat structure.

use std::ffi::{CString, c_char, c_void};
use std::ptr;

use hawser::{ConnectionEvent, Event};

use self::hawser_event_kind::*;
use crate::c_string;

/// What an event says. Within an epoch, messages and losses cover every number once, ascending.
#[repr(C)]
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum hawser_event_kind {
    /// Message `seq`, intact and in time: `len` bytes at `data`, good until `valid_until_ns`.
    HAWSER_MESSAGE = 1,
    /// The `count` messages from `seq` on missed their deadline, and will never be delivered.
    HAWSER_LOST = 2,
    /// Message `seq`, which came just before, was released after its time, so it may have been seen
    /// late.
    HAWSER_LATE = 3,
    /// `epoch` begins. Numbering starts from zero, and nothing of an earlier epoch follows.
    HAWSER_NEW_EPOCH = 4,
    /// `epoch` is over. A receiver has accounted for all before `seq`; a sender has sent them. If it
    /// is `clean`, the sender sent no more; otherwise the rest is unknown.
    HAWSER_EPOCH_ENDED = 5,
    /// The other end is not heard on any path. Losses are numbered when it is.
    HAWSER_LINK_DOWN = 6,
    /// The other end is heard again.
    HAWSER_LINK_UP = 7,
    /// An operator should read `text`.
    HAWSER_ALARM = 8,
    /// Over a thousand events were waiting, so `count` were dropped: changes of the link, alarms,
    /// and whole epochs of which nothing had been read.
    HAWSER_SKIPPED = 9,
}

/// What a stream tells its application. The fields that its kind does not name are zero.
#[repr(C)]
#[derive(Debug)]
pub struct hawser_event {
    /// What it says.
    pub kind: hawser_event_kind,
    /// Whether the sender closed the epoch.
    pub clean: bool,
    /// The same at both ends. Epochs have no order.
    pub epoch: u64,
    /// A message's number.
    pub seq: u64,
    /// How many.
    pub count: u64,
    /// Until `hawser_now_ns` reaches this, the message is provably within its deadline.
    pub valid_until_ns: u64,
    /// The message, until it is released.
    pub data: *const c_void,
    /// Its length.
    pub len: usize,
    /// What is wrong and what to do. It lasts until the handle's next event.
    pub text: *const c_char,
}

impl hawser_event {
    /// It points into `event`, and into `text`, where an alarm's words are put.
    pub(crate) fn new(event: &Event<'_>, text: &mut CString) -> Self {
        let of = Self::blank;
        match *event {
            Event::Message(ref message) => Self {
                seq: message.seq().0,
                valid_until_ns: message.valid_until().as_nanos(),
                data: message.as_ptr().cast(),
                len: message.len(),
                ..of(HAWSER_MESSAGE)
            },
            Event::Lost(ref range) => {
                Self { seq: range.start.0, count: range.end.0 - range.start.0, ..of(HAWSER_LOST) }
            }
            Event::Late(seq) => Self { seq: seq.0, ..of(HAWSER_LATE) },
            Event::Skipped(count) => Self { count, ..of(HAWSER_SKIPPED) },
            Event::Connection(ConnectionEvent::NewEpoch(epoch)) => {
                Self { epoch: epoch.0, ..of(HAWSER_NEW_EPOCH) }
            }
            Event::Connection(ConnectionEvent::EpochEnded { epoch, next, clean }) => {
                Self { epoch: epoch.0, seq: next.0, clean, ..of(HAWSER_EPOCH_ENDED) }
            }
            Event::Connection(ConnectionEvent::LinkDown) => of(HAWSER_LINK_DOWN),
            Event::Connection(ConnectionEvent::LinkUp) => of(HAWSER_LINK_UP),
            Event::Connection(ConnectionEvent::Alarm(alarm)) => {
                *text = c_string(&alarm.to_string());
                Self { text: text.as_ptr(), ..of(HAWSER_ALARM) }
            }
            _ => unreachable!("{event:?} has no C event"),
        }
    }

    fn blank(kind: hawser_event_kind) -> Self {
        let (data, text) = (ptr::null(), ptr::null());
        Self {
            kind,
            clean: false,
            epoch: 0,
            seq: 0,
            count: 0,
            valid_until_ns: 0,
            data,
            len: 0,
            text,
        }
    }
}
