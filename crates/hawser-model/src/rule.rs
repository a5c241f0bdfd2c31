//! The language of schedules: each path has lanes, and each lane mixes what its taps pick.
//!
//! A *lag* is an age as a fraction of the path's horizon, so that a rule carries over to other
//! delays and deadlines.

use serde::{Deserialize, Serialize};

/// What the sender and the relays put on each path.
#[derive(Clone, Debug, Default, Deserialize, Serialize)]
#[serde(default, deny_unknown_fields)]
pub struct Rule {
    /// One for each of the world's paths, in its order.
    pub paths: Vec<PathRule>,
    /// How long a short message waits for others to share its symbol.
    pub hold_ms: f64,
}

/// What one path carries.
#[derive(Clone, Debug, Default, Deserialize, Serialize)]
#[serde(default, deny_unknown_fields)]
pub struct PathRule {
    /// When several are ready and the path has room, the first in this list goes.
    pub lanes: Vec<Lane>,
    /// Or rather, the one that is due first.
    pub by_urgency: bool,
    /// What the relay adds.
    pub recoding: Option<Recoding>,
}

/// A relay's dense mixes of all that it lately forwarded.
#[derive(Clone, Copy, Debug, Deserialize, Serialize)]
#[serde(deny_unknown_fields)]
pub struct Recoding {
    /// Recoded datagrams for each one forwarded.
    pub rate: f64,
    /// How long the relay holds a datagram, as a lag.
    pub hold: f64,
}

/// A series of like datagrams. One that names a single symbol travels as a source.
#[derive(Clone, Debug, Deserialize, Serialize)]
#[serde(deny_unknown_fields)]
pub struct Lane {
    /// Which symbols it serves, by size.
    #[serde(default)]
    pub sizes: Sizes,
    /// Which share of those, as a part of 0 to 1; lanes with disjoint parts stripe the stream.
    pub stripe: Option<(f64, f64)>,
    /// Datagrams for each symbol served. Taps that fall due alone add to it.
    pub rate: f64,
    /// What each datagram mixes.
    pub shape: Shape,
}

/// A class of symbols. A repair is as long as its longest symbol, so it pays to keep them apart.
#[derive(Clone, Copy, Debug, Default, Deserialize, PartialEq, Serialize)]
#[serde(rename_all = "snake_case")]
pub enum Sizes {
    /// Every symbol.
    #[default]
    All,
    /// Those of up to 256 bytes.
    Small,
    /// The rest.
    Large,
}

/// What a lane's datagrams mix.
#[derive(Clone, Debug, Deserialize, Serialize)]
#[serde(deny_unknown_fields, rename_all = "snake_case")]
pub enum Shape {
    /// Every tap adds its next `1 / rate` symbols. A repair is ready when all taps have that many
    /// of their least lag, or when one tap's next symbol reaches its greatest.
    Taps(Vec<Tap>),
    /// The parity of a Reed-Solomon block code, which all paths with the same period share.
    Block {
        /// A block is the symbols born in one such period.
        period_ms: f64,
        /// Parity is spread over this part of the time from the block's end to its first expiry.
        spread: (f64, f64),
    },
}

/// A cursor that walks through a lane's symbols in order.
#[derive(Clone, Copy, Debug, Default, Deserialize, Serialize)]
#[serde(default, deny_unknown_fields)]
pub struct Tap {
    /// `(i, k)`: the symbols go round-robin into `k` branches, and it uses only branch `i`. Its
    /// stride shrinks to match, so `k` such taps at a rate of `1 / k` give one symbol each.
    pub hand: Option<(usize, usize)>,
    /// It takes no symbol of a lesser lag.
    pub least: f64,
    /// A symbol that waits this much longer forces a repair.
    pub slack: f64,
    /// It also takes this many of the symbols that it took last, rounded down.
    pub overlap: f64,
    /// It also takes every older symbol up to this lag, which makes it a dense band.
    pub reach: f64,
}

impl Lane {
    /// This share of the symbols as they are, once they are of this lag.
    pub fn plain(share: f64, lag: f64) -> Self {
        let shape = Shape::Taps(vec![Tap { least: lag, ..Tap::default() }]);
        Self { sizes: Sizes::All, stripe: Some((0.0, share)), rate: 1.0, shape }
    }
}

impl Sizes {
    pub(crate) fn include(self, bytes: usize) -> bool {
        const SMALL_BYTES: usize = 256;
        self == Self::All || (self == Self::Small) == (bytes <= SMALL_BYTES)
    }
}
