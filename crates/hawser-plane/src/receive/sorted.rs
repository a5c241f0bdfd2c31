//! The records of one batch of datagrams, sorted by connection.
//!
//! A trunk packs records wherever they fit. That would cut a connection's runs short, and a repair that has overtaken a
//! source would be decoded for nothing. So each connection gets all its records at once, in the order of their numbers.

use arrayvec::ArrayVec;
use hawser_trunk::hop::Arrival;
use hawser_wire::format::Header;
use hawser_wire::format::packet::peek_number;
use hawser_wire::format::trunk::{Record, RecordHead};
use hawser_wire::{Envelope, Group, Time};

/// The most records that are sorted together, and the most connections and trunks that they are of.
const MAX_RECORDS: usize = 256;
const MAX_CHAINS: usize = 64;
const MAX_ORIGINS: usize = 32;
/// A record moves ahead by at most so many places.
const MAX_MOVE: usize = 32;
const NONE: u8 = u8::MAX;

/// A record of an authentic datagram.
#[derive(Clone, Copy)]
pub struct Arrived<'a> {
    /// It has its datagram's mark of congestion too.
    pub head: RecordHead,
    /// All that follows the head.
    pub body: &'a [u8],
    /// The kernel's timestamp.
    pub at: Time,
    /// Its datagram's place in the batch.
    pub datagram: u16,
    /// It began that datagram.
    pub is_first: bool,
}

/// The trunk that some records have come in, and the addresses of their datagrams.
#[derive(Clone, Copy)]
pub struct Origin {
    /// That of each datagram.
    pub header: Header,
    /// The same.
    pub arrival: Arrival,
    /// That of the first, with no mark of congestion.
    pub envelope: Envelope,
}

/// The records of one connection from one origin. `K` identifies the connection.
#[derive(Clone, Copy)]
pub struct Chain<K> {
    /// Whose they are.
    pub connection: K,
    origin: u8,
    first: u8,
    last: u8,
    /// Its records have come one after the other, in the order of their numbers.
    is_plain: bool,
}

/// Room for one chain's records.
pub type Gathered<'a> = ArrayVec<Arrived<'a>, MAX_RECORDS>;

/// Records that wait to be given to their connections.
pub struct Sorted<'a, K> {
    records: ArrayVec<Arrived<'a>, MAX_RECORDS>,
    /// For each, the index of the next in its chain, or zero.
    next: [u8; MAX_RECORDS],
    /// Their packet numbers, as they were read while each datagram was in the nearest cache.
    numbers: [Option<u16>; MAX_RECORDS],
    chains: ArrayVec<Chain<K>, MAX_CHAINS>,
    /// Each with the index of each member's chain.
    origins: ArrayVec<(Origin, [u8; Group::SIZE as usize]), MAX_ORIGINS>,
    /// The index of the origin that the next records have.
    present: usize,
}

impl<'a> Arrived<'a> {
    /// As it was in its datagram.
    #[inline]
    pub fn record(&self) -> Record<'a> {
        Record { head: self.head, body: self.body }
    }
}

impl Origin {
    /// That of one of its records.
    #[inline]
    pub fn envelope_of(&self, record: &Arrived<'_>) -> Envelope {
        Envelope { arrived: record.at, ..self.envelope }
    }
}

impl<K> Default for Sorted<'_, K> {
    #[inline]
    fn default() -> Self {
        Self {
            records: ArrayVec::new(),
            next: [0; _],
            numbers: [None; _],
            chains: ArrayVec::new(),
            origins: ArrayVec::new(),
            present: 0,
        }
    }
}

impl<'a, K: Copy> Sorted<'a, K> {
    /// Says where the next records are from. Returns false if it must be [cleared](Self::clear) first.
    #[inline]
    pub fn set_origin(&mut self, &Origin { header, ref arrival, ref envelope }: &Origin) -> bool {
        let is_same = |(own, _): &(Origin, _)| {
            let (its, at) = (&own.arrival, &own.envelope);
            own.header == header
                && (its.via, its.members, its.is_duplicate)
                    == (arrival.via, arrival.members, arrival.is_duplicate)
                && at.socket == envelope.socket
                && at.from == envelope.from
                && at.to == envelope.to
        };
        if self.origins.get(self.present).is_some_and(is_same) {
            return true;
        }
        self.present = self.origins.iter().position(is_same).unwrap_or(self.origins.len());
        let envelope = Envelope { congested: false, ..*envelope };
        let new = (Origin { header, arrival: *arrival, envelope }, [NONE; _]);
        self.present < self.origins.len() || self.origins.try_push(new).is_ok()
    }

    /// The one that was last set.
    #[inline]
    pub fn present_origin(&self) -> &Origin {
        &self.origins[self.present].0
    }

    /// Whether it must be cleared before the next record.
    #[inline]
    pub fn is_full(&self) -> bool {
        self.records.is_full() || self.chains.is_full()
    }

    /// Adds a record to its connection's chain from the present origin. Returns false if there is none, or no room.
    #[inline(always)]
    pub fn append(&mut self, record: Arrived<'a>) -> bool {
        let place = self.origins[self.present].1[usize::from(record.head.member)];
        let index = self.records.len() as u8;
        let chain = self.chains.get_mut(usize::from(place)).filter(|_| !self.records.is_full());
        let Some(chain) = chain else { return false };
        let last = usize::from(std::mem::replace(&mut chain.last, index));
        let number = peek_number(record.head.kind, record.body);
        chain.is_plain &= last + 1 == usize::from(index) && !is_before(number, self.numbers[last]);
        self.next[last] = index;
        self.push(record, number);
        true
    }

    /// Adds a record that could not be appended. It must not be [full](Self::is_full).
    #[inline]
    pub fn begin_chain(&mut self, connection: K, record: Arrived<'a>) {
        let (index, origin) = (self.records.len() as u8, self.present);
        self.origins[origin].1[usize::from(record.head.member)] = self.chains.len() as u8;
        self.chains.push(Chain {
            connection,
            origin: origin as u8,
            first: index,
            last: index,
            is_plain: true,
        });
        self.push(record, peek_number(record.head.kind, record.body));
    }

    #[inline(always)]
    fn push(&mut self, record: Arrived<'a>, number: Option<u16>) {
        let index = self.records.len() % MAX_RECORDS;
        (self.next[index], self.numbers[index]) = (0, number);
        self.records.push(record);
    }

    /// In the order of their first records.
    #[inline]
    pub fn chains(&self) -> &[Chain<K>] {
        &self.chains
    }

    /// Where a chain's records are from.
    #[inline]
    pub fn origin(&self, chain: &Chain<K>) -> &Origin {
        &self.origins[usize::from(chain.origin)].0
    }

    /// A chain's records, in the order in which they came. But those that have arrived together are put in the order of
    /// their packet numbers. They may be copied to `out` for that.
    #[inline]
    pub fn gather<'s>(&'s self, chain: &Chain<K>, out: &'s mut Gathered<'a>) -> &'s [Arrived<'a>] {
        if chain.is_plain {
            return &self.records[chain.first.into()..=chain.last.into()];
        }
        let number = |it: &Arrived<'_>| peek_number(it.head.kind, it.body);
        let (mut index, mut last) = (usize::from(chain.first), None);
        out.clear();
        loop {
            let record = &self.records[index];
            let own = self.numbers[index];
            if is_before(own, last) {
                let has_overtaken =
                    |it: &&Arrived<'_>| it.at == record.at && is_before(own, number(it));
                let count = out.iter().rev().take(MAX_MOVE).take_while(has_overtaken).count();
                last = if count == 0 { own } else { last };
                out.insert(out.len() - count, *record);
            } else {
                last = own;
                out.push(*record);
            }
            match self.next[index] {
                0 => return out,
                next => index = next.into(),
            }
        }
    }

    /// Drops everything. The origin must be set again.
    #[inline]
    pub fn clear(&mut self) {
        self.records.clear();
        self.chains.clear();
        self.origins.clear();
    }
}

#[inline(always)]
fn is_before(own: Option<u16>, other: Option<u16>) -> bool {
    own.zip(other).is_some_and(|(own, other)| own.wrapping_sub(other).cast_signed() < 0)
}

#[cfg(test)]
mod tests {
    use hawser_trunk::hop::{TrunkIndex, Via};
    use hawser_wire::format::{DatagramType, Kind};
    use hawser_wire::{ConnectionId, Console, Received, Role};

    use super::*;

    /// Each record is its path, member, kind, packet number and time. Returns each chain's member and numbers.
    fn sort(records: &[(usize, u8, Kind, u16, u64)]) -> Vec<(u8, Vec<u16>)> {
        let body = |it: &(_, _, Kind, u16, _)| {
            [&[0; 8][..if it.2 == Kind::Control { 8 } else { 3 }], &it.3.to_be_bytes()].concat()
        };
        let bodies = Vec::from_iter(records.iter().map(body));
        let (mut sorted, via) =
            (Sorted::default(), Via::Client { trunk: TrunkIndex::FOREIGN, opening: 1 });
        let arrival = Arrival { via, members: u32::MAX, is_duplicate: false, has_opened: false };
        for (&(path, member, kind, _, at), body) in records.iter().zip(&bodies) {
            let (towards, connection, at) =
                (Role::Initiator, ConnectionId(0), Time::from_nanos(at));
            let header = Header { kind: DatagramType::Trunk, towards, path, connection };
            let envelope = Received::new(([192, 0, 2, 1], 1).into(), at, &[]).envelope;
            let head = RecordHead::new(kind, Console::FIRST, member);
            assert!(sorted.set_origin(&Origin { header, arrival, envelope }));
            let record = Arrived { head, body, at, datagram: 0, is_first: true };
            if !sorted.append(record) {
                sorted.begin_chain(member, record);
            }
        }
        let mut out = Gathered::new();
        Vec::from_iter(sorted.chains().iter().map(|chain| {
            let records = sorted.gather(chain, &mut out);
            (
                chain.connection,
                records.iter().filter_map(|it| peek_number(it.head.kind, it.body)).collect(),
            )
        }))
    }

    #[test]
    fn each_connection_has_a_chain_for_each_trunk() {
        let records = [(0, 7, 1), (0, 3, 9), (1, 7, 5), (0, 7, 2), (0, 3, 10)];
        let records = records.map(|(path, member, number)| (path, member, Kind::Source, number, 0));
        assert_eq!(sort(&records), [(7, vec![1, 2]), (3, vec![9, 10]), (7, vec![5])]);
    }

    #[test]
    fn only_what_has_arrived_together_is_put_in_order() {
        let (source, repair) = (Kind::Source, Kind::Repair);
        let records = [
            (repair, 1, 0),
            (source, u16::MAX, 0),
            (source, 0, 0),
            (Kind::Control, 4, 0),
            (source, 3, 0),
            (source, 2, 1),
        ];
        let records = records.map(|(kind, number, at)| (0, 0, kind, number, at));
        assert_eq!(sort(&records), [(0, vec![u16::MAX, 0, 1, 3, 4, 2])]);
    }
}
