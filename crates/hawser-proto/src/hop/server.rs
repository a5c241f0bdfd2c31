//! The server side of a hop: checks tokens, validates addresses and holds sessions.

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

/// How long a cookie is accepted after it was issued.
const COOKIE_LIFE: TimeDelta = TimeDelta::from_secs(4);
/// Idle timeout of a session. It must be longer than [`COOKIE_LIFE`], or a replayed
/// InitialWithCookie could restart the session's packet numbers under the same keys.
const SEAT_LIFE: TimeDelta = TimeDelta::from_secs(5);
/// Idle timeout of a session that the relay is forwarding a stream to. A hop that is cut in one
/// direction only still delivers. After this time the clock bound has loosened by 12 ms anyway.
const FED_SEAT_LIFE: TimeDelta = TimeDelta::from_secs(60);

/// Status packets use at most 1/16 of a hop's rate. On a slow hop they would otherwise displace
/// heartbeats.
const STANDING_PARTS: u64 = 16;

/// Checks tokens and issues cookies. It keeps no state for a client until the client has shown a
/// valid token and proved its address.
pub struct HopServer {
    pub secrets: Vec<PoolSecret>,
    /// Random for each process, so that cookies from before a restart are invalid.
    cookie_key: Secret,
}

/// What the server's owner must do after an Initial or an InitialWithCookie.
pub enum Answer {
    /// Nothing: the client was sent a cookie reply.
    Challenged,
    /// The client already has this session. Send it a [`RelayStatus`].
    Seated,
    /// Install this new session, and send the client a [`RelayStatus`].
    Admit(Box<HopSession>),
}

impl HopServer {
    pub fn new(secrets: Vec<PoolSecret>, cookie_key: Secret) -> Self {
        Self { secrets, cookie_key }
    }

    /// Handles an Initial or an InitialWithCookie. `session` is the existing session for the same
    /// stream, path and role. The steps are those of `docs/protocol.md`, section 3.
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

/// The server's state for one client.
pub struct HopSession {
    sessions: HopKeySet,
    /// Header template for packets to the client.
    header: Header,
    /// The client's validated address. Only a new cookie changes it, so a copied datagram cannot
    /// redirect the stream.
    pub address: SocketAddr,
    /// The local address that the client sent to. Replies must come from it, or the client's NAT
    /// drops them.
    pub called: Option<IpAddr>,
    /// Arrival time of the last authentic packet from the client.
    pub heard: Time,
    /// Limits what the client sends to its token's rate.
    pub from_caller: Pacer,
    /// Limits what is sent to the client to its hop's rate.
    pub to_caller: Pacer,
    pub report: HopReport,
    pub terms: TokenClaims,
    instance: u64,
    tell_at: Time,
}

impl HopSession {
    /// Replaces the session in `slot`. If that belongs to the same process, its packets in flight
    /// are still accepted.
    pub fn occupy(mut self, place: &mut Option<Self>) {
        if let Some(old) = place.take() {
            self.from_caller.spend_like(&old.from_caller);
            if old.instance == self.instance {
                self.sessions = HopKeySet::new(self.sessions.current, Some(old.sessions));
            }
        }
        *place = Some(self);
    }

    /// Returns the body of a datagram that is authentic and not a replay.
    pub fn open<'a>(&mut self, now: Time, datagram: &'a [u8]) -> Result<&'a [u8], DropReason> {
        let body = self.sessions.open(datagram)?;
        self.heard = now;
        Ok(body)
    }

    /// Handles the body of the client's Status packet.
    pub fn hear_report(&mut self, body: &[u8]) -> Result<(), DropReason> {
        self.report = HopReport::read(&mut Reader::new(body))?;
        self.to_caller.set_rate(self.terms.rate.min(self.report.rate));
        Ok(())
    }

    /// Sends the client a datagram. Returns its size with IP and UDP headers.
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

    /// Sends the client a Status packet, subject to a rate limit. Anyone can replay the Initial
    /// that asks for one, and a flood of answers would fill the client's hop.
    pub fn tell(&mut self, now: Time, standing: RelayStatus, outbox: &mut Outbox) {
        if now >= self.tell_at {
            let bytes = self.send(Kind::Status, outbox, |out| standing.write(out));
            self.to_caller.spend(now, bytes);
            self.tell_at = now + (self.to_caller.time_for(bytes) * STANDING_PARTS).max(TICK / 4);
        }
    }

    /// Whether the session is idle, too old to use, or its token has expired. `forwarding` says
    /// whether the relay is forwarding a stream to this client.
    pub fn has_lapsed(&self, now: Time, unix_seconds: u64, fed: bool) -> bool {
        let age = now - self.issued();
        now - self.heard > if fed { FED_SEAT_LIFE } else { SEAT_LIFE }
            || age > RENEW_AFTER * 2
            || (age > SEAT_LIFE && self.terms.expires <= unix_seconds)
    }

    fn issued(&self) -> Time {
        self.sessions.current.issued
    }

    /// Whether this session's client keeps the session against a rival process. This is the
    /// receiver's rule for a second sender. Without it, a rival that the receiver refuses could
    /// still take the first sender's paths.
    fn resists(&self, now: Time, instance: u64, rival: &HopReport) -> bool {
        instance != self.instance
            && now - self.heard < TAKEOVER_AFTER
            && rival.rank() <= self.report.rank()
    }
}
