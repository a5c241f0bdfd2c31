//! The log of an endpoint or a relay: one JSON object a line. `docs/log.md` lists them.
//!
//! Workers only add to bounded queues. A separate thread formats and writes the lines, so an output
//! that blocks delays no packet.

mod line;
mod once;
mod rate_limit;
mod runs;
mod share;
mod stream;
pub mod trace;
mod writer;

pub use hawser::recorder::Cause;
pub(crate) use line::wall_time;
pub use line::{Action, Changes, Command, Event, Incident, Level, Line, Numbers, StreamName};
pub(crate) use rate_limit::RateLimit;
pub(crate) use stream::{Losses, StreamLog};
pub(crate) use writer::Log;
pub use writer::{Logger, Output};
