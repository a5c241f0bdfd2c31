//! Serde's complaints, in the words of the file in place of Rust's.

use std::fmt::Display;

use serde::de::{self, Expected, Unexpected};

/// What is wrong with a value, and where that starts in the text.
#[derive(Debug, thiserror::Error)]
#[error("{message}")]
pub struct Error {
    message: String,
    pub offset: Option<usize>,
}

impl Error {
    /// Gives it a place, unless it has one.
    pub fn at(self, offset: usize) -> Self {
        Self { offset: self.offset.or(Some(offset)), ..self }
    }

    pub fn expected_one_of(choices: &[&str]) -> Self {
        de::Error::custom(format_args!("expected one of \"{}\"", choices.join("\", \"")))
    }
}

impl de::Error for Error {
    fn custom<T: Display>(message: T) -> Self {
        Self { message: message.to_string(), offset: None }
    }

    fn invalid_type(found: Unexpected<'_>, expected: &dyn Expected) -> Self {
        let found = match found {
            Unexpected::Bool(value) => value.to_string(),
            Unexpected::Signed(number) => number.to_string(),
            Unexpected::Unsigned(number) => number.to_string(),
            Unexpected::Float(number) => format!("{number:?}"),
            Unexpected::Str(text) => format!("{text:?}"),
            Unexpected::Seq => "a list".into(),
            Unexpected::Map => "a table".into(),
            _ => "this".into(),
        };
        Self::custom(format_args!("expected {}, not {found}", plain(&expected.to_string())))
    }

    fn invalid_value(found: Unexpected<'_>, expected: &dyn Expected) -> Self {
        Self::invalid_type(found, expected)
    }

    fn invalid_length(length: usize, expected: &dyn Expected) -> Self {
        let expected = expected.to_string();
        Self::custom(format_args!("expected {}, not a list of {length}", plain(&expected)))
    }

    fn unknown_variant(choice: &str, choices: &'static [&'static str]) -> Self {
        Self::custom(format_args!("{}, not `{choice}`", Self::expected_one_of(choices)))
    }
}

/// Translates what serde's own visitors say that they expect.
fn plain(expected: &str) -> String {
    let length = || expected.replace(|it: char| !it.is_ascii_digit(), "");
    match expected {
        "u8" => "a whole number from 0 to 255".into(),
        "u16" => "a whole number from 0 to 65535".into(),
        "u32" => "a whole number from 0 to 4294967295".into(),
        "u64" | "usize" => "a whole number from 0".into(),
        "i8" | "i16" | "i32" | "i64" | "isize" => "a whole number".into(),
        "f32" | "f64" => "a number".into(),
        "a boolean" => "true or false".into(),
        "a string" | "a character" | "variant identifier" => "text in quotes".into(),
        "path string" => "a file's name in quotes".into(),
        "a sequence" => "a list".into(),
        "unit" => "no value".into(),
        _ if let Some(kind) = expected.strip_prefix("a nonzero ") => {
            plain(kind).replace("from 0", "from 1")
        }
        _ if ["a map", "struct ", "enum ", " variant"].iter().any(|it| expected.contains(it)) => {
            "a table".into()
        }
        _ if ["tuple", "an array", " in sequence"].iter().any(|it| expected.contains(it)) => {
            format!("a list of {}", length())
        }
        _ => expected.into(),
    }
}
