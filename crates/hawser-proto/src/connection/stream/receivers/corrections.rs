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

impl Receivers {
    /// Passes on the corrections of the clock bound, and ends the waits for its check.
    pub fn follow_clock(&mut self, now: Time, clock: &mut ClockBound, events: &mut EventQueue) {
        let has_paused = clock.take_proved_pause();
        while let Some(correction) = clock.take_correction() {
            self.receivers
                .iter_mut()
                .for_each(|it| it.correct_after(has_paused, correction, events));
        }
        self.follow_upstream(now, events);
        self.unchecked = clock.unchecked();
        for receiver in self.receivers.iter_mut().filter(|it| it.account.is_held()) {
            receiver.held_at = Some(now);
        }
        while let Some(index) = self.receivers.iter().position(|it| {
            it.checking.is_some_and(|(_, until)| until <= now || self.is_checked(it))
        }) {
            self.end_cleanly(index, events);
            self.remove_closed();
        }
        self.follow_ended(now);
    }

    /// The sender may well stay. What the application reads later can then be checked too, until the next epoch.
    fn end_cleanly(&mut self, index: usize, events: &mut EventQueue) {
        self.end_epoch(index, events);
        let receiver = &mut self.receivers[index];
        receiver.is_followed = receiver.stream.is_none() && !receiver.has_origin;
    }

    /// Moves the checks of those epochs on, until all their messages have expired or the sender has fallen silent.
    fn follow_ended(&mut self, now: Time) {
        let checked_until = self.unchecked.iter().flatten().map(|it| it.since).fold(now, Time::min);
        for receiver in self.receivers.iter_mut().filter(|it| it.is_followed) {
            let check = self.ended_checks.iter_mut().find(|it| it.0 == receiver.account.epoch());
            let rest = check.and_then(|it| it.1.as_mut());
            receiver.is_followed = receiver.spared.take().is_none() && rest.is_some();
            if let Some((since, until)) = rest.filter(|_| receiver.is_followed) {
                *since = checked_until.max(*since);
                receiver.is_followed = since < until;
            }
        }
    }

    /// See [`Connection::checked`](crate::Connection::checked).
    pub fn checked(&self, now: Time, epoch: Epoch) -> Option<Checked> {
        let goes_on = |it: &&Receiver| {
            it.account.epoch() == epoch && (it.stream.is_some() || it.checking.is_some())
        };
        let (since, spared, next) = match self.receivers.iter().find(goes_on) {
            Some(it) => {
                let next = it.stream.as_ref().map(|it| it.next());
                (self.unchecked_since(it.stats.stream), it.spared, next)
            }
            None => (None, self.ended_checks.iter().find(|it| it.0 == epoch)?.1, None),
        };
        let is_followed =
            self.receivers.iter().any(|it| it.is_followed && it.account.epoch() == epoch);
        Some(Checked {
            epoch,
            until: since.into_iter().chain(spared.map(|it| it.0)).fold(now, Time::min),
            next: next.unwrap_or(Seq(u64::MAX)),
            abandoned_until: spared.filter(|_| !is_followed).map(|it| it.1).unwrap_or_default(),
        })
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
            return self.end_cleanly(index, events);
        }
        let receiver = &mut self.receivers[index];
        let until = now + answer_time(receiver.deadline, Some(session));
        receiver.checking = receiver.number().map(|number| (number, until));
        self.report_end(index, events);
    }

    pub(super) fn is_checking(&self, number: StreamNumber) -> bool {
        self.receivers.iter().any(|it| it.checking.is_some_and(|(ended, _)| ended == number))
    }

    /// The check also waits for a reader that is a little behind, whose last messages would otherwise be named as late.
    /// But the messages of the next epoch do not wait for that.
    fn is_checked(&self, receiver: &Receiver) -> bool {
        let read_at = receiver.held_at.filter(|_| receiver.successor.is_none());
        let last = receiver.delivered_at.max(read_at);
        self.unchecked.iter().flatten().all(|it| Some(it.since) > last)
    }
}

impl Receiver {
    pub(super) fn correct(&mut self, correction: Correction, events: &mut EventQueue) {
        self.correct_after(false, correction, events);
    }

    /// The same, given whether this end is proved to have paused.
    fn correct_after(&mut self, has_paused: bool, correction: Correction, events: &mut EventQueue) {
        // A message may wait in the driver for its whole deadline. But a sender that merely falls silent after
        // the last delivery was confirmed must not cost those.
        let since = correction.since;
        let Some(last) = self.delivered_at.filter(|&it| it + self.deadline >= since) else {
            return;
        };
        if last >= since || has_paused || !correction.is_unbounded() {
            let until = correction.until.min(last) + self.deadline;
            events.correct(self.stats.stream, Correction { until, ..correction });
        } else if self.stream.is_some() || self.checking.is_some() || self.is_followed {
            self.spared =
                Some((self.spared.map_or(since, |it| it.0.min(since)), last + self.deadline));
        }
    }

    /// The sender is heard again. The check can go on only if what was read in its silence is named. A driver that
    /// passes messages on lets none wait.
    pub(super) fn name_spared(&mut self, now: Time, events: &mut EventQueue) {
        if let Some((since, until)) = self.spared.take().filter(|_| self.account.onward.is_none()) {
            events.correct(
                self.stats.stream,
                Correction { until: until.min(now), ..Correction::of_all(since) },
            );
        }
    }
}
