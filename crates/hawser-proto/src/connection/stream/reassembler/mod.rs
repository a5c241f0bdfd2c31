//! Turns symbols into messages. Every message number is reported exactly once, in ascending order,
//! as delivered in time or as lost.
//!
//! Only two things declare a loss, and the sender has authenticated both: a later message's number,
//! and a control packet's [`HighWaterMark`].

#[cfg(test)]
mod tests;

use std::collections::VecDeque;
use std::ops::Range;

use hawser_codec::{Decoder, Work};

use crate::clock::ClockBound;
use crate::crypto::Keyring;
use crate::protection::StreamParameters;
use crate::wire::FIRST_NUMBER;
use crate::wire::control::HighWaterMark;
use crate::wire::symbol::{FIRST_PIECE, Label, Piece, Sealed};
use crate::{GUARD, MAX_MESSAGE, Seq, Time, TimeDelta};

/// Time reserved for handing a message to the application. A message with less of its deadline left
/// is reported as lost.
pub const HANDOVER_MARGIN: TimeDelta = TimeDelta::from_micros(500);

/// The most high-water marks that are queued; each waits for one deadline. Further marks are
/// dropped, which is safe because a later mark includes them.
const MAX_MARKS: usize = 1024;

/// The work of handing the application one message or one loss. At a gateway that is a datagram,
/// which the peer can keep from being batched by varying the lengths.
const EVENT_WORK: Work = Work(2_000);
/// The work of reading one piece of a symbol, or of skipping a gap.
const PIECE_WORK: Work = Work(40);
/// The work of decrypting a symbol: a fixed part, and a unit for this many bytes.
const OPEN_WORK: Work = Work(150);
const OPEN_BYTES_PER_UNIT: usize = 4;
/// [`Reassembler::step`] returns after this much work without a result.
const WORK_PER_STEP: Work = Work::from_micros(20);

/// The next result for the application.
pub enum Step {
    /// The bytes are in [`Reassembler::payload`].
    Deliver {
        seq: Seq,
        valid_until: Time,
        repaired: bool,
    },
    Lose(Range<Seq>),
    /// The sender closed the epoch, and every number is accounted for.
    Finish,
    /// There is no result yet, but there is more to do.
    Continue,
    Wait,
}

pub struct Reassembler {
    keys: Keyring,
    deadline: TimeDelta,
    /// Number of the next symbol to decrypt.
    head: u64,
    /// Missing symbols before this one are not waited for.
    abandoned: u64,
    /// The next message number to report to the application.
    next: Seq,
    /// Messages from `next` up to this one are lost. They are reported as one range.
    lost_until: Seq,
    /// The symbol before `head`, decrypted.
    opened: Opened,
    /// A fragmented message that is partly reassembled, in `assembly`.
    partial: Option<Partial>,
    assembly: Vec<u8>,
    ready: Option<Ready>,
    /// Position of the last delivered message in `opened.text`; `None` if it is in `assembly`.
    payload: Option<Range<usize>>,
    marks: VecDeque<HighWaterMark>,
    /// The newest mark. Truncated timestamps and message numbers are expanded relative to it.
    latest: HighWaterMark,
    closing: bool,
    gives_up_at: Option<Time>,
    /// Numbers of the symbols from `head` on that FEC recovered, ascending.
    decoded: VecDeque<u64>,
    scratch: Vec<u8>,
    /// The work that has not yet been taken.
    work: Work,
}

struct Opened {
    text: Vec<u8>,
    /// Offset of the next piece in `text`.
    at: usize,
    label: Label,
    repaired: bool,
}

struct Partial {
    seq: Seq,
    /// The value that `head` must have when the next fragment is read.
    head: u64,
    repaired: bool,
}

/// A complete message that is next in order.
#[derive(Clone, Copy)]
struct Ready {
    label: Label,
    repaired: bool,
}

impl Reassembler {
    /// `opened` is a recent time on the sender's clock.
    pub fn new(parameters: &StreamParameters, opened: Time) -> Self {
        let label = Label { seq: Seq(0), sent_at: Time::default() };
        Self {
            keys: parameters.symbol_keys(),
            deadline: parameters.deadline,
            head: FIRST_NUMBER,
            abandoned: 0,
            next: Seq(0),
            lost_until: Seq(0),
            opened: Opened { text: Vec::new(), at: 0, label, repaired: false },
            partial: None,
            assembly: Vec::new(),
            ready: None,
            payload: None,
            marks: VecDeque::new(),
            latest: HighWaterMark { at: opened, symbol: FIRST_NUMBER, seq: Seq(0) },
            closing: false,
            gives_up_at: None,
            decoded: VecDeque::new(),
            scratch: Vec::new(),
            work: Work(0),
        }
    }

    pub fn head(&self) -> u64 {
        self.head
    }

    pub fn next(&self) -> Seq {
        self.next
    }

    /// When the reassembler stops waiting for the missing symbol at `head`.
    pub fn gives_up_at(&self) -> Option<Time> {
        self.gives_up_at
    }

    pub fn payload(&self) -> &[u8] {
        self.payload.clone().map_or(&self.assembly, |range| &self.opened.text[range])
    }

    pub fn mark(&mut self, mark: HighWaterMark, closing: bool) {
        if mark.at >= self.latest.at && mark.seq >= self.latest.seq {
            self.latest = mark;
            self.closing |= closing;
        }
        // Keep a reordered mark too. It may be the only one that dates an outage of a faster path.
        let index = self.marks.partition_point(|earlier| earlier.seq < mark.seq);
        if let Some(same) = self.marks.get_mut(index).filter(|later| later.seq == mark.seq) {
            same.at = same.at.min(mark.at);
        } else if mark.seq > self.lost_until && self.marks.len() < MAX_MARKS {
            self.marks.insert(index, mark);
        }
    }

    /// Stops waiting for missing symbols before this one, whatever their deadlines.
    pub fn abandon_before(&mut self, symbol: u64) {
        self.abandoned = symbol;
    }

    /// Authenticates a decoded symbol, and returns its length without padding.
    pub fn check(&mut self, number: u64, padded: &[u8]) -> Option<usize> {
        let sealed = Sealed::parse(padded, self.latest.at).ok()?;
        sealed.open(&mut self.keys, number, self.latest.seq, &mut self.scratch)?;
        if number >= self.head {
            self.decoded.insert(self.decoded.partition_point(|&earlier| earlier < number), number);
        }
        Some(sealed.unpadded_len())
    }

    /// The deadline of a symbol that the decoder holds.
    pub fn valid_until(
        &self,
        now: Time,
        number: u64,
        decoder: &Decoder,
        clock: &ClockBound,
    ) -> Option<Time> {
        clock.valid_until(now, self.sent_at(decoder.symbol(number)?)?, self.deadline)
    }

    /// When a symbol's messages were sent, by the sender's clock.
    pub fn sent_at(&self, symbol: &[u8]) -> Option<Time> {
        Some(Sealed::parse(symbol, self.latest.at).ok()?.sent_at())
    }

    /// Returns the work done since this was last called.
    pub fn take_work(&mut self) -> Work {
        std::mem::take(&mut self.work)
    }

    pub fn step(&mut self, now: Time, decoder: &Decoder, clock: &ClockBound) -> Step {
        self.gives_up_at = None;
        let work_limit = self.work + WORK_PER_STEP;
        // The first symbols can arrive before the control packet with the first clock sample.
        while clock.is_known() {
            if let Some(Ready { label: Label { seq, sent_at }, repaired }) = self.ready {
                match clock
                    .valid_until(now, sent_at, self.deadline)
                    .filter(|&until| now + HANDOVER_MARGIN <= until)
                {
                    Some(_) if self.next < seq => return self.report_losses(),
                    Some(valid_until) => {
                        self.ready = None;
                        (self.next, self.lost_until) = (Seq(seq.0 + 1), Seq(seq.0 + 1));
                        self.work += EVENT_WORK;
                        return Step::Deliver { seq, valid_until, repaired };
                    }
                    None => (self.ready, self.lost_until) = (None, Seq(seq.0 + 1)),
                }
            }
            if !(self.take_piece()
                || self.open_head(decoder)
                || self.skip_missing(now, decoder, clock))
            {
                break;
            }
            self.work += PIECE_WORK;
            if self.work > work_limit {
                return Step::Continue;
            }
        }
        if self.next < self.lost_until {
            self.report_losses()
        } else if self.closing && self.next >= self.latest.seq {
            Step::Finish
        } else {
            Step::Wait
        }
    }

    fn report_losses(&mut self) -> Step {
        self.work += EVENT_WORK;
        Step::Lose(std::mem::replace(&mut self.next, self.lost_until)..self.lost_until)
    }

    /// Reads the next piece of the decrypted symbol. Returns whether there was one.
    fn take_piece(&mut self) -> bool {
        let Opened { text, at, label: next_label, repaired } = &mut self.opened;
        let Ok(piece) = Piece::parse(&text[*at..]) else { return false };
        let (label, start) = (*next_label, *at + Piece::OVERHEAD);
        *at = start + piece.bytes.len();
        next_label.seq.0 += 1;

        let partial = self.partial.take().filter(|it| it.seq == label.seq && it.head == self.head);
        if label.seq < self.lost_until {
            return true;
        }
        // Symbols are read in order, so any earlier message that is not complete is lost.
        self.lost_until = label.seq;
        let repaired = *repaired || partial.as_ref().is_some_and(|partial| partial.repaired);
        if piece.begins && piece.ends {
            (self.ready, self.payload) = (Some(Ready { label, repaired }), Some(start..*at));
            return true;
        }
        if piece.begins {
            self.assembly.clear();
        } else if partial.is_none() || self.assembly.len() + piece.bytes.len() > MAX_MESSAGE {
            self.lost_until.0 += 1;
            return true;
        }
        self.assembly.extend_from_slice(piece.bytes);
        if piece.ends {
            (self.ready, self.payload) = (Some(Ready { label, repaired }), None);
        } else {
            self.partial = Some(Partial { seq: label.seq, head: self.head + 1, repaired });
        }
        true
    }

    /// Decrypts the symbol at `head`. Returns whether the decoder had it.
    fn open_head(&mut self, decoder: &Decoder) -> bool {
        let Some(symbol) = decoder.symbol(self.head) else { return false };
        let (number, opened) = (self.head, &mut self.opened);
        self.head += 1;
        self.work += OPEN_WORK + Work((symbol.len() / OPEN_BYTES_PER_UNIT) as u64);
        opened.repaired = false;
        while let Some(decoded) = self.decoded.pop_front_if(|decoded| *decoded <= number) {
            opened.repaired = decoded == number;
        }
        let sealed = Sealed::parse(symbol, self.latest.at).ok();
        match sealed
            .and_then(|it| it.open(&mut self.keys, number, self.latest.seq, &mut opened.text))
        {
            Some(label) => (opened.label, opened.at) = (label, FIRST_PIECE),
            None => opened.at = opened.text.len(),
        }
        true
    }

    /// Handles a missing symbol at `head`: waits for it until the next message's deadline is near,
    /// then skips it. Returns whether there was progress.
    fn skip_missing(&mut self, now: Time, decoder: &Decoder, clock: &ClockBound) -> bool {
        if let Some(mark) = self.marks.pop_front_if(|mark| mark.symbol <= self.head) {
            self.lost_until = self.lost_until.max(mark.seq);
            return true;
        }
        if self.head < self.abandoned {
            self.head = decoder.next_known(self.head).unwrap_or(u64::MAX).min(self.abandoned);
            return true;
        }
        let mark = self.marks.front();
        let known = decoder
            .next_known(self.head)
            .filter(|&known| mark.is_none_or(|mark| known < mark.symbol));
        let (resume, until) = match (known, mark) {
            (Some(known), _) => (known, self.valid_until(now, known, decoder, clock)),
            (None, Some(mark)) => (mark.symbol, clock.valid_until(now, mark.at, self.deadline)),
            (None, None) => return false,
        };
        let give_up = until.map_or(now, |until| until - GUARD);
        if now < give_up {
            self.gives_up_at = Some(give_up);
            return false;
        }
        self.head = resume;
        true
    }
}
