//! Checks the numbers that a receiver reports in each epoch, and matches them to the messages sent.
//!
//! A message's *index* is its place among all that the application sent. An epoch's *base* is the
//! index of its number zero. A sending application need not learn its numbers, because one delivered
//! message carries its index and so gives the base. Earlier events are held until then.

use std::collections::VecDeque;
use std::ops::Range;

use super::{Checker, Offence, Seen, remember};
use crate::histogram::slot;
use crate::time::Nanos;

/// The most events held for an epoch with no base yet. The rest count as losses of unknown messages.
const MOST_HELD: usize = 1 << 16;

/// The live epoch, as the receiving application has seen it.
#[derive(Debug, Default)]
pub(super) struct Numbering {
    pub(super) id: u64,
    pub(super) next: u64,
    /// The index of number zero.
    pub(super) base: Option<u64>,
    held: Vec<(Nanos, Held)>,
    undelivered: VecDeque<Range<u64>>,
    /// The receiver was killed, so nobody is left to report the epoch's end.
    pub(super) orphaned: bool,
    /// The sender has left it, perhaps for a rival receiver, which then settles the messages.
    pub(super) displaced: bool,
    /// The ledger has already had all that it will get of this epoch.
    is_closed: bool,
}

impl Numbering {
    /// An epoch that has been closed, but whose receiver may still report in it.
    pub(super) fn left_behind(self) -> Self {
        Self { held: Vec::new(), displaced: true, is_closed: true, ..self }
    }
}

/// An event that came before its epoch had a base.
#[derive(Debug)]
enum Held {
    Delivered { seq: u64, payload: Vec<u8>, valid_until: Nanos },
    Lost(Range<u64>),
    Late(u64),
}

impl Checker {
    pub(super) fn new_epoch(&mut self, at: Nanos, host: usize, id: u64) {
        self.follow_spare(at);
        if let Some(old) = slot(&mut self.epochs, host).take() {
            if !old.orphaned {
                self.ledger.add_offence(at, Offence::FalseEpochEnd, 1, format!("{:016x}", old.id));
            }
            self.close(at, &old);
        }
        if self.past_epochs.iter().any(|it| it.0 == id)
            || self.epochs.iter().flatten().any(|it| it.id == id)
        {
            self.ledger.add_offence(at, Offence::MixedEpochs, 1, format!("{id:016x} began twice"));
        }
        self.link_up(at);
        self.ledger.verdict.epochs += 1;
        self.epochs[host] = Some(Numbering { id, ..Numbering::default() });
        // A console that was paused may begin an epoch that it had invited, long after the crane has left it.
        if self.rivals.has_consoles && self.sent_epochs.get(id).is_some_and(|sent| sent.is_left) {
            self.displace(|other| other == id);
        }
    }

    pub(super) fn close(&mut self, at: Nanos, epoch: &Numbering) {
        if epoch.is_closed {
            return;
        }
        remember(&mut self.past_epochs, (epoch.id, epoch.base));
        if epoch.base.is_none() {
            let outstanding = self.ledger.unsettled();
            self.are_unsettled(at, outstanding.start..outstanding.start.saturating_add(epoch.next));
            self.ledger.unplaced = self.ledger.unplaced.saturating_add(epoch.next);
        }
    }

    /// Returns the epoch, unless it has ended.
    pub(super) fn got_in_epoch(
        &mut self,
        at: Nanos,
        mut live: Numbering,
        seen: Seen<'_>,
    ) -> Option<Numbering> {
        if live.base.is_none() {
            self.find_base(&mut live, &seen);
        }
        match seen {
            Seen::Delivered { seq, payload, valid_until, .. } => {
                if self.advance(at, &mut live, seq..seq.saturating_add(1), true) {
                    match live.base {
                        Some(base) => self.delivered(at, &live, base, seq, payload, valid_until),
                        // It is long enough to carry an index, but that index gave no base.
                        None if self.payloads.index(payload).is_some() => {
                            self.ledger.add_offence(
                                at,
                                Offence::WrongBytes,
                                1,
                                format!("number {seq}"),
                            );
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
                        Some(base) => self.lost(at, live.id, base, seqs),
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
                    self.ledger.add_offence(at, Offence::FalseEpochEnd, 1, detail);
                }
                self.close(at, &live);
                return None;
            }
            Seen::NewEpoch { .. } | Seen::LinkDown | Seen::LinkUp => {}
        }
        Some(live)
    }

    /// Checks that `seqs` come next, and returns whether they are new.
    fn advance(&mut self, at: Nanos, live: &mut Numbering, seqs: Range<u64>, came: bool) -> bool {
        let detail = || format!("numbers {seqs:?}, when {} was next", live.next);
        if seqs.start < live.next || seqs.is_empty() {
            let overtaken = came && live.undelivered.iter().any(|run| run.contains(&seqs.start));
            let offence = if overtaken { Offence::OutOfOrder } else { Offence::Duplicate };
            self.ledger.add_offence(at, offence, 1, detail());
            return false;
        }
        if let Some(sent) = self.sent_epochs.get(live.id).filter(|sent| seqs.end > sent.next) {
            let detail = format!("numbers {seqs:?}, when the sender had used {}", sent.next);
            self.ledger.add_offence(at, Offence::Invented, 1, detail);
        }
        let skipped = seqs.start - live.next;
        if skipped > 0 {
            self.ledger.add_offence(at, Offence::Missing, skipped, detail());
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

    /// Finds the epoch's base if it can, and then checks the held events.
    fn find_base(&mut self, live: &mut Numbering, seen: &Seen<'_>) {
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
                Held::Lost(seqs) => self.lost(at, live.id, base, seqs),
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
        self.note_reported(live.id, index.saturating_add(1));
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
        self.ledger.add_offence(at, offence, 1, format!("number {seq}, message {index}"));
        if !live.displaced {
            self.ledger.spoiled(at, index);
        }
    }

    /// Notes that the messages before `end` have been reported in this epoch. Returns that index for the earlier
    /// reports of its sender's messages, and for those of all other senders.
    fn note_reported(&mut self, epoch: u64, end: u64) -> (u64, u64) {
        let host = self.sent_epochs.get(epoch).map_or(0, |sent| sent.host);
        let own = *slot(&mut self.reported, host);
        self.reported[host] = own.max(end);
        let others = self.reported.iter().enumerate().filter(|it| it.0 != host);
        (own, others.map(|(_, &end)| end).max().unwrap_or(0))
    }

    /// Each console sends its own copy of every message. One that was paused may number a copy after another console's
    /// has been reported, and that number must be lost. No console's copy is reported twice, and no second one is delivered.
    fn lost(&mut self, at: Nanos, epoch: u64, base: u64, seqs: Range<u64>) {
        let mut indices = base.saturating_add(seqs.start)..base.saturating_add(seqs.end);
        let (own, others) = self.note_reported(epoch, indices.end);
        let open = self.ledger.unsettled().start;
        if self.rivals.has_consoles && own <= indices.start && indices.end.min(open) <= others {
            indices = indices.start.max(open)..indices.end.max(open);
        }
        self.are_unsettled(at, indices.clone());
        intersection(indices, self.ledger.unsettled()).for_each(|i| self.ledger.lost(at, i));
    }

    /// Adds an offence unless all of `indices` were sent and have no fate yet.
    fn are_unsettled(&mut self, at: Nanos, indices: Range<u64>) -> bool {
        let unsettled = self.ledger.unsettled();
        let offence = match () {
            () if indices.start < unsettled.start => Offence::MixedEpochs,
            () if indices.end > unsettled.end => Offence::Invented,
            () => return true,
        };
        let detail = format!("messages {indices:?}, when {unsettled:?} were outstanding");
        self.ledger.add_offence(at, offence, 1, detail);
        false
    }
}

fn intersection(a: Range<u64>, b: Range<u64>) -> Range<u64> {
    a.start.max(b.start)..a.end.min(b.end)
}
