//! How many sources, copies and repairs of one stream each path carries.

mod after_cut;
mod allocation;
mod budget;
mod droppers;
mod estimate;
mod forecast;
mod hop_receipts;
mod profile;
mod ratios;

pub use allocation::{Allocation, LONG_WINDOW, Share, allocate};
pub use budget::{Budget, FULL_EFFICIENCY};
pub use estimate::{CLEAN_LOSS, LOSSY, PathEstimate, is_overfull};
pub(crate) use estimate::{COVER_FAILURE, SPARE_CAPACITY, Standing};
pub use hop_receipts::is_rate_test;
pub use ratios::{Goal, MAX_RATIO};
