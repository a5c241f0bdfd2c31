//! A set of numbered timers, of which the earliest is found in constant time.

use crate::time::Nanos;

/// The time of a timer that is not set.
pub(super) const NEVER: Nanos = Nanos::MAX;

/// A tournament tree. Node 1 is the root, and node `n` holds the earlier of nodes `2n` and
/// `2n + 1`. The second half of the nodes are the timers, each as its time and its number.
#[derive(Debug)]
pub(super) struct Timers(Vec<(Nanos, usize)>);

impl Default for Timers {
    fn default() -> Self {
        Self(vec![(NEVER, 0); 2])
    }
}

impl Timers {
    /// The time and number of the earliest timer. The lower number wins a tie.
    pub(super) fn first(&self) -> (Nanos, usize) {
        self.0[1]
    }

    pub(super) fn set(&mut self, timer: usize, at: Nanos) {
        while timer >= self.0.len() / 2 {
            self.grow();
        }
        let mut node = self.0.len() / 2 + timer;
        let mut earliest = (at, timer);
        while node > 0 && self.0[node] != earliest {
            self.0[node] = earliest;
            earliest = earliest.min(self.0[node ^ 1]);
            node /= 2;
        }
    }

    fn grow(&mut self) {
        let doubled = vec![(NEVER, 0); self.0.len() * 2];
        let old = std::mem::replace(&mut self.0, doubled);
        for (timer, &(at, _)) in old[old.len() / 2..].iter().enumerate() {
            self.set(timer, at);
        }
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn the_first_timer_is_the_earliest() {
        let mut rng = fastrand::Rng::with_seed(1);
        let (mut timers, mut times) = (Timers::default(), [NEVER; 37]);
        for round in 0..10_000 {
            let timer = rng.usize(..=round.min(36));
            times[timer] = if timer > 0 && rng.bool() { NEVER } else { rng.u64(..50) };
            timers.set(timer, times[timer]);
            assert_eq!(Some(timers.first()), times.into_iter().zip(0..).min());
        }
    }
}
