//! The sending end of a stream.

use std::ffi::{CString, c_char, c_int, c_void};
use std::os::fd::{AsFd, AsRawFd};
use std::sync::{Mutex, PoisonError};
use std::time::Duration;

use hawser::{Event, RecvError, SendError, Sender};

use crate::boundary::*;
use crate::{hawser_endpoint, hawser_event};

/// Sends a stream's messages. Threads may share it.
pub struct hawser_sender {
    sender: Sender,
    /// The words of the last alarm.
    text: Mutex<CString>,
}

/// What the receiver will know a message as, whether it is delivered or lost.
#[repr(C)]
pub struct hawser_sent {
    /// Its epoch.
    pub epoch: u64,
    /// Its number.
    pub seq: u64,
}

/// Sets `*sender` to the handle of a stream to `peer`. Each can be taken once.
#[unsafe(no_mangle)]
pub unsafe extern "C" fn hawser_sender_take(
    endpoint: Option<&mut hawser_endpoint>,
    peer: *const c_char,
    stream: *const c_char,
    sender: *mut *mut hawser_sender,
) -> hawser_status {
    // SAFETY: the caller gives two strings and a place to write, or nulls.
    let (peer, stream, place) =
        unsafe { (text(peer, "peer"), text(stream, "stream"), place(sender, "sender")) };
    create(place, || {
        let sender = given(endpoint, "endpoint")?.0.sender(peer?, stream?).map_err(failed)?;
        Ok(hawser_sender { sender, text: Mutex::default() })
    })
}

/// Waits until messages can be sent, or gives HAWSER_NO_EPOCH after `timeout_ms`. A negative
/// timeout never ends.
#[unsafe(no_mangle)]
pub extern "C" fn hawser_wait_for_epoch(
    sender: Option<&hawser_sender>,
    timeout_ms: c_int,
) -> hawser_status {
    guard(|| {
        let timeout = timeout(timeout_ms).unwrap_or(Duration::MAX);
        given(sender, "sender")?.sender.wait_for_epoch(timeout)?;
        Ok(())
    })
}

/// Sends a copy of the `len` bytes at `data`, and sets `*sent` unless that is null. It never blocks.
/// The deadline runs from the start of this call. A message that is refused gets no number.
#[unsafe(no_mangle)]
pub unsafe extern "C" fn hawser_send(
    sender: Option<&hawser_sender>,
    data: *const c_void,
    len: usize,
    sent: *mut hawser_sent,
) -> hawser_status {
    guard(|| {
        // SAFETY: the caller gives `len` bytes, or null.
        let message = unsafe { array(data.cast(), len, "data") }?;
        let taken = given(sender, "sender")?.sender.send(message)?;
        if !sent.is_null() {
            // SAFETY: it is not null, so it may be written.
            unsafe { sent.write(hawser_sent { epoch: taken.epoch.0, seq: taken.seq.0 }) };
        }
        Ok(())
    })
}

/// Sets `*event` to the next change of epoch or link, or alarm. It gives HAWSER_EMPTY at once if
/// none is waiting. Only one thread at a time should ask.
#[unsafe(no_mangle)]
pub unsafe extern "C" fn hawser_sender_event(
    sender: Option<&hawser_sender>,
    event: *mut hawser_event,
) -> hawser_status {
    guard(|| {
        // SAFETY: the caller gives a place to write, or null.
        let place = unsafe { place(event, "event") }?;
        let hawser_sender { sender, text } = given(sender, "sender")?;
        let closed = sender.wait_for_epoch(Duration::ZERO) == Err(SendError::Closed);
        let none = if closed { RecvError::Closed } else { RecvError::Empty };
        let next = Event::Connection(sender.try_event().ok_or(none)?);
        let text = &mut text.lock().unwrap_or_else(PoisonError::into_inner);
        place.write(hawser_event::new(&next, text));
        Ok(())
    })
}

/// A descriptor that is readable when `hawser_sender_event` has something to say, or -1 for null.
/// Poll it, but do not read or close it.
#[unsafe(no_mangle)]
pub extern "C" fn hawser_sender_fd(sender: Option<&hawser_sender>) -> c_int {
    sender.map_or(-1, |handle| handle.sender.as_fd().as_raw_fd())
}

/// Frees the handle, which may be null. The stream lasts until it is removed, or its endpoint closed.
#[unsafe(no_mangle)]
pub extern "C" fn hawser_sender_free(sender: Option<Box<hawser_sender>>) {
    free(sender);
}
