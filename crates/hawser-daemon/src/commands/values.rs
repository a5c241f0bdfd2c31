//! Values on the command line, and what is said of a wrong one.

use std::error::Error;
use std::num::{ParseFloatError, ParseIntError};
use std::time::Duration;

use clap::error::ContextKind;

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

/// Parses the command line, or ends the process with clap's message. A bad number is explained in plain words.
pub fn parse<Program: clap::Parser>() -> Program {
    Program::try_parse().unwrap_or_else(|error| {
        let expected = match error.source() {
            Some(cause) if cause.is::<ParseIntError>() => {
                "a whole number in range, with no comma and no unit"
            }
            Some(cause) if cause.is::<ParseFloatError>() => {
                "a number such as 1.5, with no comma and no unit"
            }
            _ => error.exit(),
        };
        let [value, name] = [ContextKind::InvalidValue, ContextKind::InvalidArg]
            .map(|kind| error.get(kind).map(ToString::to_string).unwrap_or_default());
        let message =
            format!("invalid value '{}' for '{name}': expected {expected}\n", value.escape_debug());
        clap::Error::raw(error.kind(), message).exit()
    })
}
