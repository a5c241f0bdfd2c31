//! Sends records on to the next hop. What the two ends' hop reports mean for a stream is worked out once for each run.

use std::ops::RangeInclusive;

use hawser_schedule::interleaving::EncodingWindow;
use hawser_trunk::hop::Attachment;
use hawser_wire::format::Kind;
use hawser_wire::format::hop::RecodingRequest;
use hawser_wire::format::packet::DataPacket;
use hawser_wire::format::trunk::{Record, RecordHead, counted_size};
use hawser_wire::{DropReason, MTU_RANGE, Time, TimeDelta};

use super::intake::Intake;
use super::{End, EndIndex, FORWARD_BACKLOG, ForwardingEntry, Sending};
use crate::Recode;
use crate::hop_receipts::NextHop;
use crate::recoding::{Plan, Recoding};
use crate::run::Arrived;

/// Recoded packets for each forwarded one. Below this range, buffering is not worth its cost.
const RECODED_PER_FORWARDED: RangeInclusive<f64> = 0.005..=0.5;
/// Sparse repairs wait this long at most. It bounds their queues, whatever the sender asks for.
const MAX_SPARSE_HORIZON: TimeDelta = TimeDelta::from_millis(500);

impl ForwardingEntry {
    /// Sends on a record that has no symbols.
    pub fn pass_control(
        &mut self,
        (author, receiver): (EndIndex, EndIndex),
        (arrived, record): Arrived<'_>,
        out: &mut Sending<'_>,
    ) -> Result<(), DropReason> {
        let End { attachment, last_hop, .. } = &mut self.ends[author.0];
        match (attachment.as_ref().and_then(|it| it.report.receipts), last_hop.as_mut()) {
            (Some(request), Some(hop)) => hop.note_record(arrived, request, record),
            _ => *last_hop = None,
        }
        let to = self.attachment(receiver).as_mut().ok_or(DropReason::NoPeer)?;
        let departure = out.now + to.outbound.backlog(out.now);
        forward(to, record, out)?;
        if let (Kind::Control, Some(hop)) = (record.head.kind, &mut self.ends[author.0].next_hop) {
            hop.note_control(record.body, departure);
        }
        Ok(())
    }

    /// Passes the `first` record of a run, which has been admitted. If that succeeds, it also takes the `rest`, and gives
    /// the outcome of each of those to `count`.
    pub fn pass_run(
        &mut self,
        (intake, receiver): (Intake<'_>, EndIndex),
        (first, rest): (Arrived<'_>, &mut &[Arrived<'_>]),
        mode: Recode,
        out: &mut Sending<'_>,
        mut count: impl FnMut(Result<(), DropReason>),
    ) -> Result<(), DropReason> {
        let stream = DataPacket::parse(first.1.body)?.stream;
        let ends = self.ends.get_disjoint_mut([intake.author.0, receiver.0]);
        let [author, End { attachment: to, .. }] = ends.map_err(|_| DropReason::NoPeer)?;
        let (from, to) = author.attachment.as_ref().zip(to.as_mut()).ok_or(DropReason::NoPeer)?;
        let (report, is_fitted) = (&from.report, mode == Recode::Fitted);
        author.receiver = Some(receiver);
        author.last_hop.take_if(|_| report.receipts.is_none());
        let receipts = report.receipts.filter(|_| is_fitted);
        let mut receipts = receipts.map(|it| (it, author.last_hop.get_or_insert_default()));

        let request =
            report.recoding.iter().map_while(Option::as_ref).find(|it| it.stream == stream);
        let request = request
            .copied()
            .unwrap_or(RecodingRequest { horizon: report.horizon, ..Default::default() });
        let wants_receipts = is_fitted && report.receipt_streams().next().is_some();
        let hop = NextHop::update(&mut author.next_hop, out.now, wants_receipts, to);
        let is_served = hop.as_ref().is_some_and(|it| it.repairs.serves(out.now, stream));
        let mut passage = Passage {
            plan: plan(mode, request, is_served, to),
            may_skip: wants_receipts && request.may_skip && is_served,
            recoding: &mut author.recoding,
            intake,
            hop,
            to,
        };

        let (mut records, mut is_first) = (std::slice::from_ref(&first), true);
        while let Some(&(arrived, record)) = records.split_off_first() {
            let record = Record {
                head: RecordHead { console: first.1.head.console, ..record.head },
                ..record
            };
            let mut outcome = Ok(());
            if !is_first {
                outcome = passage.intake.admit(arrived, record.body.len(), &mut author.own_rate);
            }
            if outcome.is_ok() {
                if let Some((request, hop)) = &mut receipts {
                    hop.note_record(arrived, *request, record);
                }
                outcome = passage.pass(arrived, record, out);
            }
            if std::mem::take(&mut is_first) {
                outcome?;
                records = std::mem::take(rest);
            } else {
                count(outcome);
            }
        }
        Ok(())
    }
}

/// The way of one run's sources and repairs through the relay.
struct Passage<'a> {
    intake: Intake<'a>,
    to: &'a mut Attachment,
    hop: Option<&'a mut NextHop>,
    may_skip: bool,
    recoding: &'a mut Recoding,
    /// There is none if the next hop needs nothing but the sender's own packets.
    plan: Option<Plan>,
}

impl Passage<'_> {
    /// Forwards or skips a record, and buffers it if the next hop may need that.
    ///
    /// It is inlined down to the packer. A record's head that passed through memory would be written in bytes and read in
    /// words, and such a read waits until the whole copy of the last record has been stored.
    #[inline(always)]
    fn pass(
        &mut self,
        arrived: Time,
        record: Record<'_>,
        out: &mut Sending<'_>,
    ) -> Result<(), DropReason> {
        let (packet, backlog) =
            (DataPacket::parse(record.body)?, self.to.outbound.backlog(out.now));
        // An ECN mark must reach the receiver.
        let may_skip = self.may_skip && !record.head.congested && backlog <= FORWARD_BACKLOG;
        let is_skipped = may_skip && self.skip(record.head, &packet, out);
        let is_replaced = matches!(self.plan, Some(Plan { mode: Recode::All { .. }, .. }))
            && self.recoding.settle(arrived, &mut self.intake.limits.work);
        if !is_skipped && !is_replaced {
            forward(self.to, record, out)?;
        }
        self.hop.iter_mut().for_each(|hop| hop.note_data(&packet, out.now + backlog));
        match self.plan {
            Some(plan) if !is_skipped => self.buffer((arrived, record), &packet, plan, out),
            _ => Ok(()),
        }
    }

    /// Returns whether the next hop's receipts let it leave this packet out.
    fn skip(&mut self, head: RecordHead, packet: &DataPacket<'_>, out: &mut Sending<'_>) -> bool {
        let Some(hop) = &mut self.hop else { return false };
        let is_skipped = hop.skip(out.now, head.kind, packet);
        if hop.has_skipped_enough() {
            hop.send_skipped(head, self.to, out);
        }
        out.stats.skipped += u64::from(is_skipped);
        is_skipped
    }

    #[inline(always)]
    fn buffer(
        &mut self,
        (arrived, Record { head, body }): Arrived<'_>,
        packet: &DataPacket<'_>,
        mut plan: Plan,
        Sending { stats, .. }: &mut Sending<'_>,
    ) -> Result<(), DropReason> {
        let (Intake { limits, overhead, .. }, is_source) =
            (&mut self.intake, head.kind == Kind::Source);
        // Sparse repairs are made in the sender's place, so they count against its token.
        if !is_source || limits.inbound.backlog(arrived) > FORWARD_BACKLOG {
            plan.sparse = 0.0;
        }
        let is_awaited = plan.awaits_receipt && is_source;
        if (plan.dense + plan.sparse == 0.0 && !is_awaited) || packet.is_filler(head.kind) {
            return Ok(());
        }
        if !self.recoding.settle(arrived, &mut limits.work) {
            stats.over_budget += 1;
            return Ok(());
        }
        limits.inbound.spend(arrived, ((*overhead + body.len()) as f64 * plan.sparse) as usize);
        stats.work += self.recoding.buffer(arrived, head.kind, packet, plan)?;
        if let Some(hop) = self.hop.as_mut().filter(|_| is_awaited) {
            hop.note_source(arrived, packet, (plan.window, packet_time(self.to)));
        }
        Ok(())
    }
}

/// What a stream's packets earn on the hop `to` its receiver. It `is_served` if that hop's receipts name it.
#[inline]
fn plan(mode: Recode, request: RecodingRequest, is_served: bool, to: &Attachment) -> Option<Plan> {
    let is_short = request.horizon <= MAX_SPARSE_HORIZON;
    let (dense, sparse) = match mode {
        Recode::All { .. } => (1.0, 0.0),
        Recode::Fitted => {
            let fitted = to.report.loss * f64::from(request.ratio);
            let (min, max) = RECODED_PER_FORWARDED.into_inner();
            let sparse = f64::from(request.sparse) / RecodingRequest::SPARSE_PER;
            (if fitted >= min { fitted.min(max) } else { 0.0 }, if is_short { sparse } else { 0.0 })
        }
        Recode::Off => (0.0, 0.0),
    };
    let awaits_receipt = is_served && is_short;
    (dense + sparse > 0.0 || awaits_receipt).then(|| {
        let window = EncodingWindow::with_last_chance(request.horizon, packet_time(to));
        let window = if request.may_batch { window } else { window.punctual() };
        Plan { mode, dense, sparse, window, awaits_receipt, may_batch: request.may_batch }
    })
}

fn packet_time(to: &Attachment) -> TimeDelta {
    to.outbound.time_for(to.report.mtu.into())
}

/// Sends a record on with its body unchanged.
#[inline(always)]
fn forward(
    to: &mut Attachment,
    Record { head, body }: Record<'_>,
    out: &mut Sending<'_>,
) -> Result<(), DropReason> {
    let bytes = counted_size(to.address, body.len());
    if bytes > to.report.mtu.min(*MTU_RANGE.end()).into() {
        return Err(DropReason::OverMtu);
    }
    // On a thin hop, one full datagram exceeds the backlog limit. Control packets must still
    // pass, since they report the losses.
    let slack = if head.kind == Kind::Control { to.report.mtu.into() } else { 0 };
    if !to.outbound.admit(out.now, bytes, FORWARD_BACKLOG + to.outbound.time_for(slack)) {
        return Err(DropReason::OverRate);
    }
    let sent = to.send(head, out.server, out.outbox, |bytes| bytes.extend_from_slice(body));
    // The headers of a record's parts use the hop too, and so do the trunk's probes.
    let own = if head.kind.is_data() { 0 } else { out.server.take_own_bytes(to.trunk) };
    if sent + own > bytes {
        to.outbound.spend(out.now, sent + own - bytes);
    }
    out.stats.bytes += sent as u64;
    out.stats.forwarded += u64::from(sent > 0);
    to.forwarded_at = out.now;
    Ok(())
}
