//! What the operator chooses about a stream's redundancy.

use std::fmt;
use std::str::FromStr;

use hawser_wire::TimeDelta;

/// How much redundancy a sender adds, and on which paths.
#[derive(Clone, Copy, Debug, Default, PartialEq)]
pub struct Redundancy {
    /// The scheduling policy. By default it [follows the deadline](Policy::for_deadline).
    pub policy: Option<Policy>,
    /// The fraction of messages that may miss the deadline with one path cut.
    // Off by default: `SendEntry::target_miss` says why, and when to turn it on. See
    // journal/decisions/redundancy-that-sets-itself.md.
    pub target_miss: Option<f64>,
    /// The overhead budget: the most bytes on the wire for each byte of messages.
    // Off by default: `SendEntry::budget` says why, and when to turn it on. See
    // journal/decisions/redundancy-that-sets-itself.md.
    pub budget: Option<f64>,
    /// Whether a short, lossy hop repairs what its far side says that it lacks. By default it does.
    pub hop_receipts: Option<bool>,
}

/// How the sender spreads source and repair symbols over the paths.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Policy {
    /// Sources and repairs, spread over the paths in proportion to their rates.
    Proportional,
    /// A copy of every source on every path, with no FEC. It is the baseline for comparisons.
    // It needs no decoding, and misses less on a few networks. It is off by default, because it
    // mostly misses far more for as many bytes. Turn it on to compare, or where `hawser sim` shows
    // that it does better. See journal/decisions/worse-than-copies.md.
    Copies,
    /// As little as possible on the slower paths while the fastest path is healthy.
    // With all paths up, it sent 1.21 bytes for each byte in the simulator, against 2.81. It is off
    // by default under a deadline of 250 ms, because a cut must then be noticed and made good in
    // time: ten cuts cost 0.012%, against 0.009%. Turn it on where bytes on the slower paths are
    // dear. See journal/decisions/redundancy-that-sets-itself.md.
    Lean,
}

impl Policy {
    /// Every policy.
    pub const ALL: [Self; 3] = [Self::Proportional, Self::Copies, Self::Lean];

    /// The default for a stream with this deadline. From 250 ms on there is time to notice a cut and to
    /// send again on another path, so the stream need not pay for that beforehand.
    pub fn for_deadline(deadline: TimeDelta) -> Self {
        const TIME_TO_REACT: TimeDelta = TimeDelta::from_millis(250);
        if deadline >= TIME_TO_REACT { Self::Lean } else { Self::Proportional }
    }

    /// Its name in configuration files and on the command line.
    pub fn name(self) -> &'static str {
        match self {
            Self::Proportional => "proportional",
            Self::Copies => "copies",
            Self::Lean => "lean",
        }
    }
}

impl fmt::Display for Policy {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        f.write_str(self.name())
    }
}

impl FromStr for Policy {
    type Err = UnknownPolicy;

    fn from_str(name: &str) -> Result<Self, UnknownPolicy> {
        let known = Self::ALL.into_iter().find(|policy| policy.name() == name);
        known.ok_or_else(|| UnknownPolicy(name.to_owned()))
    }
}

/// A name that is not a [`Policy`].
#[derive(Debug, thiserror::Error)]
#[error("unknown policy `{0}`; use one of: {names}", names = Policy::ALL.map(Policy::name).join(", "))]
pub struct UnknownPolicy(String);
