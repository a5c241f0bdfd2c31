//! What the tests are played with. None of these files has tests of its own.

pub mod load;
pub mod namespace;
pub mod quay;
pub mod site;
