//! What the planner decides for one stream on one path.

use hawser_wire::{MAX_PATHS, TimeDelta};

use crate::PathState;
use crate::interleaving::EncodingWindow;

/// Each path's allocation, by its index in the configuration.
pub type Allocations = [Allocation; MAX_PATHS];

/// What one path carries. Ratios are packets for each symbol of the stream.
#[derive(Clone, Copy, Debug, Default, PartialEq)]
pub struct Allocation {
    /// The symbols that are sent first on this path.
    pub sources: Share,
    /// The symbols that are sent at once on this path, as sources or as copies.
    pub copies: Share,
    /// It copies all the symbols of a keyframe, whatever its share of the others.
    pub copies_keyframes: bool,
    /// Each copy on this path is coded with one older symbol near its deadline.
    pub staggered: bool,
    /// The ratios of sparse and of dense repairs.
    pub sparse: f64,
    pub dense: f64,
    /// The ratio of dense repairs that the relay is asked for.
    pub recoded: f64,
    /// The relay is asked to make the sparse repairs. This is the part of their ratio that it is seen to
    /// make, and that the sender therefore leaves out.
    pub delegated: Option<f64>,
    /// The relay may send its repairs in one run with a frame.
    pub relay_batches: bool,
    /// A short, lossy hop is to repair by its receipts, and a relay may leave out what the receiver has.
    pub hop_receipts: bool,
    pub may_skip: bool,
    /// No other path covers its sources, so a cut must be detected in time to resend them. This is how much
    /// longer than usual that may take.
    pub fast_reports: Option<TimeDelta>,
    /// It has more sources than room, so it sends the newest, which have the most time left.
    pub newest_first: bool,
    /// Its sources have no time to wait behind repairs, so those leave only when the path is nearly idle.
    pub is_tight: bool,
    /// It has no room to catch up: none for a whole copy, or too little for repairs beside it.
    pub is_short: bool,
    /// It fills its spare rate with `Repeats`, in place of other repairs.
    pub repeats: bool,
    /// The stream is urgent, and takes little of the path or less than the others. So only the pacer holds it back.
    pub is_exempt: bool,
    /// Each symbol is sent once more, besides its sparse repairs.
    pub extra_repeat: bool,
    /// Its repairs are plain repeats. They and its filler may leave with later messages, if those come steadily.
    pub may_ride: bool,
    /// It loses packets, few others work, and none of them has more time. So its last repeat must keep its age.
    pub has_last_chance: bool,
    /// While a symbol can still be repaired, the path sends a packet this often on average, if need be as filler.
    pub packet_gap: Option<TimeDelta>,
    /// The path neither loses nor stalls.
    pub is_reliable: bool,
    /// These are copied from the estimate, for the path's queue.
    pub state: PathState,
    pub time_share: f64,
    pub congested: bool,
    pub delay: TimeDelta,
    pub window: EncodingWindow,
}

impl Allocation {
    /// All that the path carries, apart from the relay's dense repairs.
    pub fn ratio(&self) -> f64 {
        self.copies.size() + self.sparse + self.dense + f64::from(u8::from(self.extra_repeat))
    }

    /// Gives up repeats and repairs until it sends at most `most` packets for each symbol, or has none.
    pub fn limit_repeats(&mut self, most: f64) {
        self.repeats &= self.ratio() + 1.0 <= most;
        self.extra_repeat &= self.ratio() <= most;
        let spare = (most - self.copies.size()).max(0.0);
        self.sparse = self.sparse.min(spare);
        self.dense = self.dense.min(spare - self.sparse);
    }

    /// Whether the change is worth a trace point. Ratios move a little at every tick.
    pub fn differs_from(&self, other: &Self) -> bool {
        let outline = |it: &Self| {
            let tenths =
                [it.sources.size(), it.copies.size(), it.ratio()].map(|x| (x * 10.0) as u8);
            (tenths, it.staggered, it.fast_reports.is_some(), it.congested)
        };
        outline(self) != outline(other)
    }
}

/// A share of a stream's symbols, evenly scattered through it.
#[derive(Clone, Copy, Debug, Default, PartialEq)]
pub struct Share {
    from: f64,
    to: f64,
}

impl Share {
    pub const ALL: Self = Self { from: 0.0, to: 1.0 };

    pub fn size(self) -> f64 {
        self.to - self.from
    }

    /// The [points](Self::point_of) of its symbols.
    pub fn points(self) -> std::ops::Range<u32> {
        let point = |share: f64| (share * f64::from(1 << 24)).ceil() as u32;
        point(self.from)..point(self.to)
    }

    /// Multiples of the golden ratio fill an interval more evenly than those of any other number.
    #[inline]
    pub fn point_of(number: u64) -> u32 {
        (number.wrapping_mul(0x9e37_79b9_7f4a_7c15) >> 40) as u32
    }

    pub fn contains(self, number: u64) -> bool {
        self.points().contains(&Self::point_of(number))
    }

    /// The share of this `size` that follows this one, as far as there are symbols left.
    pub(super) fn next(self, size: f64) -> Self {
        // Rounding must not leave a sliver of the symbols with no path.
        Self { from: self.to, to: if self.to + size > 0.999 { 1.0 } else { self.to + size } }
    }
}
