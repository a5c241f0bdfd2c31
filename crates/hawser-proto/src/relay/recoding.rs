//! Recoding for what one end sends: a buffer of each stream's recent packets, and their combinations.
//!
//! The ends choose the recoding ratio, how long packets are buffered and what the equations look
//! like. So all of this is charged to a [`WorkBudget`], and a connection that is over its budget is
//! only forwarded.

use std::cmp::Reverse;

use hawser_codec::{Equation, Recoder, Work};

use super::entry::Sending;
use crate::hop::Attachment;
use crate::replay::ReplayWindow;
use crate::wire::hop::MAX_RECODED_STREAMS;
use crate::wire::packet::{DataPacket, RecodedPacket, SessionTag, split_source};
use crate::wire::trunk::{RecordHead, counted_size};
use crate::wire::{FIRST_NUMBER, Kind};
use crate::work_budget::WorkBudget;
use crate::{DropReason, Rate, Recode, Time, TimeDelta};

/// The most packets in the buffer.
const BUFFER_PACKETS: usize = 256;
/// The most recoded packets that may be due but not yet sent.
const MAX_CREDIT: f64 = 8.0;
/// The work budget is sized for the token's rate times this. A combination of small symbols costs
/// nearly as much as one of large symbols, and 20,000 small messages a second need this much.
const BUDGET_RATE_FACTOR: u64 = 2;
/// The depth of the work budget.
const BUDGET_DEPTH: TimeDelta = TimeDelta::from_millis(40);
/// The most work for choosing the equations of one recoded packet. A full buffer of a sender's
/// repairs takes up to two thirds of it.
const CALL_LIMIT: Work = Work::from_micros(150);

pub struct Recoding {
    /// At most [`MAX_RECODED_STREAMS`].
    buffers: Vec<Buffer>,
    budget: WorkBudget,
}

/// The recent packets of one stream. Each is a true equation over absolute symbol numbers, so a
/// combination of them is true however old they are.
struct Buffer {
    session: SessionTag,
    stream: u8,
    /// Recoded packets that are due and not yet sent.
    credit: f64,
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

impl Default for Recoding {
    fn default() -> Self {
        Self { buffers: Vec::new(), budget: WorkBudget::new(Rate(0), BUDGET_DEPTH) }
    }
}

impl Recoding {
    /// Sizes the work budget for the rate in the sending end's token.
    pub fn set_rate(&mut self, rate: Rate) {
        self.budget.set_rate(Rate(rate.0.saturating_mul(BUDGET_RATE_FACTOR)));
    }

    pub fn is_within_budget(&self, now: Time) -> bool {
        self.budget.has_room(now)
    }

    /// Buffers a source or repair packet, and makes `credit` more recoded packets due. It first
    /// drops the stream's packets that arrived more than `horizon` earlier, because the decoder
    /// cannot use a combination of symbols that it has dropped.
    pub fn buffer(
        &mut self,
        arrived: Time,
        horizon: TimeDelta,
        kind: Kind,
        packet: &DataPacket<'_>,
        mode: Recode,
        credit: f64,
    ) -> Result<Work, DropReason> {
        let buffer = self.buffer_for(packet, mode);
        buffer.recoder.retire_stamped_before((arrived - horizon).as_nanos());
        let work = if kind == Kind::Source {
            buffer.add_source(arrived, packet.content)
        } else {
            buffer.add_repair(arrived, packet.content)
        }?;
        (buffer.credit, buffer.used_at) = ((buffer.credit + credit).min(MAX_CREDIT), arrived);
        self.budget.charge(arrived, work);
        Ok(work)
    }

    /// A new stream's buffer replaces the least recently used one, if there is no room for both.
    fn buffer_for(&mut self, packet: &DataPacket<'_>, mode: Recode) -> &mut Buffer {
        self.buffers.retain(|buffer| buffer.session == packet.session && buffer.mode == mode);
        let found = self.buffers.iter().position(|buffer| buffer.stream == packet.stream);
        let index = found.unwrap_or_else(|| {
            self.buffers.sort_by_key(|buffer| Reverse(buffer.used_at));
            self.buffers.truncate(MAX_RECODED_STREAMS - 1);
            self.buffers.push(Buffer::new(packet, mode));
            self.buffers.len() - 1
        });
        &mut self.buffers[index]
    }

    pub fn is_due(&self) -> bool {
        self.buffers.iter().any(Buffer::is_due)
    }

    /// Sends one recoded packet that is due, if any combination fits the receiver's MTU.
    pub fn send(
        &mut self,
        head: RecordHead,
        receiver: &mut Attachment,
        seed: u16,
        out: &mut Sending<'_>,
    ) {
        let Some(buffer) = self.buffers.iter_mut().find(|buffer| buffer.is_due()) else { return };
        buffer.credit -= 1.0;
        let overhead = counted_size(receiver.address, RecodedPacket::OVERHEAD);
        let room = usize::from(receiver.report.mtu).saturating_sub(overhead);
        let bytes = receiver.send(head, out.server, out.outbox, |body| {
            let start = body.len();
            body.extend(buffer.session.0);
            body.push(buffer.stream);
            if !buffer.recoder.write_recoded(seed, room, body) {
                body.truncate(start);
            }
        });
        let work = buffer.recoder.take_work();
        self.budget.charge(out.now, work);
        receiver.outbound.spend(out.now, bytes);
        out.stats.work += work;
        out.stats.recoded += u64::from(bytes > 0);
        out.stats.bytes += bytes as u64;
    }

    /// Gives up the recoded packets that are due.
    pub fn cancel(&mut self) {
        self.buffers.iter_mut().for_each(|buffer| buffer.credit = 0.0);
    }

    /// Frees the buffers.
    pub fn clear(&mut self) {
        self.buffers = Vec::new();
    }
}

impl Buffer {
    fn new(packet: &DataPacket<'_>, mode: Recode) -> Self {
        let recoder = match mode {
            Recode::All { window } => Recoder::eager(window.into()),
            Recode::Fitted | Recode::Off => Recoder::new(BUFFER_PACKETS),
        };
        let recoder = recoder.with_call_limit(CALL_LIMIT);
        Self {
            session: packet.session,
            stream: packet.stream,
            credit: 0.0,
            used_at: Time::default(),
            mode,
            recoder,
            near: 2 * FIRST_NUMBER,
            seen: ReplayWindow::new(0),
        }
    }

    fn is_due(&self) -> bool {
        self.credit >= 1.0
    }

    fn add_source(&mut self, arrived: Time, content: &[u8]) -> Result<Work, DropReason> {
        let (number, symbol) = split_source(content, self.near)?;
        if self.seen.is_fresh(number) {
            self.seen.record(number);
            self.recoder.hold_source(number, symbol, arrived.as_nanos());
        }
        self.near = number;
        Ok(self.recoder.take_work())
    }

    fn add_repair(&mut self, arrived: Time, content: &[u8]) -> Result<Work, DropReason> {
        let equation = Equation::parse(content, self.near).map_err(|_| DropReason::Malformed)?;
        if equation.terms().any(|(number, _)| self.seen.is_fresh(number)) {
            self.recoder.hold_equation(&equation, arrived.as_nanos());
        }
        self.near = equation.span().end;
        Ok(equation.expansion_work() + self.recoder.take_work())
    }
}
