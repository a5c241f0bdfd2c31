//! Knows which addresses each relay or peer has now, and which of them has answered.
//!
//! The protocol knows a relay or a peer by an *alias*: as a rule, the first address that its name had. The alias stays
//! while the name keeps the address in use, which takes its place on the wire. To the other side a change is only a
//! client at a new address. Silence may be a blackout of the whole link, so the address in use is left only for one
//! that has answered. Until then the others get copies.

use std::net::{IpAddr, Ipv4Addr, Ipv6Addr, SocketAddr};
use std::sync::{Arc, Weak};

use hawser_io::Inbox;
use hawser_proto::{Route, Time, TimeDelta};
use rustc_hash::FxHashMap;

/// The silence after which other addresses are tried (RFC 8305, section 5). It grows with each try, for slow links.
const FIRST_PATIENCE: TimeDelta = TimeDelta::from_millis(100);
/// An address that has answered gets this much. It is under the time after which a flow moves to another port.
const MOST_PATIENCE: TimeDelta = TimeDelta::from_millis(1_500);
/// So many are tried together until one has answered. Later the copies have data, so it is one at a time.
const FIRST_TRIALS: usize = 7;

#[derive(Clone, Default)]
pub(super) struct Names {
    by_alias: FxHashMap<SocketAddr, Name>,
    /// The alias of each address that is in use or on trial. It has only one, or its answers could not be told apart.
    aliases: Aliases,
    /// Some alias may stand for another address. Until then, datagrams need no look-up.
    translates: bool,
    /// Where the datagrams of the last batch really came from.
    sources: Vec<SocketAddr>,
}

/// The alias and the addresses of each relay or peer of one path. Addresses count for as long as a path keeps them here.
#[derive(Default)]
pub(in crate::runtime) struct Listing(Vec<(SocketAddr, Arc<[SocketAddr]>)>);

impl Listing {
    /// The address that the path's settings have in place of `alias`.
    pub fn in_settings(&self, alias: SocketAddr) -> SocketAddr {
        self.0.iter().find(|it| it.0 == alias).map_or(alias, |it| it.1[0])
    }
}

/// How the flow to an alias fails.
#[derive(Clone, Copy, PartialEq)]
pub(super) enum Failure {
    SilentSince(Time),
    /// The other side is heard, but hears nothing.
    OneWay,
}

#[derive(Clone)]
struct Name {
    /// What paths list for it, oldest first. With none left, it only serves a path that has yet to leave it.
    lists: Vec<Weak<[SocketAddr]>>,
    in_use: SocketAddr,
    /// An answer has come from that very address.
    has_answered: bool,
    on_trial: Vec<SocketAddr>,
    trials_at_once: usize,
    /// How many trials there have been, so that each address has its turn.
    trials: usize,
    is_one_way: bool,
    since: Time,
    patience: TimeDelta,
}

impl Names {
    /// Puts an alias in place of each address of `route`. Each of `names` begins with the address that the route has.
    pub fn list(&mut self, route: &mut Route, names: &[Vec<SocketAddr>]) -> Listing {
        let remotes = match route {
            Route::Relays { pool, .. } => pool.iter_mut().map(|it| &mut it.address).collect(),
            Route::Connect(address) => vec![address],
            Route::Listen => Vec::new(),
        };
        let (mut listing, mut given) = (Listing(Vec::new()), Vec::new());
        for remote in remotes {
            let written = [*remote];
            let name = names.iter().find(|it| it.starts_with(&written));
            let addresses = name.map_or(&written[..], |it| it);
            *remote = self.find(addresses, &given).unwrap_or_else(|| self.insert(addresses));
            given.push(*remote);
            self.translates |= addresses != [*remote];
            let name = self.by_alias.get_mut(remote).expect("it was just found or inserted");
            listing.0.push((*remote, name.list(addresses)));
        }
        listing
    }

    /// The alias that already calls one of these addresses, or else the first of them, if its name still has it.
    /// The relays of a pool need different aliases, so it is none of `given`.
    fn find(&self, addresses: &[SocketAddr], given: &[SocketAddr]) -> Option<SocketAddr> {
        let caller = |it| self.aliases.get(it).filter(|&alias| self.by_alias[alias].in_use == *it);
        let first =
            addresses.first().filter(|&it| self.by_alias.get(it).is_some_and(|name| name.has(it)));
        addresses.iter().filter_map(caller).chain(first).find(|it| !given.contains(it)).copied()
    }

    fn insert(&mut self, addresses: &[SocketAddr]) -> SocketAddr {
        let first = addresses[0];
        // All of them may be the aliases of names that once had them. No host has one of these (RFC 1112, RFC 6666).
        let reserved = (1..1 << 24).map(|number: u32| match first {
            SocketAddr::V4(_) => IpAddr::from(Ipv4Addr::from(0xf0 << 24 | number)),
            SocketAddr::V6(_) => Ipv6Addr::from(1 << 120 | u128::from(number)).into(),
        });
        let mut all = addresses.iter().copied().chain(reserved.map(|ip| (ip, first.port()).into()));
        let alias = all.find(|it| !self.by_alias.contains_key(it)).expect("there are fewer names");
        self.by_alias.insert(alias, Name::new(first));
        self.aliases.entry(first).or_insert(alias);
        alias
    }

    pub fn have_ipv6(&self) -> bool {
        let has_ipv6 = |it: &Name| it.in_use.is_ipv6() || it.all().iter().any(SocketAddr::is_ipv6);
        self.translates && self.by_alias.values().any(has_ipv6)
    }

    fn translated(&self, alias: SocketAddr) -> Option<&Name> {
        self.translates.then(|| self.by_alias.get(&alias))?
    }

    /// Where to send what the protocol has addressed to `alias`.
    pub fn in_use(&self, alias: SocketAddr) -> SocketAddr {
        self.translated(alias).map_or(alias, |name| name.in_use)
    }

    /// Where to send copies of that.
    pub fn on_trial(&self, alias: SocketAddr) -> &[SocketAddr] {
        self.translated(alias).map_or(&[], |name| &name.on_trial)
    }

    /// Gives each datagram the source that the protocol knows.
    pub fn restore_sources(&mut self, inbox: &mut Inbox) {
        self.sources.clear();
        if self.translates {
            inbox.map_sources(|from| {
                self.sources.push(from);
                self.aliases.get(&from).copied().unwrap_or(from)
            });
        }
    }

    /// The last batch has an authentic answer from `alias`. Its name settles on the address that this came from.
    pub fn note_answer(&mut self, alias: SocketAddr) {
        let Some(name) = self.by_alias.get_mut(&alias) else { return };
        let is_heard = !self.translates || self.sources.contains(&name.in_use);
        let winner = match self.sources.iter().find(|it| name.on_trial.contains(it)) {
            _ if is_heard && !name.is_one_way => name.in_use,
            Some(&trial) => trial,
            None if name.is_one_way => return,
            // A server may answer from an address that is not in its name, but not one that has answered from there.
            None if name.on_trial.len() == 1 && !name.has_answered => name.on_trial[0],
            None if name.on_trial.len() > 1 => {
                name.trials_at_once = 1;
                return name.settle(name.in_use, alias, &mut self.aliases);
            }
            None => name.in_use,
        };
        name.has_answered |= is_heard || self.sources.contains(&winner);
        (name.patience, name.trials_at_once) = (MOST_PATIENCE, 1);
        if !name.on_trial.is_empty() {
            name.settle(winner, alias, &mut self.aliases);
        }
    }

    /// Drops what no path lists or calls any more, and tries other addresses of each name whose flow fails.
    pub fn maintain(
        &mut self,
        now: Time,
        is_called: impl Fn(&SocketAddr) -> bool,
        failure: impl Fn(SocketAddr) -> Option<Failure>,
    ) {
        let Self { by_alias, aliases, .. } = self;
        let count = by_alias.len();
        by_alias.retain(|alias, name| {
            name.lists.retain(|it| it.strong_count() > 0);
            !name.lists.is_empty() || is_called(alias)
        });
        if by_alias.len() < count {
            aliases.retain(|_, alias| by_alias.contains_key(alias));
        }
        for (&alias, name) in by_alias.iter_mut().take_while(|_| self.translates) {
            let is_own = *aliases.entry(name.in_use).or_insert(alias) == alias;
            if !(is_own && name.has(&name.in_use))
                && let Some(&next) = name.others(alias, aliases).first()
            {
                name.settle(next, alias, aliases);
                *name = Name { lists: std::mem::take(&mut name.lists), ..Name::new(next) };
            }
            let failure = failure(alias);
            name.is_one_way = failure == Some(Failure::OneWay);
            let since = match failure {
                Some(Failure::SilentSince(since)) => since.max(name.since),
                Some(Failure::OneWay) => name.since,
                None => continue,
            };
            if now - since >= name.patience {
                name.try_others(now, alias, aliases);
            }
        }
    }
}

type Aliases = FxHashMap<SocketAddr, SocketAddr>;

impl Name {
    fn new(in_use: SocketAddr) -> Self {
        Self {
            lists: Vec::new(),
            in_use,
            has_answered: false,
            on_trial: Vec::new(),
            trials_at_once: FIRST_TRIALS,
            trials: 0,
            is_one_way: false,
            since: Time::default(),
            patience: FIRST_PATIENCE,
        }
    }

    /// Paths that list the same addresses share one list.
    fn list(&mut self, addresses: &[SocketAddr]) -> Arc<[SocketAddr]> {
        let known = self.lists.iter().filter_map(Weak::upgrade).find(|it| **it == *addresses);
        known.unwrap_or_else(|| {
            let list = Arc::from(addresses);
            self.lists.push(Arc::downgrade(&list));
            list
        })
    }

    fn has(&self, address: &SocketAddr) -> bool {
        self.lists.iter().filter_map(Weak::upgrade).any(|it| it.contains(address))
    }

    fn all(&self) -> Vec<SocketAddr> {
        let mut all = Vec::new();
        for list in self.lists.iter().filter_map(Weak::upgrade) {
            all.retain(|it| !list.contains(it));
            all.extend_from_slice(&list);
        }
        all
    }

    /// The addresses that it could change to.
    fn others(&self, alias: SocketAddr, aliases: &Aliases) -> Vec<SocketAddr> {
        let mut all = self.all();
        all.retain(|it| *it != self.in_use && aliases.get(it).is_none_or(|&of| of == alias));
        all
    }

    fn try_others(&mut self, now: Time, alias: SocketAddr, aliases: &mut Aliases) {
        self.settle(self.in_use, alias, aliases);
        (self.since, self.patience) = (now, self.patience.scaled(2.0).min(MOST_PATIENCE));
        let others = self.others(alias, aliases);
        for _ in 0..others.len().min(self.trials_at_once) {
            let address = others[self.trials % others.len()];
            self.trials += 1;
            self.on_trial.push(address);
            aliases.insert(address, alias);
            tracing::debug!(%alias, %address, "trying another address");
        }
    }

    /// Ends the trials, and uses `address`.
    fn settle(&mut self, address: SocketAddr, alias: SocketAddr, aliases: &mut Aliases) {
        for old in self.on_trial.drain(..).chain([std::mem::replace(&mut self.in_use, address)]) {
            if aliases.get(&old) == Some(&alias) {
                aliases.remove(&old);
            }
        }
        aliases.entry(address).or_insert(alias);
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    fn addresses() -> [SocketAddr; 3] {
        [1, 2, 3].map(|it| ([192, 0, 2, it], 7300).into())
    }

    /// Returns the alias too.
    fn list(names: &mut Names, addresses: &[SocketAddr]) -> (SocketAddr, Listing) {
        let listing = names.list(&mut Route::Connect(addresses[0]), &[addresses.into()]);
        (listing.0[0].0, listing)
    }

    /// For a minute from `start`, only `working` answers. Returns for how many steps that was not called.
    fn run(names: &mut Names, alias: SocketAddr, start: u64, working: Option<SocketAddr>) -> usize {
        let mut heard_at = Time::default() + TimeDelta::from_secs(start);
        let steps = (0..1_200).map(|it| TimeDelta::from_millis(start * 1_000 + it * 50));
        let is_missed = |&now: &Time| {
            names.maintain(now, |it| *it == alias, |_| Some(Failure::SilentSince(heard_at)));
            let answer = working
                .filter(|it| names.in_use(alias) == *it || names.on_trial(alias).contains(it));
            if let Some(from) = answer {
                (names.sources, heard_at) = (vec![from], now);
                names.note_answer(alias);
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
            let (alias, _listing) = list(&mut names, &addresses());
            run(&mut names, alias, 1, Some(old));
            run(&mut names, alias, 61, None);
            let missed = run(&mut names, alias, 121, Some(new));
            assert!(missed <= if old == new { 0 } else { 30 }, "{old} {new}: {missed}");
            assert_eq!(names.in_use(alias), new);
        }
    }

    #[test]
    fn every_address_of_a_new_name_is_called_within_100_ms() {
        for working in addresses() {
            let mut names = Names::default();
            let (alias, _listing) = list(&mut names, &addresses());
            assert!(run(&mut names, alias, 1, Some(working)) <= 2);
        }
    }

    /// Each set of addresses becomes each other. A set of one is also an address that is written as a number.
    #[test]
    fn a_changed_name_keeps_its_working_address_or_finds_the_new_one() {
        let sets = Vec::from_iter((1..8).map(|bits| {
            Vec::from_iter((0..3).filter(|it| bits >> it & 1 == 1).map(|it| addresses()[it]))
        }));
        let cases = || sets.iter().flat_map(|set| set.iter().map(move |&working| (set, working)));
        for ((old, worked), (new, works)) in cases().flat_map(|a| cases().map(move |b| (a, b))) {
            let mut names = Names::default();
            let (before, listing) = list(&mut names, old);
            run(&mut names, before, 1, Some(worked));
            let (after, _listing) = list(&mut names, new);
            drop(listing);
            let missed = run(&mut names, after, 61, Some(works));
            let case = format!("{worked} of {old:?}, then {works} of {new:?}");
            assert!(missed <= if worked == works { 0 } else { 60 }, "{case}: {missed}");
            assert!(before == after || !new.contains(&worked), "{case}");
            assert_eq!((names.by_alias.len(), names.aliases.len()), (1, 1), "{case}");
            for gone in old.iter().filter(|it| !new.contains(it)) {
                assert_eq!(run(&mut names.clone(), after, 121, Some(*gone)), 1_200, "{case}");
            }
        }
    }

    #[test]
    fn an_address_that_one_name_has_lost_can_serve_another() {
        let ([low, middle, high], mut names) = (addresses(), Names::default());
        let (one, listing) = list(&mut names, &[low, high]);
        run(&mut names, one, 1, Some(high));
        let _renumbered = list(&mut names, &[middle, high]);
        drop(listing);
        let (other, _listing) = list(&mut names, &[low]);
        assert_eq!([one, other].map(|it| names.in_use(it)), [high, low]);
    }
}
