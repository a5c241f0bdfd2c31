//! When a command was given, from its `listed_at` and from what is known of its connection.

use hawser_proto::{Given, Time, TimeDelta};

/// A client waits five seconds for an answer, and a take or an assignment can have its effect for up to three. So it
/// must start within the rest. Otherwise a host that was paused would obey a command that has long been given up.
pub const STARTS_WITHIN: TimeDelta = TimeDelta::from_secs(2);
/// A connection that seems younger may not have waited at all, since an idle listener is looked at only five times a second.
const HAS_WAITED_FROM: TimeDelta = TimeDelta::from_millis(300);

/// What a listener knows of the connection that has brought a command.
#[derive(Clone, Copy, Debug)]
pub struct Arrival {
    /// The client had not connected before this. There is none if it has given up.
    pub connected_after: Option<Time>,
    /// It had connected by this time. The kernel knows that of a TCP connection, even if the process stood still.
    pub connected_by: Time,
    /// A time after it connected, and before this process read its request.
    pub accepted_at: Time,
    /// The start of a recent stall of this process. If all the machine stood still, the client may have been trying since then.
    pub stalled_from: Option<Time>,
}

impl Arrival {
    /// Of a connection at the Unix socket, which the kernel does not date.
    pub fn between(connected_after: Option<Time>, accepted_at: Time) -> Self {
        Self { connected_after, connected_by: accepted_at, accepted_at, stalled_from: None }
    }

    /// The last time at which the command may start.
    pub fn start_by(self, listed_at: Option<Time>) -> Time {
        let given_at = |it: Time| listed_at.unwrap_or(it).min(it);
        self.connected_after.map_or(Time::default(), |it| given_at(it) + STARTS_WITHIN)
    }

    /// A client's date may be too early by as long as its list took. It may have connected before that, as a pool does.
    pub fn of_dated(self, now: Time, listed_at: Time) -> Given {
        let earliest = if listed_at <= now { listed_at } else { self.connected_by };
        Given { earliest, latest: earliest.max(self.connected_by) }
    }

    /// One with no date may have waited for this process, or for all the machine. No command came here meanwhile.
    pub fn of_release(self, now: Time, listed_at: Option<Time>) -> Given {
        let waited_from =
            self.connected_after.filter(|&it| self.accepted_at - it > HAS_WAITED_FROM);
        let stood_still_by = self.stalled_from.or(waited_from).map(|it| it + HAS_WAITED_FROM);
        let undated = stood_still_by.map_or(self.connected_by, |it| it.min(self.connected_by));
        self.of_dated(now, listed_at.unwrap_or(undated))
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    const NOW: Time = Time::from_nanos(5_200_000_000);

    fn at(millis: u64) -> Time {
        Time::from_nanos(millis * 1_000_000)
    }

    fn between(earliest: u64, latest: u64) -> Given {
        Given { earliest: at(earliest), latest: at(latest) }
    }

    #[test]
    fn a_release_that_has_waited_may_be_from_any_time_of_the_pause_until_it_connected() {
        let local = Arrival::between(Some(at(900)), at(2_000));
        assert_eq!(local.of_release(NOW, None), between(1_200, 2_000));
        for (connected, earliest) in [(1_100, 1_100), (1_900, 1_200)] {
            let remote = Arrival { connected_by: at(connected), ..local };
            assert_eq!(remote.of_release(NOW, None), between(earliest, connected));
        }
        assert_eq!(local.of_release(NOW, Some(at(1_800))), between(1_800, 2_000));
    }

    #[test]
    fn a_command_on_an_early_connection_counts_from_its_date() {
        let arrival = Arrival::between(Some(at(4_000)), at(4_100));
        assert_eq!(arrival.of_release(NOW, Some(at(4_900))), between(4_900, 4_900));
    }

    #[test]
    fn a_date_from_the_future_makes_no_command_younger() {
        let arrival = Arrival::between(Some(at(5_000)), at(5_100));
        assert_eq!(arrival.of_release(NOW, None), between(5_100, 5_100));
        for (listed_at, given, start_by) in [(9_000, 5_100, 7_000), (4_000, 4_000, 6_000)] {
            assert_eq!(arrival.of_dated(NOW, at(listed_at)), between(given, 5_100));
            assert_eq!(arrival.start_by(Some(at(listed_at))), at(start_by));
        }
    }
}
