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
/// A longer silence is left out of the hop's loss rate. The relay would otherwise recode for loss
/// that has ended, in place of the sender's repairs for the loss on the other hop.
const OUTAGE: TimeDelta = TimeDelta::from_millis(45);
/// For the same reason, the reported loss rate is at most this many times that of the last few
/// hundred packets. The factor allows for the quiet times between bursts.
const MAX_LOSS_OVER_RECENT: f64 = 16.0;
/// How long the client retries with one cookie.
const COOKIE_RETRY_FOR: TimeDelta = TimeDelta::from_millis(250);
/// If a cookie gets no answer for this long, the client asks for a new one as well. The server may
/// have restarted, and it then ignores the old one.
const DOUBT_COOKIE_AFTER: TimeDelta = TimeDelta::from_millis(40);
/// After this much silence the client asks for a new session, because the two sides' truncated
/// packet numbers may no longer match.
const ABANDON_AFTER: TimeDelta = TimeDelta::from_secs(1);

/// How long the client waits before it uses a cookie for a new address, in case a cookie for the
/// old address follows. A real NAT rebinding is delayed by this much. It is longer than the lead
/// that an attacker's copy of an Initial can gain on the slowest hop.
const DEFER_COOKIE_FOR: TimeDelta = TimeDelta::from_millis(60);

/// State that is shared by all the [`HopClient`]s of one path.
pub struct ClientContext {
    /// Header template for packets to the server.
    pub header: Header,
    pub token: Token,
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
    observed_address: Option<ObservedAddress>,
    /// A cookie for a different address, and its arrival time. Either this end's address has
    /// changed, or an attacker's copy of the Initial reached the server first (compare RFC 9000,
    /// section 9.3.3).
    deferred_cookie: Option<(Cookie, Time)>,
    pending: Option<Box<PendingSession>>,
    keys: Option<HopKeySet>,
    renew_at: Time,
    report_at: Time,
    /// Arrival time of the last authentic packet from the server.
    pub heard: Option<Time>,
    pub status: RelayStatus,
    /// The server's last answer was that another process holds this end's session.
    pub taken: bool,
    /// The loss counters at the time of the last hop report.
    reported_counters: LossCounters,
    loss: LossEstimate,
    recent_loss: LossEstimate<300>,
}

/// A session that the server has not confirmed yet.
struct PendingSession {
    nonce: u64,
    cookie: Cookie,
    keys: HopKeys,
    since: Time,
    /// When the server last showed that it knows the cookie.
    answered_at: Time,
    sent: bool,
}

impl HopClient {
    pub fn new(address: SocketAddr, context: &mut ClientContext) -> Self {
        Self {
            address,
            nonce: context.entropy.u64(),
            observed_address: None,
            deferred_cookie: None,
            pending: None,
            keys: None,
            renew_at: Time::default(),
            report_at: Time::default(),
            heard: None,
            status: RelayStatus::default(),
            taken: false,
            reported_counters: LossCounters::default(),
            loss: LossEstimate::default(),
            recent_loss: LossEstimate::default(),
        }
    }

    pub fn heard_within(&self, now: Time, duration: TimeDelta) -> bool {
        self.heard.is_some_and(|heard| now - heard <= duration)
    }

    /// Takes `idle` off the silence and puts it on the report timer. Nothing was expected in that
    /// time, so every limit here counts ticks, also while they are far apart.
    pub fn skip_idle_time(&mut self, now: Time, idle: TimeDelta) {
        self.heard = self.heard.map(|heard| (heard + idle).min(now));
        self.report_at += idle;
    }

    /// Asks for a new session. The old one stays in use until the new one is confirmed.
    pub fn renew(&mut self) {
        (self.observed_address, self.deferred_cookie) = (None, None);
        self.renew_at = Time::default();
    }

    /// Sends the next hop report at the next tick.
    pub fn report_now(&mut self) {
        self.report_at = Time::default();
    }

    /// Handles a datagram from the server. Returns its body if it is for the path layer, and `None`
    /// if the hop layer has consumed it.
    pub fn handle<'a>(
        &mut self,
        now: Time,
        context: &mut ClientContext,
        kind: Kind,
        datagram: &'a [u8],
    ) -> Result<Option<&'a [u8]>, DropReason> {
        match kind {
            Kind::Initial | Kind::InitialWithCookie => Err(DropReason::Malformed),
            Kind::CookieReply => self.handle_cookie_reply(now, context, datagram).map(|()| None),
            Kind::Status => {
                self.status =
                    RelayStatus::read(&mut Reader::new(self.open(now, context, datagram)?))?;
                Ok(None)
            }
            _ => self.open(now, context, datagram).map(Some),
        }
    }

    fn handle_cookie_reply(
        &mut self,
        now: Time,
        context: &mut ClientContext,
        datagram: &[u8],
    ) -> Result<(), DropReason> {
        let (signed, mac) = split_tag(datagram)?;
        let mut reader = Reader::after_header(signed)?;
        let key = &context.token.key;
        let is_reply_to =
            |nonce: u64| key.verifies("cookie reply", &[&nonce.to_be_bytes(), signed], mac);
        match CookieReply::read(&mut reader)? {
            CookieReply::Cookie(cookie) if is_reply_to(self.nonce) => {
                if self.observed_address.is_none_or(|known| known == cookie.observed_address()) {
                    self.accept_cookie(now, context, cookie);
                } else {
                    self.deferred_cookie.get_or_insert((cookie, now));
                    // An idle end would not use it until its next keep-alive.
                    self.status.wake = true;
                }
            }
            CookieReply::Taken => {
                let pending = self.pending.as_mut().filter(|it| is_reply_to(it.nonce));
                pending.ok_or(DropReason::Replayed)?.answered_at = now;
                self.taken = true;
            }
            // Usually the answer to an Initial that was repeated while the first was in flight.
            CookieReply::Cookie(_) => return Err(DropReason::Replayed),
        }
        Ok(())
    }

    fn accept_cookie(&mut self, now: Time, context: &mut ClientContext, cookie: Cookie) {
        let nonce = std::mem::replace(&mut self.nonce, context.entropy.u64());
        let keys = HopKeys::new(&context.token.key, nonce, cookie, context.header.towards);
        let pending =
            PendingSession { nonce, cookie, keys, since: now, answered_at: now, sent: false };
        self.pending = Some(Box::new(pending));
        tracing::debug!(path = context.header.path, server = %self.address, "cookie accepted");
        self.deferred_cookie = None;
    }

    fn open<'a>(
        &mut self,
        now: Time,
        context: &mut ClientContext,
        datagram: &'a [u8],
    ) -> Result<&'a [u8], DropReason> {
        let opened =
            self.keys.as_mut().map_or(Err(DropReason::UnknownConnection), |it| it.open(datagram));
        let body =
            opened.or_else(|reason| self.confirm_pending(now, context, datagram).ok_or(reason))?;
        if let Some(keys) = self.keys.as_ref().filter(|_| !self.heard_within(now, OUTAGE)) {
            self.reported_counters = keys.current.counters();
        }
        self.heard = Some(now);
        self.taken = false;
        Ok(body)
    }

    fn confirm_pending<'a>(
        &mut self,
        now: Time,
        context: &mut ClientContext,
        datagram: &'a [u8],
    ) -> Option<&'a [u8]> {
        let body = self.pending.as_mut()?.keys.open(datagram).ok()?;
        let PendingSession { cookie, keys, .. } = *self.pending.take()?;
        self.keys = Some(HopKeySet::new(keys, self.keys.take()));
        self.observed_address = Some(cookie.observed_address());
        // A cookie that was asked for in doubt is no longer wanted.
        (self.nonce, self.deferred_cookie) = (context.entropy.u64(), None);
        self.renew_at = now + RENEW_AFTER;
        tracing::debug!(path = context.header.path, server = %self.address, "hop session opened");
        self.reported_counters = LossCounters::default();
        Some(body)
    }

    /// Sends the InitialWithCookie, if one is due. This does not wait for the tick, because it is
    /// part of the time to recover from a restart.
    pub fn send_pending_initial(
        &mut self,
        context: &ClientContext,
        report: HopReport,
        outbox: &mut Outbox,
    ) -> usize {
        let Some(pending) = self.pending.as_mut().filter(|pending| !pending.sent) else { return 0 };
        pending.sent = true;
        let PendingSession { nonce, cookie, .. } = **pending;
        let with_cookie =
            InitialWithCookie { cookie_mac: cookie.mac, instance: context.instance, report };
        self.send_initial(context, nonce, cookie.issued, Some(with_cookie), outbox)
    }

    /// Sends the periodic hop report. Also sends an Initial if the server has been silent for
    /// longer than `silence_limit`.
    pub fn tick(
        &mut self,
        now: Time,
        context: &mut ClientContext,
        report: HopReport,
        silence_limit: TimeDelta,
        outbox: &mut Outbox,
    ) -> usize {
        // If the server was heard after the deferred cookie came, the old address still works.
        if let Some((cookie, since)) =
            self.deferred_cookie.take_if(|(_, since)| now - *since >= DEFER_COOKIE_FOR)
            && (self.heard < Some(since) || now >= self.renew_at)
        {
            self.accept_cookie(now, context, cookie);
        }
        let mut bytes = 0;
        if let Some(keys) = self.keys.as_ref().filter(|_| now >= self.report_at) {
            let counters = keys.current.counters();
            let before = std::mem::replace(&mut self.reported_counters, counters);
            self.loss.update(before, counters, REPORT_EVERY);
            self.recent_loss.update(before, counters, REPORT_EVERY);
            let loss = self.loss.loss().min(self.recent_loss.loss() * MAX_LOSS_OVER_RECENT);
            let report = HopReport { loss, ..report };
            bytes += self.send(context.header.with(Kind::Status), outbox, |out| report.write(out));
            self.report_at = now + REPORT_EVERY;
        }
        if let Some(pending) = self.pending.as_mut().filter(|it| now - it.since < COOKIE_RETRY_FOR)
        {
            pending.sent = false;
            let trusted = now - pending.answered_at < DOUBT_COOKIE_AFTER;
            bytes += self.send_pending_initial(context, report, outbox);
            if trusted {
                return bytes;
            }
        }
        if now >= self.renew_at || !self.heard_within(now, silence_limit) {
            let keep = now < self.renew_at && self.heard_within(now, ABANDON_AFTER);
            let kept = self.keys.as_ref().filter(|_| keep);
            let issued = kept.map_or(Time::default(), |keys| keys.current.issued);
            bytes += self.send_initial(context, self.nonce, issued, None, outbox);
        }
        bytes
    }

    fn send_initial(
        &self,
        context: &ClientContext,
        nonce: u64,
        issued: Time,
        with_cookie: Option<InitialWithCookie>,
        outbox: &mut Outbox,
    ) -> usize {
        let header = context.header.with(if with_cookie.is_some() {
            Kind::InitialWithCookie
        } else {
            Kind::Initial
        });
        let len = outbox.push(header.path, self.address, |out| {
            let start = out.len();
            out.extend(header.bytes());
            Initial { claims: context.token.claims(), nonce, issued }.write(out);
            if let Some(with_cookie) = with_cookie {
                with_cookie.write(out);
            }
            out.extend(context.token.key.mac("initial", &[&out[start..]]));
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
        let Some(HopKeySet { current, .. }) = &mut self.keys else { return 0 };
        let len = outbox.push(header.path, self.address, |out| current.seal(header, out, write));
        wire_len(self.address, len)
    }
}
