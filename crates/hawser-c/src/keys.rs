//! Keys, as the text that files and `hawser_peer_config` hold.

use std::ffi::c_char;

use hawser::PrivateKey;

use crate::boundary::*;

/// The bytes of a key as text, with its final zero.
pub const HAWSER_KEY_SIZE: usize = 45;

/// Makes a private key, and writes it and its public key as text. Each needs HAWSER_KEY_SIZE bytes.
/// Give the public key to the other end.
#[unsafe(no_mangle)]
pub unsafe extern "C" fn hawser_generate_key(
    key: *mut c_char,
    public_key: *mut c_char,
) -> hawser_status {
    guard(|| {
        let new = hawser::generate_key().map_err(failed)?;
        // SAFETY: the caller gives places for two keys, or nulls.
        unsafe {
            write_text(&new.public().to_string(), public_key, HAWSER_KEY_SIZE, "public_key")?;
            write_text(&new.reveal(), key, HAWSER_KEY_SIZE, "key")
        }
    })
}

/// Writes the public key of the private key `key` as text. It needs HAWSER_KEY_SIZE bytes.
#[unsafe(no_mangle)]
pub unsafe extern "C" fn hawser_public_key(
    key: *const c_char,
    public_key: *mut c_char,
) -> hawser_status {
    // SAFETY: the caller gives a string and a place for a key, or nulls.
    guard(|| unsafe {
        let public = parse::<PrivateKey>(key, "key")?.public();
        write_text(&public.to_string(), public_key, HAWSER_KEY_SIZE, "public_key")
    })
}
