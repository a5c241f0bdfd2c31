//! Whether a relay's repairs may move in time, so that they leave in one send with a frame.
//!
//! `journal/decisions/fewer-runs.md` has the measurements.

use super::estimate::PathEstimate;

/// From this [`PathEstimate::window_to_burst`] on, a repair loses nothing by leaving one frame early.
const SHORT_FADES: f64 = 4.5;

pub(super) fn relay_may_batch(path: &PathEstimate) -> bool {
    let is_calm = !(path.congested || path.has_queued || path.stalls() || path.may_flap);
    path.is_active() && is_calm && path.window_to_burst() >= SHORT_FADES
}
