//! The limits on the work of a connection's receive streams: over time, and in one round of polling.
//!
//! They belong to the connection and not to a session, so a new handshake does not refill them.

use hawser_codec::Work;

use crate::work_budget::WorkBudget;
use crate::{PathConfig, Rate, Time, TimeDelta};

/// The depth of the sender's budget. It covers recovery from a long fade, and the packets that
/// waited in the socket while the process was paused.
const SENDER_DEPTH: TimeDelta = TimeDelta::from_millis(500);
/// The depth of each relay's budget.
const RELAY_DEPTH: TimeDelta = TimeDelta::from_millis(100);
/// A relay's budget is sized for its path's rate divided by this. At most a third of a path's
/// packets are recoded ones.
const RELAY_RATE_DIVISOR: u64 = 3;
/// `poll_event` returns `None` after this much work, so that the driver can serve other connections.
const WORK_PER_POLL: Work = Work::from_micros(150);
/// The delay before polling continues. It is not zero, so that simulated time always advances.
const POLL_GAP: TimeDelta = TimeDelta::from_micros(1);

pub struct Budgets {
    /// For what the sender causes: decoding its packets, and delivery.
    sender: WorkBudget,
    /// For each path's recoded packets. A relay cannot use up the budget of anyone else.
    relays: Vec<WorkBudget>,
    /// The work since `poll_event` last returned `None`.
    this_poll: Work,
    /// When polling may continue, if it stopped with work left.
    resume_at: Option<Time>,
    /// Polling stopped with work left, and with room in the budget to do it.
    unfinished: bool,
    total: Work,
    /// Packets that were not handled, because a budget was used up.
    pub dropped_packets: u64,
}

impl Budgets {
    pub fn new(paths: &[PathConfig]) -> Self {
        let rate = paths.iter().fold(0, |sum: u64, path| sum.saturating_add(path.rate.0));
        let relay = |path: &PathConfig| {
            WorkBudget::new(Rate(path.rate.0 / RELAY_RATE_DIVISOR), RELAY_DEPTH)
        };
        Self {
            sender: WorkBudget::new(Rate(rate), SENDER_DEPTH),
            relays: paths.iter().map(relay).collect(),
            this_poll: Work(0),
            resume_at: None,
            unfinished: false,
            total: Work(0),
            dropped_packets: 0,
        }
    }

    /// Whether to handle a source or a repair.
    pub fn admits_data(&self, now: Time) -> bool {
        self.sender.has_room(now)
    }

    pub fn admits_recoded(&self, now: Time, path: usize) -> bool {
        self.relays[path].has_room(now)
    }

    pub fn charge_data(&mut self, now: Time, work: Work) {
        self.sender.charge(now, work);
        self.total += work;
    }

    pub fn charge_recoded(&mut self, now: Time, path: usize, work: Work) {
        self.relays[path].charge(now, work);
        self.total += work;
    }

    pub fn charge_poll(&mut self, now: Time, work: Work) {
        self.sender.charge(now, work);
        self.this_poll += work;
        self.total += work;
    }

    /// Whether polling may take another step. If not, it ends until [`Self::resume_at`].
    pub fn may_poll(&mut self, now: Time) -> bool {
        let allowed = self.this_poll < WORK_PER_POLL && self.sender.has_room(now);
        if !allowed {
            self.resume_at = Some(self.sender.room_at().max(now + POLL_GAP));
            (self.this_poll, self.unfinished) = (Work(0), self.sender.has_room(now));
        }
        allowed
    }

    /// Records that polling has ended with no work left.
    pub fn finish_poll(&mut self) {
        (self.this_poll, self.resume_at, self.unfinished) = (Work(0), None, false);
    }

    pub fn is_unfinished(&self) -> bool {
        self.unfinished
    }

    pub fn resume_at(&self) -> Option<Time> {
        self.resume_at
    }

    /// All the work that has been charged.
    pub fn total(&self) -> Work {
        self.total
    }
}
