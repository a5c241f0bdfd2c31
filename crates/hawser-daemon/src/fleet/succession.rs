//! Changes that would move a crane, or cut off its controller, while they are rolled out.
//!
//! The hosts get their new files one at a time, and the inventory does not know who is in control. So two questions are
//! asked of each console. Whom would the crane obey with its new file, if that console had it? Does the crane hear that
//! console in every mix of old and new files? An unsafe change is refused with the edit that makes it safe.

use std::collections::{BTreeMap, BTreeSet};
use std::fmt::Write;

use hawser::config::{ConfigError, ConsoleEntry, EndpointFile, Isolated, PathEntry, PeerEntry};
use hawser::config::{PeerSettings, ReceiveEntry, Secret};
use hawser_proto::{Console, PrivateKey, Rate, Role, Standing};

use super::deployment::{Crane, Deployment, KeyName, Pool, Route, key_name};
use super::machines::Machine;
use super::numbers::Numbers;
use super::revoked::{Owner, count};

/// The files that the hosts have, and those that they will get.
pub struct Succession<'a> {
    pub old: &'a Deployment,
    pub new: &'a Deployment,
}

/// A crane that is in both.
#[derive(Clone, Copy)]
struct Lasting<'a> {
    id: u32,
    old: &'a Crane,
    new: &'a Crane,
}

impl<'a> Succession<'a> {
    /// Returns the warnings.
    pub fn check(&self) -> Result<Vec<ConfigError>, ConfigError> {
        self.check_numbers()?;
        let may_move = self.check_takeovers()?;
        let needs_take = self.check_controllers()?;
        self.check_rotations()?;
        Ok(needs_take.into_iter().chain(may_move).collect())
    }

    fn cranes(&self) -> impl Iterator<Item = Lasting<'a>> {
        let lasting = |(&id, old)| Some(Lasting { id, old, new: self.new.cranes.get(&id)? });
        self.old.cranes.iter().filter_map(lasting)
    }

    /// A theft cannot wait for another deployment, so such a connection may break.
    fn is_newly_revoked(&self, id: u32) -> bool {
        let name = Owner::of(id).name();
        count(&self.old.revocations, &name) < count(&self.new.revocations, &name)
    }

    /// A console's tokens and handshakes have its number, and its key follows from whether that is 0.
    fn check_numbers(&self) -> Result<(), ConfigError> {
        let mut cranes = BTreeMap::<Vec<&str>, Vec<u32>>::new();
        for Lasting { id, old, new } in self.cranes() {
            let moves =
                |it: &ConsoleEntry| new.console(&it.name).is_some_and(|to| to.number != it.number);
            if old.consoles.iter().any(moves) {
                let mut names = Vec::new();
                for console in &old.consoles {
                    let number = usize::from(console.number.unwrap_or_default());
                    names.resize(names.len().max(number + 1), "");
                    names[number] = &console.name;
                }
                cranes.entry(names).or_default().push(id);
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
            let ids = listed(ids).unwrap_or_default();
            _ = write!(message, "\n\n[[exception]]\ncranes = \"{ids}\"\nconsoles = {names:?}");
        }
        Err(ConfigError::new("centre", message))
    }

    /// Between two reloads the controller may be unheard, while a standby is heard.
    fn check_takeovers(&self) -> Result<Option<ConfigError>, ConfigError> {
        let at_risk = self
            .cranes()
            .filter(|it| it.old.may_be_taken_over || it.new.may_be_taken_over)
            .filter(|&it| self.is_newly_revoked(it.id) || !self.hears_every_console(it));
        let (revoked, others) = at_risk.map(|it| it.id).partition(|&it| self.is_newly_revoked(it));
        if let Some(ids) = listed(others) {
            let message = format!(
                "a standby could take cranes {ids} over while a new key or `key_version`, the removal of a console, or a \
                 change of their paths or of all of a pool's relays or secrets is rolled out; undo this change, give \
                 them `takeover = false` in an [[exception]] and deploy that, then make the change and deploy it, and \
                 then remove `takeover = false`. If this output is a copy that none of them runs yet, give --except \"{ids}\""
            );
            return Err(ConfigError::new("takeover_after", message));
        }
        Ok(listed(revoked).map(|ids| {
            let message = format!(
                "a standby could take cranes {ids} over while their revocation is rolled out; if they are still in use, \
                 deploy to the host that controls them before you deploy to its standbys"
            );
            ConfigError::new("revoked_cranes", message)
        }))
    }

    /// A path's place is on the wire, and any path may be cut just then. So paths may only come or go at the end.
    fn hears_every_console(&self, Lasting { id, old, new }: Lasting<'_>) -> bool {
        let file = Machine::Crane(id as u16).file();
        let own = |of: &'a Deployment| of.keys.get(&file)?.ends.get(&id);
        let keys = |it: &ConsoleEntry| {
            Vec::from_iter([it.public_key].into_iter().chain(it.second_public_key).map(key_name))
        };
        let is_heard = |it: &ConsoleEntry| {
            new.console(&it.name).is_some_and(|later| can_shake_hands(&keys(it), &keys(later)))
        };
        let carries = |route: &Route| match route {
            Route::Direct(_) => true,
            Route::Pool(name) => (self.old.pools.get(name).zip(self.new.pools.get(name)))
                .is_some_and(|(old, new)| pool_carries(old, new)),
        };
        own(self.old).zip(own(self.new)).is_some_and(|(old, new)| can_shake_hands(old, new))
            && old.consoles.iter().all(is_heard)
            && old.paths.iter().zip(&new.paths).all(|(old, new)| old == new && carries(old))
    }

    /// Asks the crane's own rule who succeeds each console. Returns a warning for the cranes that may need a take.
    fn check_controllers(&self) -> Result<Option<ConfigError>, ConfigError> {
        let (mut forgotten, mut released) = (Vec::new(), Vec::new());
        for Lasting { id, old, new } in self.cranes().filter(|it| it.old != it.new) {
            let (before, after) = (settings(old)?, settings(new)?);
            for (place, console) in old.consoles.iter().enumerate() {
                let Some(number) = console.number.and_then(Console::new) else { continue };
                let stays = new.console(&console.name).is_some();
                match before.standing_after_edit(&after, number) {
                    Standing::Held(heir) => self.check_heir(id, new, console, heir)?,
                    standing if !standing.forbids() => {}
                    _ if stays && !self.is_newly_revoked(id) => forgotten.push(id),
                    _ if stays || place == 0 => released.push(id),
                    // To remove a standby is to take its cranes from it.
                    _ => {}
                }
            }
        }
        if let Some(ids) = listed(forgotten) {
            let message = format!(
                "cranes {ids} would not know their controller again, since it gets a new key as their first standby \
                 comes or their last goes; deploy these one after the other"
            );
            return Err(ConfigError::new("exception.key_version", message));
        }
        Ok(listed(released).map(|ids| {
            let message = format!(
                "cranes {ids} will count as released if their old host is in control; run `hawser take` at their host \
                 when you have deployed this"
            );
            ConfigError::new("centre", message)
        }))
    }

    /// A console that leaves may pass its cranes to their new host, or go on under another name with its own key.
    fn check_heir(
        &self,
        id: u32,
        new: &Crane,
        console: &ConsoleEntry,
        heir: Console,
    ) -> Result<(), ConfigError> {
        let Some(place) = new.consoles.iter().position(|it| it.number == Some(heir.number()))
        else {
            return Ok(());
        };
        let (name, key) = (&new.consoles[place].name, key_name(console.public_key));
        let is_own_key = || self.new.keys.values().any(|it| it.own.contains(&key));
        let has_left = new.console(&console.name).is_none();
        if *name == console.name || (has_left && (place == 0 || is_own_key())) {
            return Ok(());
        }
        let (key, remedy) = match is_own_key() {
            true => ("keys", "make a new one for it"),
            false => ("exception.consoles", "replace its name here by \"\""),
        };
        let message =
            format!("{name} would get the key of another console of crane {id}; {remedy}");
        Err(ConfigError::new(key, message))
    }

    fn check_rotations(&self) -> Result<(), ConfigError> {
        for (file, held) in &self.old.keys {
            for (id, old) in &held.ends {
                let Some(new) = self.new.keys.get(file).and_then(|it| it.ends.get(id)) else {
                    continue;
                };
                if !old.iter().any(|it| new.contains(it)) || self.is_newly_revoked(*id) {
                    continue;
                }
                if !can_shake_hands(old, new) {
                    let message = format!(
                        "this skips a step in the rotation of the key of {file}, so its next handshake could fail; \
                         deploy the old key with the new one second, then the two swapped, and then only the new one"
                    );
                    return Err(ConfigError::new("keys", message));
                }
                if !PeerSettings::is_rotation([old.clone(), new.clone()]) {
                    let message = format!(
                        "this begins a rotation of the key of {file} during another, which would end its epochs; \
                         finish the first or give it up, and deploy that before this"
                    );
                    return Err(ConfigError::new("keys", message));
                }
            }
        }
        Ok(())
    }
}

/// A crane with these consoles, and stand-ins for all else.
fn settings(crane: &Crane) -> Result<PeerSettings, ConfigError> {
    let only = crane.consoles.first().filter(|_| !crane.has_list);
    let listen = Some(([127, 0, 0, 1], 1).into());
    let peer = PeerEntry {
        key: Some(Secret::Inline(PrivateKey::from_bytes(blake3::hash(b"stand-in").into()))),
        second_public_key: only.and_then(|it| it.second_public_key),
        consoles: if crane.has_list { crane.consoles.clone() } else { Vec::new() },
        receive: vec![ReceiveEntry { name: "commands".into(), ..ReceiveEntry::default() }],
        paths: vec![PathEntry { listen, ..PathEntry::new("direct", Rate(10_000_000)) }],
        ..PeerEntry::new("centre", Role::Responder, 1, only.map(|it| it.public_key))
    };
    let file = EndpointFile { peers: vec![peer], ..EndpointFile::default() };
    Ok(file.resolve(&Isolated { unix_seconds: 0 })?.peers.remove(0))
}

/// Whether the other end accepts the key that this one uses, whichever of them has its new file.
fn can_shake_hands(old: &[KeyName], new: &[KeyName]) -> bool {
    [(old, new), (new, old)].iter().all(|(a, b)| a.first().is_some_and(|it| b.contains(it)))
}

/// Whether old and new ends find a relay in common that takes the tokens of both.
fn pool_carries(old: &Pool, new: &Pool) -> bool {
    old.secrets.contains(&new.issuer)
        && new.secrets.contains(&old.issuer)
        && old.relays.iter().any(|(name, address)| new.relays.get(name) == Some(address))
}

/// As an inventory lists cranes, unless there is none.
fn listed(ids: Vec<u32>) -> Option<String> {
    let numbers = BTreeSet::from_iter(ids.into_iter().map(|it| it as u16));
    (!numbers.is_empty()).then(|| Numbers::from_iter(numbers).to_string())
}
