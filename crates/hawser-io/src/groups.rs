//! Which interface each socket at a multicast group hears.
//!
//! The kernel gives such a socket the datagrams of every interface that any program has joined. To bind it to an
//! interface a second time needs a privilege, and an interface that is made again has another index. So each read checks.

use std::collections::BTreeMap;
use std::net::SocketAddr;
use std::sync::atomic::{AtomicU32, Ordering::Relaxed};
use std::sync::{Arc, Mutex, Weak};

use crate::socket::lock;

static ALL: Mutex<BTreeMap<SocketAddr, Weak<AtomicU32>>> = Mutex::new(BTreeMap::new());

/// The one interface that this process hears at a group and port. There is none until it is set.
#[derive(Debug)]
pub struct GroupInterface(Arc<AtomicU32>);

impl GroupInterface {
    /// That of the sockets at this address, also of those that are opened later.
    pub fn of(address: SocketAddr) -> Self {
        let mut all = lock(&ALL);
        let index = all.get(&address).and_then(Weak::upgrade).unwrap_or_else(|| {
            all.retain(|_, it| it.strong_count() > 0);
            Arc::default()
        });
        all.insert(address, Arc::downgrade(&index));
        Self(index)
    }

    /// Chooses the interface by its index.
    pub fn set(&self, index: Option<u32>) {
        self.0.store(index.unwrap_or(0), Relaxed);
    }

    pub(crate) fn is(&self, index: u32) -> bool {
        index != 0 && self.0.load(Relaxed) == index
    }
}
