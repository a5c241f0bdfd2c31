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
use crate::{
    DropReason, KEEP_ALIVE_RANGE, Outbox, PoolSecret, TAKEOVER_AFTER, TICK, Time, TimeDelta,
    TokenClaims,
};

/// How long a cookie is accepted after it was issued.
const COOKIE_LIFETIME: TimeDelta = TimeDelta::from_secs(4);
/// Idle timeout of a session. It must be longer than [`COOKIE_LIFETIME`], or a replayed
/// InitialWithCookie could restart the session's packet numbers under the same keys.
const IDLE_TIMEOUT: TimeDelta = TimeDelta::from_secs(5);
/// Idle timeout of a session that the relay is forwarding a connection to. A hop that is cut in one
/// direction only still delivers. After this time the clock bound has loosened by 12 ms anyway.
const FORWARDING_IDLE_TIMEOUT: TimeDelta = TimeDelta::from_secs(60);

/// The silence after which a lower generation may take a session. A client that is still waiting for
/// its peer sends only hop reports, and this allows for the loss of three.
const LOWER_TAKEOVER_AFTER: TimeDelta = TimeDelta::from_millis(450);

/// Status packets use at most 1/16 of a hop's rate. On a slow hop they would otherwise displace
/// control packets.
const STATUS_RATE_DIVISOR: u64 = 16;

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
    CookieSent,
    /// The client already has this session. Send it a [`RelayStatus`].
    AlreadyAdmitted,
    /// The client was refused, because another process holds the session. Call
    /// [`HopSession::contest`], and wake that process if it is idle.
    Contested,
    /// Install this new session, and send the client a [`RelayStatus`].
    Admit(Box<HopSession>),
}

impl HopServer {
    pub fn new(secrets: Vec<PoolSecret>, cookie_key: Secret) -> Self {
        Self { secrets, cookie_key }
    }

    /// Handles an Initial or an InitialWithCookie. `session` is the existing session for the same
    /// connection, path and role. The steps are those of `docs/protocol.md`, section 3.
    pub fn handle_initial(
        &self,
        now: Time,
        unix_seconds: u64,
        from: SocketAddr,
        datagram: &[u8],
        session: Option<&HopSession>,
        outbox: &mut Outbox,
    ) -> Result<Answer, DropReason> {
        let header = Header::parse(datagram)?;
        let (signed, mac) = split_tag(datagram)?;
        let mut reader = Reader::after_header(signed)?;
        let Initial { claims, nonce, issued } = Initial::read(&mut reader)?;
        let mut token_keys = self.secrets.iter().map(|secret| secret.issue(claims).key);
        let key = token_keys
            .find(|key| key.verifies("initial", &[signed], mac))
            .ok_or(DropReason::WrongToken)?;
        if claims.connection != header.connection || claims.role != header.towards.peer() {
            return Err(DropReason::WrongToken);
        }
        if claims.expires <= unix_seconds {
            return Err(DropReason::ExpiredToken);
        }
        if session.is_some_and(|session| session.issued() == issued && session.address == from) {
            return Ok(Answer::AlreadyAdmitted);
        }

        let mut send_reply = |reply: CookieReply| {
            outbox.push(header.path, from, |out| {
                let start = out.len();
                out.extend(header.answer(Kind::CookieReply).bytes());
                reply.write(out);
                out.extend(key.mac("cookie reply", &[&nonce.to_be_bytes(), &out[start..]]));
            })
        };
        if header.kind == Kind::Initial {
            send_reply(CookieReply::Cookie(self.cookie(&key, now, from, header, nonce)));
            return Ok(Answer::CookieSent);
        }

        let InitialWithCookie { cookie_mac, instance, report } =
            InitialWithCookie::read(&mut reader)?;
        let cookie = self.cookie(&key, issued, from, header, nonce);
        if !bool::from(subtle::ConstantTimeEq::ct_eq(&cookie.mac[..], &cookie_mac))
            || now - issued > COOKIE_LIFETIME
            || session.is_some_and(|session| session.issued() >= issued)
        {
            return Err(DropReason::Replayed);
        }
        if session.is_some_and(|session| session.outranks(now, instance, &report)) {
            send_reply(CookieReply::Taken);
            return Ok(Answer::Contested);
        }
        let header = header.answer(Kind::Status);
        Ok(Answer::Admit(Box::new(HopSession {
            keys: HopKeySet::new(HopKeys::new(&key, nonce, cookie, header.towards), None),
            header,
            address: from,
            local_ip: None,
            heard: now,
            inbound: Pacer::new(claims.rate),
            outbound: Pacer::new(claims.rate.min(report.rate)),
            report,
            claims,
            instance,
            next_status_at: now,
            contested_at: Time::default(),
        })))
    }

    fn cookie(
        &self,
        token_key: &Secret,
        issued: Time,
        to: SocketAddr,
        header: Header,
        nonce: u64,
    ) -> Cookie {
        let ip = match to.ip() {
            IpAddr::V4(ip) => ip.to_ipv6_mapped(),
            IpAddr::V6(ip) => ip,
        };
        let (ip, port, header) =
            (ip.octets(), to.port().to_be_bytes(), header.with(Kind::Initial).bytes());
        let parts: [&[u8]; 5] =
            [&issued.as_nanos().to_be_bytes(), &ip, &port, &header, &nonce.to_be_bytes()];
        let mut mac = self.cookie_key.mac("cookie", &parts);
        let observed_address: ObservedAddress =
            token_key.derive("observed address", &[&ip, &port]).prefix();
        mac[..observed_address.len()].copy_from_slice(&observed_address);
        Cookie { issued, mac }
    }
}

/// The server's state for one client.
pub struct HopSession {
    keys: HopKeySet,
    /// Header template for packets to the client.
    header: Header,
    /// The client's validated address. Only a new cookie changes it, so a copied datagram cannot
    /// redirect the connection.
    pub address: SocketAddr,
    /// The local address that the client sent to. Replies must come from it, or the client's NAT
    /// drops them.
    pub local_ip: Option<IpAddr>,
    /// Arrival time of the last authentic packet from the client.
    pub heard: Time,
    /// Limits what the client sends to its token's rate.
    pub inbound: Pacer,
    /// Limits what is sent to the client to its hop's rate.
    pub outbound: Pacer,
    pub report: HopReport,
    pub claims: TokenClaims,
    instance: u64,
    next_status_at: Time,
    /// When a rival first asked for this session since the client was last heard.
    contested_at: Time,
}

impl HopSession {
    /// Replaces the session in `slot`. If that belongs to the same process, its packets in flight
    /// are still accepted.
    pub fn install(mut self, slot: &mut Option<Self>) {
        if let Some(old) = slot.take() {
            self.inbound.inherit_backlog(&old.inbound);
            if old.instance == self.instance {
                self.keys = HopKeySet::new(self.keys.current, Some(old.keys));
            }
        }
        *slot = Some(self);
    }

    /// Returns the body of a datagram that is authentic and not a replay.
    pub fn open<'a>(&mut self, now: Time, datagram: &'a [u8]) -> Result<&'a [u8], DropReason> {
        let body = self.keys.open(datagram)?;
        self.heard = now;
        Ok(body)
    }

    /// Handles the body of the client's Status packet.
    pub fn handle_report(&mut self, body: &[u8]) -> Result<(), DropReason> {
        self.report = HopReport::read(&mut Reader::new(body))?;
        self.outbound.set_rate(self.claims.rate.min(self.report.rate));
        Ok(())
    }

    /// Sends the client a datagram. Returns its size with IP and UDP headers.
    pub fn send(
        &mut self,
        kind: Kind,
        outbox: &mut Outbox,
        write: impl FnOnce(&mut Vec<u8>),
    ) -> usize {
        let (header, keys) = (self.header.with(kind), &mut self.keys.current);
        let len = outbox.push(header.path, self.address, |out| keys.seal(header, out, write));
        outbox.set_from(outbox.transmits().len() - 1, self.local_ip);
        wire_len(self.address, len)
    }

    /// Sends the client a Status packet, subject to a rate limit. Anyone can replay the Initial
    /// that asks for one, and a flood of answers would fill the client's hop.
    pub fn send_status(&mut self, now: Time, status: RelayStatus, outbox: &mut Outbox) {
        if now >= self.next_status_at {
            let bytes = self.send(Kind::Status, outbox, |out| status.write(out));
            self.outbound.spend(now, bytes);
            self.next_status_at =
                now + (self.outbound.time_for(bytes) * STATUS_RATE_DIVISOR).max(TICK / 4);
        }
    }

    /// Whether the session is idle, too old to use, or its token has expired. `forwarding` says
    /// whether the relay is forwarding a connection to this client.
    pub fn has_expired(&self, now: Time, unix_seconds: u64, forwarding: bool) -> bool {
        let age = now - self.issued();
        let timeout = if forwarding { FORWARDING_IDLE_TIMEOUT } else { IDLE_TIMEOUT };
        now - self.heard > timeout + self.idle_allowance() * 2
            || age > RENEW_AFTER * 2
            || (age > IDLE_TIMEOUT && self.claims.expires <= unix_seconds)
    }

    /// How much longer the client may be silent because it is idle: one hop report interval, and one
    /// tick to spare.
    pub fn idle_allowance(&self) -> TimeDelta {
        (self.report.tick.min(*KEEP_ALIVE_RANGE.end()) - TICK) * 6
    }

    pub fn is_idle(&self) -> bool {
        self.report.tick > TICK
    }

    /// Whether `other` belongs to the same process.
    pub fn is_same_process(&self, other: &Self) -> bool {
        self.instance == other.instance
    }

    /// Notes that a rival has asked for this session, and was refused.
    pub fn contest(&mut self, now: Time) {
        if self.contested_at <= self.heard {
            self.contested_at = now;
        }
    }

    fn issued(&self) -> Time {
        self.keys.current.issued
    }

    /// Whether this session's client keeps the session against a rival process. This is the
    /// responder's rule for a second initiator. Without it, a rival that the responder refuses could
    /// still take the first initiator's paths.
    fn outranks(&self, now: Time, instance: u64, rival: &HopReport) -> bool {
        // An idle client is woken by the rival's first attempt, and its silence counts from then.
        let expected = self.heard + self.idle_allowance();
        let silent_from =
            if self.contested_at > self.heard { self.contested_at.min(expected) } else { expected };
        let is_lower = rival.generation < self.report.generation;
        instance != self.instance
            && now - silent_from < if is_lower { LOWER_TAKEOVER_AFTER } else { TAKEOVER_AFTER }
            && rival.rank() <= self.report.rank()
    }
}
