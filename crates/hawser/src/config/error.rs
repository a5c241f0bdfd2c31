//! What is wrong with a file, where, and what to do about it.

use std::fmt;
use std::path::{Path, PathBuf};

use super::redact::redact;

/// A mistake in a configuration file or a builder, or a warning about one. It never holds a secret.
#[derive(Clone, Debug, PartialEq, Eq)]
pub struct ConfigError {
    file: Option<PathBuf>,
    line: Option<usize>,
    key: String,
    message: String,
    outage: bool,
}

impl ConfigError {
    /// `message` says what is wrong with `key` and, after a semicolon, the remedy. The key is empty
    /// if the fault is the whole file's.
    #[cfg_attr(feature = "internals", visibility::make(pub), doc(hidden))]
    pub(crate) fn new(key: impl fmt::Display, message: impl AsRef<str>) -> Self {
        let (key, message) = (redact(&key.to_string()), redact(message.as_ref()));
        Self { file: None, line: None, key, message, outage: false }
    }

    /// Names the file.
    #[cfg_attr(feature = "internals", visibility::make(pub), doc(hidden))]
    pub(crate) fn in_file(self, file: impl AsRef<Path>) -> Self {
        Self { file: Some(file.as_ref().to_owned()), ..self }
    }

    pub(super) fn of_mistake(mistake: hawser_input::Mistake) -> Self {
        Self { line: mistake.line, ..Self::new(mistake.key, mistake.message) }
    }

    /// Marks it as an [outage](Self::is_outage).
    #[cfg_attr(feature = "internals", visibility::make(pub), doc(hidden))]
    pub(crate) fn outage(self) -> Self {
        Self { outage: true, ..self }
    }

    /// Marks an error as an outage if a file could not be read for a reason that may pass.
    pub(super) fn of_reading(self, cause: &std::io::Error) -> Self {
        use std::io::ErrorKind::{
            InvalidData, IsADirectory, NotADirectory, NotFound, PermissionDenied,
        };
        let lasts = matches!(
            cause.kind(),
            NotFound | PermissionDenied | InvalidData | IsADirectory | NotADirectory
        );
        Self { outage: !lasts, ..self }
    }

    /// Whether this warning is of a relay or a path that cannot be used today, as when a name is not
    /// in the DNS or a token has expired. The rest of the file can run. An error is one if the disk failed or another process
    /// is in the way, so that the same file may work later.
    pub fn is_outage(&self) -> bool {
        self.outage
    }

    /// The key at fault, such as `peer[centre].path[5g].rate`.
    pub fn key(&self) -> &str {
        &self.key
    }
}

impl fmt::Display for ConfigError {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        match (&self.file, self.line) {
            (Some(file), Some(line)) => write!(f, "{}:{line}: ", file.display())?,
            (Some(file), None) => write!(f, "{}: ", file.display())?,
            (None, Some(line)) => write!(f, "line {line}: ")?,
            (None, None) => {}
        }
        if !self.key.is_empty() {
            write!(f, "{}: ", self.key)?;
        }
        f.write_str(&self.message)
    }
}

impl std::error::Error for ConfigError {}

/// The table that is being resolved, which every complaint about its keys starts with.
#[derive(Clone, Debug, Default)]
pub(super) struct Table(String);

impl Table {
    /// One at the top of the file.
    pub fn named(key: &str) -> Self {
        Self(format!("{key}."))
    }

    pub fn of_peer(name: &str) -> Self {
        Self::default().entry("peer", name)
    }

    /// The entry called `name` in this table's list `key`.
    pub fn entry(&self, key: &str, name: &str) -> Self {
        Self(format!("{}{key}[{name}].", self.0))
    }

    pub fn error(&self, key: &str, message: impl AsRef<str>) -> ConfigError {
        ConfigError::new(format_args!("{}{key}", self.0), message)
    }

    /// Names go into logs, metrics and file names, so they are kept plain.
    pub fn check_name(&self, name: &str) -> Result<(), ConfigError> {
        super::text::check_name(name).map_err(|message| self.error("name", message))
    }
}

impl fmt::Display for Table {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        f.write_str(self.0.trim_end_matches('.'))
    }
}
