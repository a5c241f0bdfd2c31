//! What the peer's reports say about one path: its delay, its loss, its delivery rate and its state.

mod bottleneck;
mod by_stream;
mod control;
mod deadlines;
mod delay;
mod estimator;
mod fast_reports;
mod loss;
mod one_way;
mod probation;
mod recent;
mod sent;
mod silence;
mod state;

pub use by_stream::CountsByStream;
pub use control::{ControlTimer, TICK_JITTER};
pub use deadlines::{
    DeadlineState, LIGHT_SHARE, STALLS_RECUR_WITHIN, StreamSummary, more_urgent, most_urgent,
};
pub use delay::Interval;
pub use estimator::{Estimator, Feedback};
pub(crate) use fast_reports::FAST_DETECTION;
pub use fast_reports::FAST_REPORT_INTERVAL;
pub use one_way::OneWayDetector;
pub use recent::Recent;
pub use sent::Departure;
pub(crate) use state::FAULT_MEMORY;
pub use state::{Context, DOWN_AFTER, PathState, StateMachine};
