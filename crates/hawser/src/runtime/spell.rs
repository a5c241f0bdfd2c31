//! Spells of control. A take, a release, a new generation and a new desk each end one.
//!
//! Each message belongs to the spell in which it arrived, and is handed over only while that lasts. This file alone
//! decides when a spell ends. Every adapter hears of that before any stream does, and before the peer can.

use std::cell::Cell;

use hawser_proto::{Alarm, Connection, ConnectionEvent, Console, Role};

/// A time in which control of one peer does not change.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct Spell {
    /// It counts the spells of this connection, whose first is number zero.
    pub number: u64,
    /// What has ended the one before.
    pub cause: SpellCause,
    /// This connection has only now learnt what `cause` names. An earlier one may have known the same.
    pub is_first_word: bool,
    /// This end's role.
    pub role: Role,
    /// Who is in control.
    pub holder: Holder,
    /// At a responder: the generation of the controller's process.
    pub generation: Option<u32>,
    /// The [origin](hawser_proto::Epoch::origin) of the latest epoch that has come through a switchboard.
    pub desk: Option<u16>,
}

/// Who is in control of a connection's responder.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Holder {
    /// Nobody has been named yet. With no list of consoles, the only one is in control.
    Unnamed,
    /// The responder waits for a take. At a console that holds from its command to release, confirmed or not.
    Nobody,
    /// This console.
    Console(Console),
    /// Another process with this end's key.
    Rival,
}

/// Which part of a [`Spell`] has changed.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum SpellCause {
    /// Its holder.
    Holder,
    /// Another host runs the same console.
    Generation,
    /// The far end behind a switchboard. Streams that pass no switchboard keep their messages.
    Desk,
}

/// The changes that make losses of an epoch's unread messages.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq)]
pub struct Bond {
    /// Those of the holder and of its generation. What a console receives is no command, and outlasts them.
    pub to_console: bool,
    /// Those of the far end behind a switchboard.
    pub to_desk: bool,
}

/// Follows the spells of one connection. Each method returns the spell that begins, if one does.
pub(super) struct Spells {
    present: Cell<Spell>,
    /// The holder that the connection has last named. A stream that starts is told of it again.
    named: Cell<Holder>,
    /// A stream has delivered for an earlier desk in this spell, since its own new epoch had not come yet.
    has_stragglers: Cell<bool>,
    /// The generation that the responder's saved record had.
    saved_generation: Cell<u32>,
    /// A crane's direct drive lasts for one spell, which its connection to the hosts begins and ends.
    pub is_of_drive: bool,
}

impl Spells {
    pub fn new(role: Role) -> Self {
        let first = Spell {
            number: 0,
            cause: SpellCause::Holder,
            is_first_word: true,
            role,
            holder: Holder::Unnamed,
            generation: None,
            desk: None,
        };
        let (has_stragglers, saved_generation) = Default::default();
        let (present, named) = (first.into(), first.holder.into());
        Self { present, named, has_stragglers, saved_generation, is_of_drive: false }
    }

    /// Call it before the connection's first session.
    pub fn restore(&self, connection: &Connection) {
        self.saved_generation.set(connection.controllers_generation().unwrap_or(0));
    }

    /// This console has been commanded to release its peer.
    pub fn note_release(&self) -> Option<Spell> {
        self.set_holder(Holder::Nobody, false)
    }

    pub fn follow_holder(&self, event: ConnectionEvent, is_releasing: bool) -> Option<Spell> {
        match event {
            ConnectionEvent::Controller(console) => {
                let holder = console.map_or(Holder::Nobody, Holder::Console);
                let before = Some(self.named.replace(holder)).filter(|&it| it != holder)?;
                self.set_holder(holder, before == Holder::Unnamed)
            }
            ConnectionEvent::Alarm(Alarm::PeerTaken) => self.set_holder(Holder::Rival, false),
            // It has control again, and the responder may never have named another.
            ConnectionEvent::NewEpoch(_) if !is_releasing => {
                self.set_holder(self.named.get(), false)
            }
            _ => None,
        }
    }

    /// Call it when a session has ended, and before each epoch.
    pub fn follow_generation(&self, connection: &Connection) -> Option<Spell> {
        let (old, new) = (self.present.get(), connection.controllers_generation()?);
        let spell = Spell { generation: Some(new), ..old };
        self.present.set(spell);
        (old.generation.unwrap_or(self.saved_generation.get()) != new)
            .then(|| self.begin(spell, SpellCause::Generation, old.generation.is_none()))
    }

    /// A receive stream has begun an epoch with this origin.
    pub fn follow_desk(&self, origin: u16) -> Option<Spell> {
        let (old, desk) = (self.present.get(), Some(origin));
        (self.has_stragglers.take() || old.desk != desk)
            .then(|| self.begin(Spell { desk, ..old }, SpellCause::Desk, old.desk.is_none()))
    }

    /// That of an epoch with this origin.
    pub fn bond(&self, origin: Option<u16>) -> Bond {
        let to_console = self.present.get().role == Role::Responder && !self.is_of_drive;
        Bond { to_console, to_desk: origin.is_some() }
    }

    /// A message has come in an epoch with this origin.
    pub fn note_message(&self, origin: u16) {
        self.has_stragglers.update(|it| it || self.present.get().desk != Some(origin));
    }

    fn set_holder(&self, holder: Holder, is_first_word: bool) -> Option<Spell> {
        let old = Some(self.present.get()).filter(|it| it.holder != holder)?;
        let is_first_word = is_first_word && old.holder == Holder::Unnamed;
        Some(self.begin(Spell { holder, ..old }, SpellCause::Holder, is_first_word))
    }

    fn begin(&self, spell: Spell, cause: SpellCause, is_first_word: bool) -> Spell {
        self.present.set(Spell { number: spell.number + 1, cause, is_first_word, ..spell });
        self.present.get()
    }
}

#[cfg(test)]
mod tests {
    use hawser_proto::Epoch;

    use super::*;

    const NORTH: Console = Console::new(0).unwrap();
    const NAMED: ConnectionEvent = ConnectionEvent::Controller(Some(NORTH));
    const EPOCH: ConnectionEvent = ConnectionEvent::NewEpoch(Epoch(1));

    fn next_holder(spells: &Spells, event: ConnectionEvent) -> Option<Holder> {
        spells.follow_holder(event, false).map(|it| it.holder)
    }

    #[test]
    fn a_controller_that_is_named_twice_begins_no_new_spell() {
        let spells = Spells::new(Role::Initiator);
        assert_eq!(next_holder(&spells, NAMED), Some(Holder::Console(NORTH)));
        assert_eq!(next_holder(&spells, NAMED), None);
        spells.note_release();
        assert_eq!(next_holder(&spells, NAMED), None, "nor does it undo a release");
    }

    #[test]
    fn an_epoch_ends_a_rivals_time_unless_this_console_is_releasing() {
        let spells = Spells::new(Role::Initiator);
        for before in [Holder::Unnamed, Holder::Console(NORTH)] {
            let taken = ConnectionEvent::Alarm(Alarm::PeerTaken);
            assert_eq!(next_holder(&spells, taken), Some(Holder::Rival));
            assert_eq!(spells.follow_holder(EPOCH, true), None);
            let spell = spells.follow_holder(EPOCH, false).unwrap();
            assert_eq!((spell.holder, spell.is_first_word), (before, false));
            assert_eq!(next_holder(&spells, EPOCH), None);
            next_holder(&spells, NAMED);
        }
    }
}
