//! AEGIS-128X2 (draft-irtf-cfrg-aegis-aead) with its state in registers, for processors with VAES.
//!
//! libaegis gives the same bytes, and serves all other processors. But each of its calls takes about 45 ns
//! longer: `journal/decisions/cipher.md` has the measurements. It is in this crate because it needs `unsafe`.

// Vector loads and calls to functions with target features need `unsafe`.
#![allow(unsafe_code)]

#[cfg(target_arch = "x86_64")]
mod x86;

use std::sync::LazyLock;

/// A key, a nonce or a tag.
type Block = [u8; 16];
/// A key and a nonce.
type Keyed<'a> = [&'a Block; 2];

/// A kernel. It can be obtained only on a processor that runs it.
#[derive(Debug)]
pub struct Aegis {
    tag: unsafe fn(&Block, &Block, &[u8]) -> Block,
    mac: unsafe fn(&Block, &Block, &[u8], &[u8]) -> Block,
    xor_key_stream: XorKeyStream,
    decrypt_and_mac: DecryptAndMac,
}

type XorKeyStream = unsafe fn(&Block, &Block, Option<&[u8]>, &mut [u8]);
type DecryptAndMac = unsafe fn([Keyed<'_>; 2], &[u8], &[u8], &mut [u8]) -> Block;

impl Aegis {
    /// The kernels that this processor runs, fastest first.
    pub fn available() -> impl Iterator<Item = &'static Self> {
        let kernels = std::iter::empty();
        #[cfg(target_arch = "x86_64")]
        let kernels = kernels.chain(x86::kernels());
        kernels
    }

    /// The first of those.
    #[inline]
    pub fn detect() -> Option<&'static Self> {
        static BEST: LazyLock<Option<&Aegis>> = LazyLock::new(|| Aegis::available().next());
        *BEST
    }

    /// The tag of an empty message with this associated data.
    #[inline]
    pub fn tag(&self, key: &Block, nonce: &Block, associated_data: &[u8]) -> Block {
        // SAFETY: it needs only the processor features that `available` has found.
        unsafe { (self.tag)(key, nonce, associated_data) }
    }

    /// The AEGISMAC of `head` followed by `rest`.
    #[inline]
    pub fn mac(&self, key: &Block, nonce: &Block, head: &[u8], rest: &[u8]) -> Block {
        // SAFETY: as for `tag`.
        unsafe { (self.mac)(key, nonce, head, rest) }
    }

    /// Writes the XOR of the key stream and `from` to `to`. With no `from`, it works in place.
    ///
    /// # Panics
    /// If their lengths differ.
    #[inline]
    pub fn xor_key_stream(&self, key: &Block, nonce: &Block, from: Option<&[u8]>, to: &mut [u8]) {
        assert!(from.is_none_or(|it| it.len() == to.len()));
        // SAFETY: as for `tag`.
        unsafe { (self.xor_key_stream)(key, nonce, from, to) }
    }

    /// Does that with the first of the `keys`, and returns the [`mac`](Self::mac) of `head` and `to` with the second.
    ///
    /// # Panics
    /// If the lengths of `from` and `to` differ.
    #[inline]
    pub fn decrypt_and_mac(
        &self,
        keys: [Keyed<'_>; 2],
        head: &[u8],
        from: &[u8],
        to: &mut [u8],
    ) -> Block {
        assert!(from.len() == to.len());
        // SAFETY: as for `tag`.
        unsafe { (self.decrypt_and_mac)(keys, head, from, to) }
    }
}
