//! When a command was given, from what is known of how it came.

use hawser_wire::{Time, TimeDelta};

/// A client waits five seconds for an answer, and a take or an assignment can have its effect for up to three. So it
/// must start within the rest. Otherwise a host that was paused would obey a command that has long been given up.
pub const STARTS_WITHIN: TimeDelta = TimeDelta::from_secs(2);
/// A connection that seems younger may not have waited at all, since an idle listener is looked at only five times a second.
const HAS_WAITED_FROM: TimeDelta = TimeDelta::from_millis(300);
/// The time of a command is known only roughly, so two that are as close as this may count in either order.
const SAME_TIME: TimeDelta = TimeDelta::from_millis(100);

/// When a command was given, if it may have been held up on its way. It undoes only what came before the earliest of these
/// times, and only what comes after the latest undoes it.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Hash)]
pub struct Given {
    /// It was not given before this.
    pub earliest: Time,
    /// Nor after this.
    pub latest: Time,
}

impl From<Time> for Given {
    fn from(time: Time) -> Self {
        Self { earliest: time, latest: time }
    }
}

/// The place of a command in the order of commands.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Hash)]
pub struct Date {
    /// When it was given.
    pub given: Given,
    /// It lay in the queue of this listener of the host's, and left that at its latest time. A queue keeps its order.
    pub queued_at: Option<Listener>,
}

/// Where a host accepts commands.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Hash)]
pub enum Listener {
    /// Its Unix socket.
    Local,
    /// Its port for other machines.
    Network,
}

impl Date {
    /// Whether this command may undo the `last`.
    pub fn follows(self, last: Self) -> bool {
        let Given { earliest, latest } = last.given;
        match self.queued_at.is_some() && self.queued_at == last.queued_at {
            true => self.given.latest >= latest && self.given.earliest + SAME_TIME >= earliest,
            false => self.given.earliest + SAME_TIME >= latest,
        }
    }

    /// Whether this is surely a later command than the `other`, and not the same one as another party has dated it.
    pub fn is_after(self, other: Self) -> bool {
        self.given.latest > other.given.latest + SAME_TIME
    }

    /// Notes a command that [follows](Self::follows) this one.
    pub fn advance(&mut self, next: Self) {
        if next.given.latest >= self.given.latest {
            *self = next;
        }
    }
}

impl From<Given> for Date {
    fn from(given: Given) -> Self {
        Self { given, queued_at: None }
    }
}

/// What a listener knows of the connection that has brought a command. Each method also takes the date that the command
/// states, if it has one.
#[derive(Clone, Copy, Debug)]
pub struct Arrival {
    /// The one that has accepted it.
    pub listener: Listener,
    /// The client had not connected before this. There is none if it has given up.
    pub connected_after: Option<Time>,
    /// It had connected by this time. The kernel knows that of a TCP connection, even if the process stood still.
    pub connected_by: Time,
    /// A time after it connected, and before this process read its request. It rises in the order of the listener's queue.
    pub accepted_at: Time,
    /// The start of a recent stall of this process. If all the machine stood still, the client may have been trying since then.
    pub stalled_from: Option<Time>,
}

impl Arrival {
    /// Of a connection at the Unix socket, which the kernel does not date.
    pub fn between(connected_after: Option<Time>, accepted_at: Time) -> Self {
        Self {
            listener: Listener::Local,
            connected_after,
            connected_by: accepted_at,
            accepted_at,
            stalled_from: None,
        }
    }

    /// The last time at which the command may start.
    pub fn start_by(self, stated: Option<Time>) -> Time {
        let given_at = |it: Time| stated.unwrap_or(it).min(it);
        self.connected_after.map_or(Time::default(), |it| given_at(it) + STARTS_WITHIN)
    }

    /// The date of a take or an assignment. If it states none, it may have waited for this process, or for all the machine.
    pub fn of_grant(self, stated: Option<Time>) -> Date {
        let waited_from =
            self.connected_after.filter(|&it| self.accepted_at - it > HAS_WAITED_FROM);
        let given = match self.stalled_from.or(waited_from) {
            Some(earliest) => Given { earliest, latest: self.accepted_at },
            None => self.connected_by.into(),
        };
        match stated {
            Some(it) => Given::from(it.min(given.latest)).into(),
            None => Date { given, queued_at: waited_from.map(|_| self.listener) },
        }
    }

    /// The date of a desk's release. That is compared only with this process's own commands, none of which came while it waited.
    pub fn of_desk_release(self, stated: Option<Time>) -> Date {
        let mut date = self.of_grant(stated);
        date.given.earliest = (date.given.earliest + HAS_WAITED_FROM).min(date.given.latest);
        date
    }

    /// The same for a crane's release. One that lay in the listener's queue with no date counts as given when it
    /// connected. A take that lay there with none may be older, and so loses.
    pub fn of_crane_release(self, stated: Option<Time>) -> Given {
        let Date { given, queued_at } = self.of_desk_release(stated);
        if queued_at.is_some() { self.connected_by.into() } else { given }
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    fn at(millis: u64) -> Time {
        Time::from_nanos(millis * 1_000_000)
    }

    /// It connected at this time, while the process stood still from 1 to 2 s.
    fn in_a_pause(connected: u64) -> Arrival {
        Arrival { connected_by: at(connected), ..Arrival::between(Some(at(900)), at(2_000)) }
    }

    #[test]
    fn a_grant_that_has_waited_undoes_nothing_from_while_it_waited() {
        let (waited, meanwhile) = (in_a_pause(1_900).of_grant(None), Given::from(at(1_500)).into());
        assert!(!waited.follows(meanwhile) && !Date::follows(meanwhile, waited));
        assert!(in_a_pause(1_900).of_grant(Some(at(1_800))).follows(meanwhile));
    }

    #[test]
    fn commands_that_have_waited_together_keep_their_order() {
        let first = in_a_pause(1_100).of_grant(None);
        assert!(in_a_pause(1_900).of_desk_release(None).follows(first));
    }

    #[test]
    fn a_command_that_has_waited_undoes_none_that_lay_behind_it_or_in_another_queue() {
        let older = in_a_pause(1_100);
        let newer = Arrival { accepted_at: at(2_001), ..in_a_pause(1_700) };
        let elsewhere = Arrival { listener: Listener::Network, ..newer };
        for date_of in [Arrival::of_grant, Arrival::of_desk_release] {
            assert!(date_of(newer, None).follows(older.of_grant(None)));
            assert!(!date_of(older, None).follows(newer.of_grant(None)));
            assert!(!date_of(elsewhere, None).follows(older.of_grant(None)));
        }
    }

    #[test]
    fn a_cranes_release_that_has_waited_counts_from_when_it_connected() {
        assert_eq!(in_a_pause(1_100).of_crane_release(None), at(1_100).into());
    }

    #[test]
    fn a_stated_date_can_only_make_a_command_older() {
        let arrival = Arrival::between(Some(at(5_000)), at(5_100));
        for (stated, given, start_by) in [(9_000, 5_100, 7_000), (4_000, 4_000, 6_000)] {
            assert_eq!(arrival.of_grant(Some(at(stated))).given, at(given).into());
            assert_eq!(arrival.start_by(Some(at(stated))), at(start_by));
        }
    }
}
