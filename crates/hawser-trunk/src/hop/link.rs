//! One side of one trunk: its keys, its packet numbers, its MTU, and the records that wait to be sealed.

use std::borrow::Cow;
use std::net::{IpAddr, SocketAddr};

use hawser_wire::crypto::{SHORT_TAG_LEN, Secret, TAG_LEN, Tagger};
use hawser_wire::format::hop::{ClientKey, Cookie};
use hawser_wire::format::trunk::{
    self, Ack, OwnRecord, RecordHead, Records, TrunkDatagram, covered_towards_client,
};
use hawser_wire::format::{DatagramType, Header, wire_len};
use hawser_wire::replay::{LossCounters, ReplayWindow};
use hawser_wire::{DropReason, Outbox, Received, Time, TimeDelta, TokenClaims, Transmit};

use super::ecn::{EcnReceiver, EcnSender};
use super::mtu::{ACK_INTERVAL, BASE_MTU, HopLimits, MtuDiscovery};
use super::packing::Packer;
use super::parts::Joiner;

/// The replay window has this many words of 64 bits. A full trunk sends that many datagrams in 140 ms.
const REPLAY_WORDS: usize = 128;

/// After so many wrong tags a trunk gets new keys, which bounds what a lucky guess could teach.
const MANY_GUESSES: u32 = 1 << 20;
/// After so many its keys open nothing more. NIST SP 800-38D, appendix C, allows 2^32. The gap between the
/// two leaves time for the renewal, at any rate of guesses that a thread can read.
const MAX_GUESSES: u32 = 1 << 26;

/// An Ack with no news is sent this often. Linux asks a neighbour again after 15 s with no confirmation.
const REFRESH_ACK_AFTER: TimeDelta = TimeDelta::from_secs(10);
/// The least time between two confirmations, each of which costs a system call.
const CONFIRM_INTERVAL: TimeDelta = TimeDelta::from_millis(400);

/// A server answers from another of its addresses once the client has reached only that for so long. A copied datagram
/// therefore changes nothing in a trunk that works.
const FOLLOW_AFTER: TimeDelta = TimeDelta::from_millis(500);

/// What both sides know of a trunk when it is opened.
pub struct Opening {
    /// The result of the key exchange between the client's key and the pool's.
    pub shared: Secret,
    pub claims: TokenClaims,
    pub client_key: ClientKey,
    pub cookie: Cookie,
    pub path: usize,
}

/// A relay finds it cold for each frame. So the fields that a send needs lie together, at its start.
#[repr(C)]
pub struct Link {
    /// The other side's address. It never changes, so a copied datagram cannot redirect the trunk.
    pub address: SocketAddr,
    /// The local address that a client sent to. Replies must come from it, or its NAT drops them.
    local_ip: Option<IpAddr>,
    is_client: bool,
    wrong_tags: u32,
    /// The header of the datagrams that this side sends.
    pub header: Header,
    outgoing: Tagger,
    packet_number: u64,
    packer: Packer,
    /// When the other side was last heard. This is the link's only clock, so nothing is probed in a silence.
    heard: Time,
    /// Those of the last connection that has sent a record since the last seal.
    limits: Option<HopLimits>,
    /// Whether the next datagram [is confirmed](Transmit::is_confirmed), and from when an Ack may bring that about.
    confirmation: (bool, Time),
    pub ecn: EcnSender,
    pub discovery: MtuDiscovery,
    /// The bytes on the wire of its probes and Acks, since somebody last took this to count them against a rate.
    pub own_bytes: usize,
    unacked: Unacked,
    /// When a datagram last came to `local_ip`.
    called_at: Time,
    marks: EcnReceiver,
    incoming: Tagger,
    replay_window: ReplayWindow<REPLAY_WORDS>,
    joiner: Joiner,
    /// Time at which the cookie was issued, on the server's clock. It identifies the trunk.
    pub issued: Time,
    /// Ties the proof in an Attach to this trunk.
    binding: Secret,
}

/// What has arrived since the last Ack.
#[derive(Default)]
struct Unacked {
    longest: usize,
    has_seen_ecn: bool,
    /// A datagram was long, showed a gap, or was a test of ECN. Short ones with no loss say nothing new.
    is_news: bool,
    ack_at: Time,
    /// A datagram was lost, or a probe has come.
    is_awaited: bool,
}

/// The records of an authentic datagram, after those whose last part it has brought.
pub struct Content<'a> {
    bytes: Cow<'a, [u8]>,
    /// The datagram has the ECN mark CE, on a hop whose marks are believed.
    pub congested: bool,
}

impl<'a> Content<'a> {
    /// The records, unless some had to be joined from parts, and so do not lie in the datagram.
    pub fn records_in_place(&self) -> Option<Records<'a>> {
        let Cow::Borrowed(bytes) = self.bytes else { return None };
        Some(Records::new(bytes))
    }

    pub fn records(&self) -> Records<'_> {
        Records::new(&self.bytes)
    }
}

/// An authentic datagram.
pub struct Opened<'a> {
    pub content: Content<'a>,
    /// Its packet number was seen before. Only a client gets such a datagram: the first copy may have had
    /// its sources and repairs spoiled, since the tag does not cover all of them.
    pub is_duplicate: bool,
}

impl Link {
    pub fn of_client(opening: &Opening, server: SocketAddr) -> Self {
        Self::new(opening, true, server, None)
    }

    pub fn of_server(opening: &Opening, client: SocketAddr, local_ip: Option<IpAddr>) -> Self {
        Self::new(opening, false, client, local_ip)
    }

    /// The client chose its key and the server chose the cookie, so an attacker cannot make either side
    /// use the same keys twice.
    fn new(
        opening: &Opening,
        is_client: bool,
        address: SocketAddr,
        local_ip: Option<IpAddr>,
    ) -> Self {
        let Opening { shared, claims, client_key, cookie, path } = opening;
        let secret = shared.derive("trunk", &[&claims.bytes(), client_key, &cookie.mac]);
        let tagger = |towards| Tagger::new(&secret.derive("key", &[&[towards as u8]]));
        let towards = if is_client { claims.role.peer() } else { claims.role };
        let (kind, connection) = (DatagramType::Trunk, claims.connection);
        Self {
            issued: cookie.issued,
            address,
            local_ip,
            header: Header { kind, towards, path: *path, connection },
            is_client,
            binding: secret.derive("binding", &[]),
            outgoing: tagger(towards),
            packet_number: 0,
            incoming: tagger(towards.peer()),
            replay_window: ReplayWindow::new(0),
            wrong_tags: 0,
            packer: Packer::default(),
            joiner: Joiner::default(),
            heard: if is_client { Time::default() } else { cookie.issued },
            discovery: MtuDiscovery::default(),
            limits: None,
            ecn: EcnSender::default(),
            marks: EcnReceiver::default(),
            called_at: cookie.issued,
            unacked: Unacked::default(),
            confirmation: Default::default(),
            own_bytes: 0,
        }
    }

    /// Proves that the holder of a token wants its connection in this trunk.
    pub fn attach_proof(
        &self,
        token_key: &Secret,
        claims: TokenClaims,
        instance: u64,
    ) -> [u8; TAG_LEN] {
        token_key.mac("attach", &[self.binding.bytes(), &claims.bytes(), &instance.to_be_bytes()])
    }

    /// Adds a record whose body `write` appends, for a connection with these `limits`. Returns its
    /// [counted size](trunk::counted_size) or that of all its parts, or zero if the body is empty and so is not sent.
    ///
    /// The record lies in `outbox`, which must not be cleared before [`seal`](Self::seal) is called.
    #[inline(always)]
    pub fn send(
        &mut self,
        head: RecordHead,
        limits: HopLimits,
        outbox: &mut Outbox,
        write: impl FnOnce(&mut Vec<u8>),
    ) -> usize {
        let overhead = wire_len(self.address, trunk::HEAD_LEN + SHORT_TAG_LEN);
        let room = self.discovery.mtu().min(limits.mtu.into()).max(BASE_MTU) - overhead;
        let len = self.packer.push(head, room, outbox, write);
        if len == 0 {
            return 0;
        }
        self.limits = Some(limits);
        let size = trunk::counted_size(self.address, len);
        let Some(spare) = room.checked_sub(RecordHead::LEN + len) else {
            self.discovery.handle_split();
            let (count, len) = self.packer.split(room, outbox);
            return count * (overhead + len);
        };
        // With a symbol it would lengthen one datagram of a run, and be lost in the same black holes.
        let Unacked { longest, has_seen_ecn, is_news, ack_at, .. } = self.unacked;
        if !head.kind.has_symbols() && is_news && self.heard >= ack_at && spare >= Ack::LEN {
            let newest = self.counters().next - 1;
            let has_seen_ecn = self.marks.confirms(self.heard, self.counters()) && has_seen_ecn;
            self.packer.attach(Ack { newest, longest: longest as u16, has_seen_ecn }, outbox);
            self.unacked = Unacked { ack_at: self.heard + ACK_INTERVAL, ..Unacked::default() };
            self.own_bytes += Ack::LEN;
        }
        size
    }

    pub fn has_unsealed_records(&self) -> bool {
        !self.packer.is_empty()
    }

    /// Whether the other side needs an Ack to find its MTU. One goes only with a control packet or a hop's own record.
    pub fn owes_ack(&self) -> bool {
        self.unacked.is_awaited
    }

    /// Makes datagrams of the records, and adds a probe if one is due. The trunk `is_shared` if it carries several
    /// connections.
    pub fn seal(&mut self, socket: usize, is_shared: bool, outbox: &mut Outbox) {
        // The longest datagram, and its number. The search for the MTU learns nothing from the others.
        let (mut longest, mut number) = ((0, 0), self.packet_number);
        let mut head = TrunkDatagram::head(self.header, 0);
        let mut seal =
            |datagram: &mut [u8], range, has_symbols: Option<bool>, scratch: &mut Vec<u8>| {
                let (tagged, tag) = datagram.split_at_mut(datagram.len() - SHORT_TAG_LEN);
                head[Header::LEN..]
                    .copy_from_slice(&self.packet_number.to_be_bytes()[Header::LEN..]);
                tagged[..head.len()].copy_from_slice(&head);
                let covered =
                    if self.is_client { tagged } else { covered_towards_client(tagged, scratch) };
                tag.copy_from_slice(&self.outgoing.short_tag(self.packet_number, covered));
                // A probe is never ECN-capable, so its loss has only one meaning.
                let ecn_capable = has_symbols
                    .is_some_and(|it| self.ecn.marks(self.heard, self.packet_number, it));
                let is_confirmed = std::mem::take(&mut self.confirmation.0);
                self.packet_number += 1;
                Transmit {
                    ecn_capable,
                    is_confirmed,
                    ..Transmit::new(socket, self.address, self.local_ip, range)
                }
            };
        let mut packed = 0;
        self.packer.pack(is_shared, outbox, |datagram, range, has_symbols, scratch| {
            packed += datagram.len();
            if datagram.len() > longest.0 {
                longest = (datagram.len(), number);
            }
            number += 1;
            seal(datagram, range, Some(has_symbols), scratch)
        });
        let Outbox { bytes, transmits, scratch, .. } = outbox;
        let headers = wire_len(self.address, 0);
        self.discovery.handle_sent(self.heard, longest.1, headers + longest.0);
        let limits =
            self.limits.take().filter(|&it| !self.discovery.is_crowded(self.heard, packed, it));
        let probe = limits.and_then(|it| self.discovery.poll_probe(self.heard, number, it));
        if let Some(size) = probe {
            let range = bytes.len()..bytes.len() + size - headers;
            bytes.extend([0; trunk::HEAD_LEN]);
            self.packer.pad(bytes, range.end);
            transmits.push(seal(&mut bytes[range.clone()], range, None, scratch));
            self.own_bytes += size;
        }
    }

    #[inline]
    pub fn open<'a>(
        &mut self,
        now: Time,
        Received { envelope, bytes: datagram }: Received<'a>,
        scratch: &mut Vec<u8>,
    ) -> Result<Opened<'a>, DropReason> {
        let (len, expected) = (datagram.len(), self.replay_window.counters().next);
        let datagram = TrunkDatagram::parse(datagram)?;
        let number = datagram.expand_number(expected);
        let is_duplicate = !self.replay_window.is_fresh(number);
        // Whoever races copies to another address cannot keep the originals from this one.
        if (envelope.from, envelope.to) == (self.address, self.local_ip) {
            self.called_at = now;
        }
        if is_duplicate && !(self.is_client && self.replay_window.covers(number)) {
            return Err(DropReason::Replayed);
        }
        let TrunkDatagram { records, tagged, tag, .. } = datagram;
        let covered = if self.is_client { covered_towards_client(tagged, scratch) } else { tagged };
        if self.wrong_tags >= MAX_GUESSES || !self.incoming.verifies(number, covered, tag) {
            self.wrong_tags = self.wrong_tags.saturating_add(1);
            return Err(DropReason::Forged);
        }
        let mut content = Content { bytes: Cow::Borrowed(records.unpadded()), congested: false };
        if !is_duplicate {
            self.replay_window.record(number);
            self.heard = now;
            if self.local_ip.is_some()
                && (envelope.to == self.local_ip || now - self.called_at >= FOLLOW_AFTER)
            {
                (self.local_ip, self.called_at) = (envelope.to, now);
            }
            self.unacked.longest = self.unacked.longest.max(len);
            self.unacked.is_news |= number > expected
                || wire_len(self.address, len) > BASE_MTU
                || (envelope.ecn_capable && !self.marks.is_trusted(now))
                || now - self.unacked.ack_at > REFRESH_ACK_AFTER;
            self.unacked.is_awaited |= number > expected || content.bytes.is_empty();
            // Until a probe has its Ack, the other side may be splitting every record.
            if content.bytes.is_empty() {
                self.unacked.ack_at = now;
            }
            let has_ecn = self.marks.handle_datagram(now, &envelope, number > expected);
            self.unacked.has_seen_ecn |= has_ecn;
            content.congested = envelope.congested && has_ecn;
            if let Some(mut joined) = self.handle_own_records(records) {
                // The parts are skipped when it is read, so a datagram that has nothing else need not be copied.
                if Records::new(&content.bytes).next().is_some() {
                    joined.extend_from_slice(&content.bytes);
                }
                content.bytes = Cow::Owned(joined);
            }
        }
        Ok(Opened { content, is_duplicate })
    }

    /// Returns the records that are now whole, if any.
    fn handle_own_records(&mut self, records: Records<'_>) -> Option<Vec<u8>> {
        let joined = records.own().filter_map(|record| match record {
            OwnRecord::Ack(ack) => {
                let longest = wire_len(self.address, ack.longest.into());
                let newest = ack.expand_newest(self.packet_number);
                self.discovery.handle_ack(self.heard, newest, longest);
                self.ecn.handle_ack(newest, ack.has_seen_ecn);
                if self.heard >= self.confirmation.1 {
                    self.confirmation = (true, self.heard + CONFIRM_INTERVAL);
                }
                None
            }
            OwnRecord::Part(part) => self.joiner.add(part).map(|mut whole| {
                whole.truncate(Records::new(&whole).unpadded().len());
                whole
            }),
        });
        joined.reduce(|mut all, next| {
            all.extend(next);
            all
        })
    }

    /// Whether it should be replaced, because somebody is guessing at its tags.
    pub fn has_had_many_guesses(&self) -> bool {
        self.wrong_tags >= MANY_GUESSES
    }

    /// See [`ReplayWindow::settle`].
    pub fn settle(&mut self) {
        self.replay_window.settle();
    }

    pub fn counters(&self) -> LossCounters {
        self.replay_window.counters()
    }
}

#[cfg(test)]
mod tests {
    use hawser_wire::format::Kind;
    use hawser_wire::{ConnectionId, Console, Rate, Role};

    use super::*;

    const CLIENT: ([u8; 4], u16) = ([192, 0, 2, 1], 1);

    /// With the first datagram of its client.
    fn opening() -> (Opening, Vec<u8>) {
        let claims = TokenClaims::new(ConnectionId(1), Role::Initiator, Rate(1), 1);
        let (shared, cookie) = (Secret::new([1; 32]), Cookie::default());
        let opening = Opening { shared, claims, client_key: [2; 32], cookie, path: 0 };
        let (mut client, mut outbox) =
            (Link::of_client(&opening, CLIENT.into()), Outbox::default());
        let head = RecordHead::new(Kind::Status, Console::FIRST, 1);
        client.send(head, HopLimits { rate: Rate(1), mtu: 1_400 }, &mut outbox, |out| out.push(1));
        client.seal(0, false, &mut outbox);
        (opening, outbox.iter().next().unwrap().1.to_vec())
    }

    #[test]
    fn keys_that_have_had_the_most_guesses_open_nothing() {
        let ((opening, datagram), address, now) = (opening(), CLIENT.into(), Time::default());
        let opens = [MAX_GUESSES - 1, MAX_GUESSES].map(|wrong_tags| {
            let mut server = Link { wrong_tags, ..Link::of_server(&opening, address, None) };
            server.open(now, Received::new(address, now, &datagram), &mut Vec::new()).is_ok()
        });
        assert_eq!(opens, [true, false]);
    }

    #[test]
    fn a_server_answers_from_the_only_address_that_is_reached_whatever_port_a_nat_gives() {
        let (opening, datagram) = opening();
        let [cut, sound] = [1, 2].map(|it| Some(IpAddr::from([198, 51, 100, it])));
        for (silence, expected) in [(FOLLOW_AFTER / 2, cut), (FOLLOW_AFTER, sound)] {
            let (mut server, now) =
                (Link::of_server(&opening, CLIENT.into(), cut), Time::default() + silence);
            let mut copy = Received::new((CLIENT.0, 2).into(), now, &datagram);
            copy.envelope.to = sound;
            server.open(now, copy, &mut Vec::new()).unwrap();
            assert_eq!((server.local_ip, server.address), (expected, CLIENT.into()));
        }
    }

    /// They are well formed, since random bytes would hardly ever get past the parser.
    fn hostile_records(rng: &mut fastrand::Rng, last_sent: u64) -> Vec<u8> {
        let mut records = Vec::new();
        while rng.u8(..4) > 0 {
            if rng.bool() {
                let newest =
                    if rng.bool() { last_sent.wrapping_sub(rng.u64(..4)) } else { rng.u64(..) };
                let longest = rng.u16(..) >> rng.u8(..8);
                records.extend(Ack { newest, longest, has_seen_ecn: rng.bool() }.bytes());
            } else {
                let (count, len) = (rng.u8(..) >> rng.u8(2..8), 6 << rng.u8(..8) >> rng.u8(..4));
                records.extend(trunk::Part::head(rng.u32(..3), rng.u8(..=count), count, len));
                records.extend((0..len).map(|_| rng.u8(..) >> rng.u8(..8)));
            }
        }
        records
    }

    #[test]
    fn no_ack_or_part_stops_a_side_from_sending_or_makes_it_exceed_its_mtu() {
        let ((opening, _), address, mut joined) = (opening(), CLIENT.into(), 0);
        for seed in 0..300 {
            let (mut rng, mut now) = (fastrand::Rng::with_seed(seed), Time::default());
            let (client, mut server) =
                (Link::of_client(&opening, address), Link::of_server(&opening, address, None));
            let limits =
                HopLimits { rate: Rate(1 << rng.u8(15..30)), mtu: rng.u16(hawser_wire::MTU_RANGE) };
            for number in 0..1_000 {
                now += TimeDelta::from_millis(rng.u64(..40));
                let mut datagram = TrunkDatagram::head(client.header, number).to_vec();
                datagram.extend(hostile_records(&mut rng, server.packet_number));
                datagram.extend(client.outgoing.short_tag(number, &datagram));
                if let Ok(it) =
                    server.open(now, Received::new(address, now, &datagram), &mut Vec::new())
                {
                    joined += usize::from(it.content.records_in_place().is_none());
                    it.content.records().for_each(drop);
                }
                let (head, mut outbox) =
                    (RecordHead::new(Kind::Status, Console::FIRST, 1), Outbox::default());
                let len = rng.usize(1..usize::from(limits.mtu) - 100);
                server.send(head, limits, &mut outbox, |out| out.extend(vec![1; len]));
                server.seal(0, false, &mut outbox);
                let sizes = Vec::from_iter(outbox.iter().map(|it| wire_len(address, it.1.len())));
                assert!(sizes.iter().sum::<usize>() > len, "seed {seed}");
                assert!(sizes.iter().all(|&it| it <= limits.mtu.into()), "seed {seed}");
            }
        }
        assert!(joined > 1_000, "only {joined} records were whole");
    }
}
