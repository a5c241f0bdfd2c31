//! A stream's events, waiting for the application. A message that waits too long becomes a loss, so
//! an application that stops reading comes back to one range of numbers and not to old data.

use std::collections::VecDeque;

use hawser_proto::{ConnectionEvent, Epoch, Event, Seq, Time, TimeDelta};

use crate::runtime::backlog::{Backlog, Record, StreamEvent, only};

/// A message is handed over only with this much time left, for the return to the application.
const RETURN_MARGIN: TimeDelta = TimeDelta::from_micros(50);
/// With this many bytes waiting, the oldest message is given up early. At the usual deadline that
/// takes over 500 Mbit/s.
const CAPACITY: usize = 4 << 20;

/// Events in order: first `backlog`, then `live`.
#[derive(Debug, Default)]
pub(super) struct ReceiveQueue {
    /// What came before the oldest message that can still be delivered.
    backlog: Backlog,
    live: VecDeque<Entry>,
    /// The payloads of the messages in `live`.
    bytes: VecDeque<u8>,
    epoch: u64,
    /// Messages that waited too long.
    pub expired: u64,
}

#[derive(Debug)]
struct Entry {
    epoch: Epoch,
    item: Item,
}

/// What the application gets next.
#[derive(Debug, PartialEq, Eq)]
pub(super) enum Item {
    Message { seq: Seq, valid_until: Time, len: usize },
    Event(StreamEvent),
}

impl ReceiveQueue {
    pub fn push(&mut self, now: Time, event: Event<'_>) {
        let item = match event {
            Event::Delivered { seq, payload, valid_until, .. } => {
                self.bytes.extend(payload);
                Item::Message { seq, valid_until, len: payload.len() }
            }
            Event::Lost(range) => Item::Event(StreamEvent::lost(range)),
            Event::Connection(event) => {
                if let ConnectionEvent::NewEpoch(epoch) = event {
                    self.epoch = epoch.0;
                }
                Item::Event(StreamEvent::Connection(event))
            }
        };
        self.live.push_back(Entry { epoch: Epoch(self.epoch), item });
        self.expire(now);
    }

    /// Takes the oldest event. If it is a message, `payload` is set to its bytes.
    pub fn pop(&mut self, now: Time, payload: &mut Vec<u8>) -> Option<Item> {
        self.expire(now);
        if let Some(record) = self.backlog.pop() {
            return Some(Item::Event(record.event));
        }
        let item = self.live.pop_front()?.item;
        if let Item::Message { len, .. } = item {
            let (front, back) = self.bytes.as_slices();
            let in_front = len.min(front.len());
            payload.clear();
            payload.extend_from_slice(&front[..in_front]);
            payload.extend_from_slice(&back[..len - in_front]);
            self.bytes.drain(..len);
        }
        Some(item)
    }

    /// Moves entries to `backlog` until `live` starts with a message that can be delivered.
    fn expire(&mut self, now: Time) {
        loop {
            let full = self.bytes.len() + self.live.len() * size_of::<Entry>() > CAPACITY;
            let is_done = |entry: &mut Entry| match entry.item {
                Item::Message { valid_until, .. } => full || is_too_late(now, valid_until),
                Item::Event(_) => true,
            };
            let Some(Entry { epoch, item }) = self.live.pop_front_if(is_done) else { return };
            let event = match item {
                Item::Message { seq, len, .. } => {
                    self.bytes.drain(..len);
                    self.expired += 1;
                    StreamEvent::lost(only(seq))
                }
                Item::Event(event) => event,
            };
            self.backlog.push(Record { at: now, epoch, event });
        }
    }
}

/// Whether a message can no longer be returned to the application in time.
pub(super) fn is_too_late(now: Time, valid_until: Time) -> bool {
    now + RETURN_MARGIN > valid_until
}

#[cfg(test)]
mod tests {
    use super::*;

    fn at(millis: u64) -> Time {
        Time::default() + TimeDelta::from_millis(millis)
    }

    fn message(seq: u64, payload: &[u8], valid_until: Time) -> Event<'_> {
        Event::Delivered { seq: Seq(seq), payload, sent_at: at(0), valid_until }
    }

    #[test]
    fn a_reader_who_comes_back_finds_one_loss_and_then_what_is_still_good() {
        let (mut queue, mut payload) = (ReceiveQueue::default(), Vec::new());
        for number in 0..10_000u64 {
            let bytes = number.to_be_bytes().repeat(number as usize % 150);
            queue.push(at(number), message(number, &bytes, at(number + 50)));
            assert!(queue.bytes.len() <= 50 * 1_200);
        }
        let mut pop = |payload: &mut _| queue.pop(at(10_000), payload);
        assert_eq!(pop(&mut payload), Some(Item::Event(StreamEvent::lost(Seq(0)..Seq(9_951)))));
        for number in 9_951..10_000u64 {
            assert!(
                matches!(pop(&mut payload), Some(Item::Message { seq, .. }) if seq.0 == number)
            );
            assert_eq!(payload, number.to_be_bytes().repeat(number as usize % 150));
        }
        assert_eq!(pop(&mut payload), None);
    }

    #[test]
    fn a_long_deadline_cannot_lift_the_bound() {
        let mut queue = ReceiveQueue::default();
        for number in 0..200 {
            queue.push(at(0), message(number, &[7; 60_000], at(1_000_000)));
        }
        let kept = (CAPACITY / 60_000) as u64;
        let lost = StreamEvent::lost(Seq(0)..Seq(200 - kept));
        assert_eq!(queue.pop(at(1), &mut Vec::new()), Some(Item::Event(lost)));
    }
}
