//! Messages and events, as one flat structure that the library allocates.

use std::ffi::{CString, c_char, c_void};
use std::ops::Range;
use std::ptr;

use hawser::{Event, Stream};

use self::hawser_event_kind::*;
use crate::HAWSER_NAME_SIZE;
use crate::boundary::{c_string, free, name, nanos};

/// What an event says. Later versions may add kinds, which a program can ignore.
///
/// At a receiver, the messages and losses of an epoch cover every number exactly once. They come in
/// ascending order, unless the stream is unordered.
#[repr(C)]
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum hawser_event_kind {
    /// At a receiver: message `seq` of `epoch`, intact and in time. It is `len` bytes at `data`, was
    /// sent at most `age_ns` ago, and is good until `valid_until_ns`.
    HAWSER_MESSAGE = 1,
    /// At a receiver: the `count` messages from `seq` on missed their deadline, and will never be delivered.
    HAWSER_LOST = 2,
    /// At a receiver: the `count` messages of `epoch` from `seq` on were freed after their time, or
    /// their age could not be confirmed, so the program may have seen them late.
    HAWSER_LATE = 3,
    /// `epoch` begins. Numbering starts from zero, and nothing of an earlier epoch follows.
    HAWSER_NEW_EPOCH = 4,
    /// `epoch` is over. A receiver has accounted for all before `seq`; a sender has sent nothing from
    /// `seq` on. If it is `clean`, the sender closed the stream; otherwise the rest is unknown.
    /// At a sender, the receiver never confirmed the last `count` messages before `seq`.
    HAWSER_EPOCH_ENDED = 5,
    /// The other end is not heard on any path. Losses are numbered when it is.
    HAWSER_LINK_DOWN = 6,
    /// The other end is heard again.
    HAWSER_LINK_UP = 7,
    /// An operator should read `text`. Each of the peer's streams gets it.
    HAWSER_ALARM = 8,
    /// Over a thousand events were waiting, so `count` were dropped: changes of the link, alarms,
    /// and whole epochs of which nothing had been read.
    HAWSER_SKIPPED = 9,
    /// At a sender: `count` of the `span` messages from `seq` on were taken, but no path could have
    /// delivered them in time, so they were never sent. Send less. The two numbers differ only if over a
    /// thousand events were left unread.
    HAWSER_SHED = 10,
    /// At a sender: the peer has no receive stream of this name. The sender goes on asking.
    HAWSER_STREAM_REFUSED = 11,
    /// This end of the stream has been closed.
    HAWSER_STREAM_CLOSED = 12,
    /// At the receiver of an unordered stream: `count` of the `span` messages from `seq` on were lost. It
    /// takes the place of HAWSER_LOST only if over a thousand separate losses were left unread.
    HAWSER_LOST_AMONG = 13,
    /// At a sender: send at most `rate_bps` from now on. See also `survives_a_cut` and `missed`. The
    /// first comes soon after each new epoch.
    HAWSER_TARGET_RATE = 14,
    /// The console that `text` names is now in control of the responder. If none is, `text` is null. Each of the
    /// peer's streams gets it, at the responder and at every console.
    HAWSER_CONTROLLER = 15,
    /// At a receiver: `epoch` ended while the sender was not heard, and its last `count` messages from `seq` on were
    /// never delivered. It comes near the start of the next epoch.
    HAWSER_LOST_AFTER_END = 16,
}

/// What a stream tells its application. The fields that its kind does not name are zero. It and all
/// that it points to last until `hawser_event_free`.
#[repr(C)]
#[derive(Debug)]
pub struct hawser_event {
    /// The size of this structure in the library's version. Later versions add fields at the end.
    pub size: usize,
    /// What it says.
    pub kind: hawser_event_kind,
    /// Whether the sender closed the epoch.
    pub clean: bool,
    /// What this endpoint calls the peer. Every event has it.
    pub peer: [c_char; HAWSER_NAME_SIZE],
    /// The stream's name. Every event has it.
    pub stream: [c_char; HAWSER_NAME_SIZE],
    /// The same at both ends. Epochs have no order.
    pub epoch: u64,
    /// A message's number.
    pub seq: u64,
    /// How many messages.
    pub count: u64,
    /// How many numbers they are among.
    pub span: u64,
    /// The message's bytes. No zero follows them.
    pub data: *const c_void,
    /// Their length.
    pub len: usize,
    /// An upper limit on the message's age when it was returned.
    pub age_ns: u64,
    /// Until `hawser_now_ns` reaches this, the message is provably within its deadline. That clock
    /// stands still while the host is suspended, so keep `expiry` and not this.
    pub valid_until_ns: u64,
    /// What is wrong and what to do, or a console's name.
    pub text: *const c_char,
    /// The target rate in bits per second, counting only the bytes of messages.
    pub rate_bps: u64,
    /// At that rate the stream keeps its deadline even if one more path is cut. It is false if the limits are
    /// only what the working paths can carry, or if the stream has lately exceeded `largest_burst`.
    pub survives_a_cut: bool,
    /// The share of about the last second's messages that the receiver reported as lost, from 0 to 1.
    pub missed: f64,
    /// The end of the message's time, for `hawser_has_expired`. It may be kept after the event is freed.
    pub expiry: u64,
    /// The most bytes to send at once, such as a keyframe, in messages of about 1,200 bytes. Shorter ones count for more.
    pub largest_burst: u64,
}

/// An event as C sees it, followed by what that points into.
#[repr(C)]
pub(crate) struct Owned {
    public: hawser_event,
    _event: Event,
    _text: Option<CString>,
}

impl Owned {
    /// There is none for a kind that this crate does not know yet.
    pub fn new(stream: &Stream, event: Event) -> Option<Self> {
        let of = |kind| hawser_event::blank(kind, stream);
        let of_range = |kind, among: &Range<u64>, count: Option<u64>| {
            let span = among.end - among.start;
            hawser_event { seq: among.start, span, count: count.unwrap_or(span), ..of(kind) }
        };
        let mut text = None;
        let public = match &event {
            Event::Message(message) => hawser_event {
                epoch: message.epoch().0,
                seq: message.seq(),
                data: message.as_ptr().cast(),
                len: message.len(),
                age_ns: nanos(message.age()),
                valid_until_ns: message.valid_until_nanos(),
                expiry: message.expiry().to_bits(),
                ..of(HAWSER_MESSAGE)
            },
            Event::Lost(numbers) => of_range(HAWSER_LOST, numbers, None),
            Event::LostAmong { among, count, .. } => {
                of_range(HAWSER_LOST_AMONG, among, Some(*count))
            }
            Event::Shed { among, count, .. } => of_range(HAWSER_SHED, among, Some(*count)),
            Event::Late { epoch, numbers, .. } => {
                hawser_event { epoch: epoch.0, ..of_range(HAWSER_LATE, numbers, None) }
            }
            Event::LostAfterEnd { epoch, numbers, .. } => {
                hawser_event { epoch: epoch.0, ..of_range(HAWSER_LOST_AFTER_END, numbers, None) }
            }
            Event::NewEpoch(epoch) => hawser_event { epoch: epoch.0, ..of(HAWSER_NEW_EPOCH) },
            &Event::EpochEnded { epoch, next, confirmed, clean, .. } => {
                let count = next - confirmed;
                hawser_event { epoch: epoch.0, seq: next, count, clean, ..of(HAWSER_EPOCH_ENDED) }
            }
            Event::TargetRate(target) => hawser_event {
                rate_bps: target.bits_per_second,
                largest_burst: target.largest_burst,
                survives_a_cut: target.survives_a_cut,
                missed: target.missed,
                ..of(HAWSER_TARGET_RATE)
            },
            Event::Refused => of(HAWSER_STREAM_REFUSED),
            Event::LinkDown => of(HAWSER_LINK_DOWN),
            Event::LinkUp => of(HAWSER_LINK_UP),
            Event::Alarm(alarm) => {
                let text = text.insert(c_string(&alarm.to_string())).as_ptr();
                hawser_event { text, ..of(HAWSER_ALARM) }
            }
            Event::Controller { console, .. } => {
                let name = console.as_deref().map(|it| text.insert(c_string(it)).as_ptr());
                hawser_event { text: name.unwrap_or(ptr::null()), ..of(HAWSER_CONTROLLER) }
            }
            &Event::Skipped(count) => hawser_event { count, ..of(HAWSER_SKIPPED) },
            Event::Closed => of(HAWSER_STREAM_CLOSED),
            _ => return None,
        };
        Some(Self { public, _event: event, _text: text })
    }
}

impl hawser_event {
    fn blank(kind: hawser_event_kind, stream: &Stream) -> Self {
        Self {
            size: size_of::<Self>(),
            kind,
            clean: false,
            peer: name(stream.peer().name()),
            stream: name(stream.name()),
            epoch: 0,
            seq: 0,
            count: 0,
            span: 0,
            data: ptr::null(),
            len: 0,
            age_ns: 0,
            valid_until_ns: 0,
            text: ptr::null(),
            rate_bps: 0,
            survives_a_cut: false,
            missed: 0.0,
            expiry: 0,
            largest_burst: 0,
        }
    }
}

/// Whether the message with this `expiry` may be late by now, also if the host was suspended meanwhile. Ask just
/// before an act that must not be late.
#[unsafe(no_mangle)]
pub extern "C" fn hawser_has_expired(expiry: u64) -> bool {
    hawser::Expiry::from_bits(expiry).has_passed()
}

/// Frees an event, which may be null. Any thread may do so, also after its receiver has been freed.
///
/// Free a message as soon as it has been acted on. The clock is read again here, since only that can
/// prove that the thread was not stopped on the way. If the message's time has passed, its stream
/// reports HAWSER_LATE.
#[unsafe(no_mangle)]
pub unsafe extern "C" fn hawser_event_free(event: *mut hawser_event) {
    // SAFETY: it is not null, so it is the first field of a box that `hawser_recv` gave away.
    free((!event.is_null()).then(|| unsafe { Box::from_raw(event.cast::<Owned>()) }));
}
