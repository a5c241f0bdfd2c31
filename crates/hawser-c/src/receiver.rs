//! Takes the events of one stream, of one peer, or of a whole endpoint.

use std::ffi::{c_char, c_int};
use std::os::fd::AsRawFd;
use std::time::Duration;

use hawser::{Epoch, Events, Receiver};

use crate::boundary::*;
use crate::event::Owned;
use crate::{find_peer, find_stream, hawser_endpoint, hawser_event};

/// Yields events. Those of one stream keep their order. It is for one thread at a time.
pub struct hawser_receiver(Source);

enum Source {
    One(Receiver),
    Many(Events),
}

/// Sets `*receiver` to a handle that gets events: those of one stream in either direction, or with a
/// null `stream` those of all streams of `peer`, or with a null `peer` too those of the whole endpoint.
///
/// An event goes to the narrowest of these that exists. Each can be taken again once it has been freed.
#[unsafe(no_mangle)]
pub unsafe extern "C" fn hawser_receiver_take(
    endpoint: Option<&hawser_endpoint>,
    peer: *const c_char,
    stream: *const c_char,
    receiver: *mut *mut hawser_receiver,
) -> hawser_status {
    // SAFETY: the caller gives two strings and a place to write, or nulls.
    unsafe {
        create(place(receiver, "receiver"), || {
            let source = match (peer.is_null(), stream.is_null()) {
                (true, true) => given(endpoint, "endpoint")?.0.events().map(Source::Many),
                (false, true) => find_peer(endpoint, peer)?.events().map(Source::Many),
                (_, false) => find_stream(endpoint, peer, stream)?.events().map(Source::One),
            };
            source.map(hawser_receiver).map_err(failed)
        })
    }
}

/// Sets `*event` to the next event, which must be freed with `hawser_event_free`. On failure it is set
/// to null. The call gives HAWSER_EMPTY after `timeout_ms`, and HAWSER_CLOSED if no event will ever
/// come. A timeout of zero does not wait, and a negative one never ends. Signals do not interrupt it.
#[unsafe(no_mangle)]
pub unsafe extern "C" fn hawser_recv(
    receiver: Option<&mut hawser_receiver>,
    event: *mut *mut hawser_event,
    timeout_ms: c_int,
) -> hawser_status {
    // SAFETY: the caller gives a place to write, or null. An `Owned` starts with its `hawser_event`.
    create(unsafe { place(event.cast::<*mut Owned>(), "event") }, || {
        let (source, timeout) = (&mut given(receiver, "receiver")?.0, timeout(timeout_ms));
        loop {
            if let Some(event) = source.next(timeout)? {
                return Ok(event);
            }
        }
    })
}

impl Source {
    fn next(&mut self, timeout: Duration) -> Result<Option<Owned>> {
        Ok(match self {
            Self::One(receiver) => {
                let event = receiver.recv_timeout(timeout)?;
                Owned::new(receiver.stream(), event)
            }
            Self::Many(events) => {
                let (stream, event) = events.recv_timeout(timeout)?;
                Owned::new(&stream, event)
            }
        })
    }
}

/// The number up to which `epoch` is checked for hidden pauses of this host. Each earlier message that this handle
/// has returned was on time then, or its HAWSER_LATE has been returned. A later one is in doubt. It does not wait.
/// It is 0 on failure, and for an epoch that is not among a stream's last 16.
#[unsafe(no_mangle)]
pub extern "C" fn hawser_checked(receiver: Option<&hawser_receiver>, epoch: u64) -> u64 {
    let mut next = 0;
    guard(|| {
        next = match &given(receiver, "receiver")?.0 {
            Source::One(receiver) => receiver.stream().checked(Epoch(epoch)),
            Source::Many(events) => events.checked(Epoch(epoch)),
        };
        Ok(())
    });
    next
}

/// A descriptor for your own event loop, or -1 on failure. When it is readable, call `hawser_recv` with
/// a timeout of zero until that fails. Do not read or close it. The first call opens it.
#[unsafe(no_mangle)]
pub extern "C" fn hawser_receiver_fd(receiver: Option<&hawser_receiver>) -> c_int {
    let mut number = -1;
    guard(|| {
        let descriptor = match &given(receiver, "receiver")?.0 {
            Source::One(receiver) => receiver.descriptor(),
            Source::Many(events) => events.descriptor(),
        };
        number = descriptor.map_err(failed)?.as_raw_fd();
        Ok(())
    });
    number
}

/// Frees the handle, which may be null. Its streams go on, and keep their unread events.
#[unsafe(no_mangle)]
pub extern "C" fn hawser_receiver_free(receiver: Option<Box<hawser_receiver>>) {
    free(receiver);
}
