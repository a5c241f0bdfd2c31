//! A stream's priority.

use std::fmt;
use std::str::FromStr;

/// The order in which streams are served. It is strict: a stream gets only the capacity that the
/// higher ones and their redundancy leave. Only light streams may overtake a heavy one, with up to a
/// tenth of a path. Streams of one priority share evenly, and a much shorter deadline goes first.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, PartialOrd, Ord, Hash)]
pub enum Priority {
    /// For commands and status. A small stream is also repeated on every path, whatever its budget.
    High,
    /// For video, and the default.
    #[default]
    Normal,
    /// For bulk data.
    Low,
}

impl Priority {
    /// Every priority, highest first.
    pub const ALL: [Self; 3] = [Self::High, Self::Normal, Self::Low];

    /// Its name in configuration files.
    pub fn name(self) -> &'static str {
        match self {
            Self::High => "high",
            Self::Normal => "normal",
            Self::Low => "low",
        }
    }
}

impl fmt::Display for Priority {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        f.write_str(self.name())
    }
}

impl FromStr for Priority {
    type Err = UnknownPriority;

    fn from_str(name: &str) -> Result<Self, UnknownPriority> {
        let known = Self::ALL.into_iter().find(|priority| priority.name() == name);
        known.ok_or_else(|| UnknownPriority(name.to_owned()))
    }
}

/// A name that is not a [`Priority`].
#[derive(Debug, thiserror::Error)]
#[error("unknown priority `{0}`; use one of: {names}", names = Priority::ALL.map(Priority::name).join(", "))]
pub struct UnknownPriority(String);
