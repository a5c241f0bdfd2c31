//! What an endpoint tells its connections, and so their peers, about its thread.

use hawser_plane::line::Load;
use hawser_wire::format::control::ThreadLoad;
use hawser_wire::{Time, TimeDelta};

use super::{ConnectionHandle, Endpoint};

/// A shorter standing wait is noise.
pub(super) const WATCH_FROM: TimeDelta = TimeDelta::from_millis(3);
/// A thread is *late* if its input waits this long.
const LATE_FROM: TimeDelta = TimeDelta::from_millis(15);
/// From this wait on it is *swamped*: its marks come too late to report the losses in time.
const SWAMPED_FROM: TimeDelta = TimeDelta::from_millis(50);
/// The busy shares of each [`ThreadLoad`]. A thread that is always busy may still take more, in longer turns. So it is
/// full only if its input waits too, or overflows.
const MODERATE_FROM: f64 = 0.25;
const HIGH_FROM: f64 = 0.9;
/// A thread is *crowded* if one step for each of its connections takes this long. Their default keep-alives could then
/// take a few percent of its time.
const CROWDED_ROUND: TimeDelta = TimeDelta::from_micros(500);

/// What an endpoint measures beside its [line](hawser_plane::line).
#[derive(Default)]
pub(super) struct Meter {
    /// The part of this turn that went to the connections whose peer is missing. They only use up what is left.
    pub spare: TimeDelta,
    /// How long this turn is known to have waited for its core.
    pub delayed: TimeDelta,
    /// When this window began, the time in its turns, and what they have read from the paths' sockets.
    began: Time,
    worked: TimeDelta,
    pub bytes: usize,
    /// The bytes a second of the last window.
    pub byte_rate: f64,
    /// What this window has sent, and the last one's bytes a second in both directions.
    pub sent_bytes: usize,
    pub traffic: f64,
    is_crowded: bool,
}

impl Meter {
    /// Returns the time that a turn of this `length` counts for.
    pub fn end_turn(&mut self, length: TimeDelta) -> TimeDelta {
        self.worked = self.worked + length;
        length + std::mem::take(&mut self.delayed) - std::mem::take(&mut self.spare)
    }

    /// In each of the window's `steps`, one of the `connections` took in a packet or was served.
    pub fn end_window(&mut self, now: Time, steps: u64, connections: usize) {
        let [byte_rate, traffic] = [self.bytes, self.bytes + self.sent_bytes]
            .map(|bytes| bytes as f64 / (now - self.began).as_secs_f64());
        let is_crowded = self.worked * connections as u64 >= CROWDED_ROUND * steps;
        *self = Self { began: now, byte_rate, traffic, is_crowded, ..Self::default() };
    }
}

impl Endpoint {
    /// Call it before a connection transmits, or reads a control packet.
    pub(super) fn tell_load(&mut self, now: Time, handle: ConnectionHandle) {
        let Load { busy, wait, absence, overflows, .. } = self.line.load;
        let load = match busy {
            _ if self.is_swamped() => ThreadLoad::Full,
            HIGH_FROM.. if wait > WATCH_FROM || overflows => ThreadLoad::Full,
            HIGH_FROM.. => ThreadLoad::High,
            MODERATE_FROM.. => ThreadLoad::Moderate,
            _ => ThreadLoad::Light,
        };
        let held = self.newcomers.first().map_or(TimeDelta::ZERO, |(_, since)| now - since);
        let is_late = overflows || wait.max(self.line.turn_wait()).max(held) > LATE_FROM;
        let connection = &mut self.slots[handle.0].connection;
        connection.set_thread_load(now, load, is_late, self.meter.is_crowded);
        connection.expect_absence(absence);
        if connection.is_searching(now) {
            self.rush.count(now, connection.config().id, is_late);
        }
        if self.rush.is_on(now) {
            connection.note_rush(now);
        }
    }

    /// Its busy share need not show that: its peers then seem missing, and the time for those counts as spare.
    fn is_swamped(&self) -> bool {
        let Load { wait, is_behind, is_flooded, .. } = self.line.load;
        is_behind && wait > SWAMPED_FROM && !is_flooded
    }

    #[cfg(test)]
    pub(crate) fn set_full(&mut self, is_full: bool) {
        self.line.load = Load { busy: is_full.into(), overflows: is_full, ..Load::default() };
        self.meter.is_crowded = is_full;
    }
}

#[cfg(test)]
mod tests {
    use hawser_proto::testing::example_config;

    use super::*;

    /// Otherwise its idle connections would call their peers, and keep it swamped.
    #[test]
    fn a_swamped_thread_is_full_although_its_time_for_missing_peers_counts_as_spare() {
        let mut endpoint = Endpoint::default();
        let config = example_config(hawser_wire::Role::Responder);
        let handle = endpoint.add(Time::default(), config, &[0, 1], [0; 32]);
        (endpoint.line.load.busy, endpoint.line.load.wait) = (0.7, TimeDelta::from_secs(2));
        let loads = [false, true].map(|is_behind| {
            endpoint.line.load.is_behind = is_behind;
            endpoint.transmit(Time::default(), handle);
            endpoint.connection(handle).thread_load
        });
        assert_eq!(loads, [ThreadLoad::Moderate, ThreadLoad::Full]);
    }
}
