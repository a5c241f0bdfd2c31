//! What is wrong with a service, where, and what its operator can do about it.
//!
//! The log, `hawser status` and the metrics all name faults from the one list, [`Fault`].

mod clock;
mod fault;
mod host;
mod icmp;
mod permissions;

use std::collections::BTreeMap;
use std::time::Duration;

use hawser::Direction;
use hawser::stats::{HostFault, PeerSnapshot, ProtocolStats, StreamSnapshot, Uplink};
use hawser_proto::{DropReason, MAX_PATHS, Obstacle, PROTOCOL_VERSION, PathState, SendStats};
use serde::{Deserialize, Serialize};

pub use fault::Fault;
pub use host::{host_warnings, relay_host_warnings};
pub(crate) use icmp::icmp_cause;
pub use permissions::permission_warnings;

/// One fault, for all of a process's peers or streams that have it.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Diagnosis {
    /// What is wrong.
    #[serde(rename = "obstacle")]
    pub fault: Fault,
    /// The names of the paths that it affects; at most eight.
    pub paths: Vec<String>,
    /// Where it is, what it is and what to do, for people.
    pub message: String,
}

/// A fault and its remedy. In the text, `{keys}` stands for
/// [`KEYS`], `{order}` for [`ORDER`], `{mtu}` for the lowest MTU that was discovered, `{burst}` for the largest burst,
/// `{send_error}` for the kernel's error, `{source}` for an address that was not allowed, and `{seconds}` for how long the first path has been failing.
type Cause = (Fault, &'static str);

const KEYS: &str =
    "each end's `public_key` is what `hawser keygen --public` prints for the other's `key`";
const ORDER: &str =
    "both ends have the same `id` and different roles, and list their paths in the same order";

/// The peers, or the streams, that have one fault.
struct Affected<'a> {
    /// The first of them, which the message names.
    peer: &'a PeerSnapshot,
    stream: Option<&'a StreamSnapshot>,
    count: usize,
    /// Each path's name, with its uplink at the first peer that has it.
    paths: Vec<(&'a String, &'a Uplink)>,
}

impl Diagnosis {
    /// One diagnosis for each fault, so that a thousand peers give only a few.
    pub fn of_peers(peers: &[PeerSnapshot]) -> Vec<Self> {
        let mut found = BTreeMap::new();
        for peer in peers {
            let mut note = |cause, stream, paths: &[usize]| {
                let first = || Affected { peer, stream, count: 0, paths: Vec::new() };
                found.entry(cause).or_insert_with(first).add(peer, paths);
            };
            for (cause, paths) in path_causes(peer) {
                note(cause, None, &paths);
            }
            for stream in peer.streams.iter().filter(|it| !is_lacked(peer, it)) {
                let applies = |it: &Cause| it.0 != Fault::Exposed || !peer.is_of_desk_in_room();
                if let Some(cause) = stream_cause(stream).filter(applies) {
                    note(cause, Some(stream), &[]);
                }
            }
        }
        found.into_iter().map(|(cause, affected)| affected.diagnose(cause)).collect()
    }

    /// The diagnosis for a relay whose sends to an address fail with this error number.
    pub fn of_relay_sends((to, number): (std::net::SocketAddr, i32)) -> Self {
        let message = format!("to {to}, {}", host::send_error(number));
        Self { fault: Fault::SendFails, paths: Vec::new(), message }
    }

    /// The diagnosis for a relay that keeps dropping datagrams for this reason, if there is one. A
    /// relay never answers such a client, so only the relay can say why.
    pub fn of_relay_drops(reason: DropReason) -> Option<Self> {
        let (fault, why) = match reason {
            DropReason::WrongVersion => {
                let message = format!(
                    "the relay rejects a client that does not speak version {PROTOCOL_VERSION} of the \
                     protocol. If that end is yours, install the same release of Hawser on both"
                );
                return Some(Self { fault: Fault::WrongVersion, paths: Vec::new(), message });
            }
            DropReason::Overloaded => {
                let message = "the relay is overloaded, and refuses some connections to keep the others \
                    whole. Give it more `threads` or cores, or add a relay to its pool";
                return Some(Self {
                    fault: Fault::Overloaded,
                    paths: Vec::new(),
                    message: message.into(),
                });
            }
            DropReason::WrongToken => (Fault::WrongToken, "is not from any of its `secrets`"),
            DropReason::ExpiredToken => (Fault::ExpiredToken, "has expired, by this host's clock"),
            DropReason::RevokedToken => (Fault::RevokedToken, "is `revoked`"),
            _ => return None,
        };
        let message = format!(
            "the relay rejects a client whose token {why}. If that end is yours, issue it another \
             with `hawser token`"
        );
        Some(Self { fault, paths: Vec::new(), message })
    }
}

impl<'a> Affected<'a> {
    fn add(&mut self, peer: &'a PeerSnapshot, paths: &[usize]) {
        self.count += 1;
        for &index in paths {
            let name = &peer.paths[index];
            if self.paths.len() < MAX_PATHS && self.paths.iter().all(|(known, _)| *known != name) {
                self.paths.push((name, &peer.uplinks[index]));
            }
        }
    }

    fn diagnose(self, (fault, remedy): Cause) -> Diagnosis {
        let Self { peer, stream, count, paths } = self;
        let mut message = match stream {
            Some(stream) => format!("stream {} of peer {}", stream.name, peer.name),
            None => format!("peer {}", peer.name),
        };
        if count > 1 {
            message += &format!(" and {} more", count - 1);
        }
        if !paths.is_empty() {
            let is_of_the_host = fault == Fault::SharedInterface
                || (Fault::NoInterface..=Fault::SendFails).contains(&fault);
            let describe = |&(name, uplink): &(&String, _)| match host::place(uplink) {
                Some(place) if is_of_the_host => format!("{name} ({place})"),
                _ => name.clone(),
            };
            message += &format!(", on {}", Vec::from_iter(paths.iter().map(describe)).join(", "));
        }
        let mut remedy = remedy.replace("{keys}", KEYS).replace("{order}", ORDER);
        if let Some(source) = stream.and_then(|stream| stream.failures.last_not_allowed) {
            remedy = remedy.replace("{source}", &source.to_string());
        }
        if let Some(ProtocolStats::Sender(SendStats { target: Some(target), .. })) =
            stream.map(|it| &it.protocol)
        {
            remedy = remedy.replace("{burst}", &target.largest_burst.to_string());
        }
        if let Some(HostFault::SendFails(number)) = paths.first().and_then(|it| it.1.fault) {
            remedy = remedy.replace("{send_error}", &host::send_error(number));
        }
        if let Some(mtu) = peer.connection.paths.iter().filter_map(|path| path.send.mtu).min() {
            remedy = remedy.replace("{mtu}", &mtu.to_string());
        }
        if let Some(index) = peer.paths.iter().position(|name| paths.iter().any(|it| it.0 == name))
        {
            let failing_for = Duration::from(peer.connection.paths[index].send.failing_for);
            remedy = remedy.replace("{seconds}", &failing_for.as_secs().max(1).to_string());
        }
        let paths = paths.into_iter().map(|(name, _)| name.clone()).collect();
        Diagnosis { fault, paths, message: format!("{message}: {remedy}") }
    }
}

/// Each fault of one peer's paths, with the indices of the paths that have it.
fn path_causes(peer: &PeerSnapshot) -> BTreeMap<Cause, Vec<usize>> {
    // The shortest deadline is the first that the clock bound can make a path miss.
    let receivers = peer.streams.iter().filter(|it| it.direction() == Direction::Receive);
    let settings = receivers.map(|stream| stream.clock).min_by_key(|clock| clock.deadline);
    let mut causes = BTreeMap::<_, Vec<_>>::new();
    for (index, uplink) in peer.uplinks.iter().enumerate() {
        let uncertain = settings.filter(|&it| clock::is_too_uncertain(it, &peer.connection, index));
        let cause = uncertain.map(|_| CLOCK_UNCERTAIN).or_else(|| path_cause(peer, index));
        for cause in cause.into_iter().chain(uplink.is_shared.then_some(host::SHARED_INTERFACE)) {
            causes.entry(cause).or_default().push(index);
        }
    }
    causes
}

/// Why a path does not work. What the host or the peer's other paths can rule out is not suggested.
fn path_cause(peer: &PeerSnapshot, index: usize) -> Option<Cause> {
    use Obstacle::{NoContact, NoPeer, NoRelay, OneWay};
    let (path, link_up) = (&peer.connection.paths[index], peer.connection.link_up);
    let obstacle = path.obstacle?;
    if let (NoRelay | NoContact | OneWay, Some(fault)) = (obstacle, peer.uplinks[index].fault) {
        return Some(host::explain(fault));
    }
    let (fault, usual) = explain(obstacle);
    let has_worked = path.recv.arrived > 0;
    let remedy = match obstacle {
        // The reports that say so come over another path.
        NoRelay | NoContact if link_up && path.send.state == PathState::Active => {
            return Some(NOTHING_COMES_BACK);
        }
        NoRelay if has_worked => {
            "no relay has answered for {seconds} s. Check the link, that the relay runs, and that it still has \
             the secret of the path's `token`"
        }
        NoContact | NoPeer if link_up && has_worked => {
            "the path stopped working {seconds} s ago, while the peer is heard on another. Check this path's \
             links at both ends"
        }
        NoContact if link_up => {
            "the peer is heard only on other paths. Check this path's links and addresses at both \
             ends, and that both list their paths in the same order"
        }
        NoContact if peer.connection.paths.iter().any(|path| path.recv.arrived > 0) => {
            "the peer is not heard any more. Check that it runs, that UDP gets there and back, and \
             whether its file has changed"
        }
        _ => usual,
    };
    Some((fault, remedy))
}

/// Whether it is a stream of a direct drive that carries nothing, as one that the crane's model does not have.
pub(crate) fn is_lacked(peer: &PeerSnapshot, stream: &StreamSnapshot) -> bool {
    peer.id.is_drive() && stream.failures.is_unused
}

fn stream_cause(stream: &StreamSnapshot) -> Option<Cause> {
    match &stream.protocol {
        ProtocolStats::Sender(stats) if stats.deadline_too_short => Some(DEADLINE_TOO_SHORT),
        ProtocolStats::Receiver(stats) if stats.deadline_too_short => Some(DEADLINE_TOO_SHORT),
        // A TCP transfer fills any queue, and sends again what a cut loses.
        ProtocolStats::Sender(stats)
            if stats.is_bursty && stream.failures.transfer_packets == 0 =>
        {
            Some(BURSTS_TOO_LARGE)
        }
        ProtocolStats::Sender(stats) => stats.refused.then_some(UNMATCHED),
        ProtocolStats::Receiver(_) if stream.failures.last_not_allowed.is_some() => {
            Some(NOT_ALLOWED)
        }
        ProtocolStats::Receiver(_) => stream.failures.icmp_error.map(icmp_cause),
    }
}

const UNMATCHED: Cause = (
    Fault::Unmatched,
    "the peer has no receive stream of this name, so nothing can be sent. Add one to the peer's \
     file, or correct the name",
);

const DEADLINE_TOO_SHORT: Cause = (
    Fault::Unmatched,
    "the receiver refuses the stream, because the sender's `deadline` is not 2 ms over its steady \
     latency. Give both files the same `deadline`",
);

const BURSTS_TOO_LARGE: Cause = (
    Fault::Exposed,
    "a cut would lose its bursts, such as keyframes, which may have {burst} bytes at most. Turn on \
     the camera's intra refresh, limit the size of its frames, or raise `deadline`",
);

const NOT_ALLOWED: Cause = (
    Fault::NotAllowed,
    "its packets from {source} are dropped. If that address is the peer's, add it to its `allowed`",
);

const NOTHING_COMES_BACK: Cause = (
    Fault::OneWay,
    "the peer hears this end, but is not heard. Check the links, routes and firewalls from the peer \
     to here",
);

const CLOCK_UNCERTAIN: Cause = (
    Fault::ClockUncertain,
    "the clocks are too uncertain to prove that this path meets the deadline, now or after a long \
     cut of the fastest path. At both ends state each path's `min_delay`, or `clock_error` if the \
     clocks are synchronised; see docs/clocks.md",
);

/// No process answers a peer that it cannot authenticate, so several mistakes look like silence. The
/// remedy then names each of them, the most likely first.
fn explain(obstacle: Obstacle) -> Cause {
    match obstacle {
        Obstacle::NoAddress => (
            Fault::NoAddress,
            "there is no address to connect to; `hawser check` says which name or token is wrong",
        ),
        Obstacle::NoRelay => (
            Fault::NoRelay,
            "no relay answers. Check that the link is up and carries UDP, that a relay runs at the \
             path's address, and that the `token` was issued from that relay's secret",
        ),
        Obstacle::NoContact => (
            Fault::NoContact,
            "the peer is not heard. Check that it runs, that UDP gets there and back, that \
             {order}, and that {keys}",
        ),
        Obstacle::WrongVersion => (
            Fault::WrongVersion,
            "the relay or the peer speaks another version of the protocol. Install the same release \
             of Hawser on both",
        ),
        Obstacle::OneWay => (
            Fault::OneWay,
            "the peer is heard, but does not hear this end. Check the links, routes and firewalls \
             from here to the peer",
        ),
        Obstacle::NoRoom => (
            Fault::NoRoom,
            "every relay that answers is full, draining or overloaded. Add one, raise its `max_connections` or \
             `max_rate`, or run `hawser drain --undo`",
        ),
        Obstacle::NoPeer => (
            Fault::NoPeer,
            "a relay answers, but the peer is not there. Check that it runs, and that its link to \
             this relay is up. If it has never been heard, check its release, and that {order}",
        ),
        Obstacle::Taken => (
            Fault::Taken,
            "another process is already this end of the connection. Stop that one, or raise this \
             one's `generation`",
        ),
        Obstacle::NoHandshake => (
            Fault::NoHandshake,
            "the peer is there, but does not answer the handshake. Check that {keys}",
        ),
        Obstacle::BadHandshake => (
            Fault::BadHandshake,
            "the peer is there, but its handshakes fail to verify. Check that {keys}",
        ),
        Obstacle::OldGeneration => (
            Fault::OldGeneration,
            "the only peer that answers has a lower `generation` than one that had the connection. \
             Start that one again, or raise this one's `generation`",
        ),
        Obstacle::ControllerUnknown => (
            Fault::ControllerUnknown,
            "the crane obeys no console until one takes it, as after each boot. Run `hawser take` at \
             the console that is to have it",
        ),
        Obstacle::MtuTooHigh => (
            Fault::MtuTooHigh,
            "the real MTU is {mtu} bytes, which is below the configured one. Most packets take two \
             datagrams on that hop, and are lost more often. Send shorter messages, lower the path's \
             `mtu`, or mend the link",
        ),
        Obstacle::TooSlow => (
            Fault::TooSlow,
            "nothing arrives provably within the deadline; `hawser status` shows \
             the delay. Raise `deadline` at both ends, state the path's `min_delay`, or lower a \
             `rate` that is more than the link has",
        ),
    }
}
