//! Two whole threads, whose turns run in virtual time.

use std::collections::VecDeque;
use std::net::SocketAddr;

use hawser_proto::*;

use crate::{ConnectionHandle, Driver, Endpoint, Io, Turn};

const STEP: TimeDelta = TimeDelta::from_millis(1);
/// A new trunk takes two round trips, which is longer than the deadline.
const DELAY: TimeDelta = TimeDelta::from_millis(25);
const DEADLINE: TimeDelta = TimeDelta::from_millis(60);
pub const CRANE: usize = 2;

/// A centre and a crane. Each socket has one number, which is also its port.
pub struct Port {
    pub threads: [Endpoint; 3],
    pub network: Network,
    /// Each end's thread, handle and send stream.
    pub ends: [(usize, ConnectionHandle, StreamId); 2],
    pub sent: usize,
}

#[derive(Default)]
pub struct Network {
    pub now: Time,
    /// Each datagram with its arrival, and the sockets that it is from and for.
    in_flight: VecDeque<(Time, usize, usize, Vec<u8>)>,
    pub delivered: usize,
    /// The time that a turn takes to read.
    pub reading: TimeDelta,
    /// The applications take no message, so each waits until its epoch ends, and is then lost.
    pub is_stuck: bool,
    /// How many messages each epoch has had confirmed at its end.
    pub confirmed: Vec<Seq>,
}

pub fn address(socket: usize) -> SocketAddr {
    ([192, 0, 2, 1], 1 + socket as u16).into()
}

impl Port {
    pub fn new() -> Self {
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
            config.clock_error = Some(TimeDelta::ZERO);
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
        Self { threads, network: Network { now, ..Network::default() }, ends, sent: 0 }
    }

    /// Plays so many steps, with a message from each end in each if it `sends`. Only the centre's `open` sockets get datagrams.
    pub fn run(&mut self, steps: usize, sends: bool, open: &[usize]) {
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
            self.network.now += self.network.reading;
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
    pub fn running() -> Self {
        let mut port = Self::new();
        port.run(1_000, false, &[0]);
        port.run(500, true, &[0]);
        port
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
    fn take_events(&mut self, _: ConnectionHandle, connection: &mut Connection, texts: &mut Texts) {
        while let Some((_, event)) = connection.poll_event(self.now, texts) {
            self.take(event, connection);
        }
    }

    fn take_messages(
        &mut self,
        _: ConnectionHandle,
        connection: &mut Connection,
        texts: &mut Texts,
    ) {
        while let Some((_, event)) = connection.poll_delivery(self.now, texts) {
            self.take(event, connection);
        }
    }
}

impl Network {
    fn take(&mut self, event: Event<'_>, connection: &mut Connection) {
        match event {
            Event::Delivered(messages) => self.delivered += messages.iter().count(),
            Event::Connection(ConnectionEvent::NewEpoch(epoch)) if self.is_stuck => connection
                .set_undelivered(Undelivered {
                    held_from: Some(Seq(0)),
                    ..Undelivered::none(epoch)
                }),
            Event::Connection(ConnectionEvent::EpochEnded { epoch, next, confirmed, .. }) => {
                let lost = if self.is_stuck { next.0 } else { 0 };
                connection.set_undelivered(Undelivered { lost, ..Undelivered::none(epoch) });
                self.confirmed.push(confirmed);
            }
            _ => {}
        }
    }
}
