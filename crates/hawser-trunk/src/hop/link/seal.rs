//! The sending half of a link: records go in, and tagged datagrams come out.

use std::ops::Range;

use hawser_wire::crypto::SHORT_TAG_LEN;
use hawser_wire::format::trunk::{
    self, Ack, Part, RecordHead, TrunkDatagram, covered_towards_client,
};
use hawser_wire::format::{Kind, wire_len};
use hawser_wire::{Footprint, Outbox, Transmit};

use super::{Link, Unacked};
use crate::hop::mtu::{ACK_INTERVAL, BASE_MTU, HopLimits};
use crate::hop::packing::parts_of;

/// Adds one connection's records to a link. They lie in the outbox, which must not be cleared before the link is sealed.
pub struct Appender<'a> {
    link: &'a mut Link,
    outbox: &'a mut Outbox,
    head: RecordHead,
    limits: HopLimits,
    /// The bytes on the wire of a datagram beside its records, and the most bytes of those.
    overhead: usize,
    room: usize,
}

impl Appender<'_> {
    /// See [`RecordHead::urgent`].
    #[inline]
    pub fn set_urgent(&mut self, is_urgent: bool) {
        self.head.urgent = is_urgent;
    }

    /// The [counted size](trunk::counted_size) of a record with a body of `len` bytes, or that of all its parts.
    #[inline]
    pub fn counted_size(&self, len: usize) -> usize {
        match RecordHead::LEN + len {
            whole if whole <= self.room => self.overhead + whole,
            whole => {
                let (count, len) = parts_of(whole, self.room);
                count * (self.overhead + Part::OVERHEAD + len)
            }
        }
    }

    /// Adds a record whose body `write` appends. Returns the body's length. An empty one is not sent.
    #[inline(always)]
    pub fn append(&mut self, kind: Kind, write: impl FnOnce(&mut Vec<u8>)) -> usize {
        let Self { link, outbox, room, .. } = self;
        let len = link.packer.push(RecordHead { kind, ..self.head }, *room, outbox, write);
        if len > 0 {
            link.limits = Some(self.limits);
            match room.checked_sub(RecordHead::LEN + len) {
                // With a symbol it would lengthen one datagram of a run, and be lost in the same black holes.
                Some(Ack::LEN..) if !kind.has_symbols() => link.attach_ack(outbox),
                Some(_) => {}
                None => {
                    link.discovery.handle_split();
                    link.packer.split(*room, outbox);
                }
            }
        }
        len
    }

    /// Adds just one record, of the kind that it was made for. Returns its counted size, or zero if it is not sent.
    #[inline(always)]
    pub fn send(mut self, write: impl FnOnce(&mut Vec<u8>)) -> usize {
        let len = self.append(self.head.kind, write);
        if len > 0 { self.counted_size(len) } else { 0 }
    }
}

impl Link {
    /// For records like `head`, of a connection with these `limits`.
    #[inline(always)]
    pub fn appender<'a>(
        &'a mut self,
        head: RecordHead,
        limits: HopLimits,
        outbox: &'a mut Outbox,
    ) -> Appender<'a> {
        let overhead = wire_len(self.address, trunk::HEAD_LEN + SHORT_TAG_LEN);
        let room = self.discovery.mtu().min(limits.mtu.into()).max(BASE_MTU) - overhead;
        Appender { link: self, outbox, head, limits, overhead, room }
    }

    /// Notes what its next records will touch.
    pub fn note_footprint(&self, footprint: &mut Footprint) {
        footprint.add(self);
        self.packer.note_footprint(footprint);
    }

    /// The same, if it has none now.
    pub fn note_sending(&self, footprint: &mut Footprint) {
        let start = std::ptr::from_ref(self).addr();
        footprint.add_addresses(start..start + std::mem::offset_of!(Self, called_at));
        self.packer.note_first(footprint);
    }

    /// Adds an Ack to the last record, if one is due.
    fn attach_ack(&mut self, outbox: &mut Outbox) {
        let Unacked { longest, has_seen_ecn, is_news, ack_at, .. } = self.unacked;
        if is_news && self.heard >= ack_at {
            let newest = self.counters().next - 1;
            let has_seen_ecn = self.marks.confirms(self.heard, self.counters()) && has_seen_ecn;
            self.packer.attach(Ack { newest, longest: longest as u16, has_seen_ecn }, outbox);
            self.unacked = Unacked { ack_at: self.heard + ACK_INTERVAL, ..Unacked::default() };
            self.own_bytes += Ack::LEN;
        }
    }

    pub fn has_unsealed_records(&self) -> bool {
        !self.packer.is_empty()
    }

    /// Whether the other side needs an Ack to find its MTU. One goes only with a control packet or a hop's own record.
    pub fn owes_ack(&self) -> bool {
        self.unacked.is_awaited
    }

    /// Sends a datagram with no records, unless the next packet number has moved on from `seen`. Returns the next number.
    pub fn fill_pause(&mut self, seen: u64, socket: usize, outbox: &mut Outbox) -> u64 {
        if self.packet_number == seen {
            let head = TrunkDatagram::head(self.header, seen);
            let datagram = [head, self.outgoing.short_tag(seen, &head)];
            outbox.push(socket, self.address, self.local_ip, datagram.as_flattened());
            self.packet_number += 1;
        }
        self.packet_number
    }

    /// Makes datagrams of the records, and adds a probe if one is due. The trunk `is_shared` if it carries several
    /// connections.
    pub fn seal(&mut self, socket: usize, is_shared: bool, outbox: &mut Outbox) {
        // The longest datagram, and its number. The search for the MTU learns nothing from the others.
        let (mut longest, mut packed, first) = ((0, 0), 0, outbox.transmits.len());
        let mut layouts = std::mem::take(&mut outbox.layouts);
        self.packer.lay_out(is_shared, &mut layouts);
        for layout in layouts.drain(..) {
            let place = self.packer.assemble(&layout, &mut outbox.bytes);
            packed += place.len();
            if place.len() > longest.0 {
                longest = (place.len(), self.packet_number);
            }
            let ecn_capable = self.ecn.marks(self.heard, self.packet_number, layout.has_data);
            self.seal_datagram((socket, first), place, ecn_capable, outbox);
        }
        outbox.layouts = layouts;
        self.packer.clear();
        let headers = wire_len(self.address, 0);
        self.discovery.handle_sent(self.heard, longest.1, headers + longest.0);
        let limits =
            self.limits.take().filter(|&it| !self.discovery.is_crowded(self.heard, packed, it));
        let probe =
            limits.and_then(|it| self.discovery.poll_probe(self.heard, self.packet_number, it));
        if let Some(size) = probe {
            let place = outbox.bytes.len()..outbox.bytes.len() + size - headers;
            outbox.bytes.extend([0; trunk::HEAD_LEN]);
            self.packer.pad(&mut outbox.bytes, place.end);
            // A probe is never ECN-capable, so its loss has only one meaning.
            self.seal_datagram((socket, first), place, false, outbox);
            self.own_bytes += size;
        }
    }

    /// Writes the head and the tag of the datagram at `place`. The outbox's transmits are this link's from the `first` on.
    #[inline(always)]
    fn seal_datagram(
        &mut self,
        (socket, first): (usize, usize),
        place: Range<usize>,
        ecn_capable: bool,
        Outbox { bytes, transmits, places, scratch, .. }: &mut Outbox,
    ) {
        let (tagged, tag) = bytes[place.clone()].split_at_mut(place.len() - SHORT_TAG_LEN);
        tagged[..trunk::HEAD_LEN]
            .copy_from_slice(&TrunkDatagram::head(self.header, self.packet_number));
        let covered = if self.is_client { tagged } else { covered_towards_client(tagged, scratch) };
        tag.copy_from_slice(&self.outgoing.short_tag(self.packet_number, covered));
        self.packet_number += 1;
        places.push(place);
        match transmits[first..].last_mut() {
            Some(last) if last.ecn_capable == ecn_capable => last.places.end += 1,
            _ => transmits.push(Transmit {
                ecn_capable,
                is_confirmed: std::mem::take(&mut self.confirmation.0),
                ..Transmit::new(socket, self.address, self.local_ip, places.len() - 1..places.len())
            }),
        }
    }
}
