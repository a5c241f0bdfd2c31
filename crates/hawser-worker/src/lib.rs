//! Shares one thread among many connections, without I/O: their turns, their timers and the control of
//! overload.
//!
//! An [`Endpoint`] and a [`RelayNode`] are plain state machines. Sockets, threads, clocks and entropy belong to the
//! host, which implements [`Io`], and for an endpoint [`Driver`] too. It calls [`Turn::run`], and then waits as
//! [`Next`] says. So the services and the simulator run the same code, in the same order.

#![forbid(unsafe_code)]

mod endpoint;
mod gathering;
mod relay;
#[cfg(any(test, feature = "testing"))]
pub mod testing;
#[cfg(test)]
mod tests;
mod turn;
mod urgent;

pub use endpoint::{ConnectionHandle, Driver, Endpoint, Portion};
pub use hawser_wire::format::trunk::{URGENT_PATTERN, is_urgent};
pub use relay::RelayNode;
pub use turn::{Batch, Io, Next, Node, Turn};
pub use urgent::URGENT;
