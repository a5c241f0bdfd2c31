//! The way in: from a thread's datagrams to its applications' messages.

mod messages;
mod sorted;
mod spot_checks;
mod texts;

pub use messages::{Message, Messages};
pub use sorted::{Arrived, Chain, Gathered, Origin, Sorted};
pub use spot_checks::SpotChecks;
pub use texts::{Fresh, Text, Texts};
