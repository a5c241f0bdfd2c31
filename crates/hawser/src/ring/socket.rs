//! How an application asks `hawser endpoint` for its streams: one JSON value in each packet of a Unix socket, some
//! with descriptors. The service speaks only to answer, and each answer must be read before the next request. No message of a stream goes this way.

use std::io::{self, ErrorKind, IoSlice, IoSliceMut};
use std::mem::MaybeUninit;
use std::os::fd::{AsFd, BorrowedFd, OwnedFd};
use std::path::{Path, PathBuf};

use hawser_proto::Role;
use rustix::io::retry_on_intr;
use rustix::net::{
    AddressFamily, RecvAncillaryBuffer, RecvAncillaryMessage, RecvFlags, SendAncillaryBuffer,
    SendAncillaryMessage, SendFlags, SocketFlags, SocketType,
};
use serde::de::DeserializeOwned;
use serde::{Deserialize, Serialize};

use crate::config::{Direction, PeerSettings, StreamSettings};

/// It changes with the layout of the memory too, and with the kinds of record.
pub const VERSION: u32 = 3;
/// The slot of an application's bell that says that the list of streams may have changed.
pub const CHANGES_SLOT: u32 = 0;

/// The most streams or peers that one request may name.
pub const MOST_AT_ONCE: usize = 64;
/// These words are in the refusal of a stream that does not run, or is another user's.
pub const NO_SUCH_STREAM: &str = "has no such stream";

/// A peer with all its streams takes far less.
const LONGEST_PACKET: usize = 32 << 10;
const MOST_DESCRIPTORS: usize = 2;

/// From the application.
#[derive(Debug, Serialize, Deserialize)]
#[serde(rename_all = "snake_case")]
pub enum Request {
    /// The first, with the descriptor of its bell. The answer is [`Reply::Welcome`].
    Hello {
        /// Its [`VERSION`].
        version: u32,
        /// It reads a ring's capacity from its file's size. Otherwise that must follow from the deadline alone.
        #[serde(default)]
        takes_any_size: bool,
    },
    /// The answer is a [`Reply::Peer`] for each peer, and then [`Reply::Done`].
    List,
    /// With the descriptor of its [table of spells](super::SpellTable). It comes before any request for these peers'
    /// streams. The answer is [`Reply::Done`].
    Follow {
        /// Each peer's name, and its place in the table.
        peers: Vec<(String, usize)>,
    },
    /// Announces its next requests to attach, and to bind those that send. The service then asks its workers for all of
    /// them at once. The answer is [`Reply::Done`].
    Prepare {
        /// The peer, the stream and the slot of each.
        streams: Vec<(String, ListedStream, u32)>,
    },
    /// The answer is [`Reply::Attached`].
    Attach {
        /// The peer's name.
        peer: String,
        /// The stream, as it was listed.
        stream: ListedStream,
        /// Its slot in the application's bell.
        slot: u32,
    },
    /// Asks which bell to ring for the send stream that has this slot. The answer is [`Reply::Bound`].
    Bind {
        /// As in the request to attach.
        slot: u32,
    },
    /// Gives up the stream that has this slot. The answer is [`Reply::Done`].
    Detach {
        /// As in the request to attach.
        slot: u32,
        /// The service also ends the stream's epoch cleanly, and starts it again.
        restart: bool,
    },
}

/// From the service.
#[derive(Debug, Serialize, Deserialize)]
#[serde(rename_all = "snake_case")]
pub enum Reply {
    /// Its clock, since the application may be in another time namespace. It comes with a file in which this user's
    /// programs lock their streams, unless the service cannot make one.
    Welcome {
        /// What it reads now.
        now: u64,
        /// See [`hawser_io::time_namespace_offset`].
        clock_offset: Option<i64>,
        /// What its [`run_mark`] points at.
        run: PathBuf,
    },
    /// A peer that has rings for this user.
    Peer(ListedPeer),
    /// It comes with the stream's memory.
    Attached,
    /// It comes with a worker's bell, and that bell's eventfd.
    Bound {
        /// The number of that worker. Each has one bell for each application.
        worker: usize,
        /// The stream's slot in that bell.
        slot: u32,
    },
    /// Nothing more is to be said.
    Done,
    /// In place of the welcome: no stream is for this user.
    Stranger {
        /// As the service sees it.
        uid: u32,
    },
    /// Another application has the stream.
    Taken,
    /// The request has failed, for this reason.
    Refused(String),
}

/// What an application's events need to know of a peer.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct ListedPeer {
    /// What the service calls it.
    pub name: String,
    /// The connection id.
    pub id: u32,
    /// The names of its paths.
    pub paths: Vec<String>,
    /// The number and the name of each console.
    pub consoles: Vec<(u8, String)>,
    /// This end's number, if it is a console.
    pub console: Option<u8>,
    /// Those of its streams that this user may attach to.
    pub streams: Vec<ListedStream>,
}

/// The same of a stream.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct ListedStream {
    /// What both ends call it.
    pub name: String,
    /// Whether this end sends it.
    pub sends: bool,
    /// Its deadline.
    pub deadline_ns: u64,
}

impl ListedPeer {
    /// The entry of `peer`, with no streams yet.
    pub fn new(peer: &PeerSettings) -> Self {
        Self {
            name: peer.name.clone(),
            id: peer.config.id.0,
            paths: peer.sockets.iter().map(|path| path.name.clone()).collect(),
            consoles: peer
                .consoles
                .0
                .iter()
                .map(|(console, name)| (console.number(), name.clone()))
                .collect(),
            console: (peer.config.role == Role::Initiator)
                .then(|| peer.config.peers[0].console.number()),
            streams: Vec::new(),
        }
    }
}

impl ListedStream {
    /// The entry of `stream`.
    pub fn new(stream: &StreamSettings) -> Self {
        let sends = stream.direction == Direction::Send;
        Self { name: stream.name.clone(), sends, deadline_ns: stream.deadline.as_nanos() }
    }
}

/// The symbolic link beside `socket` that names the last run of a service that listened there. It outlasts that run, so
/// a program that has been held up can tell whether it has missed one.
pub fn run_mark(socket: &Path) -> PathBuf {
    beside(socket, "run")
}

/// A file whose name is the socket's, with one more ending.
pub fn beside(socket: &Path, ending: &str) -> PathBuf {
    let mut name = socket.as_os_str().to_owned();
    name.extend([".".as_ref(), std::ffi::OsStr::new(ending)]);
    name.into()
}

/// The descriptors of a packet that must have so many. The kernel drops those that a process has no room for.
pub fn exactly<const N: usize>(files: Vec<OwnedFd>) -> io::Result<[OwnedFd; N]> {
    let dropped = |_| io::Error::other("a descriptor was dropped; raise the limit on open files");
    files.try_into().map_err(dropped)
}

/// A socket of the kind that both sides use.
pub fn open() -> io::Result<OwnedFd> {
    Ok(rustix::net::socket_with(
        AddressFamily::UNIX,
        SocketType::SEQPACKET,
        SocketFlags::CLOEXEC,
        None,
    )?)
}

/// Sends one packet. It waits for room.
pub fn send(
    socket: impl AsFd,
    packet: &impl Serialize,
    descriptors: &[BorrowedFd<'_>],
) -> io::Result<()> {
    let text = serde_json::to_vec(packet)?;
    let mut space = [MaybeUninit::uninit(); rustix::cmsg_space!(ScmRights(MOST_DESCRIPTORS))];
    let mut control = SendAncillaryBuffer::new(&mut space);
    if !descriptors.is_empty() {
        assert!(control.push(SendAncillaryMessage::ScmRights(descriptors)));
    }
    retry_on_intr(|| {
        rustix::net::sendmsg(&socket, &[IoSlice::new(&text)], &mut control, SendFlags::NOSIGNAL)
    })?;
    Ok(())
}

/// Waits for one packet.
pub fn recv<T: DeserializeOwned>(socket: impl AsFd) -> io::Result<(T, Vec<OwnedFd>)> {
    let mut text = vec![0; LONGEST_PACKET];
    let mut space = [MaybeUninit::uninit(); rustix::cmsg_space!(ScmRights(MOST_DESCRIPTORS))];
    let mut control = RecvAncillaryBuffer::new(&mut space);
    let packet = retry_on_intr(|| {
        rustix::net::recvmsg(
            &socket,
            &mut [IoSliceMut::new(&mut text)],
            &mut control,
            RecvFlags::CMSG_CLOEXEC,
        )
    })?;
    let mut descriptors = Vec::new();
    for message in control.drain() {
        if let RecvAncillaryMessage::ScmRights(these) = message {
            descriptors.extend(these);
        }
    }
    match packet.bytes {
        0 => Err(io::Error::new(ErrorKind::UnexpectedEof, "the other side has gone")),
        len => Ok((serde_json::from_slice(&text[..len])?, descriptors)),
    }
}
