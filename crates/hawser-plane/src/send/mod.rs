//! The way out of an end: messages are sealed into a stream's [`Window`], wait in its [`Lanes`], and leave in a [`Run`].

mod lanes;
mod run;
mod window;

pub use self::lanes::{Competing, Lanes};
pub use self::run::{Credit, Records, Run};
pub use self::window::{SOURCE_OVERHEAD, Window};
