//! Changes that would move a crane, or cut off its controller, while they are rolled out.
//!
//! The hosts get their new files one at a time, and the inventory does not know who is in control. So each run is
//! compared with the files of the last, and such a change is refused with the edit that makes it safe.

use std::collections::{BTreeMap, BTreeSet};
use std::fmt::Write;
use std::net::SocketAddr;
use std::path::{Path, PathBuf};

use hawser::config::{ConfigError, EndpointFile, Secret};
use hawser_proto::{PrivateKey, PublicKey};

use super::retired::KeyNames;
use crate::secrets;

/// Of each file in which they have changed.
type Peers = BTreeMap<PathBuf, Vec<End>>;
/// A crane's consoles by their numbers. A number that none has is an empty name.
type ConsoleNames = Vec<String>;

/// What matters here of one endpoint's file.
#[derive(PartialEq)]
pub struct Ends(Vec<End>);

#[derive(PartialEq)]
struct End {
    id: u32,
    /// Its own, each by the name that its file has or would have.
    keys: Vec<PathBuf>,
    /// Those of them that follow from the fleet's key.
    derived: Vec<PathBuf>,
    public_key: Option<PublicKey>,
    consoles: Vec<Listed>,
    may_be_taken_over: bool,
    /// Each path's pool of relays, or where it listens.
    paths: Vec<(Option<String>, Option<SocketAddr>)>,
}

#[derive(PartialEq)]
struct Listed {
    name: String,
    number: Option<u8>,
    keys: Vec<PublicKey>,
}

impl Ends {
    pub fn of(file: &EndpointFile) -> Self {
        let key = |key: &Secret<PrivateKey>| match key {
            Secret::Inline(key) => Some(secrets::key_file(key.public())),
            Secret::File(name) => Some(name.clone()),
            _ => None,
        };
        let is_derived = |key: &&Secret<_>| matches!(key, Secret::Inline(_));
        let ends = file.peers.iter().map(|peer| End {
            id: peer.id,
            keys: peer.key.iter().chain(&peer.second_key).filter_map(key).collect(),
            derived: peer
                .key
                .iter()
                .chain(&peer.second_key)
                .filter(is_derived)
                .filter_map(key)
                .collect(),
            public_key: peer.public_key,
            consoles: Vec::from_iter(peer.consoles.iter().map(|it| Listed {
                name: it.name.clone(),
                number: it.number,
                keys: [it.public_key].into_iter().chain(it.second_public_key).collect(),
            })),
            may_be_taken_over: peer.takeover_after.is_some(),
            paths: peer.paths.iter().map(|it| (it.pool.clone(), it.listen)).collect(),
        });
        Self(ends.collect())
    }

    /// The machine's keys, each by the name that its file has or would have.
    pub fn into_keys(self) -> impl Iterator<Item = PathBuf> {
        self.0.into_iter().flat_map(|it| it.keys)
    }
}

impl End {
    /// A path's place is on the wire, so a path that moves is out until both ends have their files. Any of the
    /// others may be cut just then.
    fn keeps_its_paths_in(&self, new: &Self) -> bool {
        let mut kept =
            self.paths.iter().enumerate().filter(|it| new.paths.contains(it.1)).peekable();
        kept.peek().is_some() && kept.all(|(place, path)| new.paths.get(place) == Some(path))
    }
}

/// The ends that differ between the last run and this one.
#[derive(Default)]
pub struct Succession([Peers; 2]);

impl Succession {
    /// A file has none in a run that did not make it. Nor has one of an earlier version that cannot be read.
    pub fn add(&mut self, name: &Path, old_and_new: [Option<Ends>; 2]) {
        for (all, ends) in self.0.iter_mut().zip(old_and_new) {
            all.extend(ends.map(|it| (name.to_owned(), it.0)));
        }
    }

    /// Whether this run makes that file with other ends than the last.
    pub(super) fn makes(&self, file: &Path) -> bool {
        self.0[1].contains_key(file)
    }

    /// Every key of those files, after its file.
    pub(super) fn new_keys(&self) -> impl Iterator<Item = (&PathBuf, &PathBuf)> {
        let [_, new] = &self.0;
        new.iter()
            .flat_map(|(file, ends)| ends.iter().flat_map(|it| &it.keys).map(move |it| (file, it)))
    }

    /// For each file that is changed or removed, the keys that its machine had made itself.
    pub(super) fn old_own_keys(&self) -> impl Iterator<Item = (PathBuf, KeyNames)> {
        self.0[0].iter().map(|(file, ends)| {
            let own =
                ends.iter().flat_map(|end| end.keys.iter().filter(|it| !end.derived.contains(it)));
            (file.clone(), own.cloned().collect())
        })
    }

    /// The derived keys of each end that has only its machine's own now.
    pub(super) fn derived_keys_given_up(&self) -> impl Iterator<Item = &PathBuf> {
        let [old, new] = &self.0;
        lasting(old, new)
            .filter(|(.., new)| new.derived.is_empty())
            .flat_map(|(_, old, _)| &old.derived)
    }

    /// Returns the warnings. A theft cannot wait for another deployment, so the `revoked` connections may break.
    pub fn check(&self, revoked: &BTreeSet<u32>) -> Result<Vec<ConfigError>, ConfigError> {
        let [old, new] = &self.0;
        check_numbers(old, new)?;
        check_first_key(old, new)?;
        let warnings = check_cranes(old, new, revoked)?;
        check_own_keys(old, new, revoked).map(|()| warnings)
    }
}

/// Each end that stays in its file: that file, and the end as it was and as it will be.
fn lasting<'a>(
    old: &'a Peers,
    new: &'a Peers,
) -> impl Iterator<Item = (&'a PathBuf, &'a End, &'a End)> {
    old.iter().flat_map(|(file, ends)| {
        let later = BTreeMap::from_iter(new.get(file).into_iter().flatten().map(|it| (it.id, it)));
        ends.iter().filter_map(move |it| Some((file, it, *later.get(&it.id)?)))
    })
}

/// While a step of a rotation is deployed, each end must accept the key that the other uses, both before and after it.
fn check_own_keys(old: &Peers, new: &Peers, revoked: &BTreeSet<u32>) -> Result<(), ConfigError> {
    for (file, old, new) in lasting(old, new) {
        let name = file.display();
        if revoked.contains(&old.id) || !keeps_one(&old.keys, &new.keys) {
            continue;
        }
        if !(old.keys.contains(&new.keys[0]) && new.keys.contains(&old.keys[0])) {
            let message = format!(
                "this skips a step in the rotation of the key of {name}, so its next handshake could fail; deploy \
                     the old key with the new one second, then the two swapped, and then only the new one"
            );
            return Err(ConfigError::new("keys", message));
        }
    }
    Ok(())
}

fn keeps_one<T: PartialEq>(old: &[T], new: &[T]) -> bool {
    old.iter().any(|it| new.contains(it))
}

/// A console's tokens and handshakes have its number, and its key follows from whether that is 0.
fn check_numbers(old: &Peers, new: &Peers) -> Result<(), ConfigError> {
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
fn names(peer: &End, own: &str) -> ConsoleNames {
    let mut names = vec![if peer.consoles.is_empty() { own.to_owned() } else { String::new() }];
    for (place, console) in peer.consoles.iter().enumerate() {
        let number = console.number.map_or(place, usize::from);
        names.resize(names.len().max(number + 1), String::new());
        names[number].clone_from(&console.name);
    }
    names
}

/// The key of number 0 may pass only to the crane's own host. An old exception could give it to a standby.
fn check_first_key(old: &Peers, new: &Peers) -> Result<(), ConfigError> {
    let known = BTreeSet::from_iter(old.values().flatten().map(|it| it.id));
    for (file, peers) in new {
        let Some(own) = console_name(file) else { continue };
        let is_first = |peer: &&End| names(peer, &own)[0] == own;
        let had = old.get(file).into_iter().flatten().filter(is_first).map(|it| it.id);
        let had = BTreeSet::from_iter(had);
        let is_standby = |peer: &End| peer.consoles.first().is_some_and(|it| it.name != own);
        let is_new = |peer: &End| known.contains(&peer.id) && !had.contains(&peer.id);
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
fn check_cranes(
    old: &Peers,
    new: &Peers,
    revoked: &BTreeSet<u32>,
) -> Result<Vec<ConfigError>, ConfigError> {
    let files = old.iter().filter(|(file, _)| file.starts_with("cranes"));
    let cranes = files.filter_map(|(file, peers)| peers.first().zip(new.get(file)?.first()));
    let those = |is_so: &dyn Fn(&End, &End) -> bool| {
        let ids = cranes.clone().filter(|(old, new)| is_so(old, new)).map(|it| it.0.id.to_string());
        Some(Vec::from_iter(ids).join(", ")).filter(|it| !it.is_empty())
    };
    let has_left = |it: &Listed, new: &End| new.consoles.iter().all(|new| new.name != it.name);

    // Between two reloads the controller may be unheard, while a standby is heard.
    if let Some(ids) = those(&|old, new| {
        let has_new_key = |old: &Listed| {
            new.consoles.iter().any(|it| it.name == old.name && !keeps_one(&old.keys, &it.keys))
        };
        let is_replaced = old.consoles.iter().any(has_new_key)
            || old.consoles.first().is_some_and(|it| has_left(it, new))
            || (old.consoles.iter().any(|it| has_left(it, new))
                && new.consoles.iter().any(|it| has_left(it, old)));
        (old.may_be_taken_over || new.may_be_taken_over)
            && !revoked.contains(&old.id)
            && (!keeps_one(&old.keys, &new.keys) || is_replaced || !old.keeps_its_paths_in(new))
    }) {
        let message = format!(
            "a standby could take cranes {ids} over while a new key or `key_version`, the replacement of a console, or a \
             change in the order of their paths is rolled out; undo this change, give them `takeover = false` \
             in an [[exception]] and deploy that, then make the change and deploy it, and then remove `takeover = false`"
        );
        return Err(ConfigError::new("takeover_after", message));
    }
    // With no list a console has no name, so the crane would know its controller by nothing.
    if let Some(ids) = those(&|old, new| {
        !keeps_one(&old.keys, &new.keys) && old.consoles.is_empty() != new.consoles.is_empty()
    }) {
        let message = format!(
            "cranes {ids} get new keys as their first standby comes or their last goes; deploy these one after the other"
        );
        return Err(ConfigError::new("exception.key_version", message));
    }
    let loses_its_host = those(&|old, new| {
        let mut keys = new.consoles.iter().flat_map(|it| &it.keys).chain(&new.public_key);
        old.consoles
            .first()
            .is_some_and(|host| has_left(host, new) && keys.all(|it| !host.keys.contains(it)))
    });
    let may_move = those(&|old, new| new.may_be_taken_over && revoked.contains(&old.id)).map(|ids| {
        let message = format!(
            "a standby could take cranes {ids} over while their revocation is rolled out; if they are still in use, \
             deploy to the host that controls them before you deploy to its standbys"
        );
        ConfigError::new("revoked_cranes", message)
    });
    let needs_take = loses_its_host.map(|ids| {
        let message = format!(
            "cranes {ids} will count as released if their old host is in control; run `hawser take` at the new one"
        );
        ConfigError::new("centre", message)
    });
    Ok(needs_take.into_iter().chain(may_move).collect())
}
