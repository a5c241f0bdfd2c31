//! A spare that takes a stream over before its own host is killed, as it should if that host is starved.
//!
//! The lab does not say whose an epoch is, so the epochs alone show such a takeover.

use super::{Checker, Offence, Peer};
use crate::scenario::End;
use crate::time::Nanos;

#[derive(Clone, Copy, Debug)]
pub(super) struct Spare {
    end: End,
    /// The live epoch may be the spare's, which the own host's death does not end.
    pub(super) came_early: bool,
}

impl Checker {
    /// The host at `end` has a spare, whose events are given as its own.
    pub fn with_spare(mut self, end: End) -> Self {
        let end = self.as_end_of_stream(Peer::sole(end)).end;
        self.spare = Some(Spare { end, came_early: false });
        self
    }

    /// An epoch is about to begin. If no kill explains that, the stream has changed hosts. That is a lapse, and like a
    /// kill it leaves the last messages of the former epoch with no numbers.
    pub(super) fn follow_spare(&mut self, at: Nanos) {
        let Some(spare) = self.spare.as_mut().filter(|_| self.ledger.verdict.epochs > 0) else {
            return;
        };
        if self.ledger.outages.kill_after(at).is_none() {
            spare.came_early = true;
            if self.ledger.some_path_just_worked(at) {
                self.ledger.add_offence(at, Offence::NeedlessHandover, 1, "by the spare".into());
            }
            self.ledger.outages.abandon_epoch(at);
        }
        // A former receiver tells its own application the rest of its epoch, however late.
        if spare.end == End::Receiver
            && let Some(former) = self.epochs[0].take()
        {
            self.close(at, &former);
            self.epochs.push(Some(former.left_behind()));
        }
    }
}
