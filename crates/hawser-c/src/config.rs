//! Settings that a program states in code, as plain structures. They go through the Rust builders,
//! and so get the same checks as a file.

use std::ffi::c_char;
use std::fmt::Display;
use std::mem::offset_of;
use std::path::PathBuf;
use std::str::FromStr;
use std::time::Duration;

use hawser::{PathBuilder, PeerBuilder, Role, StreamBuilder};

use crate::boundary::{Result, array, failed, parse, text};
use crate::sized::{self, Extensible};

/// The connection to one peer. The fields are keys of `[[peer]]` in docs/configuration.md.
/// Here and in its paths and streams, a field that is zero or null has its default.
#[repr(C)]
pub struct hawser_peer_config {
    /// Set this to `sizeof (hawser_peer_config)`.
    pub size: usize,
    /// What this endpoint calls the peer.
    pub name: *const c_char,
    /// "initiator" at one end, and "responder" at the other.
    pub role: *const c_char,
    /// The same at both ends.
    pub id: u32,
    /// This end's private key, from `hawser_generate_key` or `hawser keygen`.
    pub key: *const c_char,
    /// The peer's public key. It is null at a responder that lists `consoles`.
    pub public_key: *const c_char,
    /// The interval between packets on an idle connection, in microseconds.
    pub keep_alive_us: u32,
    /// A higher generation takes the connection over from a lower.
    pub generation: u32,
    /// A claim that this host's wall clock is within this many microseconds of true time.
    // Off by default: `PeerEntry::clock_error` says why, and when to turn it on. See
    // journal/decisions/clock-claims.md.
    pub clock_error_us: u32,
    /// A claim that both ends run on one host.
    // Off by default: `PeerEntry::same_host` says why, and when to turn it on. See
    // journal/decisions/clock-claims.md.
    pub same_host: bool,
    /// In the same order at both ends.
    pub paths: *const hawser_path_config,
    /// How many.
    pub path_count: usize,
    /// The streams in both directions.
    pub streams: *const hawser_stream_config,
    /// How many.
    pub stream_count: usize,
    /// The consoles that may control the responder, listed alike at every end. See docs/handover.md.
    pub consoles: *const hawser_console_config,
    /// How many.
    pub console_count: usize,
    /// At a console: 1 to be a standby, and -1 not to. By default all but the first in the list do.
    pub standby: i32,
    /// At the responder: a standby takes over once the controller has been silent for this many microseconds.
    // Off by default: `PeerEntry::takeover_after` says why, and when to turn it on. See
    // journal/decisions/handover.md.
    pub takeover_after_us: u32,
    /// Where a responder saves a release, and each end its peer's generation.
    pub state_directory: *const c_char,
    /// Among streams of one priority, an overloaded thread gives up those of the least important peer first; -32768 to 32767.
    pub importance: i64,
}

/// One console that may control a responder.
#[repr(C)]
pub struct hawser_console_config {
    /// Set this to `sizeof (hawser_console_config)`.
    pub size: usize,
    /// 0 to 7. It is also in that console's tokens.
    pub number: u8,
    /// What the events call it.
    pub name: *const c_char,
    /// Its public key.
    pub public_key: *const c_char,
}

/// One path. It has exactly one of `relays`, `connect` and `listen`.
#[repr(C)]
pub struct hawser_path_config {
    /// Set this to `sizeof (hawser_path_config)`.
    pub size: usize,
    /// What this endpoint calls the path.
    pub name: *const c_char,
    /// The most that the connection may send on this end's hop, in bits per second.
    pub rate_bps: u64,
    /// Go through one of these relays, each "host:port".
    pub relays: *const *const c_char,
    /// How many.
    pub relay_count: usize,
    /// Admits this end to the relays, as `hawser token` prints it.
    pub token: *const c_char,
    /// Use no relay: the peer listens at this "host:port".
    pub connect: *const c_char,
    /// Use no relay: the peer connects to this "address:port".
    pub listen: *const c_char,
    /// The MTU of this end's hop.
    pub mtu: u16,
    /// A claim of the minimum one-way delay from initiator to responder, in microseconds.
    // Off by default: `PathEntry::min_delay` says why, and when to turn it on. See
    // journal/decisions/clock-claims.md.
    pub min_delay_us: u32,
    /// The same from responder to initiator; by default `min_delay_us`.
    pub min_delay_back_us: u32,
    /// The DSCP to mark datagrams with, below 64.
    // Off by default: `PathEntry::dscp` says why, and when to turn it on. No journal entry is about
    // it.
    pub dscp: u8,
    /// The path is meant to leave by the same interface as others that say so.
    // Off by default: `PathEntry::shared_interface` says why, and when to turn it on. See
    // journal/decisions/modems.md.
    pub shared_interface: bool,
    /// Do not send datagrams as ECN-capable. Some networks drop those.
    // On, a path works through a network that drops ECN-capable datagrams. The gain was not
    // measured. It is off by default, so that a full router can mark datagrams and need not drop
    // them. Turn it on only for such a network, at both ends and in the relays. See
    // journal/decisions/worse-than-copies.md.
    pub no_ecn: bool,
    /// The local IP address to send from.
    pub bind: *const c_char,
    /// The network interface to send through.
    pub interface: *const c_char,
    /// Its bytes cost money, so it carries only what the promise needs.
    // Off by default: `PathEntry::metered` says why, and when to turn it on. See
    // journal/decisions/metered-paths.md.
    pub metered: bool,
}

/// This end of one stream.
#[repr(C)]
pub struct hawser_stream_config {
    /// Set this to `sizeof (hawser_stream_config)`.
    pub size: usize,
    /// The same at both ends.
    pub name: *const c_char,
    /// "send" or "receive".
    pub direction: *const c_char,
    /// From send to delivery, in microseconds. The default is 60 ms.
    pub deadline_us: u32,
    /// For a receive stream: hold each message until it is this many microseconds old, as a jitter buffer does.
    // Off by default: `Delivery::Steady` says why, and when to turn it on. See journal/decisions/library.md.
    pub steady_latency_us: u32,
    /// For a receive stream: hand over each message as soon as it has arrived, in any order.
    // Off by default: `Delivery::Unordered` says why, and when to turn it on. See
    // journal/decisions/library.md.
    pub unordered: bool,
    /// This and the rest are for a send stream. "high", "normal" or "low".
    pub priority: *const c_char,
    /// "proportional", "copies" or "lean".
    pub policy: *const c_char,
    /// The share of messages that may miss the deadline with one path cut.
    // Off by default: `SendEntry::target_miss` says why, and when to turn it on. See
    // journal/decisions/redundancy-that-sets-itself.md.
    pub target_miss: f64,
    /// The most bytes on the wire for each byte of messages.
    // Off by default: `SendEntry::budget` says why, and when to turn it on. See
    // journal/decisions/redundancy-that-sets-itself.md.
    pub budget: f64,
    /// -1 to make all repairs blind. By default, and with 1, a short and lossy hop repairs what its far side lacks.
    pub hop_receipts: i64,
}

// SAFETY: each has only numbers and pointers, and ends with a field of the greatest alignment.
unsafe impl Extensible for hawser_peer_config {
    const FIRST_SIZE: usize = offset_of!(Self, stream_count) + size_of::<usize>();
}
// SAFETY: as above.
unsafe impl Extensible for hawser_console_config {
    const FIRST_SIZE: usize = offset_of!(Self, public_key) + size_of::<usize>();
}
// SAFETY: as above.
unsafe impl Extensible for hawser_path_config {
    const FIRST_SIZE: usize = offset_of!(Self, interface) + size_of::<usize>();
}
// SAFETY: as above.
unsafe impl Extensible for hawser_stream_config {
    const FIRST_SIZE: usize = offset_of!(Self, budget) + size_of::<f64>();
}

impl hawser_peer_config {
    /// # Safety
    /// Each pointer in it is null or valid.
    pub(crate) unsafe fn builder(&self) -> Result<PeerBuilder> {
        // SAFETY: each is a string or an array of the stated length, or null.
        unsafe {
            let name = text(self.name, "name")?;
            let role = match text(self.role, "role")? {
                "initiator" => Role::Initiator,
                "responder" => Role::Responder,
                _ => return Err(failed("role: expected \"initiator\" or \"responder\"")),
            };
            let key = parse(self.key, "key")?;
            let consoles = sized::read_all(self.consoles, self.console_count, "consoles")?;
            let is_crane = role == Role::Responder && !consoles.is_empty();
            let mut peer = match is_crane && self.public_key.is_null() {
                true => PeerBuilder::for_consoles(name, self.id, &key),
                false => PeerBuilder::new(
                    name,
                    role,
                    self.id,
                    &key,
                    parse(self.public_key, "public_key")?,
                ),
            };
            for hawser_console_config { number, name, public_key, .. } in consoles {
                let (name, key) = (text(name, "name")?, parse(public_key, "public_key")?);
                peer = peer.console(number, name, key);
            }
            let state_directory = optional::<PathBuf>(self.state_directory, "state_directory")?;
            peer = peer
                .with(nonzero(self.standby), |peer, standby| peer.standby(standby > 0))
                .with(micros(self.takeover_after_us), PeerBuilder::takeover_after)
                .with(state_directory, PeerBuilder::state_directory)
                .generation(self.generation)
                .importance(
                    self.importance
                        .try_into()
                        .or(Err(crate::boundary::invalid("`importance` is out of range".into())))?,
                )
                .with(micros(self.keep_alive_us), PeerBuilder::keep_alive)
                .with(micros(self.clock_error_us), PeerBuilder::clock_error)
                .with(self.same_host.then_some(()), |peer, ()| peer.same_host());
            for path in sized::read_all(self.paths, self.path_count, "paths")? {
                peer = peer.path(path.builder()?);
            }
            for stream in sized::read_all(self.streams, self.stream_count, "streams")? {
                peer = peer.stream(stream.builder()?);
            }
            Ok(peer)
        }
    }
}

impl hawser_path_config {
    /// # Safety
    /// Each pointer in it is null or valid.
    unsafe fn builder(&self) -> Result<PathBuilder> {
        // SAFETY: each is a string or an array of the stated length, or null.
        unsafe {
            let name = text(self.name, "name")?;
            let relays = array(self.relays, self.relay_count, "relays")?;
            let path = match (!relays.is_empty(), !self.connect.is_null(), !self.listen.is_null()) {
                (true, false, false) => {
                    let relays = relays.iter().map(|&relay| text(relay, "relays"));
                    let relays = relays.collect::<Result<Vec<_>>>()?;
                    PathBuilder::relays(name, relays, parse(self.token, "token")?)
                }
                (false, true, false) => PathBuilder::connect(name, text(self.connect, "connect")?),
                (false, false, true) => PathBuilder::listen(name, text(self.listen, "listen")?),
                _ => {
                    let remedy = "give exactly one of `relays`, `connect` and `listen`";
                    return Err(failed(format!("path `{name}`: {remedy}")));
                }
            };
            let interface = (!self.interface.is_null()).then(|| text(self.interface, "interface"));
            Ok(path
                .with(nonzero(self.rate_bps), PathBuilder::rate)
                .with(nonzero(self.mtu), PathBuilder::mtu)
                .with(micros(self.min_delay_us), PathBuilder::min_delay)
                .with(micros(self.min_delay_back_us), PathBuilder::min_delay_back)
                .with(optional(self.bind, "bind")?, PathBuilder::bind)
                .with(interface.transpose()?, PathBuilder::interface)
                .with(self.shared_interface.then_some(()), |path, ()| path.shared_interface())
                .with(self.metered.then_some(()), |path, ()| path.metered())
                .with(self.no_ecn.then_some(false), PathBuilder::ecn)
                .with(nonzero(self.dscp), PathBuilder::dscp))
        }
    }
}

impl hawser_stream_config {
    /// # Safety
    /// Each pointer in it is null or valid.
    pub(crate) unsafe fn builder(&self) -> Result<StreamBuilder> {
        // SAFETY: each is a string, or null.
        unsafe {
            let name = text(self.name, "name")?;
            let stream = match text(self.direction, "direction")? {
                "send" => StreamBuilder::send(name),
                "receive" => StreamBuilder::receive(name),
                _ => return Err(failed("direction: expected \"send\" or \"receive\"")),
            };
            if self.unordered && self.steady_latency_us > 0 {
                return Err(failed("give at most one of `unordered` and `steady_latency_us`"));
            }
            Ok(stream
                .with(self.unordered.then_some(()), |stream, ()| stream.unordered())
                .with(micros(self.steady_latency_us), StreamBuilder::steady_latency)
                .with(micros(self.deadline_us), StreamBuilder::deadline)
                .with(optional(self.priority, "priority")?, StreamBuilder::priority)
                .with(optional(self.policy, "policy")?, StreamBuilder::policy)
                .with(nonzero(self.target_miss), StreamBuilder::target_miss)
                .with(nonzero(self.budget), StreamBuilder::budget)
                .with(nonzero(self.hop_receipts), |stream, it| stream.hop_receipts(it > 0)))
        }
    }
}

/// Calls a builder's method only for a field that is given.
trait With: Sized {
    fn with<T>(self, value: Option<T>, set: impl FnOnce(Self, T) -> Self) -> Self {
        match value {
            Some(value) => set(self, value),
            None => self,
        }
    }
}

impl<Builder> With for Builder {}

fn nonzero<T: Default + PartialEq>(number: T) -> Option<T> {
    (number != T::default()).then_some(number)
}

fn micros(number: u32) -> Option<Duration> {
    nonzero(number.into()).map(Duration::from_micros)
}

/// # Safety
/// `pointer` is null, or a C string.
unsafe fn optional<T: FromStr<Err: Display>>(
    pointer: *const c_char,
    name: &str,
) -> Result<Option<T>> {
    // SAFETY: it is not null, so it is a string.
    (!pointer.is_null()).then(|| unsafe { parse(pointer, name) }).transpose()
}
