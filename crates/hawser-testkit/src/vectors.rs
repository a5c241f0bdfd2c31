//! The test vectors of `docs/vectors.txt`, which come from a separate implementation.

use std::sync::LazyLock;

/// It is read at run time, so that a change to the file rebuilds nothing. A test runs in its crate's folder.
static FILE: LazyLock<String> =
    LazyLock::new(|| std::fs::read_to_string("../../docs/vectors.txt").unwrap());

/// The vector of this name.
pub fn vector(name: &str) -> Vec<u8> {
    let (_, from_value) = FILE.split_once(&format!("\n{name} ")).expect(name);
    let lines = from_value.lines().take_while(|line| line.starts_with(' '));
    let digits: String = lines.flat_map(str::split_whitespace).collect();
    let byte = |at| u8::from_str_radix(&digits[at..at + 2], 16).unwrap();
    assert!(!digits.is_empty(), "{name}");
    (0..digits.len()).step_by(2).map(byte).collect()
}

/// The same, for a vector of 32 bytes.
pub fn key(name: &str) -> [u8; 32] {
    vector(name).try_into().unwrap()
}

/// The bytes that `write` appends.
pub fn written(write: impl FnOnce(&mut Vec<u8>)) -> Vec<u8> {
    let mut out = Vec::new();
    write(&mut out);
    out
}
