//! What a connection does when its driver gives it other sockets, or another thread.

use hawser_trunk::hop::Trunks;
use hawser_wire::Time;

use super::{BUSY_AFTER_CHANGE, Connection};

impl Connection {
    /// Whether it can change its sockets and lose nothing.
    pub fn can_change_sockets(&self) -> bool {
        self.hops.iter().all(|hop| hop.link.can_change_socket())
    }

    /// Whether it has stopped using the sockets that it had before.
    pub fn has_settled(&self) -> bool {
        self.hops.iter().all(|hop| hop.link.has_settled())
    }

    /// See `Endpoint::change_sockets`.
    pub fn change_sockets(&mut self, now: Time, sockets: &[usize], trunks: &mut Trunks) {
        for (hop, &socket) in self.hops.iter_mut().zip(sockets) {
            hop.link.change_socket(now, socket, trunks);
        }
        self.keep_busy(now, BUSY_AFTER_CHANGE);
        self.activity.tick_now(now);
    }

    /// Takes its trunks, which it must not share, from the first set to the second. There its sockets have these numbers.
    pub fn move_trunks(&mut self, [from, to]: [&mut Trunks; 2], sockets: &[usize]) {
        for (hop, &socket) in self.hops.iter_mut().zip(sockets) {
            hop.link.move_trunks([from, to], socket);
        }
    }
}
