//! The sending end. This file gets an epoch and keeps it, and [`epoch`] does one epoch's work.
//!
//! The receiver's reports steer the sender through five stages, which flow one way:
//!
//! | stage | answers | in |
//! | --- | --- | --- |
//! | 1. estimator | What are the path's delay, loss and delivery rate? | [`path`] |
//! | 2. path state | May messages depend on it? | [`path`] |
//! | 3. congestion controller | How fast may it send? | [`path`] |
//! | 4. allocation | How many sources, copies and repairs does each path carry? | [`schedule`] |
//! | 5. interleaver | Which symbols go into each packet, and when? | [`schedule`] |
//!
//! A report never names a symbol, and never moves the encoding window.

mod epoch;
mod heartbeat;
mod path;
mod schedule;
mod stream;
mod window;

use std::net::SocketAddr;

use self::epoch::SendEpoch;
use crate::crypto::{Entropy, Secret};
use crate::event_queue::EventQueue;
use crate::handshake::Initiator;
use crate::hop::{FirstHop, PathHealth};
use crate::wire::hop::HopReport;
use crate::wire::{Header, Kind};
use crate::{
    Alarm, ConnectionEvent, DropReason, LINK_DOWN_AFTER, MAX_MESSAGE, Obstacle, Outbox, Redundancy,
    Role, Route, SendError, SenderStats, Seq, StreamConfig, TICK, Time, TimeDelta, WallOffset,
};

/// A restarted sender is also refused for a moment, so only a longer refusal raises an alarm.
const TAKEN_ALARM_AFTER: TimeDelta = TimeDelta::from_secs(1);
/// How long after the last message's deadline a closing sender goes on saying that it is closing.
const LINGER: TimeDelta = TimeDelta::from_millis(150);
/// A path that fails while others work may lead to a new receiver, which has taken the old one's
/// session at that path's relay. So the path carries an initiation at this interval.
const FAILING_PATH_INITIATION_INTERVAL: TimeDelta = TimeDelta::from_millis(60);

/// The sending end of a stream. See the [crate's front page](crate) for how to drive it.
pub struct Sender {
    config: StreamConfig,
    redundancy: Redundancy,
    pair: Secret,
    entropy: Entropy,
    hops: Vec<FirstHop>,
    /// Runs whenever the receiver may have restarted or been replaced. The epoch goes on meanwhile.
    handshake: Option<Box<Initiator>>,
    /// When the failing paths last carried an initiation.
    initiated_at: Time,
    epoch: Option<Box<SendEpoch>>,
    /// The highest generation that a receiver has answered with. A lower one is never accepted.
    peer_generation: u32,
    /// Since the receiver was last alive, only one of a lower generation has answered.
    outdated_peer: bool,
    rival: Option<Rival>,
    life: Life,
    wall: Option<WallOffset>,
    tick_at: Time,
    events: EventQueue,
    stats: SenderStats,
}

/// Another sender, which holds the receiver.
struct Rival {
    since: Time,
    /// The operator has been told.
    alarmed: bool,
}

#[derive(Clone, Copy, PartialEq, Eq)]
enum Life {
    Running,
    Closing { until: Time },
    Closed,
}

impl Sender {
    /// `entropy` is 32 random bytes, never used before.
    ///
    /// # Panics
    ///
    /// If the number of paths or an MTU is out of range.
    pub fn new(config: StreamConfig, redundancy: Redundancy, entropy: [u8; 32], now: Time) -> Self {
        let mut entropy = Entropy::new(entropy);
        let pair = config.key.pair_secret(&config.peer, config.id);
        let paths = vec![Default::default(); config.paths.len()];
        Self {
            hops: FirstHop::all(&config, Role::Sender, &pair, &mut entropy),
            handshake: None,
            epoch: None,
            initiated_at: now,
            peer_generation: 0,
            outdated_peer: false,
            rival: None,
            life: Life::Running,
            wall: None,
            tick_at: now,
            events: EventQueue::default(),
            stats: SenderStats { paths, ..SenderStats::default() },
            config,
            redundancy,
            pair,
            entropy,
        }
    }

    /// Numbers a message and queues it. Its deadline runs from `sent_at`, for which a gateway gives
    /// the kernel's timestamp; erring early is safe. A message that no path can deliver in time
    /// still gets its number, and the receiver reports it as lost.
    pub fn send(&mut self, now: Time, sent_at: Time, message: &[u8]) -> Result<Seq, SendError> {
        if message.len() > MAX_MESSAGE {
            return Err(SendError::TooLong);
        }
        let (seq, carried) = self.open_epoch()?.send(now, sent_at.min(now), message);
        self.stats.sent += 1;
        self.stats.shed += u64::from(!carried);
        self.stats.message_bytes += message.len() as u64;
        Ok(seq)
    }

    /// Numbers `count` messages that were lost before they got here, as when a socket overflows.
    pub fn skip(&mut self, count: u64) -> Result<(), SendError> {
        self.open_epoch()?.skip(count);
        self.stats.sent += count;
        self.stats.shed += count;
        Ok(())
    }

    /// The epoch that the application has been told of.
    fn confirmed_epoch(&self) -> Option<&SendEpoch> {
        self.epoch.as_deref().filter(|epoch| epoch.confirmed)
    }

    /// The same, while it takes messages.
    fn open_epoch(&mut self) -> Result<&mut SendEpoch, SendError> {
        let running = self.life == Life::Running;
        self.epoch
            .as_deref_mut()
            .filter(|epoch| running && epoch.confirmed)
            .ok_or(SendError::NoEpoch)
    }

    /// Takes in a datagram, or says why not.
    pub fn handle_datagram(
        &mut self,
        now: Time,
        from: SocketAddr,
        datagram: &[u8],
    ) -> Result<(), DropReason> {
        match FirstHop::receive(&mut self.hops, now, from, datagram)? {
            Some((Header { kind: Kind::Control, path, .. }, body)) => {
                self.handle_report(now, path, body)
            }
            Some((Header { kind: Kind::Response, .. }, body)) => self.handle_reply(now, body),
            Some(_) => Err(DropReason::Malformed),
            None => Ok(()),
        }
    }

    fn handle_report(&mut self, now: Time, path: usize, body: &[u8]) -> Result<(), DropReason> {
        let epoch = self.epoch.as_mut().ok_or(DropReason::WrongEpoch)?;
        epoch.handle_report(now, path, body)?;
        // Only now is it certain that the receiver will account for what is sent.
        if !std::mem::replace(&mut epoch.confirmed, true) {
            self.events.push(ConnectionEvent::NewEpoch(epoch.epoch));
            self.tick_at = now;
        }
        self.events.watch_link(now, epoch.liveness.heard_at());
        if self.peer_is_alive(now) {
            (self.rival, self.outdated_peer) = (None, false);
        }
        Ok(())
    }

    fn peer_is_alive(&self, now: Time) -> bool {
        self.epoch.as_ref().is_some_and(|epoch| now - epoch.liveness.alive_at() <= LINK_DOWN_AFTER)
    }

    /// A reply means that its writer does not have the epoch that the initiation named. A receiver
    /// that is alive gives way only to a higher generation.
    fn handle_reply(&mut self, now: Time, body: &[u8]) -> Result<(), DropReason> {
        let least = u64::from(self.peer_generation) + u64::from(self.peer_is_alive(now));
        let handshake = self.handshake.as_mut().ok_or(DropReason::WrongEpoch)?;
        let reply = handshake.verify(&self.pair, body)?;
        if u64::from(reply.generation) < least {
            self.outdated_peer |= reply.generation < self.peer_generation;
            return Err(DropReason::NoRoom);
        }
        // Only a hostile receiver can write an authentic reply that fails. Each one costs a key
        // exchange, so no more are read until the next tick starts a new handshake.
        let agreement =
            handshake.finish(&self.config, &reply).inspect_err(|_| self.handshake = None)?;
        (self.peer_generation, self.outdated_peer) = (reply.generation, false);
        // A slow path may still bring the receiver into the epoch that ends here. It would then
        // ignore an initiation that names that epoch, for ever.
        if self.epoch.is_some() || agreement.is_some() {
            self.handshake = None;
        }
        self.end_epoch(false);
        match agreement {
            None => self.meet_rival(now),
            Some(agreement) => {
                let seed = self.entropy.u64();
                let epoch = SendEpoch::new(now, &agreement, &self.config, self.redundancy, seed);
                (self.epoch, self.tick_at) = (Some(Box::new(epoch)), now);
            }
        }
        Ok(())
    }

    fn meet_rival(&mut self, now: Time) {
        self.rival.get_or_insert(Rival { since: now, alarmed: false });
    }

    fn end_epoch(&mut self, clean: bool) {
        if let Some(ended) = self.epoch.take().filter(|epoch| epoch.confirmed) {
            let (epoch, next) = (ended.epoch, ended.next_seq());
            self.events.push(ConnectionEvent::EpochEnded { epoch, next, clean });
        }
    }

    /// Writes to `outbox` whatever is due and the paths have room for.
    pub fn poll_transmit(&mut self, now: Time, outbox: &mut Outbox) {
        let tick = now >= self.tick_at;
        if tick {
            self.tick_at = now + TICK;
            self.tick(now);
        }
        if self.life == Life::Closed {
            return;
        }
        self.poll_hops(now, tick, outbox);
        if let Some(epoch) = &mut self.epoch {
            if tick {
                epoch.tick(now, self.wall.filter(|_| self.config.clock_error.is_some()));
            }
            epoch.transmit(now, &mut self.hops, outbox, &mut self.stats.paths);
        }
    }

    /// Sends each hop's own packets, and the handshake initiation.
    fn poll_hops(&mut self, now: Time, tick: bool, outbox: &mut Outbox) {
        let hears_peer = self.confirmed_epoch().is_some() && !self.events.link_is_down();
        let peer_is_alive = self.peer_is_alive(now);
        let initiate_on_failing =
            tick && now - self.initiated_at >= FAILING_PATH_INITIATION_INTERVAL;
        if initiate_on_failing {
            self.initiated_at = now;
        }
        for (index, hop) in self.hops.iter_mut().enumerate() {
            let mut report = HopReport::new(&self.config, &self.config.paths[index], hears_peer);
            let (mut tick, mut initiate) = (tick, !peer_is_alive);
            if let Some(epoch) = &self.epoch {
                let path = &epoch.paths[index];
                let failing_for = path.failing_for(now);
                if tick {
                    let health = PathHealth {
                        failing: failing_for > TimeDelta::ZERO,
                        another_works: epoch.has_active_path(),
                        polluted: path.quarantined,
                    };
                    hop.handle_path_health(now, health);
                }
                tick &= path.pacing.control_budget.has_room(now);
                initiate |= initiate_on_failing && failing_for > LINK_DOWN_AFTER;
                epoch.fill_hop_report(index, &mut report);
            }
            let mut bytes = hop.poll(now, tick, report, outbox);
            if let Some(handshake) = self.handshake.as_ref().filter(|_| tick && initiate) {
                bytes += hop.broadcast(Kind::Initiation, handshake.initiation(), outbox);
            }
            self.stats.paths[index].bytes += bytes as u64;
            if let Some(epoch) = self.epoch.as_mut().filter(|_| bytes > 0) {
                epoch.charge(now, index, bytes);
            }
        }
    }

    fn tick(&mut self, now: Time) {
        match self.life {
            Life::Running => {}
            Life::Closing { until } if now < until => return,
            Life::Closing { .. } | Life::Closed => {
                self.life = Life::Closed;
                return self.end_epoch(true);
            }
        }
        let mut path_is_failing = false;
        if let Some(epoch) = self.epoch.as_deref().filter(|epoch| epoch.confirmed) {
            self.events.watch_link(now, epoch.liveness.heard_at());
            path_is_failing =
                epoch.paths.iter().any(|path| path.failing_for(now) > LINK_DOWN_AFTER);
        }
        let peer_is_alive = self.peer_is_alive(now);
        if peer_is_alive && !path_is_failing {
            self.handshake = None;
        } else if self.handshake.is_none() {
            let current = self.epoch.as_ref().map(|epoch| epoch.epoch);
            let handshake =
                Initiator::new(&self.config, &self.pair, current, self.entropy.secret());
            self.handshake = Some(Box::new(handshake));
        }
        if !peer_is_alive && self.hops.iter().any(FirstHop::is_taken) {
            self.meet_rival(now);
        }
        if let Some(Rival { since, alarmed: alarmed @ false }) = &mut self.rival
            && now - *since >= TAKEN_ALARM_AFTER
        {
            *alarmed = true;
            self.events.alarm(Alarm::ReceiverTaken);
        }
    }

    /// The next thing that the application should hear.
    pub fn poll_event(&mut self) -> Option<ConnectionEvent> {
        self.events.pop()
    }

    /// When to poll again, if no message or datagram comes first.
    pub fn next_wakeup(&self) -> Time {
        let epoch = self.epoch.as_ref().and_then(|epoch| epoch.next_wakeup());
        epoch.map_or(self.tick_at, |at| at.min(self.tick_at))
    }

    /// Call it at the start, once a second, and at once when the wall clock is seen to step.
    pub fn set_wall_offset(&mut self, offset: WallOffset) {
        self.wall = Some(offset);
    }

    /// Changes a path's pool, token or address, without disturbing the epoch.
    pub fn set_route(&mut self, now: Time, path: usize, route: Route) {
        self.hops[path].set_route(route);
        self.tick_at = now;
    }

    /// Takes no more messages, and ends the epoch with its last number. Go on driving the sender
    /// until it [`is_closed`](Self::is_closed), so that the last messages get their repairs.
    pub fn close(&mut self, now: Time) {
        if self.life != Life::Running {
            return;
        }
        let linger = self.open_epoch().map(|epoch| epoch.close() + LINGER);
        self.life = Life::Closing { until: now + linger.unwrap_or_default() };
        (self.handshake, self.tick_at) = (None, now);
    }

    /// Whether it has nothing more to say.
    pub fn is_closed(&self) -> bool {
        self.life == Life::Closed
    }

    /// Its counters and estimates.
    pub fn stats(&self) -> SenderStats {
        let (now, mut stats) = (self.tick_at - TICK, self.stats.clone());
        if let Some(epoch) = self.confirmed_epoch() {
            epoch.set_gauges(&mut stats);
        }
        let unanswered = match (&self.rival, self.outdated_peer) {
            (Some(_), _) => Obstacle::Taken,
            (None, true) => Obstacle::OldGeneration,
            (None, false) => Obstacle::NoHandshake,
        };
        let unanswered =
            (self.handshake.is_some() && !self.peer_is_alive(now)).then_some(unanswered);
        for (stats, hop) in stats.paths.iter_mut().zip(&self.hops) {
            stats.next_hop = hop.next_hop();
            stats.obstacle = hop.obstacle(now).or(unanswered).or(stats.obstacle);
        }
        stats
    }
}
