//! Long-lived keys, pool secrets and tokens, and their text form in files.

use std::fmt;
use std::str::FromStr;

use base64::Engine;
use base64::engine::general_purpose::STANDARD as BASE64;
use curve25519_dalek::MontgomeryPoint;
use zeroize::Zeroizing;

use crate::crypto::{KeyPair, Secret, key_exchange};
use crate::format::Reader;
use crate::{ConnectionId, DeskClaim, TokenClaims};

/// The text is not a valid key, pool secret or token.
#[derive(Debug, thiserror::Error)]
#[error("expected {what}: {len} bytes in base64")]
pub struct BadKey {
    what: &'static str,
    len: usize,
}

fn decode(text: &str) -> Option<Zeroizing<Vec<u8>>> {
    // A program may pass a file's text as it read it, with a byte order mark.
    BASE64.decode(text.trim_start_matches('\u{feff}').trim()).map(Zeroizing::new).ok()
}

fn from_base64<const N: usize>(text: &str, what: &'static str) -> Result<[u8; N], BadKey> {
    decode(text).and_then(|bytes| bytes[..].try_into().ok()).ok_or(BadKey { what, len: N })
}

/// One end's X25519 key. It has no `Display`, and `Debug` hides it.
#[derive(Clone, Debug, PartialEq)]
pub struct PrivateKey(#[doc(hidden)] pub Secret);

impl PrivateKey {
    /// Makes a key of 32 random bytes.
    pub fn from_bytes(random: [u8; 32]) -> Self {
        Self(Secret::new(random))
    }

    /// The public key, which the other end is configured with.
    pub fn public(&self) -> PublicKey {
        PublicKey(KeyPair::new(self.0.clone()).public)
    }

    /// The key as text, for a file that only its owner can read.
    pub fn reveal(&self) -> String {
        BASE64.encode(self.0.bytes())
    }

    /// A secret that the two ends of a connection share before any handshake: static-static X25519.
    #[doc(hidden)]
    pub fn pair_secret(&self, peer: &PublicKey, connection: ConnectionId) -> Secret {
        key_exchange(&self.0, &peer.0).derive("pair", &[&connection.0.to_be_bytes()])
    }
}

impl FromStr for PrivateKey {
    type Err = BadKey;
    fn from_str(text: &str) -> Result<Self, BadKey> {
        from_base64(text, "a private key").map(Self::from_bytes)
    }
}

/// The public half of a [`PrivateKey`].
#[derive(Clone, Copy, Debug, PartialEq, Eq, Hash)]
pub struct PublicKey(#[doc(hidden)] pub [u8; 32]);

impl PublicKey {
    /// Whether any private key has this public key. Of 32 random bytes, such as a private key that was
    /// pasted in its place, only one in 32 does.
    pub fn has_a_private_key(&self) -> bool {
        let point = MontgomeryPoint(self.0).to_edwards(0);
        self.0[31] < 0x80 && point.is_some_and(|point| point.is_torsion_free())
    }
}

impl fmt::Display for PublicKey {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        f.write_str(&BASE64.encode(self.0))
    }
}

impl FromStr for PublicKey {
    type Err = BadKey;
    fn from_str(text: &str) -> Result<Self, BadKey> {
        from_base64(text, "a public key").map(Self)
    }
}

/// The secret that the relays of a pool share. Tokens are issued under it.
#[derive(Clone, Debug)]
pub struct PoolSecret(#[doc(hidden)] pub Secret);

impl PoolSecret {
    /// Makes a secret of 32 random bytes.
    pub fn from_bytes(random: [u8; 32]) -> Self {
        Self(Secret::new(random))
    }

    /// Issues a token with these claims.
    pub fn issue(&self, claims: TokenClaims) -> Token {
        Token {
            claims,
            key: self.token_key(claims),
            pool_key: KeyPair::new(self.private_key()).public,
        }
    }

    #[doc(hidden)]
    pub fn token_key(&self, claims: TokenClaims) -> Secret {
        let issued = self.0.derive("pass", &[&claims.issued().bytes()]);
        if claims.drive.is_some() { drive_key(&issued, claims) } else { issued }
    }

    /// The pool's X25519 key, from which the keys of its trunks are made.
    #[doc(hidden)]
    pub fn private_key(&self) -> Secret {
        self.0.derive("pool key", &[])
    }

    /// The secret as text, for a file that only its owner can read.
    pub fn reveal(&self) -> String {
        BASE64.encode(self.0.bytes())
    }
}

impl FromStr for PoolSecret {
    type Err = BadKey;
    fn from_str(text: &str) -> Result<Self, BadKey> {
        from_base64(text, "a pool secret").map(Self::from_bytes)
    }
}

/// Admits one end of one connection to the relays of a pool. The claims are sent to the relay. The key
/// is never sent: the relay derives it from the claims and the pool secret.
#[derive(Clone, PartialEq)]
pub struct Token {
    claims: TokenClaims,
    #[doc(hidden)]
    pub key: Secret,
    /// The pool's public key. With it in the token, the thief of a token cannot pose as a relay.
    #[doc(hidden)]
    pub pool_key: [u8; 32],
}

impl std::fmt::Debug for Token {
    fn fmt(&self, f: &mut std::fmt::Formatter<'_>) -> std::fmt::Result {
        let mut token = f.debug_struct("Token");
        token.field("claims", &self.claims).field("key", &self.key).finish_non_exhaustive()
    }
}

impl Token {
    const LEN: usize = TokenClaims::LEN + 64;

    /// What the token allows.
    pub fn claims(&self) -> TokenClaims {
        self.claims
    }

    /// A token for the same pool and for the [direct drive](ConnectionId::drive) under this grant. A host derives one for
    /// a `desk`, and a crane its own for none. It ends when this token does, and none can be derived from it.
    pub fn for_drive(&self, grant: u64, desk: Option<DeskClaim>) -> Option<Self> {
        let claims = self.claims.for_drive(grant, desk)?;
        Some(Self { claims, key: drive_key(&self.key, claims), pool_key: self.pool_key })
    }

    /// The token as text, for a file that only its owner can read.
    pub fn reveal(&self) -> String {
        BASE64.encode(Zeroizing::new(
            [&self.claims.bytes()[..], self.key.bytes(), &self.pool_key].concat(),
        ))
    }
}

impl FromStr for Token {
    type Err = BadKey;
    fn from_str(text: &str) -> Result<Self, BadKey> {
        let read = |bytes: Zeroizing<Vec<u8>>| {
            let mut reader = Reader::new(&bytes);
            let claims = TokenClaims::read(&mut reader).ok()?;
            let (key, pool_key) = (Secret::new(reader.array().ok()?), reader.array().ok()?);
            reader.u8().is_err().then_some(Self { claims, key, pool_key })
        };
        decode(text).and_then(read).ok_or(BadKey { what: "a token", len: Self::LEN })
    }
}

fn drive_key(parents: &Secret, claims: TokenClaims) -> Secret {
    parents.derive("drive", &[&claims.bytes()])
}
