//! Whether a path's packets are unreported only because the peer has not read them yet.
//!
//! A peer reads its paths in the order of arrival. So a path has failed only once the peer has read a later packet of
//! another path, as in RACK (RFC 8985). Silence on all paths is more often a stall than a cut, and more packets would
//! only fill that peer's sockets. `journal/decisions/one-line.md` has the measurements.

use hawser_wire::format::report::Report;
use hawser_wire::{TICK, Time, TimeDelta};

/// For how long it is taken for a stall.
const PATIENCE: TimeDelta = TimeDelta::from_millis(100);
/// A packet has arrived this long after its path's least delay.
const ARRIVES_WITHIN: TimeDelta = TimeDelta::from_millis(8);

#[derive(Debug, Default)]
pub struct Silence {
    /// A cut of this path alone would explain a silence so far, since the others are slower and may rest.
    pub may_be_own_cut: bool,
    /// By this end's clock: when the last report was written, and up to when its writer had read its packets.
    reported_at: Time,
    read_to: Time,
    /// After a silence, the peer may need as long again to read what has come.
    catches_up_by: Time,
}

impl Silence {
    /// The report was written at `stamp` by the peer's clock, and at `reported_at` by this end's.
    pub fn handle_report(&mut self, report: &Report, stamp: Time, reported_at: Time) {
        let gap = reported_at - std::mem::replace(&mut self.reported_at, reported_at);
        if gap > TICK * 2 {
            self.catches_up_by = reported_at + gap.min(PATIENCE);
        }
        self.read_to = reported_at;
        if reported_at < self.catches_up_by {
            let newest = report.paths.iter().filter_map(|it| Some(it.arrivals.last()?.at)).max();
            self.read_to = reported_at - (stamp - newest.unwrap_or(stamp));
        }
    }

    /// How much later than usual the report of a packet may come, which could arrive at `earliest`.
    pub fn patience(&self, earliest: Time) -> TimeDelta {
        let arrived = earliest + ARRIVES_WITHIN;
        let may_be_cut = self.may_be_own_cut && self.reported_at < arrived;
        if self.read_to < arrived && !may_be_cut { PATIENCE } else { TimeDelta::ZERO }
    }
}
