//! The bells with which applications tell one worker that they have sent something.
//!
//! A bell that has rung lately is looked at in each turn, and is armed only while the worker really sleeps. So the
//! applications of a busy worker make no system call. A quiet bell stays armed, and is never looked at.

use std::io;
use std::sync::Arc;

use hawser::ring::{MOST_SLOTS, Sleeper};
use hawser::runtime::StreamKey;
use hawser_io::Poller;
use hawser_proto::{Time, TimeDelta};
use rustc_hash::FxHashMap;
use rustix::event::epoll;
use slab::Slab;

use super::places::WorkerBell;

/// Longer than the time between two frames of any video.
const QUIET_AFTER: TimeDelta = TimeDelta::from_millis(100);

#[derive(Default)]
pub(super) struct Lines {
    /// By the id of their session.
    all: FxHashMap<u64, Line>,
    /// Those that have rung lately, and whether they are armed.
    busy: Vec<u64>,
    are_armed: bool,
}

struct Line {
    bell: Arc<WorkerBell>,
    /// It never shrinks, so that no bit is left set.
    slots: Slab<StreamKey>,
    /// When it last rang, while it is busy.
    rang_at: Option<Time>,
}

impl Lines {
    /// Gives a stream a slot in a session's bell. `poller` reports that by the session's id.
    pub fn add(
        &mut self,
        id: u64,
        bell: Arc<WorkerBell>,
        key: StreamKey,
        poller: &Poller,
    ) -> io::Result<u32> {
        if !self.all.contains_key(&id) {
            let on_each_write = epoll::EventFlags::IN | epoll::EventFlags::ET;
            epoll::add(poller, &bell.waker, epoll::EventData::new_u64(id), on_each_write)?;
            bell.bell.arm(Sleeper::Reader);
        }
        let line = self.all.entry(id).or_insert(Line { bell, slots: Slab::new(), rang_at: None });
        if line.slots.len() >= MOST_SLOTS as usize {
            return Err(io::Error::other("this program has too many streams"));
        }
        Ok(line.slots.insert(key) as u32)
    }

    pub fn free(&mut self, id: u64, slot: u32) {
        self.all.get_mut(&id).map(|line| line.slots.remove(slot as usize));
    }

    /// The application may keep its eventfd open, so closing this one would not end the watch.
    pub fn remove(&mut self, id: u64, poller: &Poller) {
        self.all.remove(&id).map(|line| poller.remove(&line.bell.waker));
        self.busy.retain(|&other| other != id);
    }

    pub fn note_ring(&mut self, id: u64, now: Time) {
        if self.all.get_mut(&id).is_some_and(|line| line.rang_at.replace(now).is_none()) {
            self.busy.push(id);
        }
    }

    /// Gives `visit` each stream that has been marked.
    pub fn poll(&mut self, now: Time, mut visit: impl FnMut(StreamKey)) {
        let were_armed = std::mem::take(&mut self.are_armed);
        self.busy.retain(|id| {
            let Line { bell, slots, rang_at } = self.all.get_mut(id).expect("a busy line exists");
            let bell = &bell.bell;
            if bell.is_marked() {
                *rang_at = Some(now);
            }
            match rang_at.take_if(|at| now - *at > QUIET_AFTER) {
                Some(_) => bell.arm(Sleeper::Reader),
                None => _ = were_armed && bell.disarm(Sleeper::Reader),
            }
            bell.take(slots.capacity(), |slot| {
                slots.get(slot as usize).copied().into_iter().for_each(&mut visit)
            });
            rang_at.is_some()
        });
    }

    /// Returns whether the worker may sleep.
    pub fn arm(&mut self) -> bool {
        let bells = || self.busy.iter().map(|id| &self.all[id].bell.bell);
        if bells().any(|bell| bell.is_marked()) {
            return false;
        }
        self.are_armed = true;
        bells().all(|bell| {
            bell.arm(Sleeper::Reader);
            !bell.is_marked()
        })
    }
}
