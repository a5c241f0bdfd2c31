//! Values on the command line that no file has.

use std::time::Duration;

/// A length of time, such as `30s` or `90 days`.
pub fn duration(text: &str) -> Result<Duration, String> {
    if has_unit(text, "M") {
        return Err(MINUTES_OR_MONTHS.into());
    }
    let expected = |_| "expected a number and a unit, such as 30s, 90days or 1year".into();
    humantime::parse_duration(&text.trim().to_lowercase()).map_err(expected)
}

/// The same where months are as likely as minutes.
pub fn lifetime(text: &str) -> Result<Duration, String> {
    if has_unit(text, "m") { Err(MINUTES_OR_MONTHS.into()) } else { duration(text) }
}

const MINUTES_OR_MONTHS: &str = "this unit is ambiguous; write `min` or `months`";

fn has_unit(text: &str, unit: &str) -> bool {
    text.split(|it: char| !it.is_alphabetic()).any(|it| it == unit)
}
