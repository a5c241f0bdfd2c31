//! One epoch at the receiver: datagrams go into the decoder, and reports come out.

use std::collections::VecDeque;

use hawser_codec::{Added, Decoder, Equation, MAX_SPAN, Origins};

use super::pollution::{PollutionCheck, SENDERS_OWN};
use super::reassembler::{Reassembler, Step};
use super::reserve::Reserve;
use crate::clock::{ClockBound, ClockClaims};
use crate::event_queue::EventQueue;
use crate::handshake::Agreement;
use crate::hop::FirstHop;
use crate::protection::{EpochTag, PacketProtection, split_source};
use crate::wire::control::{Heartbeat, PathReport, Report};
use crate::wire::{FIRST_NUMBER, Kind};
use crate::{
    Alarm, DropReason, Epoch, GUARD, LINK_DOWN_AFTER, Obstacle, Outbox, ReceiverPathStats,
    ReceiverStats, Role, Seq, TICK, Time, TimeDelta, WallOffset,
};

/// How far past the sender's own word a recoded datagram may reach. Further, and a relay could
/// fill the decoder with equations that nothing would contradict.
const RECODED_LEAD: u64 = 256;
/// No relay has cause to mix more widely, and wide rows are dear to eliminate.
const RECODED_WIDTH: u64 = 1024;
/// A missing symbol is not waited for once this many have followed it. The sender's window holds
/// half of [`MAX_SPAN`], so no repair of it is still to be sent, and a slow path has had some grace.
const LONGEST_WAIT: u64 = MAX_SPAN * 5 / 8;
/// What a full decoder keeps. It is more, so that what was waiting has had its turn by then.
const KEPT: u64 = MAX_SPAN * 3 / 4;

pub struct RecvStream {
    pub epoch: Epoch,
    tag: EpochTag,
    pub deadline: TimeDelta,
    paths: Vec<Path>,
    decoder: Decoder,
    reserve: Reserve,
    /// One past the highest symbol that the sender has named.
    named: u64,
    /// How far delivery had got at recent ticks.
    progress: VecDeque<(Time, u64)>,
    order: Reassembler,
    pub clock: ClockBound,
    note: Vec<u8>,
}

struct Path {
    channel: PacketProtection,
    trust: PollutionCheck,
    recoded: u64,
    /// The last heartbeat's arrival, and the bound on its age then.
    heard: Option<Time>,
    delay: TimeDelta,
    report_every: TimeDelta,
    /// For a report between ticks.
    report_at: Option<Time>,
}

impl RecvStream {
    pub fn new(now: Time, agreement: &Agreement, claims: ClockClaims) -> Self {
        let offer = &agreement.offer;
        let path = |path| Path {
            channel: PacketProtection::new(agreement, Role::Receiver, path),
            trust: PollutionCheck::default(),
            recoded: 0,
            heard: None,
            delay: TimeDelta::ZERO,
            report_every: TICK,
            // The sender is waiting for the first, to open the epoch.
            report_at: Some(now),
        };
        Self {
            epoch: agreement.epoch,
            tag: EpochTag::of(agreement),
            deadline: offer.deadline,
            paths: (0..offer.paths.len()).map(path).collect(),
            decoder: Decoder::new(FIRST_NUMBER, offer.max_symbol()),
            reserve: Reserve::default(),
            named: FIRST_NUMBER,
            progress: VecDeque::new(),
            order: Reassembler::new(agreement),
            clock: ClockBound::new(claims, offer.deadline, offer.clock_error),
            note: Vec::new(),
        }
    }

    pub fn take_heartbeat(
        &mut self,
        now: Time,
        path: usize,
        body: &[u8],
        wall: Option<WallOffset>,
        notices: &mut EventQueue,
    ) -> Result<(), DropReason> {
        self.paths[path].channel.open_note(body, &mut self.note)?;
        let heartbeat = Heartbeat::parse(&self.note)?;
        self.clock.sample(now, path, &heartbeat, wall, |alarm| notices.alarm(alarm));
        self.make_room(heartbeat.mark.symbol);
        self.order.mark(heartbeat.mark, heartbeat.closing);
        if let Some(earlier) =
            heartbeat.earlier.filter(|earlier| earlier.symbol <= heartbeat.mark.symbol)
        {
            self.order.mark(earlier, false);
        }
        let path = &mut self.paths[path];
        path.heard = Some(now);
        path.report_every = heartbeat.report_every;
        path.delay =
            self.clock.earliest(now, heartbeat.mark.at).map_or(TimeDelta::ZERO, |sent| now - sent);
        Ok(())
    }

    pub fn take_source(
        &mut self,
        now: Time,
        path: usize,
        body: &[u8],
        notices: &mut EventQueue,
    ) -> Result<(), DropReason> {
        let content = self.paths[path].channel.check_data(Kind::Source, body)?;
        let (number, symbol) = split_source(content, self.named)?;
        self.make_room(number + 1);
        if self.decoder.add_source(number, symbol) {
            self.solve(now, notices);
        }
        Ok(())
    }

    pub fn take_repair(
        &mut self,
        now: Time,
        path: usize,
        body: &[u8],
        stats: &mut ReceiverPathStats,
        notices: &mut EventQueue,
    ) -> Result<(), DropReason> {
        let content = self.paths[path].channel.check_data(Kind::Repair, body)?;
        let equation = Equation::parse(content, self.named).map_err(|_| DropReason::Malformed)?;
        self.make_room(equation.span().end);
        let added = self.add_equation(now, &equation, SENDERS_OWN, stats);
        // One that seems to follow from the rows may only follow from a lie among them.
        if !matches!(added, Added::Redundant | Added::Stale) {
            self.reserve.keep(equation.span(), content);
            self.solve(now, notices);
        }
        Ok(())
    }

    pub fn take_recoded(
        &mut self,
        now: Time,
        path: usize,
        body: &[u8],
        stats: &mut ReceiverPathStats,
        notices: &mut EventQueue,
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
        let trust = &mut self.paths[path].trust;
        trust.sample(now, content);
        if trust.is_shut_out(now) {
            return Err(DropReason::Tampered);
        }
        self.paths[path].recoded += 1;
        if self.add_equation(now, &equation, Origins(1 << path), stats) == Added::Innovative {
            self.solve(now, notices);
        }
        Ok(())
    }

    fn add_equation(
        &mut self,
        now: Time,
        equation: &Equation<'_>,
        origins: Origins,
        stats: &mut ReceiverPathStats,
    ) -> Added {
        let added = self.decoder.add_equation(equation, origins);
        let oldest = self.order.valid_until(now, equation.span().start, &self.decoder, &self.clock);
        stats.repairs += 1;
        stats.late_repairs +=
            u64::from(added == Added::Stale || oldest.is_some_and(|until| until < now));
        stats.useful_repairs += u64::from(added == Added::Innovative);
        added
    }

    /// Only a symbol that opens counts as solved. One that does not was mixed from a lie, and only
    /// recoded datagrams can be lies.
    fn solve(&mut self, now: Time, notices: &mut EventQueue) {
        while let Err(suspects) =
            self.decoder.solve(|number, padded| self.order.check(number, padded))
        {
            for path in (0..self.paths.len()).filter(|path| suspects.0 & 1 << path != 0) {
                if suspects.0 == 1 << path {
                    self.convict(now, path, notices);
                } else {
                    self.paths[path].trust.suspect(now);
                }
            }
            // With no suspect it is the sender that is at fault, and its repairs would fail again.
            if suspects != SENDERS_OWN {
                self.reserve.restore(&mut self.decoder);
            }
        }
        self.reserve.release(&self.decoder);
    }

    fn convict(&mut self, now: Time, path: usize, notices: &mut EventQueue) {
        if self.paths[path].trust.convict(now) {
            notices.alarm(Alarm::RelayShutOut { path });
        }
    }

    /// The path now goes through another relay, which is not to blame for the last.
    pub fn change_relay(&mut self, path: usize) {
        self.paths[path].trust = PollutionCheck::default();
    }

    /// Makes room for symbols up to `end`, in a stream so busy or after a gap so long that the
    /// decoder cannot span a deadline. What has come and waits for its turn is never given up for it.
    fn make_room(&mut self, end: u64) {
        self.named = self.named.max(end);
        self.order.abandon_before(self.named - LONGEST_WAIT);
        if end + RECODED_LEAD >= self.decoder.window().start + MAX_SPAN {
            let waiting = self.decoder.next_known(self.order.head());
            self.decoder.forget_before(waiting.unwrap_or(u64::MAX).min(end - KEPT));
        }
    }

    pub fn step(&mut self, now: Time) -> Step {
        self.order.step(now, &self.decoder, &self.clock)
    }

    pub fn payload(&self) -> &[u8] {
        self.order.payload()
    }

    pub fn next(&self) -> Seq {
        self.order.next()
    }

    /// Symbols are kept for a deadline after their turn: a known one is still needed to cancel it
    /// from slow repairs, and a missing one can still unlock live ones.
    pub fn tick(&mut self, now: Time, notices: &mut EventQueue) {
        for path in 0..self.paths.len() {
            if !self.paths[path].trust.audit(&mut self.decoder) {
                self.convict(now, path, notices);
            }
        }
        self.progress.push_back((now, self.order.head()));
        while let Some((_, head)) =
            self.progress.pop_front_if(|(at, _)| now - *at + GUARD >= self.deadline)
        {
            self.decoder.forget_before(head.min(self.reserve.needs_from(self.order.head())));
        }
        self.paths.iter_mut().for_each(|path| path.channel.meter.settle());
    }

    pub fn send_reports(
        &mut self,
        now: Time,
        tick: bool,
        links: &mut [FirstHop],
        outbox: &mut Outbox,
    ) {
        let is_due = |path: &Path| tick || path.report_at.is_some_and(|at| at <= now);
        if !self.paths.iter().any(is_due) {
            return;
        }
        let mut report = Report { at: now, paths: Default::default() };
        for (entry, path) in report.paths.iter_mut().zip(&self.paths) {
            let (tally, shut_out) = (path.channel.meter.counters(), path.trust.is_shut_out(now));
            *entry = PathReport { tally, recoded: path.recoded, delay: path.delay, shut_out };
        }
        let count = self.paths.len();
        for (path, link) in self.paths.iter_mut().zip(links).filter(|(path, _)| is_due(path)) {
            link.send(Kind::Control, outbox, |out| {
                path.channel.seal_note(out, |out| report.write(count, out))
            });
            let hurried = path.report_every < TICK && path.is_heard(now);
            path.report_at = hurried.then_some(now + path.report_every);
        }
    }

    pub fn next_wakeup(&self) -> Option<Time> {
        self.paths.iter().filter_map(|path| path.report_at).chain(self.order.gives_up_at()).min()
    }

    /// Adds this epoch's part of the counters.
    pub fn add_tallies(&self, stats: &mut ReceiverStats) {
        for (stats, path) in stats.paths.iter_mut().zip(&self.paths) {
            let tally = path.channel.meter.counters();
            stats.arrived += tally.arrived;
            stats.missing += tally.next - FIRST_NUMBER - tally.arrived;
            stats.bursts += tally.bursts;
        }
    }

    pub fn add_readings(&self, now: Time, stats: &mut ReceiverStats) {
        stats.epoch = Some(self.epoch);
        stats.clock_uncertainty = self.clock.uncertainty();
        stats.clock_claim_dropped = self.clock.claims.any_dropped;
        for (stats, path) in stats.paths.iter_mut().zip(&self.paths) {
            stats.heard = path.is_heard(now);
            stats.shut_out = path.trust.is_shut_out(now);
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
