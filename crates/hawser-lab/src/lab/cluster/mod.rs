//! What a lab needs only when it spans machines, which have different clocks and no control
//! channel.
//!
//! The command line gives each host its [`placement`]. The emulated links cross the real network in
//! [`tunnel`]s. A console's messages carry a [`stamp`], from which the crane's host reconstructs the
//! [`inferred_sends`]; it [`probe`]s the console's host to compare their [`clocks`].
//! [`bare`] measures the network with no transport on it.

pub mod bare;
mod bundle;
pub mod clocks;
pub mod inferred_sends;
pub mod placement;
pub mod probe;
pub mod stamp;
pub mod tunnel;
