//! Tries each address of a name, until one answers.
//!
//! The protocol knows a relay or a peer by the first address of its name. This puts another in its place on the wire.
//! To the other side that is only a client at a new address. Silence may be a blackout of the whole link, so the address
//! in use is left only for one that has answered. Until then the others get copies, one at a time.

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
    /// For each other address that is in use or on trial, the first of its name.
    firsts: FxHashMap<SocketAddr, SocketAddr>,
    /// Where the datagrams of the last batch really came from.
    sources: Vec<SocketAddr>,
}

#[derive(Clone)]
struct Name {
    addresses: Vec<SocketAddr>,
    in_use: SocketAddr,
    /// An answer has come from that very address.
    has_answered: bool,
    on_trial: Option<SocketAddr>,
    since: Time,
    patience: TimeDelta,
}

impl Names {
    /// Each list has the addresses of one name. A name that is known keeps its address, if it still has that.
    pub fn add(&mut self, names: &[Vec<SocketAddr>]) {
        for addresses in names {
            let Some(&first) = addresses.first() else { continue };
            if self.by_first.get(&first).is_some_and(|it| it.addresses == *addresses) {
                continue;
            }
            let kept = self.by_first.remove(&first).filter(|it| addresses.contains(&it.in_use));
            let (in_use, has_answered) =
                kept.map_or((first, false), |it| (it.in_use, it.has_answered));
            if addresses.len() > 1 {
                let (addresses, since) = (addresses.clone(), Time::default());
                let patience = if has_answered { MOST_PATIENCE } else { FIRST_PATIENCE };
                let name =
                    Name { addresses, in_use, has_answered, on_trial: None, since, patience };
                self.by_first.insert(first, name);
            }
            self.firsts.retain(|&other, &mut of| of != first || other == in_use);
        }
    }

    /// Adds the names that it does not know, each with the address that is in use there.
    pub fn adopt(&mut self, other: &Self) {
        for (&first, name) in &other.by_first {
            if let Entry::Vacant(entry) = self.by_first.entry(first) {
                entry.insert(Name { on_trial: None, ..name.clone() });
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

    /// Where to send a copy of that.
    pub fn on_trial(&self, remote: SocketAddr) -> Option<SocketAddr> {
        self.by_first.get(&remote)?.on_trial
    }

    /// Gives each datagram the source that the protocol knows.
    pub fn restore_sources(&mut self, inbox: &mut Inbox) {
        self.sources.clear();
        if !self.by_first.is_empty() {
            inbox.map_sources(|from| {
                self.sources.push(from);
                self.firsts.get(&from).copied().unwrap_or(from)
            });
        }
    }

    /// The last batch has an authentic answer from `remote`. Its name settles on the address that this came from.
    pub fn note_answer(&mut self, remote: SocketAddr) {
        let Some(name) = self.by_first.get_mut(&remote) else { return };
        let has_sent = |address| self.sources.contains(&address);
        // A server may answer from an address that is not in its name, but not one that has answered from there.
        let has_won =
            |&it: &SocketAddr| !has_sent(name.in_use) && (has_sent(it) || !name.has_answered);
        let trial = name.on_trial.take();
        if let Some(winner) = trial.filter(has_won) {
            (name.in_use, name.has_answered) = (winner, false);
        }
        name.has_answered |= has_sent(name.in_use);
        name.patience = MOST_PATIENCE;
        if trial.is_some() {
            self.firsts.retain(|&other, &mut of| of != remote || other == name.in_use);
        }
    }

    /// Tries the next address of each name that has been silent for too long. An address that `is_called` in its own
    /// right is left out, since its answers could not be told apart.
    pub fn maintain(
        &mut self,
        now: Time,
        is_called: impl Fn(&SocketAddr) -> bool,
        silent_since: impl Fn(SocketAddr) -> Option<Time>,
    ) {
        for (&first, name) in &mut self.by_first {
            let is_taken = |it: &SocketAddr| *it != first && is_called(it);
            if is_taken(&name.in_use) {
                self.firsts.remove(&name.in_use);
                (name.in_use, name.has_answered) = (first, false);
            }
            let is_silent =
                silent_since(first).is_some_and(|it| now - it.max(name.since) >= name.patience);
            if !is_silent && !name.on_trial.as_ref().is_some_and(is_taken) {
                continue;
            }
            self.firsts.retain(|&other, &mut of| of != first || other == name.in_use);
            let last = name.on_trial.unwrap_or(name.in_use);
            let twice = name.addresses.iter().chain(&name.addresses).copied();
            let mut later = twice.skip_while(|&it| it != last).skip(1);
            name.on_trial = later
                .find(|it| *it != name.in_use && !is_taken(it) && !self.firsts.contains_key(it));
            self.firsts.extend(name.on_trial.filter(|&it| it != first).map(|it| (it, first)));
            (name.since, name.patience) = (now, name.patience.scaled(1.5).min(MOST_PATIENCE));
            tracing::debug!(%first, address = ?name.on_trial, "trying another address");
        }
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    fn addresses() -> [SocketAddr; 3] {
        [1, 2, 3].map(|it| ([192, 0, 2, it], 7300).into())
    }

    /// For a minute from `start`, only `working` answers. Returns for how many steps that was not called.
    fn run(names: &mut Names, start: u64, working: Option<SocketAddr>) -> usize {
        let first = addresses()[0];
        let mut heard_at = Time::default() + TimeDelta::from_secs(start);
        let steps = (0..1_200).map(|it| TimeDelta::from_millis(start * 1_000 + it * 50));
        let is_missed = |&now: &Time| {
            names.maintain(now, |it| *it == first, |_| Some(heard_at));
            let called = [Some(names.in_use(first)), names.on_trial(first)];
            let answer = working.filter(|_| called.contains(&working));
            if let Some(from) = answer {
                (names.sources, heard_at) = (vec![from], now);
                names.note_answer(first);
            }
            answer.is_none()
        };
        steps.map(|it| Time::default() + it).filter(is_missed).count()
    }

    #[test]
    fn an_address_is_kept_through_a_blackout_and_left_only_for_one_that_answers() {
        for (old, new) in addresses().into_iter().flat_map(|old| addresses().map(|new| (old, new)))
        {
            let mut names = Names::default();
            names.add(&[addresses().into()]);
            run(&mut names, 1, Some(old));
            run(&mut names, 61, None);
            let missed = run(&mut names, 121, Some(new));
            assert!(missed <= if old == new { 0 } else { 30 }, "{old} {new}: {missed}");
            assert_eq!(names.in_use(addresses()[0]), new);
        }
    }
}
