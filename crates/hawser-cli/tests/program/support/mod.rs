//! What the tests share. None of these files has tests of its own.

pub mod applications;
pub mod background;
pub mod direct;
pub mod fixture;
pub mod lab_network;
pub mod load;
pub mod machine;
pub mod manual;
pub mod namespace;
pub mod proxy;
pub mod quickstart;
pub mod stalls;
pub mod standstills;
pub mod test_network;
