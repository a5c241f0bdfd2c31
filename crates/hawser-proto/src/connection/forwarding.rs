//! The calls with which an application passes one connection's messages on to another, and keeps their promises.
//!
//! A message keeps its deadline by its `sent_at`, and a loss its number by [`skip`](Connection::skip). These calls
//! add the rest: whose messages an epoch has, those that come out of turn, the time that each hop needs,
//! and what the first connection finds out later.

use hawser_wire::{Counted, MAX_MESSAGE, StreamId, Time, TimeDelta, Upstream};

use super::{BUSY_AFTER_CHANGE, Connection};
use crate::{Checked, Epoch};

impl Connection {
    /// Ends a send stream's epoch at once, with no word on its last messages. Its later epochs have this
    /// [origin](crate::Epoch::origin), and the peer delivers nothing of this one once it has accepted the next.
    pub fn renew(&mut self, now: Time, stream: StreamId, origin: u16) {
        self.senders.renew(stream, origin, &mut self.events);
        self.tell_soon(now);
    }

    /// Does as [`renew`](Self::renew) does, but cleanly: the next epoch waits until the peer has the last number of this
    /// one, or until a `renew`. Nothing more is sent or repaired, so first let the last messages arrive.
    pub fn finish(&mut self, now: Time, stream: StreamId, origin: u16) {
        self.senders.finish(now, stream, origin, &mut self.events);
        self.tell_soon(now);
    }

    /// Call it right after [`renew`](Self::renew) or [`finish`](Self::finish). The epochs of that origin then agree on
    /// no longer a deadline than this.
    pub fn limit_deadline(&mut self, stream: StreamId, limit: TimeDelta) {
        self.senders.limit_deadline(stream, limit);
    }

    /// Keeps the next `count` numbers of a [renewed](Self::renew) stream for messages that have not come yet, and were
    /// sent by the given time. Those that do not come by their deadline are losses.
    pub fn pass_over(&mut self, now: Time, stream: StreamId, count: u64, sent_by: Time) {
        self.note_message(now, stream);
        self.senders.pass_over(stream, count, sent_by.min(now));
    }

    /// Makes losses of the kept numbers that are more than `back` before the next one.
    pub fn give_up_passed_over(&mut self, now: Time, stream: StreamId, back: u64) {
        if self.senders.give_up_passed_over(stream, back) {
            self.note_message(now, stream);
        }
    }

    /// Sends the message whose number is `back` before the next one, if that number is still kept.
    pub fn send_passed_over(
        &mut self,
        now: Time,
        stream: StreamId,
        back: u64,
        sent_at: Time,
        message: &[u8],
    ) {
        if message.len() <= MAX_MESSAGE {
            self.note_message(now, stream);
            self.senders.send_passed_over(now, stream, back, sent_at.min(now), message);
        }
    }

    /// How long a send stream's messages take on its quickest path.
    pub fn send_delay(&self, stream: StreamId) -> Option<TimeDelta> {
        self.senders.least_delay(stream)
    }

    /// Tells a receive stream's sender how much of the deadline its messages need after they have arrived here.
    pub fn set_onward(&mut self, stream: StreamId, time: TimeDelta) {
        self.receivers.set_onward(stream, time);
    }

    /// The deadline of a send stream's epoch, which is the shorter of the two ends'.
    pub fn send_deadline(&self, stream: StreamId) -> Option<TimeDelta> {
        self.senders.agreed_deadline(stream)
    }

    /// The same for a receive stream.
    pub fn receive_deadline(&self, stream: StreamId) -> Option<TimeDelta> {
        self.receivers.agreed_deadline(stream)
    }

    /// Whether the peer has yet to account for some message of a send stream's epoch.
    pub fn has_unconfirmed(&self, stream: StreamId) -> bool {
        self.senders.has_unconfirmed(stream)
    }

    /// Whether a session has ended or been released since the last call. A stream with no epoch has no event for that.
    pub fn poll_session_end(&mut self) -> bool {
        std::mem::take(&mut self.senders.has_session_ended)
    }

    /// Sets what the receiver of a [renewed](Self::renew) stream is told. It reports that as its own `LinkDown` and
    /// `Corrected`, and names what is still unchecked when the epoch ends.
    pub fn set_upstream(&mut self, now: Time, stream: StreamId, upstream: Upstream) {
        if self.senders.set_upstream(stream, upstream) {
            self.note_message(now, stream);
            self.tell_soon(now);
        }
    }

    /// Tells the receiver where a send stream's present epoch stands in its count. It goes with the next control packets.
    pub fn set_count(&mut self, now: Time, stream: StreamId, counted: Counted) {
        self.senders.set_count(now, stream, counted);
    }

    /// What the peer has newly told of that, if this is the latest epoch of a receive stream.
    pub fn poll_count(&mut self, epoch: Epoch) -> Option<Counted> {
        self.receivers.poll_count(epoch)
    }

    /// A receive stream's deliveries from this time on may yet be corrected. There is none if a claim about the clocks
    /// replaces that check. It holds once all events have been polled.
    pub fn unchecked_since(&self, now: Time, stream: StreamId) -> Option<Time> {
        let has_clock = self.session.as_ref().is_some_and(|it| it.clock.is_known());
        self.receivers.unchecked_since(stream).or((!has_clock).then_some(now))
    }

    /// How far an epoch is checked, also a short while after its end. It holds once all its events have been polled.
    pub fn checked(&self, now: Time, epoch: Epoch) -> Option<Checked> {
        self.receivers.checked(now, epoch)
    }

    /// No message of a receive stream's epoch before `next` will yet be named as late. Once this has been called, the
    /// sender counts the later ones neither as received nor as passed on.
    pub fn set_checked(&mut self, epoch: Epoch, next: hawser_wire::Seq) {
        self.receivers.set_checked(epoch, next);
    }

    /// Whether a receive stream's latest epoch has an [origin](crate::Epoch::origin), and not random bits in its place.
    pub fn has_origin(&self, stream: StreamId) -> bool {
        self.receivers.has_origin(stream)
    }

    pub(super) fn tell_soon(&mut self, now: Time) {
        // Somebody waits for it, so it must not be paced.
        self.session.iter_mut().for_each(|it| it.used_at = it.used_at.max(now));
        self.keep_busy(now, BUSY_AFTER_CHANGE);
        self.activity.tick_now(now);
    }
}
