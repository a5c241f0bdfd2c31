//! The sending end of a stream.

use std::ffi::{c_char, c_int, c_void};
use std::time::{Duration, Instant};

use hawser::Sender;

use crate::boundary::*;
use crate::{find_stream, hawser_endpoint, hawser_now_ns};

/// Sends a stream's messages. Threads may share it.
pub struct hawser_sender(Sender);

/// What the receiver will know a message as, whether it is delivered or lost. It will not grow.
#[repr(C)]
pub struct hawser_sent {
    /// Its epoch.
    pub epoch: u64,
    /// Its number.
    pub seq: u64,
}

/// Sets `*sender` to a handle of a stream to `peer`. Any number may be taken. The stream's events, such
/// as HAWSER_SHED, come through `hawser_receiver_take`.
#[unsafe(no_mangle)]
pub unsafe extern "C" fn hawser_sender_take(
    endpoint: Option<&hawser_endpoint>,
    peer: *const c_char,
    stream: *const c_char,
    sender: *mut *mut hawser_sender,
) -> hawser_status {
    // SAFETY: the caller gives two strings and a place to write, or nulls.
    unsafe {
        create(place(sender, "sender"), || {
            find_stream(endpoint, peer, stream)?.sender().map(hawser_sender).map_err(failed)
        })
    }
}

/// Waits until messages can be sent. After `timeout_ms` it gives the status that a send would give. A
/// negative timeout never ends.
#[unsafe(no_mangle)]
pub extern "C" fn hawser_wait_for_epoch(
    sender: Option<&hawser_sender>,
    timeout_ms: c_int,
) -> hawser_status {
    guard(|| Ok(given(sender, "sender")?.0.wait_for_epoch(timeout(timeout_ms)).map(drop)?))
}

/// Sends a copy of the `len` bytes at `data`, and sets `*sent` unless that is null. It never blocks.
/// The deadline runs from the start of this call. A message that is not taken gets no number.
#[unsafe(no_mangle)]
pub unsafe extern "C" fn hawser_send(
    sender: Option<&hawser_sender>,
    data: *const c_void,
    len: usize,
    sent: *mut hawser_sent,
) -> hawser_status {
    // SAFETY: the caller's promises are the same.
    unsafe { send(sender, data, len, None, sent) }
}

/// The same for a message whose deadline has run since `made_at_ns`, on the clock of `hawser_now_ns`.
#[unsafe(no_mangle)]
pub unsafe extern "C" fn hawser_send_at(
    sender: Option<&hawser_sender>,
    data: *const c_void,
    len: usize,
    made_at_ns: u64,
    sent: *mut hawser_sent,
) -> hawser_status {
    // In this order, a pause between the two readings can only make the message look older.
    let (present, age) = (Instant::now(), hawser_now_ns().saturating_sub(made_at_ns));
    // SAFETY: the caller's promises are the same.
    unsafe { send(sender, data, len, Some(present - Duration::from_nanos(age)), sent) }
}

/// # Safety
/// `data` is null or has `len` bytes, and `sent` is null or may be written.
unsafe fn send(
    sender: Option<&hawser_sender>,
    data: *const c_void,
    len: usize,
    made_at: Option<Instant>,
    sent: *mut hawser_sent,
) -> hawser_status {
    guard(|| {
        // SAFETY: as the caller says.
        let (sender, message) =
            (given(sender, "sender")?, unsafe { array(data.cast(), len, "data") }?);
        let taken = match made_at {
            Some(made_at) => sender.0.send_at(message, made_at)?,
            None => sender.0.send(message)?,
        };
        if !sent.is_null() {
            // SAFETY: it is not null, so it may be written.
            unsafe { sent.write(hawser_sent { epoch: taken.epoch.0, seq: taken.seq }) };
        }
        Ok(())
    })
}

/// Frees the handle, which may be null. The stream lasts until it is removed, or its endpoint closed.
#[unsafe(no_mangle)]
pub extern "C" fn hawser_sender_free(sender: Option<Box<hawser_sender>>) {
    free(sender);
}
