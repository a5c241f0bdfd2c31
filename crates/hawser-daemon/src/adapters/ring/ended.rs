//! The rings of receive streams that have ended. Their applications may still read what is in them, and miss it.
//!
//! One thread follows them while there are any. It logs each miss, and counts it for the stream's successor. That is
//! no job for a worker, since an application can hold up whoever frees a ring's pages.

use std::collections::{HashMap, VecDeque};
use std::sync::Arc;
use std::thread;

use hawser::now;
use hawser::ring::{ENDED_RING_LASTS, MOST_ENDED_RINGS, StreamMemory};
use hawser::stats::Failures;
use hawser_proto::{Time, TimeDelta};
use parking_lot::Mutex;

use super::outflow::Outflow;
use super::places::{Name, Place, Places, Runs};

const LOOK_EVERY: TimeDelta = TimeDelta::from_millis(50);
/// So many runs of numbers wait for a stream's next application. The log has them in any case.
const MOST_LEFT: usize = 1_024;

/// There is no map while there is no thread.
#[derive(Default)]
pub(super) struct EndedRings(Mutex<Option<HashMap<Name, VecDeque<Ended>>>>);

struct Ended {
    place: Arc<Place>,
    outflow: Outflow,
    /// What the counters of this stream and its successors have of its misses.
    counted: Failures,
    until: Time,
    /// Its pages, once its session has left them to be freed here.
    memory: Option<StreamMemory>,
}

impl Places {
    /// `counted` is what the stream's last counters had.
    pub fn follow_ended(&self, place: Arc<Place>, outflow: Outflow, counted: Failures) {
        let until = now() + place.stream.deadline + ENDED_RING_LASTS;
        let (mut all, places) = (self.ended.0.lock(), self.clone());
        let follow = move || {
            while places.look_at_ended() {
                thread::sleep(LOOK_EVERY.into());
            }
        };
        if all.is_some() || thread::Builder::new().name("ended-rings".into()).spawn(follow).is_ok()
        {
            let same = all.get_or_insert_default().entry(place.name.clone()).or_default();
            same.push_back(Ended { place, outflow, counted, until, memory: None });
        }
    }

    /// Frees the pages of a ring that this session has had, now or once it is no longer followed.
    pub fn discard(&self, place: &Place, session: u64, memory: StreamMemory) {
        let is_meant = |it: &&mut Ended| {
            std::ptr::eq(&*it.place, place)
                && it.outflow.holder().is_some_and(|it| it.id == session)
        };
        let mut all = self.ended.0.lock();
        let same = all.as_mut().and_then(|it| it.get_mut(&place.name));
        if let Some(ended) = same.and_then(|it| it.iter_mut().find(is_meant)) {
            ended.memory = Some(memory);
        } else {
            drop(all);
            memory.discard();
        }
    }

    /// What its application has not read of any such ring is for the next application of that name.
    pub fn note_session_end(&self, session: u64) {
        for (name, same) in self.ended.0.lock().iter_mut().flatten() {
            let own =
                same.iter_mut().filter(|it| it.outflow.holder().is_some_and(|it| it.id == session));
            let runs = Vec::from_iter(own.flat_map(|it| it.outflow.take_unread_numbers()));
            if !runs.is_empty() {
                let mut all = self.left.lock();
                let left = all.entry(name.clone()).or_default();
                left.extend(runs);
                left.truncate(MOST_LEFT);
            }
        }
    }

    /// Offers those numbers to each stream that runs. `take` returns whether it has told them.
    pub fn offer_left(&self, mut take: impl FnMut(&Arc<Place>, &Runs) -> bool) {
        self.left.lock().retain(|name, runs| self.find(name).is_none_or(|it| !take(&it, runs)));
    }

    /// The service stops, so each writes its last lines.
    pub fn finish_ended(&self) {
        self.ended.0.lock().iter_mut().for_each(HashMap::clear);
    }

    /// Returns whether any are left.
    fn look_at_ended(&self) -> bool {
        let (now, mut over) = (now(), Vec::new());
        let names = Vec::from_iter(self.ended.0.lock().iter().flat_map(HashMap::keys).cloned());
        for name in names {
            let mut all = self.ended.0.lock();
            let Some(same) = all.as_mut().and_then(|it| it.get_mut(&name)) else { continue };
            same.iter_mut().for_each(|it| it.look(now, self));
            over.extend(same.drain(..same.len().saturating_sub(MOST_ENDED_RINGS)));
            over.extend(same.pop_front_if(|it| it.is_over(now)));
        }
        over.iter().filter_map(|it| it.memory.as_ref()).for_each(StreamMemory::discard);
        let mut all = self.ended.0.lock();
        all.iter_mut().for_each(|it| it.retain(|_, same| !same.is_empty()));
        all.take_if(|it| it.is_empty()).is_none()
    }
}

impl Ended {
    /// An application that hangs still has its ring, and may be killed much later.
    fn is_over(&self, now: Time) -> bool {
        self.until < now && (self.memory.is_some() || !self.outflow.has_unread())
    }

    fn look(&mut self, now: Time, places: &Places) {
        self.outflow.maintain(now);
        let all = self.place.with_inherited(self.outflow.failures());
        let new = [all.lost - self.counted.lost, all.late - self.counted.late];
        if places.charge(&self.place.name, new) {
            self.counted = all;
        }
    }
}

impl Drop for Ended {
    fn drop(&mut self) {
        self.outflow.abandon();
    }
}
