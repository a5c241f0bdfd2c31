//! What waits for one switched send stream. Any worker adds to it, and the stream's own takes it.

use std::mem::{replace, swap, take};
use std::sync::Arc;

use hawser::now;
use hawser::runtime::packed::Packed;
use hawser::runtime::{Sink, StreamKey};
use hawser_io::Waker;
use hawser_proto::{ConnectionEvent, Correction, Time, TimeDelta, Upstream};
use parking_lot::Mutex;

use super::note::NOBODY;

/// Beyond so many bytes, messages are numbered losses. So a slow desk holds up nobody.
const MOST_WAITING: usize = 4 << 20;
/// A correction by this much names every message, since no deadline is as long.
const LONGEST_CORRECTION: TimeDelta = TimeDelta::from_secs(120);

/// Wakes one worker, and tells it which streams to feed.
pub(super) struct Bell {
    pub waker: Waker,
    pub streams: Mutex<Vec<StreamKey>>,
}

pub(super) struct Queue {
    deadline: TimeDelta,
    state: Mutex<State>,
}

#[derive(Default)]
struct State {
    /// There is none while the stream moves to another worker.
    bell: Option<(Arc<Bell>, StreamKey)>,
    has_rung: bool,
    origin: u16,
    phase: Phase,
    /// What comes before the epoch is open is no part of it.
    joins_late: bool,
    items: Packed<Item>,
    /// The losses that follow the items.
    overflow: u64,
    upstream: Upstream,
    /// The receiver needs news of the clock's check until that has come this far.
    check_until: Option<Time>,
    is_refused: bool,
    is_heard: bool,
}

#[derive(Clone, Copy, Default, PartialEq)]
enum Phase {
    /// The stream may still have an earlier epoch.
    #[default]
    Due,
    Opening,
    Open,
}

#[derive(Clone, Copy)]
pub(super) enum Item {
    Message { sent_at: Time, valid_until: Time, queued_at: Time },
    Lost(u64),
}

impl Queue {
    pub fn new(deadline: TimeDelta) -> Self {
        Self { deadline, state: State { origin: NOBODY, ..State::default() }.into() }
    }

    /// For a stream whose epochs have no origin.
    pub fn for_notes() -> Self {
        Self {
            deadline: TimeDelta::ZERO,
            state: State { phase: Phase::Opening, ..State::default() }.into(),
        }
    }

    pub fn set_bell(&self, bell: Option<(Arc<Bell>, StreamKey)>) {
        let mut state = self.state.lock();
        (state.bell, state.has_rung) = (bell, false);
        state.ring();
    }

    /// Has the stream fed.
    pub fn ring(&self) {
        let mut state = self.state.lock();
        state.has_rung = false;
        state.ring();
    }

    /// Drops what waits. All that is pushed from now on goes in a new epoch with this origin.
    pub fn renew(&self, origin: u16, joins_late: bool) {
        let mut state = self.state.lock();
        (state.origin, state.phase, state.joins_late) = (origin, Phase::Due, joins_late);
        (state.items, state.overflow, state.upstream) = Default::default();
        state.ring();
    }

    pub fn origin(&self) -> u16 {
        self.state.lock().origin
    }

    /// Whether the peer has accepted the newest epoch, and so delivers nothing of an earlier one.
    /// Or else it has no such stream.
    pub fn is_answered(&self) -> bool {
        let state = self.state.lock();
        state.phase == Phase::Open || state.is_refused
    }

    pub fn is_heard(&self) -> bool {
        self.state.lock().is_heard
    }

    pub fn push<'a>(&self, items: impl Iterator<Item = (Item, &'a [u8])>) {
        let mut state = self.state.lock();
        if state.joins_late && state.phase != Phase::Open {
            return;
        }
        for (item, bytes) in items {
            if state.items.size() < MOST_WAITING {
                state.items.push(item, |out| out.extend_from_slice(bytes));
            } else {
                let count = if let Item::Lost(count) = item { count } else { 1 };
                state.overflow = state.overflow.saturating_add(count);
            }
        }
        state.ring();
    }

    pub fn set_source(&self, is_down: bool, unchecked_since: Option<Time>) {
        let mut state = self.state.lock();
        state.upstream.unchecked_since = unchecked_since;
        if replace(&mut state.upstream.is_down, is_down) != is_down {
            state.ring();
        }
    }

    pub fn correct(&self, Correction { since, by, .. }: Correction) {
        let mut state = self.state.lock();
        let Upstream { corrected_by, corrected_since, .. } = &mut state.upstream;
        (*corrected_by, *corrected_since) = (*corrected_by + by.min(LONGEST_CORRECTION), since);
        state.ring();
    }

    /// Whether to feed the stream although nothing waits, so that its last messages are not named as late.
    pub fn has_news(&self) -> bool {
        self.state.lock().check_until.is_some()
    }

    /// Takes in an event of the stream. Returns whether that ended an epoch which nobody here had renewed.
    pub fn handle_event(&self, event: ConnectionEvent) -> bool {
        let mut state = self.state.lock();
        match event {
            ConnectionEvent::NewEpoch(_) => {
                (state.is_refused, state.is_heard) = (false, true);
                if state.phase == Phase::Opening {
                    state.phase = Phase::Open;
                    state.ring();
                }
            }
            ConnectionEvent::EpochEnded { .. } if state.phase == Phase::Open => {
                (state.phase, state.joins_late, state.is_heard) = (Phase::Opening, true, false);
                (state.items, state.overflow) = Default::default();
                return true;
            }
            ConnectionEvent::Refused => state.is_refused = true,
            ConnectionEvent::LinkDown => state.is_heard = false,
            ConnectionEvent::LinkUp => state.is_heard = true,
            _ => {}
        }
        false
    }

    /// Gives the stream all that waits. `batch` is only a buffer.
    pub fn feed(&self, sink: &mut Sink<'_>, batch: &mut Packed<Item>) {
        let (mut state, now) = (self.state.lock(), now());
        state.has_rung = false;
        let upstream = state.upstream;
        if state.phase == Phase::Due {
            state.phase = Phase::Opening;
            sink.renew(now, state.origin);
            // A correction must follow the messages that it is for.
            sink.set_upstream(now, Upstream { corrected_by: TimeDelta::ZERO, ..upstream });
        }
        if state.phase != Phase::Open {
            state.check_until = None;
            return;
        }
        batch.clear();
        swap(&mut state.items, batch);
        let overflow = take(&mut state.overflow);
        let until =
            if batch.is_empty() { state.check_until } else { Some(now + self.deadline * 2) };
        state.check_until =
            until.filter(|&it| upstream.unchecked_since.is_some_and(|since| since < it));
        drop(state);

        // The epoch cannot end during this call, so nothing is refused.
        let overflow = (overflow > 0).then_some((Item::Lost(overflow), &[][..]));
        for (item, bytes) in batch.iter().chain(overflow) {
            match item {
                Item::Message { sent_at, valid_until, queued_at } => {
                    // The first connection may have agreed on a shorter deadline than this one.
                    let sent_at = sent_at.min(valid_until - self.deadline);
                    sink.send_queued(now, sent_at, queued_at, bytes).ok();
                }
                Item::Lost(count) => _ = sink.skip(now, count),
            }
        }
        sink.set_upstream(now, upstream);
    }
}

impl State {
    fn ring(&mut self) {
        let Some((bell, key)) = self.bell.as_ref().filter(|_| !self.has_rung) else { return };
        self.has_rung = true;
        let mut streams = bell.streams.lock();
        streams.push(*key);
        if streams.len() == 1 {
            drop(streams);
            bell.waker.wake();
        }
    }
}
