//! Changes that would move a crane, or cut off its controller, while they are rolled out.
//!
//! The hosts get their new files one at a time, and the inventory does not know who is in control. So each run is
//! compared with the files of the last, and such a change is refused with the edit that makes it safe.

use std::collections::{BTreeMap, BTreeSet};
use std::fmt::Write;
use std::path::{Path, PathBuf};

use hawser::config::{self, ConfigError, ConsoleEntry, EndpointFile, PeerEntry, Secret};
use hawser_proto::PublicKey;

type Files = BTreeMap<PathBuf, String>;
/// Of each endpoint's file that has changed.
type Peers<'a> = BTreeMap<&'a Path, Vec<PeerEntry>>;
/// A crane's consoles by their numbers. A number that none has is an empty name.
type ConsoleNames = Vec<String>;

/// `old` has the files of the last run, and `new` those of this one. Returns a warning if some cranes will need a `take`.
pub fn check_succession(old: &Files, new: &Files) -> Result<Option<ConfigError>, ConfigError> {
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
    check_first_key(&old, &new)?;
    check_cranes(&old, &new)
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

/// The key of number 0 may pass only to the crane's own host. An old exception could give it to a standby.
fn check_first_key(old: &Peers<'_>, new: &Peers<'_>) -> Result<(), ConfigError> {
    let known = BTreeSet::from_iter(old.values().flatten().map(|it| it.id));
    for (file, peers) in new {
        let Some(own) = console_name(file) else { continue };
        let is_first = |peer: &&PeerEntry| names(peer, &own)[0] == own;
        let had = old.get(file).into_iter().flatten().filter(is_first).map(|it| it.id);
        let had = BTreeSet::from_iter(had);
        let is_standby = |peer: &PeerEntry| peer.consoles.first().is_some_and(|it| it.name != own);
        let is_new = |peer: &PeerEntry| known.contains(&peer.id) && !had.contains(&peer.id);
        if let Some(peer) = peers.iter().filter(is_first).find(|it| is_standby(it) && is_new(it)) {
            let message = format!(
                "the standby {own} would get the key of another console of crane {}; replace its name here by \"\"",
                peer.id
            );
            return Err(ConfigError::new("exception.consoles", message));
        }
    }
    Ok(())
}

/// Compares each crane's own file with its last.
fn check_cranes(old: &Peers<'_>, new: &Peers<'_>) -> Result<Option<ConfigError>, ConfigError> {
    let files = old.iter().filter(|(file, _)| file.starts_with("cranes"));
    let cranes = files.filter_map(|(file, peers)| peers.first().zip(new.get(file)?.first()));
    let those = |is_so: &dyn Fn(&PeerEntry, &PeerEntry) -> bool| {
        let ids = cranes.clone().filter(|(old, new)| is_so(old, new)).map(|it| it.0.id.to_string());
        Some(Vec::from_iter(ids).join(", ")).filter(|it| !it.is_empty())
    };
    let has_left =
        |it: &ConsoleEntry, new: &PeerEntry| new.consoles.iter().all(|new| new.name != it.name);

    // Between two reloads the controller may be unheard, while a standby is heard.
    if let Some(ids) = those(&|old, new| {
        let is_replaced = old.consoles.first().is_some_and(|it| has_left(it, new))
            || (old.consoles.iter().any(|it| has_left(it, new))
                && new.consoles.iter().any(|it| has_left(it, old)));
        old.takeover_after.is_some() && (key(old) != key(new) || is_replaced)
    }) {
        let message = format!(
            "a standby could take cranes {ids} over while a new `key_version`, or the replacement of a console, is rolled \
             out; undo this change, give them `takeover = false` in an [[exception]] and deploy that, then make the \
             change and deploy it, and then remove `takeover = false`"
        );
        return Err(ConfigError::new("takeover_after", message));
    }
    // With no list a console has no name, so the crane would know its controller by nothing.
    if let Some(ids) = those(&|old, new| {
        key(old) != key(new) && old.consoles.is_empty() != new.consoles.is_empty()
    }) {
        let message = format!(
            "cranes {ids} get new keys as their first standby comes or their last goes; deploy these one after the other"
        );
        return Err(ConfigError::new("exception.key_version", message));
    }
    let loses_its_host = those(&|old, new| {
        let mut keys = new.consoles.iter().map(|it| it.public_key).chain(new.public_key);
        old.consoles
            .first()
            .is_some_and(|host| has_left(host, new) && keys.all(|it| it != host.public_key))
    });
    Ok(loses_its_host.map(|ids| {
        let message = format!(
            "cranes {ids} will count as released if their old host is in control; run `hawser take` at the new one"
        );
        ConfigError::new("centre", message)
    }))
}

fn key(peer: &PeerEntry) -> Option<PublicKey> {
    match &peer.key {
        Some(Secret::Inline(key)) => Some(key.public()),
        _ => None,
    }
}
