//! Whose run is next on one path.

use hawser_wire::{Priority, Time, TimeDelta};

use super::send::SendStream;
use super::sharing::{LIGHT_PART, Precedence, TIERS, TIME_PER_COPY};

/// Light streams may use their part of this time at once. That is 2 ms of the path, like a short burst.
const LIGHT_DEPTH: TimeDelta = TimeDelta::from_millis(20);

/// Start-time fair queueing (Goyal, Vin and Cheng, 1996) within each [`Precedence`]. Each stream has a count of the
/// bytes that it has sent, and the lowest count goes next.
#[derive(Debug, Default)]
pub struct FairQueue {
    /// For each priority and tier, the count of the stream that was served last. A stream that has been
    /// silent starts from here, so that it cannot save up its share.
    virtual_time: [[u64; TIERS]; Priority::ALL.len()],
    /// The light streams have used their part of the path until this time.
    light_until: Time,
    /// For each priority, the shortest and the longest deadline of the sources that wait.
    deadlines: [Option<(TimeDelta, TimeDelta)>; Priority::ALL.len()],
}

/// A stream's place in the queue. The lowest goes first.
#[derive(Clone, Copy, PartialEq, Eq, PartialOrd, Ord)]
pub struct Rank {
    /// Where it is served, which is before its own precedence while it overtakes.
    pub served_at: Precedence,
    keeps_its_place: bool,
    precedence: Precedence,
    waits_for_sources: bool,
    served: u64,
}

impl Rank {
    pub fn overtakes(self) -> bool {
        !self.keeps_its_place
    }
}

impl FairQueue {
    /// Call it before each choice.
    pub fn prepare<'a>(&mut self, streams: impl Iterator<Item = &'a SendStream>, path: usize) {
        self.deadlines = Default::default();
        for stream in streams.filter(|it| it.lane(path).source_bytes() > 0) {
            let own = stream.parameters.deadline;
            let (shortest, longest) =
                self.deadlines[stream.priority as usize].get_or_insert((own, own));
            (*shortest, *longest) = (own.min(*shortest), own.max(*longest));
        }
    }

    /// Within a precedence, a stream's repairs wait for the sources of the others, unless some of those have more time.
    pub fn rank(&self, now: Time, stream: &SendStream, path: usize) -> Rank {
        let overtaken = self.overtaken(now, stream, path);
        let (_, longest) = self.deadlines[stream.priority as usize].unwrap_or_default();
        Rank {
            served_at: overtaken.unwrap_or(stream.precedence()),
            keeps_its_place: overtaken.is_none(),
            precedence: stream.precedence(),
            waits_for_sources: stream.lane(path).source_bytes() == 0
                && longest <= stream.parameters.deadline,
            served: self.served(stream, path),
        }
    }

    /// The heavy streams that this one may overtake now, if it is light. It overtakes no source of a higher
    /// priority, unless that has a long deadline and twice its own, or its stream is overfull.
    pub fn overtaken(&self, now: Time, stream: &SendStream, path: usize) -> Option<Precedence> {
        let reserved = stream.place.reserved[path]?;
        let mut higher = self.deadlines[..stream.priority as usize].iter().flatten();
        let may_overtake = !reserved.is_of_repairs
            || higher.all(|&(deadline, _)| {
                deadline >= TIME_PER_COPY.max(stream.parameters.deadline * 2)
            });
        (may_overtake && self.light_until - now <= LIGHT_DEPTH).then_some(reserved.overtakes)
    }

    fn served(&self, stream: &SendStream, path: usize) -> u64 {
        let lane = stream.lane(path);
        let virtual_time = self.virtual_time[stream.priority as usize][stream.place.tier];
        // A count from another tier means nothing in this one.
        if lane.served.0 == stream.place.tier {
            lane.served.1.max(virtual_time)
        } else {
            virtual_time
        }
    }

    /// Counts a run of so many `bytes`, which takes `send_time` of the path.
    pub fn charge(
        &mut self,
        now: Time,
        stream: &mut SendStream,
        path: usize,
        (bytes, send_time): (usize, TimeDelta),
    ) {
        if self.overtaken(now, stream, path).is_some() {
            self.light_until = self.light_until.max(now) + send_time.scaled(1.0 / LIGHT_PART);
        }
        let (served, tier) = (self.served(stream, path), stream.place.tier);
        self.virtual_time[stream.priority as usize][tier] = served;
        stream.lanes.get_mut(path).served = (tier, served + bytes as u64);
    }
}
