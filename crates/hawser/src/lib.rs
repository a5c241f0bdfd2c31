//! One ordered, low-delay stream over several lossy paths.
//!
//! Every message is handed over intact, in order and within its deadline, or is reported lost by
//! number. This crate puts the protocol of [`hawser_proto`] on sockets and threads, in three forms:
//!
//! - an [`Endpoint`], for a program that links the library;
//! - a [`Gateway`], for programs that speak UDP, which is what `hawser endpoint` runs;
//! - a [`Relay`], which is what `hawser relay` runs.
//!
//! Each is started from its [`config`], works on threads of its own, and stops when it is dropped.
//! The feature `tokio` adds the module `tokio`, whose handles can be awaited.
//!
//! A console:
//!
//! ```no_run
#![doc = include_str!("../examples/console.rs")]
//! ```
//!
//! And its crane:
//!
//! ```no_run
#![doc = include_str!("../examples/crane.rs")]
//! ```

pub mod config;
pub mod frame;
pub mod monitor;
pub mod notice;
pub mod stats;

mod backlog;
mod clock;
mod crew;
mod engine;
mod error;
mod gateway;
mod library;
mod packed;
mod relay;

pub use clock::now;
pub use engine::EndpointControl;
pub use error::Error;
pub use gateway::{Changes, Gateway};
pub use hawser_proto::{Alarm, ConnectionEvent, Epoch, MAX_MESSAGE, Route, Seq, Time, TimeDelta};
#[cfg(feature = "tokio")]
pub use library::tokio;
pub use library::{Endpoint, Event, Message, Receiver, RecvError, SendError, Sender, Sent};
pub use relay::{Relay, RelayControl};
