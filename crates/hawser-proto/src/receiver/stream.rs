//! The receive stream of one epoch: feeds packets to the decoder, and writes the reports.

use std::collections::VecDeque;

use hawser_codec::{Added, Decoder, Equation, MAX_SPAN, Origins, Work};

use super::arrivals::Arrivals;
use super::pollution::{PollutionCheck, SENDERS_OWN};
use super::reassembler::{Reassembler, Step};
use super::reserve::Reserve;
use crate::clock::{ClockBound, ClockClaims};
use crate::event_queue::EventQueue;
use crate::handshake::Agreement;
use crate::hop::FirstHop;
use crate::liveness::Liveness;
use crate::protection::PacketProtection;
use crate::wire::control::{Heartbeat, PathReport, Report};
use crate::wire::packet::{EpochTag, split_source};
use crate::wire::{FIRST_NUMBER, Kind};
use crate::{
    Alarm, DropReason, Epoch, GUARD, LINK_DOWN_AFTER, Obstacle, Outbox, ReceiverPathStats,
    ReceiverStats, Role, Seq, TICK, Time, TimeDelta, WallOffset,
};

/// How many symbols a recoded packet may reach past the highest symbol that the sender has named.
/// Without a limit, a relay could fill the decoder with equations that can never be verified.
const RECODED_LEAD: u64 = 256;
/// The widest encoding window of a recoded packet, in symbols. No relay needs more, and wide rows
/// make Gaussian elimination expensive.
const RECODED_WIDTH: u64 = 1024;
/// The receiver stops waiting for a missing symbol after this many later symbols. The sender's
/// window holds half of [`MAX_SPAN`], so it sends no more repairs for that symbol. The extra eighth
/// allows for a slow path.
const LONGEST_WAIT: u64 = MAX_SPAN * 5 / 8;
/// Symbols that a full decoder keeps. This is more than [`LONGEST_WAIT`], so a symbol is delivered
/// before it is dropped.
const KEPT: u64 = MAX_SPAN * 3 / 4;
/// The most work in one call to the decoder. An honest stream that fills all the rows, with frames of
/// 600 symbols in long fades, needs over three quarters of it.
const DECODER_CALL_LIMIT: Work = Work::from_micros(420);
/// After a packet that has cost more than this, solving waits for the next poll.
const SOLVE_AT_ONCE_BELOW: Work = Work::from_micros(50);

pub struct RecvStream {
    pub epoch: Epoch,
    tag: EpochTag,
    pub deadline: TimeDelta,
    paths: Vec<Path>,
    decoder: Decoder,
    reserve: Reserve,
    /// One past the highest symbol that the sender has named.
    named: u64,
    /// The reassembler's next symbol number at each recent tick.
    progress: VecDeque<(Time, u64)>,
    /// The decoder is to drop the symbols before this one. That may take it several calls.
    forget_before: u64,
    reassembler: Reassembler,
    pub clock: ClockBound,
    pub liveness: Liveness,
    /// Buffer for a decrypted control frame.
    frame: Vec<u8>,
}

struct Path {
    protection: PacketProtection,
    pollution: PollutionCheck,
    recoded: u64,
    arrivals: Arrivals,
    /// Arrival time of the last heartbeat.
    heard: Option<Time>,
    /// Upper bound on the last heartbeat's one-way delay.
    delay: TimeDelta,
    report_every: TimeDelta,
    /// When an extra report is due between ticks.
    report_at: Option<Time>,
}

impl RecvStream {
    pub fn new(now: Time, agreement: &Agreement, claims: ClockClaims) -> Self {
        let offer = &agreement.offer;
        let path = |path| Path {
            protection: PacketProtection::new(agreement, Role::Receiver, path),
            pollution: PollutionCheck::default(),
            recoded: 0,
            arrivals: Arrivals::default(),
            heard: None,
            delay: TimeDelta::ZERO,
            report_every: TICK,
            // Report at once: the sender accepts no message until the first report arrives.
            report_at: Some(now),
        };
        Self {
            epoch: agreement.epoch,
            tag: EpochTag::of(agreement.epoch),
            deadline: offer.deadline,
            paths: (0..offer.paths.len()).map(path).collect(),
            decoder: Decoder::new(FIRST_NUMBER, offer.max_symbol())
                .with_call_limit(DECODER_CALL_LIMIT),
            reserve: Reserve::default(),
            named: FIRST_NUMBER,
            progress: VecDeque::new(),
            forget_before: FIRST_NUMBER,
            reassembler: Reassembler::new(agreement),
            clock: ClockBound::new(claims, offer.deadline, offer.clock_error),
            liveness: Liveness::new(now, offer.deadline),
            frame: Vec::new(),
        }
    }

    pub fn handle_heartbeat(
        &mut self,
        now: Time,
        path: usize,
        body: &[u8],
        wall: Option<WallOffset>,
        events: &mut EventQueue,
    ) -> Result<(), DropReason> {
        self.paths[path].protection.open_control(body, &mut self.frame)?;
        let heartbeat = Heartbeat::parse(&self.frame)?;
        self.clock.sample(now, path, &heartbeat, wall, |alarm| events.alarm(alarm));
        self.make_room(heartbeat.mark.symbol);
        self.reassembler.mark(heartbeat.mark, heartbeat.closing);
        if let Some(earlier) =
            heartbeat.earlier.filter(|earlier| earlier.symbol <= heartbeat.mark.symbol)
        {
            self.reassembler.mark(earlier, false);
        }
        let path = &mut self.paths[path];
        path.heard = Some(now);
        path.report_every = heartbeat.report_every;
        let earliest = self.clock.earliest(now, heartbeat.mark.at);
        path.delay = earliest.map_or(TimeDelta::ZERO, |sent| now - sent);
        self.liveness.handle_control(now, heartbeat.mark.at, earliest);
        Ok(())
    }

    /// Notes the size and the arrival time of the sender's packet that was just accepted.
    pub fn record_arrival(&mut self, now: Time, path: usize, size: usize) {
        let path = &mut self.paths[path];
        path.arrivals.record(now, path.protection.last_accepted, size);
    }

    pub fn handle_source(
        &mut self,
        now: Time,
        path: usize,
        body: &[u8],
        events: &mut EventQueue,
    ) -> Result<(), DropReason> {
        let content = self.paths[path].protection.check_data(Kind::Source, body)?;
        let (number, symbol) = split_source(content, self.named)?;
        self.make_room(number + 1);
        if self.decoder.add_source(number, symbol) {
            if let Some(sent_at) = self.reassembler.sent_at(symbol) {
                self.liveness.handle_packet(now, sent_at);
            }
            self.solve_if_cheap(now, events);
        }
        Ok(())
    }

    pub fn handle_repair(
        &mut self,
        now: Time,
        path: usize,
        body: &[u8],
        stats: &mut ReceiverPathStats,
        events: &mut EventQueue,
    ) -> Result<(), DropReason> {
        let content = self.paths[path].protection.check_data(Kind::Repair, body)?;
        let equation = Equation::parse(content, self.named).map_err(|_| DropReason::Malformed)?;
        self.make_room(equation.span().end);
        let added = self.add_equation(now, &equation, SENDERS_OWN, stats)?;
        // Also keep a repair that is linearly dependent on the rows, since a row may be polluted.
        if !matches!(added, Added::Redundant | Added::Stale) {
            self.reserve.keep(equation.span(), content);
            self.solve_if_cheap(now, events);
        }
        Ok(())
    }

    pub fn handle_recoded(
        &mut self,
        now: Time,
        path: usize,
        body: &[u8],
        size: usize,
        stats: &mut ReceiverPathStats,
        events: &mut EventQueue,
    ) -> Result<(), DropReason> {
        let (tag, content) = EpochTag::split(body)?;
        if tag != self.tag {
            return Err(DropReason::WrongEpoch);
        }
        let equation = Equation::parse(content, self.named).map_err(|_| DropReason::Malformed)?;
        let span = equation.span();
        if span.end > self.named + RECODED_LEAD || span.end - span.start > RECODED_WIDTH {
            return Err(DropReason::Stale);
        }
        let pollution = &mut self.paths[path].pollution;
        pollution.sample(now, content);
        if pollution.is_quarantined(now) {
            return Err(DropReason::Tampered);
        }
        self.paths[path].recoded += 1;
        self.paths[path].arrivals.bytes += size as u64;
        if self.add_equation(now, &equation, Origins(1 << path), stats)? == Added::Innovative {
            self.solve_if_cheap(now, events);
        }
        Ok(())
    }

    fn add_equation(
        &mut self,
        now: Time,
        equation: &Equation<'_>,
        origins: Origins,
        stats: &mut ReceiverPathStats,
    ) -> Result<Added, DropReason> {
        let added = self.decoder.add_equation(equation, origins);
        let oldest =
            self.reassembler.valid_until(now, equation.span().start, &self.decoder, &self.clock);
        stats.repairs += 1;
        stats.late_repairs +=
            u64::from(added == Added::Stale || oldest.is_some_and(|until| until < now));
        stats.useful_repairs += u64::from(added == Added::Innovative);
        if added == Added::TooCostly { Err(DropReason::OverBudget) } else { Ok(added) }
    }

    fn solve_if_cheap(&mut self, now: Time, events: &mut EventQueue) {
        if self.decoder.work() < SOLVE_AT_ONCE_BELOW {
            self.solve(now, events);
        }
    }

    /// Decodes symbols, up to the decoder's call limit. A symbol counts as decoded only if it authenticates. One that
    /// does not came from a false equation, which only a recoded packet can be.
    fn solve(&mut self, now: Time, events: &mut EventQueue) {
        if let Err(suspects) =
            self.decoder.solve(|number, padded| self.reassembler.check(number, padded))
        {
            for path in (0..self.paths.len()).filter(|path| suspects.0 & 1 << path != 0) {
                if suspects.0 == 1 << path {
                    self.quarantine(now, path, events);
                } else {
                    self.paths[path].pollution.suspect(now);
                }
            }
            // With no relay involved the sender is at fault, and its repairs would fail again.
            if suspects != SENDERS_OWN {
                self.reserve.begin_restore();
            }
        }
        self.reserve.release(&self.decoder);
    }

    fn quarantine(&mut self, now: Time, path: usize, events: &mut EventQueue) {
        if self.paths[path].pollution.quarantine(now) {
            events.alarm(Alarm::RelayQuarantined { path });
        }
    }

    /// Resets the pollution check, because the path now goes through a different relay.
    pub fn change_relay(&mut self, path: usize) {
        self.paths[path].pollution = PollutionCheck::default();
    }

    /// Makes room in the decoder for symbols up to `end`. This matters at very high rates and after
    /// long gaps, when one deadline holds more symbols than the decoder. A received symbol that
    /// waits for delivery is never dropped.
    fn make_room(&mut self, end: u64) {
        self.named = self.named.max(end);
        self.reassembler.abandon_before(self.named - LONGEST_WAIT);
        if end + RECODED_LEAD >= self.decoder.window().start + MAX_SPAN {
            let waiting = self.decoder.next_known(self.reassembler.head());
            self.decoder.forget_before(waiting.unwrap_or(u64::MAX).min(end - KEPT));
        }
    }

    /// Does one bounded piece of work. Decoding comes first, so that the reassembler never skips a
    /// symbol that the decoder could have recovered.
    pub fn step(&mut self, now: Time, events: &mut EventQueue) -> Step {
        if self.reserve.restore_next(&mut self.decoder) {
            // Solving waits until all the repairs are back.
        } else if self.decoder.may_yield() {
            self.solve(now, events);
        } else {
            match self.reassembler.step(now, &self.decoder, &self.clock) {
                Step::Wait if self.decoder.window().start < self.forget_before => {
                    self.decoder.forget_before(self.forget_before);
                }
                step => return step,
            }
        }
        Step::Continue
    }

    /// Returns the work done since this was last called.
    pub fn take_work(&mut self) -> Work {
        self.decoder.take_work() + self.reassembler.take_work()
    }

    pub fn payload(&self) -> &[u8] {
        self.reassembler.payload()
    }

    pub fn next(&self) -> Seq {
        self.reassembler.next()
    }

    /// Verifies the samples of a path's recoded packets, and quarantines its relay if one is false.
    pub fn verify_samples(&mut self, now: Time, path: usize, events: &mut EventQueue) {
        if !self.paths[path].pollution.verify_samples(&mut self.decoder) {
            self.quarantine(now, path, events);
        }
    }

    /// Marks old symbols to be dropped, and settles the loss counters.
    ///
    /// Symbols are kept for one deadline after delivery passes them. A known symbol is needed to
    /// cancel it from late repairs, and a missing one can still help to decode newer symbols.
    pub fn tick(&mut self, now: Time) {
        self.progress.push_back((now, self.reassembler.head()));
        while let Some((_, head)) =
            self.progress.pop_front_if(|(at, _)| now - *at + GUARD >= self.deadline)
        {
            self.forget_before = head.min(self.reserve.needs_from(self.reassembler.head()));
        }
        self.paths.iter_mut().for_each(|path| path.protection.replay_window.settle());
    }

    pub fn send_reports(
        &mut self,
        now: Time,
        tick: bool,
        hops: &mut [FirstHop],
        outbox: &mut Outbox,
    ) {
        let is_due = |path: &Path| tick || path.report_at.is_some_and(|at| at <= now);
        if !self.paths.iter().any(is_due) {
            return;
        }
        let entry = |path: &Path| PathReport {
            counters: path.protection.replay_window.counters(),
            recoded: path.recoded,
            bytes: path.arrivals.bytes,
            quarantined: path.pollution.is_quarantined(now),
            arrivals: path.arrivals.recent(now),
        };
        let paths = self.paths.iter().map(entry).collect();
        let report = Report { at: now, clock_offset: self.clock.least_offset(now), paths };
        for (path, hop) in self.paths.iter_mut().zip(hops).filter(|(path, _)| is_due(path)) {
            hop.send(Kind::Control, outbox, |out| {
                path.protection.seal_control(out, |out| report.write(out))
            });
            let wants_extra = path.report_every < TICK && path.is_heard(now);
            path.report_at = wants_extra.then_some(now + path.report_every);
        }
    }

    pub fn next_report_at(&self) -> Option<Time> {
        self.paths.iter().filter_map(|path| path.report_at).min()
    }

    pub fn gives_up_at(&self) -> Option<Time> {
        self.reassembler.gives_up_at()
    }

    /// Adds this epoch's packet counters to `stats`.
    pub fn add_counters(&self, stats: &mut ReceiverStats) {
        stats.over_budget += self.decoder.dropped_rows();
        for (stats, path) in stats.paths.iter_mut().zip(&self.paths) {
            let counters = path.protection.replay_window.counters();
            stats.arrived += counters.arrived;
            stats.missing += counters.next - FIRST_NUMBER - counters.arrived;
            stats.bursts += counters.bursts;
        }
    }

    /// Sets the values in `stats` that describe the present state.
    pub fn set_gauges(&self, now: Time, stats: &mut ReceiverStats) {
        stats.epoch = Some(self.epoch);
        stats.clock_uncertainty = self.clock.uncertainty();
        stats.clock_claim_dropped = self.clock.claims.any_dropped;
        for (stats, path) in stats.paths.iter_mut().zip(&self.paths) {
            stats.heard = path.is_heard(now);
            stats.quarantined = path.pollution.is_quarantined(now);
            stats.delay = path.delay;
            stats.obstacle = (path.delay + GUARD >= self.deadline).then_some(Obstacle::TooSlow);
        }
    }
}

impl Path {
    fn is_heard(&self, now: Time) -> bool {
        self.heard.is_some_and(|heard| now - heard <= LINK_DOWN_AFTER)
    }
}
