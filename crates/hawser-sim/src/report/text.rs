//! Values as a report writes them.

use std::fmt::{self, Display, Formatter};

/// A count, with commas between its thousands.
pub(super) struct Grouped(pub u64);

impl Display for Grouped {
    fn fmt(&self, f: &mut Formatter<'_>) -> fmt::Result {
        match self.0 {
            ..1_000 => write!(f, "{}", self.0),
            count => write!(f, "{},{:03}", Self(count / 1_000), count % 1_000),
        }
    }
}
