//! What was sent and what came out. It knows nothing of the protocol's own counters.

use std::collections::HashMap;
use std::ops::Range;

use hawser_proto::{ConnectionEvent, Epoch, Event, Seq};

use super::net::{Clock, Nanos};

/// One stream's record.
#[derive(Default)]
pub struct Ledger {
    pub messages: Vec<Message>,
    /// For each epoch, where its numbers are in `messages`.
    numbered: HashMap<Epoch, Vec<usize>>,
}

pub struct Message {
    pub at: Nanos,
    len: usize,
    seed: u64,
    /// The end that delivered it.
    pub delivered_by: Option<usize>,
}

/// How far one end has got.
#[derive(Clone, Copy)]
pub struct Place {
    pub epoch: Epoch,
    next: usize,
}

impl Message {
    pub fn new(at: Nanos, len: usize, seed: u64) -> Self {
        Self { at, len, seed, delivered_by: None }
    }

    pub fn bytes(&self) -> Vec<u8> {
        let mut bytes = vec![0; self.len];
        fastrand::Rng::with_seed(self.seed).fill(&mut bytes);
        bytes
    }
}

impl Place {
    /// Follows an end from epoch to epoch.
    pub fn follow(place: &mut Option<Self>, notice: ConnectionEvent) {
        match notice {
            ConnectionEvent::NewEpoch(epoch) => {
                assert!(place.replace(Self { epoch, next: 0 }).is_none(), "two epochs at once");
            }
            ConnectionEvent::EpochEnded { epoch, next, .. } => {
                let ended = place.take().expect("an epoch to end");
                assert_eq!((epoch, next), (ended.epoch, Seq(ended.next as u64)));
            }
            _ => {}
        }
    }
}

impl Ledger {
    /// A message that was refused has no number, and counts as missed.
    pub fn sent(&mut self, message: Message, seq: Option<Seq>, place: &mut Option<Place>) {
        if let Some(seq) = seq {
            let place = place.as_mut().expect("numbers are given only within an epoch");
            assert_eq!(seq, Seq(place.next as u64));
            place.next += 1;
            self.numbered.entry(place.epoch).or_default().push(self.messages.len());
        }
        self.messages.push(message);
    }

    /// Panics at any breach of a safety promise.
    pub fn got(&mut self, now: Nanos, event: &Event<'_>, witness: Witness<'_>) {
        let Witness { end, place, clock, deadline } = witness;
        if let Event::Connection(notice) = event {
            return Place::follow(place, *notice);
        }
        let place = place.as_mut().expect("numbers are told only within an epoch");
        let numbered = &self.numbered[&place.epoch];
        if let Event::Lost(lost) = event {
            assert_eq!(lost.start.0, place.next as u64, "a gap or a repeat");
            assert!(lost.start < lost.end && lost.end.0 <= numbered.len() as u64, "a false loss");
            place.next = lost.end.0 as usize;
        } else if let Event::Delivered { seq, payload, valid_until } = *event {
            assert_eq!(seq.0, place.next as u64, "a gap or a repeat");
            let message = &mut self.messages[numbered[place.next]];
            assert!(payload == message.bytes(), "wrong data");
            let (due, promised) = (message.at + deadline, clock.when(valid_until));
            assert!(now <= promised, "handed over after its valid_until");
            assert!(promised <= due, "valid_until is {} ns past the deadline", promised - due);
            assert!(message.delivered_by.replace(end).is_none(), "delivered twice");
            place.next += 1;
        }
    }

    /// Whether a receiver has told of every number in its epoch.
    pub fn is_settled(&self, place: Place) -> bool {
        self.numbered.get(&place.epoch).map_or(0, Vec::len) == place.next
    }

    pub fn sent_during(&self, during: Range<Nanos>) -> impl Iterator<Item = &Message> {
        self.messages.iter().filter(move |message| during.contains(&message.at))
    }
}

/// The receiver that an event came out of.
pub struct Witness<'a> {
    pub end: usize,
    pub place: &'a mut Option<Place>,
    pub clock: Clock,
    pub deadline: Nanos,
}
