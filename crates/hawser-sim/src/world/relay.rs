//! The host of a relay.

use std::net::SocketAddr;

use fastrand::Rng;
use hawser_proto::{DropReason, Outbox, Relay, RelayConfig, Time, TimeDelta};
use hawser_worker::{Batch, Io, Next, RelayNode, Turn};

use super::Now;
use super::diagnostics::Diagnostics;
use super::host::{Host, Waiting};
use super::network::Route;
use super::processor::{Processor, TURN_US};
use super::timers::NEVER;
use crate::adversary::{Liar, kind};
use crate::scenario::{ClockKeys, ThreadKeys};
use crate::time::Nanos;

/// One relay of a path's pool.
pub struct RelayHost {
    /// Its clock and its process.
    pub host: Host<RelayNode>,
    /// The path that it serves.
    pub path: usize,
    /// Where the ends reach it.
    pub address: SocketAddr,
    /// What the process is given when it starts.
    pub config: RelayConfig,
    liar: Option<Liar>,
    /// What its work costs, from its next start. With none, it takes no time.
    pub thread_keys: Option<ThreadKeys>,
    thread: Option<RelayThread>,
}

struct RelayThread {
    processor: Processor,
    /// What the last turn has asked for.
    next: Next,
}

/// A host on which no time passes.
struct Instant<Send>(Time, Send);

impl RelayHost {
    pub(super) fn new(
        path: usize,
        address: SocketAddr,
        config: RelayConfig,
        rng: &mut Rng,
    ) -> Self {
        let host = Host::new(ClockKeys::default(), rng);
        Self { host, path, address, config, liar: None, thread_keys: None, thread: None }
    }

    /// Gives an attacker control of the relay. This must come before its first start.
    pub fn compromise(&mut self) {
        self.liar = Some(Liar::new(&self.config.secrets[0]));
    }

    /// That attacker. Panics if there is none.
    pub fn liar(&mut self) -> &mut Liar {
        self.liar.as_mut().expect("the relay is compromised")
    }

    pub(super) fn start(&mut self) {
        let (entropy, wall) = (self.host.entropy(), self.host.clock.wall_offset());
        let mut relay = RelayNode::new(Relay::new(self.config.clone(), entropy, wall));
        self.thread_keys.iter().for_each(|keys| relay.set_socket_size(keys.socket_kib << 10));
        self.host.start(relay);
        let processor = self.thread_keys.map(|keys| Processor::new(keys, self.host.clock, 1));
        self.thread = processor.map(|processor| RelayThread { processor, next: Next::default() });
    }

    /// Ends the process, and adds its counters to `diagnostics`.
    pub(super) fn kill(&mut self, diagnostics: &mut Diagnostics) {
        diagnostics.thread_busy_ns += self.thread.take().map_or(0, |it| it.processor.ran);
        if let Some(relay) = self.host.kill() {
            diagnostics.add_relay(self.path, &relay.stats());
            diagnostics.add_drops("relay", relay.drops());
        }
    }

    pub(super) fn receive(
        &mut self,
        now: Nanos,
        arrived: Nanos,
        route: Route,
        datagram: &[u8],
        diagnostics: &mut Diagnostics,
    ) -> Result<(), DropReason> {
        let [now, stamp] = [now, arrived].map(|at| self.host.clock.read(at));
        let Some(relay) = self.host.takes(arrived, route, datagram) else { return Ok(()) };
        self.liar.iter_mut().for_each(|liar| liar.overhear(route.from, datagram));
        let Some(thread) = &mut self.thread else {
            return relay.inject(now, route.received(RelayNode::SOCKET, stamp, datagram));
        };
        let waiting = Waiting { arrived, route, datagram: datagram.to_vec() };
        thread.processor.receive((0, RelayNode::SOCKET), waiting, diagnostics);
        Ok(())
    }

    /// Lets the relay work, and passes what leaves the host to `send`. Returns when it or an attacker has more to do.
    pub(super) fn poll(&mut self, time: Now, mut send: impl FnMut(SocketAddr, &[u8])) -> Nanos {
        let (now, clock) = (time.at, self.host.clock);
        let leave = |to, datagram: &[u8]| match self
            .liar
            .as_mut()
            .filter(|_| datagram[0] >> 4 == kind::TRUNK)
        {
            Some(liar) => liar.intercept(now, to, datagram),
            None => send(to, datagram),
        };
        let wakeup = match (self.host.running(), &mut self.thread) {
            (None, _) => NEVER,
            (Some(relay), Some(thread)) => thread.run(relay, time, leave),
            (Some(relay), None) => {
                let mut host = Instant(clock.read(now), leave);
                while Turn::run(relay, &mut host) == Next::AT_ONCE {}
                relay.next_wakeup().map_or(NEVER, |at| clock.when(at).max(now + 1))
            }
        };
        let Some(liar) = &mut self.liar else { return wakeup };
        while let Some((to, datagram)) = liar.poll(now) {
            send(to, &datagram);
        }
        liar.next_due().unwrap_or(NEVER).min(wakeup)
    }

    /// Returns whether that has given it something to send.
    pub(super) fn sweep(&mut self, now: Nanos) -> bool {
        let now = self.host.clock.read(now);
        self.host.running().is_some_and(|relay| {
            let before = relay.next_wakeup();
            relay.sweep(now);
            let has_more = relay.next_wakeup() != before;
            self.thread.iter_mut().for_each(|it| it.processor.has_input |= has_more);
            has_more
        })
    }
}

impl RelayThread {
    /// Sends what is due, and runs the next step if the thread is free. Returns when there is more to do.
    fn run(
        &mut self,
        relay: &mut RelayNode,
        now: Now,
        mut send: impl FnMut(SocketAddr, &[u8]),
    ) -> Nanos {
        while let Some(due) = self.processor.poll_sent(now.at) {
            send(due.to, &due.datagram);
        }
        if self.next_step_at(relay) <= now.at {
            let (mut turn, paid) = (self.processor.turn, relay.work());
            let is_early = self.processor.next_step_at(self.next) > now.at;
            self.processor.time = now;
            self.next = if is_early {
                self.processor.spend(TURN_US);
                relay.pass_urgent(self, self.next)
            } else {
                turn.step(relay, self).unwrap_or(Next::AT_ONCE)
            };
            self.processor.turn = turn;
            self.processor
                .spend((relay.work().0 - paid.0) as f64 * self.processor.keys.work_ns / 1e3);
        }
        self.next_step_at(relay).min(self.processor.next_sent_at()).max(now.at)
    }

    fn next_step_at(&self, relay: &RelayNode) -> Nanos {
        let wakes = self.processor.has_urgent_input() && relay.may_pass_urgent();
        self.processor.next_step_at(if wakes { Next::AT_ONCE } else { self.next })
    }
}

impl Io for RelayThread {
    fn now(&mut self) -> Time {
        self.processor.now()
    }

    fn run_time(&mut self) -> TimeDelta {
        TimeDelta::from_nanos(self.processor.ran)
    }

    fn readable(&mut self, note: impl FnMut(usize)) {
        self.processor.begin_turn(note);
    }

    fn read(&mut self, socket: usize, take: impl FnOnce(&mut Self, Batch<'_, '_>)) {
        let read = self.processor.read(socket);
        read.give(|batch| take(self, batch));
        self.processor.spend(self.processor.keys.packet_us * read.datagrams.len() as f64);
    }

    fn send(&mut self, outbox: &Outbox) {
        self.processor.send(outbox);
    }
}

impl<Send: FnMut(SocketAddr, &[u8])> Io for Instant<Send> {
    fn now(&mut self) -> Time {
        self.0
    }

    fn send(&mut self, outbox: &Outbox) {
        outbox.iter().for_each(|(transmit, datagram)| self.1(transmit.to, datagram));
    }
}
