//! A test peer that holds real keys, so that tests and fuzzers can get past authentication.
//!
//! It writes arbitrary content with valid tags. The code under test checks every tag as usual.
//! [`Hops`] has the keys of a malicious relay. [`Voice`] adds the keys of a malicious end.

use std::net::SocketAddr;

use snow::HandshakeState;

use crate::crypto::{Entropy, Keyring, Secret, TAG_LEN};
use crate::handshake::{Offer, agree, noise};
use crate::hop::FirstHop;
use crate::protection::{Data, PacketProtection, symbol_keys};
use crate::wire::control::{Heartbeat, Report};
use crate::wire::hop::{CookieReply, HopReport, Initial, InitialWithCookie, RelayStatus};
use crate::wire::symbol::{Piece, Sealed};
use crate::wire::{Header, Kind, Reader};
use crate::{MAX_PATHS, Outbox, PoolSecret, Role, StreamConfig, Time, Token};

/// The content of one hop packet.
#[derive(Clone, Debug)]
pub struct Carried {
    /// The packet type's number in `docs/protocol.md`. It must be a valid one.
    pub kind: u8,
    /// The path's index in the configuration.
    pub path: usize,
    /// The bytes between the hop's packet number and its tag.
    pub body: Vec<u8>,
}

/// One end's first hops. They open and keep their sessions normally, and then carry any payload.
pub struct Hops {
    config: StreamConfig,
    links: Vec<FirstHop>,
}

impl Hops {
    /// Creates the hops of an end with this configuration.
    pub fn new(config: &StreamConfig, role: Role, entropy: [u8; 32]) -> Self {
        let links = FirstHop::all(config, role, &pair(config), &mut Entropy::new(entropy));
        Self { config: config.clone(), links }
    }

    /// Returns the payload of an authentic datagram, unless the hop layer consumes it.
    pub fn receive(&mut self, now: Time, from: SocketAddr, datagram: &[u8]) -> Option<Carried> {
        let (header, body) = FirstHop::receive(&mut self.links, now, from, datagram).ok()??;
        Some(Carried { kind: header.kind as u8, path: header.path, body: body.to_vec() })
    }

    /// Sends the hop layer's own packets.
    pub fn poll(&mut self, now: Time, outbox: &mut Outbox) {
        for (link, path) in self.links.iter_mut().zip(&self.config.paths) {
            link.poll(now, true, HopReport::new(&self.config, path, true), outbox);
        }
    }

    /// Sends any payload under the keys of its path's session.
    pub fn send(&mut self, carried: &Carried, outbox: &mut Outbox) {
        self.links[carried.path].send(kind(carried.kind), outbox, |out| out.extend(&carried.body));
    }
}

/// One end's handshake and epoch keys. Methods that need an epoch return no bytes until there is
/// one.
pub struct Voice {
    config: StreamConfig,
    role: Role,
    pair: Secret,
    entropy: Entropy,
    initiated: Option<HandshakeState>,
    epoch: u64,
    channels: Vec<PacketProtection>,
    symbols: Option<Keyring>,
}

impl Voice {
    /// Creates the keys of an end with this configuration.
    pub fn new(config: &StreamConfig, role: Role) -> Self {
        Self {
            config: config.clone(),
            role,
            pair: pair(config),
            entropy: Entropy::new([0; 32]),
            initiated: None,
            epoch: 0,
            channels: Vec::new(),
            symbols: None,
        }
    }

    /// The last epoch agreed, or zero.
    pub fn epoch(&self) -> u64 {
        self.epoch
    }

    /// A handshake initiation with any bytes as its offer.
    pub fn hello(&mut self, generation: u32, current: u64, offer: &[u8]) -> Vec<u8> {
        let head = [&generation.to_be_bytes()[..], &current.to_be_bytes()].concat();
        let mut noise =
            noise(&self.config, &head, self.entropy.secret(), |it| it.build_initiator());
        let hello = [head, write_message(&mut noise, offer)].concat();
        self.initiated = Some(noise);
        self.sign("hello", &hello)
    }

    /// Starts the epoch that a response to the last initiation offers.
    pub fn accept(&mut self, welcome: &[u8]) -> Option<()> {
        let message = welcome.get(8..welcome.len().checked_sub(TAG_LEN)?)?;
        self.initiated.as_mut()?.read_message(message, &mut vec![0; message.len()]).ok()?;
        self.initiated.take().map(|noise| self.take_up(noise))
    }

    /// A handshake response with any bytes as its offer. The epoch starts at once.
    pub fn welcome(&mut self, hello: &[u8], offer: &[u8]) -> Option<Vec<u8>> {
        let (head, message) =
            hello.get(..hello.len().checked_sub(TAG_LEN)?)?.split_at_checked(12)?;
        let mut noise = noise(&self.config, head, self.entropy.secret(), |it| it.build_responder());
        noise.read_message(message, &mut vec![0; message.len()]).ok()?;
        let welcome = [&message[..8], &write_message(&mut noise, offer)].concat();
        self.take_up(noise);
        Some(self.sign("welcome", &welcome))
    }

    fn take_up(&mut self, mut noise: HandshakeState) {
        let agreement = agree(&mut noise, Offer::of(&self.config));
        let channel = |path| PacketProtection::new(&agreement, self.role, path);
        self.channels = (0..self.config.paths.len()).map(channel).collect();
        (self.epoch, self.symbols) = (agreement.epoch.0, Some(symbol_keys(&agreement)));
    }

    /// Appends the outer MAC of a handshake message to any bytes. `label` is the key-derivation
    /// label: `"hello"` for an initiation, or `"welcome"` for a response.
    pub fn sign(&self, label: &str, bytes: &[u8]) -> Vec<u8> {
        [bytes, &self.pair.mac(label, &[bytes])].concat()
    }

    /// The body of a control, source or repair packet with any content.
    pub fn body(&mut self, number: u8, path: usize, content: &[u8]) -> Vec<u8> {
        let mut body = Vec::new();
        match (self.channels.get_mut(path), kind(number)) {
            (None, _) => {}
            (Some(channel), Kind::Control) => {
                channel.seal_note(&mut body, |out| out.extend(content))
            }
            (Some(channel), kind) => channel.tag_data(kind, &mut body, |out| out.extend(content)),
        }
        body
    }

    /// A path's next packet number, which may be set to any value below 2^63.
    pub fn counter(&mut self, path: usize) -> Option<&mut u64> {
        Some(&mut self.channels.get_mut(path)?.counter)
    }

    /// A symbol that decrypts to any text.
    pub fn symbol(&mut self, number: u64, stamp: u64, text: &[u8]) -> Vec<u8> {
        let Some(keys) = &mut self.symbols else { return Vec::new() };
        let mut sealed = text.to_vec();
        let tag = keys.cipher(number).seal(number, &stamp.to_be_bytes(), &mut sealed);
        let len = (6 + text.len() + TAG_LEN) as u16;
        [&len.to_be_bytes()[..], &(stamp as u32).to_be_bytes(), &sealed, &tag].concat()
    }
}

/// The secret under which tokens are issued on a path with no relay.
pub fn direct_secret(config: &StreamConfig) -> PoolSecret {
    PoolSecret(pair(config).derive("direct", &[]))
}

/// Appends the MAC of an Initial or an InitialWithCookie to any bytes.
pub fn sign_call(pass: &Token, bytes: &[u8]) -> Vec<u8> {
    [bytes, &pass.key.mac("call", &[bytes])].concat()
}

/// Appends the MAC of a cookie reply, for the Initial with this nonce, to any bytes.
pub fn sign_challenge(pass: &Token, nonce: &[u8], bytes: &[u8]) -> Vec<u8> {
    [bytes, &pass.key.mac("challenge", &[nonce, bytes])].concat()
}

/// Gives `bytes` to every parser in this crate.
///
/// # Panics
///
/// If a value that was parsed and written again does not parse to the same value.
pub fn parse_as_everything(bytes: &[u8], config: &StreamConfig, near: Time) {
    rewrite(bytes, |it| Header::parse(it).ok(), |it, out| out.extend(it.bytes()));
    rewrite(bytes, |it| Initial::read(&mut Reader::new(it)).ok(), Initial::write);
    rewrite(bytes, |it| CookieReply::read(&mut Reader::new(it)).ok(), CookieReply::write);
    rewrite(
        bytes,
        |it| InitialWithCookie::read(&mut Reader::new(it)).ok(),
        InitialWithCookie::write,
    );
    rewrite(bytes, |it| RelayStatus::read(&mut Reader::new(it)).ok(), RelayStatus::write);
    rewrite(bytes, |it| Heartbeat::parse(it).ok(), Heartbeat::write);
    rewrite(bytes, |it| Report::parse(it, MAX_PATHS).ok(), |it, out| it.write(MAX_PATHS, out));
    if let Ok(piece) = Piece::parse(bytes) {
        assert!(bytes.starts_with(&[&piece.head(), piece.bytes].concat()));
    }
    if let Ok(sealed) = Sealed::parse(bytes, near) {
        assert!(sealed.unpadded_len() <= bytes.len());
    }
    if let Ok(offer) = Offer::of(config).meet(bytes) {
        assert!(offer.deadline <= config.deadline && offer.max_symbol() >= 428);
    }
    _ = Data::parse(bytes);
}

fn rewrite<T: std::fmt::Debug>(
    bytes: &[u8],
    read: impl Fn(&[u8]) -> Option<T>,
    write: impl Fn(&T, &mut Vec<u8>),
) {
    let Some(first) = read(bytes) else { return };
    let mut again = Vec::new();
    write(&first, &mut again);
    assert_eq!(format!("{:?}", read(&again)), format!("{:?}", Some(first)));
}

fn pair(config: &StreamConfig) -> Secret {
    config.key.pair_secret(&config.peer, config.id)
}

fn kind(number: u8) -> Kind {
    Header::parse(&[number << 4, 0, 0, 0, 0]).expect("a kind that exists").kind
}

fn write_message(noise: &mut HandshakeState, payload: &[u8]) -> Vec<u8> {
    let mut message = vec![0; payload.len() + 64];
    let len =
        noise.write_message(payload, &mut message).expect("it is our turn, and there is room");
    message.truncate(len);
    message
}
