//! Packet protection for the path layer: end-to-end authentication and replay protection for one
//! path in one epoch. [`crate::wire::packet`] has the formats.
//!
//! Control packets are encrypted. Source and repair packets only carry a tag, because their symbols
//! are already encrypted. The tag makes a malicious relay no worse than a dead one: it cannot
//! change the sender's equations, or make its path look better than it is.

use hawser_codec::expand;

use crate::crypto::Keyring;
use crate::handshake::Agreement;
use crate::replay::ReplayWindow;
use crate::wire::packet::{ControlPacket, DataPacket, EpochTag};
use crate::wire::{FIRST_NUMBER, Kind, split_tag};
use crate::{DropReason, Role};

/// The keys that encrypt symbols.
pub fn symbol_keys(agreement: &Agreement) -> Keyring {
    Keyring::new(agreement.secret.derive("symbol", &[]))
}

/// One end's keys and packet numbers for one path.
pub struct PacketProtection {
    epoch: EpochTag,
    outgoing: Keyring,
    /// The next packet number to send. Control, source and repair packets share one number space,
    /// so every gap is a loss.
    pub packet_number: u64,
    incoming: Keyring,
    pub replay_window: ReplayWindow,
    /// The number of the last packet that was accepted.
    pub last_accepted: u64,
}

impl PacketProtection {
    pub fn new(agreement: &Agreement, role: Role, path: usize) -> Self {
        let keys = |towards: Role| {
            let direction = [path as u8, u8::from(towards == Role::Receiver)];
            Keyring::new(agreement.secret.derive("path", &[&direction]))
        };
        Self {
            epoch: EpochTag::of(agreement.epoch),
            outgoing: keys(role.peer()),
            packet_number: FIRST_NUMBER,
            incoming: keys(role),
            replay_window: ReplayWindow::new(FIRST_NUMBER),
            last_accepted: 0,
        }
    }

    /// Whether a body has this epoch's tag. It is a cheap test to make before deriving keys.
    pub fn could_open(agreement: &Agreement, body: &[u8]) -> bool {
        body.starts_with(&EpochTag::of(agreement.epoch).0)
    }

    /// Appends a control packet, and encrypts the frame that `write` appends.
    pub fn seal_control(&mut self, out: &mut Vec<u8>, write: impl FnOnce(&mut Vec<u8>)) {
        let packet_number = self.next_packet_number();
        out.extend(self.epoch.0);
        out.extend(packet_number.to_be_bytes());
        let start = out.len();
        write(out);
        let nonce = nonce(Kind::Control, packet_number);
        let tag = self.outgoing.cipher(packet_number).seal(nonce, &[], &mut out[start..]);
        out.extend(tag);
    }

    /// Decrypts a control packet into `text`, if it is authentic and not a replay.
    pub fn open_control(&mut self, body: &[u8], text: &mut Vec<u8>) -> Result<(), DropReason> {
        let ControlPacket { epoch, packet_number, sealed } = ControlPacket::parse(body)?;
        self.accept(epoch, packet_number, |keys| {
            keys.cipher(packet_number).open(nonce(Kind::Control, packet_number), &[], sealed, text)
        })
    }

    /// Appends a source or repair packet whose content `write` appends.
    pub fn tag_data(&mut self, kind: Kind, out: &mut Vec<u8>, write: impl FnOnce(&mut Vec<u8>)) {
        let (packet_number, start) = (self.next_packet_number(), out.len());
        out.extend(self.epoch.0);
        out.extend((packet_number as u16).to_be_bytes());
        write(out);
        let tag = self
            .outgoing
            .cipher(packet_number)
            .short_tag(nonce(kind, packet_number), &out[start..]);
        out.extend(tag);
    }

    /// Returns the content of a source or repair packet that is authentic and not a replay.
    pub fn check_data<'a>(&mut self, kind: Kind, body: &'a [u8]) -> Result<&'a [u8], DropReason> {
        let (data, (tagged, tag)) = (DataPacket::parse(body)?, split_tag(body)?);
        // After a gap of over 2^15 packets this expansion is wrong, until a control packet brings
        // the full packet number.
        let packet_number =
            expand(data.packet_number.into(), 16, self.replay_window.counters().next);
        self.accept(data.epoch, packet_number, |keys| {
            keys.cipher(packet_number).verifies(nonce(kind, packet_number), tagged, tag)
        })?;
        Ok(data.content)
    }

    fn accept(
        &mut self,
        epoch: EpochTag,
        packet_number: u64,
        authentic: impl FnOnce(&mut Keyring) -> bool,
    ) -> Result<(), DropReason> {
        if epoch != self.epoch {
            return Err(DropReason::WrongEpoch);
        }
        if !self.replay_window.is_fresh(packet_number) {
            return Err(DropReason::Replayed);
        }
        if !authentic(&mut self.incoming) {
            return Err(DropReason::Tampered);
        }
        self.replay_window.record(packet_number);
        self.last_accepted = packet_number;
        Ok(())
    }

    fn next_packet_number(&mut self) -> u64 {
        self.packet_number += 1;
        self.packet_number - 1
    }
}

/// The AEAD nonce. It includes the packet type, which is in the hop header where a relay could
/// change it. The top bits of the packet number are shifted out, but they have selected the key.
fn nonce(kind: Kind, packet_number: u64) -> u64 {
    packet_number << 8 | kind as u64
}
