//! Runs both ends of a connection in virtual time, and counts the bytes on each path.
//!
//! This is the real protocol, so the figures follow every change of it. The paths have no relay and no
//! loss, and only a fixed delay.

use std::collections::VecDeque;
use std::net::{Ipv4Addr, SocketAddr};

use hawser_proto::{
    Connection, ConnectionConfig, Envelope, Outbox, PrivateKey, Received, RecvConfig, Route,
    SendConfig, StreamId, Texts, Time, TimeDelta,
};
use hawser_worker::{ConnectionHandle, Driver, Endpoint, Io, Turn};

/// A path with no `min_delay` is taken to be this much slower than the one before it.
const DELAY_STEP: TimeDelta = TimeDelta::from_millis(8);
const IP_AND_UDP_HEADERS: usize = 28;

pub struct Trial {
    ends: [Endpoint; 2],
    network: Network,
    stream: Option<StreamId>,
}

struct Network {
    now: Time,
    /// The end that is running: 0 is the file's, and 1 its peer.
    end: usize,
    paths: Vec<Path>,
}

struct Path {
    delay: TimeDelta,
    /// Each datagram with its arrival time, and the end that it goes to.
    in_flight: VecDeque<(Time, usize, Vec<u8>)>,
    bytes: usize,
}

/// Each endpoint has one connection.
const HANDLE: ConnectionHandle = ConnectionHandle(0);

impl Trial {
    /// `stream` is sent by the end that has this configuration.
    pub fn new(config: &ConnectionConfig, stream: Option<&SendConfig>) -> Self {
        let now = Time::default() + TimeDelta::from_secs(1);
        let keys = [1, 2].map(|byte| PrivateKey::from_bytes([byte; 32]));
        let sockets = Vec::from_iter(0..config.paths.len());
        let mut ends = [0, 1].map(|end| {
            let mut config = config.clone();
            (config.key, config.peers) = (keys[end].clone(), vec![keys[1 - end].public().into()]);
            config.handover = None;
            config.role = [config.role, config.role.peer()][end];
            config.clock_error = None;
            for (index, path) in config.paths.iter_mut().enumerate() {
                path.route = [Route::Connect(address(1, index)), Route::Listen][end].clone();
            }
            let mut endpoint = Endpoint::default();
            endpoint.add(now, config, &sockets, [end as u8; 32]);
            endpoint
        });
        let stream = stream.map(|stream| {
            let (name, deadline) = (stream.name.clone(), stream.deadline);
            let receiver = RecvConfig { name, deadline, delivery: Default::default() };
            ends[1].connection_mut(HANDLE).add_receiver(now, receiver).expect("it is the first");
            ends[0].connection_mut(HANDLE).add_sender(now, stream.clone()).expect("it is the first")
        });
        let mut delay = TimeDelta::ZERO;
        let paths = config.paths.iter().map(|path| {
            let claimed = path.min_delay.max(path.min_delay_back);
            delay = if claimed > TimeDelta::ZERO { claimed } else { delay + DELAY_STEP };
            Path { delay, in_flight: VecDeque::new(), bytes: 0 }
        });
        Self { ends, network: Network { now, end: 0, paths: paths.collect() }, stream }
    }

    /// Sends a message on the stream. One that is refused only costs nothing.
    pub fn send(&mut self, message: &[u8]) {
        let (now, stream) = (self.network.now, self.stream.expect("the trial has a stream"));
        self.ends[0].connection_mut(HANDLE).send(now, stream, now, message).ok();
    }

    pub fn run(&mut self, duration: TimeDelta) {
        let until = self.network.now + duration;
        while self.network.now < until {
            self.deliver();
            for (index, end) in self.ends.iter_mut().enumerate() {
                self.network.end = index;
                Turn::run(end, &mut self.network);
            }
            let arrivals = self.network.paths.iter().filter_map(|it| Some(it.in_flight.front()?.0));
            let wakeups = self.ends.iter().filter_map(Endpoint::next_wakeup);
            self.network.now = arrivals.chain(wakeups).fold(until, Time::min).max(self.network.now);
        }
    }

    fn deliver(&mut self) {
        let now = self.network.now;
        for socket in 0..self.network.paths.len() {
            while let Some((arrived, end, bytes)) =
                self.network.paths[socket].in_flight.pop_front_if(|(at, ..)| *at <= now)
            {
                let from = address(1 - end, socket);
                let envelope = Envelope {
                    segment: 0,
                    socket,
                    from,
                    to: None,
                    arrived,
                    congested: false,
                    ecn_capable: false,
                };
                self.network.end = end;
                let received = Received { envelope, bytes: &bytes };
                self.ends[end].handle_datagrams(&mut self.network, [received]).ok();
            }
        }
    }

    /// The bytes on each path since the last call, in both directions.
    pub fn take_bytes(&mut self) -> Vec<f64> {
        self.network.paths.iter_mut().map(|path| std::mem::take(&mut path.bytes) as f64).collect()
    }
}

impl Io for Network {
    fn now(&mut self) -> Time {
        self.now
    }

    fn send(&mut self, outbox: &Outbox) {
        for (transmit, datagram) in outbox.iter() {
            let path = &mut self.paths[transmit.socket];
            path.bytes += datagram.len() + IP_AND_UDP_HEADERS;
            path.in_flight.push_back((self.now + path.delay, 1 - self.end, datagram.to_vec()));
        }
    }
}

impl Driver for Network {
    fn take_events(&mut self, _: ConnectionHandle, connection: &mut Connection, texts: &mut Texts) {
        while connection.poll_event(self.now, texts).is_some() {}
    }
}

fn address(end: usize, path: usize) -> SocketAddr {
    (Ipv4Addr::new(192, 0, 2, 1 + end as u8), 1 + path as u16).into()
}
