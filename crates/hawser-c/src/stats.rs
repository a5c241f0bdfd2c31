//! Counters and estimates, in structures that the caller provides.

use std::ffi::c_char;
use std::time::Duration;

use crate::boundary::*;
use crate::sized::{self, Extensible};
use crate::{find_peer, find_stream, hawser_endpoint};

/// The bytes of a name, with its final zero, rounded up.
pub const HAWSER_NAME_SIZE: usize = 72;

/// The state of the connection to one peer.
#[repr(C)]
pub struct hawser_peer_stats {
    /// Set this to `sizeof (hawser_peer_stats)`.
    pub size: usize,
    /// Whether a handshake is complete.
    pub connected: bool,
    /// Whether recent packets from the peer are arriving.
    pub link_up: bool,
    /// Whether what this end sends would still arrive in time if any one working path failed.
    pub survives_a_cut: bool,
    /// How many paths it has.
    pub path_count: u32,
    /// How much a message's age may be overestimated, or UINT64_MAX until that is known.
    pub clock_uncertainty_ns: u64,
}

/// The state of one path.
#[repr(C)]
pub struct hawser_path_stats {
    /// Set this to `sizeof (hawser_path_stats)`.
    pub size: usize,
    /// What this endpoint calls it.
    pub name: [c_char; HAWSER_NAME_SIZE],
    /// Why it does not work, such as "no_contact", or "". docs/monitoring.md explains the names.
    pub obstacle: [c_char; HAWSER_NAME_SIZE],
    /// Whether the peer is heard on it, and it delivers what this end sends in time.
    pub works: bool,
    /// The one-way delay from this end, as an upper limit.
    pub delay_ns: u64,
    /// The share of this end's recent packets that it lost, before FEC.
    pub loss: f64,
    /// What its congestion controller lets this end send, in bits per second.
    pub rate_bps: u64,
    /// Bytes of every kind that this end has sent on it, with IP and UDP headers.
    pub bytes_sent: u64,
    /// The same for what has arrived.
    pub bytes_received: u64,
    /// Whether either end has said that its bytes cost money.
    pub metered: bool,
}

/// The counters of this end of one stream. They continue across epochs. Those of the other direction
/// are zero.
#[repr(C)]
pub struct hawser_stream_stats {
    /// Set this to `sizeof (hawser_stream_stats)`.
    pub size: usize,
    /// At a sender: messages that got a number.
    pub sent: u64,
    /// Those of them that were shed.
    pub shed: u64,
    /// At a sender: sends that failed, and got no number.
    pub failed: u64,
    /// At a receiver: messages that arrived in time.
    pub received: u64,
    /// At a receiver: packets that no path brought in time, and that FEC recovered.
    pub repaired: u64,
    /// Received messages that then became losses, because the program did not read them in time.
    pub expired: u64,
    /// Received messages that were reported as late.
    pub late: u64,
    /// At a receiver: messages that did not arrive in time.
    pub lost: u64,
}

// SAFETY: each has only numbers, and ends with one of eight bytes.
unsafe impl Extensible for hawser_peer_stats {
    const FIRST_SIZE: usize = std::mem::offset_of!(Self, clock_uncertainty_ns) + 8;
}
// SAFETY: as above.
unsafe impl Extensible for hawser_path_stats {
    const FIRST_SIZE: usize = std::mem::offset_of!(Self, bytes_received) + 8;
}
// SAFETY: as above.
unsafe impl Extensible for hawser_stream_stats {
    const FIRST_SIZE: usize = std::mem::offset_of!(Self, lost) + 8;
}

/// Fills in `*stats`, whose `size` must be set. This and the two calls below wait for the peer's
/// thread, for about a millisecond at most.
#[unsafe(no_mangle)]
pub unsafe extern "C" fn hawser_get_peer_stats(
    endpoint: Option<&hawser_endpoint>,
    peer: *const c_char,
    stats: *mut hawser_peer_stats,
) -> hawser_status {
    guard(|| {
        // SAFETY: the caller gives a string, or null.
        let peer = unsafe { find_peer(endpoint, peer) }?.stats().map_err(failed)?;
        let value = hawser_peer_stats {
            size: 0,
            connected: peer.connected,
            link_up: peer.link_up,
            survives_a_cut: peer.survives_a_cut,
            path_count: peer.paths.len() as u32,
            clock_uncertainty_ns: nanos(peer.clock_uncertainty.unwrap_or(Duration::MAX)),
        };
        // SAFETY: the caller gives a structure of its stated size, or null.
        unsafe { sized::write(value, stats, "stats") }
    })
}

/// The same for one of the peer's paths, counted from zero in the order of its settings.
#[unsafe(no_mangle)]
pub unsafe extern "C" fn hawser_get_path_stats(
    endpoint: Option<&hawser_endpoint>,
    peer: *const c_char,
    index: usize,
    stats: *mut hawser_path_stats,
) -> hawser_status {
    guard(|| {
        // SAFETY: the caller gives a string, or null.
        let paths = unsafe { find_peer(endpoint, peer) }?.stats().map_err(failed)?.paths;
        let path = paths.get(index).ok_or_else(|| failed(format!("there is no path {index}")))?;
        let value = hawser_path_stats {
            size: 0,
            name: name(&path.name),
            obstacle: name(path.obstacle.unwrap_or_default()),
            works: path.works,
            delay_ns: nanos(path.delay),
            loss: path.loss,
            rate_bps: path.rate,
            bytes_sent: path.bytes_sent,
            bytes_received: path.bytes_received,
            metered: path.metered,
        };
        // SAFETY: the caller gives a structure of its stated size, or null.
        unsafe { sized::write(value, stats, "stats") }
    })
}

/// The same for one of the peer's streams.
#[unsafe(no_mangle)]
pub unsafe extern "C" fn hawser_get_stream_stats(
    endpoint: Option<&hawser_endpoint>,
    peer: *const c_char,
    stream: *const c_char,
    stats: *mut hawser_stream_stats,
) -> hawser_status {
    guard(|| {
        // SAFETY: the caller gives strings, or nulls.
        let stream = unsafe { find_stream(endpoint, peer, stream) }?.stats().map_err(failed)?;
        let hawser::StreamStats {
            sent, shed, failed, received, repaired, expired, late, lost, ..
        } = stream;
        let value = hawser_stream_stats {
            size: 0,
            sent,
            shed,
            failed,
            received,
            repaired,
            expired,
            late,
            lost,
        };
        // SAFETY: the caller gives a structure of its stated size, or null.
        unsafe { sized::write(value, stats, "stats") }
    })
}
