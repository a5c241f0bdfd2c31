//! The receiving end of a stream.
//!
//! In Rust, a message borrows its receiver, and dropping it reads the clock a second time. Here the
//! handle holds the message on the application's behalf, and a release drops it.

use std::ffi::{CString, c_char, c_int};
use std::os::fd::{AsFd, AsRawFd};

use hawser::{Event, Receiver, RecvError};

use crate::boundary::*;
use crate::{hawser_endpoint, hawser_event};

/// Yields a stream's events in order. It is for one thread at a time.
pub struct hawser_receiver {
    /// From a box. It is not touched while `held` borrows it.
    receiver: *mut Receiver,
    held: Option<Event<'static>>,
    fd: c_int,
    /// The words of the last alarm.
    text: CString,
}

impl Drop for hawser_receiver {
    fn drop(&mut self) {
        self.held = None;
        // SAFETY: it came from a box, and nothing borrows it now.
        drop(unsafe { Box::from_raw(self.receiver) });
    }
}

/// Sets `*receiver` to the handle of a stream from `peer`. Each can be taken once.
#[unsafe(no_mangle)]
pub unsafe extern "C" fn hawser_receiver_take(
    endpoint: Option<&mut hawser_endpoint>,
    peer: *const c_char,
    stream: *const c_char,
    receiver: *mut *mut hawser_receiver,
) -> hawser_status {
    // SAFETY: the caller gives two strings and a place to write, or nulls.
    let (peer, stream, place) =
        unsafe { (text(peer, "peer"), text(stream, "stream"), place(receiver, "receiver")) };
    create(place, || {
        let receiver = given(endpoint, "endpoint")?.0.receiver(peer?, stream?).map_err(failed)?;
        let (fd, receiver) = (receiver.as_fd().as_raw_fd(), Box::into_raw(Box::new(receiver)));
        Ok(hawser_receiver { receiver, held: None, fd, text: CString::default() })
    })
}

/// Releases the last message, and sets `*event` to the next event, or gives HAWSER_EMPTY after
/// `timeout_ms`. A timeout of zero does not wait, and a negative one never ends. Signals do not
/// interrupt it.
#[unsafe(no_mangle)]
pub unsafe extern "C" fn hawser_recv(
    receiver: Option<&mut hawser_receiver>,
    event: *mut hawser_event,
    timeout_ms: c_int,
) -> hawser_status {
    guard(|| {
        // SAFETY: the caller gives a place to write, or null.
        let (handle, place) = (given(receiver, "receiver")?, unsafe { place(event, "event") }?);
        handle.held = None;
        // SAFETY: nothing borrows it now, and the new borrow ends before it is next touched.
        let receiver = unsafe { &mut *handle.receiver };
        let event = match timeout(timeout_ms) {
            Some(timeout) => receiver.recv_timeout(timeout)?,
            None => receiver.recv().ok_or(RecvError::Closed)?,
        };
        place.write(hawser_event::new(handle.held.insert(event), &mut handle.text));
        Ok(())
    })
}

/// Says that the last message has been acted on or copied; its `data` is then gone. The clock is
/// read again, since only that can prove that the thread was not stopped on the way. If the
/// message's time has passed, the next event is HAWSER_LATE.
#[unsafe(no_mangle)]
pub extern "C" fn hawser_release(receiver: Option<&mut hawser_receiver>) {
    free(receiver.and_then(|handle| handle.held.take()));
}

/// A descriptor that is readable when there may be an event, or -1 for null. Poll it, and then call
/// `hawser_recv` with a timeout of zero until that gives HAWSER_EMPTY. Do not read or close it.
#[unsafe(no_mangle)]
pub extern "C" fn hawser_receiver_fd(receiver: Option<&hawser_receiver>) -> c_int {
    receiver.map_or(-1, |handle| handle.fd)
}

/// Frees the handle, which may be null.
#[unsafe(no_mangle)]
pub extern "C" fn hawser_receiver_free(receiver: Option<Box<hawser_receiver>>) {
    free(receiver);
}
