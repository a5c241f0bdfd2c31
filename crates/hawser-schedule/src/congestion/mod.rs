//! How fast one path may send: the congestion controller, its limits and the pacing.

mod burst;
mod controller;
mod filler;
mod history;
mod level;
mod lower_effort;
mod pacing;
mod repair_limit;
mod short_queue;
mod train_limit;
mod trains;

pub use burst::RESUME_AT;
pub use controller::{Conditions, Controller, LEAST_SHARE, Rates, UNHINDERED_SHARE, UntriedWindow};
pub(crate) use controller::{DELAY_NOISE, MIN_QUEUE};
pub use filler::{Filler, Spacing};
pub(crate) use history::LONG_FILTER;
pub use pacing::{Headroom, MAX_SLACK, Pacing, Restraint};
