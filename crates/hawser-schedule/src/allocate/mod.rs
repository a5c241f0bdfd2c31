//! How many sources, copies and repairs of one stream each path carries. Start at `planner.rs`.

mod allocation;
mod batching;
mod budget;
mod coding;
mod droppers;
mod estimate;
mod forecast;
mod goal;
mod hop_receipts;
mod planner;
mod protection;
mod ratios;
mod reserve;
mod slow_streams;
#[cfg(test)]
mod tests;

pub use allocation::{Allocation, Share};
pub use budget::{Budget, FULL_EFFICIENCY};
pub use estimate::{CLEAN_LOSS, LOSSY, PathEstimate, is_overfull};
pub(crate) use estimate::{COVER_FAILURE, SPARE_CAPACITY, Standing};
pub use goal::Goal;
pub use hop_receipts::is_rate_test;
pub use planner::{LONG_WINDOW, allocate};
pub use ratios::MAX_RATIO;
