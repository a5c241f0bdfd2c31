//! The handshake that starts a session: Noise KK between two known static keys.
//! [`hawser_wire::format::handshake`] has the message formats.
//!
//! Each message also carries an outer MAC under the secret that only the two ends share. Like
//! WireGuard's `mac1`, it is checked first, so a forged message costs no elliptic-curve operation.

use hawser_wire::crypto::{Secret, TAG_LEN};
use hawser_wire::format::handshake::{
    ControlState, History, Initiation, Offer, Release, Request, Response, Term, Wait,
};
use hawser_wire::format::packet::SessionId;
use hawser_wire::format::split_tag;
use hawser_wire::{Console, DropReason, PoolSecret, PrivateKey, PublicKey, Role, TimeDelta};
use snow::params::{CipherChoice, DHChoice, HashChoice};
use snow::resolvers::{CryptoResolver, DefaultResolver};
use snow::types::{Cipher, Dh, Hash, Random};
use snow::{Builder, HandshakeState};

use crate::{ConnectionConfig, PeerKey, SecondKeys};

/// For how long a message of another version of control explains a failing handshake. An initiator calls more often.
pub const WRONG_VERSION_COUNTS_FOR: TimeDelta = TimeDelta::from_secs(6);

const NOISE: &str = "Noise_KK_25519_ChaChaPoly_BLAKE2s";
/// Key-derivation labels of the outer MACs. They are part of the wire format.
const INITIATION_LABEL: &str = "initiation";
const RESPONSE_LABEL: &str = "response";
/// Buffer size for either Noise message, enough for an offer with eight paths.
const NOISE_ROOM: usize = 256;

/// What the responder and one console share before any handshake.
pub struct Pair {
    pub console: Console,
    own: PrivateKey,
    /// The other end's key.
    pub peer: PublicKey,
    pub secret: Secret,
}

impl Pair {
    /// One for each of an end's peers.
    pub fn all(config: &ConnectionConfig) -> Vec<Self> {
        Self::with_second_keys(config, &SecondKeys::default())
    }

    /// The same, and then one for each other choice of the two ends' keys.
    pub fn with_second_keys(config: &ConnectionConfig, second: &SecondKeys) -> Vec<Self> {
        let mut pairs = Vec::new();
        for own in [&config.key].into_iter().chain(&second.own) {
            for &PeerKey { console, key: peer } in config.peers.iter().chain(&second.peers) {
                let secret = own.pair_secret(&peer, config.id);
                pairs.push(Self { console, own: own.clone(), peer, secret });
            }
        }
        pairs
    }

    /// Issues tokens on a path with no relay, in place of a pool secret.
    pub fn direct_secret(&self) -> PoolSecret {
        PoolSecret(self.secret.derive("direct", &[]))
    }
}

/// The result of a handshake, the same at both ends.
#[derive(Clone)]
pub struct Agreement {
    pub session: SessionId,
    pub secret: Secret,
    /// The negotiated parameters.
    pub offer: Offer,
    /// The secret of a [`Pair`] that the other end has shown that it has.
    pub pair: Secret,
}

impl Agreement {
    /// Shows that the end with this role in this session has the secret of this `pair` of keys.
    pub fn key_proof(&self, role: Role, pair: &Secret) -> [u8; TAG_LEN] {
        pair.mac("key proof", &[self.secret.bytes(), &[u8::from(role == Role::Responder)]])
    }
}

/// The initiator's side of the handshake. It repeats one initiation until that is answered or no
/// longer needed.
pub struct Initiator {
    noise: HandshakeState,
    initiation: Vec<u8>,
    pair: Secret,
}

impl Initiator {
    /// `current` is the initiator's session. A responder that still has that session ignores the
    /// initiation, so an outage does not end the session.
    pub fn new(
        config: &ConnectionConfig,
        pair: &Pair,
        (current, request, release): (Option<SessionId>, Request, Option<Release>),
        ephemeral: Secret,
    ) -> Self {
        let mut initiation =
            Initiation::head_bytes(config.generation, current, request, release.is_some());
        let mut noise =
            noise(config, pair, &initiation, ephemeral, |builder| builder.build_initiator());
        append_offer(&mut noise, config, &mut initiation);
        release.iter().for_each(|it| it.write(&mut initiation));
        initiation.extend(pair.secret.mac(INITIATION_LABEL, &[&initiation]));
        Self { noise, initiation, pair: pair.secret.clone() }
    }

    pub fn initiation(&self) -> &[u8] {
        &self.initiation
    }

    /// Checks that a reply is authentic and answers this initiation.
    pub fn verify<'a>(&self, pair: &Pair, body: &'a [u8]) -> Result<Response<'a>, DropReason> {
        let reply = Response::parse(verified(pair, RESPONSE_LABEL, body)?)?;
        let answers = self.initiation[Initiation::HEAD_LEN..].starts_with(&reply.id);
        answers.then_some(reply).ok_or(DropReason::WrongEpoch)
    }

    /// The agreement that a verified reply makes, or `None` if the responder has another initiator.
    pub fn finish(
        &mut self,
        config: &ConnectionConfig,
        reply: &Response<'_>,
    ) -> Result<Option<Agreement>, DropReason> {
        if reply.message.is_empty() {
            return Ok(None);
        }
        let offer = read_offer(&mut self.noise, config, reply.message)?;
        Ok(Some(agree(&mut self.noise, offer, self.pair.clone())))
    }
}

/// The responder's side of the handshake.
impl Pair {
    /// Checks the outer MAC, and parses the body.
    pub fn verify<'a>(&self, body: &'a [u8]) -> Result<Initiation<'a>, DropReason> {
        Initiation::parse(verified(self, INITIATION_LABEL, body)?)
    }

    /// Returns the agreement and the body of the handshake response. The same initiation and `seed`
    /// always give the same result. The caller must change `seed` before it uses the agreement's
    /// keys.
    pub fn respond(
        &self,
        config: &ConnectionConfig,
        initiation: &Initiation<'_>,
        seed: &Secret,
        control: ControlState,
    ) -> Result<(Agreement, Vec<u8>), DropReason> {
        let ephemeral = seed.derive("ephemeral", &[initiation.head, initiation.message]);
        let mut noise =
            noise(config, self, initiation.head, ephemeral, |builder| builder.build_responder());
        let offer = read_offer(&mut noise, config, initiation.message)?;
        let mut response = Response::head_bytes(initiation.id, config.generation, control);
        append_offer(&mut noise, config, &mut response);
        response.extend(self.secret.mac(RESPONSE_LABEL, &[&response]));
        Ok((agree(&mut noise, offer, self.secret.clone()), response))
    }

    /// The body of a Busy reply.
    pub fn busy(
        &self,
        config: &ConnectionConfig,
        initiation: &Initiation<'_>,
        state: (ControlState, SessionId),
        history: History,
    ) -> Vec<u8> {
        let mut busy = Response::busy_bytes(initiation.id, config.generation, state);
        initiation.write_history(history, &mut busy);
        busy.extend(self.secret.mac(RESPONSE_LABEL, &[&busy]));
        busy
    }

    /// The body of a Wait.
    pub fn wait(
        &self,
        config: &ConnectionConfig,
        initiation: &Initiation<'_>,
        wait: (Term, Wait),
        history: History,
    ) -> Vec<u8> {
        let mut body = Response::wait_bytes(initiation.id, config.generation, wait);
        initiation.write_history(history, &mut body);
        body.extend(self.secret.mac(RESPONSE_LABEL, &[&body]));
        body
    }
}

fn verified<'a>(pair: &Pair, label: &str, body: &'a [u8]) -> Result<&'a [u8], DropReason> {
    let (signed, mac) = split_tag(body)?;
    pair.secret.verifies(label, &[signed], mac).then_some(signed).ok_or(DropReason::Tampered)
}

pub fn noise(
    config: &ConnectionConfig,
    pair: &Pair,
    initiation_head: &[u8],
    ephemeral: Secret,
    build: fn(Builder<'_>) -> Result<HandshakeState, snow::Error>,
) -> HandshakeState {
    let prologue = [b"hawser 5", &config.id.0.to_be_bytes()[..], initiation_head].concat();
    let params = NOISE.parse().expect("a Noise protocol name");
    Builder::with_resolver(params, Box::new(Ephemeral(ephemeral)))
        .local_private_key(pair.own.0.bytes())
        .and_then(|builder| builder.remote_public_key(&pair.peer.0))
        .and_then(|builder| builder.prologue(&prologue))
        .and_then(build)
        .expect("KK needs only the two keys")
}

fn append_offer(noise: &mut HandshakeState, config: &ConnectionConfig, out: &mut Vec<u8>) {
    let mut message = [0; NOISE_ROOM];
    let len = noise.write_message(&config.offer().bytes(), &mut message);
    out.extend(&message[..len.expect("it is our turn, and the offer fits")]);
}

fn read_offer(
    noise: &mut HandshakeState,
    config: &ConnectionConfig,
    message: &[u8],
) -> Result<Offer, DropReason> {
    let mut offer = [0; NOISE_ROOM];
    let len = noise.read_message(message, &mut offer).map_err(|_| DropReason::Tampered)?;
    Ok(config.offer().negotiate(&Offer::parse(&offer[..len])?))
}

pub fn agree(noise: &mut HandshakeState, offer: Offer, pair: Secret) -> Agreement {
    let secret = Secret::new(noise.dangerously_get_raw_split().0);
    // In an initiation, zero means "no session".
    let session = SessionId(u64::from_be_bytes(secret.derive("session", &[]).prefix()).max(1));
    Agreement { session, secret, offer, pair }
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
    /// An agreement for one path.
    pub fn example() -> Self {
        use hawser_wire::format::handshake::PathOffer;

        let paths =
            vec![PathOffer { rate: hawser_wire::Rate(45_000_000), mtu: 1400, metered: false }];
        let offer = Offer { clock_error: None, paths };
        Self {
            pair: Secret::new([0; 32]),
            session: SessionId(1),
            secret: Secret::new([7; 32]),
            offer,
        }
    }
}
