//! What is wrong with a service, where, and what its operator can do about it.
//!
//! The log, `hawser status` and the metrics all name faults from the one list, [`Fault`].

mod clock;
mod fault;

use std::collections::BTreeMap;

use hawser::config::text::Text;
use hawser::stats::{ProtocolStats, StreamSnapshot};
use hawser_proto::{DropReason, MAX_PATHS, Obstacle, Role};
use serde::{Deserialize, Serialize};

pub use fault::Fault;

/// One fault, for all of a process's streams that have it.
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

/// A fault and its remedy. In the text, `{peer}` stands for the other end's role, `{keys}` for
/// [`KEYS`], `{order}` for [`ORDER`], and `{mtu}` for the lowest MTU that was discovered.
type Cause = (Fault, &'static str);

const KEYS: &str =
    "each end's `peer` is what `hawser keygen --public` prints for the other's `key`";
const ORDER: &str = "both ends have the same `id`, and list their paths in the same order";

/// The streams of one role that have one fault.
struct Affected<'a> {
    first: &'a StreamSnapshot,
    streams: usize,
    paths: Vec<String>,
}

impl Diagnosis {
    /// One diagnosis for each fault and role, so that a thousand streams give only a few.
    pub fn of_streams(streams: &[StreamSnapshot]) -> Vec<Self> {
        let mut found = BTreeMap::new();
        for stream in streams {
            for (cause, paths) in causes(stream) {
                let affected = found
                    .entry((cause, stream.role() == Role::Receiver))
                    .or_insert(Affected { first: stream, streams: 0, paths: Vec::new() });
                affected.streams += 1;
                for path in paths {
                    if affected.paths.len() < MAX_PATHS && !affected.paths.contains(path) {
                        affected.paths.push(path.clone());
                    }
                }
            }
        }
        found.into_iter().map(|((cause, _), affected)| affected.diagnose(cause)).collect()
    }

    /// The diagnosis for a relay that keeps dropping datagrams for this reason, if there is one. A
    /// relay never answers such a client, so only the relay can say why.
    pub fn of_relay_drops(reason: DropReason) -> Option<Self> {
        let (fault, why) = match reason {
            DropReason::Forged => (Fault::WrongToken, "is not from any of its `secrets`"),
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
    fn diagnose(self, (fault, remedy): Cause) -> Diagnosis {
        let Self { first, streams, paths } = self;
        let mut message = format!("the {} of {}", first.role().to_text(), first.name);
        if streams > 1 {
            message += &format!(" and {} more", streams - 1);
        }
        if !paths.is_empty() {
            message += &format!(", on {}", paths.join(", "));
        }
        let mut remedy = remedy.replace("{peer}", &first.role().peer().to_text());
        if let ProtocolStats::Sender(stats) = &first.protocol
            && let Some(mtu) = stats.paths.iter().filter_map(|path| path.mtu).min()
        {
            remedy = remedy.replace("{mtu}", &mtu.to_string());
        }
        message += &format!(": {}", remedy.replace("{keys}", KEYS).replace("{order}", ORDER));
        Diagnosis { fault, paths, message }
    }
}

/// Each fault of one stream, with the names of the paths that have it.
fn causes(stream: &StreamSnapshot) -> BTreeMap<Cause, Vec<&String>> {
    let mut causes = BTreeMap::<_, Vec<_>>::new();
    for (index, name) in stream.paths.iter().enumerate() {
        let cause = match &stream.protocol {
            ProtocolStats::Sender(stats) => stats.paths[index].obstacle.map(explain),
            ProtocolStats::Receiver(stats)
                if clock::is_too_uncertain(stream.clock, stats, index) =>
            {
                Some(CLOCK_UNCERTAIN)
            }
            ProtocolStats::Receiver(stats) => stats.paths[index].obstacle.map(explain),
        };
        if let Some(cause) = cause {
            causes.entry(cause).or_default().push(name);
        }
    }
    if stream.handover.no_listener {
        causes.insert(NO_LISTENER, Vec::new());
    }
    causes
}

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
            "the {peer} is not heard. Check that it runs, that UDP gets there and back, that \
             {order}, and that {keys}",
        ),
        Obstacle::NoRoom => (
            Fault::NoRoom,
            "every relay that answers is full or draining. Add one, raise its `max_streams` or \
             `max_rate`, or run `hawser drain --undo`",
        ),
        Obstacle::NoPeer => (
            Fault::NoPeer,
            "a relay answers, but the {peer} is not there. Check that it runs and reaches the \
             same relay, and that {order}",
        ),
        Obstacle::Taken => (
            Fault::Taken,
            "another process is already this end of the stream. Stop that one, or raise this \
             one's `generation`",
        ),
        Obstacle::NoHandshake => (
            Fault::NoHandshake,
            "the {peer} is there, but does not answer the handshake. Check that {keys}",
        ),
        Obstacle::BadHandshake => (
            Fault::BadHandshake,
            "the {peer} is there, but its handshakes fail to verify. Check that {keys}",
        ),
        Obstacle::OldGeneration => (
            Fault::OldGeneration,
            "the only {peer} that answers has a lower `generation` than one that had the stream. \
             Start that one again, or raise this one's `generation`",
        ),
        Obstacle::MtuTooHigh => (
            Fault::MtuTooHigh,
            "the real MTU is {mtu} bytes, which is below the configured one. Messages are cut to \
             fit where that is possible. Lower the path's `mtu` at both ends, or mend the link",
        ),
        Obstacle::TooSlow => (
            Fault::TooSlow,
            "nothing arrives provably within the deadline; `hawser status` at the receiver shows \
             the delay. Raise `deadline` at both ends, state the path's `min_delay`, or lower a \
             `rate` that is more than the link has",
        ),
    }
}
