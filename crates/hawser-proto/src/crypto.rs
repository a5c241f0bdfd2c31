//! The few primitives that everything else is built from: BLAKE3 to derive keys and to sign rare
//! messages, and AES-128-GCM for everything on the packet path.

use std::fmt;

use aws_lc_rs::aead::{AES_128_GCM, Aad, LessSafeKey, Nonce, UnboundKey};
use subtle::ConstantTimeEq;
use zeroize::Zeroizing;

/// The length of a [`Secret::mac`], and of the tag that [`Cipher::seal`] makes.
pub const TAG_LEN: usize = 16;
/// The length of a [`Cipher::short_tag`]. A forgery costs only redundancy, never a wrong message.
pub const SHORT_TAG_LEN: usize = 8;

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

    /// A secret for one purpose. Each label is used with parts of one layout only.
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

/// Stretches the driver's seed into as many secrets as are needed. It ratchets, so that its state
/// says nothing of those that it gave before.
pub struct Entropy(Secret);

impl Entropy {
    pub fn new(seed: [u8; 32]) -> Self {
        Self(Secret::new(seed))
    }

    pub fn secret(&mut self) -> Secret {
        let drawn = self.0.derive("draw", &[]);
        self.0 = self.0.derive("ratchet", &[]);
        drawn
    }

    pub fn u64(&mut self) -> u64 {
        u64::from_be_bytes(self.secret().prefix())
    }

    pub fn fork(&mut self) -> Self {
        Self(self.secret())
    }
}

/// One AES-128-GCM key. The nonce is a counter, which the caller never repeats.
pub struct Cipher(LessSafeKey);

impl Cipher {
    pub fn new(secret: &Secret) -> Self {
        let key = UnboundKey::new(&AES_128_GCM, &secret.bytes()[..16]);
        Self(LessSafeKey::new(key.expect("16 bytes are an AES-128 key")))
    }

    /// Encrypts `text` in place.
    pub fn seal(&self, counter: u64, bound: &[u8], text: &mut [u8]) -> [u8; TAG_LEN] {
        let tag = self.0.seal_in_place_separate_tag(nonce(counter), Aad::from(bound), text);
        let tag = tag.expect("a datagram is within GCM's limits");
        tag.as_ref().try_into().expect("a GCM tag is 16 bytes")
    }

    /// Decrypts `sealed`, which ends in its tag, into `text`.
    pub fn open(&self, counter: u64, bound: &[u8], sealed: &[u8], text: &mut Vec<u8>) -> bool {
        let Some((sealed, tag)) = sealed.split_last_chunk::<TAG_LEN>() else { return false };
        text.resize(sealed.len(), 0);
        self.0.open_separate_gather(nonce(counter), Aad::from(bound), sealed, tag, text).is_ok()
    }

    /// Authenticates without encrypting.
    pub fn short_tag(&self, counter: u64, bytes: &[u8]) -> [u8; SHORT_TAG_LEN] {
        let tag = self.seal(counter, bytes, &mut []);
        std::array::from_fn(|i| tag[i])
    }

    pub fn verifies(&self, counter: u64, bytes: &[u8], tag: &[u8; SHORT_TAG_LEN]) -> bool {
        let expected = u64::from_ne_bytes(self.short_tag(counter, bytes));
        expected.ct_eq(&u64::from_ne_bytes(*tag)).into()
    }
}

fn nonce(counter: u64) -> Nonce {
    let mut nonce = [0; 12];
    nonce[4..].copy_from_slice(&counter.to_be_bytes());
    Nonce::assume_unique_for_key(nonce)
}

/// A key that renews itself. The counter picks the key, so both ends change over without a word
/// and nothing in flight is lost.
pub struct Keyring {
    secret: Secret,
    /// An odd and an even generation, so that reordering around a renewal costs no derivations.
    ciphers: [Option<(u64, Cipher)>; 2],
}

impl Keyring {
    /// 2^22 datagrams of 9,000 bytes are 2^31.2 blocks, well inside the limits of RFC 9001.
    const RENEWAL_BITS: u32 = 22;

    pub fn new(secret: Secret) -> Self {
        Self { secret, ciphers: [None, None] }
    }

    pub fn cipher(&mut self, counter: u64) -> &Cipher {
        let generation = counter >> Self::RENEWAL_BITS;
        let slot = &mut self.ciphers[(generation % 2) as usize];
        slot.take_if(|(held, _)| *held != generation);
        let derive = || Cipher::new(&self.secret.derive("renew", &[&generation.to_be_bytes()]));
        &slot.get_or_insert_with(|| (generation, derive())).1
    }
}
