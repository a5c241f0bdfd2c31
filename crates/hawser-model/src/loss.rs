//! How a hop loses datagrams.

use std::ops::Range;

use fastrand::Rng;
use serde::{Deserialize, Serialize};

/// A hop's loss process. Gaps between losses are always memoryless.
#[derive(Clone, Copy, Debug, Deserialize, Serialize)]
#[serde(deny_unknown_fields, rename_all = "snake_case")]
pub enum Loss {
    /// Outages in time, of exponential length.
    Fades {
        /// The long-run share lost.
        share: f64,
        /// The mean length.
        mean_ms: f64,
    },
    /// Runs of datagrams.
    Bursts {
        /// The long-run share lost.
        share: f64,
        /// The mean length; `1 / (1 - share)` and not `fixed` makes losses independent.
        packets: f64,
        /// Whether every run is of the mean length, or lengths are geometric.
        fixed: bool,
    },
}

/// One fade or burst.
pub(crate) struct Outage {
    pub path: usize,
    pub time: Range<f64>,
}

impl Loss {
    /// Outages of this mean length in time.
    pub fn fades(share: f64, mean_ms: f64) -> Self {
        Self::Fades { share, mean_ms }
    }

    /// Runs of exactly this many datagrams.
    pub fn bursts(share: f64, packets: f64) -> Self {
        Self::Bursts { share, packets, fixed: true }
    }

    /// Draws the times, up to `span_ms`, in which a hop loses what departs.
    pub(crate) fn outages(
        self,
        departures: &[f64],
        span_ms: f64,
        rng: &mut Rng,
    ) -> Vec<Range<f64>> {
        let mut exponential = |mean: f64| -mean * (1.0 - rng.f64()).ln();
        let (mut outages, mut end) = (Vec::new(), 0.0);
        match self {
            Self::Fades { share, mean_ms } => loop {
                let start = end + exponential(mean_ms * (1.0 - share) / share);
                if start.is_nan() || start >= span_ms {
                    return outages;
                }
                end = start + exponential(mean_ms);
                outages.push(start..end);
            },
            Self::Bursts { share, packets, fixed } => loop {
                let mut geometric =
                    |mean: f64| 1.0 + exponential(-1.0 / (-1.0 / mean).ln_1p()).floor();
                let start = end + geometric(packets * (1.0 - share) / share);
                if start >= departures.len() as f64 {
                    return outages;
                }
                end = start + if fixed { packets } else { geometric(packets) };
                let last = departures[(end as usize).min(departures.len()) - 1];
                outages.push(departures[start as usize]..last.next_up());
            },
        }
    }
}
