//! How fast one path may send: the congestion controller, its limits and the pacing.

mod burst_limit;
mod controller;
mod filler;
mod level;
mod lower_effort;
mod pacing;
mod repair_limit;
mod short_queue;
mod trains;

pub use controller::{Conditions, Controller, LEAST_SHARE, UNHINDERED_SHARE, UntriedWindow};
pub(crate) use controller::{DELAY_NOISE, LONG_FILTER, MIN_QUEUE};
pub use filler::{Filler, Spacing};
pub use lower_effort::LowerEffort;
pub(crate) use pacing::BURST;
pub use pacing::{Headroom, MAX_SLACK, Pacing, RESUME_AT, Restraint};
pub use trains::Trains;
