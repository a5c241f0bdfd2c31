//! How a process's entries share the sockets towards their servers.

use std::sync::atomic::{AtomicUsize, Ordering::Relaxed};

use rustix::process::{Resource, getrlimit};

use crate::adapters::two_way::DEFAULT_CLIENTS;

/// The most ports that are open or in quarantine. Linux has 28,232 to choose from by default.
const MOST_PORTS: usize = 24_000;

/// The open sockets of all entries that have no `max_clients`.
static SHARED: AtomicUsize = AtomicUsize::new(0);

/// The sockets that one entry has open. Unless it has a limit of its own, it gets another only while it has fewer than
/// are left. So a peer with ever new clients gets half of them, and one with few clients always finds some.
pub struct PortShare {
    all: &'static AtomicUsize,
    /// What `all` may come to. The process's other sockets need descriptors too.
    pool: usize,
    open: usize,
    own_limit: Option<usize>,
}

impl PortShare {
    pub fn new(max_clients: Option<usize>) -> Self {
        let files = getrlimit(Resource::Nofile).current.map_or(usize::MAX, |it| it as usize);
        // The flows of an epoch that has ended must leave room for the same clients in the next.
        let own_limit =
            max_clients.map(|it| (it + it.max(DEFAULT_CLIENTS)).min(files / 2).min(MOST_PORTS));
        Self { all: &SHARED, pool: (2 * DEFAULT_CLIENTS).min(files / 4), open: 0, own_limit }
    }

    #[cfg(test)]
    pub fn of_at_most(sockets: usize) -> Self {
        Self { all: &SHARED, pool: 0, open: 0, own_limit: Some(sockets) }
    }

    /// Whether the entry may have another, beside so many ports that earlier processes have left in quarantine.
    pub fn has_room(&self, inherited: usize) -> bool {
        let pool = self.pool.min(MOST_PORTS.saturating_sub(inherited));
        self.own_limit.map_or(self.open + self.all.load(Relaxed) < pool, |limit| self.open < limit)
    }

    pub fn set_open(&mut self, open: usize) {
        let before = std::mem::replace(&mut self.open, open);
        if self.own_limit.is_none() && open != before {
            self.all.fetch_add(open.wrapping_sub(before), Relaxed);
        }
    }
}

impl Drop for PortShare {
    fn drop(&mut self) {
        self.set_open(0);
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn peers_with_ever_new_clients_leave_ports_for_the_others() {
        static ALL: AtomicUsize = AtomicUsize::new(0);
        let share = |own_limit| PortShare { all: &ALL, pool: MOST_PORTS, open: 0, own_limit };
        let take = |it: &mut PortShare| it.has_room(0).then(|| it.set_open(it.open + 1)).is_some();
        let mut greedy = [None; 20].map(share);
        for _ in 0..MOST_PORTS {
            greedy.iter_mut().for_each(|share| _ = take(share));
        }
        let [mut modest, mut large] = [None, Some(10_000)].map(share);
        assert_eq!((0..MOST_PORTS).filter(|_| take(&mut large)).count(), 10_000);
        assert!((0..500).all(|_| take(&mut modest)));
        assert!(!modest.has_room(1_000) && modest.has_room(0) && !greedy[0].has_room(0));
        greedy.iter_mut().for_each(|share| share.set_open(256));
        assert!(greedy[0].has_room(0));
        drop((greedy, modest, large));
        assert_eq!(ALL.load(Relaxed), 0);
    }
}
