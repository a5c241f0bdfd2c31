//! What a lab needs only when it spans machines, which have different clocks and no control
//! channel.
//!
//! Each host [`probe`]s its peers to measure the real [`network`]. A console's messages carry a
//! [`stamp`], from which the crane's host reconstructs the [`inferred_sends`].

pub mod inferred_sends;
pub mod network;
pub mod probe;
pub mod stamp;
