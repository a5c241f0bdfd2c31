//! Joins the parts of records that were too long for one hop.
//!
//! So a narrow hop costs datagrams only where it is: the symbols, the other hop and the other paths stay as they are.
//! Unlike IP fragments, each part is authenticated before it is kept, and waits in its own trunk's memory. A record
//! that has lost a part is lost, and FEC repairs it like any other.

use std::collections::VecDeque;

use hawser_wire::format::trunk::Part;

/// The most records that wait for a part. A new one pushes out the oldest, so losses never block the others.
const MAX_WAITING: usize = 64;

#[derive(Default)]
pub struct Joiner {
    /// Oldest first.
    waiting: VecDeque<Waiting>,
}

struct Waiting {
    serial: u32,
    /// One bit for each part that has not come.
    missing: u32,
    bytes: Vec<u8>,
}

impl Joiner {
    /// Returns the whole record, with its head and perhaps padding, if this was its last part.
    pub fn add(&mut self, Part { serial, index, count, bytes }: Part<'_>) -> Option<Vec<u8>> {
        let len = bytes.len() * usize::from(count);
        let known =
            self.waiting.iter().rposition(|it| (it.serial, it.bytes.len()) == (serial, len));
        let place = known.unwrap_or_else(|| {
            if self.waiting.len() == MAX_WAITING {
                self.waiting.pop_front();
            }
            self.waiting.push_back(Waiting {
                serial,
                missing: (1 << count) - 1,
                bytes: vec![0; len],
            });
            self.waiting.len() - 1
        });
        let record = &mut self.waiting[place];
        record.bytes[usize::from(index) * bytes.len()..][..bytes.len()].copy_from_slice(bytes);
        record.missing &= !(1 << index);
        if record.missing == 0 { self.waiting.remove(place).map(|it| it.bytes) } else { None }
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn parts_join_in_any_order_however_many_others_were_lost() {
        let mut joiner = Joiner::default();
        let part = |serial, index, bytes| Part { serial, index, count: 2, bytes };
        assert!((2..10_000).all(|serial| joiner.add(part(serial, 0, b"xx")).is_none()));
        assert_eq!(joiner.waiting.len(), MAX_WAITING);
        let parts = [part(0, 1, b"cd"), part(1, 0, b"ef"), part(0, 0, b"ab"), part(1, 1, b"gh")];
        let joined = parts.into_iter().filter_map(|it| joiner.add(it));
        assert_eq!(Vec::from_iter(joined), [b"abcd", b"efgh"]);
    }
}
