//! The survey's datagrams: a tag under the shared key, a [`Datagram`], and padding.

use serde::{Deserialize, Serialize};
use subtle::ConstantTimeEq;

use crate::Micros;

const TAG_BYTES: usize = 16;
/// So many arrivals make a page, which then fits the least MTU.
pub const PAGE: usize = 24;

/// The secret that both ends have.
#[derive(Clone)]
pub struct Key([u8; 32]);

/// Who sends a datagram. The tag covers it, so that none can be reflected.
#[derive(Clone, Copy)]
pub enum Sender {
    Prober,
    Listener,
}

#[derive(Serialize, Deserialize)]
pub struct Datagram {
    /// The prober draws it.
    pub survey: [u8; 4],
    pub path: u8,
    pub message: Message,
}

#[derive(Serialize, Deserialize)]
pub enum Message {
    Probe(Probe),
    /// The prober's state. The listener sends probes only to an address from which this has brought the right `cookie`.
    Order {
        cookie: u64,
        now: Micros,
        fetched: u32,
        burst: Option<Burst>,
        is_over: bool,
    },
    /// The answer to a wrong cookie. `instance` changes whenever the listener forgets a survey.
    Challenge {
        cookie: u64,
        instance: u64,
    },
    Busy,
    Status(Status),
    Fetch(u32),
    Page(u32, Vec<Arrival>),
}

#[derive(Clone, Copy, Serialize, Deserialize)]
pub enum Probe {
    /// One of a pair of short probes, for delays and losses.
    Steady { number: u32, sent: Micros },
    /// It has this length with its headers.
    Sized(u16),
    /// Part of a burst, of which `bytes_before` have been sent.
    Burst { id: u16, sent: Micros, bytes: u16, bytes_before: u32 },
}

/// A burst that is to be sent.
#[derive(Clone, Copy, Serialize, Deserialize)]
pub struct Burst {
    pub id: u16,
    pub mbit: f32,
    /// The length of each datagram, with its headers.
    pub bytes: u16,
}

/// What has arrived of a burst, from the end of its first datagram to the end of its last.
#[derive(Clone, Copy, Default, Serialize, Deserialize)]
pub struct BurstSeen {
    pub id: u16,
    pub sent_bytes: u32,
    pub sent_in: Micros,
    pub arrived_bytes: u32,
    pub arrived_in: Micros,
    /// The most by which a datagram was slower than the first.
    pub queue: Micros,
}

/// What the listener has seen of one path, and its clocks.
#[derive(Clone, Copy, Serialize, Deserialize)]
pub struct Status {
    pub now: Micros,
    /// Its wall clock minus `now`, in microseconds.
    pub wall: i64,
    pub pages: u32,
    pub mtu: u16,
    pub burst: Option<BurstSeen>,
}

/// A probe that has arrived, and goes into the recording.
#[derive(Clone, Copy, Serialize, Deserialize)]
pub struct Arrival {
    pub path: u8,
    /// A steady probe's. One of a burst has none, and stands for those that the burst has crowded out.
    pub number: Option<u32>,
    pub sent: Micros,
    /// The receiver's clock at the arrival, minus `sent`.
    pub lag: i32,
}

impl Key {
    /// Derives it from a secret's text.
    pub fn new(secret: &str) -> Self {
        Self(blake3::derive_key("hawser survey 1", secret.as_bytes()))
    }

    /// The bytes of `datagram`, padded to at least `len`.
    pub(crate) fn seal(&self, sender: Sender, datagram: &Datagram, len: usize) -> Vec<u8> {
        let mut bytes = postcard::to_extend(datagram, vec![0; TAG_BYTES]).expect("a vector grows");
        bytes.resize(bytes.len().max(len), 0);
        let tag = self.tag(sender, &bytes[TAG_BYTES..]);
        bytes[..TAG_BYTES].copy_from_slice(&tag.as_bytes()[..TAG_BYTES]);
        bytes
    }

    pub(crate) fn open(&self, sender: Sender, bytes: &[u8]) -> Option<Datagram> {
        let (tag, rest) = bytes.split_at_checked(TAG_BYTES)?;
        let is_genuine = bool::from(self.tag(sender, rest).as_bytes()[..TAG_BYTES].ct_eq(tag));
        is_genuine.then(|| postcard::from_bytes(rest).ok())?
    }

    fn tag(&self, sender: Sender, bytes: &[u8]) -> blake3::Hash {
        blake3::Hasher::new_keyed(&self.0).update(&[sender as u8]).update(bytes).finalize()
    }
}

/// The bytes of IP and UDP header on a datagram for `address`.
pub fn header_bytes(address: std::net::SocketAddr) -> usize {
    if address.ip().to_canonical().is_ipv4() { 28 } else { 48 }
}
