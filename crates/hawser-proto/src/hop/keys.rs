//! Authentication and replay protection of one hop's packets. [`HopPacket`] has the format.

use crate::crypto::{Cipher, Secret};
use crate::replay::{LossCounters, ReplayWindow};
use crate::wire::Header;
use crate::wire::hop::{Cookie, HopPacket};
use crate::{DropReason, Role, Time};

/// One side's keys and packet numbers for one hop session.
pub struct HopKeys {
    /// Time at which the cookie was issued, on the server's clock. It identifies the session.
    pub issued: Time,
    outgoing: Cipher,
    packet_number: u64,
    incoming: Cipher,
    replay_window: ReplayWindow,
}

impl HopKeys {
    /// Derives the keys of the side that sends `towards` that role. The client chose the nonce and
    /// the server chose the cookie, so an attacker cannot make either side reuse a key.
    pub fn new(token_key: &Secret, nonce: u64, cookie: Cookie, towards: Role) -> Self {
        let cipher = |towards: Role| {
            let direction = [u8::from(towards == Role::Responder)];
            Cipher::new(&token_key.derive("hop", &[&nonce.to_be_bytes(), &cookie.mac, &direction]))
        };
        Self {
            issued: cookie.issued,
            outgoing: cipher(towards),
            packet_number: 0,
            incoming: cipher(towards.peer()),
            replay_window: ReplayWindow::new(0),
        }
    }

    /// Appends a datagram whose body `write` appends.
    pub fn seal(&mut self, header: Header, out: &mut Vec<u8>, write: impl FnOnce(&mut Vec<u8>)) {
        let start = out.len();
        HopPacket::write_head(header, self.packet_number, out);
        write(out);
        let tag = self.outgoing.short_tag(self.packet_number, &out[start..]);
        out.extend(tag);
        self.packet_number += 1;
    }

    /// Returns the body of a datagram that is authentic and not a replay.
    pub fn open<'a>(&mut self, datagram: &'a [u8]) -> Result<&'a [u8], DropReason> {
        let packet = HopPacket::parse(datagram)?;
        let packet_number = packet.expand_number(self.replay_window.counters().next);
        if !self.replay_window.is_fresh(packet_number) {
            return Err(DropReason::Replayed);
        }
        if !self.incoming.verifies(packet_number, packet.tagged, packet.tag) {
            return Err(DropReason::Forged);
        }
        self.replay_window.record(packet_number);
        Ok(packet.body)
    }

    pub fn counters(&self) -> LossCounters {
        self.replay_window.counters()
    }
}

/// The keys of the current and the previous session, so that packets in flight survive a renewal.
pub struct HopKeySet {
    pub current: HopKeys,
    previous: Option<Box<HopKeys>>,
}

impl HopKeySet {
    pub fn new(current: HopKeys, previous: Option<Self>) -> Self {
        Self { current, previous: previous.map(|previous| Box::new(previous.current)) }
    }

    pub fn open<'a>(&mut self, datagram: &'a [u8]) -> Result<&'a [u8], DropReason> {
        self.current.open(datagram).or_else(|reason| {
            self.previous.as_mut().and_then(|previous| previous.open(datagram).ok()).ok_or(reason)
        })
    }
}
