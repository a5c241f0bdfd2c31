//! The sending end. This file gets an epoch and keeps it; [`outflow`] is one epoch's work.

mod congestion;
mod crowding;
mod duty;
mod forecast;
mod health;
mod lane;
mod outflow;
mod plan;
mod pulse;
mod record;
mod scheduler;
mod spending;
mod steering;
mod window;

use std::net::SocketAddr;

use self::outflow::Outflow;
use crate::crypto::{Entropy, Secret};
use crate::event_queue::EventQueue;
use crate::handshake::{Initiator, Reply};
use crate::hop::FirstHop;
use crate::wire::hop::HopReport;
use crate::wire::{Header, Kind};
use crate::{
    Alarm, ConnectionEvent, DropReason, LINK_DOWN_AFTER, MAX_MESSAGE, Obstacle, Outbox, Redundancy,
    Role, Route, SendError, SenderStats, Seq, StreamConfig, TICK, Time, TimeDelta, WallOffset,
};

/// A restarted sender is refused for a moment too, so only a longer refusal is worth an alarm.
const TAKEN_ALARM_AFTER: TimeDelta = TimeDelta::from_secs(1);
/// How long past the last message's deadline a closing sender goes on saying so.
const LINGER: TimeDelta = TimeDelta::from_millis(150);

/// The sending end of a stream. See the [crate's front page](crate) for how to drive it.
pub struct Sender {
    config: StreamConfig,
    redundancy: Redundancy,
    pair: Secret,
    entropy: Entropy,
    links: Vec<FirstHop>,
    /// Runs whenever the receiver is not heard, since it may have restarted. The epoch goes on
    /// meanwhile, since it may not have.
    handshake: Option<Box<Initiator>>,
    outflow: Option<Box<Outflow>>,
    /// When the receiver was last heard in this epoch, or else when the epoch was agreed.
    heard: Time,
    rival: Option<Rival>,
    life: Life,
    wall: Option<WallOffset>,
    tick_at: Time,
    notices: EventQueue,
    stats: SenderStats,
}

/// Another sender, which is in the way.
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
            links: FirstHop::all(&config, Role::Sender, &pair, &mut entropy),
            handshake: None,
            outflow: None,
            heard: now,
            rival: None,
            life: Life::Running,
            wall: None,
            tick_at: now,
            notices: EventQueue::default(),
            stats: SenderStats { paths, ..SenderStats::default() },
            config,
            redundancy,
            pair,
            entropy,
        }
    }

    /// Numbers a message and queues it. Its deadline runs from `sent_at`, for which a gateway gives
    /// the kernel's timestamp; erring early is safe. A message that is too old or too many to carry
    /// still gets its number, and reaches the receiver as a loss.
    pub fn send(&mut self, now: Time, sent_at: Time, message: &[u8]) -> Result<Seq, SendError> {
        if message.len() > MAX_MESSAGE {
            return Err(SendError::TooLong);
        }
        let (seq, carried) = self.open_outflow()?.send(now, sent_at.min(now), message);
        self.stats.sent += 1;
        self.stats.shed += u64::from(!carried);
        self.stats.message_bytes += message.len() as u64;
        Ok(seq)
    }

    /// Numbers `count` messages that were lost before they got here, as when a socket overflows.
    pub fn skip(&mut self, count: u64) -> Result<(), SendError> {
        self.open_outflow()?.skip(count);
        self.stats.sent += count;
        self.stats.shed += count;
        Ok(())
    }

    /// The epoch that the application has been told of.
    fn confirmed_outflow(&self) -> Option<&Outflow> {
        self.outflow.as_deref().filter(|outflow| outflow.confirmed)
    }

    /// The same, while it takes messages.
    fn open_outflow(&mut self) -> Result<&mut Outflow, SendError> {
        let running = self.life == Life::Running;
        self.outflow
            .as_deref_mut()
            .filter(|outflow| running && outflow.confirmed)
            .ok_or(SendError::NoEpoch)
    }

    /// Takes in a datagram, or says why not.
    pub fn handle_datagram(
        &mut self,
        now: Time,
        from: SocketAddr,
        datagram: &[u8],
    ) -> Result<(), DropReason> {
        match FirstHop::receive(&mut self.links, now, from, datagram)? {
            Some((Header { kind: Kind::Control, path, .. }, body)) => {
                self.take_report(now, path, body)
            }
            Some((Header { kind: Kind::Response, .. }, body)) => self.take_reply(now, body),
            Some(_) => Err(DropReason::Malformed),
            None => Ok(()),
        }
    }

    fn take_report(&mut self, now: Time, path: usize, body: &[u8]) -> Result<(), DropReason> {
        let outflow = self.outflow.as_mut().ok_or(DropReason::WrongEpoch)?;
        outflow.take_report(now, path, body)?;
        // Only now is it certain that the receiver will account for what is sent.
        if !std::mem::replace(&mut outflow.confirmed, true) {
            self.notices.push(ConnectionEvent::NewEpoch(outflow.epoch));
            self.tick_at = now;
        }
        (self.heard, self.handshake, self.rival) = (now, None, None);
        self.notices.watch_link(now, now);
        Ok(())
    }

    /// Either reply means that the receiver no longer has the epoch that the hello named.
    fn take_reply(&mut self, now: Time, body: &[u8]) -> Result<(), DropReason> {
        let handshake = self.handshake.as_mut().ok_or(DropReason::WrongEpoch)?;
        let reply = handshake.read(&self.config, &self.pair, body)?;
        // A slow path may yet bring the receiver into the epoch that is dropped here, and it would
        // then ignore a hello that still named it, for ever.
        if self.outflow.is_some() {
            self.handshake = None;
        }
        self.end_epoch(false);
        match reply {
            Reply::Busy => self.meet_rival(now),
            Reply::Response(agreement) => {
                let outflow = Outflow::new(
                    now,
                    &agreement,
                    &self.config,
                    self.redundancy,
                    self.entropy.u64(),
                );
                self.outflow = Some(Box::new(outflow));
                (self.heard, self.handshake, self.tick_at) = (now, None, now);
            }
        }
        Ok(())
    }

    fn meet_rival(&mut self, now: Time) {
        self.rival.get_or_insert(Rival { since: now, alarmed: false });
    }

    fn end_epoch(&mut self, clean: bool) {
        if let Some(outflow) = self.outflow.take().filter(|outflow| outflow.confirmed) {
            self.notices.push(ConnectionEvent::EpochEnded {
                epoch: outflow.epoch,
                next: outflow.next_seq(),
                clean,
            });
        }
    }

    /// Leaves in `outbox` whatever is due and the paths have room for.
    pub fn poll_transmit(&mut self, now: Time, outbox: &mut Outbox) {
        let tick = now >= self.tick_at;
        if tick {
            self.tick_at = now + TICK;
            self.tick(now);
        }
        if self.life == Life::Closed {
            return;
        }
        let hears_peer = self.confirmed_outflow().is_some() && !self.notices.link_is_down();
        for (path, link) in self.links.iter_mut().enumerate() {
            let mut report = HopReport::new(&self.config, &self.config.paths[path], hears_peer);
            let mut tick = tick;
            if let Some(outflow) = &self.outflow {
                tick &= outflow.has_room_for_chatter(now, path);
                (report.horizon, report.recoding_ratio) = outflow.relay_brief(path);
            }
            let mut bytes = link.poll(now, tick, report, outbox);
            if let Some(handshake) = self.handshake.as_ref().filter(|_| tick) {
                bytes += link.broadcast(Kind::Initiation, handshake.initiation(), outbox);
            }
            self.stats.paths[path].bytes += bytes as u64;
            if let Some(outflow) = self.outflow.as_mut().filter(|_| bytes > 0) {
                outflow.charge(now, path, bytes);
            }
        }
        if let Some(outflow) = &mut self.outflow {
            if tick {
                outflow.tick(
                    now,
                    &mut self.links,
                    self.wall.filter(|_| self.config.clock_error.is_some()),
                );
            }
            outflow.transmit(now, &mut self.links, outbox, &mut self.stats.paths);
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
        if self.confirmed_outflow().is_some() {
            self.notices.watch_link(now, self.heard);
        }
        let unheard = self.outflow.is_none() || now - self.heard > LINK_DOWN_AFTER;
        if unheard && self.handshake.is_none() {
            let current = self.outflow.as_ref().map(|outflow| outflow.epoch);
            let handshake =
                Initiator::new(&self.config, &self.pair, current, self.entropy.secret());
            self.handshake = Some(Box::new(handshake));
        }
        if unheard && self.links.iter().any(FirstHop::is_taken) {
            self.meet_rival(now);
        }
        if let Some(Rival { since, alarmed: alarmed @ false }) = &mut self.rival
            && now - *since >= TAKEN_ALARM_AFTER
        {
            *alarmed = true;
            self.notices.alarm(Alarm::ReceiverTaken);
        }
    }

    /// The next thing that the application should hear.
    pub fn poll_event(&mut self) -> Option<ConnectionEvent> {
        self.notices.pop()
    }

    /// When to poll again, if no message or datagram comes first.
    pub fn next_wakeup(&self) -> Time {
        let outflow = self.outflow.as_ref().and_then(|outflow| outflow.next_wakeup());
        outflow.map_or(self.tick_at, |at| at.min(self.tick_at))
    }

    /// Call it at the start, once a second, and at once when the wall clock is seen to step.
    pub fn set_wall_offset(&mut self, offset: WallOffset) {
        self.wall = Some(offset);
    }

    /// Changes a path's pool, pass or address, without disturbing the epoch.
    pub fn set_route(&mut self, now: Time, path: usize, route: Route) {
        self.links[path].set_route(route);
        self.tick_at = now;
    }

    /// Takes no more messages, and ends the epoch with its last number. Go on driving the sender
    /// until it [`is_closed`](Self::is_closed), so that the last messages get their repairs.
    pub fn close(&mut self, now: Time) {
        if self.life != Life::Running {
            return;
        }
        let linger = self.open_outflow().map(|outflow| outflow.close() + LINGER);
        self.life = Life::Closing { until: now + linger.unwrap_or_default() };
        (self.handshake, self.tick_at) = (None, now);
    }

    /// Whether it has nothing more to say.
    pub fn is_closed(&self) -> bool {
        self.life == Life::Closed
    }

    /// What it has done, and what it believes.
    pub fn stats(&self) -> SenderStats {
        let mut stats = self.stats.clone();
        if let Some(outflow) = self.confirmed_outflow() {
            outflow.add_readings(&mut stats);
        }
        let unwelcome = if self.rival.is_some() { Obstacle::Taken } else { Obstacle::NoWelcome };
        let unwelcome = self.handshake.as_ref().map(|_| unwelcome);
        for (stats, link) in stats.paths.iter_mut().zip(&self.links) {
            stats.next_hop = link.next_hop();
            stats.obstacle = link.obstacle(self.tick_at - TICK).or(unwelcome).or(stats.obstacle);
        }
        stats
    }
}
