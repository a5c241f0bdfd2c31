//! What a run's files will do to the machines that run the last ones: `hawser fleet --dry-run`.
//!
//! It compares each machine's two files as its reload would. `docs/desks.md` has the rules for the desks.

use std::collections::{BTreeMap, BTreeSet};
use std::fmt;

use hawser::Direction;
use hawser::config::{self, EndpointFile, PeerSettings, RelayFile, StreamSettings, Switched};
use hawser::runtime::Verdict;
use rayon::prelude::*;

use super::deployment::machine_name;
use super::inventory::Inventory;
use super::output::{Change, Output};
use super::plan::{Plan, resolve_from_afar};

/// So many cranes or machines are named in a line.
const MOST_NAMES: usize = 3;

/// Worst first.
#[derive(Clone, PartialEq, Eq, PartialOrd, Ord)]
enum Effect {
    Unknown,
    Restart,
    Leaves,
    EndsAssignments,
    EndsControl,
    EndsControlThroughHost,
    LosesCrane,
    LosesCraneThroughHost,
    Reconnects,
    Ends(String),
    Renews(String),
    Starts(String),
    Joins,
}

/// Each with the crane or the machine that it hits.
type Effects = Vec<(Effect, String)>;

/// Prints one line for each effect of these changes.
pub(super) fn print(
    inventory: &Inventory,
    output: &Output,
    plan: &Plan<'_>,
    changes: &[(String, Change)],
) -> anyhow::Result<()> {
    let of_change = |(name, change): &(String, Change)| {
        let only = |effect| vec![(effect, machine_name(name).to_owned())];
        let texts = || config::read(&output.path(name)).ok().zip(plan.body(name).ok());
        match change {
            Change::Added => only(Effect::Joins),
            Change::Removed => only(Effect::Leaves),
            Change::Changed => texts()
                .and_then(|(old, new)| compare(name, [&old, &new]))
                .unwrap_or_else(|| only(Effect::Unknown)),
        }
    };
    let mut all = BTreeMap::<_, BTreeSet<_>>::new();
    for (effect, name) in Vec::from_par_iter(changes.par_iter().flat_map_iter(of_change)) {
        // A crane's own file knows it only by its number.
        all.entry(effect)
            .or_default()
            .insert(inventory.own_name_of(&name).map_or(name, str::to_owned));
    }
    for (effect, names) in &all {
        let more = names.len().saturating_sub(MOST_NAMES);
        let more = if more > 0 { format!(" and {more} more") } else { String::new() };
        let first = Vec::from_iter(names.iter().take(MOST_NAMES).map(String::as_str));
        crate::outln!("{effect}: {}{more}", first.join(", "))?;
    }
    let rest = if all.is_empty() {
        "No stream and no desk would notice."
    } else {
        "Nothing else would notice."
    };
    crate::errln!("{} files would change. {rest} This run has written nothing.", changes.len());
    Ok(())
}

/// There is none if the old text cannot be read.
fn compare(file: &str, texts: [&str; 2]) -> Option<Effects> {
    let own = machine_name(file);
    let restart =
        |is_needed: bool| Vec::from_iter(is_needed.then(|| (Effect::Restart, own.to_owned())));
    if file.starts_with("relays/") {
        let [old, new] = texts.map(|it| config::from_toml::<RelayFile>(it).ok());
        let fixed = |it: RelayFile| (it.listen, it.threads, it.metrics, it.dscp, it.ecn);
        return Some(restart(fixed(old?) != fixed(new?)));
    }
    let [old, new] = texts.map(|text| {
        let file = config::from_toml::<EndpointFile>(text).ok()?;
        let desk_tunnel = file.desk_tunnel.as_ref().map(|it| (it.device.clone(), it.crane_address));
        Some((resolve_from_afar(file).ok()?, desk_tunnel))
    });
    let both = [old?, new?];
    let [old, new] = both.each_ref().map(|(it, desk_tunnel)| {
        let tunnel = it.tunnel.as_ref().map(|it| (&it.device, it.ethernet, &it.addresses));
        // A host only passes the desks' packets on.
        (
            it.threads,
            it.metrics,
            tunnel,
            desk_tunnel.as_ref().filter(|_| !file.starts_with("centres/")),
        )
    });
    let mut effects = restart(old != new);
    let [(old, _), (new, _)] = &both;
    let by_name = BTreeMap::from_iter(new.peers.iter().map(|it| (&it.name, it)));
    for peer in &old.peers {
        let pair = Pair { old: peer, new: by_name.get(&peer.name).copied() };
        let (found, name) = match peer.switched() {
            _ if file.starts_with("cranes/") => (pair.at_crane(), own),
            Some(Switched::Host) => (pair.at_desk(new.drive.is_some()), own),
            Some(Switched::Desk | Switched::Watcher) => (pair.of_desk_at_host(), &*peer.name),
            _ => (pair.of_crane_at_host(), &*peer.name),
        };
        effects.extend(found.into_iter().map(|it| (it, name.to_owned())));
    }
    if old.drive.as_ref().map(|it| it.distance) > new.drive.as_ref().map(|it| it.distance) {
        effects.push((Effect::LosesCrane, own.to_owned()));
    }
    Some(effects)
}

/// One peer, before and after.
struct Pair<'a> {
    old: &'a PeerSettings,
    new: Option<&'a PeerSettings>,
}

impl Pair<'_> {
    fn reconnects(&self) -> bool {
        self.new.is_some_and(|it| !matches!(self.old.verdict(it), Verdict::Keep | Verdict::Adjust))
    }

    /// Each stream that ends, with what takes its place, and each that starts.
    fn streams(&self) -> Vec<(&StreamSettings, Effect)> {
        let Some(new) = self.new else { return Vec::new() };
        let has = |peer: &PeerSettings, name: &str| peer.streams.iter().any(|it| it.name == name);
        let gone = self.old.streams.iter().filter(|it| !new.streams.contains(it)).map(|it| {
            (it, if has(new, &it.name) { Effect::Renews } else { Effect::Ends }(it.name.clone()))
        });
        let added = new.streams.iter().filter(|it| !has(self.old, &it.name));
        gone.chain(added.map(|it| (it, Effect::Starts(it.name.clone())))).collect()
    }

    /// For a crane at its host.
    fn changes_commands(&self) -> bool {
        self.streams().iter().any(|it| it.0.direction == Direction::Send && it.0.carries_commands())
    }

    fn of_streams(&self) -> impl Iterator<Item = Effect> {
        self.streams()
            .into_iter()
            .map(|it| it.1)
            .chain(self.reconnects().then_some(Effect::Reconnects))
    }

    fn at_crane(&self) -> Vec<Effect> {
        let drops_route =
            !self.old.drive.is_empty() && self.new.is_some_and(|it| it.drive.is_empty());
        let drops_host = self.new.is_some_and(|new| {
            self.old.peer_keys().any(|old| new.peer_keys().all(|it| it.console != old.console))
        });
        let ends_control = self.reconnects() || drops_route || drops_host;
        self.of_streams().chain(ends_control.then_some(Effect::EndsControl)).collect()
    }

    fn of_crane_at_host(&self) -> Vec<Effect> {
        let is_switched = self.old.switched().is_some();
        let ends_control = self.changes_commands() || self.reconnects();
        let of_desks = match self.new {
            None if is_switched => Some(Effect::EndsAssignments),
            None => Some(Effect::Reconnects),
            Some(_) => (is_switched && ends_control).then_some(Effect::EndsControlThroughHost),
        };
        self.of_streams().chain(of_desks).collect()
    }

    fn of_desk_at_host(&self) -> Vec<Effect> {
        let Some(new) = self.new else { return vec![Effect::LosesCrane] };
        let is_another =
            self.old.verdict(new) == Verdict::Replace || new.token_version > self.old.token_version;
        let has_other_right = new.switched() != self.old.switched();
        let drops_route = self.old.desk_claim(0).is_some() && new.desk_claim(0).is_none();
        let worst = match is_another || has_other_right || drops_route {
            true => Some(Effect::LosesCrane),
            false => self.reconnects().then_some(Effect::LosesCraneThroughHost),
        };
        worst.into_iter().collect()
    }

    fn at_desk(&self, drives_directly: bool) -> Vec<Effect> {
        let loses_port =
            |new: &PeerSettings| self.old.streams.iter().any(|it| it.loses_port(&new.streams));
        let worst = match self.new.is_some_and(loses_port) {
            true => Some(Effect::LosesCrane),
            false if drives_directly => self.reconnects().then_some(Effect::LosesCraneThroughHost),
            false => self.reconnects().then_some(Effect::LosesCrane),
        };
        let of_ports = self.streams().into_iter().filter(|it| it.0.gateway.is_some());
        let renewed = of_ports.map(|it| it.1).filter(|it| matches!(it, Effect::Renews(_)));
        worst.map_or_else(|| renewed.collect(), |it| vec![it])
    }
}

impl fmt::Display for Effect {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        f.write_str(match self {
            Self::Unknown => "its last file cannot be read, so anything may happen",
            Self::Restart => {
                "it refuses a reload. The restart of a crane or a desk ends its control"
            }
            Self::Leaves => "it leaves the fleet",
            Self::EndsAssignments => {
                "a host drops the crane, and any desks that it has there lose it"
            }
            Self::EndsControl => "its driver can lose control",
            Self::EndsControlThroughHost => "a desk that drives it through a host loses control",
            Self::LosesCrane => "the desk can lose its crane",
            Self::LosesCraneThroughHost => {
                "the desk loses its crane, unless it drives that directly"
            }
            Self::Reconnects => "its connection starts anew, and all its streams have a gap",
            Self::Ends(stream) => return write!(f, "`{stream}` ends"),
            Self::Renews(stream) => return write!(f, "`{stream}` has a gap, and a new epoch"),
            Self::Starts(stream) => return write!(f, "`{stream}` starts"),
            Self::Joins => "it joins the fleet",
        })
    }
}
