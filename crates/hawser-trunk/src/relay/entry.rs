//! The forwarding entry for one path of one connection: an attachment for each end, and its recoding.

use std::ops::RangeInclusive;

use hawser_codec::Work;
use hawser_schedule::hop_repair::CLEAN_HOP;
use hawser_schedule::interleaving::EncodingWindow;
use hawser_wire::format::Kind;
use hawser_wire::format::hop::{RecodingRequest, RelayStatus};
use hawser_wire::format::hop_receipt::{HopReceipt, ReceiptRequest};
use hawser_wire::format::packet::DataPacket;
use hawser_wire::format::trunk::{Record, RecordHead, counted_size};
use hawser_wire::pacer::Pacer;
use hawser_wire::{
    Console, DEFAULT_KEEP_ALIVE, DropReason, MTU_RANGE, Outbox, Rate, Role, Time, TimeDelta,
};

use super::admission::{Admission, IDLE_AFTER, Reservation};
use super::hop_receipts::{LastHop, NextHop};
use super::overload::{Overload, Rank, Service};
use super::recoding::{Plan, Recoding};
use super::tokens::{Limits, Tokens};
use super::urgency::UrgentAllowance;
use crate::hop::{Attachment, TrunkId, TrunkServer};
use crate::{Recode, RelayStats};

/// How far an end may get ahead of its token's rate. Jitter makes packets arrive in bursts.
const INBOUND_BURST: TimeDelta = TimeDelta::from_millis(50);
/// The longest queue that forwarded packets may build in front of the next hop.
const FORWARD_BACKLOG: TimeDelta = TimeDelta::from_millis(10);
/// The same for recoded packets. They use only spare bandwidth, and delay the others by this at most.
const RECODE_BACKLOG: TimeDelta = TimeDelta::from_micros(1_500);
/// The same for the repairs that a receipt asks for. They have less time left than the new sources.
const HOP_REPAIR_BACKLOG: TimeDelta = TimeDelta::from_millis(5);
/// Recoded packets for each forwarded one. Below this range, buffering is not worth its cost.
const RECODED_PER_FORWARDED: RangeInclusive<f64> = 0.005..=0.5;
/// Sparse repairs wait this long at most. It bounds their queues, whatever the sender asks for.
const MAX_SPARSE_HORIZON: TimeDelta = TimeDelta::from_millis(500);
/// A console that is not in control may use one part in this many of the responder's hop. That is enough for a
/// handshake, and it cannot fill the queue that the controller's packets wait in.
const STANDBY_RATE_DIVISOR: u64 = 16;
/// After a Response, so many of its Control packets go ahead of its Initiations. One of them starts its session.
const CONFIRMATIONS: u8 = 4;

/// What an entry needs to send.
pub struct Sending<'a> {
    pub now: Time,
    pub server: &'a mut TrunkServer,
    pub outbox: &'a mut Outbox,
    pub stats: &'a mut RelayStats,
}

/// Why an end is sent a Status.
#[derive(Clone, Copy, PartialEq, Eq)]
pub enum Occasion {
    /// It has sent its periodic hop report.
    Report,
    /// It waits for an answer, or the status has changed.
    News,
    /// It is to wake up.
    Wake,
}

/// An end's place in its entry.
#[derive(Clone, Copy, PartialEq, Eq)]
pub struct EndIndex(usize);

pub struct ForwardingEntry {
    pub rank: Rank,
    /// The responder, and each console that has come. An end stays until the entry goes.
    ends: Vec<End>,
    /// Present while an initiator uses this relay.
    reservation: Option<Reservation>,
    /// The earliest of the relay's timers for it.
    pub timer: Option<Time>,
}

struct End {
    role: Role,
    console: Console,
    attachment: Option<Attachment>,
    /// For what it sends, and the end that this was last forwarded to.
    recoding: Recoding,
    receiver: Option<EndIndex>,
    /// The receipts for the two hops of what it sends, if it has asked for them.
    last_hop: Option<Box<LastHop>>,
    next_hop: Option<Box<NextHop>>,
    /// Holds it to its path's own rate, if its token is shared with another path.
    own_rate: Pacer,
    /// Limits what a console sends while it is not in control.
    standby: Pacer,
    /// How many of the [`CONFIRMATIONS`] it has left.
    confirmations: u8,
    urgent: UrgentAllowance,
}

impl End {
    /// Notes one of its records for its next receipt, if it asks for receipts.
    fn note_arrival(&mut self, arrived: Time, record: Record<'_>) {
        match self.attachment.as_ref().and_then(|it| it.report.receipts) {
            Some(request) if record.head.kind.is_data() || self.last_hop.is_some() => {
                self.last_hop.get_or_insert_default().note_record(arrived, request, record);
            }
            _ => self.last_hop = None,
        }
    }
}

impl ForwardingEntry {
    pub fn new(rank: Rank) -> Self {
        Self { rank, ends: Vec::with_capacity(2), reservation: None, timer: None }
    }

    /// The end that holds the token for this role and console.
    pub fn find(&self, role: Role, console: Console) -> Option<EndIndex> {
        self.ends.iter().position(|end| (end.role, end.console) == (role, console)).map(EndIndex)
    }

    pub fn find_or_add(&mut self, role: Role, console: Console) -> EndIndex {
        self.find(role, console).unwrap_or_else(|| {
            let recoding = Recoding::default();
            self.ends.push(End {
                role,
                console,
                attachment: None,
                recoding,
                receiver: None,
                last_hop: None,
                next_hop: None,
                own_rate: Pacer::new(Rate(0)),
                standby: Pacer::new(Rate(0)),
                confirmations: 0,
                urgent: UrgentAllowance::new(self.rank),
            });
            EndIndex(self.ends.len() - 1)
        })
    }

    pub fn attachment(&mut self, end: EndIndex) -> &mut Option<Attachment> {
        &mut self.ends[end.0].attachment
    }

    /// Whether what this end has sent may need [`serve_receipts`](Self::serve_receipts) or [`recode`](Self::recode).
    pub fn has_work(&self, author: EndIndex) -> bool {
        let End { recoding, last_hop, next_hop, .. } = &self.ends[author.0];
        recoding.is_active() || next_hop.is_some() || last_hop.is_some()
    }

    fn attachments(&self) -> impl Iterator<Item = &Attachment> {
        self.ends.iter().flat_map(|end| &end.attachment)
    }

    /// Whether this end is a console that the responder does not name as its controller.
    pub fn is_standby(&self, end: EndIndex) -> bool {
        let End { role, console, .. } = self.ends[end.0];
        let names_another = |it: &Attachment| {
            it.claims.role == Role::Responder && it.report.controller != Some(console)
        };
        role == Role::Initiator && self.attachments().any(names_another)
    }

    /// Acts on the proof of control in a console's last hop report, if it has one.
    pub fn handle_control_proof(&mut self, author: EndIndex, server: &TrunkServer) {
        let End { role, console, ref attachment, .. } = self.ends[author.0];
        let proof = attachment.as_ref().and_then(|it| it.report.control_proof);
        if let Some(proof) = proof.filter(|_| role == Role::Initiator)
            && let Some(responder) = self.find(Role::Responder, Console::FIRST)
            && let Some(responder) = self.attachment(responder)
        {
            responder.handle_control_proof(console, proof, server);
        }
    }

    /// The end that sends its records in this trunk.
    pub fn author_in(&self, trunk: TrunkId) -> Option<EndIndex> {
        let uses = |end: &End| end.attachment.as_ref().is_some_and(|it| it.uses(trunk));
        self.ends.iter().position(uses).map(EndIndex)
    }

    /// The connection's rate, from an initiator's token if there is one.
    fn rate(&self) -> Rate {
        let first = self.attachments().min_by_key(|it| it.claims.role == Role::Responder);
        first.map_or(Rate(0), |attachment| attachment.claims.rate)
    }

    /// Keeps the connection active, if it is. The responder's data does this, in case the
    /// initiator's hop is cut in one direction.
    pub fn renew_reservation(&mut self, now: Time) {
        self.reservation.iter_mut().for_each(|reservation| reservation.renew(now));
    }

    pub fn is_active(&self) -> bool {
        self.reservation.is_some()
    }

    /// The least time that its ends say their packets can spare, if it is carried.
    pub fn slack(&self) -> Option<TimeDelta> {
        let of_end = |it: &Attachment| it.report.slack.unwrap_or(it.report.horizon);
        self.attachments().filter(|_| self.is_active()).map(of_end).min()
    }

    /// Whether it is carried, and an initiator ticks too seldom to leave in time. The default is often enough.
    pub fn holds_up_a_drain(&self) -> bool {
        let is_slow = |it: &Attachment| {
            it.claims.role == Role::Initiator && it.report.tick > DEFAULT_KEEP_ALIVE
        };
        self.is_active() && self.attachments().any(is_slow)
    }

    /// Whether no end has messages. To refuse it would save nothing, and would only make its ends call.
    pub fn is_idle(&self) -> bool {
        self.attachments().all(Attachment::is_idle)
    }

    /// The service that its rank gives one kind of record. Data gains nothing from an end's word that it is idle.
    pub fn service_for(&self, kind: Kind, overload: &Overload) -> Service {
        let is_spared = overload.refuses_any() && !kind.is_data() && self.is_idle();
        if is_spared { Service::Everything } else { overload.service(self.rank) }
    }

    /// What the relay's load lets it forward of this connection.
    pub fn service(&self, now: Time, admission: &Admission) -> Service {
        match self.service_for(Kind::Control, &admission.overload) {
            Service::Urgent if !self.has_urgent_streams(now) => Service::Nothing,
            service => service,
        }
    }

    /// A console's bar counts only while it is in control, so that its successor does not pay for it.
    fn has_urgent_streams(&self, now: Time) -> bool {
        let bars = |end: EndIndex| self.ends[end.0].urgent.is_barred(now) && !self.is_standby(end);
        !(0..self.ends.len()).map(EndIndex).any(bars) && self.lists_urgent_streams()
    }

    fn lists_urgent_streams(&self) -> bool {
        self.attachments().any(|it| !it.report.urgent.is_empty())
    }

    /// Whether this record is of a standby's handshake, while the controller is barred. A take is what ends that
    /// bar, so it is urgent all the same. The author is not known before the datagram's tag is checked.
    pub fn may_end_bar(&self, now: Time, author: (Role, Option<EndIndex>), kind: Kind) -> bool {
        let ends = || (0..self.ends.len()).map(EndIndex);
        let is_barred_controller = |end: EndIndex| {
            let End { role, urgent, .. } = &self.ends[end.0];
            *role == Role::Initiator && urgent.is_barred(now) && !self.is_standby(end)
        };
        let may_be_author = |end: &EndIndex| author.1.is_none_or(|it| it == *end);
        matches!((author.0, kind), (Role::Initiator, Kind::Initiation | Kind::Control))
            && ends().any(is_barred_controller)
            && ends().filter(may_be_author).any(|end| self.is_standby(end))
            && self.lists_urgent_streams()
    }

    /// Whether a record is of an urgent stream of its author's, or is a control packet that such a stream needs.
    /// A standby has no say in which streams those are.
    pub fn is_urgent(&self, now: Time, author: Role, Record { head, body }: Record<'_>) -> bool {
        let lists = |stream| {
            self.ends.iter().enumerate().any(|(index, end)| {
                end.role == author
                    && end.attachment.as_ref().is_some_and(|it| it.report.urgent.contains(stream))
                    && !self.is_standby(EndIndex(index))
            })
        };
        self.has_urgent_streams(now)
            && (!head.kind.is_data() || DataPacket::parse(body).is_ok_and(|it| lists(it.stream)))
    }

    /// Counts an urgent record, and returns whether it is within its author's allowance.
    pub fn admit_urgent(
        &mut self,
        arrived: Time,
        author: EndIndex,
        bytes: usize,
        service: Service,
    ) -> bool {
        let is_standby = self.is_standby(author);
        self.ends[author.0].urgent.admit(arrived, bytes, service, is_standby)
    }

    /// Makes or keeps the connection active. Returns false if the relay has no room for it.
    pub fn reserve(&mut self, now: Time, admission: &Admission) -> bool {
        if self.service(now, admission) == Service::Nothing {
            return false;
        }
        if self.reservation.is_none() {
            self.reservation = admission.reserve(now, self.rate());
        }
        self.renew_reservation(now);
        self.reservation.is_some()
    }

    /// The author of a record that came in `trunk`, and its token's limits, if the record is recent.
    pub fn identify<'a>(
        &mut self,
        now: Time,
        arrived: Time,
        trunk: TrunkId,
        tokens: &'a mut Tokens,
    ) -> Result<(EndIndex, &'a mut Limits), DropReason> {
        let index = self.author_in(trunk).ok_or(DropReason::UnknownConnection)?;
        self.check_age(now, arrived, index)?;
        let author = self.attachment(index).as_mut().ok_or(DropReason::UnknownConnection)?;
        author.note_record(now, trunk);
        Ok((index, tokens.limits(author.claims)))
    }

    pub fn check_age(&self, now: Time, arrived: Time, author: EndIndex) -> Result<(), DropReason> {
        let is_stale = |it: &Attachment| now - arrived > it.report.horizon.max(FORWARD_BACKLOG);
        let is_stale = self.ends[author.0].attachment.as_ref().is_some_and(is_stale);
        if is_stale { Err(DropReason::Stale) } else { Ok(()) }
    }

    /// Counts a record against its author's rates, if it is within them.
    pub fn admit(
        &mut self,
        arrived: Time,
        (author, path): (EndIndex, u8),
        record: Record<'_>,
        limits: &mut Limits,
    ) -> Result<(), DropReason> {
        let End { attachment, own_rate, .. } = &mut self.ends[author.0];
        let author = attachment.as_ref().ok_or(DropReason::UnknownConnection)?;
        let bytes = counted_size(author.address, record.body.len());
        // A burst on one path must not take what the token's other paths need.
        if limits.note_path(path) {
            own_rate.set_rate(author.report.rate);
            if !own_rate.admit(arrived, bytes, INBOUND_BURST) {
                return Err(DropReason::OverRate);
            }
        }
        let within_rate = limits.inbound.admit(arrived, bytes, INBOUND_BURST);
        within_rate.then_some(()).ok_or(DropReason::OverRate)
    }

    /// The end that a record is for, and its head from here on. The responder names a console, and an
    /// initiator's token does.
    pub fn route(
        &mut self,
        now: Time,
        author: EndIndex,
        Record { head, body }: Record<'_>,
    ) -> Result<(EndIndex, RecordHead), DropReason> {
        let End { role, console, .. } = self.ends[author.0];
        if role == Role::Responder {
            // Its next hop report will say the same, but may be lost.
            if let Some(own) =
                self.attachment(author).as_mut().filter(|_| head.kind == Kind::Control)
            {
                own.report.controller = Some(head.console);
            }
            let receiver = self.find(Role::Initiator, head.console).ok_or(DropReason::NoPeer)?;
            if head.kind == Kind::Response {
                self.ends[receiver.0].confirmations = CONFIRMATIONS;
            }
            return Ok((receiver, head));
        }
        let receiver = self.find(Role::Responder, Console::FIRST).ok_or(DropReason::NoPeer)?;
        if let Some(next) =
            self.ends[receiver.0].attachment.as_ref().filter(|_| self.is_standby(author))
        {
            let (rate, bytes) =
                (next.claims.rate.min(next.report.rate), counted_size(next.address, body.len()));
            // A console that has not heard that it has lost control fills this with its messages. It learns the
            // truth only by an Initiation, and starts its next session with a Control packet.
            let mtu = usize::from(next.report.mtu);
            let End { standby, confirmations, .. } = &mut self.ends[author.0];
            let slack = match head.kind {
                Kind::Control if *confirmations > 0 => {
                    *confirmations -= 1;
                    3 * mtu
                }
                Kind::Initiation => 2 * mtu,
                Kind::Control => mtu,
                _ => 0,
            };
            standby.set_rate(Rate(rate.0 / STANDBY_RATE_DIVISOR));
            if !standby.admit(now, bytes, INBOUND_BURST + standby.time_for(slack)) {
                return Err(DropReason::OverRate);
            }
        }
        Ok((receiver, RecordHead { console, ..head }))
    }

    /// Sends on a record that has no symbols.
    pub fn pass_control(
        &mut self,
        arrived: Time,
        (author, receiver): (EndIndex, EndIndex),
        record: Record<'_>,
        out: &mut Sending<'_>,
    ) -> Result<(), DropReason> {
        self.ends[author.0].note_arrival(arrived, record);
        let departure = self.departure(out.now, receiver);
        self.forward(receiver, record, out)?;
        if let (Kind::Control, Some(hop)) = (record.head.kind, &mut self.ends[author.0].next_hop) {
            hop.note_control(record.body, departure);
        }
        Ok(())
    }

    /// Forwards or skips a source or a repair, and buffers it if the next hop may need that.
    pub fn pass_data(
        &mut self,
        arrived: Time,
        ends @ (from, to): (EndIndex, EndIndex),
        record: Record<'_>,
        mode: Recode,
        limits: &mut Limits,
        out: &mut Sending<'_>,
    ) -> Result<(), DropReason> {
        let (packet, departure) = (DataPacket::parse(record.body)?, self.departure(out.now, to));
        if mode == Recode::Fitted {
            self.ends[from.0].note_arrival(arrived, record);
        }
        let is_skipped = self.skip(ends, (record.head, &packet), mode, out);
        let is_replaced = matches!(mode, Recode::All { .. })
            && self.ends[from.0].recoding.settle(arrived, &mut limits.work);
        if !is_skipped && !is_replaced {
            self.forward(to, record, out)?;
        }
        self.renew_reservation(out.now);
        self.ends[from.0].next_hop.iter_mut().for_each(|hop| hop.note_data(&packet, departure));
        if is_skipped {
            Ok(())
        } else {
            self.buffer(arrived, ends, (record, &packet), mode, limits, out)
        }
    }

    /// When a record would leave that is sent to this end now.
    fn departure(&self, now: Time, to: EndIndex) -> Time {
        self.ends[to.0].attachment.as_ref().map_or(now, |it| now + it.outbound.backlog(now))
    }

    /// Starts or ends the next hop's receipts. Returns whether they let it leave this packet out.
    fn skip(
        &mut self,
        (from, to): (EndIndex, EndIndex),
        (head, packet): (RecordHead, &DataPacket<'_>),
        mode: Recode,
        out: &mut Sending<'_>,
    ) -> bool {
        let Ok([author, receiver]) = self.ends.get_disjoint_mut([from.0, to.0]) else {
            return false;
        };
        let (Some(sender), Some(receiver)) = (&author.attachment, &mut receiver.attachment) else {
            return false;
        };
        let mut requests = sender.report.receipt_streams().peekable();
        let is_wanted = mode == Recode::Fitted && requests.peek().is_some();
        let Some(hop) = NextHop::update(&mut author.next_hop, out.now, is_wanted, receiver) else {
            return false;
        };
        author.receiver = Some(to);
        // An ECN mark must reach the receiver.
        let is_skipped = is_wanted
            && requests.any(|it| it.stream == packet.stream && it.may_skip)
            && !head.congested
            && receiver.outbound.backlog(out.now) <= FORWARD_BACKLOG
            && hop.skip(out.now, head.kind, packet);
        if hop.has_skipped_enough() {
            hop.send_skipped(head, receiver, out);
        }
        out.stats.skipped += u64::from(is_skipped);
        is_skipped
    }

    /// Sends a record on with its body unchanged.
    fn forward(
        &mut self,
        receiver: EndIndex,
        Record { head, body }: Record<'_>,
        out: &mut Sending<'_>,
    ) -> Result<(), DropReason> {
        let next = self.attachment(receiver).as_mut().ok_or(DropReason::NoPeer)?;
        let bytes = counted_size(next.address, body.len());
        if bytes > next.report.mtu.min(*MTU_RANGE.end()).into() {
            return Err(DropReason::OverMtu);
        }
        // On a thin hop, one full datagram exceeds the backlog limit. Control packets must still
        // pass, since they report the losses.
        let slack = if head.kind == Kind::Control { next.report.mtu.into() } else { 0 };
        if !next.outbound.admit(out.now, bytes, FORWARD_BACKLOG + next.outbound.time_for(slack)) {
            return Err(DropReason::OverRate);
        }
        let sent = next.send(head, out.server, out.outbox, |bytes| bytes.extend_from_slice(body));
        // The headers of a record's parts use the hop too, and so do the trunk's probes.
        let own = if head.kind.is_data() { 0 } else { out.server.take_own_bytes(next.trunk) };
        if sent + own > bytes {
            next.outbound.spend(out.now, sent + own - bytes);
        }
        out.stats.bytes += sent as u64;
        out.stats.forwarded += u64::from(sent > 0);
        next.forwarded_at = out.now;
        Ok(())
    }

    /// Buffers a source or repair packet for recoding, if the next hop needs any recoded packets.
    fn buffer(
        &mut self,
        arrived: Time,
        (from, to): (EndIndex, EndIndex),
        (record, packet): (Record<'_>, &DataPacket<'_>),
        mode: Recode,
        limits: &mut Limits,
        Sending { now, stats, .. }: &mut Sending<'_>,
    ) -> Result<(), DropReason> {
        let Ok([author, receiver]) = self.ends.get_disjoint_mut([from.0, to.0]) else {
            return Ok(());
        };
        let (Some(sender), Some(receiver)) = (&author.attachment, &receiver.attachment) else {
            return Ok(());
        };
        let request = sender.report.recoding.iter().flatten().find(|it| it.stream == packet.stream);
        let fitted = receiver.report.loss * f64::from(request.map_or(0, |it| it.ratio));
        let (min, max) = RECODED_PER_FORWARDED.into_inner();
        let sparse = f64::from(request.map_or(0, |it| it.sparse)) / RecodingRequest::SPARSE_PER;
        let horizon = request.map_or(sender.report.horizon, |it| it.horizon);
        // Sparse repairs are made in the sender's place, so they count against its token.
        let may_repair =
            horizon <= MAX_SPARSE_HORIZON && limits.inbound.backlog(arrived) <= FORWARD_BACKLOG;
        let (dense, sparse) = match mode {
            Recode::All { .. } => (1.0, 0.0),
            Recode::Fitted => (
                if fitted >= min { fitted.min(max) } else { 0.0 },
                if may_repair && record.head.kind == Kind::Source { sparse } else { 0.0 },
            ),
            Recode::Off => (0.0, 0.0),
        };
        let hop = author.next_hop.as_mut().filter(|it| it.repairs.serves(*now, packet.stream));
        let awaits_receipt = hop.is_some() && horizon <= MAX_SPARSE_HORIZON;
        let is_awaited = awaits_receipt && record.head.kind == Kind::Source;
        if (dense + sparse == 0.0 && !is_awaited) || packet.is_filler(record.head.kind) {
            return Ok(());
        }
        if !author.recoding.settle(arrived, &mut limits.work) {
            stats.over_budget += 1;
            return Ok(());
        }
        let bytes = counted_size(sender.address, record.body.len());
        limits.inbound.spend(arrived, (bytes as f64 * sparse) as usize);
        let packet_time = receiver.outbound.time_for(receiver.report.mtu.into());
        let window = EncodingWindow::with_last_chance(horizon, packet_time);
        let window = if request.is_some_and(|it| it.may_batch) { window } else { window.punctual() };
        let plan = Plan { mode, dense, sparse, window, awaits_receipt };
        author.receiver = Some(to);
        stats.work += author.recoding.buffer(arrived, record.head.kind, packet, plan)?;
        if let Some(hop) = hop.filter(|_| is_awaited) {
            hop.note_source(arrived, packet, (window, packet_time));
        }
        Ok(())
    }

    /// Takes in an end's receipt for what the relay has sent it.
    pub fn handle_receipt(
        &mut self,
        arrived: Time,
        from: EndIndex,
        body: &[u8],
    ) -> Result<(), DropReason> {
        let receipt = HopReceipt::parse(body)?;
        for author in self.ends.iter_mut().filter(|end| end.receiver == Some(from)) {
            author.next_hop.iter_mut().for_each(|it| it.handle_receipt(arrived, receipt.clone()));
        }
        Ok(())
    }

    /// Call it after the answer to a hop report. A receipt that only measures the hop shares that datagram.
    pub fn add_receipt_to_status(&mut self, end: EndIndex, out: &mut Sending<'_>) {
        if let End { attachment: Some(to), last_hop: Some(hop), .. } = &mut self.ends[end.0]
            && to.report.receipts.is_some_and(|request| !request.names_a_stream())
        {
            hop.send(to, out);
        }
    }

    /// Sends the receipts, Skipped records and hop repairs that are due. They are few, and the sender has left out its
    /// own repairs for them. So a relay that is late sends them too.
    pub fn serve_receipts(
        &mut self,
        admission: &Admission,
        rng: &mut fastrand::Rng,
        out: &mut Sending<'_>,
    ) {
        let now = out.now;
        for from in 0..self.ends.len() {
            if let End { attachment: Some(to), last_hop: Some(hop), .. } = &mut self.ends[from]
                && hop.next_due().is_some_and(|due| due <= now)
            {
                hop.send(to, out);
            }
            let Some(to) = self.ends[from].receiver else { continue };
            let Ok([author, receiver]) = self.ends.get_disjoint_mut([from, to.0]) else { continue };
            let console = author.console.max(receiver.console);
            let (Some(hop), Some(receiver)) = (&mut author.next_hop, &mut receiver.attachment)
            else {
                continue;
            };
            let head = RecordHead { console, ..receiver.head(Kind::Recoded) };
            while receiver.outbound.backlog(now) <= HOP_REPAIR_BACKLOG
                && let Some(symbol) = hop.repairs.pop(now, now + receiver.outbound.backlog(now))
            {
                author.recoding.repair(symbol, head, receiver, rng.u16(..), out);
            }
            hop.send_skipped(head, receiver, out);
            if hop.take_news(now) {
                self.send_status(EndIndex(from), admission, out);
            }
        }
    }

    /// The receipts that the relay wants from this end, and [`RelayStatus::onward_timeout_ms`].
    fn receipt_status(&self, now: Time, end: EndIndex) -> (Option<ReceiptRequest>, Option<u8>) {
        let request = self.ends.iter().filter(|it| it.receiver == Some(end)).find_map(|author| {
            let (hop, sender) = (author.next_hop.as_ref()?, author.attachment.as_ref()?);
            let rate = self.ends[end.0].attachment.as_ref()?.report.rate;
            Some(hop.repairs.request(rate, sender.report.receipt_streams()))
        });
        let End { role, attachment, next_hop, .. } = &self.ends[end.0];
        let timeout = match next_hop {
            Some(hop) => hop.repairs.timeout(now),
            None => {
                let peers = self.attachments().filter(|it| it.claims.role != *role);
                let onward = peers.max_by_key(|it| it.forwarded_at);
                let asks = attachment.as_ref().is_some_and(|it| it.report.receipts.is_some());
                onward.filter(|it| asks && it.report.loss < CLEAN_HOP).map(|_| TimeDelta::ZERO)
            }
        };
        (request, timeout.and_then(|it| it.as_micros().div_ceil(1_000).try_into().ok()))
    }

    /// Sends the recoded packets that are due, while the hop has room and `stats.work` is under
    /// `work_limit`. The others stay due.
    pub fn recode(
        &mut self,
        mode: Recode,
        work_limit: Work,
        rng: &mut fastrand::Rng,
        out: &mut Sending<'_>,
    ) {
        let backlog = if mode == Recode::Fitted { RECODE_BACKLOG } else { FORWARD_BACKLOG };
        for from in 0..self.ends.len() {
            let Some(to) = self.ends[from].receiver else { continue };
            if self.is_standby(EndIndex(from)) {
                self.ends[from].recoding.cancel();
            }
            let Ok([author, receiver]) = self.ends.get_disjoint_mut([from, to.0]) else { continue };
            // The responder's number is 0, so this is the initiator's.
            let console = author.console.max(receiver.console);
            let Some(receiver) = &mut receiver.attachment else { continue };
            let head = RecordHead { console, ..receiver.head(Kind::Recoded) };
            while author.recoding.is_due(out.now)
                && receiver.outbound.backlog(out.now) <= backlog
                && out.stats.work < work_limit
            {
                author.recoding.send(head, receiver, rng.u16(..), out);
            }
        }
    }

    /// When a sparse repair is next due, and its hop has room for a few.
    pub fn next_recoding(&self) -> Option<Time> {
        let of_author = |end: &End| {
            let due = end.recoding.next_due()?;
            let receiver = self.ends[end.receiver?.0].attachment.as_ref()?;
            Some(due.max(receiver.outbound.drained_to(RECODE_BACKLOG / 4)))
        };
        let of_hop = |end: &End| {
            let due = end.next_hop.as_ref()?.repairs.next_due()?;
            let receiver = self.ends[end.receiver?.0].attachment.as_ref()?;
            Some(due.max(receiver.outbound.drained_to(HOP_REPAIR_BACKLOG)))
        };
        let receipt = |end: &End| end.attachment.as_ref().and(end.last_hop.as_ref())?.next_due();
        self.ends.iter().flat_map(|end| [of_author(end), of_hop(end), receipt(end)]).flatten().min()
    }

    /// Gives up the recoded packets that are scheduled.
    pub fn cancel_recoding(&mut self) {
        self.ends.iter_mut().for_each(|end| end.recoding.cancel());
    }

    /// Tells an end whether its peer is here, and whether the relay will forward the connection.
    pub fn send_status(&mut self, end: EndIndex, admission: &Admission, out: &mut Sending<'_>) {
        self.send_status_as(Occasion::News, end, admission, out);
    }

    pub fn send_status_to_all(&mut self, admission: &Admission, out: &mut Sending<'_>) {
        (0..self.ends.len()).for_each(|index| self.send_status(EndIndex(index), admission, out));
    }

    /// Asks the ends of one role to wake up, if any end is idle. An end that is awake but not busy would
    /// not call an idle peer, and so would not find out that it is dead.
    pub fn wake(&mut self, role: Role, admission: &Admission, out: &mut Sending<'_>) {
        if self.attachments().any(Attachment::is_idle) {
            for index in 0..self.ends.len() {
                if self.ends[index].role == role {
                    self.send_status_as(Occasion::Wake, EndIndex(index), admission, out);
                }
            }
        }
    }

    /// Wakes the ends of one role for a peer that does not hear them.
    pub fn seek(&mut self, role: Role, admission: &Admission, out: &mut Sending<'_>) {
        let ends = self.ends.iter_mut().filter(|end| end.role == role);
        ends.filter_map(|end| end.attachment.as_mut()).for_each(|it| it.note_sought(out.now));
        self.wake(role, admission, out);
    }

    pub fn send_status_as(
        &mut self,
        occasion: Occasion,
        end: EndIndex,
        admission: &Admission,
        out: &mut Sending<'_>,
    ) {
        let (now, role, wake) = (out.now, self.ends[end.0].role, occasion == Occasion::Wake);
        let service = self.service(now, admission);
        let is_refused = service != Service::Everything;
        let carrying = self.reservation.is_some() && !is_refused;
        let may_take = admission.overload.service(self.rank) == Service::Urgent
            && self.may_end_bar(now, (role, Some(end)), Kind::Control);
        let only_urgent = (service == Service::Urgent && self.reservation.is_some()) || may_take;
        let hears_peer =
            self.ends[end.0].attachment.as_ref().is_some_and(|it| it.report.hears_peer);
        let is_present = |peer: &Attachment| {
            peer.claims.role != role
                && now - peer.heard <= IDLE_AFTER + peer.idle_allowance()
                && (hears_peer || !peer.has_ignored_wakes(now))
        };
        let peer_present = self.attachments().any(is_present);
        let peers = self.attachments().filter(|it| it.claims.role != role);
        let onward = peers.max_by_key(|it| it.forwarded_at);
        let onward_mtu = onward.and_then(|it| out.server.reduced_mtu(it.trunk));
        let refusing =
            admission.draining || is_refused || !(carrying || admission.has_room(self.rate()));
        let (receipts, onward_timeout_ms) = self.receipt_status(now, end);
        if let Some(attachment) = self.attachment(end) {
            // It cannot repair what it never got.
            let repairs =
                admission.repairs && !only_urgent && out.server.loss(attachment.trunk) < CLEAN_HOP;
            let status = RelayStatus {
                peer_present,
                refusing,
                carrying,
                wake,
                taken: false,
                renew: false,
                onward_mtu,
                rush: admission.rush.is_on(now),
                repairs,
                receipts,
                onward_timeout_ms,
                only_urgent,
                dropped: service == Service::Nothing || admission.overload.has_just_dropped(now),
            };
            if !(occasion == Occasion::Report && attachment.may_leave_out(now, status)) {
                attachment.send_status(now, status, out.server, out.outbox);
            }
        }
    }

    /// Drops expired attachments, and the reservation and buffers of a connection that has left.
    /// Returns whether any end still has an attachment.
    pub fn expire(
        &mut self,
        now: Time,
        unix_seconds: u64,
        admission: &Admission,
        server: &mut TrunkServer,
    ) -> bool {
        let forwarding = self.reservation.is_some();
        for End { attachment, .. } in &mut self.ends {
            if let Some(old) = attachment.take_if(|it| {
                it.has_expired(now, unix_seconds, forwarding) || server.is_revoked(it.claims)
            }) {
                server.detach(old.trunk, old.claims.connection.member());
            }
        }
        let in_use = self.attachments().next().is_some();
        let initiators = self.attachments().filter(|it| it.claims.role == Role::Initiator);
        let allowance = initiators.map(Attachment::idle_allowance).max().unwrap_or_default();
        if let Some(lapsed) =
            self.reservation.take_if(|it| !in_use || it.has_lapsed(now, allowance))
        {
            admission.release(lapsed);
            for end in &mut self.ends {
                end.recoding.clear();
                (end.last_hop, end.next_hop) = (None, None);
            }
        }
        in_use
    }
}
