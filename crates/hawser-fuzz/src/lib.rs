//! The fuzz targets. `scripts/fuzz` runs them under libFuzzer, and this crate's test replays the
//! saved corpus.
//!
//! Most targets read their input as a script of actions by an attacker with real keys. Each field
//! of an action has its valid value unless the script changes it. So a short input reaches deep
//! into the protocol, and one more byte makes something wrong there. A target panics if a rule that
//! it checks is broken.

mod application;
mod config;
mod consoles;
mod decoder;
mod fixture;
mod forge;
mod liar;
mod parsers;
mod peer;
mod receipts;
mod relay;
mod ring;
mod tape;

pub use config::config;
pub use consoles::consoles;
pub use decoder::decoder;
pub use liar::liar;
pub use parsers::parsers;
pub use peer::peer;
pub use receipts::receipts;
pub use relay::relay;
pub use ring::ring;
