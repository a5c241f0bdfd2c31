//! Values as a report writes them.

use std::fmt::{self, Display, Formatter};

/// Text from a scenario, made safe as the content of an element.
pub(super) struct Escaped<T>(pub T);

impl<T: Display> Display for Escaped<T> {
    fn fmt(&self, f: &mut Formatter<'_>) -> fmt::Result {
        f.write_str(&self.0.to_string().replace('&', "&amp;").replace('<', "&lt;"))
    }
}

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
