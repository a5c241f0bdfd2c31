//! A connection that changes its socket, on its only path.

use hawser_proto::*;

use super::port::{CRANE, Port, address};

impl Port {
    fn reroute(&mut self, socket: usize) {
        let ((thread, handle, _), route) = (self.ends[0], Route::Connect(address(CRANE)));
        self.threads[thread].set_route(self.network.now, handle, 0, socket, route);
    }

    /// Returns how long it takes until only the last of the `open` sockets is needed.
    fn settle(&mut self, open: &[usize]) -> TimeDelta {
        let ((thread, handle, _), began) = (self.ends[0], self.network.now);
        while !self.threads[thread].connection(handle).has_settled() {
            self.run(1, true, open);
            assert!(self.network.now - began < TimeDelta::from_secs(2));
        }
        let took = self.network.now - began;
        self.run(50, true, &open[open.len() - 1..]);
        took
    }

    fn change_socket(&mut self, old: usize, new: usize) {
        self.reroute(new);
        assert!(self.settle(&[old, new]) < TimeDelta::from_millis(300));
    }

    fn expect_no_loss(mut self, socket: usize) {
        self.run(100, false, &[socket]);
        assert_eq!(self.network.delivered, self.sent);
    }
}

#[test]
fn a_change_of_socket_loses_nothing_in_either_direction() {
    let mut port = Port::running();
    port.change_socket(0, 10);
    port.change_socket(10, 1);
    port.expect_no_loss(1);
}

#[test]
fn a_route_with_another_socket_loses_nothing_at_any_moment_of_a_change() {
    for (after, socket) in (0..300).step_by(20).flat_map(|after| [(after, 0), (after, 11)]) {
        let mut port = Port::running();
        port.reroute(10);
        port.run(after, true, &[0, 10]);
        port.reroute(socket);
        port.settle(&[0, 10, socket]);
        port.expect_no_loss(socket);
    }
}

#[test]
fn a_change_of_socket_that_is_given_up_because_its_socket_gets_nothing_loses_nothing() {
    let mut port = Port::running();
    port.reroute(10);
    port.run(800, true, &[0]);
    port.reroute(0);
    port.settle(&[0]);
    port.expect_no_loss(0);
}
