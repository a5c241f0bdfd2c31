//! The survey's datagrams: a tag under the shared key, a [`Datagram`], and padding.

use serde::{Deserialize, Serialize};
use subtle::ConstantTimeEq;

use crate::Micros;

const TAG_BYTES: usize = 16;
/// So many arrivals make a page, which then fits the least MTU.
pub const PAGE: usize = 24;
/// Raise it whenever a prober needs something new of the listener.
pub const VERSION: u8 = 2;
/// The number of an arrival that belongs to a burst, and stands for the steady probes that the burst has crowded out.
pub const STAND_IN: u32 = u32::MAX;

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
        /// The burst begins so much before its slot.
        #[serde(deserialize_with = "zero_if_absent")]
        lead: Micros,
    },
    /// The answer to a wrong cookie. `instance` changes whenever the listener forgets a survey.
    Challenge {
        cookie: u64,
        instance: u64,
        #[serde(deserialize_with = "zero_if_absent")]
        version: u8,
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
    /// A steady probe's, or [`STAND_IN`].
    pub number: u32,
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

fn zero_if_absent<'a, D: serde::Deserializer<'a>, T: Deserialize<'a> + Default>(
    rest: D,
) -> Result<T, D::Error> {
    Ok(T::deserialize(rest).unwrap_or_default())
}

/// The bytes of IP and UDP header on a datagram for `address`.
pub fn header_bytes(address: std::net::SocketAddr) -> usize {
    if address.ip().to_canonical().is_ipv4() { 28 } else { 48 }
}

#[cfg(test)]
mod tests {
    use super::*;
    use crate::{Plan, Prober};

    #[test]
    fn a_listener_of_version_0_is_refused_at_its_first_answer() {
        let paths = vec![("a".into(), ([192, 0, 2, 1], 7400).into())];
        let plan = Plan { paths, seconds: 12, ceiling_mbit: 10.0, clock_error_ms: None };
        let (key, challenge) = (Key::new(""), [1, 1, 1, 1, 0, 2, 7, 9]);
        let mut prober = Prober::new(key.clone(), plan, [1; 4], 0);
        let tag = key.tag(Sender::Listener, &challenge);
        prober.handle(0, &[&tag.as_bytes()[..TAG_BYTES], &challenge].concat());
        assert!(prober.poll(0, 0).is_err_and(|it| it.to_string().contains("version")));
    }

    /// It checks no version, and ignores a number that cannot have been sent yet.
    #[test]
    fn a_prober_of_version_0_can_read_the_arrivals() {
        let read = |probe| {
            let arrival = crate::arrivals::Arrivals::default().take(1, 9_000, probe).unwrap();
            let bytes = postcard::to_extend(&arrival, Vec::new()).unwrap();
            postcard::from_bytes::<(u8, u32, Micros, i32)>(&bytes).unwrap()
        };
        assert_eq!(read(Probe::Steady { number: 8, sent: 8_000 }), (1, 8, 8_000, 1_000));
        let burst = Probe::Burst { id: 0, sent: 8_000, bytes: 600, bytes_before: 0 };
        assert_eq!(read(burst), (1, u32::MAX, 8_000, 1_000));
    }
}
