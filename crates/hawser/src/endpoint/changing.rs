//! Puts the changes that several threads make to one peer or one stream in order.
//!
//! The workers know peers and streams by their names. So nothing may take a name while its old owner is closing, or
//! between a handle's check that it still has the name and its use of it. Other names do not wait.

use parking_lot::{Condvar, Mutex};

/// The changes that are under way or waiting, oldest first.
#[derive(Default)]
pub(super) struct Changing {
    queue: Mutex<Queue>,
    ended: Condvar,
}

#[derive(Default)]
struct Queue {
    next_ticket: u64,
    changes: Vec<(u64, Vec<String>)>,
}

/// The change ends when this is dropped.
pub(super) struct Change<'a> {
    of: &'a Changing,
    ticket: u64,
}

impl Changing {
    /// Waits for the earlier changes that overlap this one. `names` is empty for all peers, or has a peer's name,
    /// and perhaps that of one of its streams.
    pub fn begin(&self, names: &[&str]) -> Change<'_> {
        let mut queue = self.queue.lock();
        let ticket = queue.next_ticket;
        queue.next_ticket += 1;
        queue.changes.push((ticket, names.iter().map(|&it| it.to_owned()).collect()));
        let overlaps = |other: &[String]| other.iter().zip(names).all(|(one, other)| one == other);
        self.ended.wait_while(&mut queue, |queue| {
            queue.changes.iter().any(|(earlier, other)| *earlier < ticket && overlaps(other))
        });
        Change { of: self, ticket }
    }
}

impl Drop for Change<'_> {
    fn drop(&mut self) {
        self.of.queue.lock().changes.retain(|(ticket, _)| *ticket != self.ticket);
        self.of.ended.notify_all();
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn other_peers_and_other_streams_do_not_wait() {
        let changing = Changing::default();
        let names: [&[&str]; 3] = [&["north"], &["south", "video"], &["south", "commands"]];
        drop(names.map(|it| changing.begin(it)));
        drop(changing.begin(&[]));
    }
}
