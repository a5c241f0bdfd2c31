//! Ordered, low-delay streams over several lossy paths.
//!
//! Every message is handed over intact, in order and within its deadline, or is reported lost by
//! number. An [`Endpoint`] runs the protocol of [`hawser_proto`] on sockets and threads of its own.
//! It has one connection to each peer, which carries streams in both directions. It starts from a
//! [`config`], read from a file or built in code, and stops when it is dropped. The UDP gateway, the
//! relay and the metrics server are in the crate `hawser-daemon`.
//!
//! The feature `tokio` adds the module `tokio`, whose handles can be awaited.
//!
//! A crane, which sends:
//!
//! ```no_run
#![doc = include_str!("../examples/crane.rs")]
//! ```
//!
//! And its console, which receives:
//!
//! ```no_run
#![doc = include_str!("../examples/console.rs")]
//! ```

pub mod config;
pub mod runtime;
pub mod stats;

mod endpoint;
mod error;

pub use config::Direction;
#[cfg(feature = "tokio")]
pub use endpoint::tokio;
pub use endpoint::{Endpoint, Event, Message, Receiver, RecvError, SendError, Sender, Sent};
pub use error::Error;
pub use hawser_proto::{Alarm, ConnectionEvent, Epoch, MAX_MESSAGE, Route, Seq, Time, TimeDelta};
pub use runtime::clock::now;
pub use runtime::{Changes, EndpointControl};
