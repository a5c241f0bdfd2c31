//! Packet protection for the path layer: end-to-end authentication and replay protection for one
//! path in one epoch. [`crate::wire::packet`] has the formats.
//!
//! Control packets are encrypted. Source and repair packets only carry a tag, because their symbols
//! are already encrypted. The tag makes a malicious relay no worse than a dead one: it cannot
//! change the sender's equations, or make its path look better than it is.

use hawser_codec::widen;

use crate::crypto::{Keyring, SHORT_TAG_LEN};
use crate::handshake::Agreement;
use crate::replay::ReplayWindow;
use crate::wire::{FIRST_NUMBER, Kind, Reader, split_tag};
use crate::{DropReason, Role};

/// Bytes that the path layer adds to a source's number and symbol, or to a repair's equation.
pub const DATA_OVERHEAD: usize = 4 + SHORT_TAG_LEN;

/// The low two bytes of an epoch. A relay uses it to keep epochs apart, and an end to select keys.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq)]
pub struct EpochTag(pub [u8; 2]);

impl EpochTag {
    pub fn of(agreement: &Agreement) -> Self {
        Self((agreement.epoch.0 as u16).to_be_bytes())
    }

    /// Splits a body into its epoch tag and the rest.
    pub fn split(body: &[u8]) -> Result<(Self, &[u8]), DropReason> {
        body.split_first_chunk().map(|(tag, rest)| (Self(*tag), rest)).ok_or(DropReason::Malformed)
    }
}

/// A source or repair packet, parsed but not authenticated. This is all that a relay can see.
pub struct Data<'a> {
    pub epoch: EpochTag,
    pub counter: u16,
    pub content: &'a [u8],
}

impl<'a> Data<'a> {
    pub fn parse(body: &'a [u8]) -> Result<Self, DropReason> {
        let mut reader = Reader::new(split_tag::<SHORT_TAG_LEN>(body)?.0);
        Ok(Self {
            epoch: EpochTag(reader.array()?),
            counter: reader.u16()?,
            content: reader.rest(),
        })
    }
}

/// Splits a source packet's content into the symbol number, expanded near `near`, and the symbol.
pub fn split_source(content: &[u8], near: u64) -> Result<(u64, &[u8]), DropReason> {
    let mut reader = Reader::new(content);
    Ok((widen(reader.u32()?.into(), 32, near), reader.rest()))
}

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
    pub counter: u64,
    incoming: Keyring,
    pub meter: ReplayWindow,
}

impl PacketProtection {
    pub fn new(agreement: &Agreement, role: Role, path: usize) -> Self {
        let keys = |towards: Role| {
            let way = [path as u8, u8::from(towards == Role::Receiver)];
            Keyring::new(agreement.secret.derive("path", &[&way]))
        };
        Self {
            epoch: EpochTag::of(agreement),
            outgoing: keys(role.peer()),
            counter: FIRST_NUMBER,
            incoming: keys(role),
            meter: ReplayWindow::new(FIRST_NUMBER),
        }
    }

    /// Whether a body has this epoch's tag. It is a cheap test to make before deriving keys.
    pub fn could_open(agreement: &Agreement, body: &[u8]) -> bool {
        body.starts_with(&EpochTag::of(agreement).0)
    }

    /// Appends a control packet, and encrypts the frame that `write` appends.
    pub fn seal_note(&mut self, out: &mut Vec<u8>, write: impl FnOnce(&mut Vec<u8>)) {
        let counter = self.take_counter();
        out.extend(self.epoch.0);
        out.extend(counter.to_be_bytes());
        let start = out.len();
        write(out);
        let nonce = nonce(Kind::Control, counter);
        let tag = self.outgoing.cipher(counter).seal(nonce, &[], &mut out[start..]);
        out.extend(tag);
    }

    /// Decrypts a control packet into `text`, if it is authentic and not a replay.
    pub fn open_note(&mut self, body: &[u8], text: &mut Vec<u8>) -> Result<(), DropReason> {
        let (epoch, rest) = EpochTag::split(body)?;
        let mut reader = Reader::new(rest);
        let counter = reader.u62()?;
        self.accept(epoch, counter, |keys| {
            keys.cipher(counter).open(nonce(Kind::Control, counter), &[], reader.rest(), text)
        })
    }

    /// Appends a source or repair packet whose content `write` appends.
    pub fn tag_data(&mut self, kind: Kind, out: &mut Vec<u8>, write: impl FnOnce(&mut Vec<u8>)) {
        let (counter, start) = (self.take_counter(), out.len());
        out.extend(self.epoch.0);
        out.extend((counter as u16).to_be_bytes());
        write(out);
        let tag = self.outgoing.cipher(counter).short_tag(nonce(kind, counter), &out[start..]);
        out.extend(tag);
    }

    /// Returns the content of a source or repair packet that is authentic and not a replay.
    pub fn check_data<'a>(&mut self, kind: Kind, body: &'a [u8]) -> Result<&'a [u8], DropReason> {
        let (data, (tagged, tag)) = (Data::parse(body)?, split_tag(body)?);
        // After a gap of over 2^15 packets this expansion is wrong, until a control packet brings
        // the full packet number.
        let counter = widen(data.counter.into(), 16, self.meter.counters().next);
        self.accept(data.epoch, counter, |keys| {
            keys.cipher(counter).verifies(nonce(kind, counter), tagged, tag)
        })?;
        Ok(data.content)
    }

    fn accept(
        &mut self,
        epoch: EpochTag,
        counter: u64,
        authentic: impl FnOnce(&mut Keyring) -> bool,
    ) -> Result<(), DropReason> {
        if epoch != self.epoch {
            return Err(DropReason::WrongEpoch);
        }
        if !self.meter.is_fresh(counter) {
            return Err(DropReason::Replayed);
        }
        if !authentic(&mut self.incoming) {
            return Err(DropReason::Tampered);
        }
        self.meter.record(counter);
        Ok(())
    }

    fn take_counter(&mut self) -> u64 {
        self.counter += 1;
        self.counter - 1
    }
}

/// The AEAD nonce. It includes the packet type, which is in the hop header where a relay could
/// change it. The top bits of the packet number are shifted out, but they have selected the key.
fn nonce(kind: Kind, counter: u64) -> u64 {
    counter << 8 | kind as u64
}
