//! A simulated [`World`] that a test moves on step by step.
//!
//! The rig adds what a scenario's driver would: it sends traffic, keeps the ends' wall clocks
//! disciplined, and fails the test at the first breach that the checker finds.

pub mod centre;
mod observe;
mod setup;

use std::ops::{Deref, DerefMut};

use fastrand::Rng;
use hawser_proto::{
    Connection, ConnectionEvent, ConnectionId, Group, Rate, Role, Route, TokenClaims,
};
pub use hawser_sim::adversary::kind;
use hawser_sim::payload::Payloads;
pub use hawser_sim::scenario::{Change, Direction, End, Priority};
pub use hawser_sim::time::{MILLI as MS, Nanos, SECOND};
use hawser_sim::world::{Clock, World};
pub use hawser_sim::world::{Datagram, UNIX_START};

pub use self::setup::*;

/// The first stream's ends. Stream `n` has ends `2n` and `2n + 1`.
pub const CONSOLE: usize = 0;
pub const CRANE: usize = 1;
/// The first main stream. If it is the only one, its `also` streams are 1, 2 and so on.
pub const MAIN: usize = 0;
/// The time at which [`Rig::open`] returns.
pub const OPENED: Nanos = 3 * SECOND;
/// The datagrams that a relay's socket holds.
pub const RELAY_SOCKET: usize = 8_192;

pub struct Rig {
    world: World,
    pub rng: Rng,
    /// Each stream's.
    pub traffic: Vec<Traffic>,
    /// The applications send nothing.
    pub quiet: bool,
    /// A stream whose sender lies about its messages, so that its checker's verdict has no meaning.
    pub hostile: Option<usize>,
    /// When each stream sends next.
    next_sends: Vec<Nanos>,
    /// How far each end's time daemon keeps its wall clock ahead of true time, in nanoseconds.
    wall_errors: Vec<i64>,
    mtus: [[u16; 2]; 8],
    payloads: Payloads,
    /// The first console's, as they were at the start.
    routes: Vec<Route>,
}

impl Deref for Rig {
    type Target = World;

    fn deref(&self) -> &World {
        &self.world
    }
}

impl DerefMut for Rig {
    fn deref_mut(&mut self) -> &mut World {
        &mut self.world
    }
}

impl Rig {
    fn new(Setup { mut scenario, traffic, mtus, recode }: Setup) -> Self {
        for (path, [near, far]) in scenario.paths.iter_mut().zip(mtus) {
            path.mtu = near.max(far);
        }
        let (streams, mut rng) = (scenario.stream_count(), Rng::with_seed(scenario.seed));
        let mut world = World::new(&scenario, 0..streams);
        for relay in &mut world.relays {
            (relay.config.max_connections, relay.config.recode) = (1_000, recode);
            (relay.host.socket_datagrams, relay.host.batch) = (Some(RELAY_SOCKET), 1);
            relay.host.clock = random_clock(&mut rng);
        }
        for host in &mut world.ends {
            // The ends on one thread must keep that thread's clock.
            let clock = random_clock(&mut rng);
            if scenario.thread(host.end).is_none() {
                host.host.clock = clock;
            }
            for (path, mtus) in host.config.paths.iter_mut().zip(mtus) {
                path.mtu = mtus[host.end as usize];
            }
        }
        let (ends, streams) = (world.ends.len(), world.checkers().count());
        world.record();
        world.start_clock();
        Self {
            routes: world.ends[CONSOLE]
                .config
                .paths
                .iter()
                .map(|path| path.route.clone())
                .collect(),
            world,
            rng,
            traffic: vec![traffic; streams],
            quiet: false,
            hostile: None,
            next_sends: vec![Nanos::MAX; streams],
            wall_errors: vec![0; ends],
            mtus,
            payloads: Payloads::new(&scenario, 0),
        }
    }

    /// Starts everything, and the traffic once the streams have had time to find their paths.
    pub fn open(mut self) -> Self {
        (0..self.relays.len()).for_each(|relay| self.start_relay(relay));
        (0..self.ends.len()).for_each(|end| self.start(end));
        self.run(2 * SECOND);
        self.next_sends.fill(self.world.now());
        self.run(SECOND);
        self
    }

    /// Plays on for `span`.
    pub fn run(&mut self, span: Nanos) {
        let until = self.now() + span;
        loop {
            let (send, stream) = self.next_sends.iter().copied().zip(0..).min().unwrap();
            let second = (self.now() / SECOND + 1) * SECOND;
            let next = send.min(second).min(until);
            self.run_until(next);
            if next == second {
                (0..self.ends.len()).for_each(|end| self.step_wall_clock(end, 0));
            }
            if next == send {
                self.send_next(stream);
            } else if next == until {
                return self.expect_no_breach();
            }
        }
    }

    fn send_next(&mut self, stream: usize) {
        let Traffic { per_second, lengths } = self.traffic[stream].clone();
        if per_second == 0 {
            self.next_sends[stream] = Nanos::MAX;
            return;
        }
        self.next_sends[stream] += self.rng.u64(..=2 * SECOND / per_second);
        let len = self.rng.usize(lengths);
        if !self.quiet {
            self.send(stream, len);
        }
    }

    /// Starts an end, or kills it and starts it again.
    pub fn start(&mut self, end: usize) {
        if self.ends[end].host.running().is_some() {
            self.change_end(end, Change::Kill);
        }
        self.step_wall_clock(end, 0);
        self.change_end(end, Change::Restart);
    }

    /// Starts the crane again. Returns how long the console took to begin a new epoch, if that was
    /// within `wait`.
    pub fn restart_crane(&mut self, wait: Nanos) -> Option<Nanos> {
        let since = self.now();
        self.start(CRANE);
        self.run(wait);
        let mut told =
            self.history().events.iter().filter(|it| it.end == CONSOLE && it.at >= since);
        told.find(|it| matches!(it.event, ConnectionEvent::NewEpoch(_))).map(|it| it.at - since)
    }

    /// Starts a relay, empty.
    pub fn start_relay(&mut self, relay: usize) {
        self.change_relay(relay, Change::Kill);
        self.change_relay(relay, Change::Restart);
    }

    /// Another host with a copy of an end of the first stream, not yet started.
    pub fn add_twin(&mut self, of: usize) -> usize {
        let (end, generation) = (self.ends[of].end, self.ends[of].config.generation);
        let twin = self.add_rival(0, end, generation);
        self.world.ends[twin].host.clock = random_clock(&mut self.rng);
        self.wall_errors.push(0);
        twin
    }

    /// Cuts a path at every crane, both ways, or repairs it.
    pub fn cut_at_cranes(&mut self, path: usize, cut: bool) {
        for end in 0..self.ends.len() {
            if self.ends[end].end == End::Receiver {
                self.set_cut(end, path, [cut; 2]);
            }
        }
    }

    /// Steps an end's wall clock by so many nanoseconds. Its time daemon then keeps it there.
    pub fn step_wall_clock(&mut self, end: usize, by: i64) {
        self.wall_errors[end] += by;
        let error = self.ends[end].host.clock.wall_error(self.now());
        self.world.ends[end].step_wall_clock(self.wall_errors[end] - error);
    }

    /// The connection at an end that is running.
    pub fn connection(&mut self, end: usize) -> &mut Connection {
        self.ends[end].connection().expect("the end is running")
    }

    /// Stops the traffic, and waits until the connections are idle.
    pub fn fall_silent(&mut self) {
        self.quiet = true;
        self.run(2 * SECOND);
    }

    /// Through all of a path's relays, with a token under the newest of their secrets.
    pub fn route(&self, path: usize, claims: TokenClaims) -> Route {
        let Route::Relays { pool, .. } = &self.routes[path] else { panic!("there is no relay") };
        let relay = self.relays.iter().find(|relay| relay.path == path).unwrap();
        Route::Relays {
            pool: pool.clone(),
            token: relay.config.secrets.last().unwrap().issue(claims),
        }
    }

    pub fn entropy(&mut self) -> [u8; 32] {
        std::array::from_fn(|_| self.rng.u8(..))
    }

    /// Plays on, and returns what was sent meanwhile, or since an earlier capture began.
    pub fn overhear(&mut self, span: Nanos) -> Vec<Datagram> {
        self.tap_mut().capture.get_or_insert_default();
        self.run(span);
        self.tap_mut().capture.replace(Vec::new()).unwrap_or_default()
    }
}

/// A breach that an injected datagram causes fails the test even if it never runs again.
impl Drop for Rig {
    fn drop(&mut self) {
        if !std::thread::panicking() {
            self.expect_no_breach();
        }
    }
}

/// A clock whose wall clock starts true.
pub fn clock(start: Nanos, drift_ppm: i64) -> Clock {
    let wall_offset = (UNIX_START * SECOND) as i64 - start as i64;
    Clock { start, drift: drift_ppm as f64 * 1e-6, wall_offset }
}

fn random_clock(rng: &mut Rng) -> Clock {
    clock(rng.u64(SECOND..1 << 55), rng.i64(-50..=50))
}

/// For a token that is good for a year.
pub fn claims(stream: usize, role: Role, rate: Rate) -> TokenClaims {
    TokenClaims::new(id(stream), role, rate, UNIX_START + 365 * 86_400)
}

/// The id of a stream's connection. No hop is shared, so each is in a group of its own.
pub fn id(stream: usize) -> ConnectionId {
    ConnectionId(stream as u32 * Group::SIZE)
}
