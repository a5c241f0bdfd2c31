//! When a path's heartbeats go. Losses wait on them to be numbered, so they go before data; but
//! they wait for room like anything else, or a thin path's own queue would drop them all.

use super::outflow::BURST;
use crate::pacer::{ControlBudget, Pacer};
use crate::{Rate, TICK, Time};

pub struct Pulse {
    /// Since when a heartbeat has been waiting.
    owed: Option<Time>,
    /// When there will be room at the rate that the path is held to, which may be far too low.
    paced_at: Time,
    /// The link at its configured rate, and when there will be room on that.
    link: Pacer,
    clear_at: Time,
    pub chatter: ControlBudget,
}

impl Pulse {
    pub fn new(rate: Rate) -> Self {
        let (link, chatter) = (Pacer::new(rate), ControlBudget::new(rate));
        Self { owed: None, paced_at: Time::default(), link, clear_at: Time::default(), chatter }
    }

    pub fn beat(&mut self, now: Time) {
        self.owed.get_or_insert(now);
    }

    /// When the heartbeat that is owed may go.
    pub fn due(&self) -> Option<Time> {
        Some(self.paced_at.min(self.owed? + TICK).max(self.clear_at))
    }

    pub fn take_due(&mut self, now: Time) -> bool {
        let due = self.due().is_some_and(|due| due <= now);
        self.owed.take_if(|_| due).is_some()
    }

    /// Notes a source or a repair that `pacer` has been charged for. A heartbeat would catch up
    /// with it at the second hop, so its time counts twice.
    pub fn sent_data(&mut self, now: Time, bytes: usize, pacer: &Pacer) {
        self.sent(now, bytes, bytes, pacer);
    }

    /// The next heartbeat is as long and cannot catch up, so a small gap will do.
    pub fn sent_heartbeat(&mut self, now: Time, bytes: usize, pacer: &Pacer) {
        self.sent(now, bytes, bytes / 4, pacer);
    }

    fn sent(&mut self, now: Time, bytes: usize, gap_bytes: usize, pacer: &Pacer) {
        self.link.spend(now, bytes);
        let clear_at = |pacer: &Pacer| pacer.drained_to(BURST) + pacer.time_for(gap_bytes);
        (self.paced_at, self.clear_at) = (clear_at(pacer), clear_at(&self.link));
    }

    pub fn chattered(&mut self, now: Time, bytes: usize) {
        self.link.spend(now, bytes);
        self.chatter.spend(now, bytes);
        self.clear_at = self.clear_at.max(self.link.drained_to(BURST));
    }
}
