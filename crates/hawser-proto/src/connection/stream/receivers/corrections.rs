//! Telling the streams what the clock's second check has found.
//!
//! That check takes a round trip. So after a clean end of an epoch the Stop frame waits for it, which keeps the sender
//! from leaving or beginning the next. Any other end cannot wait, and its last messages are named as late.

use hawser_wire::format::packet::StreamNumber;
use hawser_wire::{Seq, Time};

use super::{Receiver, Receivers};
use crate::clock::ClockBound;
use crate::connection::session::Session;
use crate::connection::stream::closing::answer_time;
use crate::event_queue::EventQueue;
use crate::{Checked, Correction, Epoch};

/// Why a correction is made.
#[derive(Clone, Copy, PartialEq)]
pub(super) enum Occasion {
    ProvedPause,
    /// The check goes on after this time.
    At(Time),
    /// The epoch cannot wait for the check.
    End,
}

impl Receivers {
    /// Passes on the corrections of the clock bound, and ends the waits for its check.
    pub fn follow_clock(&mut self, now: Time, clock: &mut ClockBound, events: &mut EventQueue) {
        let occasion =
            if clock.take_proved_pause() { Occasion::ProvedPause } else { Occasion::At(now) };
        while let Some(correction) = clock.take_correction() {
            self.receivers.iter_mut().for_each(|it| it.correct(correction, occasion, events));
        }
        self.follow_upstream(now, events);
        self.unchecked = clock.unchecked();
        while let Some(index) = self.receivers.iter().position(|it| {
            it.checking.is_some_and(|(_, until)| until <= now || self.is_checked(it))
        }) {
            self.end_epoch(index, events);
            self.remove_closed();
        }
    }

    /// See [`Connection::checked`](crate::Connection::checked).
    pub fn checked(&self, now: Time, epoch: Epoch) -> Option<Checked> {
        let goes_on = |it: &&Receiver| {
            it.account.epoch() == epoch && (it.stream.is_some() || it.checking.is_some())
        };
        let (since, next) = match self.receivers.iter().find(goes_on) {
            Some(it) => (
                self.unchecked_since(it.stats.stream).into_iter().chain(it.spared_since).min(),
                it.stream.as_ref().map(|it| it.next()),
            ),
            None => (self.ended_checks.iter().find(|it| it.0 == epoch)?.1, None),
        };
        let until = since.map_or(now, |it| it.min(now));
        Some(Checked { epoch, until, next: next.unwrap_or(Seq(u64::MAX)) })
    }

    /// Ends an epoch whose numbers are all accounted for.
    pub(super) fn finish_epoch(
        &mut self,
        now: Time,
        index: usize,
        session: &Session,
        events: &mut EventQueue,
    ) {
        if self.is_checked(&self.receivers[index]) {
            return self.end_epoch(index, events);
        }
        let receiver = &mut self.receivers[index];
        let until = now + answer_time(receiver.deadline, Some(session));
        receiver.checking = receiver.number().map(|number| (number, until));
        self.report_end(index, events);
    }

    pub(super) fn is_checking(&self, number: StreamNumber) -> bool {
        self.receivers.iter().any(|it| it.checking.is_some_and(|(ended, _)| ended == number))
    }

    fn is_checked(&self, receiver: &Receiver) -> bool {
        self.unchecked.iter().flatten().all(|it| Some(it.since) > receiver.delivered_at)
    }
}

impl Receiver {
    /// A message may wait in the driver for its whole deadline, so a correction reaches that much further.
    pub(super) fn correct(
        &mut self,
        correction: Correction,
        occasion: Occasion,
        events: &mut EventQueue,
    ) {
        let since = correction.since;
        let Some(last) = self.delivered_at.filter(|&it| it + self.deadline >= since) else {
            return;
        };
        let until = match occasion {
            _ if last >= since
                || !correction.is_unbounded()
                || occasion == Occasion::ProvedPause =>
            {
                correction.until.min(last) + self.deadline
            }
            // The sender has merely fallen silent after the last delivery was confirmed. That must not cost the
            // messages that still wait. A driver that passes them on lets none wait.
            Occasion::At(now) if self.stream.is_some() && self.account.onward.is_none() => now,
            _ => {
                return self.spared_since =
                    Some(self.spared_since.map_or(since, |it| it.min(since)));
            }
        };
        events.correct(self.stats.stream, Correction { until, ..correction });
    }
}
