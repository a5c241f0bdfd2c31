//! Tells a crane the last numbers of a desk, if the host learns them only after the assignment has ended.

use hawser_proto::{ConnectionEvent, Epoch, Seq};

/// Follows the last epoch of a crane's stream that has carried a desk's.
#[derive(Default)]
pub(super) struct Carried {
    /// The stream's latest epoch.
    latest: Option<Epoch>,
    /// The desk's epoch, and the crane's.
    pair: Option<(Epoch, Epoch)>,
    /// Where the crane's has ended.
    end: Option<Seq>,
    is_clean: bool,
    /// The numbers that the crane's earlier epochs have given to the same epoch of the desk.
    before: u64,
    /// The desk's messages after that, of which the crane has not been told.
    lost: u64,
}

impl Carried {
    /// Takes in an event of the crane's stream.
    pub fn handle_event(&mut self, event: ConnectionEvent) {
        match event {
            ConnectionEvent::NewEpoch(epoch) => self.latest = Some(epoch),
            ConnectionEvent::EpochEnded { epoch, next, clean, .. }
                if self.pair.is_some_and(|it| it.1 == epoch) =>
            {
                (self.end, self.is_clean) = (Some(next), clean)
            }
            _ => {}
        }
    }

    /// The stream's present epoch carries this one.
    pub fn note(&mut self, of_desk: Epoch) {
        let pair = self.latest.map(|it| (of_desk, it));
        if pair != self.pair {
            let end = self.end.filter(|_| self.is_of(of_desk));
            self.before = end.map_or(0, |it| self.before.saturating_add(it.0));
            (self.pair, self.end, self.lost) = (pair, None, 0);
        }
    }

    pub fn lose_after_end(&mut self, of_desk: Epoch, count: u64) {
        if self.is_of(of_desk) {
            self.lost = self.lost.saturating_add(count);
        }
    }

    /// The desk's epoch has ended before `next`. A crane that has closed its stream earlier has missed the rest.
    pub fn note_end(&mut self, of_desk: Epoch, next: Seq) {
        if let Some(end) = self.end.filter(|_| self.is_clean) {
            self.lose_after_end(of_desk, next.0.saturating_sub(self.before).saturating_sub(end.0));
        }
    }

    fn is_of(&self, of_desk: Epoch) -> bool {
        self.pair.is_some_and(|it| it.0 == of_desk)
    }

    /// The crane's epoch and its true end, once. A stream tells of one end at a time, so this waits while a later epoch's
    /// may be on its way.
    pub fn take_end(&mut self, is_open: bool) -> Option<(Epoch, Seq)> {
        let ((_, epoch), end) = self.pair.zip(self.end)?;
        (self.lost > 0 && (is_open || self.latest == Some(epoch))).then(|| {
            let end = Seq(end.0.saturating_add(std::mem::take(&mut self.lost)));
            (epoch, *self.end.insert(end))
        })
    }
}
