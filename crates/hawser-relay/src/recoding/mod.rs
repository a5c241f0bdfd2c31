//! Recoding for what one end sends.
//!
//! A dense combination begins with the packet that earns it, takes in the sources that follow, and leaves at that packet's
//! last chance. So sources are held only for sparse repairs and hop repairs.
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
use hawser_wire::{DropReason, GUARD, Time, TimeDelta};

use super::entry::Sending;
use super::sparse::SparseSchedule;
use crate::Recode;

/// The most packets in the buffer.
const BUFFER_PACKETS: usize = 256;
/// A buffer sees no packet while the next hop is clean. After this long it is replaced, well before the stream's
/// truncated numbers can have gone half way round.
const STALE_AFTER: TimeDelta = TimeDelta::from_secs(600);
/// A dense combination leaves with a packet of its stream if the next may come too late, but by at most one part in this
/// many of its window before its last chance.
const EARLY_PARTS: u64 = 3;
/// The longest recent gap between a stream's packets shrinks by one part in this many of the time that passes.
const GAP_DECAY_PARTS: u64 = 16;
/// The most replacements for packets that may be due but not yet sent.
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
    /// Dense combinations that have been earned and not begun. With [`Recode::All`], each is due at once.
    credit: f64,
    sums: OpenSums,
    next_seed: u16,
    window: EncodingWindow,
    /// The longest recent time between two packets.
    gap: TimeDelta,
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
        let work = if kind == Kind::Source {
            buffer.add_source(arrived, packet.content, plan, staging)
        } else {
            buffer.add_repair(arrived, packet.content)
        }?;
        buffer.earn(arrived, plan);
        self.unpaid += work;
        Ok(work)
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
            let since = (now - buffer.window.duration - GUARD).as_nanos();
            while buffer.sums.oldest().is_some_and(|(stamp, _)| stamp < since) {
                buffer.sums.drop_oldest();
            }
            buffer.sums.mix(staging);
        }
    }

    /// Whether a recoded packet may leave now.
    pub fn is_due(&self, now: Time) -> bool {
        self.buffers.iter().any(|buffer| buffer.is_due(now))
    }

    /// When the next recoded packet must leave.
    pub fn next_due(&self) -> Option<Time> {
        let dues = |it: &Buffer| [it.sparse.as_ref().and_then(|it| it.due()), it.sum_due()];
        self.buffers.iter().flat_map(dues).flatten().min()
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
            if buffer.credit >= 1.0 {
                buffer.credit -= 1.0;
            } else if !buffer.is_sum_due(now) {
                return;
            }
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
        let (room, mut is_tried) = (equation_room(receiver), false);
        let bytes = receiver.send(head, out.server, out.outbox, |body| {
            is_tried = true;
            let start = body.len();
            body.extend(buffer.session.0);
            body.push(buffer.stream);
            let is_written = match buffer.mode {
                _ if !runs.is_empty() => buffer.recoder.write_sparse(seed, runs, room, body),
                Recode::All { .. } => buffer.recoder.write_recoded(seed, room, body),
                _ => buffer.recoder.write_sum(&mut buffer.sums, room, body),
            };
            if !is_written {
                body.truncate(start);
            }
        });
        // The receiver's trunk is gone.
        if !is_tried && runs.is_empty() {
            buffer.sums.drop_oldest();
        }
        let work = buffer.recoder.take_work();
        self.unpaid += work;
        receiver.outbound.spend(out.now, bytes);
        out.stats.work += work;
        out.stats.recoded += u64::from(bytes > 0);
        out.stats.bytes += bytes as u64;
    }

    /// Gives up the sparse repairs, the dense ones that are due, and the work for the last packets.
    pub fn cancel(&mut self, now: Time, staging: &mut Staging) {
        for buffer in &mut self.buffers {
            (buffer.credit, buffer.sparse) = (0.0, None);
            buffer.sums.cancel_waiting(staging);
            while buffer.is_sum_due(now) {
                buffer.sums.drop_oldest();
            }
        }
    }

    /// Gives up a stream's dense combinations. Its sender may have stopped asking because the path is congested.
    pub fn drop_sums(&mut self, stream: u8) {
        for buffer in self.buffers.iter_mut().filter(|it| it.stream == stream) {
            while buffer.sums.oldest().is_some() {
                buffer.sums.drop_oldest();
            }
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
            sums: OpenSums::default(),
            // Two relays that counted alike would make the same equations.
            next_seed: fastrand::Rng::with_seed(now.as_nanos()).u16(..),
            window: EncodingWindow::default(),
            gap: TimeDelta::ZERO,
            sparse: None,
            used_at: now,
            mode,
            recoder,
            near: 2 * FIRST_NUMBER,
            seen: ReplayWindow::new(0),
        }
    }

    fn is_due(&self, now: Time) -> bool {
        self.credit >= 1.0
            || self.is_sum_due(now)
            || self.sparse.as_ref().is_some_and(|sparse| sparse.is_nearly_due(now))
    }

    /// The last chance of the oldest dense combination.
    fn sum_due(&self) -> Option<Time> {
        let (stamp, is_full) = self.sums.oldest()?;
        Some(
            Time::from_nanos(stamp)
                + if is_full { TimeDelta::ZERO } else { self.window.last_chance },
        )
    }

    fn is_sum_due(&self, now: Time) -> bool {
        self.sum_due().is_some_and(|due| due <= now.max(self.used_at + self.gap))
    }

    /// Counts a packet, and begins the dense combination that it completes the credit for.
    fn earn(&mut self, arrived: Time, plan: &Plan) {
        let gap = arrived - std::mem::replace(&mut self.used_at, arrived);
        self.gap =
            gap.max(self.gap - gap / GAP_DECAY_PARTS).min(plan.window.last_chance / EARLY_PARTS);
        (self.window, self.credit) = (plan.window, (self.credit + plan.dense).min(MAX_CREDIT));
        if self.mode == Recode::Fitted && self.credit >= 1.0 {
            (self.credit, self.next_seed) = (self.credit - 1.0, self.next_seed.wrapping_add(1));
            self.sums.begin(self.next_seed, arrived.as_nanos());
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
            let is_fitted = self.mode == Recode::Fitted;
            if plan.sparse > 0.0 || plan.awaits_receipt || !is_fitted {
                self.recoder.hold_source(number, symbol, arrived.as_nanos());
            }
            if plan.dense > 0.0 && is_fitted {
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
