//! Where a receive stream's reader settles its messages.

use std::collections::{HashMap, VecDeque};
use std::sync::Arc;
use std::sync::atomic::AtomicU64;
use std::sync::atomic::Ordering::Relaxed;

use hawser_proto::{Epoch, Seq, Time};
use parking_lot::Mutex;

use crate::now;
use crate::ring::{ENDED_RING_LASTS, Miss};
use crate::runtime::Outcomes;
use crate::stats::Failures;

#[derive(Debug)]
#[allow(clippy::large_enum_variant, reason = "a stream has one, and the worker reads it in place")]
pub(super) enum Account {
    /// The worker reads it here.
    Linked(Outcomes, Failures, Arc<Uncounted>),
    /// The service keeps it. These are the misses that have not been written into the ring yet.
    Attached(VecDeque<Miss>),
}

/// The misses that no counter has yet. A stream shares them with its successors, since it can be read after its end.
#[derive(Debug, Default)]
pub(super) struct Uncounted {
    lost: AtomicU64,
    late: AtomicU64,
    /// When the last stream let go of it.
    left_at: AtomicU64,
}

/// Those of a linked endpoint, by the names of peer and stream.
#[derive(Default)]
pub(super) struct Accounts(Mutex<HashMap<[String; 2], Arc<Uncounted>>>);

impl Accounts {
    pub fn open(&self, peer: &str, stream: &str) -> Account {
        let mut all = self.0.lock();
        if all.len() == all.capacity() {
            let now = now();
            all.retain(|_, it| {
                Arc::strong_count(it) > 1
                    || now - Time::from_nanos(it.left_at.load(Relaxed)) < ENDED_RING_LASTS
            });
        }
        let uncounted = all.entry([peer.into(), stream.into()]).or_default().clone();
        Account::Linked(Outcomes::default(), Failures::default(), uncounted)
    }
}

impl Default for Account {
    fn default() -> Self {
        Self::Linked(Outcomes::default(), Failures::default(), Arc::default())
    }
}

/// Nobody can read what still waits.
impl Drop for Account {
    fn drop(&mut self) {
        if let Self::Linked(outcomes, _, uncounted) = self {
            uncounted.lost.fetch_add(outcomes.held(), Relaxed);
            uncounted.left_at.store(now().as_nanos(), Relaxed);
        }
    }
}

impl Account {
    pub fn outcomes(&mut self) -> Option<&mut Outcomes> {
        if let Self::Linked(outcomes, ..) = self { Some(outcomes) } else { None }
    }

    pub fn failures(&mut self) -> Failures {
        let Self::Linked(_, failures, uncounted) = self else { return Failures::default() };
        failures.lost += uncounted.lost.swap(0, Relaxed);
        failures.late += uncounted.late.swap(0, Relaxed);
        *failures
    }

    /// The message waits no longer. It counts as taken, unless it is also [missed](Self::miss).
    pub fn settle(&mut self, epoch: Epoch, seq: Seq) {
        self.outcomes().map(|it| it.settle(epoch, seq));
    }

    pub fn miss(&mut self, miss: Miss) {
        match self {
            Self::Linked(outcomes, _, uncounted) => {
                let count = miss.late.unwrap_or(miss.numbers.end.0 - miss.numbers.start.0);
                let sum = if miss.late.is_some() { &uncounted.late } else { &uncounted.lost };
                sum.fetch_add(count, Relaxed);
                outcomes.miss(miss.epoch, count);
            }
            Self::Attached(untold) => {
                let goes_on = |it: &&mut Miss| {
                    (it.epoch, it.numbers.end, it.late.or(miss.late))
                        == (miss.epoch, miss.numbers.start, None)
                };
                match untold.back_mut().filter(goes_on) {
                    Some(last) => last.numbers.end = miss.numbers.end,
                    None => untold.push_back(miss),
                }
            }
        }
    }

    /// Gives the untold misses to `write`, until that has no room. Returns whether it took all.
    pub fn tell(&mut self, mut write: impl FnMut(&Miss) -> bool) -> bool {
        let Self::Attached(untold) = self else { return true };
        while untold.pop_front_if(|it| write(it)).is_some() {}
        untold.is_empty()
    }
}
