//! A connection that its thread has no time for.
//!
//! Most of what a slow stream costs is its connection's ticks, which a pause does not stop. So a thread can put a whole
//! connection *aside*. All its streams are paused, both ends are [paced](super::calls) like those of an unused one, and
//! both say `link_down`, since the marks now come too seldom to report losses in time. Commands about control go on.
//! A controller counts the time as [lost](super::yielding), so a standby gets its crane.

use hawser_wire::{TICK, Time, TimeDelta};

use super::{Connection, StreamRank};

/// While it is aside, it counts as having messages for so long after it last learnt of one. That is two of its ticks.
const WANTED_FOR: TimeDelta = TimeDelta::from_millis(1_200);

impl Connection {
    /// Whether it ticks quickly for its messages, or would if this end had not put it aside.
    pub fn has_messages(&self, now: Time) -> bool {
        self.confirmed_session().is_some_and(|it| match it.aside_since {
            Some(since) => now - since.max(it.used_at) < WANTED_FOR,
            None => !it.is_unused(now),
        })
    }

    /// Puts its session aside, or ends that. A new session is not aside.
    pub fn put_aside(&mut self, now: Time, is_aside: bool) {
        let Some(session) = self.session.as_mut().filter(|it| it.confirmed) else { return };
        session.aside_since = is_aside.then_some(now);
        self.put_streams_aside(is_aside);
        // The peer's answer shows that it knows.
        self.keep_busy(now, TICK * 2);
        self.activity.tick_now(now);
        self.report_link(now);
    }

    /// Whether this end has put it aside.
    pub fn has_put_aside(&self) -> bool {
        self.session.as_ref().is_some_and(|it| it.aside_since.is_some())
    }

    /// The rank of the whole connection: that which its streams have been given, if any has. It is unwanted if all those are.
    pub fn rank_as_a_whole(&mut self) -> StreamRank {
        let own = self.rank();
        let given =
            self.senders.paces().chain(self.receivers.paces()).filter_map(|it| it.pace.rank);
        given.min_by_key(|it| (it.is_unwanted, it.copy)).unwrap_or(own)
    }

    pub(super) fn is_aside(&self) -> bool {
        self.session.as_ref().is_some_and(|it| it.is_aside())
    }

    pub(super) fn put_streams_aside(&mut self, is_aside: bool) {
        let all = self.senders.paces().chain(self.receivers.paces());
        all.for_each(|it| it.pace.is_aside = is_aside);
    }
}
