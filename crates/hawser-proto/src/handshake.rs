//! The handshake that starts an epoch: Noise KK between two known static keys.
//! [`crate::wire::handshake`] has the message formats.
//!
//! Each message also carries an outer MAC under the secret that only the two ends share. Like
//! WireGuard's `mac1`, it is checked first, so a forged message costs no elliptic-curve operation.

use snow::params::{CipherChoice, DHChoice, HashChoice};
use snow::resolvers::{CryptoResolver, DefaultResolver};
use snow::types::{Cipher, Dh, Hash, Random};
use snow::{Builder, HandshakeState};

use crate::crypto::Secret;
use crate::hop;
use crate::protection::DATA_OVERHEAD;
use crate::wire::{MAX_IP_OVERHEAD, Reader, span_bytes, split_tag};
use crate::{DropReason, Epoch, MTU_RANGE, Rate, StreamConfig, TimeDelta};

const NOISE: &str = "Noise_KK_25519_ChaChaPoly_BLAKE2s";
/// Buffer size for either Noise message, enough for an offer with eight paths.
const NOISE_ROOM: usize = 256;
/// A hello's generation and current epoch.
const HELLO_HEAD: usize = 12;

/// Bytes of the MTU reserved for a repair's coefficients. With this value a 1,200-byte message fits
/// in one symbol at MTU 1,400, and 1,316 bytes (seven MPEG-TS packets) fit at MTU 1,500.
const EQUATION_ROOM: usize = 72;

/// The result of a handshake, the same at both ends.
#[derive(Clone)]
pub struct Agreement {
    pub epoch: Epoch,
    pub secret: Secret,
    /// The negotiated parameters.
    pub offer: Offer,
}

/// One end's transport parameters or, after negotiation, the values that both ends use.
#[derive(Clone, Debug)]
pub struct Offer {
    pub deadline: TimeDelta,
    /// The claimed error of the wall clock. After negotiation, the sum of both ends' claims.
    pub clock_error: Option<TimeDelta>,
    pub paths: Vec<PathOffer>,
}

/// One path's part of an [`Offer`].
#[derive(Clone, Copy, Debug)]
pub struct PathOffer {
    pub rate: Rate,
    pub mtu: u16,
}

impl Offer {
    pub fn of(config: &StreamConfig) -> Self {
        let paths =
            config.paths.iter().map(|path| PathOffer { rate: path.rate, mtu: path.mtu }).collect();
        Self { deadline: config.deadline, clock_error: config.clock_error, paths }
    }

    /// The largest symbol size whose repairs fit the MTU of every path, also over IPv6.
    pub fn max_symbol(&self) -> usize {
        let mtu = self.paths.iter().map(|path| usize::from(path.mtu)).min().unwrap_or_default();
        mtu - MAX_IP_OVERHEAD - hop::OVERHEAD - DATA_OVERHEAD - EQUATION_ROOM
    }

    fn bytes(&self) -> Vec<u8> {
        let mut out = span_bytes(self.deadline).to_vec();
        out.push(self.clock_error.is_some().into());
        // Round up, so that encoding never makes the claim stronger.
        out.extend(span_bytes(self.clock_error.unwrap_or_default() + TimeDelta::from_nanos(999)));
        for PathOffer { rate, mtu } in &self.paths {
            out.extend(rate.0.to_be_bytes());
            out.extend(mtu.to_be_bytes());
        }
        out
    }

    /// Restricts this offer to what the other end's offer also allows. A path that only this end
    /// has keeps its values, and stays silent.
    pub fn meet(mut self, theirs: &[u8]) -> Result<Self, DropReason> {
        let mut reader = Reader::new(theirs);
        self.deadline = self.deadline.min(reader.span()?);
        let (claimed, error) = (reader.flag()?, reader.span()?);
        self.clock_error = self.clock_error.filter(|_| claimed).map(|ours| ours + error);
        let mut path = 0;
        while !reader.is_empty() {
            let (their_rate, their_mtu) = (Rate(reader.u64()?), reader.u16()?);
            if let Some(PathOffer { rate, .. }) = self.paths.get_mut(path) {
                *rate = their_rate.min(*rate);
            }
            // Both ends must compute the same largest symbol size. So the MTU of a path that this
            // end does not have limits all of this end's paths.
            let concerned =
                if path < self.paths.len() { path..path + 1 } else { 0..self.paths.len() };
            for PathOffer { mtu, .. } in &mut self.paths[concerned] {
                *mtu = their_mtu.clamp(*MTU_RANGE.start(), *mtu);
            }
            path += 1;
        }
        Ok(self)
    }
}

/// The sender's side of the handshake. It repeats one initiation until that is answered or no
/// longer needed.
pub struct Initiator {
    noise: HandshakeState,
    hello: Vec<u8>,
}

/// The receiver's answer to an initiation.
pub enum Reply {
    Response(Agreement),
    /// The receiver already has another sender.
    Busy,
}

impl Initiator {
    /// `current` is the sender's epoch. A receiver that still has that epoch ignores the
    /// initiation, so an outage does not end the epoch.
    pub fn new(
        config: &StreamConfig,
        pair: &Secret,
        current: Option<Epoch>,
        ephemeral: Secret,
    ) -> Self {
        let mut hello = config.generation.to_be_bytes().to_vec();
        hello.extend(current.map_or(0, |epoch| epoch.0).to_be_bytes());
        let mut noise = noise(config, &hello, ephemeral, |builder| builder.build_initiator());
        append_offer(&mut noise, config, &mut hello);
        hello.extend(pair.mac("hello", &[&hello]));
        Self { noise, hello }
    }

    pub fn hello(&self) -> &[u8] {
        &self.hello
    }

    pub fn read(
        &mut self,
        config: &StreamConfig,
        pair: &Secret,
        body: &[u8],
    ) -> Result<Reply, DropReason> {
        let mut reader = verified(pair, "welcome", body)?;
        if reader.take(8)? != &self.hello[HELLO_HEAD..][..8] {
            return Err(DropReason::WrongEpoch);
        }
        if reader.is_empty() {
            return Ok(Reply::Busy);
        }
        let offer = read_offer(&mut self.noise, config, reader.rest())?;
        Ok(Reply::Response(agree(&mut self.noise, offer)))
    }
}

/// A handshake initiation. It may be a replay of an old one.
pub struct Initiation<'a> {
    pub generation: u32,
    pub current: Epoch,
    /// The first bytes of the ephemeral key, which are the same in every retransmission.
    pub id: [u8; 8],
    head: &'a [u8],
    message: &'a [u8],
}

impl<'a> Initiation<'a> {
    pub fn parse(pair: &Secret, body: &'a [u8]) -> Result<Self, DropReason> {
        let mut reader = verified(pair, "hello", body)?;
        let (generation, current) = (reader.u32()?, Epoch(reader.u64()?));
        let message = reader.rest();
        let id = Reader::new(message).array()?;
        Ok(Self { generation, current, id, head: &body[..HELLO_HEAD], message })
    }

    /// Returns the agreement and the body of the handshake response. The same initiation and `seed`
    /// always give the same result. The caller must change `seed` before it uses the agreement's
    /// keys.
    pub fn welcome(
        &self,
        config: &StreamConfig,
        pair: &Secret,
        seed: &Secret,
    ) -> Result<(Agreement, Vec<u8>), DropReason> {
        let ephemeral = seed.derive("ephemeral", &[self.head, self.message]);
        let mut noise = noise(config, self.head, ephemeral, |builder| builder.build_responder());
        let offer = read_offer(&mut noise, config, self.message)?;
        let mut welcome = self.id.to_vec();
        append_offer(&mut noise, config, &mut welcome);
        welcome.extend(pair.mac("welcome", &[&welcome]));
        Ok((agree(&mut noise, offer), welcome))
    }

    /// The body of a Busy reply.
    pub fn busy(&self, pair: &Secret) -> Vec<u8> {
        [&self.id[..], &pair.mac("welcome", &[&self.id])].concat()
    }
}

fn verified<'a>(pair: &Secret, label: &str, body: &'a [u8]) -> Result<Reader<'a>, DropReason> {
    let (signed, mac) = split_tag(body)?;
    pair.verifies(label, &[signed], mac).then(|| Reader::new(signed)).ok_or(DropReason::Tampered)
}

pub fn noise(
    config: &StreamConfig,
    hello_head: &[u8],
    ephemeral: Secret,
    build: fn(Builder<'_>) -> Result<HandshakeState, snow::Error>,
) -> HandshakeState {
    let prologue = [b"hawser 1", &config.id.0.to_be_bytes()[..], hello_head].concat();
    let params = NOISE.parse().expect("a Noise protocol name");
    Builder::with_resolver(params, Box::new(Ephemeral(ephemeral)))
        .local_private_key(config.key.0.bytes())
        .and_then(|builder| builder.remote_public_key(&config.peer.0))
        .and_then(|builder| builder.prologue(&prologue))
        .and_then(build)
        .expect("KK needs only the two keys")
}

fn append_offer(noise: &mut HandshakeState, config: &StreamConfig, out: &mut Vec<u8>) {
    let mut message = [0; NOISE_ROOM];
    let len = noise.write_message(&Offer::of(config).bytes(), &mut message);
    out.extend(&message[..len.expect("it is our turn, and the offer fits")]);
}

fn read_offer(
    noise: &mut HandshakeState,
    config: &StreamConfig,
    message: &[u8],
) -> Result<Offer, DropReason> {
    let mut offer = [0; NOISE_ROOM];
    let len = noise.read_message(message, &mut offer).map_err(|_| DropReason::Tampered)?;
    Offer::of(config).meet(&offer[..len])
}

pub fn agree(noise: &mut HandshakeState, offer: Offer) -> Agreement {
    let secret = Secret::new(noise.dangerously_get_raw_split().0);
    // In an initiation, zero means "no epoch".
    let epoch = Epoch(u64::from_be_bytes(secret.derive("epoch", &[]).prefix()).max(1));
    Agreement { epoch, secret, offer }
}

/// snow's default primitives, with a given ephemeral key in place of the system's random source.
#[derive(Clone)]
struct Ephemeral(Secret);

impl CryptoResolver for Ephemeral {
    fn resolve_rng(&self) -> Option<Box<dyn Random>> {
        Some(Box::new(self.clone()))
    }

    fn resolve_dh(&self, choice: &DHChoice) -> Option<Box<dyn Dh>> {
        DefaultResolver.resolve_dh(choice)
    }

    fn resolve_hash(&self, choice: &HashChoice) -> Option<Box<dyn Hash>> {
        DefaultResolver.resolve_hash(choice)
    }

    fn resolve_cipher(&self, choice: &CipherChoice) -> Option<Box<dyn Cipher>> {
        DefaultResolver.resolve_cipher(choice)
    }
}

impl Random for Ephemeral {
    fn try_fill_bytes(&mut self, bytes: &mut [u8]) -> Result<(), snow::Error> {
        *<&mut [u8; 32]>::try_from(bytes).map_err(|_| snow::Error::Rng)? = *self.0.bytes();
        Ok(())
    }
}

#[cfg(test)]
impl Agreement {
    /// An agreement for one path and a deadline of 60 ms.
    pub fn example() -> Self {
        let paths = vec![PathOffer { rate: Rate(45_000_000), mtu: 1400 }];
        let offer = Offer { deadline: TimeDelta::from_millis(60), clock_error: None, paths };
        Self { epoch: Epoch(1), secret: Secret::new([7; 32]), offer }
    }
}
