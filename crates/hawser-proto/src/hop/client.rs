//! The client side of a hop: opens a session with one server, and keeps it alive.

use std::net::SocketAddr;

use super::RENEW_AFTER;
use super::keys::{HopKeySet, HopKeys};
use crate::crypto::Entropy;
use crate::replay::{LossCounters, LossEstimate};
use crate::wire::hop::{
    Cookie, CookieReply, HopReport, Initial, InitialWithCookie, ObservedAddress, RelayStatus,
};
use crate::wire::{Header, Kind, Reader, split_tag, wire_len};
use crate::{DropReason, Outbox, Time, TimeDelta, Token};

/// Interval between hop reports. It is a little under five ticks, so every fifth tick sends one.
const REPORT_EVERY: TimeDelta = TimeDelta::from_millis(90);
/// How long the client retries with one cookie before it asks for a new one.
const JOIN_FOR: TimeDelta = TimeDelta::from_millis(250);
/// After this much silence the client asks for a new session, because the two sides' truncated
/// packet numbers may no longer match.
const ABANDON_AFTER: TimeDelta = TimeDelta::from_secs(1);

/// How long the client waits before it uses a cookie for a new address, in case a cookie for the
/// old address follows. A real NAT rebinding is delayed by this much. It is longer than the lead
/// that an attacker's copy of an Initial can gain on the slowest hop.
const DOUBT_FOR: TimeDelta = TimeDelta::from_millis(60);

/// State that is shared by all the [`HopClient`]s of one path.
pub struct Caller {
    /// Header template for packets to the server.
    pub header: Header,
    pub pass: Token,
    /// Random id of this process. See [`InitialWithCookie::instance`].
    pub instance: u64,
    pub entropy: Entropy,
}

/// One end's session with one server.
pub struct HopClient {
    pub address: SocketAddr,
    /// Nonce of the next Initial. It changes with each accepted cookie, so a cookie reply cannot be
    /// replayed.
    nonce: u64,
    /// This end's address, as the server saw it when the current session began.
    whereabouts: Option<ObservedAddress>,
    /// A cookie for a different address, and its arrival time. Either this end's address has
    /// changed, or an attacker's copy of the Initial reached the server first (compare RFC 9000,
    /// section 9.3.3).
    doubted: Option<(Cookie, Time)>,
    joining: Option<Box<Joining>>,
    sessions: Option<HopKeySet>,
    renew_at: Time,
    report_at: Time,
    /// Arrival time of the last authentic packet from the server.
    pub heard: Option<Time>,
    pub standing: RelayStatus,
    /// The server's last answer was that another process holds this end's session.
    pub taken: bool,
    /// The loss counters at the time of the last hop report.
    tallied: LossCounters,
    loss: LossEstimate,
}

/// A session that the server has not confirmed yet.
struct Joining {
    nonce: u64,
    cookie: Cookie,
    session: HopKeys,
    until: Time,
    sent: bool,
}

impl HopClient {
    pub fn new(address: SocketAddr, caller: &mut Caller) -> Self {
        Self {
            address,
            nonce: caller.entropy.u64(),
            whereabouts: None,
            doubted: None,
            joining: None,
            sessions: None,
            renew_at: Time::default(),
            report_at: Time::default(),
            heard: None,
            standing: RelayStatus::default(),
            taken: false,
            tallied: LossCounters::default(),
            loss: LossEstimate::default(),
        }
    }

    pub fn heard_within(&self, now: Time, span: TimeDelta) -> bool {
        self.heard.is_some_and(|heard| now - heard <= span)
    }

    /// Asks for a new session. The old one stays in use until the new one is confirmed.
    pub fn renew(&mut self) {
        (self.whereabouts, self.doubted) = (None, None);
        self.renew_at = Time::default();
    }

    /// Sends the next hop report at the next tick.
    pub fn hurry(&mut self) {
        self.report_at = Time::default();
    }

    /// Handles a datagram from the server. Returns its body if it is for the path layer, and `None`
    /// if the hop layer has consumed it.
    pub fn handle<'a>(
        &mut self,
        now: Time,
        caller: &mut Caller,
        kind: Kind,
        datagram: &'a [u8],
    ) -> Result<Option<&'a [u8]>, DropReason> {
        match kind {
            Kind::Initial | Kind::InitialWithCookie => Err(DropReason::Malformed),
            Kind::CookieReply => self.take_challenge(now, caller, datagram).map(|()| None),
            Kind::Status => {
                self.standing = RelayStatus::read(&mut Reader::new(self.open(now, datagram)?))?;
                Ok(None)
            }
            _ => self.open(now, datagram).map(Some),
        }
    }

    fn take_challenge(
        &mut self,
        now: Time,
        caller: &mut Caller,
        datagram: &[u8],
    ) -> Result<(), DropReason> {
        let (signed, mac) = split_tag(datagram)?;
        let mut reader = Reader::new(signed);
        reader.take(Header::LEN)?;
        let key = &caller.pass.key;
        let answers = |nonce: u64| key.verifies("challenge", &[&nonce.to_be_bytes(), signed], mac);
        match CookieReply::read(&mut reader)? {
            CookieReply::Cookie(cookie) if answers(self.nonce) => {
                if self.whereabouts.is_none_or(|known| known == cookie.whereabouts()) {
                    self.take_cookie(now, caller, cookie);
                } else {
                    self.doubted.get_or_insert((cookie, now));
                }
            }
            CookieReply::Taken if self.joining.as_ref().is_some_and(|it| answers(it.nonce)) => {
                self.taken = true;
            }
            // Usually the answer to an Initial that was repeated while the first was in flight.
            _ => return Err(DropReason::Replayed),
        }
        Ok(())
    }

    fn take_cookie(&mut self, now: Time, caller: &mut Caller, cookie: Cookie) {
        let nonce = std::mem::replace(&mut self.nonce, caller.entropy.u64());
        let session = HopKeys::new(&caller.pass.key, nonce, cookie, caller.header.towards);
        let until = now + JOIN_FOR;
        self.joining = Some(Box::new(Joining { nonce, cookie, session, until, sent: false }));
        self.doubted = None;
    }

    fn open<'a>(&mut self, now: Time, datagram: &'a [u8]) -> Result<&'a [u8], DropReason> {
        let opened =
            self.sessions.as_mut().map_or(Err(DropReason::UnknownStream), |it| it.open(datagram));
        let body = opened.or_else(|refusal| self.finish_joining(now, datagram).ok_or(refusal))?;
        self.heard = Some(now);
        self.taken = false;
        Ok(body)
    }

    fn finish_joining<'a>(&mut self, now: Time, datagram: &'a [u8]) -> Option<&'a [u8]> {
        let body = self.joining.as_mut()?.session.open(datagram).ok()?;
        let Joining { cookie, session, .. } = *self.joining.take()?;
        self.sessions = Some(HopKeySet::new(session, self.sessions.take()));
        self.whereabouts = Some(cookie.whereabouts());
        self.renew_at = now + RENEW_AFTER;
        self.tallied = LossCounters::default();
        Some(body)
    }

    /// Sends the InitialWithCookie, if one is due. This does not wait for the tick, because it is
    /// part of the time to recover from a restart.
    pub fn answer_challenge(
        &mut self,
        caller: &Caller,
        report: HopReport,
        outbox: &mut Outbox,
    ) -> usize {
        let Some(joining) = self.joining.as_mut().filter(|joining| !joining.sent) else { return 0 };
        joining.sent = true;
        let Joining { nonce, cookie, .. } = **joining;
        let join = InitialWithCookie { cookie_mac: cookie.mac, instance: caller.instance, report };
        self.call(caller, nonce, cookie.issued, Some(join), outbox)
    }

    /// Sends the periodic hop report. Also sends an Initial if the server has been silent for
    /// longer than `silence_limit`.
    pub fn tick(
        &mut self,
        now: Time,
        caller: &mut Caller,
        report: HopReport,
        patience: TimeDelta,
        outbox: &mut Outbox,
    ) -> usize {
        // If the server was heard after the deferred cookie came, the old address still works.
        if let Some((cookie, since)) = self.doubted.take_if(|(_, since)| now - *since >= DOUBT_FOR)
            && (self.heard < Some(since) || now >= self.renew_at)
        {
            self.take_cookie(now, caller, cookie);
        }
        let mut bytes = 0;
        if let Some(sessions) = self.sessions.as_ref().filter(|_| now >= self.report_at) {
            let tally = sessions.current.counters();
            self.loss.update(std::mem::replace(&mut self.tallied, tally), tally, REPORT_EVERY);
            let report = HopReport { loss: self.loss.loss(), ..report };
            bytes += self.send(caller.header.with(Kind::Status), outbox, |out| report.write(out));
            self.report_at = now + REPORT_EVERY;
        }
        if let Some(joining) = self.joining.as_mut().filter(|joining| now < joining.until) {
            joining.sent = false;
            bytes += self.answer_challenge(caller, report, outbox);
        } else if now >= self.renew_at || !self.heard_within(now, patience) {
            let keep = now < self.renew_at && self.heard_within(now, ABANDON_AFTER);
            let kept = self.sessions.as_ref().filter(|_| keep);
            let session = kept.map_or(Time::default(), |sessions| sessions.current.issued);
            bytes += self.call(caller, self.nonce, session, None, outbox);
        }
        bytes
    }

    fn call(
        &self,
        caller: &Caller,
        nonce: u64,
        session: Time,
        join: Option<InitialWithCookie>,
        outbox: &mut Outbox,
    ) -> usize {
        let header = caller.header.with(if join.is_some() {
            Kind::InitialWithCookie
        } else {
            Kind::Initial
        });
        let len = outbox.push(header.path, self.address, |out| {
            let start = out.len();
            out.extend(header.bytes());
            Initial { terms: caller.pass.terms(), nonce, session }.write(out);
            if let Some(join) = join {
                join.write(out);
            }
            out.extend(caller.pass.key.mac("call", &[&out[start..]]));
        });
        wire_len(self.address, len)
    }

    /// Sends a datagram if there is a session. Returns its size with IP and UDP headers.
    pub fn send(
        &mut self,
        header: Header,
        outbox: &mut Outbox,
        write: impl FnOnce(&mut Vec<u8>),
    ) -> usize {
        let Some(HopKeySet { current, .. }) = &mut self.sessions else { return 0 };
        let len = outbox.push(header.path, self.address, |out| current.seal(header, out, write));
        wire_len(self.address, len)
    }
}
