//! Which of the application's messages a turn takes.
//!
//! Commands, marks and reports each wait for the next turn, so a turn must end in time however much the
//! application sends. It therefore takes only so much *bulk*: the messages of fast streams that are not paused.
//! The rest waits where it is, for a later turn. A stream that has waited until its messages are too old is *starved*.
//! They then only get their numbers, and [`overload`](super::overload) pauses it. Even to read them may take too long.
//! Its socket then only stops filling, and what that drops is counted.

use hawser_proto::for_worker::Demand;
use hawser_wire::{Priority, StreamId, TICK, Time, TimeDelta};

use super::{ConnectionHandle, Driver, Endpoint, Slot};

/// A turn takes no more bulk after this long. Each connection has a fixed cost in each turn, so a sender
/// carries less in shorter ones.
pub(super) const SENDERS_TURN: TimeDelta = TimeDelta::from_millis(6);
/// A stream starves a tick before its deadline, but no sooner than this. A thread that keeps up can need that long for
/// what a stall has left.
const STARVES_AFTER: TimeDelta = TimeDelta::from_millis(50);
/// A loss must be reported within 100 ms of its deadline. A full thread prefers some streams, so the others' messages
/// get their numbers this long after it, even if a stall has held them up. The rest is for the next turn and the path.
const NUMBER_WITHIN: TimeDelta = TimeDelta::from_millis(60);
/// To send a backlog takes longer than to take it in. So a late turn sends this many bytes at once, and counts that time too.
const LATE_FLUSH_BYTES: usize = 64 << 10;

/// How much of a stream's messages a turn has time for.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Portion {
    /// All that wait, or a bounded number of them.
    All,
    /// Only what needs no reading. The stream is paused, so its socket can stop filling, and the datagrams
    /// that it drops can be numbered.
    Count,
}

/// The send streams that have messages waiting.
#[derive(Default)]
pub(super) struct Feeds {
    /// Those that this turn has yet to look at. Once they are in order, the next is the last.
    waiting: Vec<Waiting>,
    is_in_order: bool,
    /// Those that it has left for the next turn.
    left: Vec<Waiting>,
    /// The urgent ones in which it has found messages.
    urgent: Vec<(ConnectionHandle, StreamId)>,
    /// It may be long, so the messages of high priority are sent before it goes on.
    is_long: bool,
    /// How long the last turn took.
    last_turn: TimeDelta,
    /// When the clock was last read.
    read_at: Time,
    /// The longest time between two readings, in this turn and in the last.
    gaps: [TimeDelta; 2],
    /// The time that it has spent on each kind of [`Feed`].
    spent: [TimeDelta; 5],
}

/// What a turn does with a stream's messages. Each kind has its own time, so that none can starve another.
#[derive(Clone, Copy, PartialEq, Eq, PartialOrd, Ord)]
enum Feed {
    /// It has no time to read those of a paused or starved stream, and gives it [`Portion::Count`].
    Count,
    /// It reads those, and only numbers them.
    Paused,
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
    /// The longest time since then in which the thread did nothing.
    stall: TimeDelta,
}

impl Endpoint {
    /// Says that a send stream has messages waiting.
    pub(super) fn note_messages(&mut self, handle: ConnectionHandle, stream: StreamId) {
        let Some(demand) = self.connection(handle).demand(self.clock, stream) else { return };
        let (priority, since) = (demand.priority, self.turn_began - self.feeds.last_turn);
        let waiting = Waiting { handle, stream, priority, since, stall: TimeDelta::ZERO };
        self.feeds.waiting.push(waiting);
        self.feeds.is_in_order = false;
    }

    /// Call it at the start of a turn. The host names only the streams that have messages then. A command that comes
    /// just afterwards would wait for nearly two turns, which is too long if they are late. So a late turn also looks
    /// at the urgent streams that had messages in the last one.
    pub(super) fn expect_urgent_messages(&mut self) {
        let is_late = self.feeds.is_late(TimeDelta::ZERO);
        while let Some((handle, stream)) = self.feeds.urgent.pop() {
            if is_late {
                self.note_messages(handle, stream);
            }
        }
    }

    /// Lets the driver give one connection the messages of some streams, one stream in each call. It transmits them at
    /// once, while its encoding windows are in the cache. Returns false when this turn takes no more.
    /// It may ask for a stream that has none.
    ///
    /// Decoding and delivery, whose cost the peer decides, wait for [`serve`](Self::serve). So does the transmission,
    /// if the peer is missing.
    pub(super) fn feed_one(&mut self, driver: &mut impl Driver) -> bool {
        self.put_feeds_in_order();
        let Some(&Waiting { handle, priority, .. }) = self.feeds.waiting.last() else {
            return false;
        };
        if priority != Priority::High && std::mem::take(&mut self.feeds.is_long) {
            self.flush(driver);
        }
        let _span = driver.span(handle).entered();
        // What a stall has left takes about as long to send. A thread that is still kept from its core has no excuse.
        let is_excused =
            !self.overload.is_full() && self.load.stall.1 > 0 && self.load.stalled_for == 0;
        let excuse = if is_excused { self.load.unrecovered_stall() } else { TimeDelta::ZERO };
        let (began, mut costliest) = (self.feeds.note_clock(driver.now()), None);
        while let Some(mut next) = self.feeds.waiting.pop_if(|it| it.handle == handle) {
            let connection = &mut self.slots[handle.0].connection;
            let Some(demand) = connection.demand(began, next.stream) else { continue };
            let waited = next.wait_until(began, self.feeds.gaps) - excuse;
            let is_starved = waited > (demand.deadline - TICK).max(STARVES_AFTER);
            let is_overdue =
                self.overload.is_full() && began - next.since > demand.deadline + NUMBER_WITHIN;
            let kind = Feed::of(demand);
            let choices = [kind, Feed::Paused, Feed::Count];
            let may_shed = is_starved || is_overdue || demand.is_paused;
            let chosen = choices
                .into_iter()
                .take(if may_shed { choices.len() } else { 1 })
                .find(|&it| self.feeds.has_time_for(it, next.priority, began - self.turn_began));
            let is_shed = chosen != Some(kind) && !demand.is_paused;
            if is_shed && is_starved && connection.has_peer(self.turn_began) {
                self.overload.note_starved(handle, next.priority);
            }
            let portion = if chosen == Some(Feed::Count) { Portion::Count } else { Portion::All };
            let mut feed = |it: &mut _| driver.feed(handle, it, next.stream, portion);
            match chosen {
                Some(_) if is_shed => connection.while_shedding(next.stream, feed),
                Some(_) => feed(connection),
                None => {}
            }
            if chosen == Some(Feed::Urgent) && connection.has_message_wait() {
                self.feeds.urgent.push((handle, next.stream));
            }
            costliest = costliest.max(chosen);
            if matches!(chosen, None | Some(Feed::Count)) {
                self.feeds.left.push(next);
            }
        }
        if let Some(kind) = costliest {
            self.after_messages(driver, handle, kind > Feed::Paused);
            if kind == Feed::Slow
                && self.feeds.is_late(began - self.turn_began)
                && self.trunks.outbox.bytes().len() >= LATE_FLUSH_BYTES
            {
                self.flush(driver);
            }
            let ended = self.feeds.note_clock(driver.now());
            let spent = &mut self.feeds.spent[kind as usize];
            *spent = *spent + (ended - began);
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
    pub fn begin_turn(&mut self, now: Time, last_turn: TimeDelta, is_full: bool) {
        (self.last_turn, self.read_at, self.gaps) =
            (last_turn, now, [TimeDelta::ZERO, self.gaps[0]]);
        self.is_long = is_full || !self.left.is_empty();
        self.waiting.append(&mut self.left);
        (self.is_in_order, self.spent) = Default::default();
    }

    /// Whether a turn that has `lasted` so long takes another stream of this kind.
    fn has_time_for(&self, kind: Feed, priority: Priority, lasted: TimeDelta) -> bool {
        let spent = self.spent[kind as usize];
        match (kind, priority) {
            (Feed::Urgent | Feed::Count, _) => spent < TICK,
            (Feed::Paused, _) | (_, Priority::High) => spent < SENDERS_TURN || lasted < TICK,
            // On a shared core the other work can take most of the time. One connection then gets what is left.
            (Feed::Bulk, _) if self.is_late(lasted) => spent == TimeDelta::ZERO,
            (Feed::Slow | Feed::Bulk, _) => spent < SENDERS_TURN,
        }
    }

    /// Whether a turn that has `lasted` so long, or the one before it, has taken a whole tick.
    fn is_late(&self, lasted: TimeDelta) -> bool {
        lasted.max(self.last_turn) >= TICK
    }

    /// Takes in a reading of the clock, and returns it.
    pub fn note_clock(&mut self, now: Time) -> Time {
        self.gaps[0] = self.gaps[0].max(now - std::mem::replace(&mut self.read_at, now));
        now
    }

    pub fn is_empty(&self) -> bool {
        self.waiting.is_empty() && self.left.is_empty()
    }

    pub fn remove(&mut self, handle: ConnectionHandle) {
        self.waiting.retain(|it| it.handle != handle);
        self.left.retain(|it| it.handle != handle);
        self.urgent.retain(|&(other, _)| other != handle);
    }
}

impl Waiting {
    /// Returns for how long it has waited. The longest of the `gaps` does not count, since one stall of the host is no
    /// overload. On a shared core there are many short ones.
    fn wait_until(&mut self, now: Time, gaps: [TimeDelta; 2]) -> TimeDelta {
        self.stall = self.stall.max(gaps[0]).max(gaps[1]);
        now - self.since - self.stall
    }
}
