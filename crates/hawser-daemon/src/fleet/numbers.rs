//! Sets of numbers, written as ranges.

use std::collections::BTreeSet;
use std::fmt;
use std::ops::RangeInclusive;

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

    /// The first number that this text has twice.
    pub(super) fn first_repeated(text: &str) -> Option<u16> {
        let mut seen = BTreeSet::new();
        text.split(',').filter_map(range).flatten().find(|&it| !seen.insert(it))
    }

    /// Returns whether any is left.
    pub(super) fn retain(&mut self, keeps: impl Fn(u16) -> bool) -> bool {
        self.0.retain(|&it| keeps(it));
        !self.0.is_empty()
    }
}

impl FromIterator<u16> for Numbers {
    fn from_iter<I: IntoIterator<Item = u16>>(numbers: I) -> Self {
        Self(numbers.into_iter().collect())
    }
}

/// With a range for each run of neighbours.
impl fmt::Display for Numbers {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        let all = Vec::from_iter(self.iter());
        let ranges = all.chunk_by(|a, b| b - a == 1).map(|it| match it {
            [first, .., last] => format!("{first}-{last}"),
            _ => it[0].to_string(),
        });
        f.write_str(&Vec::from_iter(ranges).join(", "))
    }
}

impl Text for Numbers {
    const EXPECTED: &str = "numbers up to 65535 and ascending ranges, such as \"1-250, 300\"";

    fn from_text(text: &str) -> Option<Self> {
        let ranges = text.split(',').map(range).collect::<Option<Vec<_>>>()?;
        Self::cause(text).is_none().then(|| Self(ranges.into_iter().flatten().collect()))
    }

    /// Finds a comma that could also separate the thousands of one number.
    fn cause(text: &str) -> Option<String> {
        let is_no_digit = |it: char| !it.is_ascii_digit();
        text.split(',').zip(text.split(',').skip(1)).find_map(|(before, after)| {
            let (thousands, rest) = (before.rsplit(is_no_digit).next()?, after.split(is_no_digit).next()?);
            let is_grouped = thousands.starts_with(|it| it != '0') && rest.len() == 3;
            range(&format!("{before}{after}")).filter(|_| is_grouped)?;
            Some(format!(
                "the comma in `{thousands},{rest}` is ambiguous, since it may separate thousands; write \
                 `{thousands}{rest}` for one number, or put a space after the comma for two"
            ))
        })
    }

    fn to_text(&self) -> String {
        self.to_string()
    }
}

/// One number, or an ascending range. Word processors turn its hyphen into a dash.
fn range(text: &str) -> Option<RangeInclusive<u16>> {
    let (first, last) = text.split_once(['-', '–']).unwrap_or((text, text));
    let range = first.trim().parse().ok()?..=last.trim().parse().ok()?;
    (!range.is_empty()).then_some(range)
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
    fn a_comma_that_may_separate_thousands_is_refused() {
        for text in ["1,001-1,003", "1,250", "1-1,500", "7, 2,251-2,500", "1,001-1003", "65,535"] {
            assert!(Numbers::parse(text).unwrap_err().contains("thousands"), "{text}");
        }
        for (text, count) in
            [("1, 250", 2), ("1-250,300", 251), ("100,200", 2), ("1-5,100-104", 10), ("001,002", 2)]
        {
            assert_eq!(Numbers::parse(text).unwrap().iter().count(), count, "{text}");
        }
    }

    #[test]
    fn ranges_include_both_ends_and_nonsense_is_refused() {
        assert_eq!(Numbers::from_text("7, 1-3,2").unwrap().to_text(), "1-3, 7");
        for text in ["", "3-1", "1-", "1..3", "1,,2", "65536", "1-2-3", "1.001", "1 001"] {
            assert_eq!(Numbers::from_text(text), None, "{text}");
        }
    }
}
