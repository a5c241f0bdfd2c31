//! What a crane keeps across a restart.

use hawser_wire::format::handshake::{ControlState, Term};
use hawser_wire::{Console, ConsoleSet};

/// What a crane keeps across a restart. Its driver saves it on the disk. While it
/// [is current](Self::is_current), the driver also keeps a copy that lasts until the next boot.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Hash)]
pub struct ControlRecord {
    /// There is none before the first controller.
    pub control: Option<ControlState>,
    /// The term that another console is about to get. It gets it only once this is on the disk, so the disk
    /// never names a controller that has lost the crane, nor one whose take has failed.
    pub reserved: Option<Term>,
    /// The consoles that were out of reach when a take ended the wait for them. Their terms may look later
    /// than that take's, and be older.
    pub unordered: ConsoleSet,
    /// At a console with no term: one that it was told under another key of the crane, or by another crane with this id.
    pub foreign: Option<Term>,
    /// The highest generation that has had a session, by the console's number.
    pub generations: [u32; Console::COUNT as usize],
    /// Nothing has happened since. Otherwise the crane must ask its consoles.
    pub is_current: bool,
}

impl ControlRecord {
    /// What to start from, given what is on the disk, and the copy from this boot. A disk may have been
    /// replaced or restored, so only the copy can show that it is current.
    pub fn recover(disk: Option<Self>, copy: Option<Self>) -> Self {
        let unproven = Self { is_current: false, ..disk.unwrap_or_default() };
        // The copy shows whether a reserved term was given or not.
        let Some(copy) = copy.map(|it| Self { reserved: None, ..it }) else { return unproven };
        let is_current = disk
            .is_some_and(|disk| disk.control == copy.control || disk.reserved == Some(copy.term()));
        if !is_current && unproven.term().is_after(copy.term()) {
            return unproven;
        }
        Self { is_current, ..copy }
    }

    fn term(&self) -> Term {
        self.control.unwrap_or_default().term
    }
}
