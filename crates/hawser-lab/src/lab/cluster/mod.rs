//! What a lab needs only when it spans machines, whose clocks differ and which cannot ask one another.
//!
//! Each host [`probe`]s its peers, and so has a view of the real [`network`]. A console's messages
//! carry a [`stamp`], from which the checker at the crane learns of the sends by [`hearsay`].

pub mod hearsay;
pub mod network;
pub mod probe;
pub mod stamp;
