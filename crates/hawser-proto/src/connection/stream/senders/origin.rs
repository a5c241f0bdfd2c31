//! The send streams whose messages come from elsewhere.

use hawser_wire::format::control::StreamFrame;
use hawser_wire::format::packet::StreamNumber;
use hawser_wire::format::symbol::Label;
use hawser_wire::{GUARD, Seq, StreamId, Time, TimeDelta, Upstream};

use super::{Sender, Senders};
use crate::event_queue::EventQueue;

pub(super) struct Origin {
    number: u16,
    upstream: Upstream,
    /// That of the connection which brings the messages.
    deadline: Option<TimeDelta>,
    /// The epoch before, if it has ended cleanly. The peer may not have its last number yet.
    finished: Option<StreamNumber>,
}

impl Senders {
    /// See [`Connection::renew`](crate::Connection::renew).
    pub fn renew(&mut self, stream: StreamId, number: u16, events: &mut EventQueue) {
        let Some(index) = self.position(stream) else { return };
        let sender = &mut self.senders[index];
        if sender.closing_until.is_none() {
            let unconfirmed = sender.stats.unconfirmed;
            sender.end_epoch(false, events);
            sender.stats.abandoned += sender.stats.unconfirmed - unconfirmed;
            let finished = sender.set_origin(number, None).and_then(|old| old.finished);
            self.closed.retain(|it| Some(it.number) != finished);
            self.awake.insert(index);
        }
    }

    /// See [`Connection::finish`](crate::Connection::finish).
    pub fn finish(&mut self, now: Time, stream: StreamId, number: u16, events: &mut EventQueue) {
        let Some(index) = self.position(stream) else { return };
        let sender = &mut self.senders[index];
        let Ok((open, _)) = sender.accepting() else { return self.renew(stream, number, events) };
        open.prepare(now);
        let closed = sender.closed(now);
        sender.set_origin(number, sender.number());
        sender.end_epoch(true, events);
        closed.into_iter().for_each(|it| self.remember(it));
        self.awake.insert(index);
    }

    /// See [`Connection::limit_deadline`](crate::Connection::limit_deadline).
    pub fn limit_deadline(&mut self, stream: StreamId, limit: TimeDelta) {
        let origin = self.position(stream).and_then(|it| self.senders[it].origin.as_mut());
        origin.into_iter().for_each(|it| it.deadline = Some(limit));
    }

    /// See [`Connection::pass_over`](crate::Connection::pass_over).
    pub fn pass_over(&mut self, stream: StreamId, count: u64, sent_by: Time) {
        let sender = self.position(stream).map(|it| self.senders[it].accepting());
        let Some(Ok((open, stats))) = sender else { return };
        let first = open.next_seq();
        open.skip(count);
        open.awaited.add(first..open.next_seq(), sent_by + open.parameters.deadline - GUARD);
        stats.sent += count;
    }

    /// See [`Connection::give_up_passed_over`](crate::Connection::give_up_passed_over). Returns whether there were any.
    pub fn give_up_passed_over(&mut self, stream: StreamId, back: u64) -> bool {
        let open = self.position(stream).and_then(|it| self.senders[it].stream_mut());
        open.is_some_and(|it| it.awaited.give_up_before(Seq(it.next_seq().0.saturating_sub(back))))
    }

    /// See [`Connection::send_passed_over`](crate::Connection::send_passed_over).
    pub fn send_passed_over(
        &mut self,
        now: Time,
        stream: StreamId,
        back: u64,
        sent_at: Time,
        message: &[u8],
    ) {
        let Some(index) = self.position(stream) else { return };
        let is_paused = self.is_paused(now, stream);
        let competing = self.competing_bytes(index, message.len());
        let Ok((open, stats)) = self.senders[index].accepting() else { return };
        let seq = open.next_seq().0.checked_sub(back).map(Seq);
        if let Some(seq) = seq.filter(|&it| open.awaited.remove(it)) {
            let is_sent = !is_paused && open.send(now, Label { seq, sent_at }, message, &competing);
            stats.shed += u64::from(!is_sent);
            stats.lost_upstream += u64::from(!is_sent && !is_paused);
            stats.message_bytes += message.len() as u64;
        }
    }

    pub fn least_delay(&self, stream: StreamId) -> Option<TimeDelta> {
        self.senders[self.position(stream)?].stream()?.least_delay()
    }

    pub fn agreed_deadline(&self, stream: StreamId) -> Option<TimeDelta> {
        Some(self.senders[self.position(stream)?].stream()?.parameters.deadline)
    }

    pub fn has_unconfirmed(&self, stream: StreamId) -> bool {
        let open = self.position(stream).and_then(|it| self.senders[it].stream());
        open.is_some_and(|it| it.tally().confirmed() < it.next_seq())
    }

    pub fn next_number(&self, stream: StreamId) -> Option<hawser_wire::Seq> {
        Some(self.senders[self.position(stream)?].stream()?.next_seq())
    }

    /// A send stream's epoch, and the first number of that which the peer has not accounted for.
    pub fn confirmed(&self, stream: StreamId) -> Option<(crate::Epoch, Seq)> {
        let open = self.senders[self.position(stream)?].stream()?;
        Some((open.parameters.epoch, open.tally().confirmed()))
    }

    pub fn is_upstream_down(&self) -> bool {
        self.senders.iter().filter_map(|it| it.origin.as_ref()).any(|it| it.upstream.is_down)
    }

    /// Returns whether the receiver has something to report.
    pub fn set_upstream(&mut self, stream: StreamId, new: Upstream) -> bool {
        let origin = self.position(stream).and_then(|it| self.senders[it].origin.as_mut());
        let old = origin.map(|it| std::mem::replace(&mut it.upstream, new));
        old.is_some_and(|old| (old.is_down, old.corrected_by) != (new.is_down, new.corrected_by))
    }
}

impl Sender {
    /// Returns the one before.
    fn set_origin(&mut self, number: u16, finished: Option<StreamNumber>) -> Option<Box<Origin>> {
        self.origin.replace(Box::new(Origin {
            number,
            upstream: Upstream::default(),
            deadline: None,
            finished,
        }))
    }

    /// The deadline that it asks of its peer.
    pub(super) fn own_deadline(&self) -> TimeDelta {
        self.origin.iter().filter_map(|it| it.deadline).fold(self.config.deadline, Ord::min)
    }

    pub(super) fn origin(&self) -> Option<u16> {
        self.origin.as_ref().map(|it| it.number)
    }

    /// It goes with the Open too, so that an epoch does not begin with a guess about its link. It stands before that,
    /// where a receiver that does guess ignores it. Such a one would never correct its guess otherwise.
    pub(super) fn upstream_frame(&self) -> Option<StreamFrame> {
        let upstream = self.origin.as_ref()?.upstream;
        Some(StreamFrame::Upstream { number: self.number()?, upstream })
    }
}

#[cfg(test)]
mod tests {
    use super::super::State;
    use super::*;
    use crate::SendConfig;

    #[test]
    fn the_upstream_frame_stands_before_its_open() {
        let (mut senders, mut frames, stream) = (Senders::default(), Vec::new(), StreamId(0));
        let (name, priority, redundancy) = ("video".into(), Default::default(), Default::default());
        let deadline = TimeDelta::from_millis(60);
        senders.add(stream, SendConfig { name, deadline, priority, redundancy }).unwrap();
        senders.senders[0].set_origin(7, None);
        senders.senders[0].state = State::Opening(StreamNumber(256));
        senders.write_frames(Time::default(), 0, &mut frames);
        assert!(matches!(frames[..], [StreamFrame::Upstream { .. }, StreamFrame::Open { .. }]));
    }
}
