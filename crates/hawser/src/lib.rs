//! Ordered, low-delay streams over several lossy paths.
//!
//! Every message is handed over intact, in order and within its deadline, or is reported lost by
//! number. `docs/library.md` is the guide.
//!
//! An [`Endpoint`] runs the protocol on sockets and threads of its own. It has one connection to each
//! [`Peer`], which carries [`Stream`]s in both directions. A [`Sender`] takes a stream's messages. A
//! [`Receiver`] yields the [`Event`]s of one stream, and [`Events`] those of many. The settings come
//! from a [file](Endpoint::open), or from a [`PeerBuilder`]. Or it [attaches](Endpoint::attach) to a running
//! `hawser endpoint`, and has the same handles for the streams of that.
//!
//! Each call that waits also has a form for async runtimes. With the feature `tokio`, those take part in
//! tokio's cooperative scheduling, so that a busy stream cannot starve other tasks.
//!
//! Both ends of a connection, in one program with no file:
//!
//! ```no_run
#![doc = include_str!("../examples/two_way.rs")]
//! ```

// Without the feature `internals`, what only the services use is unused.
#![cfg_attr(not(feature = "internals"), allow(dead_code, unused_imports))]

#[cfg(feature = "internals")]
#[doc(hidden)]
pub mod config;
#[cfg(feature = "internals")]
#[doc(hidden)]
pub mod recorder;
#[cfg(feature = "internals")]
#[doc(hidden)]
pub mod ring;
#[cfg(feature = "internals")]
#[doc(hidden)]
pub mod runtime;
#[cfg(feature = "internals")]
#[doc(hidden)]
pub mod stats;

#[cfg(not(feature = "internals"))]
mod config;
#[cfg(not(feature = "internals"))]
mod recorder;
#[cfg(not(feature = "internals"))]
mod ring;
#[cfg(not(feature = "internals"))]
mod runtime;
#[cfg(not(feature = "internals"))]
mod stats;

#[cfg_attr(feature = "internals", visibility::make(pub), doc(hidden))]
use runtime::clock::now;

mod endpoint;
mod error;

#[doc(inline)]
pub use config::{ConfigError, Direction, PathBuilder, PeerBuilder, StreamBuilder};
pub use endpoint::{
    Alarm, Endpoint, Event, Events, Expiry, Message, PathStats, Peer, PeerStats, Receiver,
    RecvError, SendError, Sender, Sent, Stream, StreamStats, TargetRate, generate_key,
};
#[doc(hidden)]
pub use endpoint::{Heir, Loan};
pub use error::Error;
#[doc(inline)]
pub use hawser_proto::{
    BadKey, Epoch, HandoverError, MAX_MESSAGE, Policy, Priority, PrivateKey, PublicKey, Role, Token,
};
#[doc(inline)]
pub use runtime::Changes;
