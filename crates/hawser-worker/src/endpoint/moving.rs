//! Moves a running connection from one thread's endpoint to another's.
//!
//! It first gets sockets of its own, and so trunks of its own. It can then move together with those at any
//! moment, and neither its peer nor its relays notice.

use hawser_proto::Connection;
use hawser_trunk::hop::{TrunkIndex, Trunks, Via};
use hawser_wire::Time;

use super::route::Input;
use super::{ConnectionHandle, Endpoint};

/// A connection with its trunks and its queued records, between two endpoints.
pub struct Moving {
    connection: Box<Connection>,
    trunks: Trunks,
    queued: Vec<(Input, Vec<u8>)>,
}

impl Endpoint {
    /// Gives each path another socket. A path goes on sending through the old one until its relay has answered on the
    /// new one, so keep both open until the connection [has settled](Connection::has_settled).
    pub fn change_sockets(&mut self, now: Time, handle: ConnectionHandle, sockets: &[usize]) {
        self.list(handle);
        self.slots[handle.0].connection.change_sockets(now, sockets, &mut self.trunks);
    }

    /// Takes out a connection that has settled on sockets which no other uses.
    pub fn take(&mut self, handle: ConnectionHandle) -> Moving {
        let queued = Vec::from_iter(std::iter::from_fn(|| self.fair_queue.pop(handle)));
        let (mut connection, mut trunks) = (self.unlist(handle), Trunks::default());
        let sockets = Vec::from_iter(connection.sockets());
        connection.move_trunks([&mut self.trunks, &mut trunks], &sockets);
        Moving { connection, trunks, queued }
    }

    /// Takes it in. `sockets` are this thread's numbers for the sockets that came with it. What its last thread had
    /// paused is resumed.
    pub fn put(&mut self, now: Time, moving: Moving, sockets: &[usize]) -> ConnectionHandle {
        let Moving { mut connection, mut trunks, queued } = moving;
        connection.move_trunks([&mut trunks, &mut self.trunks], sockets);
        connection.resume_streams(now);
        connection.transmit_at_once();
        let handle = self.insert(connection);
        for (mut input, bytes) in queued {
            match &mut input {
                Input::Opening(header, envelope) => {
                    let Some(&socket) = sockets.get(header.path) else { continue };
                    envelope.socket = socket;
                }
                Input::Record((path, arrival, envelope), _) => {
                    let Some(&socket) = sockets.get(*path) else { continue };
                    envelope.socket = socket;
                    arrival.via = Via::Client { trunk: TrunkIndex::FOREIGN, opening: 0 };
                }
            }
            self.queue(handle, input, &bytes);
        }
        handle
    }
}
