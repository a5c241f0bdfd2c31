//! The last few samples of a measurement.

use hawser_wire::Footprint;

#[derive(Debug)]
pub struct Recent<T, const CAPACITY: usize = 8> {
    /// A ring. The newest is at `head`, and the older ones follow it.
    samples: [T; CAPACITY],
    head: usize,
    len: usize,
}

impl<T: Copy + Default, const CAPACITY: usize> Default for Recent<T, CAPACITY> {
    fn default() -> Self {
        Self { samples: [T::default(); CAPACITY], head: 0, len: 0 }
    }
}

impl<T: Copy, const CAPACITY: usize> Recent<T, CAPACITY> {
    pub fn push(&mut self, sample: T) {
        self.head = self.head.checked_sub(1).unwrap_or(CAPACITY - 1);
        self.samples[self.head] = sample;
        self.len = (self.len + 1).min(CAPACITY);
    }

    /// The sample that has `age` newer ones.
    pub fn get(&self, age: usize) -> Option<T> {
        (age < self.len).then(|| self.samples[(self.head + age) % CAPACITY])
    }

    /// Up to `count` samples, newest first.
    pub fn newest(&self, count: usize) -> impl Iterator<Item = T> {
        let (count, (wrapped, first)) = (count.min(self.len), self.samples.split_at(self.head));
        let first = &first[..count.min(first.len())];
        first.iter().chain(&wrapped[..count - first.len()]).copied()
    }

    /// Call it when it has been noted whole. It leaves the newest `count`, and the place of the next.
    #[inline]
    pub fn note_only_newest(&self, count: usize, footprint: &mut Footprint) {
        let next = self.head.checked_sub(1).unwrap_or(CAPACITY - 1);
        let (wrapped, first) = self.samples.split_at(next);
        footprint.leave_out(&self.samples);
        footprint.add(&first[..first.len().min(count + 1)]);
        footprint.add(&wrapped[..(count + 1).saturating_sub(first.len())]);
    }

    /// All of them, in any order.
    fn unordered(&self) -> &[T] {
        &self.samples[CAPACITY - self.len..]
    }
}

impl<T: Copy + Ord, const CAPACITY: usize> Recent<T, CAPACITY> {
    pub fn min(&self) -> Option<T> {
        self.unordered().iter().copied().min()
    }

    /// A high value that one or two stray samples cannot move.
    pub fn upper_quartile(&self) -> Option<T> {
        let mut samples = self.samples;
        let sorted = &mut samples[CAPACITY - self.len..];
        sorted.sort_unstable();
        Some(sorted[self.len.checked_sub(1)? * 3 / 4])
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn it_agrees_with_a_plain_list() {
        let (mut recent, mut list) = (Recent::<u64, 5>::default(), Vec::new());
        for sample in (1..20).map(|it| it * 7 % 11 + 1) {
            recent.push(sample);
            list.insert(0, sample);
            list.truncate(5);
            for count in 0..7 {
                assert!(recent.newest(count).eq(list.iter().copied().take(count)));
                assert_eq!(recent.get(count), list.get(count).copied());
            }
            assert_eq!(recent.min(), list.iter().copied().min());
        }
    }
}
