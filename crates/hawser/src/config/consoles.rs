//! The consoles that may control one crane: from a peer's `consoles` list to the protocol's keys.

use std::sync::Arc;

use hawser_proto::{Console, Handover, PeerKey, PublicKey, Role, Route, TimeDelta};
use parking_lot::Mutex;

use super::error::{ConfigError, Table};
use super::file::{ConsoleEntry, PeerEntry};
use super::settings::PeerSettings;
use super::text::Text;

/// A controller that restarts is back within this time, and must not lose its crane.
const SHORTEST_TAKEOVER: TimeDelta = TimeDelta::from_millis(500);

/// The names of a connection's consoles. It is empty if the connection lists none.
#[derive(Clone, Debug, Default)]
pub struct ConsoleNames(
    pub(crate) Vec<(Console, String)>,
    pub(crate) Arc<Mutex<Vec<(Console, String)>>>,
    /// Those whose number is only their place in the list.
    pub(crate) Vec<Console>,
);

impl ConsoleNames {
    /// The listed name, or else one that is made from the number.
    pub fn of(&self, console: Console) -> String {
        name_in(&self.0, console).unwrap_or_else(|| format!("console-{}", console.number()))
    }

    /// The same by the list that the running connection has now, which a reload may have changed.
    #[doc(hidden)]
    pub fn latest_of(&self, console: Console) -> String {
        name_in(&self.1.lock(), console).unwrap_or_else(|| self.of(console))
    }

    /// Becomes the latest list for `earlier` and its clones.
    pub(crate) fn succeed(&mut self, earlier: &Self) {
        self.1 = earlier.1.clone();
        self.1.lock().clone_from(&self.0);
    }
}

impl PartialEq for ConsoleNames {
    fn eq(&self, other: &Self) -> bool {
        self.0 == other.0
    }
}

impl Eq for ConsoleNames {}

fn name_in(names: &[(Console, String)], console: Console) -> Option<String> {
    names.iter().find(|(number, _)| *number == console).map(|(_, name)| name.clone())
}

/// What a peer's entry says about who is at the other end.
pub(super) struct Consoles {
    pub peers: Vec<PeerKey>,
    pub second_keys: Vec<PeerKey>,
    pub handover: Option<Handover>,
    pub names: ConsoleNames,
}

impl Consoles {
    /// `own` is this end's public key.
    pub fn of(table: &Table, entry: &PeerEntry, own: PublicKey) -> Result<Self, ConfigError> {
        let (listed, names) = check_list(table, &entry.consoles)?;
        let misplaced = |key, is_given: bool, role, remedy| match is_given {
            true if listed.is_empty() => {
                Err(table.error(key, "this needs a list of `consoles`; add one"))
            }
            true if entry.role != role => Err(table.error(key, remedy)),
            _ => Ok(()),
        };
        misplaced("standby", entry.standby.is_some(), Role::Initiator, "set this at the console")?;
        let PeerEntry { take_waiting, takeover_after, capacity, .. } = *entry;
        misplaced("capacity", capacity.is_some(), Role::Initiator, "set this at the console")?;
        misplaced("take_waiting", take_waiting, Role::Initiator, "set this at the console")?;
        misplaced(
            "takeover_after",
            takeover_after.is_some(),
            Role::Responder,
            "the crane decides this; set it there",
        )?;

        let own_entry = listed.iter().find(|it| it.key == own);
        let peers = match (entry.public_key, entry.role, own_entry) {
            (Some(key), ..) if key == own => {
                let message = "this is this end's own public key; give the other end's";
                return Err(table.error("public_key", message));
            }
            (Some(key), ..) if listed.is_empty() => vec![key.into()],
            (Some(key), Role::Initiator, Some(&PeerKey { console, .. })) => {
                vec![PeerKey { console, key }]
            }
            (None, Role::Responder, None) if !listed.is_empty() => listed.clone(),
            (None, Role::Initiator, None) | (_, Role::Responder, Some(_)) if !listed.is_empty() => {
                let message =
                    "the crane is the responder, and each console is an initiator; change this";
                return Err(table.error("role", message));
            }
            (Some(_), Role::Initiator, None) => {
                let message = format!("none has this end's public key, {own}; add this console");
                return Err(table.error("consoles", message));
            }
            (Some(_), Role::Responder, _) => {
                return Err(
                    table.error("public_key", "`consoles` has the other ends' keys; remove this")
                );
            }
            (None, ..) => return Err(table.error("public_key", "missing; give the other end's")),
        };
        let standby = entry.standby.unwrap_or(own_entry.is_some_and(|it| *it != listed[0]));
        let handover = (!listed.is_empty()).then_some(Handover {
            standby,
            take_waiting,
            takeover_after,
            capacity,
        });
        let second_keys = match (entry.public_key, entry.second_public_key) {
            (None, Some(_)) => {
                let message = "`consoles` has the other ends' keys; move this there";
                return Err(table.error("second_public_key", message));
            }
            (None, None) => entry.consoles.iter().map(|it| it.second_public_key).collect(),
            (Some(_), second) => vec![second],
        };
        let second = |(first, key): (&PeerKey, Option<_>)| Some(PeerKey { key: key?, ..*first });
        let second_keys = peers.iter().zip(second_keys).filter_map(second).collect();
        Ok(Self { peers, second_keys, handover, names })
    }
}

fn check_list(
    table: &Table,
    entries: &[ConsoleEntry],
) -> Result<(Vec<PeerKey>, ConsoleNames), ConfigError> {
    let (mut keys, mut names) = (Vec::new(), ConsoleNames::default());
    for (index, ConsoleEntry { name, public_key, number, .. }) in entries.iter().enumerate() {
        let table = table.entry("consoles", name);
        table.check_name(name)?;
        if names.0.iter().any(|(_, earlier)| earlier == name) {
            return Err(table.error("name", "two consoles have this name; rename one"));
        }
        let Some(console) = number.or(index.try_into().ok()).and_then(Console::new) else {
            let message = format!(
                "out of range; a crane has at most {} consoles, numbered from 0",
                Console::COUNT
            );
            return Err(table.error("number", message));
        };
        keys.push(PeerKey { console, key: *public_key });
        names.0.push((console, name.clone()));
        names.2.extend(number.is_none().then_some(console));
    }
    check_keys(table, &keys)?;
    Ok((keys, names))
}

fn check_keys(table: &Table, keys: &[PeerKey]) -> Result<(), ConfigError> {
    let repeats = |(index, one): (usize, &PeerKey)| {
        keys[..index].iter().any(|other| other.console == one.console || other.key == one.key)
    };
    if keys.iter().enumerate().any(repeats) {
        return Err(table.error("consoles", "two have the same number or key; give each its own"));
    }
    Ok(())
}

impl PeerSettings {
    /// Every key by which it knows the other end.
    pub fn peer_keys(&self) -> impl Iterator<Item = PeerKey> + Clone {
        self.config.peers.iter().chain(&self.second_keys.peers).copied()
    }

    /// Checks the number of each console that has kept a key from the `running` list.
    pub(crate) fn check_numbers_after(&self, running: &Self) -> Result<(), ConfigError> {
        let is_same_list = running.config.id == self.config.id;
        running.peer_keys().filter(|_| is_same_list).try_for_each(|it| match self.config.role {
            // With another key it is another console.
            Role::Initiator if running.config.key != self.config.key => Ok(()),
            _ => self.check_number(it),
        })
    }

    /// Refuses a new number for this key, unless the file asks for it and no standby can take over. The handshake has
    /// the number, so a console is cut off while its file and the crane's differ in that.
    pub(crate) fn check_number(&self, old: PeerKey) -> Result<(), ConfigError> {
        let moved = self.peer_keys().find(|it| it.key == old.key && it.console != old.console);
        let Some((PeerKey { console, .. }, handover)) = moved.zip(self.config.handover) else {
            return Ok(());
        };
        let (from, to) = (old.console.number(), console.number());
        let other_remedy = match (handover.takeover_after, self.consoles.2.contains(&console)) {
            (Some(_), _) => "remove `takeover_after` until all files have the new one".to_owned(),
            (None, true) => format!("`number = {to}` if you mean it"),
            (None, false) => return Ok(()),
        };
        Err(ConfigError::new(
            format!("peer[{}].consoles[{}].number", self.name, self.consoles.of(console)),
            format!(
                "it would change from {from} to {to}, which cuts this console off; write `number = {from}`, or {other_remedy}"
            ),
        ))
    }

    pub(super) fn check_consoles(&self, table: &Table) -> Result<(), ConfigError> {
        let (config, count) = (&self.config, self.config.peers.len());
        if count == 0 || (count > 1 && config.role == Role::Initiator) {
            return Err(table.error("public_key", format!("there are {count}; give one")));
        }
        check_keys(table, &config.peers)?;
        for &PeerKey { console, key } in &self.second_keys.peers {
            let of_console = self.peer_keys().filter(|it| it.console == console).count();
            if of_console != 2 || self.peer_keys().filter(|it| it.key == key).count() > 1 {
                let message = "give each end at most one, which differs from every other key";
                return Err(table.error("second_public_key", message));
            }
        }
        if config.handover.and_then(|it| it.takeover_after).is_some_and(|it| it < SHORTEST_TAKEOVER)
        {
            let problem = "a console would lose the crane whenever it restarts";
            return Err(table.error(
                "takeover_after",
                format!("{problem}; give at least {}", SHORTEST_TAKEOVER.to_text()),
            ));
        }
        let own =
            if config.role == Role::Initiator { config.peers[0].console } else { Console::FIRST };
        for (path, socket) in config.paths.iter().zip(&self.sockets) {
            let table = table.entry("path", &socket.name);
            match &path.route {
                Route::Connect(_) if count > 1 => {
                    let message = "this could reach only one console; use `listen` or relays";
                    return Err(table.error("connect", message));
                }
                Route::Relays { token, .. } if token.claims().console != own => {
                    let (theirs, own) = (token.claims().console.number(), own.number());
                    let remedy = format!("get one with `hawser token --console {own}`");
                    return Err(table.error(
                        "token",
                        format!("this is for console {theirs}, not {own}; {remedy}"),
                    ));
                }
                _ => {}
            }
        }
        Ok(())
    }
}
