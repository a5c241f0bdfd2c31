//! The keys and counters of one hop.
//!
//! ```text
//! header:5  counter:3  body  tag:8
//! ```

use hawser_codec::widen;

use crate::crypto::{Cipher, SHORT_TAG_LEN, Secret};
use crate::replay::{LossCounters, ReplayWindow};
use crate::wire::hop::Cookie;
use crate::wire::{Header, Reader, split_tag};
use crate::{DropReason, Role, Time};

const COUNTER_LEN: usize = 3;
/// What a hop adds to each body.
pub const OVERHEAD: usize = Header::LEN + COUNTER_LEN + SHORT_TAG_LEN;

/// One side of an agreed hop.
pub struct HopKeys {
    /// By the door's clock. It names the session.
    pub issued: Time,
    outgoing: Cipher,
    counter: u64,
    incoming: Cipher,
    meter: ReplayWindow,
}

impl HopKeys {
    /// The side that sends `towards` that role. Both sides chose part of the input, so neither can
    /// be led back to keys that it has used.
    pub fn new(pass_key: &Secret, nonce: u64, cookie: Cookie, towards: Role) -> Self {
        let cipher = |towards: Role| {
            let way = [u8::from(towards == Role::Receiver)];
            Cipher::new(&pass_key.derive("hop", &[&nonce.to_be_bytes(), &cookie.mac, &way]))
        };
        Self {
            issued: cookie.issued,
            outgoing: cipher(towards),
            counter: 0,
            incoming: cipher(towards.peer()),
            meter: ReplayWindow::new(0),
        }
    }

    /// Appends a datagram whose body `write` appends.
    pub fn seal(&mut self, header: Header, out: &mut Vec<u8>, write: impl FnOnce(&mut Vec<u8>)) {
        let start = out.len();
        out.extend(header.bytes());
        out.extend(&self.counter.to_be_bytes()[8 - COUNTER_LEN..]);
        write(out);
        let tag = self.outgoing.short_tag(self.counter, &out[start..]);
        out.extend(tag);
        self.counter += 1;
    }

    /// The body of a datagram that is authentic and new.
    pub fn open<'a>(&mut self, datagram: &'a [u8]) -> Result<&'a [u8], DropReason> {
        let (tagged, tag) = split_tag(datagram)?;
        let mut reader = Reader::new(tagged);
        let [.., a, b, c] = reader.array::<{ Header::LEN + COUNTER_LEN }>()?;
        let counter =
            widen(u32::from_be_bytes([0, a, b, c]).into(), 24, self.meter.counters().next);
        if !self.meter.is_fresh(counter) {
            return Err(DropReason::Replayed);
        }
        if !self.incoming.verifies(counter, tagged, tag) {
            return Err(DropReason::Forged);
        }
        self.meter.record(counter);
        Ok(reader.rest())
    }

    pub fn counters(&self) -> LossCounters {
        self.meter.counters()
    }
}

/// A session and the one before it, so that a renewal loses nothing in flight.
pub struct HopKeySet {
    pub current: HopKeys,
    previous: Option<Box<HopKeys>>,
}

impl HopKeySet {
    pub fn new(current: HopKeys, previous: Option<Self>) -> Self {
        Self { current, previous: previous.map(|previous| Box::new(previous.current)) }
    }

    pub fn open<'a>(&mut self, datagram: &'a [u8]) -> Result<&'a [u8], DropReason> {
        self.current.open(datagram).or_else(|refusal| {
            self.previous.as_mut().and_then(|previous| previous.open(datagram).ok()).ok_or(refusal)
        })
    }
}
