//! The way in: from a thread's datagrams to its applications' messages.

mod messages;
mod texts;

pub use messages::{Message, Messages};
pub use texts::{Fresh, Text, Texts};
