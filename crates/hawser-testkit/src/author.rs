//! Messages that say which test wrote them.

use std::sync::Mutex;
use std::{fmt, process, thread};

/// The test of each author of this process, by the author's serial number.
static TESTS: Mutex<Vec<String>> = Mutex::new(Vec::new());

/// One source of messages in one test.
///
/// A message starts with its index (8 bytes), the author's process id (4) and the author's serial
/// number (4), all big-endian. Every later byte follows from those.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct Author {
    process: u32,
    serial: u32,
}

impl Author {
    /// The length of a message's header. A shorter message has only the start of it.
    pub const HEADER: usize = 16;

    /// A new author, of the test that runs on the calling thread.
    #[expect(clippy::new_without_default, reason = "each call gives a different value")]
    pub fn new() -> Self {
        let mut tests = TESTS.lock().expect("nothing panics while it holds this");
        tests.push(thread::current().name().unwrap_or("an unnamed thread").to_owned());
        Self { process: process::id(), serial: tests.len() as u32 - 1 }
    }

    /// This author's message with this index and length.
    pub fn message(self, index: u64, len: usize) -> Vec<u8> {
        let id = u64::from(self.process) << 32 | u64::from(self.serial);
        let mut bytes = [index, id].map(u64::to_be_bytes).concat();
        bytes.resize(len.max(Self::HEADER), 0);
        let seed = fastrand::Rng::with_seed(id).u64(..) ^ index;
        fastrand::Rng::with_seed(seed).fill(&mut bytes[Self::HEADER..]);
        bytes.truncate(len);
        bytes
    }

    /// Returns the index of `bytes`, if they are one of this author's messages, with the length
    /// that `len` gives for that index. Otherwise it says what they are.
    pub fn verify(self, bytes: &[u8], len: impl Fn(u64) -> usize) -> Result<u64, String> {
        match header(bytes) {
            Some((index, _)) if bytes == self.message(index, len(index)) => Ok(index),
            _ => Err(self.describe(bytes)),
        }
    }

    /// Says what `bytes` are, for a test that expected something else.
    pub fn describe(self, bytes: &[u8]) -> String {
        let len = bytes.len();
        let Some((index, author)) = header(bytes) else {
            return format!("{len} bytes, too few to name an author: {bytes:02x?}");
        };
        let written = author.message(index, len);
        match (author == self, bytes.iter().zip(written).position(|(&got, was)| got != was)) {
            (true, None) => format!("{len} bytes of this test's message {index}"),
            (true, Some(at)) => format!("this test's message {index}, CORRUPT at byte {at}"),
            (false, None) => format!("{len} bytes of a stranger's message {index}, from {author}"),
            (false, Some(_)) => {
                format!("{len} bytes that no author wrote: {:02x?}", &bytes[..len.min(48)])
            }
        }
    }
}

impl fmt::Display for Author {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        let tests = TESTS.lock().expect("nothing panics while it holds this");
        match tests.get(self.serial as usize).filter(|_| self.process == process::id()) {
            Some(test) => write!(f, "test {test}"),
            None => write!(f, "process {}", self.process),
        }
    }
}

fn header(bytes: &[u8]) -> Option<(u64, Author)> {
    let [index, id] = bytes.as_chunks().0.first_chunk()?.map(u64::from_be_bytes);
    Some((index, Author { process: (id >> 32) as u32, serial: id as u32 }))
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn a_strangers_message_is_told_from_a_damaged_one() {
        let author = Author::new();
        let verify = |bytes: &[u8]| author.verify(bytes, |_| 99);
        let good = author.message(7, 99);
        assert_eq!(verify(&good), Ok(7));
        assert_eq!(verify(&good[..98]).unwrap_err(), "98 bytes of this test's message 7");

        let why = verify(&Author::new().message(7, 99)).unwrap_err();
        assert!(
            why.contains("stranger's message 7, from test author::tests::a_strangers"),
            "{why}"
        );
        let other_run = Author { process: 0, ..author };
        assert!(verify(&other_run.message(7, 99)).unwrap_err().ends_with("from process 0"));

        for at in 0..good.len() {
            let mut damaged = good.clone();
            damaged[at] ^= 1;
            let why = verify(&damaged).unwrap_err();
            assert!(!why.contains("stranger"), "byte {at}: {why}");
            assert!(at < Author::HEADER || why.ends_with(&format!("CORRUPT at byte {at}")));
        }
    }
}
