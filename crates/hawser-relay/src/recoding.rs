//! Recoding for what one end sends: a buffer of each stream's recent packets, and their combinations.
//!
//! The ends choose the recoding ratio, how long packets are buffered and what the equations look
//! like. So all of this is charged to a [`WorkBudget`], and a connection that is over its budget is
//! only forwarded.

use std::cmp::Reverse;
use std::ops::Range;

use hawser_codec::{Equation, Recoder, Work, expand};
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
    /// Dense combinations that are due and not yet sent.
    credit: f64,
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
            buffer.add_source(arrived, packet.content, plan)
        } else {
            buffer.add_repair(arrived, packet.content)
        }?;
        (buffer.credit, buffer.used_at) = ((buffer.credit + plan.dense).min(MAX_CREDIT), arrived);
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
            self.buffers.push(Buffer::new(packet, mode));
            self.buffers.len() - 1
        });
        &mut self.buffers[index]
    }

    /// Whether any recoded packet is due or scheduled.
    pub fn is_active(&self) -> bool {
        self.buffers.iter().any(|buffer| buffer.credit >= 1.0 || buffer.sparse.is_some())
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

    /// Sends a combination of `self.runs` from one buffer. With no runs, it is of the whole buffer.
    fn send_runs(
        &mut self,
        index: usize,
        head: RecordHead,
        receiver: &mut Attachment,
        seed: u16,
        out: &mut Sending<'_>,
    ) {
        let (buffer, runs) = (&mut self.buffers[index], &self.runs);
        let overhead = counted_size(receiver.address, RecodedPacket::OVERHEAD);
        let room = usize::from(receiver.report.mtu).saturating_sub(overhead);
        let bytes = receiver.send(head, out.server, out.outbox, |body| {
            let start = body.len();
            body.extend(buffer.session.0);
            body.push(buffer.stream);
            let is_written = if runs.is_empty() {
                buffer.recoder.write_recoded(seed, room, body)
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

    /// Gives up the recoded packets that are scheduled.
    pub fn cancel(&mut self) {
        self.buffers.iter_mut().for_each(|buffer| (buffer.credit, buffer.sparse) = (0.0, None));
    }

    /// Frees the buffers.
    pub fn clear(&mut self) {
        self.buffers = Vec::new();
    }
}

impl Buffer {
    fn new(packet: &DataPacket<'_>, mode: Recode) -> Self {
        let capacity = match mode {
            Recode::All { window } => window.into(),
            Recode::Fitted | Recode::Off => BUFFER_PACKETS,
        };
        let recoder = Recoder::new(capacity).with_call_limit(CALL_LIMIT);
        Self {
            session: packet.session,
            stream: packet.stream,
            credit: 0.0,
            sparse: None,
            used_at: Time::default(),
            mode,
            recoder,
            near: 2 * FIRST_NUMBER,
            seen: ReplayWindow::new(0),
        }
    }

    fn is_due(&self, now: Time) -> bool {
        self.credit >= 1.0 || self.sparse.as_ref().is_some_and(|sparse| sparse.is_nearly_due(now))
    }

    fn add_source(
        &mut self,
        arrived: Time,
        content: &[u8],
        plan: &Plan,
    ) -> Result<Work, DropReason> {
        let (number, symbol) = split_source(content, self.near)?;
        if self.seen.is_fresh(number) {
            self.seen.record(number);
            // A short source goes last in its frame's run, behind repairs that have it.
            self.recoder.drop_newest_equations(|it| !has_unseen(&self.seen, it));
            self.recoder.hold_source(number, symbol, arrived.as_nanos());
            if let Some(stamp) = peek_stamp(symbol).filter(|_| plan.sparse > 0.0) {
                let (sparse, source) =
                    (self.sparse.get_or_insert_default(), (number, stamp, symbol.len()));
                sparse.push(arrived, source, plan.sparse, plan.window);
            }
        }
        self.near = number;
        Ok(self.recoder.take_work())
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

fn has_unseen(seen: &ReplayWindow, equation: &Equation<'_>) -> bool {
    equation.runs().flatten().any(|number| seen.is_fresh(number))
}

#[cfg(test)]
mod tests {
    use super::*;

    /// Such a repair would stay after its other sources, and so bring symbols that are too old into each combination.
    #[test]
    fn a_repair_that_has_only_overtaken_a_source_is_not_kept() {
        let window = EncodingWindow::with_last_chance(TimeDelta::from_millis(30), TimeDelta::ZERO);
        let plan = Plan {
            mode: Recode::Fitted,
            dense: 0.1,
            sparse: 0.0,
            window,
            awaits_receipt: false,
            may_batch: false,
        };
        let (mut encoder, mut repair) = (hawser_codec::Encoder::new(FIRST_NUMBER, 100), Vec::new());
        let [first, second] = [(); 2].map(|()| {
            let number = encoder.push(100, |symbol| symbol.fill(1));
            [&(number as u32).to_be_bytes()[..], &[1; 100]].concat()
        });
        encoder.write_repair(7, &[encoder.window()], &mut repair);
        let mut recoding = Recoding::default();
        let held = [(Kind::Source, &first), (Kind::Repair, &repair), (Kind::Source, &second)].map(
            |(kind, content)| {
                let packet = DataPacket {
                    session: SessionTag::default(),
                    stream: 0,
                    packet_number: 0,
                    content,
                    tag: &[0; 8],
                };
                recoding.buffer(Time::default(), kind, &packet, &plan).unwrap();
                recoding.buffers[0].recoder.len()
            },
        );
        assert_eq!(held, [1, 2, 2]);
    }

    /// The stream has 2,000 symbols a second. Its buffer sees none of them while the next hop is clean.
    #[test]
    fn a_stream_is_recoded_again_after_two_weeks_with_no_loss() {
        let window = EncodingWindow::with_last_chance(TimeDelta::from_millis(30), TimeDelta::ZERO);
        let plan = Plan {
            mode: Recode::Fitted,
            dense: 0.1,
            sparse: 0.0,
            window,
            awaits_receipt: false,
            may_batch: false,
        };
        let mut recoding = Recoding::default();
        let mut held_after = |seconds: u64| {
            for number in (FIRST_NUMBER + seconds * 2_000..).take(10) {
                let content = [&(number as u32).to_be_bytes()[..], &[1; 100]].concat();
                let (session, content, tag) = (SessionTag::default(), &content[..], &[0; 8]);
                let packet = DataPacket { session, stream: 0, packet_number: 0, content, tag };
                let now = Time::default() + TimeDelta::from_secs(1 + seconds);
                recoding.buffer(now, Kind::Source, &packet, &plan).unwrap();
            }
            recoding.buffers[0].recoder.len()
        };
        assert_eq!([0, 86_400, 15 * 86_400, 20 * 86_400].map(&mut held_after), [10; 4]);
    }
}
