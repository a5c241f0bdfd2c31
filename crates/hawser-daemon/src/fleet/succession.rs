//! Changes that would move a crane, or cut off its controller, while they are rolled out.
//!
//! The hosts get their new files one at a time, and the inventory does not know who is in control. So each run is
//! compared with the files of the last, and such a change is refused with the edit that makes it safe.

use std::collections::{BTreeMap, BTreeSet};
use std::fmt::Write;
use std::path::{Path, PathBuf};

use hawser::config::{self, ConfigError, EndpointFile, PeerEntry, Secret};

type Files = BTreeMap<PathBuf, String>;
/// Of each endpoint's file that has changed.
type Peers<'a> = BTreeMap<&'a Path, Vec<PeerEntry>>;
/// A crane's consoles by their numbers. A number that none has is an empty name.
type ConsoleNames = Vec<String>;

/// `old` has the files of the last run, and `new` those of this one.
pub fn check_succession(old: &Files, new: &Files) -> Result<(), ConfigError> {
    let differs = |name: &PathBuf| old.get(name) != new.get(name);
    let [old, new] = [old, new].map(|files| {
        let changed = files.iter().filter(|(name, _)| differs(name) && !name.starts_with("relays"));
        // An earlier version's file may not be readable. Then all is deployed anew.
        let parsed = changed.filter_map(|(name, text)| {
            Some((name.as_path(), config::from_toml::<EndpointFile>(text).ok()?.peers))
        });
        BTreeMap::from_iter(parsed)
    });
    check_numbers(&old, &new)?;
    check_keys(&old, &new)
}

/// A console's tokens and handshakes have its number, and its key follows from whether that is 0.
fn check_numbers(old: &Peers<'_>, new: &Peers<'_>) -> Result<(), ConfigError> {
    let mut cranes = BTreeMap::<ConsoleNames, BTreeSet<u32>>::new();
    for (file, peers) in old {
        let (Some(own), Some(new_peers)) = (console_name(file), new.get(file)) else { continue };
        let later = BTreeMap::from_iter(new_peers.iter().map(|it| (it.id, names(it, &own))));
        let number = |names: &ConsoleNames| names.iter().position(|it| *it == own);
        for peer in peers {
            let before = names(peer, &own);
            if later.get(&peer.id).is_some_and(|after| number(after) != number(&before)) {
                cranes.entry(before).or_default().insert(peer.id);
            }
        }
    }
    if cranes.is_empty() {
        return Ok(());
    }
    let mut message =
        "this change gives a console another number, which could cut it off or give its \
        crane to another console; keep the numbers by adding this to the end of the inventory:"
            .to_owned();
    for (names, ids) in cranes {
        let ids = Vec::from_iter(ids.iter().map(u32::to_string)).join(", ");
        _ = write!(message, "\n\n[[exception]]\ncranes = \"{ids}\"\nconsoles = {names:?}");
    }
    Err(ConfigError::new("centre", message))
}

/// What `centres/CENTRE/HOST.toml` is called in a list of consoles.
fn console_name(file: &Path) -> Option<String> {
    let centre = file.strip_prefix("centres").ok()?.parent()?;
    Some(format!("{}.{}", centre.display(), file.file_stem()?.display()))
}

/// The consoles that the peer of console `own` has. With no list, that is the only one.
fn names(peer: &PeerEntry, own: &str) -> ConsoleNames {
    let mut names = vec![if peer.consoles.is_empty() { own.to_owned() } else { String::new() }];
    for (place, console) in peer.consoles.iter().enumerate() {
        let number = console.number.map_or(place, usize::from);
        names.resize(names.len().max(number + 1), String::new());
        names[number].clone_from(&console.name);
    }
    names
}

/// Between two reloads the crane has one console's keys and not another's, so it could hear only a standby.
fn check_keys(old: &Peers<'_>, new: &Peers<'_>) -> Result<(), ConfigError> {
    let key = |peer: &PeerEntry| match &peer.key {
        Some(Secret::Inline(key)) => Some(key.public()),
        _ => None,
    };
    let pairs = old.iter().filter_map(|(file, peers)| peers.first().zip(new.get(file)?.first()));
    let at_risk = pairs.filter(|(old, new)| old.takeover_after.is_some() && key(old) != key(new));
    let ids = Vec::from_iter(at_risk.map(|(old, _)| old.id.to_string())).join(", ");
    if ids.is_empty() {
        return Ok(());
    }
    let message = format!(
        "a standby could take cranes {ids} over while their new keys are rolled out; first give \
         them `takeover = false` in an [[exception]] and deploy that, then raise this and deploy, \
         and then remove `takeover = false`"
    );
    Err(ConfigError::new("exception.key_version", message))
}
