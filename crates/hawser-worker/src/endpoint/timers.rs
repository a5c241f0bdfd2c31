//! One timer for each of thousands of connections, most of which are set again before they fire.

use hawser_wire::Time;

/// A tournament: each node holds the earlier of its two children, and the slots are the leaves.
/// Setting a timer climbs only while it changes a winner, and nothing allocates or goes stale.
#[derive(Debug, Default)]
pub(super) struct Timers {
    /// Node 1 is the root, and node `n` has children `2n` and `2n + 1`. The second half are leaves.
    nodes: Vec<u64>,
}

const UNSET: u64 = u64::MAX;

impl Timers {
    pub fn set(&mut self, slot: usize, time: Option<Time>) {
        if slot >= self.slots() {
            self.grow((slot + 1).next_power_of_two());
        }
        let (mut node, mut winner) = (self.slots() + slot, time.map_or(UNSET, Time::as_nanos));
        while node > 0 && self.nodes[node] != winner {
            self.nodes[node] = winner;
            winner = winner.min(self.nodes[node ^ 1]);
            node /= 2;
        }
    }

    pub fn earliest(&self) -> Option<Time> {
        self.earliest_with(self)
    }

    /// The earliest of both sets.
    pub fn earliest_with(&self, other: &Self) -> Option<Time> {
        let [own, other] = [self, other].map(|it| it.nodes.get(1).copied().unwrap_or(UNSET));
        Some(own.min(other)).filter(|&nanos| nanos != UNSET).map(Time::from_nanos)
    }

    /// Unsets the earliest timer, if its time has come, and returns its slot.
    pub fn pop_due(&mut self, now: Time) -> Option<usize> {
        self.earliest().filter(|&time| time <= now)?;
        let mut node = 1;
        while node < self.slots() {
            node = 2 * node + usize::from(self.nodes[2 * node] != self.nodes[node]);
        }
        let slot = node - self.slots();
        self.set(slot, None);
        Some(slot)
    }

    fn slots(&self) -> usize {
        self.nodes.len() / 2
    }

    fn grow(&mut self, slots: usize) {
        let old = std::mem::replace(&mut self.nodes, vec![UNSET; 2 * slots]);
        let leaves = &old[old.len() / 2..];
        self.nodes[slots..][..leaves.len()].copy_from_slice(leaves);
        for node in (1..slots).rev() {
            self.nodes[node] = self.nodes[2 * node].min(self.nodes[2 * node + 1]);
        }
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn it_agrees_with_a_plain_list() {
        let mut rng = fastrand::Rng::with_seed(1);
        let (mut timers, mut list) = (Timers::default(), [None; 100]);
        for step in 0..20_000 {
            let slot = rng.usize(..=(step / 50).min(99));
            list[slot] = (rng.u8(..5) > 0).then(|| Time::from_nanos(rng.u64(..200)));
            timers.set(slot, list[slot]);

            let (earliest, now) =
                (list.into_iter().flatten().min(), Time::from_nanos(rng.u64(..60)));
            assert_eq!(timers.earliest(), earliest);
            let fired = timers.pop_due(now).map(|slot| list[slot].take().unwrap());
            assert_eq!(fired, earliest.filter(|&time| time <= now));
        }
    }
}
