//! Which streams a full thread gives up first, and which it keeps to the last.

use std::cmp::Reverse;

use hawser_wire::Priority;

use super::Class;
use crate::endpoint::{ConnectionHandle, Endpoint, Slot};

/// A stream of high priority may be so many times as large as its neighbours. Equal streams measure differently.
const CLAIM_MARGIN: f64 = 1.25;
/// Larger ones keep their priority too, while together they are at most this share of all that the thread is offered.
const TRUSTED_SHARE: f64 = 0.25;
/// The share of the running streams' rate that a full receiver sheds last.
const KEPT_SHARE: f64 = 0.25;

/// The order in which classes are kept. The last are paused first.
#[derive(Clone, Copy, PartialEq, Eq, PartialOrd, Ord)]
pub(super) enum Rank {
    High,
    Normal,
    /// Its peer claims high priority for too much.
    Overclaimed,
    Low,
}

impl Endpoint {
    pub(super) fn in_order_of_pausing(&self, mut classes: Vec<Class>) -> Vec<Class> {
        classes.sort_by_key(|&class| {
            let Slot { load, pause_times, .. } = &self.slots[class.handle.0];
            // Equal streams measure differently, and must not take turns at being kept.
            let rate = self.rate(class) / if pause_times.is_kept { CLAIM_MARGIN } else { 1.0 };
            Reverse((self.rank(class), pause_times.resumed, load.is_starved(), rate as u64))
        });
        classes
    }

    /// A full thread has little room, so it falls behind again whenever its core is a little slower. If it then shed
    /// from all streams alike, none would stay whole.
    pub(super) fn choose_kept(&mut self) {
        let mut normal = if self.overload.is_full { self.running() } else { Vec::new() };
        normal.retain(|class| class.priority == Priority::Normal);
        let mut room = KEPT_SHARE * self.total_rate(&normal);
        let mut kept = self.in_order_of_pausing(normal);
        kept.reverse();
        kept.retain(|&class| {
            room -= self.rate(class);
            room >= 0.0
        });
        self.slots.iter_mut().for_each(|(_, slot)| slot.pause_times.is_kept = false);
        kept.iter().for_each(|class| self.slots[class.handle.0].pause_times.is_kept = true);
    }

    /// Whether it sheds this connection's packets of normal priority only after the others'.
    pub(in crate::endpoint) fn keeps(&self, handle: ConnectionHandle) -> bool {
        self.overload.is_full && self.slots[handle.0].pause_times.is_kept
    }

    /// A receiver takes a stream's priority from its peer, which may be hostile. So that counts only up to about
    /// the median rate of the neighbours that it would displace. Those mostly have normal priority.
    /// There is no limit while the streams above it are too small a part of the load to be its cause.
    pub(super) fn claim_limit(&self, running: &[Class]) -> f64 {
        let is_neighbour = |class: &&Class| {
            let claimed = self.slots[class.handle.0].load.received_rate(Priority::High);
            class.priority == Priority::Normal && self.rate(**class) > claimed
        };
        let median = |classes: &[Class]| {
            let mut rates =
                Vec::from_iter(classes.iter().filter(is_neighbour).map(|&it| self.rate(it)));
            rates.sort_by(f64::total_cmp);
            rates.get(rates.len() / 2).copied()
        };
        // A paused class's rate may be out of date.
        let median = median(running).or_else(|| median(&self.overload.paused));
        let limit = median.map_or(f64::INFINITY, |it| it * CLAIM_MARGIN);
        let all = [running, &self.overload.paused].concat();
        let high = all.iter().filter(|class| class.priority == Priority::High);
        let claims =
            high.map(|class| self.slots[class.handle.0].load.received_rate(Priority::High));
        let above: f64 = claims.filter(|&rate| rate > limit).sum();
        if above > TRUSTED_SHARE * self.total_rate(&all) { limit } else { f64::INFINITY }
    }

    pub(super) fn rank(&self, Class { handle, priority }: Class) -> Rank {
        let received = self.slots[handle.0].load.received_rate(priority);
        match priority {
            Priority::High if received > self.overload.claim_limit => Rank::Overclaimed,
            Priority::High => Rank::High,
            Priority::Normal => Rank::Normal,
            Priority::Low => Rank::Low,
        }
    }
}
