//! Messages that say which send they are, and whose every other byte follows from that.

use crate::record::Label;

/// Starts every message, and so must never be seen on a path.
pub const MARK: &[u8; 8] = b"IN CLEAR";
pub const SHORTEST: usize = 16;

pub fn write(stream: u16, Label { host, index, len }: Label, out: &mut Vec<u8>) {
    let name = u64::from(stream) << 48 | u64::from(host) << 32 | u64::from(index);
    out.clear();
    out.extend(MARK);
    out.extend(name.to_be_bytes());
    out.resize(len as usize, 0);
    fastrand::Rng::with_seed(name.wrapping_mul(0x2545_f491_4f6c_dd1d)).fill(&mut out[SHORTEST..]);
}

/// The label of `bytes`, if they are what [`write`] gives for it.
pub fn read(stream: u16, bytes: &[u8], scratch: &mut Vec<u8>) -> Option<Label> {
    let name = u64::from_be_bytes(*bytes.get(MARK.len()..)?.first_chunk()?);
    let label = Label { host: (name >> 32) as u8 & 1, index: name as u32, len: bytes.len() as u32 };
    write(stream, label, scratch);
    (scratch == bytes).then_some(label)
}

#[test]
fn any_wrong_byte_and_any_other_stream_is_noticed() {
    let (mut bytes, mut scratch) = (Vec::new(), Vec::new());
    write(3, Label { host: 1, index: 77, len: 99 }, &mut bytes);
    assert_eq!(read(3, &bytes, &mut scratch).map(|label| label.index), Some(77));
    assert!(read(4, &bytes, &mut scratch).is_none());
    for place in 0..bytes.len() {
        let mut wrong = bytes.clone();
        wrong[place] ^= 1;
        assert!(read(3, &wrong, &mut scratch).is_none(), "byte {place}");
    }
}
