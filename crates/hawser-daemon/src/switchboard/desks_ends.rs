//! The [ends](End) that desks have told for one stream of a crane. The crane answers none, so they are repeated.

use hawser_proto::{Time, TimeDelta};

use super::note::End;

/// A crane is told so many. Each desk repeats two for good, so more are remembered.
const TOLD: usize = 2;
const REMEMBERED: usize = 256;
/// A frame is repeated for a second, and a crane that goes meanwhile is missed well within the next.
const HAD_AFTER: TimeDelta = TimeDelta::from_secs(2);

/// Oldest first.
#[derive(Default)]
pub(super) struct DesksEnds {
    all: Vec<(End, Stage)>,
    is_heard: bool,
}

#[derive(Clone, Copy, PartialEq)]
enum Stage {
    Due,
    /// The crane has been heard since then.
    Told(Time),
    /// The crane has accounted for it, so it must raise no doubt after a later boot.
    Had,
}

impl DesksEnds {
    pub fn is_empty(&self) -> bool {
        self.all.is_empty()
    }

    /// Returns whether it is news.
    pub fn add(&mut self, end: &End) -> bool {
        let is_news = self.all.iter().all(|it| it.0 != *end);
        if is_news {
            self.all.retain(|it| !end.replaces(&it.0));
            self.all.drain(..(self.all.len() + 1).saturating_sub(REMEMBERED));
            self.all.push((end.clone(), Stage::Due));
        }
        is_news
    }

    /// Call it whenever the stream gains or loses its link or its epoch.
    pub fn set_heard(&mut self, now: Time, is_heard: bool) {
        self.is_heard = is_heard;
        for (_, stage) in self.all.iter_mut().filter(|_| !is_heard) {
            if let Stage::Told(since) = *stage {
                *stage = if now - since >= HAD_AFTER { Stage::Had } else { Stage::Due };
            }
        }
    }

    /// Those to tell now.
    pub fn tell(&mut self, now: Time) -> impl Iterator<Item = End> {
        let is_heard = self.is_heard;
        self.all.iter_mut().rev().take(TOLD).map(move |(end, stage)| {
            if *stage == Stage::Due && is_heard {
                *stage = Stage::Told(now);
            }
            let confirmed =
                end.confirmed.map(|it| if *stage == Stage::Had { end.next } else { it });
            End { confirmed, ..end.clone() }
        })
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn an_end_raises_doubt_only_until_a_crane_has_been_heard_for_long_enough_after_it() {
        let at = |secs| Time::default() + TimeDelta::from_secs(secs);
        let end = End { crane: 7, stream: "slew".into(), epoch: 1, confirmed: Some(3), next: 10 };
        let mut ends = DesksEnds::default();
        // It is cut off, goes at once, stays, and boots twice.
        let told = [(false, 0, 9), (true, 10, 11), (true, 20, 29), (true, 30, 31), (true, 40, 49)];
        let told = told.map(|(is_heard, from, until)| {
            ends.add(&end);
            ends.set_heard(at(from), is_heard);
            let confirmed = ends.tell(at(from)).next().unwrap().confirmed.unwrap();
            ends.set_heard(at(until), false);
            confirmed
        });
        assert_eq!(told, [3, 3, 3, 10, 10]);
    }
}
