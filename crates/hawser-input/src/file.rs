//! From a file's bytes to its text.

use std::fs::File;
use std::io::{self, ErrorKind, Read};
use std::path::Path;

use zeroize::Zeroizing;

/// Twice the file of a centre with 65,535 cranes. It stops a wrong name, such as a device's, from filling the memory.
const MAX_BYTES: u64 = 256 << 20;

/// Reads a file in UTF-8, or in UTF-16 with a byte order mark. No other encoding is guessed. The text may hold secrets.
pub fn read(file: &Path) -> io::Result<Zeroizing<String>> {
    let file = File::open(file)?;
    let too_large = || io::Error::new(ErrorKind::InvalidData, "it is over 256 MiB; check its name");
    let size = Some(file.metadata()?.len()).filter(|&it| it <= MAX_BYTES).ok_or_else(too_large)?;
    let mut bytes = Zeroizing::new(Vec::with_capacity(size as usize));
    if file.take(MAX_BYTES + 1).read_to_end(&mut bytes)? as u64 > MAX_BYTES {
        return Err(too_large());
    }
    decode(&bytes)
}

/// Whether [`read`] could open the file, but refused what is in it. Such an error has its remedy already.
pub fn is_about_contents(error: &io::Error) -> bool {
    error.kind() == ErrorKind::InvalidData
}

pub(crate) fn decode(bytes: &[u8]) -> io::Result<Zeroizing<String>> {
    let (text, _, is_malformed) = encoding_rs::UTF_8.decode(bytes);
    let text = Zeroizing::new(text.into_owned());
    // UTF-32, and UTF-16 with no mark, decode to text that is full of zeros.
    let is_wrong = |it| it == '\0' || (is_malformed && it == char::REPLACEMENT_CHARACTER);
    let Some(offset) = text.find(is_wrong) else { return Ok(text) };
    let line = crate::line_at(&text, offset);
    let message = format!("line {line} is not text in UTF-8; save the file as UTF-8");
    Err(io::Error::new(ErrorKind::InvalidData, message))
}
