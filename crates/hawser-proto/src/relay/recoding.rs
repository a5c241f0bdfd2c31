//! Recoding for one forwarding entry: a buffer of recent packets, and combinations of them.
//!
//! The ends choose the recoding ratio, how long packets are buffered and what the equations look
//! like. So all of this is charged to a [`WorkBudget`], and a stream that is over its budget is
//! only forwarded.

use hawser_codec::{Equation, Recoder, Work};

use crate::hop::{self, HopSession};
use crate::replay::ReplayWindow;
use crate::wire::packet::{DataPacket, EpochTag, split_source};
use crate::wire::{FIRST_NUMBER, Kind, wire_len};
use crate::work_budget::WorkBudget;
use crate::{DropReason, Outbox, Rate, Recode, RelayStats, Time, TimeDelta};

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
    buffer: Option<Buffer>,
    /// Recoded packets that are due and not yet sent.
    credit: f64,
    budget: WorkBudget,
}

/// The recent packets of one epoch. Each is a true equation over absolute symbol numbers, so a
/// combination of them is true however old they are.
struct Buffer {
    epoch: EpochTag,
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
        Self { buffer: None, credit: 0.0, budget: WorkBudget::new(Rate(0), BUDGET_DEPTH) }
    }
}

impl Recoding {
    /// Sizes the work budget for the rate in the sender's token.
    pub fn set_rate(&mut self, rate: Rate) {
        self.budget.set_rate(Rate(rate.0.saturating_mul(BUDGET_RATE_FACTOR)));
    }

    pub fn is_within_budget(&self, now: Time) -> bool {
        self.budget.has_room(now)
    }

    /// Buffers the body of a source or repair packet, after dropping the packets that arrived more
    /// than `horizon` before it. The decoder cannot use a combination of symbols that it has dropped.
    pub fn buffer(
        &mut self,
        arrived: Time,
        horizon: TimeDelta,
        kind: Kind,
        body: &[u8],
        mode: Recode,
    ) -> Result<Work, DropReason> {
        let DataPacket { epoch, content, .. } = DataPacket::parse(body)?;
        self.buffer.take_if(|buffer| buffer.epoch != epoch || buffer.mode != mode);
        let buffer = self.buffer.get_or_insert_with(|| Buffer::new(epoch, mode));
        buffer.recoder.retire_stamped_before((arrived - horizon).as_nanos());
        let work = match kind {
            Kind::Source => buffer.add_source(arrived, content),
            _ => buffer.add_repair(arrived, content),
        }?;
        self.budget.charge(arrived, work);
        Ok(work)
    }

    /// Makes `packets` more recoded packets due. It is usually a fraction.
    pub fn add_credit(&mut self, packets: f64) {
        self.credit = (self.credit + packets).min(MAX_CREDIT);
    }

    pub fn is_due(&self) -> bool {
        self.credit >= 1.0
    }

    /// Sends the receiver one recoded packet that is due, if any combination fits its MTU.
    pub fn send(
        &mut self,
        now: Time,
        receiver: &mut HopSession,
        seed: u16,
        outbox: &mut Outbox,
        stats: &mut RelayStats,
    ) {
        self.credit -= 1.0;
        let Some(Buffer { epoch, recoder, .. }) = &mut self.buffer else { return };
        let overhead = wire_len(receiver.address, hop::OVERHEAD + epoch.0.len());
        let room = usize::from(receiver.report.mtu).saturating_sub(overhead);
        let mut written = false;
        let bytes = receiver.send(Kind::Recoded, outbox, |out| {
            out.extend(epoch.0);
            written = recoder.write_recoded(seed, room, out);
        });
        let work = recoder.take_work();
        self.budget.charge(now, work);
        stats.work += work;
        if written {
            receiver.outbound.spend(now, bytes);
            stats.recoded += 1;
            stats.bytes += bytes as u64;
        } else {
            outbox.take_back();
        }
    }

    /// Gives up the recoded packets that are due.
    pub fn cancel(&mut self) {
        self.credit = 0.0;
    }

    /// Frees the buffer.
    pub fn clear(&mut self) {
        self.buffer = None;
        self.cancel();
    }
}

impl Buffer {
    fn new(epoch: EpochTag, mode: Recode) -> Self {
        let recoder = match mode {
            Recode::All { window } => Recoder::eager(window.into()),
            Recode::Fitted | Recode::Off => Recoder::new(BUFFER_PACKETS),
        };
        let recoder = recoder.with_call_limit(CALL_LIMIT);
        Self { epoch, mode, recoder, near: 2 * FIRST_NUMBER, seen: ReplayWindow::new(0) }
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
