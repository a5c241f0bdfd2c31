//! Sends records on to the next hop.
//!
//! What the relay has decided for one source or repair holds for those that follow in the same [`Flow`]: whose they are,
//! whether they are carried, where they go and what they earn. Only their age and their rates are checked one by one.

use std::ops::RangeInclusive;

use hawser_schedule::interleaving::EncodingWindow;
use hawser_trunk::hop::{Attachment, TrunkId};
use hawser_wire::format::Kind;
use hawser_wire::format::hop::RecodingRequest;
use hawser_wire::format::hop_receipt::ReceiptRequest;
use hawser_wire::format::packet::{DATA_OVERHEAD, DataPacket};
use hawser_wire::format::trunk::{Record, RecordHead, counted_size};
use hawser_wire::{Console, DropReason, MTU_RANGE, Time, TimeDelta};

use super::intake::Intake;
use super::{End, EndIndex, FORWARD_BACKLOG, ForwardingEntry, Sending};
use crate::hop_receipts::{NextHop, skip};
use crate::recoding::{Plan, Recoding, equation_room};
use crate::tokens::{Limits, Tokens};
use crate::{Origin, Recode};

/// Recoded packets for each forwarded one. Below this range, buffering is not worth its cost.
const RECODED_PER_FORWARDED: RangeInclusive<f64> = 0.005..=0.5;
/// Sparse repairs wait this long at most. It bounds their queues, whatever the sender asks for.
const MAX_SPARSE_HORIZON: TimeDelta = TimeDelta::from_millis(500);
/// The most flows that an entry remembers.
const MAX_FLOWS: usize = 8;

/// The sources and repairs of one stream, in one trunk, for one end.
///
/// An entry forgets its flows when an end attaches or reports, and when the controller changes. The relay ends those of
/// all entries by counting up its [`Revision`].
pub struct Flow {
    key: FlowKey,
    intake: Intake,
    receiver: EndIndex,
    /// The console that its records name from here on.
    console: Console,
    /// The receipts that its author asks for.
    receipts: Option<ReceiptRequest>,
    may_skip: bool,
    /// As if the next hop's receipts named the stream.
    plan: Plan,
}

#[derive(Clone, Copy, PartialEq, Eq)]
pub struct FlowKey {
    pub revision: Revision,
    pub trunk: TrunkId,
    pub console: Console,
    pub stream: u8,
}

/// Counts the changes that concern every flow: sweeps, new settings, and each step of an overload.
#[derive(Clone, Copy, Default, PartialEq, Eq)]
pub struct Revision(pub u64);

/// A record, and when it arrived.
type Arrived<'a> = (Time, Record<'a>);

impl ForwardingEntry {
    /// Sends on a record that has no symbols.
    pub fn pass_control(
        &mut self,
        (author, receiver): (EndIndex, EndIndex),
        (arrived, record): Arrived<'_>,
        out: &mut Sending<'_>,
    ) -> Result<(), DropReason> {
        let End { attachment, last_hop, urgent, .. } = &mut self.ends[author.0];
        let urgent = record.head.urgent && urgent.passes_on(arrived, record.body.len());
        let record = Record { head: RecordHead { urgent, ..record.head }, ..record };
        last_hop.take_if(|_| attachment.as_ref().is_none_or(|it| it.report.receipts.is_none()));
        last_hop.iter_mut().for_each(|hop| hop.note_control(arrived, record));
        let to = self.attachment(receiver).as_mut().ok_or(DropReason::NoPeer)?;
        let departure = out.now + to.outbound.backlog(out.now);
        forward(to, record, out)?;
        if let (Kind::Control, Some(hop)) = (record.head.kind, &mut self.ends[author.0].next_hop) {
            hop.note_control(record.body, departure);
        }
        Ok(())
    }

    /// Works out what the two ends' hop reports mean for a stream. Returns the place of its flow.
    pub fn add_flow(
        &mut self,
        now: Time,
        key: FlowKey,
        (intake, receiver, console): (Intake, EndIndex, Console),
        mode: Recode,
    ) -> Result<usize, DropReason> {
        let ends = self.ends.get_disjoint_mut([intake.author.0, receiver.0]);
        let [author, End { attachment: to, .. }] = ends.map_err(|_| DropReason::NoPeer)?;
        let (from, to) = author.attachment.as_ref().zip(to.as_ref()).ok_or(DropReason::NoPeer)?;
        let (report, is_fitted) = (&from.report, mode == Recode::Fitted);
        author.last_hop.take_if(|_| report.receipts.is_none());
        let wants_receipts = is_fitted && report.receipt_streams().next().is_some();
        NextHop::update(&mut author.next_hop, now, wants_receipts, to);

        let mut requests = report.recoding.iter().map_while(|&it| it);
        let request = requests.find(|it| it.stream == key.stream);
        let request =
            request.unwrap_or(RecodingRequest { horizon: report.horizon, ..Default::default() });
        let receipts = report.receipts.filter(|_| is_fitted);
        let (may_skip, plan) = (wants_receipts && request.may_skip, plan(mode, request, to));
        self.flows.retain(|it| it.key.revision == key.revision && it.key != key);
        self.flows.truncate(MAX_FLOWS - 1);
        self.flows.reserve_exact(1);
        self.flows.push(Flow { key, intake, receiver, console, receipts, may_skip, plan });
        Ok(self.flows.len() - 1)
    }

    #[inline]
    pub fn find_flow(&self, key: FlowKey) -> Option<usize> {
        self.flows.iter().position(|it| it.key == key)
    }

    /// What a flow has found out about the records of this trunk. It holds for control packets too.
    pub(super) fn intake_of_flows(&self, revision: Revision, trunk: TrunkId) -> Option<Intake> {
        let flow =
            self.flows.iter().find(|it| (it.key.revision, it.key.trunk) == (revision, trunk));
        flow.map(|it| it.intake)
    }

    /// Forgets the flow that was just added, if what was decided for it holds for only one record.
    pub fn drop_last_flow(&mut self) {
        self.flows.pop();
    }

    /// Counts a further record of a flow against its author's limits.
    #[inline(always)]
    pub fn admit_to_flow(
        &mut self,
        now: Time,
        flow: usize,
        record: (&Origin, usize),
        tokens: &mut Tokens,
    ) -> Result<(), DropReason> {
        let intake = &self.flows[flow].intake;
        intake.admit(now, record, &mut self.ends[intake.author.0], tokens.limits(intake.token))
    }

    /// Forwards or skips a record that has been admitted, and buffers it if the next hop may need that. Returns whether
    /// the entry now has repairs or receipts to send or to schedule.
    ///
    /// It is inlined down to the packer. A record's head that passed through memory would be written in bytes and read in
    /// words, and such a read waits until the whole copy of the last record has been stored.
    #[inline(always)]
    pub fn pass_data(
        &mut self,
        flow: usize,
        (arrived, Record { head, body }): Arrived<'_>,
        tokens: &mut Tokens,
        out: &mut Sending<'_>,
    ) -> Result<bool, DropReason> {
        let (flow, packet) = (&self.flows[flow], DataPacket::parse(body)?);
        let ends = self.ends.get_disjoint_mut([flow.intake.author.0, flow.receiver.0]);
        let Ok([author, End { attachment: Some(to), has, .. }]) = ends else {
            return Err(DropReason::NoPeer);
        };
        author.receiver = Some(flow.receiver);
        if let Some(request) = flow.receipts {
            author.last_hop.get_or_insert_default().note_data(arrived, request, head.kind, &packet);
        }
        let urgent = head.urgent && author.urgent.passes_on(arrived, body.len());
        let (head, backlog) =
            (RecordHead { console: flow.console, urgent, ..head }, to.outbound.backlog(out.now));
        let (limits, mut hop) = (tokens.limits(flow.intake.token), author.next_hop.as_deref_mut());
        let served = hop.as_ref().filter(|it| it.repairs.serves(out.now, packet.stream));
        let (is_served, now) = (served.is_some(), out.now);
        // An ECN mark must reach the receiver.
        let may_skip = flow.may_skip && !head.congested && backlog <= FORWARD_BACKLOG;
        let mut skip = |known: &_| skip((head, &packet), known, to, out);
        let is_skipped = may_skip
            && (served.and_then(|it| it.known(now, &packet)).is_some_and(&mut skip)
                || has.known(now, &packet).is_some_and(|it| skip(&it)));
        let is_replaced = matches!(flow.plan.mode, Recode::All { .. })
            && author.recoding.settle(arrived, &mut limits.work);
        if !is_skipped && !is_replaced {
            forward(to, Record { head, body }, out)?;
        }
        hop.iter_mut().for_each(|hop| hop.note_data(&packet, out.now + backlog));
        if !is_skipped && (is_served || flow.plan.dense + flow.plan.sparse > 0.0) {
            let hop = hop.filter(|_| is_served).map(|hop| (hop, packet_time(to)));
            flow.buffer((arrived, head.kind, &packet), &mut author.recoding, hop, limits, out)?;
        }
        let has_work = author.has_work(self.timer);
        self.renew_reservation(out.now);
        Ok(has_work)
    }
}

impl Flow {
    /// There is a `hop`, with the time of a packet on it, if its receipts name the stream.
    fn buffer(
        &self,
        (arrived, kind, packet): (Time, Kind, &DataPacket<'_>),
        recoding: &mut Recoding,
        hop: Option<(&mut NextHop, TimeDelta)>,
        limits: &mut Limits,
        Sending { stats, staging, is_late, .. }: &mut Sending<'_>,
    ) -> Result<(), DropReason> {
        let awaits_receipt = self.plan.awaits_receipt && hop.is_some();
        if *is_late && self.plan.mode == Recode::Fitted && !awaits_receipt {
            recoding.leave_out(arrived);
            return Ok(());
        }
        let (mut plan, is_source) = (Plan { awaits_receipt, ..self.plan }, kind == Kind::Source);
        // Sparse repairs are made in the sender's place, so they count against its token.
        if !is_source || limits.inbound.backlog(arrived) > FORWARD_BACKLOG {
            plan.sparse = 0.0;
        }
        let is_awaited = awaits_receipt && is_source;
        if (plan.dense + plan.sparse == 0.0 && !is_awaited) || packet.is_filler(kind) {
            return Ok(());
        }
        if !recoding.settle(arrived, &mut limits.work) {
            stats.over_budget += 1;
            return Ok(());
        }
        let bytes = self.intake.overhead + DATA_OVERHEAD + packet.content.len();
        limits.inbound.spend(arrived, (bytes as f64 * plan.sparse) as usize);
        stats.work += recoding.buffer(arrived, kind, packet, &plan, staging)?;
        if let Some((hop, packet_time)) = hop.filter(|_| is_awaited) {
            hop.note_source(arrived, packet, (plan.window, packet_time));
        }
        Ok(())
    }
}

/// What a stream's packets earn on the hop `to` its receiver.
fn plan(mode: Recode, request: RecodingRequest, to: &Attachment) -> Plan {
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
    let window = EncodingWindow::with_last_chance(request.horizon, packet_time(to));
    let window = if request.may_batch { window } else { window.punctual() };
    let (may_batch, room) = (request.may_batch, equation_room(to));
    Plan { mode, dense, sparse, window, awaits_receipt: is_short, may_batch, room }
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
