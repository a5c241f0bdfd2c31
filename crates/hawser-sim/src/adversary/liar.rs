//! A relay that an attacker has taken over.
//!
//! An honest relay keeps the hop sessions. Every packet that it sends in them goes through a
//! [`Lie`], and then gets a new packet number and tag, so the ends' hop checks pass.

use std::collections::{BTreeMap, HashMap};
use std::net::SocketAddr;

use aws_lc_rs::aead::{AES_128_GCM, Aad, LessSafeKey, Nonce, UnboundKey};
use base64::Engine;
use hawser_proto::PoolSecret;

use super::kind;
use crate::time::Nanos;

const HEADER_LEN: usize = 5;
const PACKET_NUMBER_LEN: usize = 3;
const TAG_LEN: usize = 8;
/// The bit of a header's first byte that is set in a packet towards the responder.
const TO_RECEIVER: u8 = 8;

/// A packet from a relay to an end, without the hop's packet number and tag.
#[derive(Clone, Debug)]
pub struct HopPacket {
    /// When it is to leave.
    pub at: Nanos,
    /// One of [`kind`].
    pub kind: u8,
    /// Whether it is for the responder, which receives the main stream.
    pub to_receiver: bool,
    /// What the hop carries.
    pub body: Vec<u8>,
    /// The honest packet's header. `kind` replaces the kind in it.
    pub header: [u8; HEADER_LEN],
    /// The end's address.
    pub to: SocketAddr,
}

impl HopPacket {
    /// Where the symbol number or the equation starts in the body of a data packet.
    pub(super) fn content_start(&self) -> usize {
        match self.kind {
            kind::RECODED => 3,
            kind::SOURCE | kind::REPAIR => 5,
            _ => 7 + usize::from(u16::from_be_bytes([self.body[5], self.body[6]])),
        }
    }
}

/// Gives the packets to send in place of an honest one.
pub type Lie = Box<dyn FnMut(HopPacket) -> Vec<HopPacket>>;

/// The attacker at one relay. It must be there from the relay's start, to learn the hop keys.
pub struct Liar {
    pool_secret: Vec<u8>,
    /// For each end, every hop key that it has asked for. The one in use is last.
    keys: HashMap<SocketAddr, Vec<HopKey>>,
    lie: Option<Lie>,
    /// Packets that have not left yet, by time and then in the order in which they were made.
    pending: BTreeMap<(Nanos, u64), HopPacket>,
    made: u64,
}

struct HopKey {
    key: LessSafeKey,
    next_packet_number: u64,
}

impl Liar {
    /// An attacker who does not lie yet.
    pub fn new(secret: &PoolSecret) -> Self {
        let decoded = base64::engine::general_purpose::STANDARD.decode(secret.reveal());
        let pool_secret = decoded.expect("a secret is revealed as base64");
        Self { pool_secret, keys: HashMap::new(), lie: None, pending: BTreeMap::new(), made: 0 }
    }

    /// Starts a lie, or with `None` stops it. Packets that the last lie held back are dropped.
    pub fn set_lie(&mut self, lie: Option<Lie>) {
        self.lie = lie;
        self.pending.clear();
    }

    /// Sees a datagram that the honest relay has accepted.
    pub(crate) fn overhear(&mut self, from: SocketAddr, datagram: &[u8]) {
        if kind::of(datagram) != kind::INITIAL_WITH_COOKIE {
            return;
        }
        let (claims, nonce, cookie) = (&datagram[6..27], &datagram[27..35], &datagram[43..59]);
        let token_key = derive(&self.pool_secret, "pass", &[claims]);
        let towards = [u8::from(datagram[0] & TO_RECEIVER == 0)];
        let key = derive(&token_key, "hop", &[nonce, cookie, &towards]);
        let key = LessSafeKey::new(UnboundKey::new(&AES_128_GCM, &key[..16]).expect("16 bytes"));
        self.keys.entry(from).or_default().insert(0, HopKey { key, next_packet_number: 0 });
    }

    /// Takes a datagram that the honest relay has written in a session.
    pub(crate) fn intercept(&mut self, now: Nanos, to: SocketAddr, datagram: &[u8]) {
        let (tagged, honest_tag) = datagram.split_at(datagram.len() - TAG_LEN);
        let (header, rest) = tagged.split_first_chunk().expect("a header");
        let (number, body) = rest.split_at(PACKET_NUMBER_LEN);
        let number = number.iter().fold(0, |number, &byte| number << 8 | u64::from(byte));
        let keys = self.keys.get_mut(&to).expect("a session began at this address");
        let in_use = keys.iter().rposition(|it| tag(&it.key, number, tagged) == honest_tag);
        let key = keys.remove(in_use.expect("the hop's keys are as the specification says"));
        keys.push(key);

        let (kind, to_receiver) = (kind::of(header), header[0] & TO_RECEIVER != 0);
        let truth =
            HopPacket { at: now, kind, to_receiver, body: body.into(), header: *header, to };
        let packets = match &mut self.lie {
            Some(lie) => lie(truth),
            None => vec![truth],
        };
        for packet in packets {
            self.made += 1;
            self.pending.insert((packet.at, self.made), packet);
        }
    }

    pub(crate) fn next_due(&self) -> Option<Nanos> {
        self.pending.first_key_value().map(|((at, _), _)| *at)
    }

    /// The next datagram that is due by `now`, and its destination.
    pub(crate) fn poll(&mut self, now: Nanos) -> Option<(SocketAddr, Vec<u8>)> {
        let packet = self.pending.first_entry().filter(|first| first.key().0 <= now)?.remove();
        let HopKey { key, next_packet_number } = self.keys.get_mut(&packet.to)?.last_mut()?;
        let number = &next_packet_number.to_be_bytes()[8 - PACKET_NUMBER_LEN..];
        let mut datagram = [&packet.header[..], number, &packet.body].concat();
        datagram[0] = packet.kind << 4 | datagram[0] & 15;
        datagram.extend(tag(key, *next_packet_number, &datagram));
        *next_packet_number += 1;
        Some((packet.to, datagram))
    }
}

/// `derive` of the specification.
fn derive(key: &[u8], label: &str, parts: &[&[u8]]) -> [u8; 32] {
    let input = [b"hawser 1 ", label.as_bytes(), &[0], &parts.concat()].concat();
    blake3::keyed_hash(key.try_into().expect("32 bytes"), &input).into()
}

/// `tag` of the specification.
fn tag(key: &LessSafeKey, packet_number: u64, bytes: &[u8]) -> [u8; TAG_LEN] {
    let mut nonce = [0; 12];
    nonce[4..].copy_from_slice(&packet_number.to_be_bytes());
    let nonce = Nonce::assume_unique_for_key(nonce);
    let tag = key.seal_in_place_separate_tag(nonce, Aad::from(bytes), &mut []);
    *tag.expect("nothing to encrypt").as_ref().first_chunk().expect("16 bytes")
}
