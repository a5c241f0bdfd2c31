//! Reads text files and TOML as people save and type them.
//!
//! What has one meaning gives the same result as a clean file. Anything else is refused, with its line and its cause in
//! the words of the file. Configuration, inventories, keys and scenarios all come in through here.

mod file;
mod syntax;
#[cfg(test)]
mod tests;
mod value;
mod wording;

use std::fmt;

use serde::de::DeserializeOwned;
use toml::Spanned;
use toml::de::{DeTable, DeValue};

pub use file::{is_about_contents, read};

/// Text that is valid TOML.
pub struct Document<'a> {
    text: &'a str,
    root: Spanned<DeValue<'a>>,
}

/// Why a document is refused. It does not quote the line, which may hold a secret.
#[derive(Clone, Debug, thiserror::Error)]
pub struct Mistake {
    /// Counted from 1.
    pub line: Option<usize>,
    /// Such as `peer[0].path[1].rate`. It is empty if the fault is not in one key.
    pub key: String,
    /// What is wrong.
    pub message: String,
}

impl<'a> Document<'a> {
    /// Checks the syntax.
    pub fn parse(text: &'a str) -> Result<Self, Mistake> {
        let table = DeTable::parse(text).map_err(|error| {
            let line = error.span().map(|span| line_at(text, span.start));
            Mistake { line, key: String::new(), message: syntax::explain(&error, text) }
        })?;
        Ok(Self { text, root: Spanned::new(table.span(), DeValue::Table(table.into_inner())) })
    }

    /// Whether it has this key at the top.
    pub fn has(&self, key: &str) -> bool {
        self.root.get_ref().get(key).is_some()
    }

    /// What it says.
    pub fn read<T: DeserializeOwned>(&self) -> Result<T, Mistake> {
        serde_path_to_error::deserialize(value::Value::of(&self.root)).map_err(|error| Mistake {
            line: error.inner().offset.map(|offset| line_at(self.text, offset)),
            key: error.path().to_string().trim_matches('.').to_owned(),
            message: error.inner().to_string(),
        })
    }
}

/// `text` without the spaces around it, including those of no width, which come with text from web pages.
pub fn trim(text: &str) -> &str {
    text.trim_matches(|it: char| it.is_whitespace() || has_no_width(it))
}

fn has_no_width(character: char) -> bool {
    matches!(character, '\u{ad}' | '\u{200b}'..='\u{200f}' | '\u{202a}'..='\u{202e}' | '\u{2060}' | '\u{feff}')
}

fn line_at(text: &str, offset: usize) -> usize {
    1 + text.bytes().take(offset).filter(|&byte| byte == b'\n').count()
}

impl fmt::Display for Mistake {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        if let Some(line) = self.line {
            write!(f, "line {line}: ")?;
        }
        if !self.key.is_empty() {
            write!(f, "{}: ", self.key)?;
        }
        f.write_str(&self.message)
    }
}
