//! The way out of an end: messages are sealed into a stream's [`Window`], wait in its [`Lanes`], and leave as records.

mod lanes;
mod window;

pub use self::lanes::{Competing, Lanes, kind_of};
pub use self::window::{SOURCE_OVERHEAD, Window};
