//! Hop receipts at a relay. It reads those of a lossy next hop, to repair what that has lost and to skip what the
//! receiver has. It also skips by a centre's trunk receipts. And it writes them for an end whose own hop is lossy.

use hawser_codec::Equation;
use hawser_schedule::hop_repair::{CLEAN_HOP, HopRepairs, RECEIPT_DELAY, Source};
use hawser_schedule::interleaving::EncodingWindow;
use hawser_trunk::hop::Attachment;
use hawser_wire::format::hop::MAX_RECODED_STREAMS;
use hawser_wire::format::hop_receipt::{HopReceipt, KnownSymbols, Progress, ReceiptRequest};
use hawser_wire::format::packet::{ControlPacket, DataPacket, SessionTag, split_source};
use hawser_wire::format::symbol::peek_stamp;
use hawser_wire::format::trunk::{Record, RecordHead};
use hawser_wire::format::{FIRST_NUMBER, Kind};
use hawser_wire::{Footprint, Time, TimeDelta};

use super::entry::Sending;
use super::transit::Transit;

/// A packet with a longer head is not skipped.
const LONGEST_SKIPPED_HEAD: usize = 64;

/// A trunk receipt counts for so long. A later stream may have the same byte, and counts its symbols from the start.
const PROGRESS_LASTS: TimeDelta = TimeDelta::from_millis(100);

/// A hop keeps its receipts for this long after its last losses. Long fades are far apart.
const LOSSY_FOR: TimeDelta = TimeDelta::from_secs(10);

/// The next hop of what one end sends, while that loses packets.
#[derive(Default)]
pub struct NextHop {
    pub repairs: HopRepairs,
    session: SessionTag,
    transit: Transit,
    /// When the receiver last reported losses.
    lossy_at: Time,
    /// The sender was last told that receipts are coming.
    was_answered: bool,
}

impl NextHop {
    /// Starts or ends the receipts in `slot`, for the hop to `receiver`.
    pub fn update(slot: &mut Option<Box<Self>>, now: Time, is_wanted: bool, receiver: &Attachment) {
        if is_wanted && receiver.report.loss >= CLEAN_HOP {
            slot.get_or_insert_default().lossy_at = now;
        }
        slot.take_if(|hop| !is_wanted || now - hop.lossy_at > LOSSY_FOR);
    }

    /// What its last receipt says of a packet's stream.
    pub fn known(&self, now: Time, packet: &DataPacket<'_>) -> Option<&KnownSymbols> {
        self.repairs
            .receipt(now)
            .filter(|_| packet.session == self.session)?
            .of_stream(packet.stream)
    }

    pub fn note_footprint(&self, footprint: &mut Footprint) {
        footprint.add(&self.session);
        // The next packet numbers are not known. With this one it notes the least in vain.
        self.repairs.note_footprint(u16::MAX, footprint);
    }

    /// Whether it does more than to measure the hop.
    pub fn has_work(&self) -> bool {
        self.was_answered || self.repairs.next_due().is_some()
    }

    /// Notes a source or a repair that has been forwarded or skipped.
    #[inline]
    pub fn note_data(&mut self, packet: &DataPacket<'_>, departure: Time) {
        if std::mem::replace(&mut self.session, packet.session) != packet.session {
            self.repairs.start_session();
        }
        self.repairs.note_packet(packet.packet_number, departure, true);
    }

    pub fn note_control(&mut self, body: &[u8], departure: Time) {
        if let Some(packet) =
            ControlPacket::parse(body).ok().filter(|it| it.session == self.session)
        {
            self.repairs.note_packet(packet.packet_number as u16, departure, false);
        }
    }

    /// Notes that the last packet was a source, which the relay now holds.
    pub fn note_source(
        &mut self,
        arrived: Time,
        packet: &DataPacket<'_>,
        (window, packet_time): (EncodingWindow, TimeDelta),
    ) {
        let Ok((number, symbol)) = split_source(packet.content, FIRST_NUMBER) else { return };
        let Some(stamp) = peek_stamp(symbol) else { return };
        let sent_at = arrived - self.transit.wait(arrived, stamp, window);
        let (stream, number, size) = (packet.stream, number as u32, symbol.len());
        self.repairs.note_source(
            Source { stream, number, size, sent_at, window, is_patient: false },
            packet_time,
        );
    }

    pub fn handle_receipt(&mut self, arrived: Time, receipt: HopReceipt) {
        if receipt.session == self.session {
            self.repairs.handle_receipt(arrived, receipt);
        }
    }

    /// Whether receipts have begun or stopped since this was last called.
    pub fn take_news(&mut self, now: Time) -> bool {
        let is_answered = self.repairs.timeout(now).is_some();
        std::mem::replace(&mut self.was_answered, is_answered) != is_answered
    }
}

/// What an end's trunk receipts have said of the streams that it receives, and when. The oldest is first.
#[derive(Default)]
pub struct TrunkReceipts(Vec<(Time, Progress)>);

impl TrunkReceipts {
    pub fn add(&mut self, arrived: Time, progress: Progress) {
        let same = self.0.iter().position(|(_, it)| it.stream == progress.stream);
        if let Some(index) = same.or((self.0.len() == MAX_RECODED_STREAMS).then_some(0)) {
            self.0.remove(index);
        }
        self.0.push((arrived, progress));
    }

    pub fn note_footprint(&self, footprint: &mut Footprint) {
        footprint.add(&self.0[..]);
    }

    /// What they say of a packet's stream.
    #[inline]
    pub fn known(&self, now: Time, packet: &DataPacket<'_>) -> Option<KnownSymbols> {
        let (at, progress) = self.0.iter().find(|(_, it)| it.stream == packet.stream)?;
        (progress.session == packet.session && now - *at <= PROGRESS_LASTS)
            .then(|| KnownSymbols::new(progress.stream, progress.first))
    }
}

/// Sends a source or a repair without its payload, if all its symbols are `known`. Returns whether it has.
#[inline]
pub fn skip(
    (head, packet): (RecordHead, &DataPacket<'_>),
    known: &KnownSymbols,
    to: &mut Attachment,
    out: &mut Sending<'_>,
) -> bool {
    let (now, kind) = (out.now, head.kind);
    let Some(len) = length_without_payload(kind, packet, known) else { return false };
    let head = RecordHead { kind: Kind::Skipped, alone: false, urgent: false, ..head };
    let write = |body: &mut _| packet.write_skipped(kind, len, body);
    let bytes = to.send(head, out.server, out.outbox, write);
    to.outbound.spend(now, bytes);
    out.stats.bytes += bytes as u64;
    out.stats.skipped += 1;
    true
}

/// How much of a packet's content comes before its payload, if it may be skipped.
fn length_without_payload(
    kind: Kind,
    packet: &DataPacket<'_>,
    known: &KnownSymbols,
) -> Option<usize> {
    let payload = if kind == Kind::Source {
        let (number, symbol) = split_source(packet.content, FIRST_NUMBER).ok()?;
        known.contains(number as u32).then_some(symbol)
    } else {
        let equation = Equation::parse(packet.content, 2 * FIRST_NUMBER).ok()?;
        equation.runs().all(|run| known.covers(run)).then(|| equation.payload())
    };
    let len = packet.content.len() - payload.filter(|it| !it.is_empty())?.len();
    (len < LONGEST_SKIPPED_HEAD).then_some(len)
}

/// What has come from an end that asks for receipts.
#[derive(Default)]
pub struct LastHop {
    receipt: HopReceipt,
    /// When the receipt's packet arrived.
    arrived: Time,
    due: Option<Time>,
}

impl LastHop {
    pub fn note_control(&mut self, arrived: Time, record: Record<'_>) {
        if record.head.kind == Kind::Control
            && let Ok(packet) = ControlPacket::parse(record.body)
            && packet.session == self.receipt.session
        {
            (self.receipt.packet_number, self.arrived) = (packet.packet_number as u16, arrived);
        }
    }

    #[inline]
    pub fn note_data(
        &mut self,
        arrived: Time,
        request: ReceiptRequest,
        kind: Kind,
        packet: &DataPacket<'_>,
    ) {
        let receipt = &mut self.receipt;
        if std::mem::replace(&mut receipt.session, packet.session) != packet.session
            || !request.names_a_stream()
        {
            receipt.streams.clear();
        }
        (receipt.packet_number, self.arrived) = (packet.packet_number, arrived);
        if request.names_a_stream() {
            self.note_symbol(request, kind, packet);
        }
    }

    fn note_symbol(&mut self, request: ReceiptRequest, kind: Kind, packet: &DataPacket<'_>) {
        let (receipt, arrived) = (&mut self.receipt, self.arrived);
        receipt.streams.retain(|known| request.streams().any(|it| it == known.stream));
        if !request.streams().any(|it| it == packet.stream) {
            return;
        }
        self.due.get_or_insert(arrived + RECEIPT_DELAY);
        if let (Kind::Source, Ok((number, _))) = (kind, split_source(packet.content, FIRST_NUMBER))
        {
            if receipt.of_stream(packet.stream).is_none() {
                receipt.streams.push(KnownSymbols::new(packet.stream, number as u32));
            }
            let known = receipt.streams.iter_mut().filter(|it| it.stream == packet.stream);
            known.for_each(|known| known.insert(number as u32));
        }
    }

    pub fn next_due(&self) -> Option<Time> {
        self.due
    }

    pub fn send(&mut self, to: &mut Attachment, out: &mut Sending<'_>) {
        (self.receipt.held, self.due) = (out.now - self.arrived, None);
        let head = to.head(Kind::HopReceipt);
        let bytes = to.send(head, out.server, out.outbox, |body| self.receipt.write(body));
        to.outbound.spend(out.now, bytes);
    }
}
