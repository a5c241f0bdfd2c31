//! The last few samples of a measurement.

#[derive(Debug)]
pub struct Recent<T, const CAPACITY: usize = 8> {
    /// Newest first.
    samples: [T; CAPACITY],
    len: usize,
}

impl<T: Copy + Default, const CAPACITY: usize> Default for Recent<T, CAPACITY> {
    fn default() -> Self {
        Self { samples: [T::default(); CAPACITY], len: 0 }
    }
}

impl<T: Copy, const CAPACITY: usize> Recent<T, CAPACITY> {
    pub fn push(&mut self, sample: T) {
        self.samples.rotate_right(1);
        self.samples[0] = sample;
        self.len = (self.len + 1).min(CAPACITY);
    }

    /// The sample that has `age` newer ones.
    pub fn get(&self, age: usize) -> Option<T> {
        self.samples[..self.len].get(age).copied()
    }

    /// Up to `count` samples, newest first.
    pub fn newest(&self, count: usize) -> impl Iterator<Item = T> {
        self.samples[..count.min(self.len)].iter().copied()
    }
}

impl<T: Copy + Ord, const CAPACITY: usize> Recent<T, CAPACITY> {
    pub fn min(&self) -> Option<T> {
        self.newest(CAPACITY).min()
    }

    /// A high value that one or two stray samples cannot move.
    pub fn upper_quartile(&self) -> Option<T> {
        let mut sorted = self.samples;
        sorted[..self.len].sort_unstable();
        Some(sorted[self.len.checked_sub(1)? * 3 / 4])
    }
}
