//! What one stream sends on which path, and when: the allocation, and the queues that carry it out.

mod allocate;
mod budget;
mod estimate;
mod forecast;
mod interleaver;
mod overflow;
mod profile;
mod queue;
mod ratios;

pub use allocate::{Allocation, allocate};
pub use budget::Budget;
pub use estimate::PathEstimate;
pub use interleaver::EncodingWindow;
pub use queue::PathQueue;
pub use ratios::{CLEAN_LOSS, Goal};
