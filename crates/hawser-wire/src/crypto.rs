//! Cryptographic primitives: keyed BLAKE3 for key derivation and for the MACs of handshake
//! messages, X25519 for key exchange, AES-128-GCM-SIV for encryption, and SipHash-2-4 or GMAC for short
//! tags. `journal/decisions/repeated-nonces.md` has the reasons and the costs.

use std::fmt;
use std::hash::Hasher;

use aws_lc_rs::aead::{
    AES_128_GCM, AES_128_GCM_SIV, Aad, Algorithm, LessSafeKey, Nonce, UnboundKey,
};
use curve25519_dalek::MontgomeryPoint;
use siphasher::sip::SipHasher24;
use subtle::ConstantTimeEq;
use zeroize::Zeroizing;

/// The length of a [`Secret::mac`], and of the tag that [`Cipher::seal`] makes.
pub const TAG_LEN: usize = 16;
/// The length of a [`Tagger::short_tag`]. 64 bits are enough, because each symbol has its own full tag, and
/// the guesses at each key are limited.
pub const SHORT_TAG_LEN: usize = 8;
/// A short tag of up to this many bytes is made with SipHash. A call of GMAC has a fixed cost, which
/// SipHash reaches at about this length.
const MAX_SIPHASH_INPUT: usize = 256;

/// 32 secret bytes, wiped when dropped and never printed.
#[derive(Clone)]
pub struct Secret(Zeroizing<[u8; 32]>);

impl Secret {
    pub fn new(bytes: [u8; 32]) -> Self {
        Self(Zeroizing::new(bytes))
    }

    pub fn bytes(&self) -> &[u8; 32] {
        &self.0
    }

    /// Derives a secret for one purpose. `parts` are joined without separators, so each label must
    /// always be used with the same layout.
    pub fn derive(&self, label: &str, parts: &[&[u8]]) -> Self {
        let mut hasher = blake3::Hasher::new_keyed(&self.0);
        hasher.update(b"hawser 1 ").update(label.as_bytes()).update(&[0]);
        for part in parts {
            hasher.update(part);
        }
        Self::new(hasher.finalize().into())
    }

    pub fn mac(&self, label: &str, parts: &[&[u8]]) -> [u8; TAG_LEN] {
        self.derive(label, parts).prefix()
    }

    pub fn verifies(&self, label: &str, parts: &[&[u8]], mac: &[u8; TAG_LEN]) -> bool {
        self.mac(label, parts).ct_eq(mac).into()
    }

    pub fn prefix<const N: usize>(&self) -> [u8; N] {
        std::array::from_fn(|i| self.0[i])
    }
}

impl PartialEq for Secret {
    fn eq(&self, other: &Self) -> bool {
        subtle::ConstantTimeEq::ct_eq(&self.0[..], &other.0[..]).into()
    }
}

impl fmt::Debug for Secret {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        f.write_str("<secret>")
    }
}

/// A random generator seeded by the driver. It replaces its key after every output, so its state
/// does not reveal earlier outputs (forward secrecy).
pub struct Entropy {
    key: Secret,
    source: Option<fn() -> [u8; 32]>,
}

impl Entropy {
    /// All its output follows from `seed`, as a simulation needs.
    pub fn new(seed: [u8; 32]) -> Self {
        Self { key: Secret::new(seed), source: None }
    }

    /// It mixes new bytes from `source` into each secret, and so do its forks. So two copies of a
    /// process's memory do not make the same keys.
    pub fn from_source(source: fn() -> [u8; 32]) -> Self {
        Self { key: Secret::new(source()), source: Some(source) }
    }

    /// Draws a secret, for a key.
    pub fn secret(&mut self) -> Secret {
        if let Some(source) = self.source {
            self.key = self.key.derive("mix", &[Secret::new(source()).bytes()]);
        }
        self.draw()
    }

    /// Draws a number that is no key. It never calls the source.
    pub fn u64(&mut self) -> u64 {
        u64::from_be_bytes(self.draw().prefix())
    }

    /// Another generator, whose output is independent of this one's.
    pub fn fork(&mut self) -> Self {
        Self { key: self.draw(), source: self.source }
    }

    fn draw(&mut self) -> Secret {
        let drawn = self.key.derive("draw", &[]);
        self.key = self.key.derive("ratchet", &[]);
        drawn
    }
}

impl From<[u8; 32]> for Entropy {
    fn from(seed: [u8; 32]) -> Self {
        Self::new(seed)
    }
}

/// An X25519 key and its public half.
pub struct KeyPair {
    pub private: Secret,
    pub public: [u8; 32],
}

impl KeyPair {
    pub fn new(private: Secret) -> Self {
        Self { public: MontgomeryPoint::mul_base_clamped(*private.bytes()).0, private }
    }
}

/// The secret that the owners of two X25519 keys share.
pub fn key_exchange(private: &Secret, public: &[u8; 32]) -> Secret {
    Secret::new(MontgomeryPoint(*public).mul_clamped(*private.bytes()).0)
}

/// Encrypts with AES-128-GCM-SIV (RFC 8452). The `counter` is the nonce. A process that is restored from a
/// snapshot repeats it, which shows only whether the two texts are equal.
pub struct Cipher(LessSafeKey);

impl Cipher {
    /// Derives its key from `secret`.
    pub fn new(secret: &Secret) -> Self {
        Self(aes_key(&AES_128_GCM_SIV, &secret.derive("seal", &[])))
    }

    /// Encrypts `text` in place, and also authenticates `associated_data`.
    pub fn seal(&self, counter: u64, associated_data: &[u8], text: &mut [u8]) -> [u8; TAG_LEN] {
        let tag =
            self.0.seal_in_place_separate_tag(nonce(counter), Aad::from(associated_data), text);
        let tag = tag.expect("a datagram is within the cipher's limits");
        tag.as_ref().try_into().expect("its tag is 16 bytes")
    }

    /// Decrypts `sealed`, which ends with its tag, into `text`. Returns whether it is authentic.
    pub fn open(
        &self,
        counter: u64,
        associated_data: &[u8],
        sealed: &[u8],
        text: &mut Vec<u8>,
    ) -> bool {
        let Some((sealed, tag)) = sealed.split_last_chunk::<TAG_LEN>() else { return false };
        text.resize(sealed.len(), 0);
        self.0
            .open_separate_gather(nonce(counter), Aad::from(associated_data), sealed, tag, text)
            .is_ok()
    }
}

/// Authenticates without encrypting. A repeated `counter` lets an observer forge these tags, so they share no
/// key with a [`Cipher`], and no message depends on one alone.
pub struct Tagger {
    gmac: LessSafeKey,
    siphash: Zeroizing<[u8; 16]>,
}

impl Tagger {
    /// Derives its keys from `secret`.
    pub fn new(secret: &Secret) -> Self {
        let keys = secret.derive("tag", &[]);
        let siphash = Zeroizing::new(std::array::from_fn(|i| keys.bytes()[16 + i]));
        Self { gmac: aes_key(&AES_128_GCM, &keys), siphash }
    }

    /// SipHash, or GMAC truncated to 64 bits.
    pub fn short_tag(&self, counter: u64, bytes: &[u8]) -> [u8; SHORT_TAG_LEN] {
        self.short_tag_with(counter, bytes, [])
    }

    /// The same for `bytes` and `unsent` bytes that both sides know. Those are GCM's plaintext, so that
    /// `bytes` need not be copied to join them. One `counter` must always go with the same `N`.
    pub fn short_tag_with<const N: usize>(
        &self,
        counter: u64,
        bytes: &[u8],
        mut unsent: [u8; N],
    ) -> [u8; SHORT_TAG_LEN] {
        if bytes.len() <= MAX_SIPHASH_INPUT {
            let mut hasher = SipHasher24::new_with_key(&self.siphash);
            [&counter.to_be_bytes(), &unsent[..], bytes]
                .into_iter()
                .for_each(|it| hasher.write(it));
            return hasher.finish().to_le_bytes();
        }
        let tag =
            self.gmac.seal_in_place_separate_tag(nonce(counter), Aad::from(bytes), &mut unsent);
        let tag = tag.expect("a datagram is within GCM's limits");
        std::array::from_fn(|i| tag.as_ref()[i])
    }

    pub fn verifies(&self, counter: u64, bytes: &[u8], tag: &[u8; SHORT_TAG_LEN]) -> bool {
        tags_are_equal(&self.short_tag(counter, bytes), tag)
    }
}

/// Compares in constant time.
pub fn tags_are_equal(one: &[u8; SHORT_TAG_LEN], other: &[u8; SHORT_TAG_LEN]) -> bool {
    u64::from_ne_bytes(*one).ct_eq(&u64::from_ne_bytes(*other)).into()
}

fn aes_key(algorithm: &'static Algorithm, secret: &Secret) -> LessSafeKey {
    let key = UnboundKey::new(algorithm, &secret.bytes()[..16]);
    LessSafeKey::new(key.expect("16 bytes are an AES-128 key"))
}

fn nonce(counter: u64) -> Nonce {
    let mut nonce = [0; 12];
    nonce[4..].copy_from_slice(&counter.to_be_bytes());
    Nonce::assume_unique_for_key(nonce)
}

/// A sequence of keys with automatic key update. The packet or symbol number selects the key. So,
/// unlike QUIC's key update (RFC 9001, section 6), it needs no signalling.
pub struct Keyring {
    secret: Secret,
    ciphers: Keys<Cipher>,
    taggers: Keys<Tagger>,
}

impl Keyring {
    /// Each key protects 2^22 packets. At 9,000 bytes that is 2^31.2 blocks, within even the
    /// limit for plain AES-GCM (RFC 9001, appendix B.1).
    const RENEWAL_BITS: u32 = 22;

    pub fn new(secret: Secret) -> Self {
        Self { secret, ciphers: [None, None], taggers: [None, None] }
    }

    /// Numbers the key that protects this counter.
    pub fn generation(counter: u64) -> u64 {
        counter >> Self::RENEWAL_BITS
    }

    /// The cipher for this counter.
    pub fn cipher(&mut self, counter: u64) -> &Cipher {
        renewed(&mut self.ciphers, &self.secret, counter, Cipher::new)
    }

    /// The tagger for this counter.
    pub fn tagger(&mut self, counter: u64) -> &Tagger {
        renewed(&mut self.taggers, &self.secret, counter, Tagger::new)
    }
}

/// The last even and the last odd key, each with its generation, so that reordering around an update derives no
/// key twice.
type Keys<K> = [Option<(u64, K)>; 2];

fn renewed<'a, K>(
    keys: &'a mut Keys<K>,
    secret: &Secret,
    counter: u64,
    new: fn(&Secret) -> K,
) -> &'a K {
    let generation = Keyring::generation(counter);
    let slot = &mut keys[(generation % 2) as usize];
    slot.take_if(|(held, _)| *held != generation);
    let derive = || new(&secret.derive("renew", &[&generation.to_be_bytes()]));
    &slot.get_or_insert_with(|| (generation, derive())).1
}

#[cfg(test)]
mod tests {
    use super::*;

    /// Under GCM with one nonce, the XOR of three sealed texts is a fourth.
    #[test]
    fn texts_that_were_sealed_with_one_nonce_do_not_add_up_to_a_forgery() {
        let cipher = Cipher::new(&Secret::new([1; 32]));
        let [a, b, c] = [1, 2, 4].map(|byte| {
            let mut text = vec![byte; 40];
            let tag = cipher.seal(7, b"stamp", &mut text);
            [&text[..], &tag].concat()
        });
        let forged = Vec::from_iter((0..a.len()).map(|at| a[at] ^ b[at] ^ c[at]));
        assert_eq!(
            [a, forged].map(|it| cipher.open(7, b"stamp", &it, &mut Vec::new())),
            [true, false]
        );
    }
}
