//! When a connection asks its peer for an answer, which is a *call*.
//!
//! A call usually wakes both ends, which then tick quickly for most of a second. An unused connection is *paced*
//! instead, in a [rush](hawser_trunk::Rush) or beside a thread that is short of time. Both ends then stay idle. One calls
//! at the intervals of its [`Search`](super::search::Search) until it has its answer, and the other answers each call once.

use hawser_wire::format::Kind;
use hawser_wire::format::control::ThreadLoad;
use hawser_wire::{Role, TICK, Time, TimeDelta};

use super::search::RETRY_INTERVAL;
use super::{Connection, Handshake};

/// The shortest keep-alive of a full and crowded thread. A peer whose keep-alive is late sends several times as much, so a thread
/// must not promise more than it can keep. No relay forgets an end in this time, whatever tick it was told.
const FULL_KEEP_ALIVE: TimeDelta = TimeDelta::from_millis(500);
/// For a controller's hops, the time between two paced calls. A pool fails over after two of them.
const CALL_COUNTS_AS: TimeDelta = TimeDelta::from_millis(70);

impl Connection {
    /// Whether it has lately begun to look for its peer, and so counts towards a rush.
    pub fn is_searching(&self, now: Time) -> bool {
        self.search.is_recent(now)
    }

    /// Says that its thread is in a rush.
    pub fn note_rush(&mut self, now: Time) {
        self.search.note_rush(now);
    }

    /// Whether a record of this kind may wait, in a rush, until the connections that run have been served. That is so for
    /// a handshake, and for what leads to it or follows it before any message, unless an operator's command waits for them.
    pub fn may_wait_in_rush(&self, turn_began: Time, kind: Kind) -> bool {
        // After a stall of this end all peers are missing, and all messages are old. So it goes by when the peer was last heard.
        let is_new = || {
            (!self.has_peer(turn_began) || self.is_opening())
                && self.confirmed_session().is_none_or(|it| it.liveness.is_unused(it.used_at))
        };
        let may_wait = match kind {
            Kind::Initiation | Kind::Response => true,
            Kind::Control | Kind::Status => is_new(),
            _ => false,
        };
        may_wait && !matches!(&self.handshake, Handshake::Initiator(it) if it.has_command())
    }

    pub(super) fn is_in_rush(&self, now: Time) -> bool {
        self.search.knows_of_rush(now) || self.session.as_ref().is_some_and(|it| it.peer_in_rush)
    }

    pub(super) fn is_paced(&self, now: Time) -> bool {
        let Some(session) = self.confirmed_session() else { return self.is_in_rush(now) };
        let load = self.thread_load.max(session.peer_load);
        session.is_aside()
            || (session.is_unused(now) && (load >= ThreadLoad::High || self.is_in_rush(now)))
    }

    /// Begins to call when there is no peer, or when its control packets are overdue.
    pub(super) fn search_for_peer(&mut self, now: Time) {
        let (is_paced, is_in_rush) = (self.is_paced(now), self.is_in_rush(now));
        self.search.set_rush(is_in_rush, &mut self.entropy);
        if self.activity.set_paced(is_paced) {
            self.hops.iter_mut().for_each(|hop| hop.link.report_now());
        }
        let without_session = self.standing_by_until().unwrap_or(self.searching_since);
        let since = self
            .confirmed_session()
            .map_or(without_session, |it| it.missing_from(now, self.thread_load, &self.config));
        self.search.update(now, since);
        if !is_paced && self.search.is_calling(now) {
            self.keep_busy(now, TICK * 2);
        }
    }

    /// A paced peer's silence counts only from a call that has been sent, and so from a tick.
    pub(super) fn await_paced_answer(&mut self, now: Time, has_ticked: bool) {
        let (calls, is_paced) = (has_ticked && self.wants_answer(now), self.activity.is_paced());
        match self.session.as_mut().filter(|_| is_paced) {
            Some(session) if calls => session.expect_answer(now),
            Some(_) if self.search.is_on() || self.activity.is_busy(now) => {}
            Some(session) => session.liveness.stop_asking(now),
            None => {}
        }
    }

    /// Whether its control packets ask for an answer. A paced end's answer never does, or both would go on for ever.
    pub(super) fn wants_answer(&self, now: Time) -> bool {
        let is_busy = self.activity.is_busy(now);
        if !self.activity.is_paced() {
            return is_busy || self.search.is_calling(now) || self.may_be_deaf();
        }
        !self.activity.is_answering() && (is_busy || self.search.is_on() || self.is_opening())
    }

    /// Whether it is a controller that misses its crane. It can say that it is deaf only while it asks for answers.
    fn may_be_deaf(&self) -> bool {
        let is_console = self.config.handover.is_some() && self.config.role == Role::Initiator;
        is_console && self.search.is_on() && self.confirmed_session().is_some()
    }

    /// Whether a stream of its session has no epoch at one of the ends yet, or a question has no answer.
    pub(super) fn is_opening(&self) -> bool {
        self.senders.is_opening()
            || self.receivers.is_opening()
            || (self.desks.is_asking() && self.session.is_some())
    }

    /// The longest time between its ticks while it is idle, if its calls limit that.
    pub(super) fn call_interval(&self, now: Time) -> Option<TimeDelta> {
        if self.calls_on_last_path(now) {
            return Some(TICK);
        }
        let for_a_change = || match self.activity.is_paced() {
            true if self.activity.is_busy(now) => Some(RETRY_INTERVAL),
            true if self.is_opening() => Some(self.search.retry_interval(now)),
            _ => None,
        };
        let interval = self.search.idle_interval(now, &self.config).or_else(for_a_change);
        // A full thread's answers wait in its socket, and more calls would only lengthen that queue.
        let load = self.session.iter().map(|it| it.peer_load).fold(self.thread_load, Ord::max);
        let is_jammed = load == ThreadLoad::Full
            && self.is_in_rush(now)
            && !self
                .confirmed_session()
                .is_some_and(|it| it.liveness.link_is_up(self.activity.last_tick()));
        let interval = interval.map(|it| if is_jammed { it.max(FULL_KEEP_ALIVE) } else { it });
        let keep_alive = self.search.jittered(self.activity.keep_alive());
        [interval, self.asking_interval(), keep_alive].into_iter().flatten().min()
    }

    /// Hops count their times in ticks, so calls that are far apart find another relay slowly. Then each call asks
    /// every relay, and this returns how much of the `idle_time` the hops leave out.
    pub(super) fn time_skipped_by_hops(&self, idle_time: TimeDelta) -> Option<TimeDelta> {
        // A controller that is slower than its standby would lose its crane.
        let has_rivals = self.config.role == Role::Initiator && self.config.handover.is_some();
        let is_calling = self.search.is_on() && self.activity.is_paced();
        if has_rivals && is_calling && self.confirmed_session().is_some() {
            return Some(idle_time - (CALL_COUNTS_AS - TICK));
        }
        self.search.is_sparse(idle_time).then_some(idle_time)
    }

    /// A paced end has time for only two calls before `link_down`. On one path, both may be lost.
    fn calls_on_last_path(&self, now: Time) -> bool {
        self.search.is_calling(now)
            && self.session.as_ref().is_some_and(|it| {
                it.liveness.link_is_up(now) && it.paths.iter().any(|path| path.is_alone)
            })
    }

    /// For an unused connection, a thread that `is_late` counts as full at once, before any load has been measured.
    /// Slower keep-alives find a dead peer later, and help only a thread that `is_crowded` with connections.
    pub fn set_thread_load(
        &mut self,
        now: Time,
        load: ThreadLoad,
        is_late: bool,
        is_crowded: bool,
    ) {
        let unused = self.session.as_ref().filter(|it| it.is_unused(now));
        self.thread_load = if is_late && (unused.is_some() || self.is_paced(now)) {
            ThreadLoad::Full
        } else {
            load
        };
        let stretched = match unused.filter(|_| self.config.keep_alive > TICK) {
            Some(_) if load == ThreadLoad::Full && is_crowded => FULL_KEEP_ALIVE,
            // A client counts its server's silence in its own ticks, so those must be as slow.
            Some(it) if it.peer_load == ThreadLoad::Full => {
                it.liveness.peer_interval().min(FULL_KEEP_ALIVE)
            }
            _ => TimeDelta::ZERO,
        };
        let keep_alive = self.config.keep_alive.max(stretched);
        self.activity.set_keep_alive(if self.is_aside() { FULL_KEEP_ALIVE } else { keep_alive });
    }
}
