//! What one stream sends on which path, and when: the allocation, and the queues that carry it out.

mod after_cut;
mod allocate;
mod budget;
mod droppers;
mod estimate;
mod forecast;
mod gap;
mod overflow;
mod profile;
mod queue;
mod ratios;
mod repeats;

pub use allocate::{Allocation, allocate};
pub use budget::Budget;
pub use estimate::{
    CLEAN_LOSS, COVER_FAILURE, LOSSY, PathEstimate, SPARE_CAPACITY, Standing, is_overfull,
    relied_on,
};
pub use gap::GAP_TICKS;
pub use queue::{MAX_DENSE_DEGREE, PathQueue, Room};
pub use ratios::{Goal, MAX_RATIO};
