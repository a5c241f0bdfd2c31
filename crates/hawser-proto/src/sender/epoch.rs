//! One epoch at the sender: its paths, its stream, and the loop that fills each path.

use super::heartbeat::HeartbeatTimer;
use super::path::{Context, Path};
use super::schedule::CLEAN_LOSS;
use super::stream::SendStream;
use crate::handshake::Agreement;
use crate::hop::FirstHop;
use crate::liveness::Liveness;
use crate::wire::control::{Echo, Heartbeat};
use crate::wire::hop::HopReport;
use crate::{
    DropReason, Epoch, Outbox, PathState, Redundancy, SenderPathStats, SenderStats, Seq,
    StreamConfig, Time, TimeDelta, WallOffset,
};

/// Paths that are this close in delay keep their order, or their allocations would swap often.
const SAME_DELAY: TimeDelta = TimeDelta::from_millis(3);
/// After this long with no report, several have been lost in a row.
const REPORT_SILENCE: TimeDelta = TimeDelta::from_millis(70);
/// The least loss rate that the relay's recoding ratio is worked out for.
const MIN_RECODING_LOSS: f64 = 0.01;

pub struct SendEpoch {
    pub epoch: Epoch,
    /// A report has come, so the receiver has this epoch's keys.
    pub confirmed: bool,
    pub liveness: Liveness,
    pub paths: Vec<Path>,
    /// The paths' indices, quickest first.
    order: Vec<usize>,
    stream: SendStream,
    heartbeats: HeartbeatTimer,
    /// How many rounds of heartbeats have been due.
    heartbeat_rounds: usize,
    closing: bool,
    wall: Option<WallOffset>,
    /// The newest report's time, on the receiver's clock.
    reported_at: Time,
    wakeup: Option<Time>,
    /// A buffer for a decrypted report.
    frame: Vec<u8>,
}

impl SendEpoch {
    pub fn new(
        now: Time,
        agreement: &Agreement,
        config: &StreamConfig,
        redundancy: Redundancy,
        seed: u64,
    ) -> Self {
        let path = |(index, path)| Path::new(now, index, agreement, path, redundancy.policy);
        let mut epoch = Self {
            epoch: agreement.epoch,
            confirmed: false,
            liveness: Liveness::new(now, agreement.offer.deadline),
            paths: config.paths.iter().enumerate().map(path).collect(),
            order: (0..config.paths.len()).collect(),
            stream: SendStream::new(agreement, redundancy, seed),
            heartbeats: HeartbeatTimer::new(agreement.offer.deadline),
            heartbeat_rounds: 0,
            closing: false,
            wall: None,
            reported_at: Time::default(),
            wakeup: None,
            frame: Vec::new(),
        };
        epoch.reallocate(now);
        epoch
    }

    /// Returns the message's number, and whether it will be sent.
    pub fn send(&mut self, now: Time, sent_at: Time, message: &[u8]) -> (Seq, bool) {
        (self.next_seq(), self.stream.send(now, sent_at, message, &self.paths))
    }

    pub fn skip(&mut self, count: u64) {
        self.stream.skip(count);
    }

    pub fn next_seq(&self) -> Seq {
        self.stream.next_seq()
    }

    /// Tells the receiver that no more messages will follow. Returns how long the last ones live.
    pub fn close(&mut self) -> TimeDelta {
        self.closing = true;
        self.stream.deadline
    }

    /// Takes in a report that came over the path with this index.
    pub fn handle_report(
        &mut self,
        now: Time,
        index: usize,
        body: &[u8],
    ) -> Result<(), DropReason> {
        let report = self.paths[index].open_report(now, body, &mut self.frame)?;
        let mut answers = None;
        // Every report covers every path, so one that a newer report has overtaken adds nothing.
        if report.at > self.reported_at {
            self.reported_at = report.at;
            answers =
                self.paths.iter_mut().filter_map(|path| path.handle_report(now, &report)).max();
            let are_cut = self.paths.iter().any(|path| path.reduced_mtu().is_some());
            self.paths.iter_mut().for_each(|path| path.set_messages_are_cut(are_cut));
        }
        self.liveness.handle_control(now, report.at, answers);
        Ok(())
    }

    /// Adds what a path's relay needs for recoding.
    pub fn fill_hop_report(&self, index: usize, report: &mut HopReport) {
        let (allocation, path) = (self.stream.allocation(index), &self.paths[index]);
        // The relay multiplies this by its own hop's loss, so it adds nothing if the loss is elsewhere.
        let lost = allocation.ratio() * path.estimator.loss.cautious();
        let ratio = allocation.recoded / lost.max(MIN_RECODING_LOSS);
        report.recoding_ratio = if path.accepts_recoding() { ratio as u8 } else { 0 };
        report.horizon = allocation.window.last_chance;
    }

    /// Counts packets of the handshake, or of the hop itself, against a path's rate.
    pub fn charge(&mut self, now: Time, index: usize, bytes: usize) {
        self.paths[index].pacing.sent_control(now, bytes);
        self.stream.budget.add_wire(bytes as f64);
    }

    pub fn has_active_path(&self) -> bool {
        self.paths.iter().any(|path| path.state() == PathState::Active)
    }

    pub fn tick(&mut self, now: Time, wall: Option<WallOffset>) {
        self.wall = wall;
        self.stream.prepare(now, &self.paths);
        self.heartbeats.tick(self.stream.mark(now));
        self.stream.budget.tick(now);
        for rank in 1..self.order.len() {
            let delay = |rank: usize| self.paths[self.order[rank]].delay();
            if delay(rank) + SAME_DELAY < delay(rank - 1) {
                self.order.swap(rank, rank - 1);
            }
        }
        self.reallocate(now);
    }

    fn reallocate(&mut self, now: Time) {
        self.stream.reallocate(now, &self.paths, &self.order);
        for (index, path) in self.paths.iter_mut().enumerate() {
            path.estimator.set_fast_reports(now, self.stream.allocation(index).fast_reports);
        }
    }

    /// Returns whether any path's state changed.
    fn update_states(&mut self, now: Time) -> bool {
        let is_active = |path: &Path| usize::from(path.state() == PathState::Active);
        let active: usize = self.paths.iter().map(is_active).sum();
        let reports_arrive = now - self.liveness.heard_at() <= REPORT_SILENCE;
        let update = |path: &mut Path| {
            let another_is_active = active > is_active(path);
            path.update_state(now, Context { another_is_active, reports_arrive })
        };
        self.paths.iter_mut().map(update).fold(false, |any, changed| any | changed)
    }

    /// Fills each path: its heartbeat first, then the stream's packets.
    pub fn transmit(
        &mut self,
        now: Time,
        hops: &mut [FirstHop],
        outbox: &mut Outbox,
        stats: &mut [SenderPathStats],
    ) {
        self.stream.prepare(now, &self.paths);
        if self.update_states(now) {
            self.reallocate(now);
        }
        if self.heartbeats.poll(now, self.stream.next_seq(), self.stream.has_active_path()) {
            self.heartbeat_rounds += 1;
            self.paths.iter_mut().for_each(|path| path.heartbeat_due = true);
        }
        self.wakeup = self.heartbeats.next();
        for (index, (hop, stats)) in hops.iter_mut().zip(stats).enumerate() {
            let mut bytes = 0;
            if self.paths[index].heartbeat_due && self.paths[index].pacing.heartbeat_at() <= now {
                let heartbeat = self.heartbeat(now, index);
                bytes += self.paths[index].send_heartbeat(now, &heartbeat, hop, outbox);
            }
            let path = &mut self.paths[index];
            bytes += self.stream.transmit(now, (index, path), hop, outbox, stats);
            stats.bytes += bytes as u64;
            // What the relay adds is on the wire too.
            self.stream.budget.add_wire(bytes as f64 * (1.0 + path.estimator.loss.recoded));

            let next_packet = if path.heartbeat_due {
                Some(path.pacing.heartbeat_at())
            } else {
                self.stream.next_due(index).map(|due| due.max(path.pacing.data_wakeup()))
            };
            let times = [self.wakeup, next_packet, path.estimator.overdue_at()];
            self.wakeup = times.into_iter().flatten().filter(|&at| at > now).min();
        }
    }

    fn heartbeat(&self, now: Time, index: usize) -> Heartbeat {
        let window = self.stream.allocation(index).window.duration;
        Heartbeat {
            mark: self.stream.mark(now),
            closing: self.closing,
            report_every: self.paths[index].estimator.report_interval(),
            echo: self.echo(index),
            wall: self.wall,
            earlier: self.heartbeats.earlier_mark(now, window),
        }
    }

    /// Each path carries every path's clock sample in turn, since any path may be cut one way.
    fn echo(&self, index: usize) -> Option<Echo> {
        let echoes = || self.paths.iter().filter_map(|path| path.echo.0);
        echoes().nth((self.heartbeat_rounds + index).checked_rem(echoes().count())?)
    }

    pub fn next_wakeup(&self) -> Option<Time> {
        self.wakeup
    }

    /// Sets the values in `stats` that describe the present state.
    pub fn set_gauges(&self, stats: &mut SenderStats) {
        stats.epoch = Some(self.epoch);
        self.paths.iter().zip(&mut stats.paths).for_each(|(path, stats)| path.set_gauges(stats));
        // The promise is made for two paths that lose up to 5%. One that hardly loses will do.
        let active = stats.paths.iter().filter(|path| path.state == PathState::Active);
        let clean = active.clone().filter(|path| path.loss < CLEAN_LOSS).count();
        stats.survives_a_cut = active.count() >= 3 || clean >= 2;
    }
}
