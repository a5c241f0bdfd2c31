//! What a crane keeps across a restart, and what it may believe of that.

use hawser_wire::format::handshake::{ReleaseId, Term};
use hawser_wire::{Console, TimeDelta};

/// Whom a crane obeys, or why it obeys nobody.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Hash)]
pub enum Standing<Controller = Console> {
    /// No console has had it since its host booted. If it lists its consoles, it waits for a take.
    #[default]
    Untaken,
    /// It may have missed or forgotten a command. It waits for a take, and
    /// [`take_waiting`](crate::Handover::take_waiting) is not enough.
    Stopped,
    /// Its controller has given it up.
    Released,
    /// It obeys this console.
    Held(Controller),
}

/// What a crane keeps across a restart. Its driver keeps a copy in memory that lasts until the next boot, and
/// saves [a part](Self::for_disk) on the disk.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Hash)]
pub struct ControlRecord {
    /// The last term that it knows of.
    pub term: Term,
    /// Whom it obeys.
    pub standing: Standing,
    /// The highest generation that has had a session, by the console's number.
    pub generations: [u32; Console::COUNT as usize],
    /// The controller was last heard in an earlier version of the protocol. It may be sound and still speak that, so
    /// its silence is no reason for a takeover.
    pub awaits_upgrade: bool,
    /// The keep-alive interval that the controller was last told. If it is idle, it misses the crane only after that.
    pub keep_alive: TimeDelta,
    /// At a crane, the last release that came with no term, or else the last that stopped it. At a console, the one that it repeats.
    pub release: ReleaseId,
    /// At a console, [that of the release](crate::KeptRelease::term_before_take).
    pub term_before_take: Option<Term>,
}

impl<Controller> Standing<Controller> {
    /// The console that it obeys.
    pub fn controller(self) -> Option<Controller> {
        if let Self::Held(controller) = self { Some(controller) } else { None }
    }

    /// Whether only a command can give the crane to a console.
    pub fn forbids(&self) -> bool {
        matches!(self, Self::Stopped | Self::Released)
    }
}

impl ControlRecord {
    /// The record without its controller. A disk may be restored from a backup, so it may forbid and never grant.
    pub fn for_disk(self) -> Self {
        let standing = if self.standing.forbids() { self.standing } else { Standing::Untaken };
        Self { standing, awaits_upgrade: false, keep_alive: TimeDelta::ZERO, ..self }
    }

    /// What a crane starts from, given its disk and its memory from this boot.
    pub fn recover(is_listed: bool, disk: Option<Self>, memory: Option<Self>) -> Self {
        let disk = disk.unwrap_or_default().for_disk();
        // A later term on the disk is from a process that did not share this memory.
        match memory.filter(|it| !disk.term.is_after(it.term)) {
            Some(memory) => {
                let higher = |it: usize| memory.generations[it].max(disk.generations[it]);
                Self { generations: std::array::from_fn(higher), ..memory }
            }
            None if is_listed && disk.standing.forbids() => {
                Self { standing: Standing::Stopped, ..disk }
            }
            None => disk,
        }
    }
}
