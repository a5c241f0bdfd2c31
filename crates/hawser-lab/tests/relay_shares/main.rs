//! What one token, or one recorded Initial, can take of a relay. The ends here are bare hops, in virtual time.

mod replays;
mod runs;
mod standby;
mod tokens;

use std::net::{Ipv4Addr, SocketAddr};

use hawser::config::System;
use hawser_lab::bench::neighbours::{Site, Target, ends, resolve};
use hawser_proto::testing::{HopPayload, TestHops, kind};
use hawser_proto::*;

const CONSOLE: usize = 0;
const CRANE: usize = 1;
const STANDBY: usize = 2;
const MS: TimeDelta = TimeDelta::from_millis(1);

/// One connection. Each end has one token for all its paths, and the port of its address is its number.
struct World {
    now: Time,
    relay: Relay,
    relay_address: SocketAddr,
    ends: [TestHops; 3],
    /// What the relay has written in this turn.
    outbox: Outbox,
    /// The console's first datagram.
    initial: Option<Vec<u8>>,
    at_crane: Vec<HopPayload>,
    to_strangers: usize,
}

impl World {
    fn new(paths: usize) -> Self {
        Self::with_console(paths, |_| {})
    }

    fn with_console(paths: usize, change: impl FnOnce(&mut ConnectionConfig)) -> Self {
        let site = Site::new(Ipv4Addr::LOCALHOST);
        let config = site.relay().resolve(&System::beside("".as_ref())).unwrap().config;
        let [mut console, crane] =
            ends(&site, Target::Relay, 0, site.home, paths, 1_400).map(|it| resolve(it).unwrap().0);
        change(&mut console);
        let mut standby = console.clone();
        for path in &mut standby.paths {
            let Route::Relays { token, .. } = &mut path.route else { panic!("it has a relay") };
            let console = Console::new(1).unwrap();
            *token = config.secrets[0].issue(TokenClaims { console, ..token.claims() });
        }
        let mut world = Self {
            now: Time::from_nanos(1_000_000_000),
            relay: Relay::new(config, [3; 32], WallOffset(0)),
            relay_address: site.relay().listen,
            ends: [(console, 1), (crane, 2), (standby, 3)]
                .map(|(config, seed)| TestHops::new(&config, [seed; 32])),
            outbox: Outbox::default(),
            initial: None,
            at_crane: Vec::new(),
            to_strangers: 0,
        };
        (0..200).for_each(|_| world.step());
        world
    }

    /// Ends the relay's turn, and lets a millisecond pass.
    fn step(&mut self) {
        self.now += MS;
        if self.now.as_nanos().is_multiple_of(20_000_000) {
            for end in [CONSOLE, CRANE, STANDBY] {
                self.act(end, |hops, now, outbox| hops.poll(now, outbox));
            }
        }
        self.end_turn();
        if self.now.as_nanos().is_multiple_of(100_000_000) {
            self.relay.sweep(self.now);
        }
    }

    fn end_turn(&mut self) {
        self.relay.end_turn(self.now, &mut self.outbox);
        for (transmit, datagram) in self.outbox.iter() {
            let end = usize::from(transmit.to.port());
            let Some(hops) = self.ends.get_mut(end) else {
                self.to_strangers += 1;
                continue;
            };
            let payloads = hops.receive(self.now, self.relay_address, datagram);
            self.at_crane.extend(payloads.into_iter().filter(|_| end == CRANE));
        }
        self.outbox.clear();
    }

    fn act(&mut self, end: usize, act: impl FnOnce(&mut TestHops, Time, &mut Outbox)) {
        let mut outbox = Outbox::default();
        act(&mut self.ends[end], self.now, &mut outbox);
        for (_, datagram) in outbox.iter() {
            self.initial.get_or_insert_with(|| datagram.to_vec());
            self.arrive(end, datagram);
        }
    }

    fn send(&mut self, end: usize, path: usize, kind: u8, body: Vec<u8>) {
        self.act(end, |hops, _, outbox| hops.send(&HopPayload { kind, path, body }, outbox));
    }

    fn arrive(&mut self, port: usize, datagram: &[u8]) {
        let received = Received::new((Ipv4Addr::LOCALHOST, port as u16).into(), self.now, datagram);
        _ = self.relay.handle_datagram(self.now, received, &mut self.outbox);
    }

    fn replay(&mut self, copies: usize) {
        let initial = self.initial.clone().unwrap();
        (0..copies).for_each(|copy| self.arrive(1_000 + copy % 1_000, &initial));
    }
}

fn source(number: u32, len: usize) -> Vec<u8> {
    [&[9, 9, 0, 0, 0], &number.to_be_bytes()[..], &vec![0xab; len]].concat()
}
