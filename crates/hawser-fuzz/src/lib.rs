//! The bodies of the fuzz targets. `scripts/fuzz` runs them under libFuzzer, and this crate's test
//! replays what that kept.
//!
//! Most read their input as a script of moves by an adversary with real keys. Each field of a move
//! is honest unless the script says otherwise, so a few bytes reach deep and one more goes wrong
//! there. Every target panics if a rule that it checks is broken.

mod config;
mod decoder;
mod forge;
mod liar;
mod parsers;
mod receiver;
mod relay;
mod scene;
mod sender;
mod tape;

pub use config::config;
pub use decoder::decoder;
pub use liar::liar;
pub use parsers::parsers;
pub use receiver::receiver;
pub use relay::relay;
pub use sender::sender;
