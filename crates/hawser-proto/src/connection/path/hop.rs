//! The part of a path that outlives sessions.

use hawser_trunk::hop::{FirstHop, Trunks};
use hawser_wire::crypto::Entropy;
use hawser_wire::pacer::ControlBudget;
use hawser_wire::{Rate, Time};

use crate::handshake::Pair;
use crate::{ConnectionConfig, PathStats};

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

/// Creates the first hop of each path. The caller must [`close`](FirstHop::close) them.
pub fn first_hops(
    now: Time,
    (config, sockets): (&ConnectionConfig, &[usize]),
    pairs: &[Pair],
    entropy: &mut Entropy,
    trunks: &mut Trunks,
) -> Vec<FirstHop> {
    config.assert_valid();
    let direct = Vec::from_iter(pairs.iter().map(|pair| (pair.console, pair.direct_secret())));
    FirstHop::all(now, (config.id, config.role), (&config.paths, sockets), &direct, entropy, trunks)
}
