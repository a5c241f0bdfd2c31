//! The worker threads that run the protocol on sockets. `docs/runtime.md` describes them.
//!
//! An application needs only [`Endpoint`](crate::Endpoint). This module is for programs that bring
//! their own [`Adapter`] or their own kind of worker, as `hawser-daemon` does. It may change with
//! any minor version.
//!
//! A connection lives on one worker, with all its streams. Each worker has its own sockets, so the
//! peer's datagrams arrive on the right thread.

pub mod backlog;
pub mod clock;
pub mod packed;
pub mod pool;

mod adapter;
mod control;
mod engine;
mod peer;
mod poll_key;
mod removal;
mod reroute;
mod sockets;
mod stream;
mod uplinks;
mod worker;

pub use adapter::{Adapter, Deliveries, EventSink, MessageSource, SendStream};
pub use control::EndpointControl;
pub use engine::{Changes, Engine};
pub use sockets::try_socket;
pub use uplinks::uplinks;
