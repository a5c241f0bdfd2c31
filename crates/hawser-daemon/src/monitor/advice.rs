//! What is in the way of an endpoint's paths, and what its operator can do about it.

use std::collections::BTreeMap;

use hawser_proto::{MAX_PATHS, Obstacle, Role};
use serde::{Deserialize, Serialize};

use hawser::stats::{ProtocolStats, StreamSnapshot};

/// One [`Obstacle`], for all of a process's streams that it is in the way of.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Advice {
    /// A fixed name for programs to match on.
    pub obstacle: String,
    /// The names of the paths that it blocks; at most eight.
    pub paths: Vec<String>,
    /// Where it is, what it is and what to do, for people.
    pub message: String,
}

/// The streams of one role that have one obstacle.
struct Hindered<'a> {
    first: &'a str,
    streams: usize,
    paths: Vec<String>,
}

impl Advice {
    /// One for each obstacle and role, so a thousand streams draw no more than a few.
    pub fn on(streams: &[StreamSnapshot]) -> Vec<Self> {
        let mut found = BTreeMap::new();
        for stream in streams {
            let obstacles = obstacles(&stream.protocol);
            for (place, name) in stream.paths.iter().enumerate() {
                let Some(obstacle) = obstacles[place] else { continue };
                let hindered = found
                    .entry((obstacle, stream.role() == Role::Receiver))
                    .or_insert(Hindered { first: &stream.name, streams: 0, paths: Vec::new() });
                hindered.streams += usize::from(!obstacles[..place].contains(&Some(obstacle)));
                if hindered.paths.len() < MAX_PATHS && !hindered.paths.contains(name) {
                    hindered.paths.push(name.clone());
                }
            }
        }
        let advise = |((obstacle, receives), Hindered { first, streams, paths })| {
            let (end, peer) =
                if receives { ("receiver", "sender") } else { ("sender", "receiver") };
            let (name, remedy) = explain(obstacle, peer);
            let more = if streams > 1 { format!(" and {} more", streams - 1) } else { "".into() };
            let message = format!("the {end} of {first}{more}, on {}: {remedy}", paths.join(", "));
            Self { obstacle: name.to_owned(), paths, message }
        };
        found.into_iter().map(advise).collect()
    }
}

fn obstacles(stats: &ProtocolStats) -> Vec<Option<Obstacle>> {
    match stats {
        ProtocolStats::Sender(stats) => stats.paths.iter().map(|path| path.obstacle).collect(),
        ProtocolStats::Receiver(stats) => stats.paths.iter().map(|path| path.obstacle).collect(),
    }
}

/// Nothing answers a caller that it cannot verify, so several mistakes look like silence. The
/// remedy then names each, the likeliest first.
fn explain(obstacle: Obstacle, peer: &str) -> (&'static str, String) {
    const KEYS: &str = "each end's `peer` is what `hawser keygen --public` prints for the other's \
        `key`";
    const ORDER: &str = "both ends have the same `id`, and list their paths in the same order";
    match obstacle {
        Obstacle::NoAddress => (
            "no_address",
            "there is nothing to dial; `hawser check` says which name, interface or pass is wrong"
                .into(),
        ),
        Obstacle::NoRelay => (
            "no_relay",
            "no relay answers. Check that the link is up and passes UDP, that a relay runs at the \
             path's address, and that the `pass` was issued from that relay's secret"
                .into(),
        ),
        Obstacle::NoContact => (
            "no_contact",
            format!(
                "the {peer} is not heard. Check that it runs, that UDP gets there and back, that \
                 {ORDER}, and that {KEYS}"
            ),
        ),
        Obstacle::NoRoom => (
            "no_room",
            "every relay that answers is full or draining. Add one, raise its `max_streams` or \
             `max_rate`, or run `hawser drain --undo`"
                .into(),
        ),
        Obstacle::NoPeer => (
            "no_peer",
            format!(
                "a relay answers, but the {peer} is not there. Check that it runs and reaches the \
                 same relay, and that {ORDER}"
            ),
        ),
        Obstacle::Taken => (
            "taken",
            "another process is already this end of the stream. Stop that one, or raise this \
             one's `generation`"
                .into(),
        ),
        Obstacle::NoWelcome => (
            "no_welcome",
            format!("the {peer} is there, but does not answer the handshake. Check that {KEYS}"),
        ),
        Obstacle::BadHello => (
            "bad_hello",
            format!("the {peer} is there, but its handshakes fail to verify. Check that {KEYS}"),
        ),
        Obstacle::TooSlow => (
            "too_slow",
            "nothing arrives provably within the deadline; `hawser status` at the receiver shows \
             the delay. Raise `deadline` at both ends, state the path's `min_delay`, or lower a \
             `rate` that is more than the link has"
                .into(),
        ),
    }
}
