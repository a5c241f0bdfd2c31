//! From a stream with `rtp = true` to the stream that carries its RTCP back.
//!
//! That one is an ordinary stream in the other direction, and its name ends in `.rtcp`. The camera's own RTCP
//! travels among its RTP packets, as in RFC 5761.

use std::net::SocketAddr;

use super::error::{ConfigError, Table};
use super::settings::{Direction, GatewaySettings, StreamSettings, plain, source_for};

const SUFFIX: &str = ".rtcp";
/// A stream's name has at most 64 bytes, with the suffix.
const LONGEST_NAME: usize = 64 - SUFFIX.len();

/// What a stream carries of an RTP session.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Rtp {
    /// A camera's RTP and RTCP packets.
    Media {
        /// Where the camera reads RTCP, or where the player sends it. Without this, RTCP is answered at its source.
        rtcp_gateway: Option<SocketAddr>,
    },
    /// A player's RTCP packets. An empty message asks for a keyframe.
    Control,
}

impl Rtp {
    /// That of a file's entry.
    pub(super) fn of(rtp: bool, rtcp_gateway: Option<SocketAddr>) -> Option<Self> {
        rtp.then_some(Self::Media { rtcp_gateway: rtcp_gateway.map(plain) })
    }
}

impl StreamSettings {
    /// The name of the entry with `rtp = true` that it comes from, if it is one of such a pair.
    pub fn rtp_entry(&self) -> Option<&str> {
        match self.rtp? {
            Rtp::Media { .. } => Some(&self.name),
            Rtp::Control => self.name.strip_suffix(SUFFIX),
        }
    }

    /// The second port of an RTP gateway, for the camera's RTCP.
    pub fn rtcp_address(&self) -> Option<SocketAddr> {
        let mut address =
            self.gateway.filter(|_| matches!(self.rtp, Some(Rtp::Media { .. })))?.address;
        address.set_port(address.port().checked_add(1)?);
        Some(address)
    }

    /// Where it [listens](Self::listens_at), with the second port of an RTP gateway.
    pub fn listening_addresses(&self) -> impl Iterator<Item = SocketAddr> + Clone + use<> {
        let first = self.listens_at();
        first.into_iter().chain(first.and(self.rtcp_address()))
    }

    /// The stream that carries RTCP back, if this one carries RTP. Its gateway has port 0 unless the file gives one.
    pub fn rtcp_stream(&self) -> Option<Self> {
        let Rtp::Media { rtcp_gateway } = self.rtp? else { return None };
        let gateway = self.gateway.map(|media| GatewaySettings {
            address: rtcp_gateway.unwrap_or_else(|| source_for(media.address)),
            framed: false,
            ..media
        });
        Some(Self {
            deadline: self.deadline,
            gateway,
            interface: self.interface.clone(),
            ring: self.ring.clone(),
            rtp: Some(Rtp::Control),
            ..Self::new(&format!("{}{SUFFIX}", self.name), self.direction.reverse())
        })
    }

    pub(super) fn check_rtp(&self, table: &Table) -> Result<(), ConfigError> {
        let Some(Rtp::Media { rtcp_gateway }) = self.rtp else { return Ok(()) };
        let (key, message) = if self.name.len() > LONGEST_NAME {
            ("name", format!("too long with `rtp`; use at most {LONGEST_NAME} letters"))
        } else if self.gateway.is_some_and(|it| [0, u16::MAX].contains(&it.address.port())) {
            ("gateway", "RTP needs this port and the next; give one from 1 to 65534".into())
        } else if rtcp_gateway.is_some_and(|it| it.port() == 0) {
            ("rtcp_gateway", "give a port other than 0, or remove this".into())
        } else if rtcp_gateway
            .zip(self.gateway)
            .is_some_and(|(a, b)| a.is_ipv4() != b.address.is_ipv4())
        {
            ("rtcp_gateway", "this and `gateway` must both be IPv4, or both IPv6".into())
        } else if self.direction == Direction::Send
            && self.listening_addresses().any(|it| Some(it) == rtcp_gateway)
        {
            (
                "rtcp_gateway",
                "this is the gateway's own port; give the one that the camera reads".into(),
            )
        } else if self.direction == Direction::Receive
            && rtcp_gateway.is_some()
            && [self.gateway.map(|it| it.address), self.rtcp_address()].contains(&rtcp_gateway)
        {
            ("rtcp_gateway", "the player reads this port; give another, for it to send to".into())
        } else if self.direction == Direction::Receive && self.gateway.is_some_and(|it| it.framed) {
            ("framed", "an RTP program cannot read frames; remove this or `rtp`".into())
        } else {
            return Ok(());
        };
        Err(table.error(key, message))
    }
}
