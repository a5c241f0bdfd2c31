//! How a process's entries share the ports.

use std::collections::VecDeque;
use std::sync::atomic::{AtomicUsize, Ordering::Relaxed};

use hawser_proto::Time;

use super::QUARANTINE;

/// The most ports that a process has open or in quarantine. Linux has 28,232 to choose from by default.
const MOST_HELD: usize = 24_000;

/// How many it has now.
static HELD: AtomicUsize = AtomicUsize::new(0);

/// The ports that one entry has open or in quarantine. It gets another only while it has fewer than are
/// left. So a peer with ever new clients gets half of them, and one with few clients always finds some.
pub struct PortShare {
    all: &'static AtomicUsize,
    held: usize,
    /// When each of those in quarantine was closed.
    closed: VecDeque<Time>,
}

impl PortShare {
    pub fn new() -> Self {
        Self { all: &HELD, held: 0, closed: VecDeque::new() }
    }

    /// Counts one more port, if the entry may have it beside so many that earlier processes have left in quarantine.
    pub fn acquire_beside(&mut self, inherited: usize) -> bool {
        let is_allowed = self.held + self.all.load(Relaxed) + inherited < MOST_HELD;
        if is_allowed {
            self.held += 1;
            self.all.fetch_add(1, Relaxed);
        }
        is_allowed
    }

    /// Call it often, with the number of its sockets that are open.
    pub fn maintain(&mut self, now: Time, open: usize) {
        self.closed.resize(self.held - open, now);
        while self.closed.pop_front_if(|at| now - *at >= QUARANTINE).is_some() {
            self.held -= 1;
            self.all.fetch_sub(1, Relaxed);
        }
    }
}

impl Drop for PortShare {
    fn drop(&mut self) {
        self.all.fetch_sub(self.held, Relaxed);
    }
}

#[cfg(test)]
mod tests {
    use hawser::now;

    use super::*;

    #[test]
    fn peers_with_ever_new_clients_leave_ports_for_the_others() {
        static ALL: AtomicUsize = AtomicUsize::new(0);
        let share = || PortShare { all: &ALL, held: 0, closed: VecDeque::new() };
        let (mut greedy, start) = ([(); 20].map(|()| share()), now());
        for _ in 0..MOST_HELD {
            greedy.iter_mut().for_each(|share| _ = share.acquire_beside(0));
        }
        let mut modest = share();
        assert!((0..500).all(|_| modest.acquire_beside(0)));
        assert!(!modest.acquire_beside(1_000) && modest.acquire_beside(0));
        for (now, has_ports) in [(start, false), (start + QUARANTINE, true)] {
            greedy.iter_mut().for_each(|share| share.maintain(now, 256));
            assert_eq!(greedy[0].acquire_beside(0), has_ports);
        }
        drop((greedy, modest));
        assert_eq!(ALL.load(Relaxed), 0);
    }
}
