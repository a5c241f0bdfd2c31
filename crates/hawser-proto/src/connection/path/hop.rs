//! The part of a path that outlives sessions.

use crate::hop::FirstHop;
use crate::pacer::ControlBudget;
use crate::{PathStats, Rate};

/// A path's first hop and its counters. The handshake needs the hop before there is a
/// [`Path`](super::Path), and the counters must not start again with each session.
pub struct Hop {
    pub link: FirstHop,
    /// Limits the initiations and the hop's own requests. Replies have other budgets.
    pub control_budget: ControlBudget,
    pub stats: PathStats,
}

impl Hop {
    /// `rate` is the path's configured rate.
    pub fn new(link: FirstHop, rate: Rate) -> Self {
        Self { link, control_budget: ControlBudget::new(rate), stats: PathStats::default() }
    }
}
