//! The fate of each message that the application sent, and whether it came in time.

use std::collections::VecDeque;
use std::ops::Range;

use super::availability::Availability;
use super::listing::Listing;
use super::on_time::{Counted, OnTime};
use super::outage::{Outages, Resumption};
use super::stall::{Stalls, TAKEOVER};
use super::verdict::{Example, Offence, Verdict};
use crate::histogram::slot;
use crate::scenario::RESUME_MS;
use crate::scenario::{Scenario, StreamRef};
use crate::time::{MILLI, Nanos, SECOND, as_millis, as_seconds, millis};

/// How long after its deadline a loss may be reported while a path works.
const LOSS_GRACE: Nanos = 100 * MILLI;
/// A loss reported this long after its deadline must have been in a blackout.
const BLACKOUT: Nanos = SECOND;
/// How long an entry stays after its deadline, in case a driver tells of a kill a little late.
const KILL_GRACE: Nanos = 250 * MILLI;
/// How long an entry waits to be reported as late; the process may be paused meanwhile.
const LATE_GRACE: Nanos = 30 * SECOND;
/// The most entries; beyond it the oldest count as missing. Half an hour's blackout fits.
const CAPACITY: usize = 1 << 22;

/// An entry for each recent message, by index, and the totals of the older ones.
#[derive(Debug)]
pub(super) struct Ledger {
    pub(super) verdict: Verdict,
    pub(super) listing: Option<Listing>,
    pub(super) outages: Outages,
    /// The latest time at which the receiving application believed that the link was down.
    pub(super) link_down_until: Option<Nanos>,
    /// How many messages were refused or reported lost without the checker knowing which.
    pub(super) unplaced: u64,
    /// A host with a higher generation than the epoch's is waiting for the stream.
    pub(super) outranked: bool,
    stream: usize,
    deadline: Nanos,
    /// Shares, delays and gaps leave out the messages that were sent before this time.
    measured_from: Nanos,
    adapts: bool,
    slot: Nanos,
    availability: Availability,
    stalls: Stalls,
    entries: VecDeque<Entry>,
    /// Those that have no entry any more, and were on time.
    on_time: OnTime,
    /// The index of the first entry.
    first: u64,
    /// The first index with no fate.
    open: u64,
    /// Messages that got no number and have no excuse, with the first one's index and time.
    unnumbered: Option<(u64, u64, Nanos)>,
    last_send: Nanos,
    last_delivery: Nanos,
    /// When the first message after the last delivered one was sent.
    awaited_since: Option<Nanos>,
    healing: Healing,
}

#[derive(Clone, Copy, Debug)]
struct Entry {
    /// The send began at `at` and had returned by `by`. Delays count from the first, and a breach
    /// must be certain even from the second.
    at: Nanos,
    by: Nanos,
    len: u32,
    fate: Fate,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
enum Fate {
    Open,
    OnTime,
    /// In time, but while the stream belonged to another host.
    Outranked,
    /// In time, but reported as late.
    NeedlesslyLate,
    /// Late, and so far not reported as such.
    Late,
    Missed,
}

/// The wait for a delivery after the last fault.
#[derive(Clone, Copy, Debug)]
enum Healing {
    FaultsUntil(Nanos),
    FirstSentAt(Nanos),
    Done,
}

impl Ledger {
    pub(super) fn new(scenario: &Scenario, stream: StreamRef) -> Self {
        Self {
            verdict: Verdict::default(),
            listing: None,
            outages: Outages::new(millis(scenario.expect.resume_ms.unwrap_or(RESUME_MS))),
            link_down_until: None,
            unplaced: 0,
            outranked: false,
            stream: stream.main,
            deadline: scenario.stream(stream).deadline(),
            adapts: scenario.stream(stream).traffic.adapts,
            measured_from: scenario.measured_from(),
            slot: scenario.slot(),
            availability: Availability::new(scenario, stream),
            stalls: Stalls::new(scenario, stream),
            entries: VecDeque::new(),
            on_time: OnTime::default(),
            first: 0,
            open: 0,
            unnumbered: None,
            last_send: 0,
            last_delivery: 0,
            awaited_since: None,
            healing: Healing::FaultsUntil(scenario.healed_at()),
        }
    }

    pub(super) fn sent(&mut self, at: Nanos, len: usize) -> u64 {
        self.retire(at);
        self.entries.push_back(Entry { at, by: at, len: len as u32, fate: Fate::Open });
        self.last_send = at;
        if at >= self.measured_from {
            self.awaited_since.get_or_insert(at);
            self.verdict.adapted_bytes += if self.adapts { len as u64 } else { 0 };
        }
        if matches!(self.healing, Healing::FaultsUntil(healed) if at >= healed) {
            self.healing = Healing::FirstSentAt(at);
        }
        self.verdict.bytes += len as u64;
        self.verdict.sent += 1;
        self.verdict.sent - 1
    }

    /// The last `count` sends had returned by `at`.
    pub(super) fn returned(&mut self, at: Nanos, count: usize) {
        self.entries.iter_mut().rev().take(count).for_each(|entry| entry.by = at.max(entry.at));
    }

    /// The length of a message that still has an entry.
    pub(super) fn len(&self, index: u64) -> Option<usize> {
        self.entry(index).map(|entry| entry.len as usize)
    }

    /// The indices that have no fate yet.
    pub(super) fn unsettled(&self) -> Range<u64> {
        self.open..self.verdict.sent
    }

    /// Message `index`, which is unsettled, was delivered with the right bytes.
    pub(super) fn delivered(&mut self, at: Nanos, index: u64, epoch: u64, valid_until: Nanos) {
        let sent = self.entries[(index - self.first) as usize];
        let (delay, due) = (at.saturating_sub(sent.at), sent.by + self.deadline);
        self.check_valid_until(at, index, due, valid_until);
        match (!self.outranked).then(|| self.outages.delivered(at, sent.at, epoch)).flatten() {
            Some(Resumption::After(wait)) => self.verdict.resume = self.verdict.resume.max(wait),
            Some(Resumption::InDeadEpoch) => {
                self.add_offence(
                    at,
                    Offence::MixedEpochs,
                    1,
                    format!("{epoch:016x} outlived a kill"),
                );
            }
            None => {}
        }
        let fate = match delay <= self.deadline {
            true if self.outranked => Fate::Outranked,
            true => Fate::OnTime,
            false if at > due => Fate::Late,
            false => Fate::Missed,
        };
        self.settle(at, index, fate);

        slot(&mut self.verdict.timeline, (sent.at / self.slot) as usize).delays.record(delay);
        self.end_gap(at);
        if sent.at >= self.measured_from {
            self.verdict.delays.record(delay);
            self.awaited_since = self.entry(index + 1).map(|next| next.at);
        }
        if let Healing::FirstSentAt(first) = self.healing
            && sent.at >= first
        {
            self.verdict.heal = at.saturating_sub(first);
            self.healing = Healing::Done;
        }
    }

    /// A receiver that has lost the stream delivered message `index`, with the right bytes. It does
    /// not count, but it must still be in time.
    pub(super) fn delivered_by_displaced(&mut self, at: Nanos, index: u64, valid_until: Nanos) {
        let due = self.entries[(index - self.first) as usize].by + self.deadline;
        self.check_valid_until(at, index, due, valid_until);
        if at > due {
            self.add_offence(at, Offence::SilentlyLate, 1, format!("message {index}"));
        }
    }

    fn check_valid_until(&mut self, at: Nanos, index: u64, due: Nanos, valid_until: Nanos) {
        if valid_until > due {
            let detail = format!("message {index}, by {} ms", as_millis(valid_until - due));
            self.add_offence(at, Offence::FalseValidUntil, 1, detail);
        }
    }

    pub(super) fn take_repeated(&mut self, at: Nanos) {
        self.verdict.take_repeated_at = Some(at);
        self.outages.restart_wait(at);
        self.stalls.excuse_present(at);
    }

    /// Whether both ends have been running, and have surely heard each other just before `at`.
    pub(super) fn some_path_just_worked(&self, at: Nanos) -> bool {
        self.availability.some_path_worked(at.saturating_sub(TAKEOVER)..at, &self.outages)
    }

    /// Message `index`, which is unsettled, was reported lost.
    pub(super) fn lost(&mut self, at: Nanos, index: u64) {
        let sent = self.entries[(index - self.first) as usize].by;
        self.check_promptness(at, index, sent);
        if at > sent + self.deadline + BLACKOUT
            && self.link_down_until.is_none_or(|until| until < sent)
            && !self.outages.overlap(sent..at)
        {
            let detail = format!("message {index}, sent at {} s", as_seconds(sent));
            self.add_offence(at, Offence::BlackoutUnreported, 1, detail);
        }
        self.settle(at, index, Fate::Missed);
    }

    /// Message `index`, which is unsettled, was the subject of a breach.
    pub(super) fn spoiled(&mut self, at: Nanos, index: u64) {
        self.settle(at, index, Fate::Missed);
    }

    /// The receiver says that message `index` may have been handed over late. It goes by a bound on
    /// the age, so the message may have been in time after all.
    pub(super) fn reported_late(&mut self, index: u64) {
        let entry = index.checked_sub(self.first).and_then(|i| self.entries.get_mut(i as usize));
        if let Some(entry) = entry.filter(|entry| entry.fate == Fate::Late) {
            entry.fate = Fate::Missed;
            self.verdict.late_reported += 1;
        }
        self.count_as_missed(index);
    }

    /// An application cannot trust a message that is reported as late, even if it was in time.
    pub(super) fn count_as_missed(&mut self, index: u64) {
        let entry = index.checked_sub(self.first).and_then(|i| self.entries.get_mut(i as usize));
        if let Some(entry) = entry.filter(|entry| entry.fate == Fate::OnTime) {
            entry.fate = Fate::NeedlesslyLate;
        } else if let Some(counted) = self.on_time.remove(index) {
            self.count_miss(index, counted);
        } else {
            return;
        }
        self.verdict.needlessly_late += 1;
    }

    fn count_miss(&mut self, index: u64, counted: Counted) {
        self.listing.iter_mut().for_each(|listing| listing.missed.insert(index));
        let slot = slot(&mut self.verdict.timeline, counted.slot);
        slot.missed += 1;
        slot.missed_left_out += u64::from(counted.is_left_out);
        self.verdict.missed += u64::from(!counted.is_left_out);
    }

    /// Whether every message has an outcome, or is excused by a kill.
    pub(super) fn is_settled(&self) -> bool {
        self.unsettled().is_empty() || self.outages.kill_after(self.last_send).is_some()
    }

    /// The messages that will never get a number although they should, with the first one's index and time.
    pub(super) fn unexcused(&self) -> Option<(u64, u64, Nanos)> {
        let (count, index, sent) = self.unnumbered.filter(|it| it.0 > self.unplaced)?;
        Some((count - self.unplaced, index, sent))
    }

    pub(super) fn finish(mut self, at: Nanos) -> (Verdict, Option<Listing>) {
        self.pass_over(at, self.verdict.sent);
        while !self.entries.is_empty() {
            self.retire_first(at);
        }
        if let Some((count, index, sent)) = self.unexcused() {
            let detail = format!("from message {index}, sent at {} s", as_seconds(sent));
            self.add_offence(at, Offence::Missing, count, detail);
        }
        self.end_gap(self.last_send);
        // A stream that has sent nothing since had no chance to resume.
        if let Some(back) = self.outages.waiting_since().filter(|&back| back < self.last_send) {
            self.verdict.resume = self.verdict.resume.max(at.saturating_sub(back));
        }
        self.verdict.unresumed = self.outages.is_open().into();
        self.verdict.overdue = self.outages.is_overdue(self.last_send).into();
        if let Healing::FirstSentAt(first) = self.healing {
            self.verdict.heal = at.saturating_sub(first);
        }
        self.verdict.stall = self.stalls.longest();
        let counted = self.verdict.sent - self.verdict.left_out;
        self.verdict.whole_streams = u64::from(counted > 0 && self.verdict.missed <= counted / 100);
        self.verdict.worst_stream = (self.verdict.missed_share(), self.stream);
        (self.verdict, self.listing)
    }

    pub(super) fn add_offence(&mut self, at: Nanos, offence: Offence, times: u64, detail: String) {
        self.verdict.add_offence(Example { at, stream: self.stream, offence, detail }, times);
    }

    fn entry(&self, index: u64) -> Option<&Entry> {
        self.entries.get(index.checked_sub(self.first)? as usize)
    }

    fn settle(&mut self, at: Nanos, index: u64, fate: Fate) {
        self.pass_over(at, index);
        self.entries[(index - self.first) as usize].fate = fate;
        self.open = index + 1;
    }

    /// The messages before `end` that have no fate will never get a number. Only a kill excuses
    /// that, and only if the loss was not already overdue.
    fn pass_over(&mut self, at: Nanos, end: u64) {
        for index in self.open..end {
            let entry = &mut self.entries[(index - self.first) as usize];
            entry.fate = Fate::Missed;
            let sent = *entry;
            match self.outages.kill_after(sent.at) {
                Some(kill) => self.check_promptness(kill.min(at), index, sent.by),
                None => self.unnumbered.get_or_insert((0, index, sent.at)).0 += 1,
            }
        }
        self.open = self.open.max(end);
    }

    /// Nothing had been said of message `index` until `at`. That is too long if a path worked just
    /// after the send, or has been working for as long by now.
    fn check_promptness(&mut self, at: Nanos, index: u64, sent: Nanos) {
        let allowed = self.deadline + LOSS_GRACE;
        let worked =
            |from: Nanos| self.availability.some_path_worked(from..from + allowed, &self.outages);
        if at > sent + allowed && (worked(sent) || worked(at - allowed)) {
            let detail = format!("message {index}, {} ms after its send", as_millis(at - sent));
            self.add_offence(at, Offence::LossOverdue, 1, detail);
        }
    }

    fn end_gap(&mut self, at: Nanos) {
        if let Some(since) = self.awaited_since {
            let gap = at.saturating_sub(since.max(self.last_delivery));
            self.verdict.longest_gap = self.verdict.longest_gap.max(gap);
        }
        self.last_delivery = at;
    }

    /// Adds up the entries that nothing can change any more.
    fn retire(&mut self, now: Nanos) {
        while let Some(entry) = self.entries.front() {
            let age = now.saturating_sub(entry.at + self.deadline);
            let done = match entry.fate {
                Fate::Open => false,
                Fate::Late => age > LATE_GRACE,
                _ => age > KILL_GRACE,
            };
            if !done && self.entries.len() < CAPACITY {
                break;
            }
            self.pass_over(now, self.first + 1);
            self.retire_first(now);
        }
    }

    fn retire_first(&mut self, now: Nanos) {
        let Some(Entry { at, len, fate, .. }) = self.entries.pop_front() else { return };
        if fate == Fate::Late {
            let detail = format!("message {}, sent at {} s", self.first, as_seconds(at));
            self.add_offence(now, Offence::SilentlyLate, 1, detail);
        }
        self.first += 1;
        let restored = self.outages.restored_by(at + self.deadline).unwrap_or(0);
        match fate {
            _ if at < restored => {}
            Fate::OnTime | Fate::NeedlesslyLate => self.stalls.delivered(at),
            _ => self.stalls.missed(at, len as usize, restored, &self.availability.paths),
        }
        let is_in_outage = self.outages.leaves_out(at..at + self.deadline);
        if let Some(listing) = self.listing.as_mut().filter(|_| is_in_outage) {
            listing.left_out.insert(self.first - 1);
        }
        let is_left_out = at < self.measured_from || is_in_outage;
        let counted = Counted { slot: (at / self.slot) as usize, is_left_out };
        let slot = slot(&mut self.verdict.timeline, counted.slot);
        slot.sent += 1;
        slot.left_out += u64::from(is_left_out);
        self.verdict.left_out += u64::from(is_left_out);
        match fate {
            Fate::OnTime | Fate::Outranked => self.on_time.push(self.first - 1, counted),
            _ => self.count_miss(self.first - 1, counted),
        }
        self.outages.forget(at.saturating_sub(self.availability.memory()));
    }
}
