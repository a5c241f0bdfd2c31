//! A connection that changes its sockets and its thread, on its only path.

use std::collections::VecDeque;
use std::net::SocketAddr;

use hawser_proto::*;

use crate::{ConnectionHandle, Driver, Endpoint, Io, Turn};

const STEP: TimeDelta = TimeDelta::from_millis(1);
/// A new trunk takes two round trips, which is longer than the deadline.
const DELAY: TimeDelta = TimeDelta::from_millis(25);
const DEADLINE: TimeDelta = TimeDelta::from_millis(60);
const CRANE: usize = 2;

/// A centre's two threads and a crane. Each socket has one number, which is also its port.
struct Port {
    threads: [Endpoint; 3],
    network: Network,
    /// Each end's thread, handle and send stream.
    ends: [(usize, ConnectionHandle, StreamId); 2],
    sent: usize,
}

struct Network {
    now: Time,
    /// Each datagram with its arrival, and the sockets that it is from and for.
    in_flight: VecDeque<(Time, usize, usize, Vec<u8>)>,
    delivered: usize,
    /// The time that each packet takes.
    cost: TimeDelta,
}

fn address(socket: usize) -> SocketAddr {
    ([192, 0, 2, 1], 1 + socket as u16).into()
}

impl Port {
    fn new() -> Self {
        let (now, mut threads) =
            (Time::default() + TimeDelta::from_secs(1), <[Endpoint; 3]>::default());
        let keys = [1, 2].map(|byte| PrivateKey::from_bytes([byte; 32]));
        let routes = [
            (0, Role::Initiator, Route::Connect(address(CRANE))),
            (CRANE, Role::Responder, Route::Listen),
        ];
        let ends = routes.map(|(thread, role, route)| {
            let mut config = hawser_proto::testing::example_config(role);
            config.key = keys[role as usize].clone();
            config.peers = vec![keys[role.peer() as usize].public().into()];
            config.paths = vec![PathConfig {
                rate: Rate(10_000_000),
                is_rate_assumed: false,
                mtu: 1_400,
                min_delay: DELAY,
                min_delay_back: DELAY,
                metered: false,
                route,
            }];
            let handle = threads[thread].add(now, config, &[thread], [thread as u8; 32]);
            let (connection, deadline) = (threads[thread].connection_mut(handle), DEADLINE);
            let (delivery, priority, redundancy) = Default::default();
            connection
                .add_receiver(now, RecvConfig { name: "data".into(), deadline, delivery })
                .unwrap();
            let sender = SendConfig { name: "data".into(), deadline, priority, redundancy };
            (thread, handle, connection.add_sender(now, sender).unwrap())
        });
        Self {
            threads,
            network: Network {
                now,
                in_flight: VecDeque::new(),
                delivered: 0,
                cost: TimeDelta::ZERO,
            },
            ends,
            sent: 0,
        }
    }

    /// Plays so many steps, with a message from each end in each if it `sends`. Only the centre's `open` sockets get datagrams.
    fn run(&mut self, steps: usize, sends: bool, open: &[usize]) {
        for _ in 0..steps {
            self.network.now += STEP;
            let now = self.network.now;
            for (thread, handle, stream) in self.ends.into_iter().filter(|_| sends) {
                self.threads[thread]
                    .connection_mut(handle)
                    .send(now, stream, now, &[7; 500])
                    .unwrap();
                self.sent += 1;
            }
            self.receive(open);
            self.threads.iter_mut().for_each(|thread| _ = Turn::run(thread, &mut self.network));
        }
    }

    fn receive(&mut self, open: &[usize]) {
        let now = self.network.now;
        while let Some((_, from, socket, bytes)) =
            self.network.in_flight.pop_front_if(|it| it.0 <= now)
        {
            let mut received = Received::new(address(from), now, &bytes);
            received.envelope.socket = socket;
            let thread = (socket == CRANE)
                .then_some(CRANE)
                .or(open.contains(&socket).then_some(self.ends[0].0));
            if let Some(thread) = thread {
                _ = self.threads[thread].handle_datagrams(&mut self.network, [received]);
            }
        }
    }

    /// One whose streams have run for a while.
    fn running() -> Self {
        let mut port = Self::new();
        port.run(1_000, false, &[0]);
        port.run(500, true, &[0]);
        port
    }

    fn begin_change(&mut self, socket: usize) {
        let (thread, handle, _) = self.ends[0];
        self.threads[thread].change_sockets(self.network.now, handle, &[socket]);
    }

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
        self.begin_change(new);
        assert!(self.settle(&[old, new]) < TimeDelta::from_millis(300));
    }

    fn change_thread(&mut self, socket: usize) {
        let moving = self.threads[0].take(self.ends[0].1);
        self.ends[0].0 = 1;
        self.ends[0].1 = self.threads[1].put(self.network.now, moving, &[socket]);
    }

    fn expect_no_loss(mut self, socket: usize) {
        self.run(100, false, &[socket]);
        assert_eq!(self.network.delivered, self.sent);
    }
}

impl Io for Network {
    fn now(&mut self) -> Time {
        self.now
    }

    fn send(&mut self, outbox: &Outbox) {
        for (transmit, bytes) in outbox.iter() {
            let to = usize::from(transmit.to.port()) - 1;
            self.in_flight.push_back((self.now + DELAY, transmit.socket, to, bytes.into()));
        }
    }
}

impl Driver for Network {
    fn count_step(&mut self, _: ConnectionHandle, _: hawser_codec::Work) {
        self.now += self.cost;
    }

    fn take_events(&mut self, _: ConnectionHandle, connection: &mut Connection, texts: &mut Texts) {
        while let Some((_, event)) = connection.poll_event(self.now, texts) {
            if let Event::Delivered(messages) = event {
                self.delivered += messages.iter().count();
            }
        }
    }
}

#[test]
fn a_move_loses_nothing_in_either_direction() {
    let mut port = Port::running();
    port.change_socket(0, 10);
    port.change_thread(10);
    port.change_socket(10, 1);
    port.expect_no_loss(1);
}

#[test]
fn a_deferred_connection_takes_its_queued_packets_along() {
    let mut port = Port::running();
    port.change_socket(0, 10);
    port.network.now += STEP * 12;
    port.network.cost = TimeDelta::from_micros(100);
    port.receive(&[10]);
    port.network.cost = TimeDelta::ZERO;
    port.change_thread(10);
    port.change_socket(10, 1);
    port.expect_no_loss(1);
}

#[test]
fn a_route_with_another_socket_loses_nothing_at_any_moment_of_a_move() {
    for (after, socket) in (0..300).step_by(20).flat_map(|after| [(after, 0), (after, 11)]) {
        let mut port = Port::running();
        port.begin_change(10);
        port.run(after, true, &[0, 10]);
        port.reroute(socket);
        port.settle(&[0, 10, socket]);
        port.expect_no_loss(socket);
    }
}

#[test]
fn a_move_that_is_given_up_because_its_socket_gets_nothing_loses_nothing() {
    let mut port = Port::running();
    port.begin_change(10);
    port.run(800, true, &[0]);
    port.begin_change(0);
    port.settle(&[0]);
    port.expect_no_loss(0);
}
