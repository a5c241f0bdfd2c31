//! Which of the application's messages a turn takes.
//!
//! Commands, marks and reports each wait for the next turn, so a turn must end in time however much the
//! application sends. It therefore takes only so much *bulk*: the messages of fast streams that are not paused.
//! The rest waits where it is, for a later turn. A stream that has waited until its messages are too old is *starved*.
//! They then only get their numbers, and [`overload`](super::overload) pauses it.

use super::{ConnectionHandle, Driver, Endpoint, Slot};
use crate::connection::Demand;
use crate::{Connection, Priority, StreamId, TICK, Time, TimeDelta};

/// A turn takes no more bulk after this long. Each connection has a fixed cost in each turn, so a sender
/// carries less in shorter ones.
pub(super) const SENDERS_TURN: TimeDelta = TimeDelta::from_millis(6);
/// A stream starves a tick before its deadline, but no sooner than this. A thread that keeps up can need that long for
/// what a stall has left.
const STARVES_AFTER: TimeDelta = TimeDelta::from_millis(50);
/// To send a backlog takes longer than to take it in. So a late turn sends this many bytes at once, and counts that time too.
const LATE_FLUSH_BYTES: usize = 64 << 10;

/// The send streams that have messages waiting.
#[derive(Default)]
pub(super) struct Feeds {
    /// Those that this turn has yet to look at. Once they are in order, the next is the last.
    waiting: Vec<Waiting>,
    is_in_order: bool,
    /// Those that it has left for the next turn.
    left: Vec<Waiting>,
    /// It may be long, so the messages of high priority are sent before it goes on.
    is_long: bool,
    /// How long the last turn took, and the one before it.
    last_turns: [TimeDelta; 2],
    /// The time that it has spent on each kind of [`Feed`].
    spent: [TimeDelta; 5],
}

/// What a turn does with a stream's messages. Each kind has its own time, so that none can starve another.
#[derive(Clone, Copy, PartialEq, Eq, PartialOrd, Ord)]
enum Feed {
    /// It only numbers those of a paused stream.
    Paused,
    /// The same for a starved one.
    Starved,
    /// It takes those of a slow stream of high priority.
    Urgent,
    /// A stream that starts counts as slow too, so these can be as costly as bulk.
    Slow,
    Bulk,
}

#[derive(Clone, Copy)]
struct Waiting {
    handle: ConnectionHandle,
    stream: StreamId,
    priority: Priority,
    /// Its messages came during the turn that began then.
    since: Time,
    /// When a turn last looked at it.
    seen_at: Time,
    /// The two longest times between two looks, the longest first. They begin with the last two turns.
    gaps: [TimeDelta; 2],
    was_shed: bool,
}

impl Endpoint {
    /// Says that a send stream has messages waiting. It is enough to say so once: [`feed_next`](Self::feed_next)
    /// asks for them in this turn or a later one.
    pub fn note_messages(&mut self, handle: ConnectionHandle, stream: StreamId) {
        let Some(demand) = self.connection(handle).demand(self.clock, stream) else { return };
        let (priority, seen_at, [last, before]) =
            (demand.priority, self.turn_began, self.feeds.last_turns);
        let (since, gaps) = (seen_at - last, [last.max(before), last.min(before)]);
        let waiting = Waiting { handle, stream, priority, since, seen_at, gaps, was_shed: false };
        self.feeds.waiting.push(waiting);
        self.feeds.is_in_order = false;
    }

    /// Lets `feed` give one connection the messages of some streams, one stream in each call. It transmits them at
    /// once, while its encoding windows are in the cache. Returns false when this turn takes no more.
    ///
    /// Decoding and delivery, whose cost the peer decides, wait for [`serve`](Self::serve). So does the transmission,
    /// if the peer is missing.
    pub fn feed_next<D: Driver>(
        &mut self,
        driver: &mut D,
        mut feed: impl FnMut(&mut D, ConnectionHandle, &mut Connection, StreamId),
    ) -> bool {
        self.put_feeds_in_order();
        let Some(&Waiting { handle, priority, .. }) = self.feeds.waiting.last() else {
            return false;
        };
        if priority != Priority::High && std::mem::take(&mut self.feeds.is_long) {
            self.flush(driver);
        }
        let _span = driver.span(handle).entered();
        // What a stall has left takes about as long to send. A thread that is still kept from its core has no excuse.
        let is_excused = !self.overload.is_full() && self.load.stall.1 > 0;
        let excuse = if is_excused { self.load.unrecovered_stall() } else { TimeDelta::ZERO };
        let (began, mut costliest) = (driver.now(), None);
        while let Some(mut next) = self.feeds.waiting.pop_if(|it| it.handle == handle) {
            let connection = &mut self.slots[handle.0].connection;
            let Some(demand) = connection.demand(began, next.stream) else { continue };
            let is_starved =
                next.wait_until(began) - excuse > (demand.deadline - TICK).max(STARVES_AFTER);
            let kind = Feed::of(demand);
            let has_time_for =
                |kind| self.feeds.has_time_for(kind, next.priority, began - self.turn_began);
            if has_time_for(kind) {
                feed(driver, handle, connection, next.stream);
                costliest = costliest.max(Some(kind));
            } else if is_starved && kind != Feed::Paused && has_time_for(Feed::Starved) {
                connection.while_shedding(next.stream, |it| feed(driver, handle, it, next.stream));
                if connection.has_peer(self.turn_began) {
                    self.overload.note_starved(handle, next.priority);
                }
                costliest = costliest.max(Some(Feed::Starved));
                // A gateway has only stopped its socket from filling. What is in it must not have to starve again.
                if !std::mem::replace(&mut next.was_shed, true) {
                    self.feeds.left.push(next);
                }
            } else {
                self.feeds.left.push(next);
            }
        }
        if let Some(kind) = costliest {
            self.after_messages(driver, handle, kind > Feed::Starved);
            if kind == Feed::Slow
                && self.feeds.is_late(began - self.turn_began)
                && self.trunks.outbox.bytes().len() >= LATE_FLUSH_BYTES
            {
                self.flush(driver);
            }
            let spent = &mut self.feeds.spent[kind as usize];
            *spent = *spent + (driver.now() - began);
        }
        true
    }

    /// High priority goes first. The others take turns, so that all catch up together after a stall. But a full
    /// thread always prefers the same ones, which then stay whole. It would pause those last.
    fn put_feeds_in_order(&mut self) {
        let Feeds { waiting, is_in_order, .. } = &mut self.feeds;
        if std::mem::replace(is_in_order, true) {
            return;
        }
        waiting.sort_unstable_by_key(|it| (it.handle, it.stream, it.since));
        waiting.dedup_by_key(|it| (it.handle, it.stream));
        if self.overload.is_full() {
            waiting.sort_by_cached_key(|it| {
                let Slot { connection, pause_times, .. } = &self.slots[it.handle.0];
                match connection.demand(self.clock, it.stream).map(Feed::of) {
                    Some(Feed::Bulk) => (it.priority, true, pause_times.resumed),
                    _ => (it.priority.min(Priority::Normal), false, Some(it.since)),
                }
            });
        } else {
            waiting.sort_by_key(|it| (it.priority != Priority::High, it.since));
        }
        waiting.reverse();
    }
}

impl Feed {
    fn of(demand: Demand) -> Self {
        match demand {
            Demand { is_paused: true, .. } => Self::Paused,
            Demand { is_slow: false, .. } => Self::Bulk,
            Demand { priority: Priority::High, .. } => Self::Urgent,
            _ => Self::Slow,
        }
    }
}

impl Feeds {
    pub fn begin_turn(&mut self, last_turn: TimeDelta, is_full: bool) {
        self.last_turns = [last_turn, self.last_turns[0]];
        self.is_long = is_full || !self.left.is_empty();
        self.waiting.append(&mut self.left);
        (self.is_in_order, self.spent) = Default::default();
    }

    /// Whether a turn that has `lasted` so long takes another stream of this kind.
    fn has_time_for(&self, kind: Feed, priority: Priority, lasted: TimeDelta) -> bool {
        let spent = self.spent[kind as usize];
        match (kind, priority) {
            (Feed::Urgent, _) => spent < TICK,
            (Feed::Paused | Feed::Starved, _) | (_, Priority::High) => {
                spent < SENDERS_TURN || lasted < TICK
            }
            // On a shared core the other work can take most of the time. One connection then gets what is left.
            (Feed::Bulk, _) if self.is_late(lasted) => spent == TimeDelta::ZERO,
            (Feed::Slow | Feed::Bulk, _) => spent < SENDERS_TURN,
        }
    }

    /// Whether a turn that has `lasted` so long, or the one before it, has taken a whole tick.
    fn is_late(&self, lasted: TimeDelta) -> bool {
        lasted.max(self.last_turns[0]) >= TICK
    }

    pub fn is_empty(&self) -> bool {
        self.waiting.is_empty() && self.left.is_empty()
    }

    pub fn remove(&mut self, handle: ConnectionHandle) {
        self.waiting.retain(|it| it.handle != handle);
        self.left.retain(|it| it.handle != handle);
    }
}

impl Waiting {
    /// Returns for how long it has waited. One gap that is longer than all others is a stall of the host, which must
    /// pause nothing. So it counts only as much as the next longest.
    fn wait_until(&mut self, now: Time) -> TimeDelta {
        let (gap, [longest, next]) = (now - std::mem::replace(&mut self.seen_at, now), self.gaps);
        self.gaps = [longest.max(gap), next.max(longest.min(gap))];
        now - self.since - (self.gaps[0] - self.gaps[1])
    }
}
