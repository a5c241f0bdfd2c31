//! The path layer: what one end writes for the other, on one path, in one epoch.
//!
//! ```text
//! Note     epoch:2  counter:8  sealed( heartbeat or report )  tag:16
//! Source   epoch:2  counter:2  symbol number:4  symbol        tag:8
//! Repair   epoch:2  counter:2  equation                       tag:8
//! Recoded  epoch:2             equation
//! ```
//!
//! Symbols are sealed anyway. The tag on sources and repairs is what keeps a lying relay from doing
//! more harm than a dead one: it cannot spoil the sender's equations, or make its path look better
//! than it is.

use hawser_codec::widen;

use crate::crypto::{Keyring, SHORT_TAG_LEN};
use crate::handshake::Agreement;
use crate::replay::ReplayWindow;
use crate::wire::{FIRST_NUMBER, Kind, Reader, split_tag};
use crate::{DropReason, Role};

/// What the path layer adds to a source's number and symbol, or to a repair's equation.
pub const DATA_OVERHEAD: usize = 4 + SHORT_TAG_LEN;

/// Enough of an epoch's name for a relay to keep two apart, and for an end to pick its keys.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq)]
pub struct EpochTag(pub [u8; 2]);

impl EpochTag {
    pub fn of(agreement: &Agreement) -> Self {
        Self((agreement.epoch.0 as u16).to_be_bytes())
    }

    /// The tag that a body starts with, and the rest.
    pub fn split(body: &[u8]) -> Result<(Self, &[u8]), DropReason> {
        body.split_first_chunk().map(|(tag, rest)| (Self(*tag), rest)).ok_or(DropReason::Malformed)
    }
}

/// A source or a repair, as a relay sees it: readable but unchecked.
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

/// A source's content: its number, taken to be the one nearest `near`, and its symbol.
pub fn split_source(content: &[u8], near: u64) -> Result<(u64, &[u8]), DropReason> {
    let mut reader = Reader::new(content);
    Ok((widen(reader.u32()?.into(), 32, near), reader.rest()))
}

/// The keys that symbols are sealed under.
pub fn symbol_keys(agreement: &Agreement) -> Keyring {
    Keyring::new(agreement.secret.derive("symbol", &[]))
}

/// One end's keys and counters for one path.
pub struct PacketProtection {
    epoch: EpochTag,
    outgoing: Keyring,
    /// The next to be sent. Notes, sources and repairs share it, so that any gap is a loss.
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

    /// A cheap first look at whether a body is from this epoch.
    pub fn could_open(agreement: &Agreement, body: &[u8]) -> bool {
        body.starts_with(&EpochTag::of(agreement).0)
    }

    /// Appends a note whose text `write` appends.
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

    /// Opens an authentic, new note into `text`.
    pub fn open_note(&mut self, body: &[u8], text: &mut Vec<u8>) -> Result<(), DropReason> {
        let (epoch, rest) = EpochTag::split(body)?;
        let mut reader = Reader::new(rest);
        let counter = reader.u62()?;
        self.accept(epoch, counter, |keys| {
            keys.cipher(counter).open(nonce(Kind::Control, counter), &[], reader.rest(), text)
        })
    }

    /// Appends a source or a repair whose content `write` appends.
    pub fn tag_data(&mut self, kind: Kind, out: &mut Vec<u8>, write: impl FnOnce(&mut Vec<u8>)) {
        let (counter, start) = (self.take_counter(), out.len());
        out.extend(self.epoch.0);
        out.extend((counter as u16).to_be_bytes());
        write(out);
        let tag = self.outgoing.cipher(counter).short_tag(nonce(kind, counter), &out[start..]);
        out.extend(tag);
    }

    /// The content of an authentic, new source or repair.
    pub fn check_data<'a>(&mut self, kind: Kind, body: &'a [u8]) -> Result<&'a [u8], DropReason> {
        let (data, (tagged, tag)) = (Data::parse(body)?, split_tag(body)?);
        // After a very long cut this guess is wrong, until a note brings the whole counter.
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

/// The kind travels in the hop's header, which a relay rewrites; this binds it. The counter's top
/// bits, which are lost here, have already picked the key.
fn nonce(kind: Kind, counter: u64) -> u64 {
    counter << 8 | kind as u64
}
