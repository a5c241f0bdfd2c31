//! The receiving end. This file decides which epoch is live; [`stream`] handles one epoch's data.

mod arrivals;
mod budgets;
mod pollution;
mod reassembler;
mod reserve;
mod responder;
mod stream;

use std::net::SocketAddr;

use self::budgets::Budgets;
pub use self::reassembler::HANDOVER_MARGIN;
use self::reassembler::Step;
use self::responder::Responder;
use self::stream::RecvStream;
use crate::clock::ClockClaims;
use crate::crypto::Entropy;
use crate::event_queue::EventQueue;
use crate::hop::FirstHop;
use crate::pacer::ControlBudget;
use crate::wire::hop::HopReport;
use crate::wire::{Header, Kind, wire_len};
use crate::{
    Alarm, ConnectionEvent, DropReason, Event, Obstacle, Outbox, ReceiverStats, Role, Route,
    StreamConfig, TAKEOVER_AFTER, TICK, Time, WallOffset,
};

/// The receiving end of a stream. See the [crate's front page](crate) for how to drive it.
pub struct Receiver {
    config: StreamConfig,
    hops: Vec<FirstHop>,
    control_budget: Vec<ControlBudget>,
    live: Option<Box<RecvStream>>,
    responder: Responder,
    budgets: Budgets,
    /// The highest sender generation that has had an epoch.
    generation: u32,
    /// The clock claims, kept between epochs. The live epoch has its own copy.
    claims: ClockClaims,
    wall: Option<WallOffset>,
    tick_at: Time,
    events: EventQueue,
    stats: ReceiverStats,
}

impl Receiver {
    /// `entropy` is 32 fresh random bytes.
    ///
    /// # Panics
    ///
    /// If the number of paths or an MTU is out of range.
    pub fn new(config: StreamConfig, entropy: [u8; 32], now: Time) -> Self {
        let mut entropy = Entropy::new(entropy);
        let pair = config.key.pair_secret(&config.peer, config.id);
        let paths = vec![Default::default(); config.paths.len()];
        Self {
            hops: FirstHop::all(&config, Role::Receiver, &pair, &mut entropy),
            control_budget: config.paths.iter().map(|path| ControlBudget::new(path.rate)).collect(),
            live: None,
            responder: Responder::new(config.paths.len(), pair, entropy),
            budgets: Budgets::new(&config.paths),
            generation: 0,
            claims: ClockClaims::new(&config.paths),
            wall: None,
            tick_at: now,
            events: EventQueue::default(),
            stats: ReceiverStats { paths, ..ReceiverStats::default() },
            config,
        }
    }

    /// Handles one datagram, or returns why it was dropped.
    pub fn handle_datagram(
        &mut self,
        now: Time,
        from: SocketAddr,
        datagram: &[u8],
    ) -> Result<(), DropReason> {
        let Some((header, body)) = FirstHop::receive(&mut self.hops, now, from, datagram)? else {
            return Ok(());
        };
        let Header { kind, path, .. } = header;
        let size = wire_len(from, datagram.len());
        self.stats.paths[path].bytes += size as u64;
        match kind {
            Kind::Initiation => return self.handle_initiation(now, path, body),
            Kind::Control => self.confirm_offer(now, path, body),
            _ => {}
        }
        let live = self.live.as_mut().ok_or(DropReason::WrongEpoch)?;
        let (stats, events) = (&mut self.stats.paths[path], &mut self.events);
        let outcome = match kind {
            _ if !self.budgets.admits(now, kind, path) => Err(DropReason::OverBudget),
            Kind::Control => live.handle_heartbeat(now, path, body, self.wall, events),
            Kind::Source => live.handle_source(now, path, body, events),
            Kind::Repair => live.handle_repair(now, path, body, stats, events),
            Kind::Recoded if !self.hops[path].arrived_via_active_relay() => Err(DropReason::Stale),
            Kind::Recoded => live.handle_recoded(now, path, body, size, stats, events),
            _ => Err(DropReason::Malformed),
        };
        self.budgets.charge_packet(now, kind, path, live.take_work());
        self.stats.over_budget += u64::from(outcome == Err(DropReason::OverBudget));
        // A relay writes the recoded packets, so they do not show that the sender is alive.
        if outcome.is_err() || kind == Kind::Recoded {
            return outcome;
        }
        if !self.hops[path].arrived_via_active_relay() {
            self.hops[path].follow();
            live.change_relay(path);
        }
        live.record_arrival(now, path, size);
        self.events.watch_link(now, live.liveness.heard_at());
        Ok(())
    }

    fn handle_initiation(&mut self, now: Time, path: usize, body: &[u8]) -> Result<(), DropReason> {
        let initiation = self.responder.read(now, path, body)?;
        if self.live.as_ref().is_some_and(|live| live.epoch == initiation.current) {
            Ok(())
        } else if u64::from(initiation.generation) >= self.min_generation(now) {
            self.responder.respond(now, path, &initiation, &self.config)
        } else {
            self.responder.refuse(now, path, &initiation, &self.config).and(Err(DropReason::NoRoom))
        }
    }

    /// The lowest sender generation that may start an epoch now.
    fn min_generation(&self, now: Time) -> u64 {
        let taken =
            self.live.as_ref().is_some_and(|it| now - it.liveness.alive_at() < TAKEOVER_AFTER);
        u64::from(self.generation) + u64::from(taken)
    }

    /// Starts an offered epoch, if this control packet decrypts under its keys (key confirmation).
    fn confirm_offer(&mut self, now: Time, path: usize, body: &[u8]) {
        let Some(offered) = self.responder.confirm(path, body, self.min_generation(now)) else {
            return;
        };
        self.end_epoch(false);
        self.generation = offered.generation;
        self.live = Some(Box::new(RecvStream::new(now, &offered.agreement, self.claims.clone())));
        self.events.push(ConnectionEvent::NewEpoch(offered.agreement.epoch));
    }

    fn end_epoch(&mut self, clean: bool) {
        let Some(live) = self.live.take() else { return };
        live.add_counters(&mut self.stats);
        self.events.push(ConnectionEvent::EpochEnded {
            epoch: live.epoch,
            next: live.next(),
            clean,
        });
        self.claims = live.clock.claims;
    }

    /// Writes the packets that are due to `outbox`: reports, handshake replies and the hop layer's
    /// own packets.
    pub fn poll_transmit(&mut self, now: Time, outbox: &mut Outbox) {
        let tick = now >= self.tick_at;
        if tick {
            self.tick_at = now + TICK;
            if let Some(live) = &mut self.live {
                // Also for a relay that is over its budget, or it could escape the check that way.
                for path in 0..self.hops.len() {
                    live.verify_samples(now, path, &mut self.events);
                    self.budgets.charge_packet(now, Kind::Recoded, path, live.take_work());
                }
                live.tick(now);
                self.events.watch_link(now, live.liveness.heard_at());
            }
        }
        let hears_peer = self.live.is_some() && !self.events.link_is_down();
        let replies = self.responder.take_replies();
        for ((hop, path), control_budget) in
            self.hops.iter_mut().zip(&self.config.paths).zip(&mut self.control_budget)
        {
            let report = HopReport::new(&self.config, path, hears_peer);
            let bytes = hop.poll(now, tick && control_budget.has_room(now), report, outbox);
            control_budget.spend(now, bytes);
            for reply in &replies {
                hop.broadcast(Kind::Response, reply, outbox);
            }
        }
        if let Some(live) = &mut self.live {
            live.send_reports(now, tick, &mut self.hops, outbox);
        }
    }

    /// Returns the next event for the application. Pass a fresh `now`. After handing a message
    /// over, read the clock again: if its `valid_until` has passed, report it as late.
    ///
    /// The work between two results of `None` is bounded. If more is waiting,
    /// [`next_wakeup`](Self::next_wakeup) says when to continue.
    pub fn poll_event(&mut self, now: Time) -> Option<Event<'_>> {
        if let Some(event) = self.events.pop() {
            return Some(self.count_event(event));
        }
        match self.step(now) {
            Step::Deliver { seq, valid_until, repaired } => {
                *(if repaired { &mut self.stats.repaired } else { &mut self.stats.received }) += 1;
                let live = self.live.as_ref()?;
                self.stats.delays.record(live.deadline - (valid_until - now));
                Some(Event::Delivered { seq, payload: live.payload(), valid_until })
            }
            Step::Lose(lost) => {
                self.stats.lost += lost.end.0 - lost.start.0;
                Some(Event::Lost(lost))
            }
            Step::Finish => {
                self.end_epoch(true);
                self.events.pop().map(Event::Connection)
            }
            Step::Continue | Step::Wait => self.events.pop().map(|event| self.count_event(event)),
        }
    }

    /// Takes steps until one has a result, or until the budget ends this round of polling.
    fn step(&mut self, now: Time) -> Step {
        while let Some(live) = &mut self.live {
            if !self.budgets.may_poll(now) {
                return Step::Continue;
            }
            let step = live.step(now, &mut self.events);
            self.budgets.charge_poll(now, live.take_work());
            match step {
                Step::Continue => {}
                Step::Wait => break,
                result => return result,
            }
        }
        self.budgets.finish_poll();
        Step::Wait
    }

    fn count_event(&mut self, event: ConnectionEvent) -> Event<'static> {
        if let ConnectionEvent::Alarm(Alarm::RelayQuarantined { path }) = event {
            self.stats.paths[path].quarantines += 1;
        }
        Event::Connection(event)
    }

    /// When to poll again, if no datagram comes first.
    pub fn next_wakeup(&self) -> Time {
        let Some(live) = &self.live else { return self.tick_at };
        let poll_at = self.budgets.resume_at().or(live.gives_up_at());
        poll_at.into_iter().chain(live.next_report_at()).fold(self.tick_at, Time::min)
    }

    /// Sets the wall clock's offset. Call this at the start, once a second, and at once after a
    /// step of the wall clock.
    pub fn set_wall_offset(&mut self, offset: WallOffset) {
        self.wall = Some(offset);
    }

    /// Changes a path's pool, token or address. The epoch continues.
    pub fn set_route(&mut self, now: Time, path: usize, route: Route) {
        self.hops[path].set_route(route);
        self.tick_at = now;
    }

    /// A snapshot of the counters and estimates.
    pub fn stats(&self) -> ReceiverStats {
        let (now, mut stats) = (self.tick_at - TICK, self.stats.clone());
        stats.work = self.budgets.total();
        stats.clock_claim_dropped = self.claims.any_dropped;
        if let Some(live) = &self.live {
            stats.link_up = !self.events.link_is_down();
            live.add_counters(&mut stats);
            live.set_gauges(now, &mut stats);
        }
        for (path, stats) in stats.paths.iter_mut().enumerate().filter(|(_, stats)| !stats.heard) {
            let bad_initiation =
                self.responder.suspects(now, path).then_some(Obstacle::BadHandshake);
            stats.obstacle = self.hops[path].obstacle(now).or(bad_initiation);
        }
        stats
    }
}
