//! Tells a crane the last numbers of a desk that has gone, which the host learns only after the assignment has ended.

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
    /// The desk's messages after that, of which the crane has not been told.
    lost: u64,
}

impl Carried {
    /// Takes in an event of the crane's stream.
    pub fn handle_event(&mut self, event: ConnectionEvent) {
        match event {
            ConnectionEvent::NewEpoch(epoch) => self.latest = Some(epoch),
            ConnectionEvent::EpochEnded { epoch, next, .. }
                if self.pair.is_some_and(|it| it.1 == epoch) =>
            {
                self.end = Some(next)
            }
            _ => {}
        }
    }

    /// The stream's present epoch carries this one.
    pub fn note(&mut self, of_desk: Epoch) {
        let pair = self.latest.map(|it| (of_desk, it));
        if pair != self.pair {
            (self.pair, self.end, self.lost) = (pair, None, 0);
        }
    }

    pub fn lose_after_end(&mut self, of_desk: Epoch, count: u64) {
        if self.pair.is_some_and(|it| it.0 == of_desk) {
            self.lost = count;
        }
    }

    /// The crane's epoch and its true end, once. A stream tells of one end at a time, so this waits while a later epoch's
    /// may be on its way.
    pub fn take_end(&mut self, is_open: bool) -> Option<(Epoch, Seq)> {
        let ((_, epoch), end) = self.pair.zip(self.end)?;
        (self.lost > 0 && (is_open || self.latest == Some(epoch)))
            .then(|| (epoch, Seq(end.0.saturating_add(std::mem::take(&mut self.lost)))))
    }
}
