//! Tells one version of a configuration file from another.

use std::fmt;

/// The start of a hash of a file's text, whatever its encoding and the ends of its lines. It reveals no secret.
#[derive(Clone, Copy, PartialEq, Eq)]
pub struct FileHash(u128);

impl FileHash {
    /// That of this text.
    pub fn of(text: &str) -> Self {
        let mut hasher = blake3::Hasher::new();
        text.trim_end().split('\r').for_each(|part| _ = hasher.update(part.as_bytes()));
        Self(u128::from_be_bytes(
            *hasher.finalize().as_bytes().first_chunk().expect("it is longer"),
        ))
    }
}

/// The debug output of settings does not depend on their secrets.
impl fmt::Debug for FileHash {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        f.debug_tuple("FileHash").finish_non_exhaustive()
    }
}

impl fmt::Display for FileHash {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        write!(f, "{:032x}", self.0)
    }
}
