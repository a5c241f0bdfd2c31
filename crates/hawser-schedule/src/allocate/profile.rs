//! The shapes of repair that work best for each kind of loss.
//!
//! A *dense* repair combines the whole encoding window. It repairs nothing until there are enough
//! to repair everything, so it suits short bursts. A *sparse* repair combines two or three symbols
//! of very different ages. It repairs one symbol at once, so it suits long fades.

use super::estimate::PathEstimate;

/// How a path spends the ratio that is left after its copy of the stream.
#[derive(Clone, Copy, Debug)]
pub struct RepairProfile {
    /// The least [`PathEstimate::window_to_burst`] that the row is for.
    from: f64,
    /// The share that goes on dense repairs. The rest goes on sparse ones.
    pub dense_share: f64,
    /// The other paths stagger their copies only while this path's repair ratio is below this.
    pub stagger_below: f64,
}

/// The figures are missed deadlines with the fibre cut, from `journal/decisions/what-goes-where.md`.
const PROFILES: [RepairProfile; 4] = [
    // Fades of 2 ms: all dense misses 0.0013%, and all sparse 0.0070%.
    RepairProfile { from: 12.0, dense_share: 1.0, stagger_below: f64::INFINITY },
    // Bursts of 20 packets: a third dense misses 0.0028%, and all sparse 0.0076%.
    RepairProfile { from: 6.5, dense_share: 1.0 / 3.0, stagger_below: f64::INFINITY },
    // Fades of 5 ms: all sparse misses 0.020%, and all dense 0.024%.
    RepairProfile { from: 4.5, dense_share: 0.0, stagger_below: f64::INFINITY },
    // Fades of 10 ms: all sparse misses 0.065%, and all dense 0.100%. Plain copies on the other
    // path miss 0.052%, and staggered ones 0.055%, because a fade also takes the older symbol.
    RepairProfile { from: 0.0, dense_share: 0.0, stagger_below: 0.4 },
];

impl RepairProfile {
    pub fn of(path: &PathEstimate) -> Self {
        let row = PROFILES.into_iter().find(|row| path.window_to_burst() >= row.from);
        row.unwrap_or(PROFILES[PROFILES.len() - 1])
    }
}
