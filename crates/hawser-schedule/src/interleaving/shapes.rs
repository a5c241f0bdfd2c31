//! The branches of an interleaver, and the shapes of packet that they make.
//!
//! The lags are from the search in `journal/decisions/repair-shape.md`.

use std::ops::Range;

use hawser_wire::TimeDelta;

use super::EncodingWindow;

/// A set of branches, as one bit for each.
pub type Branches = u16;

/// The branches of one kind of packet. A packet takes one symbol from each that has one ready.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct Shape(pub Branches);

impl Shape {
    pub const COPY: Self = Self(0b1);
    /// The new symbol, coded with one older symbol that is near its deadline.
    pub const STAGGERED_COPY: Self = Self(0b11 << 1);
    /// These wait for the next frame, since each would need a send of its own at every hop.
    pub const SMALL_COPY: Self = Self(0b1 << 3);
    /// An urgent symbol's last repeat. It uses some of the margin after the last chance.
    pub const EXTRA_REPEAT: Self = Self(0b1 << 4);
    /// Sparse repairs of the degrees one, two and three, and then the second repeats.
    pub const SPARSE: [Self; 4] =
        [Self(0b1 << 5), Self(0b11 << 6), Self(0b111 << 8), Self(0b1 << 11)];
    /// The branches of all copies and extra repeats, and those of all shapes. Lower branches are served first.
    pub const COPIES: Branches = (1 << 5) - 1;
    pub const ALL: Branches = (1 << SOURCES) - 1;
    /// A symbol in one of these makes a packet due at once.
    pub const AT_ONCE: Branches = 0b11;

    /// The age at which the symbol of its first branch cannot wait.
    pub fn due_age(self, window: &EncodingWindow) -> TimeDelta {
        LAGS[self.0.trailing_zeros() as usize].ages(window).end
    }

    /// The shapes that have any of these branches, in the order in which they are served.
    #[inline]
    pub fn with_any_of(mut branches: Branches) -> impl Iterator<Item = Self> {
        const OF_BRANCH: [Shape; SOURCES] = {
            let ([one, two, three, second], staggered) = (Shape::SPARSE, Shape::STAGGERED_COPY);
            let (copy, small, extra) = (Shape::COPY, Shape::SMALL_COPY, Shape::EXTRA_REPEAT);
            [copy, staggered, staggered, small, extra, one, two, two, three, three, three, second]
        };
        std::iter::from_fn(move || {
            let shape = *OF_BRANCH.get(branches.trailing_zeros() as usize)?;
            branches &= !shape.0;
            Some(shape)
        })
    }
}

/// These two are in no shape, and have no lags: a [lane](crate::lane) takes their symbols by rules of its own.
pub const SOURCES: usize = 12;
pub const REPEATS: usize = 13;
pub(super) const BRANCHES: usize = 14;

pub(super) const LAGS: [Lags; SOURCES] = [
    Lags::between(0.0, 0.0),
    Lags::between(0.0, 0.0),
    Lags::optional_from(0.72),
    Lags::NEXT_SEND,
    Lags::between(1.04, 1.04),
    Lags::between(0.95, 0.97),
    // If the early branch could wait much longer, its symbols would be neighbours of the late
    // branch's, and one fade would take both.
    Lags::between(0.29, 0.7),
    Lags::between(0.98, 1.0),
    Lags::between(0.13, 0.55),
    Lags::between(0.45, 0.86),
    Lags::between(0.98, 1.0),
    // A second whole repeat goes halfway, so that one fade seldom takes both.
    Lags::between(0.45, 0.5),
];

/// The branches whose symbols must leave at a later time. A frame's first ones leave sooner, so that its last can.
pub(super) const DELAYED: Branches = 0b1111_1111 << 4;

/// When one branch gives up a symbol, in parts of 2^16 of [`EncodingWindow::last_chance`].
#[derive(Clone, Copy)]
pub(super) struct Lags {
    /// From this age on, if the other branches have a symbol ready too.
    ready: u32,
    /// At this age, whatever the other branches have.
    forced: u32,
    /// It waits for packets that leave anyway, for about one frame.
    waits_for_a_send: bool,
}

impl Lags {
    const NEXT_SEND: Self = Self { waits_for_a_send: true, ..Self::between(0.0, 0.0) };
    const NEVER: u32 = u32::MAX;

    const fn between(ready: f64, forced: f64) -> Self {
        let [ready, forced] = [(ready * 65_536.0) as u32, (forced * 65_536.0) as u32];
        Self { ready, forced, waits_for_a_send: false }
    }

    /// The symbol is only added to another branch's, and never costs a packet of its own.
    const fn optional_from(ready: f64) -> Self {
        Self { forced: Self::NEVER, ..Self::between(ready, 0.0) }
    }

    /// From the age at which a symbol is ready to that at which it is forced.
    #[inline]
    pub fn ages(self, window: &EncodingWindow) -> Range<TimeDelta> {
        if self.waits_for_a_send {
            return window.small_hold..window.small_hold;
        }
        let age = |lag: u32| {
            TimeDelta::from_nanos(window.last_chance.as_nanos().wrapping_mul(lag.into()) >> 16)
        };
        age(self.ready)..if self.forced == Self::NEVER {
            TimeDelta::from_nanos(u64::MAX)
        } else {
            age(self.forced)
        }
    }
}

/// The branches of a set, ascending.
#[inline]
pub(super) fn each(mut set: Branches) -> impl Iterator<Item = usize> {
    std::iter::from_fn(move || {
        let branch = (set != 0).then(|| set.trailing_zeros() as usize)?;
        set &= set - 1;
        Some(branch)
    })
}
