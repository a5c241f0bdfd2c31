//! Recoding for what one end sends.
//!
//! A dense combination leaves with the packet that earns it, and covers the window before that. To store that window and
//! read it again is costly. So each such packet also begins an open sum, which takes in the sources as they pass, and is
//! the combination of a packet one window later. Sources are stored only while no sum is old enough, or for other repairs.
//!
//! The ends choose the recoding ratio, how long packets are buffered and what the equations look
//! like. So all of this is charged to a [`WorkBudget`], and a connection that is over its budget is
//! only forwarded.

use std::cmp::Reverse;
use std::ops::Range;

use hawser_codec::{Equation, OpenSums, Recoder, Staging, Work, expand};
use hawser_schedule::interleaving::EncodingWindow;
use hawser_trunk::hop::Attachment;
use hawser_wire::format::hop::MAX_RECODED_STREAMS;
use hawser_wire::format::packet::{DataPacket, RecodedPacket, SessionTag, split_source};
use hawser_wire::format::symbol::peek_stamp;
use hawser_wire::format::trunk::{RecordHead, counted_size};
use hawser_wire::format::{FIRST_NUMBER, Kind};
use hawser_wire::replay::ReplayWindow;
use hawser_wire::work_budget::WorkBudget;
use hawser_wire::{DropReason, Footprint, GUARD, Time, TimeDelta};

use super::entry::Sending;
use super::sparse::SparseSchedule;
use crate::Recode;

/// The most packets in the buffer.
const BUFFER_PACKETS: usize = 256;
/// A buffer sees no packet while the next hop is clean. After this long it is replaced, well before the stream's
/// truncated numbers can have gone half way round.
const STALE_AFTER: TimeDelta = TimeDelta::from_secs(600);
/// An open sum stands in for the stored window if it lacks at most one part in this many of that.
const LACKING_PARTS: u64 = 4;
/// The most recoded packets that may be due but not yet sent.
const MAX_CREDIT: f64 = 8.0;
/// The most work for choosing the equations of one recoded packet. A full buffer of a sender's
/// repairs takes up to two thirds of it.
const CALL_LIMIT: Work = Work::from_micros(150);

/// What one packet of a stream earns.
#[derive(Clone, Copy)]
pub struct Plan {
    pub mode: Recode,
    /// The dense combinations for each packet, and the sparse ones for each source.
    pub dense: f64,
    pub sparse: f64,
    /// The ages at which a symbol is still worth sending.
    pub window: EncodingWindow,
    /// A hop receipt may ask for it.
    pub awaits_receipt: bool,
    /// Recoded packets may join a frame's run, although that makes a longer queue.
    pub may_batch: bool,
    /// The most bytes of an equation on the next hop.
    pub room: usize,
}

#[derive(Default)]
pub struct Recoding {
    /// At most [`MAX_RECODED_STREAMS`].
    buffers: Vec<Buffer>,
    unpaid: Work,
    /// That of the last packet's [`Plan`].
    pub may_batch: bool,
    /// The symbols of the sparse repair that is being written.
    runs: Vec<Range<u64>>,
}

/// The recent packets of one stream. Each is a true equation over absolute symbol numbers, so a
/// combination of them is true however old they are.
struct Buffer {
    session: SessionTag,
    stream: u8,
    /// Dense combinations that are due and not yet sent, and the part of one that has earned no open sum yet.
    credit: f64,
    unopened: f64,
    sums: OpenSums,
    next_seed: u16,
    /// The age of the oldest source in a dense combination.
    reach: TimeDelta,
    /// The sources of this time are stored.
    stored: Range<Time>,
    /// The relay was late, and to store sources would keep it so. Until then only sums that are old enough leave.
    sums_only_until: Time,
    sparse: Option<Box<SparseSchedule>>,
    used_at: Time,
    /// The mode that `recoder` was made for.
    mode: Recode,
    recoder: Recoder,
    /// A recent symbol number. Only its low 32 bits are right, and only those are sent on.
    near: u64,
    /// The symbols whose source packets have passed. A copy or a combination of only these is not
    /// buffered, since it would keep symbols in the buffer after their deadline.
    seen: ReplayWindow,
}

impl Recoding {
    /// Charges the work since the last call to the budget of its end's token. Returns whether that has room for more.
    pub fn settle(&mut self, now: Time, budget: &mut WorkBudget) -> bool {
        budget.charge(now, std::mem::take(&mut self.unpaid));
        budget.has_room(now)
    }

    /// Buffers a source or repair packet, and schedules what it earns. It first drops the stream's packets
    /// that are too old, because the decoder cannot use a combination of symbols that it has dropped.
    #[inline]
    pub fn buffer(
        &mut self,
        arrived: Time,
        kind: Kind,
        packet: &DataPacket<'_>,
        plan: &Plan,
        staging: &mut Staging,
    ) -> Result<Work, DropReason> {
        self.may_batch = plan.may_batch;
        let buffer = self.buffer_for(arrived, packet, plan.mode);
        buffer
            .sparse
            .take_if(|sparse| kind == Kind::Source && plan.sparse == 0.0 && sparse.due().is_none());
        let kept_for = match buffer.sparse {
            _ if plan.awaits_receipt => plan.window.duration + GUARD,
            Some(_) => plan.window.duration,
            None => plan.window.last_chance,
        };
        buffer.recoder.retire_stamped_before((arrived - kept_for).as_nanos());
        buffer.earn(arrived, plan);
        let work = if kind == Kind::Source {
            buffer.add_source(arrived, packet.content, plan, staging)
        } else {
            buffer.add_repair(arrived, packet.content)
        }?;
        self.unpaid += work;
        Ok(work)
    }

    /// Notes a packet that is not buffered, because the relay is late and would only [`cancel`](Self::cancel) what it earns.
    #[inline]
    pub fn leave_out(&mut self, arrived: Time) {
        self.buffers.iter_mut().for_each(|it| it.note_lateness(arrived));
    }

    /// A new stream's buffer replaces the least recently used one, if there is no room for both.
    fn buffer_for(&mut self, now: Time, packet: &DataPacket<'_>, mode: Recode) -> &mut Buffer {
        let is_current = |it: &Buffer| {
            it.session == packet.session && it.mode == mode && now - it.used_at <= STALE_AFTER
        };
        let found = self.buffers.iter().position(|it| it.stream == packet.stream && is_current(it));
        let index = found.unwrap_or_else(|| {
            self.buffers.retain(is_current);
            self.buffers.sort_by_key(|buffer| Reverse(buffer.used_at));
            self.buffers.truncate(MAX_RECODED_STREAMS - 1);
            self.buffers.push(Buffer::new(now, packet, mode));
            self.buffers.len() - 1
        });
        &mut self.buffers[index]
    }

    /// Whether any recoded packet is due or scheduled.
    pub fn is_active(&self) -> bool {
        self.buffers.iter().any(|it| it.credit >= 1.0 || !it.sums.is_empty() || it.sparse.is_some())
    }

    /// Adds the last sources to their dense combinations, and drops those that are too old. Call it before [`send`](Self::send).
    pub fn mix(&mut self, now: Time, staging: &mut Staging) {
        for buffer in &mut self.buffers {
            let since = (now - buffer.reach).as_nanos();
            buffer.sums.mix(staging);
            while buffer.sums.oldest().is_some_and(|(stamp, is_full)| is_full || stamp < since) {
                buffer.sums.drop_oldest();
            }
        }
    }

    /// Whether a recoded packet may leave now.
    pub fn is_due(&self, now: Time) -> bool {
        self.buffers.iter().any(|buffer| buffer.is_due(now))
    }

    /// When the next sparse repair must leave. Dense ones wait for the next packet of their stream.
    pub fn next_due(&self) -> Option<Time> {
        self.buffers.iter().filter_map(|buffer| buffer.sparse.as_ref()?.due()).min()
    }

    /// Sends one recoded packet that is due, if any combination fits the receiver's MTU.
    pub fn send(
        &mut self,
        head: RecordHead,
        receiver: &mut Attachment,
        seed: u16,
        out: &mut Sending<'_>,
    ) {
        let (now, runs) = (out.now, &mut self.runs);
        let Some(index) = self.buffers.iter().position(|buffer| buffer.is_due(now)) else {
            return;
        };
        runs.clear();
        let (buffer, backlog) = (&mut self.buffers[index], receiver.outbound.backlog(now));
        if !buffer.sparse.as_mut().is_some_and(|sparse| sparse.pop(now, backlog, runs)) {
            if buffer.credit < 1.0 {
                return;
            }
            buffer.credit -= 1.0;
        }
        self.send_runs(index, head, receiver, seed, out);
    }

    /// Sends a recoded packet that repairs this symbol of this stream, if that is held.
    pub fn repair(
        &mut self,
        (stream, number): (u8, u32),
        head: RecordHead,
        receiver: &mut Attachment,
        seed: u16,
        out: &mut Sending<'_>,
    ) {
        let Some(index) = self.buffers.iter().position(|it| it.stream == stream) else { return };
        let number = expand(number.into(), 32, self.buffers[index].near);
        self.runs.clear();
        self.runs.push(number..number + 1);
        self.send_runs(index, head, receiver, seed, out);
    }

    /// Sends a combination of `self.runs` from one buffer. With no runs, it is a dense one.
    fn send_runs(
        &mut self,
        index: usize,
        head: RecordHead,
        receiver: &mut Attachment,
        seed: u16,
        out: &mut Sending<'_>,
    ) {
        let (buffer, runs) = (&mut self.buffers[index], &self.runs);
        let room = equation_room(receiver);
        let bytes = receiver.send(head, out.server, out.outbox, |body| {
            let start = body.len();
            body.extend(buffer.session.0);
            body.push(buffer.stream);
            let is_written = if runs.is_empty() {
                buffer.write_dense(seed, room, body)
            } else {
                buffer.recoder.write_sparse(seed, runs, room, body)
            };
            if !is_written {
                body.truncate(start);
            }
        });
        let work = buffer.recoder.take_work();
        self.unpaid += work;
        receiver.outbound.spend(out.now, bytes);
        out.stats.work += work;
        out.stats.recoded += u64::from(bytes > 0);
        out.stats.bytes += bytes as u64;
    }

    /// Gives up the recoded packets that are scheduled, and the work for the last packets.
    pub fn cancel(&mut self, staging: &mut Staging) {
        for buffer in &mut self.buffers {
            (buffer.credit, buffer.sparse) = (0.0, None);
            buffer.sums.cancel_waiting(staging);
            buffer.note_lateness(buffer.used_at);
        }
    }

    pub fn note_footprint(&self, footprint: &mut Footprint) {
        for buffer in &self.buffers {
            footprint.add(buffer);
            buffer.sums.note_footprint(footprint);
        }
    }

    /// Frees the buffers.
    pub fn clear(&mut self) {
        self.buffers = Vec::new();
    }
}

impl Buffer {
    fn new(now: Time, packet: &DataPacket<'_>, mode: Recode) -> Self {
        let capacity = match mode {
            Recode::All { window } => window.into(),
            Recode::Fitted | Recode::Off => BUFFER_PACKETS,
        };
        let recoder = Recoder::new(capacity).with_call_limit(CALL_LIMIT);
        Self {
            session: packet.session,
            stream: packet.stream,
            credit: 0.0,
            unopened: 0.0,
            sums: OpenSums::default(),
            // Two relays that counted alike would make the same equations.
            next_seed: fastrand::Rng::with_seed(now.as_nanos()).u16(..),
            reach: TimeDelta::ZERO,
            stored: Time::default()..Time::default(),
            sums_only_until: Time::default(),
            sparse: None,
            used_at: now,
            mode,
            recoder,
            near: 2 * FIRST_NUMBER,
            seen: ReplayWindow::new(0),
        }
    }

    fn is_due(&self, now: Time) -> bool {
        self.credit >= 1.0 || self.sparse.as_ref().is_some_and(|sparse| sparse.is_nearly_due(now))
    }

    /// The relay was late for the packet that `arrived` then.
    #[inline]
    fn note_lateness(&mut self, arrived: Time) {
        self.stored.end = self.used_at;
        self.sums_only_until = self.sums_only_until.max(arrived + self.reach);
    }

    /// Counts a packet. It may begin an open sum, and have the next sources stored.
    #[inline]
    fn earn(&mut self, arrived: Time, plan: &Plan) {
        (self.reach, self.used_at) = (plan.window.last_chance, arrived);
        let must_store = plan.sparse > 0.0 || plan.awaits_receipt || self.mode != Recode::Fitted;
        let ripe = (arrived - (self.reach - self.reach / LACKING_PARTS)).as_nanos();
        let has_sum = self.sums.oldest().is_some_and(|(stamp, _)| stamp <= ripe)
            || self.sums.is_nearly_full();
        let stores = must_store || (!has_sum && arrived >= self.sums_only_until);
        if stores || has_sum {
            self.credit = (self.credit + plan.dense).min(MAX_CREDIT);
        }
        if stores {
            let start = if arrived < self.stored.end { self.stored.start } else { arrived };
            self.stored = start..arrived + self.reach + GUARD;
        }
        self.unopened += if must_store { 0.0 } else { plan.dense };
        if self.unopened >= 1.0 {
            (self.unopened, self.next_seed) = (self.unopened - 1.0, self.next_seed.wrapping_add(1));
            self.sums.begin(self.next_seed, arrived.as_nanos());
        }
    }

    /// Writes the oldest sum, unless the stored sources reach as far back.
    fn write_dense(&mut self, seed: u16, room: usize, out: &mut Vec<u8>) -> bool {
        let is_stored =
            |stamp| self.used_at < self.stored.end && self.stored.start.as_nanos() <= stamp;
        match self.sums.oldest().filter(|&(stamp, _)| !is_stored(stamp)) {
            Some(_) => self.recoder.write_sum(&mut self.sums, room, out),
            None => self.recoder.write_recoded(seed, room, out),
        }
    }

    fn add_source(
        &mut self,
        arrived: Time,
        content: &[u8],
        plan: &Plan,
        staging: &mut Staging,
    ) -> Result<Work, DropReason> {
        let ((number, symbol), mut work) = (split_source(content, self.near)?, Work(0));
        if self.seen.is_fresh(number) {
            self.seen.record(number);
            // A short source goes last in its frame's run, behind repairs that have it.
            self.recoder.drop_newest_equations(|it| !has_unseen(&self.seen, it));
            if arrived < self.stored.end {
                self.recoder.hold_source(number, symbol, arrived.as_nanos());
            }
            if !self.sums.is_empty() {
                work = self.sums.add(number, symbol, plan.room, staging);
            }
            if let Some(stamp) = peek_stamp(symbol).filter(|_| plan.sparse > 0.0) {
                let (sparse, source) =
                    (self.sparse.get_or_insert_default(), (number, stamp, symbol.len()));
                sparse.push(arrived, source, plan.sparse, plan.window);
            }
        }
        self.near = number;
        Ok(work + self.recoder.take_work())
    }

    fn add_repair(&mut self, arrived: Time, content: &[u8]) -> Result<Work, DropReason> {
        let equation = Equation::parse(content, self.near).map_err(|_| DropReason::Malformed)?;
        if has_unseen(&self.seen, &equation) {
            self.recoder.hold_equation(&equation, arrived.as_nanos());
        }
        self.near = equation.span().end;
        Ok(equation.expansion_work() + self.recoder.take_work())
    }
}

/// The most bytes of an equation in a recoded packet for this receiver.
pub fn equation_room(receiver: &Attachment) -> usize {
    let overhead = counted_size(receiver.address, RecodedPacket::OVERHEAD);
    usize::from(receiver.report.mtu).saturating_sub(overhead)
}

fn has_unseen(seen: &ReplayWindow, equation: &Equation<'_>) -> bool {
    equation.runs().flatten().any(|number| seen.is_fresh(number))
}

#[cfg(test)]
mod tests;
