//! Holds one stream to its promises, from what its applications sent and got and nothing else.
//!
//! A sending application need not learn its messages' numbers. Within an epoch the numbers run in
//! step with the sends, so one delivery that carries its index ties them all; whatever comes out
//! before that is held, and judged then.

mod availability;
mod ledger;
mod outage;
mod rivals;
mod sending;
mod stall;
mod verdict;

use std::collections::VecDeque;
use std::ops::Range;

use self::ledger::Ledger;
pub use self::rivals::Peer;
use self::rivals::Rivals;
use self::sending::SentEpochs;
pub use self::verdict::{Example, Offence, Slot, Verdict};
use crate::histogram::slot;
use crate::payload::Payloads;
use crate::scenario::{Change, End, Scenario};
use crate::time::Nanos;

/// How many past epochs, and past runs of undelivered numbers, are remembered. Forgetting changes
/// at most the name of an offence.
const MEMORY: usize = 64;
/// The most events held for an epoch that is not tied yet; the rest count as unplaced losses.
const MOST_HELD: usize = 1 << 16;

/// Something that the receiving application was handed.
#[derive(Clone, Debug, PartialEq, Eq)]
#[expect(missing_docs, reason = "the fields are those of the transport's events")]
pub enum Seen<'a> {
    /// A message. `valid_until` is on the checker's clock.
    Delivered { epoch: u64, seq: u64, payload: &'a [u8], valid_until: Nanos },
    /// Numbered losses.
    Lost { epoch: u64, seqs: Range<u64> },
    /// A message that was delivered may have been late.
    Late { epoch: u64, seq: u64 },
    /// Numbering starts from zero.
    NewEpoch { epoch: u64 },
    /// Everything before `next` has been accounted for, and the rest will not be.
    EpochEnded { epoch: u64, next: u64 },
    /// The sender is not heard.
    LinkDown,
    /// It is heard again.
    LinkUp,
}

/// The checker of one stream. Times count from the scenario's start, and are zero before it.
///
/// Its memory is that of the messages still unaccounted for and those of the last third of a second.
#[derive(Debug)]
pub struct Checker {
    payloads: Payloads,
    ledger: Ledger,
    rivals: Rivals,
    /// The live epoch of each receiving host.
    epochs: Vec<Option<Numbering>>,
    past_epochs: VecDeque<u64>,
    sent_epochs: SentEpochs,
    unreturned: usize,
}

/// The live epoch, as the receiving application has seen it.
#[derive(Debug, Default)]
struct Numbering {
    id: u64,
    next: u64,
    /// The index of number zero.
    base: Option<u64>,
    held: Vec<(Nanos, Held)>,
    undelivered: VecDeque<Range<u64>>,
    /// The receiver was killed, so nobody is left to report the epoch's end.
    orphaned: bool,
    /// The sender has left it, perhaps for a rival receiver, which then settles the messages.
    displaced: bool,
}

/// What came out before its epoch was tied.
#[derive(Debug)]
enum Held {
    Delivered { seq: u64, payload: Vec<u8>, valid_until: Nanos },
    Lost(Range<u64>),
    Late(u64),
}

impl Checker {
    /// The checker of `stream`.
    pub fn new(scenario: &Scenario, stream: usize) -> Self {
        Self {
            payloads: Payloads::new(scenario, stream),
            ledger: Ledger::new(scenario, stream),
            rivals: Rivals::default(),
            epochs: Vec::new(),
            past_epochs: VecDeque::new(),
            sent_epochs: SentEpochs::default(),
            unreturned: 0,
        }
    }

    /// The application is about to send `len` bytes. Returns the index to [fill](Payloads::fill)
    /// them with.
    pub fn sent(&mut self, at: Nanos, len: usize) -> u64 {
        self.unreturned += 1;
        self.ledger.sent(at, len)
    }

    /// The sends since the last such call have returned. Where sending takes time, this keeps a
    /// stall of the application's own from being taken for a breach.
    pub fn send_returned(&mut self, at: Nanos) {
        self.ledger.returned(at, std::mem::take(&mut self.unreturned));
    }

    /// The sending application was told which number message `index` got. A driver reports this for
    /// all messages or for none. It must if they are too short to carry their index.
    pub fn numbered(&mut self, at: Nanos, index: u64, epoch: u64, seq: u64) {
        if !self.sent_epochs.entry(epoch).number(index, seq) {
            let detail = format!("the sender gave message {index} number {seq}");
            self.ledger.charge(at, Offence::Invented, 1, detail);
        }
    }

    /// The sender has used up `count` numbers for messages that it never read.
    pub fn skipped(&mut self, epoch: u64, count: u64) {
        self.sent_epochs.entry(epoch).next += count;
    }

    /// The sending application was told at `at` that `count` of its sends had failed.
    pub fn refused(&mut self, at: Nanos, count: u64) {
        self.ledger.verdict.refused += count;
        // Around a kill they are excused anyway, and must not excuse others as well.
        if self.ledger.outages.kill_after(at).is_none() {
            self.ledger.unplaced += count;
        }
    }

    /// The driver is about to do something to the process that holds one of the stream's ends.
    pub fn incident(&mut self, at: Nanos, end: End, change: Change) {
        self.incident_at(at, Peer::sole(end), change);
    }

    /// The receiving application was handed something.
    pub fn got(&mut self, at: Nanos, seen: Seen<'_>) {
        self.got_at(at, Peer::sole(End::Receiver), seen);
    }

    /// Like [`incident`](Self::incident), where an end may have rival hosts. The driver must also
    /// tell of each host's first start, as a restart.
    pub fn incident_at(&mut self, at: Nanos, peer: Peer, change: Change) {
        match (peer.end, change) {
            (End::Sender, Change::Kill) => self.sender_left(peer),
            (End::Receiver, Change::Kill) => {
                slot(&mut self.epochs, peer.host).iter_mut().for_each(|live| live.orphaned = true);
            }
            _ => {}
        }
        self.rivals.incident(at, peer, change, &mut self.ledger);
    }

    /// Like [`got`](Self::got), where an end may have rival hosts. The driver must also show the
    /// starts and ends of epochs that the sending applications see.
    pub fn got_at(&mut self, at: Nanos, peer: Peer, seen: Seen<'_>) {
        if peer.end == End::Sender {
            self.sender_saw(at, peer, &seen);
        }
        match seen {
            Seen::NewEpoch { epoch } => self.rivals.began(at, peer, epoch, &mut self.ledger),
            Seen::EpochEnded { .. } => self.rivals.ended(at, peer, &mut self.ledger),
            _ => {}
        }
        match seen {
            _ if peer.end == End::Sender => {}
            Seen::NewEpoch { epoch } => self.new_epoch(at, peer.host, epoch),
            Seen::LinkDown | Seen::LinkUp if !self.rivals.is_paired(peer) => {}
            Seen::LinkDown => self.ledger.link_down_until = Some(Nanos::MAX),
            Seen::LinkUp => self.link_up(at),
            Seen::Delivered { epoch, .. }
            | Seen::Lost { epoch, .. }
            | Seen::Late { epoch, .. }
            | Seen::EpochEnded { epoch, .. } => {
                match slot(&mut self.epochs, peer.host).take_if(|live| live.id == epoch) {
                    Some(live) => self.epochs[peer.host] = self.got_in_epoch(at, live, seen),
                    None => {
                        self.ledger.charge(at, Offence::MixedEpochs, 1, format!("{epoch:016x}"))
                    }
                }
            }
        }
    }

    fn sender_saw(&mut self, at: Nanos, sender: Peer, seen: &Seen<'_>) {
        let live = self.rivals.epoch(sender);
        let is_right = match *seen {
            Seen::NewEpoch { epoch } => self.sent_epochs.entry(epoch).next == 0 && live.is_none(),
            Seen::EpochEnded { epoch, next } => {
                self.sender_left(sender);
                live == Some(epoch) && self.sent_epochs.entry(epoch).next == next
            }
            _ => true,
        };
        if !is_right {
            self.ledger.charge(at, Offence::FalseEpochEnd, 1, format!("the sender saw {seen:?}"));
        }
    }

    fn sender_left(&mut self, sender: Peer) {
        if self.rivals.contested() == Some(End::Receiver) {
            let epoch = self.rivals.epoch(sender);
            self.epochs.iter_mut().flatten().for_each(|it| it.displaced |= Some(it.id) == epoch);
        }
    }

    /// Whether every message is accounted for, or excused. Once the scenario has ended, a driver
    /// may stop as soon as this holds.
    pub fn is_settled(&self) -> bool {
        self.ledger.is_settled()
    }

    /// Whether each running receiver has reported every number that a sender gave out in its epoch.
    /// This needs the sending application to be [told](Self::numbered) its numbers.
    pub fn has_seen_every_number(&self) -> bool {
        let mut live = self.epochs.iter().flatten().filter(|live| !live.orphaned);
        live.all(|live| live.next == self.sent_epochs.get(live.id).map_or(0, |sent| sent.next))
    }

    /// The findings so far. The counts of messages are complete only at the [end](Self::finish).
    pub fn verdict(&self) -> &Verdict {
        &self.ledger.verdict
    }

    /// Closes the books: what has not been accounted for by `at` is missing.
    pub fn finish(mut self, at: Nanos) -> Verdict {
        for live in std::mem::take(&mut self.epochs).into_iter().flatten() {
            self.close(at, &live);
        }
        self.ledger.finish(at)
    }

    fn new_epoch(&mut self, at: Nanos, host: usize, id: u64) {
        if let Some(old) = slot(&mut self.epochs, host).take() {
            if !old.orphaned {
                self.ledger.charge(at, Offence::FalseEpochEnd, 1, format!("{:016x}", old.id));
            }
            self.close(at, &old);
        }
        if self.past_epochs.contains(&id) || self.epochs.iter().flatten().any(|it| it.id == id) {
            self.ledger.charge(at, Offence::MixedEpochs, 1, format!("{id:016x} began twice"));
        }
        self.link_up(at);
        self.ledger.verdict.epochs += 1;
        self.epochs[host] = Some(Numbering { id, ..Numbering::default() });
    }

    fn link_up(&mut self, at: Nanos) {
        self.ledger.link_down_until = self.ledger.link_down_until.map(|until| until.min(at));
    }

    fn close(&mut self, at: Nanos, epoch: &Numbering) {
        remember(&mut self.past_epochs, epoch.id);
        if epoch.base.is_none() {
            let outstanding = self.ledger.unsettled();
            self.are_unsettled(at, outstanding.start..outstanding.start.saturating_add(epoch.next));
            self.ledger.unplaced = self.ledger.unplaced.saturating_add(epoch.next);
        }
    }

    /// Returns the epoch, unless it has ended.
    fn got_in_epoch(
        &mut self,
        at: Nanos,
        mut live: Numbering,
        seen: Seen<'_>,
    ) -> Option<Numbering> {
        if live.base.is_none() {
            self.tie(&mut live, &seen);
        }
        match seen {
            Seen::Delivered { seq, payload, valid_until, .. } => {
                if self.advance(at, &mut live, seq..seq.saturating_add(1), true) {
                    match live.base {
                        Some(base) => self.delivered(at, &live, base, seq, payload, valid_until),
                        // It is long enough to carry an index, and yet tied nothing.
                        None if self.payloads.index(payload).is_some() => {
                            self.ledger.charge(at, Offence::WrongBytes, 1, format!("number {seq}"));
                        }
                        None => {
                            let payload = payload.to_vec();
                            self.hold(at, &mut live, Held::Delivered { seq, payload, valid_until });
                        }
                    }
                }
            }
            Seen::Lost { seqs, .. } => {
                if self.advance(at, &mut live, seqs.clone(), false) {
                    let lost = &mut self.ledger.verdict.lost;
                    *lost = lost.saturating_add(seqs.end - seqs.start);
                    match live.base {
                        _ if live.displaced => {}
                        Some(base) => self.lost(at, base, seqs),
                        None => self.hold(at, &mut live, Held::Lost(seqs)),
                    }
                }
            }
            Seen::Late { seq, .. } => match live.base {
                Some(base) => self.ledger.reported_late(base.wrapping_add(seq)),
                None => self.hold(at, &mut live, Held::Late(seq)),
            },
            Seen::EpochEnded { next, .. } => {
                if next != live.next {
                    let detail = format!("it said {next}, and had got to {}", live.next);
                    self.ledger.charge(at, Offence::FalseEpochEnd, 1, detail);
                }
                self.close(at, &live);
                return None;
            }
            Seen::NewEpoch { .. } | Seen::LinkDown | Seen::LinkUp => {}
        }
        Some(live)
    }

    /// Checks that `seqs` come next, and returns whether they are news.
    fn advance(&mut self, at: Nanos, live: &mut Numbering, seqs: Range<u64>, came: bool) -> bool {
        let detail = || format!("numbers {seqs:?}, when {} was next", live.next);
        if seqs.start < live.next || seqs.is_empty() {
            let overtaken = came && live.undelivered.iter().any(|run| run.contains(&seqs.start));
            let offence = if overtaken { Offence::OutOfOrder } else { Offence::Duplicate };
            self.ledger.charge(at, offence, 1, detail());
            return false;
        }
        if let Some(sent) = self.sent_epochs.get(live.id).filter(|sent| seqs.end > sent.next) {
            let detail = format!("numbers {seqs:?}, when the sender had used {}", sent.next);
            self.ledger.charge(at, Offence::Invented, 1, detail);
        }
        let skipped = seqs.start - live.next;
        if skipped > 0 {
            self.ledger.charge(at, Offence::Missing, skipped, detail());
            if let Some(base) = live.base {
                let indices = base.saturating_add(live.next)..base.saturating_add(seqs.start);
                for index in intersection(indices, self.ledger.unsettled()) {
                    self.ledger.spoiled(at, index);
                }
            }
        }
        if skipped > 0 || !came {
            remember(&mut live.undelivered, live.next..if came { seqs.start } else { seqs.end });
        }
        live.next = seqs.end;
        true
    }

    /// Learns the index of the epoch's number zero if it can, and then judges what was held.
    fn tie(&mut self, live: &mut Numbering, seen: &Seen<'_>) {
        let told = self.sent_epochs.get(live.id).and_then(|sent| sent.base);
        let shown = || match *seen {
            Seen::Delivered { seq, payload, .. } => {
                let index = self.payloads.index(payload)?;
                index.checked_sub(seq).filter(|_| index < self.ledger.verdict.sent)
            }
            _ => None,
        };
        live.base = told.or_else(shown);
        let Some(base) = live.base else { return };
        for (at, held) in std::mem::take(&mut live.held) {
            match held {
                Held::Delivered { seq, payload, valid_until } => {
                    self.delivered(at, live, base, seq, &payload, valid_until);
                }
                Held::Lost(seqs) => self.lost(at, base, seqs),
                Held::Late(seq) => self.ledger.reported_late(base.wrapping_add(seq)),
            }
        }
    }

    fn hold(&mut self, at: Nanos, live: &mut Numbering, held: Held) {
        match held {
            _ if live.held.len() < MOST_HELD => live.held.push((at, held)),
            Held::Lost(seqs) => self.ledger.unplaced += seqs.end - seqs.start,
            Held::Delivered { .. } => self.ledger.unplaced += 1,
            Held::Late(_) => {}
        }
    }

    fn delivered(
        &mut self,
        at: Nanos,
        live: &Numbering,
        base: u64,
        seq: u64,
        bytes: &[u8],
        until: Nanos,
    ) {
        let index = base.saturating_add(seq);
        if !live.displaced && !self.are_unsettled(at, index..index.saturating_add(1)) {
            return;
        }
        if self.ledger.len(index) == Some(bytes.len()) && self.payloads.matches(index, bytes) {
            return match live.displaced {
                false => self.ledger.delivered(at, index, live.id, until),
                true => self.ledger.delivered_by_displaced(at, index, until),
            };
        }
        // An intact message from before this epoch's first is another epoch's.
        let stale = |&other: &u64| other < base && self.payloads.matches(other, bytes);
        let stale = self.payloads.index(bytes).filter(stale).is_some();
        let offence = if stale { Offence::MixedEpochs } else { Offence::WrongBytes };
        self.ledger.charge(at, offence, 1, format!("number {seq}, message {index}"));
        if !live.displaced {
            self.ledger.spoiled(at, index);
        }
    }

    fn lost(&mut self, at: Nanos, base: u64, seqs: Range<u64>) {
        let indices = base.saturating_add(seqs.start)..base.saturating_add(seqs.end);
        self.are_unsettled(at, indices.clone());
        intersection(indices, self.ledger.unsettled()).for_each(|i| self.ledger.lost(at, i));
    }

    /// Charges an offence unless all of `indices` were sent and have no fate yet.
    fn are_unsettled(&mut self, at: Nanos, indices: Range<u64>) -> bool {
        let unsettled = self.ledger.unsettled();
        let offence = match () {
            () if indices.start < unsettled.start => Offence::MixedEpochs,
            () if indices.end > unsettled.end => Offence::Invented,
            () => return true,
        };
        let detail = format!("messages {indices:?}, when {unsettled:?} were outstanding");
        self.ledger.charge(at, offence, 1, detail);
        false
    }
}

fn remember<T>(memory: &mut VecDeque<T>, item: T) {
    if memory.len() == MEMORY {
        memory.pop_front();
    }
    memory.push_back(item);
}

fn intersection(a: Range<u64>, b: Range<u64>) -> Range<u64> {
    a.start.max(b.start)..a.end.min(b.end)
}
