//! What `rtp = true` adds to a gateway: RTCP in both directions, and requests for keyframes.
//!
//! Each end has a send stream and a receive stream. The send stream has the socket for the application's RTCP, so
//! the receive stream's RTCP leaves through that, and the application can answer at its source.
//! See `journal/decisions/rtp.md`.

mod camera;
mod packet;
mod saved;
mod splice;

use std::borrow::Cow;
use std::net::SocketAddr;

use hawser_io::{Datagram, Outgoing, Socket};

pub(super) use self::camera::Camera;
pub(super) use self::packet::{Translation, is_rtcp};
pub(crate) use self::saved::SavedSources;
pub(super) use self::splice::Splice;

/// The application of a send stream.
pub(super) enum Application {
    /// Its datagrams are not looked at.
    Plain,
    Camera(Box<Camera>),
    Player(Player),
}

pub(super) struct Player {
    /// Where it reads RTCP, once some has been sent to it.
    address: Option<SocketAddr>,
    /// The gateway's port is in the file, so the player may send from any of its own.
    is_port_known: bool,
    pub wants_keyframe: bool,
    /// From the camera to it.
    pub translations: Vec<Translation>,
}

impl Player {
    pub fn new(gateway: SocketAddr) -> Self {
        Self {
            address: None,
            is_port_known: gateway.port() != 0,
            wants_keyframe: false,
            translations: Vec::new(),
        }
    }
}

impl Application {
    /// The message for a datagram at the stream's own port, if it is to be sent.
    pub fn admit<'a>(&mut self, datagram: &Datagram<'a>) -> Option<Cow<'a, [u8]>> {
        let &Datagram { from, bytes, .. } = datagram;
        let mut message = Cow::Borrowed(bytes);
        match self {
            Self::Plain => {}
            Self::Camera(camera) => camera.note(datagram),
            // A player that has had no RTCP yet guesses a port, which may be another stream's.
            Self::Player(it)
                if packet::may_be_rtcp(bytes) && (it.is_port_known || it.address == Some(from)) =>
            {
                it.translations.iter().for_each(|it| it.reverse().apply_to_rtcp(message.to_mut()))
            }
            Self::Player(_) => return None,
        }
        Some(message)
    }

    /// Sends it an RTCP packet of the other end. `socket` is the stream's own, and a player reads at `player`.
    /// Returns whether the kernel has taken it.
    pub fn pass(&mut self, socket: &Socket, player: Option<SocketAddr>, packet: &[u8]) -> bool {
        match self {
            Self::Plain => false,
            Self::Camera(camera) => camera.pass(socket, packet),
            Self::Player(it) => {
                it.address = player;
                player.is_some_and(|to| send(socket, (to, packet).into()))
            }
        }
    }
}

fn send(socket: &Socket, datagram: Outgoing<'_>) -> bool {
    socket.send_run([datagram]).is_ok()
}
