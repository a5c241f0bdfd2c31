//! The answers that a session has got from the workers before its application asks for them.
//!
//! Each keeps a descriptor open until then. So only a few of a user's sessions may have any, and the others ask for one
//! stream at a time.

use std::collections::HashMap;
use std::os::fd::OwnedFd;
use std::sync::Arc;

use parking_lot::Mutex;

use super::places::Name;

const SESSIONS_PER_USER: usize = 4;

/// For each user, what each of its sessions with such answers has a share in.
#[derive(Default)]
pub(super) struct Permits(Mutex<HashMap<u32, Arc<()>>>);

#[derive(Default)]
pub(super) struct Ahead {
    /// The memory of each stream that is attached already, with its slot.
    pub memories: HashMap<(Name, u32), OwnedFd>,
    /// By the slot of each that is bound too: its worker, and its slot in the bell there.
    pub bindings: HashMap<u32, (usize, u32)>,
    permit: Option<Arc<()>>,
}

impl Ahead {
    /// Returns whether the session may ask ahead.
    pub fn begin(&mut self, permits: &Permits, uid: u32) -> bool {
        *self = Self::default();
        let mut permits = permits.0.lock();
        let permit = permits.entry(uid).or_default();
        self.permit = (Arc::strong_count(permit) <= SESSIONS_PER_USER).then(|| permit.clone());
        self.permit.is_some()
    }

    /// Call it after each request.
    pub fn end_if_empty(&mut self) {
        self.permit.take_if(|_| self.memories.is_empty());
    }
}
