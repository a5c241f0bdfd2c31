//! Authentication and replay protection of one hop's packets. [`HopPacket`] has the format.

use hawser_codec::widen;

use crate::crypto::{Cipher, SHORT_TAG_LEN, Secret};
use crate::replay::{LossCounters, ReplayWindow};
use crate::wire::hop::Cookie;
use crate::wire::{Header, Reader, split_tag};
use crate::{DropReason, Role, Time};

const COUNTER_LEN: usize = 3;
/// What a hop adds to each body.
pub const OVERHEAD: usize = Header::LEN + COUNTER_LEN + SHORT_TAG_LEN;

/// One side's keys and packet numbers for one hop session.
pub struct HopKeys {
    /// Time at which the cookie was issued, on the server's clock. It identifies the session.
    pub issued: Time,
    outgoing: Cipher,
    counter: u64,
    incoming: Cipher,
    meter: ReplayWindow,
}

impl HopKeys {
    /// Derives the keys of the side that sends `towards` that role. The client chose the nonce and
    /// the server chose the cookie, so an attacker cannot make either side reuse a key.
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

    /// Returns the body of a datagram that is authentic and not a replay.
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
        self.current.open(datagram).or_else(|refusal| {
            self.previous.as_mut().and_then(|previous| previous.open(datagram).ok()).ok_or(refusal)
        })
    }
}
