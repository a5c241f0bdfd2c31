//! A set of streams, so that a poll need not look at those that have nothing to do.

use hawser_wire::MAX_STREAMS;

const _: () = assert!(2 * MAX_STREAMS <= u64::BITS as usize);

/// Positions in a list of streams. When the list changes, start again from [`StreamSet::all`].
#[derive(Clone, Copy, Debug, Default)]
pub struct StreamSet(u64);

impl StreamSet {
    /// Every position in a list of this length.
    pub fn all(len: usize) -> Self {
        Self(u64::MAX.unbounded_shr(u64::BITS - len as u32))
    }

    pub fn union(self, other: Self) -> Self {
        Self(self.0 | other.0)
    }

    pub fn is_empty(self) -> bool {
        self.0 == 0
    }

    pub fn contains(self, index: usize) -> bool {
        self.0 >> index & 1 != 0
    }

    pub fn insert(&mut self, index: usize) {
        self.0 |= 1 << index;
    }

    pub fn remove(&mut self, index: usize) {
        self.0 &= !(1 << index);
    }

    /// The items of `list` that are in the set.
    pub fn of_mut<T>(self, list: &mut [T]) -> impl Iterator<Item = &mut T> {
        let (mut items, mut next) = (list.iter_mut(), 0);
        self.iter()
            .map_while(move |index| items.nth(index - std::mem::replace(&mut next, index + 1)))
    }

    /// The positions in ascending order, as they are now.
    pub fn iter(self) -> impl Iterator<Item = usize> + Clone {
        let mut bits = self.0;
        std::iter::from_fn(move || {
            let index = (bits != 0).then(|| bits.trailing_zeros() as usize)?;
            bits &= bits - 1;
            Some(index)
        })
    }
}
