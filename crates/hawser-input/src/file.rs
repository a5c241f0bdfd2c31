//! From a file's bytes to its text.

use std::fs::File;
use std::io::{self, ErrorKind, Read};
use std::path::Path;

use toml::de::DeTable;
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
    if let Some(offset) = keys_within_utf_16(bytes) {
        let before = Zeroizing::new(encoding_rs::UTF_8.decode(&bytes[..offset]).0.into_owned());
        let line = crate::line_at(&before, before.len());
        let message = format!(
            "line {line} goes on in UTF-8, but the file began in UTF-16; save the file as UTF-8, and add that text again"
        );
        return Err(io::Error::new(ErrorKind::InvalidData, message));
    }
    // UTF-32, and UTF-16 with no mark, decode to text that is full of zeros.
    let is_wrong = |it| it == '\0' || (is_malformed && it == char::REPLACEMENT_CHARACTER);
    let Some(offset) = text.find(is_wrong) else { return Ok(text) };
    let line = crate::line_at(&text, offset);
    let message = format!("line {line} is not text in UTF-8; save the file as UTF-8");
    Err(io::Error::new(ErrorKind::InvalidData, message))
}

/// Where a file in UTF-16 has keys in UTF-8, as a shell appends them. They would read as Chinese, and could be a part of
/// a comment. Real Chinese has no zero bytes either, but its bytes are not TOML.
fn keys_within_utf_16(bytes: &[u8]) -> Option<usize> {
    let ([0xff, 0xfe, rest @ ..] | [0xfe, 0xff, rest @ ..]) = bytes else { return None };
    let sets_a_key =
        |it: &str| it.contains('=') && DeTable::parse(it).is_ok_and(|it| !it.get_ref().is_empty());
    let mut offset = 2;
    for run in rest.as_chunks::<2>().0.split(|unit| unit.contains(&0)) {
        let text = Zeroizing::new(String::from_utf8_lossy(run.as_flattened()).into_owned());
        if sets_a_key(&text) || text.lines().any(sets_a_key) {
            return Some(offset);
        }
        offset += 2 * (run.len() + 1);
    }
    None
}
