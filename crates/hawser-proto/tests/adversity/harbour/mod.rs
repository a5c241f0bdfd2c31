//! Consoles, relays and cranes on lossy wires, with a handle on everything that can go wrong.

mod engine;
mod hosts;
mod ledger;
mod liar;
mod net;
mod plan;

use std::collections::{BTreeMap, HashMap};
use std::net::SocketAddr;
use std::ops::Range;

use fastrand::Rng;
use hawser_proto::{Outbox, Receiver, Redundancy, Relay, Role, Route, Sender};

use self::engine::Due;
pub use self::hosts::*;
use self::ledger::Ledger;
pub use self::liar::*;
pub use self::net::*;
pub use self::plan::*;

/// The first stream's ends. Stream `n` has ends `2n` and `2n + 1`.
pub const CONSOLE: usize = 0;
pub const CRANE: usize = 1;

pub struct Harbour {
    pub now: Nanos,
    pub rng: Rng,
    pub ends: Vec<End>,
    /// The relays, path by path.
    pub stations: Vec<Station>,
    pub ledgers: Vec<Ledger>,
    /// While it is there, a copy of each datagram as it leaves its host.
    pub tap: Option<Vec<Datagram>>,
    /// What was sent to any address that is not the harbour's.
    pub strays: Vec<Datagram>,
    /// The applications send nothing.
    pub quiet: bool,
    /// Whose each address is, and on which path.
    addresses: HashMap<SocketAddr, (usize, usize)>,
    agenda: BTreeMap<(Nanos, u64), Due>,
    planned: u64,
    outbox: Outbox,
}

impl Harbour {
    fn empty(rng: Rng) -> Self {
        Self {
            now: 0,
            rng,
            ends: Vec::new(),
            stations: Vec::new(),
            ledgers: Vec::new(),
            tap: None,
            strays: Vec::new(),
            quiet: false,
            addresses: HashMap::new(),
            agenda: BTreeMap::from([((0, 0), Due::Chores)]),
            planned: 0,
            outbox: Outbox::default(),
        }
    }

    /// Starts everything, and the traffic once the streams have had time to find their paths.
    pub fn open(mut self) -> Self {
        (0..self.stations.len()).for_each(|station| self.start_relay(station));
        (0..self.ends.len()).for_each(|end| self.start(end));
        self.run(2 * SECOND);
        (0..self.ends.len()).for_each(|end| self.start_traffic(end));
        self.run(SECOND);
        self
    }

    /// Starts an end, or kills it and starts it again.
    pub fn start(&mut self, index: usize) {
        let (entropy, end) = (self.entropy(), &mut self.ends[index]);
        let (config, now) = (end.config.clone(), end.clock.read(self.now));
        end.place = None;
        end.process = match end.role {
            Role::Sender => {
                Process::Sender(Sender::new(config, Redundancy::default(), entropy, now).into())
            }
            Role::Receiver => Process::Receiver(Receiver::new(config, entropy, now).into()),
        };
        self.step_wall_clock(index, 0);
        self.drive(index);
    }

    /// Starts a relay, empty.
    pub fn start_relay(&mut self, station: usize) {
        let (entropy, station) = (self.entropy(), &mut self.stations[station]);
        station.relay =
            Some(Relay::new(station.config.clone(), entropy, station.clock.wall(self.now)));
    }

    pub fn pause_relay(&mut self, station: usize) {
        self.stations[station].socket = Some(Vec::new());
    }

    pub fn wake_relay(&mut self, station: usize) {
        for (arrived, datagram) in self.stations[station].socket.take().expect("it is paused") {
            _ = self.reach_station(station, arrived, &datagram);
        }
    }

    /// Cuts a path at every crane, both ways, or mends it.
    pub fn set_cut(&mut self, path: usize, cut: bool) {
        for end in self.ends.iter_mut().filter(|end| end.role == Role::Receiver) {
            (end.ports[path].out.cut, end.ports[path].back.cut) = (cut, cut);
        }
    }

    pub fn step_wall_clock(&mut self, end: usize, by: i64) {
        let End { clock, process, .. } = &mut self.ends[end];
        clock.wall_error += by;
        match process {
            Process::Sender(sender) => sender.set_wall_offset(clock.wall(self.now)),
            Process::Receiver(receiver) => receiver.set_wall_offset(clock.wall(self.now)),
            Process::Stopped => {}
        }
    }

    pub fn set_route(&mut self, index: usize, path: usize, route: Route) {
        let End { clock, process, config, .. } = &mut self.ends[index];
        config.paths[path].route = route.clone();
        match process {
            Process::Sender(sender) => sender.set_route(clock.read(self.now), path, route),
            Process::Receiver(receiver) => receiver.set_route(clock.read(self.now), path, route),
            Process::Stopped => {}
        }
        self.drive(index);
    }

    /// Gives an end a new port on one path, as a NAT may.
    pub fn rebind(&mut self, end: usize, path: usize) {
        let address = &mut self.ends[end].ports[path].address;
        self.addresses.remove(address);
        address.set_port(address.port() + 100);
        self.plug_in(end, path);
    }

    fn plug_in(&mut self, end: usize, path: usize) {
        self.addresses.insert(self.ends[end].ports[path].address, (end, path));
    }

    pub fn entropy(&mut self) -> [u8; 32] {
        std::array::from_fn(|_| self.rng.u8(..))
    }

    /// Plays on, and returns what was sent meanwhile.
    pub fn overhear(&mut self, span: Nanos) -> Vec<Datagram> {
        self.tap.get_or_insert_default();
        self.run(span);
        self.tap.replace(Vec::new()).unwrap_or_default()
    }

    /// Stops the traffic and waits, until every number must have been accounted for.
    pub fn settle(&mut self) {
        self.quiet = true;
        self.run(400 * MS);
        for end in self.ends.iter().filter(|end| end.role == Role::Receiver) {
            let ledger = &self.ledgers[end.config.id.0 as usize];
            let running = !matches!(end.process, Process::Stopped);
            assert!(
                end.place.is_none_or(|it| !running || ledger.is_settled(it)),
                "silently missing"
            );
        }
    }

    /// Of all the messages offered then, how many were not delivered, and how many there were.
    pub fn missed(&self, during: Range<Nanos>) -> (usize, usize) {
        let sent = || self.ledgers.iter().flat_map(|ledger| ledger.sent_during(during.clone()));
        assert!(sent().next().is_some(), "nothing was sent");
        (sent().filter(|message| message.delivered_by.is_none()).count(), sent().count())
    }

    /// Settles, and demands that every message since then was delivered.
    #[track_caller]
    pub fn expect_no_miss(&mut self, since: Nanos) {
        self.settle();
        let (missed, sent) = self.missed(since..self.now);
        assert_eq!(missed, 0, "of {sent}");
    }

    /// Settles, and demands the 99.9% of the messages since then.
    #[track_caller]
    pub fn expect_the_promise(&mut self, since: Nanos) {
        self.settle();
        let (missed, sent) = self.missed(since..self.now);
        assert!(missed * 1_000 <= sent, "{missed} of {sent} missed");
    }

    #[track_caller]
    pub fn expect_one_epoch(&self) {
        for (index, end) in self.ends.iter().enumerate() {
            assert_eq!(end.epochs().len(), 1, "at end {index}");
        }
    }
}
