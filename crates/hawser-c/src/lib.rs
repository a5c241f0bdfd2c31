//! Hawser for C and C++. The comments on what is exported are written for C, because
//! `include/hawser.h` is generated from them.

#![expect(unsafe_code, reason = "this crate is the C boundary")]
#![expect(non_camel_case_types, reason = "each name is the same here as in the header")]
#![expect(clippy::missing_safety_doc, reason = "the header's opening has the one rule for all")]

mod boundary;
mod event;
mod receiver;
mod sender;

use std::ffi::c_char;

use hawser::Endpoint;
use hawser::config::EndpointSettings;

pub use self::boundary::*;
pub use self::event::*;
pub use self::receiver::*;
pub use self::sender::*;

/// The longest message, in bytes.
pub const HAWSER_MAX_MESSAGE: usize = 65536;
const _: () = assert!(HAWSER_MAX_MESSAGE == hawser::MAX_MESSAGE);

/// Any mix of sending and receiving streams, carried by threads of its own. It is for one thread at
/// a time, and does not survive a `fork`.
pub struct hawser_endpoint(Endpoint);

/// Starts the streams of the endpoint's file at `path`, and sets `*endpoint`. It does not wait for
/// the other ends.
#[unsafe(no_mangle)]
pub unsafe extern "C" fn hawser_open(
    path: *const c_char,
    endpoint: *mut *mut hawser_endpoint,
) -> hawser_status {
    // SAFETY: the caller gives a string and a place to write, or nulls.
    let (path, place) = unsafe { (text(path, "path"), place(endpoint, "endpoint")) };
    create(place, || {
        let settings = EndpointSettings::load(path?).map_err(failed)?;
        Endpoint::open(settings).map(hawser_endpoint).map_err(failed)
    })
}

/// Sends what has been taken, ends each sender's epoch with its last number, and frees the endpoint,
/// which may be null. That takes at most the longest deadline and half a second. The streams' handles
/// then give HAWSER_CLOSED, even to a thread that is waiting, and must still be freed.
#[unsafe(no_mangle)]
pub extern "C" fn hawser_close(endpoint: Option<Box<hawser_endpoint>>) {
    free(endpoint);
}

/// The time in nanoseconds of CLOCK_MONOTONIC, which is the clock of `valid_until_ns`.
#[unsafe(no_mangle)]
pub extern "C" fn hawser_now_ns() -> u64 {
    hawser::now().as_nanos()
}
