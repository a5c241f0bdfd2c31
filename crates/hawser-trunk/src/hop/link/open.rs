//! The receiving half of a link: it authenticates datagrams, and gives their records.

use std::borrow::Cow;

use hawser_wire::format::trunk::{
    HEAD_LEN, OwnRecord, Records, TrunkDatagram, covered_towards_client,
};
use hawser_wire::format::wire_len;
use hawser_wire::replay::LossCounters;
use hawser_wire::{DropReason, Footprint, Received, Time, TimeDelta};

use super::Link;
use crate::hop::mtu::BASE_MTU;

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

/// The records of an authentic datagram, after those whose last part it has brought.
pub struct Content<'a> {
    bytes: Cow<'a, [u8]>,
    /// The datagram has the ECN mark CE, on a hop whose marks are believed.
    pub congested: bool,
}

impl<'a> Content<'a> {
    /// The records, unless some had to be joined from parts, and so do not lie in the datagram.
    #[inline]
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
    #[inline(always)]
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
        let TrunkDatagram { records, has_own, tagged, tag, .. } = datagram;
        let covered = if self.is_client { covered_towards_client(tagged, scratch) } else { tagged };
        if self.wrong_tags >= MAX_GUESSES || !self.incoming.verifies(number, covered, tag) {
            self.wrong_tags = self.wrong_tags.saturating_add(1);
            return Err(DropReason::Forged);
        }
        let mut content = Content { bytes: Cow::Borrowed(records.bytes()), congested: false };
        if !is_duplicate {
            self.replay_window.record(number);
            self.heard = now;
            if self.local_ip.is_some()
                && (envelope.to == self.local_ip || now - self.called_at >= FOLLOW_AFTER)
            {
                (self.local_ip, self.called_at) = (envelope.to, now);
            }
            self.note_length(len);
            self.unacked.is_news |= number > expected
                || (envelope.ecn_capable && !self.marks.is_trusted(now))
                || now - self.unacked.ack_at > REFRESH_ACK_AFTER;
            // A heartbeat has no records either, but no padding.
            let is_probe = content.bytes.is_empty() && tagged.len() > HEAD_LEN;
            self.unacked.is_awaited |= number > expected || is_probe;
            // Until a probe has its Ack, the other side may be splitting every record.
            if is_probe {
                self.unacked.ack_at = now;
            }
            let has_ecn = self.marks.handle_datagram(now, &envelope, number > expected);
            self.unacked.has_seen_ecn |= has_ecn;
            content.congested = envelope.congested && has_ecn;
            if has_own && let Some(mut joined) = self.handle_own_records(records) {
                // The parts are skipped when it is read, so a datagram that has nothing else need not be copied.
                if Records::new(&content.bytes).next().is_some() {
                    joined.extend_from_slice(&content.bytes);
                }
                content.bytes = Cow::Owned(joined);
            }
        }
        Ok(Opened { content, is_duplicate })
    }

    /// Opens a datagram that has come in the same way as the last, at the same reading of the clock. It must
    /// have the next number, and only records of connections. For any other it returns `None`, and changes nothing.
    #[inline(always)]
    pub fn open_next<'a>(&mut self, bytes: &'a [u8], scratch: &mut Vec<u8>) -> Option<Records<'a>> {
        let (datagram, number) = (TrunkDatagram::parse(bytes).ok()?, self.counters().next);
        let is_next = datagram.expand_number(number) == number
            && !(datagram.has_own || datagram.records.bytes().is_empty())
            && self.wrong_tags < MAX_GUESSES
            && self.incoming.verifies(
                number,
                if self.is_client {
                    covered_towards_client(datagram.tagged, scratch)
                } else {
                    datagram.tagged
                },
                datagram.tag,
            );
        is_next.then(|| {
            self.replay_window.record(number);
            self.note_length(bytes.len());
            datagram.records
        })
    }

    pub fn leave_out_replays(&self, footprint: &mut Footprint) {
        self.replay_window.leave_out_old(footprint);
    }

    #[inline(always)]
    fn note_length(&mut self, len: usize) {
        if len > self.unacked.longest {
            self.unacked.longest = len;
            self.unacked.is_news |= wire_len(self.address, len) > BASE_MTU;
        }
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
    use std::net::IpAddr;

    use hawser_wire::crypto::Secret;
    use hawser_wire::format::Kind;
    use hawser_wire::format::hop::Cookie;
    use hawser_wire::format::trunk::{self, Ack, RecordHead};
    use hawser_wire::{ConnectionId, Console, Outbox, Rate, Role, TokenClaims};

    use super::*;
    use crate::hop::link::Opening;
    use crate::hop::mtu::HopLimits;

    const CLIENT: ([u8; 4], u16) = ([192, 0, 2, 1], 1);

    /// With the first datagram of its client.
    fn opening() -> (Opening, Vec<u8>) {
        let claims = TokenClaims::new(ConnectionId(1), Role::Initiator, Rate(1), 1);
        let (shared, cookie) = (Secret::new([1; 32]), Cookie::default());
        let opening = Opening { shared, claims, client_key: [2; 32], cookie, path: 0 };
        let (mut client, mut outbox) =
            (Link::of_client(&opening, CLIENT.into()), Outbox::default());
        let head = RecordHead::new(Kind::Status, Console::FIRST, 1);
        client
            .appender(head, HopLimits { rate: Rate(1), mtu: 1_400 }, &mut outbox)
            .send(|out| out.push(1));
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
                server.appender(head, limits, &mut outbox).send(|out| out.extend(vec![1; len]));
                server.seal(0, false, &mut outbox);
                let sizes = Vec::from_iter(outbox.iter().map(|it| wire_len(address, it.1.len())));
                assert!(sizes.iter().sum::<usize>() > len, "seed {seed}");
                assert!(sizes.iter().all(|&it| it <= limits.mtu.into()), "seed {seed}");
            }
        }
        assert!(joined > 1_000, "only {joined} records were whole");
    }
}
