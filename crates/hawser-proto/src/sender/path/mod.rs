//! One path in one epoch. [`Path`] owns all that the sender knows about it.
//!
//! Reports flow one way through the first three of the sender's five stages: [`estimator`], then
//! [`state`] and [`congestion`]. The result is a [`PathEstimate`], from which each stream's
//! [`schedule`](super::schedule) does the other two.

mod congestion;
mod delay;
mod estimator;
mod loss;
mod mtu;
mod pacing;
mod recent;
mod sent;
mod state;

pub use self::estimator::FAST_REPORT_INTERVAL;
pub use self::state::Context;

use self::congestion::Controller;
use self::estimator::Estimator;
use self::mtu::MtuDiscovery;
use self::pacing::Pacing;
use self::sent::SentPacket;
use self::state::StateMachine;
use super::schedule::{EncodingWindow, PathEstimate};
use crate::clock::BestEcho;
use crate::handshake::Agreement;
use crate::hop::FirstHop;
use crate::protection::PacketProtection;
use crate::wire::Kind;
use crate::wire::control::{Echo, Heartbeat, Report};
use crate::{
    DropReason, GUARD, Obstacle, Outbox, PathConfig, PathState, Policy, Rate, Role,
    SenderPathStats, Time, TimeDelta,
};

/// The share of a path's rate that is left for heartbeats and the hop's own packets.
const CONTROL_SHARE: f64 = 0.02;
/// A path that passes only smaller packets than this is not used for data. Messages would be cut
/// into too many pieces, on the other paths as well.
const MIN_USABLE_MTU: usize = 512;

pub struct Path {
    index: usize,
    /// The longest one-way delay that is of any use: the deadline less the guard time.
    max_delay: TimeDelta,
    /// The operator's claim of the least delay. It is used until a delay has been measured.
    min_delay: TimeDelta,
    /// The `copies` policy keeps to the configured rate, so that it stays a plain yardstick.
    adapts_rate: bool,
    protection: PacketProtection,
    pub estimator: Estimator,
    state: StateMachine,
    controller: Controller,
    pub pacing: Pacing,
    mtu: MtuDiscovery,
    pub echo: BestEcho,
    /// A heartbeat is waiting for room.
    pub heartbeat_due: bool,
    /// The receiver ignores this path's recoded packets, because some were false.
    pub quarantined: bool,
}

/// What a path needs to know about a stream, to say how much of it the path can carry.
#[derive(Clone, Copy, Debug)]
pub struct Demand {
    /// What one copy of the stream takes on the wire, in bits a second.
    pub rate: f64,
    /// The size on the wire of its usual packet, in bytes.
    pub packet_size: usize,
    pub bursts_overflow: bool,
}

impl Path {
    pub fn new(
        now: Time,
        index: usize,
        agreement: &Agreement,
        config: &PathConfig,
        policy: Policy,
    ) -> Self {
        let (rate, max_delay) =
            (agreement.offer.paths[index].rate, agreement.offer.deadline - GUARD);
        Self {
            index,
            max_delay,
            min_delay: config.min_delay,
            adapts_rate: policy != Policy::Copies,
            protection: PacketProtection::new(agreement, Role::Sender, index),
            estimator: Estimator::new(now, rate, max_delay),
            state: StateMachine::new(now),
            controller: Controller::new(now, rate),
            pacing: Pacing::new(rate),
            mtu: MtuDiscovery::new(agreement.offer.paths[index].mtu.into()),
            echo: BestEcho::default(),
            heartbeat_due: false,
            quarantined: false,
        }
    }

    /// Decrypts a report that came over this path. `frame` is a buffer.
    pub fn open_report(
        &mut self,
        now: Time,
        body: &[u8],
        frame: &mut Vec<u8>,
    ) -> Result<Report, DropReason> {
        self.protection.open_control(body, frame)?;
        let report = Report::parse(frame)?;
        self.echo.offer(Echo { path: self.index, left: report.at, arrived: now });
        Ok(report)
    }

    /// Takes in this path's part of a report that came over any path. Returns when the newest
    /// packet was sent that the report covers.
    pub fn handle_report(&mut self, now: Time, report: &Report) -> Option<Time> {
        // The receiver may have fewer paths than the sender. The others stay silent.
        let entry = report.paths.get(self.index)?;
        self.quarantined = entry.quarantined;
        let carrying_data = self.state() != PathState::Down;
        let feedback = self.estimator.handle_report(now, report, entry, carrying_data);
        self.mtu.handle_feedback(&feedback);
        if let Some(interval) = feedback.interval.filter(|_| self.adapts_rate) {
            self.controller.handle_interval(now, &interval, self.slack());
            if self.controller.queue_is_foreign() {
                self.estimator.delay.reset_base();
            }
            // What the relay adds counts against the rate too (RFC 9265).
            let added =
                if self.controller.is_limited() { self.estimator.loss.recoded } else { 0.0 };
            self.pacing.set_rate(self.controller.pacing_rate().scaled(1.0 / (1.0 + added)));
        }
        feedback.newest_departure
    }

    /// Brings the state up to date, and returns whether it changed.
    pub fn update_state(&mut self, now: Time, context: Context) -> bool {
        let (from, failure) = (self.state(), self.estimator.failure(now));
        let changed = self.state.update(now, failure.is_none(), context);
        if changed {
            let (path, to) = (self.index, self.state());
            tracing::debug!(path, ?from, ?to, ?failure, ?context, "path state changed");
        }
        changed
    }

    pub fn state(&self) -> PathState {
        self.state.state()
    }

    pub fn failing_for(&self, now: Time) -> TimeDelta {
        self.state.failing_for(now)
    }

    /// A one-way delay that most packets beat.
    pub fn delay(&self) -> TimeDelta {
        self.estimator.delay.typical().unwrap_or(self.min_delay)
    }

    fn least_delay(&self) -> TimeDelta {
        self.estimator.delay.floor.unwrap_or(self.min_delay)
    }

    /// The queueing delay at which its packets would be late.
    fn slack(&self) -> TimeDelta {
        self.max_delay - self.least_delay()
    }

    /// The MTU that was discovered, if it is below the configured one and can still be used.
    pub fn reduced_mtu(&self) -> Option<usize> {
        self.mtu.limit().filter(|&mtu| mtu >= MIN_USABLE_MTU)
    }

    pub fn set_messages_are_cut(&mut self, are_cut: bool) {
        self.mtu.set_messages_are_cut(are_cut);
    }

    /// Whether a packet of this size could arrive in time, with no queue in its way.
    pub fn can_deliver(&self, packet_size: usize) -> bool {
        self.least_delay() + self.pacing.time_for(packet_size) <= self.max_delay + GUARD
            && self.mtu.limit() == self.reduced_mtu()
    }

    pub fn estimate(&self, demand: Demand) -> PathEstimate {
        let ratio = |rate: Rate| rate.0 as f64 * (1.0 - CONTROL_SHARE) / demand.rate;
        let (loss, delay) = (&self.estimator.loss, self.delay());
        let packet_time = self.pacing.time_for(demand.packet_size);
        PathEstimate {
            index: self.index,
            state: self.state(),
            capacity: ratio(self.controller.pacing_rate()),
            repair_capacity: ratio(self.controller.repair_limit()),
            congested: self.controller.is_limited(),
            bursts_overflow: demand.bursts_overflow,
            delay,
            rtt: self.estimator.min_rtt().unwrap_or(self.max_delay),
            window: EncodingWindow::new(self.max_delay, delay, packet_time),
            loss: loss.cautious(),
            proven_loss: loss.proven(),
            late: self.estimator.delay.late,
            burst_left: loss.burst_left(),
            recoded: if self.accepts_recoding() { loss.recoded } else { 0.0 },
        }
    }

    /// Whether the relay's recoded packets would be of use. The relay knows only the configured MTU.
    pub fn accepts_recoding(&self) -> bool {
        !self.quarantined && self.mtu.limit().is_none()
    }

    /// Whether the congestion window has room. A packet that is sent now waits behind all that is in
    /// flight, which cannot have started to leave before the last report was written. So the window
    /// opens by itself while reports are lost.
    pub fn window_is_open(&self, now: Time) -> bool {
        let time = now - self.estimator.reported_at() + self.least_delay();
        let window = self.controller.window(now, time, self.slack());
        window.is_none_or(|window| self.estimator.bytes_in_flight() <= window)
    }

    /// Sends a heartbeat, and an MTU probe if one is due. Returns the bytes on the wire.
    pub fn send_heartbeat(
        &mut self,
        now: Time,
        heartbeat: &Heartbeat,
        hop: &mut FirstHop,
        outbox: &mut Outbox,
    ) -> usize {
        self.heartbeat_due = false;
        let mut send = |path: &mut Self, padding: usize| {
            let frame = |out: &mut Vec<u8>| {
                heartbeat.write(out);
                out.resize(out.len() + padding, 0);
            };
            let size =
                hop.send(Kind::Control, outbox, |out| path.protection.seal_control(out, frame));
            if size > 0 {
                let departure = path.pacing.sent_heartbeat(now, size);
                path.estimator.handle_sent(SentPacket { departure, size });
            }
            size
        };
        let heartbeat_size = send(self, 0);
        let may_probe = heartbeat_size > 0 && self.pacing.probe_budget.has_room(now);
        let Some(size) = may_probe.then(|| self.mtu.poll_probe(now)).flatten() else {
            return heartbeat_size;
        };
        self.pacing.probe_budget.spend(now, size);
        heartbeat_size + send(self, size.saturating_sub(heartbeat_size))
    }

    /// Sends a source or a repair whose content `write` appends. Returns the bytes on the wire,
    /// which are zero if the hop has no session.
    pub fn send_data(
        &mut self,
        now: Time,
        kind: Kind,
        hop: &mut FirstHop,
        outbox: &mut Outbox,
        write: impl FnOnce(&mut Vec<u8>),
    ) -> usize {
        let size = hop.send(kind, outbox, |out| self.protection.tag_data(kind, out, write));
        if size > 0 {
            let departure = self.pacing.sent_data(now, size);
            self.estimator.handle_sent(SentPacket { departure, size });
        }
        size
    }

    /// Sets the values in `stats` that describe the present state.
    pub fn set_gauges(&self, stats: &mut SenderPathStats) {
        stats.state = self.state();
        stats.loss = self.estimator.loss.recent.loss();
        stats.burst = self.estimator.loss.recent.burst();
        stats.delay = self.delay();
        stats.rate = self.controller.pacing_rate();
        stats.mtu = self.mtu.limit().map(|mtu| mtu as u16);
        stats.obstacle = if stats.delay >= self.max_delay {
            Some(Obstacle::TooSlow)
        } else {
            stats.mtu.map(|_| Obstacle::MtuTooHigh)
        };
    }
}
