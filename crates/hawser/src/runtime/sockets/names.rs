//! Tries each address of a name, until one answers.
//!
//! The protocol knows a relay or a peer by the first address of its name. This puts another in its place on the wire.
//! To the other side that is only a client at a new address.

use std::collections::hash_map::Entry;
use std::net::SocketAddr;

use hawser_io::Inbox;
use hawser_proto::{Time, TimeDelta};
use rustc_hash::FxHashMap;

/// The silence after which the next address is tried (RFC 8305, section 5). It grows with each try, for slow links.
const FIRST_PATIENCE: TimeDelta = TimeDelta::from_millis(250);
/// An address that has answered gets this much. It is under the time after which a flow moves to another port.
const MOST_PATIENCE: TimeDelta = TimeDelta::from_millis(1_500);

#[derive(Clone, Default)]
pub(super) struct Names {
    by_first: FxHashMap<SocketAddr, Name>,
    /// For each other address that is in use, the first of its name.
    firsts: FxHashMap<SocketAddr, SocketAddr>,
}

#[derive(Clone)]
struct Name {
    addresses: Vec<SocketAddr>,
    in_use: SocketAddr,
    since: Time,
    patience: TimeDelta,
}

impl Names {
    /// Each list has the addresses of one name. A name that is known keeps its address, if it still has that.
    pub fn add(&mut self, names: &[Vec<SocketAddr>]) {
        for addresses in names {
            let Some(&first) = addresses.first() else { continue };
            let in_use =
                Some(self.in_use(first)).filter(|it| addresses.contains(it)).unwrap_or(first);
            let (addresses, since) = (addresses.clone(), Time::default());
            self.by_first
                .insert(first, Name { addresses, in_use, since, patience: FIRST_PATIENCE });
            self.firsts.retain(|&other, &mut of| of != first || other == in_use);
        }
    }

    /// Adds the names that it does not know, each with the address that is in use there.
    pub fn adopt(&mut self, other: &Self) {
        for (&first, name) in &other.by_first {
            if let Entry::Vacant(entry) = self.by_first.entry(first) {
                entry.insert(name.clone());
                self.firsts.extend((name.in_use != first).then_some((name.in_use, first)));
            }
        }
    }

    pub fn have_ipv6(&self) -> bool {
        self.by_first.values().flat_map(|name| &name.addresses).any(SocketAddr::is_ipv6)
    }

    /// Where to send what the protocol has addressed to `remote`.
    pub fn in_use(&self, remote: SocketAddr) -> SocketAddr {
        self.by_first.get(&remote).map_or(remote, |name| name.in_use)
    }

    /// Gives each datagram the source that the protocol knows.
    pub fn restore_sources(&self, inbox: &mut Inbox) {
        if !self.firsts.is_empty() {
            inbox.map_sources(|from| self.firsts.get(&from).copied().unwrap_or(from));
        }
    }

    pub fn note_answer(&mut self, remote: SocketAddr) {
        self.by_first.entry(remote).and_modify(|name| name.patience = MOST_PATIENCE);
    }

    /// Moves each name on that has been silent for too long. An address that `is_called` in its own right is left
    /// out, since its answers could not be told apart.
    pub fn maintain(
        &mut self,
        now: Time,
        is_called: impl Fn(&SocketAddr) -> bool,
        silent_since: impl Fn(SocketAddr) -> Option<Time>,
    ) {
        for (&first, name) in &mut self.by_first {
            let is_silent =
                silent_since(first).is_some_and(|it| now - it.max(name.since) >= name.patience);
            if !is_silent && (name.in_use == first || !is_called(&name.in_use)) {
                continue;
            }
            self.firsts.remove(&name.in_use);
            let mut later = name.addresses.iter().skip_while(|&&it| it != name.in_use).skip(1);
            let next = later.find(|it| !is_called(it) && !self.firsts.contains_key(it)).copied();
            self.firsts.extend(next.map(|next| (next, first)));
            (name.in_use, name.since) = (next.unwrap_or(first), now);
            name.patience = name.patience.scaled(1.5).min(MOST_PATIENCE);
            tracing::debug!(%first, address = %name.in_use, "trying another address");
        }
    }
}
