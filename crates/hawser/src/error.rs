//! Why an endpoint or a relay could not start, or could not carry out a request.

use std::io::{self, ErrorKind};
use std::net::SocketAddr;
use std::path::PathBuf;

use crate::config::{ConfigError, Direction};

/// Why an endpoint could not start, or could not carry out a request.
#[derive(Debug, thiserror::Error)]
#[non_exhaustive]
pub enum Error {
    /// A setting is out of its range.
    #[error(transparent)]
    Invalid(#[from] ConfigError),
    /// A socket could not be opened.
    #[error("{place}: cannot open {address}: {cause}{}", remedy(cause))]
    Bind {
        /// The part of the configuration that asks for it.
        place: String,
        /// Where it was to be bound.
        address: SocketAddr,
        /// What the system said.
        cause: io::Error,
    },
    /// The tunnel's device could not be set up.
    #[error("tunnel: cannot {action}: {cause}{}", device_remedy(cause))]
    Device {
        /// What was being done, such as "make hawser0".
        action: String,
        /// What the system said.
        cause: io::Error,
    },
    /// The system refused a thread, a descriptor or random bytes.
    #[error("the system refused a resource: {0}{remedy}", remedy = remedy(.0))]
    System(io::Error),
    /// A stream of a gateway has no address for its application.
    #[error(
        "peer `{peer}`, stream `{stream}` has no `gateway`; give the application's UDP address"
    )]
    #[doc(hidden)]
    NoGateway {
        /// The peer's name.
        peer: String,
        /// The stream's name.
        stream: String,
    },
    /// The peer's name is taken, or its id is within its role.
    #[error("peer `{0}` has the name or the id of another; give it its own")]
    DuplicatePeer(String),
    /// No peer has this name.
    #[error("there is no peer `{0}`")]
    NoPeer(String),
    /// The peer has no stream of this name.
    #[error("peer `{peer}` has no stream `{stream}`")]
    #[non_exhaustive]
    NoStream {
        /// The peer's name.
        peer: String,
        /// The name asked for.
        stream: String,
    },
    /// The peer has no path of this name.
    #[error("the peer has no path `{0}`")]
    #[doc(hidden)]
    NoPath(String),
    /// The stream goes the other way.
    #[error("peer `{peer}` has no {direction} stream `{stream}`; that stream goes the other way")]
    #[non_exhaustive]
    WrongDirection {
        /// The peer asked for.
        peer: String,
        /// The stream asked for.
        stream: String,
        /// The direction asked for.
        direction: Direction,
    },
    /// Another handle gets the events of this stream, peer or endpoint.
    #[error("another handle gets the events of {0}; drop that one first")]
    Taken(String),
    /// A command to take or to release a peer has failed.
    #[error("peer `{peer}`: {cause}")]
    #[non_exhaustive]
    Handover {
        /// The peer's name.
        peer: String,
        /// Why.
        cause: hawser_proto::HandoverError,
    },
    /// The endpoint has no file to read again.
    #[error("the endpoint was not opened from a file; use `set_peers`")]
    NoFile,
    /// A reload asked for a change that only a restart can make.
    #[error("`{0}` cannot change while the service runs; put it back, or restart the service")]
    #[doc(hidden)]
    NeedsRestart(&'static str),
    /// The service at this socket cannot be reached, or has refused a request.
    #[error("cannot attach to {}: {cause}{}", socket.display(), attach_remedy(cause))]
    #[non_exhaustive]
    Attach {
        /// Where it was looked for.
        socket: PathBuf,
        /// What the system or the service said.
        cause: io::Error,
    },
    /// Another program is attached to this stream.
    #[error("another program is attached to {0}; stop that one first")]
    InUse(String),
    /// The endpoint is [attached](crate::Endpoint::attach), and only the service can do this.
    #[error(
        "this endpoint is attached to a service; use that service's file, `hawser take` or `hawser status`"
    )]
    Attached,
    /// This is the child of a `fork`, which has none of the endpoint's threads.
    #[error("this endpoint belongs to the parent process; open another after the `fork`")]
    Inherited,
    /// The endpoint has been shut down.
    #[error("the service has stopped")]
    Stopped,
}

impl From<io::Error> for Error {
    fn from(cause: io::Error) -> Self {
        Self::System(cause)
    }
}

fn remedy(cause: &io::Error) -> &'static str {
    const ENODEV: i32 = 19;
    const EMFILE: i32 = 24;
    match (cause.kind(), cause.raw_os_error()) {
        (ErrorKind::AddrInUse, _) => "; stop the program that has it, or choose another port",
        (ErrorKind::AddrNotAvailable, _) => "; use one of this host's addresses, from `ip address`",
        (ErrorKind::PermissionDenied, _) => "; use a port above 1023, or grant the privilege",
        (_, Some(ENODEV)) => "; use one of this host's interfaces, from `ip link`",
        (_, Some(EMFILE)) => "; raise the limit on open files",
        _ => "",
    }
}

fn attach_remedy(cause: &io::Error) -> &'static str {
    match cause.kind() {
        ErrorKind::NotFound | ErrorKind::ConnectionRefused => {
            "; start `hawser endpoint`, with `ring = true` on a stream. Its log names the socket"
        }
        ErrorKind::PermissionDenied => "; let this user enter the socket's directory",
        ErrorKind::WouldBlock => "; the service does not answer",
        _ => "",
    }
}

fn device_remedy(cause: &io::Error) -> &'static str {
    match cause.kind() {
        ErrorKind::PermissionDenied | ErrorKind::NotFound => {
            "; it needs CAP_NET_ADMIN and /dev/net/tun, so use the unit hawser-tunnel@ or run it as root"
        }
        ErrorKind::AlreadyExists => "; remove the host's own route, or set `routes = false`",
        ErrorKind::InvalidInput | ErrorKind::ResourceBusy => {
            "; choose a `device` that the host does not have"
        }
        _ => "",
    }
}
