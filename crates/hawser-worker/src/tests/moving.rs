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
            network: Network { now, in_flight: VecDeque::new(), delivered: 0 },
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
            while let Some((_, from, socket, bytes)) =
                self.network.in_flight.pop_front_if(|it| it.0 <= now)
            {
                let mut received = Received::new(address(from), now, &bytes);
                received.envelope.socket = socket;
                let thread = (socket == CRANE)
                    .then_some(CRANE)
                    .or(open.contains(&socket).then_some(self.ends[0].0));
                thread.into_iter().for_each(|it| {
                    _ = self.threads[it].handle_datagrams(&mut self.network, [received])
                });
            }
            self.threads.iter_mut().for_each(|thread| _ = Turn::run(thread, &mut self.network));
        }
    }

    fn change_socket(&mut self, old: usize, new: usize) {
        let (thread, handle, _) = self.ends[0];
        self.threads[thread].change_sockets(self.network.now, handle, &[new]);
        let began = self.network.now;
        while !self.threads[thread].connection(handle).has_settled() {
            self.run(1, true, &[old, new]);
        }
        assert!(self.network.now - began < TimeDelta::from_millis(300));
        self.run(50, true, &[new]);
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
    fn take_events(&mut self, _: ConnectionHandle, connection: &mut Connection) {
        while let Some((_, event)) = connection.poll_event(self.now) {
            self.delivered += usize::from(matches!(event, Event::Delivered { .. }));
        }
    }
}

#[test]
fn a_move_loses_nothing_in_either_direction() {
    let mut port = Port::new();
    port.run(1_000, false, &[0]);
    port.run(500, true, &[0]);
    port.change_socket(0, 10);
    let moving = port.threads[0].take(port.ends[0].1);
    (port.ends[0].0, port.ends[0].1) = (1, port.threads[1].put(port.network.now, moving, &[10]));
    port.change_socket(10, 1);
    port.run(100, false, &[1]);
    assert_eq!(port.network.delivered, port.sent);
}
