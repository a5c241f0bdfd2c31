//! When a command was given, from its `listed_at` and from what is known of its connection and its request.

use std::ops::Range;

use hawser_proto::{Given, Time, TimeDelta};

/// A client waits five seconds for an answer, and a take or an assignment can have its effect for up to three. So it
/// must start within the rest. Otherwise a host that was paused would obey a command that has long been given up.
pub const STARTS_WITHIN: TimeDelta = TimeDelta::from_secs(2);
/// What seems younger may not have waited at all, since an idle socket is looked at only five times a second.
const HAS_WAITED_FROM: TimeDelta = TimeDelta::from_millis(300);
/// A machine that has stood still takes in all that has waited for it at most so long before this process goes on.
const THAWS_WITHIN: TimeDelta = TimeDelta::from_millis(100);

/// How this process has come to see a connection or a request.
#[derive(Clone, Debug)]
pub struct Sighting {
    /// It was not there yet.
    pub absent_at: Time,
    /// It had come by then. The kernel knows that of TCP, even if the process stood still. Otherwise it is `seen_at`.
    pub came_by: Time,
    pub seen_at: Time,
    /// The kernel has dated it, and its client is on this machine. So it has waited nowhere before `came_by`.
    pub is_exact: bool,
    /// A recent stall of this process. If all the machine stood still, a client elsewhere may have been trying since its start.
    pub stall: Option<Range<Time>>,
}

impl Sighting {
    /// When its client sent it. What the kernel has dated in the middle of a stall did not wait for the machine.
    pub fn sent(&self) -> Given {
        let gaps = self.stall.clone().into_iter().chain([self.absent_at..self.seen_at]);
        let doubts = gaps.filter(|it| !self.is_exact && it.end - self.came_by < THAWS_WITHIN);
        let earliest = doubts.map(|it| it.start + HAS_WAITED_FROM).fold(self.came_by, Time::min);
        Given { earliest, latest: self.came_by }
    }

    /// The same for a request that could not be sent until this process had `greeted` the client of this connection.
    /// A client that has then left the connection idle, as a pool does, was not waiting for that.
    pub fn sent_after(&self, connection: &Self, greeted: Time) -> Given {
        let (own, connected) = (self.sent(), connection.sent());
        match self.absent_at > greeted {
            true => own,
            false => Given {
                earliest: connected.earliest + (own.earliest - greeted),
                latest: connected.latest + (own.latest - greeted),
            },
        }
    }
}

/// What a listener knows of a command.
#[derive(Clone, Copy, Debug, Default)]
pub struct Arrival {
    /// The client had not connected before this. There is none if it has given up.
    pub connected_after: Option<Time>,
    /// When it had its request ready.
    pub sent: Given,
}

impl Arrival {
    /// The last time at which the command may start.
    pub fn start_by(self, listed_at: Option<Time>) -> Time {
        let given_at = |it: Time| listed_at.unwrap_or(it).min(it);
        self.connected_after.map_or(Time::default(), |it| given_at(it) + STARTS_WITHIN)
    }

    /// A client's date may be too early by as long as its list took. Only a release may have none.
    pub fn given(self, listed_at: Option<Time>) -> Given {
        let earliest = listed_at.unwrap_or(self.sent.earliest);
        Given { earliest, latest: earliest.max(self.sent.latest) }
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    fn at(millis: u64) -> Time {
        Time::from_nanos(millis * 1_000_000)
    }

    fn between(earliest: u64, latest: u64) -> Given {
        Given { earliest: at(earliest), latest: at(latest) }
    }

    fn seen(times: [u64; 3]) -> Sighting {
        let [absent_at, came_by, seen_at] = times.map(at);
        Sighting { absent_at, came_by, seen_at, is_exact: false, stall: None }
    }

    #[test]
    fn what_has_waited_is_from_any_time_of_the_pause_unless_the_kernel_has_dated_it() {
        for (came_by, earliest) in [(2_000, 1_200), (1_950, 1_200), (1_100, 1_100), (1_900, 1_900)]
        {
            let stall = Some(at(900)..at(2_000));
            for it in [None, stall].map(|stall| Sighting { stall, ..seen([900, came_by, 2_000]) }) {
                assert_eq!(it.sent(), between(earliest, came_by));
            }
        }
    }

    #[test]
    fn what_comes_from_another_machine_just_after_a_stall_may_be_from_that() {
        for seen_at in [2_500, 2_750] {
            let it = Sighting { stall: Some(at(900)..at(2_000)), ..seen([2_400, 2_500, seen_at]) };
            assert_eq!(it.sent(), between(1_200, 2_500));
            assert_eq!(Sighting { is_exact: true, ..it }.sent(), between(2_500, 2_500));
        }
    }

    #[test]
    fn a_request_counts_from_its_arrival_less_its_clients_wait_for_the_handshake() {
        let (connection, greeted) = (seen([900, 1_100, 2_000]), at(2_010));
        for (request, sent) in [
            ([2_010, 2_010, 2_010], 1_100),
            ([2_010, 2_100, 2_100], 1_190),
            ([2_610, 2_700, 2_700], 2_700),
            ([2_610, 2_700, 4_000], 2_700),
        ] {
            assert_eq!(seen(request).sent_after(&connection, greeted), between(sent, sent));
        }
    }

    #[test]
    fn a_command_counts_from_its_date_until_it_was_sent() {
        let arrival = Arrival { connected_after: Some(at(4_000)), sent: between(4_100, 4_500) };
        for (listed_at, given, start_by) in [
            (None, between(4_100, 4_500), 6_000),
            (Some(3_000), between(3_000, 4_500), 5_000),
            (Some(4_900), between(4_900, 4_900), 6_000),
        ] {
            assert_eq!(arrival.given(listed_at.map(at)), given);
            assert_eq!(arrival.start_by(listed_at.map(at)), at(start_by));
        }
    }
}
