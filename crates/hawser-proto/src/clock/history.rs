//! The lower bounds that held earlier, for the messages that were stamped earlier.
//!
//! If the sender's clock stands still, the offset grows by the gap. A bound from after the gap would make a
//! message from before it look that much younger. No sample can rule such a gap out. So a bound is used only
//! for messages that the sender stamped after it took the sample.

use std::collections::VecDeque;

use hawser_wire::{Footprint, Time};

use super::offset::{Bound, Offset};

/// With more steps than this, two are merged under the lower bound.
const MAX_STEPS: usize = 8;

/// In ascending order of both their fields.
#[derive(Debug, Default)]
pub struct History(VecDeque<Step>);

#[derive(Clone, Copy, Debug)]
struct Step {
    /// The last stamp that it is for, on the sender's clock.
    until: Time,
    bound: Bound,
}

impl History {
    /// The bound for a message with this stamp, unless it is the present one.
    pub fn bound_for(&self, stamp: Time) -> Option<Bound> {
        self.0.iter().rev().take_while(|step| stamp <= step.until).last().map(|step| step.bound)
    }

    /// Notes what that reads for a recent stamp.
    pub fn note_footprint(&self, footprint: &mut Footprint) {
        footprint.add(self);
        footprint.add_back(&self.0, 0);
    }

    /// The bound rises from `old`, by a sample that the sender took at `until` or before.
    pub fn rise(&mut self, now: Time, old: Bound, until: Time) {
        if self.0.back().is_some_and(|last| until <= last.until) {
            return;
        }
        self.0.push_back(Step { until, bound: old });
        self.merge(now, until);
    }

    /// No message that was stamped up to `until` gets more than this bound, which is below the present one.
    pub fn limit(&mut self, now: Time, bound: Bound, until: Time) {
        let is_lower = |it: Bound| it.as_lower(now) < bound.as_lower(now);
        if self.bound_for(until).is_some_and(is_lower) {
            return;
        }
        self.0.retain(|it| it.until > until || is_lower(it.bound));
        self.0.insert(self.0.partition_point(|it| it.until < until), Step { until, bound });
        self.merge(now, self.0.back().map_or(until, |it| it.until));
    }

    /// Makes room, given the last stamp that has a step.
    fn merge(&mut self, now: Time, until: Time) {
        if self.0.len() > MAX_STEPS {
            // A merge makes a step's messages look older. That matters least where they are old already.
            let harm = |index: usize| {
                let (lower, step) = (self.0[index - 1], self.0[index]);
                let rise = step.bound.as_lower(now) - lower.bound.as_lower(now);
                rise as f64 / ((until - step.until).as_nanos() as f64 + 1.0)
            };
            let harms = (1..self.0.len()).map(|index| (index, harm(index)));
            let (index, _) = harms.min_by(|a, b| a.1.total_cmp(&b.1)).expect("there are steps");
            self.0[index].bound = self.0[index - 1].bound;
            self.0.remove(index - 1);
        }
    }

    /// The present bound has stepped down by this much, for a reason that holds for the earlier ones too.
    pub fn lower(&mut self, by: Offset) {
        self.0.iter_mut().for_each(|step| step.bound.offset -= by);
    }
}
