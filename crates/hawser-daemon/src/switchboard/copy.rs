//! The copy that a desk gives its host of all that it gets from a crane directly, and the host's side of that.
//!
//! ```text
//! crane:2  name hash:8  run:8  before:8  message
//! ```
//!
//! One stream has them all, since each names its own stream and its place in that one's [`Count`].

use std::sync::Arc;

use hawser::now;
use hawser_proto::{Correction, Count, Messages, NameHash, Time, TimeDelta};

use super::Switchboard;
use super::source::Source;

/// A desk has so long to say that what it has copied was in time. After that it is named as late.
const CHECKED_WITHIN: TimeDelta = TimeDelta::from_secs(5);
/// A desk stays a crane's copier for so long after another has been offered it. It drives until the other does, and its last
/// messages are then still on their way.
const FORMER_FOR: TimeDelta = hawser_control::COMMAND_WITHIN;

#[derive(Clone, Copy, Debug, PartialEq)]
pub(super) struct Head {
    pub crane: u16,
    pub name: NameHash,
    pub place: Count,
}

impl Head {
    pub fn write(self, out: &mut Vec<u8>) {
        out.extend(self.crane.to_be_bytes());
        out.extend(self.name.0);
        out.extend([self.place.run, self.place.before].into_iter().flat_map(u64::to_be_bytes));
    }

    fn read(bytes: &[u8]) -> Option<(Self, &[u8])> {
        let (&crane, rest) = bytes.split_first_chunk()?;
        let (&name, rest) = rest.split_first_chunk()?;
        let (&run, rest) = rest.split_first_chunk()?;
        let (&before, message) = rest.split_first_chunk()?;
        let place = Count { run: u64::from_be_bytes(run), before: u64::from_be_bytes(before) };
        Some((Self { crane: u16::from_be_bytes(crane), name: NameHash(name), place }, message))
    }
}

/// The desks whose copy of one crane the host takes.
#[derive(Default)]
pub(super) struct Copiers {
    present: Option<u16>,
    /// Each with the time until which it counts.
    former: Vec<(u16, Time)>,
    /// How many desks have come to watch. Each needs a keyframe, which only the driver can ask for.
    pub joined: u32,
}

impl Copiers {
    pub fn set(&mut self, desk: Option<u16>) {
        let old = std::mem::replace(&mut self.present, desk);
        self.former.retain(|it| Some(it.0) != old && now() < it.1);
        self.former.extend(old.map(|it| (it, now() + FORMER_FOR)));
    }

    pub fn has(&self, desk: u16) -> bool {
        self.iter().any(|it| it == desk)
    }

    pub fn iter(&self) -> impl Iterator<Item = u16> {
        self.present.into_iter().chain(self.former.iter().filter(|it| now() < it.1).map(|it| it.0))
    }
}

/// One desk's stream of copies, at its host.
#[derive(Default)]
pub(super) struct Copies {
    /// The crane's streams that have had messages from it which may yet prove late.
    fed: Vec<Fed>,
    unchecked_since: Option<Time>,
}

struct Fed {
    of: (u16, NameHash),
    source: Arc<Source>,
    /// The board has lately said so.
    is_allowed: bool,
    /// What the stream had before that is no matter of this copy, and may have been told as checked.
    first_at: Time,
    last_at: Time,
}

impl Copies {
    pub fn pass_on(&mut self, desk: u16, messages: Messages<'_>, board: &Switchboard) {
        let now = now();
        for message in messages.iter() {
            let Some((Head { crane, name, place }, bytes)) = Head::read(message.payload) else {
                continue;
            };
            let known = self.fed.iter().position(|it| it.is_allowed && it.of == (crane, name));
            if let Some(index) = known.or_else(|| self.admit(desk, (crane, name), board)) {
                self.fed[index].last_at = self.fed[index].first_at.max(now);
                self.fed[index].source.pass_copy(place, [message.sent_at, now], bytes);
            }
        }
    }

    fn admit(&mut self, desk: u16, of: (u16, NameHash), board: &Switchboard) -> Option<usize> {
        let source = board.0.lock().copied_by(desk, of)?;
        let old = self.fed.extract_if(.., |it| Arc::ptr_eq(&it.source, &source)).next();
        let first_at = old.map_or_else(now, |it| it.first_at);
        let fed = Fed { of, source, is_allowed: true, first_at, last_at: first_at };
        fed.set_unchecked(desk, self.unchecked_since);
        self.fed.push(fed);
        Some(self.fed.len() - 1)
    }

    pub fn correct(&self, correction: Correction) {
        self.fed.iter().for_each(|it| it.correct(correction));
    }

    pub fn set_unchecked(&mut self, desk: u16, since: Option<Time>) {
        if std::mem::replace(&mut self.unchecked_since, since) != since {
            self.fed.iter().for_each(|it| it.set_unchecked(desk, since));
        }
    }

    /// Call it about every 50 ms. The next message asks the board again.
    pub fn maintain(&mut self, desk: u16) {
        self.fed.iter_mut().for_each(|it| it.is_allowed = false);
        self.leave(desk, now() - CHECKED_WITHIN);
    }

    /// Leaves the streams whose messages are checked, and those whose last came before a time.
    pub fn leave(&mut self, desk: u16, before: Time) {
        let unchecked = |it: &Fed| self.unchecked_since.filter(|&since| since <= it.last_at);
        for fed in self.fed.extract_if(.., |it| unchecked(it).is_none() || it.last_at < before) {
            unchecked(&fed).into_iter().for_each(|it| fed.correct(Correction::of_all(it)));
            fed.set_unchecked(desk, None);
        }
    }
}

impl Fed {
    fn correct(&self, correction: Correction) {
        self.source
            .correct(Correction { since: correction.since.max(self.first_at), ..correction });
    }

    fn set_unchecked(&self, desk: u16, since: Option<Time>) {
        self.source.set_unchecked(Some(desk), since.map(|it| it.max(self.first_at)));
    }
}
