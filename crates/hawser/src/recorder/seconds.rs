//! A connection's time, divided by quality much as in ITU-T G.826. What a dead peer does not send gets no number, so only
//! the time shows it.

use hawser_proto::{Contact, TimeDelta};
use serde::{Deserialize, Serialize};

use super::step::{Step, millis};

const SECOND: TimeDelta = TimeDelta::from_secs(1);
/// The promise allows one message in so many to be lost.
const ALLOWED_ONE_IN: u32 = 1_000;

/// A connection's seconds since it was opened.
#[derive(Clone, Copy, Debug, Default, PartialEq, Serialize, Deserialize)]
pub struct ServiceSeconds {
    /// None of the others.
    pub good: f64,
    /// With an outage, or with over 0.1% of one direction's messages lost.
    pub bad: f64,
    /// With an outage, or a stall of this end, for over half of the time.
    pub unavailable: f64,
    /// While this console was not in control, as far as it knew, or nobody controlled this crane.
    pub standby: f64,
}

#[derive(Default)]
pub(super) struct Meter {
    pub seconds: ServiceSeconds,
    stands_by: bool,
    /// The second that is not over yet.
    length: TimeDelta,
    sums: Step,
}

impl Meter {
    pub fn add(&mut self, step: Step, length: TimeDelta, contact: Contact) {
        self.stands_by =
            contact == Contact::Standby || (self.stands_by && contact == Contact::Searching);
        if self.stands_by {
            self.seconds.standby += length.as_secs_f64();
            return;
        }
        self.length = self.length + length;
        self.sums.merge(Step { down_ms: if contact == Contact::Up { 0 } else { step.ms }, ..step });
        if self.length < SECOND {
            return;
        }
        let (length, sums) = (std::mem::take(&mut self.length), std::mem::take(&mut self.sums));
        let are_many = |lost: u16, all: u16| u32::from(lost) * ALLOWED_ONE_IN > all.into();
        let part = if sums.down_ms.max(sums.stalled_ms) > millis(length) / 2 {
            &mut self.seconds.unavailable
        } else if sums.down_ms > 0
            || are_many(sums.lost, sums.received.saturating_add(sums.lost))
            || are_many(sums.sent_lost, sums.sent)
        {
            &mut self.seconds.bad
        } else {
            &mut self.seconds.good
        };
        *part += length.as_secs_f64();
    }
}
