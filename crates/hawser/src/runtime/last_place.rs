//! Finds the true end of an epoch of commands at a crane, by subtraction.
//!
//! A host tells that end if it can. But the crane's next host knows only where its own epoch begins in the desk's count.

use std::cell::Cell;

use hawser_proto::{Count, Epoch, Seq};

/// A receive stream's latest epoch whose place has been told, with that place.
#[derive(Default)]
pub(super) struct LastPlace(Cell<Option<(Epoch, Count)>>);

impl LastPlace {
    /// Takes the place of a new epoch. Returns the one before and its true end, if both are of one run.
    pub fn advance(&self, epoch: Epoch, first: Count) -> Option<(Epoch, Seq)> {
        let (last, its_first) = self.0.replace(Some((epoch, first)))?;
        Some((last, Seq(first.ahead_of(its_first)?.try_into().ok()?)))
    }

    /// The numbers of an epoch that was never placed must not count again, as the end of the one before.
    pub fn note_end(&self, epoch: Epoch, next: Seq) {
        self.0.update(|last| last.filter(|it| it.0 == epoch || next == Seq(0)));
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn an_epoch_ends_where_the_next_of_its_run_begins_unless_messages_have_come_between() {
        let (last, place) = (LastPlace::default(), |run, before| Count { run, before });
        assert_eq!(last.advance(Epoch(1), place(7, 100)), None);
        [(1, 10), (2, 0)].into_iter().for_each(|it| last.note_end(Epoch(it.0), Seq(it.1)));
        assert_eq!(last.advance(Epoch(3), place(7, 130)), Some((Epoch(1), Seq(30))));
        last.note_end(Epoch(4), Seq(5));
        assert_eq!(last.advance(Epoch(5), place(7, 150)), None);
        assert_eq!(last.advance(Epoch(6), place(8, 160)), None);
        assert_eq!(last.advance(Epoch(7), place(8, 159)), None);
    }
}
