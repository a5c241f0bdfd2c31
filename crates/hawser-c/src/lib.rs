//! Hawser for C and C++. The comments on what is exported are written for C, because
//! `include/hawser.h` is generated from them.

#![expect(unsafe_code, reason = "this crate is the C boundary")]
#![expect(non_camel_case_types, reason = "each name is the same here as in the header")]
#![expect(clippy::missing_safety_doc, reason = "the header's opening has the one rule for all")]

mod boundary;
mod config;
mod event;
mod receiver;
mod sender;

use std::ffi::c_char;
use std::num::NonZeroUsize;

use hawser::Endpoint;
use hawser::config::EndpointSettings;

pub use self::boundary::*;
pub use self::config::*;
pub use self::event::*;
pub use self::receiver::*;
pub use self::sender::*;

/// The longest message, in bytes.
pub const HAWSER_MAX_MESSAGE: usize = 65536;
const _: () = assert!(HAWSER_MAX_MESSAGE == hawser::MAX_MESSAGE);

/// Connections to any number of peers, carried by threads of its own. It is for one thread at
/// a time, and does not survive a `fork`.
pub struct hawser_endpoint(Endpoint);

/// Starts the connections of the endpoint's file at `path`, and sets `*endpoint`. It does not wait
/// for the peers.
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

/// Starts an endpoint with no file and no peers, and sets `*endpoint`. It has `threads` worker
/// threads, or one if that is zero.
#[unsafe(no_mangle)]
pub unsafe extern "C" fn hawser_new(
    threads: usize,
    endpoint: *mut *mut hawser_endpoint,
) -> hawser_status {
    // SAFETY: the caller gives a place to write, or null.
    create(unsafe { place(endpoint, "endpoint") }, || {
        let threads = NonZeroUsize::new(threads);
        let settings = EndpointSettings { threads, ..EndpointSettings::default() };
        Endpoint::open(settings).map(hawser_endpoint).map_err(failed)
    })
}

/// Starts a connection to one more peer, without disturbing the others. It blocks while DNS names
/// are looked up. A wrong setting gives HAWSER_FAILED, and `hawser_error` names it.
#[unsafe(no_mangle)]
pub unsafe extern "C" fn hawser_add_peer(
    endpoint: Option<&mut hawser_endpoint>,
    config: Option<&hawser_peer_config>,
) -> hawser_status {
    guard(|| {
        let endpoint = given(endpoint, "endpoint")?;
        // SAFETY: the caller gives valid pointers in it, or nulls.
        let peer = unsafe { given(config, "config")?.builder() }?.build().map_err(failed)?;
        endpoint.0.add_peer(peer).map_err(failed)
    })
}

/// Starts one more stream on the connection to `peer`, without disturbing the others.
#[unsafe(no_mangle)]
pub unsafe extern "C" fn hawser_add_stream(
    endpoint: Option<&mut hawser_endpoint>,
    peer: *const c_char,
    config: Option<&hawser_stream_config>,
) -> hawser_status {
    guard(|| {
        let endpoint = given(endpoint, "endpoint")?;
        // SAFETY: the caller gives strings, or nulls.
        let (peer, stream) = unsafe { (text(peer, "peer")?, given(config, "config")?.builder()?) };
        endpoint.0.add_stream(peer, stream.build().map_err(failed)?).map_err(failed)
    })
}

/// Closes one stream, and waits until it has gone. A send stream first ends its epoch with its last
/// number, which takes at most its deadline and half a second. Its handle must still be freed.
#[unsafe(no_mangle)]
pub unsafe extern "C" fn hawser_remove_stream(
    endpoint: Option<&mut hawser_endpoint>,
    peer: *const c_char,
    stream: *const c_char,
) -> hawser_status {
    guard(|| {
        // SAFETY: the caller gives strings, or nulls.
        let (peer, stream) = unsafe { (text(peer, "peer")?, text(stream, "stream")?) };
        given(endpoint, "endpoint")?.0.control().remove_stream(peer, stream).map_err(failed)
    })
}

/// Closes each stream of `peer` as `hawser_remove_stream` does, and then the connection.
#[unsafe(no_mangle)]
pub unsafe extern "C" fn hawser_remove_peer(
    endpoint: Option<&mut hawser_endpoint>,
    peer: *const c_char,
) -> hawser_status {
    guard(|| {
        // SAFETY: the caller gives a string, or null.
        let peer = unsafe { text(peer, "peer") }?;
        given(endpoint, "endpoint")?.0.control().remove_peer(peer).map_err(failed)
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
