//! Checks one stream against the promises, using only what its applications sent and received.
//!
//! | part | checks |
//! | --- | --- |
//! | `numbering` | that each epoch's numbers come once and in order, with the right bytes |
//! | `ledger` | that each message has an outcome in time; it also counts the misses |
//! | `stall` | for how long nothing was delivered although a path worked |
//! | `rivals`, `spare` | which host may have the stream |
//!
//! `outage` follows the faults on the stream's ends, and `availability` those on its paths. They
//! say what is excused.

mod availability;
mod ledger;
mod listing;
mod numbering;
mod on_time;
mod outage;
mod rivals;
mod sending;
mod spare;
mod stall;
mod verdict;

use std::collections::VecDeque;
use std::ops::Range;

use self::ledger::Ledger;
pub use self::listing::{Indices, Listing};
use self::numbering::Numbering;
pub use self::rivals::Peer;
use self::rivals::Rivals;
use self::sending::SentEpochs;
use self::spare::Spare;
pub use self::verdict::{Example, Offence, Slot, Verdict};
use crate::histogram::slot;
use crate::payload::Payloads;
use crate::scenario::{Change, End, Scenario, StreamRef};
use crate::time::Nanos;

/// How many past epochs, and past runs of undelivered numbers, are remembered. Forgetting changes
/// at most the name of an offence.
const MEMORY: usize = 64;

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
/// A driver names the ends as the scenario's faults do, after the main stream. Inside the checker,
/// [`End::Sender`] is the end that sends the stream that is being checked.
///
/// Its memory is that of the messages still unaccounted for and those of the last third of a second.
#[derive(Debug)]
pub struct Checker {
    /// The scenario's name for the end that sends this stream.
    source: End,
    /// The stream's place in [`Verdict::also`], unless it is a main stream.
    also_table: Option<usize>,
    payloads: Payloads,
    ledger: Ledger,
    rivals: Rivals,
    spare: Option<Spare>,
    /// The live epoch of each receiving host.
    epochs: Vec<Option<Numbering>>,
    /// Each with the index of its number zero, if that was known.
    past_epochs: VecDeque<(u64, Option<u64>)>,
    sent_epochs: SentEpochs,
    /// For each sending host, the index after the last that a receiver has reported in one of its epochs.
    reported: Vec<u64>,
    unreturned: usize,
}

impl Checker {
    /// The checker of `stream`.
    pub fn new(scenario: &Scenario, stream: impl Into<StreamRef>) -> Self {
        let stream = stream.into();
        Self {
            source: scenario.stream(stream).source(),
            also_table: scenario.also_table_of(stream),
            payloads: Payloads::new(scenario, stream),
            ledger: Ledger::new(scenario, stream),
            rivals: Rivals::default(),
            spare: None,
            epochs: Vec::new(),
            past_epochs: VecDeque::new(),
            sent_epochs: SentEpochs::default(),
            reported: Vec::new(),
            unreturned: 0,
        }
    }

    /// Makes it keep a [`Listing`]. Its memory then grows with the runs of misses.
    pub fn listed(mut self) -> Self {
        self.ledger.listing = Some(Listing::default());
        self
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
            self.ledger.add_offence(at, Offence::Invented, 1, detail);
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

    /// One end has several consoles, so an epoch may end although its peer can be heard.
    pub fn expect_handovers(&mut self) {
        self.rivals.has_consoles = true;
    }

    /// A fault has made a console's command to take fail, and it is given again. The hand-over is timed from now.
    pub fn take_repeated(&mut self, at: Nanos) {
        self.ledger.take_repeated(at);
    }

    /// The receiving application was handed something.
    pub fn got(&mut self, at: Nanos, seen: Seen<'_>) {
        self.got_at(at, Peer::sole(self.source.other()), seen);
    }

    /// The receiving application was told that these messages may have been late, perhaps after their epoch's
    /// end. Unlike [`Seen::Late`], this excuses none that really was.
    pub fn count_as_missed(&mut self, epoch: u64, seqs: Range<u64>) {
        let live = self.epochs.iter().flatten().map(|live| (live.id, live.base));
        let mut epochs = live.chain(self.past_epochs.iter().copied());
        if let Some((_, Some(base))) = epochs.find(|it| it.0 == epoch) {
            seqs.for_each(|seq| self.ledger.count_as_missed(base.wrapping_add(seq)));
        }
    }

    /// `peer` holds a path to the other end. Only then can the death of a standby begin a new stall.
    pub fn reaches_its_peer(&mut self, peer: Peer) {
        self.rivals.reaches_its_peer(self.as_end_of_stream(peer));
    }

    /// Like [`incident`](Self::incident), where an end may have rival hosts. The driver must also
    /// tell of each host's first start, as a restart.
    pub fn incident_at(&mut self, at: Nanos, peer: Peer, change: Change) {
        let peer = self.as_end_of_stream(peer);
        match (peer.end, change) {
            (End::Sender, Change::Kill) => self.sender_left(peer),
            (End::Receiver, Change::Kill) => {
                slot(&mut self.epochs, peer.host).iter_mut().for_each(|live| live.orphaned = true);
            }
            _ => {}
        }
        self.rivals.incident(at, peer, change, &mut self.ledger);
        if self.spare.is_some_and(|it| it.came_early) {
            self.ledger.outages.doom_no_epoch();
        }
    }

    /// Like [`got`](Self::got), where an end may have rival hosts. The driver must also show the
    /// starts and ends of epochs that the sending applications see.
    pub fn got_at(&mut self, at: Nanos, peer: Peer, seen: Seen<'_>) {
        let peer = self.as_end_of_stream(peer);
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
                let is_it = |it: &Option<Numbering>| it.as_ref().is_some_and(|it| it.id == epoch);
                let host = self.spare.and_then(|_| self.epochs.iter().position(is_it));
                let host = host.unwrap_or(peer.host);
                match slot(&mut self.epochs, host).take_if(|live| live.id == epoch) {
                    Some(live) => self.epochs[host] = self.got_in_epoch(at, live, seen),
                    None => self.ledger.add_offence(
                        at,
                        Offence::MixedEpochs,
                        1,
                        format!("{epoch:016x}"),
                    ),
                }
            }
        }
    }

    fn as_end_of_stream(&self, peer: Peer) -> Peer {
        Peer { end: if peer.end == self.source { End::Sender } else { End::Receiver }, ..peer }
    }

    fn sender_saw(&mut self, at: Nanos, sender: Peer, seen: &Seen<'_>) {
        let live = self.rivals.epoch(sender);
        let is_right = match *seen {
            Seen::NewEpoch { epoch } => {
                self.displace(|id| id != epoch);
                self.sent_epochs.entry(epoch).host = sender.host;
                self.sent_epochs.entry(epoch).next == 0 && live.is_none()
            }
            Seen::EpochEnded { epoch, next } => {
                self.sender_left(sender);
                live == Some(epoch) && self.sent_epochs.entry(epoch).next == next
            }
            _ => true,
        };
        if !is_right {
            self.ledger.add_offence(
                at,
                Offence::FalseEpochEnd,
                1,
                format!("the sender saw {seen:?}"),
            );
        }
    }

    fn sender_left(&mut self, sender: Peer) {
        let epoch = self.rivals.epoch(sender);
        epoch.into_iter().for_each(|id| self.sent_epochs.entry(id).is_left = true);
        self.displace(|id| Some(id) == epoch);
    }

    /// Marks the receivers' epochs that the sender has left, if receivers are competing.
    fn displace(&mut self, has_left: impl Fn(u64) -> bool) {
        if self.rivals.contested() == Some(End::Receiver) {
            self.epochs.iter_mut().flatten().for_each(|live| live.displaced |= has_left(live.id));
        }
    }

    /// Whether every message is accounted for, or excused. Once the scenario has ended, a driver
    /// may stop as soon as this holds.
    pub fn is_settled(&self) -> bool {
        self.ledger.is_settled()
    }

    /// Whether each running receiver has reported every number that a sender gave out in its epoch, and
    /// no earlier epoch has left messages without a number and without an excuse.
    /// This needs the sending application to be [told](Self::numbered) its numbers.
    pub fn has_seen_every_number(&self) -> bool {
        let mut live = self.epochs.iter().flatten().filter(|live| !live.orphaned);
        live.all(|live| live.next == self.sent_epochs.get(live.id).map_or(0, |sent| sent.next))
            && self.ledger.unexcused().is_none()
    }

    /// The findings so far. The counts of messages are complete only at the [end](Self::finish).
    pub fn verdict(&self) -> &Verdict {
        &self.ledger.verdict
    }

    /// Ends the check. What has not been accounted for by `at` is missing. The findings on an
    /// `also` stream are returned in [`Verdict::also`], so a driver merges all verdicts alike.
    pub fn finish(self, at: Nanos) -> Verdict {
        self.finish_with_listing(at).0
    }

    /// The same, with the listing if it was [kept](Self::listed).
    pub fn finish_with_listing(mut self, at: Nanos) -> (Verdict, Option<Listing>) {
        for live in std::mem::take(&mut self.epochs).into_iter().flatten() {
            self.close(at, &live);
        }
        let (verdict, listing) = self.ledger.finish(at);
        let Some(table) = self.also_table else { return (verdict, listing) };
        let mut whole = Verdict::default();
        *slot(&mut whole.also, table) = verdict;
        (whole, listing)
    }

    fn link_up(&mut self, at: Nanos) {
        self.ledger.link_down_until = self.ledger.link_down_until.map(|until| until.min(at));
    }
}

fn remember<T>(memory: &mut VecDeque<T>, item: T) {
    if memory.len() == MEMORY {
        memory.pop_front();
    }
    memory.push_back(item);
}
