//! The plan: all that a lane needs of its allocation and its path, in plain integers.

use std::ops::Range;

use hawser_wire::TimeDelta;

use super::NextFrame;
use crate::PathState;
use crate::allocate::{Allocation, MAX_RATIO, Share};
use crate::congestion::Pacing;
use crate::interleaving::{Branches, EncodingWindow, REPEATS, Shape, fixed};

/// The times for each byte are kept as those for this many.
const PER_BYTES: u64 = 1 << 10;

/// A repeat that rides keeps this share of its age at least. Nearer to its source, it would too often be lost with that.
const LEAST_RIDE_AGE: f64 = 0.6;
/// The same for the last repeat of all, where that decides how long a fade a message survives.
const LEAST_LAST_AGE: f64 = 0.9;

/// What one stream sends on one path, and not why. The control plane writes it at a tick or a change of state.
/// Ratios are in parts of `ONE`.
#[derive(Clone, Debug, Default)]
pub struct Plan {
    /// The [points](Share::point_of) of the symbols that go first on this path, and of those that are copied here.
    pub sources: Range<u32>,
    pub(super) copies: Range<u32>,
    pub(super) sparse: i32,
    pub(super) dense: i32,
    /// How much of a dense repair is given up for each repair of a gap. After an outage the loss rate asks for all the
    /// repairs that a path has a use for. Twice as many would leave nothing for the streams that come later.
    pub(super) gap_overdraft: i32,
    /// The branches for a symbol of the usual size, and for a small one. In a repair a small one would cost as much as
    /// a large one, so it is repeated by itself, on every path that carries any of the stream.
    pub(super) usual: Redundancy,
    pub(super) small: Redundancy,
    pub window: EncodingWindow,
    pub delay: TimeDelta,
    /// How long `PER_BYTES` take to send, and how long they hold up a source that shares the path with other streams.
    send_time: TimeDelta,
    wait_time: TimeDelta,
    pub state: PathState,
    /// For these, see [`Allocation`].
    pub newest_first: bool,
    pub(super) is_tight: bool,
    pub(super) is_exempt: bool,
    pub(super) repeats: bool,
    pub packet_gap: Option<TimeDelta>,
    /// Its last repeat and the one before, and how much longer than their lags they can wait for a [ride](super::cadence).
    rides: [Ride; 2],
    pub(super) ride_wait: TimeDelta,
}

/// The branch of a repeat, if that may ride, and the least and the greatest age at which it may.
#[derive(Clone, Copy, Debug, Default)]
struct Ride {
    branch: Branches,
    ages: [TimeDelta; 2],
}

#[derive(Clone, Copy, Debug, Default)]
pub(super) struct Redundancy {
    /// Those for its copy, unless its source is on this path.
    pub copy: Branches,
    pub repeats: Branches,
}

impl Plan {
    pub fn new(allocation: &Allocation, pacing: &Pacing) -> Self {
        let &Allocation { sparse, dense, repeats, .. } = allocation;
        let only_if = |is_wanted: bool, Shape(branches)| if is_wanted { branches } else { 0 };
        let extra = only_if(allocation.extra_repeat, Shape::EXTRA_REPEAT);
        let (usual, small) = if repeats {
            let all = Redundancy { copy: Shape::COPY.0, repeats: extra | 1 << REPEATS };
            (all, all)
        } else {
            let copy = if allocation.staggered { Shape::STAGGERED_COPY } else { Shape::COPY };
            let is_whole = allocation.copies == Share::ALL;
            let small = Redundancy {
                copy: only_if(allocation.ratio() > 0.0, Shape::SMALL_COPY),
                repeats: extra
                    | only_if(is_whole && sparse > 0.0, Shape::SPARSE[0])
                    | only_if(is_whole && sparse >= 2.0, Shape::SPARSE[3]),
            };
            (Redundancy { copy: copy.0, repeats: extra }, small)
        };
        let excess = allocation.ratio() + dense - MAX_RATIO;
        let send_time = pacing.time_for(PER_BYTES as usize);
        let ride_wait = allocation.window.duration - Shape::SPARSE[0].due_age(&allocation.window);
        let ride = |shape: Shape, is_sent: bool, least: f64| {
            let age = shape.due_age(&allocation.window);
            Ride {
                branch: only_if(allocation.may_ride && is_sent, shape),
                ages: [age.scaled(least), age + ride_wait],
            }
        };
        let least = if allocation.has_last_chance { LEAST_LAST_AGE } else { LEAST_RIDE_AGE };
        Self {
            rides: [
                ride(Shape::SPARSE[0], true, least),
                ride(Shape::SPARSE[3], sparse > 1.0, LEAST_RIDE_AGE),
            ],
            ride_wait,
            sources: allocation.sources.points(),
            copies: allocation.copies.points(),
            sparse: fixed(sparse - allocation.delegated.unwrap_or_default()),
            dense: fixed(dense),
            gap_overdraft: fixed((excess / dense.max(f64::EPSILON)).clamp(0.0, 1.0)),
            usual,
            small,
            window: allocation.window,
            delay: allocation.delay,
            send_time,
            wait_time: send_time.scaled(1.0 / allocation.time_share),
            state: allocation.state,
            newest_first: allocation.newest_first,
            is_tight: allocation.is_tight,
            is_exempt: allocation.is_exempt,
            repeats,
            packet_gap: allocation.packet_gap,
        }
    }

    /// The branches whose repeats may ride.
    pub(super) fn may_ride(&self) -> Branches {
        self.rides[0].branch | self.rides[1].branch
    }

    /// Those that have a frame to ride with, if all are like the next.
    #[inline]
    pub(super) fn riding_with(&self, NextFrame { interval, wait, .. }: NextFrame) -> Branches {
        let has_frame = |&&Ride { branch, ages: [least, most] }: &&Ride| {
            branch != 0
                && interval > self.window.batching
                && interval * ((most - wait).as_nanos() / interval.as_nanos()) >= least
        };
        self.rides.iter().filter(has_frame).fold(0, |all, it| all | it.branch)
    }

    #[inline]
    pub(super) fn time_for(&self, bytes: usize) -> TimeDelta {
        self.send_time * bytes as u64 / PER_BYTES
    }

    /// How long a source waits behind so many bytes.
    #[inline]
    pub fn wait_behind(&self, bytes: usize) -> TimeDelta {
        self.wait_time * bytes as u64 / PER_BYTES
    }

    /// Whether the path is of any use for sources, and whether it sends dense repairs that can be relied on.
    #[inline]
    pub fn is_used(&self) -> bool {
        self.state != PathState::Down
    }

    #[inline]
    pub fn has_dense_repairs(&self) -> bool {
        self.dense > 0 && self.state == PathState::Active
    }
}
