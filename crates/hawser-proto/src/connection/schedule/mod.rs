//! The queues that carry out a stream's allocation, one for each path.

mod gap;
mod overflow;
mod queue;
mod repeats;

pub use gap::GAP_TICKS;
pub use queue::{MAX_DENSE_DEGREE, PathQueue, Room};
