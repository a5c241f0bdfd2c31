//! Hop receipts at a relay. It reads those of a lossy next hop, to repair what that has lost and to skip what the
//! receiver has. And it writes them for an end whose own hop is lossy.

use hawser_codec::Equation;
use hawser_schedule::hop_repair::{CLEAN_HOP, HopRepairs, RECEIPT_DELAY, Source};
use hawser_schedule::interleaving::EncodingWindow;
use hawser_trunk::hop::Attachment;
use hawser_wire::format::hop_receipt::{HopReceipt, KnownSymbols, ReceiptRequest, SkippedPacket};
use hawser_wire::format::packet::{ControlPacket, DataPacket, SessionTag, split_source};
use hawser_wire::format::symbol::peek_stamp;
use hawser_wire::format::trunk::{Record, RecordHead};
use hawser_wire::format::{FIRST_NUMBER, Kind};
use hawser_wire::{Time, TimeDelta};

use super::entry::Sending;
use super::transit::Transit;

/// A Skipped record is sent once it has this many bytes. With one more packet it still fits the least MTU.
const SKIPPED_ROOM: usize = 400;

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
    /// The body of the next Skipped record.
    skipped: Vec<u8>,
    /// The sender was last told that receipts are coming.
    was_answered: bool,
}

impl NextHop {
    /// Starts or ends the receipts in `slot`, for the hop to `receiver`.
    pub fn update(slot: &mut Option<Box<Self>>, now: Time, is_wanted: bool, receiver: &Attachment) {
        if is_wanted && receiver.report.loss >= CLEAN_HOP {
            slot.get_or_insert_default().lossy_at = now;
        }
        slot.take_if(|hop| !hop.has_skipped() && (!is_wanted || now - hop.lossy_at > LOSSY_FOR));
    }

    /// Leaves a source or a repair out, if the last receipt has named all its symbols. Returns whether it has.
    pub fn skip(
        &mut self,
        head: RecordHead,
        packet: &DataPacket<'_>,
        to: &mut Attachment,
        out: &mut Sending<'_>,
    ) -> bool {
        let (now, kind) = (out.now, head.kind);
        let receipt = self.repairs.receipt(now).filter(|_| packet.session == self.session);
        let known = receipt.and_then(|receipt| receipt.of_stream(packet.stream));
        let Some(len) = known.and_then(|known| length_without_payload(kind, packet, known)) else {
            return false;
        };
        let packet = DataPacket { content: &packet.content[..=len], ..*packet };
        SkippedPacket { kind, packet }.write(&mut self.skipped);
        if self.skipped.len() >= SKIPPED_ROOM {
            self.send_skipped(head, to, out);
        }
        out.stats.skipped += 1;
        true
    }

    /// Whether it does more than to measure the hop.
    pub fn has_work(&self) -> bool {
        self.was_answered || self.has_skipped() || self.repairs.next_due().is_some()
    }

    fn has_skipped(&self) -> bool {
        !self.skipped.is_empty()
    }

    /// Sends the Skipped record, if there is one.
    pub fn send_skipped(&mut self, head: RecordHead, to: &mut Attachment, out: &mut Sending<'_>) {
        if self.has_skipped() {
            let head = RecordHead { kind: Kind::Skipped, alone: false, ..head };
            let bytes =
                to.send(head, out.server, out.outbox, |body| body.append(&mut self.skipped));
            self.skipped.clear();
            to.outbound.spend(out.now, bytes);
            out.stats.bytes += bytes as u64;
        }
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
        self.repairs.note_source(Source { stream, number, size, sent_at, window }, packet_time);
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
    (len < SkippedPacket::MAX_CONTENT).then_some(len)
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
