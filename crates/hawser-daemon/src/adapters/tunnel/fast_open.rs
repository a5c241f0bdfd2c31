//! Keeps cookies for TCP Fast Open from clients. With one, a client's write is taken before its connection has been seen.

use super::segment::Segment;

/// An option for experiments, which a host ignores. See RFC 4727.
const IGNORED: u8 = 253;

/// If `packet` is a server's SYN with a cookie, returns it with that option made meaningless. `segment` is parsed from it.
pub(super) fn without_cookie(segment: &Segment<'_>, packet: &[u8]) -> Option<Vec<u8>> {
    let (header, _) = segment.tcp.as_ref().filter(|it| it.0.syn() && it.0.ack())?;
    let mut options = std::iter::successors(Some(header.options()), |it| match it {
        [1, rest @ ..] => Some(rest),
        [2..=255, len @ 2..=255, ..] => it.get(usize::from(*len)..),
        _ => None,
    });
    // See RFC 7413, and RFC 6994 for the older form.
    let option =
        options.find(|it| matches!(it, [34, 4..=255, ..] | [254, 5..=255, 0xf9, 0x89, ..]))?;
    let &[kind, len, high, low] = option.first_chunk()?;
    // The next two bytes make up for the new kind, so that every checksum around them stays right.
    let words =
        [[kind, len], [high, low], [!IGNORED, !len]].map(|it| u32::from(u16::from_be_bytes(it)));
    let [.., high, low] = (words.iter().sum::<u32>() % 0xffff).to_be_bytes();
    let (at, mut changed) = (option.as_ptr().addr() - packet.as_ptr().addr(), packet.to_vec());
    changed[at..at + 4].copy_from_slice(&[IGNORED, len, high, low]);
    Some(changed)
}
