//! The answering side of a hop.

use std::net::{IpAddr, SocketAddr};

use super::RENEW_AFTER;
use super::keys::{HopKeySet, HopKeys};
use crate::crypto::Secret;
use crate::pacer::Pacer;
use crate::wire::hop::{
    Cookie, CookieReply, HopReport, Initial, InitialWithCookie, ObservedAddress, RelayStatus,
};
use crate::wire::{Header, Kind, Reader, split_tag, wire_len};
use crate::{DropReason, Outbox, PoolSecret, TAKEOVER_AFTER, TICK, Time, TimeDelta, TokenClaims};

/// How long a cookie can be joined with.
const COOKIE_LIFE: TimeDelta = TimeDelta::from_secs(4);
/// How long a silent seat is kept. It outlives its cookie, or a replayed join could start the
/// session's counters again.
const SEAT_LIFE: TimeDelta = TimeDelta::from_secs(5);
/// How long it is kept while there is a stream to send it. A hop that is cut one way only still
/// delivers, and by then the clock bound has loosened by 12 ms anyway.
const FED_SEAT_LIFE: TimeDelta = TimeDelta::from_secs(60);

/// Standings take at most one part in so many of a hop, or on a thin one they crowd out heartbeats.
const STANDING_PARTS: u64 = 16;

/// Checks passes and hands out cookies. It keeps nothing for a caller until that has shown a good
/// pass and proved its address.
pub struct HopServer {
    pub secrets: Vec<PoolSecret>,
    /// Drawn at start, so that nothing from before a restart opens the door.
    cookie_key: Secret,
}

/// What the door's owner has to do about a knock or a join.
pub enum Answer {
    /// Nothing: the caller was sent a challenge.
    Challenged,
    /// The caller has its seat already, and wants to hear its [`RelayStatus`].
    Seated,
    /// Give the caller a seat, and tell it its [`RelayStatus`].
    Admit(Box<HopSession>),
}

impl HopServer {
    pub fn new(secrets: Vec<PoolSecret>, cookie_key: Secret) -> Self {
        Self { secrets, cookie_key }
    }

    /// Handles a knock or a join for the place that `seat` now holds.
    pub fn answer(
        &self,
        now: Time,
        unix_seconds: u64,
        from: SocketAddr,
        datagram: &[u8],
        seat: Option<&HopSession>,
        outbox: &mut Outbox,
    ) -> Result<Answer, DropReason> {
        let header = Header::parse(datagram)?;
        let (signed, mac) = split_tag(datagram)?;
        let mut reader = Reader::new(signed);
        reader.take(Header::LEN)?;
        let knock = Initial::read(&mut reader)?;
        let Initial { terms, nonce, session } = knock;
        let mut keys = self.secrets.iter().map(|secret| secret.issue(terms).key);
        let key =
            keys.find(|key| key.verifies("call", &[signed], mac)).ok_or(DropReason::Forged)?;
        if terms.stream != header.stream || terms.role != header.towards.peer() {
            return Err(DropReason::Forged);
        }
        if terms.expires <= unix_seconds {
            return Err(DropReason::ExpiredPass);
        }
        if seat.is_some_and(|seat| seat.issued() == session && seat.address == from) {
            return Ok(Answer::Seated);
        }

        let mut challenge = |challenge: CookieReply| {
            outbox.push(header.path, from, |out| {
                let start = out.len();
                out.extend(header.answer(Kind::CookieReply).bytes());
                challenge.write(out);
                out.extend(key.mac("challenge", &[&nonce.to_be_bytes(), &out[start..]]));
            })
        };
        if header.kind == Kind::Initial {
            challenge(CookieReply::Cookie(self.cookie(&key, now, from, header, nonce)));
            return Ok(Answer::Challenged);
        }

        let InitialWithCookie { cookie_mac, instance, report } =
            InitialWithCookie::read(&mut reader)?;
        let cookie = self.cookie(&key, session, from, header, nonce);
        if !bool::from(subtle::ConstantTimeEq::ct_eq(&cookie.mac[..], &cookie_mac))
            || now - session > COOKIE_LIFE
            || seat.is_some_and(|seat| seat.issued() >= session)
        {
            return Err(DropReason::Replayed);
        }
        if seat.is_some_and(|seat| seat.resists(now, instance, &report)) {
            challenge(CookieReply::Taken);
            return Err(DropReason::NoRoom);
        }
        let header = header.answer(Kind::Status);
        Ok(Answer::Admit(Box::new(HopSession {
            sessions: HopKeySet::new(HopKeys::new(&key, nonce, cookie, header.towards), None),
            header,
            address: from,
            called: None,
            heard: now,
            from_caller: Pacer::new(terms.rate),
            to_caller: Pacer::new(terms.rate.min(report.rate)),
            report,
            terms,
            instance,
            tell_at: now,
        })))
    }

    fn cookie(
        &self,
        pass_key: &Secret,
        issued: Time,
        to: SocketAddr,
        header: Header,
        nonce: u64,
    ) -> Cookie {
        let ip = match to.ip() {
            IpAddr::V4(ip) => ip.to_ipv6_mapped(),
            IpAddr::V6(ip) => ip,
        };
        let (ip, port, place) =
            (ip.octets(), to.port().to_be_bytes(), header.with(Kind::Initial).bytes());
        let parts: [&[u8]; 5] =
            [&issued.as_nanos().to_be_bytes(), &ip, &port, &place, &nonce.to_be_bytes()];
        let mut mac = self.cookie_key.mac("cookie", &parts);
        let whereabouts: ObservedAddress = pass_key.derive("whereabouts", &[&ip, &port]).prefix();
        mac[..whereabouts.len()].copy_from_slice(&whereabouts);
        Cookie { issued, mac }
    }
}

/// One end's place behind a door.
pub struct HopSession {
    sessions: HopKeySet,
    /// For what goes to the caller.
    header: Header,
    /// Only a join moves it, so a copied datagram cannot redirect the stream.
    pub address: SocketAddr,
    /// Which of this host's addresses the caller joined at. Its NAT admits no other.
    pub called: Option<IpAddr>,
    pub heard: Time,
    /// What the caller sends, against its pass's rate.
    pub from_caller: Pacer,
    /// What it is sent, against its hop's.
    pub to_caller: Pacer,
    pub report: HopReport,
    pub terms: TokenClaims,
    instance: u64,
    tell_at: Time,
}

impl HopSession {
    /// Moves into `place`, still accepting what the same caller sent under its last session.
    pub fn occupy(mut self, place: &mut Option<Self>) {
        if let Some(old) = place.take() {
            self.from_caller.spend_like(&old.from_caller);
            if old.instance == self.instance {
                self.sessions = HopKeySet::new(self.sessions.current, Some(old.sessions));
            }
        }
        *place = Some(self);
    }

    /// The body of a datagram from the caller.
    pub fn open<'a>(&mut self, now: Time, datagram: &'a [u8]) -> Result<&'a [u8], DropReason> {
        let body = self.sessions.open(datagram)?;
        self.heard = now;
        Ok(body)
    }

    /// Takes in the body of the caller's status datagram.
    pub fn hear_report(&mut self, body: &[u8]) -> Result<(), DropReason> {
        self.report = HopReport::read(&mut Reader::new(body))?;
        self.to_caller.set_rate(self.terms.rate.min(self.report.rate));
        Ok(())
    }

    /// Sends the caller a datagram, and returns what it costs on the wire.
    pub fn send(
        &mut self,
        kind: Kind,
        outbox: &mut Outbox,
        write: impl FnOnce(&mut Vec<u8>),
    ) -> usize {
        let (header, session) = (self.header.with(kind), &mut self.sessions.current);
        let len = outbox.push(header.path, self.address, |out| session.seal(header, out, write));
        outbox.set_from(outbox.transmits().len() - 1, self.called);
        wire_len(self.address, len)
    }

    /// Tells the caller its standing. Anyone can replay the knock that asks for it, so it is
    /// told only so often, or a flood of them would fill the caller's hop.
    pub fn tell(&mut self, now: Time, standing: RelayStatus, outbox: &mut Outbox) {
        if now >= self.tell_at {
            let bytes = self.send(Kind::Status, outbox, |out| standing.write(out));
            self.to_caller.spend(now, bytes);
            self.tell_at = now + (self.to_caller.time_for(bytes) * STANDING_PARTS).max(TICK / 4);
        }
    }

    /// Whether the caller has gone, or has overstayed its pass or its session.
    pub fn has_lapsed(&self, now: Time, unix_seconds: u64, fed: bool) -> bool {
        let age = now - self.issued();
        now - self.heard > if fed { FED_SEAT_LIFE } else { SEAT_LIFE }
            || age > RENEW_AFTER * 2
            || (age > SEAT_LIFE && self.terms.expires <= unix_seconds)
    }

    fn issued(&self) -> Time {
        self.sessions.current.issued
    }

    /// The receiver's rule for a second sender, applied to the seat: otherwise a rival that the
    /// receiver refuses could still take the first one's paths.
    fn resists(&self, now: Time, instance: u64, rival: &HopReport) -> bool {
        instance != self.instance
            && now - self.heard < TAKEOVER_AFTER
            && rival.rank() <= self.report.rank()
    }
}
