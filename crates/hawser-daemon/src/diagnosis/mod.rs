//! What is wrong with a service, where, and what its operator can do about it.
//!
//! The log, `hawser status` and the metrics all name faults from the one list, [`Fault`].

mod clock;
mod fault;

use std::collections::BTreeMap;

use hawser::Direction;
use hawser::stats::{PeerSnapshot, ProtocolStats, StreamSnapshot};
use hawser_proto::{DropReason, MAX_PATHS, Obstacle};
use serde::{Deserialize, Serialize};

pub use fault::Fault;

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
/// [`KEYS`], `{order}` for [`ORDER`], and `{mtu}` for the lowest MTU that was discovered.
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
    paths: Vec<String>,
}

impl Diagnosis {
    /// One diagnosis for each fault, so that a thousand peers give only a few.
    pub fn of_peers(peers: &[PeerSnapshot]) -> Vec<Self> {
        let mut found = BTreeMap::new();
        for peer in peers {
            let mut note = |cause, stream, paths: &[&String]| {
                let first = || Affected { peer, stream, count: 0, paths: Vec::new() };
                found.entry(cause).or_insert_with(first).add(paths);
            };
            for (cause, paths) in path_causes(peer) {
                note(cause, None, &paths);
            }
            for stream in &peer.streams {
                if let Some(cause) = stream_cause(stream) {
                    note(cause, Some(stream), &[]);
                }
            }
        }
        found.into_iter().map(|(cause, affected)| affected.diagnose(cause)).collect()
    }

    /// The diagnosis for a relay that keeps dropping datagrams for this reason, if there is one. A
    /// relay never answers such a client, so only the relay can say why.
    pub fn of_relay_drops(reason: DropReason) -> Option<Self> {
        let (fault, why) = match reason {
            DropReason::WrongToken => (Fault::WrongToken, "is not from any of its `secrets`"),
            DropReason::ExpiredToken => (Fault::ExpiredToken, "has expired, by this host's clock"),
            _ => return None,
        };
        let message = format!(
            "the relay rejects a client whose token {why}. If that end is yours, issue it another \
             with `hawser token`"
        );
        Some(Self { fault, paths: Vec::new(), message })
    }
}

impl Affected<'_> {
    fn add(&mut self, paths: &[&String]) {
        self.count += 1;
        for &path in paths {
            if self.paths.len() < MAX_PATHS && !self.paths.contains(path) {
                self.paths.push(path.clone());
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
            message += &format!(", on {}", paths.join(", "));
        }
        let mut remedy = remedy.replace("{keys}", KEYS).replace("{order}", ORDER);
        if let Some(mtu) = peer.connection.paths.iter().filter_map(|path| path.send.mtu).min() {
            remedy = remedy.replace("{mtu}", &mtu.to_string());
        }
        Diagnosis { fault, paths, message: format!("{message}: {remedy}") }
    }
}

/// Each fault of one peer's paths, with the names of the paths that have it.
fn path_causes(peer: &PeerSnapshot) -> BTreeMap<Cause, Vec<&String>> {
    // The shortest deadline is the first that the clock bound can make a path miss.
    let receivers = peer.streams.iter().filter(|it| it.direction() == Direction::Receive);
    let settings = receivers.map(|stream| stream.clock).min_by_key(|clock| clock.deadline);
    let mut causes = BTreeMap::<_, Vec<_>>::new();
    for (index, (name, path)) in peer.paths.iter().zip(&peer.connection.paths).enumerate() {
        let uncertain = settings.filter(|&it| clock::is_too_uncertain(it, &peer.connection, index));
        if let Some(cause) = uncertain.map(|_| CLOCK_UNCERTAIN).or(path.obstacle.map(explain)) {
            causes.entry(cause).or_default().push(name);
        }
    }
    causes
}

fn stream_cause(stream: &StreamSnapshot) -> Option<Cause> {
    match &stream.protocol {
        ProtocolStats::Sender(stats) => stats.refused.then_some(UNMATCHED),
        ProtocolStats::Receiver(_) => stream.handover.no_listener.then_some(NO_LISTENER),
    }
}

const UNMATCHED: Cause = (
    Fault::Unmatched,
    "the peer has no receive stream of this name, so nothing can be sent. Add one to the peer's \
     file, or correct the name",
);

const NO_LISTENER: Cause = (
    Fault::NoListener,
    "nothing listens at its `gateway`, so messages are discarded. Start the application, or \
     correct the address",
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
            "there is no address to connect to; `hawser check` says which name, interface or token is wrong",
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
        Obstacle::NoRoom => (
            Fault::NoRoom,
            "every relay that answers is full or draining. Add one, raise its `max_connections` or \
             `max_rate`, or run `hawser drain --undo`",
        ),
        Obstacle::NoPeer => (
            Fault::NoPeer,
            "a relay answers, but the peer is not there. Check that it runs and reaches the \
             same relay, and that {order}",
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
        Obstacle::MtuTooHigh => (
            Fault::MtuTooHigh,
            "the real MTU is {mtu} bytes, which is below the configured one. Messages are cut to \
             fit where that is possible. Lower the path's `mtu` at both ends, or mend the link",
        ),
        Obstacle::TooSlow => (
            Fault::TooSlow,
            "nothing arrives provably within the deadline; `hawser status` shows \
             the delay. Raise `deadline` at both ends, state the path's `min_delay`, or lower a \
             `rate` that is more than the link has",
        ),
    }
}
