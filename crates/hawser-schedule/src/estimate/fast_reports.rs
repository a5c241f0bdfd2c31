//! Reports that come often enough to notice a cut while another path can still resend what it took.
//!
//! Each false alarm makes the other paths resend their live window. So the timeout learns the path's jitter, as far as
//! those paths have the time for that. See `journal/decisions/metered-paths.md`.

use hawser_wire::{TICK, Time, TimeDelta};

use crate::congestion::DELAY_NOISE;

/// The time between two of them.
pub const FAST_REPORT_INTERVAL: TimeDelta = TimeDelta::from_millis(3);
/// How long after its RTT a path with no jitter is known to be cut.
pub const FAST_DETECTION: TimeDelta = TimeDelta::from_nanos(FAST_REPORT_INTERVAL.as_nanos() * 2);
/// Each report takes this off the allowance for jitter, which is about a millisecond in ten seconds.
const JITTER_DECAY: TimeDelta = TimeDelta::from_nanos(400);

#[derive(Debug, Default)]
pub struct FastReports {
    wanted_since: Option<Time>,
    /// How much longer than [`FAST_DETECTION`] the timeout may be, and how much longer it should be.
    spare_time: TimeDelta,
    jitter: TimeDelta,
}

impl FastReports {
    /// Asks for them, with the time that the detection of a cut has to spare, or stops them.
    pub fn set(&mut self, now: Time, spare_time: Option<TimeDelta>) {
        self.wanted_since = spare_time.map(|_| self.wanted_since.unwrap_or(now));
        self.spare_time = spare_time.unwrap_or_default().min(TICK);
    }

    pub fn are_wanted(&self) -> bool {
        self.wanted_since.is_some()
    }

    /// The time between reports that the peer is asked for.
    pub fn interval(&self) -> TimeDelta {
        if self.are_wanted() { FAST_REPORT_INTERVAL } else { TICK }
    }

    /// How long after its RTT the report of a packet is overdue, if the packet was `sent` under fast reports.
    pub fn timeout(&self, sent: Time) -> Option<TimeDelta> {
        // The peer reads the request in a control packet, and follows it from its next tick.
        self.wanted_since.filter(|&since| sent > since + TICK * 2)?;
        Some(FAST_DETECTION + self.jitter.min(self.spare_time))
    }

    /// Takes in a report of new packets that have arrived. One stall of a host raises the timeout only a little.
    pub fn handle_report(&mut self, now: Time, overdue_at: Time) {
        let lacking = (now + DELAY_NOISE - overdue_at).min(FAST_REPORT_INTERVAL);
        self.jitter = (self.jitter + lacking - JITTER_DECAY).min(self.spare_time);
    }
}
