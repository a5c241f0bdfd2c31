//! Sets of numbers, written as ranges.

use std::collections::BTreeSet;

use hawser::config::text::Text;

/// The numbers of some cranes or relays, such as `"1-250, 300"`.
#[derive(Clone, Debug, PartialEq, Eq)]
pub struct Numbers(BTreeSet<u16>);

impl Numbers {
    /// Each once, ascending.
    pub fn iter(&self) -> impl Iterator<Item = u16> {
        self.0.iter().copied()
    }

    pub fn contains(&self, number: u16) -> bool {
        self.0.contains(&number)
    }
}

impl Text for Numbers {
    const EXPECTED: &str = "numbers up to 65535 and ascending ranges, such as \"1-250, 300\"";

    fn from_text(text: &str) -> Option<Self> {
        let mut numbers = BTreeSet::new();
        for part in text.split(',') {
            let (first, last) = part.split_once('-').unwrap_or((part, part));
            let range = first.trim().parse::<u16>().ok()?..=last.trim().parse().ok()?;
            if range.is_empty() {
                return None;
            }
            numbers.extend(range);
        }
        Some(Self(numbers))
    }

    fn to_text(&self) -> String {
        self.iter().map(|number| number.to_string()).collect::<Vec<_>>().join(", ")
    }
}

impl<'de> serde::Deserialize<'de> for Numbers {
    fn deserialize<D: serde::Deserializer<'de>>(deserializer: D) -> Result<Self, D::Error> {
        hawser::config::text::deserialize(deserializer)
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn ranges_include_both_ends_and_nonsense_is_refused() {
        assert_eq!(Numbers::from_text("7, 1-3,2").unwrap().to_text(), "1, 2, 3, 7");
        for text in ["", "3-1", "1-", "1..3", "1,,2", "65536", "1-2-3"] {
            assert_eq!(Numbers::from_text(text), None, "{text}");
        }
    }
}
