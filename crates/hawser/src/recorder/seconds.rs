//! A connection's time, divided by quality. Each second is as good as that of its worst stream.

use hawser_proto::TimeDelta;
use serde::{Deserialize, Serialize};

use super::period::{Period, Quality};

const SECOND: TimeDelta = TimeDelta::from_secs(1);

/// A connection's seconds since it was opened.
#[derive(Clone, Copy, Debug, Default, PartialEq, Serialize, Deserialize)]
pub struct ServiceSeconds {
    /// Each stream could carry messages, and 99.9% of them were taken in time.
    pub good: f64,
    /// With an outage, or with over 0.1% of one stream's messages missed.
    pub bad: f64,
    /// With a stream that carried nothing, or a stall of this end, for over half of the time.
    pub unavailable: f64,
    /// While this console was not in control, as far as it knew, or nobody controlled this crane.
    pub standby: f64,
}

#[derive(Default)]
pub(super) struct Seconds {
    pub total: ServiceSeconds,
    /// The second that is not over yet: the link's own time, and the worst of the streams that have ended theirs.
    link: Period,
    worst: Quality,
}

impl Seconds {
    /// Adds the link's part of a step. Returns whether that fills the second.
    pub fn add(&mut self, link: &Period) -> bool {
        self.total.standby += link.standby.as_secs_f64();
        self.link.add(link);
        self.link.up + self.link.down >= SECOND
    }

    /// The link's time down in this second was a hand-over that this end had not heard of yet.
    pub fn count_as_standby(&mut self) {
        self.total.standby += std::mem::take(&mut self.link.down).as_secs_f64();
    }

    pub fn add_stream(&mut self, quality: Option<Quality>) {
        self.worst = self.worst.max(quality.unwrap_or_default());
    }

    pub fn end(&mut self) {
        let link = std::mem::take(&mut self.link);
        *match std::mem::take(&mut self.worst).max(link.quality()) {
            Quality::Good => &mut self.total.good,
            Quality::Bad => &mut self.total.bad,
            Quality::Unavailable => &mut self.total.unavailable,
        } += (link.up + link.down).as_secs_f64();
    }
}
