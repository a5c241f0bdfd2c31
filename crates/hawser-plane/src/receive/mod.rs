//! The way in: from a thread's datagrams to its applications' messages.

mod messages;
mod sorted;
mod texts;

pub use messages::{Message, Messages};
pub use sorted::{Arrived, Chain, Gathered, Origin, Sorted};
pub use texts::{Fresh, Text, Texts};
